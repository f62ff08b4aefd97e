//! Holds: what is kept for learners and exports after a newer snapshot has replaced it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use crate::clock::ms;
use crate::commit::CommitRecord;
use crate::coordinator::Context;
use crate::held_log::{HeldLog, MOST_LOG_DESCRIPTION, most_held_bytes};
use crate::piece::ExportHold;
use crate::saved::{Manifest, Segment};
use crate::{HostId, Step, Time, encoded_len};

/// A host's lease counts until its heartbeats have stayed away for this long.
const LEASE_LASTS: Duration = ms(3_000);
/// An export's hold expires when we have seen no progress for this long. No other clock than ours is involved.
const EXPORT_LASTS: Duration = ms(15_000);
/// An expired hold is remembered for this long, or one that can't be deleted from the store would be taken for new.
const EXPORT_REMEMBERED: Duration = ms(3_600_000);

/// The holds that the leader knows of. Those of learners are in their hosts' heartbeats.
#[derive(Clone, Debug, Default)]
pub struct Holds {
    /// By export: its newest hold, and when we first saw that.
    exports: BTreeMap<u64, (ExportHold, Time)>,
    /// The snapshots that have been replaced and are still kept.
    replaced: Vec<Arc<Manifest>>,
    /// The steps and ids of those that nobody read, and that have gone although the log from before them is kept.
    skipped: BTreeSet<(Step, u64)>,
    older_log: HeldLog,
}

impl Holds {
    /// An export has been heard of, from a command or from the store.
    pub fn handle_export(&mut self, now: Time, hold: ExportHold) {
        self.exports.retain(|_, (_, seen)| now.saturating_sub(*seen) < EXPORT_REMEMBERED);
        if self.exports.get(&hold.export).is_none_or(|(known, _)| known.bytes_read < hold.bytes_read) {
            self.exports.insert(hold.export, (hold, now));
        }
    }

    /// The exports that are making progress.
    pub fn live_exports(&self, now: Time) -> impl Iterator<Item = &ExportHold> {
        let live = self.exports.values().filter(move |(_, seen)| now.saturating_sub(*seen) < EXPORT_LASTS);
        live.map(|(hold, _)| hold)
    }

    /// The ids of the snapshots that are kept for exports: the oldest, as far as the bound allows.
    pub fn exported(&self, now: Time, commit: &CommitRecord) -> BTreeSet<u64> {
        let state_bytes = commit.snapshot.as_ref().map_or(1, |snapshot| snapshot.bytes.max(1));
        let most = usize::try_from(most_held_bytes(state_bytes, commit) / state_bytes).unwrap_or(usize::MAX);
        let wanted: BTreeSet<(Step, u64)> = self.live_exports(now).map(|hold| (hold.step, hold.snapshot)).collect();
        wanted.into_iter().take(most).map(|(_, id)| id).collect()
    }

    /// The steps from which a learner wants everything kept.
    pub fn steps(cx: &Context) -> BTreeSet<Step> {
        Self::leases(cx).map(|(_, step)| step).collect()
    }

    /// The same, each with its host.
    pub fn leases(cx: &Context) -> impl Iterator<Item = (HostId, Step)> {
        let hosts = cx.fleet.iter().filter(|peer| cx.since(peer.beaten) < LEASE_LASTS);
        hosts.filter_map(|peer| Some((peer.info().id, peer.beat.lease?)))
    }

    /// The ids of the replaced snapshots that somebody is reading. A learner needs no other, however long it takes.
    /// A store keeps those of exports apart: see [`Self::exported`].
    pub fn being_read(cx: &Context) -> BTreeSet<u64> {
        let hosts = cx.fleet.iter().filter(|peer| cx.since(peer.beaten) < LEASE_LASTS);
        let exports = cx.holds.live_exports(cx.now).filter(|_| cx.config.store.is_none());
        hosts.filter_map(|peer| peer.beat.reads_snapshot).chain(exports.map(|hold| hold.snapshot)).collect()
    }

    /// The oldest of the `held` steps that is within the bounds once `manifest` replaces the snapshot of `commit`.
    /// Whoever wants an older one starts again from the new snapshot, unless a [`HeldLog`] takes over.
    pub fn keep_from(
        &self,
        commit: &CommitRecord,
        manifest: &Manifest,
        held: &BTreeSet<Step>,
        read: &BTreeSet<u64>,
    ) -> Step {
        let most = most_held_bytes(manifest.bytes, commit);
        let is_affordable = |from: &Step| {
            let log = commit.log.iter().filter(|segment| segment.last > *from);
            let steps = log.clone().flat_map(|segment| &segment.steps).filter(|step| step.step <= manifest.step);
            let earlier = self.replaced.iter().filter(|snapshot| read.contains(&snapshot.id));
            let snapshots = earlier.chain(&commit.snapshot).filter(|snapshot| snapshot.step >= *from);
            let bytes = steps.map(|step| step.bytes()).chain(snapshots.map(|it| it.bytes)).fold(0, u64::saturating_add);
            bytes <= most && log.map(encoded_len).sum::<usize>() <= MOST_LOG_DESCRIPTION
        };
        // One step of slack, for a learner whose lease is still on its way.
        let slack = Step(manifest.step.0.saturating_sub(1));
        let oldest = held.range(commit.keep_from..).copied().find(is_affordable);
        // The learner's host must have seen every segment in some record before that is released.
        let previous = commit.snapshot.as_ref().map(|snapshot| snapshot.step).filter(|previous| {
            let goes_on = |lease: &Step| self.older_log.is_inherited(*lease) || self.older_log.may_take_over(commit);
            held.range(..previous).next().is_some_and(goes_on) && is_affordable(previous)
        });
        let oldest = oldest.into_iter().chain(previous).min();
        oldest.map_or(slack, |oldest| oldest.min(slack)).max(commit.keep_from).min(manifest.step)
    }

    /// The snapshots that have been replaced, as far as this process has seen, and that are still kept.
    pub fn replaced(&self) -> &[Arc<Manifest>] {
        &self.replaced
    }

    /// The ids of the snapshots that are released although their steps are not.
    pub fn skipped(&self) -> BTreeSet<u64> {
        self.skipped.iter().map(|(_, id)| *id).collect()
    }

    /// The ids of the segments and snapshots that are held although the `committed` record has released their steps.
    pub fn held_beyond(&self, committed: &CommitRecord) -> impl Iterator<Item = u64> {
        let snapshots = self.replaced.iter().filter(|snapshot| snapshot.step < committed.keep_from);
        self.older_log.segments().map(|segment| segment.id).chain(snapshots.map(|snapshot| snapshot.id))
    }

    /// The oldest lease that is served, if the records may soon stop describing its log, or have done so.
    pub fn oldest_long_lease(cx: &Context) -> Option<Step> {
        let log = &cx.holds.older_log;
        let is_served = |lease: &Step| *lease >= cx.committed.keep_from || log.serves(*lease);
        let oldest = Self::steps(cx).into_iter().find(is_served);
        oldest.filter(|lease| log.is_inherited(*lease) || log.may_take_over(&cx.job.commit))
    }

    pub fn handle_takeover(&mut self, fence: &CommitRecord) {
        self.older_log = HeldLog::at_takeover(fence);
    }

    /// The oldest lease on a log that only earlier leaders have had a description of.
    pub fn inherited_lease(cx: &Context) -> Option<Step> {
        Self::leases(cx).map(|(_, lease)| lease).filter(|lease| cx.holds.older_log.is_inherited(*lease)).min()
    }

    /// The committed record has taken the place of `before`. Returns released segments that are no longer held.
    pub fn follow_log(cx: &mut Context, before: &CommitRecord) -> VecDeque<Arc<Segment>> {
        let leases = Self::steps(cx);
        cx.holds.older_log.follow(before, &cx.committed, leases)
    }

    /// A committed record has replaced this snapshot. Returns the snapshots that are no longer kept.
    ///
    /// Of the earlier ones, only those that are `read` stay. The `old` one does in any case, since a learner may only just
    /// have begun with it.
    pub fn handle_replaced(
        &mut self,
        old: Option<Arc<Manifest>>,
        committed: &CommitRecord,
        read: &BTreeSet<u64>,
    ) -> Vec<Arc<Manifest>> {
        let is_unread = |snapshot: &mut Arc<Manifest>| !read.contains(&snapshot.id);
        let mut gone: Vec<_> = self.replaced.extract_if(.., is_unread).collect();
        self.skipped.extend(gone.iter().map(|snapshot| (snapshot.step, snapshot.id)));
        self.skipped.retain(|(step, _)| *step >= committed.keep_from);
        self.replaced.extend(old);
        // A later one is of steps that an operator has given up.
        let is_kept = |snapshot: &Manifest| {
            (committed.keep_from..=committed.step).contains(&snapshot.step)
                || self.older_log.step(snapshot.step.next()).is_some()
        };
        gone.extend(self.replaced.extract_if(.., |snapshot| !is_kept(snapshot)));
        gone
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::held_log::HELD_STATES;
    use crate::saved::{AgreedStep, Extent};

    const STATE: u64 = 15_800_000_000;
    const STEP: u64 = 5_260_000_000;

    fn snapshot(step: u64, bytes: u64) -> Arc<Manifest> {
        Arc::new(Manifest { id: step, step: Step(step), bytes, ..Manifest::default() })
    }

    /// How many steps a learner that stays at step 0 keeps, in a job with a snapshot every `interval` steps, if
    /// somebody reads each of them.
    fn longest_hold(state_bytes: u64, step_bytes: u64, interval: u64) -> u64 {
        longest_hold_reading(state_bytes, step_bytes, interval, &(0..20_000).collect())
    }

    fn longest_hold_reading(state_bytes: u64, step_bytes: u64, interval: u64, read: &BTreeSet<u64>) -> u64 {
        let mut holds = Holds::default();
        let mut commit = CommitRecord { snapshot: Some(snapshot(0, state_bytes)), ..CommitRecord::default() };
        loop {
            for step in (1..=interval).map(|ahead| Step(commit.step.0 + ahead)) {
                let rounds = vec![Extent::new(step_bytes, 0)];
                let steps = vec![Arc::new(AgreedStep { step, rounds, ..AgreedStep::default() })];
                commit.log.push_back(Arc::new(Segment { steps, last: step, ..Segment::default() }));
            }
            commit.step.0 += interval;
            let new = snapshot(commit.step.0, state_bytes);
            let keep_from = holds.keep_from(&commit, &new, &[Step(0)].into(), read);
            if keep_from != Step(0) {
                // A long log goes on being held beyond the record, which then keeps one more interval.
                let kept = if holds.older_log.may_take_over(&commit) { interval } else { 1 };
                assert_eq!(keep_from.0 + kept, new.step.0);
                return commit.step.0 - interval;
            }
            holds.handle_replaced(commit.snapshot.replace(new), &commit, read);
        }
    }

    #[test]
    fn a_learner_that_never_catches_up_holds_a_bounded_number_of_bytes() {
        // Two intervals of 7 steps would be 105 GB with their snapshots, and the bound is 95 GB.
        assert_eq!(longest_hold(STATE, STEP, 7), 7);
        assert_eq!(longest_hold(STATE, STEP, 6), 12);
        // With small steps, the replaced snapshots are what counts.
        assert_eq!(longest_hold(STATE, 1 << 20, 100), 500);
        assert_eq!(longest_hold(1 << 20, 4 << 20, 10), 120);
        assert!((2_000..20_000).contains(&longest_hold(8, 8, 500)));
    }

    #[test]
    fn the_snapshots_that_pass_during_a_download_do_not_end_its_hold() {
        assert!(longest_hold_reading(STATE, 1 << 20, 100, &[0].into()) > 2_000);
        assert_eq!(longest_hold_reading(STATE, STEP, 7, &[0].into()), 7);

        let (mut holds, commit) = (Holds::default(), CommitRecord { step: Step(9), ..CommitRecord::default() });
        for step in 0..4 {
            holds.handle_replaced(Some(snapshot(step, STATE)), &commit, &[0].into());
        }
        assert_eq!(Vec::from_iter(holds.replaced().iter().map(|snapshot| snapshot.id)), [0, 3]);
        assert_eq!(holds.skipped(), [1, 2].into());
    }

    #[test]
    fn a_hold_that_is_too_old_does_not_cost_a_later_one_its_log() {
        let commit = CommitRecord { keep_from: Step(5), ..CommitRecord::default() };
        assert_eq!(
            Holds::default().keep_from(&commit, &snapshot(20, 8), &[Step(2), Step(9)].into(), &[].into()),
            Step(9)
        );
    }

    #[test]
    fn the_hold_of_an_export_lasts_while_it_reads_and_no_longer() {
        let (mut holds, commit) = (Holds::default(), CommitRecord::default());
        let mut hold = ExportHold { snapshot: 7, ..ExportHold::default() };
        let mut now = Time::ZERO;
        for _ in 0..100 {
            hold.bytes_read += 1;
            holds.handle_export(now, hold);
            now += EXPORT_LASTS - ms(1);
            assert_eq!(holds.exported(now, &commit), [7].into());
        }
        for _ in 0..2 {
            holds.handle_export(now, hold);
            now += ms(1);
            assert!(holds.exported(now, &commit).is_empty());
        }
    }

    #[test]
    fn exports_together_hold_a_bounded_number_of_bytes() {
        let mut holds = Holds::default();
        for export in 0..20 {
            let hold = ExportHold { export, snapshot: export, step: Step(export), ..ExportHold::default() };
            holds.handle_export(Time::ZERO, hold);
        }
        let commit = CommitRecord { snapshot: Some(snapshot(20, STATE)), ..CommitRecord::default() };
        assert_eq!(holds.exported(Time::ZERO, &commit), (0..HELD_STATES).collect());
    }
}

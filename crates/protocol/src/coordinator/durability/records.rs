//! Writing commit records, one at a time.
//!
//! | | first | then | committed when |
//! | --- | --- | --- | --- |
//! | with a store | put-if-absent at its sequence number | the ledger | the ledger has it |
//! | without one | the ledger | every witness syncs it | the last witness has answered |
//!
//! A job that had no store and is given one has only its hosts to say so, should the ledger be lost. A leader may adopt
//! a closing record that none of them synced, so it commits nothing in the store until they have synced its fence.

use std::sync::Arc;
use std::time::Duration;

use super::replication::copies::takes_part;
use super::replication::{handover, lone_disk, silent_hosts};
use super::store::read_back::ReadBack;
use crate::clock::ms;
use crate::commit::{CommitRecord, CommitUpdate, Quorums, RecordId, StoreChange, Witnesses};
use crate::coordinator::shared::fleet::Peer;
use crate::coordinator::shared::quorum::{fatal_losses, is_majority};
use crate::coordinator::{Context, Restart, StoreAnswer, StoreRequest};
use crate::message::ToHost;
use crate::{Epoch, HostId, Step, Time};

/// Epoch numbers are reserved in blocks of this size.
const EPOCH_BLOCK: u64 = 100;
/// A witness whose disk is this far behind the first to answer is left out for a while, if the job can spare it.
const LATE: Duration = ms(2_000);
/// After this long without another record, one more tells the hosts' disks that the last is committed.
const IDLE: Duration = ms(500);

/// The limit to reserve when this is the next epoch: one or two blocks ahead.
pub fn epoch_limit(next: Epoch) -> Epoch {
    Epoch((next.0 / EPOCH_BLOCK).saturating_add(2).saturating_mul(EPOCH_BLOCK))
}

/// How long a leader on another ledger waits before it fences this one. A shorter setting would only make this one
/// write records, and doubt them, all the time.
fn takeover_wait(cx: &Context) -> Duration {
    cx.config.takeover_wait.max(ms(1_000))
}

#[derive(Clone, Debug)]
enum Flight {
    /// The ledger's newest record is committed.
    None,
    Storing(Box<CommitUpdate>),
    /// The ledger is next. The store has it already, if there is one.
    Stored(Box<CommitUpdate>),
    Appending,
    Witnessing {
        awaited: Witnesses,
        since: Time,
        first_answer: Option<Time>,
    },
    /// The hosts are syncing a record for which [`CommitRecord::announces_store`] holds. The next record commits it.
    Announcing {
        synced: Witnesses,
        first_answer: Option<Time>,
    },
}

#[derive(Clone, Debug)]
pub struct RecordWriter {
    flight: Flight,
    /// The sets of witnesses that may be the last to have committed a record. A new set must overlap each.
    last_sets: Vec<Witnesses>,
    last_committed: Time,
    /// When the store took this leader's last record. A leader on another ledger counts its wait from then.
    last_stored: Time,
    /// This leader was out of touch for long enough to have been replaced, and has not begun a record since.
    was_out_of_touch: bool,
    /// The record in flight will show that it has not been replaced.
    is_proving: bool,
    /// Only the store's newest record names the snapshot, which is of the newest step. No further step may come to give
    /// it a second, and a lost record must not cost a finished job its result.
    is_snapshot_named_once: bool,
    /// With a store, the check that it has not been replaced.
    pub read_back: ReadBack,
    /// The set whose hosts must come back before anything is committed.
    pub missing: Option<Witnesses>,
}

impl RecordWriter {
    /// The ledger's newest record is this term's fence. [`Self::handle_recorded`] must follow.
    pub fn new(cx: &Context) -> Self {
        Self {
            flight: Flight::Appending,
            last_sets: cx.job.commit.quorums.all().cloned().collect(),
            last_committed: cx.now,
            last_stored: cx.now,
            was_out_of_touch: false,
            is_proving: false,
            is_snapshot_named_once: false,
            read_back: ReadBack::Passed,
            missing: None,
        }
    }

    pub fn is_idle(&self) -> bool {
        matches!(self.flight, Flight::None)
    }

    pub fn is_snapshot_named_once(&self) -> bool {
        self.is_snapshot_named_once
    }

    /// The store may have lost the records that name the snapshot.
    pub fn name_snapshot_again(&mut self) {
        self.is_snapshot_named_once = true;
    }

    pub fn is_sure(&self) -> bool {
        !self.was_out_of_touch && !self.is_proving
    }

    /// The witnesses that have yet to sync the newest record.
    fn awaited(&self) -> Option<&Witnesses> {
        if let Flight::Witnessing { awaited, .. } = &self.flight { Some(awaited) } else { None }
    }

    /// The witnesses that hold the job up. A record that commits no step is routine, unless they are slow with it.
    pub fn blamed(&self, cx: &Context) -> Option<&Witnesses> {
        if matches!(self.flight, Flight::Announcing { .. }) {
            return self.last_sets.last();
        }
        let Flight::Witnessing { awaited, since, .. } = &self.flight else { return None };
        (cx.committed.state() != cx.job.commit.state() || cx.since(*since) >= IDLE).then_some(awaited)
    }

    /// This process stood still, or could not reach its ledger, for so long.
    pub fn handle_out_of_touch(&mut self, cx: &Context, gap: Duration) {
        if cx.config.store.is_some() {
            self.read_back = ReadBack::Due(cx.now);
        }
        // With a store, only a successor on another ledger can have left no trace there, and it waits much longer.
        self.was_out_of_touch |=
            if cx.config.store.is_some() { gap >= takeover_wait(cx) / 2 } else { !cx.config.embedded };
    }

    /// Whether records may be begun or appended. If the store must be read back first, this sees to that.
    pub fn has_read_back(&mut self, cx: &mut Context) -> bool {
        match &self.flight {
            Flight::Storing(_) | Flight::Appending => {}
            Flight::Stored(update) => self.read_back.advance(cx, |cx| cx.job.commit.updated(update).id),
            _ => self.read_back.advance(cx, |cx| cx.job.commit.id),
        }
        self.read_back.has_passed()
    }

    /// Whether another record may be begun. One that waits for a lost witness is overtaken by the next.
    pub fn may_begin(&mut self, cx: &mut Context) -> bool {
        if let Flight::Announcing { synced, first_answer: Some(at) } = &self.flight {
            let witnesses = self.witnesses(cx);
            return !witnesses.is_empty() && (witnesses.is_subset(synced) || cx.since(*at) >= LATE);
        }
        let Flight::Witnessing { awaited, first_answer, .. } = &self.flight else { return self.is_idle() };
        if first_answer.is_some_and(|at| cx.since(at) >= LATE) {
            let now = cx.now;
            cx.fleet.iter_mut().filter(|it| awaited.contains(&it.info().id.disk)).for_each(|it| it.shun(now));
        }
        // With none awaited, it is a fence that can't be committed, since it lacks the overlap.
        awaited.is_empty() || !awaited.is_subset(&self.witnesses(cx))
    }

    /// The hosts that are there, have a part in the job, and have a disk that works. Those that were late are left out
    /// only if the rest overlap the last set, are `copies` or more, and survive a blackout with as many disks lost. Those
    /// that are leaving stay only for the overlap.
    fn witnesses(&self, cx: &Context) -> Witnesses {
        let able = || cx.fleet.heard(cx.now).filter(|peer| takes_part(cx, peer) && !peer.beat.disk_failing);
        let disk = |peer: &Peer| peer.info().id.disk;
        let relieved = handover::relieved_hosts(cx);
        let staying = || able().filter(|peer| !relieved.contains(&peer.info().id));
        let all: Witnesses = staying().map(disk).collect();
        let punctual: Witnesses = staying().filter(|peer| cx.now >= peer.shunned_until).map(disk).collect();
        let copies = cx.config.copies;
        let is_as_safe =
            punctual.len() >= copies as usize && fatal_losses(&punctual, copies) == fatal_losses(&all, copies);
        let mut choices = is_as_safe.then_some(punctual).into_iter().chain([all]);
        choices.find(|set| !set.is_empty() && self.unmet(set).is_none()).unwrap_or_else(|| able().map(disk).collect())
    }

    fn unmet(&self, witnesses: &Witnesses) -> Option<&Witnesses> {
        self.last_sets.iter().find(|set| !set.is_empty() && set.is_disjoint(witnesses))
    }

    /// Whether a record is due although there is nothing new to commit.
    pub fn is_due(&self, cx: &Context) -> bool {
        let commit = &cx.job.commit;
        if !self.is_idle() || self.was_out_of_touch || commit.epoch_limit < epoch_limit(cx.job.next_epoch) {
            return true;
        }
        // Only `begin` finds out that such a host has come back.
        if self.missing.is_some() && self.unmet(&self.witnesses(cx)).is_none() {
            return true;
        }
        if commit.store.is_some() {
            // So that a leader on another ledger sees that this one is alive.
            let is_sign_of_life_due = cx.since(self.last_committed) >= takeover_wait(cx) / 4;
            return is_sign_of_life_due || self.is_snapshot_named_once;
        }
        let witnesses = self.witnesses(cx);
        let is_unconfirmed = commit.confirmed < commit.state() && cx.since(self.last_committed) >= IDLE;
        let relieved = handover::relieved_hosts(cx);
        let can_be_dropped = |peer: &Peer| {
            let disk = &peer.info().id.disk;
            relieved.contains(&peer.info().id) && commit.quorums.witnesses.contains(disk) && !witnesses.contains(disk)
        };
        // Other hosts that have left stay witnesses while nothing is committed, since they have everything.
        !witnesses.is_subset(&commit.quorums.witnesses)
            || !commit.quorums.earlier.is_empty()
            || cx.fleet.iter().any(can_be_dropped)
            || (is_unconfirmed && witnesses == commit.quorums.witnesses)
    }

    /// Completes an update that has its segments and snapshot, and starts it on its way. Returns whether it could.
    pub fn begin(&mut self, cx: &mut Context, mut update: CommitUpdate) -> bool {
        let commit = cx.job.commit.clone();
        if update.leaves_gap(&commit) {
            cx.restart = Some(Restart { why: "its next record would leave a gap in the log".into(), is_trusted: true });
            return false;
        }
        let witnesses = self.witnesses(cx);
        update.epoch_limit = commit.epoch_limit.max(epoch_limit(cx.job.next_epoch));
        if let Some(url) = cx.config.store.clone() {
            let quorums = Quorums::after([], witnesses);
            update.quorums = Some(quorums).filter(|it| !it.witnesses.is_empty() && *it != commit.quorums);
            let has_state = commit.snapshot.is_some() || update.snapshot.is_some();
            update.confirmed = has_state.then(|| update.last_step(&commit));
            update.set_hash(&cx.job);
            let record = Arc::new(commit.updated(&update));
            if !may_be_saved(cx, &record) {
                return false;
            }
            cx.call_store(&url, StoreRequest::CreateRecord { sequence: record.id.sequence, record });
            self.flight = Flight::Storing(Box::new(update));
            return true;
        }

        // No set has committed a record of ours, but a successor would have gone on with the one that the ledger names.
        if self.was_out_of_touch && self.last_sets.iter().all(Witnesses::is_empty) {
            self.last_sets = commit.quorums.all().cloned().collect();
        }
        self.missing = self.unmet(&witnesses).cloned();
        if self.missing.is_some() || witnesses.is_empty() {
            return false;
        }
        // A record with one witness would drop the absent hosts, and with them the reason to wait for a second copy.
        let is_alone = witnesses.len() == 1 && witnesses.iter().all(|disk| !lone_disk::is_enough(cx, *disk));
        if self.may_be_replaced(cx, &witnesses) || is_alone || silent_hosts::are_too_few(cx, witnesses.len()) {
            return false;
        }
        self.is_proving |= std::mem::take(&mut self.was_out_of_touch);
        let mut quorums = Quorums::after(&self.last_sets, witnesses);
        quorums.silent = silent_hosts::to_record(cx, &quorums);
        // See `CommitRecord::announces_store`.
        let is_closing = commit.is_closing || matches!(update.store, StoreChange::Move(_));
        if is_closing && quorums.earlier.is_empty() {
            quorums.earlier.push(quorums.witnesses.clone());
        }
        update.quorums = Some(quorums).filter(|it| *it != commit.quorums);
        update.confirmed = commit.confirmed.max(cx.committed.state());
        update.set_hash(&cx.job);
        if !may_be_saved(cx, &commit.updated(&update)) {
            return false;
        }
        self.flight = Flight::Stored(Box::new(update));
        true
    }

    /// A leader that was out of touch can't tell dead hosts from those that follow its successor. So it goes on only
    /// with most of them, and otherwise starts again like any new leader.
    fn may_be_replaced(&self, cx: &mut Context, witnesses: &Witnesses) -> bool {
        let has_most = self.last_sets.iter().all(|set| set.is_empty() || is_majority(set, witnesses));
        if !self.is_sure() && !has_most {
            let why = "it was out of touch, and most hosts are gone: they may follow another leader".into();
            cx.restart = Some(Restart { why, is_trusted: false });
        }
        cx.restart.is_some()
    }

    /// Without a store, the record that names the first witnesses has nothing else. See [`Quorums::is_provisional`].
    pub fn may_have_data(&self, cx: &Context) -> bool {
        cx.config.store.is_some() || !self.last_sets.iter().any(Witnesses::is_empty)
    }

    /// The update to append to the ledger, if one is ready.
    pub fn take_entry(&mut self) -> Option<Box<CommitUpdate>> {
        match std::mem::replace(&mut self.flight, Flight::Appending) {
            Flight::Stored(update) => Some(update),
            other => {
                self.flight = other;
                None
            }
        }
    }

    pub fn handle_store(&mut self, cx: &mut Context, answer: &StoreAnswer) {
        let Flight::Storing(update) = std::mem::replace(&mut self.flight, Flight::Appending) else { return };
        if *answer != StoreAnswer::Done {
            cx.restart = Some(Restart { why: "another leader has fenced the store".into(), is_trusted: false });
        } else if self.was_out_of_touch {
            let why = "it was out of touch for longer than a takeover takes".into();
            cx.restart = Some(Restart { why, is_trusted: false });
        } else {
            // After so long, the number may have been free only because the store has lost another leader's fence.
            if cx.since(self.last_stored) >= takeover_wait(cx) {
                self.read_back = ReadBack::Due(self.last_stored);
            }
            self.last_stored = cx.now;
            self.flight = Flight::Stored(update);
        }
    }

    /// The record in flight is in the ledger, and the hosts have been sent it. Returns whether it is committed.
    pub fn handle_recorded(&mut self, cx: &mut Context) -> bool {
        if cx.job.commit.announces_store() {
            self.flight = Flight::Announcing { synced: Witnesses::new(), first_answer: None };
            return false;
        }
        let awaited =
            if cx.config.store.is_some() { Witnesses::new() } else { cx.job.commit.quorums.witnesses.clone() };
        self.flight = Flight::Witnessing { awaited, since: cx.now, first_answer: None };
        self.commit_if_witnessed(cx)
    }

    /// Returns whether this commits the record.
    pub fn handle_witnessed(&mut self, cx: &mut Context, host: HostId, id: RecordId) -> bool {
        if let Flight::Announcing { synced, first_answer } = &mut self.flight
            && id == cx.job.commit.id
        {
            synced.insert(host.disk);
            first_answer.get_or_insert(cx.now);
        }
        if let Flight::Witnessing { awaited, first_answer, .. } = &mut self.flight
            && id == cx.job.commit.id
            && awaited.remove(&host.disk)
        {
            first_answer.get_or_insert(cx.now);
            return self.commit_if_witnessed(cx);
        }
        false
    }

    fn commit_if_witnessed(&mut self, cx: &mut Context) -> bool {
        let commit: Arc<CommitRecord> = cx.job.commit.clone();
        let overlaps = cx.config.store.is_some() || self.unmet(&commit.quorums.witnesses).is_none();
        let is_witnessed = overlaps && self.awaited().is_some_and(Witnesses::is_empty);
        if !is_witnessed || (cx.config.store.is_none() && self.may_be_replaced(cx, &commit.quorums.witnesses)) {
            return false;
        }
        let is_fence = cx.committed.id.term != commit.id.term;
        let is_new_snapshot = !is_fence && commit.snapshot_id() != cx.committed.snapshot_id();
        let is_of_last_step = commit.snapshot.as_ref().is_some_and(|it| it.step == commit.step && it.step > Step(0));
        self.is_snapshot_named_once = cx.config.store.is_some() && is_new_snapshot && is_of_last_step;
        self.last_sets = vec![commit.quorums.witnesses.clone()];
        (self.flight, self.last_committed, self.is_proving, self.missing) = (Flight::None, cx.now, false, None);
        cx.send_to_all(ToHost::Committed(commit.id));
        cx.committed = commit;
        true
    }
}

/// A record releases what it does not name, so one that breaks an invariant ends the term before it is saved. If the last
/// record had broken one already, the job goes on, since only a new snapshot can repair that.
fn may_be_saved(cx: &mut Context, next: &CommitRecord) -> bool {
    let Some(broken) = next.check_invariants().err().filter(|_| cx.job.commit.check_invariants().is_ok()) else {
        return true;
    };
    cx.restart = Some(Restart { why: format!("its next record is wrong: {broken}"), is_trusted: true });
    false
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Step;
    use crate::commit::NewSnapshot;
    use crate::saved::Manifest;

    #[test]
    fn a_record_that_would_release_its_own_snapshot_never_reaches_the_store() {
        let begin = |keep_from| {
            let mut cx = Context::default();
            cx.config.store = Some("file:///store".into());
            let manifest = Arc::new(Manifest { step: Step(5), ..Manifest::default() });
            cx.job.commit =
                Arc::new(CommitRecord { step: Step(5), snapshot: Some(manifest.clone()), ..Default::default() });
            let update = CommitUpdate { snapshot: Some(NewSnapshot { manifest, keep_from }), ..Default::default() };
            RecordWriter::new(&cx).begin(&mut cx, update);
            cx
        };
        let (sound, wrong) = (begin(Step(5)), begin(Step(6)));
        assert!(sound.out.len() == 1 && sound.restart.is_none());
        assert!(wrong.out.is_empty());
        assert!(wrong.restart.unwrap().why.contains("a record keeps its snapshot"));
    }
}

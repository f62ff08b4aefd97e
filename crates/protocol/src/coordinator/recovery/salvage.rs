//! The newest step that `instep recover` can rebuild from the pieces that were found.
//!
//! The chosen commit record says what the job's history is. But any other record may name a snapshot and a log that give
//! more of that history: a store that lost a record, for one, leaves an older one whose snapshot has been deleted.

use std::collections::BTreeSet;

use crate::Step;
use crate::commit::CommitRecord;
use crate::lineage::Shared;
use crate::message::Inventory;
use crate::older_states::shared_history;
use crate::piece::{Location, ObjectName, PieceKey, PieceKind};

/// The pieces that have passed their checksums.
#[derive(Clone, Debug, Default)]
pub struct Found {
    pub on_disks: BTreeSet<PieceKey>,
    /// A piece is of use only in the object where a record looks for it.
    pub in_store: BTreeSet<(ObjectName, PieceKey)>,
}

impl Found {
    /// The newest state of `record` that the pieces give. `None` if its snapshot is not whole.
    fn newest_state(&self, record: &CommitRecord) -> Option<Step> {
        let has = |it: &Location| self.on_disks.contains(&it.key) || self.in_store.contains(&(it.object, it.key));
        match record.needed().find(|location| !has(location)) {
            None => record.state(),
            Some(missing) if missing.key.kind == PieceKind::Slice => None,
            Some(missing) => Some(Step(missing.key.step.0.saturating_sub(1))),
        }
    }
}

/// The ways in which `other` may rebuild steps of `chosen`, each as a record that could take the place of that.
///
/// | `other` has | it offers |
/// | --- | --- |
/// | a snapshot on the chosen history | that snapshot with its own log, as far as the histories are one; and with the chosen log, if that reaches back to it |
/// | anything else | nothing, but see [`other_history`] |
pub fn alternatives(chosen: &CommitRecord, other: &CommitRecord) -> Vec<CommitRecord> {
    let is_ours = other.job == chosen.job && chosen.snapshot.is_some();
    let Some(snapshot) = other.snapshot.as_ref().filter(|_| is_ours) else { return Vec::new() };
    let shared = shared_history(chosen, other);
    let mut with_its_log = CommitRecord {
        snapshot: other.snapshot.clone(),
        log: other.log.clone(),
        step: other.step,
        keep_from: other.keep_from,
        result_hash: other.result_hash,
        ..chosen.clone()
    };
    if !shared.includes(Some(snapshot.step)) || snapshot.step > chosen.step {
        return Vec::new();
    }
    let last_shared = if let Shared::UpTo(Some(step)) = shared { step } else { other.step };
    with_its_log.truncate(Some(last_shared.min(other.step).min(chosen.step)));
    let with_chosen_log = CommitRecord { snapshot: other.snapshot.clone(), ..chosen.clone() };
    chosen.replays_from(snapshot.step).then_some(with_chosen_log).into_iter().chain([with_its_log]).collect()
}

/// A record that could take the place of `chosen` if no state of that is left: the history of `other` up to its last
/// `committed` step. It must have begun from another initial state, and since the last accepted loss.
pub fn other_history(chosen: &CommitRecord, other: &CommitRecord, committed: Option<Step>) -> Option<CommitRecord> {
    let is_ours = other.job == chosen.job && chosen.snapshot.is_some() && other.id.generation >= chosen.last_loss;
    let is_apart = other.lineage.shared_with(&chosen.lineage) == Shared::UpTo(None);
    let last = committed.unwrap_or_default().max(other.began_at).min(other.step);
    other.snapshot.as_ref().filter(|snapshot| is_ours && is_apart && snapshot.step <= last)?;
    let CommitRecord { id, last_loss, store, is_closing, quorums, epoch_limit, .. } = chosen.clone();
    let format = chosen.format.max(other.format);
    let mut record = CommitRecord { id, format, last_loss, store, is_closing, quorums, epoch_limit, ..other.clone() };
    record.truncate(Some(last));
    Some(record)
}

/// The newest state of `record` that a new worker would get. No replay gets past `replay_limit`, but a snapshot does.
pub fn reach(record: &CommitRecord, found: &Found, replay_limit: Option<Step>) -> Option<Step> {
    let (whole, snapshot) = (found.newest_state(record)?, record.snapshot.as_ref()?.step);
    Some(replay_limit.map_or(whole, |limit| whole.min(limit.max(snapshot))))
}

/// The newest state of `record` that one of a host's workers has, or can reach with the results in the host's memory. A
/// worker that waits for a receipt is a step behind the record on its host's disk.
pub fn newest_in_memory(record: &CommitRecord, host: &Inventory) -> Option<Step> {
    let applied = host.applied?.min(record.step);
    let later = (applied.0..record.step.0).map_while(|before| record.logged(Step(before + 1)));
    let reached = later.take_while(|step| host.held.contains(&step.attempt)).last().map_or(applied, |it| it.step);
    // A record can't be cut back to before its snapshot.
    (reached >= record.snapshot.as_ref()?.step).then_some(reached)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::AttemptId;
    use crate::lineage::Fence;
    use crate::saved::{AgreedStep, Manifest, Segment};

    /// A record with a snapshot, a log of these steps, and a fence for each step that a term has kept.
    fn record(snapshot: u64, log: std::ops::RangeInclusive<u64>, fences: &[Option<u64>]) -> CommitRecord {
        let segment = |step| {
            let steps = vec![Arc::new(AgreedStep { step, ..AgreedStep::default() })];
            Arc::new(Segment { steps, last: step, ..Segment::default() })
        };
        let mut record = CommitRecord {
            step: Step(*log.end()),
            snapshot: Some(Arc::new(Manifest { step: Step(snapshot), ..Manifest::default() })),
            log: log.map(Step).map(segment).collect(),
            ..CommitRecord::default()
        };
        for kept in fences {
            record.lineage.push(Fence { kept: kept.map(Step), sequence: kept.unwrap_or(0), ..Fence::default() });
        }
        record
    }

    #[test]
    fn each_row_of_what_another_record_offers() {
        let chosen = record(15, 11..=20, &[None, Some(12)]);
        let offered = |other: CommitRecord| -> Vec<(u64, u64)> {
            let all = alternatives(&chosen, &other).into_iter();
            all.map(|it| (it.snapshot.unwrap().step.0, it.step.0)).collect()
        };
        assert_eq!(offered(record(10, 11..=14, &[None, Some(12)])), [(10, 20), (10, 14)]);
        assert_eq!(offered(record(5, 6..=14, &[None])), [(5, 12)]);
        assert_eq!(offered(record(13, 14..=14, &[None])), []);
    }

    #[test]
    fn another_history_offers_its_committed_steps_unless_a_loss_has_given_it_up() {
        let chosen = record(15, 11..=20, &[None, Some(12)]);
        let mut stranger = record(0, 1..=3, &[]);
        stranger.lineage.push(Fence { sequence: 99, ..Fence::default() });
        assert_eq!(alternatives(&chosen, &stranger), []);
        for (committed, last) in [(None, 0), (Some(2), 2)] {
            let offered = other_history(&chosen, &stranger, committed.map(Step)).unwrap();
            assert_eq!((offered.step.0, &offered.lineage), (last, &stranger.lineage));
        }
        assert_eq!(other_history(&chosen, &record(13, 14..=14, &[None]), Some(Step(14))), None);
        let after_loss = CommitRecord { last_loss: crate::Generation(1), ..chosen.clone() };
        assert_eq!(other_history(&after_loss, &stranger, None), None);
    }

    #[test]
    fn only_a_snapshot_gets_past_the_limit_of_a_replay() {
        let reached = |snapshot, limit: Option<u64>| {
            reach(&record(snapshot, 11..=20, &[None]), &Found::default(), limit.map(Step)).map(|step| step.0)
        };
        assert_eq!([reached(10, None), reached(10, Some(14)), reached(16, Some(14))], [Some(20), Some(14), Some(16)]);
    }

    #[test]
    fn a_worker_that_is_behind_counts_with_the_results_that_its_host_holds() {
        let attempt = |index| AttemptId { index, hash: 0 };
        let step = |step| Arc::new(AgreedStep { step: Step(step), attempt: attempt(step), ..AgreedStep::default() });
        let segment = Segment { steps: (17..=19).map(step).collect(), last: Step(19), ..Segment::default() };
        let record = CommitRecord {
            step: Step(19),
            snapshot: Some(Arc::new(Manifest { step: Step(16), ..Manifest::default() })),
            log: [Arc::new(segment)].into(),
            ..CommitRecord::default()
        };
        let reached = |applied, held: &[u64]| {
            let held = held.iter().copied().map(attempt).collect();
            let host = Inventory { applied: Some(Step(applied)), held, ..Inventory::default() };
            newest_in_memory(&record, &host).map(|step| step.0)
        };
        assert_eq!([reached(19, &[]), reached(18, &[19]), reached(17, &[18, 19]), reached(21, &[])], [Some(19); 4]);
        assert_eq!([reached(18, &[]), reached(17, &[19]), reached(15, &[17])], [Some(18), Some(17), None]);
    }
}

//! Retention: how much of the log is kept for learners, and what is deleted from the store.

use std::ops::RangeInclusive;

use crate::commit::CommitRecord;
use crate::coordinator::store_calls::Answered;
use crate::coordinator::{Context, Restart, StoreAnswer, StoreRequest};
use crate::piece::ObjectName;
use crate::saved::Manifest;
use crate::{Step, encoded_len};

/// A learner's lease keeps old segments while their description is within this. It must start over beyond that.
const LEASED_LOG_DESCRIPTION: usize = 256 << 10;
/// The newest records are kept, so that a listing that is under way can't miss them all.
const KEPT_RECORDS: u64 = 8;

/// While a learner holds on to the log, a snapshot frees nothing, and takes the disks that it reads from.
pub fn postpones_snapshot(cx: &Context) -> bool {
    cx.fleet.awake(cx.now).any(|(peer, _)| peer.beat.lease.is_some())
}

/// The step from which the log is kept for learners, once `manifest` is the snapshot.
pub fn keep_from(cx: &Context, manifest: &Manifest) -> Step {
    let commit = &cx.record.commit;
    let mut bytes = 0;
    let affordable = commit.log.iter().rev().take_while(|segment| {
        bytes += encoded_len(segment);
        bytes <= LEASED_LOG_DESCRIPTION
    });
    let first = affordable.last().and_then(|segment| segment.steps.first());
    let oldest = first.map_or(manifest.step, |first| Step(first.step.0.saturating_sub(1)));
    let leases = cx.fleet.awake(cx.now).filter_map(|(peer, _)| peer.beat.lease).filter(|lease| *lease >= oldest);
    // One step of slack, for a learner whose lease is still on its way.
    let slack = Step(manifest.step.0.saturating_sub(1));
    leases.fold(slack, Step::min).max(commit.keep_from).min(manifest.step)
}

/// Deletes from the store what the committed record has released.
#[derive(Clone, Debug)]
pub struct Deleter {
    /// The sequence number of this term's first record.
    fence: u64,
    /// The sequence numbers of the last term's records after its fence, up to the one that this term adopted.
    inherited: RangeInclusive<u64>,
    /// A record of this term has released something. Before that, objects that we don't know may be a witness's.
    may_delete: bool,
    /// A failed deletion has been reported.
    has_warned: bool,
}

impl Deleter {
    /// `adopted` is the sequence number of the record that this term's fence was made from.
    pub fn new(cx: &Context, adopted: u64) -> Self {
        let last_fence = cx.record.commit.lineage.fences().nth_back(1).map_or(adopted, |fence| fence.sequence);
        Self {
            fence: cx.record.commit.id.sequence,
            inherited: last_fence.saturating_add(1)..=adopted,
            may_delete: false,
            has_warned: false,
        }
    }

    /// A new snapshot is committed.
    pub fn handle_snapshot(&mut self) {
        self.may_delete = true;
    }

    /// Sees every answer from the job's store, whoever asked.
    pub fn handle_store(&mut self, cx: &mut Context, Answered { url, request, answer, .. }: &Answered) {
        match (request, answer) {
            (StoreRequest::ListObjects, StoreAnswer::Objects(objects)) => self.delete_objects(cx, url, objects),
            (StoreRequest::ListRecords, StoreAnswer::Records(numbers)) => self.delete_old_records(cx, url, numbers),
            (StoreRequest::Delete { .. }, StoreAnswer::Failed(error)) if !self.has_warned => {
                self.has_warned = true;
                cx.note(format!("warning: the store grows, since what is no longer needed can't be deleted: {error}"));
            }
            _ => {}
        }
    }

    fn delete_objects(&self, cx: &mut Context, url: &str, listed: &std::collections::BTreeMap<ObjectName, u64>) {
        let objects: Vec<_> = listed.keys().copied().filter(|object| is_released(&cx.committed, object)).collect();
        if self.may_delete && !objects.is_empty() {
            cx.call_store(url, StoreRequest::Delete { records: Vec::new(), objects });
        }
    }

    fn delete_old_records(&self, cx: &mut Context, url: &str, numbers: &[u64]) {
        let mut numbers = numbers.to_vec();
        let newest = cx.record.commit.id.sequence;
        if numbers.last().is_some_and(|highest| *highest > newest.saturating_add(1)) {
            cx.restart = Some(Restart { why: "another leader has written to the store".into(), is_trusted: false });
            return;
        }
        // Ours are an unbroken run up to the newest. Others may be another job's, if the store was swapped under us.
        let last_gap = numbers.windows(2).rposition(|pair| pair[0].saturating_add(1) != pair[1]);
        numbers.drain(..last_gap.map_or(0, |gap| gap + 1));
        if numbers.last().is_none_or(|highest| highest.saturating_add(KEPT_RECORDS) < newest) {
            return;
        }
        // Fences stay for ever, since a deposed leader may wake at any time. Any record that we can't place may be one.
        let is_plain = |number: u64| number > self.fence || self.inherited.contains(&number);
        numbers.retain(|number| is_plain(*number) && number.saturating_add(KEPT_RECORDS) < newest);
        if !numbers.is_empty() {
            cx.call_store(url, StoreRequest::Delete { records: numbers, objects: Vec::new() });
        }
    }
}

/// Whether no record from `committed` on can name this object. That stays true even if we have been deposed.
fn is_released(committed: &CommitRecord, object: &ObjectName) -> bool {
    let named = committed.snapshot.iter().map(|it| it.owner).chain(committed.log.iter().map(|it| it.owner));
    let is_given_up = named.map(|owner| owner.generation).min().is_some_and(|oldest| object.owner.generation < oldest);
    let is_ours = object.owner.job == committed.job && object.owner <= committed.owner();
    is_ours && (object.step < committed.keep_from || is_given_up)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::commit::RecordId;
    use crate::piece::Owner;
    use crate::{Generation, JobId, Term};

    #[test]
    fn only_our_own_released_objects_are_deleted() {
        let owner =
            |job, generation, term| Owner { job: JobId(job), generation: Generation(generation), term: Term(term) };
        let committed = CommitRecord {
            job: JobId(1),
            id: RecordId { generation: Generation(2), term: Term(5), ..RecordId::default() },
            snapshot: Some(Arc::new(Manifest { owner: owner(1, 2, 5), ..Manifest::default() })),
            keep_from: Step(10),
            ..CommitRecord::default()
        };
        let rows = [
            (owner(1, 2, 5), 9, true),
            (owner(1, 2, 4), 9, true),
            (owner(1, 2, 5), 10, false),
            (owner(1, 1, 3), 400, true),
            (owner(1, 2, 6), 9, false),
            (owner(1, 3, 1), 9, false),
            (owner(0, 1, 1), 9, false),
        ];
        for (owner, step, released) in rows {
            let object = ObjectName { owner, step: Step(step), ..ObjectName::default() };
            assert_eq!(is_released(&committed, &object), released, "{object:?}");
        }
    }
}

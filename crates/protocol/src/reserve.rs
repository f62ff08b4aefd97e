//! The reserve: a snapshot with one copy, which a job saves while it waits for a second host.
//!
//! If the lone host's disk lacks a piece, its workers have the only whole state. A commit record can't name their snapshot,
//! since that would release the one that the absent hosts have. So only the ledger names it, and it releases nothing.
//! Should the workers die and the absent hosts never return, `instep recover` goes on from it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::AttemptId;
use crate::commit::{CommitRecord, ResultHash};
use crate::record::Record;
use crate::saved::Manifest;

/// A saved and proved snapshot that no commit record names.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Reserve {
    pub snapshot: Arc<Manifest>,
    /// Under `advance` it may be of a step that is only agreed. These are the attempts of the steps before that one, from
    /// the last that was in a commit record.
    earlier: Vec<AttemptId>,
}

impl Reserve {
    pub fn new(record: &Record, snapshot: Arc<Manifest>) -> Self {
        let position = record.commit.position();
        let steps = record.pending.iter().map(|step| (step.step, step.attempt));
        let steps = [(position.step, position.attempt)].into_iter().chain(steps);
        let earlier = steps.filter(|(step, _)| *step < snapshot.step).map(|(_, attempt)| attempt).collect();
        Self { snapshot, earlier }
    }

    /// `chosen` with this snapshot in place of its own, if both are of one history.
    ///
    /// | the snapshot's step is | the record then |
    /// | --- | --- |
    /// | in the log of `chosen`, or that of its snapshot | has the rest of that log |
    /// | later, and follows from the last step of `chosen` | ends at that step. The steps between never get receipts |
    pub fn in_place_of(&self, chosen: &CommitRecord) -> Option<CommitRecord> {
        let Manifest { owner, step, attempt, state_hash, .. } = *self.snapshot;
        let is_ours = (owner.job, owner.generation) == (chosen.job, chosen.id.generation) && chosen.snapshot.is_some();
        let is_on_history = match chosen.logged(step) {
            Some(logged) => logged.attempt == attempt,
            None if let Some(last) = chosen.snapshot.as_ref().filter(|last| last.step == step) => {
                last.attempt == attempt
            }
            None => step > chosen.step && self.earlier.contains(&chosen.position().attempt),
        };
        if !is_ours || !is_on_history {
            return None;
        }
        let mut record = CommitRecord { snapshot: Some(self.snapshot.clone()), keep_from: step, ..chosen.clone() };
        record.log.retain(|segment| segment.last > step);
        if step > chosen.step {
            (record.step, record.result_hash) = (step, Some(ResultHash { attempt, hash: state_hash }));
        }
        Some(record)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::Body;
    use crate::saved::{AgreedStep, Segment};
    use crate::{Generation, Step};

    /// The attempt at a step on one of several histories.
    fn attempt(step: u64, history: u64) -> AttemptId {
        AttemptId { index: step, hash: history }
    }

    fn step(step: u64, history: u64) -> Arc<AgreedStep> {
        Arc::new(AgreedStep { step: Step(step), attempt: attempt(step, history), ..AgreedStep::default() })
    }

    /// Steps 1 to `last`. Those after step 5 are of this history.
    fn commit(last: u64, history: u64) -> CommitRecord {
        let segment = |number| {
            let steps = vec![step(number, if number > 5 { history } else { 0 })];
            Arc::new(Segment { steps, last: Step(number), ..Segment::default() })
        };
        let log = (1..=last).map(segment).collect();
        CommitRecord { snapshot: Some(Arc::default()), log, step: Step(last), ..CommitRecord::default() }
    }

    #[test]
    fn a_reserve_counts_only_on_its_own_history() {
        let pending = (6..=9).map(|number| step(number, 0)).collect();
        let state = Record { commit: Arc::new(commit(5, 0)), pending, agreed: Step(9), ..Record::default() };
        let snapshot = Manifest { step: Step(8), attempt: attempt(8, 0), ..Manifest::default() };
        let reserve = Reserve::new(&state, Arc::new(snapshot));
        let reached = |chosen| reserve.in_place_of(&chosen).map(|record| record.position().step.0);
        assert_eq!([5, 7, 8, 9].map(|last| reached(commit(last, 0))), [Some(8), Some(8), Some(8), Some(9)]);
        assert_eq!([4, 6, 8, 9].map(|last| reached(commit(last, 1))), [None; 4]);

        let mut after_a_loss = commit(5, 0);
        after_a_loss.id.generation = Generation(1);
        assert_eq!(reached(after_a_loss), None);

        let mut state = Record { reserve: Some(reserve), ..state };
        for (number, is_kept) in [(10, true), (6, false)] {
            let body = Body::Agree { step: step(number, 1), proposal: None, listeners: Vec::new(), typical_ms: 0 };
            state.apply(&state.entry(body)).unwrap();
            assert_eq!(state.reserve.is_some(), is_kept);
        }
    }
}

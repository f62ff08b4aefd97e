//! The last step of each epoch, which gives a host that was away the verdict on its attempt once the log has lost that step.
//!
//! No step is agreed without the vote of every member's host. So if the attempt was agreed, and the host has missed the
//! next step, the attempt is the last of its epoch. A snapshot's manifest has the list, so that it outlasts the ledger.

use serde::{Deserialize, Serialize};

use crate::format::Format;
use crate::job_state::{JobState, Verdict};
use crate::{AttemptId, Epoch, Step};

/// A manifest is part of every commit record, so it has only the newest.
const MOST_EPOCHS: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct EpochEnd {
    epoch: Epoch,
    step: Step,
    attempt: AttemptId,
}

/// Oldest first, with no epoch left out that had a step. The last is the snapshot's own step, whose epoch may have gone on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct EpochEnds(Vec<EpochEnd>);

impl EpochEnds {
    /// The list for a snapshot of `step`, which `attempt` has agreed. `None` if the job doesn't know the steps up to that.
    pub fn up_to(job: &JobState, step: Step, attempt: AttemptId) -> Option<Self> {
        let present = job.commit.snapshot.as_ref().filter(|_| job.format > Format::V4)?;
        let mut ends = present.epoch_ends.clone();
        for before in present.step.0..step.0 {
            let agreed = job.step(Step(before + 1))?;
            ends.push(EpochEnd { epoch: agreed.epoch, step: agreed.step, attempt: agreed.attempt });
        }
        (ends.0.last()?.attempt == attempt).then_some(ends)
    }

    fn push(&mut self, next: EpochEnd) {
        self.0.pop_if(|last| last.epoch == next.epoch);
        self.0.push(next);
        self.0.drain(..self.0.len().saturating_sub(MOST_EPOCHS));
    }

    /// The verdict on an attempt at `step`, for a host that has voted on no later step. `None` if the list doesn't cover it.
    pub fn verdict(&self, attempt: AttemptId, step: Step) -> Option<Verdict> {
        let covered = self.0.first()?.step..=self.0.last()?.step;
        let is_agreed = self.0.iter().any(|end| end.attempt == attempt);
        covered.contains(&step).then_some(if is_agreed { Verdict::Agreed } else { Verdict::Void })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_steps_that_the_list_covers_get_a_verdict() {
        let mut ends = EpochEnds::default();
        for step in 1..=1_005 {
            let attempt = AttemptId { index: step, hash: 1 };
            ends.push(EpochEnd { epoch: Epoch(step / 10), step: Step(step), attempt });
        }
        let verdict = |step, hash| ends.verdict(AttemptId { index: step, hash }, Step(step));
        assert_eq!([verdict(999, 1), verdict(1_005, 1)], [Some(Verdict::Agreed); 2]);
        assert_eq!([verdict(999, 2), verdict(1_000, 2)], [Some(Verdict::Void); 2]);
        assert_eq!([verdict(9, 1), verdict(1_006, 1)], [None; 2]);
    }
}

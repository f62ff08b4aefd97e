//! Which of a job's newest steps had gradients that were not finite. See journal/non-finite.md.

use serde::{Deserialize, Serialize};

use crate::Step;

/// One bit for each of the newest 64 steps. The lowest is the newest step's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NonFiniteHistory(u64);

/// How a worker decides whether to undo a step. A step names its rule, since every replay must decide as its members did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum UndoRule {
    /// That of 0.2.0: only a step in which some member's own gradients were not finite is checked.
    #[default]
    ByMembers,
    /// That of 594fb2cb: every step is checked whose averaged gradients are not finite, by a guess from the arrays' sizes.
    ByResults,
    /// The hosts have found the step's sums and means finite as they made them. Nobody reads those again.
    KnownFinite,
    /// If the averaged gradients are not finite, the step is undone if it spoils an entry that it doesn't name as a record.
    ByEntries,
}

/// Whether a loss scale that is too high can explain such steps.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LossScale {
    /// The program has one, and it has not fallen below 1.
    BackingOff,
    /// The program has none, or it has backed off in vain.
    NoExcuse,
    Unknown,
}

impl NonFiniteHistory {
    /// The history after one more step.
    pub fn then(self, is_non_finite: bool) -> Self {
        Self(self.0 << 1 | u64::from(is_non_finite))
    }

    /// The steps that either history has. Both must end at the same step.
    pub fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub fn with_newest(self) -> Self {
        Self(self.0 | 1)
    }

    pub fn includes_newest(self) -> bool {
        self.0 & 1 == 1
    }

    /// Why a loop that ends after step `last` must not count as finished, if three quarters of its newest steps were such.
    pub fn objection_to_finish(self, last: Step, scale: LossScale) -> Option<String> {
        let excused = match scale {
            LossScale::BackingOff => return None,
            // The highest scale that a well-known trainer starts with is 2^32.
            LossScale::Unknown => 32,
            // A few bad samples may fill a very short loop.
            LossScale::NoExcuse => 3,
        };
        let (count, steps) = (u64::from(self.0.count_ones()), last.0.min(u64::BITS.into()));
        (count > excused && 4 * count >= 3 * steps).then(|| {
            format!(
                "the loop has reached its end at step {last}, but the gradients were not finite in {count} of the last \
                 {steps} steps. The model has learned nothing from those, so the job has not finished\nhint: the \
                 leader's log names the worker, the tensor and the samples. Every step is saved: mend the cause, and \
                 run the job on for more steps"
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use super::LossScale::*;
    use super::*;

    /// The runs of steps are in turn finite and not.
    fn may_finish(runs: &[usize], scale: LossScale) -> bool {
        let steps = Vec::from_iter(runs.iter().enumerate().flat_map(|(nth, run)| vec![nth % 2 == 1; *run]));
        let history = steps.iter().copied().fold(NonFiniteHistory::default(), NonFiniteHistory::then);
        history.objection_to_finish(Step(steps.len() as u64), scale).is_none()
    }

    #[test]
    fn a_job_whose_last_steps_were_nearly_all_skipped_does_not_finish() {
        assert!(!may_finish(&[0, 4], NoExcuse));
        assert!(!may_finish(&[5, 19], NoExcuse));
        assert!(!may_finish(&[5, 33], Unknown));
        assert!(!may_finish(&[1000, 48], Unknown));
        assert!(!may_finish(&[&[1, 9].repeat(30)[..], &[1]].concat(), Unknown));
    }

    #[test]
    fn bad_samples_a_recovery_and_a_loss_scale_are_excused() {
        assert!(may_finish(&[0, 3], NoExcuse));
        assert!(may_finish(&[1, 1].repeat(100), NoExcuse));
        assert!(may_finish(&[0, 120, 17], NoExcuse));
        assert!(may_finish(&[0, 32], Unknown));
        assert!(may_finish(&[0, 100], BackingOff));
    }
}

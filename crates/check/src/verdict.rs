//! What the checker found, and what it could not look at.

use std::fmt;

use serde::Serialize;

use crate::Timeline;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    /// 1: exactly one contribution from each member, and the same bits for all.
    OneOfEach,
    /// 2: a committed step is saved, and no step or sample is applied twice or skipped.
    Saved,
    /// 3: a joiner's state is the survivors'.
    SameState,
    /// 4: a mismatch is an explicit error.
    Mismatch,
    /// 5: no step is mixed across epochs.
    OneEpoch,
    /// The job never hung, no worker failed, and none had to reload without need.
    Progress,
    /// The histories are whole enough to judge by.
    Evidence,
}

impl fmt::Display for Promise {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::OneOfEach => "promise 1",
            Self::Saved => "promise 2",
            Self::SameState => "promise 3",
            Self::Mismatch => "promise 4",
            Self::OneEpoch => "promise 5",
            Self::Progress => "progress",
            Self::Evidence => "evidence",
        })
    }
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Violation {
    pub promise: Promise,
    pub step: Option<u64>,
    pub message: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.step {
            Some(step) => write!(f, "{}, step {step}: {}", self.promise, self.message),
            None => write!(f, "{}: {}", self.promise, self.message),
        }
    }
}

/// How much there was to judge, so that a pass can be told from an idle check.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Coverage {
    pub histories: usize,
    /// Those that were committed.
    pub steps: usize,
    /// Of those, the steps whose result was worked out to the bit.
    pub results: usize,
    /// Steps that were applied and then given up, or that had no receipt yet at the end.
    pub uncommitted_steps: usize,
    pub uncommitted_results: usize,
    /// Results that were handed over by `wait`, and worked out to the bit.
    pub early_results: usize,
    pub receipts: usize,
    pub replayed_updates: usize,
    /// Times that a worker took part in a step without having had a receipt for the one before.
    pub admissions: usize,
    pub mismatches: usize,
    /// Passes that were added to a worker's earlier ones in the same step.
    pub later_passes: usize,
    /// Contributions that were recomputed because their record was lost.
    pub recomputed: usize,
}

#[derive(Clone, Debug, Default)]
pub struct Verdict {
    /// By step. One fault tends to show in every later step, so repeats are only counted, and few are kept.
    pub violations: Vec<Violation>,
    pub violations_left_out: usize,
    /// What could not be checked, and why.
    pub unchecked: Vec<String>,
    pub coverage: Coverage,
    pub timeline: Timeline,
}

const KEPT_PER_PROMISE: usize = 25;

impl Verdict {
    pub fn passed(&self) -> bool {
        self.violations.is_empty()
    }

    pub(crate) fn broke(&mut self, promise: Promise, step: impl Into<Option<u64>>, message: String) {
        let kept = || self.violations.iter().filter(|violation| violation.promise == promise);
        if kept().count() < KEPT_PER_PROMISE && kept().all(|violation| violation.message != message) {
            self.violations.push(Violation { promise, step: step.into(), message });
        } else {
            self.violations_left_out += 1;
        }
    }

    pub(crate) fn could_not_check(&mut self, step: u64, what: impl fmt::Display) {
        self.unchecked.push(format!("step {step}: {what}"));
    }
}

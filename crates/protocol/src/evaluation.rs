//! The vocabulary of `job.evaluate`: work that the leader shares out between two steps. See journal/evaluation.md.
//!
//! An evaluation is no part of a step, and nothing of it is saved. A worker that asks gets shares until all are done, and
//! then the sums. So it ends even if some members are lost, or have just joined and never ask.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{JobId, Step};

/// Calls with the same id are one evaluation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EvaluationId {
    /// The last step in the state that is evaluated.
    pub step: Step,
    /// Stands for the place in the program that calls.
    pub label: u64,
    pub items: u64,
    /// How many calls with the same other fields the worker has made before.
    pub repeat: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Number {
    Integer(i64),
    /// The bits of an `f64`.
    Float(u64),
}

impl Number {
    pub fn as_f64(self) -> f64 {
        match self {
            Self::Integer(value) => value as f64,
            Self::Float(bits) => f64::from_bits(bits),
        }
    }

    /// A sum of integers is exact while it fits.
    #[must_use]
    pub fn plus(self, other: Self) -> Self {
        if let (Self::Integer(ours), Self::Integer(theirs)) = (self, other)
            && let Some(sum) = ours.checked_add(theirs)
        {
            return Self::Integer(sum);
        }
        Self::Float((self.as_f64() + other.as_f64()).to_bits())
    }
}

pub type Sums = BTreeMap<String, Number>;

/// A worker has nothing to do in this evaluation. It may be repeated.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EvaluationRequest {
    pub id: EvaluationId,
    /// Of the worker's whole state, as that was before its loop could borrow it.
    pub state_hash: u64,
    /// The share that it has just finished.
    pub done: Option<(Range<u64>, Sums)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum EvaluationReply {
    Compute(Range<u64>),
    /// Others are still computing. It is repeated, so that the wait doesn't count towards the worker's `timeout`.
    Wait,
    Finished(Sums, JobPosition),
}

/// Where the job stands as the leader replies. It tells a worker that was paused that the others have gone on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct JobPosition {
    pub job: JobId,
    pub agreed: Step,
    /// The step of another job with which this one began, if it is a fork.
    pub forked_at: Option<Step>,
}

//! What an operator has asked for, in terms that any leader can carry out and any record can confirm.

use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::job_state::JobState;
use crate::membership::Limits;
use crate::stops::StopCount;
use crate::{Epoch, WorkerId};

/// Names are resolved once, so asking again never evicts a host that has been started again since.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Demand {
    pub change: Change,
    /// The epoch in which it was first made.
    pub made: Epoch,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Change {
    Resize(NewLimits),
    Evict(BTreeSet<WorkerId>),
    Stop,
    /// With the count that lifts the stop which the operator has meant, and no later one.
    Resume(StopCount),
    /// A version of the program.
    Require(String),
}

/// The limits that an operator has named. The other is left as it is, also if another command changes it meanwhile.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NewLimits {
    pub min_workers: Option<u32>,
    pub max_workers: Option<u32>,
}

impl NewLimits {
    /// The limits once this change is made to `old`.
    pub fn applied_to(self, old: Limits) -> Limits {
        Limits {
            min_workers: self.min_workers.unwrap_or(old.min_workers),
            max_workers: self.max_workers.unwrap_or(old.max_workers),
        }
    }

    /// One change that does what `earlier` and then this one do.
    pub fn after(self, earlier: Self) -> Self {
        Self {
            min_workers: self.min_workers.or(earlier.min_workers),
            max_workers: self.max_workers.or(earlier.max_workers),
        }
    }
}

impl Demand {
    /// Lifts the stop that this job has now.
    pub fn resume(job: &JobState) -> Self {
        Self { change: Change::Resume(job.stops.stopped().resumed()), made: job.epoch() }
    }

    pub fn is_met(&self, job: &JobState) -> bool {
        // A deposed leader's record may agree by chance, but it can't begin an epoch.
        let renewed = job.epoch() > self.made;
        match &self.change {
            Change::Resize(limits) => renewed && job.limits == limits.applied_to(job.limits),
            Change::Evict(workers) => {
                let is_named = |it: WorkerId| workers.contains(&it) || workers.contains(&WorkerId::all_on(it.host));
                workers.iter().all(|it| job.evicted.contains(it)) && !job.membership.workers().any(is_named)
            }
            Change::Stop => renewed && job.stopped,
            Change::Resume(stops) => job.stops >= *stops,
            Change::Require(version) => renewed && job.rollout.as_ref().is_some_and(|it| it.version == *version),
        }
    }
}

impl fmt::Display for Change {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Resize(_) => f.write_str("the limits are changed"),
            Self::Evict(workers) => {
                let count = workers.iter().filter(|it| !it.is_whole_host()).count();
                let others =
                    if count < workers.len() { ", and so does any that the host is still starting" } else { "" };
                write!(f, "{count} worker(s) leave the job{others}")
            }
            Self::Stop => f.write_str("the job is stopped"),
            Self::Require(version) => {
                write!(f, "hosts of another version than {version} leave as their successors arrive")
            }
            Self::Resume(_) => f.write_str("the stop is lifted, so the job goes on once its hosts are started"),
        }
    }
}

//! Why members are removed, as the metrics count it.

use serde::{Deserialize, Serialize};

use crate::WorkerId;
use crate::membership::Proposal;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RemovalCause {
    /// It had a notice, or its loop ended.
    Left,
    /// It called `aside`.
    Aside,
    /// Its process ended, and its host's did not.
    Exited,
    /// Its host's connection closed.
    HostLost,
    Silent,
    /// It was alive, and kept the others waiting.
    Late,
    Straggler,
    BrokenLink,
    ThinLine,
    Evicted,
    /// The job had more members than it can use.
    Surplus,
    /// Its state was outvoted.
    Drift,
    /// The states differed and none had a majority, so it replays.
    Tie,
    /// Its loop submitted other tensors, changed the state, or kept giving its step up.
    Misbehaved,
    NonFinite,
    Other,
}

impl RemovalCause {
    pub const NAMES: [(Self, &str); 16] = [
        (Self::Left, "left"),
        (Self::Aside, "aside"),
        (Self::Exited, "exited"),
        (Self::HostLost, "host_lost"),
        (Self::Silent, "silent"),
        (Self::Late, "late"),
        (Self::Straggler, "straggler"),
        (Self::BrokenLink, "broken_link"),
        (Self::ThinLine, "thin_line"),
        (Self::Evicted, "evicted"),
        (Self::Surplus, "surplus"),
        (Self::Drift, "drift"),
        (Self::Tie, "tie"),
        (Self::Misbehaved, "misbehaved"),
        (Self::NonFinite, "non_finite"),
        (Self::Other, "other"),
    ];
}

impl Proposal {
    /// Returns whether the worker was not leaving yet. Its first cause is the one that counts.
    pub fn remove(&mut self, worker: WorkerId, cause: RemovalCause) -> bool {
        self.causes.entry(worker).or_insert(cause);
        self.leave.insert(worker)
    }

    pub fn remove_all(&mut self, workers: impl IntoIterator<Item = WorkerId>, cause: RemovalCause) {
        for worker in workers {
            self.remove(worker, cause);
        }
    }

    /// One for each member that leaves. An evicted one may have been told already, and have announced that it leaves.
    pub fn removal_causes(&self) -> impl Iterator<Item = RemovalCause> {
        self.leave.iter().map(|worker| match self.causes.get(worker) {
            _ if self.evict.contains(worker) => RemovalCause::Evicted,
            cause => cause.copied().unwrap_or(RemovalCause::Other),
        })
    }
}

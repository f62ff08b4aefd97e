//! When a worker is told that a new leader has dropped a step which its host had voted for.
//!
//! The last leader may have agreed that step, on a ledger that the new one doesn't have. Until the new leader's fence is
//! committed, a third may therefore still go on with the step. With a store, hosts hear of a fence only once it is.
//! But a store may lose it, and a leader on another ledger may never hear of it. So the host first syncs it, and is from
//! then on a witness of the refusal. See
//! [`CommitRecord::may_have_refused_step_of`](crate::commit::CommitRecord::may_have_refused_step_of).

use crate::host::Context;
use crate::host::persist::witness::Witness;
use crate::job_state::Verdict;
use crate::{AttemptId, Step};

/// An attempt that the host voted for, and that a fence doesn't keep.
#[derive(Clone, Copy, Debug)]
pub struct Dropped {
    pub attempt: AttemptId,
    pub step: Step,
}

/// What the attempt's workers are told.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Refused,
    /// A later leader has gone on with the step after all, but this host has let its results go.
    Unknown,
}

impl Dropped {
    /// `None` while the workers must wait.
    pub fn outcome(&self, cx: &Context, witness: &Witness) -> Option<Outcome> {
        if cx.job.verdict(cx.id(), self.attempt, self.step) == Verdict::Agreed {
            return Some(Outcome::Unknown);
        }
        is_fence_saved(cx, witness).then_some(Outcome::Refused)
    }
}

/// Whether the fence of the leader that the host follows is committed, and on the host's disk unless that has failed.
pub fn is_fence_saved(cx: &Context, witness: &Witness) -> bool {
    let ballot = cx.job.commit.ballot();
    let is_committed = cx.job.commit.store.is_some() || cx.committed.ballot() == ballot;
    is_committed && (witness.has_synced(ballot) || cx.disk.is_failing(cx.now))
}

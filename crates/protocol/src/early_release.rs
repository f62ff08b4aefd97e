//! Telling the hosts that a step is agreed while its entry is on its way to the ledger. See journal/early-release.md.
//!
//! The leader decides nothing more until the ledger has answered, so at most one step is ahead of it, and no commit
//! record names that step. `coordinator/recovery/released.rs` has what a successor does.

use crate::format::Format;
use crate::job_state::{Body, JobState};
use crate::saved::AgreedStep;

impl JobState {
    /// Whether the open attempt may be released early. Without a store, a host that is ahead of the ledger would look like
    /// a rollback.
    pub fn may_release_early(&self) -> bool {
        !crate::is_off('e') && self.commit.store.is_some()
            && self.format == Format::NEWEST
            && self.can_step()
            && self.step(self.agreed).is_some_and(|last| is_routine(last))
    }

    /// Whether this next entry takes effect before the ledger has it.
    pub fn releases_early(&self, body: &Body) -> bool {
        matches!(body, Body::Agree { step, proposal: None, .. } if is_routine(step)) && self.may_release_early()
    }
}

/// Whether the members go on to another step without waiting for this one's commit.
fn is_routine(step: &AgreedStep) -> bool {
    !step.finishes.commit && !step.finishes.ends_loop
}

//! What holds of a coordinator after every event.

use super::{Context, Coordinator, Role};
use crate::job_state::JobState;

impl Coordinator {
    /// Whether the window has the bounds of commits by snapshot. It is for the simulator.
    pub fn has_chosen_snapshots(&self) -> bool {
        matches!(&self.role, Role::Leading(leader) if leader.durability.has_chosen_snapshots(&self.cx))
    }

    /// Warns of a checkpoint that breaks an invariant. See [`crate::invariants`].
    pub(super) fn check_checkpoint(cx: &mut Context, job: &JobState) {
        if let Err(broken) = job.check_invariants() {
            cx.note(format!("warning: a checkpoint of the ledger is wrong: {broken}"));
        }
    }

    /// Panics if the machine has a bug. It is for the simulator.
    pub fn assert_invariants(&self) {
        let Context { job, committed, .. } = &self.cx;
        assert_eq!(job.check_invariants(), Ok(()));
        assert!(self.checkpoint <= self.position, "the checkpoint is in the ledger");
        match &self.role {
            Role::Leading(leader) => {
                assert!(!job.recovering, "a leader's fence is in the ledger");
                assert!(committed.id <= job.commit.id, "a record is in the ledger before it is committed");
                assert!(committed.step <= job.commit.step, "a later record has every committed step");
                assert!(leader.negotiation.is_some() || !job.can_step(), "the open attempt is being negotiated");
            }
            Role::Claiming => assert!(self.appending.is_some(), "a claim is on its way to the ledger"),
            Role::Standby(_) | Role::Recovering(_) => assert!(committed.snapshot.is_none(), "only a leader commits"),
        }
    }
}

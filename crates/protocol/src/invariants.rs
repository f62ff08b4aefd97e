//! What holds of the job's state after every entry, and of every commit record.
//!
//! | where | if one is broken |
//! | --- | --- |
//! | a leader is about to save a commit record | it saves nothing, says why, and begins another term |
//! | a coordinator writes or reads a checkpoint of the ledger, which includes every term's fence | it logs a warning |
//! | the simulator, after every event, with each machine's own invariants | it panics |
//!
//! The product never panics for one, since damaged data must not crash a process. It goes on from a checkpoint that breaks
//! one, because an operator's commands need a leader, and no state is believed without its hash.

use std::fmt;

use crate::commit::CommitRecord;
use crate::electorate::Electorate;
use crate::job_state::JobState;

/// What should have been true.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BrokenInvariant(&'static str);

impl fmt::Display for BrokenInvariant {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "it should hold that {}. Either instep has a bug, or its data is damaged", self.0)
    }
}

fn require(holds: bool, invariant: &'static str) -> Result<(), BrokenInvariant> {
    if holds { Ok(()) } else { Err(BrokenInvariant(invariant)) }
}

impl JobState {
    pub(crate) fn check_invariants(&self) -> Result<(), BrokenInvariant> {
        let pending = self.pending.iter().map(|step| step.step.0);
        let uncommitted = (self.commit.step.0..=self.agreed.0).skip(1);
        require(pending.eq(uncommitted), "the pending steps are those after the commit record")?;
        let samples = &self.assignment.by_rank;
        require(samples.is_empty() || samples.len() == self.membership.len(), "each member has samples, or none has")?;
        require(self.newcomers.iter().all(|worker| self.membership.contains(*worker)), "every newcomer is a member")?;
        let electorate = Electorate::of(self);
        let counts = (electorate.voter_count(), electorate.veteran_count());
        require(counts == (electorate.voters().count(), electorate.veterans().count()), "the voters are counted")?;
        require(self.membership.is_empty() || self.epoch() < self.next_epoch, "no epoch's number is used again")?;
        self.commit.check_invariants()
    }
}

impl CommitRecord {
    pub(crate) fn check_invariants(&self) -> Result<(), BrokenInvariant> {
        require(self.confirmed <= Some(self.step), "a record confirms no step that it lacks")?;
        let Some(snapshot) = &self.snapshot else { return Ok(()) };
        require(self.keep_from <= snapshot.step, "a record keeps its snapshot")?;
        let mut rebuilt = snapshot.step;
        for segment in &self.log {
            require(segment.steps.first().is_some_and(|first| first.step <= rebuilt.next()), "the log has no gap")?;
            rebuilt = rebuilt.max(segment.last);
        }
        require(rebuilt == self.step, "the snapshot and the log rebuild the record's step")
    }
}

//! What holds of the job's state after every entry.
//!
//! The simulator asserts this, and each machine's own invariants, after every event. The product does not, since a
//! damaged message must never crash a process.

use crate::commit::CommitRecord;
use crate::job_state::JobState;

impl JobState {
    pub(crate) fn assert_invariants(&self) {
        let pending = self.pending.iter().map(|step| step.step.0);
        assert!(
            pending.eq(self.commit.step.0 + 1..=self.agreed.0),
            "the pending steps are those after the commit record"
        );
        let samples = &self.assignment.by_rank;
        assert!(samples.is_empty() || samples.len() == self.membership.len(), "each member has samples, or none has");
        assert!(self.newcomers.iter().all(|worker| self.membership.contains(*worker)), "every newcomer is a member");
        assert!(self.membership.is_empty() || self.epoch() < self.next_epoch, "no epoch's number is used again");
        self.commit.assert_invariants();
    }
}

impl CommitRecord {
    fn assert_invariants(&self) {
        assert!(self.confirmed <= Some(self.step), "a record confirms no step that it lacks");
        let Some(snapshot) = &self.snapshot else { return };
        assert!(self.keep_from <= snapshot.step, "the snapshot is kept");
        let mut rebuilt = snapshot.step;
        for segment in &self.log {
            assert!(segment.steps[0].step <= rebuilt.next(), "the log has no gap");
            rebuilt = rebuilt.max(segment.last);
        }
        assert_eq!(rebuilt, self.step, "the snapshot and the log rebuild the record's step");
    }
}

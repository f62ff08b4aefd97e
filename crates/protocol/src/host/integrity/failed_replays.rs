//! A logged step on which `apply` raises an error, as an assertion does on an update that is not finite.
//!
//! Each worker that replays it exits, so it is the host that remembers. One failure may be an interrupt. After the second,
//! the leader is told how far the log can be replayed, and `instep recover` can offer that step. A host may exit
//! before the second, so the leader hears of the first too, and counts across hosts (`coordinator/integrity/replays.rs`).

use crate::Step;
use crate::commit::CommitRecord;
use crate::loss::ReplayLimit;

/// The last replay on this host that ended in an error.
#[derive(Clone, Copy, Debug, Default)]
pub struct FailedReplays {
    last: Option<ReplayLimit>,
    /// The one before it ended at the same step.
    is_repeated: bool,
}

impl FailedReplays {
    /// A worker has failed to apply `step` of this record.
    pub fn handle_failure(&mut self, record: &CommitRecord, step: Step) {
        let limit = ReplayLimit::new(record, Step(step.0.saturating_sub(1)));
        self.is_repeated = self.last.replace(limit).is_some_and(|last| last.step == limit.step);
    }

    /// A worker has the state after `step`.
    pub fn handle_reached(&mut self, step: Step) {
        self.last.take_if(|limit| limit.step < step);
    }

    /// The last failure, which may be the only one.
    pub fn last(&self) -> Option<ReplayLimit> {
        self.last
    }

    pub fn limit(&self) -> Option<ReplayLimit> {
        self.last.filter(|_| self.is_repeated)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_step_that_has_failed_twice_and_never_succeeded_since_is_a_limit() {
        let (mut failed, record) = (FailedReplays::default(), CommitRecord::default());
        let limits = [3, 5, 5].map(|step| {
            failed.handle_failure(&record, Step(step));
            failed.handle_reached(Step(step - 1));
            failed.limit().map(|limit| limit.step.0)
        });
        assert_eq!(limits, [None, None, Some(4)]);
        failed.handle_reached(Step(5));
        assert_eq!(failed.limit(), None);
    }
}

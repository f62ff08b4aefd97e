//! What holds of a host and its workers after every event.

use crate::host::Host;

impl Host {
    /// Panics if the machine has a bug. It is for the simulator.
    pub fn assert_invariants(&self) {
        assert_eq!(self.cx.job.check_invariants(), Ok(()));
        assert!(
            self.open_attempt().is_none_or(|open| open == self.cx.job.attempt),
            "only the ledger's attempt is open"
        );
        for worker in self.workers.values() {
            assert!(worker.sent.is_none() || worker.last_sent.is_some(), "a state comes from a step that was sent");
            assert!(worker.computed.is_none() || worker.sent.is_some(), "a worker with a result has a state");
            assert!(!worker.readiness.is_candidate() || worker.sent.is_some(), "a candidate has a state");
            assert!(!worker.readiness.is_candidate() || !worker.is_done(), "a candidate is in its loop");
        }
    }
}

//! Unlogged steps: those that were agreed under `--save-every`. See journal/save-every.md.
//!
//! Their results are never written, and the hosts soon drop them. So they exist only in the workers' states, until a snapshot
//! commits them. The mark is on each step, so it binds every later leader, whatever its flags.
//!
//! | event | rule | decided in |
//! | --- | --- | --- |
//! | the oldest is as old as the interval | A snapshot is ordered. | `coordinator/durability/by_snapshot/interval.rs` |
//! | it is older by a snapshot's time | Steps wait. | the same |
//! | `flush`, the end of a loop, a notice | A snapshot is ordered at once, and gives the worker its receipts. | the same |
//! | `commit` | The same for the steps before it. That step is logged, since no worker has applied it. | the same |
//! | a joiner | It copies the members' state. If no step is running, a snapshot is ordered for it. | `host/learning/supply/from_members.rs` |
//! | a takeover | The steps are kept up to the newest state that a worker has. | `host/workers/unlogged.rs` |
//! | a member hangs, and another worker waits for the snapshot | It is removed. | `coordinator/membership/failure_detector/unanswered_snapshot.rs` |
//! | the workers with the newest state are lost, paused or hung, or their hosts can't use the store | Later steps than any other has are given up, once one has the committed state. | `coordinator/durability/log/stranded.rs` |
//! | a majority or a second hash settles a dispute | The wrong workers copy the members' state. | as with a log |
//! | only a replay could settle it, or confirm a sole survivor | Each worker drops the result once its host has read the saved data, and the row above the last applies. | `host/workers/doubt.rs` |

use std::sync::Arc;

use super::JobState;
use crate::Step;
use crate::saved::AgreedStep;

/// A listener that has missed a shard asks for it during the next step.
const FEWEST_HELD_STEPS: u64 = 2;
/// If steps are quick and small, the hosts hold those of so many milliseconds, in so many bytes at most.
const HELD_MS: u64 = 500;
const HELD_BYTES: u64 = 32 << 20;

impl JobState {
    /// The newest uncommitted step that only a snapshot can commit.
    pub fn newest_unlogged(&self) -> Option<&Arc<AgreedStep>> {
        self.pending.iter().rfind(|step| step.is_unlogged)
    }

    pub fn has_unlogged_steps(&self) -> bool {
        self.newest_unlogged().is_some()
    }

    /// Whether this step is agreed, and only a snapshot can commit it.
    pub fn is_unlogged(&self, step: Step) -> bool {
        self.step(step).is_some_and(|step| step.is_unlogged)
    }

    /// Whether the hosts no longer hold the results of this step, although it is not committed.
    pub fn has_dropped_results(&self, step: Step) -> bool {
        self.is_unlogged(step) && step <= self.results_held_after()
    }

    /// The hosts hold the results of the unlogged steps after this one.
    ///
    /// They hold none for a replay. Its success would depend on how long ago the last snapshot was.
    pub fn results_held_after(&self) -> Step {
        let in_time = HELD_MS.checked_div(self.typical_ms.into()).unwrap_or(0);
        let in_bytes = HELD_BYTES / self.step_bytes().unwrap_or(0).max(1);
        let held = if self.must_replay() { 0 } else { in_time.min(in_bytes).max(FEWEST_HELD_STEPS) };
        Step(self.agreed.0.saturating_sub(held))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::job_state::Dispute;
    use crate::saved::Extent;

    #[test]
    fn the_hosts_hold_two_steps_or_half_a_second_of_small_ones() {
        let rows = [
            (true, 5_000 << 20, 300, Dispute::None, 2),
            (true, 4 << 20, 10, Dispute::None, 8),
            (true, 64, 10, Dispute::None, 50),
            (true, 64, 10, Dispute::Unconfirmed, 0),
            (false, 5_000 << 20, 300, Dispute::Unconfirmed, 100),
        ];
        for (is_unlogged, bytes, typical_ms, dispute, held) in rows {
            let rounds = vec![Extent::new(bytes, 0)];
            let step = |step| AgreedStep { step, rounds: rounds.clone(), is_unlogged, ..AgreedStep::default() };
            let pending = (1..=100).map(Step).map(step).map(Arc::new).collect();
            let job = JobState { agreed: Step(100), pending, typical_ms, dispute, ..JobState::default() };
            assert_eq!((1..=100).filter(|step| !job.has_dropped_results(Step(*step))).count(), held);
        }
    }
}

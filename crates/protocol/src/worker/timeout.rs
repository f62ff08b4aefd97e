//! What counts towards the user's `timeout`. See journal/giving-a-step-up.md.

use std::time::Duration;

use crate::Step;

/// The shell never blocks for this long at once, so any excess was spent paused.
const LONGEST_BLOCK: Duration = Duration::from_secs(1);

/// Changes with every step that the worker applies or hears is committed, and when bytes that it waits for have moved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ProgressMark {
    pub(super) applied: Step,
    pub(super) committed: Step,
    pub(super) transfer_reports: u64,
}

/// The time that a worker has spent blocked in the library since it last saw progress, over all of the user's calls.
///
/// The user's own code, such as `apply`, `on_commit` and the loop's body, never runs while the worker is blocked.
#[derive(Clone, Copy, Debug, Default)]
pub struct TimeWaited {
    mark: ProgressMark,
    total: Duration,
}

impl TimeWaited {
    /// The worker has been blocked for this long, and is now at `mark`.
    pub fn add(&mut self, blocked: Duration, mark: ProgressMark) {
        if std::mem::replace(&mut self.mark, mark) != mark {
            self.total = Duration::ZERO;
        }
        self.total += blocked.min(LONGEST_BLOCK);
    }

    pub fn total(&self) -> Duration {
        self.total
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::ms;
    use crate::local::ToWorker;
    use crate::message::Holdup;
    use crate::worker::Worker;

    #[test]
    fn waits_add_up_until_a_step_is_committed_or_bytes_move() {
        let (mut worker, mut waited) = (Worker::<()>::default(), TimeWaited::default());
        let holdup = || ToWorker::Holdup(Holdup::default());
        let messages = [holdup(), holdup(), ToWorker::Progress, holdup(), ToWorker::Committed(Step(1)), holdup()];
        let totals = messages.map(|message| {
            worker.receive(message);
            waited.add(ms(100), worker.progress());
            waited.total().as_millis()
        });
        assert_eq!(totals, [100, 200, 100, 200, 100, 200]);
    }

    #[test]
    fn a_pause_of_the_process_is_not_waiting() {
        let mut waited = TimeWaited::default();
        waited.add(ms(3_600_000), ProgressMark::default());
        assert_eq!(waited.total(), LONGEST_BLOCK);
    }
}

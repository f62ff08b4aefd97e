//! The restart policy: whether and when a worker that failed is started again.
//!
//! The first restart is immediate, and later ones back off. A worker that has taken part in committed steps for a while
//! is healthy, which resets both the count and the delay. Staying alive is not enough: a worker that hangs until its
//! timeout, or fails after a long start-up, would then be restarted for ever.

use std::time::Duration;

use instep_protocol::{AttemptId, Time};

/// The delay before the second restart in a row. Each further one doubles it.
const FIRST_DELAY: Duration = Duration::from_secs(1);
/// Short beside the time that a lost machine takes to replace, so a worker returns soon after its cause is mended.
const LONGEST_DELAY: Duration = Duration::from_secs(30);
/// A healthy worker has taken part in at least this many steps, so that two with a long wait between don't count.
const HEALTHY_STEPS: u32 = 10;

/// How a host treats workers that fail.
#[derive(Clone, Copy, Debug)]
pub struct RestartPolicy {
    /// The most restarts in a row of any one worker.
    pub max_restarts: u32,
    /// How long a worker must take part in committed steps for its count of restarts to be reset.
    pub reset_after: Duration,
}

impl RestartPolicy {
    /// The delay before the next restart of a worker that has had `restarts` in a row, or `None` if it gets no more.
    pub(crate) fn delay(&self, restarts: u32) -> Option<Duration> {
        if restarts >= self.max_restarts {
            return None;
        }
        match restarts.checked_sub(1) {
            None => Some(Duration::ZERO),
            Some(doublings) => Some(FIRST_DELAY.saturating_mul(2u32.saturating_pow(doublings)).min(LONGEST_DELAY)),
        }
    }
}

/// Follows what one worker is told, to find the moment when it has proved healthy.
#[derive(Debug)]
pub(crate) struct HealthCheck {
    reset_after: Duration,
    /// The attempt that the worker was last offered.
    offered: Option<AttemptId>,
    first_commit: Option<Time>,
    commits: u32,
}

impl HealthCheck {
    pub fn new(policy: RestartPolicy) -> Self {
        Self { reset_after: policy.reset_after, offered: None, first_commit: None, commits: 0 }
    }

    pub fn handle_offered(&mut self, attempt: AttemptId) {
        self.offered = Some(attempt);
    }

    /// The worker is told to apply a committed step. One that it only replays counts for nothing.
    pub fn handle_applied(&mut self, now: Time, attempt: AttemptId) -> Health {
        if self.offered != Some(attempt) {
            return Health::Unproven;
        }
        self.commits = self.commits.saturating_add(1);
        let first = *self.first_commit.get_or_insert(now);
        if self.commits >= HEALTHY_STEPS && now.saturating_sub(first) >= self.reset_after {
            Health::Proven
        } else {
            Health::Unproven
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Health {
    Unproven,
    Proven,
}

#[cfg(test)]
mod tests {
    use super::*;

    const POLICY: RestartPolicy = RestartPolicy { max_restarts: 8, reset_after: Duration::from_secs(30) };

    fn attempt(index: u64) -> AttemptId {
        AttemptId { index, hash: index }
    }

    /// The second at which a worker that takes part in a step at each of these seconds has proved healthy.
    fn healthy_at(seconds: impl IntoIterator<Item = u64>) -> Option<u64> {
        let mut check = HealthCheck::new(POLICY);
        seconds.into_iter().find(|&second| {
            check.handle_offered(attempt(second));
            check.handle_applied(Duration::from_secs(second), attempt(second)) == Health::Proven
        })
    }

    #[test]
    fn the_first_restart_is_immediate_and_later_ones_back_off_until_the_limit() {
        let delays: Vec<_> = (0..20).map_while(|restarts| POLICY.delay(restarts)).collect();
        assert_eq!(delays, [0, 1, 2, 4, 8, 16, 30, 30].map(Duration::from_secs));
        assert_eq!(RestartPolicy { max_restarts: 0, ..POLICY }.delay(0), None);
        assert_eq!(RestartPolicy { max_restarts: u32::MAX, ..POLICY }.delay(u32::MAX - 1), Some(LONGEST_DELAY));
    }

    #[test]
    fn healthy_running_is_counted_from_the_first_commit() {
        assert_eq!(healthy_at(1_000..2_000), Some(1_030));
    }

    #[test]
    fn a_few_steps_far_apart_are_not_healthy_running() {
        assert_eq!(healthy_at([0, 600, 1_200]), None);
        assert_eq!(healthy_at((0..6_000).step_by(60)), Some(540));
    }

    #[test]
    fn replayed_and_refused_steps_count_for_nothing() {
        let mut check = HealthCheck::new(POLICY);
        for second in 0..100 {
            check.handle_offered(attempt(2 * second));
            assert_eq!(check.handle_applied(Duration::from_secs(second), attempt(2 * second + 1)), Health::Unproven);
        }
    }
}

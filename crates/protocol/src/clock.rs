//! A clock that runs only while its owner does.

use std::time::Duration;

use crate::Time;

/// Machines are ticked far more often than this, so a longer gap means that the process itself stood still.
const LONGEST_TICK: Duration = Duration::from_millis(100);

/// Time spent paused doesn't count, so a process that wakes up doesn't find everyone else silent.
#[derive(Clone, Debug, Default)]
pub struct AwakeClock {
    outside: Option<Time>,
    awake: Time,
}

impl AwakeClock {
    pub fn advance(&mut self, now: Time) -> Time {
        let before = self.outside.replace(now).unwrap_or(now);
        self.awake += now.saturating_sub(before).min(LONGEST_TICK);
        self.awake
    }
}

pub(crate) const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

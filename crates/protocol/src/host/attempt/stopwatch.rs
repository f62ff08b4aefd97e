//! How long a member works on a step, which is what its speed is measured by.

use std::time::Duration;

use crate::Time;

/// It runs from the opening of an attempt until the member ends that, except while the member waits for a result. So it has
/// all that delays the others, including the `apply` of the step before.
#[derive(Clone, Copy, Debug)]
pub struct Stopwatch {
    counted: Duration,
    running_since: Option<Time>,
}

impl Stopwatch {
    pub fn started(now: Time) -> Self {
        Self { counted: Duration::ZERO, running_since: Some(now) }
    }

    pub fn resume(&mut self, now: Time) {
        self.running_since.get_or_insert(now);
    }

    pub fn stop(&mut self, now: Time) {
        *self = Self { counted: self.read(now), running_since: None };
    }

    pub fn read(&self, now: Time) -> Duration {
        self.counted + self.running_since.map_or(Duration::ZERO, |since| now.saturating_sub(since))
    }
}

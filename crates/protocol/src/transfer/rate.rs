//! How fast a host's downloads go, and how long it will take to catch up with the job.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Time;
use crate::clock::ms;

/// A shorter time says more about the first byte's delay than about the link.
const SHORTEST: Duration = ms(250);
/// Beyond this time, what was measured so far counts half.
const LONGEST: Duration = ms(4_000);

/// The rate of a counter of bytes, over the time in which bytes were awaited.
#[derive(Clone, Copy, Debug, Default)]
pub struct RateMeter {
    /// The last observation, if bytes were awaited then.
    last: Option<(Time, u64)>,
    time: Duration,
    bytes: u64,
}

impl RateMeter {
    pub fn observe(&mut self, now: Time, counter: u64, is_awaiting: bool) {
        if let Some((then, before)) = self.last {
            self.time += now.saturating_sub(then);
            self.bytes = self.bytes.saturating_add(counter.wrapping_sub(before));
        }
        self.last = is_awaiting.then_some((now, counter));
        if self.time > LONGEST {
            (self.time, self.bytes) = (self.time / 2, self.bytes / 2);
        }
    }

    pub fn bytes_per_s(&self) -> Option<u64> {
        (self.time >= SHORTEST).then(|| (self.bytes as f64 / self.time.as_secs_f64()) as u64)
    }
}

/// How far a host's slowest learner is behind the job.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CatchingUp {
    /// What the host has yet to get of the state, and of the steps that are agreed so far.
    pub bytes_left: u64,
    pub steps_behind: u64,
    /// `None` until it has been measured.
    pub bytes_per_s: Option<u64>,
    /// The rate at which the job makes further results. It is zero while no step can run.
    pub results_bytes_per_s: u64,
}

impl CatchingUp {
    /// By how much the host gains on the job.
    pub fn spare_bytes_per_s(&self) -> Option<u64> {
        Some(self.bytes_per_s?.saturating_sub(self.results_bytes_per_s))
    }

    /// `None` if that is not known yet, or if the host doesn't gain on the job.
    pub fn seconds_left(&self) -> Option<f64> {
        self.spare_bytes_per_s().filter(|spare| *spare > 0).map(|spare| self.bytes_left as f64 / spare as f64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_in_which_nothing_is_awaited_does_not_lower_the_rate() {
        let mut meter = RateMeter::default();
        meter.observe(ms(0), 7_000, true);
        meter.observe(ms(200), 7_200, false);
        meter.observe(ms(9_000), 7_200, true);
        assert_eq!(meter.bytes_per_s(), None);
        meter.observe(ms(9_300), 7_500, true);
        assert_eq!(meter.bytes_per_s(), Some(1_000));
    }
}

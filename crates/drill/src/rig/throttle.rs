//! The rhythm in which a throttled host's processes are stopped and continued.

use std::time::{Duration, Instant};

/// How long they run at a time.
const SLICE: Duration = Duration::from_millis(20);

pub struct Throttle {
    factor: f64,
    is_running: bool,
    /// When they are next to be stopped, or continued.
    next_switch: Instant,
}

impl Throttle {
    pub fn new(factor: f64) -> Self {
        Self { factor, is_running: true, next_switch: Instant::now() + SLICE }
    }

    pub fn next_switch(&self) -> Instant {
        self.next_switch
    }

    pub fn is_running(&self) -> bool {
        self.is_running
    }

    /// Returns whether it was time to switch.
    pub fn switch_if_due(&mut self, now: Instant) -> bool {
        if now < self.next_switch {
            return false;
        }
        self.is_running = !self.is_running;
        let lasts = if self.is_running { SLICE } else { SLICE.mul_f64((self.factor - 1.0).min(1e9)) };
        self.next_switch = now + lasts;
        true
    }
}

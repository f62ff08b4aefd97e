//! How fast the job makes results while it doesn't wait for saving.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Time;

/// Enough for a median that passes over a slow first step or a fault.
const RECENT_STEPS: usize = 9;

/// One step's results, and the time from the agreement before it until they were summed.
#[derive(Clone, Copy, Debug)]
pub struct StepCost {
    pub bytes: u64,
    pub took: Duration,
}

impl StepCost {
    /// In bytes a second.
    pub fn rate(self) -> f64 {
        self.bytes as f64 / self.took.as_secs_f64().max(1e-6)
    }
}

#[derive(Clone, Debug)]
pub struct LogRate {
    /// When the last step was agreed, or the term began.
    pub last_agreed: Time,
    recent: VecDeque<StepCost>,
}

impl LogRate {
    pub fn new(now: Time) -> Self {
        Self { last_agreed: now, recent: VecDeque::new() }
    }

    pub fn handle_summed(&mut self, now: Time, bytes: u64) {
        self.recent.push_front(StepCost { bytes, took: now.saturating_sub(self.last_agreed) });
        self.recent.truncate(RECENT_STEPS);
    }

    /// The recent step with the median rate.
    pub fn typical(&self) -> Option<StepCost> {
        let mut steps = Vec::from(self.recent.clone());
        steps.sort_by(|one, other| one.rate().total_cmp(&other.rate()));
        steps.get(steps.len() / 2).copied()
    }
}

//! The window of steps that are agreed and not yet committed. At its end, the next step waits.
//!
//! It bounds the work that the loss of every host can cost, and the results that each host keeps in memory.

use std::collections::VecDeque;
use std::time::Duration;

use crate::clock::ms;
use crate::saved::AgreedStep;
use crate::{Step, Time};

const LONGEST: Duration = ms(10_000);
const MOST_BYTES: u64 = 512 << 20;
/// Each step takes room in the job's state, however small its results. This is what it counts as at least.
const LEAST_STEP_BYTES: u64 = 512 << 10;

#[derive(Clone, Copy, Debug)]
struct Entry {
    step: Step,
    agreed: Time,
    bytes: u64,
}

#[derive(Clone, Debug, Default)]
pub struct Window(VecDeque<Entry>);

impl Window {
    pub fn push(&mut self, now: Time, step: &AgreedStep) {
        self.0.push_back(Entry { step: step.step, agreed: now, bytes: step.bytes().max(LEAST_STEP_BYTES) });
    }

    pub fn handle_committed(&mut self, step: Step) {
        self.0.retain(|entry| entry.step > step);
    }

    /// How long the oldest step has waited for its commit.
    pub fn lag(&self, now: Time) -> Duration {
        self.0.front().map_or(Duration::ZERO, |oldest| now.saturating_sub(oldest.agreed))
    }

    /// Whether this step may be agreed now. An empty window takes a step of any size.
    pub fn has_room(&self, now: Time, step: &AgreedStep) -> bool {
        let bytes = self.0.iter().map(|entry| entry.bytes).fold(step.bytes(), u64::saturating_add);
        self.0.is_empty() || (self.lag(now) < LONGEST && bytes <= MOST_BYTES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::saved::Extent;

    fn step(number: u64, mebibytes: u64) -> AgreedStep {
        AgreedStep { step: Step(number), rounds: vec![Extent::new(mebibytes << 20, 0)], ..AgreedStep::default() }
    }

    #[test]
    fn it_is_bounded_in_time_and_in_bytes_and_holds_one_step_of_any_size() {
        let mut window = Window::default();
        assert!(window.has_room(ms(0), &step(1, 5_000)));
        window.push(ms(0), &step(1, 300));
        assert!(window.has_room(ms(9_999), &step(2, 200)));
        assert!(!window.has_room(ms(9_999), &step(2, 300)));
        assert!(!window.has_room(ms(10_000), &step(2, 0)));
        window.handle_committed(Step(1));
        assert!(window.has_room(ms(10_000), &step(2, 5_000)));
    }
}

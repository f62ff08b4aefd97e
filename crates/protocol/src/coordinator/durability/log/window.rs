//! The window of steps that are agreed and not yet committed. At its end, the next step waits.
//!
//! It bounds the work that the loss of every host can cost, and the results that each host keeps in memory.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Step;
use crate::clock::ms;
use crate::saved::AgreedStep;

const LONGEST: Duration = ms(10_000);
/// A step may have to wait for the snapshot that is being saved, and then for its own.
pub const LONGEST_BY_SNAPSHOT: Duration = ms(60_000);
const USUAL_BYTES: u64 = 512 << 20;
/// One segment of large steps is being committed, the next is being written, and a third is gathering. Each may have two.
const LARGE_STEPS: u64 = 6;
/// Each step takes room in the job's state, however small its results.
pub const MOST_STEPS: usize = 1_024;

/// How far the steps may run ahead of the commits.
#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    longest: Duration,
    most_bytes: u64,
}

impl Bounds {
    /// `room` is what the hosts' budgets leave for results, if that is known.
    pub fn of_log(room: Option<u64>, step_bytes: u64) -> Self {
        let wanted = USUAL_BYTES.max(step_bytes.saturating_mul(LARGE_STEPS));
        Self { longest: LONGEST, most_bytes: room.map_or(wanted, |room| room.min(wanted)) }
    }

    pub fn of_snapshots(room: Option<u64>) -> Self {
        Self { longest: LONGEST_BY_SNAPSHOT, most_bytes: room.unwrap_or(USUAL_BYTES) }
    }

    /// The same bytes, and another time.
    pub fn lasting(self, longest: Duration) -> Self {
        Self { longest, ..self }
    }

    /// The bytes in a full window, if steps of this size come at this interval.
    pub fn capacity(self, step_bytes: u64, interval: Duration) -> u64 {
        let steps = (self.longest.as_micros() / interval.as_micros().max(1)).min(MOST_STEPS as u128);
        self.most_bytes.min(step_bytes.saturating_mul(steps as u64))
    }
}

#[derive(Clone, Copy, Debug)]
struct Entry {
    step: Step,
    bytes: u64,
}

#[derive(Clone, Debug, Default)]
pub struct Window(VecDeque<Entry>);

impl Window {
    pub fn push(&mut self, step: &AgreedStep) {
        self.0.push_back(Entry { step: step.step, bytes: held_bytes(step) });
    }

    pub fn handle_committed(&mut self, step: Step) {
        self.0.retain(|entry| entry.step > step);
    }

    /// Whether this step may be agreed, if the oldest has waited `lag` for its commit. An empty window takes a step of any size.
    pub fn has_room(&self, lag: Duration, step: &AgreedStep, bounds: Bounds) -> bool {
        let bytes = self.0.iter().map(|entry| entry.bytes).fold(held_bytes(step), u64::saturating_add);
        self.0.is_empty() || (lag < bounds.longest && bytes <= bounds.most_bytes && self.0.len() < MOST_STEPS)
    }
}

/// The bytes that every member's host holds until the step is committed.
fn held_bytes(step: &AgreedStep) -> u64 {
    if step.is_unlogged { 0 } else { step.bytes() }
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
        let (mut window, bounds) = (Window::default(), Bounds::of_log(None, 0));
        assert!(window.has_room(ms(0), &step(1, 5_000), bounds));
        window.push(&step(1, 300));
        assert!(window.has_room(ms(9_999), &step(2, 200), bounds));
        assert!(!window.has_room(ms(9_999), &step(2, 300), bounds));
        assert!(!window.has_room(ms(10_000), &step(2, 0), bounds));
        window.handle_committed(Step(1));
        assert!(window.has_room(ms(10_000), &step(2, 5_000), bounds));
    }

    #[test]
    fn it_holds_six_large_steps_or_as_many_as_the_budget_allows() {
        let fitting = |mebibytes, bounds| {
            let mut window = Window::default();
            while window.has_room(ms(0), &step(0, mebibytes), bounds) {
                window.push(&step(0, mebibytes));
            }
            window.0.len()
        };
        assert_eq!(fitting(1_024, Bounds::of_log(Some(100 << 30), 1 << 30)), 6);
        assert_eq!(fitting(1_024, Bounds::of_log(Some(3 << 30), 1 << 30)), 3);
        assert_eq!(fitting(1_024, Bounds::of_snapshots(Some(100 << 30))), 100);
        assert_eq!(fitting(0, Bounds::of_snapshots(Some(100 << 30))), MOST_STEPS);
    }
}

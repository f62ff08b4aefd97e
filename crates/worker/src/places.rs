//! Where in the arena a step's tensors go: end to end, and around memory that the user may still refer to.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, Weak};

use instep_protocol::local::ARENA_TENSORS;

/// Tensors start on a cache line of their own.
pub(crate) const TENSOR_ALIGN: u64 = 64;

/// Until it is dropped, no later step puts a tensor where its own lies.
#[derive(Debug)]
pub struct Lease {
    _alive: Arc<()>,
}

#[derive(Default)]
pub(crate) struct Places {
    next: u64,
    leases: Vec<(Range<u64>, Weak<()>)>,
    /// What was leased when the step began and lies beyond `next`, in order.
    obstacles: VecDeque<Range<u64>>,
}

impl Places {
    /// For one step, which leaves these ranges alone.
    pub fn around(mut leased: Vec<Range<u64>>) -> Self {
        leased.sort_unstable_by_key(|range| range.start);
        Self { next: ARENA_TENSORS.start, leases: Vec::new(), obstacles: leased.into() }
    }

    /// The ranges whose leases are still alive.
    pub fn leased(&mut self) -> Vec<Range<u64>> {
        self.leases.retain(|(_, lease)| lease.strong_count() > 0);
        self.leases.iter().map(|(range, _)| range.clone()).collect()
    }

    /// A later pass leaves the room of the `kept` sum alone too.
    pub fn begin_pass(&mut self, kept: Option<Range<u64>>) {
        let fresh = Self::around(self.leased().into_iter().chain(kept).collect());
        (self.next, self.obstacles) = (fresh.next, fresh.obstacles);
    }

    /// `None` if the arena has no room.
    pub fn take(&mut self, bytes: u64) -> Option<Range<u64>> {
        let (mut start, mut passed) = (self.next, 0);
        while let Some(obstacle) = self.obstacles.get(passed).filter(|it| it.start < start.saturating_add(bytes)) {
            start = start.max(obstacle.end.next_multiple_of(TENSOR_ALIGN));
            passed += 1;
        }
        let end = start.checked_add(bytes).filter(|end| *end <= ARENA_TENSORS.end)?;
        self.obstacles.drain(..passed);
        self.next = end.next_multiple_of(TENSOR_ALIGN);
        Some(start..end)
    }

    /// Lets the next tensor have this room again, if it is the last that was taken and nothing refers to it.
    pub fn give_back(&mut self, range: &Range<u64>) {
        let is_leased = self.leases.iter().rev().any(|(leased, _)| leased == range);
        if range.end.next_multiple_of(TENSOR_ALIGN) == self.next && !is_leased {
            self.next = range.start;
        }
    }

    /// `range` is one that [`Self::take`] has given in this step.
    pub fn lease(&mut self, range: Range<u64>) -> Lease {
        let alive = Arc::new(());
        if !range.is_empty() {
            self.leases.push((range, Arc::downgrade(&alive)));
        }
        Lease { _alive: alive }
    }

    pub fn leased_bytes(&self) -> u64 {
        self.leases.iter().map(|(range, _)| range.end - range.start).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_loop_that_keeps_the_last_steps_buffers_needs_twice_their_room() {
        let (mut places, mut last) = (Places::default(), Vec::<(Range<u64>, Lease)>::new());
        for _ in 0..10 {
            places.begin_pass(None);
            let ranges = [128, 0, 6400, 64].map(|bytes| places.take(bytes).unwrap());
            for range in ranges.iter().filter(|range| !range.is_empty()) {
                assert!(last.iter().all(|(kept, _)| kept.end <= range.start || range.end <= kept.start));
                assert!(range.end <= ARENA_TENSORS.start + 2 * 6592);
            }
            last = ranges.map(|range| (range.clone(), places.lease(range))).into();
        }
        drop(last);
        places.begin_pass(None);
        assert_eq!(places.take(u64::MAX), None);
        assert_eq!(places.take(8).unwrap().start, ARENA_TENSORS.start);
    }
}

//! The heap's thread, which gives memory back and moves it to huge pages.
//!
//! For gigabytes each takes seconds, so neither is left to whoever makes or drops a region. A move only saves time, and it
//! takes memory for every page that it passes. So memory is given back first, and a move stops once its image is dropped.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak, mpsc};

use super::{Heap, Region};
use crate::shm::HUGE_PAGE;

/// So much is moved at a time, which is all that memory on its way back waits for.
const PIECE: u64 = 16 * HUGE_PAGE;

pub(super) enum Chore {
    GiveBack(Range<u64>),
    /// Of the memory that is kept for steps.
    MoveToHugePages(Range<u64>),
    MoveImage(Weak<Region>, Range<u64>),
    /// Up to this offset. Only the sweeper gives memory back, so nothing that it has allowed can be on its way back.
    AllowPinning(u64),
}

pub(super) struct Sweeper {
    arriving: mpsc::Receiver<(Arc<Heap>, Chore)>,
    moves: VecDeque<(Arc<Heap>, Chore)>,
}

impl Sweeper {
    pub fn new(arriving: mpsc::Receiver<(Arc<Heap>, Chore)>) -> Self {
        Self { arriving, moves: VecDeque::new() }
    }

    /// Returns once the heap is gone.
    pub fn run(mut self) {
        while let Ok((heap, chore)) = self.arriving.recv() {
            self.accept(heap, chore);
            while self.work_once() {}
        }
    }

    /// Moves wait. The other chores are done at once, and so in order.
    fn accept(&mut self, heap: Arc<Heap>, chore: Chore) {
        match chore {
            Chore::MoveToHugePages(_) | Chore::MoveImage(..) => self.moves.push_back((heap, chore)),
            Chore::GiveBack(_) | Chore::AllowPinning(_) => drop(perform(&heap, chore)),
        }
    }

    /// Accepts what has arrived, and does one piece of the oldest move. Returns whether there was any.
    fn work_once(&mut self) -> bool {
        while let Ok((heap, chore)) = self.arriving.try_recv() {
            self.accept(heap, chore);
        }
        let Some((heap, chore)) = self.moves.pop_front() else { return false };
        if let Some(rest) = perform(&heap, chore) {
            self.moves.push_front((heap, rest));
        }
        true
    }
}

/// Returns what is left of the chore.
fn perform(heap: &Heap, chore: Chore) -> Option<Chore> {
    match chore {
        Chore::GiveBack(range) => {
            let start = range.start.max(heap.pinnable_end().load(Ordering::Relaxed));
            if start < range.end {
                heap.memory.discard(start, range.end - start);
            }
            heap.release(range);
            None
        }
        Chore::MoveToHugePages(range) => {
            // If the limit has fallen, the memory beyond it may have been given back.
            let warm = heap.warm.load(Ordering::Relaxed) / HUGE_PAGE * HUGE_PAGE;
            move_a_piece(heap, range.start..range.end.min(warm)).map(Chore::MoveToHugePages)
        }
        Chore::MoveImage(image, range) => {
            let _held = image.upgrade()?;
            move_a_piece(heap, range).map(|rest| Chore::MoveImage(image, rest))
        }
        Chore::AllowPinning(end) => {
            // Pages can't move once they are pinned.
            heap.memory.move_to_huge_pages(heap.pinnable_end().load(Ordering::Relaxed)..end);
            heap.pinnable_end().fetch_max(end, Ordering::Release);
            None
        }
    }
}

/// Returns the rest of the range, unless the kernel has refused.
fn move_a_piece(heap: &Heap, range: Range<u64>) -> Option<Range<u64>> {
    let cut = range.end.min(range.start + PIECE);
    (heap.memory.move_to_huge_pages(range.start..cut) && cut < range.end).then_some(cut..range.end)
}

#[cfg(test)]
mod tests {
    use super::super::Results;
    use super::*;

    const STEP: u64 = 4 * PIECE;

    fn heap_of_large_steps() -> (Arc<Heap>, Sweeper) {
        let (heap, sweeper) = Heap::without_thread().unwrap();
        heap.keep_warm(STEP, Results::Logged);
        (heap, sweeper)
    }

    fn bytes_in_memory(heap: &Heap) -> u64 {
        rustix::fs::fstat(heap.file()).unwrap().st_blocks as u64 * 512
    }

    #[test]
    fn an_image_that_is_dropped_before_its_download_takes_no_memory() {
        let (heap, mut sweeper) = heap_of_large_steps();
        drop(heap.allocate_image(3 * STEP, []));
        while sweeper.work_once() {
            assert!(bytes_in_memory(&heap) <= HUGE_PAGE);
        }
    }

    #[test]
    fn a_loaded_image_is_given_back_without_waiting_for_the_moves() {
        let (heap, mut sweeper) = heap_of_large_steps();
        let _step = heap.allocate(STEP, []);
        let (image, mut blanks) = heap.allocate_image(3 * STEP, [1]).unwrap();
        let offset = image.offset();
        drop((blanks.remove(0).fill(&[b"x"]), blanks));
        sweeper.work_once();
        drop(image);
        sweeper.work_once();
        assert_eq!(heap.memory.get(offset, 1).unwrap(), [0]);
    }
}

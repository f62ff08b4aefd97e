//! The slices that a worker has lent from its arena, and what becomes of their memory once every sink is done with them.
//!
//! New pages cost ten times the copy itself, so a snapshot's stay for the next one. `--memory` has room for them.
//! They are freed if that snapshot needs other room, or if the host downloads a state. See journal/snapshot-copy.md.

use std::ops::Range;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use instep_worker::shm::Arena;

use crate::lock;

/// The places of one snapshot's slices that nobody uses any more. `None` once its memory is to be freed.
type Spent = Arc<Mutex<Option<Vec<Range<u64>>>>>;

pub struct LentSlices {
    arena: Arc<Arena>,
    /// Of the newest snapshot. Each of its slices that is in use has a clone.
    spent: Spent,
}

impl LentSlices {
    pub fn new(arena: Arc<Arena>) -> Self {
        Self { arena, spent: Arc::new(Mutex::new(Some(Vec::new()))) }
    }

    /// `None` if no slice can be at that place.
    pub fn lend(&self, place: u64, len: u64) -> Option<Bytes> {
        self.arena
            .memory()
            .get(place, len)
            .filter(|_| (self.arena.slices().start..self.arena.frozen().end).contains(&place))?;
        let spent = if self.arena.slices().contains(&place) { self.spent.clone() } else { Spent::default() };
        Some(Bytes::from_owner(Lent { arena: self.arena.clone(), place: place..place + len, spent }))
    }

    /// The worker is about to be asked for the next snapshot, so no further slice of the last will be lent. It may write over
    /// those if none is in use. Otherwise this is [`Self::give_up`].
    pub fn hand_back(&mut self) -> Vec<Lent> {
        if let Some(spent) = Arc::get_mut(&mut self.spent)
            && let Some(end) = lock(spent).take().into_iter().flatten().map(|place| place.end).max()
        {
            self.arena.header().slices_returned.store(end, Ordering::Release);
        }
        std::mem::replace(self, Self::new(self.arena.clone())).give_up()
    }

    /// Returns the spent slices, whose memory is freed when they are dropped. So is that of the snapshot's others.
    pub fn give_up(&self) -> Vec<Lent> {
        let places = lock(&self.spent).take().into_iter().flatten();
        places.map(|place| Lent { arena: self.arena.clone(), place, spent: self.spent.clone() }).collect()
    }
}

pub struct Lent {
    arena: Arc<Arena>,
    place: Range<u64>,
    spent: Spent,
}

impl AsRef<[u8]> for Lent {
    fn as_ref(&self) -> &[u8] {
        self.arena.memory().get(self.place.start, self.place.end - self.place.start).unwrap_or_default()
    }
}

impl Drop for Lent {
    fn drop(&mut self) {
        if let Some(spent) = &mut *lock(&self.spent) {
            return spent.push(self.place.clone());
        }
        self.arena.memory().discard(self.place.start, self.place.end - self.place.start);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: u64 = instep_protocol::local::ARENA_TENSORS.end;
    const LEN: u64 = 5_000;

    /// Two slices of ones, end to end from `start`.
    fn two_slices(start: u64) -> (LentSlices, [Bytes; 2]) {
        let slices = LentSlices::new(Arc::new(Arena::create().unwrap()));
        rustix::io::pwrite(slices.arena.memory().file(), &[1; 2 * LEN as usize], start).unwrap();
        let lent = [start, start + LEN].map(|place| slices.lend(place, LEN).unwrap());
        (slices, lent)
    }

    /// Whether each still has its memory, and how far the worker may write over them.
    fn look(slices: &LentSlices, start: u64) -> ([bool; 2], u64) {
        let has_memory = [start, start + LEN].map(|place| slices.arena.memory().get(place, 1) == Some(&[1]));
        (has_memory, slices.arena.header().slices_returned.load(Ordering::Acquire))
    }

    #[test]
    fn a_saved_snapshots_memory_goes_back_to_the_worker() {
        let (mut slices, _) = two_slices(START);
        slices.hand_back();
        assert_eq!(look(&slices, START), ([true, true], START + 2 * LEN));
    }

    #[test]
    fn while_a_slice_is_in_use_nothing_goes_back_and_each_is_freed_once_it_is_spent() {
        let (mut slices, [first, _]) = two_slices(START);
        slices.hand_back();
        assert_eq!(look(&slices, START), ([true, false], 0));
        drop(first);
        slices.hand_back();
        assert_eq!(look(&slices, START), ([false, false], 0));
    }

    #[test]
    fn the_memory_is_freed_for_a_download_and_that_of_a_frozen_state_always() {
        let (mut slices, _) = two_slices(START);
        slices.give_up();
        slices.hand_back();
        assert_eq!(look(&slices, START), ([false, false], 0));
        let frozen = slices.arena.frozen().start;
        let (slices, _) = two_slices(frozen);
        assert_eq!(look(&slices, frozen), ([false, false], 0));
    }
}

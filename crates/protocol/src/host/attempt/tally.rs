//! Which of a host's members have submitted which tensors in one attempt.

use rustc_hash::FxHashMap;

use crate::catalogue::Listing;
use crate::tensor::{Key, Signature};

const NOWHERE: u64 = crate::host::Round::NOWHERE;

#[derive(Clone, Debug)]
pub struct Slot {
    pub key: Key,
    pub signature: std::sync::Arc<Signature>,
    pub bytes: u64,
    submitted: usize,
    /// A member waits for its result.
    pub wanted: bool,
    pub round: Option<u32>,
}

#[derive(Clone, Debug, Default)]
pub struct Tally {
    seats: usize,
    index: FxHashMap<Key, usize>,
    slots: Vec<Slot>,
    /// For each slot, where each seat has put the tensor.
    places: Vec<u64>,
    names: FxHashMap<u128, Key>,
    /// How many tensors each seat has submitted.
    counts: Vec<usize>,
    repeats: Vec<(usize, Key)>,
    /// A name has two signatures, or was submitted twice.
    contradictory: bool,
}

impl Tally {
    pub fn new(seats: usize) -> Self {
        Self { seats, counts: vec![0; seats], ..Self::default() }
    }

    pub fn find(&self, key: Key) -> Option<usize> {
        self.index.get(&key).copied()
    }

    pub fn slot(&mut self, slot: usize) -> &mut Slot {
        &mut self.slots[slot]
    }

    pub fn round_of(&self, key: Key) -> Option<u32> {
        self.slots[self.find(key)?].round
    }

    pub fn open_slot(&mut self, key: Key, listing: &Listing) -> usize {
        self.contradictory |= self.names.insert(listing.name_hash, key).is_some();
        let (signature, bytes) = (listing.signature.clone(), listing.payload);
        self.slots.push(Slot { key, signature, bytes, submitted: 0, wanted: false, round: None });
        self.places.resize(self.slots.len() * self.seats, NOWHERE);
        self.index.insert(key, self.slots.len() - 1);
        self.slots.len() - 1
    }

    /// Returns whether this makes the tensor ready on the whole host.
    pub fn submit(&mut self, seat: usize, slot: usize, place: u64) -> bool {
        let at = slot * self.seats + seat;
        if self.places[at] != NOWHERE {
            self.contradictory = true;
            self.repeats.push((seat, self.slots[slot].key));
            return false;
        }
        self.places[at] = place;
        self.counts[seat] += 1;
        self.slots[slot].submitted += 1;
        self.is_ready(slot)
    }

    pub fn is_ready(&self, slot: usize) -> bool {
        self.slots[slot].submitted == self.seats
    }

    pub fn places(&self, slot: usize) -> &[u64] {
        &self.places[slot * self.seats..][..self.seats]
    }

    /// Frees the tensors of the rounds from `first` on, which were withdrawn.
    pub fn unround_from(&mut self, first: u32) {
        self.slots.iter_mut().for_each(|slot| slot.round = slot.round.filter(|round| *round < first));
    }

    pub fn ready_and_in_no_round(&self) -> impl Iterator<Item = Key> {
        self.slots.iter().filter(|slot| slot.submitted == self.seats && slot.round.is_none()).map(|slot| slot.key)
    }

    pub fn is_contradictory(&self) -> bool {
        self.contradictory
    }

    pub fn signatures(&self) -> impl Iterator<Item = &Signature> {
        self.slots.iter().map(|slot| &*slot.signature)
    }

    pub fn has_repeated(&self, seat: usize) -> bool {
        self.repeats.iter().any(|(by, _)| *by == seat)
    }

    /// Whether every seat has submitted every tensor, once.
    pub fn is_uniform(&self) -> bool {
        !self.contradictory && self.counts.iter().all(|count| *count == self.slots.len())
    }

    pub fn is_all_in_rounds(&self) -> bool {
        self.slots.iter().all(|slot| slot.round.is_some())
    }

    pub fn submitted_by(&self, seat: usize) -> Vec<Key> {
        let once =
            (0..self.slots.len()).filter(|slot| self.places(*slot)[seat] != NOWHERE).map(|slot| self.slots[slot].key);
        once.chain(self.repeats.iter().filter(|(by, _)| *by == seat).map(|(_, key)| *key)).collect()
    }
}

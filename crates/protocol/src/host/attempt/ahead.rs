//! Planned rounds that are summed before they start: each stripe as soon as its own tensors are on this host.
//!
//! A round starts only once all of its tensors are here, and those of the rounds before. The leader is told only of that. So
//! a shard may be finished, on any host, in a round that is then withdrawn. Each host discards such results. Listeners hear
//! of no withdrawal, so an attempt that has some sums nothing ahead. See journal/summing-ahead.md.

use std::collections::{BTreeSet, VecDeque};

use super::{Attempt, KnownPlan, Running};
use crate::host::action::{Action, Round};
use crate::host::context::Context;
use crate::tensor::Key;

#[derive(Clone, Debug)]
pub enum Ahead {
    /// No mean can be summed before every member's weight is fixed.
    AwaitsWeights,
    /// The rounds that the shell has been given, and that have not started.
    Given(VecDeque<Running>),
    Never,
}

impl Ahead {
    pub fn get_mut(&mut self, nth: usize) -> Option<&mut Running> {
        if let Self::Given(rounds) = self { rounds.get_mut(nth) } else { None }
    }

    pub fn take_first(&mut self) -> Option<Running> {
        if let Self::Given(rounds) = self { rounds.pop_front() } else { None }
    }
}

impl Attempt {
    /// Tells the shell where the tensors are that have just become ready.
    pub(super) fn sum_ahead(&mut self, cx: &mut Context, known: &KnownPlan, ready: &[Key]) {
        let started = self.rounds.len();
        match self.ahead {
            _ if self.severed => {}
            Ahead::AwaitsWeights if self.seats.iter().all(|seat| seat.is_weight_fixed) => self.give_rest(cx, known),
            Ahead::Given(_) => {
                let rounds = BTreeSet::from_iter(ready.iter().filter_map(|key| known.round_of(*key)));
                for &round in rounds.range(started as u32..) {
                    let places = self.places_of(&known.plan.rounds[round as usize].keys);
                    cx.out.push_back(Action::Place { round, places });
                }
            }
            Ahead::AwaitsWeights | Ahead::Never => {}
        }
    }

    fn give_rest(&mut self, cx: &mut Context, known: &KnownPlan) {
        let Some(signatures) = &known.signatures else { return };
        let (mut given, mut first_shard) = (VecDeque::new(), self.shards());
        for ((round, signatures), index) in known.plan.rounds.iter().zip(signatures).zip(0..).skip(self.rounds.len()) {
            let (extent, signatures) = (round.extent, signatures.clone());
            let (contributors, places) = (self.contributors(), self.places_of(&round.keys));
            cx.out.push_back(Action::Reduce(Round { index, first_shard, extent, signatures, contributors, places }));
            given.push_back(Running::new(extent, first_shard));
            first_shard = first_shard.saturating_add(extent.shards);
        }
        self.ahead = Ahead::Given(given);
    }

    /// See [`Round::places`].
    pub(super) fn places_of(&self, keys: &[Key]) -> Vec<u64> {
        let mut places = Vec::with_capacity(keys.len() * self.seats.len());
        for key in keys {
            match self.tally.find(*key).filter(|slot| self.tally.is_ready(*slot)) {
                Some(slot) => places.extend_from_slice(self.tally.places(slot)),
                None => places.extend(self.seats.iter().map(|_| Round::NOWHERE)),
            }
        }
        places
    }
}

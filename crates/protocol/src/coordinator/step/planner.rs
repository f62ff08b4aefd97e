//! The planner: it makes a standing plan of rounds when the last few steps were alike.
//!
//! In each step one host says when each tensor was ready there. The tensors that come at the very end make the last round,
//! which is the only one that a step waits for. The others are cut so that their rounds have finished by then.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use super::negotiation::{EARLY_ROUNDS, SMALLEST_ROUND};
use crate::Epoch;
use crate::catalogue::Catalogue;
use crate::clock::ms;
use crate::coordinator::Context;
use crate::message::{Cadence, ToHost};
use crate::piece::SHARD_BYTES;
use crate::plan::{Plan, PlannedRound, StepProfile};
use crate::saved::Extent;
use crate::tensor::Key;

/// A plan needs this many steps with the same tensors, and is made from at most this many.
const PROFILES: (usize, usize) = (3, 5);
/// It is made again after this many steps, since the order of the tensors may have changed.
const REPLAN_EVERY: u32 = 16;
/// Tensors that are ready this close to the end gain nothing from a round of their own.
const TAIL: Duration = ms(4);
/// From about a hundred hosts on, rounds are this far apart.
const WIDE_SPACING: Duration = ms(50);
/// A round waits for its latest host, and among so many some host has any of the last few tensors at the very end. A round
/// that ended closer to it than this would in effect be part of the last. See journal/thousand-hosts.md.
const WIDE_TAIL: Duration = ms(25);

#[derive(Clone, Debug, Default)]
pub struct Planner {
    /// Of consecutive steps with the same tensors, newest first. Each is sorted by key.
    profiles: VecDeque<StepProfile>,
    plan: Option<Arc<Plan>>,
    /// The steps since it was made.
    age: u32,
    /// The plan that the hosts were last sent in full, and the epoch whose hosts those were.
    published: Option<(u64, Epoch)>,
}

/// What an agreed step showed.
#[derive(Clone, Debug, Default)]
pub struct Observation {
    pub profile: Option<StepProfile>,
    /// A member waited for a result, and so may have tensors that it submits only afterwards.
    pub waited: bool,
    /// It was the first attempt at the step. In a later one, carried tensors are all ready at once.
    pub is_first_attempt: bool,
}

#[derive(Clone, Copy, Debug)]
struct Tensor {
    key: Key,
    /// How long before the end it is usually ready.
    lead: Duration,
    payload: u64,
    table: u64,
}

impl Planner {
    /// Tells the hosts of the open attempt which plan it follows, if any. They hear that before the entry that opens it.
    pub fn publish(&mut self, cx: &mut Context) -> Option<Arc<Plan>> {
        let plan = self.plan.as_ref().filter(|_| cx.job.can_step())?.clone();
        let is_known = self.published.replace((plan.id, cx.job.epoch())) == Some((plan.id, cx.job.epoch()));
        let (attempt, id) = (cx.job.attempt, plan.id);
        cx.send_to_members(ToHost::Plan { attempt, id, plan: (!is_known).then(|| plan.clone()) });
        Some(plan)
    }

    /// A host may have missed the plan, so the next one is sent in full.
    pub fn handle_reconnected(&mut self) {
        self.published = None;
    }

    pub fn learn(&mut self, cx: &mut Context, catalogue: &mut Catalogue, observation: Observation) {
        let Some(mut profile) = observation.profile.filter(|_| !observation.waited) else {
            *self = Self { published: self.published, ..Self::default() };
            return;
        };
        profile.0.sort_unstable();
        // Hosts that follow a plan report no tensors, so the catalogue would forget them.
        let is_known = profile.0.iter().all(|(key, _)| catalogue.touch(*key).is_some());
        let has_same_keys = |last: &StepProfile| last.0.iter().map(|it| it.0).eq(profile.0.iter().map(|it| it.0));
        if !is_known || !self.profiles.front().is_none_or(has_same_keys) {
            *self = Self { published: self.published, ..Self::default() };
        }
        if observation.is_first_attempt {
            self.profiles.push_front(profile);
            self.profiles.truncate(PROFILES.1);
        }
        self.age += 1;
        if self.profiles.len() >= PROFILES.0 && (self.plan.is_none() || self.age >= REPLAN_EVERY) {
            let spacing = Cadence::of(cx.job.membership.hosts.len()).batching;
            let rounds = self.tensors(catalogue).map(|tensors| cut(&tensors, spacing)).unwrap_or_default();
            self.age = 0;
            self.plan = (!rounds.is_empty()).then(|| Arc::new(Plan { id: cx.random(), rounds }));
        }
    }

    /// The tensors in the order in which they are ready.
    fn tensors(&self, catalogue: &Catalogue) -> Option<Vec<Tensor>> {
        let mut tensors = Vec::new();
        for (index, (key, _)) in self.profiles.front()?.0.iter().enumerate() {
            let mut leads: Vec<Duration> = self.profiles.iter().map(|profile| profile.0[index].1).collect();
            leads.sort_unstable();
            // A round waits for its latest tensor. But the very latest may be from a host that stood still.
            let listing = catalogue.get(*key)?;
            tensors.push(Tensor { key: *key, lead: *leads.get(1)?, payload: listing.payload, table: listing.table });
        }
        tensors.sort_by_key(|tensor| std::cmp::Reverse(tensor.lead));
        Some(tensors)
    }
}

/// Every round costs hosts x hosts messages. So rounds are few, but start early enough for a slow network to finish
/// them, and shrink towards the end. They are at least `spacing` apart, unless they are large.
fn cut(tensors: &[Tensor], spacing: Duration) -> Vec<PlannedRound> {
    let payload = |tensors: &[Tensor]| tensors.iter().map(|tensor| tensor.payload).fold(0, u64::saturating_add);
    let total = payload(tensors);
    let (spacing, tail) = if spacing >= WIDE_SPACING { (WIDE_SPACING, WIDE_TAIL) } else { (spacing, TAIL) };
    let mut rounds = Vec::new();
    let (mut first, mut bytes, mut left, mut last_lead) = (0, 0u64, total, Duration::MAX);
    for (index, pair) in tensors.windows(2).enumerate() {
        let (tensor, next) = (pair[0], pair[1]);
        bytes = bytes.saturating_add(tensor.payload);
        let is_worth =
            bytes >= (left / 2).min(total / EARLY_ROUNDS) && last_lead.saturating_sub(tensor.lead) >= spacing;
        let is_due = bytes >= SHARD_BYTES || (tensor.lead > tail && (is_worth || next.lead <= tail));
        if is_due && tensor.lead > TAIL.max(next.lead) && bytes >= SMALLEST_ROUND && bytes < left {
            rounds.push(round(&tensors[first..=index]));
            (first, left, last_lead) = (index + 1, left - bytes, tensor.lead);
            bytes = 0;
        }
    }
    if left > 0 {
        rounds.push(round(&tensors[first..]));
    }
    rounds
}

fn round(tensors: &[Tensor]) -> PlannedRound {
    let sum = |size: fn(&Tensor) -> u64| tensors.iter().map(size).fold(0, u64::saturating_add);
    let keys = tensors.iter().map(|tensor| tensor.key).collect();
    PlannedRound { keys, extent: Extent::new(sum(|tensor| tensor.payload), sum(|tensor| tensor.table)) }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The KiB in each round, for tensors that are each given as their lead in milliseconds and their KiB.
    fn sizes(tensors: impl IntoIterator<Item = (u64, u64)>, spacing: u64) -> Vec<u64> {
        let tensor =
            |(lead, size): (u64, u64)| Tensor { key: Key(lead.into()), lead: ms(lead), payload: size << 10, table: 1 };
        let tensors: Vec<Tensor> = tensors.into_iter().map(tensor).collect();
        cut(&tensors, ms(spacing)).iter().map(|round| round.extent.payload >> 10).collect()
    }

    fn backward_pass() -> impl Iterator<Item = (u64, u64)> {
        (2..=20).rev().map(|layer| (layer * 10, 200)).chain([(0, 200)])
    }

    #[test]
    fn the_last_round_has_only_what_comes_at_the_very_end() {
        assert_eq!(sizes(backward_pass(), 20), [800, 800, 800, 800, 400, 200, 200]);
    }

    #[test]
    fn a_large_fleet_has_fewer_rounds_and_only_one_near_the_end() {
        assert_eq!(sizes(backward_pass(), 120), [800, 1000, 1000, 800, 400]);
    }

    #[test]
    fn a_large_fleet_holds_no_large_round_back_for_the_end() {
        let shard = SHARD_BYTES >> 10;
        assert_eq!(sizes([(20, shard), (10, shard), (0, 200)], 120), [shard, shard, 200]);
    }

    #[test]
    fn tensors_that_come_together_are_one_round_and_no_round_is_empty() {
        assert_eq!(sizes([(0, 4_000), (0, 4_000)], 20), [8_000]);
        assert_eq!(sizes([(50, 4_000), (0, 0)], 20), [4_000]);
        assert_eq!(sizes([(50, 0), (0, 0)], 20), [0; 0]);
    }
}

//! Who gets which samples in the open attempt, and in the steps after it.

use rustc_hash::FxHashMap;

use super::JobState;
use crate::cursor::{SampleAssignment, Samples, total};
use crate::shares::{Claim, Cost};
use crate::{HostId, WorkerId};

impl JobState {
    /// Whether shares follow speed, and no hand shrinks within a step. Any member that has not asked for that may rely on
    /// even shares.
    pub fn is_additive(&self) -> bool {
        self.pace.global_batch.is_some() && self.membership.is_additive()
    }

    /// Each member's cost, by rank. One that has none counts as the slowest, and all are alike unless the job is additive.
    pub fn costs_by_rank(&self) -> Vec<Cost> {
        if !self.is_additive() {
            return vec![1; self.membership.len()];
        }
        let slowest = self.costs.values().copied().fold(1, Cost::max);
        self.membership.workers().map(|worker| self.costs.get(&worker).copied().unwrap_or(slowest)).collect()
    }

    /// How many samples each member gets in a later step if nothing changes, given the samples that are then `left`.
    pub fn quotas(&self, left: Option<u64>) -> Vec<u64> {
        let mut quotas = if self.is_additive() {
            self.pace.shares(&self.costs_by_rank(), left)
        } else {
            self.pace.quotas(&Vec::from_iter(self.membership.members().map(|member| member.batch)), left)
        };
        self.give_trial_a_share(&mut quotas, |quota| *quota > 0);
        quotas
    }

    /// A step without samples doesn't count for a trial. So if no member on trial has any, the last of them takes the last share.
    fn give_trial_a_share<T>(&self, by_rank: &mut [T], has_samples: impl Fn(&T) -> bool) {
        if self.trials.is_empty() || self.pace.global_batch.is_none() {
            return;
        }
        let tried = self.membership.workers().enumerate().filter(|(_, worker)| self.is_on_trial(*worker));
        let tried = Vec::from_iter(tried.map(|(rank, _)| rank));
        if !tried.iter().any(|rank| has_samples(&by_rank[*rank]))
            && let Some((taker, giver)) = tried.last().zip(by_rank.iter().rposition(has_samples))
        {
            by_rank.swap(*taker, giver);
        }
    }

    /// Each host's samples in a full step, if shares follow speed.
    pub fn shares_by_host(&self) -> FxHashMap<HostId, u64> {
        if !self.is_additive() {
            return FxHashMap::default();
        }
        let quotas = self.quotas(None);
        self.membership.ranked().map(|(crew, ranks)| (crew.host.id, total(&quotas[ranks]))).collect()
    }

    /// Whether this member would get fewer samples if it were found to be slow.
    pub fn could_get_less(&self, worker: WorkerId) -> bool {
        let mut hands = self.membership.workers().zip(&self.assignment.by_rank);
        self.is_additive() && hands.any(|(member, hand)| member == worker && hand.len() > self.pace.unit())
    }

    /// `held` has the hands of the attempt before, if that was at the same step.
    pub(super) fn deal(&self, held: &FxHashMap<WorkerId, &Samples>) -> SampleAssignment {
        let mut assignment = self.deal_by_rank(held);
        // Later attempts leave the members the hands that they have computed.
        if held.is_empty() {
            self.give_trial_a_share(&mut assignment.by_rank, |hand| !hand.is_empty());
        }
        assignment
    }

    fn deal_by_rank(&self, held: &FxHashMap<WorkerId, &Samples>) -> SampleAssignment {
        let held = self.membership.workers().map(|worker| held.get(&worker).copied());
        if self.is_additive() {
            let claims =
                Vec::from_iter(self.costs_by_rank().into_iter().zip(held).map(|(cost, held)| Claim { cost, held }));
            return SampleAssignment::additive(&self.cursor, self.pace, &claims, claims.len() >= self.min_members());
        }
        let batches = self.membership.members().map(|member| member.batch);
        SampleAssignment::new(&self.cursor, self.pace, &Vec::from_iter(batches.zip(held)))
    }
}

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
        if self.is_additive() {
            return self.pace.shares(&self.costs_by_rank(), left);
        }
        self.pace.quotas(&Vec::from_iter(self.membership.members().map(|member| member.batch)), left)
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

//! The lineage of a commit record: which leaders came before it, and how many steps each kept from the one before.
//!
//! Within one term the steps form a single chain. So two lineages say how far two records, or a record and a worker's
//! state, are of the same history, even when the steps themselves have long been deleted.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::{Step, Term};

/// Older terms are forgotten. A host that was away for so many is told that its last step's outcome is unknown.
pub(crate) const MOST_TERMS: usize = 128;

/// One leader's claim. The nonce tells apart two leaders that chose the same term on different ledgers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Ballot {
    pub term: Term,
    pub nonce: u64,
}

impl Ballot {
    /// Whether a host that has promised `self` may follow `other`.
    pub fn admits(self, other: Self) -> bool {
        other.term > self.term || other == self
    }
}

/// The first commit record of a term.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fence {
    pub ballot: Ballot,
    pub sequence: u64,
    /// The last step that it kept. Any later one that had been agreed was given up. `None` if it kept not even the
    /// initial state.
    pub kept: Option<Step>,
}

/// The newest fences, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lineage(VecDeque<Fence>);

/// How much of one lineage's history another one shares.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shared {
    /// They are in the same term, so neither has a step that the other can contradict.
    Everything,
    /// The steps up to this one. `None` means not even the initial state.
    UpTo(Option<Step>),
    /// One ended before the other's oldest remembered term began.
    Unknown,
}

impl Shared {
    /// Whether the state after `step` is known to be the same in both. `None` stands for no state, which all share.
    pub fn includes(self, step: Option<Step>) -> bool {
        match self {
            Self::Everything => true,
            Self::UpTo(last) => step <= last,
            Self::Unknown => step.is_none(),
        }
    }
}

impl Lineage {
    pub fn fences(&self) -> impl DoubleEndedIterator<Item = &Fence> {
        self.0.iter()
    }

    /// The fence of the term that it is in.
    pub fn current(&self) -> Fence {
        self.0.back().copied().unwrap_or_default()
    }

    pub fn push(&mut self, fence: Fence) {
        self.0.push_back(fence);
        self.0.drain(..self.0.len().saturating_sub(MOST_TERMS));
    }

    /// The terms after `term` have kept `step` after all.
    pub fn keep_after(&mut self, term: Term, step: Step) {
        self.0.iter_mut().filter(|fence| fence.ballot.term > term).for_each(|fence| fence.kept = Some(step));
    }

    /// Finds the newest term that both have. Each later fence, on either side, limits what they share.
    pub fn shared_with(&self, other: &Self) -> Shared {
        match self.kept_since_parting(other) {
            Some([ours, theirs]) => ours.chain(theirs).min().map_or(Shared::Everything, Shared::UpTo),
            None if self.has_forgotten(other) || other.has_forgotten(self) => Shared::Unknown,
            None => Shared::UpTo(None),
        }
    }

    /// Whether a fence that `other` lacks has dropped a step of their common history, and `other` has gone on with that
    /// step. `last` is the last step of `other`. An initial state is no step.
    pub fn has_dropped_step_of(&self, other: &Self, last: Option<Step>) -> bool {
        let Some([ours, theirs]) = self.kept_since_parting(other) else { return false };
        ours.min().is_some_and(|kept| theirs.min().unwrap_or(last) > kept.max(Some(Step(0))))
    }

    /// What the fences after the newest common one have kept: first ours, then those of `other`.
    fn kept_since_parting<'a>(&'a self, other: &'a Self) -> Option<[impl Iterator<Item = Option<Step>>; 2]> {
        self.0.iter().enumerate().rev().find_map(|(ours, fence)| {
            // What a fence has kept may have grown since, by `keep_after`.
            let theirs = other.0.iter().rposition(|it| (it.ballot, it.sequence) == (fence.ballot, fence.sequence))?;
            Some([self.0.range(ours + 1..), other.0.range(theirs + 1..)].map(|later| later.map(|fence| fence.kept)))
        })
    }

    fn has_forgotten(&self, other: &Self) -> bool {
        let is_before = |oldest: &Fence| other.current().ballot.term < oldest.ballot.term;
        self.0.len() == MOST_TERMS && self.0.front().is_some_and(is_before)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each fence is given as its term and the step that it kept.
    fn lineage(fences: impl IntoIterator<Item = (u64, Option<u64>)>) -> Lineage {
        let mut lineage = Lineage::default();
        for (term, kept) in fences {
            let ballot = Ballot { term: Term(term), nonce: term };
            lineage.push(Fence { ballot, sequence: term, kept: kept.map(Step) });
        }
        lineage
    }

    #[test]
    fn the_fence_that_kept_least_since_the_common_term_decides() {
        let old = lineage([(1, None)]);
        let new = lineage([(1, None), (2, Some(30)), (3, Some(20)), (4, Some(50))]);
        assert_eq!(old.shared_with(&old), Shared::Everything);
        assert_eq!(old.shared_with(&new), Shared::UpTo(Some(Step(20))));
        let fork = lineage([(1, None), (2, Some(30)), (5, Some(10))]);
        assert_eq!(fork.shared_with(&new), Shared::UpTo(Some(Step(10))));
        assert_eq!(new.shared_with(&fork), Shared::UpTo(Some(Step(10))));
    }

    #[test]
    fn a_fence_drops_a_step_of_a_history_that_went_further_without_it() {
        let fenced = lineage([(1, None), (2, Some(30))]);
        let rows = [
            (lineage([(1, None)]), 30, false),
            (lineage([(1, None)]), 31, true),
            (lineage([(1, None), (3, Some(31))]), 30, true),
            // Their later steps are other attempts than any that the fence dropped.
            (lineage([(1, None), (3, Some(30))]), 50, false),
            (lineage([(1, None), (3, Some(31)), (4, Some(30))]), 50, false),
            (lineage([(1, None), (2, Some(30)), (3, Some(40))]), 50, false),
        ];
        for (other, last, is_dropped) in rows {
            assert_eq!(fenced.has_dropped_step_of(&other, Some(Step(last))), is_dropped, "{other:?}");
        }
        assert!(!lineage([(1, None), (2, None)]).has_dropped_step_of(&lineage([(1, None)]), Some(Step(0))));
    }

    #[test]
    fn a_job_that_began_again_shares_not_even_its_initial_state() {
        let shared = lineage([(1, None)]).shared_with(&lineage([(1, None), (2, None)]));
        assert!(shared.includes(None) && !shared.includes(Some(Step(0))));
    }

    #[test]
    fn nothing_is_claimed_about_a_forgotten_term() {
        let long = lineage((1..200).map(|term| (term, Some(term))));
        assert_eq!(lineage([(1, Some(1))]).shared_with(&long), Shared::Unknown);
    }
}

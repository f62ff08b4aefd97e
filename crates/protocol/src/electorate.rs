//! Whose word counts when workers decide about each other. See journal/votes.md.
//!
//! Workers of a wrong version are wrong alike, so their agreement proves nothing. A worker on
//! [trial](crate::job_state::Standing) therefore has no vote, and every verdict counts through [`Electorate`].
//!
//! | decision | the rule |
//! | --- | --- |
//! | a mismatch, lateness, a bad sample, the end of the job | Only voters are counted. |
//! | which hash is right | The same. A non-voter can second a voter's hash, and can make a lone voter replay. |
//! | a fault that has no author, such as an overflow | The [suspects](Electorate::suspects) are named first. |
//! | an error for every worker | It must come from [every proved version](Electorate::binds_all) among the members. |
//! | an evaluation | A worker gets sums of its own version only, and only voters can confirm a state. |
//! | a step or the end of the job, while no member votes | It waits: see `coordinator/membership/vacancy.rs`. |
//!
//! Reports of silence and of broken links come from agents, and not from programs, so every host has a vote on those.

use std::collections::BTreeSet;

use crate::WorkerId;
use crate::job_state::JobState;
use crate::rollout::Version;

/// The voters of a job.
#[derive(Clone, Copy)]
pub struct Electorate<'a> {
    job: &'a JobState,
}

impl<'a> Electorate<'a> {
    pub fn of(job: &'a JobState) -> Self {
        Self { job }
    }

    /// For a member, or a worker that has been one since the last step. For any other, see [`Self::admits`].
    pub fn has_vote(self, worker: WorkerId) -> bool {
        self.job.standing.proved.is_empty() || !self.job.is_on_trial(worker)
    }

    /// Whether the word of this version's workers counts, members or not.
    pub fn admits(self, version: Version) -> bool {
        let proved = &self.job.standing.proved;
        proved.is_empty() || proved.contains(&version)
    }

    /// The members that vote, in rank order.
    pub fn voters(self) -> impl Iterator<Item = WorkerId> + 'a {
        self.job.membership.workers().filter(move |worker| self.has_vote(*worker))
    }

    pub fn voter_count(self) -> usize {
        self.job.membership.len().saturating_sub(self.job.standing.non_voters as usize)
    }

    /// The hosts that have voters.
    pub fn host_count(self) -> usize {
        self.job.membership.hosts.iter().filter(|crew| crew.workers().any(|worker| self.has_vote(worker))).count()
    }

    pub fn has_non_voters(self) -> bool {
        self.job.standing.non_voters > 0
    }

    /// Whether there are members, and none votes.
    pub fn is_vacant(self) -> bool {
        self.has_non_voters() && self.voter_count() == 0
    }

    /// A *veteran* is a voter that has been a member since the last step, so that its state has been compared.
    pub fn is_veteran(self, worker: WorkerId) -> bool {
        self.job.membership.contains(worker) && !self.job.newcomers.contains(&worker) && self.has_vote(worker)
    }

    pub fn veterans(self) -> impl Iterator<Item = WorkerId> + 'a {
        self.voters().filter(move |worker| !self.job.newcomers.contains(worker))
    }

    pub fn veteran_count(self) -> usize {
        let others = self.job.newcomers.len() + self.job.standing.non_voters_of_last_step as usize;
        self.job.membership.len().saturating_sub(others)
    }

    /// How many of these workers vote.
    pub fn weight(self, group: impl IntoIterator<Item = WorkerId>) -> usize {
        group.into_iter().filter(|worker| self.has_vote(*worker)).count()
    }

    /// Whether these members are more than half of the voters.
    pub fn is_majority(self, group: impl IntoIterator<Item = WorkerId>) -> bool {
        2 * self.weight(group) > self.voter_count()
    }

    /// Whether they are at least half.
    pub fn is_half(self, group: impl IntoIterator<Item = WorkerId>) -> bool {
        2 * self.weight(group) >= self.voter_count().max(1)
    }

    /// Whether what `source` has done may be held against `target`.
    pub fn binds(self, source: WorkerId, target: WorkerId) -> bool {
        self.has_vote(source) || !self.has_vote(target)
    }

    /// Whether a mistake of these versions may end every worker, because no voter runs another.
    pub fn binds_all(self, sources: &BTreeSet<Version>) -> bool {
        let mut voting = self.job.membership.hosts.iter().map(|crew| crew.host.version).filter(|it| self.admits(*it));
        sources.iter().any(|source| self.admits(*source)) && voting.all(|version| sources.contains(&version))
    }

    /// Those of these members that are blamed first for what all of them may have caused: the non-voters, or else the
    /// youngest version. If the others have the fault too, it shows again without them.
    pub fn suspects(self, group: &[WorkerId]) -> Vec<WorkerId> {
        let youth = |worker: WorkerId| {
            let version = self.job.membership.host(worker.host).map(|crew| crew.host.version);
            (!self.has_vote(worker), self.job.standing.proved.iter().position(|proved| Some(*proved) == version))
        };
        let youngest = group.iter().copied().map(youth).max();
        group.iter().copied().filter(|worker| Some(youth(*worker)) == youngest).collect()
    }
}

//! Mismatches that only a step's results show. Running the step again unchanged would never end them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use super::{Kind, Mismatch};
use crate::electorate::Electorate;
use crate::job_state::JobState;
use crate::tensor::Signature;
use crate::{HostId, Rank, WorkerId};

impl Mismatch {
    /// The sum of `tensor` in the open attempt is too large for its type. Any member may have caused that.
    pub fn overflow(job: &JobState, tensor: &Signature) -> Self {
        let ranks: Vec<Rank> = (0..job.membership.len() as u32).map(Rank).collect();
        let message = format!(
            "the sum of {:?} over {} members is too large for {}; submit it in a wider type, or as floats",
            tensor.name,
            ranks.len(),
            tensor.dtype.name()
        );
        let groups = vec![(tensor.form(), ranks.clone())];
        let ranks = suspects(job, &ranks);
        Self { tensor: tensor.name.clone(), ..Self::of_results(job, Kind::Overflow, ranks, groups, message) }
    }

    /// The hosts of the open attempt have voted for results with these digests, which differ. If more than half of the
    /// voters' hosts agree, the members on the others are named. Otherwise all are.
    pub fn different_results(job: &JobState, digests: &BTreeMap<HostId, u64>) -> Self {
        let mut sides: BTreeMap<u64, (Vec<&str>, Vec<Rank>)> = BTreeMap::new();
        for (crew, ranks) in job.membership.ranked() {
            let Some(digest) = digests.get(&crew.host.id) else { continue };
            let (hosts, members) = sides.entry(*digest).or_default();
            hosts.push(&crew.host.name);
            members.extend(ranks.map(|rank| Rank(rank as u32)));
        }
        let electorate = Electorate::of(job);
        let voting_hosts = BTreeSet::from_iter(electorate.voters().map(|worker| worker.host));
        let votes = |digest: &u64| voting_hosts.iter().filter(|host| digests.get(host) == Some(digest)).count();
        let mut sides = Vec::from_iter(sides);
        sides.sort_by_cached_key(|(digest, _)| Reverse(votes(digest)));
        let has_majority = sides.first().is_some_and(|(digest, _)| 2 * votes(digest) > electorate.host_count());
        let named = &sides[usize::from(has_majority)..];
        let mut ranks: Vec<Rank> = named.iter().flat_map(|(_, (_, ranks))| ranks).copied().collect();
        ranks.sort_unstable();
        let hosts: Vec<&str> = named.iter().flat_map(|(_, (hosts, _))| hosts).copied().collect();
        let message = format!(
            "hosts keep holding different results for the same step; check the memory and the network of {}",
            hosts.join(", ")
        );
        let groups = sides.into_iter().map(|(digest, (_, ranks))| (format!("results {digest:016x}"), ranks)).collect();
        Self::of_results(job, Kind::Results, ranks, groups, message)
    }

    /// The gradients of these ranks, such as `tensor`, are not finite, after too many such steps.
    pub fn non_finite(job: &JobState, tensor: &str, ranks: Vec<Rank>, message: String) -> Self {
        let groups = vec![("not finite".into(), ranks.clone())];
        let ranks = suspects(job, &ranks);
        Self { tensor: tensor.into(), ..Self::of_results(job, Kind::NonFinite, ranks, groups, message) }
    }

    fn of_results(
        job: &JobState,
        kind: Kind,
        ranks: Vec<Rank>,
        groups: Vec<(String, Vec<Rank>)>,
        message: String,
    ) -> Self {
        let members: Vec<WorkerId> = job.membership.workers().collect();
        Self {
            step: job.agreed.next(),
            epoch: job.epoch(),
            kind,
            tensor: String::new(),
            workers: ranks.iter().map(|rank| members[rank.0 as usize]).collect(),
            ranks,
            groups,
            raised_on_all: false,
            message,
        }
    }
}

/// See [`Electorate::suspects`].
fn suspects(job: &JobState, ranks: &[Rank]) -> Vec<Rank> {
    let members = Vec::from_iter(job.membership.workers());
    let worker = |rank: &Rank| members[rank.0 as usize];
    let suspects = BTreeSet::from_iter(Electorate::of(job).suspects(&Vec::from_iter(ranks.iter().map(worker))));
    ranks.iter().copied().filter(|rank| suspects.contains(&worker(rank))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mismatch::tests::{record, rollout};
    use crate::tensor::{DType, Op};

    #[test]
    fn a_new_version_is_named_first_for_an_overflow_and_wins_no_vote_on_results() {
        let tensor = Signature { name: "count".into(), dtype: DType::I64, op: Op::Sum, shape: Default::default() };
        let new = [2, 3, 4].map(Rank);
        for is_proved in [false, true] {
            assert_eq!(Mismatch::overflow(&rollout("AAAAA", 2, is_proved), &tensor).ranks, new);
        }
        let job = rollout("AAAAA", 2, false);
        let digests = job.membership.hosts.iter().map(|crew| crew.host.id).zip([7, 7, 1, 1, 1]).collect();
        assert_eq!(Mismatch::different_results(&job, &digests).ranks, new);
    }

    #[test]
    fn hosts_whose_results_differ_from_a_majoritys_are_named_and_otherwise_all() {
        let named = |digests: &[u64]| {
            let record = record(&"A".repeat(digests.len()));
            let hosts = record.membership.hosts.iter().map(|crew| crew.host.id);
            let mismatch = Mismatch::different_results(&record, &hosts.zip(digests.iter().copied()).collect());
            Vec::from_iter(mismatch.ranks.iter().map(|rank| rank.0))
        };
        assert_eq!(named(&[7, 1, 7]), [1]);
        assert_eq!(named(&[1, 7, 7, 7, 9]), [0, 4]);
        assert_eq!(named(&[7, 1]), [0, 1]);
        assert_eq!(named(&[7, 7, 1, 2]), [0, 1, 2, 3]);
    }
}

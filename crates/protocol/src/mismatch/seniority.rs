//! Whose submissions count as the job's when members disagree. See journal/mismatch.md.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::Submissions;
use crate::Epoch;
use crate::electorate::Electorate;
use crate::job_state::JobState;

/// The epochs of the first and the last agreed step that a worker has taken part in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tenure {
    pub first: Epoch,
    pub last: Epoch,
}

/// What makes one group of members count for more than another.
pub struct Seniority {
    /// By rank.
    pub is_veteran: Vec<bool>,
    /// Members that are back have challenged a lone host. Neither side is then sure to be right, so the group that is
    /// on more hosts leads, and the veterans decide only among equals.
    pub is_challenged: bool,
}

/// The veterans are the voters of the last step.
///
/// But one host that has had the job to itself has only agreed with itself. If members are back who took steps before
/// any of its workers did, they are the veterans. The same holds against one host that has not taken a step yet.
pub fn veterans(job: &JobState, submissions: &[&Submissions]) -> Seniority {
    let electorate = Electorate::of(job);
    let members = || job.membership.workers().zip(submissions.iter().map(|member| member.tenure));
    let mut successors: Vec<_> = members().filter(|(worker, _)| electorate.is_veteran(*worker)).collect();
    if successors.is_empty() {
        successors.extend(members().filter(|(worker, tenure)| electorate.has_vote(*worker) && tenure.is_none()));
    }
    let hosts: BTreeSet<_> = successors.iter().map(|(worker, _)| worker.host).collect();
    let took_over = successors.iter().filter_map(|(_, tenure)| Some(tenure.as_ref()?.first)).min();
    let came_before = |tenure: Tenure| took_over.is_none_or(|first| tenure.last < first);
    let predecessors: Vec<bool> =
        members().map(|(worker, tenure)| electorate.has_vote(worker) && tenure.is_some_and(came_before)).collect();
    if hosts.len() == 1 && predecessors.contains(&true) {
        return Seniority { is_veteran: predecessors, is_challenged: true };
    }
    let is_veteran = job.membership.workers().map(|worker| electorate.is_veteran(worker)).collect();
    Seniority { is_veteran, is_challenged: false }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mismatch::tests::record;

    /// Each member has its own host. A capital letter was in the last step. `o` took steps in epochs 1 to 2 only, `n` from
    /// epoch 3 on, `l` all along, and `f` none. Returns the letters of the veterans.
    fn veterans_among(members: &str) -> String {
        let tenure = |letter| match letter {
            'o' => Some(Tenure { first: Epoch(1), last: Epoch(2) }),
            'n' => Some(Tenure { first: Epoch(3), last: Epoch(4) }),
            'l' => Some(Tenure { first: Epoch(1), last: Epoch(4) }),
            _ => None,
        };
        let act = |letter| Submissions { tenure: tenure(letter), ..Submissions::default() };
        let (record, submissions) = (record(members), Vec::from_iter(members.to_lowercase().chars().map(act)));
        let veterans = veterans(&record, &Vec::from_iter(&submissions)).is_veteran;
        members.chars().zip(veterans).filter_map(|(letter, is_veteran)| is_veteran.then_some(letter)).collect()
    }

    #[test]
    fn those_who_came_before_outrank_one_host_and_no_more() {
        let table = [
            ("Nf", "N"),
            ("No", "o"),
            ("Noof", "oo"),
            ("NNo", "NN"),
            ("Lo", "L"),
            ("Nn", "N"),
            ("of", "o"),
            ("off", ""),
            ("ff", ""),
        ];
        for (members, expected) in table {
            assert_eq!(veterans_among(members), expected, "{members}");
        }
    }
}

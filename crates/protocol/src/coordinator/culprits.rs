//! What happens to the culprits of a mismatch: who is removed, and when the error is raised on every member.

use std::collections::BTreeSet;

use crate::mismatch::Mismatch;
use crate::record::Record;
use crate::status::LastMismatch;
use crate::{HostId, Time, WorkerId};

/// This many mismatches with no commit between them show that the fault is not that of a few workers. An example is
/// a script in which rank 0 submits more than the others: whoever is removed, there is always another rank 0.
const RAISED_ON_ALL_AT: u32 = 3;

/// The leader's memory of mismatches. A new leader starts counting again.
#[derive(Clone, Debug, Default)]
pub struct Culprits {
    /// The workers that have been named since the last commit.
    named: BTreeSet<WorkerId>,
    /// The mismatches since the last commit that count towards [`RAISED_ON_ALL_AT`].
    in_a_row: u32,
    last: Option<(Mismatch, Time)>,
    total: u64,
}

/// The consequences of one mismatch.
#[derive(Debug)]
pub struct Consequences {
    pub mismatch: Mismatch,
    /// These caught their error, and were wrong again.
    pub remove: BTreeSet<WorkerId>,
    /// These hosts sent a worker that was wrong from its first step. Its replacement will probably be wrong too.
    pub suspect_hosts: BTreeSet<HostId>,
}

impl Culprits {
    pub fn handle_mismatch(&mut self, now: Time, record: &Record, mut mismatch: Mismatch) -> Consequences {
        let culprits: BTreeSet<WorkerId> = mismatch.workers.iter().copied().collect();
        let others = record.membership.len() - culprits.len();
        let remove = if others > 0 { &culprits & &self.named } else { BTreeSet::new() };
        self.named.extend(&culprits);

        // The veterans have agreed before, and nobody joins a job that can step until it commits. So removing
        // newcomers ends the mismatches however many there are, as long as enough members remain.
        let has_veterans = record.membership.len() > record.newcomers.len();
        let only_newcomers = has_veterans && culprits.is_subset(&record.newcomers);
        if !only_newcomers || others < record.limits.min_workers as usize {
            self.in_a_row += 1;
        }
        if self.in_a_row == RAISED_ON_ALL_AT {
            mismatch.raised_on_all = true;
            // The members are likely to be started again, perhaps with a corrected script.
            self.in_a_row = 0;
        }

        self.total += 1;
        self.last = Some((mismatch.clone(), now));
        let suspect_hosts = culprits.iter().filter(|_| only_newcomers).map(|worker| worker.host).collect();
        Consequences { mismatch, remove, suspect_hosts }
    }

    pub fn handle_commit(&mut self) {
        self.named.clear();
        self.in_a_row = 0;
    }

    /// How many mismatches this leader has found.
    pub fn total(&self) -> u64 {
        self.total
    }

    pub fn last(&self, now: Time) -> Option<LastMismatch> {
        let (mismatch, at) = self.last.as_ref()?;
        Some(LastMismatch {
            step: mismatch.step,
            epoch: mismatch.epoch,
            kind: mismatch.kind.to_string(),
            tensor: mismatch.tensor.clone(),
            ranks: mismatch.ranks.clone(),
            workers: mismatch.workers.iter().map(WorkerId::to_string).collect(),
            raised_on_all: mismatch.raised_on_all,
            message: mismatch.to_string(),
            ago_ms: now.saturating_sub(*at).as_millis() as u64,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mismatch::tests::{judge, record};

    /// Plays attempts of one step, each written as in [`judge`]. For each it gives the ranks that are removed, or
    /// `all` if the error is raised on all. `commit` is an attempt that succeeds.
    fn play(min_workers: u32, attempts: &[&str]) -> Vec<String> {
        let mut culprits = Culprits::default();
        let play_one = |members: &&str| {
            if *members == "commit" {
                culprits.handle_commit();
                return String::new();
            }
            let mut record = record(members);
            record.limits.min_workers = min_workers;
            let Consequences { mismatch, remove, .. } = culprits.handle_mismatch(Time::ZERO, &record, judge(members).0);
            let removed = remove.iter().map(|worker| worker.host.disk.to_string()).collect();
            if mismatch.raised_on_all { "all".into() } else { removed }
        };
        attempts.iter().map(play_one).collect()
    }

    #[test]
    fn a_worker_that_is_named_twice_in_one_step_is_removed() {
        assert_eq!(play(1, &["AAAB", "AAAB"]), ["", "3"]);
        assert_eq!(play(1, &["AAAB", "commit", "AAAB"]), ["", "", ""]);
        assert_eq!(play(1, &["Abb", "Abb"]), ["", "12"]);
    }

    #[test]
    fn nobody_is_removed_if_all_are_named() {
        assert_eq!(play(1, &["AABB", "AABB"]), ["", ""]);
    }

    #[test]
    fn the_third_in_a_row_is_raised_on_all_and_the_count_starts_again() {
        let attempts = ["BAAAA", "ABAAA", "AABAA", "aaaba"];
        assert_eq!(play(1, &attempts), ["", "", "all", ""]);
        assert_eq!(play(1, &["BAAAA", "ABAAA", "commit", "AABAA"]), ["", "", "", ""]);
    }

    #[test]
    fn newcomers_never_bring_an_error_on_the_veterans_unless_the_job_needs_them() {
        let attempts = ["AAbaa", "AAaba", "AAaab", "AAbaa"];
        assert_eq!(play(4, &attempts), ["", "", "", "2"]);
        assert_eq!(play(5, &attempts[..3]), ["", "", "all"]);
    }

    #[test]
    fn only_the_hosts_of_newcomers_are_suspected() {
        let suspects = |members| {
            let consequences = Culprits::default().handle_mismatch(Time::ZERO, &record(members), judge(members).0);
            consequences.suspect_hosts.iter().map(|host| host.disk).collect::<Vec<_>>()
        };
        assert_eq!([suspects("AAb"), suspects("AAB"), suspects("ab")], [vec![2], vec![], vec![]]);
    }
}

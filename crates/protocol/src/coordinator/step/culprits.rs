//! What happens to the culprits of a mismatch: who is removed, and when the error is raised on every member.

use std::collections::{BTreeMap, BTreeSet};

use crate::electorate::Electorate;
use crate::job_state::JobState;
use crate::mismatch::Mismatch;
use crate::rollout::Version;
use crate::status::LastMismatch;
use crate::{HostId, Time, WorkerId};

/// From this many mismatches with no commit between them, one that removing its culprits can't end is raised on all.
const RAISED_ON_ALL_AT: u32 = 3;

/// A step whose results differ among hosts is run again this often, in case a bit has flipped once.
const RETRIES_OF_DIFFERENT_RESULTS: u32 = 3;

/// The leader's memory of mismatches. A new leader starts counting again.
#[derive(Clone, Debug, Default)]
pub struct Culprits {
    /// The workers that have been named since the last commit.
    named: BTreeSet<WorkerId>,
    /// Their versions.
    named_versions: BTreeSet<Version>,
    /// For each tensor that has been in dispute since then, the workers that sided with most members on it.
    sided_with_most: BTreeMap<String, BTreeSet<WorkerId>>,
    /// The mismatches since the last commit that count towards [`RAISED_ON_ALL_AT`].
    in_a_row: u32,
    /// The attempts since the last commit in which hosts held different results.
    different_results: u32,
    last: Option<(Mismatch, Time)>,
    total: u64,
}

/// The consequences of one mismatch.
#[derive(Debug)]
pub struct Consequences {
    pub mismatch: Mismatch,
    /// These caught their error, and were wrong again.
    pub remove: BTreeSet<WorkerId>,
    /// These hosts sent a worker that was wrong in its first step, or on trial. Its replacement will probably be wrong too.
    pub suspect_hosts: BTreeSet<HostId>,
}

impl Culprits {
    /// `spares` are the learners that could be admitted now.
    ///
    /// | removing the culprits can't end it if | as when |
    /// | --- | --- |
    /// | too few workers would be left | the job needs a stale host to reach `--min-workers` |
    /// | a culprit was right about the same tensor before | rank 0 submits more than the others, and there is always a rank 0 |
    ///
    /// Culprits that are only named one after another, since each was late for the mismatch before, show neither.
    /// Even then, no voter gets the error until a worker of its own version has been named.
    pub fn handle_mismatch(
        &mut self,
        now: Time,
        job: &JobState,
        mut mismatch: Mismatch,
        spares: impl Iterator<Item = WorkerId>,
    ) -> Consequences {
        let culprits: BTreeSet<WorkerId> = mismatch.workers.iter().copied().collect();
        let others = job.membership.len() - culprits.len();
        let remove = if others > 0 { &culprits & &self.named } else { BTreeSet::new() };
        self.named.extend(&culprits);
        let crews = culprits.iter().filter_map(|worker| job.membership.host(worker.host));
        self.named_versions.extend(crews.map(|crew| crew.host.version));

        // The veterans have agreed before, and nobody joins a job that can step until it commits. So removing
        // newcomers and non-voters ends the mismatches however many there are, as long as enough members remain.
        let electorate = Electorate::of(job);
        let only_newcomers = electorate.veteran_count() > 0 && !culprits.iter().any(|it| electorate.is_veteran(*it));
        let named_hosts: BTreeSet<HostId> = self.named.iter().map(|worker| worker.host).collect();
        let spares = spares.filter(|spare| !named_hosts.contains(&spare.host)).count();
        let are_needed = others + spares < job.min_members();
        let has_moved = self.note_sides(job, &mismatch) && !only_newcomers;
        if !only_newcomers || are_needed {
            self.in_a_row += 1;
        }
        let binds_all = electorate.weight(culprits.iter().copied()) > 0 && electorate.binds_all(&self.named_versions);
        if self.in_a_row >= RAISED_ON_ALL_AT && (are_needed || has_moved) && binds_all {
            mismatch.raised_on_all = true;
            // The members are likely to be started again, perhaps with a corrected script.
            self.in_a_row = 0;
        }

        self.total += 1;
        self.last = Some((mismatch.clone(), now));
        let suspect_hosts = culprits.iter().filter(|_| only_newcomers).map(|worker| worker.host).collect();
        Consequences { mismatch, remove, suspect_hosts }
    }

    /// Remembers who sided with most members, and returns whether one who did so before is named now.
    fn note_sides(&mut self, job: &JobState, mismatch: &Mismatch) -> bool {
        let members: Vec<WorkerId> = job.membership.workers().collect();
        let sided = self.sided_with_most.entry(mismatch.tensor.clone()).or_default();
        let has_moved = mismatch.workers.iter().any(|worker| sided.contains(worker));
        let leading = mismatch.groups.iter().take(1).flat_map(|(_, ranks)| ranks);
        let leading = leading.filter_map(|rank| members.get(rank.0 as usize).copied());
        if Electorate::of(job).is_majority(leading.clone()) {
            sided.extend(leading);
        }
        has_moved
    }

    /// Hosts hold different results. Returns whether that has lasted, and so counts as a mismatch.
    pub fn handle_different_results(&mut self) -> bool {
        self.different_results = self.different_results.saturating_add(1);
        self.different_results > RETRIES_OF_DIFFERENT_RESULTS
    }

    pub fn handle_commit(&mut self) {
        self.different_results = 0;
        self.sided_with_most.clear();
        self.named.clear();
        self.named_versions.clear();
        self.in_a_row = 0;
    }

    /// Whether a mismatch has named this worker since the last commit.
    pub fn has_named(&self, worker: &WorkerId) -> bool {
        self.named.contains(worker)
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
    use crate::mismatch::tests::{judge, record, rollout};

    /// Plays attempts of one step, each written as in [`judge`]. For each it gives the ranks that are removed, or
    /// `all` if the error is raised on all. `commit` is an attempt that succeeds.
    fn play(min_workers: u32, attempts: &[&str]) -> Vec<String> {
        play_with_spares(min_workers, &[], attempts)
    }

    /// The same, with a spare on each of these hosts.
    fn play_with_spares(min_workers: u32, hosts: &[u32], attempts: &[&str]) -> Vec<String> {
        let spares = || hosts.iter().map(|&disk| WorkerId { host: HostId { disk, boot: 0 }, serial: 2 });
        let mut culprits = Culprits::default();
        let play_one = |members: &&str| {
            if *members == "commit" {
                culprits.handle_commit();
                return String::new();
            }
            let mut record = record(members);
            record.limits.min_workers = min_workers;
            let Consequences { mismatch, remove, .. } =
                culprits.handle_mismatch(Time::ZERO, &record, judge(members).0, spares());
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
    fn different_results_are_a_mismatch_after_three_retries_of_one_step() {
        let mut culprits = Culprits::default();
        assert_eq!([(); 5].map(|()| culprits.handle_different_results()), [false, false, false, true, true]);
        culprits.handle_commit();
        assert!(!culprits.handle_different_results());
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
    fn another_version_brings_no_error_on_the_rest_even_if_the_job_needs_it() {
        for is_proved in [false, true] {
            let (mut culprits, mut job) = (Culprits::default(), rollout("AAABB", 3, is_proved));
            job.limits.min_workers = 5;
            let mut play = |_| culprits.handle_mismatch(Time::ZERO, &job, judge("AAABB").0, std::iter::empty());
            assert!((0..6).map(&mut play).all(|consequences| !consequences.mismatch.raised_on_all));
        }
    }

    #[test]
    fn culprits_that_arrive_one_after_another_bring_no_error_on_the_rest() {
        assert_eq!(play(1, &["aaaaabzzz", "aaaaazbzz", "aaaaazzbz", "aaaaazzzb"]), [""; 4]);
        assert_eq!(play(1, &["AAAABZZ", "AAAAZBZ", "AAAAZZB"]), [""; 3]);
    }

    #[test]
    fn the_job_does_not_need_a_culprit_if_another_host_has_a_spare() {
        let attempts = ["AAb"; 3];
        assert_eq!(play_with_spares(3, &[7], &attempts), ["", "2", "2"]);
        assert_eq!(play_with_spares(3, &[2], &attempts), ["", "2", "all"]);
    }

    #[test]
    fn only_the_hosts_of_newcomers_are_suspected() {
        let suspects = |members| {
            let consequences =
                Culprits::default().handle_mismatch(Time::ZERO, &record(members), judge(members).0, std::iter::empty());
            consequences.suspect_hosts.iter().map(|host| host.disk).collect::<Vec<_>>()
        };
        assert_eq!([suspects("AAb"), suspects("AAB"), suspects("ab")], [vec![2], vec![], vec![]]);
    }
}

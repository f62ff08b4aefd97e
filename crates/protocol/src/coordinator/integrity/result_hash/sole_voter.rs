//! Whether a step or a snapshot would rest on one worker's word, and which other computations confirm that worker.

use std::collections::BTreeSet;

use super::ResultHashes;
use crate::WorkerId;
use crate::audit::{Audit, Hashes};
use crate::coordinator::Context;
use crate::coordinator::durability::ReportedHashes;
use crate::coordinator::integrity::lone_replay::LoneReplay;
use crate::coordinator::integrity::second_opinion;
use crate::coordinator::integrity::unconfirmed_result::TrialRead;
use crate::electorate::Electorate;
use crate::job_state::{Dispute, JobState, Replay};

impl ResultHashes {
    /// Whether the hash of a worker that computed the newest step would not be enough by itself.
    pub(super) fn needs_second_hash(&self, job: &JobState) -> bool {
        let is_open = self.is_wanted(job) && self.confirmed.is_none() && job.dispute == Dispute::None;
        // Loading the state again would drop a loop's change in silence.
        is_open && !self.is_one_hash_enough && !job.has_changed_state() && job.had_several_members()
    }

    /// The members' hash of a step that had several, if a worker that replayed the step has the same.
    pub(super) fn replayed_alike(&self, job: &JobState) -> Option<u64> {
        if self.replays.is_empty() || job.dispute != Dispute::None || !job.had_several_members() {
            return None;
        }
        // The sole voter may have replayed the step since it computed it, and must not confirm itself.
        let sole_hash = self.sole_hash.filter(|(worker, hash)| self.has_another_replayed(*worker, *hash));
        let is_confirmed = |hash: &u64| self.replays.contains(hash) && self.audit.is_backed(job, *hash);
        self.audit.sum().filter(is_confirmed).or(sole_hash.map(|(_, hash)| hash))
    }

    /// In a contest, the shares of both sides may add up to a sum that neither has.
    fn are_reports_usable(&self, job: &JobState) -> bool {
        self.is_wanted(job) && !job.must_replay() && !self.is_contested(job)
    }

    fn has_another_replayed(&self, worker: WorkerId, hash: u64) -> bool {
        self.reported_replays.iter().any(|other| other.worker != worker && other.hash == hash)
    }

    /// The replay on which alone `audit` would settle the newest result, if no other computation has its hash.
    fn unrepeated_replay(&mut self, cx: &Context, audit: &Audit) -> Option<Replay> {
        let job = &cx.job;
        if job.veteran_count() >= 2 || self.is_unchecked(job) {
            return None;
        }
        let worker = audit.sole_voter(job).filter(|worker| LoneReplay::is_checked(cx, *worker))?;
        let replay = Replay { worker, hash: audit.get(worker)?.whole()? };
        let is_replay = job.must_replay() || !self.has_computed(job, worker);
        (is_replay && self.unchecked_replay != Some(replay) && !self.is_confirmed(cx, replay)).then_some(replay)
    }

    /// Whether the newest result's hash is known, or another computation than this replay has given the same.
    pub(super) fn is_confirmed(&mut self, cx: &Context, Replay { worker, hash }: Replay) -> bool {
        let has_it = |audit: &Audit, other| audit.get(other).and_then(Hashes::whole) == Some(hash);
        self.known(cx).is_some()
            || cx.job.dropped_replays.iter().any(|dropped| dropped.hash == hash)
            || self.audit.sum() == Some(hash)
            || self.audit.workers().any(|member| has_it(&self.audit, member))
            || self.sole_hash.is_some_and(|(_, computed)| computed == hash)
            || (cx.job.must_replay() && self.contradicted_replay == Some(hash))
            || self.later.workers().any(|other| other != worker && has_it(&self.later, other))
            || self.has_another_replayed(worker, hash)
    }

    /// The worker on whose word alone `audit` would settle the newest result, if it has computed the step or
    /// contradicts those who have.
    fn unconfirmed_voter(&mut self, cx: &Context, audit: &Audit) -> Option<WorkerId> {
        let job = &cx.job;
        if audit.len() >= 2 && job.veteran_count() >= 2 {
            return None;
        }
        self.follow(job);
        self.note_later_hashes(cx, audit);
        if self.known(cx).is_some() || !self.needs_second_hash(job) {
            return None;
        }
        let worker = audit.sole_voter(job)?;
        let hashes = *audit.get(worker)?;
        let is_contradicted = |own| self.audit.sum().is_some_and(|of_members| of_members != own);
        let is_in_doubt = self.has_computed(job, worker) || hashes.whole().is_some_and(is_contradicted);
        let mut all = self.audit.clone();
        all.add(worker, hashes);
        (is_in_doubt && all.confirmed_without(&[]).is_none()).then_some(worker)
    }

    /// The same for the members' own reports, when no step and no snapshot will compare them.
    pub fn poll_unconfirmed_reports(&mut self, cx: &Context) -> bool {
        self.attempt == cx.job.last_agreed && self.poll_unconfirmed(cx, &self.audit.of_veterans(&cx.job))
    }
}

impl ReportedHashes for ResultHashes {
    fn unconfirmed(&self, job: &JobState) -> Option<u64> {
        let is_usable = self.are_reports_usable(job);
        let first_sum = || self.first_sum.filter(|_| job.dispute == Dispute::None && !self.audit.is_contradictory());
        let sum =
            is_usable.then(|| self.audit.sum().or_else(|| self.audit.of_veterans(job).sum()).or_else(first_sum))?;
        sum.filter(|hash| self.audit.is_backed(job, *hash))
    }

    fn possible(&self, job: &JobState) -> BTreeSet<u64> {
        if !self.are_reports_usable(job) {
            return BTreeSet::new();
        }
        self.audit.of_voters(job).possible_sums().into_iter().chain(self.first_sum).collect()
    }

    fn has_computed(&self, job: &JobState, worker: WorkerId) -> bool {
        Electorate::of(job).is_veteran(worker) || self.audit.get(worker).is_some()
    }

    fn sole_voter(&mut self, cx: &Context, audit: &Audit) -> Option<WorkerId> {
        self.unconfirmed_voter(cx, audit).or_else(|| Some(self.unrepeated_replay(cx, audit)?.worker))
    }

    fn poll_unconfirmed(&mut self, cx: &Context, audit: &Audit) -> bool {
        let Some(worker) = self.unconfirmed_voter(cx, audit) else {
            let Some(replay) = self.unrepeated_replay(cx, audit) else { return false };
            self.lone_replay.begin(cx, replay);
            return true;
        };
        if self.trial_read.as_ref().is_none_or(|read| read.worker != worker) {
            self.trial_read = Some(TrialRead::new(cx.now, worker));
        }
        self.second_opinion.get_or_insert_with(|| second_opinion::Wait::new(cx.now, self.since));
        let mut hash = audit.get(worker).and_then(Hashes::whole);
        if !self.has_computed(&cx.job, worker) {
            // A replay must not confirm itself. It was not reported if the members had gone by then.
            self.contradicted_replay = hash.take();
            self.replays.extend(self.contradicted_replay);
        }
        let hash = hash.map(|hash| (worker, hash));
        if std::mem::replace(&mut self.sole_hash, hash) != hash {
            self.added_in = None;
        }
        true
    }
}

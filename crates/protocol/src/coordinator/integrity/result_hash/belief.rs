//! A result that no replay can check: when it is in question or contested, and when its single hash is believed.

use std::collections::BTreeSet;

use super::ResultHashes;
use crate::coordinator::Context;
use crate::coordinator::integrity::unconfirmed_result::lacks_saved_data;
use crate::coordinator::shared::members;
use crate::coordinator::shared::names::some_of;
use crate::job_state::{Contest, Dispute, JobState};
use crate::message::{Awaited, Holdup};
use crate::{HostId, WorkerId};

impl ResultHashes {
    /// Whether a single hash of the newest result has been enough at some time.
    pub fn has_believed(&self, job: &JobState) -> bool {
        (self.is_one_hash_enough || self.unchecked_replay.is_some()) && self.attempt == job.last_agreed
    }

    /// Whether no replay can check the newest result, and no hash of it is saved yet.
    pub fn is_unchecked(&self, job: &JobState) -> bool {
        self.is_one_hash_enough && self.is_wanted(job) && job.dispute == Dispute::None
    }

    /// Whether nothing but a reserve may rest on such a result, since it lacks a second hash, or one differs or is on its way.
    pub fn is_in_question(&mut self, cx: &Context) -> bool {
        if !self.is_unchecked(&cx.job) {
            return self.awaits_operator(&cx.job);
        }
        self.add_up(cx);
        self.is_contested || self.awaits_operator(&cx.job) || self.awaited_host(cx).is_some() || self.can_be_checked(cx)
    }

    /// Whether the result has one worker's word only, and no operator has accepted that.
    pub fn awaits_operator(&self, job: &JobState) -> bool {
        self.is_survivor_unaccepted(job) || self.is_replay_unaccepted(job)
    }

    /// What the job waits for, if it has failed to read the saved data and so can't go on by itself.
    pub fn wait_for_operator(&self, cx: &Context) -> Option<Holdup> {
        self.holdup(cx)
            .filter(|_| self.has_read_failed && self.awaits_operator(&cx.job) && self.awaited_host(cx).is_none())
    }

    /// Whether the result has only the word of a worker that has replayed it, and no operator has accepted that.
    fn is_replay_unaccepted(&self, job: &JobState) -> bool {
        self.unchecked_replay.is_some() && self.is_wanted(job) && !self.is_accepted
    }

    /// Whether a worker has such a state, so that no step need be given up. A survivor may have been removed and admitted again.
    pub fn is_unaccepted_state_here(&self, cx: &Context) -> bool {
        let is_member_here =
            |worker: WorkerId| cx.job.membership.contains(worker) && members::has_its_state(cx, worker);
        let has_hashed = || self.audit.workers().chain(self.later.workers()).any(is_member_here);
        let is_unopposed = self.is_survivor_unaccepted(&cx.job) && !self.is_contested(&cx.job);
        let is_survivor_here = is_unopposed && (members::has_state(cx) || has_hashed());
        is_survivor_here || self.is_replay_unaccepted(&cx.job)
    }

    pub(super) fn is_survivor_unaccepted(&self, job: &JobState) -> bool {
        self.is_unchecked(job) && !self.is_accepted && !self.has_two_alike(job)
    }

    /// Whether the saved data is back, so that a replay is possible after all.
    fn can_be_checked(&self, cx: &Context) -> bool {
        let is_back = (self.has_lacked_piece || self.has_read_saved_data()) && !lacks_saved_data(cx);
        (is_back || self.can_replay_from_own_host(cx)) && !self.has_two_alike(&cx.job)
    }

    /// Whether two workers agree on the whole result, with the survivor or against it. That needs no replay.
    fn has_two_alike(&self, job: &JobState) -> bool {
        let agreed = || self.audit.confirmed_without(&[]).filter(|hash| self.audit.is_backed(job, *hash));
        self.is_seconded(job) || self.whole_hashes().majority(job).or_else(agreed).is_some()
    }

    fn awaited_host(&self, cx: &Context) -> Option<HostId> {
        self.returning.awaited(cx).filter(|_| !self.is_seconded(&cx.job))
    }

    /// Whether another worker has the only veteran's hash of the whole result, which is as much as any result needs.
    pub(super) fn is_seconded(&self, job: &JobState) -> bool {
        let whole = self.whole_hashes();
        whole.of_veterans(job).sum().is_some_and(|own| whole.majority(job) == Some(own) || self.replays.contains(&own))
    }

    pub fn is_contested(&self, job: &JobState) -> bool {
        self.is_contested && self.is_unchecked(job)
    }

    /// The hashes of a result that is contested, or would be if its members were lost, if the ledger lacks some of them.
    pub fn unrecorded_contest(&self, job: &JobState) -> Option<Contest> {
        let recorded = job.contest.as_deref().map_or(0, Contest::hash_count);
        let is_disputed = self.is_wanted(job) && job.dispute == Dispute::Open && !job.must_replay();
        let is_due = (is_disputed && recorded == 0 && self.audit.is_contradictory())
            || (self.is_contested(job) && self.audit.len() + self.later.len() + self.replays.len() > recorded);
        is_due.then(|| Contest {
            reports: self.audit.clone(),
            later: self.later.clone(),
            replays: self.replays.clone(),
        })
    }

    /// What the job waits for while the result [is in question](Self::is_in_question).
    pub fn holdup(&self, cx: &Context) -> Option<Holdup> {
        let step = cx.job.agreed;
        if !self.is_contested(&cx.job) {
            if let Some(wait) = self.tie_read.describe(cx).filter(|_| self.is_wanted(&cx.job)) {
                return Some(Awaited::Arbiter.said_as(wait));
            }
            let Some(host) = self.awaited_host(cx).filter(|_| self.is_unchecked(&cx.job)) else {
                return self.is_unaccepted_state_here(cx).then(|| {
                    Awaited::Arbiter.said_as(format!(
                        "the saved data or a further member's hash, since only one member has hashed the result of step {step}. \
                         Bring the lost hosts back. To go on from that member's state unverified, run `instep recover`"
                    ))
                });
            };
            return Some(Awaited::HashReports.said_as(format!(
                "{} to report its workers' hashes of the result of step {step}",
                cx.fleet.name(host)
            )));
        }
        let whole = self.whole_hashes();
        let differing = if whole.is_contradictory() || !self.audit.is_contradictory() { &whole } else { &self.audit };
        let hosts = BTreeSet::from_iter(differing.workers().map(|worker| worker.host));
        let names = Vec::from_iter(hosts.into_iter().map(|host| cx.fleet.name(host)));
        Some(Awaited::Arbiter.said_as(format!(
            "the saved data or a further member's hash, to show whose result of step {step} is right: that of {} is contradicted. \
             To choose yourself, stop the host that you don't trust, and run `instep recover`",
            some_of(names.iter().map(String::as_str)).unwrap_or_default()
        )))
    }

    /// Goes back to the usual check once that is possible. Returns whether it has, since the single hash may have proved a snapshot.
    pub fn withdraw_belief(&mut self, cx: &mut Context) -> bool {
        let unrepeatable = self.lone_replay.unrepeatable(&cx.job);
        if self.is_wanted(&cx.job) && self.unchecked_replay.take_if(|replay| Some(*replay) != unrepeatable).is_some() {
            return true;
        }
        if !self.is_unchecked(&cx.job) || !self.can_be_checked(cx) {
            return false;
        }
        // A contest has a trial read of its own.
        self.add_up(cx);
        if self.is_contested {
            return false;
        }
        (self.is_one_hash_enough, self.has_lacked_piece, self.trial_read) = (false, true, None);
        (self.confirmed, self.added_in, self.second_opinion) = (None, None, None);
        cx.note(format!("the saved data is back, so the result of step {} will be checked", cx.job.agreed));
        true
    }
}

//! The hash of the newest step's result, as its members report it right after `apply`. The next step is judged by it,
//! and it is saved if that step is not about to save it. See journal/state-hash.md.
//!
//! | the reports | what follows |
//! | --- | --- |
//! | cover every block | the members are told, and let their loops have the state |
//! | agree, two on each block | the hash is known |
//! | of two members differ | a dispute goes into the ledger, and then the hashes, in case those members are lost |
//! | the same, and no majority decides | see [`super::tie`] and [`JobState::must_replay`] |
//! | the same, with one veteran at most | a majority decides, or else they are a [`Contest`] until a trial read allows a dispute |
//! | of the only veteran, of a step with several members | see [`super::unconfirmed_result`] |
//! | of members that are gone, and a lone replay gives another | the same for the worker that replayed |
//! | are missing or disputed, and one worker has replayed the step | see [`super::lone_replay`] |
//! | of the step's only member | it is known, unless there is a dispute |
//! | the same under `--max-workers 1`, while a spare follows | it waits a while for that spare's hash |
//! | of that member and of every spare differ | a dispute, if the saved data can rebuild the state |

use std::collections::BTreeSet;
use std::time::Duration;

use super::lone_replay::LoneReplay;
use super::returning_members::ReturningMembers;
use super::second_opinion;
use super::tie::TieRead;
use super::unconfirmed_result::{TrialRead, has_left_with_its_disk, is_beyond_rebuilding, lacks_saved_data};
use crate::audit::{Audit, Coverage, Finding, Hashes, SMALL_STATE_BYTES};
use crate::clock::ms;
use crate::commit::ResultHash;
use crate::coordinator::Context;
use crate::coordinator::durability::{Protection, ReportedHashes};
use crate::coordinator::shared::lateness::usual_lateness;
use crate::coordinator::shared::moving::FailedDownloads;
use crate::coordinator::shared::names::some_of;
use crate::job_state::{Cause, Contest, Dispute, JobState, Replay};
use crate::message::{Awaited, Holdup, ToHost};
use crate::{AttemptId, HostId, Time, WorkerId};

/// How long the hash waits for the next step, which would save it without a commit record of its own.
const SAVE_AFTER: Duration = ms(500);

/// The hashes that workers have reported of one agreed attempt's result.
#[derive(Clone, Debug, Default)]
pub struct ResultHashes {
    attempt: AttemptId,
    /// When the first arrived.
    since: Time,
    /// Of those who took part in the step, and may have gone since.
    audit: Audit,
    coverage: Coverage,
    /// The sum of the first reports that covered every block. The hosts are sent it, and repeat it to a new leader.
    /// Until then, it is one member's hash of all of a small result, if the others on its host rely on that.
    first_sum: Option<u64>,
    /// Of workers that have replayed the step.
    replays: BTreeSet<u64>,
    /// Those of them that were reported to this leader, with their workers.
    reported_replays: BTreeSet<Replay>,
    lone_replay: LoneReplay,
    /// The attempt that was open when they were last added up, unless some have arrived since.
    added_in: Option<AttemptId>,
    /// It stays when members go, since a lone member's hash counts only while it is one.
    confirmed: Option<u64>,
    /// Two differ, and the ledger has yet to say so.
    is_dispute_due: bool,
    /// The hosts have been sent the confirmed hash.
    is_announced: bool,
    /// It runs while something waits for a second hash.
    trial_read: Option<TrialRead>,
    /// It begins with the trial read.
    second_opinion: Option<second_opinion::Wait>,
    tie_read: TieRead,
    /// The sole voter's hash of the whole state. Its report after `apply` may have been of a share only.
    sole_hash: Option<(WorkerId, u64)>,
    /// The same, if that worker has only replayed the step. It drops that state once there is a dispute.
    contradicted_replay: Option<u64>,
    /// The saved data can't rebuild the result, so one member's hash has to do.
    is_one_hash_enough: bool,
    /// The disks that are here have lacked a piece while it was last believed. Those that have the piece may come back.
    has_lacked_piece: bool,
    /// Even then, it is compared with every other that arrives before it is saved.
    returning: ReturningMembers,
    /// Hashes of the whole state that those members, the next step or a snapshot have added, with one veteran at most.
    later: Audit,
    /// Those differ, no majority decides, and no worker may drop its state, since it may have the only right one.
    is_contested: bool,
}

impl ResultHashes {
    /// A new leader goes on from the hashes in the ledger, since the hosts that reported them may be gone.
    pub fn new(cx: &Context) -> Self {
        let Some(contest) = cx.job.contest.as_deref() else { return Self::default() };
        let Contest { reports: audit, later, replays } = contest.clone();
        let (attempt, since) = (cx.job.last_agreed, cx.now);
        let mut hashes = Self { attempt, since, audit, later, replays, is_one_hash_enough: true, ..Self::default() };
        hashes.add_up(cx);
        hashes
    }

    pub fn handle_hashed(
        &mut self,
        cx: &mut Context,
        attempt: AttemptId,
        audit: Audit,
        replays: BTreeSet<Replay>,
        sum: Option<u64>,
    ) {
        if attempt != cx.job.last_agreed {
            return;
        }
        self.follow(&cx.job);
        if self.audit.is_empty() {
            self.since = cx.now;
        }
        let was_complete = self.coverage.is_complete();
        self.coverage.add(&audit);
        self.audit.merge(audit);
        self.replays.extend(replays.iter().map(|replay| replay.hash));
        self.reported_replays.extend(replays);
        self.added_in = None;
        self.first_sum = self.first_sum.or(sum);
        if !was_complete
            && self.coverage.is_complete()
            && let Some(sum) = self.audit.sum()
        {
            self.first_sum = Some(sum);
            if self.audit.state_bytes() > SMALL_STATE_BYTES || !cx.job.has_many_hosts() {
                // Members that have left with this step wait for it too.
                cx.send_to_all(ToHost::ResultCovered { attempt, sum });
            }
        }
    }

    /// Judges the hashes with which all members have ended the open attempt.
    pub fn judge(&mut self, cx: &Context, audit: &Audit) -> Finding {
        self.note_later_hashes(&cx.job, audit);
        let (known, record) = (self.known(cx), &cx.job);
        let finding = audit.judge_against(record, known);
        let reported = known.or_else(|| self.unconfirmed(record)).filter(|_| record.dispute == Dispute::None);
        let unseen =
            reported.filter(|hash| finding != Finding::Agreed(*hash) && !matches!(finding, Finding::Changed(_)));
        unseen.and_then(|hash| audit.find_unseen_change(record, hash)).unwrap_or(finding)
    }

    /// The members' whole hashes in the open attempt have shown which result is right.
    pub fn handle_settled(&mut self, job: &JobState, hash: u64) {
        self.follow(job);
        self.confirmed = Some(hash);
    }

    pub fn handle_hashed_later(&mut self, job: &JobState, attempt: AttemptId, audit: &Audit) {
        if attempt == job.last_agreed {
            self.follow(job);
            self.later.merge(audit.of_whole_states());
            self.added_in = None;
        }
    }

    /// Whether a single hash of the newest result has been enough at some time.
    pub fn has_believed(&self, job: &JobState) -> bool {
        self.is_one_hash_enough && self.attempt == job.last_agreed
    }

    fn note_later_hashes(&mut self, job: &JobState, audit: &Audit) {
        if job.veteran_count() < 2 {
            self.follow(job);
            self.later.merge(audit.of_whole_states());
            self.added_in.take_if(|_| self.is_one_hash_enough);
        }
    }

    /// Each worker's earliest hash of the whole result.
    fn whole_hashes(&self) -> Audit {
        let mut all = self.later.clone();
        all.merge(self.audit.of_whole_states());
        all
    }

    /// Whether no replay can check the newest result, and no hash of it is saved yet.
    pub fn is_unchecked(&self, job: &JobState) -> bool {
        self.is_one_hash_enough && self.is_wanted(job) && job.dispute == Dispute::None
    }

    /// Whether nothing but a reserve may rest on such a result, since a second hash of it differs or is on its way.
    pub fn is_in_question(&mut self, cx: &Context) -> bool {
        self.is_unchecked(&cx.job) && {
            self.add_up(cx);
            self.is_contested || self.awaited_host(cx).is_some() || self.awaits_disks(cx) || self.can_be_checked(cx)
        }
    }

    /// Whether the hosts that have the missing pieces seem to be coming back.
    fn awaits_disks(&self, cx: &Context) -> bool {
        awaits_snapshot(cx) && self.returning.are_hosts_restarting(cx) && !self.has_two_alike(&cx.job)
    }

    /// Whether those pieces are back, so that there is no longer any reason to believe a single hash.
    fn can_be_checked(&self, cx: &Context) -> bool {
        self.has_lacked_piece && !lacks_saved_data(cx) && !self.has_two_alike(&cx.job)
    }

    /// Whether two workers agree on the whole result, with the survivor or against it. That needs no replay.
    fn has_two_alike(&self, job: &JobState) -> bool {
        self.is_seconded(job) || self.whole_hashes().majority().is_some()
    }

    fn awaited_host(&self, cx: &Context) -> Option<HostId> {
        self.returning.awaited(cx).filter(|_| !self.is_seconded(&cx.job))
    }

    /// Whether another worker has the only veteran's hash of the whole result, which is as much as any result needs.
    fn is_seconded(&self, job: &JobState) -> bool {
        let whole = self.whole_hashes();
        whole.of_veterans(job).sum().is_some_and(|own| whole.majority() == Some(own) || self.replays.contains(&own))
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
            if self.is_unchecked(&cx.job) && self.awaits_disks(cx) {
                return Some(Awaited::HashReports.said_as(format!(
                    "more hosts to come back with the saved data, for a few seconds, since only one member has hashed the result of step {step}"
                )));
            }
            let host = self.awaited_host(cx).filter(|_| self.is_unchecked(&cx.job))?;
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

    fn follow(&mut self, job: &JobState) {
        if self.attempt != job.last_agreed {
            *self = Self { attempt: job.last_agreed, ..Self::default() };
        }
    }

    /// Whether the hash of a worker that computed the newest step would not be enough by itself.
    fn needs_second_hash(&self, job: &JobState) -> bool {
        let is_open = self.is_wanted(job) && self.confirmed.is_none() && job.dispute == Dispute::None;
        // Loading the state again would drop a loop's change in silence.
        is_open && !self.is_one_hash_enough && !job.has_changed_state() && job.had_several_members()
    }

    /// The members' hash of a step that had several, if a worker that replayed the step has the same.
    fn replayed_alike(&self, job: &JobState) -> Option<u64> {
        if self.replays.is_empty() || job.dispute != Dispute::None || !job.had_several_members() {
            return None;
        }
        // The sole voter may have replayed the step since it computed it, and must not confirm itself.
        let sole_hash = self.sole_hash.filter(|(worker, hash)| self.has_another_replayed(*worker, *hash));
        self.audit.sum().filter(|hash| self.replays.contains(hash)).or(sole_hash.map(|(_, hash)| hash))
    }

    fn has_another_replayed(&self, worker: WorkerId, hash: u64) -> bool {
        self.reported_replays.iter().any(|other| other.worker != worker && other.hash == hash)
    }

    /// The replay on which alone `audit` would settle the newest result, if no other computation has its hash.
    fn unrepeated_replay(&mut self, cx: &Context, audit: &Audit) -> Option<Replay> {
        let job = &cx.job;
        if job.veteran_count() >= 2 || !self.lone_replay.is_checked(job) || self.is_unchecked(job) {
            return None;
        }
        let worker = audit.sole_voter(job)?;
        let replay = Replay { worker, hash: audit.get(worker)?.whole()? };
        let is_replay = job.must_replay() || !self.has_computed(job, worker);
        (is_replay && !self.is_confirmed(cx, replay)).then_some(replay)
    }

    /// Whether the newest result's hash is known, or another computation than this replay has given the same.
    fn is_confirmed(&mut self, cx: &Context, Replay { worker, hash }: Replay) -> bool {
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

    /// The lone replay that its worker is to do again now. This must follow [`Self::handle_tick`].
    pub fn replay_to_repeat(&self, cx: &Context) -> Option<Replay> {
        self.lone_replay.doubt(&cx.job).filter(|doubt| doubt.is_replay_due(cx)).map(|doubt| doubt.replay)
    }

    /// The worker on whose word alone `audit` would settle the newest result, if it has computed the step or
    /// contradicts those who have.
    fn unconfirmed_voter(&mut self, cx: &Context, audit: &Audit) -> Option<WorkerId> {
        let job = &cx.job;
        if audit.len() >= 2 && job.veteran_count() >= 2 {
            return None;
        }
        self.follow(job);
        self.note_later_hashes(job, audit);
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

    /// Whether the worker took part in the newest step.
    fn has_computed(&self, job: &JobState, worker: WorkerId) -> bool {
        let is_veteran = job.membership.contains(worker) && !job.newcomers.contains(&worker);
        is_veteran || self.audit.get(worker).is_some()
    }

    /// The same for the members' own reports, when no step and no snapshot will compare them.
    pub fn poll_unconfirmed_reports(&mut self, cx: &Context) -> bool {
        self.attempt == cx.job.last_agreed && self.poll_unconfirmed(cx, &self.audit.of_veterans(&cx.job))
    }

    /// Whether these workers may drop their states. If not, a host of theirs begins to read the saved data.
    pub fn poll_tie(&mut self, cx: &Context, tied: &[(WorkerId, u64)]) -> bool {
        self.follow(&cx.job);
        self.tie_read.poll(cx, tied)
    }

    pub fn handle_trial_read_done(&mut self, host: HostId, attempt: AttemptId) {
        if attempt == self.attempt {
            self.tie_read.handle_done(host);
            self.lone_replay.handle_trial_read_done(host);
        }
        if let Some(read) = self.trial_read.as_mut().filter(|read| read.worker.host == host && attempt == self.attempt)
        {
            read.has_succeeded = true;
        }
    }

    /// The worker whose host is reading the saved data.
    pub fn awaited_reader(&self, job: &JobState) -> Option<WorkerId> {
        let survivor = self.trial_read.as_ref().filter(|_| self.needs_second_hash(job)).map(|read| read.worker);
        survivor.or(self.lone_replay.doubt(job).map(|doubt| doubt.replay.worker))
    }

    /// The wait for another worker's hash, once the trial read has left nothing else to wait for.
    pub fn awaited_opinion(&self, cx: &Context) -> Option<&second_opinion::Wait> {
        let wait =
            self.second_opinion.as_ref().filter(|wait| self.is_ready_to_replay(&cx.job) && !wait.is_over(cx.now));
        wait.or_else(|| self.lone_replay.doubt(&cx.job)?.awaited_opinion(cx))
    }

    fn is_ready_to_replay(&self, job: &JobState) -> bool {
        self.trial_read.as_ref().is_some_and(|read| read.has_succeeded) && self.needs_second_hash(job)
    }

    /// Stops believing a single hash once the result can be checked. Returns whether it has, since that hash may have proved a snapshot.
    pub fn withdraw_belief(&mut self, cx: &mut Context) -> bool {
        if !self.is_unchecked(&cx.job) || !self.can_be_checked(cx) {
            return false;
        }
        // A contest has a trial read of its own.
        self.add_up(cx);
        if self.is_contested {
            return false;
        }
        self.is_one_hash_enough = false;
        (self.confirmed, self.added_in, self.second_opinion) = (None, None, None);
        cx.note(format!("the saved data is back, so the result of step {} will be checked", cx.job.agreed));
        true
    }

    /// Drives the trial read, and believes a single hash once it is clear that no replay is possible.
    pub fn handle_tick(&mut self, cx: &mut Context, downloads: &FailedDownloads) {
        if self.lone_replay.doubt(&cx.job).map(|doubt| doubt.replay).is_some_and(|it| self.is_confirmed(cx, it)) {
            self.lone_replay = LoneReplay::None;
        }
        self.lone_replay.handle_tick(cx, downloads);
        if self.is_unchecked(&cx.job) {
            self.returning.handle_tick(cx);
            self.has_lacked_piece |= awaits_snapshot(cx);
        }
        if self.is_contested(&cx.job) {
            self.tie_read = TieRead::default();
            return self.read_for_contest(cx);
        }
        if self.is_wanted(&cx.job) {
            self.tie_read.handle_tick(cx);
        }
        let is_alone = self.trial_read.is_some() || (cx.job.veteran_count() == 1 && !self.audit.is_empty());
        if !is_alone || self.known(cx).is_some() || !self.needs_second_hash(&cx.job) {
            self.trial_read = None;
            return;
        }
        let reader = self.trial_read.as_ref().map(|read| read.worker);
        let survivor = reader.or_else(|| veterans(&cx.job).next());
        let has_left = survivor.is_some_and(|worker| has_left_with_its_disk(cx, worker.host));
        // The read goes on if only the worker is lost, since its host may hold a snapshot of the only copy.
        self.trial_read.take_if(|read| !cx.fleet.is_heard(cx.now, read.worker.host));
        let has_stalled = self.trial_read.as_mut().is_some_and(|read| read.has_stalled(cx, downloads));
        // Hosts may still be reporting the downloads that failed before the disks came back.
        let is_lost = if self.has_lacked_piece { lacks_saved_data(cx) } else { is_beyond_rebuilding(cx, downloads) };
        if has_stalled || (!has_left && is_lost) {
            (self.is_one_hash_enough, self.trial_read, self.added_in) = (true, None, None);
            self.has_lacked_piece = awaits_snapshot(cx);
            cx.note(format!(
                "warning: only one member has hashed the result of step {}, and the saved data can't be read to check it",
                cx.job.agreed
            ));
        }
        self.trial_read.iter_mut().for_each(|read| read.ask(cx));
        self.second_opinion.iter_mut().for_each(|wait| wait.handle_tick(cx));
    }

    /// The saved data may come back. The veteran's host keeps trying to read it, since that worker would replay the step.
    fn read_for_contest(&mut self, cx: &mut Context) {
        let (record, is_heard) = (&cx.job, |worker: &WorkerId| cx.fleet.is_heard(cx.now, worker.host));
        let reader = veterans(record).chain(self.audit.workers()).chain(record.membership.workers()).find(is_heard);
        if self.trial_read.as_ref().map(|read| read.worker) != reader {
            self.trial_read = reader.map(|worker| TrialRead::new(cx.now, worker));
        }
        self.trial_read.iter_mut().for_each(|read| read.ask(cx));
    }

    /// Whether the only worker that has hashed the result is to replay the step. This must follow [`Self::handle_tick`].
    pub fn is_replay_due(&self, cx: &Context) -> bool {
        if self.is_contested(&cx.job) {
            return self.trial_read.as_ref().is_some_and(|read| read.has_succeeded);
        }
        // If the survivor has left, only a replacement would drop its state, just as the saved data goes.
        let is_here = self.trial_read.as_ref().is_some_and(|read| !has_left_with_its_disk(cx, read.worker.host));
        is_here && self.is_ready_to_replay(&cx.job) && self.awaited_opinion(cx).is_none()
    }

    /// A hash that differs makes it a dispute, which outlasts the member.
    pub fn cause_of_replay(&self) -> Cause {
        let is_contradicted = self.is_contested || !self.replays.is_empty() || self.audit.is_contradictory();
        if is_contradicted { Cause::Dispute } else { Cause::Unconfirmed }
    }

    fn is_wanted(&self, job: &JobState) -> bool {
        self.attempt == job.last_agreed && job.hash_after(job.agreed).is_none()
    }

    /// This costs a look at every member, so it is not done for every report.
    fn add_up(&mut self, cx: &Context) {
        let job = &cx.job;
        if self.added_in.replace(job.attempt) == Some(job.attempt) {
            return;
        }
        // A dispute would make the last veteran drop its state. So a trial read comes first, since this
        // leader may not have found the damage for which an earlier one believed that worker.
        self.is_one_hash_enough |=
            job.veteran_count() < 2 && self.needs_second_hash(job) && self.audit.is_contradictory();
        self.is_contested = false;
        if self.is_unchecked(job) {
            let whole = self.whole_hashes();
            let is_replayed_otherwise = |hash| !self.replays.is_empty() && !self.replays.contains(&hash);
            if self.audit.is_contradictory()
                || whole.is_contradictory()
                || whole.sum().is_some_and(is_replayed_otherwise)
            {
                self.confirmed = whole.majority();
                (self.is_contested, self.is_dispute_due) = (self.confirmed.is_none(), false);
                return;
            }
        }
        self.is_dispute_due =
            job.dispute == Dispute::None && (self.audit.is_contradictory() || self.do_spares_object(cx));
        if self.is_dispute_due {
            self.confirmed = None;
        } else if let Some(hash) = self.replayed_alike(job) {
            self.confirmed.get_or_insert(hash);
        } else if job.veteran_count() < 2 && self.needs_second_hash(job) {
            self.confirmed = self.audit.confirmed_without(&[]);
        } else if self.confirmed.is_none() {
            // One that was removed may have drifted. The next step would not ask it either.
            self.confirmed = self.audit.confirmed(job).or_else(|| self.audit.of_veterans(job).confirmed(job));
        }
    }

    /// A spare may have another program, so its word must not cost the job its only copy of the state.
    fn do_spares_object(&self, cx: &Context) -> bool {
        let is_contradicted = |own: u64| !self.replays.is_empty() && !self.replays.contains(&own);
        cx.job.is_checked_by_spares()
            && self.audit.sum().is_some_and(is_contradicted)
            && Protection::of(cx).allows_commit(cx)
    }

    /// Whether nothing may rest on the member's hash yet: no step, no snapshot and no commit record.
    pub fn awaits_spare(&self, cx: &Context) -> bool {
        let is_alone = self.is_wanted(&cx.job) && cx.job.is_checked_by_spares() && self.replays.is_empty();
        is_alone
            && cx.since(self.since) < usual_lateness(cx)
            && cx.fleet.awake(cx.now).any(|(_, roster)| !roster.candidates.is_empty())
    }

    /// Whether a dispute must go into the ledger before anything else does. `is_urgent`: the reports are looked at even
    /// if some are missing.
    pub fn is_dispute_due(&mut self, cx: &Context, is_urgent: bool) -> bool {
        if !self.is_wanted(&cx.job) {
            return false;
        }
        if is_urgent || self.audit.len() >= cx.job.veteran_count() {
            self.add_up(cx);
        }
        self.is_dispute_due
    }

    /// The hash that the state before the open attempt must have, if it is saved or enough members have reported it.
    pub fn known(&mut self, cx: &Context) -> Option<u64> {
        if !self.is_wanted(&cx.job) {
            return cx.job.hash_after(cx.job.agreed);
        }
        self.add_up(cx);
        self.confirmed
    }

    /// Sends the hash to the hosts, once no member with the state is left. A spare that nothing can check would drop its state,
    /// which may be the only copy, and no commit record may be possible that would save the hash.
    pub fn announce(&mut self, cx: &mut Context) {
        let is_due = !self.is_announced && self.is_wanted(&cx.job) && cx.job.dispute == Dispute::None;
        if let Some(hash) = self.confirmed.filter(|_| is_due) {
            self.is_announced = true;
            cx.send_to_all(ToHost::ResultHash(ResultHash { attempt: self.attempt, hash }));
        }
    }

    /// The hash to save, if that is due. `is_in_snapshot`: a snapshot of the newest step is being taken.
    pub fn decide(&self, cx: &Context, is_in_snapshot: bool) -> Option<ResultHash> {
        let job = &cx.job;
        let hash = self.confirmed.filter(|_| self.is_wanted(job) && !self.awaits_spare(cx))?;
        // Nothing could be committed after it anyway, and a member with another hash may yet return.
        if self.is_unchecked(job) && job.veteran_count() > 0 && awaits_snapshot(cx) && !self.is_seconded(job) {
            return None;
        }
        // A replay of the first step after a snapshot has no earlier result to test `apply` on.
        let follows_snapshot = job.commit.snapshot.as_ref().is_some_and(|it| it.step.next() == job.agreed);
        let is_awaited = job.dispute != Dispute::None || job.cause == Some(Cause::Audit) || job.veteran_count() == 0;
        let is_late = cx.since(self.since) >= SAVE_AFTER || !job.can_step();
        // The record that commits the step can still carry it.
        let is_uncommitted = job.commit.step < job.agreed;
        (is_uncommitted || follows_snapshot || is_in_snapshot || is_awaited || is_late)
            .then_some(ResultHash { attempt: self.attempt, hash })
    }
}

fn veterans(job: &JobState) -> impl Iterator<Item = WorkerId> {
    job.membership.workers().filter(|worker| !job.newcomers.contains(worker))
}

/// Whether the disks that are here lack a piece, so that only a new snapshot lets the job go on.
fn awaits_snapshot(cx: &Context) -> bool {
    cx.job.commit.store.is_none() && Protection::of(cx).copies == 0
}

impl ReportedHashes for ResultHashes {
    fn unconfirmed(&self, job: &JobState) -> Option<u64> {
        let is_usable = self.is_wanted(job) && !job.must_replay();
        let first_sum = || self.first_sum.filter(|_| job.dispute == Dispute::None && !self.audit.is_contradictory());
        is_usable.then(|| self.audit.sum().or_else(|| self.audit.of_veterans(job).sum()).or_else(first_sum))?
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

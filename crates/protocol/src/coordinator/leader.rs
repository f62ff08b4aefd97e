//! The leader: hears the hosts, and decides what the ledger's next entry is.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use super::Context;
use super::durability::replication::lone_disk;
use super::durability::{Durability, Protection, Snapshots, depends_on_disks, is_handover_due, lacks_a_piece};
use super::ending::early_leavers::EarlyLeavers;
use super::ending::last_snapshot::LastSnapshot;
use super::ending::{early_leavers, finish};
use super::fleet::Peer;
use super::integrity::archive_copies::ArchiveCopies;
use super::integrity::changed_state::ChangedState;
use super::integrity::replays::Replays;
use super::integrity::result_hash::ResultHashes;
use super::integrity::{changed_state, replays};
use super::membership::admission::Admission;
use super::membership::failure_detector::{Census, FailureDetector};
use super::membership::{admission, failure_detector};
use super::operator::decisions;
use super::operator::moving::FailedDownloads;
use super::recovery::Start;
use super::step::culprits::{Consequences, Culprits};
use super::step::mismatch_check::MismatchCheck;
use super::step::negotiation::Negotiation;
use super::step::planner::Planner;
use super::step::retry_policy::RetryPolicy;
use super::store_calls::Answered;
use crate::audit::Finding;
use crate::catalogue::Catalogue;
use crate::clock::ms;
use crate::job_state::{Body, Cause, Entry};
use crate::membership::Proposal;
use crate::message::{Report, Rest, ToHost, ToLeader};
use crate::mismatch::Mismatch;
use crate::notice::LINGER;
use crate::plan::Plan;
use crate::saved::AgreedStep;
use crate::status::StepTimes;
use crate::trace::{Trace, Traces};
use crate::{Epoch, HostId, Step, Time, WorkerId, trace};

/// Steps whose times are kept for `instep status`.
const RECENT_STEPS: usize = 64;
/// The typical step is the median of the last few, and unknown before there are three.
const TYPICAL_OF: (usize, usize) = (3, 15);
/// Under a plan hosts report nothing, so it is cancelled when a step is held up, for `status` to say by what.
const CANCEL_PLAN_AFTER: Duration = ms(450);

#[derive(Clone, Debug)]
pub struct Leader {
    pub catalogue: Catalogue,
    /// `None` while no attempt can run.
    pub negotiation: Option<Negotiation>,
    planner: Planner,
    /// The plan that the hosts were last sent in full, and the epoch whose hosts those were.
    published: Option<(u64, Epoch)>,
    /// Since when some member has been waiting for a round or for the others.
    blocked_since: Option<Time>,
    mismatch_check: MismatchCheck,
    pub result_hashes: ResultHashes,
    changed_state: ChangedState,
    /// What [`crate::job_state::JobState::must_replay`] said after the last entry.
    must_replay: bool,
    pub replays: Replays,
    pub detector: FailureDetector,
    pub retry_policy: RetryPolicy,
    pub admission: Admission,
    pub snapshots: Snapshots,
    last_snapshot: LastSnapshot,
    early_leavers: EarlyLeavers,
    pub failed_downloads: FailedDownloads,
    pub durability: Durability,
    /// As of the last step that was agreed. Finding it out walks the whole log.
    protection: Option<Protection>,
    census: Census,
    pub culprits: Culprits,
    pub last_commit: Time,
    last_chores: Time,
    pub steps: VecDeque<StepTimes>,
    pub traces: Traces,
    archive_copies: ArchiveCopies,
}

impl Leader {
    /// `began` is when this coordinator claimed the office.
    pub fn new(cx: &Context, start: &Start, began: Time) -> Self {
        Self {
            catalogue: Catalogue::default(),
            negotiation: cx.job.can_step().then(|| Negotiation::new(cx, None, false)),
            planner: Planner::default(),
            published: None,
            blocked_since: None,
            mismatch_check: MismatchCheck::default(),
            detector: FailureDetector::new(began, cx.now),
            result_hashes: ResultHashes::new(cx),
            changed_state: ChangedState::default(),
            must_replay: cx.job.must_replay(),
            replays: Replays::default(),
            retry_policy: RetryPolicy::default(),
            admission: Admission::default(),
            failed_downloads: FailedDownloads::default(),
            snapshots: Snapshots::new(cx),
            last_snapshot: LastSnapshot::default(),
            early_leavers: EarlyLeavers::default(),
            durability: Durability::new(cx, start),
            protection: None,
            census: Census::default(),
            culprits: Culprits::default(),
            last_commit: cx.now,
            last_chores: Time::ZERO,
            steps: VecDeque::new(),
            traces: Traces::default(),
            archive_copies: ArchiveCopies::default(),
        }
    }

    /// Messages on the host's old link may have been lost, in either direction.
    pub fn handle_reconnected(&mut self, cx: &mut Context, host: HostId) {
        self.published = None;
        self.durability.handle_reconnected(cx, host);
        self.snapshots.handle_reconnected(host);
        self.changed_state.handle_reconnected(host);
        if self.negotiation.is_some() && cx.job.membership.host(host).is_some() {
            self.retry_policy.break_attempt(cx.now, format!("{} connected again", cx.fleet.name(host)));
        }
    }

    pub fn handle_store(&mut self, cx: &mut Context, answered: Answered) {
        if !self.snapshots.handle_store(cx, &answered) {
            self.durability.handle_store(cx, answered, &self.snapshots);
        }
    }

    pub fn handle_message(&mut self, cx: &mut Context, host: HostId, silence: Duration, message: ToLeader) {
        self.detector.handle_heard(cx.now, host, silence);
        let Some(peer) = cx.fleet.get_mut(host) else { return };
        match message {
            ToLeader::Heartbeat(mut beat) => {
                if let Some(digests) = beat.archive_digests.take() {
                    self.archive_copies.handle_digests(host, digests);
                }
                self.detector.handle_beat(cx.now, host, &peer.beat, &beat);
                peer.activity.observe(cx.now, beat.moved);
                (peer.beat, peer.beaten, peer.bare_pings) = (*beat, cx.now, 0);
                peer.committed_at_beat = cx.committed.step;
                self.durability.discard_abandoned(cx, host, &self.snapshots);
            }
            ToLeader::Traces(copies) => self.traces.merge(copies, cx.job.agreed),
            ToLeader::Roster(roster) => {
                self.detector.handle_roster(cx.now, host, &mut peer.beat, &roster);
                self.replays.handle_roster(host, &roster);
                let changed_after = roster.changed_state_after;
                let is_program_wrong = roster.wrong_program_after == changed_after;
                peer.take_roster(cx.now, *roster);
                if let Some(attempt) = changed_after {
                    self.changed_state.handle_report(cx, attempt, is_program_wrong);
                }
            }
            ToLeader::ArchivedHashes(hashes) => self.archive_copies.handle_hashes(host, hashes),
            ToLeader::StoreFull => cx.room.handle_refused(cx.now),
            ToLeader::Goodbye => cx.fleet.handle_goodbye(cx.now, host),
            ToLeader::Report(attempt, report) if attempt == cx.job.attempt => self.handle_report(cx, host, report),
            ToLeader::Signatures(signatures) => {
                signatures.into_iter().for_each(|signature| self.catalogue.insert(signature));
                self.mismatch_check.deliberate(cx, &self.catalogue);
                self.negotiation.iter_mut().for_each(|negotiation| negotiation.advance(cx, &self.catalogue));
            }
            ToLeader::Snapshot(snapshot, report) => self.snapshots.handle_report(cx, host, snapshot, report),
            ToLeader::Missing { failure, tries } => {
                // The first tries may only lack an address, or have raced with a newer snapshot.
                if tries >= 3 {
                    self.snapshots.handle_missing(cx, &failure);
                    super::durability::handle_failed_download(cx, host, &failure);
                    self.failed_downloads.handle_report(cx, host, failure);
                }
                cx.send(host, ToHost::Directory(cx.fleet.directory()));
            }
            ToLeader::PartSaved { .. }
            | ToLeader::Copied { .. }
            | ToLeader::LacksResults(_)
            | ToLeader::Flush
            | ToLeader::Witnessed(_)
            | ToLeader::StoreChecked { .. } => {
                self.durability.handle_message(cx, host, message);
            }
            ToLeader::Ping | ToLeader::Reachable(_) => {}
            ToLeader::Report(..) | ToLeader::Ahead | ToLeader::Inventory(_) | ToLeader::Pieces(_) => {}
            ToLeader::TrialReadDone(attempt) => self.result_hashes.handle_trial_read_done(host, attempt),
            ToLeader::HashedAll(attempt) => peer.beat.hashed_result = attempt,
            ToLeader::HashedLater(attempt, audit) => self.result_hashes.handle_hashed_later(&cx.job, attempt, &audit),
            ToLeader::Hashed { attempt, audit, replays, sum } => {
                self.result_hashes.handle_hashed(cx, attempt, audit, replays, sum)
            }
        }
    }

    /// Whether a member that is heard has the job's state, and so could save it anew. A newcomer may be the very one
    /// that lacks a piece, and so may a member that has had to drop its state.
    pub fn has_state(cx: &Context) -> bool {
        cx.fleet.awake(cx.now).any(|(peer, roster)| {
            let mut members = cx.job.membership.host(peer.info().id).into_iter().flat_map(|crew| crew.workers());
            members.any(|worker| !cx.job.newcomers.contains(&worker) && !roster.stranded.contains(&worker.serial))
        })
    }

    /// Whether members have just been lost, so that the open step has fewer copies than it should. The hosts that have
    /// those may be dead too, and the job would then wait for a step that nobody was given. So the step is not agreed,
    /// and runs again once the lost members are removed.
    pub fn is_short_of_hosts(cx: &Context) -> bool {
        let (crews, copies) = (&cx.job.membership.hosts, cx.config.copies as usize);
        let heard = crews.iter().filter(|crew| cx.fleet.is_heard(cx.now, crew.host.id)).take(copies).count();
        cx.config.store.is_none() && heard < copies.min(crews.len())
    }

    /// Whether there is nothing that an operator could have to give up.
    pub fn has_all_it_needs(&self, cx: &Context) -> bool {
        let lacks_second_host = lone_disk::Wait::of(cx).is_some_and(|wait| wait.is_for_absent_hosts());
        let is_contested = self.result_hashes.is_contested(&cx.job);
        Self::has_state(cx) && !self.durability.lacks_witnesses() && !lacks_second_host && !is_contested
    }

    fn handle_report(&mut self, cx: &mut Context, host: HostId, report: Report) {
        let Some(negotiation) = &mut self.negotiation else { return };
        match report {
            Report::Progress(progress) => {
                let suspect = progress.suspect;
                negotiation.handle_progress(cx, &mut self.catalogue, &mut self.result_hashes, host, progress);
                if suspect || negotiation.is_contradictory() {
                    self.mismatch_check.hurry(cx.now);
                }
            }
            Report::Submissions(submissions) => {
                self.mismatch_check.handle_submissions(cx, &self.catalogue, host, submissions)
            }
            Report::Vote { digest } => negotiation.handle_vote(cx.now, host, digest),
            Report::Trouble(trouble) => self.retry_policy.handle(cx, host, trouble),
            Report::Overflow(tensor) => {
                self.mismatch_check.mismatch.get_or_insert_with(|| Mismatch::overflow(&cx.job, &tensor));
            }
        }
    }

    pub fn handle_tick(&mut self, cx: &mut Context) {
        self.census = self.take_census(cx);
        if let Some(negotiation) = &mut self.negotiation {
            negotiation.advance(cx, &self.catalogue);
            let is_blocked = self.census.waiting > 0 && !negotiation.is_sealed();
            self.mismatch_check.handle_tick(cx, is_blocked);
            self.blocked_since = is_blocked.then(|| self.blocked_since.unwrap_or(cx.now));
            if self.blocked_since.is_some_and(|since| cx.since(since) >= CANCEL_PLAN_AFTER) {
                negotiation.cancel_plan(cx);
            }
        }
        self.durability.handle_tick(cx, &mut self.snapshots);
        if self.result_hashes.withdraw_belief(cx) && self.is_saving_newest(cx) {
            self.snapshots.cancel(cx);
        }
        self.result_hashes.handle_tick(cx, &self.failed_downloads);
        let is_in_doubt = self.result_hashes.is_dispute_due(cx, true) || self.result_hashes.awaits_spare(cx);
        if !(is_in_doubt && self.is_saving_newest(cx)) {
            let hash = self.newest_result_hash(cx);
            self.snapshots.handle_tick(cx, hash, &mut self.result_hashes, self.durability.is_held_back);
        }
        if cx.job.commit.snapshot.is_none() {
            self.snapshots.found(cx);
        }
        if cx.since(self.last_chores) >= ms(50) {
            self.last_chores = cx.now;
            self.archive_copies.advance(cx);
            if !Self::has_state(cx) {
                self.result_hashes.announce(cx);
            }
            // Repairs usually wait for a commit, so that workers copy while they compute. A finished job takes no new
            // snapshot for that, unless members have begun another loop.
            let no_commit_soon = !cx.job.can_step()
                || cx.since(self.last_commit) > 2 * FailureDetector::lateness(cx)
                || lone_disk::Wait::of(cx).is_some();
            if !cx.job.membership.is_empty()
                && (!cx.job.finished || finish::has_member_in_a_loop(cx))
                && no_commit_soon
                && self.snapshots.needs_repair(cx, Protection::of(cx))
            {
                self.snapshots.order_from_members(cx);
            } else if self.durability.is_held_back {
                self.snapshots.order_repair(cx, Protection::of(cx));
            } else if !cx.job.can_step() && awaits_last_snapshot(cx) {
                self.snapshots.order_final(cx);
            } else if cx.fleet.awake(cx.now).any(|(_, roster)| !roster.flushing.is_empty()) {
                self.snapshots.order_from_spares(cx);
            }
            self.snapshots.repair_after_finish(cx);
            let members = cx.job.membership.len();
            let is_awaited = (members > 0 && self.census.resting == members) || awaits_last_snapshot(cx);
            let is_dispensable = is_awaited && self.durability.is_snapshot_dispensable(cx);
            self.last_snapshot.handle_tick(cx, is_awaited, is_dispensable);
            self.dismiss(cx);
        }
    }

    fn is_saving_newest(&self, cx: &Context) -> bool {
        self.snapshots.step() == Some(cx.job.agreed)
    }

    /// The members' hash of the newest step's result, from their reports or from the open attempt.
    fn newest_result_hash(&mut self, cx: &Context) -> Option<u64> {
        let agreed = match &self.negotiation {
            Some(Negotiation { finding: Some(Finding::Agreed(hash)), audit, .. }) => {
                self.result_hashes.sole_voter(cx, audit).is_none().then_some(*hash)
            }
            _ => None,
        };
        let known = self.result_hashes.known(cx).or(agreed);
        // A survivor that is believed may be lost while its snapshot is withheld, and the attempt that proved it ends then.
        let is_believed = self.result_hashes.is_unchecked(&cx.job) && !self.result_hashes.is_contested(&cx.job);
        let saved = self.snapshots.saved().filter(|it| is_believed && it.step == cx.job.agreed);
        known.or(saved.filter(|_| cx.job.veteran_count() == 0).map(|it| it.state_hash))
    }

    fn take_census(&self, cx: &Context) -> Census {
        let mut census = Census { is_broken: self.retry_policy.why_broken().is_some(), ..Census::default() };
        for crew in &cx.job.membership.hosts {
            census.resting += failure_detector::resting(cx, crew).count();
            let (Some(negotiation), Some(peer)) = (&self.negotiation, cx.fleet.get(crew.host.id)) else { continue };
            if cx.since(peer.heard) > ms(400) {
                continue;
            }
            if negotiation.has_closed(crew.host.id) {
                census.waiting += crew.members.len();
            } else if peer.beat.attempt == cx.job.attempt {
                census.waiting += crew.members.len().saturating_sub(peer.beat.busy.len());
            }
        }
        let long_ready =
            |since: Time| !cx.job.can_step() || cx.since(since.max(self.last_commit)) > FailureDetector::lateness(cx);
        census.relief = cx.fleet.awake(cx.now).any(|(peer, _)| peer.applied.is_some_and(long_ready));
        // No learner can become ready while only silent members have the newest steps.
        census.relief |= self.durability.unreachable_for(cx) > FailureDetector::lateness(cx);
        // Nobody else would notice that the members are gone, and the snapshot would be ordered from them.
        census.has_ended_spare = awaits_last_snapshot(cx);
        census.relief |= census.has_ended_spare;
        // A snapshot waits for every member's hash, and no step is running that would remove a silent one. That may
        // also be so while commits wait for a snapshot, since the other members may be waiting for those commits.
        let awaits_snapshot = self.durability.is_held_back || (!cx.job.can_step() && self.snapshots.is_awaited());
        census.relief |= awaits_snapshot && Self::has_state(cx);
        census
    }

    /// Lets hosts go once the job can do without their copies, and no learner is fetching.
    fn dismiss(&mut self, cx: &mut Context) {
        let departing: Vec<_> = cx.fleet.iter().filter_map(|peer| Some((peer.info().id, peer.goodbye?))).collect();
        // On one machine the ledger goes with the host, and must first have what its replays found.
        if departing.is_empty() || self.replays.has_news(cx) || self.durability.last_sources.is_handover_interrupted(cx)
        {
            return;
        }
        let protection = Protection::of(cx);
        let idle = cx.job.finished || cx.job.membership.is_empty();
        // A learner that lacks what none of these hosts has gains nothing by their staying.
        let is_in_vain = self.failed_downloads.shows_loss(cx);
        let is_fetching = |peer: &Peer| peer.beat.lease.is_some() && !is_in_vain;
        let fetching = cx.fleet.awake(cx.now).any(|(peer, roster)| is_fetching(peer) || roster.is_resuming);
        let spare =
            protection.stored || if idle { !fetching } else { protection.copies > 0 && !protection.lacks_copies };
        let is_uncommitted = !cx.job.pending.is_empty() || cx.committed.state() != cx.job.commit.state();
        // A finished job's hosts have left, and no other host can commit a record in their place.
        let is_committing = is_uncommitted && !(cx.job.finished && self.durability.missing_witnesses().is_some());
        let is_committing =
            is_committing || finish::is_finished_without_members(cx) || finish::is_closed_by_a_worker(cx);
        // On one machine the leader exits with the host.
        let is_committing = is_committing || self.durability.is_snapshot_named_once();
        let is_committing = is_committing || finish::unsaved_initial_result(cx).is_some();
        let is_committing = is_committing || finish::is_deserted_without_members(cx);
        let is_committing = is_committing || cx.job.unsaved_end(&cx.committed).is_some();
        let is_committing = is_committing || self.changed_state.is_unsaved(cx);
        let is_committing = is_committing || is_handover_due(cx);
        let writers = self.durability.writers();
        // A learner also finds nothing if it has not yet been told of a host that is no member.
        let can_learn = depends_on_disks(cx) && !(is_in_vain && lacks_a_piece(cx));
        let hosts = departing.iter().map(|(host, _)| *host).filter(|_| can_learn);
        let learners_sources = self.durability.last_sources.keep_for_learners(cx, hosts);
        for (host, since) in departing {
            if learners_sources.contains(&host) || self.durability.is_copied_from(cx, host) {
                continue;
            }
            let saving = self.snapshots.involves(host) || writers.contains(&host) || (idle && is_committing);
            let saving = saving || self.durability.reserve_copies.is_under_way();
            // After a crash, a starting leader would wait for a witness that has left.
            let sets = || cx.job.commit.quorums.all().chain(cx.committed.quorums.all());
            let is_witness = !idle && cx.config.store.is_none() && sets().any(|set| set.contains(&host.disk));
            let done = spare && !saving && !is_witness && cx.job.membership.host(host).is_none();
            // Heartbeats must have had the time to tell of learners that the last entry set fetching.
            let has_lingered = cx.since(self.durability.last_sources.lingers_since(since)) > LINGER;
            if (done && (cx.config.embedded || cx.since(since) > ms(150))) || has_lingered {
                cx.send(host, ToHost::Dismissed);
            }
        }
    }

    /// The next entry, if one is due. Anything that costs a look at every host is left for ticks.
    pub fn decide(&mut self, cx: &mut Context, tick: bool) -> Option<Body> {
        // Before any removal, since a lone member's hash counts only while it is one.
        if self.result_hashes.is_dispute_due(cx, tick) {
            return Some(Body::Retry { cause: Cause::Dispute, proposal: None });
        }
        let is_in_question = self.result_hashes.is_in_question(cx);
        self.withhold_snapshot(cx, is_in_question);
        if let Some(contest) = self.result_hashes.unrecorded_contest(&cx.job) {
            return Some(Body::Contest(contest.into()));
        }
        if is_in_question {
            self.durability.forget_result_hash();
        } else if let Some(hash) = self.result_hashes.decide(cx, self.is_saving_newest(cx)) {
            self.durability.save_result_hash(hash);
        }
        if let Some(hash) = finish::unsaved_initial_result(cx) {
            self.durability.save_result_hash(hash);
        }
        if let Some(body) = self.durability.decide(cx, &self.snapshots) {
            return Some(body);
        }
        if let Some(forecast) = decisions::due_forecast(cx, self) {
            return Some(Body::Forecast(forecast));
        }
        // Almost any entry may begin an epoch, and only a committed record can reserve its number.
        if cx.job.next_epoch >= cx.committed.epoch_limit {
            return None;
        }
        if let Some(body) = self.changed_state.decide(cx, tick) {
            return Some(body);
        }
        if is_in_question {
            self.snapshots.finding = None;
        } else if let Some(body) = self.conclude_attempt(cx) {
            return Some(body);
        }
        if !tick {
            return None;
        }
        if self.result_hashes.is_replay_due(cx) {
            return Some(Body::Retry { cause: self.result_hashes.cause_of_replay(), proposal: None });
        }
        if let Some(reserve) = cx.fleet.awake(cx.now).find_map(|(_, it)| it.reserve.as_ref()?.if_news_to(&cx.job)) {
            return Some(Body::Reserve(reserve));
        }
        if let Some(body) = self.durability.reserve_copies.due_entry(cx) {
            return Some(body);
        }
        if let Some(body) = self.replays.decide(cx) {
            return Some(body);
        }
        if finish::is_closed_by_a_worker(cx) {
            return Some(Body::Closed);
        }
        if let Some(proposal) = self.detector.losses(cx, self.census) {
            early_leavers::keep_offer(cx, &proposal);
            return Some(Body::Propose(proposal));
        }
        let body = self.retry_policy.decide(cx, &mut self.detector).or_else(|| self.wind_down(cx));
        let body = body.filter(|body| !(is_in_question && matches!(body, Body::Finish)));
        let body = body.or_else(|| {
            let is_hash_known = self.census.resting > 0 && self.newest_result_hash(cx).is_some();
            self.early_leavers.decide(cx, self.census, &mut self.snapshots, is_hash_known)
        });
        let saving =
            self.negotiation.as_ref().is_some_and(|it| it.is_sealed() || self.retry_policy.why_broken().is_some());
        let is_data_lost = !cx.job.can_step() && self.failed_downloads.shows_loss(cx);
        let mut proposal = || {
            let proposal = self.admission.between_commits(cx, &self.detector, is_data_lost);
            proposal.or_else(|| self.admission.release(cx, saving))
        };
        body.or_else(|| proposal().map(Body::Propose)).or_else(|| self.snapshots.due_entry(cx))
    }

    /// A snapshot that a sole survivor's hash has proved is not committed while that hash is in question, or once it is outvoted.
    fn withhold_snapshot(&mut self, cx: &Context, is_in_question: bool) {
        let saved = self.snapshots.saved().filter(|it| it.step == cx.job.agreed).map(|it| it.state_hash);
        let saved = saved.filter(|_| self.result_hashes.has_believed(&cx.job));
        self.snapshots.is_withheld =
            saved.is_some_and(|saved| is_in_question || self.result_hashes.known(cx).is_some_and(|it| it != saved));
        self.snapshots.is_contested = self.result_hashes.is_contested(&cx.job);
    }

    fn conclude_attempt(&mut self, cx: &mut Context) -> Option<Body> {
        if let Some(mismatch) = self.mismatch_check.mismatch.take() {
            return Some(self.pronounce(cx, mismatch));
        }
        if let Some(body) = self.snapshots.finding.take().and_then(|finding| heal_after_snapshot(cx, &finding)) {
            return Some(body);
        }
        let negotiation = self.negotiation.as_mut()?;
        // Members that have returned since the attempt was judged may have outvoted its only veteran.
        if self.result_hashes.has_believed(&cx.job) && negotiation.finding.is_some() {
            negotiation.finding = Some(self.result_hashes.judge(cx, &negotiation.audit));
        }
        let retry = |cause| Some(Body::Retry { cause, proposal: None });
        match &negotiation.finding {
            Some(Finding::Disputed) => return retry(Cause::Audit),
            // The result's hash may have become known while the attempt waited for that.
            Some(finding @ (Finding::Agreed(_) | Finding::Drifted(_)))
                if cx.job.veteran_count() < 2 && self.result_hashes.judge(cx, &negotiation.audit) != *finding =>
            {
                return retry(Cause::Audit);
            }
            Some(Finding::Agreed(_) | Finding::Drifted(_))
                if self.result_hashes.poll_unconfirmed(cx, &negotiation.audit) =>
            {
                return None;
            }
            Some(Finding::Drifted(workers))
                if cx.job.dispute.is_open()
                    && let Some(hash) = negotiation.audit.confirmed_without(workers) =>
            {
                self.result_hashes.handle_settled(&cx.job, hash);
                return Some(Body::Retry { cause: Cause::Settlement, proposal: Some(heal(cx, workers)) });
            }
            Some(Finding::Drifted(workers)) => return Some(Body::Propose(heal(cx, workers))),
            // No worker gets the error before the ledger has the reason for it. A change before the first step is one
            // that every later worker makes too.
            Some(Finding::Changed(_)) if cx.job.agreed > Step(0) && !cx.job.has_changed_state() => {
                return Some(Body::StateChanged);
            }
            Some(Finding::Changed(workers)) => return Some(Body::Propose(refuse_changes(cx, workers))),
            Some(Finding::Tied(hashes)) => return Some(Body::Propose(reload_all(cx, hashes))),
            _ if !negotiation.is_voted() || self.result_hashes.awaits_spare(cx) => return None,
            _ if changed_state::is_blocking(cx) => return None,
            _ => {}
        }
        let Some(step) = negotiation.step(cx) else {
            if self.culprits.handle_different_results() {
                let mismatch = Mismatch::different_results(&cx.job, &negotiation.votes());
                return Some(self.pronounce(cx, mismatch));
            }
            return retry(Cause::Trouble("hosts hold different results".into()));
        };
        self.snapshots.state_bytes = negotiation.audit.state_bytes();
        cx.room.handle_state_size(self.snapshots.state_bytes);
        if self.snapshots.needs_remaining_room(cx) {
            self.snapshots.order_for_room(cx);
            return None;
        }
        if !self.durability.may_agree(cx, &step) || Self::is_short_of_hosts(cx) {
            return None;
        }
        let protection = *self.protection.insert(Protection::of(cx));
        // An agreed step would settle the hash of a sole survivor, although a member with another may yet return.
        let is_unchecked = self.result_hashes.is_unchecked(&cx.job);
        if (step.finishes.commit || is_unchecked) && !protection.allows_commit(cx) {
            self.snapshots.order_repair(cx, protection);
            return None;
        }
        // When all leave together they stay members, to save the last snapshot.
        let ending = negotiation.leaving.len() == cx.job.assignment.by_rank.len();
        let mut proposal = Proposal { changes: cx.job.epoch(), ..Proposal::default() };
        if !ending && !negotiation.leaving.is_empty() {
            proposal.because(format!("{} left as announced", negotiation.leaving.len()));
            proposal.leave = std::mem::take(&mut negotiation.leaving);
        }
        self.detector.forgive_lateness(cx);
        self.detector.add_dead(cx, &mut proposal);
        if !ending {
            self.detector.add_stragglers(cx, &mut proposal);
        }
        let proposal = self.admission.at_commit(cx, &self.detector, proposal, ending);
        Some(Body::Agree { step, proposal, listeners: admission::listeners(cx), typical_ms: self.typical_ms(cx) })
    }

    fn typical_ms(&self, cx: &Context) -> u32 {
        let took =
            |step: &StepTimes| (step.compute_ms + step.straggle_ms + step.exchange_ms + step.ledger_ms).ceil() as u32;
        let mut recent: Vec<u32> = self.steps.iter().rev().take(TYPICAL_OF.1).map(took).collect();
        recent.sort_unstable();
        if recent.len() < TYPICAL_OF.0 { cx.job.typical_ms } else { recent[recent.len() / 2].max(1) }
    }

    fn pronounce(&mut self, cx: &Context, mismatch: Mismatch) -> Body {
        let Consequences { mismatch, remove, suspect_hosts } =
            self.culprits.handle_mismatch(cx.now, &cx.job, mismatch, self.detector.ready_learners(cx));
        // From its third strike on, a host waits ever longer before its workers are admitted.
        suspect_hosts.into_iter().for_each(|host| self.detector.strike(cx.now, failure_detector::whole(host)));
        let mut proposal = Proposal { changes: cx.job.epoch(), ..Proposal::default() };
        for worker in remove {
            proposal.leave.insert(worker);
            proposal.because(format!("{} was wrong twice running", cx.job.membership.whereabouts(worker)));
            self.detector.keep_out(cx.now, worker);
        }
        Body::Retry { cause: Cause::Mismatch(Box::new(mismatch)), proposal: (!proposal.is_empty()).then_some(proposal) }
    }

    /// When every member rests: the last snapshot, then the end of the job or their removal.
    fn wind_down(&mut self, cx: &mut Context) -> Option<Body> {
        if finish::is_finished_without_members(cx) {
            return Some(Body::Finish);
        }
        if finish::is_deserted_without_members(cx) {
            return Some(Body::Deserted);
        }
        let members = cx.job.membership.len();
        if members == 0 || self.census.resting < members {
            return None;
        }
        let rests: Vec<_> =
            cx.job.membership.hosts.iter().flat_map(|crew| failure_detector::resting(cx, crew)).collect();
        if rests.len() < members || rests.iter().any(|(_, rest)| *rest == Rest::Aside) {
            return None;
        }
        if cx.committed.step < cx.job.agreed {
            return None;
        }
        let saved = cx.committed.snapshot.as_ref().is_some_and(|snapshot| snapshot.step == cx.job.agreed);
        if (!saved || Snapshots::lacks_newest(cx)) && !self.last_snapshot.is_waived() {
            // Members that have all left their loops can prove no later try either, and each would write the whole state.
            let is_hopeless = self.snapshots.was_unprovable
                && self.newest_result_hash(cx).is_none()
                && rests.iter().all(|(_, rest)| *rest == Rest::Left);
            if !is_hopeless {
                self.snapshots.order_final(cx);
                // The log has every step, so workers whose machines are about to go don't stay for a snapshot that fails.
                let has_notice = cx.fleet.awake(cx.now).any(|(_, roster)| !roster.going.is_empty());
                if !(has_notice && self.snapshots.is_failing(cx)) {
                    return None;
                }
            }
        }
        if !cx.job.finished && finish::is_finished_by(&cx.job, rests.iter().map(|(_, rest)| *rest)) {
            // Without a last snapshot, nothing else has asked for a second hash of the result.
            return (!self.result_hashes.poll_unconfirmed_reports(cx)).then_some(Body::Finish);
        }
        if finish::is_deserted_by(cx, rests.iter().map(|(_, rest)| *rest)) {
            return Some(Body::Deserted);
        }
        let leave = rests.iter().map(|(worker, _)| *worker).collect();
        let proposal =
            Proposal { changes: cx.job.epoch(), leave, reason: "the last members left".into(), ..Proposal::default() };
        (!cx.job.finished || self.census.relief).then_some(Body::Propose(proposal))
    }

    /// Our entry is in the ledger and in the record.
    pub fn enact(&mut self, cx: &mut Context, entry: Entry) {
        if cx.job.veteran_count() == 0 {
            self.result_hashes.announce(cx);
        }
        if let Some(proposal) = entry.body.proposal() {
            let (epoch, members) = (cx.job.epoch(), cx.job.membership.len());
            cx.note(format!(
                "epoch {epoch} has {members} members from step {}: {}",
                cx.job.agreed.next(),
                proposal.reason
            ));
            let hosts =
                proposal.leave.iter().map(|worker| worker.host).chain(proposal.join.iter().map(|crew| crew.host.id));
            for host in hosts {
                cx.fleet.get_mut(host).into_iter().for_each(|peer| peer.crew_changed(epoch));
            }
        }
        match &entry.body {
            Body::Agree { step, proposal, .. } => {
                if let Some(negotiation) = &mut self.negotiation {
                    self.planner.learn(cx, &mut self.catalogue, std::mem::take(&mut negotiation.observation));
                }
                self.time_step(cx, step);
                self.culprits.handle_commit();
                // Those who leave are still listed only if all do.
                let do_all_leave = self.negotiation.as_ref().is_some_and(|it| !it.leaving.is_empty());
                if do_all_leave || cx.job.is_over() {
                    self.snapshots.order_last(cx);
                } else {
                    self.snapshots.consider(cx, self.protection.filter(|_| proposal.is_none()));
                }
            }
            Body::Commit(update) if update.snapshot.is_some() => self.snapshots.handle_recorded(cx),
            // The host, which shares this process and its log, reports it.
            Body::Retry { cause: Cause::Mismatch(_), .. } if cx.config.embedded => {}
            Body::Retry { cause, .. } => cx.note(format!("step {} runs again: {cause}", cx.job.agreed.next())),
            Body::Finish => cx.note(format!("finished at step {}", cx.job.agreed)),
            Body::Closed => {}
            Body::StateChanged | Body::ProgramWrong => cx.note(format!("warning: {}", changed_state::cause(cx))),
            Body::Deserted => cx.note(format!("the members have left their loops after step {}", cx.job.agreed)),
            Body::ReplayLimit(Some(limit)) => {
                cx.note(format!("warning: waiting for {}", replays::describe(*limit, cx)))
            }
            Body::Forecast(forecast) => decisions::handle_forecast_recorded(cx, forecast),
            Body::Reserve(reserve) if reserve.is_on_several_disks() => {
                cx.note(format!(
                    "several hosts have a snapshot of step {}, from which `instep recover` can go on",
                    reserve.snapshot.step
                ));
                self.snapshots.handle_reserved(cx);
            }
            Body::Reserve(reserve) => {
                cx.note(format!(
                    "the only host has saved a snapshot of step {}, from which `instep recover` can go on if its workers die",
                    reserve.snapshot.step
                ));
                self.snapshots.handle_reserved(cx);
            }
            Body::LaterPieces(_) | Body::FailedReplay(..) | Body::SnapshotBegun(..) | Body::Contest(_) => {}
            Body::Term { .. } | Body::Propose(_) | Body::Commit(_) | Body::ReplayLimit(None) => {}
        }
        // The workers that a snapshot was ordered from are about to drop their states.
        let must_replay = cx.job.must_replay();
        if !std::mem::replace(&mut self.must_replay, must_replay) && must_replay && self.is_saving_newest(cx) {
            self.snapshots.cancel(cx);
        }
        if cx.job.attempt == cx.job.head {
            self.durability.segments.forget_after(cx.job.agreed);
            self.catalogue.next_attempt();
            self.detector.next_attempt(cx.now);
            self.retry_policy.next_attempt(cx, &mut self.detector);
            (self.mismatch_check, self.census) = Default::default();
            self.blocked_since = None;
            let is_first_attempt = matches!(entry.body, Body::Agree { .. });
            let plan = self.publish_plan(cx);
            self.negotiation = cx.job.can_step().then(|| Negotiation::new(cx, plan, is_first_attempt));
        }
        let body = entry.body.clone();
        cx.send_to_all(ToHost::Entry(entry));
        match body {
            Body::Agree { step, .. } => self.durability.handle_agreed(cx, &step),
            Body::Commit(_) => self.durability.handle_recorded(cx),
            Body::Propose(_) | Body::Retry { cause: Cause::Settlement, .. } => self.snapshots.order_from_successors(cx),
            _ => {}
        }
    }

    /// Tells the hosts of the open attempt which plan it follows, if any. They hear that before the entry that opens it.
    fn publish_plan(&mut self, cx: &mut Context) -> Option<Arc<Plan>> {
        let plan = self.planner.plan().filter(|_| cx.job.can_step())?.clone();
        let is_known = self.published.replace((plan.id, cx.job.epoch())) == Some((plan.id, cx.job.epoch()));
        let (attempt, id) = (cx.job.attempt, plan.id);
        cx.send_to_members(ToHost::Plan { attempt, id, plan: (!is_known).then(|| plan.clone()) });
        Some(plan)
    }

    fn time_step(&mut self, cx: &mut Context, step: &AgreedStep) {
        let before = std::mem::replace(&mut self.last_commit, cx.now);
        let planned = self.negotiation.as_ref().is_some_and(Negotiation::is_planned);
        let Some(Negotiation { trace, samples, membership, .. }) = &mut self.negotiation else { return };
        let times = Trace { step: step.step, began: before, committed: cx.now, ..std::mem::take(trace) };
        let (Some(&(_, first)), Some(&(straggler, last)), Some(&(_, voted))) =
            (times.closed.first(), times.closed.last(), times.voted.last())
        else {
            return;
        };
        let between = |from: Time, to: Time| to.saturating_sub(from).as_secs_f64() * 1e3;
        self.steps.push_back(StepTimes {
            step: step.step,
            samples: *samples,
            members: membership.len() as u32,
            able: cx.able().max(membership.len() as u32),
            rounds: step.rounds.len() as u32,
            planned,
            at_ms: between(Time::ZERO, cx.now),
            void_ms: between(before, times.opened),
            compute_ms: between(times.opened, first),
            straggle_ms: between(first, last),
            exchange_ms: between(last, voted),
            ledger_ms: between(voted, cx.now),
            straggler: cx.fleet.name(straggler),
        });
        self.steps.drain(..self.steps.len().saturating_sub(RECENT_STEPS));
        let trace = Arc::new(times);
        // On one machine, no host outlives the leader.
        if !cx.config.embedded {
            let keepers = membership.hosts.iter().take(trace::COPIES).map(|crew| crew.host.id);
            cx.out.push_back(super::Action::Send(keepers.collect(), ToHost::Trace(trace.clone())));
        }
        self.traces.push(trace, membership.clone());
    }
}

fn reload_all(cx: &mut Context, hashes: &[(WorkerId, u64)]) -> Proposal {
    let step = cx.job.agreed;
    let mut proposal = Proposal { changes: cx.job.epoch(), ..Proposal::default() };
    for &(worker, hash) in hashes {
        let place = cx.job.membership.whereabouts(worker);
        proposal.because(format!("a replay must show whether the state of {worker} ({place}) has drifted"));
        proposal.leave.insert(worker);
        cx.send(worker.host, ToHost::Tied { serial: worker.serial, step, hash });
    }
    proposal
}

/// Whether a worker has reached the end of its loop outside the membership, and stays for a snapshot of its state.
pub(super) fn awaits_last_snapshot(cx: &Context) -> bool {
    cx.fleet.awake(cx.now).any(|(_, roster)| {
        let has_ended = |serial| roster.resting.contains(&(serial, Rest::Ended));
        roster.flushing.iter().any(|&(serial, step)| step == cx.job.agreed && has_ended(serial))
    })
}

/// A snapshot also compares workers outside the membership. They load the state again, and no epoch removes them.
fn heal_after_snapshot(cx: &mut Context, finding: &Finding) -> Option<Body> {
    let mut proposal = match finding {
        Finding::Drifted(workers) | Finding::Changed(workers) => heal(cx, workers),
        Finding::Tied(hashes) => reload_all(cx, hashes),
        Finding::Disputed => {
            return cx.job.can_step().then_some(Body::Retry { cause: Cause::Audit, proposal: None });
        }
        Finding::Agreed(_) => return None,
    };
    proposal.leave.retain(|worker| cx.job.membership.contains(*worker));
    early_leavers::keep_offer(cx, &proposal);
    (!proposal.is_empty()).then_some(Body::Propose(proposal))
}

fn refuse_changes(cx: &mut Context, culprits: &[WorkerId]) -> Proposal {
    let mut proposal = Proposal { changes: cx.job.epoch(), ..Proposal::default() };
    for &worker in culprits {
        proposal.leave.insert(worker);
        proposal.because(format!("{} has changed the state outside `apply`", cx.job.membership.whereabouts(worker)));
        cx.send(worker.host, ToHost::StateChanged(vec![worker.serial]));
    }
    proposal
}

fn heal(cx: &mut Context, drifted: &[WorkerId]) -> Proposal {
    let mut proposal = Proposal { changes: cx.job.epoch(), ..Proposal::default() };
    for &worker in drifted {
        proposal.leave.insert(worker);
        proposal.because(format!("the state of {worker} ({}) has drifted", cx.job.membership.whereabouts(worker)));
        cx.send(worker.host, ToHost::Heal(vec![worker.serial]));
    }
    proposal
}

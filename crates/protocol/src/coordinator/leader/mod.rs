//! The leader. It owns the parts, hands each the events that concern it, and writes their decisions to the ledger.

mod decide;
mod enact;

use std::time::Duration;

use super::Context;
use super::durability::replication::lone_disk;
use super::durability::{Durability, Protection, Snapshots, retention};
use super::ending::dismissal::Dismissal;
use super::ending::early_leavers::EarlyLeavers;
use super::ending::finish;
use super::ending::last_snapshot::LastSnapshot;
use super::integrity::archive_copies::ArchiveCopies;
use super::integrity::changed_state::ChangedState;
use super::integrity::lone_member::LoneMember;
use super::integrity::newest_hash::newest_hash;
use super::integrity::replays::Replays;
use super::integrity::result_hash::ResultHashes;
use super::membership::admission::Admission;
use super::membership::failure_detector::FailureDetector;
use super::membership::joining::Joining;
use super::membership::thin_lines::{Exchange, ThinLines};
use super::operator::decisions;
use super::operator::view::LeaderView;
use super::shared::lateness::lateness;
use super::shared::limits::EXCUSE_WITHOUT_A_VOTE;
use super::shared::members;
use super::shared::members::Census;
use super::shared::members::awaits_last_snapshot;
use super::shared::moving::FailedDownloads;
use super::shared::start::Start;
use super::shared::store_calls::Answered;
use super::step::culprits::Culprits;
use super::step::evaluations::Evaluations;
use super::step::mismatch_check::MismatchCheck;
use super::step::negotiation::Negotiation;
use super::step::non_finite::NonFiniteSteps;
use super::step::planner::Planner;
use super::step::retry_policy::RetryPolicy;
use super::step::shares::Shares;
use super::step::timing::Timing;
use crate::catalogue::Catalogue;
use crate::clock::ms;
use crate::electorate::Electorate;
use crate::message::{Report, ToHost, ToLeader};
use crate::status::printable;
use crate::{HostId, Time};

/// Under a plan hosts report nothing, so it is cancelled when a step is held up, for `status` to say by what.
const CANCEL_PLAN_AFTER: Duration = ms(450);

#[derive(Clone, Debug)]
pub struct Leader {
    pub catalogue: Catalogue,
    /// `None` while no attempt can run.
    pub negotiation: Option<Negotiation>,
    planner: Planner,
    /// Since when some member has been waiting for a round or for the others.
    blocked_since: Option<Time>,
    mismatch_check: MismatchCheck,
    pub result_hashes: ResultHashes,
    changed_state: ChangedState,
    /// What [`crate::job_state::JobState::must_replay`] said after the last entry.
    must_replay: bool,
    pub replays: Replays,
    lone_member: LoneMember,
    pub detector: FailureDetector,
    thin_lines: ThinLines,
    pub retry_policy: RetryPolicy,
    pub admission: Admission,
    joining: Joining,
    pub snapshots: Snapshots,
    last_snapshot: LastSnapshot,
    early_leavers: EarlyLeavers,
    pub failed_downloads: FailedDownloads,
    pub durability: Durability,
    /// As of the last step that was agreed. Finding it out walks the whole log.
    protection: Option<Protection>,
    census: Census,
    pub culprits: Culprits,
    non_finite: NonFiniteSteps,
    evaluations: Evaluations,
    pub timing: Timing,
    shares: Shares,
    last_chores: Time,
    archive_copies: ArchiveCopies,
}

impl Leader {
    /// `began` is when this coordinator claimed the office.
    pub fn new(cx: &Context, start: &Start, began: Time) -> Self {
        Self {
            catalogue: Catalogue::default(),
            negotiation: cx.job.can_step().then(|| Negotiation::new(cx, None, false)),
            planner: Planner::default(),
            blocked_since: None,
            mismatch_check: MismatchCheck::default(),
            detector: FailureDetector::new(began, cx.now),
            thin_lines: ThinLines::default(),
            result_hashes: ResultHashes::new(cx),
            changed_state: ChangedState::default(),
            must_replay: cx.job.must_replay(),
            replays: Replays::default(),
            lone_member: LoneMember::default(),
            retry_policy: RetryPolicy::default(),
            admission: Admission::default(),
            joining: Joining::default(),
            failed_downloads: FailedDownloads::default(),
            snapshots: Snapshots::new(cx),
            last_snapshot: LastSnapshot::default(),
            early_leavers: EarlyLeavers::default(),
            durability: Durability::new(cx, start),
            protection: None,
            census: Census::default(),
            culprits: Culprits::default(),
            non_finite: NonFiniteSteps::default(),
            evaluations: Evaluations::default(),
            timing: Timing::new(cx.now),
            shares: Shares::default(),
            last_chores: Time::ZERO,
            archive_copies: ArchiveCopies::default(),
        }
    }

    pub fn view(&self) -> LeaderView<'_> {
        LeaderView {
            negotiation: self.negotiation.as_ref(),
            catalogue: &self.catalogue,
            result_hashes: &self.result_hashes,
            replays: &self.replays,
            detector: &self.detector,
            retry_policy: &self.retry_policy,
            snapshots: &self.snapshots,
            failed_downloads: &self.failed_downloads,
            durability: &self.durability,
            culprits: &self.culprits,
            timing: &self.timing,
            thin_lines: &self.thin_lines,
        }
    }

    /// Messages on the host's old link may have been lost, in either direction.
    pub fn handle_reconnected(&mut self, cx: &mut Context, host: HostId) {
        self.planner.handle_reconnected();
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
        self.detector.handle_heard(cx, host, silence);
        let Some(peer) = cx.fleet.get_mut(host) else { return };
        match message {
            ToLeader::Heartbeat(mut beat) => {
                if let Some(digests) = beat.archive_digests.take() {
                    self.archive_copies.handle_digests(host, digests);
                }
                let (ages, damaged) = (beat.ages.take(), std::mem::take(&mut beat.damaged));
                self.detector.handle_beat(cx.now, &cx.job.membership, host, &peer.beat, &beat);
                peer.take_heartbeat(cx.now, *beat, cx.committed.step);
                if let Some(ages) = ages {
                    cx.ages.merge(ages);
                    cx.follow_ages();
                }
                self.durability.handle_earlier_damage(cx, &damaged);
                self.durability.discard_abandoned(cx, host, &self.snapshots);
            }
            ToLeader::Scalars(reports) => self.timing.scalars.handle_reports(&reports),
            ToLeader::Traces(copies) => self.timing.handle_traces(cx, copies),
            ToLeader::Roster(roster) => {
                self.detector.handle_woken(cx.now, host, &peer.wake_candidates(&roster));
                self.replays.handle_roster(host, &roster);
                let fails_replays =
                    peer.roster.as_ref().is_some_and(|it| it.repeated_failures < roster.repeated_failures);
                let changed_after = roster.changed_state_after;
                let is_program_wrong = roster.wrong_program_after == changed_after;
                let before = peer.roster.as_ref().map(|it| it.join_requests).unwrap_or_default();
                let requests = roster.join_requests;
                let is_new = |why: &String| peer.roster.as_ref().is_none_or(|it| it.refusal.as_ref() != Some(why));
                let refusal = roster.refusal.clone().filter(is_new);
                peer.take_roster(cx.now, *roster);
                // An embedded coordinator shares the host's log.
                if let Some(why) = refusal.filter(|why| cx.remember_refusal(host, why) && !cx.config.embedded) {
                    cx.note(format!("a worker on {} could not join: {}", cx.fleet.name(host), printable(&why)));
                }
                if fails_replays {
                    self.lone_member.handle_failed_replays(cx, host);
                }
                self.joining.handle_requests(cx, host, before, requests);
                if let Some(attempt) = changed_after {
                    self.changed_state.handle_report(cx, host, attempt, is_program_wrong);
                }
            }
            ToLeader::ArchivedHashes(hashes) => self.archive_copies.handle_hashes(host, hashes),
            ToLeader::Evaluate(serial, request) => {
                self.evaluations.handle_request(cx, &mut self.result_hashes, crate::WorkerId { host, serial }, request)
            }
            ToLeader::LineTested(result) => self.thin_lines.handle_tested(host, result),
            ToLeader::Frozen(id, copied) => self.joining.handle_frozen(cx, host, id, copied),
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
            | ToLeader::LostCopies(_)
            | ToLeader::Flush
            | ToLeader::Witnessed(_)
            | ToLeader::StoreChecked { .. } => {
                self.durability.handle_message(cx, host, message);
            }
            ToLeader::Ping | ToLeader::Reachable(_) | ToLeader::LeaderExited(_) | ToLeader::Delegation(_) => {}
            ToLeader::Report(..) | ToLeader::Ahead | ToLeader::Inventory(_) => {}
            ToLeader::Pieces(_) | ToLeader::Records(_) => {}
            ToLeader::TrialReadDone(attempt) => self.result_hashes.handle_trial_read_done(host, attempt),
            ToLeader::HashedAll(attempt) => peer.handle_hashed_result(attempt),
            ToLeader::HashedLater(attempt, audit) => self.result_hashes.handle_hashed_later(&cx.job, attempt, &audit),
            ToLeader::Hashed { attempt, audit, replays, sum } => {
                self.result_hashes.handle_hashed(cx, attempt, audit, replays, sum);
                self.result_hashes.answer_flushes(cx, false);
            }
            ToLeader::Confirm(attempt, serial, hashes) => {
                self.result_hashes.handle_flush(cx, attempt, crate::WorkerId { host, serial }, hashes)
            }
        }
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
            Report::Vote { digest, gradients, has_non_finite } => {
                negotiation.handle_vote(cx.now, host, digest, gradients, has_non_finite)
            }
            Report::Trouble(trouble) => self.retry_policy.handle(cx, host, trouble),
            Report::Links(report) => self.retry_policy.handle_links(cx, host, report),
            Report::Overflow(tensor) => self.mismatch_check.handle_overflow(cx, &tensor),
        }
    }

    fn exchange(&self, cx: &Context) -> Option<Exchange> {
        let negotiation = self.negotiation.as_ref().filter(|it| !it.is_voted() && !self.retry_policy.is_broken())?;
        let do_all_wait = self.census.waiting == cx.job.membership.len();
        do_all_wait.then(|| Exchange { opened: negotiation.opened(), bytes: negotiation.bytes() })
    }

    pub fn handle_tick(&mut self, cx: &mut Context) {
        self.evaluations.handle_tick(cx, &mut self.result_hashes);
        self.census = self.take_census(cx);
        self.thin_lines.handle_tick(cx, self.exchange(cx));
        if let Some(negotiation) = &mut self.negotiation {
            negotiation.advance(cx, &self.catalogue);
            let is_blocked = self.census.waiting > 0 && !negotiation.is_sealed();
            self.mismatch_check.handle_tick(cx, is_blocked);
            self.blocked_since = is_blocked.then(|| self.blocked_since.unwrap_or(cx.now));
            if self.blocked_since.is_some_and(|since| cx.since(since) >= CANCEL_PLAN_AFTER + cx.fleet.slack()) {
                negotiation.cancel_plan(cx);
            }
        }
        self.joining.handle_tick(cx);
        let has_room = self.durability.reserve_for_frozen_states(cx, self.joining.bytes_per_donor(cx));
        if self.snapshots.awaited_for_keeping(cx).is_some() && cx.job.stands_at_kept_step() {
            self.joining.freeze_if_wanted(cx, has_room);
        }
        self.durability.handle_tick(cx, &mut self.snapshots);
        if self.result_hashes.withdraw_belief(cx) && self.is_saving_newest(cx) {
            self.snapshots.cancel(cx);
        }
        self.result_hashes.handle_tick(cx, &self.failed_downloads);
        self.result_hashes.answer_flushes(cx, true);
        let is_in_doubt = self.result_hashes.is_dispute_due(cx, true) || self.result_hashes.awaits_spare(cx);
        if !(is_in_doubt && self.is_saving_newest(cx)) {
            let hash = self.newest_result_hash(cx);
            let is_awaited = self.durability.awaits_snapshot(cx);
            self.snapshots.handle_tick(cx, hash, &mut self.result_hashes, is_awaited);
        }
        if cx.job.commit.snapshot.is_none() {
            self.snapshots.found(cx);
        }
        if cx.since(self.last_chores) >= ms(50) {
            self.last_chores = cx.now;
            decisions::watch_move(cx, &self.view());
            self.archive_copies.advance(cx);
            // No commit record has the hash of an unlogged step, and a newcomer may have to be compared with it.
            if !members::has_state(cx) || (cx.job.has_unlogged_steps() && !cx.job.newcomers.is_empty()) {
                self.result_hashes.announce(cx);
            }
            // Repairs usually wait for a commit, so that workers copy while they compute. A finished job takes no new
            // snapshot for that, unless members have begun another loop.
            let no_commit_soon = !cx.job.can_step()
                || cx.since(self.timing.last_agreed) > 2 * lateness(cx)
                || retention::is_only_room_for_snapshot(cx)
                || lone_disk::Wait::of(cx).is_some();
            let is_final_due = !cx.job.can_step() && awaits_last_snapshot(cx);
            let have_gathered = self.last_snapshot.poll_workers(cx);
            if !cx.job.membership.is_empty()
                && (!cx.job.finished || members::has_member_in_a_loop(cx))
                && no_commit_soon
                && self.snapshots.needs_repair(cx, Protection::of(cx))
            {
                self.snapshots.order_from_members(cx);
            } else if self.durability.is_held_back {
                self.snapshots.order_repair(cx, Protection::of(cx));
            } else if is_final_due && have_gathered {
                self.snapshots.order_final(cx);
            }
            // A repair finds nobody to ask if the newest state is gone. The final snapshot may wait for further replays.
            if !is_final_due && cx.fleet.awake(cx.now).any(|(_, roster)| !roster.flushing.is_empty()) {
                self.snapshots.order_from_spares(cx);
            }
            let members = cx.job.membership.len();
            let is_awaited = (members > 0 && self.census.resting == members) || awaits_last_snapshot(cx);
            let is_dispensable = is_awaited && self.durability.is_snapshot_dispensable(cx);
            self.last_snapshot.handle_tick(cx, is_awaited, is_dispensable);
            let Self { durability, snapshots, replays, changed_state, failed_downloads, .. } = self;
            Dismissal { durability, snapshots, replays, changed_state, failed_downloads }.dismiss(cx);
        }
    }

    /// Whether members are at long work, which doesn't count towards the `timeout` of those who wait for them.
    pub fn is_any_excused(&self) -> bool {
        self.census.is_excused
    }

    fn is_saving_newest(&self, cx: &Context) -> bool {
        self.snapshots.step() == Some(cx.job.agreed)
    }

    fn newest_result_hash(&mut self, cx: &Context) -> Option<u64> {
        let agreed = self.negotiation.as_ref().and_then(Negotiation::agreed_hash);
        newest_hash(cx, &mut self.result_hashes, agreed, &self.snapshots)
    }

    fn take_census(&self, cx: &Context) -> Census {
        let mut census = Census { is_broken: self.retry_policy.is_broken(), ..Census::default() };
        for crew in &cx.job.membership.hosts {
            census.resting += members::resting(cx, crew).count();
            let (Some(negotiation), Some(peer)) = (&self.negotiation, cx.fleet.get(crew.host.id)) else { continue };
            if cx.since(peer.heard) > ms(400) + cx.fleet.slack() {
                continue;
            }
            let is_waiting = |worker: &crate::WorkerId| {
                negotiation.has_closed(crew.host.id)
                    || (peer.beat.attempt == cx.job.attempt && !peer.beat.busy.contains(&worker.serial))
            };
            census.waiting += crew.workers().filter(is_waiting).count();
            census.waiting_voters += Electorate::of(&cx.job).weight(crew.workers().filter(is_waiting));
        }
        let is_early = cx.since(self.timing.last_agreed) < ms(cx.job.typical_ms.into()) + EXCUSE_WITHOUT_A_VOTE;
        let counts = |worker| is_early || Electorate::of(&cx.job).has_vote(worker);
        census.is_excused = self.evaluations.holds_members(cx, counts) || members::excused(cx).any(counts);
        let is_long_silent = |host| cx.fleet.get(host).is_none_or(|peer| cx.since(peer.heard) > 3 * lateness(cx));
        let is_pool_lost = cx.job.membership.hosts.iter().all(|crew| is_long_silent(crew.host.id));
        let long_ready = |since: Time| {
            !cx.job.can_step() || is_pool_lost || cx.since(since.max(self.timing.last_agreed)) > lateness(cx)
        };
        census.relief = cx.fleet.awake(cx.now).any(|(peer, _)| peer.applied.is_some_and(long_ready));
        census.has_waiting_successor = census.relief && cx.job.can_step();
        // No learner can become ready while only silent members have the newest steps.
        census.relief |= self.durability.unreachable_for(cx) > lateness(cx);
        // Nobody else would notice that the members are gone, and the snapshot would be ordered from them.
        census.has_ended_spare = members::heard_rosters(cx).any(|it| members::stays_for_last_snapshot(cx, it));
        census.relief |= awaits_last_snapshot(cx) || finish::awaits_only_silent_members(cx);
        // A snapshot waits for every member's hash, and no step is running that would remove a silent one. That may
        // also be so while commits wait for a snapshot, since the other members may be waiting for those commits.
        let awaits_snapshot = self.durability.is_held_back || (!cx.job.can_step() && self.snapshots.is_taking());
        census.relief |= awaits_snapshot && members::has_state(cx);
        census
    }
}

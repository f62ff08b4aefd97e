//! The agent's machine: it follows the leader's record, runs this host's side of each attempt, and brings its workers
//! up to date.
//!
//! Events go in by `handle_*`, and actions come out of [`Host::poll`], to be carried out in order. Bytes never pass
//! through here: buffers have names, and the shell sums, saves and fetches them when told to.

mod action;
mod advancing;
mod attempt;
mod context;
mod departure;
mod evaluations;
mod expected_peers;
pub mod hang;
mod held_messages;
mod integrity;
mod learning;
mod line_tests;
mod persist;
mod workers;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

pub use self::action::{
    Action, Contributor, DiskContents, Exit, Keep, Link, NonFinitePart, Round, Source, Team, Wanted, Write, WriteId,
};
use self::advancing::WriteFailures;
pub use self::attempt::Scribble;
use self::attempt::{Attempt, KnownPlan, Schedule};
use self::context::Context;
use self::departure::{Departure, LINGER_ALONE};
use self::integrity::result_hashes::ResultHashes;
use self::integrity::{archive, failed_replays};
use self::learning::donor::Donor;
pub use self::learning::listener::Listener;
use self::learning::supply::Supply;
use self::learning::trial_read::TrialRead;
use self::persist::copying::Copying;
use self::persist::earlier_copies::EarlierCopies;
use self::persist::own_reserve::OwnReserve;
use self::persist::saving::Saving;
use self::persist::witness::Witness;
use self::persist::{copying, disk_snapshots, kept_slices, own_reserve, segments};
use self::workers::Worker;
use crate::budget::{Budget, Sizes};
use crate::catalogue::Catalogue;
use crate::clock::{AwakeClock, ms};
use crate::commit::RecordId;
use crate::evaluation::EvaluationReply;
use crate::hash_archive::HashArchive;
use crate::job_state::{Body, JobState};
use crate::lineage::Ballot;
use crate::local::ToWorker;
use crate::membership::HostInfo;
use crate::message::{
    Awaited, CopyId, Heartbeat, Hello, Inquiry, Inventory, LastStep, LinkReport, Reachable, Report, Roster, Sink,
    ToHost, ToLeader, Trouble,
};
use crate::mismatch::Tenure;
use crate::piece::ObjectName;
use crate::reserve::KeptReserve;
use crate::tensor::Signature;
use crate::trace::Traces;
use crate::transfer::{Failure, FailureKind, FetchFailure, Moved};
use crate::{AttemptId, Epoch, HostId, JobId, Serial, Step, Time, WorkerId};

/// How often slow things are done: probing a failed disk or peer, and repeating what may have been lost.
const CHORES_EVERY: Duration = ms(500);
/// A leader pings twice a second. After this much silence, the host may promise to follow one on another ledger.
const LEADER_SILENT: Duration = ms(1_500);
/// How long a snapshot is kept for an export after the leader has last asked for that. It outlasts a takeover.
const EXPORT_LASTS: Duration = ms(15_000);

#[derive(Clone, Debug)]
pub struct Host {
    clock: AwakeClock,
    cx: Context,
    catalogue: Catalogue,
    /// The attempt that was last begun, whether or not this host has a part in it.
    begun: AttemptId,
    attempt: Option<Attempt>,
    /// The last plan that the leader has sent, and the last attempt that it has said follows a plan, with that plan's id.
    plan: Option<Arc<KnownPlan>>,
    planned: Option<(AttemptId, u64)>,
    workers: BTreeMap<Serial, Worker>,
    /// Of the members that have exited, since what they have submitted is still judged.
    last_tenures: BTreeMap<Serial, Tenure>,
    /// The serials of its members, and the last epoch that may have changed them.
    crew: (Vec<Serial>, Epoch),
    /// Workers that have been launched and have not attached yet.
    starting: u32,
    /// The latest launch of the worker with `LOCAL_RANK` 0, if this host starts its workers.
    first_slot: Option<u32>,
    /// When a worker last dropped out with an error that says that its loop changed the state.
    changed_state_at: Option<Time>,
    /// The last agreed attempt at that time, if the worker had taken part in it; or that of step 0, if a worker has failed there.
    changed_state_after: Option<AttemptId>,
    /// The same, if the error was for a mistake that every member makes.
    wrong_program_after: Option<AttemptId>,
    /// The operator has said that this host's program no longer changes the state after this step.
    mended_after: Option<Step>,
    first_try: workers::first_try::FirstTry,
    leaving: bool,
    supply: Supply,
    donor: Donor,
    trial_read: TrialRead,
    result_hashes: ResultHashes,
    saving: Option<Saving>,
    own_reserve: OwnReserve,
    /// The last of the ledger's reserves whose description was sent to the disk.
    described_reserve: Option<KeptReserve>,
    archive: HashArchive,
    /// The leader has yet to be told which pages the archive has.
    are_digests_due: bool,
    copying: Copying,
    earlier_copies: EarlierCopies,
    write_failures: WriteFailures,
    witness: Witness,
    /// The step before which the disk was last told to delete its pieces, and the snapshots that it was to spare.
    trimmed: (Step, Vec<u64>),
    /// The snapshots that exports are reading, and when the leader last said so.
    exported: Option<(Vec<u64>, Time)>,
    /// Copies of the leader's newest traces.
    traces: Traces,
    /// The inquiry that was last given a promise, until that promise is written.
    inquiry: Option<(Link, Inquiry)>,
    must_reach: Vec<HostInfo>,
    line_tests: line_tests::LineTests,
    expected_peers: expected_peers::ExpectedPeers,
    /// Since when some workers have been ready to join while others were still catching up.
    gathering: Option<Time>,
    /// The attempt of the step at which a worker last reached the end of its last loop, and exited.
    finished_by: Option<AttemptId>,
    /// The same for a worker that closed the job.
    closed_by: Option<AttemptId>,
    /// See [`Roster::left_by`].
    left_by: Option<AttemptId>,
    failed_replays: failed_replays::FailedReplays,
    roster_sent: Option<Roster>,
    last_heartbeat: Time,
    last_chores: Time,
    /// When the leader was last heard, and when any coordinator last said what the job waits for.
    last_heard: Time,
    last_holdup: Time,
    departure: Departure,
    evaluations: evaluations::Evaluations,
}

impl Host {
    pub fn new(info: HostInfo, mut disk: DiskContents) -> Self {
        let mut archive = HashArchive::default();
        archive.add(std::mem::take(&mut disk.archived_hashes));
        let seen_running_at = disk.record.as_ref().and_then(|record| record.state());
        let mut cx = Context { info, seen_running_at, kept_reserve: own_reserve::kept_on(&disk), ..Context::default() };
        cx.uncompared_reserve = archive::UncomparedReserve::on(&disk);
        cx.disk_snapshots.add(disk.pieces.iter().copied());
        Self {
            clock: AwakeClock::default(),
            cx,
            catalogue: Catalogue::default(),
            begun: AttemptId::default(),
            attempt: None,
            plan: None,
            planned: None,
            workers: BTreeMap::new(),
            last_tenures: BTreeMap::new(),
            crew: Default::default(),
            starting: 0,
            first_slot: None,
            changed_state_at: None,
            changed_state_after: None,
            wrong_program_after: None,
            mended_after: None,
            first_try: Default::default(),
            leaving: false,
            supply: Supply::default(),
            donor: Donor::default(),
            trial_read: TrialRead::default(),
            result_hashes: ResultHashes::default(),
            saving: None,
            own_reserve: OwnReserve::None,
            described_reserve: None,
            archive,
            are_digests_due: false,
            copying: Copying::default(),
            earlier_copies: EarlierCopies::new(&disk.pieces),
            write_failures: WriteFailures::default(),
            witness: Witness::new(disk),
            trimmed: Default::default(),
            exported: None,
            traces: Traces::default(),
            inquiry: None,
            must_reach: Vec::new(),
            line_tests: Default::default(),
            expected_peers: Default::default(),
            gathering: None,
            finished_by: None,
            closed_by: None,
            left_by: None,
            failed_replays: Default::default(),
            roster_sent: None,
            last_heartbeat: Time::ZERO,
            last_chores: Time::ZERO,
            last_heard: Time::ZERO,
            last_holdup: Time::ZERO,
            departure: Departure::default(),
            evaluations: Default::default(),
        }
    }

    pub fn poll(&mut self) -> Option<Action> {
        self.cx.out.pop_front()
    }

    /// The first message on every new link to a coordinator.
    pub fn hello(&self) -> Hello {
        Hello { host: self.cx.info.clone(), job: self.witness.job(), has_unknown_data: self.witness.has_lost_record() }
    }

    pub fn record(&self) -> &JobState {
        &self.cx.job
    }

    /// The job's last step, by the word of a leader that can't begin its term.
    pub fn reported_end(&self) -> Option<Step> {
        self.cx.reported_finish.as_ref().map(|last| last.step)
    }

    /// The job whose leader this process has followed.
    pub fn job(&self) -> Option<JobId> {
        self.cx.job.job
    }

    /// The job that new pieces on the disk belong to. A starting leader may have ordered copies for it.
    pub fn job_of_pieces(&self) -> Option<JobId> {
        self.job().or(self.witness.copied_job())
    }

    /// How often to read the workers' queues and then call [`Self::handle_tick`].
    pub fn tick_every(&self) -> Duration {
        let batching = self.attempt.as_ref().map_or(self.cx.cadence().batching, |attempt| attempt.batching(&self.cx));
        (batching / 2).min(ms(40))
    }

    /// The link has closed, or has been replaced by a new one.
    pub fn handle_unlinked(&mut self, link: Link) {
        self.cx.leader.take_if(|leader| *leader == link);
    }

    pub fn handle_message(&mut self, now: Time, link: Link, message: ToHost) {
        self.cx.now = self.clock.advance(now);
        let leads = self.cx.leader == Some(link);
        if leads {
            if self.cx.since(self.last_heard) >= copying::MISSES_LEADER_AFTER {
                self.cx.back_in_touch = self.cx.now;
            }
            (self.last_heard, self.cx.has_answered_inquiry) = (self.cx.now, false);
        }
        if matches!(message, ToHost::Ping { .. } | ToHost::Holdup(_)) {
            self.hold_short_timeouts();
        }
        match message {
            ToHost::Welcome { record, store, is_in_herd } => {
                self.supply.handle_welcome(is_in_herd);
                self.handle_welcome(link, *record, store);
            }
            ToHost::Inquiry(inquiry) => self.handle_inquiry(link, inquiry),
            ToHost::ListPieces => self.cx.out.push_back(Action::ListPieces(link)),
            // A stray coordinator's troubles are not the job's.
            ToHost::Holdup(holdup) if leads || !self.has_live_leader() => {
                self.last_holdup = self.cx.now;
                self.pass_on_holdup(holdup);
            }
            ToHost::ForgetTies if leads || !self.has_live_leader() => self.forget_ties(),
            ToHost::SaveReserve(id) => self.begin_reserve(id),
            ToHost::Copy(order) if !leads => self.copy_reserve(link, order),
            ToHost::Needed { why, is_moving } => self.departure.handle_needed(self.cx.now, why, is_moving),
            ToHost::Finished(_) if self.has_live_leader() => self.cx.reported_finish = None,
            ToHost::Finished(record) => self.handle_finished(*record),
            // A host that has been part of the job stays, since it may be the coordinator that is set up wrong.
            ToHost::TurnedAway(why) if self.job().is_some() => self.cx.out.push_back(Action::Warn(why)),
            ToHost::TurnedAway(why) | ToHost::OverBudget(why) => {
                self.cx.out.push_back(Action::Exit(Exit::TurnedAway(why)))
            }
            ToHost::Ping { leading: false } if !leads => {
                let (workers, has_followed) = (self.workers.len() as u32, self.job().is_some());
                let reachable = Reachable { workers, hears_leader: self.has_live_leader(), has_followed };
                self.cx.out.push_back(Action::Send(link, ToLeader::Reachable(reachable)));
            }
            _ if !leads => {}
            ToHost::Ping { leading: false } => self.handle_unlinked(link),
            ToHost::Entry(entry) => {
                if self.cx.job.apply(&entry).is_err() {
                    // It can only be a leader that has gone back without a new welcome.
                    self.cx.send(ToLeader::Ahead);
                    return self.handle_unlinked(link);
                }
                match entry.body {
                    Body::Agree { .. } => self.check_paces(),
                    Body::Commit(_) => self.witness.follow(&mut self.cx),
                    _ => {}
                }
                self.follow_record();
            }
            ToHost::Committed(id) if id == self.cx.job.commit.id => self.handle_committed(),
            // A host that has only just started would otherwise have nothing to give its workers until that wait ends.
            ToHost::LastCommitted(record) => {
                if self.cx.committed.id < record.id {
                    self.cx.committed = record;
                    self.tend_workers();
                }
            }
            ToHost::Save(order) => {
                segments::report_lacking(&mut self.cx, &self.supply, &order.segment);
                segments::save(&mut self.cx, &order);
            }
            ToHost::Copy(order) => self.copying.handle_order(&mut self.cx, order),
            ToHost::CheckStore { fence, probe } => self.cx.out.push_back(Action::CheckStore { fence, probe }),
            ToHost::Plan { attempt, id, plan } => {
                self.plan = plan.map(|plan| Arc::new(KnownPlan::new(plan))).or(self.plan.take());
                self.planned = Some((attempt, id));
            }
            ToHost::CancelPlan(attempt) => {
                if let Some(open) = self.attempt.as_mut().filter(|open| open.id == attempt) {
                    open.handle_cancel_plan(&mut self.cx);
                }
            }
            ToHost::Round { attempt, index, keys, extent } => {
                if let Some(open) = self.attempt.as_mut().filter(|open| open.id == attempt) {
                    open.handle_round(&mut self.cx, index, &keys, extent);
                }
            }
            ToHost::Withdraw { attempt, rounds } => {
                if let Some(open) = self.attempt.as_mut().filter(|open| open.id == attempt) {
                    open.handle_withdraw(&mut self.cx, rounds);
                }
            }
            ToHost::Prepare { attempt, state_hash } => {
                if let Some(open) = self.attempt.as_mut().filter(|open| open.id == attempt) {
                    open.handle_prepare(&mut self.cx, state_hash);
                }
            }
            ToHost::Inquire(attempt) => {
                if let Some(open) = self.attempt.as_ref().filter(|open| open.id == attempt) {
                    self.cx.send(ToLeader::Report(
                        attempt,
                        Report::Submissions(open.submissions(|serial| self.tenure(serial))),
                    ));
                }
            }
            ToHost::Describe(keys) => {
                let known = keys.iter().filter_map(|key| self.catalogue.get(*key));
                self.cx.send(ToLeader::Signatures(known.map(|listing| listing.signature.clone()).collect()));
            }
            ToHost::ResultHash(result) => self.check_learners(result),
            ToHost::KeepSnapshots(ids) => self.exported = Some((ids, self.cx.now)),
            ToHost::Trace(trace) => self.traces.push_copy(trace, self.cx.job.membership.clone()),
            ToHost::ArchivePage(page, hashes) => self.handle_archive_page(page, hashes),
            ToHost::TakeOffer(attempt) => self.handle_take_offer(attempt),
            ToHost::SkipSnapshot(step) => self.handle_skip_snapshot(step),
            ToHost::Progress => {
                self.workers.values_mut().for_each(|worker| worker.keep_waiting(self.cx.now));
                self.handle_progress();
            }
            ToHost::StateIsHere => {
                let last = Some(self.cx.job.agreed);
                for worker in self.workers.values_mut().filter(|worker| worker.applied() != last) {
                    worker.keep_waiting(self.cx.now);
                }
            }
            ToHost::Order(order) => {
                self.saving = Some(Saving::handle_order(self.saving.take(), &mut self.cx, &self.workers, order));
            }
            ToHost::PutSlices { snapshot, objects } => {
                if let Some(saving) = self.saving.as_mut().filter(|saving| saving.is(snapshot)) {
                    saving.handle_puts(&mut self.cx, objects);
                }
            }
            ToHost::EndSnapshot(snapshot) => {
                if let Some(saving) = self.saving.take_if(|saving| saving.is(snapshot)) {
                    saving.end(&mut self.cx);
                }
            }
            ToHost::DiscardSnapshots(abandoned) => {
                let discarded = disk_snapshots::discard(&mut self.cx, self.witness.synced_snapshot(), &abandoned);
                self.copying.handle_discarded(&discarded);
                self.earlier_copies.handle_discarded(&discarded);
            }
            ToHost::Heal(mut serials) => {
                serials.retain(|serial| self.workers.get(serial).is_some_and(Worker::may_be_judged));
                self.for_workers(&serials, Worker::heal);
                serials.into_iter().for_each(|serial| self.cx.tell(serial, ToWorker::Drifted));
            }
            ToHost::Tied { serial, step, hash } => self.handle_tied(serial, step, hash),
            ToHost::FailedFirstTry(serials) => self.refuse_first_state(serials),
            ToHost::StateChanged(serials) => {
                self.changed_state_at = Some(self.cx.now);
                self.for_workers(&serials, Worker::heal);
                let after = self.cx.job.agreed;
                serials.into_iter().for_each(|serial| self.cx.tell(serial, ToWorker::StateChanged { after }));
            }
            ToHost::Faulty(serial, why) => self.for_workers(&[serial], |worker| worker.fault = Some(why.clone())),
            ToHost::FailingSamples(samples) => {
                let now = self.cx.now;
                for (serial, _) in self.workers.iter().filter(|(_, worker)| worker.is_in_a_loop(now)) {
                    self.cx.tell(*serial, ToWorker::FailingSamples(samples.clone()));
                }
            }
            ToHost::ResultCovered { attempt, sum } => {
                self.result_hashes.handle_covered(&self.cx, attempt, sum);
                for (serial, _) in self.workers.iter().filter(|(_, worker)| worker.has_taken_part_in(attempt)) {
                    self.cx.tell(*serial, ToWorker::ResultCovered(attempt));
                }
            }
            ToHost::HashResult(attempt) => self.result_hashes.handle_request(&mut self.cx, &self.workers, attempt),
            ToHost::TrialRead(attempt) => self.trial_read.handle_request(&self.cx, attempt),
            ToHost::SnapshotFailed { is_unproved } => {
                self.pass_on(&ToWorker::SnapshotFailed { is_unproved }, Worker::waits_for_commit)
            }
            ToHost::Evaluation(serial, id, reply) => {
                // Reminders would fill the socket of a worker that is paused.
                let listens = |worker: &Worker| reply != EvaluationReply::Wait || worker.silence(self.cx.now).is_none();
                if self.workers.get(&serial).is_some_and(listens) {
                    self.cx.tell(serial, ToWorker::Evaluation(id, reply));
                }
            }
            ToHost::Evict(serials) => self.for_workers(&serials, |worker| worker.going = true),
            ToHost::MustReach(peer) => {
                self.copying.probe(&mut self.cx, vec![peer.clone()]);
                self.must_reach.push(peer);
            }
            ToHost::TestLine(test) => self.line_tests.handle_request(&mut self.cx, test),
            ToHost::LineTooThin(rate, test) => self.line_tests.handle_too_thin(&self.cx, rate, test),
            ToHost::Join(message) => self.handle_join_message(message),
            ToHost::Directory(hosts) => self.supply.handle_directory(self.cx.now, hosts),
            ToHost::Dismissed { keep } => self.handle_dismissed(keep),
            ToHost::Ping { .. }
            | ToHost::Holdup(_)
            | ToHost::ForgetTies
            | ToHost::Committed(_)
            | ToHost::Delegation(_) => {}
        }
    }

    fn has_live_leader(&self) -> bool {
        self.cx.leader.is_some() && self.cx.since(self.last_heard) < LEADER_SILENT
    }

    fn handle_inquiry(&mut self, link: Link, inquiry: Inquiry) {
        // A leader that asks has stepped down.
        self.handle_unlinked(link);
        let has_live_leader = self.has_live_leader();
        let is_promised = self.witness.promise(&mut self.cx, &inquiry, has_live_leader);
        self.answer_inquiry(link, &inquiry);
        if self.witness.has_promised(inquiry.ballot) {
            self.cx.starting_leader = inquiry.job.map(|job| (link, job));
        }
        if is_promised {
            (self.cx.leader, self.inquiry) = (None, Some((link, inquiry)));
        }
    }

    /// The promise is synced, or could not be.
    pub fn handle_promise_saved(&mut self, ballot: Ballot, saved: bool) {
        self.witness.handle_promise_saved(&mut self.cx, ballot, saved);
        if let Some((link, inquiry)) = self.inquiry.take_if(|(_, inquiry)| inquiry.ballot == ballot) {
            self.answer_inquiry(link, &inquiry);
        }
    }

    fn answer_inquiry(&mut self, link: Link, inquiry: &Inquiry) {
        self.cx.has_answered_inquiry = true;
        let job = &self.cx.job;
        // A contest opens no attempt, so a restored ledger may have this one and still lack it.
        let is_same = job.attempt == inquiry.attempt && job.contest.is_none();
        let is_sought = inquiry.undecided_attempt == Some(job.last_agreed);
        let is_known = !is_sought && (is_same || job.attempt.index < inquiry.attempt.index);
        let inventory = Inventory {
            has_followed: job.job.is_some(),
            state: (job.job.is_some() && !is_known).then(|| Box::new(job.clone())),
            held: self.supply.held(self.cx.committed.step).chain(self.voted_attempt()).collect(),
            applied: self.workers.values().filter_map(Worker::applied).max(),
            has_state_in_doubt: self.workers.values().any(Worker::is_in_doubt),
            has_workers: self.starting > 0 || self.workers.values().any(|worker| !worker.given_up),
            is_resuming: self.workers.values().any(Worker::is_resuming),
            reserve: self.reserve_status(),
            archived_hashes: inquiry.sought_hashes.iter().map(|it| (*it, self.archive.hashes_of(*it))).collect(),
            descents: inquiry.sought_descents.iter().map(|it| (*it, self.archive.proves(*it))).collect(),
            old_reserve: self.old_reserve(inquiry),
            moved: self.cx.activity.moved(),
            disk_failing: self.cx.disk.is_failing(self.cx.now),
            ..self.witness.inventory(&self.cx, inquiry)
        };
        self.cx.out.push_back(Action::Send(link, ToLeader::Inventory(Box::new(inventory))));
    }

    /// The open attempt, if this host has its results. The last leader may have agreed it without telling us.
    fn voted_attempt(&self) -> Option<AttemptId> {
        Some(self.attempt.as_ref()?.results()?.attempt)
    }

    /// Whether this host's answer would settle the record's [undecided attempt](JobState::undecided_attempt). Following that
    /// term would make its workers drop a step, or hear that it is refused although it may yet be adopted.
    fn can_decide_attempt(&self, record: &JobState) -> bool {
        let Some(attempt) = record.undecided_attempt else { return false };
        let has_state = self.workers.values().any(|worker| worker.applied() >= Some(record.commit.step));
        has_state && (self.cx.job.last_agreed == attempt || self.voted_attempt() == Some(attempt))
    }

    fn handle_welcome(&mut self, link: Link, record: JobState, store: Option<String>) {
        if let Err(why) = self.witness.check_pieces_belong_to(record.commit.job) {
            return self.cx.out.push_back(Action::Exit(Exit::TurnedAway(why)));
        }
        if !self.witness.accepts(&record.commit) || self.can_decide_attempt(&record) {
            return self.cx.out.push_back(Action::Send(link, ToLeader::Ahead));
        }
        let is_new_leader = record.commit.ballot() != self.cx.job.commit.ballot();
        self.replace_record(record);
        (self.cx.leader, self.last_heard, self.cx.back_in_touch) = (Some(link), self.cx.now, self.cx.now);
        self.cx.has_answered_inquiry = false;
        self.cx.starting_leader = None;
        self.cx.reported_finish = None;
        self.result_hashes.handle_new_link();
        self.release_frozen_states();
        self.cx.out.push_back(Action::UseStore(store));
        self.witness.follow(&mut self.cx);
        (self.roster_sent, self.crew.1) = (None, self.cx.job.epoch());
        self.are_digests_due = true;
        self.follow_record();
        self.send_heartbeat();
        self.evaluations.handle_welcome(&mut self.cx);
        if is_new_leader && !self.traces.is_empty() {
            self.cx.send(ToLeader::Traces(self.traces.clone()));
        }
    }

    /// A leader that can't begin its term says that the job has ended. Every step of such a job is committed, so its
    /// record settles what became of the attempts and the steps that a paused host's workers still wait for.
    fn handle_finished(&mut self, record: JobState) {
        let (step, cursor) = (record.agreed, record.cursor.clone());
        self.cx.reported_finish = Some(LastStep { step, cursor, is_deserted: !record.finished });
        let is_behind = self.job() == record.job
            && self.cx.job.attempt.index < record.attempt.index
            && self.cx.job.agreed < record.agreed;
        // The ledger may be old, and an operator's stop may have been lifted since.
        let is_settled = record.commit.step == record.agreed && !record.stopped;
        if is_behind && is_settled && self.witness.is_continued_by(&record.commit) {
            self.cx.leader = None;
            self.replace_record(record);
            self.cx.committed = self.cx.job.commit.clone();
            self.follow_record();
        }
    }

    /// Takes a record that doesn't follow from ours by entries, and gives up the steps that it lacks.
    fn replace_record(&mut self, record: JobState) {
        self.attempt.iter_mut().for_each(Attempt::sever);
        let old = std::mem::replace(&mut self.cx.job, record);
        let shared = old.commit.lineage.shared_with(&self.cx.job.commit.lineage);
        self.give_up_steps(shared, &old);
        self.supply.keep_shared(shared);
        self.traces.keep_shared(shared);
        if let Some(saving) = self.saving.take_if(|saving| saving.is_orphaned(&self.cx)) {
            saving.end(&mut self.cx);
        }
        self.own_reserve = OwnReserve::None;
        if !shared.includes(self.cx.committed.state()) {
            self.cx.committed = Arc::default();
        }
    }

    fn handle_committed(&mut self) {
        self.witness.handle_committed();
        self.cx.committed = self.cx.job.commit.clone();
        self.trim();
        self.archive_hashes();
        self.tend_workers();
    }

    fn trim(&mut self) {
        let Some(before) = self.witness.releases_before(&self.cx.committed) else { return };
        let mut spared = self.exported.as_ref().map(|(ids, _)| ids.clone()).unwrap_or_default();
        spared.extend(self.old_reserves());
        spared.extend(self.kept_steps(self.cx.disk.room_for_kept_steps()));
        let trim = (before, spared.clone());
        if trim != self.trimmed {
            self.trimmed = trim;
            self.cx.disk_snapshots.handle_trimmed(before);
            self.earlier_copies.handle_trimmed(before);
            self.cx.out.push_back(Action::Trim { before, spared });
        }
    }

    /// The ids of the kept snapshots that the disk spares. `room` is for those of which it is only a cache.
    fn kept_steps(&self, room: u64) -> BTreeSet<u64> {
        let records = [&*self.cx.job.commit, &*self.cx.committed].into_iter().chain(self.witness.newest());
        records.flat_map(|record| persist::kept_steps::spared(record, self.cx.id().disk, room)).collect()
    }

    /// The ids of the reserves that are older than the job's snapshot, so that a trim might delete them.
    fn old_reserves(&self) -> impl Iterator<Item = u64> {
        self.cx.reserves().filter(|it| self.cx.job.commit.has_snapshot_after(it.step)).map(|it| it.id)
    }

    /// The step before which a failing disk deletes everything, since it may be full. That takes no room, and no new record.
    ///
    /// Only a leader that goes on from our snapshot shows that the job has it. While there is none, the snapshot may
    /// have been lost with the store, and an operator's decision may rest on the older pieces here.
    fn needed_from(&self) -> Option<Step> {
        let committed = &self.cx.committed;
        let is_in_use = self.has_live_leader() && committed.id.generation == self.cx.job.commit.id.generation;
        let snapshot = committed.releases_before().and(committed.snapshot.as_ref());
        snapshot.filter(|_| is_in_use).map(|snapshot| snapshot.step)
    }

    fn follow_record(&mut self) {
        self.follow_reserve();
        kept_slices::release_unneeded(&mut self.cx);
        if self.cx.job.can_step() {
            self.cx.seen_running_at = Some(self.cx.job.agreed);
        }
        if self.begun != self.cx.job.attempt {
            self.next_attempt();
        }
        self.tend_workers();
    }

    fn next_attempt(&mut self) {
        let members = self.cx.job.membership.host(self.cx.id()).into_iter().flat_map(|crew| &crew.members);
        let crew: Vec<Serial> = members.map(|member| member.serial).collect();
        if crew != self.crew.0 {
            self.last_tenures.retain(|serial, _| crew.contains(serial));
            self.crew = (crew, self.cx.job.epoch());
        }
        self.begun = self.cx.job.attempt;
        let (record, host) = (&self.cx.job, self.cx.id());
        let is_evicted = |&serial: &Serial| record.is_evicted(WorkerId { host, serial });
        let evicted: Vec<Serial> = self.workers.keys().copied().filter(is_evicted).collect();
        self.for_workers(&evicted, |worker| worker.going = true);
        self.forget_unchecked_states();
        self.supply.follow_record(&self.cx);
        self.catalogue.next_attempt();
        let schedule = match (self.planned.take().filter(|(attempt, _)| *attempt == self.begun), &self.plan) {
            (None, _) => Schedule::Negotiated,
            (Some((_, id)), Some(known)) if known.plan.id == id => Schedule::Planned(known.clone()),
            (Some(_), _) => Schedule::Leaving,
        };
        let over = std::mem::replace(&mut self.attempt, Attempt::begin(&mut self.cx, schedule));
        if let Some(over) = over {
            self.give_verdicts(&over);
        }
        self.expected_peers.follow(&mut self.cx);
    }

    /// A shard of the open attempt is finished and in its buffer.
    pub fn handle_shard(&mut self, attempt: AttemptId, round: u32, _shard: u32, hash: u64) {
        if let Some(open) = self.attempt.as_mut().filter(|open| open.id == attempt) {
            open.handle_shard(&mut self.cx, round, hash);
        }
    }

    /// The members' parts of a finished shard that are not finite. Call it before that shard's [`Self::handle_shard`].
    pub fn handle_non_finite(&mut self, attempt: AttemptId, parts: Vec<NonFinitePart>) {
        if let Some(open) = self.attempt.as_mut().filter(|open| open.id == attempt) {
            open.handle_non_finite(parts);
        }
    }

    /// The sum of this tensor is too large for its integer type, so the attempt can finish on no host.
    pub fn handle_overflow(&mut self, attempt: AttemptId, tensor: Arc<Signature>) {
        if self.attempt.as_ref().is_some_and(|open| open.id == attempt) {
            self.cx.send(ToLeader::Report(attempt, Report::Overflow(tensor)));
        }
    }

    pub fn handle_link_report(&mut self, attempt: AttemptId, report: LinkReport) {
        if self.open_attempt() == Some(attempt) {
            self.cx.send(ToLeader::Report(attempt, Report::Links(report)));
        }
    }

    /// A chunk of the attempt from that peer had to be dropped.
    pub fn handle_peer_trouble(&mut self, attempt: AttemptId, peer: HostId) {
        if let Some(open) = self.attempt.as_mut().filter(|open| open.id == attempt) {
            open.complain(&mut self.cx, Trouble::Peer(peer));
        }
    }

    /// The answer to [`Action::TimeEcho`]. `None` if the peer could not be dialled.
    pub fn handle_echo(&mut self, rate: Option<crate::message::LineRate>) {
        self.line_tests.handle_echo(&mut self.cx, rate);
    }

    /// Whether it was removed for its links or its line, and they are no better yet.
    fn keeps_out(&self) -> bool {
        !self.must_reach.is_empty() || self.line_tests.thin_line().is_some()
    }

    pub fn handle_peer_reached(&mut self, peer: HostId) {
        self.must_reach.retain(|other| other.id != peer);
        self.copying.handle_peer_reached(&self.cx, peer);
    }

    /// A write is synced, or could not be.
    pub fn handle_written(&mut self, id: WriteId, sink: Sink, outcome: Result<(), Failure>) {
        if sink == Sink::Store && outcome.as_ref().is_err_and(|failure| failure.kind == FailureKind::Full) {
            self.cx.send(ToLeader::StoreFull);
        }
        self.cx.backlog(sink).handle_ended();
        if sink == Sink::Disk {
            self.cx.disk.write_ended(self.cx.now, id, outcome.is_ok());
        }
        match outcome {
            Ok(()) => self.write_failures.handle_finished(&self.cx, id, sink),
            Err(_) => self.write_failures.handle_failed(&self.cx, sink),
        }
        match id {
            WriteId::Part { segment, part } => {
                self.trial_read.handle_written(segment, part, outcome.is_ok());
                segments::handle_written(&mut self.cx, segment, part, sink, outcome.err())
            }
            WriteId::Copy(id) => self.copying.handle_written(&mut self.cx, id, outcome.err().map(|it| it.message)),
            WriteId::Slice { snapshot, index } => {
                if let Some(saving) = self.saving.as_mut().filter(|saving| saving.is(snapshot)) {
                    saving.handle_written(&mut self.cx, index, sink, outcome.err());
                }
            }
        }
    }

    /// A write to the disk was not begun, because of [`Action::DiscardSnapshots`]. That says nothing of the disk's health.
    pub fn handle_write_dropped(&mut self, id: WriteId) {
        self.cx.backlog(Sink::Disk).handle_ended();
        self.cx.disk.write_ended(self.cx.now, id, true);
        if let WriteId::Copy(id) = id {
            self.copying.handle_dropped(&mut self.cx, id);
        }
    }

    /// The shell's counters of the bytes that it has moved, to be given before every tick.
    pub fn handle_moved(&mut self, moved: Moved) {
        self.cx.activity.observe(self.cx.now, moved);
        self.cx.disk.handle_activity(&self.cx.activity);
    }

    /// The bytes that the disk can still take, if that is known.
    pub fn handle_disk_room(&mut self, room: Option<u64>) {
        self.cx.disk.handle_room(room);
    }

    /// What the host may use, to be given before its first message and whenever the machine's memory has been measured.
    pub fn handle_budget(&mut self, budget: Budget) {
        self.cx.budget = budget;
    }

    /// What `--memory` leaves for the results of all steps, the open attempt's included.
    pub fn most_result_bytes(&self) -> Option<u64> {
        let (job, budget) = (&self.cx.job, self.cx.budget);
        let (state, step) = (job.commit.snapshot.as_ref().map_or(0, |it| it.bytes), job.step_bytes());
        let sizes = Sizes { state, step, workers: self.workers.len().max(1) as u64, is_initial: false };
        let room = budget.memory.and(budget.room_for_results(sizes, 0))?;
        // Only whole steps are of use, and the rest covers the unused ends of pages.
        Some(step.filter(|it| *it > 0).map_or(room, |step| (room / step).saturating_add(1).saturating_mul(step)))
    }

    pub fn handle_record_saved(&mut self, id: RecordId, saved: bool) {
        self.witness.handle_saved(&mut self.cx, id, saved);
        self.trim();
    }

    pub fn handle_store_checked(&mut self, probe: ObjectName, outcome: Result<(), String>) {
        self.cx.send(ToLeader::StoreChecked { probe, error: outcome.err() });
    }

    pub fn handle_disk_probed(&mut self, works: bool) {
        if self.cx.disk.handle_probed(works) {
            self.witness.save(&mut self.cx);
        }
    }

    /// After a failure, the buffers keep the pieces that have arrived.
    pub fn handle_fetched(&mut self, now: Time, what: &Wanted, outcome: Result<(), FetchFailure>) {
        self.cx.now = self.clock.advance(now);
        self.supply.handle_fetched(&mut self.cx, what, outcome);
        self.tend_workers();
    }

    /// Whether the pieces of this copy are still awaited. A second fetch of them may end after the first has succeeded.
    pub fn is_fetching_copy(&self, id: CopyId) -> bool {
        self.copying.is_fetching(id)
    }

    /// Answers [`Action::FetchCopy`]. `outcome` names the piece that could not be had.
    pub fn handle_copy_fetched(&mut self, id: CopyId, outcome: Result<(), String>) {
        self.copying.handle_fetched(&mut self.cx, id, outcome);
    }

    /// This many workers are launched or about to be, and have not attached.
    pub fn handle_starting(&mut self, count: u32) {
        self.starting = count;
    }

    pub fn handle_tick(&mut self, now: Time) {
        self.cx.now = self.clock.advance(now);
        if let Some(attempt) = &mut self.attempt {
            attempt.report(&mut self.cx);
        }
        self.tend_workers();
        self.advance_reserve();
        let has_fallen_silent =
            |worker: &Worker| worker.silence(self.cx.now).is_some() && worker.silence(self.last_heartbeat).is_none();
        if self.cx.since(self.last_heartbeat) + self.tick_every() / 2 >= self.cx.cadence().heartbeat
            || self.workers.values().any(has_fallen_silent)
        {
            self.send_heartbeat();
        }
        if self.cx.since(self.last_chores) >= CHORES_EVERY {
            self.last_chores = self.cx.now;
            self.do_chores();
        }
    }

    fn do_chores(&mut self) {
        self.save_reserve_if_cut_off();
        self.must_reach.retain(|peer| self.cx.job.membership.host(peer.id).is_some());
        self.cx.out.extend(self.must_reach.iter().cloned().map(Action::ProbePeer));
        self.line_tests.do_chores(&mut self.cx);
        self.copying.do_chores(&mut self.cx);
        // Only a leader that goes on from our record shows that the older pieces can go, as in `needed_from`.
        if self.exported.take_if(|(_, at)| self.cx.since(*at) >= EXPORT_LASTS).is_some() && self.has_live_leader() {
            self.trim();
        }
        if self.cx.disk.needs_probe(self.cx.now) {
            if let Some(before) = self.needed_from() {
                self.earlier_copies.handle_trimmed(before);
                let spared = self.old_reserves().chain(self.kept_steps(0)).collect();
                self.cx.out.push_back(Action::Trim { before, spared });
            }
            self.cx.out.push_back(Action::ProbeDisk);
        }
        let alone = self.cx.since(self.last_heard.max(self.last_holdup));
        if alone > LINGER_ALONE / 2 {
            let reason = "a leader, since no coordinator answers this host as one";
            self.pass_on(&ToWorker::Holdup(Awaited::Leader.said_as(reason)), |_| true);
        }
        if self.write_failures.advancing(&self.cx).downloads {
            let released = self.cx.released();
            self.pass_on(&ToWorker::Progress, |worker| worker.applied() < Some(released));
        }
        self.advance_departure();
    }

    fn send_heartbeat(&mut self) {
        self.last_heartbeat = self.cx.now;
        let silent = self.workers.iter().filter_map(|(serial, worker)| Some((*serial, worker.silence(self.cx.now)?)));
        let flushing = self.workers.iter().filter(|(serial, worker)| {
            worker.is_held_by_saving() || self.result_hashes.may_hash_for_others(&self.cx, **serial)
        });
        self.evaluations.retain(|serial| self.workers.contains_key(serial));
        let mut beat = Heartbeat {
            is_excused: self.evaluations.is_any_excused(&self.cx, &self.crew.0),
            flushing: flushing.map(|(serial, _)| *serial).collect(),
            silent: silent.collect(),
            archive_digests: std::mem::take(&mut self.are_digests_due).then(|| self.archive.digests()),
            lease: self.supply.lease,
            reads_snapshot: self.supply.reads_snapshot(),
            synced_snapshot: self.witness.synced_snapshot(),
            holds: self.supply.newest_held(self.cx.committed.step),
            applied: self.workers.values().filter_map(Worker::applied).max(),
            hashed_result: self.result_hashes.hashed_result(&self.cx, &self.workers),
            unrecorded_snapshots: disk_snapshots::unrecorded(&self.cx, self.witness.synced_snapshot()),
            has_earlier_copies: self.earlier_copies.confirm(self.cx.id(), &self.cx.job.commit),
            disk_failing: self.cx.disk.is_failing(self.cx.now),
            disk_room: self.cx.disk.room,
            budget: self.cx.budget,
            unreached: self.copying.unreached(&self.cx),
            must_reach: self.must_reach.iter().map(|peer| peer.id).collect(),
            thin_line: self.line_tests.thin_line(),
            misses_leader: self.cx.since(self.last_heard) >= copying::MISSES_LEADER_AFTER,
            moved: self.cx.activity.moved(),
            saving: self.cx.saving_progress(),
            downloading: self.supply.image_progress(&self.cx),
            catching_up: self.supply.catching_up,
            advancing: self.write_failures.advancing(&self.cx),
            ..Heartbeat::default()
        };
        beat.advancing.downloads |= self.trial_read.is_writing(&self.cx);
        if let Some(attempt) = &self.attempt {
            (beat.attempt, beat.busy, beat.stage) = (attempt.id, attempt.busy(), attempt.stage());
        }
        self.cx.send(ToLeader::Heartbeat(Box::new(beat)));
    }
}

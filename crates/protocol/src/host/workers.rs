//! The host's workers: what each has been told, what it is told next, and what the leader is told of them.

use std::sync::Arc;
use std::time::Duration;

use super::aborts::Aborts;
use super::attempt::{Attempt, Scribble};
use super::catch_up::CatchUp;
use super::missed_end::MissedEnd;
use super::refusals::{self, Dropped, Outcome};
use super::state_checks::{self, LastCheck, StateChecks};
use super::supply::{self, Feed};
use super::{Action, Context, Host};
use crate::audit::SavedHash;
use crate::clock::ms;
use crate::lineage::Shared;
use crate::local::{Crews, Ending, Introduction, JobEnd, ToAgent, ToWorker};
use crate::membership::Member;
use crate::message::{Rest, Roster, ToLeader, Trouble};
use crate::mismatch::Tenure;
use crate::piece::Buffer;
use crate::record::{Cause, Record, Verdict};
use crate::saved::AgreedStep;
use crate::{AttemptId, Epoch, Serial, Step, Time, WorkerId};

/// A worker beats far more often than this.
const SILENT: Duration = ms(180);
/// How long workers that have caught up wait for their host's others, so that they join in one epoch.
const GATHERING: Duration = ms(2_000);

#[derive(Clone, Debug, Default)]
pub struct Worker {
    introduction: Introduction,
    heard: Time,
    /// The last step in its state once it has handled all that was sent, and the last that it is known to have.
    sent: Option<Step>,
    reached: Step,
    /// It has had a state of the job's, so its own initial one is gone.
    has_lost_initial_state: bool,
    /// It is in its loop.
    present: bool,
    healing: bool,
    checks: StateChecks,
    catch_up: CatchUp,
    aborts: Aborts,
    candidate: bool,
    /// The attempt that it was offered and has had no verdict on.
    opened: Option<AttemptId>,
    /// That attempt is agreed, and the worker has yet to be given its results.
    awaited: Option<Awaited>,
    /// A new leader has dropped that attempt, and the worker may not be told so yet.
    dropped: Option<Dropped>,
    /// The newest step that it has been given, even if its state has since been found wrong.
    given: Option<Step>,
    /// The last step that it has been told is committed.
    confirmed: Step,
    /// It waits for the commit of what it has been given.
    is_flushing: bool,
    knows_members_of: Option<Epoch>,
    pub tenure: Option<Tenure>,
    rest: Option<Rest>,
    /// Its loop has reached its end with the result of this attempt, and it has begun no other loop.
    finished_by: Option<AttemptId>,
    released: bool,
    /// It is to leave at the next boundary; and has been told to end its loop.
    pub going: bool,
    ended: bool,
    /// Since when it has been due to leave, and held by a verdict that waits for a commit record.
    detained_since: Option<Time>,
    missed_end: MissedEnd,
    /// It has been told that it has drifted too often.
    pub given_up: bool,
}

#[derive(Clone, Debug)]
struct Awaited {
    step: Arc<AgreedStep>,
    /// The leader was told that the worker leaves after this step.
    is_last: bool,
    /// The worker applies it without waiting for its commit.
    advances: bool,
}

impl Worker {
    /// The last step in its state, once it has handled all that it can be expected to.
    pub fn applied(&self) -> Option<Step> {
        self.sent.map(|sent| if self.checks.may_fail_again() { sent.min(self.reached) } else { sent })
    }

    pub fn silence(&self, now: Time) -> Option<Duration> {
        Some(now.saturating_sub(self.heard)).filter(|silence| *silence >= SILENT)
    }

    pub fn heal(&mut self) {
        if !std::mem::replace(&mut self.healing, true) {
            self.checks.handle_drifted();
        }
        self.forget_state();
    }

    pub fn handle_tie(&mut self, step: Step, hash: u64) {
        if !std::mem::replace(&mut self.healing, true) {
            self.checks.handle_tied(step, hash);
        }
        self.forget_state();
    }

    pub fn forget_state(&mut self) {
        self.has_lost_initial_state |= self.sent.is_some();
        (self.sent, self.candidate) = (None, false);
    }

    /// Whether its state is that after `step`, or will be. Only the founder may offer a state of its own.
    pub fn will_reach(&self, cx: &Context, step: Step) -> bool {
        let is_on_its_way = self.sent.map_or(cx.record.commit.snapshot.is_none(), |sent| sent <= step);
        (is_on_its_way || self.waits_at(cx) == Some(step)) && !self.stops_before(step)
    }

    /// The last step in its state, if it waits for the commit or the snapshot of that. It applies nothing meanwhile.
    pub fn waits_at(&self, cx: &Context) -> Option<Step> {
        let is_waiting = (self.is_flushing && self.reached > self.confirmed) || self.stays_for_snapshot(cx);
        (is_waiting && self.is_sound()).then_some(self.reached)
    }

    /// Has a state whose check was put off compared with a saved hash, or loaded again if there is none. It is kept where
    /// it can be, since it may be the only copy, and `instep recover` counts on it.
    fn check_newest_state(&mut self, cx: &mut Context, serial: Serial, old: &Record) {
        let step = cx.record.agreed;
        // The first step that is given up has the members' hash of the state before it.
        let Some(hash) = cx.record.hash_after(step).or(old.hash_after(step)) else { return self.forget_state() };
        self.checks.handle_compared(step);
        cx.tell(serial, ToWorker::Verify { step, hash });
    }

    fn is_sound(&self) -> bool {
        self.sent.is_some() && self.checks.is_checked_at(self.reached)
    }

    /// Whether its loop has ended at the job's newest step, of which there is no snapshot yet. One that has taken part
    /// in that step leaves the snapshot to members who go on. One that has replayed it can't know that any are alive.
    fn stays_for_snapshot(&self, cx: &Context) -> bool {
        let has_ended =
            self.rest == Some(Rest::Ended) && !self.released && !self.going && self.reached == cx.record.agreed;
        let is_unsaved = cx.committed.snapshot.as_ref().is_some_and(|snapshot| snapshot.step < self.reached);
        has_ended && is_unsaved && self.is_sound() && (!cx.record.can_step() || self.checks.has_replayed())
    }

    /// A worker whose loop has ended applies nothing more, whatever it has been sent.
    pub fn stops_before(&self, step: Step) -> bool {
        self.is_done() && self.reached < step
    }

    fn is_done(&self) -> bool {
        matches!(self.rest, Some(Rest::Ended | Rest::Left))
    }

    /// Tells the worker which of the steps up to `step` are committed. It never hears of a step that it is not given,
    /// since it would not be told if an operator gave that up, and would take the next attempt at it for committed.
    fn confirm(&mut self, cx: &mut Context, serial: Serial, step: Step) {
        let step = step.min(cx.committed.step);
        if self.confirmed < step {
            self.confirmed = step;
            self.is_flushing &= self.given > Some(self.confirmed);
            cx.tell(serial, ToWorker::Committed(self.confirmed));
        }
    }

    fn apply(&mut self, cx: &mut Context, serial: Serial, commit: &AgreedStep) {
        let AgreedStep { attempt, step, epoch, state_hash, .. } = *commit;
        let took_part = self.opened.take() == Some(attempt);
        let saved = cx.record.hash_after(step).map_or(SavedHash::Before(state_hash), SavedHash::After);
        let hash_now = if took_part {
            self.checks.commits(&cx.record, step)
        } else {
            let is_member = cx.record.membership.contains(WorkerId { host: cx.id(), serial });
            self.checks.replays(&cx.record, step, cx.released(), is_member)
        };
        let rounds = commit.buffers().map(|(buffer, _)| buffer).collect();
        self.confirm(cx, serial, step);
        cx.tell(serial, ToWorker::Apply { attempt, step, epoch, saved, hash_now, rounds });
        (self.sent, self.given) = (Some(step), self.given.max(Some(step)));
        if took_part {
            self.reached = step;
            self.aborts = Aborts::default();
            self.tenure = Some(Tenure { first: self.tenure.map_or(epoch, |tenure| tenure.first), last: epoch });
        }
    }

    /// The worker is in a loop again, if it was resting.
    fn stop_resting(&mut self) {
        if self.rest.take().is_some() {
            (self.released, self.ended, self.finished_by) = (false, false, None);
        }
    }

    /// A worker that is due to leave doesn't wait for ever for a commit record. See [`crate::notice`].
    fn release_if_detained(&mut self, cx: &mut Context, serial: Serial) {
        let awaited = self.awaited.as_ref().map(|awaited| awaited.step.attempt);
        let attempt = awaited.or(self.dropped.and(self.opened)).filter(|_| self.going);
        self.detained_since = attempt.map(|_| self.detained_since.unwrap_or(cx.now));
        if let Some((attempt, since)) = attempt.zip(self.detained_since)
            && cx.since(since) >= crate::notice::patience(&cx.record)
        {
            (self.opened, self.awaited, self.dropped, self.present) = (None, None, None, false);
            self.ended = true;
            cx.tell(serial, ToWorker::End(Ending::Preempted));
            cx.tell(serial, ToWorker::Forgotten(attempt));
        }
    }

    fn end(&mut self, cx: &mut Context, serial: Serial, ending: Ending) {
        if !std::mem::replace(&mut self.ended, true) {
            cx.tell(serial, ToWorker::End(ending));
        }
    }
}

impl Host {
    pub fn handle_attached(&mut self, now: Time, serial: Serial, introduction: Introduction) {
        self.cx.now = self.clock.advance(now);
        self.workers
            .insert(serial, Worker { introduction, heard: self.cx.now, going: self.leaving, ..Worker::default() });
        self.tend_workers();
    }

    pub fn handle_gone(&mut self, serial: Serial) {
        self.finished_by = self.workers.remove(&serial).and_then(|worker| worker.finished_by).or(self.finished_by);
        self.tend_workers();
    }

    /// The worker's process was awake a moment ago.
    pub fn handle_beat(&mut self, serial: Serial) {
        let now = self.cx.now;
        self.for_workers(&[serial], |worker| worker.heard = now);
    }

    /// The attempt whose submissions are wanted.
    pub fn open_attempt(&self) -> Option<AttemptId> {
        self.attempt.as_ref().map(|attempt| attempt.id)
    }

    /// What a worker has submitted for [`Self::open_attempt`] since the last call: places and encoded signatures.
    pub fn handle_submissions<'a>(
        &mut self,
        serial: Serial,
        submissions: impl IntoIterator<Item = (u64, &'a [u8])>,
    ) -> Result<(), Scribble> {
        let attempt = self.attempt.as_mut().ok_or(Scribble)?;
        let seat = attempt.seat_of(serial).ok_or(Scribble)?;
        submissions
            .into_iter()
            .try_for_each(|(place, signature)| attempt.handle_submission(&mut self.catalogue, seat, place, signature))
    }

    /// All that the worker submitted before it sent this must have been handed in.
    pub fn handle_worker(&mut self, now: Time, serial: Serial, message: ToAgent) {
        self.cx.now = self.clock.advance(now);
        let Self { cx, workers, attempt, .. } = self;
        let Some(worker) = workers.get_mut(&serial) else { return };
        worker.heard = cx.now;
        let seated = |id: AttemptId| attempt.as_ref().filter(|attempt| attempt.id == id)?.seat_of(serial);
        match message {
            ToAgent::Wait(id, key) => {
                if let (Some(seat), Some(attempt)) = (seated(id), attempt) {
                    attempt.handle_wait(cx, seat, key);
                }
                return;
            }
            ToAgent::Close { attempt: id, hashes, last, finish } => {
                if let (Some(seat), Some(attempt)) = (seated(id), attempt) {
                    attempt.handle_close(cx, seat, hashes, last, finish, |serial| {
                        workers.get(&serial).is_some_and(|worker| worker.going)
                    });
                }
                return;
            }
            ToAgent::Abandon(id) | ToAgent::Abort(id) => {
                let trouble = if message == ToAgent::Abort(id) { Trouble::Aborted } else { Trouble::Abandoned };
                if let (Some(_), Some(attempt)) = (seated(id), attempt) {
                    attempt.complain(cx, trouble(serial));
                }
                if let Some(times) = worker.aborts.handle_abort(cx.now) {
                    cx.tell(serial, ToWorker::KeptGivingUp { times });
                }
            }
            ToAgent::Copied { snapshot, place, copied } => {
                if let Some(saving) = self.saving.as_mut().filter(|saving| saving.is(snapshot)) {
                    saving.handle_copied(cx, serial, place, copied);
                }
            }
            ToAgent::HashedForSnapshot { snapshot, hashes } => {
                if let Some(saving) = self.saving.as_mut().filter(|saving| saving.is(snapshot)) {
                    saving.handle_hashed(cx, serial, Some(hashes));
                }
            }
            ToAgent::Reached(step) => {
                worker.stop_resting();
                (worker.reached, worker.present) = (step, true);
                worker.catch_up.handle_reached(cx, step);
                self.failed_replays.handle_reached(step);
            }
            ToAgent::ReplayFailed(step) => self.failed_replays.handle_failure(&cx.committed, step),
            ToAgent::Resume => {
                worker.stop_resting();
                worker.missed_end.handle_resume();
            }
            ToAgent::Hashed { attempt, hashes } => {
                worker.checks.handle_hashed(cx.now, attempt, hashes);
                // This comes in every step, and can usually wait for a tick.
                if !state_checks::follows_snapshot(&cx.record, cx.record.agreed) {
                    return;
                }
            }
            ToAgent::Flush => {
                worker.is_flushing = worker.given > Some(worker.confirmed);
                cx.send(ToLeader::Flush);
            }
            ToAgent::Noticed => worker.going = true,
            ToAgent::Drifted { passed } => {
                worker.checks.handle_failed_replay(&cx.committed, passed);
                worker.heal();
                (worker.opened, worker.awaited) = (None, None);
                // It has ignored any word that the job is over, and is told again.
                worker.ended = false;
            }
            ToAgent::Rest(rest) => {
                if rest == Rest::Ended && worker.sent.is_some() && worker.reached == cx.record.agreed {
                    worker.finished_by = Some(cx.record.last_agreed);
                }
                worker.aborts = Aborts::default();
                (worker.rest, worker.released, worker.present, worker.candidate) = (Some(rest), false, false, false)
            }
        }
        self.tend_workers();
    }

    pub(super) fn for_workers(&mut self, serials: &[Serial], change: impl Fn(&mut Worker)) {
        serials.iter().for_each(|serial| self.workers.get_mut(serial).into_iter().for_each(&change));
    }

    /// Tells the workers that wait, if it `concerns` them. Silent and resting ones are left out, or their sockets would fill.
    pub(super) fn pass_on(&mut self, news: &ToWorker<Buffer>, concerns: impl Fn(&Worker) -> bool) {
        let busy = self.attempt.as_ref().map(Attempt::busy).unwrap_or_default();
        for (serial, worker) in &self.workers {
            if concerns(worker)
                && worker.silence(self.cx.now).is_none()
                && worker.rest != Some(Rest::Aside)
                && !worker.released
                && (!busy.contains(serial) || worker.awaited.is_some() || worker.is_flushing)
            {
                self.cx.tell(*serial, news.clone());
            }
        }
    }

    /// A new leader has kept only the `shared` steps of those that we knew of from the `old` record.
    pub(super) fn give_up_steps(&mut self, shared: Shared, old: &Record) {
        let is_given_up = |attempt: &&mut Attempt| shared != Shared::Unknown && !shared.includes(Some(attempt.step));
        let given_up = self.attempt.as_mut().filter(is_given_up);
        let voted = given_up.as_ref().and_then(|attempt| attempt.results().cloned());
        given_up.into_iter().for_each(Attempt::forget_vote);
        let cx = &mut self.cx;
        for (&serial, worker) in &mut self.workers {
            if shared != Shared::Unknown && !refusals::is_fence_committed(cx) {
                let awaited = worker.awaited.take_if(|it| !shared.includes(Some(it.step.step))).map(|it| it.step);
                let step = awaited.or(voted.clone().filter(|step| worker.opened == Some(step.attempt)));
                worker.dropped = worker.dropped.or(step.map(|it| Dropped { attempt: it.attempt, step: it.step }));
            }
            if let Some(Awaited { step, .. }) = worker.awaited.take_if(|it| !shared.includes(Some(it.step.step))) {
                (worker.opened, worker.present) = (None, false);
                match shared {
                    Shared::Unknown => cx.tell(serial, ToWorker::Forgotten(step.attempt)),
                    _ => cx.tell(serial, ToWorker::Void { attempt: step.attempt, mismatch: None }),
                }
            }
            if !shared.includes(worker.given) {
                let kept = if let Shared::UpTo(kept) = shared { kept } else { None };
                cx.tell(serial, ToWorker::GivenUp(kept));
                (worker.given, worker.confirmed) = (kept, worker.confirmed.min(kept.unwrap_or_default()));
                (worker.is_flushing, worker.ended) = (false, false);
            }
            // If not even a snapshot is left, the job needs an initial state again, which only a new process has.
            let changed = worker.sent.is_some() || worker.has_lost_initial_state;
            if changed && cx.record.commit.snapshot.is_none() && !std::mem::replace(&mut worker.ended, true) {
                let why = "the job has gone back to its very beginning, so this worker must be started again";
                cx.tell(serial, ToWorker::Incompatible(why.into()));
            }
            worker.checks.keep_shared(shared);
            // The step whose hash was to check the replay may be among those given up.
            let is_unchecked = worker.checks.is_deferred() && worker.sent == Some(cx.record.agreed);
            if !shared.includes(worker.sent) {
                worker.forget_state();
            } else if is_unchecked {
                worker.check_newest_state(cx, serial, old);
            }
        }
    }

    /// A learner that nothing can check any more loads the state again, since it may have drifted unnoticed.
    pub(super) fn forget_unchecked_states(&mut self) {
        let record = &self.cx.record;
        for worker in self.workers.values_mut() {
            if worker.sent == Some(record.agreed) && worker.checks.is_beyond_checking(record) {
                worker.forget_state();
            }
        }
    }

    /// An agreed step shows that there are live members, whose way of counting samples is the job's.
    pub(super) fn check_paces(&mut self) {
        let pace = self.cx.record.pace;
        for (serial, worker) in
            self.workers.iter_mut().filter(|(_, worker)| worker.introduction.pace != pace && !worker.ended)
        {
            worker.ended = true;
            let why = format!("this worker counts samples by {:?}, and the job by {pace:?}", worker.introduction.pace);
            self.cx.tell(*serial, ToWorker::Incompatible(why));
        }
    }

    /// Tells the members of an attempt that is over what became of it.
    pub(super) fn give_verdicts(&mut self, over: &Attempt) {
        let Self { cx, workers, supply, attempt: next, .. } = self;
        let verdict = match cx.record.verdict(cx.id(), over.id, over.step) {
            // No step is agreed without this host's vote, whatever the ledger has forgotten.
            Verdict::Forgotten if over.results().is_none() => Verdict::Void,
            verdict => verdict,
        };
        let mismatch = match &cx.record.cause {
            Some(Cause::Mismatch(mismatch)) if (mismatch.step, mismatch.epoch) == (over.step, over.epoch) => {
                Some(mismatch.clone())
            }
            _ => None,
        };
        if let Some(mismatch) = &mismatch {
            cx.out.push_back(Action::LogMismatch(mismatch.clone()));
        }
        let may_carry = mismatch.is_none() && !matches!(cx.record.cause, Some(Cause::Abort(_)));
        // The leader's description of the step is the one that replays are checked against.
        let agreed = over.results().filter(|_| verdict == Verdict::Agreed);
        let agreed = agreed.map(|own| cx.record.step(over.step).unwrap_or(own).clone());
        agreed.iter().for_each(|step| supply.hold(step.clone()));
        let is_due = |worker: &Worker| worker.opened == Some(over.id) && worker.dropped.is_none();
        for (&serial, worker) in workers.iter_mut().filter(|(_, worker)| is_due(worker)) {
            let goes_on = next.as_ref().is_some_and(|next| next.step == over.step && next.seat_of(serial).is_some());
            match (verdict, &agreed) {
                (_, Some(step)) => {
                    worker.awaited = Some(Awaited {
                        step: step.clone(),
                        is_last: over.was_last(serial),
                        advances: over.advances(serial),
                    });
                    continue;
                }
                (Verdict::Forgotten | Verdict::Agreed, None) => cx.tell(serial, ToWorker::Forgotten(over.id)),
                // The next opening says it, and lets the worker carry its gradients.
                _ if goes_on && may_carry && worker.sent.is_some() => {}
                _ => cx.tell(serial, ToWorker::Void { attempt: over.id, mismatch: mismatch.clone() }),
            }
            // One that was removed may still be stuck in that step, so it is no candidate until it says that it is back.
            worker.present &= cx.record.membership.contains(WorkerId { host: cx.id(), serial });
            worker.opened = None;
        }
    }

    /// Tells the worker what became of an attempt that a new leader dropped, once that is certain.
    fn settle_dropped(&mut self, serial: Serial, worker: &mut Worker, member: bool) {
        let Some((dropped, outcome)) = worker.dropped.and_then(|it| Some((it, it.outcome(&self.cx)?))) else { return };
        worker.dropped = None;
        if worker.opened.take_if(|opened| *opened == dropped.attempt).is_none() {
            return;
        }
        worker.present &= member;
        let goes_on = self.attempt.as_ref().is_some_and(|it| it.step == dropped.step && it.seat_of(serial).is_some());
        match outcome {
            Outcome::Unknown => self.cx.tell(serial, ToWorker::Forgotten(dropped.attempt)),
            // The next opening says it, and lets the worker carry its gradients.
            Outcome::Refused if goes_on && worker.sent.is_some() => {}
            Outcome::Refused => self.cx.tell(serial, ToWorker::Void { attempt: dropped.attempt, mismatch: None }),
        }
    }

    /// Gives every worker what it needs next, and tells the leader if that changes the roster.
    pub(super) fn tend_workers(&mut self) {
        let mut workers = std::mem::take(&mut self.workers);
        let mut crews = None;
        for (&serial, worker) in &mut workers {
            let member = self.crew.0.contains(&serial);
            self.settle_dropped(serial, worker, member);
            self.feed(serial, worker, member);
            worker.release_if_detained(&mut self.cx, serial);
            self.offer(serial, worker, &mut crews);
            self.see_off(serial, worker, member);
        }
        let is_saving = self.saving.as_ref().is_some_and(|saving| saving.step() == self.cx.record.agreed);
        state_checks::report(
            &mut self.cx,
            is_saving,
            workers.iter_mut().map(|(serial, worker)| (*serial, &mut worker.checks)),
        );
        self.workers = workers;
        self.supply.end_pass(&mut self.cx, self.starting > 0);
        self.saving.iter_mut().for_each(|saving| saving.check(&mut self.cx, &self.workers, &self.crew.0));
        let roster = self.roster();
        if self.cx.leader.is_some() && self.roster_sent.as_ref() != Some(&roster) {
            self.roster_sent = Some(roster.clone());
            self.cx.send(ToLeader::Roster(Box::new(roster)));
        }
    }

    fn feed(&mut self, serial: Serial, worker: &mut Worker, member: bool) {
        let Self { cx, supply, .. } = self;
        worker.confirm(cx, serial, worker.given.unwrap_or_default());
        worker.checks.settle_tie(&cx.record);
        if let Some(why) = worker.checks.verdict() {
            if !std::mem::replace(&mut worker.given_up, true) {
                cx.out.push_back(Action::GiveUp { launch: worker.introduction.launch });
                cx.tell(serial, ToWorker::Incompatible(why));
            }
            worker.ended = true;
            return;
        }
        let is_due = |awaited: &mut Awaited| awaited.advances || awaited.step.step <= cx.committed.step;
        if let Some(Awaited { step, is_last, .. }) = worker.awaited.take_if(is_due) {
            worker.apply(cx, serial, &step);
            if worker.going && is_last {
                worker.end(cx, serial, Ending::Preempted);
            }
        }
        let is_awaited = worker.sent.is_some_and(|sent| worker.reached < sent || !worker.present);
        worker.catch_up.watch(cx.now, is_awaited && !member && worker.rest.is_none());
        let is_stalled = worker.catch_up.has_stalled(cx);
        let away = worker.rest.is_some() || (worker.silence(cx.now).is_some() && !member) || is_stalled;
        if worker.catch_up.is_working() && !away {
            supply.note_progress(cx.now);
        }
        if worker.is_done() || worker.opened.is_some() || (away && !cx.record.finished) {
            worker.candidate = false;
            return;
        }
        // After a finish the other hosts are about to go, so the last snapshot is fetched even for one that is away.
        let released = cx.released();
        while worker.sent < Some(released) {
            let has_room =
                worker.sent.is_none_or(|sent| sent.0.saturating_sub(worker.reached.0) < supply::depth(&cx.record));
            let may_skip = worker.catch_up.is_losing_ground(cx, worker.reached);
            match supply.next_for(cx, worker.sent, may_skip).filter(|_| has_room && !away) {
                Some(Feed::Apply(commit)) => worker.apply(cx, serial, &commit),
                Some(Feed::Load(manifest)) => {
                    let (image, healing) = (Buffer::Snapshot(manifest.id), std::mem::take(&mut worker.healing));
                    worker.confirm(cx, serial, manifest.step);
                    worker.given = worker.given.max(Some(manifest.step));
                    cx.tell(serial, ToWorker::Load { step: manifest.step, model: manifest.model, image, healing });
                    (worker.sent, worker.reached, worker.present) = (Some(manifest.step), manifest.step, false);
                    worker.checks.handle_loaded();
                    worker.catch_up.handle_load(cx.now, &manifest);
                }
                None => break,
            }
        }
        if worker.sent == Some(released) && !member {
            // It may not be given the later steps yet, but its host may be the only one that can save them.
            supply.fetch_unsaved(cx, released);
        }
        // It stays a candidate while it applies each new step, or it would be none at the very moment of a commit.
        let behind = released.0.saturating_sub(worker.reached.0);
        let keeps_up = worker.present && worker.sent.is_some() && (behind == 0 || (worker.candidate && behind <= 2));
        worker.candidate = keeps_up && !member && !away && !worker.going && !worker.ended;
    }

    fn offer(&mut self, serial: Serial, worker: &mut Worker, crews: &mut Option<Arc<Crews>>) {
        let cx = &mut self.cx;
        let Some(attempt) =
            self.attempt.as_ref().filter(|_| worker.sent == Some(cx.record.agreed) && worker.opened.is_none())
        else {
            return;
        };
        let Some(seat) = attempt.seat_of(serial) else { return };
        // A learner that followed the members without hashing may be admitted before it is given another step.
        let step = cx.record.agreed;
        if let Some(hash) = cx.record.hash_after(step).filter(|_| !worker.checks.is_checked_at(step)) {
            worker.checks.handle_compared(step);
            cx.tell(serial, ToWorker::Verify { step, hash });
        }
        let mut opening = attempt.opening(cx, seat);
        if worker.knows_members_of.replace(attempt.epoch) != Some(attempt.epoch) {
            let all = cx
                .record
                .membership
                .crews
                .iter()
                .map(|crew| (crew.host.id, crew.members.iter().map(|member| member.serial).collect()));
            opening.members = Some(crews.get_or_insert_with(|| Arc::new(all.collect())).clone());
        }
        (worker.opened, worker.candidate) = (Some(attempt.id), false);
        cx.tell(serial, ToWorker::Open(opening));
    }

    fn see_off(&mut self, serial: Serial, worker: &mut Worker, member: bool) {
        let cx = &mut self.cx;
        let current = worker.sent == Some(cx.record.agreed);
        if worker.is_done() {
            let may_go = (!member || cx.record.finished) && !worker.stays_for_snapshot(cx);
            let has_result = worker.rest == Some(Rest::Ended) && worker.sent.is_some();
            let check = if has_result && !member { LastCheck::of(&cx.record, worker.reached) } else { LastCheck::Skip };
            let is_checked = check != LastCheck::Wait || worker.going;
            if may_go && is_checked && !std::mem::replace(&mut worker.released, true) {
                if let LastCheck::Compare(hash) = check {
                    cx.tell(serial, ToWorker::Verify { step: worker.reached, hash });
                }
                cx.tell(serial, ToWorker::Released);
            }
        } else if worker.going && worker.opened.is_none() && !(member && cx.record.can_step()) {
            worker.end(cx, serial, Ending::Preempted);
        } else if current && cx.record.cursor.is_exhausted(worker.introduction.pace) {
            worker.end(cx, serial, Ending::Finished);
        } else if current && cx.record.stopped {
            worker.end(cx, serial, Ending::Stopped);
        }
        let is_in_loop = worker.rest.is_none() && worker.silence(cx.now).is_none();
        if worker.missed_end.update(cx, worker.sent, is_in_loop && worker.sent <= Some(worker.reached)) {
            let is_over = cx.record.stopped || cx.record.cursor.is_exhausted(worker.introduction.pace);
            cx.tell(serial, ToWorker::MissedEnd(JobEnd { last: cx.record.agreed, is_over }));
        }
    }

    fn roster(&mut self) -> Roster {
        let (cx, crew) = (&self.cx, &self.crew.0);
        let active = |worker: &Worker| {
            worker.rest.is_none() && !worker.going && !worker.ended && worker.silence(cx.now).is_none()
        };
        let stalled = self.workers.iter().filter(|(_, worker)| worker.catch_up.has_stalled(cx));
        let stalled: Vec<Serial> = stalled.map(|(serial, _)| *serial).collect();
        let is_learner = |serial: &Serial| !crew.contains(serial) && !stalled.contains(serial);
        let learners = || self.workers.iter().filter(|(serial, worker)| is_learner(serial) && active(worker));
        let pace = learners().next().map_or(cx.record.pace, |(_, worker)| worker.introduction.pace);
        let finished_at = cx.record.finished.then_some(cx.record.agreed);
        let is_ready = |worker: &Worker| worker.candidate && finished_at.is_none_or(|last| worker.reached == last);
        let ready = learners().filter(|(_, worker)| is_ready(worker) && worker.introduction.pace == pace);
        let member = |(&serial, worker): (&Serial, &Worker)| Member {
            serial,
            pid: worker.introduction.pid,
            batch: worker.introduction.batch,
        };
        let mut candidates: Vec<Member> = ready.map(member).collect();
        // Workers of a host that has just woken up look silent for a moment.
        let waking = self.workers.iter().filter(|(serial, worker)| {
            !crew.contains(serial) && worker.silence(cx.now).is_some_and(|silence| silence < 2 * SILENT)
        });
        let coming =
            self.starting + (learners().filter(|(_, worker)| !worker.candidate).count() + waking.count()) as u32;
        self.gathering = (!candidates.is_empty()).then(|| self.gathering.unwrap_or(cx.now));
        let gathering = coming > 0 && self.gathering.is_some_and(|since| cx.since(since) < GATHERING);
        if gathering || !self.must_reach.is_empty() {
            candidates.clear();
        }
        let is_near = |worker: &Worker| {
            worker.sent.is_some()
                && worker.reached.0.saturating_add(2 * supply::depth(&cx.record)) >= cx.committed.step.0
        };
        let founder = learners().find(|(_, worker)| cx.record.commit.snapshot.is_none() && worker.sent.is_none());
        let flushing = self.workers.iter().filter(|(serial, _)| !crew.contains(serial));
        let flushing = flushing.filter_map(|(serial, worker)| Some((*serial, worker.waits_at(cx)?))).collect();
        let is_behind = |serial: &Serial| self.workers.get(serial).is_some_and(|it| it.sent < Some(cx.released()));
        let replay_limits = self.workers.values().filter_map(|worker| worker.checks.replay_limit());
        Roster {
            replay_limit: replay_limits.chain(self.failed_replays.limit()).max_by_key(|limit| limit.step),
            stranded: crew.iter().copied().filter(|serial| self.supply.is_failing() && is_behind(serial)).collect(),
            flushing,
            is_resuming: learners().any(|(_, worker)| worker.missed_end.resumes()),
            finished_by: self.finished_by,
            epoch: self.crew.1,
            alive: self.workers.keys().copied().collect(),
            resting: self.workers.iter().filter_map(|(serial, worker)| Some((*serial, worker.rest?))).collect(),
            going: crew.iter().copied().filter(|serial| self.workers.get(serial).is_some_and(|it| it.going)).collect(),
            candidates,
            finished_at,
            pace,
            coming,
            listening: crew.is_empty() && self.must_reach.is_empty() && learners().any(|(_, worker)| is_near(worker)),
            founder: founder.map(|(serial, worker)| (*serial, worker.introduction.state_bytes)),
            stalled,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::commit::CommitRecord;

    #[test]
    fn a_worker_hears_of_no_commit_beyond_the_step_that_it_is_given() {
        let committed = Arc::new(CommitRecord { step: Step(17), ..CommitRecord::default() });
        let mut cx = Context { committed, ..Context::default() };
        Worker::default().apply(&mut cx, 1, &AgreedStep { step: Step(4), ..AgreedStep::default() });
        assert_eq!(cx.out.front(), Some(&Action::Tell(1, ToWorker::Committed(Step(4)))));
    }
}

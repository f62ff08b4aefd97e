//! The host's workers: what each has been told, what it is told next, and what the leader is told of them.

use std::sync::Arc;
use std::time::Duration;

use super::attempt::{Attempt, Scribble};
use super::state_checks::{self, StateChecks};
use super::supply::{self, Feed};
use super::{Action, Context, Host};
use crate::audit::SavedHash;
use crate::clock::ms;
use crate::local::{Crews, Introduction, ToAgent, ToWorker};
use crate::membership::Member;
use crate::message::{Holdup, Rest, Roster, SavedSlices, ToLeader, Trouble};
use crate::piece::Buffer;
use crate::record::{Cause, Verdict};
use crate::saved::Commit;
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
    /// It is in its loop.
    present: bool,
    healing: bool,
    checks: StateChecks,
    candidate: bool,
    /// The attempt that it was offered and has had no verdict on.
    opened: Option<AttemptId>,
    knows_members_of: Option<Epoch>,
    rest: Option<Rest>,
    released: bool,
    /// It is to leave at the next boundary; and has been told to end its loop.
    pub going: bool,
    ended: bool,
    /// The members finished the job while it was catching up.
    missed_finish: bool,
    /// It has been told that it has drifted too often.
    given_up: bool,
}

impl Worker {
    pub fn forget_members(&mut self) {
        self.knows_members_of = None;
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

    pub fn forget_state(&mut self) {
        (self.sent, self.candidate) = (None, false);
    }

    pub fn note_finish(&mut self) {
        self.missed_finish = !self.is_done();
    }

    /// Whether its state is that after `step`, or will be. Only the founder may offer a state of its own.
    pub fn will_reach(&self, cx: &Context, step: Step) -> bool {
        self.sent.map_or(cx.record.snapshot.is_none(), |sent| sent <= step) && !self.stops_before(step)
    }

    /// A worker whose loop has ended applies nothing more, whatever it has been sent.
    pub fn stops_before(&self, step: Step) -> bool {
        self.is_done() && self.reached < step
    }

    fn is_done(&self) -> bool {
        matches!(self.rest, Some(Rest::Ended | Rest::Noticed))
    }

    fn apply(&mut self, cx: &mut Context, serial: Serial, commit: &Commit) {
        let Commit { attempt, step, epoch, state_hash, .. } = *commit;
        let took_part = self.opened.take() == Some(attempt);
        let saved = cx.record.hash_after(step).map_or(SavedHash::Before(state_hash), SavedHash::After);
        let hash_now =
            if took_part { self.checks.commits(&cx.record, step) } else { self.checks.replays(&cx.record, step) };
        let rounds = commit.buffers().map(|(buffer, _)| buffer).collect();
        cx.tell(serial, ToWorker::Apply { attempt, step, epoch, saved, hash_now, rounds });
        self.sent = Some(step);
        if took_part {
            self.reached = step;
        }
    }

    fn end(&mut self, cx: &mut Context, serial: Serial, rest: Rest) {
        if !std::mem::replace(&mut self.ended, true) {
            cx.tell(serial, ToWorker::End { rest, unless_bound: false });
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
        self.workers.remove(&serial);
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
            ToAgent::Close { attempt: id, hashes, last } => {
                if let (Some(seat), Some(attempt)) = (seated(id), attempt) {
                    attempt.handle_close(cx, seat, hashes, last, |serial| {
                        workers.get(&serial).is_some_and(|worker| worker.going)
                    });
                }
                return;
            }
            ToAgent::Abandon(id) | ToAgent::Abort(id) => {
                let trouble = if message == ToAgent::Abort(id) { Trouble::Aborted } else { Trouble::Abandoned };
                if let (Some(_), Some(attempt)) = (seated(id), attempt) {
                    attempt.complain(cx, trouble);
                }
            }
            ToAgent::Copied { snapshot, place, state_bytes, model, hashes } => {
                let copied = SavedSlices { state_bytes, model, hashes };
                self.saving =
                    self.saving.take().and_then(|saving| saving.handle_copied(cx, serial, snapshot, place, copied));
            }
            ToAgent::Reached(step) => {
                if worker.rest.take().is_some() {
                    (worker.released, worker.ended) = (false, false);
                }
                (worker.reached, worker.present) = (step, true);
            }
            ToAgent::Hashed { attempt, hashes } => {
                worker.checks.handle_hashed(cx.now, attempt, hashes);
                // This comes in every step, and can usually wait for a tick.
                if !state_checks::follows_snapshot(&cx.record, cx.record.committed) {
                    return;
                }
            }
            ToAgent::Noticed => worker.going = true,
            ToAgent::Drifted => {
                worker.heal();
                worker.opened = None;
                worker.ended &= worker.going;
            }
            ToAgent::Rest(rest) => {
                (worker.rest, worker.released, worker.present, worker.candidate) = (Some(rest), false, false, false)
            }
        }
        self.tend_workers();
    }

    pub(super) fn for_workers(&mut self, serials: &[Serial], change: impl Fn(&mut Worker)) {
        serials.iter().for_each(|serial| self.workers.get_mut(serial).into_iter().for_each(&change));
    }

    /// Silent and resting workers are left out, or their sockets would fill.
    pub(super) fn pass_on(&mut self, holdup: Holdup) {
        let busy = self.attempt.as_ref().map(Attempt::busy).unwrap_or_default();
        for (serial, worker) in &self.workers {
            if worker.silence(self.cx.now).is_none()
                && worker.rest != Some(Rest::Aside)
                && !worker.released
                && !busy.contains(serial)
            {
                self.cx.tell(*serial, ToWorker::Holdup(holdup.clone()));
            }
        }
    }

    /// If not even a snapshot is left, the job needs an initial state again, which only a new process has.
    pub(super) fn give_up_states(&mut self) {
        for (serial, worker) in &mut self.workers {
            let changed = worker.sent.is_some() || worker.healing;
            if changed && self.cx.record.snapshot.is_none() && !std::mem::replace(&mut worker.ended, true) {
                let why = "the job has gone back to its very beginning, so this worker must be started again";
                self.cx.tell(*serial, ToWorker::Incompatible(why.into()));
            }
            worker.forget_state();
        }
    }

    /// A commit shows that there are live members, whose way of counting samples is the job's.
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
        let verdict = cx.record.verdict(cx.id(), over.id, over.step);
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
        if let (Verdict::Committed, Some(seal)) = (verdict, over.results()) {
            supply.hold(seal.clone());
        }
        for (&serial, worker) in workers.iter_mut().filter(|(_, worker)| worker.opened == Some(over.id)) {
            let goes_on = next.as_ref().is_some_and(|next| next.step == over.step && next.seat_of(serial).is_some());
            match (verdict, over.results()) {
                (Verdict::Committed, Some(seal)) => {
                    worker.apply(cx, serial, seal);
                    if worker.going && over.was_last(serial) {
                        worker.end(cx, serial, Rest::Noticed);
                    }
                }
                // A cold leader found it logged by others. It is fetched like any step, and is then the verdict.
                (Verdict::Committed, None) => continue,
                (Verdict::Forgotten, _) => cx.tell(serial, ToWorker::Forgotten(over.id)),
                // The next opening says it, and lets the worker carry its gradients.
                _ if goes_on && may_carry && worker.sent.is_some() => {}
                _ => cx.tell(serial, ToWorker::Void { attempt: over.id, mismatch: mismatch.clone() }),
            }
            // One that was removed may still be stuck in that step, so it is no candidate until it says that it is back.
            worker.present &=
                verdict == Verdict::Committed || cx.record.membership.contains(WorkerId { host: cx.id(), serial });
            worker.opened = None;
        }
    }

    /// Gives every worker what it needs next, and tells the leader if that changes the roster.
    pub(super) fn tend_workers(&mut self) {
        let mut workers = std::mem::take(&mut self.workers);
        let mut crews = None;
        for (&serial, worker) in &mut workers {
            let member = self.crew.0.contains(&serial);
            self.feed(serial, worker, member);
            self.offer(serial, worker, &mut crews);
            self.see_off(serial, worker, member);
        }
        state_checks::report(&mut self.cx, workers.iter_mut().map(|(serial, worker)| (*serial, &mut worker.checks)));
        self.workers = workers;
        self.supply.end_pass(&mut self.cx, self.starting > 0);
        self.saving = self.saving.take().and_then(|saving| saving.check(&mut self.cx, &self.workers, &self.crew.0));
        let roster = self.roster();
        if self.cx.leader.is_some() && self.roster_sent.as_ref() != Some(&roster) {
            self.roster_sent = Some(roster.clone());
            self.cx.send(ToLeader::Roster(roster));
        }
    }

    fn feed(&mut self, serial: Serial, worker: &mut Worker, member: bool) {
        let Self { cx, supply, .. } = self;
        if let Some(why) = worker.checks.verdict() {
            if !std::mem::replace(&mut worker.given_up, true) {
                cx.out.push_back(Action::GiveUp { launch: worker.introduction.launch });
                cx.tell(serial, ToWorker::Incompatible(why));
            }
            worker.ended = true;
            return;
        }
        let away = worker.rest.is_some() || (worker.silence(cx.now).is_some() && !member && worker.opened.is_none());
        if worker.is_done() || worker.opened == Some(cx.record.attempt) || (away && !cx.record.finished) {
            worker.candidate = false;
            return;
        }
        // After a finish the other hosts are about to go, so the last snapshot is fetched even for one that is away.
        while worker.sent != Some(cx.record.committed) {
            let has_room =
                worker.sent.is_none_or(|sent| sent.0.saturating_sub(worker.reached.0) < supply::depth(&cx.record));
            match supply.next(cx, worker.sent).filter(|_| has_room && !away) {
                Some(Feed::Apply(commit)) => worker.apply(cx, serial, &commit),
                Some(Feed::Load(manifest)) => {
                    worker.opened.take().into_iter().for_each(|attempt| cx.tell(serial, ToWorker::Forgotten(attempt)));
                    let (image, healing) = (Buffer::Snapshot(manifest.id), std::mem::take(&mut worker.healing));
                    cx.tell(serial, ToWorker::Load { step: manifest.step, model: manifest.model, image, healing });
                    (worker.sent, worker.reached, worker.present) = (Some(manifest.step), manifest.step, false);
                    worker.checks.handle_loaded();
                }
                None => break,
            }
        }
        // It stays a candidate while it applies each new step, or it would be none at the very moment of a commit.
        let behind = cx.record.committed.0.saturating_sub(worker.reached.0);
        let keeps_up = worker.present && worker.sent.is_some() && (behind == 0 || (worker.candidate && behind <= 2));
        worker.candidate = keeps_up && !member && !away && !worker.going && !worker.ended;
    }

    fn offer(&mut self, serial: Serial, worker: &mut Worker, crews: &mut Option<Arc<Crews>>) {
        let cx = &mut self.cx;
        let Some(attempt) =
            self.attempt.as_ref().filter(|_| worker.sent == Some(cx.record.committed) && worker.opened.is_none())
        else {
            return;
        };
        let Some(seat) = attempt.seat_of(serial) else { return };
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
        let current = worker.sent == Some(cx.record.committed);
        if worker.is_done() {
            if (!member || cx.record.finished) && !std::mem::replace(&mut worker.released, true) {
                cx.tell(serial, ToWorker::Released);
            }
        } else if worker.going && worker.opened.is_none() && !(member && cx.record.can_step()) {
            worker.end(cx, serial, Rest::Noticed);
        } else if current && (cx.record.stopped || cx.record.cursor.is_exhausted(worker.introduction.pace)) {
            worker.end(cx, serial, Rest::Ended);
        } else if current && std::mem::take(&mut worker.missed_finish) && cx.record.finished {
            cx.tell(serial, ToWorker::End { rest: Rest::Ended, unless_bound: true });
        }
    }

    fn roster(&mut self) -> Roster {
        let (cx, crew) = (&self.cx, &self.crew.0);
        let active = |worker: &Worker| {
            worker.rest.is_none() && !worker.going && !worker.ended && worker.silence(cx.now).is_none()
        };
        let learners = || self.workers.iter().filter(|(serial, worker)| !crew.contains(serial) && active(worker));
        let pace = learners().next().map_or(cx.record.pace, |(_, worker)| worker.introduction.pace);
        let ready = learners().filter(|(_, worker)| worker.candidate && worker.introduction.pace == pace);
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
                && worker.reached.0.saturating_add(2 * supply::depth(&cx.record)) >= cx.record.committed.0
        };
        let founder = learners().find(|(_, worker)| cx.record.snapshot.is_none() && worker.sent.is_none());
        Roster {
            epoch: self.crew.1,
            alive: self.workers.keys().copied().collect(),
            resting: self.workers.iter().filter_map(|(serial, worker)| Some((*serial, worker.rest?))).collect(),
            going: crew.iter().copied().filter(|serial| self.workers.get(serial).is_some_and(|it| it.going)).collect(),
            candidates,
            pace,
            coming,
            listening: crew.is_empty() && self.must_reach.is_empty() && learners().any(|(_, worker)| is_near(worker)),
            founder: founder.map(|(serial, worker)| (*serial, worker.introduction.state_bytes)),
        }
    }
}

//! Telling workers what became of their attempts, and of the steps that a new leader has given up.

use super::offer::{Awaited, Offer};
use super::refusals::{Dropped, Outcome};
use super::states::Flush;
use super::{Worker, refusals};
use crate::host::attempt::Attempt;
use crate::host::{Action, Context, Host};
use crate::job_state::{Cause, JobState, Verdict};
use crate::lineage::Shared;
use crate::local::ToWorker;
use crate::{Serial, WorkerId};

impl Worker {
    /// Has a state whose check was put off compared with a saved hash, or doubted if there is none.
    fn check_newest_state(&mut self, cx: &mut Context, serial: Serial, old: &JobState) {
        let step = cx.job.agreed;
        // The first step that is given up has the members' hash of the state before it.
        let Some(hash) = cx.job.hash_after(step).or(old.hash_after(step)) else { return self.doubt_unchecked_state() };
        self.checks.verify(cx, serial, step, hash);
    }
}

impl Host {
    /// Tells the members of an attempt that is over what became of it.
    pub(in crate::host) fn give_verdicts(&mut self, over: &Attempt) {
        let Self { cx, workers, supply, attempt: next, .. } = self;
        let verdict = match cx.job.verdict(cx.id(), over.id, over.step) {
            // No step is agreed without this host's vote, whatever the ledger has forgotten.
            Verdict::Forgotten if over.results().is_none() => Verdict::Void,
            verdict => verdict,
        };
        let mismatch = match &cx.job.cause {
            Some(Cause::Mismatch(mismatch)) if (mismatch.step, mismatch.epoch) == (over.step, over.epoch) => {
                Some(mismatch.clone())
            }
            _ => None,
        };
        if let Some(mismatch) = &mismatch {
            cx.out.push_back(Action::LogMismatch(mismatch.clone()));
        }
        let may_carry = mismatch.is_none() && !matches!(cx.job.cause, Some(Cause::Abort(_)));
        // The leader's description of the step is the one that replays are checked against.
        let agreed = over.results().filter(|_| verdict == Verdict::Agreed);
        let agreed = agreed.map(|own| cx.job.step(over.step).unwrap_or(own).clone());
        agreed.iter().for_each(|step| supply.hold(step.clone()));
        let is_due = |worker: &Worker| worker.offer.undecided() == Some(over.id);
        for (&serial, worker) in workers.iter_mut().filter(|(_, worker)| is_due(worker)) {
            let goes_on = next.as_ref().is_some_and(|next| next.step == over.step && next.seat_of(serial).is_some());
            match (verdict, &agreed) {
                (_, Some(step)) => {
                    worker.offer = Offer::Agreed(Awaited {
                        step: step.clone(),
                        is_last: over.was_last(serial),
                        advances: over.advances(serial),
                    });
                    continue;
                }
                (Verdict::Forgotten | Verdict::Agreed, None) => cx.tell(serial, ToWorker::Forgotten(over.id)),
                // The next opening says it, and lets the worker carry its gradients.
                _ if goes_on && may_carry && worker.sent.is_some() => {}
                _ => {
                    worker.is_away = true;
                    cx.tell(serial, ToWorker::Void { attempt: over.id, mismatch: mismatch.clone() });
                }
            }
            // One that was removed may still be stuck in that step, so it is no candidate until it says that it is back.
            worker.presence.handle_aborted(cx.job.membership.contains(WorkerId { host: cx.id(), serial }));
            worker.offer = Offer::None;
        }
    }

    /// Tells a member that has not ended the open attempt that it is void, so that its loop puts the state back. No step is
    /// agreed without this host's vote.
    pub(in crate::host) fn refuse_open_attempt(&mut self, serial: Serial) {
        let Some((attempt, worker)) = self.attempt.as_mut().zip(self.workers.get_mut(&serial)) else { return };
        attempt.refuse();
        worker.offer = Offer::Refused(attempt.id);
        worker.presence.leave_loop();
        self.cx.tell(serial, ToWorker::Void { attempt: attempt.id, mismatch: None });
    }

    /// Tells the worker what became of an attempt that a new leader dropped, once that is certain.
    pub(super) fn settle_dropped(&mut self, serial: Serial, worker: &mut Worker, member: bool) {
        let Offer::Dropped(dropped) = worker.offer else { return };
        let Some(outcome) = dropped.outcome(&self.cx, &self.witness) else { return };
        worker.offer = Offer::None;
        if !member {
            worker.presence.leave_loop();
        }
        let goes_on = self.attempt.as_ref().is_some_and(|it| it.step == dropped.step && it.seat_of(serial).is_some());
        match outcome {
            Outcome::Unknown => self.cx.tell(serial, ToWorker::Forgotten(dropped.attempt)),
            // The next opening says it, and lets the worker carry its gradients.
            Outcome::Refused if goes_on && worker.sent.is_some() => {}
            Outcome::Refused => self.cx.tell(serial, ToWorker::Void { attempt: dropped.attempt, mismatch: None }),
        }
    }

    /// A new leader has kept only the `shared` steps of those that we knew of from the `old` record.
    pub(in crate::host) fn give_up_steps(&mut self, shared: Shared, old: &JobState) {
        let is_given_up = |attempt: &&mut Attempt| shared != Shared::Unknown && !shared.includes(Some(attempt.step));
        let given_up = self.attempt.as_mut().filter(is_given_up);
        let voted = given_up.as_ref().and_then(|attempt| attempt.results().cloned());
        given_up.into_iter().for_each(Attempt::forget_vote);
        let cx = &mut self.cx;
        for (&serial, worker) in &mut self.workers {
            let awaited = worker.offer.awaited().map(|it| it.step.clone()).filter(|it| !shared.includes(Some(it.step)));
            if shared != Shared::Unknown && !refusals::is_fence_saved(cx, &self.witness) {
                let voted = voted.clone().filter(|step| worker.offer.undecided() == Some(step.attempt));
                if let Some(step) = awaited.or(voted) {
                    worker.offer = Offer::Dropped(Dropped { attempt: step.attempt, step: step.step });
                }
            } else if let Some(step) = awaited {
                worker.offer = Offer::None;
                worker.presence.leave_loop();
                match shared {
                    Shared::Unknown => cx.tell(serial, ToWorker::Forgotten(step.attempt)),
                    _ => cx.tell(serial, ToWorker::Void { attempt: step.attempt, mismatch: None }),
                }
            }
            if !shared.includes(worker.given) {
                let kept = if let Shared::UpTo(kept) = shared { kept } else { None };
                cx.held.begin(serial);
                cx.tell(serial, ToWorker::GivenUp(kept));
                (worker.given, worker.confirmed) = (kept, worker.confirmed.min(kept.unwrap_or_default()));
                worker.flush = Flush::None;
                worker.dismissal.forget_telling();
            }
            // If not even a snapshot is left, the job needs an initial state again, which only a new process has.
            let changed = worker.last_sent.is_some();
            if changed && cx.job.commit.snapshot.is_none() && worker.dismissal.tell() {
                let why = "the job has gone back to its very beginning, so this worker must be started again";
                cx.tell(serial, ToWorker::Incompatible(why.into()));
            }
            worker.checks.keep_shared(shared);
            // The step whose hash was to check the replay may be among those given up.
            let newest = cx.job.agreed;
            let has_lost_hash = old.hash_after(newest).is_some() && cx.job.hash_after(newest).is_none();
            let is_unchecked = worker.sent == Some(newest)
                && (worker.checks.is_deferred() || (has_lost_hash && !worker.checks.is_checked_at(newest)));
            if !shared.includes(worker.sent) {
                worker.forget_state();
            } else if is_unchecked {
                worker.check_newest_state(cx, serial, old);
            }
        }
    }
}

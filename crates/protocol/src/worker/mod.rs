//! The worker: the rules of one training process, as a pure state machine.
//!
//! The user's loop drives it. Each call of the user's is a `poll_` method here, which handles the messages that have
//! arrived and says whether the call can return. If not, the shell waits for more messages, passes them to
//! [`Worker::receive`], and polls again. All effects go through a [`Process`].
//!
//! This file has the time between steps: joining, catching up and leaving. `attempt` has a step itself, and `replica`
//! has the rules for the state.

mod attempt;
mod error;
mod process;
mod replica;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::Poll;

pub use self::attempt::{LocalAttempt, Outcome, Receipt};
pub use self::error::{Error, Refusal};
pub use self::process::{AuditTask, Process, Snapshot, StepResults};
use self::replica::Replica;
use crate::local::{AttemptStart, ToAgent, ToWorker};
use crate::message::Rest;
use crate::{Step, WorkerId};

/// What the agent believes about the worker's loop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Presence {
    /// The agent doesn't count on the worker until it sends [`ToAgent::Reached`].
    Unconfirmed,
    InLoop,
    Resting(Rest),
}

impl Presence {
    fn unconfirm(&mut self) {
        if *self == Self::InLoop {
            *self = Self::Unconfirmed;
        }
    }

    /// A worker whose attempt has ended without it may have been removed as stuck, and must show that it is not.
    fn note<B>(&mut self, message: &ToWorker<B>) {
        if matches!(message, ToWorker::Void { .. } | ToWorker::Forgotten(_)) {
            self.unconfirm();
        }
    }
}

/// The result of [`Worker::poll_next_step`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Next {
    /// Something was done, such as replaying one step. Poll again at once.
    Progress,
    /// Nothing can be done until a message or a notice arrives.
    Pending,
    /// [`Worker::attempt`] is the step to compute.
    Step,
    /// The loop has ended. Wait with [`Worker::poll_released`] before leaving.
    Ended(Rest),
}

/// One worker. `B` names a buffer in the host's shared memory.
#[derive(Clone, Debug, Hash)]
pub struct Worker<B> {
    /// Messages that are not handled yet. The host sends only a few steps ahead of what the worker has applied.
    inbox: VecDeque<ToWorker<B>>,
    replica: Replica,
    presence: Presence,
    /// The members of the newest epoch that the worker has been told of, in rank order.
    members: Arc<[WorkerId]>,
    /// The newest attempt that it has been offered and has not begun.
    offer: Option<AttemptStart>,
    attempt: Option<LocalAttempt<B>>,
    /// The last step of the user's loop.
    until: Option<Step>,
    /// Why the loop ends before its next step.
    ending: Option<Rest>,
    notice_reported: bool,
}

impl<B> Default for Worker<B> {
    fn default() -> Self {
        Self {
            inbox: VecDeque::new(),
            replica: Replica::default(),
            presence: Presence::Unconfirmed,
            members: Arc::default(),
            offer: None,
            attempt: None,
            until: None,
            ending: None,
            notice_reported: false,
        }
    }
}

impl<B> Worker<B> {
    /// Queues a message from the agent. It is handled by a later poll.
    pub fn receive(&mut self, message: ToWorker<B>) {
        self.inbox.push_back(message);
    }

    /// The last step in the worker's state.
    pub fn applied(&self) -> Step {
        self.replica.applied()
    }

    /// The first buffer of the messages that are not handled yet. Between attempts, no earlier one is in use.
    pub fn oldest_buffer(&self) -> Option<&B> {
        self.inbox.iter().find_map(|message| match message {
            ToWorker::Load { image, .. } => Some(image),
            ToWorker::Apply { rounds, .. } => rounds.first(),
            ToWorker::Result { round, .. } => Some(round),
            _ => None,
        })
    }

    /// Whether the agent has been told that the worker's loop has ended.
    pub fn has_ended(&self) -> bool {
        matches!(self.presence, Presence::Resting(Rest::Ended | Rest::Noticed))
    }

    /// Waits until the state is the job's newest snapshot, or the worker is to leave.
    pub fn poll_join<P: Process<Buffer = B>>(&mut self, process: &mut P) -> Result<Poll<()>, P::Error> {
        while self.replica.is_initial() && self.ending.is_none() && !process.has_notice() {
            let Some(message) = self.inbox.pop_front() else { return Ok(Poll::Pending) };
            self.handle_between_steps(process, message)?;
        }
        Ok(Poll::Ready(()))
    }

    /// Does one thing on the way to the next step. The loop ends once step `until` is applied.
    ///
    /// # Panics
    /// If the last attempt has not been ended by [`Self::poll_commit`] or [`Self::poll_abandon`].
    pub fn poll_next_step<P: Process<Buffer = B>>(
        &mut self,
        process: &mut P,
        until: Option<Step>,
    ) -> Result<Next, P::Error> {
        assert!(self.attempt.is_none(), "the last attempt has not ended");
        self.until = until;
        let done = !self.replica.is_wrong() && until.is_some_and(|until| self.applied() >= until);
        if let Some(rest) = self.ending.or(done.then_some(Rest::Ended)) {
            // Only a notice is for good. After the others have finished, a new loop starts the job again.
            self.ending = self.ending.filter(|rest| *rest == Rest::Noticed);
            self.rest(process, rest)?;
            return Ok(Next::Ended(rest));
        }
        if let Some(message) = self.inbox.pop_front() {
            self.handle_between_steps(process, message)?;
        } else if self.presence != Presence::InLoop && !self.replica.is_initial() {
            self.report_position(process)?;
        } else if process.has_unread_messages() {
            // They may replace the offer.
            return Ok(Next::Pending);
        } else if let Some(start) = self.offer.take() {
            self.begin(process, start, None)?;
        } else if process.has_notice() {
            self.ending = Some(Rest::Noticed);
        } else {
            // The next attempt may be long in coming.
            self.replica.audit_result(process)?;
            return Ok(Next::Pending);
        }
        Ok(if self.attempt.is_some() { Next::Step } else { Next::Progress })
    }

    /// Tells the agent that the worker takes no part in steps until it polls for one again.
    pub fn rest<P: Process<Buffer = B>>(&mut self, process: &mut P, rest: Rest) -> Result<(), P::Error> {
        self.presence = Presence::Resting(rest);
        process.send(ToAgent::Rest(rest))
    }

    /// Tells the agent that the worker leaves for good. Wait with [`Self::poll_released`] next.
    pub fn leave<P: Process<Buffer = B>>(&mut self, process: &mut P) -> Result<(), P::Error> {
        let rest = if process.has_notice() { Rest::Noticed } else { Rest::Ended };
        self.rest(process, rest)
    }

    /// Helps with the last snapshot until the job needs nothing more from a worker whose loop has ended.
    ///
    /// Steps that arrive meanwhile stay in the inbox, for a later loop.
    pub fn poll_released<P: Process<Buffer = B>>(&mut self, process: &mut P) -> Result<Poll<()>, P::Error> {
        let is_due =
            |message: &ToWorker<B>| matches!(message, ToWorker::Released | ToWorker::Chore(_) | ToWorker::Holdup(_));
        // The others' finish concerned the loop that has just ended, and must not end a later one.
        self.inbox.retain(|message| !matches!(message, ToWorker::End { unless_bound: true, .. }));
        while let Some(message) = self.inbox.iter().position(is_due).and_then(|at| self.inbox.remove(at)) {
            if matches!(message, ToWorker::Released) {
                return Ok(Poll::Ready(()));
            }
            self.handle_anytime(process, message)?;
        }
        Ok(Poll::Pending)
    }

    fn report_position<P: Process<Buffer = B>>(&mut self, process: &mut P) -> Result<(), P::Error> {
        self.presence = Presence::InLoop;
        process.send(ToAgent::Reached(self.applied()))
    }

    fn handle_between_steps<P: Process<Buffer = B>>(
        &mut self,
        process: &mut P,
        message: ToWorker<B>,
    ) -> Result<(), P::Error> {
        self.presence.note(&message);
        match message {
            ToWorker::Load { step, model, image, healing } => {
                self.offer = None;
                self.presence.unconfirm();
                self.replica.load(process, step, model, image, healing)?;
            }
            ToWorker::Apply { attempt, step, epoch, saved, hash_now, rounds } if !self.replica.is_wrong() => {
                self.offer = None;
                let results = StepResults { attempt, step, epoch, rounds, replayed: true };
                // The state at the end of the loop is the user's result, whatever steps the job has taken since.
                let compares = hash_now || self.until == Some(step);
                if self.replica.replay(process, results, compares.then_some(saved))? {
                    self.report_position(process)?;
                } else {
                    process.send(ToAgent::Drifted)?;
                }
            }
            ToWorker::Open(mut start) => {
                self.learn_members(&mut start);
                self.offer = self.replica.is_ready_for(start.step).then_some(start);
            }
            ToWorker::Void { attempt, mismatch } => {
                let offer = self.offer.take_if(|offer| offer.attempt == attempt);
                // Every member hears of a mismatch, even one that had not begun the step.
                if let (Some(start), Some(mismatch)) = (offer, mismatch) {
                    self.begin(process, start, Some(Outcome::Aborted(Refusal::Mismatch(mismatch))))?;
                }
            }
            ToWorker::Forgotten(_) => self.offer = None,
            other => self.handle_anytime(process, other)?,
        }
        Ok(())
    }

    /// Handles the messages that mean the same inside an attempt and outside.
    fn handle_anytime<P: Process<Buffer = B>>(
        &mut self,
        process: &mut P,
        message: ToWorker<B>,
    ) -> Result<(), P::Error> {
        match message {
            ToWorker::Chore(chore) => self.replica.add_chore(process, chore)?,
            ToWorker::Holdup(holdup) => process.note_holdup(holdup),
            ToWorker::End { unless_bound: true, .. } if self.until.is_some_and(|until| until > self.applied()) => {}
            // The user would take a wrong state for the job's result. The host says this again after the next load.
            ToWorker::End { rest: Rest::Ended, .. } if self.replica.is_wrong() => {}
            ToWorker::End { rest, .. } => self.ending = Some(rest),
            ToWorker::Incompatible(why) => return Err(Error::Incompatible(why).into()),
            // The rest concern an attempt that is over, or a state that is wrong.
            _ => {}
        }
        Ok(())
    }

    fn learn_members(&mut self, start: &mut AttemptStart) {
        let Some(hosts) = start.members.take() else { return };
        let mut members = Vec::new();
        for (host, serials) in hosts.iter() {
            members.extend(serials.iter().map(|&serial| WorkerId { host: *host, serial }));
        }
        self.members = members.into();
    }
}

//! Having a worker that replayed the newest step hash its result, so that the step's last member needn't replay it.
//! See `coordinator/integrity/second_opinion.rs`.

use super::Worker;
use super::doubt::Doubt;
use super::phase::Presence;
use crate::host::{Context, Host};
use crate::local::ToWorker;
use crate::message::{Rest, SecondOpinion};
use crate::{AttemptId, Serial};

/// Whether a worker's state is the result of an attempt that it has replayed, and of which the leader wants its hash.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Opinion {
    #[default]
    NotAsked,
    Asked(AttemptId),
    Given(AttemptId),
}

impl Opinion {
    pub fn attempt(self) -> Option<AttemptId> {
        match self {
            Self::NotAsked => None,
            Self::Asked(attempt) | Self::Given(attempt) => Some(attempt),
        }
    }

    /// The worker has sent its hash of the result of `hashed`.
    pub fn handle_hash(&mut self, hashed: AttemptId) {
        if let Some(asked) = self.attempt() {
            *self = if asked == hashed { Self::Given(asked) } else { Self::Asked(asked) };
        }
    }
}

impl Worker {
    /// Whether it can be expected to replay the newest step and to answer. One that took part in it would confirm itself.
    fn may_give_opinion(&self, cx: &Context) -> bool {
        let job = &cx.job;
        let is_in_step = self.offer.is_pending() || self.presence == Presence::RemovedInStep;
        let is_listening = match self.phase.rest() {
            None => !self.is_leaving() && !self.is_given_up() && !self.waits_for_commit(),
            Some(Rest::Ended) => self.phase.has_result() && !self.phase.is_released() && self.reached == job.agreed,
            Some(Rest::Aside | Rest::Left) => false,
        };
        is_listening && !is_in_step && self.computed != Some(job.last_agreed)
    }

    /// Asks a worker that was given the step before its hash was wanted. A member whose replay has been checked is not
    /// asked, since the next step compares it.
    pub(super) fn ask_for_opinion(&mut self, cx: &mut Context, serial: Serial, is_member: bool) {
        let (attempt, step) = (cx.job.last_agreed, cx.job.agreed);
        let is_due = self.sent == Some(step)
            && self.opinion.attempt() != Some(attempt)
            && !(is_member && self.checks.is_checked_at(step))
            && self.doubt != Some(Doubt::Unchecked)
            && cx.job.wants_second_opinion();
        if is_due && self.may_give_opinion(cx) {
            self.opinion = Opinion::Asked(attempt);
            cx.tell(serial, ToWorker::HashResult { attempt, step });
        }
    }

    fn second_opinion(&self, cx: &Context) -> Option<SecondOpinion> {
        let has_answered = self.opinion == Opinion::Given(cx.job.last_agreed);
        let is_stuck = self.readiness.is_stranded() || self.silence(cx.now).is_some() || self.catch_up.has_stalled(cx);
        if has_answered || is_stuck || !self.may_give_opinion(cx) {
            return None;
        }
        Some(if self.sent.is_some() { SecondOpinion::Reached(self.reached) } else { SecondOpinion::Loading })
    }
}

impl Host {
    /// See [`crate::message::Roster::second_opinion`].
    pub(super) fn second_opinion(&self) -> Option<SecondOpinion> {
        if !self.cx.job.wants_second_opinion() {
            return None;
        }
        let learners = self.workers.iter().filter(|(serial, _)| !self.crew.0.contains(serial));
        let nearest = learners.filter_map(|(_, worker)| worker.second_opinion(&self.cx)).max();
        nearest.or((self.starting > 0).then_some(SecondOpinion::Starting))
    }
}

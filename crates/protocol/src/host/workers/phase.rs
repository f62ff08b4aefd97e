//! Where a worker is in its program, as far as its host knows.

use crate::Time;
use crate::message::Rest;

/// Whether a worker's program is inside `job.steps()`.
#[derive(Clone, Copy, Debug, Default)]
pub enum Phase {
    #[default]
    Running,
    /// It has other work, and will be back.
    Aside,
    Done(Done),
}

/// A loop that is over. The worker waits until it is released, and may then exit or begin another.
#[derive(Clone, Copy, Debug)]
pub struct Done {
    end: End,
    since: Time,
    is_released: bool,
    /// The leader has said that it need not stay for the snapshot of its last step.
    skips_snapshot: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum End {
    WithResult,
    /// Its state was being replaced already, so it is about to go on.
    WithStaleState,
    /// It left before its last step, as by `break`.
    Early,
}

impl Phase {
    pub fn begin_rest(&mut self, now: Time, rest: Rest, has_result: bool) {
        let done =
            |end| Self::Done(Done { end, since: now, is_released: false, skips_snapshot: self.skips_snapshot() });
        *self = match rest {
            Rest::Aside => Self::Aside,
            Rest::Ended if has_result => done(End::WithResult),
            Rest::Ended => done(End::WithStaleState),
            Rest::Left => done(End::Early),
        };
    }

    pub fn release(&mut self) {
        if let Self::Done(done) = self {
            done.is_released = true;
        }
    }

    pub fn skip_snapshot(&mut self) {
        if let Self::Done(done) = self {
            done.skips_snapshot = true;
        }
    }

    /// What the leader is told.
    pub fn rest(self) -> Option<Rest> {
        match self {
            Self::Running => None,
            Self::Aside => Some(Rest::Aside),
            Self::Done(Done { end: End::Early, .. }) => Some(Rest::Left),
            Self::Done(_) => Some(Rest::Ended),
        }
    }

    pub fn has_result(self) -> bool {
        matches!(self, Self::Done(done) if done.end == End::WithResult)
    }

    pub fn is_released(self) -> bool {
        matches!(self, Self::Done(done) if done.is_released)
    }

    pub fn skips_snapshot(self) -> bool {
        matches!(self, Self::Done(done) if done.skips_snapshot)
    }

    pub fn awaits_release_since(self) -> Option<Time> {
        match self {
            Self::Done(done) if !done.is_released => Some(done.since),
            _ => None,
        }
    }
}

/// Whether a worker is known to be reading its host's messages, and so could take a step.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Presence {
    #[default]
    Unknown,
    InLoop,
    /// It was removed in the middle of a step, and has not said since that it is back.
    RemovedInStep,
}

impl Presence {
    pub fn is_in_loop(self) -> bool {
        self == Self::InLoop
    }

    pub fn leave_loop(&mut self) {
        if self.is_in_loop() {
            *self = Self::Unknown;
        }
    }

    /// The attempt that the worker was in has been aborted.
    pub fn handle_aborted(&mut self, is_still_member: bool) {
        if !is_still_member {
            *self = Self::RemovedInStep;
        } else if *self == Self::RemovedInStep {
            *self = Self::Unknown;
        }
    }
}

//! The small state machines of one worker. They are independent: a worker can have a notice, be in a flush and be
//! stranded, all at once. The larger ones are [`Offer`](super::offer::Offer) and [`Phase`](super::phase::Phase).

use std::time::Duration;

use crate::Time;

/// Whether a worker is to end its loop, and whether it has been told.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Dismissal {
    #[default]
    Stays,
    /// It has had a notice or is evicted, and so is to leave at the next boundary. That is never taken back.
    DueToLeave,
    ToldToLeave,
    /// It has been told that the job is over, or that it can't take part.
    ToldToEnd,
}

impl Dismissal {
    pub fn is_leaving(self) -> bool {
        matches!(self, Self::DueToLeave | Self::ToldToLeave)
    }

    pub fn is_told(self) -> bool {
        matches!(self, Self::ToldToLeave | Self::ToldToEnd)
    }

    pub fn give_notice(&mut self) {
        *self = if self.is_told() { Self::ToldToLeave } else { Self::DueToLeave };
    }

    /// Returns whether that is news to the worker.
    pub fn tell(&mut self) -> bool {
        let told = if self.is_leaving() { Self::ToldToLeave } else { Self::ToldToEnd };
        std::mem::replace(self, told) != told
    }

    /// The worker has ignored what it was told, or has begun another loop.
    pub fn forget_telling(&mut self) {
        *self = if self.is_leaving() { Self::DueToLeave } else { Self::Stays };
    }
}

/// What the leader's and the host's verdicts say of a worker's present state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Judgement {
    #[default]
    Open,
    /// It has been sent a snapshot to load and has hashed or copied nothing for the leader since, so a verdict that
    /// arrives now is about the state that it had before.
    Reloaded,
    /// Its state was found wrong, and it has yet to be sent a snapshot.
    Wrong,
    /// The same, of a reloaded state that the leader has not seen.
    WrongAgain,
}

impl Judgement {
    pub fn is_wrong(self) -> bool {
        matches!(self, Self::Wrong | Self::WrongAgain)
    }

    /// Whether a verdict of the leader can be about the present state.
    pub fn has_shown_state(self) -> bool {
        matches!(self, Self::Open | Self::Wrong)
    }

    pub fn handle_shown(&mut self) {
        *self = if self.is_wrong() { Self::Wrong } else { Self::Open };
    }

    /// Returns whether this is the first verdict against that state.
    pub fn find_wrong(&mut self) -> bool {
        let wrong = if self.has_shown_state() { Self::Wrong } else { Self::WrongAgain };
        std::mem::replace(self, wrong) != wrong
    }
}

/// Whether a worker's process may go on, whatever state it is given.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Fitness {
    #[default]
    Fit,
    /// It has yet to be given this error from [`crate::message::ToHost::Faulty`].
    Faulty(String),
    /// It has been told that it is faulty, or has drifted too often.
    GivenUp,
}

/// How near a worker is to being admitted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Readiness {
    /// It is a member, is still catching up, or is not in its loop.
    #[default]
    NotReady,
    /// Its next step can be fetched from nowhere.
    Stranded,
    Candidate,
    /// It is near enough to be admitted, although it is stranded for the moment.
    StrandedCandidate,
}

impl Readiness {
    pub fn is_candidate(self) -> bool {
        matches!(self, Self::Candidate | Self::StrandedCandidate)
    }

    pub fn is_stranded(self) -> bool {
        matches!(self, Self::Stranded | Self::StrandedCandidate)
    }

    pub fn end_candidacy(&mut self) {
        *self = if self.is_stranded() { Self::Stranded } else { Self::NotReady };
    }

    pub fn end_stranding(&mut self) {
        *self = if self.is_candidate() { Self::Candidate } else { Self::NotReady };
    }
}

/// Whether a worker waits for the commit of the steps that it has been given.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Flush {
    #[default]
    None,
    Waiting,
    /// Since then it has been due to leave, and nothing has been committed or saved.
    Stalled(Time),
}

impl Flush {
    pub fn is_waiting(self) -> bool {
        self != Self::None
    }

    pub fn handle_progress(&mut self) {
        if self.is_waiting() {
            *self = Self::Waiting;
        }
    }

    /// The flush keeps its worker from leaving. Returns for how long it has done so without progress.
    pub fn stall(&mut self, now: Time) -> Duration {
        let since = if let Self::Stalled(since) = *self { since } else { now };
        *self = Self::Stalled(since);
        now.saturating_sub(since)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::ms;

    #[test]
    fn a_notice_outlasts_an_end_that_the_worker_has_ignored() {
        let mut dismissal = Dismissal::default();
        assert!(dismissal.tell());
        dismissal.give_notice();
        assert!(!dismissal.tell());
        dismissal.forget_telling();
        assert_eq!(dismissal, Dismissal::DueToLeave);
        assert!(dismissal.tell());
    }

    #[test]
    fn each_state_is_found_wrong_only_once() {
        for mut judgement in [Judgement::Open, Judgement::Reloaded] {
            assert!(judgement.find_wrong());
            judgement.handle_shown();
            assert!(!judgement.find_wrong());
        }
    }

    #[test]
    fn a_flush_stalls_from_its_last_progress() {
        let mut flush = Flush::Waiting;
        assert_eq!([10, 30].map(|now| flush.stall(ms(now))), [0, 20].map(ms));
        flush.handle_progress();
        assert_eq!([40, 45].map(|now| flush.stall(ms(now))), [0, 5].map(ms));
    }
}

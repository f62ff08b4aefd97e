//! An operator's decision about the job's data, for as long as the operator's command is running.
//!
//! A decision is never a standing order. It is carried out once, or it lapses.

use std::time::Duration;

use crate::Generation;
use crate::Time;
use crate::clock::ms;
use crate::commit::CommitRecord;
use crate::loss::Forecast;
use crate::message::{Answer, Decision, DecisionKind};

/// The client repeats its command several times a second.
pub const LAPSE: Duration = ms(3_000);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Filling {
    /// The command waits for the new place.
    Awaited,
    /// That has had all of the job's data since.
    Seen,
}

#[derive(Clone, Debug, Default)]
pub struct Decisions {
    /// With when it was last repeated.
    current: Option<(Decision, Time)>,
    /// The id of the last one that ended, and its answer.
    concluded: Option<(u64, Answer)>,
    /// That was a move, and this is how far its new place has been seen to be filled.
    filling: Option<Filling>,
    /// The id of the last one during which the job's store was found to be of no use.
    store_failed_during: Option<u64>,
    /// That store took no writes, and could still be read.
    pub was_store_readable: bool,
    /// The id of the one that waits for its bound, and what it is told.
    announcement: Option<(u64, Answer)>,
}

impl Decisions {
    pub fn current(&self) -> Option<&Decision> {
        self.current.as_ref().map(|(decision, _)| decision)
    }

    /// Whether `instep store` is running.
    pub fn is_about_store(&self) -> bool {
        self.current().is_some_and(|it| matches!(it.kind, DecisionKind::Store(_)) && !it.is_dry_run)
    }

    /// Whether `instep store --none` is running.
    pub fn asks_for_no_store(&self) -> bool {
        self.current().is_some_and(|it| it.kind == DecisionKind::Store(None) && !it.is_dry_run)
    }

    /// The job's store is of no use, so the present decision may give it up.
    pub fn allow_giving_up_store(&mut self, is_readable: bool) {
        let id = self.current().map(|decision| decision.id);
        if std::mem::replace(&mut self.store_failed_during, id) != id {
            self.was_store_readable = is_readable;
        }
    }

    pub fn gives_up_store(&self) -> bool {
        self.current().is_some_and(|it| it.may_give_up_store() && self.store_failed_during == Some(it.id))
    }

    /// Tells the command what it would give up, the next time that it asks.
    pub fn announce(&mut self, id: u64, text: String, forecast: Forecast) {
        self.announcement = Some((id, Answer::Announced(text, forecast)));
    }

    /// The operator's command has sent its decision, for the first time or again.
    pub fn handle_repeated(&mut self, now: Time, decision: Decision) {
        self.current = Some((decision, now));
    }

    /// What [`Self::announce`] has left for the decision with this id.
    pub fn take_announcement(&mut self, id: u64) -> Option<Answer> {
        self.announcement.take().filter(|(announced, _)| *announced == id).map(|(_, answer)| answer)
    }

    /// The answer to the decision with this id, if it was the last to end.
    pub fn conclusion(&self, id: u64) -> Option<&Answer> {
        self.concluded.as_ref().filter(|(concluded, _)| *concluded == id).map(|(_, answer)| answer)
    }

    pub fn conclude(&mut self, id: u64, answer: Answer) {
        let ended = self.current.take_if(|(decision, _)| decision.id == id);
        let is_move = ended.is_some_and(|(it, _)| matches!(it.kind, DecisionKind::Store(_)) && !it.is_dry_run);
        self.filling = (is_move && matches!(answer, Answer::Done(_))).then_some(Filling::Awaited);
        self.concluded = Some((id, answer));
    }

    pub fn filling(&self) -> Option<Filling> {
        self.filling
    }

    pub fn handle_filled(&mut self) {
        self.filling = Some(Filling::Seen);
    }

    pub fn handle_tick(&mut self, now: Time) {
        self.current.take_if(|(_, repeated)| now.saturating_sub(*repeated) > LAPSE);
    }
}

/// A line for the report of a leader that finds nothing to give up, if the leader before it may have carried the command out.
/// No record names a command, but the command knows that a loss was announced, and the record that one was accepted.
pub fn describe_earlier_loss(decision: &Decision, commit: &CommitRecord) -> Option<String> {
    let loss = &decision.bound.as_ref().filter(|bound| bound.job == commit.job && !bound.loss.is_nothing())?.loss;
    // Creating the job begins the first generation.
    if commit.last_loss <= Generation::default().next() {
        return None;
    }
    let steps = loss.kept.map_or("Any committed steps".into(), |kept| format!("Committed steps after {kept}"));
    Some(format!(
        "\nAn earlier leader has accepted a loss, perhaps for this command. {steps} may have been given up then."
    ))
}

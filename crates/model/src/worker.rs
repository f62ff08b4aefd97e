//! A worker, reduced to what the rules are about: which steps it has applied, and which samples it computed on.

use instep_protocol::audit::Hashes;
use instep_protocol::cursor::Samples;
use instep_protocol::local::{Opening, ToAgent, ToWorker};
use instep_protocol::piece::Buffer;
use instep_protocol::{AttemptId, Step};

use crate::Flaw;
use crate::oracle::Fact;

pub const STATE_BYTES: u64 = 16;

#[derive(Clone, Debug, Default, Hash)]
pub struct Worker {
    applied: Step,
    turn: Option<Turn>,
}

#[derive(Clone, Debug, Hash)]
struct Turn {
    opening: Opening,
    /// What its gradients are of, which is the opening's samples unless a carry was wrong.
    computed: Samples,
    closed: bool,
}

impl Worker {
    /// The step that it has been offered and has not called `commit` for.
    pub fn open_step(&self) -> Option<Step> {
        self.turn.as_ref().filter(|turn| !turn.closed).map(|turn| turn.opening.step)
    }

    /// Calls `commit`.
    pub fn close(&mut self, facts: &mut Vec<Fact>) -> Option<ToAgent> {
        let turn = self.turn.as_mut()?;
        turn.closed = true;
        let Opening { attempt, rank, .. } = turn.opening;
        facts.push(Fact::Contributed(attempt, rank, turn.computed.clone()));
        Some(ToAgent::Close { attempt, hashes: Hashes { state_bytes: STATE_BYTES, window: 0, duty: 0 }, last: false })
    }

    pub fn hear(&mut self, message: &ToWorker<Buffer>, flaw: Option<Flaw>, facts: &mut Vec<Fact>) -> Option<ToAgent> {
        match message {
            ToWorker::Open(opening) => {
                let mut computed = opening.samples.clone();
                if let Some(void) = self.turn.take() {
                    facts.push(Fact::Refused(void.opening.attempt));
                    if void.opening.carries_into(opening, false) || flaw == Some(Flaw::CarryAnything) {
                        computed = void.computed;
                        facts.extend(void.closed.then_some(Fact::Carried));
                    }
                }
                self.turn =
                    Some(Turn { opening: Opening { members: None, ..opening.clone() }, computed, closed: false });
                return None;
            }
            &ToWorker::Apply { attempt, step, .. } => {
                facts.push(Fact::Applied { attempt, step, onto: std::mem::replace(&mut self.applied, step) });
                match self.end_turn() {
                    Some(own) if own == attempt => return None,
                    other => facts.extend(other.map(Fact::Refused)),
                }
            }
            ToWorker::Load { step, .. } => (self.applied, self.turn) = (*step, None),
            ToWorker::Void { .. } => facts.extend(self.end_turn().map(Fact::Refused)),
            ToWorker::Chore(chore) => {
                let hashes = chore.copy.iter().chain(&chore.hash).map(|slice| (*slice, 0)).collect();
                let snapshot = chore.snapshot;
                return Some(ToAgent::Copied { snapshot, place: 0, state_bytes: STATE_BYTES, model: 0, hashes });
            }
            ToWorker::Holdup(_) | ToWorker::End { .. } => return None,
            other => unreachable!("nothing in the model should lead to {other:?}"),
        }
        Some(ToAgent::Reached(self.applied))
    }

    fn end_turn(&mut self) -> Option<AttemptId> {
        self.turn.take().map(|turn| turn.opening.attempt)
    }
}

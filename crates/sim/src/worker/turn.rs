//! One step on a modelled worker: its script is played, and it is carried, refused or committed.

use std::collections::VecDeque;

use bytes::Bytes;
use instep_protocol::audit::Hashes;
use instep_protocol::local::{Opening, ToAgent, ToWorker};
use instep_protocol::message::Rest;
use instep_protocol::mismatch::Mismatch;
use instep_protocol::tensor::Key;
use instep_protocol::{AttemptId, Time, encode};

use super::script::{self, Move};
use super::{Whim, Worker, name, read_round};
use crate::oracle::Entrant;
use crate::world::{World, trace};

pub enum Fate {
    Committed(Vec<Bytes>),
    Void(Option<Box<Mismatch>>),
    Forgotten,
}

pub struct Turn {
    opening: Opening,
    since: Time,
    script: VecDeque<Move>,
    mistaken: bool,
    tied: bool,
    /// The agent has been told of the wait in hand.
    asked: bool,
    /// The agent has been told of `commit`, and whether it was the worker's last.
    closed: Option<bool>,
    results: Vec<Key>,
    pub fate: Option<Fate>,
}

impl Worker {
    /// The attempt whose fate it is waiting to hear, and since when.
    pub fn awaits(&self) -> Option<(AttemptId, Time)> {
        self.turn.as_ref().filter(|turn| turn.fate.is_none()).map(|turn| (turn.opening.attempt, turn.since))
    }

    pub(super) fn begin(&mut self, world: &mut World, opening: Opening) {
        let whim = self.whim.take().filter(|_| world.now <= world.scenario.storm);
        let mistake = if let Some(Whim::Err(mistake, times)) = whim {
            self.whim = (times > 1).then(|| Whim::Err(mistake, times - 1));
            Some(mistake)
        } else {
            None
        };
        let mut script = script::write(world, opening.step, mistake);
        match whim {
            Some(Whim::Dawdle(time)) => script.push_front(Move::Compute(time)),
            Some(Whim::Abandon) => script.insert(world.rng.usize(..script.len()), Move::Abandon),
            Some(Whim::Aside(_)) => {
                self.whim = whim;
                if world.one_in(2) {
                    script.push_front(Move::Abandon);
                }
            }
            Some(Whim::Err(..)) | None => {}
        }
        world.arenas[self.pid].tensors.clear();
        let (since, mistaken, results) = (world.now, mistake.is_some(), Vec::new());
        self.turn = Some(Turn {
            opening,
            since,
            script,
            mistaken,
            tied: false,
            asked: false,
            closed: None,
            results,
            fate: None,
        });
        self.enter(world);
    }

    /// Puts the turn, with all that it has submitted, into its attempt.
    fn enter(&mut self, world: &mut World) {
        let Some(Turn { opening, mistaken, tied, .. }) = &self.turn else { return };
        let arena = &mut world.arenas[self.pid];
        arena.attempt = opening.attempt;
        let entrant = Entrant {
            id: self.id,
            samples: opening.samples.clone(),
            state: self.drifted.is_none().then(|| self.state.clone()),
            tensors: arena.tensors.clone(),
            mistaken: *mistaken,
            tied: *tied,
        };
        let judged = world.oracle.enters(opening, &self.members, entrant);
        world.check(judged);
    }

    fn catch_news(&mut self, world: &mut World) {
        while let Some(turn) = self.turn.as_mut().filter(|turn| turn.fate.is_none()) {
            let Some(message) = self.inbox.pop_front() else { break };
            let ours = turn.opening.attempt;
            self.present &= !matches!(message, ToWorker::Void { .. } | ToWorker::Forgotten(_));
            match message {
                ToWorker::Open(next) if next.attempt == ours => {}
                ToWorker::Open(next) if turn.opening.carries_into(&next, turn.tied) => self.carry(world, next),
                ToWorker::Apply { attempt, rounds, .. } if attempt == ours => turn.fate = Some(Fate::Committed(rounds)),
                ToWorker::Void { attempt, mismatch } if attempt == ours => turn.fate = Some(Fate::Void(mismatch)),
                ToWorker::Forgotten(attempt) if attempt == ours => turn.fate = Some(Fate::Forgotten),
                ToWorker::Result { attempt, round } if attempt == ours => {
                    let tensors = read_round(&round);
                    turn.results.extend(tensors.iter().map(|(signature, _)| signature.key()));
                    let judged = world.oracle.receives(attempt, &tensors);
                    world.check(judged);
                }
                ToWorker::Open(_) | ToWorker::Apply { .. } | ToWorker::Load { .. } => {
                    turn.fate = Some(Fate::Void(None));
                    self.inbox.push_front(message);
                }
                other => self.handle_anytime(world, other),
            }
        }
    }

    fn carry(&mut self, world: &mut World, mut next: Opening) {
        self.learn_members(&mut next);
        let Some(turn) = &mut self.turn else { return };
        world.count("turns carried");
        let judged = world.oracle.is_refused(turn.opening.attempt, None);
        world.check(judged);
        (turn.opening, turn.since, turn.closed) = (next, world.now, None);
        turn.results.clear();
        self.enter(world);
    }

    /// Makes the script's next move. Returns false if that must wait for a message.
    pub(super) fn play(&mut self, world: &mut World) -> bool {
        self.catch_news(world);
        let Some(mut turn) = self.turn.take() else { return true };
        let attempt = turn.opening.attempt;
        match turn.script.pop_front().unwrap_or(Move::Commit) {
            Move::Compute(time) => self.work(world, time),
            Move::Tie => turn.tied = true,
            Move::Submit(signature) => {
                let (encoded, data) = (encode(&signature), script::gradient(world, &signature));
                world.oracle.submits(&turn.opening, encoded.clone(), data.clone());
                world.arenas[self.pid].tensors.push((encoded, data));
            }
            Move::Wait(_) | Move::Commit | Move::Abandon if turn.fate.is_some() => {
                self.conclude(world, turn);
                return true;
            }
            Move::Wait(key) if turn.results.contains(&key) => (turn.tied, turn.asked) = (true, false),
            Move::Wait(key) => {
                turn.tied = true;
                turn.script.push_front(Move::Wait(key));
                if !std::mem::replace(&mut turn.asked, true) {
                    self.say(world, ToAgent::Wait(attempt, key));
                }
                self.turn = Some(turn);
                return false;
            }
            Move::Commit => {
                self.close(world, &mut turn);
                self.turn = Some(turn);
                return false;
            }
            Move::Abandon => {
                self.say(world, ToAgent::Abandon(attempt));
                self.conclude(world, turn);
                return true;
            }
        }
        self.turn = Some(turn);
        true
    }

    fn close(&self, world: &mut World, turn: &mut Turn) {
        if turn.closed.is_some() {
            return;
        }
        let (Opening { attempt, step, duty, .. }, words) = (&turn.opening, world.scenario.words);
        let last = self.noticed || world.scenario.until.is_some_and(|until| until <= *step);
        turn.closed = Some(last);
        let state_bytes = words * world.scenario.word_bytes;
        let hashes = Hashes { state_bytes, window: self.window(*step), duty: self.state.hash(duty.blocks(words)) };
        self.say(world, ToAgent::Close { attempt: *attempt, hashes, last });
    }

    fn conclude(&mut self, world: &mut World, turn: Turn) {
        let Opening { attempt, step, epoch, .. } = turn.opening;
        match turn.fate {
            Some(Fate::Committed(rounds)) => {
                trace!(world, Messages, "{} has its receipt for step {step}", name(&self.id));
                self.apply(world, attempt, step, epoch, &rounds);
                if turn.closed == Some(true) && self.noticed {
                    self.ending = Some(Rest::Noticed);
                }
            }
            Some(Fate::Forgotten) if turn.closed.is_some() => {
                world.count("verdicts forgotten");
                self.exit = Some(true);
            }
            Some(Fate::Void(mismatch)) => {
                trace!(world, Story, "{} is refused step {step} by #{}", name(&self.id), attempt.index);
                world.count(if mismatch.is_some() { "mismatch errors" } else { "turns refused" });
                let judged = world.oracle.is_refused(attempt, mismatch);
                world.check(judged);
            }
            Some(Fate::Forgotten) | None => {}
        }
        if let Some(Whim::Aside(time)) = self.whim.take_if(|whim| matches!(whim, Whim::Aside(_))) {
            self.announce(world, Rest::Aside);
            self.work(world, time);
        }
    }
}

//! A model of a worker process. This file follows the library's `job.rs`, and `turn` its `turn.rs`.

mod script;
mod state;
mod turn;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use instep_protocol::local::{Chore, Introduction, Opening, ToAgent, ToWorker};
use instep_protocol::message::Rest;
use instep_protocol::saved::part_hash;
use instep_protocol::{AttemptId, Epoch, Step, WorkerId, audit};

pub use self::script::Mistake;
use self::state::read_round;
pub use self::state::{Arena, State};
use self::turn::{Fate, Turn};
use crate::oracle::{Application, broken};
use crate::world::{Event, Pid, World, ms, trace};
use crate::{Promise, agent};

pub const SOCKET_DELAY: Duration = Duration::from_micros(50);
/// How long the library waits for the last snapshot.
const LONGEST_REST: Duration = ms(30_000);
const MODEL: u64 = 7;

type Message = ToWorker<Bytes>;

pub enum Input {
    Told(Message),
    Wake,
    /// Look again, since a signal has come.
    Poke,
    RestedEnough,
}

/// What the user does next time, other than a plain step.
#[derive(Clone, Copy, Debug)]
pub enum Whim {
    /// This many times running.
    Err(Mistake, u32),
    Dawdle(Duration),
    Abandon,
    Aside(Duration),
}

#[derive(Clone, Copy, PartialEq)]
enum Standing {
    Initial,
    Sound,
    Wrong,
}

pub struct Worker {
    pid: Pid,
    pub id: WorkerId,
    state: State,
    /// Its next `apply` goes wrong; and the step whose `apply` did.
    pub drifts: bool,
    pub drifted: Option<Step>,
    pub applied: Step,
    standing: Standing,
    inbox: VecDeque<Message>,
    members: Arc<[WorkerId]>,
    offer: Option<Opening>,
    turn: Option<Turn>,
    chores: Vec<Chore>,
    next_place: u64,
    present: bool,
    /// It is in the user's code, and handles no message.
    busy: bool,
    ending: Option<Rest>,
    resting: bool,
    pub noticed: bool,
    pub whim: Option<Whim>,
    /// Whether it failed, once it has exited.
    pub exit: Option<bool>,
}

pub fn name(worker: &WorkerId) -> String {
    format!("a{}.{}", worker.host.boot, worker.serial)
}

impl Worker {
    pub fn start(world: &mut World, pid: Pid, id: WorkerId) -> Self {
        let (words, pace) = (world.scenario.words, world.scenario.pace);
        let batch = if pace.global_batch.is_some() { 0 } else { world.rng.u64(1..=3) };
        let state_bytes = words * world.scenario.word_bytes;
        let introduction = Introduction { pid: pid as u32, batch, pace, state_bytes, launch: None };
        world.after(
            SOCKET_DELAY,
            Event::Agent(id.host.boot as Pid, agent::Input::Attached(id.serial, pid, introduction)),
        );
        let state = State((0..words).map(|_| world.rng.u64(..)).collect());
        world.oracle.initial_states.push(state.clone());
        Self {
            pid,
            id,
            state,
            drifts: false,
            drifted: None,
            applied: Step(0),
            standing: Standing::Initial,
            inbox: VecDeque::new(),
            members: Arc::default(),
            offer: None,
            turn: None,
            chores: Vec::new(),
            next_place: 0,
            present: false,
            busy: false,
            ending: None,
            resting: false,
            noticed: false,
            whim: None,
            exit: None,
        }
    }

    pub fn handle(&mut self, world: &mut World, input: Input) {
        match input {
            Input::Told(message) => self.inbox.push_back(message),
            Input::Wake => self.busy = false,
            Input::Poke => {}
            Input::RestedEnough => {
                world.count("rests that timed out");
                self.exit = Some(false);
            }
        }
        while !self.busy && self.exit.is_none() {
            let moved = match self.turn {
                Some(_) => self.play(world),
                None if self.resting => self.rest(world),
                None => self.next_step(world),
            };
            if !moved {
                break;
            }
        }
    }

    pub fn agent(&self) -> Pid {
        self.id.host.boot as Pid
    }

    fn say(&self, world: &mut World, message: ToAgent) {
        world.after(SOCKET_DELAY, Event::Agent(self.agent(), agent::Input::Said(self.id.serial, message)));
    }

    fn work(&mut self, world: &mut World, time: Duration) {
        self.busy = true;
        world.after(time, Event::Worker(self.pid, Input::Wake));
    }

    fn announce(&mut self, world: &mut World, rest: Rest) {
        trace!(world, Story, "{} rests after step {}: {rest:?}", name(&self.id), self.applied);
        self.present = false;
        self.say(world, ToAgent::Rest(rest));
    }

    /// One pass of the loop between steps. Returns false if it must wait for a message.
    fn next_step(&mut self, world: &mut World) -> bool {
        let done = self.standing != Standing::Wrong && world.scenario.until.is_some_and(|until| self.applied >= until);
        if let Some(rest) = self.ending.or(done.then_some(Rest::Ended)) {
            self.announce(world, rest);
            self.resting = true;
            world.after(LONGEST_REST, Event::Worker(self.pid, Input::RestedEnough));
        } else if let Some(message) = self.inbox.pop_front() {
            self.handle_between_steps(world, message);
        } else if !self.present && self.standing != Standing::Initial {
            self.present = true;
            self.say(world, ToAgent::Reached(self.applied));
        } else if let Some(opening) = self.offer.take() {
            self.begin(world, opening);
        } else if self.noticed {
            self.ending = Some(Rest::Noticed);
        } else {
            return false;
        }
        true
    }

    fn rest(&mut self, world: &mut World) -> bool {
        let next = self.inbox.iter().position(|message| matches!(message, ToWorker::Released | ToWorker::Chore(_)));
        match next.and_then(|at| self.inbox.remove(at)) {
            Some(ToWorker::Released) => self.exit = Some(false),
            Some(message) => self.handle_anytime(world, message),
            None => return false,
        }
        true
    }

    fn handle_between_steps(&mut self, world: &mut World, message: Message) {
        self.present &= !matches!(message, ToWorker::Void { .. } | ToWorker::Forgotten(_));
        match message {
            ToWorker::Load { step, image, healing, .. } => self.load(world, step, &image, healing),
            ToWorker::Apply { attempt, step, epoch, window, rounds } if self.standing != Standing::Wrong => {
                self.offer = None;
                if step == self.applied.next() && self.window(step) == window {
                    world.count("steps replayed");
                    self.apply(world, attempt, step, epoch, &rounds);
                    self.present = true;
                    self.say(world, ToAgent::Reached(step));
                    let time = world.up_to(world.scenario.compute / 8);
                    self.work(world, time);
                } else {
                    trace!(world, Story, "{} after step {} can't replay step {step}", name(&self.id), self.applied);
                    if self.drifted.is_none() {
                        let what = format!(
                            "{} is sound after step {}, but can't replay step {step}",
                            name(&self.id),
                            self.applied
                        );
                        world.check(broken(Promise::Joiner, what));
                    }
                    self.standing = Standing::Wrong;
                    self.say(world, ToAgent::Drifted);
                }
            }
            ToWorker::Open(mut opening) => {
                self.learn_members(&mut opening);
                let fits = opening.step == self.applied.next() && self.standing != Standing::Wrong;
                self.offer = fits.then_some(opening);
            }
            ToWorker::Void { attempt, mismatch } => {
                if let (Some(opening), Some(_)) = (self.offer.take_if(|offer| offer.attempt == attempt), &mismatch) {
                    self.begin(world, opening);
                    self.turn.iter_mut().for_each(|turn| turn.fate = Some(Fate::Void(mismatch.clone())));
                }
            }
            ToWorker::Forgotten(_) => self.offer = None,
            other => self.handle_anytime(world, other),
        }
    }

    fn handle_anytime(&mut self, world: &mut World, message: Message) {
        match message {
            ToWorker::Chore(chore) => {
                self.chores.push(chore);
                self.do_chores(world);
            }
            ToWorker::End { unless_bound: true, .. }
                if world.scenario.until.is_some_and(|until| until > self.applied) => {}
            ToWorker::End { rest, .. } => self.ending = Some(rest),
            ToWorker::Incompatible(_) if world.accepts_data_loss => self.exit = Some(true),
            ToWorker::Incompatible(why) => world.check(broken(Promise::Contract, why)),
            _ => {}
        }
    }

    fn do_chores(&mut self, world: &mut World) {
        for chore in std::mem::take(&mut self.chores) {
            if chore.step > self.applied {
                self.chores.push(chore);
            } else if chore.step == self.applied && self.standing != Standing::Wrong {
                self.copy(world, &chore);
            }
        }
    }

    fn copy(&mut self, world: &mut World, chore: &Chore) {
        let (place, word_bytes, mut hashes) = (self.next_place, world.scenario.word_bytes, Vec::new());
        for &index in chore.copy.iter().chain(&chore.hash) {
            let (slice, len) = self.state.slice(word_bytes, index, chore.count);
            hashes.push((index, part_hash(index.into(), &slice)));
            world.arenas[self.pid].slices.insert(self.next_place, slice);
            self.next_place += len;
        }
        let state_bytes = world.scenario.words * word_bytes;
        let copied = ToAgent::Copied { snapshot: chore.snapshot, place, state_bytes, model: MODEL, hashes };
        // A thread of its own says this, so it keeps no order with the rest.
        let time = world.about(ms(3));
        world.after(time, Event::Agent(self.agent(), agent::Input::Said(self.id.serial, copied)));
    }

    fn learn_members(&mut self, opening: &mut Opening) {
        if let Some(crews) = opening.members.take() {
            let all = crews
                .iter()
                .flat_map(|&(host, ref serials)| serials.iter().map(move |&serial| WorkerId { host, serial }));
            self.members = all.collect();
        }
    }

    fn window(&self, step: Step) -> u64 {
        self.state.hash(audit::window(step, self.state.0.len() as u64))
    }

    fn load(&mut self, world: &mut World, step: Step, image: &[u8], healing: bool) {
        trace!(world, Story, "{} loads step {step}, healing: {healing}", name(&self.id));
        world.count(if self.drifted.take().is_some() { "drifts healed" } else { "snapshots loaded" });
        (self.state, self.standing, self.applied) = (State::parse(image), Standing::Sound, step);
        (self.offer, self.present) = (None, false);
        world.check(world.oracle.holds(self.id, step, &self.state));
        self.do_chores(world);
        let time = world.about(ms(5));
        self.work(world, time);
    }

    fn apply(&mut self, world: &mut World, attempt: AttemptId, step: Step, epoch: Epoch, rounds: &[Bytes]) {
        let tensors: Vec<_> = rounds.iter().flat_map(read_round).collect();
        let update =
            tensors.iter().fold(step.0, |sum, (signature, data)| sum.wrapping_add(part_hash(signature.key().0, data)));
        self.state.apply(update);
        self.applied = step;
        if std::mem::take(&mut self.drifts) {
            self.state.0[world.rng.usize(..world.scenario.words as usize)] ^= 1;
            self.drifted = Some(step);
        }
        let application = Application {
            attempt,
            step,
            epoch,
            shards: rounds.iter().map(state::shards_of).sum(),
            tensors: &tensors,
            update,
        };
        let judged = world.oracle.applies(world.now, &application, &world.shelves);
        world.check(judged);
        self.do_chores(world);
    }
}

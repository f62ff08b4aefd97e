//! One step on a worker: submitting, waiting, and the verdict. A turn outlives its attempt when it is carried.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use instep_protocol::local::{ARENA_TENSORS, Opening, Span, ToAgent, ToWorker};
use instep_protocol::message::Rest;
use instep_protocol::tensor::{Key, Signature};
use rustc_hash::FxHashMap;

use crate::job::{Standing, read_round};
use crate::shm;
use crate::wait::Wait;
use crate::{DType, Error, Job, Membership, Mismatch, Op, Receipt, Replica, Tensor};

/// Tensors start on a cache line of their own.
const TENSOR_ALIGN: u64 = 64;
const LONGEST_NAME: usize = 4096;

/// Stands for a submitted tensor's result.
#[derive(Clone, Copy, Debug)]
pub struct Handle {
    turn: u64,
    key: Key,
}

/// A tensor that is being written in place, and is not submitted yet.
#[derive(Debug)]
pub struct Reserved {
    turn: u64,
    place: u64,
    signature: Vec<u8>,
}

pub(crate) enum Fate {
    Committed(Vec<Span>),
    Void(Option<Box<Mismatch>>),
    Forgotten,
}

pub(crate) struct Turn {
    pub opening: Opening,
    members: Arc<[String]>,
    /// The user has seen something of this attempt, so what they submit may depend on it.
    tied: bool,
    /// The agent has been told of `commit` for the present attempt, and whether it was the worker's last.
    closed: Option<bool>,
    pub fate: Option<Fate>,
    next_place: u64,
    queued: u64,
    results: FxHashMap<Key, Tensor<'static>>,
    scratch: Vec<u8>,
}

fn no_step() -> Error {
    Error::Misuse("no step is open: it has been committed, or the loop has moved on".into())
}

impl<R: Replica> Job<R> {
    pub(crate) fn begin(&mut self, opening: Opening) -> Result<(), Error> {
        self.state.start_audit(opening.step, opening.duty)?;
        self.link.voice.arena.begin(opening.attempt.hash);
        self.outlook = Some((opening.after.clone(), opening.seat));
        self.turns += 1;
        self.turn = Some(Turn {
            opening,
            members: self.members.clone(),
            tied: false,
            closed: None,
            fate: None,
            next_place: ARENA_TENSORS.start,
            queued: 0,
            results: FxHashMap::default(),
            scratch: Vec::new(),
        });
        Ok(())
    }

    /// Handles messages until the turn's fate is known; later ones are for after it.
    fn catch_news(&mut self) -> Result<&mut Turn, Error> {
        if self.turn.as_ref().is_some_and(|turn| turn.fate.is_none()) && self.link.has_news() {
            self.link.receive(Duration::ZERO)?;
        }
        while let Some(turn) = self.turn.as_mut().filter(|turn| turn.fate.is_none()) {
            let Some((before, message)) = self.link.inbox.pop_front() else { break };
            let ours = turn.opening.attempt;
            self.present &= !matches!(message, ToWorker::Void { .. } | ToWorker::Forgotten(_));
            match message {
                ToWorker::Open(next) if next.attempt == ours => {}
                ToWorker::Open(next) if turn.opening.carries_into(&next, turn.tied) => self.carry(next)?,
                ToWorker::Apply { attempt, rounds, .. } if attempt == ours => turn.fate = Some(Fate::Committed(rounds)),
                ToWorker::Void { attempt, mismatch } if attempt == ours => turn.fate = Some(Fate::Void(mismatch)),
                ToWorker::Forgotten(attempt) if attempt == ours => turn.fate = Some(Fate::Forgotten),
                ToWorker::Result { attempt, round } if attempt == ours => {
                    read_round(&self.link.heap, round, |signature, tensor| {
                        drop(turn.results.insert(Key::of(signature), tensor))
                    })?;
                }
                ToWorker::Open(_) | ToWorker::Apply { .. } | ToWorker::Load { .. } => {
                    turn.fate = Some(Fate::Void(None));
                    self.link.inbox.push_front((before, message));
                }
                other => self.handle_anytime(other)?,
            }
        }
        self.turn.as_mut().ok_or_else(no_step)
    }

    fn carry(&mut self, mut next: Opening) -> Result<(), Error> {
        self.learn_members(&mut next);
        let turn = self.turn.as_mut().ok_or_else(no_step)?;
        if next.duty != turn.opening.duty {
            self.state.start_audit(next.step, next.duty)?;
        }
        self.link.voice.arena.header().attempt.store(next.attempt.hash, Ordering::Release);
        self.outlook = Some((next.after.clone(), next.seat));
        (turn.opening, turn.members, turn.closed) = (next, self.members.clone(), None);
        turn.results.clear();
        Ok(())
    }

    /// Who takes part in this step. Reading it ties the step to that epoch: a resize then refuses it.
    pub fn membership(&mut self) -> Result<Membership, Error> {
        let turn = self.catch_news()?;
        turn.tied = true;
        let Opening { epoch, rank, total_samples, .. } = turn.opening;
        Ok(Membership { epoch, rank, members: turn.members.clone(), total_samples })
    }

    /// Copies a tensor into shared memory and submits it. It never waits for other workers.
    pub fn submit(&mut self, name: &str, dtype: DType, shape: &[u64], op: Op, data: &[u8]) -> Result<Handle, Error> {
        let (reserved, room) = self.reserve(name, dtype, shape, op)?;
        if room.len() != data.len() {
            return Err(Error::Misuse(format!(
                "{name:?} needs {} bytes for its type and shape, and has {}",
                room.len(),
                data.len()
            )));
        }
        shm::copy_past_cache(room, data);
        self.publish(reserved)
    }

    /// Lends shared memory to write a tensor into, which saves the copy. It must not be written after `publish`.
    pub fn reserve(&mut self, name: &str, dtype: DType, shape: &[u64], op: Op) -> Result<(Reserved, &mut [u8]), Error> {
        let turn = self.catch_news()?;
        if turn.closed.is_some() {
            return Err(Error::Misuse(format!("{name:?} was submitted after commit")));
        }
        if name.len() > LONGEST_NAME {
            return Err(Error::Misuse(format!("a tensor's name may have {LONGEST_NAME} bytes, not {}", name.len())));
        }
        if let Op::Broadcast(root) = op {
            // A rank means something only within its epoch.
            turn.tied = true;
            if root.0 as usize >= turn.members.len() && turn.fate.is_none() {
                return Err(Error::Misuse(format!(
                    "can't broadcast from rank {root} among {} members",
                    turn.members.len()
                )));
            }
        }
        let signature = Signature { name, dtype, op, shape: shape.into() };
        let (place, bytes) = (turn.next_place, signature.bytes());
        let end = place.checked_add(bytes).filter(|end| *end <= ARENA_TENSORS.end);
        let end = end
            .ok_or_else(|| Error::Misuse(format!("{name:?} takes the step beyond {} GiB", ARENA_TENSORS.end >> 30)))?;
        turn.next_place = end.next_multiple_of(TENSOR_ALIGN);
        let signature = postcard::to_extend(&signature, std::mem::take(&mut turn.scratch))
            .map_err(|error| Error::System(error.to_string()))?;
        // A front may give the user pointers to them that outlive the job.
        self.link.voice.arena.memory().lend(place, bytes);
        // SAFETY: the arena is writable, these bytes were not lent before in this turn, and `self` stays borrowed.
        let room = unsafe { self.link.voice.arena.memory().get_mut(place, bytes) };
        Ok((Reserved { turn: self.turns, place, signature }, room))
    }

    pub fn publish(&mut self, reserved: Reserved) -> Result<Handle, Error> {
        let Reserved { turn: number, place, mut signature } = reserved;
        let turn =
            self.turn.as_mut().filter(|turn| number == self.turns && turn.closed.is_none()).ok_or_else(no_step)?;
        // SAFETY: only the thread that has the job mutably pushes.
        let pushed = unsafe { self.link.voice.arena.push(&mut turn.queued, place, &signature) };
        pushed.ok_or_else(|| Error::Misuse("too many tensors in one step".into()))?;
        let key = Key::of(&signature);
        signature.clear();
        turn.scratch = signature;
        Ok(Handle { turn: number, key })
    }

    /// The result, before the commit. This ties the step to its epoch.
    pub fn wait(&mut self, handle: Handle) -> Result<Tensor<'_>, Error> {
        if handle.turn != self.turns {
            return Err(Error::Misuse("this handle is of an earlier step".into()));
        }
        let (mut wait, mut asked) = (Wait::new("a tensor's result"), false);
        loop {
            let turn = self.catch_news()?;
            turn.tied = true;
            match (&mut turn.fate, turn.results.get(&handle.key)) {
                (Some(Fate::Void(mismatch)), _) => return Err(mismatch.take().map_or(Error::Refused, Error::Mismatch)),
                (Some(Fate::Forgotten), _) => return Err(Error::Refused),
                (Some(Fate::Committed(_)), _) => return Err(no_step()),
                (None, Some(tensor)) => return Ok(tensor.clone()),
                (None, None) => {}
            }
            let attempt = turn.opening.attempt;
            if !std::mem::replace(&mut asked, true) {
                self.link.voice.say(&ToAgent::Wait(attempt, handle.key))?;
            }
            self.block(&mut wait)?;
        }
    }

    /// Waits for the verdict. If the step is committed, applies it and returns its receipt.
    pub fn commit(&mut self) -> Result<Option<Receipt>, Error> {
        let (mut wait, mut told_of_notice) = (Wait::new("the verdict on its step"), false);
        while self.catch_news()?.fate.is_none() {
            if let Some(turn) = self.turn.as_mut().filter(|turn| turn.closed.is_none()) {
                let last = self.notice.is_given() || self.until.is_some_and(|until| until <= turn.opening.step);
                turn.closed = Some(last);
                self.link.voice.say(&ToAgent::Close {
                    attempt: turn.opening.attempt,
                    hashes: self.state.hashes(),
                    last,
                })?;
            }
            if self.notice.is_given() && !std::mem::replace(&mut told_of_notice, true) {
                self.link.voice.say(&ToAgent::Noticed)?;
            }
            self.block(&mut wait)?;
        }
        let Turn { opening, members, fate, closed, .. } = self.turn.take().ok_or_else(no_step)?;
        let Opening { step, epoch, rank, samples, after: cursor, .. } = opening;
        let outcome = match fate {
            Some(Fate::Committed(rounds)) => {
                self.apply(step, epoch, &rounds, false)?;
                self.standing = Standing::Proven;
                if closed == Some(true) && self.notice.is_given() {
                    self.ending = Some(Rest::Noticed);
                }
                Ok(Some(Receipt { step, epoch, rank, members, samples, cursor }))
            }
            Some(Fate::Void(Some(mismatch))) => Err(Error::Mismatch(mismatch)),
            Some(Fate::Forgotten) if closed.is_some() => Err(Error::Unreachable(format!(
                "this worker was away so long that the verdict on step {step} is unknown"
            ))),
            _ => Ok(None),
        };
        self.link.release();
        outcome
    }

    /// Ends a turn that the user has walked away from.
    pub(crate) fn abandon(&mut self) -> Result<(), Error> {
        if self.turn.is_none() {
            return Ok(());
        }
        let turn = self.catch_news()?;
        if turn.closed.is_some() {
            // A wait for the verdict was interrupted. The step may still commit, and must then be applied.
            return self.commit().map(drop);
        }
        let (attempt, open) = (turn.opening.attempt, turn.fate.is_none());
        self.turn = None;
        // The agent may be reading the arena, which is left alone until another attempt opens.
        if open { self.link.voice.say(&ToAgent::Abandon(attempt)) } else { Ok(()) }
    }
}

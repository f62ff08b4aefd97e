//! A worker's life between steps: joining, catching up, resting and leaving. A step itself is in `turn`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use instep_protocol::Step;
use instep_protocol::audit;
use instep_protocol::cursor::Pace;
use instep_protocol::local::{Chore, Introduction, Opening, Span, ToAgent, ToWorker};
use instep_protocol::message::{Holdup, Rest};
use instep_protocol::tensor::Signature;

use crate::chores::Guarded;
use crate::embedded::Embedded;
use crate::link::{AGENT_VARIABLE, LAUNCH_VARIABLE, Link, Message};
use crate::notice::Notice;
use crate::shm::Mapping;
use crate::turn::{Fate, Turn};
use crate::wait::{POLL, SPEAK, Wait};
use crate::{Batch, Cursor, Epoch, Error, Image, Offer, Options, Replica, Samples, Tensor, Update, tell_user};

/// A state that is found wrong this often, with nothing but a snapshot and replay behind it, will never be right.
const FAILED_REPLAYS: u32 = 3;

/// One worker's part in a job.
pub struct Job<R> {
    pub(crate) state: Guarded<R>,
    pub(crate) link: Link,
    options: Options,
    pace: Pace,
    name: String,
    /// The hash of the names, types and shapes that it joined with.
    model: u64,
    pub(crate) applied: Step,
    pub(crate) standing: Standing,
    failed_replays: u32,
    pub(crate) members: Arc<[String]>,
    /// The newest attempt that it has been offered and has not begun.
    offer: Option<Opening>,
    pub(crate) turn: Option<Turn>,
    pub(crate) turns: u64,
    pub(crate) until: Option<Step>,
    /// From its last attempt: the cursor after it, and the worker's place in the deal.
    pub(crate) outlook: Option<(Cursor, [u64; 3])>,
    chores: Vec<Chore>,
    holdup: Option<(Holdup, Instant)>,
    pub(crate) ending: Option<Rest>,
    resting: Option<Rest>,
    /// The agent knows that it is in its loop.
    pub(crate) present: bool,
    pub(crate) notice: Notice,
    _embedded: Option<Embedded>,
}

/// Where the state has come from.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Standing {
    /// The user's own initial one.
    Initial,
    Replayed,
    /// It was a member's in a committed step, and so passed an audit.
    Proven,
    Wrong,
}

impl<R: Replica> Job<R> {
    /// Joins the job of this host's agent, or starts a one-worker job if there is none. Returns once the replica
    /// holds the job's newest snapshot; `next_step` replays the rest.
    pub fn join(replica: R, mut options: Options) -> Result<Self, Error> {
        let (batch, global_batch) = match options.batch {
            Batch::PerWorker(0) | Batch::Global(0) => {
                return Err(Error::Misuse("a batch needs at least one sample".into()));
            }
            Batch::PerWorker(batch) => (batch, None),
            Batch::Global(batch) => (0, Some(batch)),
        };
        let pace = Pace { global_batch, limit: options.samples };
        let mut state = Guarded::new(replica);
        let state_bytes = state.flat()?.bytes;
        let notice = Notice::listen();
        let (link, embedded) = connect(&mut options)?;
        let launch = std::env::var(LAUNCH_VARIABLE).ok().and_then(|launch| launch.parse().ok());
        link.voice.say(&Introduction { pid: std::process::id(), batch, pace, state_bytes, launch })?;
        let mut job = Self {
            model: state.get().view().model(),
            name: link.worker.to_string(),
            state,
            link,
            options,
            pace,
            applied: Step(0),
            standing: Standing::Initial,
            failed_replays: 0,
            members: Arc::default(),
            offer: None,
            turn: None,
            turns: 0,
            until: None,
            outlook: None,
            chores: Vec::new(),
            holdup: None,
            ending: None,
            resting: None,
            present: false,
            notice,
            _embedded: embedded,
        };
        let mut wait = Wait::new("the job's state");
        while job.standing == Standing::Initial && job.ending.is_none() && !job.notice.is_given() {
            match job.link.inbox.pop_front() {
                Some((_, message)) => job.handle_between_steps(message)?,
                None => job.block(&mut wait)?,
            }
        }
        Ok(job)
    }

    /// A string that no other process of this job ever has.
    pub fn worker(&self) -> &str {
        &self.name
    }

    /// The last step in this worker's state.
    pub fn applied(&self) -> Step {
        self.applied
    }

    pub fn state(&self) -> &R {
        self.state.get()
    }

    /// Catches up if it must, and returns the next step to compute. `None` once step `until` is applied, the job
    /// has ended, or this worker is to leave.
    pub fn next_step(&mut self, until: Option<Step>) -> Result<Option<Offer>, Error> {
        if self.link.is_closed() {
            return Err(Error::Misuse("this worker has left the job".into()));
        }
        self.abandon()?;
        self.until = until;
        let mut wait = Wait::new("its next step");
        loop {
            let done = self.standing != Standing::Wrong && until.is_some_and(|until| self.applied >= until);
            if let Some(rest) = self.ending.or(done.then_some(Rest::Ended)) {
                // Only a notice is for good. After the others' finish, a new loop starts the job again.
                self.ending = self.ending.filter(|rest| *rest == Rest::Noticed);
                self.rest(rest)?;
                return Ok(None);
            }
            if let Some((_, message)) = self.link.inbox.pop_front() {
                let before = self.applied;
                self.handle_between_steps(message)?;
                if self.applied != before {
                    wait = Wait::new(wait.what);
                    self.options.interrupt.as_mut().map_or(Ok(()), |interrupt| interrupt()).map_err(Error::User)?;
                }
            } else if !self.present && self.standing != Standing::Initial {
                (self.present, self.resting) = (true, None);
                self.link.voice.say(&ToAgent::Reached(self.applied))?;
            } else if self.link.has_news() {
                self.block(&mut wait)?;
            } else if let Some(opening) = self.offer.take() {
                self.begin(opening)?;
            } else if self.notice.is_given() {
                self.ending = Some(Rest::Noticed);
            } else {
                self.block(&mut wait)?;
            }
            if let Some(turn) = &self.turn {
                return Ok(Some(Offer { number: turn.opening.step, samples: turn.opening.samples.clone() }));
            }
        }
    }

    /// The samples of the next `k` steps that have not been offered, if nothing changes.
    pub fn upcoming(&self, k: usize) -> Vec<Samples> {
        let Some((mut cursor, seat)) = self.outlook.clone() else { return Vec::new() };
        (0..k).map(|_| seat.map(|count| cursor.take(count, self.pace))).map(|[_, ours, _]| ours).collect()
    }

    /// Leaves for other work. The job goes on, and `next_step` catches up with it.
    pub fn step_aside(&mut self) -> Result<(), Error> {
        self.abandon()?;
        self.announce(Rest::Aside)
    }

    /// Leaves for good. The last to leave stay until a snapshot of the last step is saved.
    pub fn leave(&mut self) -> Result<(), Error> {
        if self.link.is_closed() {
            return Ok(());
        }
        let rest = if self.notice.is_given() { Rest::Noticed } else { Rest::Ended };
        let rested = matches!(self.resting, Some(Rest::Ended | Rest::Noticed));
        let outcome = if rested { Ok(()) } else { self.abandon().and_then(|()| self.rest(rest)) };
        self.link.close();
        outcome
    }

    fn announce(&mut self, rest: Rest) -> Result<(), Error> {
        (self.resting, self.present) = (Some(rest), false);
        self.link.voice.say(&ToAgent::Rest(rest))
    }

    /// Does chores until the job needs nothing more. Steps that arrive meanwhile stay in the inbox for a later loop.
    fn rest(&mut self, rest: Rest) -> Result<(), Error> {
        self.announce(rest)?;
        // Every step is in the log already, so the last snapshot is worth a wait but not an error.
        let worth = Duration::from_secs(30 + self.state.flat()?.bytes / 20_000_000).min(self.options.timeout / 2);
        let mut wait = Wait::new("the last snapshot");
        while wait.since.elapsed() < worth {
            let is_now =
                |message: &Message| matches!(message, ToWorker::Released | ToWorker::Chore(_) | ToWorker::Holdup(_));
            let next = self.link.inbox.iter().position(|(_, message)| is_now(message));
            match next.and_then(|at| self.link.inbox.remove(at)) {
                Some((_, ToWorker::Released)) => break,
                Some((_, message)) => self.handle_anytime(message)?,
                None => self.block(&mut wait)?,
            }
        }
        self.link.inbox.retain(|(_, message)| !matches!(message, ToWorker::End { unless_bound: true, .. }));
        Ok(())
    }

    /// Waits a moment for messages.
    pub(crate) fn block(&mut self, wait: &mut Wait) -> Result<(), Error> {
        let before = self.link.inbox.len();
        self.link.receive(POLL)?;
        if self.link.inbox.len() > before && wait.since.elapsed() < POLL {
            return Ok(());
        }
        let holdup = self.holdup.as_ref().filter(|(_, heard)| heard.elapsed() < SPEAK).map(|(holdup, _)| holdup);
        wait.check(&mut self.options, &format!("worker {}", self.name), holdup)
    }

    fn handle_between_steps(&mut self, message: Message) -> Result<(), Error> {
        self.present &= !matches!(message, ToWorker::Void { .. } | ToWorker::Forgotten(_));
        match message {
            ToWorker::Load { step, model, image, healing } => self.load(step, model, image, healing)?,
            ToWorker::Apply { step, epoch, window, rounds, .. } if self.standing != Standing::Wrong => {
                self.offer = None;
                let flat = self.state.flat()?;
                if step == self.applied.next() && flat.hash_blocks(audit::window(step, flat.blocks())) == window {
                    self.apply(step, epoch, &rounds, true)?;
                    self.present = true;
                    self.link.voice.say(&ToAgent::Reached(step))?;
                } else {
                    self.distrust()?;
                    self.link.voice.say(&ToAgent::Drifted)?;
                }
            }
            ToWorker::Open(mut opening) => {
                self.learn_members(&mut opening);
                self.offer = Some(opening)
                    .filter(|opening| opening.step == self.applied.next() && self.standing != Standing::Wrong);
            }
            ToWorker::Void { attempt, mismatch } => {
                // Every member hears of a mismatch, even one that had not begun the step.
                if let (Some(opening), Some(_)) = (self.offer.take_if(|offer| offer.attempt == attempt), &mismatch) {
                    self.begin(opening)?;
                    self.turn.iter_mut().for_each(|turn| turn.fate = Some(Fate::Void(mismatch.clone())));
                }
            }
            ToWorker::Forgotten(_) => self.offer = None,
            other => self.handle_anytime(other)?,
        }
        self.link.release();
        Ok(())
    }

    pub(crate) fn handle_anytime(&mut self, message: Message) -> Result<(), Error> {
        match message {
            ToWorker::Chore(chore) => {
                self.chores.push(chore);
                self.do_chores()?;
            }
            ToWorker::Holdup(holdup) => self.holdup = Some((holdup, Instant::now())),
            ToWorker::End { unless_bound: true, .. } if self.until.is_some_and(|until| until > self.applied) => {}
            ToWorker::End { rest, .. } => self.ending = Some(rest),
            ToWorker::Incompatible(why) => return Err(Error::StateMismatch(why)),
            _ => {}
        }
        Ok(())
    }

    fn do_chores(&mut self) -> Result<(), Error> {
        for chore in std::mem::take(&mut self.chores) {
            if chore.step > self.applied {
                self.chores.push(chore);
            } else if chore.step == self.applied && self.standing != Standing::Wrong {
                self.state.start_copy(chore, self.model, self.link.voice.clone())?;
            }
        }
        Ok(())
    }

    pub(crate) fn learn_members(&mut self, opening: &mut Opening) {
        if let Some(crews) = opening.members.take() {
            let names =
                crews.iter().flat_map(|(host, serials)| serials.iter().map(move |serial| format!("{host}.{serial}")));
            self.members = names.collect();
        }
    }

    fn distrust(&mut self) -> Result<(), Error> {
        self.failed_replays = if self.standing == Standing::Proven { 0 } else { self.failed_replays + 1 };
        self.standing = Standing::Wrong;
        if self.failed_replays < FAILED_REPLAYS {
            let Self { name, applied, .. } = self;
            tell_user(&format!("the state of worker {name} after step {applied} is not the job's; loading it anew"));
            return Ok(());
        }
        Err(Error::StateMismatch(format!(
            "replaying the log up to step {} gives this worker another state than the job's\n\
             hint: `apply` must give the same bits everywhere, and nothing else may change the state",
            self.applied
        )))
    }

    fn load(&mut self, step: Step, model: u64, span: Span, healing: bool) -> Result<(), Error> {
        if healing && self.standing != Standing::Wrong {
            self.distrust()?;
        }
        let image = self.link.heap.lend(span.offset, span.payload).and_then(Image::parse);
        let image = image.ok_or_else(|| Error::System(format!("the snapshot of step {step} can't be read")))?;
        if self.standing == Standing::Initial && model != self.model && image.model() != self.model {
            let difference = self.state.get().view().difference(&image);
            return Err(Error::StateMismatch(format!("this worker has another model than the job: {difference}")));
        }
        self.standing = Standing::Wrong;
        // The agent takes the state for loaded and would go on from it, so after a failure this worker is out.
        self.state.restore(&image).inspect_err(|_| self.link.close())?;
        (self.standing, self.applied, self.model) = (Standing::Replayed, step, model);
        (self.offer, self.present) = (None, false);
        self.do_chores()
    }

    pub(crate) fn apply(&mut self, step: Step, epoch: Epoch, rounds: &[Span], replayed: bool) -> Result<(), Error> {
        let mut tensors = Vec::new();
        for round in rounds {
            read_round(&self.link.heap, *round, |_, tensor| tensors.push(tensor))?;
        }
        let outcome = self.state.get_mut().apply(&Update { step, epoch, replayed, tensors });
        if outcome.is_err() {
            // The state may be half changed, so this worker can take no further part.
            self.link.close();
        }
        outcome.map_err(Error::User)?;
        self.applied = step;
        self.do_chores()
    }
}

/// Visits each tensor of a round, with its encoded signature.
pub(crate) fn read_round(
    heap: &Mapping,
    round: Span,
    mut visit: impl FnMut(&[u8], Tensor<'static>),
) -> Result<(), Error> {
    let mut read = || {
        let (payload, mut table) =
            heap.lend(round.offset, round.payload + round.table)?.split_at(round.payload as usize);
        let mut at = 0;
        while !table.is_empty() {
            let (signature, rest) = postcard::take_from_bytes::<Signature<&str>>(table).ok()?;
            let data = payload.get(at..)?.get(..signature.bytes() as usize)?;
            at += signature.padded_bytes() as usize;
            let Signature { name, dtype, shape, .. } = signature;
            visit(&table[..table.len() - rest.len()], Tensor { name, dtype, shape, data });
            table = rest;
        }
        Some(())
    };
    read().ok_or_else(|| Error::System("the results in shared memory can't be read".into()))
}

fn connect(options: &mut Options) -> Result<(Link, Option<Embedded>), Error> {
    let (socket, mut embedded) = match std::env::var(AGENT_VARIABLE) {
        Ok(socket) => (socket, None),
        Err(_) => Embedded::start(&options.program).map(|embedded| (embedded.socket.clone(), Some(embedded)))?,
    };
    let (mut wait, mut stream) = (Wait::new("its host's agent"), None);
    loop {
        match stream.take().or_else(|| Link::try_connect(&socket)) {
            Some(stream) if Link::is_answered(&stream, POLL) => {
                return Ok((Link::open(stream, embedded.is_none())?, embedded));
            }
            Some(unanswered) => stream = Some(unanswered),
            None if embedded.as_mut().is_some_and(Embedded::has_exited) => {
                return Err(Error::System("the embedded job did not start; its message is above".into()));
            }
            None => std::thread::sleep(POLL / 20),
        }
        wait.check(options, "a new worker", None)?;
    }
}

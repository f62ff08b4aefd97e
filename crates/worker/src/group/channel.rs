//! The shell around the meetings: this process's link to the others of its group, for as long as it lives.
//!
//! A process that leaves a meeting before it is released, as on Ctrl-C or a timeout, *breaks* the group: it hangs up, and
//! every call in every process fails from then on. Only a new start mends that.

use std::cell::RefCell;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use instep_protocol::{decode, encode};
use parking_lot::{Mutex, ReentrantMutex, ReentrantMutexGuard};
use rustix::event::PollFlags;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::board::Board;
use super::meeting::{Call, Decision, Deeds, Meetings, Ruling, Word};
use super::sockets::{self, Inbox, Peer, framed};
use super::waking::PromptWaking;
use super::{Place, named};
use crate::shm::Mapping;
use crate::wait::{POLL, SPEAK};
use crate::{Error, Interrupt, Mismatch, Options, Refusal, UserError, status, tell_user};

const MIRROR_BYTES: u64 = 1 << 40;
/// Of all processes together, so that they fit one frame.
const MOST_EXCHANGED_BYTES: usize = 63 << 20;
/// How long a process whose replica has failed waits for the others, which may be waiting for it in a collective.
const AFTER_FAILURE: Duration = Duration::from_secs(5);

static GROUP: OnceLock<Group> = OnceLock::new();
static INTERRUPT: Mutex<Option<Interrupt>> = Mutex::new(None);

/// An [`Error`] on its way to other processes.
#[derive(Clone, Debug, Serialize, Deserialize)]
enum SentError {
    Refused(Refusal),
    Mismatch(Box<Mismatch>),
    StateMismatch(String),
    Unreachable(String),
    Preempted(String),
    DataLost(String),
    Misuse(String),
    System(String),
}

impl SentError {
    fn of(error: &Error, process: usize) -> Self {
        match error {
            Error::Refused(refusal) => Self::Refused(refusal.clone()),
            Error::Mismatch(mismatch) => Self::Mismatch(mismatch.clone()),
            Error::StateMismatch(text) => Self::StateMismatch(text.clone()),
            Error::Unreachable(text) => Self::Unreachable(text.clone()),
            Error::Preempted(text) => Self::Preempted(text.clone()),
            Error::DataLost(text) => Self::DataLost(text.clone()),
            Error::Misuse(text) => Self::Misuse(text.clone()),
            Error::System(text) => Self::System(text.clone()),
            Error::User(cause) => Self::System(format!("process {process} of this worker has failed: {cause}")),
        }
    }
}

impl From<SentError> for Error {
    fn from(error: SentError) -> Self {
        match error {
            SentError::Refused(refusal) => Self::Refused(refusal),
            SentError::Mismatch(mismatch) => Self::Mismatch(mismatch),
            SentError::StateMismatch(text) => Self::StateMismatch(text),
            SentError::Unreachable(text) => Self::Unreachable(text),
            SentError::Preempted(text) => Self::Preempted(text),
            SentError::DataLost(text) => Self::DataLost(text),
            SentError::Misuse(text) => Self::Misuse(text),
            SentError::System(text) => Self::System(text),
        }
    }
}

/// The encoded value that a call or an order has given, or its error.
pub(super) type Outcome = Result<Vec<u8>, Error>;
type SentOutcome = Result<Vec<u8>, SentError>;

/// A follower's first message.
#[derive(Serialize, Deserialize)]
struct Greeting {
    process: usize,
}

#[derive(Serialize, Deserialize)]
enum FromHead {
    /// It brings the files of the board and the mirror.
    Welcome,
    Members(Arc<[String]>),
    Order(Vec<u8>),
    /// The head waits for the step's verdict.
    PauseWatch,
    /// Every process is done with an order that has failed in some.
    OrderFailed,
    /// With what the head knows of the job, if it has asked that.
    Release(Option<Vec<u8>>, SentOutcome),
    Broken(String),
}

/// The job's answer to a call, and where the job stands after it.
pub(super) struct Answer {
    pub standing: Option<Vec<u8>>,
    pub outcome: Outcome,
}

/// Where the loop is, as far as waits and exchanges must know.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stage {
    InStep,
    BetweenSteps,
    /// The job doesn't count on this worker, so one process may keep the others waiting for as long as it likes.
    Resting,
}

/// The processes of one worker.
pub struct Group {
    place: Place,
    /// A forked child has a copy of all this, and must leave it alone.
    owner: u32,
    pub(super) board: Board,
    mirror: Mapping,
    /// The head's followers, from process 1 on, or a follower's head.
    pub(super) peers: Vec<Peer>,
    /// Why it is broken.
    broken: OnceLock<String>,
    /// The thread that is at a meeting holds the lock, and comes back for it in orders and exchanges.
    state: ReentrantMutex<RefCell<State>>,
}

struct State {
    inboxes: Vec<Inbox>,
    /// Only the head's is used.
    meetings: Meetings<SentOutcome>,
    /// The last that the head has announced.
    members: Arc<[String]>,
    stage: Stage,
    timeout: Duration,
    /// This follower is carrying out an order.
    is_in_order: bool,
    /// The head has said so since its last order.
    are_watches_paused: bool,
}

/// How long one wait may last. Each poll counts once, so a pause of this process adds nothing.
struct Patience {
    limit: Option<Duration>,
    /// Neither an excuse nor the head's presence stops its clock.
    is_strict: bool,
    waited: Duration,
    spoken: Duration,
    last: Instant,
}

impl Patience {
    fn new(limit: Option<Duration>) -> Self {
        Self { limit, is_strict: false, waited: Duration::ZERO, spoken: Duration::ZERO, last: Instant::now() }
    }

    /// For the other processes to finish an order.
    fn after_order(has_failed: bool) -> Self {
        Self { is_strict: true, ..Self::new(has_failed.then_some(AFTER_FAILURE)) }
    }

    /// Called after each poll that has brought nothing.
    fn check(&mut self, place: &Place, is_excused: bool, awaited: &[usize]) -> Result<(), Error> {
        interrupt().map_err(Error::User)?;
        let passed = std::mem::replace(&mut self.last, Instant::now()).elapsed().min(2 * POLL);
        let Some(limit) = self.limit.filter(|_| self.is_strict || !is_excused) else { return Ok(()) };
        self.waited += passed;
        let (process, seconds) = (place.process, self.waited.as_secs_f64());
        let text = || format!("process {process} of a worker has been waiting {seconds:.0} s for {}", named(awaited));
        if self.waited >= limit {
            let hint = "hint: put long work of one process in `with job.aside():`, which all of them must enter";
            return Err(Error::Unreachable(format!("{}\n{hint}", text())));
        }
        if self.waited >= self.spoken + SPEAK && process <= 1 {
            self.spoken = self.waited;
            tell_user(&text());
        }
        Ok(())
    }
}

pub(super) fn interrupt() -> Result<(), UserError> {
    // It runs the user's signal handlers, which may come back here.
    INTERRUPT.try_lock().and_then(|mut interrupt| interrupt.as_mut().map(|interrupt| interrupt())).unwrap_or(Ok(()))
}

pub(super) fn decoded<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Error> {
    decode(bytes).map_err(|error| Error::System(format!("can't read a message of this worker's processes: {error}")))
}

fn cannot_connect(error: std::io::Error) -> Error {
    Error::System(format!("the processes of this worker can't reach each other: {error}"))
}

impl Group {
    /// `None` in a plain worker. The first call waits until every process of the group has made it.
    pub fn of_this_process() -> Result<Option<&'static Self>, Error> {
        Self::within(Options::DEFAULT_TIMEOUT)
    }

    /// The same for a process that is about to join. From now on it waits at most this long for the others.
    pub fn for_join(timeout: Duration) -> Result<Option<&'static Self>, Error> {
        Ok(Self::within(timeout)?.inspect(|group| {
            group.with_state(|state| (state.timeout, state.stage) = (timeout, Stage::BetweenSteps));
        }))
    }

    fn within(timeout: Duration) -> Result<Option<&'static Self>, Error> {
        static CONNECTING: Mutex<()> = Mutex::new(());
        let _alone = CONNECTING.lock();
        if let Some(group) = GROUP.get() {
            return Ok(Some(group));
        }
        let Some(place) = Place::of_this_process()? else { return Ok(None) };
        let group = if place.process == 0 { Self::admit(place, timeout) } else { Self::enter(place, timeout) }?;
        Ok(Some(GROUP.get_or_init(|| group)))
    }

    /// It is called every 100 ms of any wait, and an error ends the wait.
    pub fn set_interrupt(interrupt: Interrupt) {
        if let Some(mut slot) = INTERRUPT.try_lock() {
            *slot = Some(interrupt);
        }
    }

    fn admit(place: Place, timeout: Duration) -> Result<Self, Error> {
        let door = sockets::listen(&place.socket).map_err(cannot_connect)?;
        let (mut patience, mut peers) =
            (Patience::new(Some(timeout)), Vec::from_iter((1..place.processes).map(|_| None)));
        loop {
            let awaited = Vec::from_iter((1..place.processes).filter(|process| peers[process - 1].is_none()));
            if awaited.is_empty() {
                break;
            }
            let mut check = || patience.check(&place, false, &awaited);
            match Peer::accept(&door, POLL) {
                Some(peer) => match first_message(&peer, &mut Inbox::default(), check)? {
                    Greeting { process } if awaited.contains(&process) => peers[process - 1] = Some(peer),
                    Greeting { process } => {
                        return Err(Error::Misuse(format!("two processes join as process {process} of this worker")));
                    }
                },
                None => check()?,
            }
        }
        let board = Board::create().map_err(cannot_connect)?;
        let mirror = Mapping::create("instep-mirror", MIRROR_BYTES).map_err(cannot_connect)?;
        let group = Self::new(place, peers.into_iter().flatten().collect(), board, mirror, timeout);
        group.tell_all(&FromHead::Welcome, &[group.board.file(), group.mirror.file()])?;
        Ok(group)
    }

    fn enter(place: Place, timeout: Duration) -> Result<Self, Error> {
        let mut patience = Patience::new(Some(timeout));
        let head = loop {
            match Peer::connect(&place.socket) {
                Some(head) => break head,
                None => std::thread::sleep(POLL / 20),
            }
            patience.check(&place, false, &[0])?;
        };
        head.write(&framed(&Greeting { process: place.process }), &[], POLL).map_err(cannot_connect)?;
        let mut inbox = Inbox::default();
        // The head watches the time from now on.
        let _: FromHead = first_message(&head, &mut inbox, || interrupt().map_err(Error::User))?;
        let Ok([board, mirror]) = <[OwnedFd; 2]>::try_from(std::mem::take(&mut inbox.files)) else {
            return Err(cannot_connect(std::io::ErrorKind::InvalidData.into()));
        };
        let board = Board::open(board).map_err(cannot_connect)?;
        let group = Self::new(place, vec![head], board, Mapping::open(mirror, true).map_err(cannot_connect)?, timeout);
        group.with_state(|state| state.inboxes[0] = inbox);
        Ok(group)
    }

    fn new(place: Place, peers: Vec<Peer>, board: Board, mirror: Mapping, timeout: Duration) -> Self {
        let state = ReentrantMutex::new(RefCell::new(State {
            inboxes: peers.iter().map(|_| Inbox::default()).collect(),
            meetings: Meetings::new(place.processes),
            members: Arc::default(),
            stage: Stage::BetweenSteps,
            timeout,
            is_in_order: false,
            are_watches_paused: false,
        }));
        Self { place, owner: std::process::id(), board, mirror, peers, broken: OnceLock::new(), state }
    }

    /// A head that has only the shared memory.
    #[cfg(test)]
    pub(super) fn without_peers(processes: usize) -> &'static Self {
        let (place, mirror) = (Place { process: 0, processes, socket: String::new() }, Mapping::create("test", 1));
        Box::leak(Self::new(place, Vec::new(), Board::create().unwrap(), mirror.unwrap(), Duration::ZERO).into())
    }

    pub fn process(&self) -> usize {
        self.place.process
    }

    pub fn processes(&self) -> usize {
        self.place.processes
    }

    /// Sparse memory that every process may write, for the arrays of a sharded state.
    pub fn mirror(&self) -> &Mapping {
        &self.mirror
    }

    /// Returns what each process has given, in process order. All must call it, with the same label.
    ///
    /// It doesn't poll the job, so it may be called before `join`, in the loop, and inside the replica's methods.
    pub fn exchange(&self, label: &str, mine: &[u8]) -> Result<Vec<Vec<u8>>, Error> {
        if mine.len() > MOST_EXCHANGED_BYTES / self.processes() {
            return Err(Error::Misuse(format!("{} bytes of {label} are too many to exchange", mine.len())));
        }
        let word = Word::Exchange(label.into());
        let answer = if self.process() == 0 {
            self.lead(word, mine.into(), &mut |_, _, _| unreachable!("an exchange is ruled on before any call"))
        } else {
            self.follow(word, mine.into(), &mut Exchanging)
        };
        decoded(&answer?.outcome?)
    }

    /// The state must not be borrowed while the user's code runs, so this is the only way to it.
    fn with_state<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        change(&mut self.state.lock().borrow_mut())
    }

    fn begin_meeting(&self) -> Result<ReentrantMutexGuard<'_, RefCell<State>>, Error> {
        if std::process::id() != self.owner {
            return Err(Error::Misuse("a forked child is no process of its parent's group".into()));
        }
        let guard = self.state.lock();
        self.breakage().map_or(Ok(guard), Err)
    }

    pub(super) fn set_stage(&self, stage: Stage) {
        self.with_state(|state| state.stage = stage);
    }

    pub(super) fn members(&self) -> Arc<[String]> {
        self.with_state(|state| state.members.clone())
    }

    /// For the head, while it serves a call. There may be thousands, so they are sent only when they change.
    pub(super) fn announce_members(&self, members: &Arc<[String]>) -> Result<(), Error> {
        if Arc::ptr_eq(&self.with_state(|state| std::mem::replace(&mut state.members, members.clone())), members) {
            return Ok(());
        }
        self.tell_all(&FromHead::Members(members.clone()), &[])
    }

    /// For the head, while it serves a call. The followers resume their watches by themselves.
    pub(super) fn pause_watches(&self) {
        if !self.with_state(|state| std::mem::replace(&mut state.are_watches_paused, true)) {
            // A failure breaks the group, which the meeting reports.
            self.tell_all(&FromHead::PauseWatch, &[]).ok();
        }
    }

    /// The error that every call gets once the group is broken.
    pub(super) fn breakage(&self) -> Option<Error> {
        self.broken.get().map(|why| Error::System(why.clone()))
    }

    /// Any thread may call this. The first reason is kept.
    pub(super) fn break_up(&self, why: String) -> Error {
        if std::process::id() == self.owner && self.broken.set(why.clone()).is_ok() {
            // Another thread may be in the middle of a frame.
            let turn = self.state.try_lock().filter(|_| self.process() == 0);
            for peer in &self.peers {
                if turn.is_some() {
                    peer.write(&framed(&FromHead::Broken(why.clone())), &[], Duration::ZERO).ok();
                }
                peer.hang_up();
            }
        }
        self.breakage().unwrap_or(Error::System(why))
    }

    /// Sleeps this long, and fails at once if a peer hangs up. Any thread may call it.
    pub(super) fn watch_peers(&self, time: Duration) -> Result<(), Error> {
        sockets::with_event(&self.peers, PollFlags::RDHUP, time).first().map_or(Ok(()), |peer| Err(self.lose(*peer)))
    }

    /// Whether a peer has hung up, and no call of this process has failed for that yet. Any thread may call it.
    pub(super) fn has_unnoticed_hang_up(&self) -> bool {
        self.broken.get().is_none() && !sockets::with_event(&self.peers, PollFlags::RDHUP, Duration::ZERO).is_empty()
    }

    /// `peer` is an index into the peers.
    fn lose(&self, peer: usize) -> Error {
        let lost = if self.process() == 0 { format!("process {}", peer + 1) } else { "another process".into() };
        self.break_up(format!("{lost} of this worker has failed or ended, so the worker can't go on"))
    }

    /// This process leaves a meeting early, with this error.
    fn walk_out(&self, error: Error) -> Error {
        self.break_up(format!("process {} of this worker has given up: {error}", self.process()));
        error
    }

    fn tell(&self, peer: usize, mut bytes: &[u8], mut files: &[BorrowedFd]) -> Result<(), Error> {
        let mut patience = self.patience();
        while !bytes.is_empty() {
            match self.peers[peer].write(bytes, files, POLL).map_err(|_| self.lose(peer))? {
                0 => self.check(&mut patience, &[if self.process() == 0 { peer + 1 } else { 0 }])?,
                written => (bytes, files) = (&bytes[written..], &[]),
            }
        }
        Ok(())
    }

    fn tell_all(&self, message: &FromHead, files: &[BorrowedFd]) -> Result<(), Error> {
        let bytes = framed(message);
        (0..self.peers.len()).try_for_each(|peer| self.tell(peer, &bytes, files))
    }

    /// Time in the replica's methods doesn't count, as in a plain worker.
    fn patience(&self) -> Patience {
        self.with_state(|state| {
            let is_free = state.stage == Stage::Resting || state.is_in_order || state.meetings.is_in_order();
            Patience::new((!is_free).then_some(state.timeout))
        })
    }

    fn check(&self, patience: &mut Patience, awaited: &[usize]) -> Result<(), Error> {
        let is_heads_turn = self.process() > 0 && self.board.flags().is_head_present.load(SeqCst);
        let is_excused = is_heads_turn || !self.board.excuse().is_zero() || status::are_outside_loop(awaited);
        patience.check(&self.place, is_excused, awaited).map_err(|error| self.walk_out(error))
    }

    /// The next message of any peer, with that peer's index. `before_signals` is called before any signal handler runs.
    fn receive<T: DeserializeOwned>(
        &self,
        patience: &mut Patience,
        mut before_signals: impl FnMut(),
    ) -> Result<(usize, T), Error> {
        loop {
            for peer in 0..self.peers.len() {
                if let Some(message) =
                    self.with_state(|state| state.inboxes[peer].take()).map_err(|_| self.lose(peer))?
                {
                    return Ok((peer, message));
                }
            }
            let waking = PromptWaking::begin();
            let ready = sockets::with_event(&self.peers, PollFlags::IN, POLL);
            drop(waking);
            for &peer in &ready {
                self.with_state(|state| state.inboxes[peer].fill(&self.peers[peer])).map_err(|_| self.lose(peer))?;
            }
            if ready.is_empty() {
                let awaited =
                    if self.process() == 0 { self.with_state(|state| state.meetings.awaited()) } else { vec![0] };
                before_signals();
                self.check(patience, &awaited)?;
            }
        }
    }

    fn hear(&self, process: usize, word: Word, payload: SentOutcome) -> Result<(), Error> {
        if self.with_state(|state| state.meetings.hear(process, word, payload)) {
            return Ok(());
        }
        Err(self.break_up(format!("process {process} of this worker has called the job from inside another call")))
    }

    /// Listens until every process has spoken.
    fn decide(&self, patience: &mut Patience) -> Result<Decision<SentOutcome>, Error> {
        loop {
            if let Some(decision) = self.with_state(|state| state.meetings.decide(state.stage == Stage::InStep)) {
                return Ok(decision);
            }
            let (peer, (word, payload)) = self.receive(patience, || ())?;
            self.hear(peer + 1, word, payload)?;
        }
    }

    /// Acts on a decision. Returns the answer if the head is among those who are released.
    fn release(&self, decision: Decision<SentOutcome>, serve: &mut Serve) -> Result<Option<Answer>, Error> {
        let (processes, payloads): (Vec<usize>, Vec<SentOutcome>) = decision.released.into_iter().unzip();
        let payloads = Vec::from_iter(payloads.into_iter().flatten());
        let bare = |outcome| Answer { standing: None, outcome };
        let answer = match decision.ruling {
            Ruling::Serve(call, deeds) => serve(call, deeds, payloads),
            Ruling::Share => bare(Ok(encode(&payloads))),
            Ruling::Refuse => bare(Err(Error::Refused(Refusal::ByUser))),
            Ruling::Differ(text) => bare(Err(Error::Misuse(text))),
            Ruling::EndOrder => unreachable!("`order` ends its own"),
        };
        if let Some(breakage) = self.breakage() {
            // What the user's own code has raised says more. Anything else is only a consequence.
            return Err(answer.outcome.err().filter(|error| matches!(error, Error::User(_))).unwrap_or(breakage));
        }
        let sent = answer.outcome.as_ref().map(Vec::clone).map_err(|error| SentError::of(error, 0));
        let message = framed(&FromHead::Release(answer.standing.clone(), sent));
        processes
            .iter()
            .filter(|process| **process > 0)
            .try_for_each(|process| self.tell(process - 1, &message, &[]))?;
        Ok(processes.contains(&0).then_some(answer))
    }

    /// The head's part in a meeting. It may serve the calls of others before its own.
    pub(super) fn lead(&self, word: Word, payload: Vec<u8>, serve: &mut Serve) -> Result<Answer, Error> {
        let _turn = self.begin_meeting()?;
        let presence = &self.board.flags().is_head_present;
        let was_present = presence.swap(true, SeqCst);
        let answer = self.hear(0, word, Ok(payload)).and_then(|()| {
            loop {
                if let Some(answer) = self.release(self.decide(&mut self.patience())?, serve)? {
                    break Ok(answer);
                }
            }
        });
        presence.store(was_present, SeqCst);
        answer
    }

    /// While the head serves a call: has every follower carry out an order, and meanwhile does its `own` part.
    /// Returns what each process has given, or else the error of the first in which the order has failed.
    pub(super) fn order(
        &self,
        order: &impl Serialize,
        files: &[BorrowedFd],
        own: impl FnOnce() -> Outcome,
    ) -> Result<Vec<Vec<u8>>, Error> {
        let _turn = self.begin_meeting()?;
        self.with_state(|state| {
            state.meetings.begin_order();
            state.are_watches_paused = false;
        });
        self.tell_all(&FromHead::Order(encode(order)), files)?;
        let own = own();
        let others = self.await_order(own.is_err());
        let own = own?;
        std::iter::once(Ok(own)).chain(others?.into_iter().map(|outcome| Ok(outcome?))).collect()
    }

    fn await_order(&self, has_failed: bool) -> Result<Vec<SentOutcome>, Error> {
        self.breakage().map_or(Ok(()), Err)?;
        self.hear(0, Word::Done, Ok(Vec::new()))?;
        let mut patience = Patience::after_order(has_failed);
        loop {
            let decision = self.decide(&mut patience)?;
            if decision.ruling == Ruling::EndOrder {
                let outcomes = Vec::from_iter(decision.released.into_iter().skip(1).map(|(_, outcome)| outcome));
                if outcomes.iter().any(Result::is_err) {
                    self.tell_all(&FromHead::OrderFailed, &[])?;
                }
                return Ok(outcomes);
            }
            self.release(decision, &mut |_, _, _| unreachable!("no call is heard during an order"))?;
        }
    }

    /// A follower's part in a meeting. Until it is released, it obeys orders, each with the files that it has brought.
    pub(super) fn follow(&self, word: Word, payload: Vec<u8>, follower: &mut dyn Follower) -> Result<Answer, Error> {
        let _turn = self.begin_meeting()?;
        self.tell(0, &framed(&(word, SentOutcome::Ok(payload))), &[])?;
        let (mut patience, mut own_error) = (self.patience(), None);
        let answer = loop {
            match self.receive(&mut patience, || follower.prepare_for_users_code()).map(|(_, message)| message) {
                Ok(FromHead::Release(standing, outcome)) => {
                    let outcome = outcome.map_err(|error| own_error.take().unwrap_or(error.into()));
                    break Ok(Answer { standing, outcome });
                }
                Ok(FromHead::Order(order)) => {
                    let files = self.with_state(|state| {
                        state.is_in_order = true;
                        std::mem::take(&mut state.inboxes[0].files)
                    });
                    let outcome = follower.obey(&order, files);
                    self.with_state(|state| state.is_in_order = false);
                    let sent = outcome.as_ref().map(Vec::clone).map_err(|error| SentError::of(error, self.process()));
                    patience = Patience::after_order(outcome.is_err());
                    own_error = outcome.err().or(own_error);
                    if let Err(error) = self.tell(0, &framed(&(Word::Done, sent)), &[]) {
                        break Err(error);
                    }
                }
                Ok(FromHead::PauseWatch) => follower.pause_watch(),
                Ok(FromHead::OrderFailed | FromHead::Welcome) => patience = Patience::new(None),
                Ok(FromHead::Members(members)) => self.with_state(|state| state.members = members),
                Ok(FromHead::Broken(why)) => break Err(self.break_up(why)),
                Err(error) => break Err(error),
            }
        };
        follower.prepare_for_users_code();
        answer.map_err(|error| own_error.unwrap_or(error))
    }
}

/// Makes a call of the job. It gets what each of the callers has sent along.
pub(super) type Serve<'a> = dyn FnMut(Call, Deeds, Vec<Vec<u8>>) -> Answer + 'a;

/// What a follower does for the head while it waits at a meeting.
pub(super) trait Follower {
    fn obey(&mut self, order: &[u8], files: Vec<OwnedFd>) -> Outcome;

    fn pause_watch(&mut self) {}

    /// Called before any of the user's code runs, other than in an order.
    fn prepare_for_users_code(&mut self) {}
}

struct Exchanging;

impl Follower for Exchanging {
    fn obey(&mut self, _: &[u8], _: Vec<OwnedFd>) -> Outcome {
        unreachable!("an exchange is ruled on before any call")
    }
}

fn first_message<T: DeserializeOwned>(
    peer: &Peer,
    inbox: &mut Inbox,
    mut check: impl FnMut() -> Result<(), Error>,
) -> Result<T, Error> {
    loop {
        if let Some(message) = inbox.take().map_err(cannot_connect)? {
            return Ok(message);
        }
        if sockets::with_event(std::slice::from_ref(peer), PollFlags::IN, POLL).is_empty() {
            check()?;
        }
        inbox.fill(peer).map_err(cannot_connect)?;
    }
}

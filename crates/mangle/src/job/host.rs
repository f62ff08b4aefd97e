//! The least that keeps a host's machine going: workers that answer at once, and a disk that never fails.

use std::collections::{BTreeMap, VecDeque};
use std::sync::LazyLock;

use instep_protocol::audit::Hashes;
use instep_protocol::host::{Action, Host, Round, Source};
use instep_protocol::local::{ARENA_TENSORS, AttemptStart, Introduction, ToAgent, ToWorker};
use instep_protocol::membership::HostInfo;
use instep_protocol::message::{Hello, Holdings, Rest, ToLeader};
use instep_protocol::piece::{Buffer, PieceKey, PieceKind};
use instep_protocol::tensor::{DType, Op, Signature};
use instep_protocol::{AttemptId, HostId, Rank, Serial, Step, Time, decode, encode};
use instep_reduce::{Contributor, Layout, sum_local};
use instep_worker::shm::{Arena, split_submission};

use super::{Channel, LAST_STEP, Mangler};

const STATE_BYTES: u64 = 1 << 20;
const WRONG_STEP: Step = Step(2);
/// Larger sums only take time.
const MOST_SUMMED: u64 = 1 << 16;

/// It is only read, so all workers can have the same.
static ARENA: LazyLock<Arena> = LazyLock::new(|| Arena::create().expect("shared memory"));

pub struct Agent {
    pub id: HostId,
    pub machine: Host,
    /// Those that have yet to attach, and those that have.
    starting: u32,
    workers: Vec<Serial>,
    /// Steps that they compute until the next tick, and what they have said.
    computing: Vec<(Serial, AttemptStart)>,
    said: VecDeque<(Serial, ToAgent)>,
    was_wrong: bool,
    attempt: AttemptId,
    disk: BTreeMap<PieceKey, Vec<u8>>,
}

impl Agent {
    pub fn new(index: u32, starting: u32) -> Self {
        let id = HostId { disk: index, boot: 1 };
        let host = HostInfo { id, address: format!("host{index}:1"), name: format!("host{index}") };
        let (workers, computing, said, attempt, disk) = Default::default();
        let machine = Host::new(Hello { host, job: None, sealed: None });
        Self { id, machine, starting, workers, computing, said, was_wrong: index == 0, attempt, disk }
    }

    pub fn tick(&mut self, now: Time, mangler: &mut Mangler) {
        for serial in 1..=std::mem::take(&mut self.starting) {
            let introduction = Introduction { batch: 2, state_bytes: STATE_BYTES, ..Introduction::default() };
            if let Some(introduction) = mangler.pass(Channel::Socket, &introduction) {
                self.machine.handle_attached(now, serial, introduction);
                self.workers.push(serial);
            }
        }
        for (serial, opening) in std::mem::take(&mut self.computing) {
            self.submit(serial, &opening, mangler);
        }
        self.workers.iter().for_each(|serial| self.machine.handle_beat(*serial));
        self.machine.handle_tick(now);
    }

    fn submit(&mut self, serial: Serial, opening: &AttemptStart, mangler: &mut Mangler) {
        let AttemptStart { attempt, step, .. } = *opening;
        if self.machine.open_attempt() != Some(attempt) || !self.workers.contains(&serial) {
            return;
        }
        let wrong = step == WRONG_STEP && !std::mem::replace(&mut self.was_wrong, true);
        let tensors = [
            Signature { name: "w", dtype: DType::F32, op: Op::Mean, shape: [4, 5 + u64::from(wrong)][..].into() },
            Signature { name: "n", dtype: DType::I64, op: Op::Broadcast(Rank(0)), shape: [3][..].into() },
        ];
        let mut queue = Vec::new();
        for (signature, place) in tensors.iter().map(encode).zip(ARENA_TENSORS.step_by(128)) {
            queue.extend([&place.to_le_bytes()[..], &(signature.len() as u32).to_le_bytes(), &signature].concat());
        }
        let queue = mangler.pass_bytes(Channel::Queue, queue);
        let submissions = std::iter::successors(split_submission(&queue), |(.., rest)| split_submission(rest));
        let submissions = submissions.map(|(place, signature, _)| (place, signature));
        if self.machine.handle_submissions(serial, submissions).is_err() {
            self.workers.retain(|other| *other != serial);
            return self.machine.handle_gone(serial);
        }
        let hashes = Hashes::of_one_block(STATE_BYTES, 0);
        self.said.push_back((serial, ToAgent::Wait(attempt, tensors[0].key())));
        self.said.push_back((serial, ToAgent::Close { attempt, hashes, last: step >= LAST_STEP }));
    }

    /// Does what the machine asks, and returns what it has for the leader.
    pub fn work(&mut self, now: Time, mangler: &mut Mangler) -> Vec<ToLeader> {
        for (serial, message) in std::mem::take(&mut self.said) {
            if let Some(message) = mangler.pass(Channel::Socket, &message) {
                self.machine.handle_worker(now, serial, message);
            }
        }
        let mut outbox = Vec::new();
        while let Some(action) = self.machine.poll() {
            match action {
                Action::Send(_, message) => outbox.push(message),
                Action::Tell(serial, message) => self.tell(serial, message),
                Action::Begin(attempt, _) => self.attempt = attempt,
                Action::Reduce(round) => self.reduce(&round),
                Action::Save { key, source, to } => {
                    self.disk.insert(key, if let Source::Bytes(bytes) = source { bytes } else { Vec::new() });
                    self.machine.handle_saved(key, to, true);
                }
                Action::Fetch { what, .. } => self.machine.handle_fetched(now, &what, Ok(())),
                Action::Survey { record, .. } => {
                    let holdings = Holdings { record: record.map(|record| *record), ..self.holdings(mangler) };
                    outbox.push(ToLeader::Holdings(Box::new(holdings)));
                }
                _ => {}
            }
        }
        outbox
    }

    fn tell(&mut self, serial: Serial, message: ToWorker<Buffer>) {
        let answer = match message {
            ToWorker::Apply { step, .. } if step >= LAST_STEP => ToAgent::Rest(Rest::Ended),
            ToWorker::Load { step, .. } | ToWorker::Apply { step, .. } => ToAgent::Reached(step),
            ToWorker::Open(opening) if opening.step <= LAST_STEP => return self.computing.push((serial, opening)),
            ToWorker::Chore(chore) => {
                let hashes = chore.copy.iter().chain(&chore.hash).map(|slice| (*slice, 1)).collect();
                ToAgent::Copied { snapshot: chore.snapshot, place: 0, state_bytes: STATE_BYTES, model: 1, hashes }
            }
            _ => return,
        };
        self.said.push_back((serial, answer));
    }

    /// Reads the tensors as the agent does, trusting the machine to have checked every place.
    fn reduce(&mut self, round: &Round) {
        let layout = Layout::with_shard_bytes(round.signatures.clone(), round.plan.extent().shard_bytes());
        let seats = round.places.len() / round.signatures.len().max(1);
        let source = |seat: usize, tensor: usize| {
            let (place, bytes) = (round.places[tensor * seats + seat], round.signatures[tensor].bytes());
            ARENA.memory().get(place, bytes).expect("a tensor in the arena")
        };
        let contributors = vec![Contributor { rank: Rank(0), weight: 1 }; seats];
        sum_local(&layout, 0..layout.bytes().min(MOST_SUMMED), &contributors, source);
        (0..layout.shards()).for_each(|shard| self.machine.handle_shard(self.attempt, round.index, shard, 1));
    }

    fn holdings(&self, mangler: &mut Mangler) -> Holdings {
        let mut holdings = Holdings::default();
        for (key, bytes) in &self.disk {
            let mut read = || mangler.pass_bytes(Channel::Saved, bytes.clone());
            match key.kind {
                PieceKind::Manifest => holdings.manifests.extend(decode(&read()).ok()),
                PieceKind::Seal => holdings.seals.extend(decode(&read()).ok()),
                PieceKind::Shard | PieceKind::Slice => drop(holdings.pieces.insert(*key)),
            }
        }
        holdings
    }
}

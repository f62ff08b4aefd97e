//! The least that keeps a host's machine going: workers that answer at once, and a disk that never fails.

use std::collections::BTreeMap;
use std::collections::{BTreeSet, VecDeque};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use instep_protocol::audit::Hashes;
use instep_protocol::commit::CommitRecord;
use instep_protocol::evaluation::{EvaluationId, EvaluationReply, EvaluationRequest, Number};
use instep_protocol::host::{Action, DiskContents, Host, Round, Source, Write};
use instep_protocol::lineage::Ballot;
use instep_protocol::local::{
    ARENA_TENSORS, AttemptStart, Copied, Finish, Introduction, SliceHashes, ToAgent, ToWorker,
};
use instep_protocol::membership::HostInfo;
use instep_protocol::message::{PieceList, Rest, Sink, ToLeader};
use instep_protocol::piece::{Buffer, PIECE_HEADER_BYTES, PieceKey, SHARD_BYTES};
use instep_protocol::scalars::Scalars;
use instep_protocol::tensor::{DType, Op, Signature};
use instep_protocol::{AttemptId, HostId, JobId, Rank, Serial, Step, Time, encode};
use instep_reduce::{Layout, Totals, sum_local};
use instep_worker::shm::{Arena, split_submission};

use super::store::Store;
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
    /// Its workers evaluate before each step, and report scalars.
    pub evaluates: bool,
    /// Those that have yet to attach, and those that have.
    starting: u32,
    workers: Vec<Serial>,
    /// Steps that they compute until the next tick, and what they have said.
    computing: Vec<(Serial, AttemptStart)>,
    said: VecDeque<(Serial, ToAgent)>,
    was_wrong: bool,
    kept_bytes: BTreeMap<PieceKey, u64>,
    attempt: AttemptId,
    disk: Disk,
}

#[derive(Default)]
struct Disk {
    pieces: BTreeSet<PieceKey>,
    record: Option<Arc<CommitRecord>>,
    promised: Option<Ballot>,
}

impl Agent {
    pub fn new(index: u32, starting: u32) -> Self {
        Self { was_wrong: index == 0, ..Self::boot(HostId { disk: index, boot: 1 }, starting, Disk::default()) }
    }

    /// The same machine after a power loss.
    pub fn reboot(&mut self, starting: u32, mangler: &mut Mangler) {
        let Disk { pieces, record, promised } = std::mem::take(&mut self.disk);
        let record = record.and_then(|record| mangler.pass(Channel::Saved, &record));
        let promised = promised.and_then(|ballot| mangler.pass(Channel::Saved, &ballot));
        *self = Self::boot(HostId { boot: self.id.boot + 1, ..self.id }, starting, Disk { pieces, record, promised });
    }

    fn boot(id: HostId, starting: u32, disk: Disk) -> Self {
        let info = HostInfo {
            id,
            address: format!("host{}:1", id.disk),
            name: format!("host{}", id.disk),
            ..HostInfo::default()
        };
        let contents = DiskContents {
            record: disk.record.clone(),
            older_record: None,
            has_keep_mark: false,
            promised: disk.promised,
            reserve: None,
            archived_hashes: Vec::new(),
            pieces: disk.pieces.iter().copied().collect(),
            // The only job is named after the command that creates it.
            label: Some(JobId(1)),
        };
        let (workers, computing, said, attempt) = Default::default();
        Self {
            id,
            machine: Host::new(info, contents),
            evaluates: false,
            starting,
            workers,
            computing,
            said,
            was_wrong: true,
            kept_bytes: Default::default(),
            attempt,
            disk,
        }
    }

    /// Workers finish no step after `last`.
    pub fn tick(&mut self, now: Time, last: Step, mangler: &mut Mangler) {
        for serial in 1..=std::mem::take(&mut self.starting) {
            let introduction = Introduction { batch: 2, state_bytes: STATE_BYTES, ..Introduction::default() };
            if let Some(introduction) = mangler.pass(Channel::Socket, &introduction) {
                self.machine.handle_attached(now, serial, introduction);
                self.workers.push(serial);
            }
        }
        for (serial, opening) in self.computing.extract_if(.., |(_, it)| it.step <= last).collect::<Vec<_>>() {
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
        let finish = if step.0 % 2 == 0 { Finish::Advance } else { Finish::Commit };
        let last = step >= LAST_STEP;
        self.said.push_back((
            serial,
            ToAgent::Close { attempt, hashes, last, ends_loop: last, skipped_previous: false, finish },
        ));
    }

    /// Does what the machine asks, and returns what it has for the leader.
    pub fn work(&mut self, now: Time, store: &mut Store, mangler: &mut Mangler) -> Vec<ToLeader> {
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
                Action::KeepSlice(key, source) => _ = self.kept_bytes.insert(key, self.slice_bytes(&source)),
                Action::Write(write) => self.write(write, store),
                Action::SaveRecord(record) => {
                    self.machine.handle_record_saved(record.id, true);
                    self.disk.record = Some(record);
                }
                Action::SavePromise(ballot) => {
                    self.machine.handle_promise_saved(ballot, true);
                    self.disk.promised = Some(ballot);
                }
                Action::SaveKeepMark(_) => self.machine.handle_keep_mark_saved(),
                Action::CheckStore { probe, .. } => {
                    store.objects.insert(probe, (vec![probe.probe_key()], PIECE_HEADER_BYTES));
                    self.machine.handle_store_checked(probe, Ok(()));
                }
                Action::Fetch { what, .. } => self.machine.handle_fetched(now, &what, Ok(())),
                Action::FetchCopy { id, .. } => self.machine.handle_copy_fetched(id, Ok(())),
                Action::ListPieces(_) => {
                    let sound = self.disk.pieces.iter().copied().collect();
                    outbox.push(ToLeader::Pieces(PieceList { sound, error: None }));
                }
                _ => {}
            }
        }
        outbox
    }

    fn slice_bytes(&self, source: &Source) -> u64 {
        match source {
            Source::Slice { len, .. } => *len,
            Source::Kept(key) => self.kept_bytes.get(key).copied().unwrap_or(0),
            Source::Shard { .. } | Source::Fetched => 0,
        }
    }

    fn write(&mut self, write: Write, store: &mut Store) {
        let keys: Vec<PieceKey> = write.pieces.iter().map(|(key, _)| *key).collect();
        if write.to_disk {
            self.disk.pieces.extend(&keys);
            self.machine.handle_written(write.id, Sink::Disk, Ok(()));
        }
        if let Some(object) = write.to_store {
            // No shard's length is known here, so each has the greatest. The leader only looks for objects that are too short.
            let len = |(_, source): &(PieceKey, Source)| match source {
                Source::Shard { .. } => PIECE_HEADER_BYTES + SHARD_BYTES,
                _ => PIECE_HEADER_BYTES.saturating_add(self.slice_bytes(source)),
            };
            store.objects.insert(object, (keys, write.pieces.iter().map(len).fold(0, u64::saturating_add)));
            self.machine.handle_written(write.id, Sink::Store, Ok(()));
        }
    }

    fn tell(&mut self, serial: Serial, message: ToWorker<Buffer>) {
        if let (ToWorker::Open(opening), true) = (&message, self.evaluates) {
            let step = Step(opening.step.0.saturating_sub(1));
            let id = EvaluationId { step, items: 5, ..EvaluationId::default() };
            let messages = [
                ToAgent::Scalars(vec![Scalars { step, epoch: opening.epoch, bits: vec![("loss".into(), 1)] }]),
                ToAgent::Excuse(Duration::from_millis(1)),
                ToAgent::Evaluate(Some(EvaluationRequest { id, state_hash: 0, done: None })),
            ];
            self.said.extend(messages.map(|message| (serial, message)));
        }
        let answer = match message {
            ToWorker::Evaluation(id, EvaluationReply::Compute(share)) => {
                let sums = [("right".into(), Number::Integer(1)), ("loss".into(), Number::Float(2))].into();
                ToAgent::Evaluate(Some(EvaluationRequest { id, state_hash: 0, done: Some((share, sums)) }))
            }
            ToWorker::Evaluation(_, EvaluationReply::Finished(..)) => ToAgent::Evaluate(None),
            ToWorker::Apply { step, .. } if step >= LAST_STEP => ToAgent::Rest(Rest::Ended, step),
            ToWorker::Load { step, .. } | ToWorker::Apply { step, .. } => ToAgent::Reached(step),
            ToWorker::Open(opening) if opening.step <= LAST_STEP => return self.computing.push((serial, opening)),
            ToWorker::Verify { request, .. } => ToAgent::Verified { request, passed: true },
            ToWorker::SnapshotTask(chore) => {
                let (snapshot, hashes) = (chore.snapshot, Hashes::of_one_block(STATE_BYTES, 0));
                self.said.push_back((serial, ToAgent::HashedForSnapshot { snapshot, hashes, may_be_borrowed: false }));
                let slices = chore.copy.iter().map(|&index| SliceHashes { index, checksum: 1, blocks: 0 }).collect();
                ToAgent::Copied { snapshot, place: 0, copied: Copied { state_bytes: STATE_BYTES, model: 1, slices } }
            }
            _ => return,
        };
        self.said.push_back((serial, answer));
    }

    /// Reads the tensors as the agent does, trusting the machine to have checked every place.
    fn reduce(&mut self, round: &Round) {
        let layout = Layout::with_shard_bytes(round.signatures.clone(), round.extent.shard_bytes());
        let seats = round.places.len() / round.signatures.len().max(1);
        let source = |seat: usize, tensor: usize| {
            let (place, bytes) = (round.places[tensor * seats + seat], round.signatures[tensor].bytes());
            ARENA.memory().get(place, bytes).expect("a tensor in the arena")
        };
        let totals = Totals { members: seats as u64, samples: seats as u64 };
        sum_local(&layout, 0..layout.bytes().min(MOST_SUMMED), &round.contributors, totals, source);
        (0..layout.shards()).for_each(|shard| self.machine.handle_shard(self.attempt, round.index, shard, 1));
    }
}

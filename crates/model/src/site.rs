//! One machine of the fleet: a real host, its one worker, and a disk that keeps only what was synced.
//!
//! A host and its worker share a fate and an ordered socket, so what they say to each other takes no move. The
//! host's clock stands still: it needs time only for heartbeats, which the coordinator's waits stand in for.

use std::collections::BTreeSet;
use std::sync::Arc;

use instep_protocol::commit::CommitRecord;
use instep_protocol::cursor::Pace;
use instep_protocol::host::{Action, DiskContents, Host, Link, Source, Wanted, Write, WriteId};
use instep_protocol::job_state::Dispute;
use instep_protocol::lineage::Ballot;
use instep_protocol::local::{ARENA_TENSORS, Introduction};
use instep_protocol::membership::HostInfo;
use instep_protocol::message::{Hello, Sink, ToHost, ToLeader};
use instep_protocol::piece::{Buffer, PieceKey, PieceKind};
use instep_protocol::tensor::{DType, Op, Shape, Signature};
use instep_protocol::{AttemptId, HostId, JobId, Serial, Step, Time, encode};

use crate::Flaw;
use crate::keyed::{Keyed, Machine};
use crate::oracle::Fact;
use crate::worker::{STATE_BYTES, Worker};

const SERIAL: Serial = 1;
const NOW: Time = Time::ZERO;

#[derive(Clone, Debug)]
pub struct Site {
    pub id: HostId,
    machine: Host,
    pub worker: Worker,
    pub disk: Disk,
    unsynced: Unsynced,
    /// The attempt whose one round is being exchanged.
    pub exchanging: Option<AttemptId>,
    /// Attempts whose partial sums have left this host.
    pub summed: BTreeSet<AttemptId>,
    /// Attempts whose results it has in memory.
    pub results: BTreeSet<AttemptId>,
    pace: Pace,
    flaw: Option<Flaw>,
}

/// What survives a power loss.
#[derive(Clone, Debug, Default)]
pub struct Disk {
    pub pieces: BTreeSet<PieceKey>,
    record: Option<Arc<CommitRecord>>,
    promised: Option<Ballot>,
}

#[derive(Clone, Debug, Default)]
struct Unsynced {
    writes: Vec<Write>,
    record: Option<Arc<CommitRecord>>,
    promised: Option<Ballot>,
    /// A write has failed, so the agent probes the disk.
    probe: bool,
}

/// Names a write that is not synced yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum DiskWrite {
    Pieces(WriteId),
    Record,
    Promise,
    Probe,
}

#[derive(Hash)]
pub enum Input {
    Attach,
    Message(Link, Keyed<ToHost>),
    Unlinked(Link),
    Close,
    /// It loses power for good.
    Crash,
    Exchanged,
    /// A write is synced, or has failed.
    Synced(DiskWrite, bool),
}

pub enum Output {
    Send(Link, Keyed<ToLeader>),
    Fact(Fact),
}

impl Site {
    pub fn new(disk: u32, pace: Pace, flaw: Option<Flaw>) -> Self {
        Self::boot(HostId { disk, boot: 0 }, Disk::default(), pace, flaw)
    }

    /// The same machine after a power loss.
    pub fn rebooted(&self) -> Self {
        Self::boot(HostId { boot: self.id.boot + 1, ..self.id }, self.disk.clone(), self.pace, self.flaw)
    }

    fn boot(id: HostId, disk: Disk, pace: Pace, flaw: Option<Flaw>) -> Self {
        let name = format!("host-{}", id.disk);
        let contents = DiskContents {
            older_record: None,
            has_keep_mark: false,
            record: disk.record.clone(),
            promised: disk.promised,
            reserve: None,
            archived_hashes: Vec::new(),
            pieces: disk.pieces.iter().copied().collect(),
            // The only job is named after the command that creates it.
            label: Some(JobId(1)),
        };
        let machine = Host::new(HostInfo { id, address: format!("{name}:1"), name, ..HostInfo::default() }, contents);
        let (worker, unsynced, summed, results) = Default::default();
        Self { id, machine, worker, disk, unsynced, exchanging: None, summed, results, pace, flaw }
    }

    pub fn unsynced(&self) -> impl Iterator<Item = DiskWrite> {
        let Unsynced { writes, record, promised, probe } = &self.unsynced;
        let slots = [
            record.as_ref().map(|_| DiskWrite::Record),
            promised.map(|_| DiskWrite::Promise),
            probe.then_some(DiskWrite::Probe),
        ];
        writes.iter().map(|write| DiskWrite::Pieces(write.id)).chain(slots.into_iter().flatten())
    }

    pub fn hello(&self) -> Hello {
        self.machine.hello()
    }

    /// The disks of the hosts in the open attempt.
    pub fn team(&self) -> impl Iterator<Item = usize> + '_ {
        self.machine.record().membership.hosts.iter().map(|crew| crew.host.id.disk as usize)
    }

    /// Whether the only member that is left of several must replay their step, because nobody else has hashed its result.
    /// No two hashes ever differ here, so a dispute is no such reason.
    fn is_sole_survivor_to_replay(&self) -> bool {
        let record = self.machine.record();
        let epoch = record.step(record.agreed).map(|step| step.epoch);
        let had_several = record.history.iter().any(|note| Some(note.epoch) == epoch && note.members > 1);
        record.must_replay() && record.dispute == Dispute::Unconfirmed && had_several && self.team().count() == 1
    }

    fn close(&mut self, facts: &mut Vec<Fact>) {
        let gradient = encode(&Signature { name: "g", dtype: DType::F32, op: Op::SampleMean, shape: Shape::new() });
        self.machine.handle_submissions(SERIAL, [(ARENA_TENSORS.start, &gradient[..])]).expect("it has a seat");
        self.worker.close(facts).into_iter().for_each(|close| self.machine.handle_worker(NOW, SERIAL, close));
    }

    fn perform(&mut self, action: Action, facts: &mut Vec<Fact>) -> Option<(Link, ToLeader)> {
        match action {
            Action::Send(_, ToLeader::Heartbeat(_)) => {}
            Action::Send(link, ToLeader::Inventory(mut inventory)) if self.flaw == Some(Flaw::TrustTheLedger) => {
                (inventory.record, inventory.newest) = (None, None);
                return Some((link, ToLeader::Inventory(inventory)));
            }
            Action::Send(link, message) => return Some((link, message)),
            Action::Tell(_, message) => {
                self.worker.allow_reload(self.is_sole_survivor_to_replay());
                for answer in self.worker.hear(message, self.flaw, facts) {
                    self.machine.handle_worker(NOW, SERIAL, answer);
                }
            }
            Action::Begin(..) => self.exchanging = None,
            Action::Reduce(_) => {
                self.exchanging = self.machine.open_attempt();
                self.summed.extend(self.exchanging);
            }
            Action::Write(write) => self.write(write),
            Action::SaveRecord(record) => {
                if self.flaw == Some(Flaw::WitnessedBeforeSync) {
                    self.machine.handle_record_saved(record.id, true);
                }
                self.unsynced.record = Some(record);
            }
            Action::SavePromise(ballot) => self.unsynced.promised = Some(ballot),
            // That a committed piece can be had is a rule of its own.
            Action::Fetch { what, .. } => {
                if let Wanted::Step(step) = &what {
                    self.results.insert(step.attempt);
                }
                self.machine.handle_fetched(NOW, &what, Ok(()));
            }
            Action::FetchCopy { id, .. } => self.machine.handle_copy_fetched(id, Ok(())),
            Action::Keep(keep) => {
                self.results.retain(|&attempt| keep.covers(Buffer::Round { step: Step(0), attempt, round: 0 }));
            }
            Action::DiscardSnapshots(ids) => {
                self.disk.pieces.retain(|key| key.kind != PieceKind::Slice || !ids.contains(&key.origin));
            }
            Action::Trim { before, spared } => {
                self.disk.pieces.retain(|key| key.step >= before || key.is_slice_of(&spared))
            }
            _ => {}
        }
        None
    }

    fn write(&mut self, write: Write) {
        let is_missing = |(_, source): &(PieceKey, Source)| match source {
            Source::Shard { round: Buffer::Round { attempt, .. }, .. } => !self.results.contains(attempt),
            _ => false,
        };
        if write.pieces.iter().any(is_missing) {
            return self.machine.handle_written(write.id, Sink::Disk, Err("it lacks the results".into()));
        }
        if self.flaw == Some(Flaw::SavedBeforeSync) {
            self.machine.handle_written(write.id, Sink::Disk, Ok(()));
        }
        self.unsynced.writes.push(write);
    }

    fn sync(&mut self, which: DiskWrite, worked: bool, facts: &mut Vec<Fact>) {
        const UNSYNCED: &str = "only a write that is under way is synced";
        match which {
            DiskWrite::Pieces(id) => {
                let index = self.unsynced.writes.iter().position(|write| write.id == id).expect(UNSYNCED);
                let pieces = self.unsynced.writes.remove(index).pieces;
                self.disk.pieces.extend(pieces.into_iter().map(|(key, _)| key).filter(|_| worked));
                if self.flaw != Some(Flaw::SavedBeforeSync) {
                    self.machine.handle_written(id, Sink::Disk, if worked { Ok(()) } else { Err("it failed".into()) });
                }
            }
            DiskWrite::Record => {
                let record = self.unsynced.record.take().expect(UNSYNCED);
                if self.flaw != Some(Flaw::WitnessedBeforeSync) {
                    self.machine.handle_record_saved(record.id, worked);
                }
                if worked {
                    facts.push(Fact::RecordSynced(self.id.disk, record.id));
                    self.disk.record = Some(record);
                }
            }
            DiskWrite::Promise => {
                let ballot = self.unsynced.promised.take().expect(UNSYNCED);
                if worked {
                    self.disk.promised = Some(ballot);
                }
                self.machine.handle_promise_saved(ballot, worked);
            }
            DiskWrite::Probe => {
                self.unsynced.probe = false;
                self.machine.handle_disk_probed(worked);
            }
        }
        self.unsynced.probe |= !worked;
    }
}

impl Machine for Site {
    type Input = Input;
    type Output = Output;

    fn handle(&mut self, input: Input) -> Vec<Output> {
        let mut facts = Vec::new();
        match input {
            Input::Attach => {
                let introduction =
                    Introduction { batch: 2, pace: self.pace, state_bytes: STATE_BYTES, ..Introduction::default() };
                self.machine.handle_attached(NOW, SERIAL, introduction);
            }
            Input::Message(link, message) => self.machine.handle_message(NOW, link, ToHost::clone(&message)),
            Input::Unlinked(link) => self.machine.handle_unlinked(link),
            // Only what the rules ask about is kept, so that crashes at different moments can lead to one state.
            Input::Crash => {
                let (summed, results) = (std::mem::take(&mut self.summed), std::mem::take(&mut self.results));
                *self = Self { summed, results, ..Self::boot(self.id, self.disk.clone(), self.pace, self.flaw) };
            }
            Input::Close => self.close(&mut facts),
            Input::Exchanged => {
                let attempt = self.exchanging.take().expect("a round is being exchanged");
                self.results.insert(attempt);
                self.machine.handle_shard(attempt, 0, 0, attempt.hash);
            }
            Input::Synced(which, worked) => self.sync(which, worked, &mut facts),
        }
        let mut outputs = Vec::new();
        while let Some(action) = self.machine.poll() {
            let sent = self.perform(action, &mut facts);
            outputs.extend(sent.map(|(link, message)| Output::Send(link, Keyed::new(message))));
        }
        outputs.extend(facts.into_iter().map(Output::Fact));
        outputs
    }
}

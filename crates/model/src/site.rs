//! One machine of the fleet: a real host, its one worker, and a disk that keeps only what was synced.
//!
//! A host and its worker share a fate and an ordered socket, so what they say to each other takes no move. The
//! host's clock stands still: it needs time only for heartbeats, which the coordinator's waits stand in for.

use std::collections::{BTreeMap, BTreeSet};

use instep_protocol::cursor::Pace;
use instep_protocol::host::{Action, Host, Link, Sink, Source};
use instep_protocol::local::{ARENA_TENSORS, Introduction};
use instep_protocol::membership::HostInfo;
use instep_protocol::message::{Hello, Holdings, ToHost, ToLeader};
use instep_protocol::piece::{PieceKey, PieceKind};
use instep_protocol::tensor::{DType, Op, Shape, Signature};
use instep_protocol::{AttemptId, HostId, Serial, Step, Time, decode, encode};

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
    pub synced: BTreeMap<PieceKey, Vec<u8>>,
    pub unsynced: BTreeMap<PieceKey, Vec<u8>>,
    /// The attempt whose one round is being exchanged.
    pub exchanging: Option<AttemptId>,
    /// Attempts whose partial sums have left this host.
    pub summed: BTreeSet<AttemptId>,
    pace: Pace,
    flaw: Option<Flaw>,
}

#[derive(Hash)]
pub enum Input {
    Attach,
    Message(Link, Keyed<ToHost>),
    Unlinked(Link),
    Close,
    Exchanged,
    /// A write is synced, or has failed.
    Synced(PieceKey, bool),
}

pub enum Output {
    Send(Link, Keyed<ToLeader>),
    Fact(Fact),
}

impl Site {
    pub fn new(disk: u32, pace: Pace, flaw: Option<Flaw>) -> Self {
        Self::boot(HostId { disk, boot: 0 }, BTreeMap::new(), pace, flaw)
    }

    /// The same machine after a power loss.
    pub fn rebooted(&self) -> Self {
        Self::boot(HostId { boot: self.id.boot + 1, ..self.id }, self.synced.clone(), self.pace, self.flaw)
    }

    fn boot(id: HostId, synced: BTreeMap<PieceKey, Vec<u8>>, pace: Pace, flaw: Option<Flaw>) -> Self {
        let (held, name) = (holdings(&synced, Step(0)), format!("host-{}", id.disk));
        let hello = Hello {
            host: HostInfo { id, address: format!("{name}:1"), name },
            job: held.manifests.last().map(|manifest| manifest.job),
            sealed: held.seals.iter().map(|seal| (seal.attempt, seal.step)).max(),
        };
        let (worker, unsynced, summed) = Default::default();
        Self { id, machine: Host::new(hello), worker, synced, unsynced, exchanging: None, summed, pace, flaw }
    }

    pub fn hello(&self) -> Hello {
        self.machine.hello()
    }

    /// The disks of the hosts in the open attempt.
    pub fn team(&self) -> impl Iterator<Item = usize> + '_ {
        self.machine.record().membership.crews.iter().map(|crew| crew.host.id.disk as usize)
    }

    fn close(&mut self, facts: &mut Vec<Fact>) {
        let gradient = encode(&Signature { name: "g", dtype: DType::F32, op: Op::SampleMean, shape: Shape::new() });
        self.machine.handle_submissions(SERIAL, [(ARENA_TENSORS.start, &gradient[..])]).expect("it has a seat");
        self.worker.close(facts).into_iter().for_each(|close| self.machine.handle_worker(NOW, SERIAL, close));
    }

    fn perform(&mut self, action: Action, facts: &mut Vec<Fact>) -> Option<(Link, ToLeader)> {
        match action {
            Action::Send(_, ToLeader::Heartbeat(_)) => {}
            Action::Send(link, message) => return Some((link, message)),
            Action::Tell(_, message) => {
                for answer in self.worker.hear(message, self.flaw, facts) {
                    self.machine.handle_worker(NOW, SERIAL, answer);
                }
            }
            Action::Begin(..) => self.exchanging = None,
            Action::Reduce(_) => {
                self.exchanging = self.machine.open_attempt();
                self.summed.extend(self.exchanging);
            }
            Action::Save { key, source, to } => {
                self.unsynced.insert(key, if let Source::Bytes(bytes) = source { bytes } else { Vec::new() });
                if self.flaw == Some(Flaw::VoteBeforeSync) {
                    self.machine.handle_saved(key, to, true);
                }
            }
            // That a committed piece can be had is a rule of its own.
            Action::Fetch { what, .. } => self.machine.handle_fetched(NOW, &what, Ok(())),
            Action::Trim { before } => self.synced.retain(|key, _| key.step >= before),
            Action::Survey { link, query, record } => {
                let mut held = Holdings { record: record.map(|record| *record), ..holdings(&self.synced, query.from) };
                held.seals.retain(|seal| self.flaw != Some(Flaw::TrustTheLedger) || seal.step <= query.from);
                return Some((link, ToLeader::Holdings(Box::new(held))));
            }
            _ => {}
        }
        None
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
            Input::Close => self.close(&mut facts),
            Input::Exchanged => {
                let attempt = self.exchanging.take().expect("a round is being exchanged");
                self.machine.handle_shard(attempt, 0, 0, attempt.hash);
            }
            Input::Synced(key, worked) => {
                self.synced.extend(self.unsynced.remove_entry(&key).filter(|_| worked));
                if self.flaw != Some(Flaw::VoteBeforeSync) {
                    self.machine.handle_saved(key, Sink::Disk, worked);
                }
            }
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

fn holdings(disk: &BTreeMap<PieceKey, Vec<u8>>, from: Step) -> Holdings {
    let mut held = Holdings::default();
    for (key, bytes) in disk {
        match key.kind {
            PieceKind::Manifest => held.manifests.extend(decode(bytes)),
            _ if key.step < from => {}
            PieceKind::Seal => held.seals.extend(decode(bytes)),
            PieceKind::Shard | PieceKind::Slice => drop(held.pieces.insert(*key)),
        }
    }
    held
}

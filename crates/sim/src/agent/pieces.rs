//! The agent's saving and fetching of pieces and commit records.

use std::sync::Arc;

use bytes::Bytes;
use instep_protocol::commit::{CommitRecord, RecordId};
use instep_protocol::host::{Source, Wanted, Write, WriteId};
use instep_protocol::lineage::Ballot;
use instep_protocol::membership::HostInfo;
use instep_protocol::message::Sink;
use instep_protocol::piece::{Buffer, Location, ObjectName, PieceKey};
use instep_protocol::saved::part_hash;
use instep_protocol::transfer::{Failure, Flow};
use instep_protocol::{Step, Time};

use super::{Agent, Input};
use crate::Promise;
use crate::oracle::broken;
use crate::storage::{Piece, Put, StoreId, UNSHARED_STORE};
use crate::world::{Event, StoreMistake, World, ms, trace};

/// Bytes in the agent's memory, whole and as the pieces that they are saved in.
pub struct Held {
    pub whole: Bytes,
    pub pieces: Vec<Piece>,
}

impl Held {
    pub fn new(pieces: Vec<Piece>) -> Self {
        let whole = match &pieces[..] {
            [only] => only.bytes.clone(),
            _ => pieces.iter().map(|piece| &piece.bytes[..]).collect::<Vec<_>>().concat().into(),
        };
        Self { whole, pieces }
    }
}

/// A write that is under way.
pub enum Unsynced {
    Pieces(WriteId, Vec<(PieceKey, Piece)>),
    Object(WriteId, Put),
    Record(Arc<CommitRecord>),
    Promise(Ballot),
    /// A probe object, once the store has shown this fence.
    Probe(RecordId, Put),
    /// It fails, since its bytes or its store are not there.
    Impossible(WriteId, Sink),
}

impl Agent {
    pub(super) fn use_store(&mut self, world: &World, url: Option<&str>) {
        let is_unshared = matches!(world.machines[self.machine].mistake, Some(StoreMistake::Unshared));
        self.store = url.map(|url| if is_unshared { UNSHARED_STORE } else { StoreId::parse(url) });
    }

    pub(super) fn write(&mut self, world: &mut World, write: Write) {
        let Write { id, pieces, to_disk, to_store } = write;
        let read = |(key, source): &(PieceKey, Source)| Some((*key, self.read_source(world, *key, source)?));
        let pieces: Option<Vec<_>> = pieces.iter().map(read).collect();
        world.tempt_fate(60);
        if to_disk {
            self.check_disk_is_ours(world, "writes to");
            let write = pieces.clone().map(|pieces| Unsynced::Pieces(id, pieces));
            self.start_write(world, write.unwrap_or(Unsynced::Impossible(id, Sink::Disk)));
        }
        if let Some(name) = to_store {
            let write = self.store.zip(pieces).map(|(store, pieces)| Unsynced::Object(id, Put { store, name, pieces }));
            self.start_write(world, write.unwrap_or(Unsynced::Impossible(id, Sink::Store)));
        }
    }

    pub(super) fn keep_slice(&mut self, world: &World, key: PieceKey, source: &Source) {
        let piece = self.read_source(world, key, source);
        self.slices.extend(piece.map(|piece| (key, piece)));
    }

    fn read_source(&mut self, world: &World, key: PieceKey, source: &Source) -> Option<Piece> {
        match *source {
            Source::Shard { round, shard } => self.buffers.get(&round)?.pieces.get(shard as usize).cloned(),
            Source::Slice { .. } if let Some(kept) = self.slices.get(&key) => Some(kept.clone()),
            Source::Slice { serial, place, len, hash } => {
                let slice = world.arenas[self.workers[&serial].pid].slices.get(&place)?;
                (part_hash(key.index.into(), slice) == hash).then(|| Piece { bytes: slice.clone(), len })
            }
            Source::Fetched => self.copied.remove(&key),
        }
    }

    pub(super) fn save_record(&mut self, world: &mut World, record: Arc<CommitRecord>) {
        self.check_disk_is_ours(world, "replaces the record on");
        if self.unsynced.values().any(|write| matches!(write, Unsynced::Record(_))) {
            world.check(broken(Promise::Contract, "two commit records are being saved at once".into()));
        }
        self.start_write(world, Unsynced::Record(record));
    }

    pub(super) fn check_store(&mut self, world: &mut World, fence: RecordId, name: ObjectName) {
        let Some(store) = self.store else {
            return self.host.handle_store_checked(name, Err("it has no store".into()));
        };
        let pieces = vec![(name.probe_key(), Piece { bytes: Bytes::new(), len: 0 })];
        self.start_write(world, Unsynced::Probe(fence, Put { store, name, pieces }));
    }

    pub(super) fn trim(&mut self, world: &mut World, before: Step) {
        self.check_disk_is_ours(world, "trims");
        if self.had_unknown_data && self.host.job() != world.job {
            // A fault has destroyed the record that said whose pieces these are.
            let lost = world.storage.last_copies(self.machine, &Default::default());
            world.storage.destroyed.extend(lost);
        }
        world.storage.disks[self.machine].contents.pieces.retain(|key, _| key.step >= before);
        let judged = world.oracle.trimmed(&world.storage);
        world.check(judged);
    }

    fn check_disk_is_ours(&self, world: &mut World, action: &str) {
        let owner = world.storage.disks[self.machine].contents.job();
        if owner.is_some() && owner != self.host.record().job {
            world.check(broken(Promise::Saved, format!("a{} {action} another job's disk", self.pid)));
        }
    }

    pub(super) fn start_write(&mut self, world: &mut World, write: Unsynced) {
        let is_remote = matches!(write, Unsynced::Object(..) | Unsynced::Probe(..));
        self.writes += 1;
        self.unsynced.insert(self.writes, write);
        let delay = world.about(world.scenario.latency * if is_remote { 4 } else { 2 });
        let delay =
            delay + if is_remote { world.finishing.store_write_time() } else { world.finishing.disk_write_time() };
        world.after(delay, Event::Agent(self.pid, Input::Written(self.writes)));
    }

    /// The write with this number, if it is still under way.
    pub fn unsynced(&self, number: u64) -> Option<&Unsynced> {
        self.unsynced.get(&number)
    }

    pub(super) fn finish_write(&mut self, world: &mut World, number: u64) {
        let Some(write) = self.unsynced.remove(&number) else { return };
        let outcome = match self.land(world, &write) {
            Ok(outcome) => outcome,
            Err(blocked_until) => {
                self.unsynced.insert(number, write);
                let at = blocked_until + world.up_to(ms(20));
                return world.at(at, Event::Agent(self.pid, Input::Written(number)));
            }
        };
        match &write {
            Unsynced::Pieces(id, pieces) if outcome.is_ok() => self.count_write(*id, Flow::Disk, pieces),
            Unsynced::Object(id, put) if outcome.is_ok() => self.count_write(*id, Flow::Store, &put.pieces),
            _ => {}
        }
        match write {
            Unsynced::Pieces(id, _) => self.host.handle_written(id, Sink::Disk, outcome),
            Unsynced::Object(id, _) => self.host.handle_written(id, Sink::Store, outcome),
            Unsynced::Impossible(id, sink) => self.host.handle_written(id, sink, outcome),
            Unsynced::Record(record) => self.host.handle_record_saved(record.id, outcome.is_ok()),
            Unsynced::Promise(ballot) => self.host.handle_promise_saved(ballot, outcome.is_ok()),
            Unsynced::Probe(_, put) => self.host.handle_store_checked(put.name, outcome.map_err(|it| it.message)),
        }
    }

    fn count_write(&mut self, id: WriteId, flow: Flow, pieces: &[(PieceKey, Piece)]) {
        let bytes = pieces.iter().map(|(_, piece)| piece.len).sum();
        self.moved.add(flow, bytes);
        if matches!(id, WriteId::Slice { .. }) {
            self.moved.add(Flow::Snapshot, bytes);
        }
    }

    /// Of what was being written when the process died, any part may have arrived. A put may do so much later.
    pub fn settle_writes(&self, world: &mut World) {
        for write in self.unsynced.values() {
            match write {
                Unsynced::Object(_, put) if world.one_in(4) => {
                    world.within(ms(3_000), Event::LatePut(Box::new(put.clone())))
                }
                _ if world.one_in(2) && self.land(world, write).is_ok() => {}
                _ => world.count("unsynced writes lost"),
            }
        }
    }

    /// The write's outcome, or the time until which it has none.
    fn land(&self, world: &mut World, write: &Unsynced) -> Result<Result<(), Failure>, Time> {
        let disk = &mut world.storage.disks[self.machine];
        match write {
            Unsynced::Impossible(..) => Ok(Err("the host doesn't have what it takes".into())),
            Unsynced::Object(_, put) => world.serve_put(put),
            Unsynced::Probe(fence, put) => {
                let records = &world.storage.store(put.store).contents.records;
                let is_there =
                    |id: RecordId| records.get(&id.sequence).is_some_and(|it| !it.is_damaged && it.record.id == id);
                if is_there(*fence) { world.serve_put(put) } else { Ok(Err("its store lacks the fence".into())) }
            }
            _ if world.now < disk.stuck_until => Err(disk.stuck_until),
            // Its slot is overwritten in place, which a full disk usually allows.
            Unsynced::Promise(_) if world.now < disk.full_until && world.rng.u32(..4) == 0 => {
                Ok(Err("its disk is full".into()))
            }
            Unsynced::Promise(ballot) => {
                disk.contents.promised = Some(*ballot);
                Ok(Ok(()))
            }
            _ if world.now < disk.full_until => Ok(Err("its disk is full".into())),
            Unsynced::Pieces(_, pieces) => {
                disk.contents.pieces.extend(pieces.iter().cloned());
                world.oracle.copies.syncs(disk.id, pieces.iter().map(|(key, _)| *key));
                Ok(Ok(()))
            }
            Unsynced::Record(record) => {
                disk.contents.record = Some(record.clone());
                world.oracle.syncs(disk.id, record);
                Ok(Ok(()))
            }
        }
    }

    /// Looks on this host's disk, on those of the replica hosts that answer, and in the store.
    pub(super) fn find(&self, world: &World, location: &Location, peers: &[HostInfo]) -> Option<Piece> {
        let asked = peers.iter().filter(|peer| location.replicas.iter().any(|replica| replica.disk == peer.id.disk));
        let machines = asked.filter_map(|peer| world.machine_of(peer.id));
        let machines = machines.filter(|machine| world.answers(self.machine, *machine)).chain([self.machine]);
        let mut disks =
            machines.map(|machine| &world.storage.disks[machine]).filter(|disk| disk.hung_until < world.now);
        let on_disk = disks.find_map(|disk| disk.contents.pieces.get(&location.key));
        let in_store = || {
            let store = Some(world.storage.store(self.store?)).filter(|store| store.down_until < world.now)?;
            let stored = store.contents.read(location.object, location.offset)?;
            (stored.key == location.key).then_some(&stored.piece)
        };
        let is_sound = |piece: &&Piece| {
            location.hash.is_none_or(|hash| hash == part_hash(location.key.index.into(), &piece.bytes))
        };
        on_disk.filter(is_sound).or_else(|| in_store().filter(is_sound)).cloned()
    }

    pub(super) fn finish_fetch(
        &mut self,
        world: &mut World,
        what: &Wanted,
        locations: &[Location],
        peers: &[HostInfo],
    ) {
        if let Wanted::Step(step) = what {
            if step.buffers().all(|(buffer, _)| self.buffers.contains_key(&buffer)) {
                world.tally.add("uncommitted steps that a listener had", u64::from(locations.is_empty()));
                return self.host.handle_fetched(world.now, what, Ok(()));
            } else if !locations.iter().any(Location::is_saved) {
                return self.host.handle_fetched(world.now, what, Err(format!("step {}, unsaved", step.step)));
            }
        }
        let find = |location: &Location| {
            let PieceKey { kind, index, step, .. } = location.key;
            self.find(world, location, peers).ok_or_else(|| format!("{kind:?} {index} of step {step}"))
        };
        let outcome = locations.iter().map(find).collect::<Result<Vec<Piece>, String>>().map(|pieces| {
            let counts: Vec<(Buffer, usize)> = match what {
                Wanted::Step(step) => step.buffers().map(|(buffer, extent)| (buffer, extent.shards as usize)).collect(),
                Wanted::Snapshot(manifest) => vec![(Buffer::Snapshot(manifest.id), pieces.len())],
            };
            world.learning_until = world.learning_until.max(world.now);
            self.moved.add(Flow::Fetch, pieces.iter().map(|piece| piece.len).sum());
            let mut pieces = pieces.into_iter();
            for (buffer, count) in counts {
                let held = Held::new(pieces.by_ref().take(count).collect());
                if self.keep.covers(buffer) {
                    self.buffers.insert(buffer, held);
                }
            }
        });
        if let Err(missing) = &outcome {
            trace!(world, Story, "a{} can't fetch {missing}", self.pid);
        }
        self.host.handle_fetched(world.now, what, outcome);
    }
}

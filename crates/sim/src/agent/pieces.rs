//! The agent's saving of pieces and commit records.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use instep_protocol::commit::{CommitRecord, RecordId};
use instep_protocol::host::{Source, Write, WriteId};
use instep_protocol::lineage::Ballot;
use instep_protocol::message::Sink;
use instep_protocol::piece::{ObjectName, PieceKey, PieceKind};
use instep_protocol::reserve::KeptReserve;
use instep_protocol::saved::part_hash;
use instep_protocol::transfer::{Failure, FailureKind, Flow, Retries};
use instep_protocol::{JobId, Step, Time};

use super::transfers::{Cargo, Remote};
use super::{Agent, Input};
use crate::Promise;
use crate::lines::Route;
use crate::oracle::broken;
use crate::storage::{Piece, Put, StoreId, UNSHARED_STORE};
use crate::world::{Event, StoreMistake, World, ms};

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
    KeepMark(bool),
    Reserve(Box<KeptReserve>),
    /// A probe object, once the store has shown this fence.
    Probe(RecordId, Put),
    /// It fails, since its bytes or its store are not there.
    Impossible(WriteId, Sink),
}

fn bytes_of(pieces: &[(PieceKey, Piece)]) -> u64 {
    pieces.iter().map(|(_, piece)| piece.len).sum()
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
            self.check_disk_is_of(world, self.host.job_of_pieces(), "writes to");
            let write = pieces.clone().map(|pieces| Unsynced::Pieces(id, pieces));
            self.start_write(world, write.unwrap_or(Unsynced::Impossible(id, Sink::Disk)));
        }
        if let Some(name) = to_store {
            let write = self.store.zip(pieces).map(|(store, pieces)| Unsynced::Object(id, Put { store, name, pieces }));
            self.start_write(world, write.unwrap_or(Unsynced::Impossible(id, Sink::Store)));
        }
    }

    pub(super) fn keep_slice(&mut self, world: &mut World, key: PieceKey, source: &Source) {
        let is_of_earlier_try = matches!(source, Source::Kept(whole) if whole.origin != !key.origin);
        world.tally.add("slices saved from a whole copy that outlasted its snapshot", is_of_earlier_try.into());
        let piece = self.read_source(world, key, source);
        self.slices.extend(piece.map(|piece| (key, piece)));
    }

    pub fn lose_slices(&mut self) {
        self.slices.clear();
    }

    fn read_source(&mut self, world: &World, key: PieceKey, source: &Source) -> Option<Piece> {
        match *source {
            Source::Shard { round, shard } => self.buffers.get(&round)?.pieces.get(shard as usize).cloned(),
            Source::Slice { .. } | Source::Kept(_) if let Some(kept) = self.slices.get(&key) => Some(kept.clone()),
            Source::Kept(other) => self.slices.get(&other).cloned(),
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

    pub(super) fn trim(&mut self, world: &mut World, before: Step, spared: &[u64]) {
        self.check_disk_is_ours(world, "trims");
        self.delete_pieces(world, |key| key.step < before && !key.is_slice_of(spared));
        let judged = world.oracle.trimmed(&world.storage);
        world.check(judged);
    }

    fn delete_pieces(&self, world: &mut World, goes: impl Fn(&PieceKey) -> bool) {
        let pieces = &mut world.storage.disks[self.machine].contents.pieces;
        let gone = Vec::from_iter(pieces.keys().copied().filter(goes));
        gone.iter().for_each(|key| drop(pieces.remove(key)));
        let judged = gone.iter().try_for_each(|key| world.oracle.lets_go(*key, || world.storage.copies(key) == 0));
        world.check(judged);
    }

    pub(super) fn discard_snapshots(&mut self, world: &mut World, ids: &[u64]) {
        self.check_disk_is_ours(world, "deletes snapshots from");
        let is_discarded = |key: &PieceKey| key.kind == PieceKind::Slice && ids.contains(&key.origin);
        self.delete_pieces(world, is_discarded);
        // A write that hangs has begun, and holds up those behind it.
        let is_stuck = world.now < world.storage.disks[self.machine].stuck_until;
        let is_dropped = |_: &u64, write: &mut Unsynced| match write {
            Unsynced::Pieces(_, pieces) => !is_stuck && pieces.iter().any(|(key, _)| is_discarded(key)),
            _ => false,
        };
        for (_, write) in self.unsynced.extract_if(.., is_dropped) {
            if let Unsynced::Pieces(id, _) = write {
                self.host.handle_write_dropped(id);
            }
        }
        let judged = world.oracle.trimmed(&world.storage);
        world.check(judged);
    }

    fn check_disk_is_ours(&self, world: &mut World, action: &str) {
        self.check_disk_is_of(world, self.host.record().job, action);
    }

    fn check_disk_is_of(&self, world: &mut World, job: Option<JobId>, action: &str) {
        let owner = world.storage.disks[self.machine].contents.owner();
        if owner.is_some() && owner != job {
            world.check(broken(Promise::Saved, format!("a{} {action} another job's disk", self.pid)));
        }
    }

    pub(super) fn start_write(&mut self, world: &mut World, write: Unsynced) {
        let is_remote = matches!(write, Unsynced::Object(..) | Unsynced::Probe(..));
        self.writes += 1;
        if let Unsynced::Object(_, put) = &write
            && world.lines.thin(world.lines.route_of_puts(world.now), world.now).is_some()
        {
            let (store, bytes) = (Remote::Store(put.store), bytes_of(&put.pieces));
            self.unsynced.insert(self.writes, write);
            return self.begin_transfer(world, Cargo::Put(self.writes), store, bytes);
        }
        let queued = self.queue_for_disk(world, &write);
        self.unsynced.insert(self.writes, write);
        let delay = world.dice.disks[self.machine].about(world.scenario.latency * if is_remote { 4 } else { 2 });
        let delay =
            delay + if is_remote { world.finishing.store_write_time() } else { world.finishing.disk_write_time() };
        world.after(queued + delay, Event::Agent(self.pid, Input::Written(self.writes)));
    }

    /// Returns how long a slow disk takes for this write and those before it.
    fn queue_for_disk(&mut self, world: &World, write: &Unsynced) -> Duration {
        let (Unsynced::Pieces(_, pieces), Some(disk)) = (write, world.lines.thin(Route::Disks, world.now)) else {
            return Duration::ZERO;
        };
        let own_time = Duration::from_secs_f64(bytes_of(pieces) as f64 / disk.bytes_per_second);
        self.disk_busy_until = self.disk_busy_until.max(world.now) + own_time;
        self.disk_busy_until - world.now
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
                let store = if let Unsynced::Object(_, put) = &write { Some(put.store) } else { None };
                self.unsynced.insert(number, write);
                if let Some(store) = store {
                    return self.begin_transfer(world, Cargo::Put(number), Remote::Store(store), 0);
                }
                let at = blocked_until + world.dice.disks[self.machine].up_to(ms(20));
                return world.at(at, Event::Agent(self.pid, Input::Written(number)));
            }
        };
        let mut retries = self.retries.remove(&number).unwrap_or_default();
        if let Some(pause) = outcome.as_ref().err().and_then(|error| self.pause_after(world, &mut retries, error)) {
            self.unsynced.insert(number, write);
            self.retries.insert(number, retries);
            return world.after(pause, Event::Agent(self.pid, Input::Written(number)));
        }
        match &write {
            Unsynced::Pieces(id, pieces) if outcome.is_ok() => self.count_write(*id, Flow::Disk, bytes_of(pieces)),
            Unsynced::Object(id, put) if outcome.is_ok() => self.count_write(*id, Flow::Store, bytes_of(&put.pieces)),
            _ => {}
        }
        match write {
            Unsynced::Pieces(id, _) => self.host.handle_written(id, Sink::Disk, outcome),
            Unsynced::Object(id, _) => self.host.handle_written(id, Sink::Store, outcome),
            Unsynced::Impossible(id, sink) => self.host.handle_written(id, sink, outcome),
            Unsynced::Record(record) => self.host.handle_record_saved(record.id, outcome.is_ok()),
            Unsynced::Promise(ballot) => self.host.handle_promise_saved(ballot, outcome.is_ok()),
            Unsynced::KeepMark(_) => self.host.handle_keep_mark_saved(),
            Unsynced::Reserve(_) => self.host.handle_reserve_kept(),
            Unsynced::Probe(_, put) => self.host.handle_store_checked(put.name, outcome.map_err(|it| it.message)),
        }
    }

    pub(super) fn count_write(&mut self, id: WriteId, flow: Flow, bytes: u64) {
        self.moved.add(flow, bytes);
        if !id.is_log() {
            self.moved.add(Flow::Snapshot, bytes);
        }
    }

    /// The pause before a request to the store that has failed is sent again, if it is.
    pub(super) fn pause_after(
        &mut self,
        world: &mut World,
        retries: &mut Retries,
        error: &Failure,
    ) -> Option<Duration> {
        // The quick retries after other errors are left out, so that the host's machine sees more failures.
        if error.kind != FailureKind::SlowDown {
            return None;
        }
        self.moved.add(Flow::SlowDowns, 1);
        retries.pause_after(error.kind, world.dice.disks[self.machine].u64(..))
    }

    /// The put has stalled. It may take effect all the same.
    pub(super) fn fail_put(&mut self, world: &mut World, number: u64, failure: Failure) {
        let Some(Unsynced::Object(id, put)) = self.unsynced.remove(&number) else { return };
        if world.dice.disks[self.machine].one_in(4) {
            let delay = world.dice.disks[self.machine].up_to(ms(3_000));
            world.after(delay, Event::LatePut(Box::new(put)));
        }
        self.host.handle_written(id, Sink::Store, Err(failure));
    }

    /// Of what was being written when the process died, any part may have arrived. A put may do so much later.
    pub fn settle_writes(&self, world: &mut World) {
        for write in self.unsynced.values() {
            match write {
                Unsynced::Object(_, put) if world.dice.disks[self.machine].one_in(4) => {
                    let delay = world.dice.disks[self.machine].up_to(ms(3_000));
                    world.after(delay, Event::LatePut(Box::new(put.clone())))
                }
                _ if world.dice.disks[self.machine].one_in(2) && self.land(world, write).is_ok() => {}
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
            Unsynced::Promise(_) if world.now < disk.full_until && world.dice.disks[self.machine].u32(..4) == 0 => {
                Ok(Err("its disk is full".into()))
            }
            Unsynced::Promise(ballot) => {
                disk.contents.promised = Some(*ballot);
                Ok(Ok(()))
            }
            _ if world.now < disk.full_until => Ok(Err("its disk is full".into())),
            Unsynced::KeepMark(is_set) => {
                disk.contents.has_keep_mark = *is_set;
                Ok(Ok(()))
            }
            Unsynced::Reserve(reserve) => {
                disk.contents.reserve = Some(KeptReserve::clone(reserve));
                Ok(Ok(()))
            }
            Unsynced::Pieces(_, pieces) => {
                disk.contents.label = self.host.job_of_pieces();
                disk.contents.pieces.extend(pieces.iter().cloned());
                world.copy_time.handle_synced(disk.id, pieces);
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
}

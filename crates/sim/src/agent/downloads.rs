//! The agent's downloads of snapshots and steps, a piece at a time. One that fails keeps the pieces that it has.

use std::collections::{BTreeMap, VecDeque};

use instep_protocol::HostId;
use instep_protocol::host::Wanted;
use instep_protocol::membership::HostInfo;
use instep_protocol::message::{RelayList, Ticket};
use instep_protocol::piece::{Buffer, Location, PieceKey};
use instep_protocol::saved::part_hash;
use instep_protocol::transfer::{Failure, FailureKind, FetchFailure, Flow, Retries};

use super::pieces::Held;
use super::transfers::{Cargo, Remote};
use super::{Agent, Input};
use crate::storage::Piece;
use crate::world::{Event, World, trace};

/// One try at a download.
pub struct Download {
    what: Wanted,
    locations: Vec<Location>,
    peers: Vec<HostInfo>,
    /// The hosts whose memory is yet to be asked: relays, with this host's ticket, and then donors.
    pub(super) memories: VecDeque<(HostId, Option<Ticket>)>,
    /// The pieces that those have, each with its machine.
    offered: BTreeMap<PieceKey, (Piece, usize)>,
    /// The number of the piece that is being read.
    next: usize,
    retries: Retries,
    has_progressed: bool,
}

impl Download {
    pub fn new(what: Wanted, locations: Vec<Location>, peers: Vec<HostInfo>, relays: RelayList) -> Self {
        let donors = peers.iter().filter(|_| !locations.iter().any(Location::is_saved)).map(|it| (it.id, None));
        let memories = relays.hosts.iter().map(|it| (it.id, relays.ticket)).chain(donors).collect();
        Self {
            what,
            locations,
            peers,
            memories,
            offered: BTreeMap::new(),
            next: 0,
            retries: Retries::default(),
            has_progressed: false,
        }
    }

    /// Returns whether the piece that is being read is among these, and sound.
    pub(super) fn take_offered(&mut self, machine: usize, pieces: Vec<(PieceKey, Piece)>) -> bool {
        let hashes = BTreeMap::from_iter(self.locations.iter().map(|it| (it.key, it.hash)));
        for (key, piece) in pieces {
            if hashes[&key].is_none_or(|hash| hash == part_hash(key.index.into(), &piece.bytes)) {
                self.offered.insert(key, (piece, machine));
            }
        }
        self.offered.contains_key(&self.locations[self.next].key)
    }

    /// The buffer with which its pieces are kept or dropped.
    pub fn buffer(&self) -> Buffer {
        match &self.what {
            Wanted::Snapshot(manifest) => Buffer::Snapshot(manifest.id),
            Wanted::Step(step) => Buffer::Round { step: step.step, attempt: step.attempt, round: 0 },
        }
    }
}

impl Agent {
    /// Looks on this host's disk, on those of the replica hosts, and in the store. Returns the piece, and where it is
    /// unless it is here.
    pub(super) fn find(
        &self,
        world: &mut World,
        location: &Location,
        peers: &[HostInfo],
    ) -> Result<(Piece, Option<Remote>), FetchFailure> {
        let is_sound = |piece: &&Piece| {
            location.hash.is_none_or(|hash| hash == part_hash(location.key.index.into(), &piece.bytes))
        };
        let on_disk = |machine: usize| world.storage.disks[machine].contents.pieces.get(&location.key).filter(is_sound);
        let hangs = |machine: usize| world.now <= world.storage.disks[machine].hung_until;
        let mut failure = FetchFailure::default();
        match on_disk(self.machine) {
            Some(_) if hangs(self.machine) => {
                failure.error = Some(Failure::new(FailureKind::Stalled, "its disk hangs"))
            }
            Some(piece) => return Ok((piece.clone(), None)),
            None => {}
        }
        let is_replica = |peer: &&HostInfo| location.replicas.iter().any(|replica| replica.disk == peer.id.disk);
        for peer in peers.iter().filter(is_replica) {
            let machine = world.machine_of(peer.id).filter(|machine| world.answers(self.machine, *machine));
            match machine.map(|machine| (machine, on_disk(machine))) {
                Some((_, None)) => {}
                Some((machine, Some(piece))) if !hangs(machine) => {
                    return Ok((piece.clone(), Some(Remote::Machine(machine))));
                }
                _ => failure.silent.push(peer.id),
            }
        }
        let Some(store) = self.store.filter(|_| location.is_saved()) else { return Err(failure) };
        world.tally.add("bytes that hosts asked the store for", location.len);
        if let Err(error) = world.serve_read(store) {
            return Err(FetchFailure { error: Some(error), ..failure });
        }
        let stored = world.storage.store(store).contents.read(location.object, location.offset);
        let piece = stored.filter(|stored| stored.key == location.key).map(|stored| &stored.piece).filter(is_sound);
        piece.map(|piece| (piece.clone(), Some(Remote::Store(store)))).ok_or(failure)
    }

    /// Reads pieces until the download ends, or has to wait.
    pub(super) fn continue_download(&mut self, world: &mut World, mut download: Download) {
        if let Wanted::Step(step) = &download.what {
            if step.buffers().all(|(buffer, _)| self.buffers.contains_key(&buffer)) {
                world.tally.add("uncommitted steps that a listener had", u64::from(download.locations.is_empty()));
                return self.host.handle_fetched(world.now, &download.what, Ok(()));
            } else if !download.locations.iter().any(Location::is_saved) {
                let failure = FetchFailure::absent(format!("step {}, unsaved", step.step));
                return self.host.handle_fetched(world.now, &download.what, Err(failure));
            }
        }
        if !self.keep.covers(download.buffer()) {
            return;
        }
        // A relay that is asked last comes after the store, and is left out here.
        download
            .memories
            .retain(|(host, ticket)| ticket.is_none() || !self.silent_sources.is_asked_last(world.now, *host));
        let mut unchecked = 0..download.locations.len();
        loop {
            let arrived = self.arrived.entry(download.buffer()).or_default();
            let lacking = unchecked.find(|index| !arrived.contains_key(&download.locations[*index].key));
            let Some(next) = lacking else { return self.finish_download(world, download) };
            download.next = next;
            let key = download.locations[next].key;
            let offered = download.offered.remove(&key).map(|(piece, it)| (piece, Some(Remote::Machine(it))));
            let is_on_disk = world.storage.disks[self.machine].contents.pieces.contains_key(&key);
            if offered.is_none() && !is_on_disk && !download.memories.is_empty() {
                let rest = download.locations[next..].iter().map(|it| it.key);
                let keys = rest.filter(|key| !arrived.contains_key(key)).collect();
                return self.ask_memory(world, download, keys);
            }
            match offered.map_or_else(|| self.find(world, &download.locations[next], &download.peers), Ok) {
                Ok((piece, Some(remote))) if world.lines.thin(remote.route(), world.now).is_some() => {
                    let bytes = piece.len;
                    return self.begin_transfer(world, Cargo::Piece(download, piece), remote, bytes);
                }
                Ok((piece, _)) => {
                    world.tally.add("bytes downloaded", piece.len);
                    world.learning_until = world.learning_until.max(world.now);
                    self.moved.add(Flow::Fetch, piece.len);
                    self.keep_piece(&mut download, piece);
                }
                Err(failure) => return self.retry_or_fail(world, download, failure),
            }
        }
    }

    fn keep_piece(&mut self, download: &mut Download, piece: Piece) {
        self.arrived.entry(download.buffer()).or_default().insert(download.locations[download.next].key, piece);
        (download.has_progressed, download.retries) = (true, Retries::default());
    }

    pub(super) fn receive_piece(&mut self, world: &mut World, mut download: Download, piece: Piece) {
        self.keep_piece(&mut download, piece);
        self.continue_download(world, download);
    }

    /// The transfer of a piece has stalled.
    pub(super) fn fail_piece(&mut self, world: &mut World, download: Download, remote: Remote, error: Failure) {
        let failure = match remote {
            Remote::Store(_) => FetchFailure { error: Some(error), ..FetchFailure::default() },
            Remote::Machine(machine) => {
                let peers = download.peers.iter().map(|peer| peer.id);
                let silent = peers.filter(|peer| world.machine_of(*peer) == Some(machine)).collect();
                // The real shell would have asked the other sources too, so this try shows nothing about them.
                FetchFailure { silent, error: Some(error), ..FetchFailure::default() }
            }
        };
        self.retry_or_fail(world, download, failure);
    }

    fn retry_or_fail(&mut self, world: &mut World, mut download: Download, failure: FetchFailure) {
        if let Some(pause) =
            failure.error.as_ref().and_then(|error| self.pause_after(world, &mut download.retries, error))
        {
            return world.after(pause, Event::Agent(self.pid, Input::Fetched(Box::new(download))));
        }
        let piece @ PieceKey { kind, index, step, .. } = download.locations[download.next].key;
        let what = format!("{kind:?} {index} of step {step}");
        let failure = FetchFailure { what, piece: Some(piece), has_progressed: download.has_progressed, ..failure };
        trace!(world, Story, "a{} can't fetch {failure}", self.pid);
        self.host.handle_fetched(world.now, &download.what, Err(failure));
    }

    fn finish_download(&mut self, world: &World, download: Download) {
        let arrived = self.arrived.remove(&download.buffer()).unwrap_or_default();
        let mut pieces = download.locations.iter().map(|location| arrived[&location.key].clone());
        let counts: Vec<(Buffer, usize)> = match &download.what {
            Wanted::Step(step) => step.buffers().map(|(buffer, extent)| (buffer, extent.shards as usize)).collect(),
            Wanted::Snapshot(manifest) => vec![(Buffer::Snapshot(manifest.id), download.locations.len())],
        };
        for (buffer, count) in counts {
            self.buffers.insert(buffer, Held::new(pieces.by_ref().take(count).collect()));
        }
        self.host.handle_fetched(world.now, &download.what, Ok(()));
    }
}

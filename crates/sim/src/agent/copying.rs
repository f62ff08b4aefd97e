//! Fetching pieces from other hosts' memory or disks, to copy them to this host's disk.

use std::collections::BTreeMap;
use std::time::Duration;

use instep_protocol::HostId;
use instep_protocol::membership::HostInfo;
use instep_protocol::message::CopyId;
use instep_protocol::piece::{Buffer, Location, PieceKey};
use instep_protocol::saved::part_hash;

use super::{Agent, Input};
use crate::storage::Piece;
use crate::world::{Event, Pid, World, ms};

/// How long a source that doesn't answer is waited for.
const GIVE_UP: Duration = ms(3_000);

/// A fetch that is under way.
pub struct CopyFetch {
    id: CopyId,
    locations: Vec<Location>,
    found: BTreeMap<PieceKey, Piece>,
    /// How many sources have yet to answer, or to be given up.
    unanswered: usize,
}

/// How long a cut or a pause holds up what one machine sends to another, unless the fetch is given up before it ends.
/// A connection loses nothing meanwhile.
fn held_up(world: &World, from: usize, to: usize) -> Option<Duration> {
    let until = world.machines[to].paused_until.max(world.net.cut_until(from, to));
    Some(until.saturating_sub(world.now)).filter(|time| *time < GIVE_UP)
}

impl Agent {
    pub(super) fn fetch_copy(&mut self, world: &mut World, id: CopyId, locations: Vec<Location>, peers: &[HostInfo]) {
        self.writes += 1;
        let (number, keys) = (self.writes, Vec::from_iter(locations.iter().map(|location| location.key)));
        let can_fetch = world.machines[self.machine].copies_lost_until <= world.now;
        for peer in peers.iter().map(|peer| peer.id).filter(|_| can_fetch) {
            if let Some(held_up) = world.machine_of(peer).and_then(|machine| held_up(world, self.machine, machine)) {
                let delay = held_up + world.dice.disks[self.machine].about(world.scenario.latency);
                world.after(delay, Event::Agent(peer.boot as Pid, Input::CopyAsked(self.id, number, keys.clone())));
            }
        }
        world.after(GIVE_UP, Event::Agent(self.pid, Input::CopyServed(number, None)));
        let mut saved =
            |location: &Location| location.is_saved().then(|| Some(self.find(world, location, &[]).ok()?.0)).flatten();
        let mut at_hand = |location: &Location| {
            let is_sound = |piece: &Piece| {
                location.hash.is_none_or(|hash| hash == part_hash(location.key.index.into(), &piece.bytes))
            };
            self.piece_in_memory(location.key).filter(is_sound).or_else(|| saved(location))
        };
        let found = locations.iter().filter_map(|location| Some((location.key, at_hand(location)?))).collect();
        self.copy_fetches.insert(number, CopyFetch { id, locations, found, unanswered: peers.len() + 1 });
        self.receive_copy(world, number, Some(Vec::new()));
    }

    pub(super) fn piece_in_memory(&self, key: PieceKey) -> Option<Piece> {
        self.slices.get(&key).cloned().or_else(|| self.shard_in_memory(key))
    }

    fn shard_in_memory(&self, key: PieceKey) -> Option<Piece> {
        let is_of_step =
            |buffer: &Buffer| matches!(buffer, Buffer::Round { attempt, .. } if attempt.hash == key.origin);
        let step = self.host.record().step(key.step).filter(|step| step.attempt.hash == key.origin);
        match step {
            Some(step) => {
                let shard = step.shards().find(|shard| shard.key == key)?;
                self.buffers.get(&shard.buffer)?.pieces.get(shard.number as usize).cloned()
            }
            // A step is saved before it is agreed only once every member host has all of its rounds.
            None if self.host.open_attempt().is_some_and(|open| open.hash == key.origin) => {
                let rounds = self.buffers.iter().filter(|(buffer, _)| is_of_step(buffer));
                rounds.flat_map(|(_, held)| &held.pieces).nth(key.index as usize).cloned()
            }
            None => None,
        }
    }

    pub(super) fn serve_copy(&self, world: &mut World, asker: HostId, number: u64, keys: &[PieceKey]) {
        let disk = &world.storage.disks[self.machine];
        let on_disk = |key: &PieceKey| disk.contents.pieces.get(key).cloned();
        let in_memory = Vec::from_iter(keys.iter().map(|key| self.piece_in_memory(*key)));
        let hangs = world.now <= disk.hung_until && in_memory.iter().any(Option::is_none);
        let pieces =
            keys.iter().zip(in_memory).filter_map(|(key, piece)| Some((*key, piece.or_else(|| on_disk(key))?)));
        let answer = Input::CopyServed(number, Some(pieces.collect()));
        let asker = asker.boot as Pid;
        let reading = if hangs { disk.hung_until - world.now } else { Duration::ZERO };
        if let Some(held_up) = held_up(world, self.machine, world.homes[asker]).filter(|_| reading < GIVE_UP) {
            let delay = held_up.max(reading) + world.dice.disks[self.machine].about(2 * world.scenario.latency);
            world.after(delay, Event::Agent(asker, answer));
        }
    }

    /// `None` says that the time is up.
    pub(super) fn receive_copy(&mut self, world: &mut World, number: u64, pieces: Option<Vec<(PieceKey, Piece)>>) {
        let Some(mut fetch) = self.copy_fetches.remove(&number) else { return };
        fetch.unanswered = if pieces.is_some() { fetch.unanswered - 1 } else { 0 };
        let is_sound = |(key, piece): &(PieceKey, Piece)| {
            let hash = fetch.locations.iter().find(|location| location.key == *key).and_then(|location| location.hash);
            hash.is_none_or(|hash| hash == part_hash(key.index.into(), &piece.bytes))
        };
        fetch.found.extend(pieces.into_iter().flatten().filter(is_sound));
        match fetch.locations.iter().map(|location| location.key).find(|key| !fetch.found.contains_key(key)) {
            None => {
                world.count("parts copied from other hosts");
                self.copied.extend(fetch.found);
                self.host.handle_copy_fetched(fetch.id, Ok(()));
            }
            Some(PieceKey { kind, index, step, .. }) if fetch.unanswered == 0 => {
                world.count("parts that could not be copied");
                self.host.handle_copy_fetched(fetch.id, Err(format!("{kind:?} {index} of step {step}")));
            }
            Some(_) => drop(self.copy_fetches.insert(number, fetch)),
        }
    }
}

//! The agent's saving and fetching of pieces.

use bytes::Bytes;
use instep_protocol::host::{Sink, Source, Wanted};
use instep_protocol::membership::HostInfo;
use instep_protocol::piece::{Buffer, PieceKey, PieceKind};
use instep_protocol::saved::{Keepers, part_hash};

use super::{Agent, Input};
use crate::world::{Event, World, ms, trace};

pub struct Write {
    key: PieceKey,
    /// `None` if the source didn't hold what it should.
    bytes: Option<Bytes>,
    to: Sink,
}

impl Agent {
    pub(super) fn save(&mut self, world: &mut World, key: PieceKey, source: Source, to: Sink) {
        let bytes = match source {
            Source::Bytes(bytes) => Some(bytes.into()),
            Source::Shard { round, shard } => {
                self.exchanging.as_ref().map(|open| open.shards[&round][shard as usize].clone())
            }
            Source::Slice { serial, place, hash, .. } => {
                let slice = world.arenas[self.workers[&serial].pid].slices.get(&place);
                slice.filter(|slice| part_hash(key.index.into(), slice) == hash).cloned()
            }
        };
        world.tempt_fate(60);
        self.writes += 1;
        self.unsynced.insert(self.writes, Write { key, bytes, to });
        let delay = world.about(world.scenario.latency * if to == Sink::Disk { 2 } else { 4 });
        world.after(delay, Event::Agent(self.pid, Input::Written(self.writes)));
    }

    pub(super) fn finish_write(&mut self, world: &mut World, number: u64) {
        let Some(write) = self.unsynced.remove(&number) else { return };
        let blocked_until = self.blocked_until(world, write.to);
        if world.now < blocked_until {
            self.unsynced.insert(number, write);
            let at = blocked_until + world.up_to(ms(20));
            return world.at(at, Event::Agent(self.pid, Input::Written(number)));
        }
        let saved = self.land(world, &write);
        self.host.handle_saved(write.key, write.to, saved);
    }

    /// As the real saver does at a new attempt. One write in four is too far along to be stopped.
    pub(super) fn drop_writes(&mut self, world: &mut World) {
        let before = self.unsynced.len();
        self.unsynced.retain(|_, Write { key, to, .. }| {
            let is_wanted = match to {
                Sink::Disk => key.kind != PieceKind::Shard,
                Sink::Store => key.kind == PieceKind::Slice || self.host.still_puts(*key),
            };
            is_wanted || world.one_in(4)
        });
        world.tally.add("writes given up", (before - self.unsynced.len()) as u64);
    }

    /// Of what was being written when the process died, any part may have reached its shelf.
    pub fn settle_writes(&self, world: &mut World) {
        for write in self.unsynced.values() {
            if self.blocked_until(world, write.to) < world.now && world.one_in(2) {
                self.land(world, write);
            } else {
                world.count("unsynced writes lost");
            }
        }
    }

    fn blocked_until(&self, world: &World, sink: Sink) -> instep_protocol::Time {
        match sink {
            Sink::Disk => world.shelves.disks[self.machine].stuck_until,
            Sink::Store => world.shelves.store_down_until,
        }
    }

    fn land(&self, world: &mut World, write: &Write) -> bool {
        let disk = &mut world.shelves.disks[self.machine];
        let shelf = match write.to {
            Sink::Disk => (disk.full_until < world.now).then_some(&mut disk.shelf),
            Sink::Store => world.shelves.store.as_mut(),
        };
        shelf.zip(write.bytes.clone()).map(|(shelf, bytes)| shelf.0.insert(write.key, bytes)).is_some()
    }

    pub(super) fn finish_fetch(&mut self, world: &mut World, what: &Wanted, peers: &[HostInfo]) {
        let store = world.shelves.store.as_ref().filter(|_| world.shelves.store_down_until < world.now);
        let find = |key: PieceKey, keepers: &Keepers| {
            let asked = peers.iter().filter(|peer| keepers.iter().any(|keeper| keeper.disk == peer.id.disk));
            let machines = asked.filter_map(|peer| world.machine_of(peer.id));
            let machines = machines.filter(|machine| world.answers(self.machine, *machine)).chain([self.machine]);
            let mut shelves = machines.map(|machine| &world.shelves.disks[machine].shelf).chain(store);
            let found = shelves.find_map(|shelf| shelf.0.get(&key).cloned());
            found.ok_or_else(|| format!("{:?} {} of step {}", key.kind, key.index, key.step))
        };
        let buffers: Result<Vec<(Buffer, Bytes)>, String> = match what {
            Wanted::Step(commit) => {
                let buffer =
                    |round: usize| Buffer::Round { step: commit.step, attempt: commit.attempt, round: round as u32 };
                let shards = |round| commit.shards().filter(move |shard| shard.round == round);
                let fill =
                    |round| shards(round).map(|shard| find(shard.key, shard.keepers)).collect::<Result<Vec<_>, _>>();
                (0..commit.rounds.len()).map(|round| Ok((buffer(round), fill(round)?.concat().into()))).collect()
            }
            Wanted::Snapshot(manifest) => {
                let slices: Result<Vec<_>, _> =
                    manifest.pieces().map(|(key, _, slice)| find(key, &slice.keepers)).collect();
                slices.map(|slices| vec![(Buffer::Snapshot(manifest.id), slices.concat().into())])
            }
        };
        let kept = |(buffer, _): &(Buffer, Bytes)| self.keep.covers(*buffer);
        let outcome = buffers.map(|buffers| self.buffers.extend(buffers.into_iter().filter(kept)));
        if let Err(missing) = &outcome {
            trace!(world, Story, "a{} can't fetch {missing}", self.pid);
        }
        self.host.handle_fetched(world.now, what, outcome);
    }
}

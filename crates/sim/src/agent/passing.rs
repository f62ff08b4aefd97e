//! Steps that are not committed yet: members pass their shards on to listening hosts, and serve them from memory.

use std::sync::Arc;

use instep_protocol::HostId;
use instep_protocol::membership::HostInfo;
use instep_protocol::piece::Buffer;
use instep_protocol::saved::AgreedStep;

use super::{Agent, Held, Input};
use crate::storage::Piece;
use crate::world::{Event, Pid, World};

#[derive(Clone)]
pub struct PassedShard {
    pub round: Buffer,
    pub number: u32,
    /// How many the round has.
    pub count: u32,
    pub piece: Piece,
    pub was_asked_for: bool,
}

pub fn pass_on(world: &mut World, from: usize, listeners: impl IntoIterator<Item = HostId>, shard: &PassedShard) {
    for listener in listeners.into_iter().map(|listener| listener.boot as Pid) {
        let Some(time) = world.finishing.passing_time(world.scenario.latency) else {
            world.count("shards dropped on the way to a listener");
            continue;
        };
        let sent = world.now.max(world.net.cut_until(from, world.homes[listener]));
        world.at(sent + time, Event::Agent(listener, Input::Passed(shard.clone())));
    }
}

impl Agent {
    /// Asks other hosts for a step that is not saved. What they have in memory arrives like shards that are passed on.
    pub(super) fn ask_members(&self, world: &mut World, step: &Arc<AgreedStep>, peers: &[HostInfo]) {
        for peer in peers.iter().map(|peer| peer.id.boot as Pid) {
            if let Some(time) = world.finishing.passing_time(world.scenario.latency / 2)
                && world.answers(self.machine, world.homes[peer])
            {
                world.after(time, Event::Agent(peer, Input::Asked(self.id, step.clone())));
            }
        }
    }

    pub(super) fn serve_from_memory(&self, world: &mut World, asker: HostId, step: &AgreedStep) {
        for (round, extent) in step.buffers() {
            let Some(held) = self.buffers.get(&round) else { continue };
            world.count("rounds fetched from a member's memory");
            for (number, piece) in (0..).zip(&held.pieces) {
                let shard =
                    PassedShard { round, number, count: extent.shards, piece: piece.clone(), was_asked_for: true };
                pass_on(world, self.machine, [asker], &shard);
            }
        }
    }

    pub(super) fn receive_passed(&mut self, world: &World, shard: PassedShard) {
        if !self.keep.covers(shard.round) {
            return;
        }
        let bytes = shard.piece.len;
        let shards = self.passed.entry(shard.round).or_default();
        shards.insert(shard.number, shard.piece);
        if shards.len() == shard.count as usize {
            self.buffers.insert(shard.round, Held::new(std::mem::take(shards).into_values().collect()));
        }
        if let (Buffer::Round { attempt, .. }, false) = (shard.round, shard.was_asked_for) {
            self.host.handle_passed(world.now, attempt, bytes);
        }
    }
}

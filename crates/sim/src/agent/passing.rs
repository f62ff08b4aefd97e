//! Shards that members pass on to listening hosts. They are the quick way to a step that is not committed yet.

use instep_protocol::membership::HostInfo;
use instep_protocol::piece::Buffer;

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
}

pub fn pass_on(world: &mut World, from: usize, listeners: &[HostInfo], shard: &PassedShard) {
    for listener in listeners.iter().map(|listener| listener.id.boot as Pid) {
        let Some(time) = world.finishing.passing_time(world.scenario.latency) else {
            world.count("shards dropped on the way to a listener");
            continue;
        };
        let sent = world.now.max(world.net.cut_until(from, world.homes[listener]));
        world.at(sent + time, Event::Agent(listener, Input::Passed(shard.clone())));
    }
}

impl Agent {
    pub(super) fn receive_passed(&mut self, shard: PassedShard) {
        if !self.keep.covers(shard.round) {
            return;
        }
        let shards = self.passed.entry(shard.round).or_default();
        shards.insert(shard.number, shard.piece);
        if shards.len() == shard.count as usize {
            self.buffers.insert(shard.round, Held::new(std::mem::take(shards).into_values().collect()));
        }
    }
}

//! The agent's data plane: the real exchange, fed from workers' arenas and the modelled network.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use instep_protocol::host::{Round, Team};
use instep_protocol::piece::Buffer;
use instep_protocol::saved::part_hash;
use instep_protocol::{AttemptId, HostId, encode};
use instep_reduce::{Action, BadChunk, ChunkHead, Exchange, Layout, find_non_finite, sum_local};

use super::passing::{PassedShard, pass_on};
use super::{Agent, Held};
use crate::Promise;
use crate::oracle::broken;
use crate::storage::Piece;
use crate::world::World;

pub struct Chunk {
    from: HostId,
    head: ChunkHead,
    payload: Bytes,
}

pub struct Exchanging {
    team: Team,
    pub exchange: Exchange,
    rounds: BTreeMap<u32, (Round, Arc<Layout>)>,
    shards: BTreeMap<Buffer, Vec<Piece>>,
}

impl Exchanging {
    fn place_of(&self, host: HostId) -> Option<usize> {
        self.team.membership.hosts.index_of(host)
    }
}

impl Agent {
    pub(super) fn begin(&mut self, world: &mut World, attempt: AttemptId, team: Option<Team>) {
        self.perform_link_actions(world);
        self.begun = attempt;
        self.workers.values_mut().for_each(|worker| worker.read = 0);
        self.exchanging = team.map(|team| {
            let exchange = Exchange::new(instep_reduce::Team::of(attempt, &team, world.scenario.tuning));
            Exchanging { team, exchange, rounds: BTreeMap::new(), shards: BTreeMap::new() }
        });
        self.peers.links.handle_attempt(self.exchanging.as_ref().map(|it| (&it.team, &it.exchange)));
        std::mem::take(&mut self.early).into_iter().for_each(|chunk| self.deliver(world, chunk));
    }

    pub(super) fn reduce(&mut self, world: &mut World, round: Round) {
        let Some(exchanging) = &mut self.exchanging else {
            return world.check(broken(Promise::Contract, "a round comes outside an attempt".into()));
        };
        let layout = Arc::new(Layout::with_shard_bytes(round.signatures.clone(), round.extent.shard_bytes()));
        exchanging.exchange.handle_round(round.index, layout.clone());
        exchanging.rounds.insert(round.index, (round, layout));
    }

    pub(super) fn withdraw(&mut self, world: &mut World, rounds: std::ops::Range<u32>) {
        world.count("rounds withdrawn");
        self.exchanging.iter_mut().for_each(|exchanging| exchanging.exchange.handle_withdraw(rounds.clone()));
    }

    pub(super) fn receive_chunk(&mut self, world: &mut World, from: HostId, head: ChunkHead, payload: Bytes) {
        self.deliver(world, Chunk { from, head, payload });
    }

    fn deliver(&mut self, world: &mut World, chunk: Chunk) {
        let Chunk { from, head, .. } = chunk;
        match &mut self.exchanging {
            Some(exchanging) if head.attempt == self.begun => {
                let place = exchanging.place_of(from);
                let taken = place.map(|place| exchanging.exchange.handle_chunk(place, head, chunk.payload));
                // A chunk that was sent again may have been only late.
                if !matches!(taken, Some(Ok(()) | Err(BadChunk::Duplicate))) {
                    world.check(broken(Promise::Contract, format!("an honest chunk is refused: {taken:?}")));
                }
            }
            _ if head.attempt.index >= self.begun.index => self.early.push(chunk),
            // The real shell drops these itself. Here the exchange must, or the oracles see what comes of it.
            Some(exchanging) => {
                if let Some(place) = exchanging.place_of(from) {
                    world.count("chunks of old attempts");
                    exchanging.exchange.handle_chunk(place, head, chunk.payload).ok();
                }
            }
            None => {}
        }
    }

    /// Carries out one of the exchange's actions, if it has any.
    pub(super) fn exchange_once(&mut self, world: &mut World) -> bool {
        let Some(exchanging) = &mut self.exchanging else { return false };
        let Some(action) = exchanging.exchange.poll() else { return false };
        let source = |round: u32, who: usize, tensor: usize| {
            let (members, places) = (&exchanging.team.contributors, &exchanging.rounds[&round].0.places);
            world.arenas[self.workers[&members[who]].pid].tensor_at(places[tensor * members.len() + who])
        };
        match action {
            Action::SumLocal { round, shard, range, totals } => {
                let (Round { contributors, .. }, layout) = &exchanging.rounds[&round];
                let partial = sum_local(layout, range, contributors, totals, |who, tensor| source(round, who, tensor));
                exchanging.exchange.handle_local(round, shard, partial);
            }
            Action::Compute(task) => exchanging.exchange.handle_done(task.run()),
            Action::Send { to, head, payload } => self.peers.links.send_chunk(world.now, &to, head, payload),
            Action::Overflow { round, tensor } => {
                self.host.handle_overflow(self.begun, exchanging.rounds[&round].0.signatures[tensor].clone());
            }
            Action::Finished { round, shard, parts, has_non_finite } => {
                if !parts.is_empty() {
                    self.peers.links.handle_finished((round, shard), &exchanging.exchange);
                }
                let (Round { signatures, first_shard, extent, contributors, .. }, layout) = &exchanging.rounds[&round];
                if has_non_finite {
                    let source = |who, tensor| source(round, who, tensor);
                    self.host.handle_non_finite(
                        self.begun,
                        find_non_finite(layout, layout.shard(shard), contributors, source),
                    );
                }
                let mut bytes = parts.concat();
                let last = shard + 1 == extent.shards;
                if last {
                    signatures.iter().for_each(|signature| bytes.extend(encode(signature)));
                    bytes.extend([extent.payload as u32, shard + 1].into_iter().flat_map(u32::to_le_bytes));
                }
                let hash = part_hash((first_shard + shard).into(), &bytes);
                let buffer = Buffer::Round { step: exchanging.team.step, attempt: self.begun, round };
                let shards = exchanging.shards.entry(buffer).or_default();
                let range = extent.shard(shard);
                let piece = Piece { bytes: bytes.into(), len: range.end - range.start };
                shards.push(piece.clone());
                let passed =
                    PassedShard { round: buffer, number: shard, count: extent.shards, piece, was_asked_for: false };
                let listeners = exchanging.team.listeners.iter().filter(|it| it.takes(first_shard + shard));
                pass_on(world, self.machine, listeners.map(|it| it.host.id), &passed);
                if last {
                    self.buffers.insert(buffer, Held::new(std::mem::take(shards)));
                }
                self.host.handle_shard(self.begun, round, shard, hash);
            }
        }
        true
    }
}

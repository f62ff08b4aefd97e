//! The agent's data plane: the real exchange, fed from workers' arenas and the modelled network.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use instep_protocol::host::{Round, Team};
use instep_protocol::piece::Buffer;
use instep_protocol::saved::part_hash;
use instep_protocol::{AttemptId, HostId, encode};
use instep_reduce::{Action, ChunkHead, Exchange, Layout, find_non_finite, sum_local};

use super::passing::{PassedShard, pass_on};
use super::{Agent, Held, Input};
use crate::Promise;
use crate::oracle::broken;
use crate::storage::Piece;
use crate::world::{Event, Pid, World, ms};

/// How long an exchange stands still before the peers that can't be reached are complained of.
const STALL: Duration = ms(800);

pub struct Chunk {
    from: HostId,
    head: ChunkHead,
    payload: Bytes,
    /// Of its path, when it was sent.
    resets: u32,
}

pub struct Exchanging {
    team: Team,
    exchange: Exchange,
    rounds: BTreeMap<u32, (Round, Arc<Layout>)>,
    shards: BTreeMap<Buffer, Vec<Piece>>,
    still: Duration,
}

impl Exchanging {
    fn host(&self, place: usize) -> HostId {
        self.team.membership.hosts[place].host.id
    }

    fn place_of(&self, host: HostId) -> Option<usize> {
        self.team.membership.hosts.iter().position(|crew| crew.host.id == host)
    }
}

impl Agent {
    pub(super) fn begin(&mut self, world: &mut World, attempt: AttemptId, team: Option<Team>) {
        self.begun = attempt;
        self.workers.values_mut().for_each(|worker| worker.read = 0);
        self.exchanging = team.map(|team| {
            let exchange = Exchange::new(instep_reduce::Team {
                attempt,
                hosts: team.membership.hosts.len(),
                me: team.me,
                members: team.membership.len() as u64,
                total_weight: team.total_samples,
                tuning: world.scenario.tuning,
            });
            Exchanging { team, exchange, rounds: BTreeMap::new(), shards: BTreeMap::new(), still: Duration::ZERO }
        });
        std::mem::take(&mut self.early).into_iter().for_each(|chunk| self.deliver(world, chunk));
    }

    pub(super) fn reduce(&mut self, world: &mut World, round: Round) {
        let Some(exchanging) = &mut self.exchanging else {
            return world.check(broken(Promise::Contract, "a round comes outside an attempt".into()));
        };
        let layout = Arc::new(Layout::with_shard_bytes(round.signatures.clone(), round.extent.shard_bytes()));
        exchanging.exchange.handle_round(round.index, layout.clone());
        exchanging.rounds.insert(round.index, (round, layout));
        exchanging.still = Duration::ZERO;
    }

    pub(super) fn withdraw(&mut self, world: &mut World, rounds: std::ops::Range<u32>) {
        world.count("rounds withdrawn");
        self.exchanging.iter_mut().for_each(|exchanging| exchanging.exchange.handle_withdraw(rounds.clone()));
    }

    pub(super) fn receive_chunk(&mut self, world: &mut World, chunk: Chunk) {
        let sender = chunk.from.boot as Pid;
        if world.net.resets(world.homes[sender], self.machine) == chunk.resets {
            return self.deliver(world, chunk);
        }
        world.count("chunks lost");
        world.within(ms(50), Event::Agent(sender, Input::PeerTrouble(chunk.head.attempt, self.id)));
        self.host.handle_peer_trouble(chunk.head.attempt, chunk.from);
    }

    fn deliver(&mut self, world: &mut World, chunk: Chunk) {
        let Chunk { from, head, .. } = chunk;
        match &mut self.exchanging {
            Some(exchanging) if head.attempt == self.begun => {
                exchanging.still = Duration::ZERO;
                let place = exchanging.place_of(from);
                let taken = place.map(|place| exchanging.exchange.handle_chunk(place, head, chunk.payload));
                if taken != Some(Ok(())) {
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

    pub(super) fn watch_exchange(&mut self, world: &World, period: Duration) {
        let Some(exchanging) = &mut self.exchanging else { return };
        exchanging.still += period;
        if exchanging.still < STALL {
            return;
        }
        exchanging.still = Duration::ZERO;
        for peer in exchanging.exchange.awaited().into_iter().map(|place| exchanging.host(place)) {
            if !world.machine_of(peer).is_some_and(|machine| world.answers(self.machine, machine)) {
                self.host.handle_peer_trouble(self.begun, peer);
            }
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
            Action::Send { to, head, payload } => {
                for peer in to.into_iter().map(|place| exchanging.host(place).boot as Pid) {
                    let (payload, resets) = (payload.clone(), world.net.resets(self.machine, world.homes[peer]));
                    let chunk = Chunk { from: self.id, head, payload, resets };
                    world.send(self.machine, world.homes[peer], Event::Agent(peer, Input::Chunk(chunk)));
                }
            }
            Action::Overflow { round, tensor } => {
                self.host.handle_overflow(self.begun, exchanging.rounds[&round].0.signatures[tensor].clone());
            }
            Action::Finished { round, shard, parts, has_non_finite } => {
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
                let passed = PassedShard { round: buffer, number: shard, count: extent.shards, piece };
                pass_on(world, self.machine, exchanging.team.listeners.iter().map(|host| host.id), &passed);
                if last {
                    self.buffers.insert(buffer, Held::new(std::mem::take(shards)));
                }
                self.host.handle_shard(self.begun, round, shard, hash);
            }
        }
        true
    }
}

//! The agent's data plane: the real exchange, fed from workers' arenas and the modelled network.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use instep_protocol::host::{Round, Team};
use instep_protocol::piece::Buffer;
use instep_protocol::saved::part_hash;
use instep_protocol::{AttemptId, HostId, encode};
use instep_reduce::{
    Action, BadChunk, ChunkHead, Exchange, LanePlan, LaneReports, Layout, Stripe, find_non_finite, sum_local,
};

use super::passing::{PassedShard, pass_on};
use super::{Agent, Held};
use crate::Promise;
use crate::oracle::broken;
use crate::storage::Piece;
use crate::world::World;

pub struct Chunk {
    lane: usize,
    from: HostId,
    head: ChunkHead,
    payload: Bytes,
}

pub struct Exchanging {
    team: Team,
    plan: LanePlan,
    pub lanes: Vec<Lane>,
    pub reports: LaneReports,
    rounds: BTreeMap<u32, (Round, Arc<Layout>)>,
    shards: BTreeMap<Buffer, BTreeMap<u32, Piece>>,
}

pub struct Lane {
    pub exchange: Exchange,
    stripes: BTreeMap<u32, Arc<[Stripe]>>,
    /// The finished stripes of an unfinished shard, with its round.
    result: Option<(u32, Vec<u8>)>,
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
        let reports = self.exchanging.take().map(|last| last.reports).unwrap_or_default();
        self.exchanging = team.map(|team| {
            let plan = LanePlan::new(&team.membership, world.scenario.striping());
            let shape = instep_reduce::Team::of(attempt, &team, plan.tune(world.scenario.tuning));
            let lane = |_| Lane { exchange: Exchange::new(shape.clone()), stripes: BTreeMap::new(), result: None };
            let (lanes, reports) = (self.peers.iter().map(lane).collect(), LaneReports::new(attempt));
            Exchanging { team, plan, lanes, reports, rounds: BTreeMap::new(), shards: BTreeMap::new() }
        });
        for (lane, peers) in self.peers.iter_mut().enumerate() {
            peers.links.handle_attempt(self.exchanging.as_ref().map(|it| &it.team), reports.dead_beside(lane));
            self.exchanging.iter().for_each(|it| peers.links.prepare(&it.lanes[lane].exchange));
        }
        std::mem::take(&mut self.early).into_iter().for_each(|chunk| self.deliver(world, chunk));
    }

    pub(super) fn reduce(&mut self, world: &mut World, round: Round) {
        let Some(exchanging) = &mut self.exchanging else {
            return world.check(broken(Promise::Contract, "a round comes outside an attempt".into()));
        };
        let layout = Arc::new(Layout::with_shard_bytes(round.signatures.clone(), round.extent.shard_bytes()));
        for (lane, stripes) in exchanging.lanes.iter_mut().zip(exchanging.plan.add_round(&layout)) {
            if !stripes.is_empty() {
                lane.exchange.handle_stripes(round.index, layout.clone(), stripes.clone(), round.absent());
                lane.stripes.insert(round.index, stripes);
            }
        }
        exchanging.rounds.insert(round.index, (round, layout));
    }

    pub(super) fn place(&mut self, round: u32, places: Vec<u64>) {
        let Some(exchanging) = &mut self.exchanging else { return };
        let (known, _) = exchanging.rounds.get_mut(&round).expect("the round was given");
        known.places = places;
        exchanging.lanes.iter_mut().for_each(|lane| lane.exchange.handle_absent(round, known.absent()));
    }

    pub(super) fn withdraw(&mut self, world: &mut World, rounds: std::ops::Range<u32>) {
        world.count("rounds withdrawn");
        let Some(exchanging) = &mut self.exchanging else { return };
        exchanging.plan.withdraw(rounds.clone());
        for (lane, peers) in exchanging.lanes.iter_mut().zip(&mut self.peers) {
            lane.exchange.handle_withdraw(rounds.clone());
            peers.links.handle_withdrawn(rounds.start);
            if lane.result.take_if(|(round, _)| rounds.contains(round)).is_some() {
                world.count("half-finished shards withdrawn");
            }
        }
        for round in rounds {
            let buffer = Buffer::Round { step: exchanging.team.step, attempt: self.begun, round };
            let has_shards = exchanging.shards.remove(&buffer).is_some();
            self.buffers.remove(&buffer);
            if has_shards {
                world.count("finished shards withdrawn");
                if !exchanging.team.listeners.is_empty() {
                    world.check(broken(Promise::Contract, "a listener may have a shard that is withdrawn".into()));
                }
            }
        }
    }

    pub(super) fn receive_chunk(
        &mut self,
        world: &mut World,
        lane: usize,
        from: HostId,
        head: ChunkHead,
        payload: Bytes,
    ) {
        self.deliver(world, Chunk { lane, from, head, payload });
    }

    fn deliver(&mut self, world: &mut World, chunk: Chunk) {
        let Chunk { lane, from, head, .. } = chunk;
        match &mut self.exchanging {
            Some(exchanging) if head.attempt == self.begun => {
                let place = exchanging.place_of(from);
                let taken = place.map(|place| exchanging.lanes[lane].exchange.handle_chunk(place, head, chunk.payload));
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
                    exchanging.lanes[lane].exchange.handle_chunk(place, head, chunk.payload).ok();
                }
            }
            None => {}
        }
    }

    /// Carries out one of the exchange's actions, if it has any.
    pub(super) fn exchange_once(&mut self, world: &mut World) -> bool {
        let Some(exchanging) = &mut self.exchanging else { return false };
        let next = exchanging.lanes.iter_mut().enumerate().find_map(|(lane, it)| Some((lane, it.exchange.poll()?)));
        let Some((lane, action)) = next else { return false };
        let source = |round: u32, who: usize, tensor: usize| {
            let (members, places) = (&exchanging.team.contributors, &exchanging.rounds[&round].0.places);
            world.arenas[self.workers[&members[who]].pid].tensor_at(places[tensor * members.len() + who])
        };
        match action {
            Action::SumLocal { round, shard, range, totals } => {
                let (given @ Round { contributors, .. }, layout) = &exchanging.rounds[&round];
                if !given.absent().is_empty() {
                    world.tally.add("stripes summed ahead", 1);
                }
                let partial = sum_local(layout, range, contributors, totals, |who, tensor| source(round, who, tensor));
                exchanging.lanes[lane].exchange.handle_local(round, shard, partial);
            }
            Action::Compute(task) => exchanging.lanes[lane].exchange.handle_done(task.run()),
            Action::Send { to, head, payload } => self.peers[lane].links.send_chunk(world.now, &to, head, payload),
            Action::Overflow { round, tensor } => {
                self.host.handle_overflow(self.begun, exchanging.rounds[&round].0.signatures[tensor].clone());
            }
            Action::Finished { round, shard, parts, has_non_finite } => {
                if !parts.is_empty() {
                    self.peers[lane].links.handle_finished((round, shard), &exchanging.lanes[lane].exchange);
                }
                let (Round { signatures, first_shard, extent, contributors, .. }, layout) = &exchanging.rounds[&round];
                let Stripe { shard, range, .. } = exchanging.lanes[lane].stripes[&round][shard as usize].clone();
                if has_non_finite {
                    let source = |who, tensor| source(round, who, tensor);
                    self.host
                        .handle_non_finite(self.begun, find_non_finite(layout, range.clone(), contributors, source));
                }
                let (_, mut bytes) = exchanging.lanes[lane].result.take().unwrap_or_default();
                parts.iter().for_each(|part| bytes.extend_from_slice(part));
                if range.end < layout.shard(shard).end {
                    exchanging.lanes[lane].result = Some((round, bytes));
                    return true;
                }
                if shard + 1 == extent.shards {
                    signatures.iter().for_each(|signature| bytes.extend(encode(signature)));
                    bytes.extend([extent.payload as u32, shard + 1].into_iter().flat_map(u32::to_le_bytes));
                }
                let hash = part_hash((first_shard + shard).into(), &bytes);
                let buffer = Buffer::Round { step: exchanging.team.step, attempt: self.begun, round };
                let shards = exchanging.shards.entry(buffer).or_default();
                let range = extent.shard(shard);
                let piece = Piece { bytes: bytes.into(), len: range.end - range.start };
                shards.insert(shard, piece.clone());
                let passed =
                    PassedShard { round: buffer, number: shard, count: extent.shards, piece, was_asked_for: false };
                let listeners = exchanging.team.listeners.iter().filter(|it| it.takes(first_shard + shard));
                pass_on(world, self.machine, listeners.map(|it| it.host.id), &passed);
                if shards.len() == extent.shards as usize {
                    self.buffers.insert(buffer, Held::new(std::mem::take(shards).into_values().collect()));
                }
                self.host.handle_shard(self.begun, round, shard, hash);
            }
        }
        true
    }
}

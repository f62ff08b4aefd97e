//! One host's side of the all-reduce of every shard in one attempt, as a pure state machine.
//!
//! This file decides which shards are under way. [`plan`] says who owns what, and [`shard`] moves one shard's bytes.

mod message;
mod overdue;
mod plan;
mod shard;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

pub use self::message::{Action, BadChunk, ChunkHead, ChunkKind, Done, Task};
pub use self::overdue::Overdue;
use self::plan::Circles;
pub use self::plan::{Team, Tuning};
use self::shard::{Actions, Shard};
use crate::{Chunk, Layout, Stripe};

/// A round, and a shard of it. Shards start and finish in this order.
pub type Place = (u32, u32);

struct Round {
    /// `None` if the round was withdrawn, or has nothing for this lane.
    layout: Option<Arc<Layout>>,
    stripes: Arc<[Stripe]>,
    /// Its tensors that are not on this host yet, in order.
    absent: Vec<usize>,
    /// The turn of each of its stripes, and then that of the next round: see [`plan::Circle::cut`].
    turns: Vec<u64>,
}

/// Events go in by `handle_*`. After each, call [`poll`](Self::poll) until it gives `None`.
pub struct Exchange {
    team: Team,
    circles: Circles,
    rounds: Vec<Round>,
    /// The first shard that has not been started.
    next: Place,
    /// Started and unfinished, oldest first.
    started: VecDeque<Place>,
    /// Those of them whose local sums wait for a tensor.
    waiting: Vec<Place>,
    /// Those started, and those that a faster host has sent a partial of.
    shards: BTreeMap<Place, Shard>,
    /// Partials of rounds that this host has not yet heard of, with their senders.
    early: BTreeMap<(ChunkHead, usize), Bytes>,
    refused: VecDeque<(usize, BadChunk)>,
    actions: Actions,
}

impl Exchange {
    pub fn new(team: Team) -> Self {
        assert!(team.me < team.hosts && team.tuning.window > 0, "{team:?} can't exchange anything");
        Self {
            circles: Circles::of(&team),
            team,
            rounds: Vec::new(),
            next: (0, 0),
            started: VecDeque::new(),
            waiting: Vec::new(),
            shards: BTreeMap::new(),
            early: BTreeMap::new(),
            refused: VecDeque::new(),
            actions: Actions::new(),
        }
    }

    /// A round was announced, of which this lane has these stripes. Rounds in which it has none are left out.
    /// A stripe is summed once none of its tensors is `absent`.
    pub fn handle_stripes(&mut self, round: u32, layout: Arc<Layout>, stripes: Arc<[Stripe]>, absent: Vec<usize>) {
        assert!(round as usize >= self.rounds.len() && !stripes.is_empty(), "rounds come in order");
        self.skip_to(round);
        self.add_round(round, Some(layout), stripes, absent);
    }

    /// Only these of that round's tensors are still absent.
    pub fn handle_absent(&mut self, round: u32, absent: Vec<usize>) {
        let Some(known) = self.rounds.get_mut(round as usize).filter(|it| it.layout.is_some()) else { return };
        known.absent = absent;
        std::mem::take(&mut self.waiting).into_iter().for_each(|place| self.sum_or_wait(place));
    }

    fn sum_or_wait(&mut self, place: Place) {
        let Round { layout, stripes, absent, .. } = &self.rounds[place.0 as usize];
        let range = &stripes[place.1 as usize].range;
        if layout.as_ref().is_some_and(|layout| absent.iter().any(|tensor| layout.is_in(*tensor, range))) {
            self.waiting.push(place);
        } else {
            self.shards[&place].start(&mut self.actions);
        }
    }

    /// The started shards that other hosts can be expected to have begun. A round that lacks a tensor here may lack any there.
    fn due(&self) -> impl Iterator<Item = Place> {
        self.started.iter().copied().take_while(|place| self.rounds[place.0 as usize].absent.is_empty())
    }

    /// The same for a lane that has all of the round, with no shard cut further.
    pub fn handle_round(&mut self, round: u32, layout: Arc<Layout>) {
        let whole = |shard| Stripe { shard, range: layout.shard(shard), is_spread: false };
        self.handle_stripes(round, layout.clone(), (0..layout.shards()).map(whole).collect(), Vec::new());
    }

    fn skip_to(&mut self, round: u32) {
        (self.rounds.len() as u32..round).for_each(|round| self.add_round(round, None, Arc::default(), Vec::new()));
    }

    /// Gives up rounds that some host will never start: all from the first on. Their chunks are dropped from here on.
    pub fn handle_withdraw(&mut self, rounds: Range<u32>) {
        let first = rounds.start;
        assert!(self.rounds.len() <= rounds.end as usize, "only the last rounds are withdrawn");
        self.rounds.truncate(first as usize);
        self.started.retain(|place| place.0 < first);
        self.waiting.retain(|place| place.0 < first);
        self.shards.retain(|place, _| place.0 < first);
        self.next = self.next.min((first, 0));
        self.skip_to(rounds.end);
    }

    fn add_round(&mut self, round: u32, layout: Option<Arc<Layout>>, stripes: Arc<[Stripe]>, absent: Vec<usize>) {
        let mut turn = self.rounds.last().map_or(self.team.attempt.index, |last| last.turns[last.stripes.len()]);
        let mut turns = vec![turn];
        for stripe in stripes.iter() {
            turn = turn.wrapping_add(self.circles.turns_for(stripe, self.team.tuning));
            turns.push(turn);
        }
        self.rounds.push(Round { layout, stripes, absent, turns });
        while let Some(entry) = self.early.first_entry().filter(|entry| entry.key().0.round == round) {
            let ((head, from), payload) = entry.remove_entry();
            if let Err(why) = self.deliver(from, head, payload) {
                self.refused.push_back((from, why));
            }
        }
        self.advance();
    }

    /// The answer to this exchange's own [`Action::SumLocal`]. The caller must drop answers to an earlier attempt's.
    pub fn handle_local(&mut self, round: u32, shard: u32, partial: Chunk) {
        if self.rounds.get(round as usize).is_some_and(|round| round.layout.is_none()) {
            return;
        }
        let state = self.shards.get_mut(&(round, shard)).filter(|_| (round, shard) < self.next);
        state.expect("a partial that was asked for").share_out(0, partial, &mut self.actions);
    }

    /// A chunk came from another host.
    pub fn handle_chunk(&mut self, from: usize, head: ChunkHead, payload: Bytes) -> Result<(), BadChunk> {
        if head.attempt != self.team.attempt {
            return Err(BadChunk::OtherAttempt);
        }
        if head.round as usize >= self.rounds.len() {
            return self.keep(from, head, payload);
        }
        self.deliver(from, head, payload)?;
        self.advance();
        Ok(())
    }

    /// The answer to an [`Action::Compute`]. One that another attempt asked for is ignored.
    pub fn handle_done(&mut self, done: Done) {
        if done.attempt() == self.team.attempt
            && let Some(shard) = self.shards.get_mut(&(done.made.round, done.made.shard))
        {
            shard.handle_done(done, &mut self.actions);
            self.advance();
        }
    }

    pub fn poll(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// A chunk that came before its round and proved bad once the round was known, with its sender, who stays awaited.
    pub fn poll_refused(&mut self) -> Option<(usize, BadChunk)> {
        self.refused.pop_front()
    }

    /// The hosts that owe a chunk of a shard that is due, in order. They may themselves be waiting for someone else.
    pub fn awaited(&self) -> Vec<usize> {
        self.missing().into_keys().collect()
    }

    /// What each of those hosts owes.
    pub fn missing(&self) -> BTreeMap<usize, Vec<ChunkHead>> {
        let mut missing: BTreeMap<usize, Vec<ChunkHead>> = BTreeMap::new();
        for (host, head) in self.due().flat_map(|place| self.shards[&place].awaited()) {
            missing.entry(host).or_default().push(head);
        }
        missing
    }

    /// The first unfinished shard, if it is due.
    pub fn oldest(&self) -> Option<Place> {
        self.due().next()
    }

    /// Whether hosts sum in more than one level.
    pub(crate) fn is_in_grid(&self) -> bool {
        self.team.grid.depth() > 1
    }

    /// The most shards that are started and unfinished.
    pub(crate) fn window(&self) -> usize {
        self.team.tuning.window
    }

    /// The bytes of the largest shard so far.
    pub(crate) fn largest_shard(&self) -> u64 {
        self.rounds.iter().filter_map(|round| Some(round.layout.as_ref()?.shard(0).end)).max().unwrap_or(0)
    }

    /// A third host that exchanges with both this one and `peer`. Successive `turn`s give different ones.
    pub fn relay_host(&self, peer: usize, turn: usize) -> Option<usize> {
        let hosts = self.circles.relay_hosts(peer);
        Some(hosts[(peer + turn).checked_rem(hosts.len())?])
    }

    /// The hosts that this one may ever send to, in order. They are also those that may send to it.
    pub fn peers(&self) -> Vec<usize> {
        self.circles.peers.clone()
    }

    /// Holds a chunk until its round is known, after the checks that can be made without it.
    fn keep(&mut self, from: usize, head: ChunkHead, payload: Bytes) -> Result<(), BadChunk> {
        if from == self.team.me || !self.circles.meets(from, head.level.into()) {
            return Err(BadChunk::WrongSender);
        }
        if self.early.contains_key(&(head, from)) {
            return Err(BadChunk::Duplicate);
        }
        // Nobody finishes a shard without this host, so nobody is more than a window ahead, or has a result.
        // A window of a withdrawn round may be among them.
        let room = self.team.hosts.saturating_mul(self.team.tuning.window).saturating_mul(2);
        if head.kind == ChunkKind::Result || self.early.len() >= room {
            return Err(BadChunk::TooEarly);
        }
        self.early.insert((head, from), payload);
        Ok(())
    }

    fn deliver(&mut self, from: usize, head: ChunkHead, payload: Bytes) -> Result<(), BadChunk> {
        let place = (head.round, head.shard);
        let Some(layout) = self.rounds[head.round as usize].layout.clone() else { return Ok(()) };
        if head.shard as usize >= self.rounds[head.round as usize].stripes.len() {
            return Err(BadChunk::NoSuchShard);
        }
        if place < *self.started.front().unwrap_or(&self.next) {
            return Err(BadChunk::Duplicate);
        }
        let (shard, actions) = self.open(place, layout);
        shard.handle_chunk(from, head, payload, actions)
    }

    /// The state of an unfinished shard of a known round.
    fn open(&mut self, place: Place, layout: Arc<Layout>) -> (&mut Shard, &mut Actions) {
        let shard = self.shards.entry(place).or_insert_with(|| {
            let turn = self.rounds[place.0 as usize].turns[place.1 as usize];
            let stripe = &self.rounds[place.0 as usize].stripes[place.1 as usize];
            Shard::new(&self.team, self.circles.in_turn(turn), layout, stripe, place, turn)
        });
        (shard, &mut self.actions)
    }

    /// Finishes what can be finished, and starts what the window then has room for.
    fn advance(&mut self) {
        while self.finish_oldest() || self.start_next() {}
    }

    fn finish_oldest(&mut self) -> bool {
        let Some(&(round, shard)) = self.started.front() else { return false };
        let Some(parts) = self.shards.get_mut(&(round, shard)).and_then(Shard::take_result) else { return false };
        self.started.pop_front();
        self.shards.remove(&(round, shard));
        let has_non_finite = parts.iter().any(|part| part.summary.has_non_finite);
        let parts = parts.into_iter().map(|part| part.bytes).collect();
        self.actions.push_back(Action::Finished { round, shard, parts, has_non_finite });
        true
    }

    fn start_next(&mut self) -> bool {
        let place @ (round, shard) = self.next;
        let Some(Round { layout, stripes, .. }) = self.rounds.get(round as usize) else { return false };
        let Some(layout) = layout.clone() else {
            self.next = (round + 1, 0);
            return true;
        };
        if self.started.len() >= self.team.tuning.window {
            return false;
        }
        self.next = if shard + 1 < stripes.len() as u32 { (round, shard + 1) } else { (round + 1, 0) };
        self.started.push_back(place);
        self.open(place, layout);
        self.sum_or_wait(place);
        true
    }
}

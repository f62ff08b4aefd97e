//! One shard's way through the levels: partials go up to their owners, and results come back down.
//!
//! At each level a host shares its partial out among the owners, and an owner sums what it gets. At the top level that
//! sum is finished. Below it, the sum is the owner's partial for the next level, whose result it then passes on.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use super::message::{Action, BadChunk, ChunkHead, ChunkKind, Done, Task, Work};
use super::plan::{Circle, Cut, Team};
use crate::sum::{Chunk, Overflow, Summary, Totals};
use crate::{Layout, Stripe};

pub(super) type Actions = VecDeque<Action>;

pub(super) struct Shard {
    /// The head of this shard's first chunks, from which the others are made.
    head: ChunkHead,
    layout: Arc<Layout>,
    totals: Totals,
    circles: Arc<[Circle]>,
    /// One for each circle, up to the first in which this host owns nothing. An empty shard has none.
    levels: Vec<Level>,
    result: Option<Vec<Chunk>>,
}

struct Level {
    cut: Cut,
    /// The part that this host owns.
    mine: Option<usize>,
    /// Whether this host has shared its partial out. No result can exist before that.
    shared: bool,
    /// Of this host's part, by seat.
    partials: Slots,
    /// By part.
    results: Slots,
}

impl Shard {
    pub fn new(
        team: &Team,
        circles: Arc<[Circle]>,
        layout: Arc<Layout>,
        stripe: &Stripe,
        (round, shard): (u32, u32),
        turn: u64,
    ) -> Self {
        let mut levels = Vec::new();
        let tuning = team.tuning.for_stripe(stripe);
        let mut next = Some(stripe.range.clone()).filter(|range| !range.is_empty());
        for circle in circles.iter() {
            let Some(range) = next else { break };
            let cut = circle.cut(range, tuning, turn);
            let mine = cut.owned_by(circle.my_seat);
            next = mine.map(|part| cut.part(part));
            let partials = Slots::new(mine.map_or(0, |_| circle.hosts.len()));
            levels.push(Level { mine, shared: false, partials, results: Slots::new(cut.parts), cut });
        }
        Self {
            head: ChunkHead {
                attempt: team.attempt,
                round,
                shard,
                level: 0,
                kind: ChunkKind::Partial,
                summary: Summary::default(),
            },
            totals: team.totals(),
            result: levels.is_empty().then(Vec::new),
            layout,
            circles,
            levels,
        }
    }

    pub fn start(&self, actions: &mut Actions) {
        if let Some(level) = self.levels.first() {
            let ChunkHead { round, shard, .. } = self.head;
            actions.push_back(Action::SumLocal { round, shard, range: level.cut.range.clone(), totals: self.totals });
        }
    }

    pub fn take_result(&mut self) -> Option<Vec<Chunk>> {
        self.result.take()
    }

    /// Cuts this host's partial for `level`, and sends each part to its owner.
    pub fn share_out(&mut self, level: usize, partial: Chunk, actions: &mut Actions) {
        let Chunk { bytes: partial, summary } = partial;
        let (head, circle) = (ChunkHead { summary, ..self.head(level, ChunkKind::Partial) }, &self.circles[level]);
        let Level { cut, mine, shared, .. } = &mut self.levels[level];
        let plain_bytes = summary.partial_bytes(&self.layout, cut.range.clone());
        let has_copy = partial.len() == 2 * plain_bytes;
        assert!(!*shared && (has_copy || partial.len() == plain_bytes), "not the partial asked for");
        *shared = true;
        let slice = |part: usize| {
            let Range { start, end } = cut.part(part);
            let offset = |at| summary.partial_bytes(&self.layout, cut.range.start..at);
            let (start, end) = (offset(start), offset(end));
            if has_copy {
                [&partial[start..end], &partial[plain_bytes..][start..end]].concat().into()
            } else {
                partial.slice(start..end)
            }
        };
        // Each host starts at another part, so that no owner is everybody's first.
        let parts = (0..cut.parts).map(|nth| (circle.my_seat + nth) % cut.parts);
        for part in parts.filter(|&part| Some(part) != *mine) {
            actions.push_back(Action::Send { to: vec![circle.hosts[cut.owner(part)]], head, payload: slice(part) });
        }
        if let Some(bytes) = mine.map(slice) {
            self.add_partial(level, circle.my_seat, Chunk { bytes, summary }, actions);
        }
    }

    pub fn handle_chunk(
        &mut self,
        from: usize,
        head: ChunkHead,
        payload: Bytes,
        actions: &mut Actions,
    ) -> Result<(), BadChunk> {
        let index = usize::from(head.level);
        let level = self.levels.get(index).ok_or(BadChunk::WrongSender)?;
        let circle = &self.circles[index];
        let seat = circle.seat_of(from).filter(|&seat| seat != circle.my_seat);
        let seat = seat.ok_or(BadChunk::WrongSender)?;
        match head.kind {
            ChunkKind::Partial => {
                let range = level.cut.part(level.mine.ok_or(BadChunk::WrongSender)?);
                // A rescaled copy may follow. See [`crate::kernel::rescaled`].
                let plain_bytes = head.summary.partial_bytes(&self.layout, range);
                let expected = if payload.len() == 2 * plain_bytes { payload.len() } else { plain_bytes };
                level.partials.check(seat, expected, &payload)?;
                self.add_partial(index, seat, Chunk { bytes: payload, summary: head.summary }, actions);
            }
            ChunkKind::Result if !level.shared => return Err(BadChunk::TooEarly),
            ChunkKind::Result => {
                let part = level.cut.owned_by(seat).ok_or(BadChunk::WrongSender)?;
                let range = level.cut.part(part);
                level.results.check(part, (range.end - range.start) as usize, &payload)?;
                self.add_result(index, part, Chunk { bytes: payload, summary: head.summary }, actions);
            }
        }
        Ok(())
    }

    pub fn handle_done(&mut self, Done { made, output }: Done, actions: &mut Actions) {
        match (output, made.kind) {
            (Ok(output), ChunkKind::Partial) => self.share_out(made.level.into(), output, actions),
            (Ok(output), ChunkKind::Result) => self.send_round(made.level.into(), output, actions),
            (Err(Overflow { tensor }), _) => actions.push_back(Action::Overflow { round: made.round, tensor }),
        }
    }

    /// The chunks that are owed, and by whom. An owner owes no result until it has been sent our partial.
    pub fn awaited(&self) -> impl Iterator<Item = (usize, ChunkHead)> {
        self.levels.iter().zip(self.circles.iter()).enumerate().flat_map(move |(index, (level, circle))| {
            let partials = level.partials.missing().map(|seat| (seat, ChunkKind::Partial));
            let results = level.results.missing().filter(|_| level.shared);
            let owed = partials.chain(results.map(|part| (level.cut.owner(part), ChunkKind::Result)));
            owed.filter(|&(seat, _)| seat != circle.my_seat)
                .map(move |(seat, kind)| (circle.hosts[seat], self.head(index, kind)))
        })
    }

    fn add_partial(&mut self, level: usize, seat: usize, partial: Chunk, actions: &mut Actions) {
        let Level { cut, mine, partials, .. } = &mut self.levels[level];
        let (Some(inputs), Some(part)) = (partials.fill(seat, partial), *mine) else { return };
        let range = cut.part(part);
        let is_last = self.circles[level].is_last;
        let makes =
            if is_last { self.head(level, ChunkKind::Result) } else { self.head(level + 1, ChunkKind::Partial) };
        let work = Work::Merge { layout: self.layout.clone(), range, totals: self.totals, is_last };
        actions.push_back(Action::Compute(Task { makes, inputs, work }));
    }

    /// Sends the result for this host's part to the rest of the circle.
    fn send_round(&mut self, level: usize, result: Chunk, actions: &mut Actions) {
        let Some(part) = self.levels[level].mine else { return };
        let to: Vec<_> = self.circles[level].others().collect();
        if !to.is_empty() {
            let head = ChunkHead { summary: result.summary, ..self.head(level, ChunkKind::Result) };
            actions.push_back(Action::Send { to, head, payload: result.bytes.clone() });
        }
        self.add_result(level, part, result, actions);
    }

    fn add_result(&mut self, level: usize, part: usize, result: Chunk, actions: &mut Actions) {
        let Some(mut inputs) = self.levels[level].results.fill(part, result) else { return };
        match level.checked_sub(1) {
            None => self.result = Some(inputs),
            Some(below) if inputs.len() == 1 => self.send_round(below, inputs.remove(0), actions),
            // One small copy saves a message for each part and each host of the group.
            Some(below) => {
                let makes = self.head(below, ChunkKind::Result);
                actions.push_back(Action::Compute(Task { makes, inputs, work: Work::Concatenate }));
            }
        }
    }

    fn head(&self, level: usize, kind: ChunkKind) -> ChunkHead {
        ChunkHead { level: level as u8, kind, ..self.head }
    }
}

/// Chunks that arrive in any order and are used in a fixed one.
struct Slots {
    chunks: Vec<Option<Chunk>>,
    missing: usize,
}

impl Slots {
    fn new(count: usize) -> Self {
        Self { chunks: vec![None; count], missing: count }
    }

    fn check(&self, slot: usize, expected: usize, chunk: &Bytes) -> Result<(), BadChunk> {
        match self.chunks[slot] {
            Some(_) => Err(BadChunk::Duplicate),
            None if chunk.len() != expected => Err(BadChunk::WrongLength { expected, got: chunk.len() }),
            None => Ok(()),
        }
    }

    /// Hands all the chunks over when the last comes. The slots stay filled, so that a duplicate is still noticed.
    fn fill(&mut self, slot: usize, chunk: Chunk) -> Option<Vec<Chunk>> {
        self.chunks[slot] = Some(chunk);
        self.missing -= 1;
        (self.missing == 0).then(|| self.chunks.iter_mut().flatten().map(std::mem::take).collect())
    }

    fn missing(&self) -> impl Iterator<Item = usize> {
        (0..self.chunks.len()).filter(|&slot| self.chunks[slot].is_none())
    }
}

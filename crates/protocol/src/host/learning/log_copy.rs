//! A copy of the log on this host's disk, made during a [trial read](super::trial_read) of a log that doesn't fit in memory.
//!
//! The worker is about to drop what may be the job's only whole state, and the log's other copies may be lost before it has
//! been replayed. Fetches look on this disk first. The copy is deleted with the rest of that log, after the next snapshot.

use std::collections::{BTreeMap, BTreeSet};

use crate::host::{Context, Source, Write, WriteId};
use crate::piece::{Location, PieceKey};
use crate::saved::AgreedStep;
use crate::{AttemptId, Step};

/// No further step is taken on while this many bytes are being written, since they stay in memory until then.
const MOST_UNWRITTEN_BYTES: u64 = 128 << 20;
/// What a step counts as at least, since each has buffers of its own.
pub const LEAST_STEP_BYTES: u64 = 512 << 10;
/// The copy leaves room for a whole snapshot and for this many steps.
const RESERVED_STEPS: u64 = 2;

#[derive(Clone, Debug)]
pub struct LogCopy {
    /// The attempt whose result is to be rebuilt. The writes are named after it.
    attempt: AttemptId,
    /// The steps after this one are kept in memory.
    last: Step,
    /// The bytes of each write that has not ended, by its number.
    unwritten: BTreeMap<u32, u64>,
    writes: u32,
    has_write_failed: bool,
}

impl LogCopy {
    /// Begins a copy of the committed steps after `state`, unless the disk lacks the room.
    pub fn begin(cx: &Context, attempt: AttemptId, state: Step) -> Option<Self> {
        let pieces = cx.committed.log.iter().flat_map(|segment| segment.locations());
        let lacking = pieces.filter(|piece| piece.key.step > state && !is_here(cx, piece));
        let snapshot = cx.committed.snapshot.as_ref().map_or(0, |snapshot| snapshot.bytes);
        let reserve = cx.job.step_bytes().unwrap_or(0).saturating_mul(RESERVED_STEPS).saturating_add(snapshot);
        let needed = lacking.map(|piece| piece.len).fold(reserve, u64::saturating_add);
        let copy =
            Self { attempt, last: cx.committed.step, unwritten: BTreeMap::new(), writes: 0, has_write_failed: false };
        cx.disk.room.is_none_or(|room| room >= needed).then_some(copy)
    }

    /// Whether the disk can't be relied on for this copy, even if it works again by now.
    pub fn has_failed(&self, cx: &Context) -> bool {
        self.has_write_failed || cx.disk.is_failing(cx.now)
    }

    /// Whether writes are under way. Those of a disk that fails or hangs are not waited for.
    pub fn is_writing(&self, cx: &Context) -> bool {
        !self.unwritten.is_empty() && !self.has_failed(cx)
    }

    pub fn is_busy(&self, cx: &Context) -> bool {
        self.is_writing(cx) && self.unwritten.values().sum::<u64>() >= MOST_UNWRITTEN_BYTES.min(cx.extra_memory())
    }

    /// Writes the shards of a step that has just been read, as far as the disk lacks them.
    pub fn add(&mut self, cx: &mut Context, step: &AgreedStep) {
        if step.step > self.last {
            return;
        }
        let pieces = cx.committed.segment_of(step.step).into_iter().flat_map(|segment| segment.locations());
        let here: BTreeSet<PieceKey> = pieces.filter(|piece| is_here(cx, piece)).map(|piece| piece.key).collect();
        let shards = Vec::from_iter(step.shards().filter(|shard| !here.contains(&shard.key)));
        if shards.is_empty() {
            return;
        }
        let bytes = shards.iter().map(|shard| shard.len).fold(0, u64::saturating_add);
        let pieces = shards.iter().map(|it| (it.key, Source::Shard { round: it.buffer, shard: it.number })).collect();
        self.writes += 1;
        self.unwritten.insert(self.writes, bytes.clamp(LEAST_STEP_BYTES, MOST_UNWRITTEN_BYTES));
        let id = WriteId::Part { segment: self.attempt.hash, part: self.writes };
        cx.write(Write { id, pieces, to_disk: true, to_store: None }, bytes);
    }

    pub fn handle_written(&mut self, segment: u64, part: u32, is_synced: bool) {
        if segment == self.attempt.hash && self.unwritten.remove(&part).is_some() {
            self.has_write_failed |= !is_synced;
        }
    }
}

/// With a store the disk is only a cache, which may have skipped any piece.
fn is_here(cx: &Context, piece: &Location) -> bool {
    cx.committed.store.is_none() && piece.replicas.contains(&cx.id())
}

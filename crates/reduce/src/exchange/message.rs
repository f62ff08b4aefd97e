//! What an exchange says to other hosts, and what it asks of the shell around it.

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use instep_protocol::AttemptId;
use serde::{Deserialize, Serialize};

use crate::Layout;
use crate::sum::{Chunk, Overflow, Summary, Totals, merge};

/// What a chunk is. Which bytes it covers follows from who sends it to whom.
///
/// Two heads are equal if they name the same chunk. A host that asks for a missing chunk can't know its `summary`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ChunkHead {
    pub attempt: AttemptId,
    pub round: u32,
    pub shard: u32,
    /// Of the [grid](instep_protocol::grid), from 0.
    pub level: u8,
    pub kind: ChunkKind,
    pub summary: Summary,
}

impl Ord for ChunkHead {
    fn cmp(&self, other: &Self) -> Ordering {
        let name = |head: &Self| (head.attempt, head.round, head.shard, head.level, head.kind);
        name(self).cmp(&name(other))
    }
}

impl PartialOrd for ChunkHead {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for ChunkHead {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for ChunkHead {}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ChunkKind {
    /// The sender's partial of the part that the receiver owns.
    Partial,
    /// The result for the part that the sender owns.
    Result,
}

/// Why a chunk was refused. It has changed nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadChunk {
    #[error("a chunk belongs to another attempt")]
    OtherAttempt,
    #[error("a chunk came twice")]
    Duplicate,
    #[error("a chunk is of a shard that its round doesn't have")]
    NoSuchShard,
    #[error("a chunk came from a host that has no such chunk to send here")]
    WrongSender,
    #[error("a chunk has {got} bytes instead of {expected}")]
    WrongLength { expected: usize, got: usize },
    #[error("a chunk came sooner than its sender could have made it")]
    TooEarly,
}

/// Something for the shell to do. Actions may be carried out in any order, and at the same time.
#[derive(Debug)]
pub enum Action {
    /// Call [`sum_local`](crate::sum_local) with `range` and `totals`, and give the partial to `handle_local`.
    SumLocal { round: u32, shard: u32, range: Range<u64>, totals: Totals },
    /// Run the task, and give what it returns to `handle_done`.
    Compute(Task),
    /// Have each of these hosts call `handle_chunk`.
    Send { to: Vec<usize>, head: ChunkHead, payload: Bytes },
    /// A shard's result is `parts` end to end. Shards finish in order. If the result `has_non_finite` elements,
    /// [`find_non_finite`](crate::find_non_finite) says which of this host's members they came from.
    Finished { round: u32, shard: u32, parts: Vec<Bytes>, has_non_finite: bool },
    /// The sum of this tensor of the round is too large for its integer type. Only the element's owner finds that out.
    /// It sends no result, so the shard finishes on no host, and the attempt must be aborted.
    Overflow { round: u32, tensor: usize },
}

/// Work on bytes, which may be too slow for the thread that runs the exchange.
#[derive(Debug)]
pub struct Task {
    /// The chunk that the output is: a partial to share out at that level, or a result to send round at it.
    pub(super) makes: ChunkHead,
    pub(super) inputs: Vec<Chunk>,
    pub(super) work: Work,
}

#[derive(Debug)]
pub(super) enum Work {
    Merge { layout: Arc<Layout>, range: Range<u64>, totals: Totals, is_last: bool },
    Concatenate,
}

impl Task {
    /// How much it reads, by which the shell can judge whether it is worth another thread.
    pub fn bytes(&self) -> u64 {
        self.inputs.iter().map(|input| input.bytes.len() as u64).sum()
    }

    pub fn round(&self) -> u32 {
        self.makes.round
    }

    pub fn run(self) -> Done {
        let output = match self.work {
            Work::Merge { layout, range, totals, is_last } => merge(&layout, range, &self.inputs, totals, is_last),
            Work::Concatenate => Ok(Chunk::concatenate(&self.inputs)),
        };
        Done { made: self.makes, output }
    }
}

/// The outcome of a [`Task`].
#[derive(Debug)]
pub struct Done {
    pub(super) made: ChunkHead,
    pub(super) output: Result<Chunk, Overflow>,
}

impl Done {
    pub fn attempt(&self) -> AttemptId {
        self.made.attempt
    }
}

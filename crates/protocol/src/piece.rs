//! Names for what is saved on host disks and in the store. A piece is written once and never changed.

use serde::{Deserialize, Serialize};

use crate::{AttemptId, Step};

/// A round's results are exchanged and logged in shards of this size; only its last may be smaller.
pub const SHARD_BYTES: u64 = 4 << 20;

/// Names the bytes in a host's memory that pieces are cut from, or fetched into.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Buffer {
    Round { step: Step, attempt: AttemptId, round: u32 },
    Snapshot(u64),
}

/// What a piece holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum PieceKind {
    /// Part of a step's results.
    Shard,
    /// The commit that an attempt is about to ask for, saved by each host before it votes.
    Seal,
    /// Part of a snapshot.
    Slice,
    /// The list of a finished snapshot's slices.
    Manifest,
}

/// The name of a piece. Keys sort by step first, which is the order in which they are let go.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PieceKey {
    pub step: Step,
    pub kind: PieceKind,
    /// The attempt's hash or the snapshot's id: failed tries leave pieces too, under other origins.
    pub origin: u64,
    pub index: u32,
}

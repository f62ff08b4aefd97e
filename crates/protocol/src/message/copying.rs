//! Orders to copy saved pieces from other hosts.

use serde::{Deserialize, Serialize};

use crate::membership::HostInfo;
use crate::piece::{Location, ObjectName, PieceKey, PieceKind};

/// Tells a host to fetch one part of a segment or snapshot from other hosts, and to write it to its disk or the store.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CopyOrder {
    pub id: CopyId,
    pub pieces: Vec<CopiedPiece>,
    /// Hosts that have all of the pieces, in memory or on their disks.
    pub sources: Vec<HostInfo>,
    /// With this, the pieces are written to that object of the store, and not to the disk.
    pub to_store: Option<ObjectName>,
}

impl CopyOrder {
    pub fn bytes(&self) -> u64 {
        self.pieces.iter().map(|piece| piece.len).fold(0, u64::saturating_add)
    }
}

/// Names a part that is being copied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CopyId {
    /// Shards are of a segment, and slices of a snapshot.
    pub kind: PieceKind,
    /// The id of that segment or snapshot.
    pub of: u64,
    pub part: u32,
    /// Kept steps are copied beside the newest snapshot, and don't take its place in a host's queue.
    pub is_of_kept_step: bool,
}

impl CopyId {
    pub fn new(kind: PieceKind, of: u64, part: u32) -> Self {
        Self { kind, of, part, is_of_kept_step: false }
    }

    /// Whether a host queues the two together.
    pub fn shares_queue_with(self, other: Self) -> bool {
        (self.kind, self.is_of_kept_step) == (other.kind, other.is_of_kept_step)
    }
}

/// One piece of a [`CopyOrder`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CopiedPiece {
    pub key: PieceKey,
    pub len: u64,
    /// See [`crate::piece::Location::hash`].
    pub hash: Option<u64>,
    /// Its place in a store. With one, it may also be read from the store, and from the host's own disk.
    pub stored: Option<StoredAt>,
}

impl CopiedPiece {
    pub fn saved_at(&Location { key, len, hash, object, offset, .. }: &Location) -> Self {
        Self { key, len, hash, stored: Some(StoredAt { object, offset }) }
    }
}

/// Where a piece's header starts in the store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StoredAt {
    pub object: ObjectName,
    pub offset: u64,
}

/// Why a host has no copy of a part.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum CopyError {
    /// No source gave it this piece.
    Fetch(String),
    /// Its disk failed.
    Write(String),
}

impl std::fmt::Display for CopyError {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self {
            Self::Fetch(piece) => write!(formatter, "it can't fetch {piece}"),
            Self::Write(error) => formatter.write_str(error),
        }
    }
}

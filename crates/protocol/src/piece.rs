//! Names for what is saved: pieces on host disks, and objects in the store. Neither is ever changed once written.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{AttemptId, DiskId, Generation, HostId, JobId, Step, Term};

/// A round's results are exchanged and logged in shards of at most this size.
pub const SHARD_BYTES: u64 = 4 << 20;
/// The size of the header in front of each piece in a store's object.
pub const PIECE_HEADER_BYTES: u64 = 56;

/// The hosts whose disks hold copies of one piece.
pub type Replicas = SmallVec<[HostId; 3]>;

/// Whether one of these hosts wrote its copy to this disk.
pub fn is_on_disk(writers: &[HostId], disk: DiskId) -> bool {
    writers.iter().any(|host| host.disk == disk)
}

/// The same, and that copy is not known to be lost.
pub fn is_still_on_disk(writers: &[HostId], disk: DiskId) -> bool {
    writers.iter().any(|host| host.disk == disk && !host.is_lost())
}

/// Whether the copies that these hosts wrote would survive the loss of one disk.
pub fn is_on_several_disks(writers: &[HostId]) -> bool {
    writers.iter().any(|host| host.disk != writers[0].disk)
}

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
    /// Part of a snapshot.
    Slice,
    /// A few bytes that a host writes to show that it shares the leader's store.
    Probe,
}

/// The name of a piece. Keys sort by step first, which is the order in which they are deleted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PieceKey {
    pub step: Step,
    pub kind: PieceKind,
    /// The attempt's hash or the snapshot's id: failed tries leave pieces too, under other origins.
    pub origin: u64,
    pub index: u32,
}

impl PieceKey {
    /// Whether it is a slice of a snapshot with one of these ids.
    pub fn is_slice_of(self, snapshots: &[u64]) -> bool {
        self.kind == PieceKind::Slice && snapshots.contains(&self.origin)
    }
}

/// The leader that had an object written. No leader deletes the objects of another job or of a later term.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Owner {
    pub job: JobId,
    pub generation: Generation,
    pub term: Term,
}

/// The name of a data object in the store. An object is a sequence of pieces, each behind its own header.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ObjectName {
    pub owner: Owner,
    /// The newest step that it holds anything of.
    pub step: Step,
    /// The id of its segment, snapshot or probe.
    pub id: u64,
    /// The number of its part or slice.
    pub index: u32,
}

/// How its name in a store ends.
impl fmt::Display for ObjectName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { owner: Owner { job, generation, term }, step, id, index } = self;
        write!(f, "{job}-g{generation}-t{term}-s{step}-{id:016x}-{index}")
    }
}

impl ObjectName {
    /// The key of the only piece in a probe object.
    pub fn probe_key(&self) -> PieceKey {
        PieceKey { step: self.step, kind: PieceKind::Probe, origin: self.id, index: self.index }
    }
}

/// An export's request to keep the snapshot that it is reading. It counts only while `bytes_read` keeps growing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ExportHold {
    pub job: JobId,
    /// Drawn at random for each reading of a snapshot.
    pub export: u64,
    /// The snapshot's id.
    pub snapshot: u64,
    /// The snapshot's step.
    pub step: Step,
    pub bytes_read: u64,
}

/// Where one piece can be read.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Location {
    pub key: PieceKey,
    pub len: u64,
    /// A slice has a hash of its own. Shards are checked together, against their step's digest.
    pub hash: Option<u64>,
    pub replicas: Replicas,
    /// The object that holds it, if the job has a store.
    pub object: ObjectName,
    /// Where in that object its header starts.
    pub offset: u64,
}

impl Location {
    /// A shard of a step that is not saved yet, and that these hosts have in memory.
    pub fn in_memory(key: PieceKey, len: u64, replicas: Replicas) -> Self {
        Self { key, len, hash: None, replicas, object: ObjectName::default(), offset: 0 }
    }

    /// Whether a listing of the store has its object, and that is long enough.
    pub fn is_listed(&self, sizes: &BTreeMap<ObjectName, u64>) -> bool {
        let end = self.offset.saturating_add(PIECE_HEADER_BYTES).saturating_add(self.len);
        sizes.get(&self.object).is_some_and(|size| *size >= end)
    }

    pub fn is_saved(&self) -> bool {
        self.object != ObjectName::default()
    }
}

//! Descriptions of what is saved: a step's log, and a snapshot.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::cursor::{Cursor, Pace};
use crate::piece::{Buffer, PieceKey, PieceKind, SHARD_BYTES};
use crate::{AttemptId, Epoch, HostId, JobId, Step};

const PAGE: u64 = 4096;

/// The hosts that hold copies of one piece.
pub type Keepers = SmallVec<[HostId; 3]>;

/// Hashes part `index` of something. The wrapping sum over all parts is the digest of the whole, in any order.
pub fn part_hash(index: u64, bytes: &[u8]) -> u64 {
    // This library finds out at run time whether there is AVX2.
    twox_hash::XxHash3_64::oneshot_with_seed(index, bytes)
}

/// One round's results: the tensors end to end, then a table of their encoded signatures.
///
/// They look the same in shared memory and in the log, so a replayed step needs no catalogue.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RoundPlan {
    pub payload: u64,
    pub table: u64,
    /// For each shard.
    pub keepers: Vec<Keepers>,
}

impl RoundPlan {
    pub fn extent(&self) -> Extent {
        Extent { payload: self.payload, table: self.table, shards: self.keepers.len() as u32 }
    }

    pub fn bytes(&self) -> u64 {
        self.payload.saturating_add(self.table)
    }
}

/// The size of a round's results, and how they are cut into shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub payload: u64,
    pub table: u64,
    pub shards: u32,
}

impl Extent {
    /// How many shards a round is cut in. They are summed on different threads and saved by different hosts, so more
    /// are quicker, until each is too small to be worth its syncs.
    /// Those of an `urgent` round are smaller still.
    pub fn shards_for(payload: u64, urgent: bool) -> u32 {
        let least = if urgent { 128 << 10 } else { 512 << 10 };
        let size = (payload / 8).clamp(least, SHARD_BYTES).next_multiple_of(PAGE);
        payload.div_ceil(size).max(1) as u32
    }

    /// The payload of every shard but the last.
    pub fn shard_bytes(&self) -> u64 {
        self.payload.div_ceil(self.shards.max(1).into()).max(1).div_ceil(PAGE).saturating_mul(PAGE)
    }

    /// Whether that makes as many shards as it says, none of them too large.
    pub fn is_sound(&self) -> bool {
        self.payload <= u64::from(self.shards) * SHARD_BYTES
            && self.payload.div_ceil(self.shard_bytes()).max(1) == u64::from(self.shards)
    }

    /// The bytes of a shard. The last one takes the table along.
    pub fn shard(&self, shard: u32) -> Range<u64> {
        let start = u64::from(shard).saturating_mul(self.shard_bytes());
        let last = shard + 1 == self.shards;
        start..if last { self.payload.saturating_add(self.table) } else { start.saturating_add(self.shard_bytes()) }
    }
}

/// Where one shard of a step is.
#[derive(Clone, Debug)]
pub struct Shard<'a> {
    pub key: PieceKey,
    pub round: usize,
    /// Its number in the round.
    pub part: usize,
    pub range: Range<u64>,
    pub keepers: &'a Keepers,
}

/// A step. Saved by every host before it votes, this is the seal; appended to the ledger, it is the commit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Commit {
    pub job: JobId,
    pub step: Step,
    pub epoch: Epoch,
    pub attempt: AttemptId,
    /// The attempt that was committed for the step before. So a seal proves its parent's commit without a ledger.
    pub parent: AttemptId,
    /// The members' disks, in the first step of an epoch only. They tell a lost ledger whom to wait for.
    pub disks: Vec<u32>,
    pub cursor: Cursor,
    pub rounds: Vec<RoundPlan>,
    /// The members' hash of the whole state before this step, against which a replay is checked.
    pub state_hash: u64,
    /// Of all shards. A seal is written before they are finished, and has none.
    pub digest: Option<u64>,
    /// Whether the store had every shard too, before the commit.
    pub stored: bool,
}

impl Commit {
    pub fn seal_key(&self) -> PieceKey {
        PieceKey { step: self.step, kind: PieceKind::Seal, origin: self.attempt.hash, index: 0 }
    }

    pub fn shard_key(step: Step, attempt: AttemptId, index: u32) -> PieceKey {
        PieceKey { step, kind: PieceKind::Shard, origin: attempt.hash, index }
    }

    pub fn shards(&self) -> impl Iterator<Item = Shard<'_>> {
        let all = self.rounds.iter().enumerate().flat_map(|(round, plan)| {
            plan.keepers
                .iter()
                .enumerate()
                .map(move |(part, keepers)| (round, part, plan.extent().shard(part as u32), keepers))
        });
        all.zip(0..).map(|((round, part, range, keepers), index)| Shard {
            key: Self::shard_key(self.step, self.attempt, index),
            round,
            part,
            range,
            keepers,
        })
    }

    /// The buffers of its results. A round that was withdrawn has none.
    pub fn buffers(&self) -> impl Iterator<Item = (Buffer, Extent)> {
        let rounds = self.rounds.iter().zip(0..).filter(|(plan, _)| !plan.keepers.is_empty());
        rounds.map(|(plan, round)| (Buffer::Round { step: self.step, attempt: self.attempt, round }, plan.extent()))
    }

    pub fn bytes(&self) -> u64 {
        self.rounds.iter().map(RoundPlan::bytes).fold(0, u64::saturating_add)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Slice {
    pub hash: u64,
    pub keepers: Keepers,
}

/// A snapshot: the state after `step`, and enough of the ledger to go on from there without it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Manifest {
    pub job: JobId,
    pub id: u64,
    /// The ledger's length when it was ordered, which tells the newer of two snapshots.
    pub index: u64,
    pub step: Step,
    pub epoch: Epoch,
    /// The disks of that epoch's members.
    pub disks: Vec<u32>,
    /// The attempt that was committed for `step`.
    pub attempt: AttemptId,
    pub cursor: Cursor,
    pub pace: Pace,
    /// The hash of the names, types and shapes that the job's first worker started with.
    pub model: u64,
    pub bytes: u64,
    pub slices: Vec<Slice>,
    /// Whether the store has every slice too.
    pub stored: bool,
    /// Later commits don't wait for the store, so its last step may not be the job's.
    pub trailed: bool,
}

impl Manifest {
    pub fn key(&self) -> PieceKey {
        PieceKey { step: self.step, kind: PieceKind::Manifest, origin: self.id, index: 0 }
    }

    pub fn slice_key(step: Step, id: u64, index: u32) -> PieceKey {
        PieceKey { step, kind: PieceKind::Slice, origin: id, index }
    }

    /// Each slice with its key and its bytes in the state.
    pub fn pieces(&self) -> impl Iterator<Item = (PieceKey, Range<u64>, &Slice)> {
        let count = self.slices.len() as u32;
        self.slices.iter().zip(0..).map(move |(slice, index)| {
            (Self::slice_key(self.step, self.id, index), part_range(self.bytes, index, count), slice)
        })
    }
}

/// Part `index` of `0..total` cut into `count` nearly equal parts.
pub fn part_range(total: u64, index: u32, count: u32) -> Range<u64> {
    let edge = |index: u128| (u128::from(total) * index / u128::from(count.max(1))).min(total.into()) as u64;
    edge(index.into())..edge(u128::from(index) + 1)
}

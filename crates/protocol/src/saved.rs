//! Descriptions of what is saved: steps, the segments of the log that hold them, and snapshots.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};

use crate::audit::BLOCK_BYTES;
use crate::commit::ResultHash;
use crate::cursor::{Cursor, Pace};
use crate::epoch_ends::EpochEnds;
use crate::format::Format;
use crate::job_state::JobState;
use crate::local::Finish;
use crate::non_finite::{NonFiniteHistory, UndoRule};
use crate::piece::{
    Buffer, Location, ObjectName, Owner, PIECE_HEADER_BYTES, PieceKey, PieceKind, Replicas, SHARD_BYTES,
};
use crate::{AttemptId, Epoch, Generation, Step};

const PAGE: u64 = 4096;
/// Segments and snapshots are placed in at most this many parts, which keeps commit records small at any model size.
pub const MOST_PARTS: u32 = 128;
/// The limits of one step. Both are far beyond what a worker's arena can hold.
const MOST_STEP_BYTES: u64 = 1 << 40;
const MOST_STEP_SHARDS: u64 = 1 << 20;
const SLICE_BYTES: RangeInclusive<u64> = (512 << 10)..=(16 << 20);
/// Bounds a manifest, whatever size a worker gives for its state. Beyond 64 GiB, slices grow instead.
const MOST_SLICES: u64 = 4096;
/// The lower bits of a snapshot's id are random, and the others are those of its generation.
const RANDOM_ID_BITS: u32 = 52;
/// The top bit of an id says that it is a segment's, and that the bits down to the random ones hold its lead.
/// A snapshot's id would have it only after 2,048 generations.
const HAS_LEAD: u64 = 1 << 63;

/// Hashes part `index` of something. The wrapping sum over all parts is the digest of the whole, in any order.
pub fn part_hash(index: u64, bytes: &[u8]) -> u64 {
    instep_hash::xxh3(index, bytes)
}

/// The size of one round's results, and how they are cut into shards. A round that was withdrawn has no shards.
///
/// The results are the tensors end to end, then a table of their encoded signatures. They look the same in shared
/// memory and in the log, so a replayed step needs no catalogue.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Extent {
    pub payload: u64,
    pub table: u64,
    pub shards: u32,
}

impl Extent {
    /// Cuts a round into shards. They are summed on different threads, so more are quicker, until each is too small to
    /// be worth its messages.
    pub fn new(payload: u64, table: u64) -> Self {
        let size = (payload / 8).clamp(512 << 10, SHARD_BYTES).next_multiple_of(PAGE);
        Self { payload, table, shards: payload.div_ceil(size).max(1) as u32 }
    }

    pub fn bytes(&self) -> u64 {
        self.payload.saturating_add(self.table)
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

/// One shard of a step.
#[derive(Clone, Copy, Debug)]
pub struct Shard {
    pub key: PieceKey,
    /// The round that it is cut from.
    pub buffer: Buffer,
    /// Its number in that round.
    pub number: u32,
    pub len: u64,
}

/// A step whose results every member host has.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AgreedStep {
    pub step: Step,
    pub epoch: Epoch,
    pub attempt: AttemptId,
    pub cursor: Cursor,
    #[serde(deserialize_with = "decode_rounds")]
    pub rounds: Vec<Extent>,
    /// The members' hash of the whole state before this step, against which a replay is checked.
    pub state_hash: u64,
    /// The sum of the hashes of all its shards.
    pub digest: u64,
    pub finishes: Finishes,
    /// That of the release which agreed it. The layout of the state after it, and so its hash, may depend on that.
    #[serde(default)]
    pub format: Format,
    /// Up to and including this step. A step that a host has merely voted for lacks its own bit, which only the leader knows.
    #[serde(default)]
    pub non_finite: NonFiniteHistory,
    #[serde(default)]
    pub undo: UndoRule,
    /// Its results are never written, so only a snapshot can commit it. See `job_state/unlogged.rs`.
    #[serde(default)]
    pub is_unlogged: bool,
}

/// How the members of an attempt have ended it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Finishes {
    /// Some apply the step as soon as it is agreed. So learners may too.
    pub advance: bool,
    /// Some wait for it to be committed.
    pub commit: bool,
    /// It is the last step of some member's loop, so the next may be applied with other settings.
    pub ends_loop: bool,
}

impl Finishes {
    pub fn add(&mut self, finish: Finish) {
        self.advance |= finish == Finish::Advance;
        self.commit |= finish == Finish::Commit;
    }

    pub fn merge(&mut self, other: Self) {
        self.advance |= other.advance;
        self.commit |= other.commit;
        self.ends_loop |= other.ends_loop;
    }
}

/// Readers make a list of a step's shards, so a few bytes must not be able to describe billions.
fn decode_rounds<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Extent>, D::Error> {
    let rounds = Vec::<Extent>::deserialize(deserializer)?;
    let bytes = rounds.iter().map(Extent::bytes).fold(0, u64::saturating_add);
    let shards: u64 = rounds.iter().map(|extent| u64::from(extent.shards)).sum();
    let are_sound = rounds.iter().all(|extent| extent.shards == 0 || extent.is_sound());
    if !are_sound || bytes > MOST_STEP_BYTES || shards > MOST_STEP_SHARDS {
        return Err(D::Error::custom("no step can have these rounds"));
    }
    Ok(rounds)
}

impl AgreedStep {
    /// The buffers of its results.
    pub fn buffers(&self) -> impl Iterator<Item = (Buffer, Extent)> {
        let rounds = self.rounds.iter().zip(0..).filter(|(extent, _)| extent.shards > 0);
        rounds.map(|(extent, round)| (Buffer::Round { step: self.step, attempt: self.attempt, round }, *extent))
    }

    pub fn shards(&self) -> impl Iterator<Item = Shard> {
        let all = self.buffers().flat_map(|(buffer, extent)| (0..extent.shards).map(move |n| (buffer, extent, n)));
        all.zip(0..).map(|((buffer, extent, number), index)| {
            let key = PieceKey { step: self.step, kind: PieceKind::Shard, origin: self.attempt.hash, index };
            let range = extent.shard(number);
            Shard { key, buffer, number, len: range.end.saturating_sub(range.start) }
        })
    }

    pub fn bytes(&self) -> u64 {
        self.rounds.iter().map(Extent::bytes).fold(0, u64::saturating_add)
    }
}

/// Consecutive steps of the log that were saved together.
///
/// Their shards are laid end to end and cut into parts of about the same size. Each part is one object in the store,
/// and has its own replica hosts. So the place of every shard can be derived, and none is listed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Segment {
    pub owner: Owner,
    pub id: u64,
    pub steps: Vec<Arc<AgreedStep>>,
    /// The last of those steps that counts. It is an earlier one only after an operator has given steps up.
    pub last: Step,
    /// Part `i` is on the hosts of entry `i % replicas.len()`.
    pub replicas: Vec<Replicas>,
    /// How many parts it has beyond one for each of those entries. Only a segment in a store has any.
    #[serde(default)]
    pub extra_parts: u16,
}

/// A shard's place in its segment.
#[derive(Clone, Copy, Debug)]
pub struct PlacedShard {
    pub shard: Shard,
    pub part: u32,
    /// Where its header starts in the part's object.
    pub offset: u64,
}

impl Segment {
    pub fn step(&self, step: Step) -> Option<&Arc<AgreedStep>> {
        self.steps.get(usize::try_from(step.0.checked_sub(self.steps.first()?.step.0)?).ok()?)
    }

    /// A new id for a segment that ends at `last`. It holds the lead of that step over the `committed` one, which the
    /// window keeps small. So the names in a store show which steps were committed, even if their records are lost.
    pub fn new_id(last: Step, committed: Step, random: u64) -> u64 {
        let lead = last.0.saturating_sub(committed.0);
        let upper = if lead < HAS_LEAD >> RANDOM_ID_BITS { HAS_LEAD | (lead << RANDOM_ID_BITS) } else { 0 };
        upper | (random & ((1 << RANDOM_ID_BITS) - 1))
    }

    /// A step that had been committed when this object was written, if its name says so.
    pub fn committed_before(object: &ObjectName) -> Option<Step> {
        let lead = object.id.checked_sub(HAS_LEAD)? >> RANDOM_ID_BITS;
        object.step.0.checked_sub(lead).map(Step)
    }

    /// A new id for a probe, which must not be taken for a segment's.
    pub fn new_probe_id(random: u64) -> u64 {
        random & !HAS_LEAD
    }

    pub fn bytes(&self) -> u64 {
        self.steps.iter().map(|step| step.bytes()).fold(0, u64::saturating_add)
    }

    pub fn part_count(&self) -> u32 {
        (self.replicas.len() as u32).saturating_add(self.extra_parts.into())
    }

    /// The hosts whose disks have a part.
    pub fn replicas_of(&self, part: u32) -> Replicas {
        self.replicas.get(part as usize % self.replicas.len().max(1)).cloned().unwrap_or_default()
    }

    /// Every shard, in order. A part that lies wholly inside one shard gets none.
    pub fn layout(&self) -> impl Iterator<Item = PlacedShard> {
        let part_bytes = self.bytes().div_ceil(self.part_count().max(1).into()).max(1);
        let last_part = u64::from(self.part_count().saturating_sub(1));
        let (mut before, mut current, mut next_offset) = (0u64, 0, 0u64);
        self.steps.iter().flat_map(|step| step.shards()).map(move |shard| {
            let part = (before / part_bytes).min(last_part) as u32;
            let offset = if part == current { next_offset } else { 0 };
            before = before.saturating_add(shard.len);
            current = part;
            next_offset = offset.saturating_add(PIECE_HEADER_BYTES).saturating_add(shard.len);
            PlacedShard { shard, part, offset }
        })
    }

    pub fn object(&self, part: u32) -> ObjectName {
        let step = self.steps.last().map_or(self.last, |step| step.step);
        ObjectName { owner: self.owner, step, id: self.id, index: part }
    }

    /// Where the shards of its steps are, in order.
    pub fn locations(&self) -> impl Iterator<Item = Location> {
        self.layout().filter(|placed| placed.shard.key.step <= self.last).map(|placed| Location {
            key: placed.shard.key,
            len: placed.shard.len,
            hash: None,
            replicas: self.replicas_of(placed.part),
            object: self.object(placed.part),
            offset: placed.offset,
        })
    }
}

/// A snapshot: the state after `step`, cut into slices, and the cursor to go on with.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Manifest {
    pub owner: Owner,
    pub id: u64,
    pub step: Step,
    /// The attempt that was agreed for `step`.
    pub attempt: AttemptId,
    pub cursor: Cursor,
    pub pace: Pace,
    /// The hash of the names, types and shapes that the job's first worker started with.
    pub model: u64,
    pub bytes: u64,
    /// The hash of the whole state, which the slices were proved to add up to.
    pub state_hash: u64,
    /// The checksum of each slice.
    pub hashes: Vec<u64>,
    /// Slice `i` is on the hosts of entry `i % replicas.len()`.
    pub replicas: Vec<Replicas>,
    /// A slice's object has the slice's own number, unless its first put failed. Then the number is listed here.
    pub rewritten: BTreeMap<u32, u32>,
    /// The newest of [`JobState::farewell_hashes`], so that they outlast the ledger.
    pub farewell_hashes: Vec<ResultHash>,
    /// Up to and including `step`.
    #[serde(default)]
    pub non_finite: NonFiniteHistory,
    #[serde(default)]
    pub epoch_ends: EpochEnds,
}

/// A manifest is part of every commit record, so it has fewer hashes than the ledger: about 6 KB.
const HASHES_IN_MANIFEST: usize = 256;

impl Manifest {
    /// What is known of a snapshot of `step` before its slices are copied.
    pub fn begin(job: &JobState, id: u64, step: Step) -> Self {
        let (attempt, cursor, non_finite) = match (job.step(step), &job.commit.snapshot) {
            (Some(earlier), _) if step < job.agreed => (earlier.attempt, earlier.cursor.clone(), earlier.non_finite),
            // The log no longer has the step of the present snapshot.
            (None, Some(present)) if step < job.agreed && present.step == step => {
                (present.attempt, present.cursor.clone(), present.non_finite)
            }
            _ if step < job.agreed => (job.last_agreed, job.cursor.clone(), NonFiniteHistory::default()),
            _ => (job.last_agreed, job.cursor.clone(), job.non_finite),
        };
        let too_old = job.farewell_hashes.len().saturating_sub(HASHES_IN_MANIFEST);
        let kept = job.farewell_hashes.iter().skip(too_old).filter(|_| job.commit.store.is_none());
        let (owner, farewell_hashes) = (job.commit.owner(), kept.copied().collect());
        let epoch_ends = EpochEnds::up_to(job, step, attempt).unwrap_or_default();
        Self {
            owner,
            id,
            step,
            attempt,
            cursor,
            pace: job.pace,
            farewell_hashes,
            non_finite,
            epoch_ends,
            ..Self::default()
        }
    }

    /// The id of a new snapshot. It shows the generation, since a disk knows no more of a snapshot than its id and step.
    pub fn new_id(generation: Generation, random: u64) -> u64 {
        (u64::from(generation.0) << RANDOM_ID_BITS) | (random & ((1 << RANDOM_ID_BITS) - 1))
    }

    /// Whether the snapshot with this id was begun in that generation.
    pub fn is_id_of(generation: Generation, id: u64) -> bool {
        Self::new_id(generation, id) == id
    }

    pub fn slice_key(step: Step, id: u64, index: u32) -> PieceKey {
        PieceKey { step, kind: PieceKind::Slice, origin: id, index }
    }

    /// The bytes of the state that a slice holds.
    pub fn range(&self, index: u32) -> Range<u64> {
        slice_range(self.bytes, index, self.hashes.len() as u32)
    }

    /// Where its slices are, in order. Each is an object of its own.
    pub fn locations(&self) -> impl Iterator<Item = Location> {
        (0..).map_while(|index| self.location(index))
    }

    pub fn location(&self, index: u32) -> Option<Location> {
        self.hashes.get(index as usize).map(|hash| Location {
            key: Self::slice_key(self.step, self.id, index),
            len: self.range(index).end - self.range(index).start,
            hash: Some(*hash),
            replicas: self.replicas.get(index as usize % self.replicas.len().max(1)).cloned().unwrap_or_default(),
            object: ObjectName {
                owner: self.owner,
                step: self.step,
                id: self.id,
                index: self.rewritten.get(&index).copied().unwrap_or(index),
            },
            offset: 0,
        })
    }
}

/// How many slices a state is cut in, if this many hosts save it.
pub fn slice_count(state_bytes: u64, hosts: u64) -> u32 {
    let slice_bytes = (state_bytes / hosts).clamp(*SLICE_BYTES.start(), *SLICE_BYTES.end());
    state_bytes.div_ceil(slice_bytes).clamp(1, MOST_SLICES) as u32
}

/// The bytes of slice `index`, of a state that is cut in `count` slices. Each consists of whole blocks of the audit.
pub fn slice_range(state_bytes: u64, index: u32, count: u32) -> Range<u64> {
    let blocks = part_range(state_bytes.div_ceil(BLOCK_BYTES), index, count);
    let edge = |block: u64| block.saturating_mul(BLOCK_BYTES).min(state_bytes);
    edge(blocks.start)..edge(blocks.end)
}

/// Part `index` of `0..total` cut into `count` nearly equal parts.
pub fn part_range(total: u64, index: u32, count: u32) -> Range<u64> {
    let edge = |index: u128| (u128::from(total) * index / u128::from(count.max(1))).min(total.into()) as u64;
    edge(index.into())..edge(u128::from(index) + 1)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::local::ARENA_TENSORS;
    use crate::{decode, encode};

    #[test]
    fn a_step_decodes_only_if_hosts_could_have_made_it() {
        let rows = [
            (vec![Extent::new(ARENA_TENSORS.end, ARENA_TENSORS.start), Extent::default(), Extent::new(0, 9)], true),
            (vec![Extent { shards: u32::MAX, ..Extent::new(80, 9) }], false),
            (vec![Extent { payload: 1 << 36, table: 9, shards: 1 << 24 }], false),
            (vec![Extent::new(80, u64::MAX)], false),
            (vec![Extent::new(ARENA_TENSORS.end, 9); 17], false),
        ];
        for (rounds, decodes) in rows {
            let step = AgreedStep { rounds, ..AgreedStep::default() };
            assert_eq!(decode::<AgreedStep>(&encode(&step)).is_ok(), decodes, "{:?}", step.rounds[0]);
        }
    }
}

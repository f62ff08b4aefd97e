//! The buffers that the machine knows by name: rounds of results and snapshots, in the heap that workers can read.
//!
//! A buffer is filled part by part, by the exchange, by a member that passes shards on, or by a fetch. Whoever comes
//! first fills a part, and all would bring the same bytes.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use instep_hash::Xxh3;
use instep_protocol::host::Keep;
use instep_protocol::local::Span;
use instep_protocol::piece::{Buffer, PieceKey, PieceKind};

use instep_protocol::saved::{Extent, Manifest, part_hash};
use instep_worker::heap::{Blank, Heap, Region};

use crate::kept_slices::KeptSlices;
use crate::lock;

#[derive(Clone)]
pub struct Part {
    pub bytes: Bytes,
    pub hash: u64,
    /// Its number among all shards of its step, or all slices of its snapshot.
    index: u32,
}

enum Slot {
    Blank(Blank),
    Filled(Part),
    Spoilt,
}

pub struct Parts {
    region: Arc<Region>,
    payload: u64,
    table: u64,
    slots: Vec<Mutex<Slot>>,
}

impl Parts {
    pub fn get(&self, part: usize) -> Option<Part> {
        match &*lock(self.slots.get(part)?) {
            Slot::Filled(part) => Some(part.clone()),
            Slot::Blank(_) | Slot::Spoilt => None,
        }
    }

    /// Fills a part, which is number `index` for its hash. `None` if these bytes are not its length.
    pub fn fill(&self, part: usize, index: u32, bytes: &[Bytes]) -> Option<Part> {
        let mut slot = lock(self.slots.get(part)?);
        *slot = match std::mem::replace(&mut *slot, Slot::Spoilt) {
            Slot::Blank(blank) => match blank.fill(bytes) {
                Ok(filled) => Slot::Filled(Part {
                    hash: part_hash(index.into(), filled.as_ref()),
                    bytes: Bytes::from_owner(filled),
                    index,
                }),
                Err(blank) => Slot::Blank(blank),
            },
            other => other,
        };
        drop(slot);
        self.get(part)
    }
}

/// Fills one part piece by piece, and hashes each piece while it is in the cache.
pub struct PartWriter {
    parts: Arc<Parts>,
    part: usize,
    index: u32,
    hasher: Xxh3,
}

impl PartWriter {
    /// The arguments are those of [`Parts::fill`]. A part may have only one writer, ever.
    pub fn new(parts: Arc<Parts>, part: usize, index: u32) -> Self {
        Self { parts, part, index, hasher: Xxh3::new(index.into()) }
    }

    pub fn append(&mut self, bytes: &[u8]) {
        self.hasher.write(bytes);
        if let Slot::Blank(blank) = &mut *lock(&self.parts.slots[self.part]) {
            blank.append(bytes);
        }
    }

    /// `None` if the part is not full.
    pub fn finish(self) -> Option<Part> {
        let Self { parts, part, index, hasher } = self;
        let mut slot = lock(&parts.slots[part]);
        *slot = match std::mem::replace(&mut *slot, Slot::Spoilt) {
            Slot::Blank(blank) => match blank.finish() {
                Ok(filled) => Slot::Filled(Part { hash: hasher.finish(), bytes: Bytes::from_owner(filled), index }),
                Err(blank) => Slot::Blank(blank),
            },
            other => other,
        };
        drop(slot);
        parts.get(part)
    }
}

pub struct ResultBuffers {
    pub heap: Arc<Heap>,
    pub slices: KeptSlices,
    contents: Mutex<(Keep, BTreeMap<Buffer, Arc<Parts>>)>,
}

impl ResultBuffers {
    pub fn new(heap: Arc<Heap>) -> Self {
        Self { heap, slices: KeptSlices::default(), contents: Mutex::default() }
    }

    fn open(&self, buffer: Buffer, payload: u64, table: u64, cuts: impl Iterator<Item = u64>) -> Option<Arc<Parts>> {
        let buffers = &mut lock(&self.contents).1;
        if let Some(parts) = buffers.get(&buffer) {
            return Some(parts.clone()).filter(|parts| (parts.payload, parts.table) == (payload, table));
        }
        let len = payload.checked_add(table)?;
        let (region, blanks) = match buffer {
            Buffer::Round { .. } => self.heap.allocate(len, cuts)?,
            Buffer::Snapshot(_) => self.heap.allocate_image(len, cuts)?,
        };
        let slots = blanks.into_iter().map(|blank| Mutex::new(Slot::Blank(blank))).collect();
        Some(buffers.entry(buffer).or_insert(Arc::new(Parts { region, payload, table, slots })).clone())
    }

    /// The buffer of a round, made if it isn't there. `None` if it can't fit.
    pub fn round(&self, buffer: Buffer, extent: Extent) -> Option<Arc<Parts>> {
        let cuts = (1..extent.shards).map(|shard| extent.shard(shard).start);
        extent.is_sound().then(|| self.open(buffer, extent.payload, extent.table, cuts))?
    }

    pub fn snapshot(&self, manifest: &Manifest) -> Option<Arc<Parts>> {
        self.open(
            Buffer::Snapshot(manifest.id),
            manifest.bytes,
            0,
            (1..manifest.hashes.len() as u32).map(|index| manifest.range(index).start),
        )
    }

    pub fn get(&self, buffer: Buffer) -> Option<Arc<Parts>> {
        lock(&self.contents).1.get(&buffer).cloned()
    }

    /// A piece that is in memory. Its copies on the disks may be lost.
    pub fn piece(&self, key: PieceKey) -> Option<Bytes> {
        if key.kind != PieceKind::Slice {
            return self.shard(key);
        }
        if let Some(kept) = self.slices.get(key) {
            return Some(kept.bytes);
        }
        Some(self.get(Buffer::Snapshot(key.origin))?.get(key.index as usize)?.bytes)
    }

    /// A shard of a step's results, if it is here. Learners ask for those of steps that are not saved yet.
    pub fn shard(&self, key: PieceKey) -> Option<Bytes> {
        let is_of_step = |buffer: &Buffer| match buffer {
            Buffer::Round { step, attempt, .. } => {
                (*step, attempt.hash, PieceKind::Shard) == (key.step, key.origin, key.kind)
            }
            Buffer::Snapshot(_) => false,
        };
        let rounds: Vec<Arc<Parts>> =
            lock(&self.contents).1.iter().filter(|(buffer, _)| is_of_step(buffer)).map(|(_, it)| it.clone()).collect();
        let mut parts = rounds.iter().rev().flat_map(|round| (0..round.slots.len()).filter_map(|part| round.get(part)));
        parts.find(|part| part.index == key.index).map(|part| part.bytes)
    }

    pub fn lend(&self, buffer: Buffer) -> Option<(Arc<Region>, Span)> {
        let parts = self.get(buffer)?;
        Some((parts.region.clone(), Span { offset: parts.region.offset(), payload: parts.payload, table: parts.table }))
    }

    pub fn is_wanted(&self, buffer: Buffer) -> bool {
        lock(&self.contents).0.covers(buffer)
    }

    pub fn keep(&self, keep: Keep) {
        let mut contents = lock(&self.contents);
        contents.1.retain(|buffer, _| keep.covers(*buffer));
        contents.0 = keep;
    }

    pub fn discard(&self, buffer: Buffer) {
        lock(&self.contents).1.remove(&buffer);
    }
}

#[cfg(test)]
mod tests {
    use instep_protocol::{AttemptId, Step};

    use super::*;

    #[test]
    fn a_shard_is_found_by_its_number_in_the_step_and_only_for_its_attempt() {
        let result_buffers = ResultBuffers::new(Heap::create().unwrap());
        let (step, attempt) = (Step(3), AttemptId { index: 1, hash: 9 });
        for round in 0..2 {
            let parts = result_buffers.round(Buffer::Round { step, attempt, round }, Extent::new(8, 0)).unwrap();
            parts.fill(0, round, &[vec![round as u8; 8].into()]).unwrap();
        }
        let shard = |origin, index| result_buffers.shard(PieceKey { step, kind: PieceKind::Shard, origin, index });
        assert_eq!(shard(9, 0).unwrap()[..], [0; 8]);
        assert_eq!(shard(9, 1).unwrap()[..], [1; 8]);
        assert_eq!((shard(9, 2), shard(8, 0)), (None, None));
    }

    #[test]
    fn a_part_that_is_written_in_pieces_has_the_usual_hash_even_if_a_fetch_overtakes_it() {
        let buffers = ResultBuffers::new(Heap::create().unwrap());
        let bytes = Bytes::from_iter((0..50_000u32).map(|it| (it % 251) as u8));
        for (round, is_overtaken) in [(0, false), (1, true)] {
            let buffer = Buffer::Round { step: Step(1), attempt: AttemptId::default(), round };
            let parts = buffers.round(buffer, Extent::new(50_000, 0)).unwrap();
            let mut writer = PartWriter::new(parts.clone(), 0, 7);
            writer.append(&bytes[..20_016]);
            assert!(parts.get(0).is_none());
            if is_overtaken {
                parts.fill(0, 7, std::slice::from_ref(&bytes));
            }
            writer.append(&bytes[20_016..]);
            let part = writer.finish().unwrap();
            assert!(part.bytes == bytes && part.hash == part_hash(7, &bytes));
        }
    }

    #[test]
    fn a_slice_is_served_from_a_snapshot_that_is_in_memory() {
        let buffers = ResultBuffers::new(Heap::create().unwrap());
        let manifest = Manifest { id: 9, bytes: 8, hashes: vec![0], ..Manifest::default() };
        let slice = |id| buffers.piece(Manifest::slice_key(manifest.step, id, 0));
        let parts = buffers.snapshot(&manifest).unwrap();
        assert_eq!(slice(9), None);
        parts.fill(0, 0, &[vec![7; 8].into()]).unwrap();
        assert_eq!((slice(9), slice(8)), (Some(vec![7; 8].into()), None));
    }
}

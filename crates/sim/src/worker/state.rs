//! A worker's memory: the user's state, and the arena that it shares with its agent.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use instep_protocol::local::{ARENA_TENSORS, SliceHashes};
use instep_protocol::saved::{part_hash, slice_range};
use instep_protocol::tensor::Signature;
use instep_protocol::{AttemptId, Time};

/// The room for each tensor in an arena.
const STRIDE: u64 = 1 << 20;

#[derive(Default)]
pub struct Arena {
    pub attempt: AttemptId,
    /// Encoded signatures, each with its tensor.
    pub tensors: Vec<(Vec<u8>, Bytes)>,
    /// The weight that the worker has set for its step.
    pub weight: Option<u64>,
    pub slices: BTreeMap<u64, Bytes>,
    /// Its agent sees no beat until then.
    pub paused_until: Time,
}

impl Arena {
    pub fn submissions(&self) -> impl Iterator<Item = (u64, &[u8])> {
        (0..).zip(&self.tensors).map(|(index, (signature, _))| (ARENA_TENSORS.start + index * STRIDE, &signature[..]))
    }

    pub fn tensor_at(&self, place: u64) -> &[u8] {
        let tensor = self.tensors.get(((place - ARENA_TENSORS.start) / STRIDE) as usize);
        &tensor.expect("a worker's tensors stay while they are being summed").1
    }
}

/// Each word stands for one block, and depends on every result that was ever applied, in order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct State(pub Vec<u64>);

impl State {
    pub fn parse(image: &[u8]) -> Self {
        Self(image.as_chunks().0.iter().map(|word| u64::from_le_bytes(*word)).collect())
    }

    pub fn apply(&mut self, update: u64) {
        self.0.iter_mut().for_each(|word| *word = part_hash(*word, &update.to_le_bytes()));
    }

    pub fn hash(&self, blocks: Range<u64>) -> u64 {
        blocks.fold(0, |sum, block| sum.wrapping_add(part_hash(block, &self.0[block as usize].to_le_bytes())))
    }

    /// The words that start in a slice, their hashes, and how many bytes the slice is said to have.
    pub fn slice(&self, word_bytes: u64, index: u32, count: u32) -> (Bytes, SliceHashes, u64) {
        let range = slice_range(self.0.len() as u64 * word_bytes, index, count);
        let words = range.start.div_ceil(word_bytes)..range.end.div_ceil(word_bytes);
        let bytes: Bytes = words.clone().flat_map(|word| self.0[word as usize].to_le_bytes()).collect();
        let hashes = SliceHashes { index, checksum: part_hash(index.into(), &bytes), blocks: self.hash(words) };
        (bytes, hashes, range.end - range.start)
    }
}

/// A round's last bytes say what a span would: the size of its payload, and how many shards it was saved in.
fn extent(round: &[u8]) -> (&[u8], usize, u32) {
    let (span, &[a, b, c, d, shards @ ..]) = round.split_last_chunk::<8>().expect("a round ends with its extent");
    (span, u32::from_le_bytes([a, b, c, d]) as usize, u32::from_le_bytes(shards))
}

pub fn shards_of(round: &Bytes) -> u32 {
    extent(round).2
}

/// A round's tensors, read as the library reads them.
pub fn read_round(round: &Bytes) -> Vec<(Signature, Bytes)> {
    let (span, payload, _) = extent(round);
    let (mut at, mut table, mut tensors) = (0, &span[payload..], Vec::new());
    while !table.is_empty() {
        let (signature, rest) = postcard::take_from_bytes::<Signature>(table).expect("a table is signatures");
        let data = round.slice(at..at + signature.bytes() as usize);
        (at, table) = (at + signature.padded_bytes() as usize, rest);
        tensors.push((signature, data));
    }
    tensors
}

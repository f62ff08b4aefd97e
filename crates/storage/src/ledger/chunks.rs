//! Large ledger entries in etcd, whose requests are limited to 1.5 MiB by default.
//!
//! Such an entry is cut into chunks, which are written first, under keys that name its position and its hash. Its slot
//! then gets only a reference to them. So rivals for one slot never touch each other's chunks, and compaction deletes
//! the losers' along with the winner's.

use twox_hash::XxHash3_64;

/// Larger entries go in chunks. This also bounds the answer to a read of many slots.
const MAX_INLINE_BYTES: usize = 64 << 10;
pub const CHUNK_BYTES: usize = 512 << 10;
const MAGIC: &[u8] = b"instep-chunks ";

/// What the slot of a large entry holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reference {
    pub hash: u64,
    pub chunks: u64,
}

impl Reference {
    /// `None` if the entry goes in its slot as it is. One that could pass for a reference never does.
    pub fn to(entry: &[u8]) -> Option<Self> {
        let is_chunked = entry.len() > MAX_INLINE_BYTES || entry.starts_with(MAGIC);
        is_chunked.then(|| Self { hash: XxHash3_64::oneshot(entry), chunks: entry.len().div_ceil(CHUNK_BYTES) as u64 })
    }

    pub fn encode(&self) -> Vec<u8> {
        [MAGIC, format!("{:016x} {}", self.hash, self.chunks).as_bytes()].concat()
    }

    pub fn decode(slot: &[u8]) -> Option<Self> {
        let (hash, chunks) = str::from_utf8(slot.strip_prefix(MAGIC)?).ok()?.split_once(' ')?;
        Some(Self { hash: u64::from_str_radix(hash, 16).ok()?, chunks: chunks.parse().ok()? })
    }
}

/// The hash of the entry that a slot holds or refers to.
pub fn entry_hash(slot: &[u8]) -> u64 {
    Reference::decode(slot).map_or_else(|| XxHash3_64::oneshot(slot), |reference| reference.hash)
}

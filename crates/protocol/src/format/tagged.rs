//! The encoding of format 5: MessagePack with the names of fields and variants, in one block of LZ4.
//!
//! The names make a commit record two or three times as large, and compression takes that back.

use serde::Serialize;
use serde::de::DeserializeOwned;

/// No block of LZ4 expands by more than this factor.
const MOST_EXPANSION: usize = 255;

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    rmp_serde::to_vec_named(value).expect("our types encode into memory without fail")
}

/// The present types refuse a field that they lack, and those of format 4 skip it.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    rmp_serde::from_slice(bytes).ok()
}

pub fn compress(bytes: &[u8]) -> Vec<u8> {
    lz4_flex::block::compress_prepend_size(bytes)
}

/// A few damaged bytes can't make this allocate gigabytes.
pub fn decompress(bytes: &[u8]) -> Option<Vec<u8>> {
    let (size, block) = lz4_flex::block::uncompressed_size(bytes).ok()?;
    if size > block.len() * MOST_EXPANSION {
        return None;
    }
    lz4_flex::block::decompress(block, size).ok()
}

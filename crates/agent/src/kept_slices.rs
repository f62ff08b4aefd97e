//! Slices that workers have copied into their arenas, and that this host may yet have to write or serve.

use std::collections::BTreeMap;
use std::sync::Mutex;

use bytes::Bytes;
use instep_protocol::piece::{Location, PieceKey};
use instep_protocol::saved::part_hash;

use crate::lock;
use crate::saver::Piece;

#[derive(Default)]
pub struct KeptSlices(Mutex<BTreeMap<PieceKey, Piece>>);

impl KeptSlices {
    pub fn keep(&self, slice: Piece) {
        lock(&self.0).insert(slice.key, slice);
    }

    /// Returns the slices of this snapshot. Dropping them may free their memory, which takes long.
    pub fn release(&self, snapshot: u64) -> Vec<Piece> {
        lock(&self.0).extract_if(.., |key, _| key.origin == snapshot).map(|(_, slice)| slice).collect()
    }

    /// Its worker can still write to these bytes, so whoever takes them must check them.
    pub fn get(&self, key: PieceKey) -> Option<Piece> {
        lock(&self.0).get(&key).cloned()
    }

    /// A private copy of a slice, if it still has the checksum in the commit record.
    pub async fn checked_copy(&self, location: &Location) -> Option<Bytes> {
        let (slice, checksum) = (self.get(location.key)?, location.hash?);
        let copy = move || {
            let bytes = Bytes::copy_from_slice(&slice.bytes);
            (part_hash(slice.key.index.into(), &bytes) == checksum).then_some(bytes)
        };
        tokio::task::spawn_blocking(copy).await.ok()?
    }
}

#[cfg(test)]
mod tests {
    use instep_protocol::saved::Manifest;

    use super::*;

    #[tokio::test]
    async fn a_slice_is_given_back_only_while_it_is_kept_and_unchanged() {
        let manifest = Manifest { id: 9, bytes: 5, hashes: vec![part_hash(0, b"right")], ..Manifest::default() };
        let (location, slices) = (manifest.locations().next().unwrap(), KeptSlices::default());
        for (bytes, expected) in [("wrong", None), ("right", Some("right".into()))] {
            slices.keep(Piece { key: location.key, bytes: bytes.into(), hash: location.hash });
            assert_eq!(slices.checked_copy(&location).await, expected);
        }
        assert_eq!([8, 9].map(|snapshot| slices.release(snapshot).len()), [0, 1]);
        assert_eq!(slices.checked_copy(&location).await, None);
    }
}

//! The header in front of every saved piece, on a disk or in a store: its key, its length and its checksum.

use bytes::Bytes;
use instep_hash::xxh3;
use instep_protocol::Step;
use instep_protocol::piece::{PIECE_HEADER_BYTES, PieceKey, PieceKind};

/// Seven little-endian words: magic, step, origin, kind and index, length, the body's checksum, the header's own.
pub const HEADER: usize = PIECE_HEADER_BYTES as usize;
const MAGIC: u64 = u64::from_le_bytes(*b"instep\x00\x02");

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub key: PieceKey,
    pub len: u64,
    pub checksum: u64,
}

impl Header {
    pub fn of(key: PieceKey, body: &[u8]) -> Self {
        Self { key, len: body.len() as u64, checksum: xxh3(0, body) }
    }

    /// The header decodes only with the same `salt`, which ties it to the place that it was written for.
    pub fn encode(&self, salt: u64) -> [u8; HEADER] {
        let PieceKey { step, kind, origin, index } = self.key;
        let kind: u64 = match kind {
            PieceKind::Shard => 0,
            PieceKind::Slice => 1,
            PieceKind::Probe => 2,
        };
        let words = [MAGIC, step.0, origin, kind << 32 | u64::from(index), self.len, self.checksum];
        let mut bytes = [0; HEADER];
        let (fields, check) = bytes.split_at_mut(HEADER - 8);
        fields.copy_from_slice(words.map(u64::to_le_bytes).as_flattened());
        check.copy_from_slice(&xxh3(salt, fields).to_le_bytes());
        bytes
    }

    /// Reads the header at the start of `bytes`, which may be anything.
    pub fn decode(bytes: &[u8], salt: u64) -> Option<Self> {
        let words: [[u8; 8]; 7] = bytes.get(..HEADER)?.as_chunks().0.try_into().ok()?;
        let [magic, step, origin, name, len, checksum, check] = words.map(u64::from_le_bytes);
        if magic != MAGIC || check != xxh3(salt, &bytes[..HEADER - 8]) {
            return None;
        }
        let kind = match name >> 32 {
            0 => PieceKind::Shard,
            1 => PieceKind::Slice,
            2 => PieceKind::Probe,
            _ => return None,
        };
        Some(Self { key: PieceKey { step: Step(step), kind, origin, index: name as u32 }, len, checksum })
    }
}

/// The body of `record`, if it is whole and really is the piece `key`.
pub fn verify(record: Bytes, key: PieceKey, salt: u64) -> Option<Bytes> {
    let header = Header::decode(&record, salt)?;
    let body = record.slice(HEADER..);
    (header == Header::of(key, &body)).then_some(body)
}

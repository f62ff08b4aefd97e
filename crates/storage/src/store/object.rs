//! The format of a data object: pieces end to end, each behind a header that is salted with its offset.

use bytes::Bytes;
use instep_protocol::piece::PieceKey;

use crate::record::{self, HEADER, Header};

/// The object's bytes, as a list that shares the pieces' memory.
pub fn assemble(pieces: Vec<(PieceKey, Bytes)>) -> Vec<Bytes> {
    let mut parts = Vec::new();
    let mut offset = 0;
    for (key, body) in pieces {
        parts.push(Bytes::copy_from_slice(&Header::of(key, &body).encode(offset)));
        offset += (HEADER + body.len()) as u64;
        parts.push(body);
    }
    parts
}

/// The pieces that pass their checksums. Pieces are read by range, so damage to one doesn't hide those after it.
pub fn scan(object: &Bytes) -> Vec<PieceKey> {
    let mut keys = Vec::new();
    let mut offset = 0;
    while offset < object.len() {
        let Some(header) = Header::decode(&object[offset..], offset as u64) else {
            offset += 1;
            continue;
        };
        let end = (offset + HEADER).saturating_add(header.len as usize).min(object.len());
        if record::verify(object.slice(offset..end), header.key, offset as u64).is_some() {
            keys.push(header.key);
        }
        offset = end;
    }
    keys
}

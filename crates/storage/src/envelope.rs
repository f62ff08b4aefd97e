//! The envelope around a saved commit record or promise: a format version, a number and a checksum. It never changes.

use instep_protocol::format::{Format, Saved};
use twox_hash::XxHash3_64;

const MAGIC: u64 = u64::from_le_bytes(*b"instepcr");
/// Five little-endian words: magic, the checksum of all that follows it, version, number, the body's length.
const HEADER: usize = 40;
const CHECKED_FROM: usize = 16;

/// What some bytes turned out to be.
pub enum Contents<T> {
    Sound {
        /// In a store, the sequence number that it was put at. On a disk, the count of writes.
        number: u64,
        value: T,
    },
    /// The checksum is right, so this is not damage, and must not be repaired or overwritten.
    OtherVersion,
    Damaged,
}

pub fn encode(format: Format, number: u64, value: &impl Saved) -> Vec<u8> {
    let (format, body) = format.encode(value);
    wrap(format as u64, number, &body)
}

fn wrap(version: u64, number: u64, body: &[u8]) -> Vec<u8> {
    let header = [MAGIC, 0, version, number, body.len() as u64].map(u64::to_le_bytes);
    let mut bytes = [header.as_flattened(), body].concat();
    let checksum = XxHash3_64::oneshot(&bytes[CHECKED_FROM..]);
    bytes[8..CHECKED_FROM].copy_from_slice(&checksum.to_le_bytes());
    bytes
}

/// Reads the envelope at the start of `bytes`, which may be anything.
pub fn decode<T: Saved>(bytes: &[u8]) -> Contents<T> {
    let Some(&words) = bytes.as_chunks::<8>().0.first_chunk() else { return Contents::Damaged };
    let [magic, checksum, version, number, len] = words.map(u64::from_le_bytes);
    if magic != MAGIC || len > (bytes.len() - HEADER) as u64 {
        return Contents::Damaged;
    }
    let bytes = &bytes[..HEADER + len as usize];
    if XxHash3_64::oneshot(&bytes[CHECKED_FROM..]) != checksum {
        return Contents::Damaged;
    }
    match Format::from_number(version).and_then(|format| format.decode(&bytes[HEADER..])) {
        Some(value) => Contents::Sound { number, value },
        None => Contents::OtherVersion,
    }
}

#[cfg(test)]
mod tests {
    use instep_protocol::commit::CommitRecord;

    use super::*;

    #[test]
    fn every_flipped_bit_and_every_cut_is_damage_but_another_version_is_not() {
        let decode = decode::<CommitRecord>;
        let sound = encode(Format::NEWEST, 7, &CommitRecord::default());
        assert!(matches!(decode(&sound), Contents::Sound { number: 7, .. }));
        for bit in 0..sound.len() * 8 {
            let mut bytes = sound.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            assert!(matches!(decode(&bytes), Contents::Damaged), "bit {bit}");
            assert!(matches!(decode(&sound[..bit / 8]), Contents::Damaged), "cut at {}", bit / 8);
        }
        assert!(matches!(decode(&wrap(Format::NEWEST as u64 + 1, 7, &sound[HEADER..])), Contents::OtherVersion));
    }
}

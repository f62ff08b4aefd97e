//! The format of one segment file, and how to salvage one.
//!
//! A segment is a run of records, each a header and a body, starting on a sector boundary. It has no header or index
//! of its own, so damage costs only the records that it touches. Headers are salted with their offset and with a random
//! number in the file's name, so renaming a file empties it, and nothing inside a body can pass for a record. The
//! name also says whose job the pieces are, so that can't be lost without them.

use std::fs::File;
use std::io::{self, BufRead, Read};
use std::os::unix::fs::FileExt;

use instep_hash::Xxh3;
use instep_protocol::JobId;
use instep_protocol::piece::{PieceKey, PieceKind};

use crate::record::{HEADER, Header};

const SECTOR: u64 = 512;
/// Batches fill whole pages, so that a torn write can't harm an earlier batch, and the kernel never reads to write.
pub const PAGE: u64 = 4096;
static PADDING: [u8; PAGE as usize] = [0; PAGE as usize];

/// The log and snapshots have segments of their own, so that neither waits for the other's sync.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    Log,
    Snapshot,
}

/// A segment's file name. Within a lane, later segments sort later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Name {
    pub lane: Lane,
    pub serial: u64,
    pub salt: u64,
    pub job: JobId,
}

impl Name {
    pub fn parse(text: &str) -> Option<Self> {
        let mut parts = text.split('-');
        let lane = match parts.next()? {
            "log" => Lane::Log,
            "snapshot" => Lane::Snapshot,
            _ => return None,
        };
        let serial = parts.next()?.parse().ok()?;
        let salt = u64::from_str_radix(parts.next()?, 16).ok()?;
        let job = JobId(u64::from_str_radix(parts.next()?, 16).ok()?);
        let name = Self { lane, serial, salt, job };
        (name.file() == text).then_some(name)
    }

    pub fn file(&self) -> String {
        let lane = match self.lane {
            Lane::Log => "log",
            Lane::Snapshot => "snapshot",
        };
        format!("{lane}-{:010}-{:016x}-{:016x}", self.serial, self.salt, self.job.0)
    }

    /// Whether this is a segment's name from before format 3, which had no job.
    pub fn is_of_older_format(text: &str) -> bool {
        Self::parse(&format!("{text}-{:016x}", 0)).is_some()
    }

    pub fn salt_at(&self, offset: u64) -> u64 {
        self.salt.wrapping_add(offset)
    }
}

/// Where a piece is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    pub segment: Name,
    pub offset: u64,
    /// Of the body.
    pub len: u64,
}

impl Place {
    /// The offset after the body's last byte.
    pub fn end(self) -> u64 {
        self.offset + HEADER as u64 + self.len
    }
}

/// The id of the snapshot that a piece is part of. No segment has slices of two, so each can be freed by itself.
pub fn snapshot_of(key: PieceKey) -> Option<u64> {
    (key.kind == PieceKind::Slice).then_some(key.origin)
}

fn record_size(len: u64) -> u64 {
    (HEADER as u64 + len).next_multiple_of(SECTOR)
}

/// The bytes that `pieces` take as one batch.
pub fn batch_size(pieces: &[(PieceKey, &[u8])]) -> u64 {
    pieces.iter().map(|(_, body)| record_size(body.len() as u64)).sum::<u64>().next_multiple_of(PAGE)
}

/// Writes `pieces` to `out`, which is at `start` in `segment`.
pub fn write_batch(
    out: &mut impl io::Write,
    segment: Name,
    start: u64,
    pieces: &[(PieceKey, &[u8])],
) -> io::Result<Vec<(PieceKey, Place)>> {
    let (mut offset, mut places) = (start, Vec::new());
    for &(key, body) in pieces {
        let header = Header::of(key, body);
        let size = record_size(header.len);
        out.write_all(&header.encode(segment.salt_at(offset)))?;
        out.write_all(body)?;
        out.write_all(&PADDING[..size as usize - HEADER - body.len()])?;
        places.push((key, Place { segment, offset, len: header.len }));
        offset += size;
    }
    out.write_all(&PADDING[..(offset.next_multiple_of(PAGE) - offset) as usize])?;
    out.flush()?;
    Ok(places)
}

/// What a segment turned out to hold.
#[derive(Debug, Default)]
pub struct Salvage {
    /// The records that are whole, bodies included.
    pub pieces: Vec<(PieceKey, Place)>,
    /// How many had a header but not the body to go with it.
    pub damaged: usize,
    /// What stopped the scan before the end of the file.
    pub error: Option<io::Error>,
}

/// Finds every whole record in `input`, which may hold anything.
pub fn scan(mut input: impl BufRead, segment: Name) -> Salvage {
    let mut salvage = Salvage::default();
    salvage.error = scan_into(&mut salvage, &mut input, segment).err();
    salvage.error.take_if(|error| error.kind() == io::ErrorKind::UnexpectedEof);
    salvage
}

/// Finds the records up to the first header that is missing or can't be read, without looking at their bodies.
pub fn follow_headers(file: &File, segment: Name) -> Salvage {
    let (mut salvage, mut offset, mut bytes) = (Salvage::default(), 0, [0; HEADER]);
    let size = file.metadata().map_or(0, |metadata| metadata.len());
    while file.read_exact_at(&mut bytes, offset).is_ok() {
        match Header::decode(&bytes, segment.salt_at(offset)).filter(|header| header.len <= size) {
            Some(Header { key, len, .. }) => {
                salvage.pieces.push((key, Place { segment, offset, len }));
                offset += record_size(len);
            }
            // Each batch begins on a page.
            None if !offset.is_multiple_of(PAGE) => offset = offset.next_multiple_of(PAGE),
            None => break,
        }
    }
    salvage
}

fn scan_into(salvage: &mut Salvage, input: &mut impl BufRead, segment: Name) -> io::Result<()> {
    let (mut offset, mut bytes) = (0, [0; HEADER]);
    loop {
        input.read_exact(&mut bytes)?;
        let mut len = 0;
        if let Some(header) = Header::decode(&bytes, segment.salt_at(offset)) {
            let mut hasher = Xxh3::new(0);
            len = consume(input.take(header.len), |chunk| hasher.write(chunk))?;
            if (len, hasher.finish()) == (header.len, header.checksum) {
                salvage.pieces.push((header.key, Place { segment, offset, len }));
            } else {
                salvage.damaged += 1;
            }
        }
        consume(input.take(record_size(len) - HEADER as u64 - len), |_| {})?;
        offset += record_size(len);
    }
}

/// Shows all of `input` to `see`, without copying it, and returns its length.
fn consume(mut input: impl BufRead, mut see: impl FnMut(&[u8])) -> io::Result<u64> {
    let mut total = 0;
    loop {
        let chunk = input.fill_buf()?;
        let len = chunk.len();
        if len == 0 {
            return Ok(total);
        }
        see(chunk);
        input.consume(len);
        total += len as u64;
    }
}

#[cfg(test)]
mod tests {
    use instep_protocol::Step;
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::Index;

    use super::*;

    const NAME: Name = Name { lane: Lane::Log, serial: 1, salt: 0x1234_5678_9abc_def0, job: JobId(7) };

    fn key(step: usize) -> PieceKey {
        PieceKey { step: Step(step as u64), kind: PieceKind::Shard, origin: 7, index: 0 }
    }

    fn build(name: Name, batches: &[Vec<Vec<u8>>]) -> (Vec<u8>, Vec<(PieceKey, Place)>) {
        let (mut bytes, mut places) = (Vec::new(), Vec::new());
        for batch in batches {
            let pieces: Vec<_> = (places.len()..).map(key).zip(batch.iter().map(Vec::as_slice)).collect();
            let start = bytes.len() as u64;
            places.extend(write_batch(&mut bytes, name, start, &pieces).unwrap());
            assert_eq!(bytes.len() as u64, start + batch_size(&pieces));
        }
        (bytes, places)
    }

    fn batches() -> impl Strategy<Value = Vec<Vec<Vec<u8>>>> {
        vec(vec(vec(any::<u8>(), 0..1500), 1..4), 1..5)
    }

    proptest! {
        #[test]
        fn exactly_the_untouched_records_are_found(
            batches in batches(),
            smears in vec((any::<Index>(), vec(any::<u8>(), 1..100)), 0..8),
            torn_at in proptest::option::of(any::<Index>()),
        ) {
            let (sound, mut places) = build(NAME, &batches);
            let mut bytes = sound.clone();
            for (at, smear) in smears {
                bytes[at.index(sound.len())..].iter_mut().zip(smear).for_each(|(byte, new)| *byte = new);
            }
            bytes.truncate(torn_at.map_or(sound.len(), |at| at.index(sound.len())));
            places.retain(|(_, place)| {
                let record = place.offset as usize..(place.offset + place.len) as usize + HEADER;
                bytes.get(record.clone()) == sound.get(record)
            });
            prop_assert_eq!(scan(io::BufReader::with_capacity(700, &bytes[..]), NAME).pieces, places);
        }

        #[test]
        fn a_reused_segment_shows_nothing_of_its_past(old in batches(), new in batches()) {
            let (past, _) = build(Name { salt: 99, ..NAME }, &old);
            let (mut bytes, places) = build(NAME, &new);
            bytes.extend(past.get(bytes.len()..).unwrap_or_default());
            prop_assert_eq!(scan(&bytes[..], NAME).pieces, places);
        }

        #[test]
        fn a_header_that_lies_about_its_length_is_harmless(len: u64, checksum: u64, rest in vec(any::<u8>(), 0..2000)) {
            let bytes = [&Header { key: key(0), len, checksum }.encode(NAME.salt_at(0))[..], &rest].concat();
            let salvage = scan(&bytes[..], NAME);
            prop_assert_eq!((salvage.pieces.len(), salvage.damaged), (0, 1));
        }
    }

    #[test]
    fn a_record_inside_a_body_is_not_a_record() {
        let (inner, _) = build(NAME, &[vec![b"decoy".to_vec()]]);
        let (mut bytes, _) = build(NAME, &[vec![[&[0; SECTOR as usize - HEADER], &inner[..]].concat()]]);
        bytes[0] ^= 1;
        assert_eq!(scan(&bytes[..], NAME).pieces, []);
    }
}

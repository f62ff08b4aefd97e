//! The format of one segment file, and how to salvage one.
//!
//! A segment is a run of records, each a header and a body, starting on a sector boundary. It has no header or index
//! of its own, so damage costs only the records that it touches. Headers are salted with their offset and with a random
//! number in the file's name, so renaming a file empties it, and nothing inside a body can pass for a record.

use std::io::{self, BufRead, IoSlice, Read};

use instep_protocol::piece::PieceKey;
use xxhash_rust::xxh3::Xxh3Default;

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
}

impl Name {
    pub fn parse(text: &str) -> Option<Self> {
        let mut parts = text.split('-');
        let lane = match parts.next()? {
            "log" => Lane::Log,
            "snapshot" => Lane::Snapshot,
            _ => return None,
        };
        let name =
            Self { lane, serial: parts.next()?.parse().ok()?, salt: u64::from_str_radix(parts.next()?, 16).ok()? };
        (name.file() == text).then_some(name)
    }

    pub fn file(&self) -> String {
        let lane = match self.lane {
            Lane::Log => "log",
            Lane::Snapshot => "snapshot",
        };
        format!("{lane}-{:010}-{:016x}", self.serial, self.salt)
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
    let (mut offset, mut places, mut headers) = (start, Vec::new(), Vec::new());
    for &(key, body) in pieces {
        let header = Header::of(key, body);
        headers.push(header.encode(segment.salt_at(offset)));
        places.push((key, Place { segment, offset, len: header.len }));
        offset += record_size(header.len);
    }
    let mut parts = Vec::new();
    for (header, (_, body)) in headers.iter().zip(pieces) {
        let padding = record_size(body.len() as u64) as usize - HEADER - body.len();
        parts.extend([&header[..], body, &PADDING[..padding]].map(IoSlice::new));
    }
    parts.push(IoSlice::new(&PADDING[..(offset.next_multiple_of(PAGE) - offset) as usize]));
    let mut left = &mut parts[..];
    IoSlice::advance_slices(&mut left, 0);
    while !left.is_empty() {
        match out.write_vectored(left) {
            Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
            Ok(written) => IoSlice::advance_slices(&mut left, written),
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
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

fn scan_into(salvage: &mut Salvage, input: &mut impl BufRead, segment: Name) -> io::Result<()> {
    let (mut offset, mut bytes) = (0, [0; HEADER]);
    loop {
        input.read_exact(&mut bytes)?;
        let mut len = 0;
        if let Some(header) = Header::decode(&bytes, segment.salt_at(offset)) {
            let mut hasher = Xxh3Default::new();
            len = consume(input.take(header.len), |chunk| hasher.update(chunk))?;
            if (len, hasher.digest()) == (header.len, header.checksum) {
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

//! How a message lies on a stream: two lengths and a checksum, then an encoded head, then a raw payload.

use std::fmt;

use twox_hash::XxHash3_64;

/// Two `u32` lengths and a `u64` checksum, all little-endian.
pub const HEADER_BYTES: usize = 16;
/// The largest heads are lists of signatures, and this fits several hundred thousand.
pub const MAX_HEAD: usize = 64 << 20;
/// Tensors and snapshots travel in pieces far smaller than this.
pub const MAX_PAYLOAD: usize = 512 << 20;

/// Why bytes are not a frame. The stream that held them can't be read any further.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Error {
    TooLong { head: usize, payload: usize },
    UnexpectedPayload,
    Checksum,
}

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::TooLong { head, payload } => {
                write!(f, "a frame with a head of {head} bytes and a payload of {payload} is over the limit")
            }
            Self::UnexpectedPayload => f.write_str("a frame has a payload where none is allowed"),
            Self::Checksum => f.write_str("a frame does not match its checksum"),
        }
    }
}

impl std::error::Error for Error {}

/// The fixed start of a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub head_len: usize,
    pub payload_len: usize,
    checksum: u64,
}

impl Header {
    /// The header that goes before `head` and `payload`.
    pub fn of(head: &[u8], payload: &[u8]) -> Self {
        // Chained through the seed, so that the two need not be adjacent and the cut between them is covered too.
        let checksum = crate::saved::part_hash(XxHash3_64::oneshot_with_seed(payload.len() as u64, head), payload);
        Self { head_len: head.len(), payload_len: payload.len(), checksum }
    }

    /// For a stream that checks its bytes itself.
    pub fn without_checksum(head: &[u8], payload: &[u8]) -> Self {
        Self { head_len: head.len(), payload_len: payload.len(), checksum: 0 }
    }

    /// The header at the start of `buf`, with its lengths checked, or `None` if more bytes are needed.
    pub fn parse(buf: &[u8]) -> Result<Option<Self>, Error> {
        let Some(bytes) = buf.first_chunk::<HEADER_BYTES>() else { return Ok(None) };
        let word = u128::from_le_bytes(*bytes);
        let header = Self {
            head_len: word as u32 as usize,
            payload_len: (word >> 32) as u32 as usize,
            checksum: (word >> 64) as u64,
        };
        header.check_lengths().map(|()| Some(header))
    }

    pub fn check_lengths(&self) -> Result<(), Error> {
        if self.head_len > MAX_HEAD || self.payload_len > MAX_PAYLOAD {
            return Err(Error::TooLong { head: self.head_len, payload: self.payload_len });
        }
        Ok(())
    }

    pub fn verify(&self, head: &[u8], payload: &[u8]) -> Result<(), Error> {
        if Self::of(head, payload) == *self { Ok(()) } else { Err(Error::Checksum) }
    }

    /// Lengths saturate, so that a frame too long to describe is refused by its reader instead of misread.
    pub fn to_bytes(&self) -> [u8; HEADER_BYTES] {
        let length = |len: usize| u128::from(u32::try_from(len).unwrap_or(u32::MAX));
        (length(self.head_len) | length(self.payload_len) << 32 | u128::from(self.checksum) << 64).to_le_bytes()
    }
}

/// Appends a frame with no payload to `out`.
pub fn write(head: &[u8], out: &mut Vec<u8>) {
    out.extend_from_slice(&Header::of(head, &[]).to_bytes());
    out.extend_from_slice(head);
}

/// The head of the payload-less frame at the start of `buf` and the frame's size, or `None` if more bytes are needed.
pub fn split(buf: &[u8]) -> Result<Option<(&[u8], usize)>, Error> {
    let Some(header) = Header::parse(buf)? else { return Ok(None) };
    if header.payload_len != 0 {
        return Err(Error::UnexpectedPayload);
    }
    let end = HEADER_BYTES + header.head_len;
    let Some(head) = buf.get(HEADER_BYTES..end) else { return Ok(None) };
    header.verify(head, &[])?;
    Ok(Some((head, end)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_is_found_only_once_it_is_whole() {
        let mut buf = Vec::new();
        write(b"first", &mut buf);
        let end = buf.len();
        write(b"", &mut buf);
        assert!((0..end).all(|cut| split(&buf[..cut]) == Ok(None)));
        assert_eq!(split(&buf), Ok(Some((&b"first"[..], end))));
        assert_eq!(split(&buf[end..]), Ok(Some((&b""[..], HEADER_BYTES))));
    }

    #[test]
    fn no_flipped_bit_gives_a_frame() {
        let mut good = Vec::new();
        write(b"a head", &mut good);
        for bit in 0..good.len() * 8 {
            let mut buf = good.clone();
            buf[bit / 8] ^= 1 << (bit % 8);
            buf.resize(1024, 0);
            assert!(!matches!(split(&buf), Ok(Some(_))), "bit {bit}");
        }
    }

    #[test]
    fn an_enormous_length_is_refused_from_the_header_alone() {
        assert!(matches!(split(&[0xff; HEADER_BYTES]), Err(Error::TooLong { .. })));
    }
}

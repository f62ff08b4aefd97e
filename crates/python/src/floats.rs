//! Passes over gradients. Each does all its work on a piece while that is in cache, and large ones use several threads.

use instep_hash::xxh3;
use instep_worker::DType;
use instep_worker::parallel::combine;

const PIECE_BYTES: usize = 128 << 10;

/// Shows any change of a gradient, and whether that was a division.
#[derive(Clone, Copy, Default)]
pub struct Checksum {
    pub hash: u64,
    pub squares: f64,
}

impl Checksum {
    /// Also copies the bytes into `room`, unless that is empty.
    pub fn of(dtype: DType, bytes: &[u8], room: &mut [u8]) -> Self {
        let rooms = room.chunks_mut(PIECE_BYTES).map(Some).chain(std::iter::repeat_with(|| None));
        let work = |((piece, room), index): ((&[u8], Option<&mut [u8]>), u64)| {
            if let Some(room) = room {
                room.copy_from_slice(piece);
            }
            Self { hash: xxh3(index, piece), squares: squares(dtype, piece) }
        };
        let add = |a: Self, b: Self| Self { hash: a.hash.wrapping_add(b.hash), squares: a.squares + b.squares };
        combine(bytes.len(), bytes.chunks(PIECE_BYTES).zip(rooms).zip(0..), work, add)
    }

    pub fn hash_of(bytes: &[u8]) -> u64 {
        let work = |(piece, index)| xxh3(index, piece);
        combine(bytes.len(), bytes.chunks(PIECE_BYTES).zip(0..), work, u64::wrapping_add)
    }
}

pub struct Transfer<'a> {
    pub dtype: DType,
    pub source: &'a [u8],
    pub target: &'a mut [u8],
}

/// Returns whether every element is finite.
pub fn copy_all(transfers: Vec<Transfer<'_>>) -> bool {
    let bytes = transfers.iter().map(|transfer| transfer.source.len()).sum();
    let pieces = transfers.into_iter().flat_map(|Transfer { dtype, source, target }| {
        let pairs = source.chunks(PIECE_BYTES).zip(target.chunks_mut(PIECE_BYTES));
        pairs.map(move |(source, target)| Transfer { dtype, source, target })
    });
    let work = |piece: Transfer<'_>| {
        piece.target.copy_from_slice(piece.source);
        has_non_finite(piece.dtype, piece.source)
    };
    !combine(bytes, pieces, work, |a, b| a | b)
}

/// The element at this index. A large integer is rounded.
pub fn element(dtype: DType, bytes: &[u8], index: usize) -> f64 {
    fn bits<const N: usize>(bytes: &[u8], index: usize) -> [u8; N] {
        bytes.as_chunks().0[index]
    }
    match dtype {
        DType::F16 => half::f16::from_ne_bytes(bits(bytes, index)).to_f64(),
        DType::Bf16 => half::bf16::from_ne_bytes(bits(bytes, index)).to_f64(),
        DType::F32 => f32::from_ne_bytes(bits(bytes, index)).into(),
        DType::F64 => f64::from_ne_bytes(bits(bytes, index)),
        DType::I32 => i32::from_ne_bytes(bits(bytes, index)).into(),
        DType::I64 => i64::from_ne_bytes(bits(bytes, index)) as f64,
    }
}

/// Whether two vectors of one length differ in value. Both zeros are equal, and so are all NaNs.
pub fn differ(dtype: DType, one: &[u8], other: &[u8]) -> bool {
    let differs = |index| {
        let (one, other) = (element(dtype, one, index), element(dtype, other, index));
        one != other && !(one.is_nan() && other.is_nan())
    };
    one != other && (dtype.is_integer() || (0..one.len() / dtype.size()).any(differs))
}

fn squares(dtype: DType, bytes: &[u8]) -> f64 {
    match dtype {
        DType::F16 => squares_of(bytes, |bits| half::f16::from_ne_bytes(bits).to_f32_const()),
        DType::Bf16 => squares_of(bytes, |bits| f32::from_bits(u32::from(u16::from_ne_bytes(bits)) << 16)),
        DType::F32 => squares_of(bytes, f32::from_ne_bytes),
        DType::F64 => bytes.as_chunks().0.iter().map(|bits| f64::from_ne_bytes(*bits).powi(2)).sum(),
        DType::I32 | DType::I64 => 0.0,
    }
}

/// Separate sums let the compiler use vectors.
fn squares_of<const N: usize>(bytes: &[u8], value: impl Fn([u8; N]) -> f32) -> f64 {
    let (rows, rest) = bytes.as_chunks::<N>().0.as_chunks::<32>();
    let mut sums = [0.0; 32];
    for row in rows {
        for (sum, bits) in sums.iter_mut().zip(row) {
            *sum += value(*bits) * value(*bits);
        }
    }
    sums.into_iter().chain(rest.iter().map(|bits| value(*bits) * value(*bits))).map(f64::from).sum()
}

fn has_non_finite(dtype: DType, bytes: &[u8]) -> bool {
    /// Unlike `Iterator::any`, it has no branch, and so uses vectors.
    fn any<const N: usize>(bytes: &[u8], test: impl Fn([u8; N]) -> bool) -> bool {
        bytes.as_chunks().0.iter().fold(false, |found, bits| found | test(*bits))
    }
    match dtype {
        DType::F16 => any(bytes, |bits| !half::f16::from_ne_bytes(bits).is_finite()),
        DType::Bf16 => any(bytes, |bits| !half::bf16::from_ne_bytes(bits).is_finite()),
        DType::F32 => any(bytes, |bits| !f32::from_ne_bytes(bits).is_finite()),
        DType::F64 => any(bytes, |bits| !f64::from_ne_bytes(bits).is_finite()),
        DType::I32 | DType::I64 => false,
    }
}

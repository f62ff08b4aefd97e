//! A 64-bit digest of many megabytes, at the speed of reading them, in Rust and in NumPy alike.
//!
//! The bytes are rows of words. Each block of rows is summed down its columns, and each column sum is mixed with its
//! position. Any one changed word changes the digest. Several go unnoticed only if they cancel within a column of a
//! block, as would two pieces that swap places by a multiple of the row length, which has the factor 61 to make that
//! unlikely. It is proof against bugs, not against an adversary.

use multiversion::multiversion;

pub const ROW_WORDS: usize = 8 * 61;
pub const ROW_BYTES: usize = 8 * ROW_WORDS;
const BLOCK_ROWS: usize = 64;
pub const GOLDEN: u64 = 0x9e37_79b9_7f4a_7c15;

/// Little-endian words.
pub type Row = [u8; ROW_BYTES];

/// The finaliser of SplitMix64: a bijection in which every bit affects every other.
#[inline(always)]
pub fn mix(x: u64) -> u64 {
    let x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}

#[derive(Clone)]
pub struct Digest {
    columns: [u64; ROW_WORDS],
    rows: usize,
    position: u64,
    total: u64,
}

impl Default for Digest {
    fn default() -> Self {
        Self { columns: [0; ROW_WORDS], rows: 0, position: 0, total: 0 }
    }
}

impl Digest {
    /// Of bytes padded with zeros to whole rows.
    pub fn of(bytes: &[u8]) -> u64 {
        let mut digest = Self::default();
        let mut rows = Rows::new(|row| digest.add(row));
        rows.push(bytes);
        rows.finish();
        digest.finish()
    }

    pub fn add(&mut self, row: &Row) {
        add_row(self.next_row(), row);
    }

    /// For a caller that makes the row as it goes, and must then add each of its words to its column, wrapping.
    #[inline]
    pub fn next_row(&mut self) -> &mut [u64; ROW_WORDS] {
        if self.rows == BLOCK_ROWS {
            self.close_block();
        }
        self.rows += 1;
        &mut self.columns
    }

    pub fn finish(mut self) -> u64 {
        if self.rows > 0 {
            self.close_block();
        }
        self.total
    }

    fn close_block(&mut self) {
        for column in &mut self.columns {
            self.position = self.position.wrapping_add(GOLDEN);
            self.total = self.total.wrapping_add(mix(std::mem::take(column).wrapping_add(self.position)));
        }
        self.rows = 0;
    }
}

#[multiversion(targets("x86_64+avx2"))]
fn add_row(columns: &mut [u64; ROW_WORDS], row: &Row) {
    for (column, word) in columns.iter_mut().zip(row.as_chunks().0) {
        *column = column.wrapping_add(u64::from_le_bytes(*word));
    }
}

/// Cuts a stream of pieces into rows. A row that lies within one piece is passed on without a copy.
pub struct Rows<F> {
    each: F,
    partial: Row,
    bytes: usize,
}

impl<F: FnMut(&Row)> Rows<F> {
    pub fn new(each: F) -> Self {
        Self { each, partial: [0; ROW_BYTES], bytes: 0 }
    }

    pub fn push(&mut self, mut piece: &[u8]) {
        while !piece.is_empty() {
            let filled = self.bytes % ROW_BYTES;
            let (head, rest) = piece.split_at(piece.len().min(ROW_BYTES - filled));
            if let Ok(row) = head.try_into() {
                (self.each)(row);
            } else {
                self.partial[filled..filled + head.len()].copy_from_slice(head);
                if filled + head.len() == ROW_BYTES {
                    (self.each)(&self.partial);
                }
            }
            self.bytes += head.len();
            piece = rest;
        }
    }

    /// Pushes zeros until the stream is this long.
    pub fn pad_to(&mut self, bytes: usize) {
        while self.bytes < bytes {
            self.push(&const { [0; ROW_BYTES] }[..ROW_BYTES.min(bytes - self.bytes)]);
        }
    }

    pub fn finish(mut self) {
        self.pad_to(self.bytes.next_multiple_of(ROW_BYTES));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn noise(bytes: usize) -> Vec<u8> {
        (0..bytes as u64).map(|index| mix(index) as u8).collect()
    }

    #[test]
    fn the_cut_of_the_pieces_makes_no_difference() {
        let bytes = noise(300_001);
        for size in [1, 7, ROW_BYTES, ROW_BYTES + 1, 100_000] {
            let mut digest = Digest::default();
            let mut rows = Rows::new(|row| digest.add(row));
            bytes.chunks(size).for_each(|piece| rows.push(piece));
            rows.finish();
            assert_eq!(digest.finish(), Digest::of(&bytes), "{size}");
        }
    }

    #[test]
    fn a_flipped_bit_or_swapped_chunks_change_it() {
        let bytes = noise(600_000);
        for index in (0..bytes.len()).step_by(9973).chain([bytes.len() - 1]) {
            let mut flipped = bytes.clone();
            flipped[index] ^= 0x80;
            assert_ne!(Digest::of(&flipped), Digest::of(&bytes), "{index}");
        }
        for size in (0..19).map(|power| 1 << power) {
            let mut swapped = bytes.clone();
            swapped[..2 * size].rotate_left(size);
            assert_ne!(Digest::of(&swapped), Digest::of(&bytes), "{size}");
        }
    }
}

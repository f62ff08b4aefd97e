//! A sum of squares that no order changes. `python/instep/torch/_adamw/norm.py` describes it.

use std::ops::Range;

use multiversion::multiversion;

use super::elements::{Column, TILE, tiles};

const BINS: usize = 18;
const LOWEST_EXPONENT: i64 = -317;
const INFINITY: u32 = 0x7F80_0000;

#[derive(Default)]
pub struct Sums {
    /// How many tiles have had their largest element in each bin. The first two count infinities and NaNs.
    tops: [i64; BINS],
    digits: [i128; BINS],
}

impl Sums {
    /// # Safety
    /// The tensor has these elements, and nothing else uses them meanwhile.
    pub unsafe fn add(&mut self, tensor: Column, range: Range<usize>) {
        // SAFETY: the caller's promise.
        unsafe { add(self, tensor, range) }
    }

    pub fn numbers(&self) -> Vec<i64> {
        let lows = self.digits.map(|sum| i64::from(sum as u32));
        let highs = self.digits.map(|sum| (sum >> 32) as i64);
        [self.tops, lows, highs].concat()
    }
}

/// Adding it to a square rounds that to the bin's unit, and leaves the number of units in the sum's low bits.
#[inline(always)]
fn rounder(bin: usize) -> f64 {
    f64::from_bits(((32 * bin as i64 + LOWEST_EXPONENT + 52 + 1023) as u64) << 52 | 1 << 51)
}

/// # Safety
/// As for [`Sums::add`].
#[multiversion(targets("x86_64+avx2+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
unsafe fn add(sums: &mut Sums, tensor: Column, range: Range<usize>) {
    let tile = &mut [0.0; TILE];
    for range in tiles(range) {
        // SAFETY: the caller's promise.
        let values = unsafe { tensor.load(&range, tile) };
        let largest = values.iter().fold(0, |largest, value| value.abs().to_bits().max(largest));
        if largest >= INFINITY {
            sums.tops[usize::from(largest > INFINITY)] += 1;
            continue;
        }
        let top = (largest >> 27) as usize + 2;
        let rounders = [top, top - 1, top - 2].map(rounder);
        let mut bits = [0u64; 3];
        for value in values.iter().map(|value| f64::from(*value)) {
            let mut rest = value * value;
            for (bits, rounder) in bits.iter_mut().zip(rounders) {
                let sum = rest + rounder;
                *bits = bits.wrapping_add(sum.to_bits());
                rest -= sum - rounder;
            }
        }
        sums.tops[top] += 1;
        for (place, (bits, rounder)) in bits.into_iter().zip(rounders).enumerate() {
            let digits = bits.wrapping_sub(rounder.to_bits().wrapping_mul(values.len() as u64));
            sums.digits[top - place] += i128::from(digits as i64);
        }
    }
}

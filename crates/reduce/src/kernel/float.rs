//! The four float formats, and the way from each to the type that it is summed in and back.
//!
//! The half-precision conversions are written as plain arithmetic and selects, which the compiler vectorises inside
//! the summing loop. A library's, called for each element, would not be.

use bytemuck::Pod;
use num_traits::PrimInt;

pub(super) trait Float {
    /// The format's bits, as a signed integer.
    type Bits: Pod + PrimInt;
    type Wide: Pod + num_traits::Float;
    const INFINITY: Self::Bits;
    /// The one NaN that results hold: positive and quiet, with no payload.
    const NAN: Self::Bits;

    /// Exact.
    fn widen(bits: Self::Bits) -> Self::Wide;
    /// To nearest, ties to even. `wide` is not a NaN.
    fn round(wide: Self::Wide) -> Self::Bits;
}

macro_rules! native {
    ($float:ty, $bits:ty, $nan:expr) => {
        impl Float for $float {
            type Bits = $bits;
            type Wide = Self;
            const INFINITY: $bits = <$float>::INFINITY.to_bits() as $bits;
            const NAN: $bits = $nan;

            #[inline(always)]
            fn widen(bits: $bits) -> Self {
                Self::from_bits(bits.cast_unsigned())
            }

            #[inline(always)]
            fn round(wide: Self) -> $bits {
                wide.to_bits().cast_signed()
            }
        }
    };
}

native!(f32, i32, 0x7fc0_0000);
native!(f64, i64, 0x7ff8_0000_0000_0000);

/// Drops the low `count` bits, to nearest with ties to even. A carry runs into the exponent, as it should.
#[inline(always)]
fn round_off(bits: u32, count: u32) -> u32 {
    bits.wrapping_add((1 << (count - 1)) - 1 + (bits >> count & 1)) >> count
}

/// The top half of an f32.
pub(super) struct Bf16;

impl Float for Bf16 {
    type Bits = i16;
    type Wide = f32;
    const INFINITY: i16 = 0x7f80;
    const NAN: i16 = 0x7fc0;

    #[inline(always)]
    fn widen(bits: i16) -> f32 {
        f32::from_bits(u32::from(bits.cast_unsigned()) << 16)
    }

    #[inline(always)]
    fn round(wide: f32) -> i16 {
        round_off(wide.to_bits(), 16) as i16
    }
}

/// IEEE 754 binary16.
pub(super) struct F16;

impl F16 {
    /// How many more bits of fraction an f32 has.
    const SHIFT: u32 = 13;
    /// The difference of the two exponent biases, in an f32's exponent field.
    const REBIAS: u32 = (127 - 15) << 23;
    const LEAST_NORMAL: f32 = 1.0 / (1 << 14) as f32;
    const LEAST_SUBNORMAL: f32 = 1.0 / (1 << 24) as f32;
}

impl Float for F16 {
    type Bits = i16;
    type Wide = f32;
    const INFINITY: i16 = 0x7c00;
    const NAN: i16 = 0x7e00;

    #[inline(always)]
    fn widen(bits: i16) -> f32 {
        let magnitude = i32::from(bits) & 0x7fff;
        let normal = ((magnitude as u32) << Self::SHIFT) + Self::REBIAS;
        let subnormal = (magnitude as f32 * Self::LEAST_SUBNORMAL).to_bits();
        let finite = if magnitude < 0x400 { subnormal } else { normal };
        let special = if magnitude >= Self::INFINITY.into() { f32::INFINITY.to_bits() } else { 0 };
        f32::from_bits(finite | special | (i32::from(bits) & i32::MIN) as u32)
    }

    #[inline(always)]
    fn round(wide: f32) -> i16 {
        let magnitude = wide.abs();
        let normal = round_off(magnitude.to_bits().wrapping_sub(Self::REBIAS), Self::SHIFT).min(Self::INFINITY as u32);
        // Just above 0.5, f32s are as far apart as subnormal f16s, so the addition does the rounding.
        let subnormal = (magnitude + 0.5).to_bits().wrapping_sub(0.5f32.to_bits());
        let unsigned = if magnitude < Self::LEAST_NORMAL { subnormal } else { normal };
        (unsigned | wide.to_bits() >> 16 & 0x8000) as i16
    }
}

#[cfg(test)]
mod tests {
    use half::{bf16, f16};

    use super::*;

    #[test]
    fn every_half_widens_as_the_half_crate_says() {
        let same = |ours: f32, theirs: f32| ours.to_bits() == theirs.to_bits() || ours.is_nan() && theirs.is_nan();
        for bits in 0..=u16::MAX {
            assert!(same(F16::widen(bits as i16), f16::from_bits(bits).to_f32()), "{bits:#x}");
            assert!(same(Bf16::widen(bits as i16), bf16::from_bits(bits).to_f32()), "{bits:#x}");
        }
    }

    #[test]
    fn every_tie_and_its_neighbours_round_as_the_half_crate_says() {
        // Every tie of either format is a multiple of 2^12.
        let near_ties = (0..1u32 << 20).flat_map(|high| [0, 1, 0xfff].map(|low| f32::from_bits(high << 12 | low)));
        for wide in near_ties.filter(|wide| !wide.is_nan()) {
            assert_eq!(F16::round(wide) as u16, f16::from_f32(wide).to_bits(), "{wide:e}");
            assert_eq!(Bf16::round(wide) as u16, bf16::from_f32(wide).to_bits(), "{wide:e}");
        }
    }
}

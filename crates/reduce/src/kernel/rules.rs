//! What each operation does to one element.

use std::marker::PhantomData;

use bytemuck::Pod;
use num_traits::{AsPrimitive, Bounded, Euclid, Float as _, PrimInt, WrappingAdd, WrappingMul, Zero};

use super::Factor;
use super::float::{Bf16, Float};

/// One operation on one type. Partials of all-zero bits must combine and finish to all-zero bits: they are the padding.
pub(super) trait Rule {
    /// An element of a tensor.
    type Narrow: Pod;
    /// An element of a partial.
    type Wide: Pod;
    /// A partial is kept and sent as a tensor is, and is wide only while it is summed.
    const ROUNDS_PARTIALS: bool = false;

    /// Combined with anything, it gives that thing exactly. It is the partial of a host with nothing to add.
    fn identity() -> Self::Wide;
    /// A factor in the form that `widen`, `rescale` and `finish` take.
    fn factor(_factor: Factor) -> Self::Wide {
        Self::identity()
    }
    fn widen(element: Self::Narrow, factor: Self::Wide) -> Self::Wide;
    /// Brings a partial to the scale of the sum that it is a term of.
    #[inline(always)]
    fn rescale(partial: Self::Wide, _factor: Self::Wide) -> Self::Wide {
        partial
    }
    fn combine(left: Self::Wide, right: Self::Wide) -> Self::Wide;
    /// `divisor` is the factor of a number that is never 0, and is 1 for anything but a mean.
    fn finish(sum: Self::Wide, divisor: Self::Wide) -> Self::Narrow;
    /// Whether the tensor's type can hold the result.
    #[inline(always)]
    fn fits(_sum: Self::Wide) -> bool {
        true
    }
    /// A quicker `finish`, and whether its result is right. Only a floating-point sum or mean that is not finite fails.
    #[inline(always)]
    fn finish_if_finite(sum: Self::Wide, divisor: Self::Wide) -> (Self::Narrow, bool) {
        (Self::finish(sum, divisor), true)
    }
}

/// Sums and both means of floats. A product is rounded before it is added: not every CPU can fuse the two.
///
/// The weights and the divisor of a mean are scaled by a power of two, so that no partial of finite terms is infinite.
/// That changes no bit of a result unless a scaled term is subnormal.
pub(super) struct FloatSum<F>(PhantomData<F>);

impl<F> FloatSum<F> {
    pub const RULE: Self = Self(PhantomData);
}

impl<F: Float> Rule for FloatSum<F>
where
    f64: AsPrimitive<F::Wide>,
{
    type Narrow = F::Bits;
    type Wide = F::Wide;

    /// Not +0, which would turn a sum of -0s into +0.
    #[inline(always)]
    fn identity() -> F::Wide {
        F::Wide::neg_zero()
    }

    fn factor(factor: Factor) -> F::Wide {
        (factor.weight.to_f64() * factor.scale).as_()
    }

    #[inline(always)]
    fn widen(element: F::Bits, factor: F::Wide) -> F::Wide {
        F::widen(element) * factor
    }

    #[inline(always)]
    fn rescale(partial: F::Wide, factor: F::Wide) -> F::Wide {
        partial * factor
    }

    #[inline(always)]
    fn combine(left: F::Wide, right: F::Wide) -> F::Wide {
        left + right
    }

    /// Which NaN an addition yields is up to the CPU and the compiler, so all become one.
    #[inline(always)]
    fn finish(sum: F::Wide, divisor: F::Wide) -> F::Bits {
        let mut result = sum / divisor;
        // Only rounding can take a mean of finite numbers past the greatest.
        if result.is_infinite() && sum.is_finite() {
            result = <F::Wide as num_traits::Float>::max_value().copysign(sum);
        }
        if result.is_nan() { F::NAN } else { F::round(result) }
    }

    #[inline(always)]
    fn finish_if_finite(sum: F::Wide, divisor: F::Wide) -> (F::Bits, bool) {
        let result = sum / divisor;
        // A finite sum may be too great for a narrower type.
        let rounded = F::round(result);
        (rounded, result.is_finite() & (rounded & F::Bits::max_value() != F::INFINITY))
    }
}

/// Both means of bfloat16, with each partial rounded to that type.
pub(super) struct RoundedMean;

type UnroundedMean = FloatSum<Bf16>;

impl Rule for RoundedMean {
    type Narrow = i16;
    type Wide = f32;
    const ROUNDS_PARTIALS: bool = true;

    #[inline(always)]
    fn identity() -> f32 {
        UnroundedMean::identity()
    }

    fn factor(factor: Factor) -> f32 {
        UnroundedMean::factor(factor)
    }

    #[inline(always)]
    fn widen(element: i16, factor: f32) -> f32 {
        UnroundedMean::widen(element, factor)
    }

    #[inline(always)]
    fn combine(left: f32, right: f32) -> f32 {
        UnroundedMean::combine(left, right)
    }

    /// Partials that were rounded up can take a mean of finite numbers past the greatest bfloat16.
    #[inline(always)]
    fn finish(sum: f32, divisor: f32) -> i16 {
        let result = UnroundedMean::finish(sum, divisor);
        if sum.is_finite() && result & i16::MAX == Bf16::INFINITY { result - 1 } else { result }
    }

    #[inline(always)]
    fn finish_if_finite(sum: f32, divisor: f32) -> (i16, bool) {
        UnroundedMean::finish_if_finite(sum, divisor)
    }
}

/// The least or greatest float. A partial is an integer that sorts as the float does, with -0 below +0, and with
/// every NaN at the end that wins.
pub(super) struct FloatExtreme<F, const MAX: bool>(PhantomData<F>);

impl<F: Float, const MAX: bool> FloatExtreme<F, MAX> {
    pub const RULE: Self = Self(PhantomData);

    /// Turns sign and magnitude into two's complement order, and back.
    #[inline(always)]
    fn reorder(bits: F::Bits) -> F::Bits {
        if bits < F::Bits::zero() { bits ^ F::Bits::max_value() } else { bits }
    }

    #[inline(always)]
    fn is_nan(bits: F::Bits) -> bool {
        bits & F::Bits::max_value() > F::INFINITY
    }
}

impl<F: Float, const MAX: bool> Rule for FloatExtreme<F, MAX> {
    type Narrow = F::Bits;
    type Wide = F::Bits;

    #[inline(always)]
    fn identity() -> F::Bits {
        IntExtreme::<F::Bits, MAX>::identity()
    }

    #[inline(always)]
    fn widen(element: F::Bits, _: F::Bits) -> F::Bits {
        if Self::is_nan(element) { !Self::identity() } else { Self::reorder(element) }
    }

    #[inline(always)]
    fn combine(left: F::Bits, right: F::Bits) -> F::Bits {
        IntExtreme::<F::Bits, MAX>::combine(left, right)
    }

    #[inline(always)]
    fn finish(extreme: F::Bits, _: F::Bits) -> F::Bits {
        let bits = Self::reorder(extreme);
        if Self::is_nan(bits) { F::NAN } else { bits }
    }
}

/// The sum of integers. `W` holds any honest sum; it wraps only so that a bad partial can't panic.
pub(super) struct IntSum<I, W>(PhantomData<(I, W)>);

impl<I, W> IntSum<I, W> {
    pub const RULE: Self = Self(PhantomData);
}

impl<I, W> Rule for IntSum<I, W>
where
    I: Pod + AsPrimitive<W>,
    W: Pod + PrimInt + WrappingAdd + AsPrimitive<I>,
{
    type Narrow = I;
    type Wide = W;

    #[inline(always)]
    fn identity() -> W {
        W::zero()
    }

    #[inline(always)]
    fn widen(element: I, _: W) -> W {
        element.as_()
    }

    #[inline(always)]
    fn combine(left: W, right: W) -> W {
        left.wrapping_add(&right)
    }

    #[inline(always)]
    fn finish(sum: W, _: W) -> I {
        sum.as_()
    }

    #[inline(always)]
    fn fits(sum: W) -> bool {
        let narrow: I = sum.as_();
        narrow.as_() == sum
    }
}

/// Both means of integers, rounded down. `W` holds any honest sum; it wraps only so that a bad partial can't panic.
pub(super) struct IntMean<I, W>(PhantomData<(I, W)>);

impl<I, W> IntMean<I, W> {
    pub const RULE: Self = Self(PhantomData);
}

impl<I, W> Rule for IntMean<I, W>
where
    I: Pod + AsPrimitive<W>,
    W: Pod + PrimInt + WrappingAdd + WrappingMul + Euclid + AsPrimitive<I> + AsPrimitive<f64>,
    u64: AsPrimitive<W>,
{
    type Narrow = I;
    type Wide = W;

    #[inline(always)]
    fn identity() -> W {
        W::zero()
    }

    /// Workers refuse a fraction here. One from a bad peer must still not become a divisor of 0.
    fn factor(factor: Factor) -> W {
        factor.weight.whole_part().max(1).as_()
    }

    #[inline(always)]
    fn widen(element: I, factor: W) -> W {
        element.as_().wrapping_mul(&factor)
    }

    #[inline(always)]
    fn combine(left: W, right: W) -> W {
        left.wrapping_add(&right)
    }

    #[inline(always)]
    fn finish(sum: W, divisor: W) -> I {
        if size_of::<W>() > size_of::<f64>() {
            return sum.div_euclid(&divisor).as_();
        }
        // No processor divides vectors of integers. An honest sum of i32s is below 2^53, so rounding moves the quotient by
        // less than 1 / divisor, and never up to the next integer. The addition leaves that integer in the low bits.
        let [sum, divisor]: [f64; 2] = [sum.as_(), divisor.as_()];
        let bits = ((sum / divisor).floor() + (3u64 << 51) as f64).to_bits();
        AsPrimitive::<I>::as_(AsPrimitive::<W>::as_(bits))
    }
}

/// The least or greatest integer.
pub(super) struct IntExtreme<I, const MAX: bool>(PhantomData<I>);

impl<I, const MAX: bool> IntExtreme<I, MAX> {
    pub const RULE: Self = Self(PhantomData);
}

impl<I: Pod + PrimInt, const MAX: bool> Rule for IntExtreme<I, MAX> {
    type Narrow = I;
    type Wide = I;

    #[inline(always)]
    fn identity() -> I {
        if MAX { I::min_value() } else { I::max_value() }
    }

    #[inline(always)]
    fn widen(element: I, _: I) -> I {
        element
    }

    #[inline(always)]
    fn combine(left: I, right: I) -> I {
        if MAX { left.max(right) } else { left.min(right) }
    }

    #[inline(always)]
    fn finish(extreme: I, _: I) -> I {
        extreme
    }
}

/// A gather, and a broadcast, where only the root is a source. No bit is interpreted, so NaNs keep their payloads.
pub(super) struct BitOr;

impl Rule for BitOr {
    type Narrow = u8;
    type Wide = u8;

    #[inline(always)]
    fn identity() -> u8 {
        0
    }

    #[inline(always)]
    fn widen(element: u8, _: u8) -> u8 {
        element
    }

    #[inline(always)]
    fn combine(left: u8, right: u8) -> u8 {
        left | right
    }

    #[inline(always)]
    fn finish(bits: u8, _: u8) -> u8 {
        bits
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mean_of_i32s_is_exact_beside_every_kind_of_whole_quotient() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..100_000 {
            let members = random.i64(1..=1 << 22) >> random.u32(..22) | 1;
            let mean = random.choice([i32::MIN + 1, -1, 0, i32::MAX, random.clone().i32(i32::MIN + 1..)]).unwrap();
            for sum in [-1, 0, 1].map(|rest| i64::from(mean) * members + rest % members) {
                let sum = sum.min(i64::from(i32::MAX) * members);
                assert_eq!(i64::from(IntMean::<i32, i64>::finish(sum, members)), sum.div_euclid(members));
            }
        }
    }
}

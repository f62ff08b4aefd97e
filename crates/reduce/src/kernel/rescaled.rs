//! Floating-point sums that overflow midway, although their result fits.
//!
//! Scaling every term down, as for a mean, would lose the bits of small terms, and wider partials would double the traffic.
//! So a sum is made as it is, and only its elements that are not finite are summed again, from terms that are divided by
//! [`SCALE`]. A partial that has such an element is followed by a *rescaled copy* of the same size and layout, of which only
//! those elements are read.

use std::marker::PhantomData;

use bytemuck::{cast_slice, cast_slice_mut};
use instep_protocol::tensor::{DType, Op, Signature};
use num_traits::{AsPrimitive, Float as _};

use super::Unaligned;
use super::float::{Bf16, Float};

/// A power of two, and far more than the members of any job.
pub(crate) const SCALE: u64 = 1 << 20;

/// A run of a partial, and the same run of its rescaled copy if it has one.
pub(crate) struct Partial<'a> {
    pub plain: &'a [u8],
    pub rescaled: Option<&'a [u8]>,
}

/// The second summation for one type.
pub(crate) trait Rescaling {
    /// Whether this run of a partial needs no rescaled copy.
    fn is_finite(&self, partial: &[u8]) -> bool;
    /// Writes the rescaled copy of the sum of `partials`.
    fn merge(&self, partials: &[Partial], rescaled: &mut [u8]);
    /// Replaces the elements of the `result` of `partials` that are not finite.
    fn finish(&self, partials: &[Partial], result: &mut [u8]);
}

/// `None` if no partial of such a tensor can overflow. That includes float16, which is summed in float32.
pub(crate) fn of(signature: &Signature) -> Option<&'static dyn Rescaling> {
    match (signature.op, signature.dtype) {
        (Op::Sum, DType::Bf16) => Some(&Rescaled::<Bf16>(PhantomData)),
        (Op::Sum, DType::F32) => Some(&Rescaled::<f32>(PhantomData)),
        (Op::Sum, DType::F64) => Some(&Rescaled::<f64>(PhantomData)),
        _ => None,
    }
}

struct Rescaled<F>(PhantomData<F>);

impl<F: Float> Rescaled<F>
where
    u64: AsPrimitive<F::Wide>,
{
    /// One element of the sum, divided by [`SCALE`]. A finite partial is scaled here even if it has a rescaled copy, since
    /// having one depends on its neighbours, and so on how chunks were cut.
    fn sum_at(partials: &[Partial], index: usize) -> F::Wide {
        let read = |bytes: &[u8]| cast_slice::<u8, Unaligned<F::Wide>>(bytes)[index].0;
        let mut sum = F::Wide::neg_zero();
        for partial in partials {
            let plain = read(partial.plain);
            let rescaled = partial.rescaled.filter(|_| !plain.is_finite());
            sum = sum + rescaled.map_or(plain / SCALE.as_(), read);
        }
        sum
    }
}

impl<F: Float> Rescaling for Rescaled<F>
where
    u64: AsPrimitive<F::Wide>,
{
    fn is_finite(&self, partial: &[u8]) -> bool {
        all(cast_slice(partial), F::Wide::is_finite)
    }

    fn merge(&self, partials: &[Partial], rescaled: &mut [u8]) {
        for (index, element) in cast_slice_mut(rescaled).iter_mut().enumerate() {
            *element = Unaligned(Self::sum_at(partials, index));
        }
    }

    fn finish(&self, partials: &[Partial], result: &mut [u8]) {
        let is_finite = |bits| F::widen(bits).is_finite();
        if all(cast_slice(result), is_finite) {
            return;
        }
        for (index, element) in cast_slice_mut::<u8, Unaligned<F::Bits>>(result).iter_mut().enumerate() {
            if !is_finite(element.0) {
                let sum = Self::sum_at(partials, index) * SCALE.as_();
                *element = Unaligned(if sum.is_nan() { F::NAN } else { F::round(sum) });
            }
        }
    }
}

/// Unlike [`Iterator::all`] it has no early exit, so that the loop vectorises.
fn all<T: Copy>(elements: &[Unaligned<T>], holds: impl Fn(T) -> bool) -> bool {
    elements.iter().fold(true, |all, element| all & holds(element.0))
}

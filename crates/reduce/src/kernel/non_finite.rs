//! Looks through one member's tensor for elements that are not finite.

use std::ops::Range;

use bytemuck::cast_slice;
use instep_protocol::tensor::{DType, GradientSign, Signature};
use num_traits::Float as _;

use super::Unaligned;
use super::float::{Bf16, F16, Float};

/// Elements between two chances to stop early. The loop over them has no exit, so it vectorises.
const RUN: usize = 1024;

/// Whether this `span` of a tensor that may be a gradient has such an element.
pub(crate) fn is_in(signature: &Signature, tensor: &[u8], span: Range<usize>) -> bool {
    let Some(sign) = signature.gradient_sign() else { return false };
    match signature.dtype {
        DType::F16 => search::<F16>(sign, tensor, span),
        DType::Bf16 => search::<Bf16>(sign, tensor, span),
        DType::F32 => search::<f32>(sign, tensor, span),
        DType::F64 => search::<f64>(sign, tensor, span),
        DType::I32 | DType::I64 => false,
    }
}

/// Minus infinity among finite numbers is usual in masks and logarithms, so it counts only in a named gradient.
fn search<F: Float>(sign: GradientSign, tensor: &[u8], span: Range<usize>) -> bool {
    let span = &tensor[span];
    let may_be_mask = || {
        sign != GradientSign::Name
            && !any::<F>(span, |value| value.is_nan() | (value == F::Wide::infinity()))
            && any::<F>(tensor, F::Wide::is_finite)
    };
    any::<F>(span, |value| !value.is_finite()) && !may_be_mask()
}

fn any<F: Float>(bytes: &[u8], holds: impl Fn(F::Wide) -> bool) -> bool {
    let elements: &[Unaligned<F::Bits>] = cast_slice(bytes);
    elements.chunks(RUN).any(|run| run.iter().fold(false, |any, element| any | holds(F::widen(element.0))))
}

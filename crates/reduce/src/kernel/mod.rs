//! The hot loop, written once for every type and operation. The arithmetic itself is in [`rules`].
//!
//! Each element is a left fold over the sources, so vector width and block size can't change a bit of it.

mod float;
pub(crate) mod non_finite;
pub(crate) mod rescaled;
mod rules;

use std::mem::discriminant;

use bytemuck::{Pod, Zeroable, cast_slice, cast_slice_mut};
use instep_protocol::tensor::{DType, Op, Signature};
use instep_protocol::weight::Weight;
use multiversion::multiversion;

use self::float::{Bf16, F16};
use self::rules::{BitOr, FloatExtreme, FloatSum, IntExtreme, IntMean, IntSum, RoundedMean, Rule};

/// The running sums stay in the first-level cache while every source streams past them.
const BLOCK_BYTES: usize = 16 << 10;
/// Sources read side by side in one pass over a block.
const SOURCES_A_PASS: usize = 4;

/// Room for one block of running sums, shared by all the tensors of a call.
#[repr(align(64))]
pub(crate) struct Block([u8; BLOCK_BYTES]);

impl Block {
    pub fn new() -> Self {
        Self([0; BLOCK_BYTES])
    }
}

/// One term of a sum.
pub(crate) struct Source<'a> {
    pub bytes: &'a [u8],
    pub form: Form,
    pub factor: Factor,
}

/// What a source's bytes are.
#[derive(Clone, Copy)]
pub(crate) enum Form {
    Tensor,
    Partial,
    /// A lone member's tensor in place of its host's partial, which this factor would have made of it.
    Lone(Factor),
}

/// What a term is multiplied by, or a sum divided by.
#[derive(Clone, Copy)]
pub(crate) struct Factor {
    pub weight: Weight,
    /// A power of two that keeps a floating-point partial from overflowing. Integers ignore it.
    pub scale: f64,
}

impl Factor {
    const ONE: Self = Self { weight: Weight::ONE, scale: 1.0 };
}

/// A result that its type can't hold, which would have been at this offset of `out`.
pub(crate) struct OverflowAt(pub usize);

/// A [`Rule`] applied to runs of bytes.
pub(crate) trait Kernel {
    /// Bytes of a partial for each byte of a tensor.
    fn widening(&self) -> usize;
    /// Sums `sources` that each cover `len` bytes of tensors, and appends a partial to `out`, or the result if there is a
    /// `divisor`. Returns whether it has finished a floating-point sum that is not finite.
    fn fold(
        &self,
        sources: &[Source],
        len: usize,
        divisor: Option<Factor>,
        block: &mut Block,
        out: &mut Vec<u8>,
    ) -> Result<bool, OverflowAt>;
}

/// The kernel for a tensor's type and operation.
pub(crate) fn of(signature: &Signature) -> &'static dyn Kernel {
    macro_rules! float {
        ($float:ty) => {
            match signature.op {
                Op::Sum | Op::Mean | Op::SampleMean | Op::RoundedMean | Op::RoundedSampleMean => {
                    &FloatSum::<$float>::RULE
                }
                Op::Min => &FloatExtreme::<$float, false>::RULE,
                Op::Max => &FloatExtreme::<$float, true>::RULE,
                Op::Broadcast(_) | Op::Gather => &BitOr,
            }
        };
    }
    macro_rules! int {
        ($int:ty, $sum:ty) => {
            match signature.op {
                Op::Sum => &IntSum::<$int, $sum>::RULE,
                Op::Mean | Op::RoundedMean => &IntMean::<$int, $sum>::RULE,
                Op::SampleMean | Op::RoundedSampleMean => &IntMean::<$int, i128>::RULE,
                Op::Min => &IntExtreme::<$int, false>::RULE,
                Op::Max => &IntExtreme::<$int, true>::RULE,
                Op::Broadcast(_) | Op::Gather => &BitOr,
            }
        };
    }
    match signature.dtype {
        DType::F16 => float!(F16),
        DType::Bf16 if signature.op.is_rounded() => &RoundedMean,
        DType::Bf16 => float!(Bf16),
        DType::F32 => float!(f32),
        DType::F64 => float!(f64),
        DType::I32 => int!(i32, i64),
        DType::I64 => int!(i64, i128),
    }
}

impl<R: Rule> Kernel for R {
    fn widening(&self) -> usize {
        if R::ROUNDS_PARTIALS { 1 } else { size_of::<R::Wide>() / size_of::<R::Narrow>() }
    }

    fn fold(
        &self,
        sources: &[Source],
        len: usize,
        divisor: Option<Factor>,
        block: &mut Block,
        out: &mut Vec<u8>,
    ) -> Result<bool, OverflowAt> {
        // A rounded partial is the result of a division by 1.
        fold::<R>(sources, len, divisor.or(R::ROUNDS_PARTIALS.then_some(Factor::ONE)), block, out)
    }
}

/// A [`Form`], known when the loop is compiled.
trait Input<R: Rule> {
    type Element: Pod;
    /// The factors are that of [`Form::Lone`], and the source's own.
    fn term(element: Self::Element, factors: [R::Wide; 2]) -> R::Wide;
}

struct Tensors;

impl<R: Rule> Input<R> for Tensors {
    type Element = R::Narrow;

    #[inline(always)]
    fn term(element: R::Narrow, [_, factor]: [R::Wide; 2]) -> R::Wide {
        R::widen(element, factor)
    }
}

struct Partials;

impl<R: Rule> Input<R> for Partials {
    type Element = R::Wide;

    #[inline(always)]
    fn term(element: R::Wide, [_, factor]: [R::Wide; 2]) -> R::Wide {
        R::rescale(element, factor)
    }
}

struct LoneTensors;

impl<R: Rule> Input<R> for LoneTensors {
    type Element = R::Narrow;

    /// One product of both factors could round differently.
    #[inline(always)]
    fn term(element: R::Narrow, [first, second]: [R::Wide; 2]) -> R::Wide {
        R::rescale(R::widen(element, first), second)
    }
}

/// Bytes from a socket or from a worker may start anywhere.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct Unaligned<T>(T);

/// Everything that this calls is inlined, so that it is all compiled anew for each target.
#[multiversion(targets("x86_64+avx512f+avx512bw+avx512dq+avx512vl", "x86_64+avx2"))]
fn fold<R: Rule>(
    sources: &[Source],
    len: usize,
    divisor: Option<Factor>,
    block: &mut Block,
    out: &mut Vec<u8>,
) -> Result<bool, OverflowAt> {
    let mut has_non_finite = false;
    let block: &mut [R::Wide] = cast_slice_mut(&mut block.0);
    let (elements, step) = (len / size_of::<R::Narrow>(), block.len());
    for at in (0..elements).step_by(step) {
        let sums = &mut block[..step.min(elements - at)];
        if sources.is_empty() {
            sums.fill(R::identity());
        }
        let runs = sources.chunk_by(|one, next| discriminant(&one.form) == discriminant(&next.form));
        for (nth, run) in runs.enumerate() {
            match run[0].form {
                Form::Partial if !R::ROUNDS_PARTIALS => add::<R, Partials>(sums, run, at, nth == 0),
                Form::Tensor | Form::Partial => add::<R, Tensors>(sums, run, at, nth == 0),
                Form::Lone(_) => add::<R, LoneTensors>(sums, run, at, nth == 0),
            }
        }
        match divisor {
            None => out.extend_from_slice(cast_slice(sums)),
            Some(divisor) => has_non_finite |= finish::<R>(sums, divisor, out)?,
        }
    }
    Ok(has_non_finite)
}

/// Adds sources of one form to `sums`, or begins those with them.
#[inline(always)]
fn add<R: Rule, I: Input<R>>(sums: &mut [R::Wide], sources: &[Source], at: usize, is_first: bool) {
    let (first, later) = sources.split_at(if is_first { sources.len().min(SOURCES_A_PASS) } else { 0 });
    match first.len() {
        0 => {}
        1 => pass::<R, I, 1, true>(sums, first, at),
        2 => pass::<R, I, 2, true>(sums, first, at),
        3 => pass::<R, I, 3, true>(sums, first, at),
        _ => pass::<R, I, SOURCES_A_PASS, true>(sums, first, at),
    }
    let (passes, rest) = later.as_chunks::<SOURCES_A_PASS>();
    for sources in passes {
        pass::<R, I, SOURCES_A_PASS, false>(sums, sources, at);
    }
    for source in rest {
        pass::<R, I, 1, false>(sums, std::slice::from_ref(source), at);
    }
}

#[inline(always)]
fn pass<R: Rule, I: Input<R>, const N: usize, const IS_FIRST: bool>(
    sums: &mut [R::Wide],
    sources: &[Source],
    at: usize,
) {
    let none: &[Unaligned<I::Element>] = &[];
    let mut columns = [(none, [R::identity(); 2]); N];
    for (column, source) in columns.iter_mut().zip(&sources[..N]) {
        let lone = if let Form::Lone(factor) = source.form { factor } else { Factor::ONE };
        *column = (&cast_slice(source.bytes)[at..][..sums.len()], [R::factor(lone), R::factor(source.factor)]);
    }
    // With one index for all, the bounds checks go and the loop vectorises.
    for i in 0..sums.len() {
        let mut sum = if IS_FIRST { R::identity() } else { sums[i] };
        for &(elements, factors) in &columns {
            sum = R::combine(sum, I::term(elements[i].0, factors));
        }
        sums[i] = sum;
    }
}

/// A divisor of 0 is a mean of nothing, which is left as zeros.
#[inline(always)]
fn finish<R: Rule>(sums: &[R::Wide], divisor: Factor, out: &mut Vec<u8>) -> Result<bool, OverflowAt> {
    let start = out.len();
    if let Some(index) = sums.iter().position(|&sum| !R::fits(sum)) {
        return Err(OverflowAt(start + index * size_of::<R::Narrow>()));
    }
    out.resize(start + sums.len() * size_of::<R::Narrow>(), 0);
    if divisor.weight == Weight::ZERO {
        return Ok(false);
    }
    let (results, divisor) = (cast_slice_mut(&mut out[start..]), R::factor(divisor));
    let mut non_finite = 0u32;
    for (result, &sum) in results.iter_mut().zip(sums) {
        let (finished, is_finite) = R::finish_if_finite(sum, divisor);
        *result = Unaligned(finished);
        non_finite += u32::from(!is_finite);
    }
    if non_finite > 0 {
        for (result, &sum) in results.iter_mut().zip(sums) {
            *result = Unaligned(R::finish(sum, divisor));
        }
    }
    Ok(non_finite > 0)
}

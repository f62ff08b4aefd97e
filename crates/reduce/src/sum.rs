//! Runs the kernels over a range of a round: first over a host's workers, then over hosts' partials.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use instep_protocol::Rank;
use instep_protocol::host::{Contributor, NonFinitePart};
use instep_protocol::tensor::{Op, Signature};
use instep_protocol::weight::Weight;
use serde::{Deserialize, Serialize};

use crate::Layout;
use crate::kernel::rescaled::{self, Partial, SCALE};
use crate::kernel::{self, Block, Factor, Form, OverflowAt, Source, non_finite};

/// An f32 holds every count up to this.
const EXACT_WEIGHTS: u64 = 1 << 24;

/// How many times a member's tensor counts under `op`. At 0 the tensor is not read, so even a NaN in it does no harm.
pub(crate) fn weight_in(contributor: &Contributor, op: Op) -> Weight {
    match op.unrounded() {
        Op::SampleMean => contributor.weight,
        Op::Broadcast(root) if contributor.rank != root => Weight::ZERO,
        _ => Weight::ONE,
    }
}

/// What every host knows of a step before it has heard from any other.
#[derive(Clone, Copy, Debug)]
pub struct Totals {
    /// Workers on all hosts together.
    pub members: u64,
    /// Their samples together.
    pub samples: u64,
}

impl Totals {
    /// The divisor and the scale of a sum whose terms have this total `weight` in a `sample_mean`.
    ///
    /// Unless members set their weights, no partial outweighs the step's samples, so all have the same scale.
    pub(crate) fn divisor(self, op: Op, weight: Weight) -> Factor {
        if op.is_rounded() {
            // Partials may be rounded up, so they get twice the room.
            let unrounded = self.divisor(op.unrounded(), weight);
            return Factor { scale: unrounded.scale / 2.0, ..unrounded };
        }
        let (weight, bound) = match op {
            Op::Mean => (self.members.into(), self.members),
            // Scaled for the step's samples, small terms with small weights would underflow.
            Op::SampleMean if Weight::ZERO < weight && weight < Weight::ONE => {
                let times = 1_u64 << (weight.to_f64().recip() as u64).ilog2();
                return Factor { weight, scale: times as f64 / 2.0 };
            }
            Op::SampleMean => {
                (weight, self.samples.max(weight.whole_part().saturating_add((!weight.is_whole()).into())))
            }
            _ => (Weight::ONE, 1),
        };
        // Weights that an f32 may round up get twice the room.
        let room = u128::from(bound).next_power_of_two() << u32::from(bound > EXACT_WEIGHTS || !weight.is_whole());
        Factor { weight, scale: 1.0 / room as f64 }
    }
}

/// All that [`sum_local`] depends on, besides the range and the tensors' bytes.
#[derive(Debug, PartialEq)]
pub struct Terms {
    signatures: Vec<Arc<Signature>>,
    weight: Weight,
    /// For each run of tensors with one operation, the scale and each contributor's weight.
    factors: Vec<(f64, Vec<Weight>)>,
}

impl Terms {
    pub fn of(signatures: &[Arc<Signature>], contributors: &[Contributor], totals: Totals) -> Self {
        let weight = contributors.iter().map(|contributor| contributor.weight).sum();
        let factors =
            |op| (totals.divisor(op, weight).scale, contributors.iter().map(|it| weight_in(it, op)).collect());
        let factors = signatures.chunk_by(|one, next| one.op == next.op).map(|run| factors(run[0].op)).collect();
        Self { signatures: signatures.to_vec(), weight, factors }
    }
}

/// A partial or a result.
#[derive(Clone, Debug, Default)]
pub struct Chunk {
    pub bytes: Bytes,
    pub summary: Summary,
}

/// What goes with a chunk's bytes.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Summary {
    /// In a partial, the total weight of the members that it covers.
    weight: Weight,
    /// The partial is one member's tensors as they are, and whoever merges it widens it.
    is_narrow: bool,
    /// In a result, whether a floating-point sum or mean has an element that is not finite.
    pub(crate) has_non_finite: bool,
}

impl Summary {
    fn narrow(only: &Contributor) -> Self {
        Self { weight: only.weight, is_narrow: true, has_non_finite: false }
    }

    /// Only such a partial may be [borrowed](borrow_local).
    pub fn is_narrow(self) -> bool {
        self.is_narrow
    }

    /// Of a narrow partial, which doesn't say whose it is.
    fn lone_member(self) -> Contributor {
        Contributor { rank: Rank::default(), weight: self.weight }
    }

    /// The size of `range` in such a partial, without a rescaled copy.
    pub(crate) fn partial_bytes(self, layout: &Layout, range: Range<u64>) -> usize {
        if self.is_narrow { (range.end - range.start) as usize } else { layout.partial_bytes(&range) }
    }
}

impl Chunk {
    /// Results, end to end.
    pub(crate) fn concatenate(results: &[Self]) -> Self {
        let bytes = Vec::from_iter(results.iter().map(|result| &result.bytes[..])).concat().into();
        let has_non_finite = results.iter().any(|result| result.summary.has_non_finite);
        Self { bytes, summary: Summary { has_non_finite, ..Summary::default() } }
    }
}

/// A host's partial of the shard at `range`, summed in the order of `contributors`.
///
/// `source(contributor, tensor)` gives that whole tensor, at any alignment. Its contents may be anything, but it
/// must be at least as long as its signature says.
///
/// The partial has [`Layout::partial_bytes`], or twice that if a floating-point sum in it is not finite. But a lone
/// member has nothing to sum, so its tensors are left as narrow as they are. That changes no bit of a result.
pub fn sum_local<'a>(
    layout: &Layout,
    range: Range<u64>,
    contributors: &[Contributor],
    totals: Totals,
    source: impl Fn(usize, usize) -> &'a [u8],
) -> Chunk {
    let len = (range.end - range.start) as usize;
    if let Some(only) = narrow_contributor(layout, range.clone(), contributors) {
        let mut out = Vec::with_capacity(len);
        for (tensor, span) in layout.spans(range) {
            let end = out.len() + span.len();
            out.extend_from_slice(&source(0, tensor)[unpadded(&layout.signatures()[tensor], span)]);
            out.resize(end, 0);
        }
        return Chunk { bytes: out.into(), summary: Summary::narrow(only) };
    }
    sum_widened(layout, range, contributors, totals, |who, tensor, part| &source(who, tensor)[part])
}

/// The same as [`sum_local`] without a copy, if the partial is a part of one tensor as it is. `lend(tensor)` gives all of that.
pub fn borrow_local(
    layout: &Layout,
    range: Range<u64>,
    contributors: &[Contributor],
    lend: impl FnOnce(usize) -> Bytes,
) -> Option<Chunk> {
    let only = narrow_contributor(layout, range.clone(), contributors)?;
    let (tensor, span) = layout.spans(range.clone()).next()?;
    let span = unpadded(&layout.signatures()[tensor], span);
    let is_whole = span.len() as u64 == range.end - range.start;
    is_whole.then(|| Chunk { bytes: lend(tensor).slice(span), summary: Summary::narrow(only) })
}

/// The host's lone member, if leaving its tensors as they are saves bytes or a pass.
fn narrow_contributor<'a>(layout: &Layout, range: Range<u64>, all: &'a [Contributor]) -> Option<&'a Contributor> {
    let ([only], len) = (all, (range.end - range.start) as usize) else { return None };
    // A narrow partial doesn't say whose it is.
    let needs_rank = |(tensor, _): (usize, _)| matches!(layout.signatures()[tensor].op, Op::Broadcast(_));
    let pays = layout.partial_bytes(&range) > len + len / 4 || widens_while_merging(layout, range.clone());
    (pays && !layout.spans(range).any(needs_rank)).then_some(only)
}

/// Whether [`merge`] can take a narrow partial of `range` as it is. Otherwise it makes a wide copy first.
fn widens_while_merging(layout: &Layout, range: Range<u64>) -> bool {
    let mut tensors = layout.spans(range).map(|(tensor, _)| &layout.signatures()[tensor]);
    tensors.all(|tensor| rescaled::of(tensor).is_none() && !tensor.op.is_rounded())
}

fn unpadded(tensor: &Signature, span: Range<usize>) -> Range<usize> {
    span.start..span.end.min(tensor.bytes() as usize)
}

/// This partial of `range`, as wide as any other.
fn widened(layout: &Layout, range: Range<u64>, partial: &Chunk, totals: Totals) -> Chunk {
    if !partial.summary.is_narrow {
        return partial.clone();
    }
    sum_widened(layout, range.clone(), &[partial.summary.lone_member()], totals, |_, tensor, part| {
        &partial.bytes[(layout.offset(tensor) + part.start as u64 - range.start) as usize..][..part.len()]
    })
}

/// `source(contributor, tensor, part)` gives those bytes of that tensor.
fn sum_widened<'a>(
    layout: &Layout,
    range: Range<u64>,
    contributors: &[Contributor],
    totals: Totals,
    source: impl Fn(usize, usize, Range<usize>) -> &'a [u8],
) -> Chunk {
    let weight = contributors.iter().map(|contributor| contributor.weight).sum();
    let mut out = Vec::with_capacity(layout.partial_bytes(&range));
    let is_finite =
        widen(layout, range.clone(), contributors, |op| totals.divisor(op, weight).scale, &source, &mut out);
    if !is_finite {
        widen(layout, range, contributors, |_| 1.0 / SCALE as f64, &source, &mut out);
    }
    Chunk { bytes: out.into(), summary: Summary { weight, ..Summary::default() } }
}

/// The members' parts of `range` that are not finite. The arguments are those of [`sum_local`].
///
/// It reads the tensors again, so call it only for a shard whose result is not finite.
pub fn find_non_finite<'a>(
    layout: &Layout,
    range: Range<u64>,
    contributors: &[Contributor],
    source: impl Fn(usize, usize) -> &'a [u8],
) -> Vec<NonFinitePart> {
    let mut found = Vec::new();
    for (index, span) in layout.spans(range) {
        let tensor = &layout.signatures()[index];
        let len = tensor.bytes() as usize;
        for (member, contributor) in contributors.iter().enumerate() {
            if weight_in(contributor, tensor.op) != Weight::ZERO
                && non_finite::is_in(tensor, &source(member, index)[..len], span.start..span.end.min(len))
            {
                found.push(NonFinitePart { member, tensor: tensor.clone() });
            }
        }
    }
    found
}

/// Appends a partial to `out`. Returns whether it needs no rescaled copy.
fn widen<'a>(
    layout: &Layout,
    range: Range<u64>,
    contributors: &[Contributor],
    scale: impl Fn(Op) -> f64,
    source: &impl Fn(usize, usize, Range<usize>) -> &'a [u8],
    out: &mut Vec<u8>,
) -> bool {
    let mut block = Block::new();
    let mut sources = Vec::with_capacity(contributors.len());
    let mut is_finite = true;
    for (tensor, span) in layout.spans(range) {
        let signature = &layout.signatures()[tensor];
        let kernel = kernel::of(signature);
        let data = unpadded(signature, span.clone());
        let weights = contributors.iter().map(|contributor| weight_in(contributor, signature.op));
        let counted = weights.enumerate().filter(|&(_, weight)| weight > Weight::ZERO);
        sources.clear();
        let scale = scale(signature.op);
        for (who, weight) in counted {
            let (bytes, factor) = (source(who, tensor, data.clone()), Factor { weight, scale });
            sources.push(Source { bytes, form: Form::Tensor, factor });
        }
        let start = out.len();
        let overflow = kernel.fold(&sources, data.len(), None, &mut block, out);
        debug_assert!(overflow.is_ok(), "a partial holds any sum");
        is_finite &= rescaled::of(signature).is_none_or(|rescaling| rescaling.is_finite(&out[start..]));
        out.resize(start + span.len() * kernel.widening(), 0);
    }
    is_finite
}

/// The sum of this tensor of a round is too large for its integer type.
#[derive(Debug)]
pub(crate) struct Overflow {
    pub tensor: usize,
}

/// Sums partials of `range` in order: into the result if `is_last`, and otherwise into another partial.
pub(crate) fn merge(
    layout: &Layout,
    range: Range<u64>,
    partials: &[Chunk],
    totals: Totals,
    is_last: bool,
) -> Result<Chunk, Overflow> {
    let partials = if widens_while_merging(layout, range.clone()) {
        Cow::Borrowed(partials)
    } else {
        partials.iter().map(|partial| widened(layout, range.clone(), partial, totals)).collect()
    };
    let weight = partials.iter().map(|partial| partial.summary.weight).sum();
    let mut summary = Summary { weight: if is_last { Weight::ZERO } else { weight }, ..Summary::default() };
    let partial_bytes = layout.partial_bytes(&range);
    let mut out = Vec::with_capacity(if is_last { (range.end - range.start) as usize } else { partial_bytes });
    let mut rescaled_copy = Vec::new();
    let mut block = Block::new();
    let mut sources = Vec::with_capacity(partials.len());
    let (mut at, mut narrow_at) = (0, 0);
    for (signature, bytes) in runs(layout, range.clone()) {
        let kernel = kernel::of(signature);
        let len = bytes * kernel.widening();
        sources.clear();
        let divisor = totals.divisor(signature.op, weight);
        for Chunk { bytes: partial, summary } in partials.iter() {
            let scale = totals.divisor(signature.op, summary.weight).scale;
            let factor = Factor { weight: Weight::ONE, scale: divisor.scale / scale };
            let weight = weight_in(&summary.lone_member(), signature.op);
            if !summary.is_narrow {
                sources.push(Source { bytes: &partial[at..at + len], form: Form::Partial, factor });
            } else if weight > Weight::ZERO {
                let form = Form::Lone(Factor { weight, scale });
                sources.push(Source { bytes: &partial[narrow_at..narrow_at + bytes], form, factor });
            }
        }
        let start = out.len();
        match kernel.fold(&sources, bytes, is_last.then_some(divisor), &mut block, &mut out) {
            Ok(has_non_finite) => summary.has_non_finite |= has_non_finite,
            Err(OverflowAt(offset)) => return Err(Overflow { tensor: layout.tensor_at(range.start + offset as u64) }),
        }
        if let Some(rescaling) = rescaled::of(signature) {
            let terms = partials.iter().map(|partial| {
                let (plain, copy) = partial.bytes.split_at(partial_bytes);
                Partial { plain: &plain[at..at + len], rescaled: copy.get(at..at + len) }
            });
            let terms = Vec::from_iter(terms);
            if is_last {
                rescaling.finish(&terms, &mut out[start..]);
            } else if !rescaling.is_finite(&out[start..]) {
                rescaled_copy.resize(partial_bytes, 0);
                rescaling.merge(&terms, &mut rescaled_copy[at..at + len]);
            }
        }
        at += len;
        narrow_at += bytes;
    }
    out.append(&mut rescaled_copy);
    Ok(Chunk { bytes: out.into(), summary })
}

/// Neighbours of one type and operation as a single run of bytes. Every kernel turns zeros into zeros, so the padding
/// between them can be summed like the rest, and hundreds of small tensors cost no more than one large.
fn runs(layout: &Layout, range: Range<u64>) -> Vec<(&Signature, usize)> {
    let mut runs: Vec<(&Signature, usize)> = Vec::new();
    for (tensor, span) in layout.spans(range) {
        let next = &*layout.signatures()[tensor];
        match runs.last_mut() {
            Some((last, bytes)) if (last.dtype, last.op) == (next.dtype, next.op) => *bytes += span.len(),
            _ => runs.push((next, span.len())),
        }
    }
    runs
}

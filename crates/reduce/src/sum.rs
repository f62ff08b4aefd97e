//! Runs the kernels over a range of a round: first over a host's workers, then over hosts' partials.

use std::ops::Range;

use bytes::Bytes;
use instep_protocol::Rank;
use instep_protocol::tensor::{Op, Signature};

use crate::Layout;
use crate::kernel::rescaled::{self, Partial, SCALE};
use crate::kernel::{self, Block, OverflowAt, Source};

/// One of a host's members.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Contributor {
    pub rank: Rank,
    /// Its samples in this step.
    pub weight: u64,
}

impl Contributor {
    /// How many times its tensor counts under `op`. At 0 the tensor is not read, so even a NaN in it does no harm.
    fn weight_in(&self, op: Op) -> u64 {
        match op {
            Op::SampleMean => self.weight,
            Op::Broadcast(root) => (self.rank == root).into(),
            _ => 1,
        }
    }
}

/// What the two kinds of mean are divided by.
#[derive(Clone, Copy, Debug)]
pub struct Totals {
    /// Workers on all hosts together.
    pub members: u64,
    /// Their samples together.
    pub weight: u64,
}

impl Totals {
    fn divisor(self, op: Op) -> u64 {
        match op {
            Op::Mean => self.members,
            Op::SampleMean => self.weight,
            _ => 1,
        }
    }
}

/// A host's partial of the shard at `range`, summed in the order of `contributors`.
///
/// `source(contributor, tensor)` gives that whole tensor, at any alignment. Its contents may be anything, but it
/// must be at least as long as its signature says.
///
/// The partial has [`Layout::partial_bytes`], or twice that if a floating-point sum in it is not finite.
pub fn sum_local<'a>(
    layout: &Layout,
    range: Range<u64>,
    contributors: &[Contributor],
    totals: Totals,
    source: impl Fn(usize, usize) -> &'a [u8],
) -> Bytes {
    let mut out = Vec::with_capacity(layout.partial_bytes(&range));
    let is_finite = widen(layout, range.clone(), contributors, |op| totals.divisor(op), &source, &mut out);
    if !is_finite {
        widen(layout, range, contributors, |_| SCALE, &source, &mut out);
    }
    out.into()
}

/// Appends a partial to `out`. Returns whether it needs no rescaled copy.
fn widen<'a>(
    layout: &Layout,
    range: Range<u64>,
    contributors: &[Contributor],
    divisor: impl Fn(Op) -> u64,
    source: &impl Fn(usize, usize) -> &'a [u8],
    out: &mut Vec<u8>,
) -> bool {
    let mut block = Block::new();
    let mut sources = Vec::with_capacity(contributors.len());
    let mut is_finite = true;
    for (tensor, span) in layout.spans(range) {
        let signature = &layout.signatures()[tensor];
        let kernel = kernel::of(signature);
        let data = span.start..span.end.min(signature.bytes() as usize);
        let weights = contributors.iter().map(|contributor| contributor.weight_in(signature.op));
        let counted = weights.enumerate().filter(|&(_, weight)| weight > 0);
        sources.clear();
        sources.extend(counted.map(|(who, weight)| Source { bytes: &source(who, tensor)[data.clone()], weight }));
        let start = out.len();
        kernel.widen(&sources, data.len(), divisor(signature.op), &mut block, out);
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

/// Sums partials of `range` in order: into the result if there are `totals`, and otherwise into another partial.
pub(crate) fn merge(
    layout: &Layout,
    range: Range<u64>,
    partials: &[Bytes],
    totals: Option<Totals>,
) -> Result<Bytes, Overflow> {
    let partial_bytes = layout.partial_bytes(&range);
    let mut out = Vec::with_capacity(if totals.is_some() { (range.end - range.start) as usize } else { partial_bytes });
    let mut rescaled_copy = Vec::new();
    let mut block = Block::new();
    let mut sources = Vec::with_capacity(partials.len());
    let mut at = 0;
    for (signature, bytes) in runs(layout, range.clone()) {
        let kernel = kernel::of(signature);
        let len = bytes * kernel.widening();
        sources.clear();
        sources.extend(partials.iter().map(|partial| Source { bytes: &partial[at..at + len], weight: 1 }));
        let divisor = totals.map(|totals| totals.divisor(signature.op));
        let start = out.len();
        if let Err(OverflowAt(offset)) = kernel.merge(&sources, len, divisor, &mut block, &mut out) {
            return Err(Overflow { tensor: layout.tensor_at(range.start + offset as u64) });
        }
        if let Some(rescaling) = rescaled::of(signature) {
            let terms = partials.iter().map(|partial| {
                let (plain, copy) = partial.split_at(partial_bytes);
                Partial { plain: &plain[at..at + len], rescaled: copy.get(at..at + len) }
            });
            let terms = Vec::from_iter(terms);
            if totals.is_some() {
                rescaling.finish(&terms, &mut out[start..]);
            } else if !rescaling.is_finite(&out[start..]) {
                rescaled_copy.resize(partial_bytes, 0);
                rescaling.merge(&terms, &mut rescaled_copy[at..at + len]);
            }
        }
        at += len;
    }
    out.append(&mut rescaled_copy);
    Ok(out.into())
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

//! Runs the kernels over a range of a round: first over a host's workers, then over hosts' partials.

use std::ops::Range;

use bytes::Bytes;
use instep_protocol::Rank;
use instep_protocol::tensor::{Op, Signature};

use crate::Layout;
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
pub fn sum_local<'a>(
    layout: &Layout,
    range: Range<u64>,
    contributors: &[Contributor],
    totals: Totals,
    source: impl Fn(usize, usize) -> &'a [u8],
) -> Bytes {
    let mut out = Vec::with_capacity(layout.partial_bytes(&range));
    let mut block = Block::new();
    let mut sources = Vec::with_capacity(contributors.len());
    for (tensor, span) in layout.spans(range) {
        let signature = &layout.signatures()[tensor];
        let kernel = kernel::of(signature);
        let data = span.start..span.end.min(signature.bytes() as usize);
        let weights = contributors.iter().map(|contributor| contributor.weight_in(signature.op));
        let counted = weights.enumerate().filter(|&(_, weight)| weight > 0);
        sources.clear();
        sources.extend(counted.map(|(who, weight)| Source { bytes: &source(who, tensor)[data.clone()], weight }));
        let padded_end = out.len() + span.len() * kernel.widening();
        kernel.widen(&sources, data.len(), totals.divisor(signature.op), &mut block, &mut out);
        out.resize(padded_end, 0);
    }
    out.into()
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
    let size = if totals.is_some() { (range.end - range.start) as usize } else { layout.partial_bytes(&range) };
    let mut out = Vec::with_capacity(size);
    let mut block = Block::new();
    let mut sources = Vec::with_capacity(partials.len());
    let mut at = 0;
    for (signature, bytes) in runs(layout, range.clone()) {
        let kernel = kernel::of(signature);
        let len = bytes * kernel.widening();
        sources.clear();
        sources.extend(partials.iter().map(|partial| Source { bytes: &partial[at..at + len], weight: 1 }));
        let divisor = totals.map(|totals| totals.divisor(signature.op));
        if let Err(OverflowAt(offset)) = kernel.merge(&sources, len, divisor, &mut block, &mut out) {
            return Err(Overflow { tensor: layout.tensor_at(range.start + offset as u64) });
        }
        at += len;
    }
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

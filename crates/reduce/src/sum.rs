//! Runs the kernels over a range of a round: first over a host's workers, then over hosts' partials.

use std::ops::Range;

use bytes::Bytes;
use instep_protocol::Rank;
use instep_protocol::tensor::{Op, Signature};

use crate::Layout;
use crate::kernel::{self, Block, Source};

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
pub(crate) struct Totals {
    pub members: u64,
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
    source: impl Fn(usize, usize) -> &'a [u8],
) -> Bytes {
    sum_rest(layout, range, contributors, source, |_| None)
}

/// Each tensor's whole partial, made ahead of its round.
pub fn sum_ahead<'a>(
    layout: &Layout,
    contributors: &[Contributor],
    source: impl Fn(usize, usize) -> &'a [u8],
) -> Vec<Bytes> {
    let all = sum_local(layout, 0..layout.bytes(), contributors, source);
    let edge = |tensor| layout.partial_bytes(&(0..layout.offset(tensor)));
    (0..layout.signatures().len()).map(|tensor| all.slice(edge(tensor)..edge(tensor + 1))).collect()
}

/// As [`sum_local`], but copies the partials that `ahead` has from [`sum_ahead`].
pub fn sum_rest<'a, 'b>(
    layout: &Layout,
    range: Range<u64>,
    contributors: &[Contributor],
    source: impl Fn(usize, usize) -> &'a [u8],
    ahead: impl Fn(usize) -> Option<&'b [u8]>,
) -> Bytes {
    let mut out = Vec::with_capacity(layout.partial_bytes(&range));
    let mut block = Block::new();
    let mut sources = Vec::with_capacity(contributors.len());
    for (tensor, span) in layout.spans(range) {
        let signature = &layout.signatures()[tensor];
        let kernel = kernel::of(signature);
        if let Some(partial) = ahead(tensor) {
            out.extend_from_slice(&partial[span.start * kernel.widening()..span.end * kernel.widening()]);
            continue;
        }
        let data = span.start..span.end.min(signature.bytes() as usize);
        let weights = contributors.iter().map(|contributor| contributor.weight_in(signature.op));
        let counted = weights.enumerate().filter(|&(_, weight)| weight > 0);
        sources.clear();
        sources.extend(counted.map(|(who, weight)| Source { bytes: &source(who, tensor)[data.clone()], weight }));
        let padded_end = out.len() + span.len() * kernel.widening();
        kernel.widen(&sources, data.len(), &mut block, &mut out);
        out.resize(padded_end, 0);
    }
    out.into()
}

/// Sums partials of `range` in order: into the result if there are `totals`, and otherwise into another partial.
pub(crate) fn merge(layout: &Layout, range: Range<u64>, partials: &[Bytes], totals: Option<Totals>) -> Bytes {
    let size = if totals.is_some() { (range.end - range.start) as usize } else { layout.partial_bytes(&range) };
    let mut out = Vec::with_capacity(size);
    let mut block = Block::new();
    let mut sources = Vec::with_capacity(partials.len());
    let mut at = 0;
    for (signature, bytes) in runs(layout, range) {
        let kernel = kernel::of(signature);
        let len = bytes * kernel.widening();
        sources.clear();
        sources.extend(partials.iter().map(|partial| Source { bytes: &partial[at..at + len], weight: 1 }));
        kernel.merge(&sources, len, totals.map(|totals| totals.divisor(signature.op)), &mut block, &mut out);
        at += len;
    }
    out.into()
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

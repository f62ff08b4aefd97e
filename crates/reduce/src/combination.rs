//! One tensor's result from copies that all lie in this process's memory, as those of a group's processes do.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use instep_protocol::tensor::Signature;
use instep_protocol::weight::Weight;

use crate::kernel::{self, Block, Factor, Form, Source};
use crate::sum::{merge, weight_in};
use crate::{Contributor, Layout, Totals, sum_local};

/// So much of a result stays in the cache until it is written.
const PIECE_BYTES: usize = 32 << 10;

pub struct Combination {
    layout: Layout,
    contributors: Vec<Contributor>,
    totals: Totals,
}

impl Combination {
    /// The contributors have so many `samples` together.
    pub fn new(signature: Signature, contributors: Vec<Contributor>, samples: u64) -> Self {
        let totals = Totals { members: contributors.len() as u64, samples };
        Self { layout: Layout::new(vec![Arc::new(signature)]), contributors, totals }
    }

    /// The pieces of the result, which can be computed side by side. The last includes the tensor's padding.
    pub fn ranges(&self) -> impl Iterator<Item = Range<u64>> + Send {
        (0..self.layout.shards()).map(|shard| self.layout.shard(shard))
    }

    /// `copy` gives a contributor's whole tensor. `None` if a sum is too large for its integer type.
    pub fn result<'a>(&self, range: Range<u64>, copy: impl Fn(usize) -> &'a [u8]) -> Option<Bytes> {
        let partial = sum_local(&self.layout, range.clone(), &self.contributors, self.totals, |who, _| copy(who));
        merge(&self.layout, range, &[partial], self.totals, true).ok().map(|result| result.bytes)
    }

    /// Gives `write` the bits of [`Self::result`] in pieces, each with its offset and without padding. Those parts of
    /// the copies are not read again, so it may overwrite one. Returns `false` if a sum is too large for its integer type.
    ///
    /// It reads and writes each byte once, and needs no partial. See journal/additive-passes.md.
    pub fn stream<'a>(
        &self,
        range: Range<u64>,
        copy: impl Fn(usize) -> &'a [u8],
        mut write: impl FnMut(u64, &[u8]),
    ) -> bool {
        let signature = &self.layout.signatures()[0];
        let divisor = self.totals.divisor(signature.op, self.contributors.iter().map(|it| it.weight).sum());
        let weights = self.contributors.iter().map(|contributor| weight_in(contributor, signature.op));
        let counted = Vec::from_iter(weights.enumerate().filter(|(_, weight)| *weight > Weight::ZERO));
        let (mut block, mut sources, mut out) = (Block::new(), Vec::new(), Vec::new());
        let end = range.end.min(signature.bytes()) as usize;
        for start in (range.start as usize..end).step_by(PIECE_BYTES) {
            let piece = start..end.min(start + PIECE_BYTES);
            sources.clear();
            sources.extend(counted.iter().map(|&(who, weight)| Source {
                bytes: &copy(who)[piece.clone()],
                form: Form::Tensor,
                factor: Factor { weight, scale: divisor.scale },
            }));
            out.clear();
            match kernel::of(signature).fold(&sources, piece.len(), Some(divisor), &mut block, &mut out) {
                Ok(false) => write(start as u64, &out),
                // A sum that has overflowed midway is made again, from smaller terms.
                Ok(true) => match self.result(start as u64..piece.end as u64, &copy) {
                    Some(result) => write(start as u64, &result),
                    None => return false,
                },
                Err(_) => return false,
            }
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use instep_protocol::Rank;
    use instep_protocol::tensor::{DType, Op};

    use super::*;

    #[test]
    fn a_streamed_result_has_the_same_bits() {
        let mut random = fastrand::Rng::with_seed(1);
        let ops = [Op::Mean, Op::SampleMean, Op::Sum, Op::Min, Op::Max, Op::Gather, Op::Broadcast(Rank(0))];
        for (dtype, op) in DType::ALL.into_iter().flat_map(|dtype| ops.map(|op| (dtype, op))) {
            // Some bytes make NaN and overflows, and small ones make neither.
            for (weights, greatest) in
                [(&[3, 1][..], 255), (&[0, 5, 2], 40), (&[0, 0], 255), (&[7], 255), (&[1, 9], 40)]
            {
                let signature = Signature { name: String::new(), dtype, op, shape: [40_003][..].into() };
                let mut bytes = || Vec::from_iter((0..signature.bytes()).map(|_| random.u8(..=greatest)));
                let copies = Vec::from_iter(weights.iter().map(|_| bytes()));
                let contributor =
                    |(&weight, rank): (&u64, u32)| Contributor { rank: Rank(rank), weight: weight.into() };
                let combination = Combination::new(signature, weights.iter().zip(0..).map(contributor).collect(), 9);
                for range in combination.ranges() {
                    let (mut streamed, copy) = (Vec::new(), |who: usize| &copies[who][..]);
                    let fits = combination.stream(range.clone(), copy, |offset, piece| {
                        assert_eq!(offset, range.start + streamed.len() as u64);
                        streamed.extend_from_slice(piece);
                    });
                    let len = (range.end as usize).min(copies[0].len()) - range.start as usize;
                    let whole = combination.result(range, copy).map(|whole| whole[..len].to_vec());
                    assert!(fits.then_some(streamed) == whole, "{dtype:?} {op} {weights:?}");
                }
            }
        }
    }
}

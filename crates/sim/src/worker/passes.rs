//! The sum of a worker's passes in its arena, as the library keeps it in an additive job.

use bytes::Bytes;
use instep_protocol::tensor::Signature;
use instep_protocol::{Rank, encode};
use instep_reduce::{Combination, Contributor};

use super::Arena;

/// What the earlier passes have left in the arena.
pub struct KeptSum {
    /// Those to which the present pass has yet to be added.
    tensors: Vec<(Vec<u8>, Bytes)>,
    pub weight: u64,
    samples: u64,
}

impl KeptSum {
    /// The arena has `kept` of the hand's `samples`. `None` if a tensor is there twice.
    pub fn read(arena: &Arena, kept: u64, samples: u64) -> Option<Self> {
        let tensors = arena.tensors.clone();
        let has_repeat = (0..tensors.len()).any(|at| tensors[..at].iter().any(|(other, _)| *other == tensors[at].0));
        (!has_repeat).then(|| Self { tensors, weight: arena.weight.unwrap_or(kept), samples })
    }

    pub fn is_matched(&self) -> bool {
        self.tensors.is_empty()
    }

    /// The sum with the present pass's tensor. `None` if there is nothing to add that to.
    pub fn add(&mut self, signature: &Signature, data: &Bytes, weight: u64) -> Option<Bytes> {
        let encoded = encode(signature);
        let (_, kept) = self.tensors.remove(self.tensors.iter().position(|(kept, _)| *kept == encoded)?);
        let contributors = [self.weight, weight].map(|weight| Contributor { rank: Rank(0), weight: weight.into() });
        let combination = Combination::new(signature.clone(), contributors.into(), self.samples);
        let parts = combination.ranges().map(|range| combination.result(range, |at| [&kept, data][at]));
        Some(Bytes::from(parts.collect::<Option<Vec<Bytes>>>()?.concat()).slice(..data.len()))
    }
}

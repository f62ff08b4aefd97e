//! One tensor's result from copies that all lie in this process's memory, as those of a group's processes do.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use instep_protocol::tensor::Signature;

use crate::sum::merge;
use crate::{Contributor, Layout, Totals, sum_local};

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
}

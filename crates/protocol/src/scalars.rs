//! The single numbers among a step's results, such as the loss, on their way from rank 0 to the page and the metrics.
//!
//! Nothing is decided by them, so a report that is lost is not repeated.

use serde::{Deserialize, Serialize};

use crate::Step;
use crate::status::StepScalars;

/// Each name is a series in Prometheus, and a chart on the page.
pub const MOST_SCALARS: usize = 32;
pub const LONGEST_NAME: usize = 128;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Scalars {
    pub step: Step,
    /// Each name, with the bits of its value as an `f64`.
    pub bits: Vec<(String, u64)>,
}

impl From<Scalars> for StepScalars {
    fn from(Scalars { step, bits }: Scalars) -> Self {
        Self { step, values: bits.into_iter().map(|(name, bits)| (name, f64::from_bits(bits))).collect() }
    }
}

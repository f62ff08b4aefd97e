//! A member's weight in a `sample_mean`. See journal/weights.md.

use std::iter::Sum;
use std::ops::{Add, RangeInclusive};

use serde::{Deserialize, Serialize};

/// A fixed-point number with 64 bits on each side of the point. Unlike floats, weights add up exactly in any order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Weight(u128);

impl Weight {
    pub const ZERO: Self = Self(0);
    pub const ONE: Self = Self(1 << 64);
    /// What a user may set, apart from zero. The least still has the precision of an f32, and 18,000 of the greatest
    /// still add up.
    pub const RANGE: RangeInclusive<f64> = 1e-12..=1e15;

    /// `None` unless the value is zero or in [`Self::RANGE`].
    pub fn new(value: f64) -> Option<Self> {
        (value == 0.0 || Self::RANGE.contains(&value)).then(|| Self((value * Self::ONE.0 as f64).round() as u128))
    }

    /// It converts each half by itself, since no CPU has an instruction for a u128.
    #[inline]
    pub fn to_f64(self) -> f64 {
        self.whole_part() as f64 + self.0 as u64 as f64 / Self::ONE.0 as f64
    }

    pub fn whole_part(self) -> u64 {
        (self.0 / Self::ONE.0) as u64
    }

    pub fn is_whole(self) -> bool {
        self.0.is_multiple_of(Self::ONE.0)
    }
}

impl From<u64> for Weight {
    fn from(count: u64) -> Self {
        Self(u128::from(count) * Self::ONE.0)
    }
}

/// It saturates, so that no weight from a peer can cause a panic.
impl Add for Weight {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(self.0.saturating_add(other.0))
    }
}

impl Sum for Weight {
    fn sum<I: Iterator<Item = Self>>(weights: I) -> Self {
        weights.fold(Self::ZERO, Self::add)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_weight_keeps_its_value_or_is_refused() {
        for value in [0.0, -0.0, 0.001, 0.1, 1.0, 4096.5, 1e15] {
            assert_eq!(Weight::new(value).map(Weight::to_f64), Some(value));
        }
        for value in [-1.0, 1e-13, 2e15, f64::INFINITY, f64::NAN] {
            assert_eq!(Weight::new(value), None);
        }
    }
}

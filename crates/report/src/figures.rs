//! The arithmetic that all scores share.

use std::ops::Range;

use serde::Serialize;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Spread {
    pub count: usize,
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
}

impl Spread {
    pub fn of(mut values: Vec<f64>) -> Self {
        values.sort_by(f64::total_cmp);
        let (count, Some(&max)) = (values.len(), values.last()) else { return Self::default() };
        let (p50, p99) = ((values[(count - 1) / 2] + values[count / 2]) / 2.0, values[(count * 99).div_ceil(100) - 1]);
        Self { count, p50: rounded(p50), p99: rounded(p99), max: rounded(max) }
    }
}

/// To four decimals, which is more than any of these figures is good for.
pub fn rounded(value: f64) -> f64 {
    (value * 1e4).round() / 1e4
}

pub fn millis(time: &Range<u64>) -> f64 {
    time.end.saturating_sub(time.start) as f64 / 1e3
}

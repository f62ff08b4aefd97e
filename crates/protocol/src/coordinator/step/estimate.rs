//! A time that is measured again and again, and that is noisy, drifts, and now and then jumps.

use std::collections::VecDeque;

/// So many measurements are remembered. More would lag behind a drift, and fewer would follow noise.
const REMEMBERED: usize = 9;
/// The time has jumped if two in a row lie this far beyond all that are remembered, on top of half their range.
const JUMP: f64 = 1.05;

/// The last measurements, oldest first.
#[derive(Clone, Debug, Default)]
pub struct Estimate(VecDeque<f64>);

impl Estimate {
    pub fn of(seconds: f64) -> Self {
        Self([seconds].into())
    }

    pub fn add(&mut self, seconds: f64) {
        if let Some(&last) = self.0.back().filter(|_| self.0.len() > 1) {
            let earlier = || self.0.iter().rev().skip(1).copied();
            let (least, most) = (earlier().fold(f64::MAX, f64::min), earlier().fold(0.0, f64::max));
            let margin = JUMP * (most / least).sqrt();
            if last.min(seconds) > most * margin || last.max(seconds) * margin < least {
                self.0 = [last].into();
            }
        }
        self.0.push_back(seconds);
        self.0.drain(..self.0.len().saturating_sub(REMEMBERED));
    }

    pub fn median(&self) -> Option<f64> {
        self.median_of_last(REMEMBERED)
    }

    /// Of two it is the lower, since a step may be slow by accident, and not quick.
    pub fn median_of_last(&self, count: usize) -> Option<f64> {
        let mut sorted = Vec::from_iter(self.0.iter().rev().take(count).copied());
        sorted.sort_unstable_by(f64::total_cmp);
        sorted.get(sorted.len().checked_sub(1)? / 2).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(steps: &[f64]) -> f64 {
        let mut estimate = Estimate::default();
        steps.iter().for_each(|seconds| estimate.add(*seconds));
        estimate.median().unwrap()
    }

    #[test]
    fn one_odd_step_changes_nothing_and_two_in_a_row_do() {
        assert_eq!(after(&[90.0, 1.0]), 1.0);
        assert_eq!(after(&[1.0, 1.0, 1.0, 1.0, 1.0, 9.0, 1.0, 9.0]), 1.0);
        assert_eq!(after(&[1.0, 1.0, 1.0, 1.0, 1.0, 3.0, 3.1]), 3.0);
        assert_eq!(after(&[3.0, 3.0, 3.0, 3.0, 3.0, 1.1, 1.0]), 1.0);
    }

    #[test]
    fn a_member_that_is_always_erratic_keeps_its_median() {
        assert_eq!(after(&[1.0, 1.5, 0.8, 1.1, 0.9, 1.7, 1.7]), 1.1);
    }
}

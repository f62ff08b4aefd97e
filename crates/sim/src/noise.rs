//! A hypervisor's theft of processor time: a machine stands still now and then, for some milliseconds.
//!
//! The figures are fitted to 252 real machines of one core. See journal/wide-step.md.

use std::time::Duration;

use fastrand::Rng;
use instep_protocol::Time;

const MEAN_STALL: Duration = Duration::from_millis(18);
/// The shares of their time that the median machine and the worst lost.
const STOLEN: (f64, f64) = (0.04, 0.42);

/// The share that is stolen from a machine that is noisier than this share of all. Its logarithm is about normal.
pub fn measured_theft(quantile: f64) -> f64 {
    let deviations = 4.91 * (quantile.powf(0.14) - (1.0 - quantile).powf(0.14));
    (STOLEN.0 * (0.88 * deviations).exp()).min(STOLEN.1)
}

#[derive(Clone, Debug)]
pub struct Noise {
    rng: Rng,
    mean_run: Duration,
    /// The present stall, or else the next.
    stall: std::ops::Range<Time>,
}

impl Noise {
    pub fn new(stolen: f64, seed: u64, now: Time) -> Self {
        Self { rng: Rng::with_seed(seed), mean_run: MEAN_STALL.mul_f64((1.0 - stolen) / stolen), stall: now..now }
    }

    /// When the machine runs again, if it stands still now.
    pub fn stalled_until(&mut self, now: Time) -> Option<Time> {
        while self.stall.end <= now {
            let start = self.stall.end + self.draw(self.mean_run);
            self.stall = start..start + self.draw(MEAN_STALL);
        }
        self.stall.contains(&now).then_some(self.stall.end)
    }

    fn draw(&mut self, mean: Duration) -> Duration {
        mean.mul_f64(-(1.0 - self.rng.f64()).ln())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_machine_stands_still_for_its_share_of_the_time() {
        assert_eq!([0.5, 251.5 / 252.0].map(measured_theft), [STOLEN.0, STOLEN.1]);
        let mut noise = Noise::new(0.25, 1, Time::ZERO);
        let stalled = (0..1_000_000).filter(|at| noise.stalled_until(Time::from_millis(*at)).is_some()).count();
        assert!((240_000..260_000).contains(&stalled), "{stalled}");
    }
}

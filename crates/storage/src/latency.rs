//! How long to wait for an answer before asking again, learnt from earlier answers as TCP learns its timeout.

use std::sync::Mutex;
use std::time::Duration;

use crate::lock;

pub struct Latency {
    floor: Duration,
    ceiling: Duration,
    /// The smoothed latency and its smoothed deviation.
    estimate: Mutex<(Duration, Duration)>,
}

impl Latency {
    pub fn new(floor: Duration, first_guess: Duration, ceiling: Duration) -> Self {
        Self { floor, ceiling, estimate: Mutex::new((first_guess, Duration::ZERO)) }
    }

    /// The time after which an answer is unusually late.
    pub fn patience(&self) -> Duration {
        let (mean, deviation) = *lock(&self.estimate);
        (mean + (deviation * 4).max(mean / 2)).clamp(self.floor, self.ceiling)
    }

    pub fn record(&self, took: Duration) {
        // One outage must not make us slow to notice the next; lasting slowness still raises the limit in a few calls.
        let took = took.min(self.patience() * 2);
        let (mean, deviation) = &mut *lock(&self.estimate);
        *deviation = (*deviation * 3 + mean.abs_diff(took)) / 4;
        *mean = (*mean * 7 + took) / 8;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn one_outage_is_shrugged_off_and_lasting_slowness_is_learnt() {
        let latency = Latency::new(50 * MS, MS, 2000 * MS);
        latency.record(5000 * MS);
        assert!(latency.patience() < 150 * MS);
        (0..8).for_each(|_| latency.record(600 * MS));
        assert!(latency.patience() > 600 * MS);
        (0..60).for_each(|_| latency.record(MS));
        assert_eq!(latency.patience(), 50 * MS);
    }
}

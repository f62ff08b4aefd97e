//! How long to wait for an answer before asking again, learnt from earlier answers as TCP learns its timeout.

use std::time::Duration;

/// A smoothed latency and its deviation, as in RFC 6298.
#[derive(Clone, Debug)]
pub struct Latency {
    floor: Duration,
    ceiling: Duration,
    mean: Duration,
    deviation: Duration,
}

impl Latency {
    pub fn new(floor: Duration, first_guess: Duration, ceiling: Duration) -> Self {
        Self { floor, ceiling, mean: first_guess, deviation: Duration::ZERO }
    }

    /// The time after which an answer is unusually late.
    pub fn patience(&self) -> Duration {
        (self.mean + (self.deviation * 4).max(self.mean / 2)).clamp(self.floor, self.ceiling)
    }

    pub fn record(&mut self, took: Duration) {
        // One outage must not make us slow to notice the next; lasting slowness still raises the limit in a few calls.
        let took = took.min(self.patience() * 2);
        self.deviation = (self.deviation * 3 + self.mean.abs_diff(took)) / 4;
        self.mean = (self.mean * 7 + took) / 8;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn one_outage_is_shrugged_off_and_lasting_slowness_is_learnt() {
        let mut latency = Latency::new(50 * MS, MS, 2000 * MS);
        latency.record(5000 * MS);
        assert!(latency.patience() < 150 * MS);
        (0..8).for_each(|_| latency.record(600 * MS));
        assert!(latency.patience() > 600 * MS);
        (0..60).for_each(|_| latency.record(MS));
        assert_eq!(latency.patience(), 50 * MS);
    }
}

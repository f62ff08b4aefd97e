//! How long compute takes on each machine of an additive job.

use std::f64::consts::TAU;

use fastrand::Rng;
use instep_protocol::Time;

use crate::scenario::pick;

#[derive(Clone, Debug, Default)]
pub struct Speeds {
    /// How many times the usual compute each machine needs for an even share. Those that are not listed need just that.
    pub slowdowns: Vec<f64>,
    /// Each slowdown swings by this part of itself to either side, once in so many seconds.
    pub drift: Option<(f64, f64)>,
}

impl Speeds {
    /// Machines are quicker than usual, and not slower, so the oracle's limits for waits hold as they are.
    pub fn draw(rng: &mut Rng, machines: usize) -> Self {
        Self {
            slowdowns: (0..machines).map(|_| pick(rng, &[0.1, 0.3, 0.6, 1.0])).collect(),
            drift: rng.bool().then(|| (pick(rng, &[0.1, 0.5]), pick(rng, &[2.0, 10.0]))),
        }
    }

    pub fn slowdown(&self, machine: usize, now: Time) -> f64 {
        let swing = |(by, period_s): (f64, f64)| by * (TAU * now.as_secs_f64() / period_s + 2.0 * machine as f64).sin();
        self.slowdowns.get(machine).unwrap_or(&1.0) * (1.0 + self.drift.map_or(0.0, swing))
    }
}

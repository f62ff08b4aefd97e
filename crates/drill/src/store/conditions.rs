//! What happens to a request on its way to the store and back: delay, and outages.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::sync::watch;

use crate::plan::Random;

/// The 99th percentile of the standard normal distribution.
const Z_99: f64 = 2.326_347_874;
/// Keeps the store's random numbers apart from those of the workload's faults.
const STREAM: u64 = u64::MAX;

#[derive(Clone, Copy, Default)]
struct Availability {
    is_out: bool,
    is_closed: bool,
    /// How many times the store has been closed.
    closings: u64,
}

pub struct Conditions {
    seed: u64,
    /// The median and the 99th percentile.
    delay_ms: Option<[f64; 2]>,
    requests: AtomicU64,
    availability: watch::Sender<Availability>,
}

impl Conditions {
    pub fn new(seed: u64, delay_ms: Option<[f64; 2]>) -> Self {
        let delay_ms = delay_ms.filter(|[median, _]| *median > 0.0);
        Self { seed, delay_ms, requests: AtomicU64::new(0), availability: watch::Sender::default() }
    }

    pub fn set_outage(&self, is_out: bool) {
        self.availability.send_modify(|now| now.is_out = is_out);
    }

    pub fn close(&self) {
        self.availability.send_modify(|now| now.is_closed = true);
    }

    pub fn reopen(&self) {
        self.availability.send_modify(|now| *now = Availability { closings: now.closings + 1, ..Default::default() });
    }

    /// Draws what will become of the next request.
    pub fn admit(&self) -> Passage {
        let mut random = Random::new(self.seed, [STREAM, self.requests.fetch_add(1, Ordering::Relaxed)]);
        let delay_ms = self.delay_ms.map_or(0.0, |[median, p99]| median * (p99 / median).powf(random.normal() / Z_99));
        let delay = Duration::from_secs_f64(delay_ms.min(1e9) / 1e3);
        let before = delay.mul_f64(random.between(0.0, 1.0));
        Passage {
            before,
            after: delay.saturating_sub(before),
            hangs_in_outage: random.below(2) == 0,
            acts_in_outage: random.below(2) == 0,
            closings: self.availability.borrow().closings,
            availability: self.availability.subscribe(),
        }
    }
}

/// The way of one request.
pub struct Passage {
    /// It takes effect at a random moment of its delay.
    before: Duration,
    after: Duration,
    hangs_in_outage: bool,
    acts_in_outage: bool,
    closings: u64,
    availability: watch::Receiver<Availability>,
}

impl Passage {
    /// `None` if the request fails, whether or not it was performed.
    pub async fn carry<T>(mut self, perform: impl AsyncFnOnce() -> T) -> Option<T> {
        sleep(self.before).await;
        // One that hangs may take effect much later than it was sent.
        let is_failed = self.meets_outage().await;
        let Availability { is_closed, closings, .. } = *self.availability.borrow();
        if is_closed || closings != self.closings || (is_failed && !self.acts_in_outage) {
            return None;
        }
        let outcome = perform().await;
        sleep(self.after).await;
        (!is_failed && !self.meets_outage().await).then_some(outcome)
    }

    /// Whether there is an outage. A request that hangs learns it only when the outage is over.
    async fn meets_outage(&mut self) -> bool {
        let is_out = self.availability.borrow().is_out;
        if is_out && self.hangs_in_outage {
            self.availability.wait_for(|now| !now.is_out).await.ok();
        }
        is_out
    }
}

/// Tokio would round even no time up to its next millisecond.
async fn sleep(duration: Duration) {
    if !duration.is_zero() {
        tokio::time::sleep(duration).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delays_have_the_median_and_the_tail_that_were_asked_for() {
        let conditions = Conditions::new(1, Some([50.0, 250.0]));
        let mut delays: Vec<_> = (0..100_000).map(|_| conditions.admit()).map(|it| it.before + it.after).collect();
        delays.sort();
        assert!((49..=50).contains(&delays[50_000].as_millis()), "{:?}", delays[50_000]);
        assert!((240..260).contains(&delays[99_000].as_millis()), "{:?}", delays[99_000]);
    }
}

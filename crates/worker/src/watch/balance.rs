//! Whether watching results has been cheaper than hashing them. It is not for small pages that outgrow the caches, for an
//! `apply` that makes new arrays, or for a loop that writes to the state in every step.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// Watching may fall behind by the time of so many hashes.
const CREDIT_IN_HASHES: u32 = 8;
/// It is then tried again after so many results.
const REST: u32 = 256;

#[derive(Default)]
pub struct Balance {
    /// What the last hash of a whole result took.
    hash: Option<Duration>,
    debt: Duration,
    rest: u32,
}

impl Balance {
    pub fn should_watch(&self) -> bool {
        self.hash.is_some() && self.rest == 0
    }

    /// A result was hashed at once.
    pub fn note_hash(&mut self, took: Duration) {
        self.hash = Some(took);
        self.rest = self.rest.saturating_sub(1);
    }

    /// Watching a result took this long, besides the hash if that was needed after all.
    pub fn note_watch(&mut self, took: Duration, was_hashed: bool) {
        let hash = self.hash.unwrap_or_default();
        self.debt = (self.debt + took).saturating_sub(if was_hashed { Duration::ZERO } else { hash });
        if self.debt > hash * CREDIT_IN_HASHES {
            self.rest();
        }
    }

    pub fn rest(&mut self) {
        (self.debt, self.rest) = (Duration::ZERO, REST);
    }
}

/// Measures this thread's processor time, which a busy machine hardly stretches.
pub struct Stopwatch(Duration);

impl Stopwatch {
    pub fn start() -> Self {
        Self(clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default())
    }

    pub fn elapsed(&self) -> Duration {
        Self::start().0.saturating_sub(self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of a thousand results are watched, if a hash takes 100 ms.
    fn watched(watch_ms: u64, is_hashed: impl Fn(u32) -> bool) -> u32 {
        let (mut balance, mut watched) = (Balance::default(), 0);
        for step in 0..1000 {
            if balance.should_watch() {
                balance.note_watch(Duration::from_millis(watch_ms), is_hashed(step));
                watched += 1;
            } else {
                balance.note_hash(Duration::from_millis(100));
            }
        }
        watched
    }

    #[test]
    fn results_are_watched_only_while_that_is_cheaper() {
        assert_eq!(watched(20, |step| step % 10 == 0), 999);
        assert_eq!(watched(220, |_| false), 28);
        assert_eq!(watched(50, |_| true), 68);
    }
}

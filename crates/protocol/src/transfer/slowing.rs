//! What follows a failure. SlowDown is answered with growing pauses, and with fewer requests at a time.

use std::time::Duration;

use super::{FailureKind, STALL};
use crate::Time;
use crate::clock::ms;

const FIRST_BACKOFF: Duration = ms(50);
const LONGEST_BACKOFF: Duration = ms(2_000);
/// The pauses before a host repeats a request that failed for another reason. A longer outage is for the leader to see.
const QUICK_RETRIES: [Duration; 2] = [ms(25), ms(100)];

/// The pause after so many SlowDowns in a row. It is between half and all of its limit, so that hosts spread out.
pub fn backoff(slow_downs: u32, random: u64) -> Duration {
    let limit = (FIRST_BACKOFF * (1 << slow_downs.saturating_sub(1).min(8))).min(LONGEST_BACKOFF);
    limit / 2 + limit / 2 * (random % 1_024) as u32 / 1_024
}

/// The failures so far of one of a host's requests to the store.
#[derive(Clone, Debug, Default)]
pub struct Retries {
    slow_downs: u32,
    errors: usize,
    paused: Duration,
}

impl Retries {
    /// The pause before the request is sent again. `None` if the failure is to be reported.
    ///
    /// A SlowDown that lasts for [`STALL`] is reported too, so that an operator hears of it. The work is then ordered
    /// again, and nothing that has been moved is lost.
    pub fn pause_after(&mut self, kind: FailureKind, random: u64) -> Option<Duration> {
        let pause = match kind {
            FailureKind::SlowDown if self.paused < STALL => {
                self.slow_downs += 1;
                backoff(self.slow_downs, random)
            }
            FailureKind::Other | FailureKind::Outage => {
                self.errors += 1;
                *QUICK_RETRIES.get(self.errors - 1)?
            }
            FailureKind::SlowDown
            | FailureKind::Full
            | FailureKind::NoStore
            | FailureKind::Stalled
            | FailureKind::OtherVersion => return None,
        };
        self.paused += pause;
        Some(pause)
    }
}

/// The number of puts and gets of data that one process has in flight. A SlowDown halves it, and each success adds one.
#[derive(Clone, Debug, Default)]
pub struct Throttle {
    in_flight: u32,
    /// The limit, and when the last SlowDown came. It lapses after [`STALL`].
    limit: Option<(u32, Time)>,
}

impl Throttle {
    /// Returns whether a request may be sent now, and if so counts it.
    pub fn admit(&mut self, now: Time) -> bool {
        self.limit.take_if(|(_, since)| now.saturating_sub(*since) >= STALL);
        let has_room = self.limit.is_none_or(|(limit, _)| self.in_flight < limit);
        self.in_flight += u32::from(has_room);
        has_room
    }

    /// The store has answered a request that was admitted.
    pub fn handle_answer(&mut self, now: Time, is_slow_down: bool) {
        if is_slow_down {
            let before = self.limit.map_or(self.in_flight, |(limit, _)| limit);
            self.limit = Some(((before / 2).max(1), now));
        } else if let Some((limit, _)) = &mut self.limit {
            *limit += 1;
        }
    }

    /// A request that was admitted is over, with an answer or without.
    pub fn release(&mut self) {
        self.in_flight -= 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pauses(kind: FailureKind) -> Vec<Duration> {
        let mut retries = Retries::default();
        std::iter::from_fn(|| retries.pause_after(kind, 1_023)).collect()
    }

    #[test]
    fn slow_down_is_waited_out_with_few_requests_and_other_failures_are_reported_soon() {
        let slow_down = pauses(FailureKind::SlowDown);
        assert!(slow_down.is_sorted() && slow_down.len() < 15 && slow_down.iter().sum::<Duration>() >= STALL);
        assert_eq!(pauses(FailureKind::Other), QUICK_RETRIES);
        for kind in [FailureKind::Full, FailureKind::NoStore, FailureKind::Stalled] {
            assert!(pauses(kind).is_empty());
        }
    }

    #[test]
    fn slow_down_halves_the_requests_in_flight_and_success_brings_them_back() {
        let mut throttle = Throttle::default();
        let admitted = |throttle: &mut Throttle, now| {
            let count = (0..16).filter(|_| throttle.admit(now)).count();
            (0..count).for_each(|_| throttle.release());
            count
        };
        assert!((0..16).all(|_| throttle.admit(Time::ZERO)));
        throttle.handle_answer(Time::ZERO, true);
        (0..16).for_each(|_| throttle.release());
        assert_eq!(admitted(&mut throttle, ms(1)), 8);
        (0..9).for_each(|_| throttle.handle_answer(ms(1), true));
        assert_eq!(admitted(&mut throttle, ms(2)), 1);
        (0..3).for_each(|_| throttle.handle_answer(ms(2), false));
        assert_eq!(admitted(&mut throttle, ms(3)), 4);
        assert_eq!(admitted(&mut throttle, ms(1) + STALL), 16);
    }
}

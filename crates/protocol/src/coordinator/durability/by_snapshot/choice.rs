//! `--save auto`: whether the log keeps up, judged by writes that have completed.
//!
//! A write is compared with the time in which the job makes as many bytes of results. A distant store is not slow, since
//! the next segment takes all the steps that have waited. Nor is one that was down, since that delays only one write.
//!
//! | while steps are committed by | the job switches after |
//! | --- | --- |
//! | the log | two segments in a row that took longer than their steps, at about the same rate |
//! | snapshots | two snapshots in a row at twice the log's rate, and a stay that doubles with each return |

use std::time::Duration;

use crate::Time;
use crate::clock::ms;

/// The part of a write's time that may be latency, and says nothing of the bandwidth.
const LATENCY: Duration = ms(500);
/// A smaller segment says nothing of it at all.
const LEAST_BYTES: u64 = 512 << 10;
const SHORTEST_STAY: Duration = ms(10_000);
const LONGEST_STAY: Duration = ms(640_000);

/// A segment or a snapshot that has been saved.
#[derive(Clone, Copy, Debug)]
pub struct Sample {
    pub bytes: u64,
    pub took: Duration,
    /// The bytes of results that the job made in a second meanwhile, not counting its waits for saving.
    pub log_rate: f64,
}

impl Sample {
    pub fn rate(self) -> f64 {
        self.bytes as f64 / self.took.as_secs_f64().max(1e-3)
    }

    /// Whether the bytes may have moved at this multiple of the log's rate.
    fn reaches(self, multiple: f64) -> bool {
        self.bytes as f64 >= multiple * self.log_rate * self.took.saturating_sub(LATENCY).as_secs_f64()
    }
}

#[derive(Clone, Copy, Debug)]
enum State {
    /// With the last segment, if that was slow.
    Log {
        slow: Option<Sample>,
    },
    Snapshots {
        was_quick: bool,
    },
}

#[derive(Clone, Debug)]
pub struct Choice {
    state: State,
    since: Time,
    /// How long snapshots are kept to, once they have been tried.
    stay: Option<Duration>,
}

impl Choice {
    /// A new leader goes on as the last one did.
    pub fn new(now: Time, by_snapshots: bool) -> Self {
        let state = if by_snapshots { State::Snapshots { was_quick: false } } else { State::Log { slow: None } };
        Self { state, since: now, stay: None }
    }

    pub fn is_snapshots(&self) -> bool {
        matches!(self.state, State::Snapshots { .. })
    }

    /// The last segment, if it was slow.
    pub fn slow_segment(&self) -> Option<Sample> {
        if let State::Log { slow } = self.state { slow } else { None }
    }

    /// A segment has been saved. `would_gain` says that snapshots would be fewer bytes than the log.
    pub fn handle_segment(&mut self, now: Time, sample: Sample, would_gain: bool) {
        let State::Log { slow } = self.state else { return };
        let is_slow = would_gain && sample.bytes >= LEAST_BYTES && !sample.reaches(1.0);
        self.state = State::Log { slow: is_slow.then_some(sample) };
        // While the rate rises with the size, it is latency that takes the time.
        if is_slow && slow.is_some_and(|before| sample.rate() < 1.5 * before.rate()) {
            let recent = self.stay.filter(|_| now.saturating_sub(self.since) < LONGEST_STAY);
            let stay = recent.map_or(SHORTEST_STAY, |stay| LONGEST_STAY.min(2 * stay));
            *self = Self { stay: Some(stay), ..Self::new(now, true) };
        }
    }

    /// A snapshot has been committed.
    pub fn handle_snapshot(&mut self, now: Time, sample: Sample, does_gain: bool) {
        let State::Snapshots { was_quick } = self.state else { return };
        // The log needs room for its own snapshots too, which add half to its bytes.
        let is_quick = sample.reaches(2.0) || !does_gain;
        self.state = State::Snapshots { was_quick: is_quick };
        if is_quick && was_quick && now.saturating_sub(self.since) >= self.stay.unwrap_or(SHORTEST_STAY) {
            *self = Self { stay: self.stay, ..Self::new(now, false) };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The bytes of so many seconds of the log, saved in so many milliseconds.
    fn sample(seconds: u64, took: u64) -> Sample {
        Sample { bytes: seconds * 100_000_000, took: ms(took), log_rate: 1e8 }
    }

    #[test]
    fn only_a_lasting_lack_of_bandwidth_ends_the_log() {
        let rows = [
            ("a third of the rate", [sample(1, 3_000), sample(1, 3_000)], true, true),
            ("the same, with a huge state", [sample(1, 3_000), sample(1, 3_000)], false, false),
            ("an outage", [sample(1, 30_000), sample(1, 200)], true, false),
            ("a latency of four seconds", [sample(1, 4_000), sample(2, 4_100)], true, false),
        ];
        for (case, samples, would_gain, expected) in rows {
            let mut choice = Choice::new(ms(0), false);
            samples.into_iter().for_each(|sample| choice.handle_segment(ms(0), sample, would_gain));
            assert_eq!(choice.is_snapshots(), expected, "{case}");
        }
    }

    #[test]
    fn the_log_returns_only_at_twice_its_rate_and_later_each_time() {
        let (mut choice, mut now) = (Choice::new(ms(0), false), ms(0));
        let mut stay = |took| {
            (0..2).for_each(|_| choice.handle_segment(now, sample(1, 3_000), true));
            (1..100).find(|_| {
                now += ms(1_000);
                choice.handle_snapshot(now, sample(3, took), true);
                !choice.is_snapshots()
            })
        };
        assert_eq!([2_000, 2_000, 2_000, 2_100].map(&mut stay), [Some(10), Some(20), Some(40), None]);
    }
}

//! When the leader gives a part of the log to another host, although the first has not failed.
//!
//! While any writer of a segment moves bytes, no put is doubled: on a line that they share, a second copy would only slow
//! the first. Once all are silent, how long the leader waits depends on what the silence may mean.
//!
//! The exception is a straggler: a put that takes several times as long as most others did. Its host has a slow line of
//! its own, since writers that share one end at about the same time.

use std::time::Duration;

use super::{Latency, SMALL_BYTES, STALL};
use crate::Time;
use crate::clock::ms;

/// The least silence after which a put is doubled.
const LEAST_SILENCE: Duration = ms(1_500);
/// Parts differ in size by up to a shard, and a host may have several, so a smaller factor would show nothing.
const STRAGGLER_FACTOR: u32 = 4;

/// Whether a put that has been under way for so long is a straggler, if its like took `usual`.
pub fn is_straggler(waited: Duration, usual: Duration) -> bool {
    waited >= (usual * STRAGGLER_FACTOR).max(LEAST_SILENCE)
}

/// What the leader knows about the puts of one segment.
#[derive(Clone, Copy, Debug, Default)]
pub struct Puts {
    pub part_bytes: u64,
    /// How long after they began they last moved.
    pub moving_for: Duration,
    /// When the segment began, a part was finished, or a host with an unfinished part last moved bytes to the store.
    pub last_moved: Time,
    pub has_finished_part: bool,
    /// How long it took until half of the parts were finished, once they are.
    pub half_took: Option<Duration>,
    /// The store has told one of those hosts to slow down.
    pub is_throttled: bool,
}

/// Learns how long the puts of a segment are usually silent. On a thin line, their last bytes spend seconds in buffers.
#[derive(Clone, Debug)]
pub struct PutWatch {
    usual: Latency,
    /// Both are about the segment that is being saved.
    longest_silence: Duration,
    was_overtaken: bool,
}

impl Default for PutWatch {
    fn default() -> Self {
        Self {
            usual: Latency::new(LEAST_SILENCE, Duration::ZERO, STALL),
            longest_silence: Duration::ZERO,
            was_overtaken: false,
        }
    }
}

impl PutWatch {
    /// Whether a part that `writers` hosts have been given, the last of them at `since`, is given to one more.
    pub fn wants_another_writer(&mut self, now: Time, puts: Puts, writers: u32, since: Time) -> bool {
        self.longest_silence = self.longest_silence.max(now.saturating_sub(puts.last_moved));
        // Puts that have been moving for long are on a thin line, and their last bytes will be long in its buffers.
        let usual = self.usual.patience().max(puts.moving_for).min(STALL);
        let patience = match puts {
            // SlowDown is not answered with more requests.
            Puts { is_throttled: true, .. } => STALL,
            // A second copy costs little.
            Puts { part_bytes: ..=SMALL_BYTES, .. } => usual,
            // The store works for others, so the fault is likely to be this host's.
            Puts { has_finished_part: true, .. } => usual,
            Puts { .. } => STALL,
        };
        // Each further host waits longer, so that a store which is slow from load is not given ever more.
        let straggles = |half_took| is_straggler(now.saturating_sub(since) / writers.max(1), half_took);
        now.saturating_sub(puts.last_moved.max(since)) >= patience * writers
            || (!puts.is_throttled && puts.half_took.is_some_and(straggles))
    }

    /// A later writer of a part has finished first. So the silence says nothing about the line.
    pub fn handle_overtaken(&mut self) {
        self.was_overtaken = true;
    }

    /// The segment is saved.
    pub fn handle_saved(&mut self) {
        let silence = std::mem::take(&mut self.longest_silence);
        if !std::mem::take(&mut self.was_overtaken) {
            self.usual.record(silence);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_silence_after_which_a_put_is_doubled() {
        let small = Puts { part_bytes: 1 << 20, last_moved: ms(3_600_000), ..Puts::default() };
        let large = Puts { part_bytes: 64 << 20, ..small };
        let rows = [
            (small, 1, LEAST_SILENCE),
            (small, 2, 2 * LEAST_SILENCE),
            (Puts { is_throttled: true, ..small }, 1, STALL),
            (Puts { moving_for: ms(4_000), ..small }, 1, ms(4_000)),
            (Puts { moving_for: 9 * STALL, ..small }, 1, STALL),
            (large, 1, STALL),
            (Puts { has_finished_part: true, ..large }, 1, LEAST_SILENCE),
        ];
        for (puts, writers, silence) in rows {
            let wants = |now| PutWatch::default().wants_another_writer(now, puts, writers, Time::ZERO);
            assert!(!wants(puts.last_moved + silence - ms(1)) && wants(puts.last_moved + silence), "{puts:?}");
        }
    }

    #[test]
    fn a_put_that_moves_is_doubled_only_once_it_is_far_behind_most_others() {
        let rows = [
            (None, false, 3_600_000, false),
            (Some(2_000), false, 7_999, false),
            (Some(2_000), false, 8_000, true),
            (Some(2_000), true, 8_000, false),
            (Some(10), false, 1_499, false),
        ];
        for (half_took, is_throttled, now, wants) in rows {
            let puts = Puts { half_took: half_took.map(ms), is_throttled, last_moved: ms(now), ..Puts::default() };
            assert_eq!(PutWatch::default().wants_another_writer(ms(now), puts, 1, Time::ZERO), wants, "{puts:?}");
        }
    }

    #[test]
    fn a_silence_that_the_first_writer_always_ends_is_learnt() {
        let (mut watch, puts) = (PutWatch::default(), Puts::default());
        let mut is_doubled = || {
            let wants = watch.wants_another_writer(ms(5_000), puts, 1, Time::ZERO);
            watch.handle_saved();
            wants
        };
        assert_eq!([(); 4].map(|()| is_doubled()), [true, true, false, false]);
    }
}

//! The health of the host's disk. A disk that hangs gives no error, so writes are also timed.

use std::time::Duration;

use super::action::WriteId;
use crate::Time;
use crate::clock::ms;

/// A disk counts as hung when a write has taken this long, and a millisecond for every so many bytes that are queued.
const HUNG: (Duration, u64) = (ms(5_000), 10_000);
/// Whatever is queued, it also counts as hung when a commit record has taken this long, or when no write has ended for
/// this long and the time that the oldest is allowed for its own bytes. The job waits for a disk until then.
const STUCK: Duration = ms(8_000);
/// With a store the disk is only a cache. Writes are then skipped beyond this backlog, which they would pin in memory.
const MOST_CACHE_BACKLOG: u64 = 2 << 30;

#[derive(Clone, Copy, Debug)]
struct Unfinished {
    id: WriteId,
    since: Time,
    bytes: u64,
}

#[derive(Clone, Debug, Default)]
pub struct DiskHealth {
    /// A write has failed, and no probe has succeeded since.
    has_failed: bool,
    /// Oldest first.
    writes: Vec<Unfinished>,
    last_write_ended: Time,
    record_since: Option<Time>,
}

impl DiskHealth {
    pub fn is_failing(&self, now: Time) -> bool {
        self.has_failed || self.is_hung(now)
    }

    pub fn is_hung(&self, now: Time) -> bool {
        let limit = HUNG.0 + ms(self.backlog() / HUNG.1);
        let mut starts = self.writes.first().map(|write| write.since).into_iter().chain(self.record_since);
        starts.any(|since| now.saturating_sub(since) > limit) || self.is_stuck(now)
    }

    fn is_stuck(&self, now: Time) -> bool {
        let stands_still = |oldest: &Unfinished| {
            now.saturating_sub(oldest.since.max(self.last_write_ended)) > STUCK + ms(oldest.bytes / HUNG.1)
        };
        self.writes.first().is_some_and(stands_still)
            || self.record_since.is_some_and(|since| now.saturating_sub(since) > STUCK)
    }

    pub fn needs_probe(&self, now: Time) -> bool {
        self.has_failed && !self.is_hung(now)
    }

    pub fn can_cache(&self, now: Time) -> bool {
        !self.is_failing(now) && self.backlog() < MOST_CACHE_BACKLOG
    }

    fn backlog(&self) -> u64 {
        self.writes.iter().map(|write| write.bytes).fold(0, u64::saturating_add)
    }

    pub fn write_started(&mut self, now: Time, id: WriteId, bytes: u64) {
        self.writes.push(Unfinished { id, since: now, bytes });
    }

    pub fn write_ended(&mut self, now: Time, id: WriteId, saved: bool) {
        self.last_write_ended = now;
        if let Some(index) = self.writes.iter().position(|write| write.id == id) {
            self.writes.remove(index);
        }
        self.has_failed |= !saved;
    }

    pub fn record_started(&mut self, now: Time) {
        self.record_since = Some(now);
    }

    pub fn record_ended(&mut self, saved: bool) {
        self.record_since = None;
        self.has_failed |= !saved;
    }

    /// Returns whether this ends a failure.
    pub fn handle_probed(&mut self, works: bool) -> bool {
        works && std::mem::take(&mut self.has_failed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_queue_excuses_a_disk_only_while_it_moves() {
        let (mut disk, slice) = (DiskHealth::default(), |index| WriteId::Slice { snapshot: 1, index });
        (0..100).for_each(|index| disk.write_started(Time::ZERO, slice(index), 10_000_000));
        disk.write_ended(ms(20_000), slice(0), true);
        assert!(!disk.is_hung(ms(29_000)) && disk.is_hung(ms(29_001)));
        disk.write_ended(ms(30_000), slice(1), true);
        assert!(!disk.is_hung(ms(30_000)));

        disk.record_started(ms(30_000));
        disk.write_ended(ms(37_000), slice(2), true);
        assert!(!disk.is_hung(ms(38_000)) && disk.is_hung(ms(38_001)));
    }
}

//! The health of the host's disk. A disk that hangs gives no error, so writes are also timed.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::Time;
use crate::clock::ms;
use crate::host::action::WriteId;
use crate::transfer::{Activity, Flow, Patience};

/// A disk counts as hung when a write has waited this long without a byte moving. One that proves slow gets longer.
const HUNG: Duration = ms(5_000);
/// It also does when a commit record has taken this long, whatever else moves. The job waits for a disk until then.
pub const RECORD_STUCK: Duration = ms(8_000);
/// With a store the disk is only a cache. Writes are then skipped beyond this backlog, which they would pin in memory.
const MOST_CACHE_BACKLOG: u64 = 2 << 30;
/// A cache leaves one part in so many of the room free, for commit records and for other programs.
const PARTS_OF_ROOM: u64 = 10;

#[derive(Clone, Copy, Debug)]
struct Unfinished {
    id: WriteId,
    since: Time,
    bytes: u64,
}

/// When some writes last moved or ended, and how long they may stand still.
#[derive(Clone, Debug, Default)]
struct Motion {
    last_moved: Time,
    patience: Patience,
}

impl Motion {
    fn stands_still(&self, now: Time, since: Time) -> bool {
        now.saturating_sub(since.max(self.last_moved)) > self.patience.limit(now, HUNG)
    }

    /// `since` is when the oldest of the writes began.
    fn handle_moved(&mut self, at: Time, since: Option<Time>) {
        if let Some(since) = since {
            self.patience.handle_moved(at, at.saturating_sub(since.max(self.last_moved)), HUNG);
        }
        self.last_moved = self.last_moved.max(at);
    }
}

#[derive(Clone, Debug, Default)]
pub struct DiskHealth {
    /// A write has failed, and no probe has succeeded since.
    has_failed: bool,
    /// Oldest first.
    writes: Vec<Unfinished>,
    /// The bytes of each segment that has such a write. One part keeps all of its segment's results in memory.
    segments: BTreeMap<u64, u64>,
    any_write: Motion,
    snapshots: Motion,
    record_patience: Patience,
    /// Since when a commit record, and a promise to a starting leader, have been being written.
    record_since: Option<Time>,
    promise_since: Option<Time>,
    /// The bytes that it could still take when that was last measured.
    pub room: Option<u64>,
    /// The most that it has had.
    most_room: u64,
}

impl DiskHealth {
    pub fn is_failing(&self, now: Time) -> bool {
        self.has_failed || self.is_hung(now)
    }

    pub fn is_hung(&self, now: Time) -> bool {
        let longest = self.record_patience.limit(now, RECORD_STUCK);
        let is_stuck = |since: Time| self.any_write.stands_still(now, since) || now.saturating_sub(since) > longest;
        // The log and the snapshots are written by different threads, and one may hang alone.
        self.oldest_write(true).is_some_and(|since| self.any_write.stands_still(now, since))
            || self.oldest_write(false).is_some_and(|since| self.snapshots.stands_still(now, since))
            || self.record_since.is_some_and(is_stuck)
            || self.promise_since.is_some_and(is_stuck)
    }

    fn oldest_write(&self, is_log: bool) -> Option<Time> {
        self.writes.iter().find(|write| write.id.is_log() == is_log).map(|write| write.since)
    }

    fn handle_moved(&mut self, at: Time) {
        let oldest = [self.oldest_write(true), self.record_since, self.promise_since].into_iter().flatten().min();
        self.any_write.handle_moved(at, oldest);
    }

    pub fn handle_activity(&mut self, activity: &Activity) {
        self.handle_moved(activity.last_moved(Flow::Disk));
        // That flow also counts puts to the store.
        let snapshot = activity.last_moved(Flow::Snapshot).min(activity.last_moved(Flow::Disk));
        self.snapshots.handle_moved(snapshot, self.oldest_write(false));
    }

    pub fn needs_probe(&self, now: Time) -> bool {
        self.has_failed && !self.is_hung(now)
    }

    pub fn handle_room(&mut self, room: Option<u64>) {
        self.room = room;
        self.most_room = self.most_room.max(room.unwrap_or(0));
    }

    pub fn can_cache(&self, now: Time, bytes: u64) -> bool {
        let wanted = self.backlog().saturating_add(bytes).saturating_add(self.most_room / PARTS_OF_ROOM);
        self.room.is_none_or(|room| room >= wanted) && !self.is_failing(now) && self.backlog() < MOST_CACHE_BACKLOG
    }

    /// What kept steps may take of a disk that is only a cache.
    pub fn room_for_kept_steps(&self) -> u64 {
        self.room.map_or(u64::MAX, |_| self.most_room / 2)
    }

    fn backlog(&self) -> u64 {
        self.writes.iter().map(|write| write.bytes).fold(0, u64::saturating_add)
    }

    /// The memory that the unfinished writes keep in use.
    pub fn pinned_bytes(&self) -> u64 {
        let slices = self.writes.iter().filter(|write| !write.id.is_log()).map(|write| write.bytes);
        slices.chain(self.segments.values().copied()).fold(0, u64::saturating_add)
    }

    /// The writes of a segment of this size have been started, if it has any here.
    pub fn segment_started(&mut self, segment: u64, bytes: u64) {
        if self.is_writing_segment(segment) {
            self.segments.insert(segment, bytes);
        }
    }

    fn is_writing_segment(&self, id: u64) -> bool {
        self.writes.iter().any(|write| matches!(write.id, WriteId::Part { segment, .. } if segment == id))
    }

    pub fn write_started(&mut self, now: Time, id: WriteId, bytes: u64) {
        self.writes.push(Unfinished { id, since: now, bytes });
    }

    pub fn write_ended(&mut self, now: Time, id: WriteId, saved: bool) {
        self.handle_moved(now);
        if !id.is_log() {
            self.snapshots.handle_moved(now, self.oldest_write(false));
        }
        if let Some(index) = self.writes.iter().position(|write| write.id == id) {
            self.writes.remove(index);
        }
        if let WriteId::Part { segment, .. } = id
            && !self.is_writing_segment(segment)
        {
            self.segments.remove(&segment);
        }
        self.has_failed |= !saved;
    }

    pub fn record_started(&mut self, now: Time) {
        self.record_since = Some(now);
    }

    pub fn record_ended(&mut self, now: Time, saved: bool) {
        // It doesn't count as a move, since the log's thread may hang while records are written.
        if let Some(took) = self.record_since.take().map(|since| now.saturating_sub(since)) {
            self.any_write.patience.handle_moved(now, took, HUNG);
            self.record_patience.handle_moved(now, took, RECORD_STUCK);
        }
        self.has_failed |= !saved;
    }

    pub fn promise_started(&mut self, now: Time) {
        self.promise_since = Some(now);
    }

    pub fn promise_ended(&mut self) {
        self.promise_since = None;
    }

    pub fn promise_since(&self) -> Option<Time> {
        self.promise_since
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
    fn a_cache_leaves_a_tenth_of_the_room_free() {
        let mut disk = DiskHealth::default();
        [1_000, 400].into_iter().for_each(|room| disk.handle_room(Some(room)));
        disk.write_started(Time::ZERO, WriteId::Part { segment: 1, part: 0 }, 100);
        assert!(disk.can_cache(Time::ZERO, 200) && !disk.can_cache(Time::ZERO, 201));
    }

    #[test]
    fn a_whole_segment_counts_as_pinned_until_its_last_part_is_written() {
        let (mut disk, part) = (DiskHealth::default(), |part| WriteId::Part { segment: 1, part });
        for id in [part(0), part(1), WriteId::Slice { snapshot: 2, index: 0 }] {
            disk.write_started(Time::ZERO, id, 10);
        }
        [1, 3].into_iter().for_each(|segment| disk.segment_started(segment, 500));
        let pinned = [0, 1].map(|number| {
            disk.write_ended(Time::ZERO, part(number), true);
            disk.pinned_bytes()
        });
        assert_eq!(pinned, [510, 10]);
    }

    #[test]
    fn a_long_queue_excuses_a_disk_only_while_it_moves() {
        let (mut disk, slice) = (DiskHealth::default(), |index| WriteId::Slice { snapshot: 1, index });
        (0..100).for_each(|index| disk.write_started(Time::ZERO, slice(index), 10_000_000));
        disk.write_ended(ms(20_000), slice(0), true);
        assert!(!disk.is_hung(ms(25_000)) && disk.is_hung(ms(25_001)));
        disk.write_ended(ms(30_000), slice(1), true);
        assert!(!disk.is_hung(ms(30_000)));

        disk.record_started(ms(30_000));
        disk.write_ended(ms(37_000), slice(2), true);
        assert!(!disk.is_hung(ms(38_000)) && disk.is_hung(ms(38_001)));
    }

    #[test]
    fn a_write_may_take_any_time_while_its_own_lane_moves() {
        let (mut disk, mut activity, mut moved) = (DiskHealth::default(), Activity::default(), Default::default());
        disk.write_started(Time::ZERO, WriteId::Part { segment: 1, part: 0 }, 1);
        for now in (1..100).map(|turn| HUNG * turn) {
            assert!(!disk.is_hung(now));
            crate::transfer::Moved::add(&mut moved, Flow::Disk, 1);
            activity.observe(now, moved);
            disk.handle_activity(&activity);
        }
        disk.write_started(HUNG * 97, WriteId::Slice { snapshot: 1, index: 0 }, 1);
        assert!(disk.is_hung(HUNG * 99));
    }
}

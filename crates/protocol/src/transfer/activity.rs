//! Counters of the bytes that a host has moved, and when each last grew.

use std::fmt;
use std::ops::Index;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::STALL;
use crate::Time;
use crate::message::Sink;

/// A kind of traffic that is counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Flow {
    /// Everything that is put in the store.
    Store,
    /// Everything that is written to the host's disk.
    Disk,
    /// The slices of snapshots, which also count as one of the above.
    Snapshot,
    /// Everything that is downloaded, from any source.
    Fetch,
    /// Not bytes, but the host's requests that the store has answered with SlowDown.
    SlowDowns,
    /// Not bytes either: see [`crate::status::NetworkCounts`].
    Messages,
    Handshakes,
    /// Everything that is sent to other hosts and to the coordinators.
    Sent,
    /// Everything that is received from them.
    Received,
    /// Everything that is read from the store.
    StoreRead,
}

impl Flow {
    pub const ALL: [Self; 10] = [
        Self::Store,
        Self::Disk,
        Self::Snapshot,
        Self::Fetch,
        Self::SlowDowns,
        Self::Messages,
        Self::Handshakes,
        Self::Sent,
        Self::Received,
        Self::StoreRead,
    ];

    /// The flow of all writes to this sink.
    pub fn of(sink: Sink) -> Self {
        match sink {
            Sink::Disk => Self::Disk,
            Sink::Store => Self::Store,
        }
    }
}

/// The bytes of each [`Flow`] that a host has moved since it started. Bytes that are sent again count again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Moved([u64; Flow::ALL.len()]);

impl Moved {
    pub fn add(&mut self, flow: Flow, bytes: u64) {
        self.0[flow as usize] = self[flow].wrapping_add(bytes);
    }
}

impl Index<Flow> for Moved {
    type Output = u64;

    fn index(&self, flow: Flow) -> &u64 {
        &self.0[flow as usize]
    }
}

/// A host's counters as an observer has last seen them, and when it last saw each change.
#[derive(Clone, Debug, Default)]
pub struct Activity {
    moved: Moved,
    changed: [Time; Flow::ALL.len()],
}

impl Activity {
    pub fn observe(&mut self, now: Time, moved: Moved) {
        for flow in Flow::ALL {
            if moved[flow] != self.moved[flow] {
                self.changed[flow as usize] = now;
            }
        }
        self.moved = moved;
    }

    pub fn moved(&self) -> Moved {
        self.moved
    }

    /// When a byte of this flow was last seen to move. It is the clock's origin if none has.
    pub fn last_moved(&self, flow: Flow) -> Time {
        self.changed[flow as usize]
    }

    /// Whether a byte of this flow has moved within the last `time`.
    pub fn has_moved_within(&self, flow: Flow, time: Duration, now: Time) -> bool {
        self.moved[flow] > 0 && now.saturating_sub(self.last_moved(flow)) < time
    }

    /// Whether work that began at `since` has gone for [`STALL`] without moving a byte of this flow.
    pub fn has_stalled(&self, flow: Flow, since: Time, now: Time) -> bool {
        now.saturating_sub(since.max(self.last_moved(flow))) >= STALL
    }
}

/// How far some transfers have got, for an operator to read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Progress {
    pub done: u64,
    pub total: u64,
}

impl std::iter::Sum for Progress {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), |sum, next| Self {
            done: sum.done.saturating_add(next.done),
            total: sum.total.saturating_add(next.total),
        })
    }
}

impl fmt::Display for Progress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:.1} of {:.1} MB", self.done as f64 / 1e6, self.total as f64 / 1e6)
    }
}

/// The transfers of one flow that a host has begun since it last had none.
#[derive(Clone, Debug, Default)]
pub struct Backlog {
    unfinished: u32,
    total: u64,
    /// The flow's counter when the first began.
    start: u64,
}

impl Backlog {
    /// `moved` is the flow's counter.
    pub fn handle_begun(&mut self, bytes: u64, moved: u64) {
        if self.unfinished == 0 {
            (self.total, self.start) = (0, moved);
        }
        self.unfinished += 1;
        self.total = self.total.saturating_add(bytes);
    }

    pub fn handle_ended(&mut self) {
        self.unfinished = self.unfinished.saturating_sub(1);
    }

    /// `None` if every transfer has ended.
    pub fn progress(&self, moved: u64) -> Option<Progress> {
        let done = moved.saturating_sub(self.start).min(self.total);
        (self.unfinished > 0).then_some(Progress { done, total: self.total })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_byte_now_and_then_keeps_only_its_own_flow_from_stalling() {
        let (mut activity, mut moved) = (Activity::default(), Moved::default());
        for now in (1..100).map(|turn| STALL * turn / 2) {
            assert!(!activity.has_stalled(Flow::Store, Time::ZERO, now));
            moved.add(Flow::Store, 1);
            activity.observe(now, moved);
        }
        let now = STALL * 50;
        assert!(activity.has_stalled(Flow::Fetch, Time::ZERO, now));
        assert!(!activity.has_stalled(Flow::Fetch, now - STALL / 2, now));
        activity.observe(now, moved);
        assert!(activity.has_stalled(Flow::Store, Time::ZERO, now + STALL / 2));
    }
}

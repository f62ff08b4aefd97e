//! The time that a job gets, on top of the usual deadline, to copy a large snapshot that it waits for.
//!
//! A host has 128 MiB of copies under way, and each write takes the disk's delay. So 16 GB take 12 s at a delay of
//! 100 ms, whatever the job does. Bytes earn the time that they take at that rate and no more, so a job that copies more
//! slowly, or copies the same slices again, still misses its deadline.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use instep_protocol::piece::{PieceKey, PieceKind};
use instep_protocol::{DiskId, Step, Time};

use crate::cluster::Cluster;
use crate::storage::Piece;

/// What a disk must take in the time of one write. It is not the host's constant, since the oracle checks that.
const BYTES_PER_WRITE: u64 = 128 << 20;

/// The slices that have reached each disk, and the time that they have earned.
#[derive(Default)]
pub struct CopyTime {
    /// A slice of a step counts once on each disk, even if its snapshot is taken again.
    seen: BTreeSet<(DiskId, Step, u32)>,
    /// Since the last inspection.
    new_bytes: BTreeMap<DiskId, u64>,
    /// The last inspection that found any.
    last_arrival: Time,
    /// By the time of the inspection.
    earned: BTreeMap<Time, Duration>,
}

impl CopyTime {
    /// A disk has synced these pieces.
    pub fn handle_synced(&mut self, disk: DiskId, pieces: &[(PieceKey, Piece)]) {
        for (key, piece) in pieces {
            if key.kind == PieceKind::Slice && self.seen.insert((disk, key.step, key.index)) {
                *self.new_bytes.entry(disk).or_default() += piece.len;
            }
        }
    }

    /// The time that has been earned after `time`.
    pub fn since(&self, time: Time) -> Duration {
        self.earned.range(time..).map(|(_, earned)| *earned).sum()
    }
}

impl Cluster {
    /// Called at each inspection. Disks work side by side, so only the busiest counts.
    pub fn count_copy_time(&mut self) {
        let new_bytes = std::mem::take(&mut self.world.copy_time.new_bytes);
        let Some(bytes) = new_bytes.into_values().max() else { return };
        let earned = self.world.finishing.disk_delay.mul_f64(bytes as f64 / BYTES_PER_WRITE as f64);
        // Bytes that come faster earn only the time that they have taken.
        let elapsed = self.world.now - std::mem::replace(&mut self.world.copy_time.last_arrival, self.world.now);
        let status = self.status().unwrap_or_default();
        if status.store.is_none() && status.waiting_for.is_some_and(|why| why.contains("snapshot")) {
            self.world.copy_time.earned.insert(self.world.now, earned.min(elapsed));
        }
    }
}

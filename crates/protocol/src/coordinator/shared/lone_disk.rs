//! What decides whether a single disk may have the only copy. The rule is in `durability/replication/lone_disk.rs`.

use std::collections::BTreeMap;

use crate::{DiskId, Step, Time};

/// What this term's leader knows about the exceptions that no record shows.
#[derive(Clone, Debug, Default)]
pub struct LoneDisk {
    /// The only disk that can keep a copy, and since when it has lacked a piece while a member has had the state.
    incomplete: Option<(DiskId, Time)>,
    /// The term began with `instep recover`, and has not committed its first record.
    is_accepted: bool,
    /// The step of the last snapshot that was given up.
    failed_snapshot: Option<Step>,
    /// The disks that count towards the size of the job, with when each was heard. See `replication/silent_hosts.rs`.
    counted_disks: BTreeMap<DiskId, Time>,
    /// How many disks a job of that size commits on.
    fewest_disks: usize,
}

impl LoneDisk {
    pub fn new(is_accepted: bool) -> Self {
        Self { is_accepted, ..Self::default() }
    }

    pub fn incomplete(&self) -> Option<(DiskId, Time)> {
        self.incomplete
    }

    pub fn is_accepted(&self) -> bool {
        self.is_accepted
    }

    pub fn failed_snapshot(&self) -> Option<Step> {
        self.failed_snapshot
    }

    /// `disk` is the one that is alone and lacks a piece now, if any is.
    pub fn note_incomplete(&mut self, now: Time, disk: Option<DiskId>) {
        let earlier = self.incomplete.filter(|(earlier, _)| Some(*earlier) == disk);
        self.incomplete = earlier.or(disk.map(|disk| (disk, now)));
    }

    pub fn counted_disks(&self) -> impl Iterator<Item = (DiskId, Time)> {
        self.counted_disks.iter().map(|(disk, heard)| (*disk, *heard))
    }

    pub fn fewest_disks(&self) -> usize {
        self.fewest_disks
    }

    pub fn count_disks(&mut self, counted: BTreeMap<DiskId, Time>, fewest: usize) {
        (self.counted_disks, self.fewest_disks) = (counted, fewest);
    }

    pub fn handle_committed(&mut self) {
        self.is_accepted = false;
    }

    pub fn handle_failed_snapshot(&mut self, step: Step) {
        self.failed_snapshot = Some(step);
    }
}

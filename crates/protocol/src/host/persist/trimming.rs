//! When the disk deletes old pieces, and which snapshots it spares.

use std::collections::BTreeSet;
use std::time::Duration;

use super::kept_steps;
use crate::Step;
use crate::clock::ms;
use crate::host::{Action, Host};

/// How long pieces are kept for an export or a learner after the leader has last asked for that. It outlasts a takeover.
const HOLD_LASTS: Duration = ms(15_000);

impl Host {
    pub(in crate::host) fn trim(&mut self) {
        let Some(before) = self.witness.releases_before(&self.cx.committed) else { return };
        let before = self.held_from.map_or(before, |(held, _)| held.min(before));
        let mut spared = self.exported.as_ref().map(|(ids, _)| ids.clone()).unwrap_or_default();
        spared.extend(self.old_reserves());
        spared.extend(self.kept_steps(self.cx.disk.room_for_kept_steps()));
        let trim = (before, spared.clone());
        if trim != self.trimmed {
            self.trimmed = trim;
            self.cx.disk_snapshots.handle_trimmed(before);
            self.earlier_copies.handle_trimmed(before);
            self.order_trim(before, spared);
        }
    }

    pub(in crate::host) fn release_older_state(&mut self) {
        self.witness.release_older_state(&mut self.cx);
        self.trim();
    }

    fn order_trim(&mut self, before: Step, spared: Vec<u64>) {
        self.cx.lost_pieces.forget_slices(|key| key.step < before && !key.is_slice_of(&spared));
        self.cx.out.push_back(Action::Trim { before, spared });
    }

    /// The ids of the kept snapshots that the disk spares. `room` is for those of which it is only a cache.
    fn kept_steps(&self, room: u64) -> BTreeSet<u64> {
        let records = [&*self.cx.job.commit, &*self.cx.committed].into_iter().chain(self.witness.newest());
        records.flat_map(|record| kept_steps::spared(record, self.cx.id().disk, room)).collect()
    }

    pub(in crate::host) fn hold_from(&mut self, step: Option<Step>) {
        self.held_from = step.map(|step| (step, self.cx.now));
        self.trim();
    }

    /// The ids of the reserves that are older than the job's snapshot, so that a trim might delete them.
    fn old_reserves(&self) -> impl Iterator<Item = u64> {
        self.cx.reserves().filter(|it| self.cx.job.commit.has_snapshot_after(it.step)).map(|it| it.id)
    }

    /// The step before which a failing disk deletes everything, since it may be full. That takes no room, and no new record.
    ///
    /// Only a leader that goes on from our snapshot shows that the job has it. While there is none, the snapshot may
    /// have been lost with the store, and an operator's decision may rest on the older pieces here.
    fn needed_from(&self) -> Option<Step> {
        let committed = &self.cx.committed;
        let is_in_use = self.has_live_leader() && committed.id.generation == self.cx.job.commit.id.generation;
        let snapshot = committed.releases_before().and(committed.snapshot.as_ref());
        snapshot.filter(|_| is_in_use && !self.witness.keeps_older_state()).map(|snapshot| snapshot.step)
    }

    /// Deletes what an export no longer reads, and makes room on a failing disk before it is probed.
    pub(in crate::host) fn tend_disk(&mut self) {
        // Only a leader that goes on from our record shows that the older pieces can go, as in `needed_from`.
        let has_export_ended = self.exported.take_if(|(_, at)| self.cx.since(*at) >= HOLD_LASTS).is_some();
        let has_hold_ended = self.held_from.take_if(|(_, at)| self.cx.since(*at) >= HOLD_LASTS).is_some();
        if (has_export_ended || has_hold_ended) && self.has_live_leader() {
            self.trim();
        }
        if self.cx.disk.needs_probe(self.cx.now) {
            if let Some(before) = self.needed_from() {
                self.earlier_copies.handle_trimmed(before);
                let spared = self.old_reserves().chain(self.kept_steps(0)).collect();
                self.order_trim(before, spared);
            }
            self.cx.out.push_back(Action::ProbeDisk);
        }
    }
}

//! The heartbeat: when it is sent, and what it tells the leader.

use super::Host;
use super::persist::{copying, disk_snapshots};
use super::workers::Worker;
use crate::message::{Heartbeat, ToLeader};

impl Host {
    /// A worker's silence is reported at once.
    pub(super) fn is_heartbeat_due(&self) -> bool {
        let has_fallen_silent =
            |worker: &Worker| worker.silence(self.cx.now).is_some() && worker.silence(self.last_heartbeat).is_none();
        self.cx.since(self.last_heartbeat) + self.tick_every() / 2 >= self.cx.cadence().heartbeat
            || self.workers.values().any(has_fallen_silent)
    }

    pub(super) fn send_heartbeat(&mut self) {
        self.last_heartbeat = self.cx.now;
        let silent = self.workers.iter().filter_map(|(serial, worker)| Some((*serial, worker.silence(self.cx.now)?)));
        let flushing = self.workers.iter().filter(|(_, worker)| worker.is_held_by_saving());
        self.evaluations.retain(|serial| self.workers.contains_key(serial));
        let is_first = std::mem::take(&mut self.is_newly_welcomed);
        self.damaged.retain(|object| !self.cx.job.damaged.contains(object));
        let mut beat = Heartbeat {
            excused: self.evaluations.excused(&self.cx, &self.crew.0),
            flushing: flushing.map(|(serial, _)| *serial).collect(),
            silent: silent.collect(),
            archive_digests: is_first.then(|| self.archive.digests()),
            ages: is_first.then(|| self.ages.report()),
            damaged: self.damaged.iter().copied().filter(|_| is_first).collect(),
            lease: self.supply.lease,
            reads_snapshot: self.supply.reads_snapshot(),
            synced_snapshot: self.witness.synced_snapshot(),
            holds: self.newest_held_attempt(),
            applied: self.newest_applied(),
            hashed_result: self.result_hashes.hashed_result(&self.cx, &self.workers),
            unrecorded_snapshots: disk_snapshots::unrecorded(&self.cx, self.witness.synced_snapshot()),
            keeps_older_state: self.witness.keeps_older_state(),
            has_earlier_copies: self.earlier_copies.confirm(self.cx.id(), &self.cx.job.commit),
            keeps_disk_for: self.keep_mark.acknowledged(&self.cx),
            disk_failing: self.cx.disk.is_failing(self.cx.now),
            is_disk_hung: self.cx.disk.is_hung(self.cx.now),
            disk_room: self.cx.disk.room,
            budget: self.cx.budget,
            unreached: self.copying.unreached(&self.cx),
            must_reach: self.must_reach.iter().map(|peer| peer.id).collect(),
            thin_line: self.line_tests.thin_line(),
            misses_leader: self.cx.since(self.last_heard) >= copying::MISSES_LEADER_AFTER,
            moved: self.cx.activity.moved(),
            saving: self.cx.saving_progress(),
            downloading: self.supply.image_progress(&self.cx),
            catching_up: self.supply.catching_up,
            advancing: self.write_failures.advancing(&self.cx),
            ..Heartbeat::default()
        };
        beat.advancing.downloads |= self.trial_read.is_writing(&self.cx);
        if let Some(attempt) = &self.attempt {
            (beat.attempt, beat.busy, beat.stage) = (attempt.id, attempt.busy(), attempt.stage());
        }
        self.cx.send(ToLeader::Heartbeat(Box::new(beat)));
    }
}

//! What every part of a host's machine works with.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use super::action::{Action, Link, Write};
use super::held_messages::HeldMessages;
use super::integrity::archive::UncomparedReserve;
use super::persist::disk::DiskHealth;
use super::persist::disk_snapshots::DiskSnapshots;
use super::persist::kept_slices::KeptSnapshot;
use super::persist::lost_pieces::LostPieces;
use super::persist::shared_reserve::SharedReserve;
use super::persist::whole_copy::{self, WholeCopy};
use crate::budget::{Budget, Sizes};
use crate::clock::ms;
use crate::commit::CommitRecord;
use crate::job_state::JobState;
use crate::local::ToWorker;
use crate::membership::HostInfo;
use crate::message::{Cadence, LastStep, Sink, ToLeader};
use crate::piece::Buffer;
use crate::reserve::KeptReserve;
use crate::saved::Manifest;
use crate::transfer::{Activity, Backlog, Flow, Progress};
use crate::{HostId, JobId, Serial, Step, Time};

/// The leader repeats its word twice a second. It lapses well within a worker's [patience](crate::notice::patience).
const MEMBER_STAYS_FOR: Duration = ms(1_500);

#[derive(Clone, Debug, Default)]
pub struct Context {
    pub now: Time,
    pub info: HostInfo,
    pub job: JobState,
    /// The newest commit record that is known to be committed.
    pub committed: Arc<CommitRecord>,
    pub leader: Option<Link>,
    /// When the host last heard a leader after a silence. What follows at once may be old news.
    pub back_in_touch: Time,
    /// When the leader last sent [`crate::message::ToHost::MemberStays`].
    pub member_stayed: Option<Time>,
    /// The host has told a starting leader which steps it holds, and has heard from no leader since.
    pub has_answered_inquiry: bool,
    /// Where a starting leader has said that the job has finished, until the host follows a leader.
    pub reported_finish: Option<LastStep>,
    /// The last step that this host saw while the job could take another. At first, that of the disk's commit record.
    pub seen_running_at: Option<Step>,
    /// The link of the starting leader that has the host's promise, and the job in its ledger, until the host is welcomed by a leader.
    pub starting_leader: Option<(Link, JobId)>,
    /// See [`super::persist::own_reserve`].
    pub kept_reserve: Option<KeptReserve>,
    pub uncompared_reserve: Option<UncomparedReserve>,
    pub shared_reserve: Option<SharedReserve>,
    pub budget: Budget,
    pub disk: DiskHealth,
    pub disk_snapshots: DiskSnapshots,
    pub lost_pieces: LostPieces,
    pub kept_snapshots: Vec<KeptSnapshot>,
    pub whole_copy: Option<WholeCopy>,
    /// When this host last moved bytes.
    pub activity: Activity,
    /// The writes that are under way.
    pub disk_backlog: Backlog,
    pub store_backlog: Backlog,
    pub held: HeldMessages,
    pub out: VecDeque<Action>,
}

impl Context {
    pub fn id(&self) -> HostId {
        self.info.id
    }

    /// The newest step that a learner may be given: it is committed, or some member has applied it.
    /// Only a host with a whole copy of an overtaken step goes beyond that.
    pub fn released(&self) -> Step {
        let uncommitted = (self.committed.step.0..self.job.agreed.0).rev();
        let mut steps = uncommitted.map_while(|before| self.job.step(Step(before + 1)));
        let applied = steps.find(|step| step.finishes.advance).map_or(self.committed.step, |step| step.step);
        whole_copy::lacked_step(self).map_or(applied, |overtaken| applied.min(overtaken))
    }

    /// Whether this host may have the last copy of an agreed step, in its memory or in a worker's state.
    pub fn may_have_last_steps(&self) -> bool {
        self.committed.step < self.job.agreed && self.member_stayed.is_none_or(|at| self.since(at) >= MEMBER_STAYS_FOR)
    }

    /// Whether a learner that loads the saved state will probably find no log after it.
    pub fn has_no_log(&self) -> bool {
        self.committed.is_unlogged || self.job.has_unlogged_steps()
    }

    pub fn sizes(&self) -> Sizes {
        let state = self.job.commit.snapshot.as_ref().map_or(0, |it| it.bytes);
        Sizes { state, step: self.job.step_bytes(), workers: self.budget.most_workers.max(1), is_initial: false }
    }

    /// See [`Budget::extra`]. It is unlimited without `--memory`.
    pub fn extra_memory(&self) -> u64 {
        self.budget.memory.and_then(|_| self.budget.extra(self.sizes())).unwrap_or(u64::MAX)
    }

    /// Whether writes to a disk that is only a cache may keep so many more bytes in memory. Beside their extra, they get
    /// the two steps that a member would need only in a replay.
    pub fn has_memory_to_cache(&self, bytes: u64) -> bool {
        self.budget.memory.is_none() || {
            let room = self.job.step_bytes().unwrap_or(0).saturating_mul(2).saturating_add(self.extra_memory());
            self.disk.pinned_bytes().saturating_add(bytes) <= room
        }
    }

    /// The snapshots of the ledger's reserve and of this host's own.
    pub fn reserves(&self) -> impl Iterator<Item = &Manifest> {
        let own = self.kept_reserve.iter().chain(self.uncompared_reserve.iter().map(|it| &it.kept));
        let own = own.chain(self.shared_reserve.iter().map(|it| &it.kept)).map(|kept| &kept.reserve);
        self.job.reserve.iter().chain(own).map(|reserve| &*reserve.snapshot)
    }

    /// With no leader a message is dropped: the next one voids the attempt, and is told the rest anew.
    /// A starting leader is told only of copies, which it orders for the reserve.
    pub fn send(&mut self, message: ToLeader) {
        let starting = self.starting_leader.filter(|_| matches!(message, ToLeader::Copied { .. }));
        self.out.extend(self.leader.or(starting.map(|(link, _)| link)).map(|link| Action::Send(link, message)));
    }

    pub fn tell(&mut self, serial: Serial, message: ToWorker<Buffer>) {
        self.out.extend(self.held.pass(serial, message));
    }

    pub fn write(&mut self, write: Write, bytes: u64) {
        if write.to_disk {
            self.disk_snapshots.add(write.pieces.iter().map(|(key, _)| *key));
            self.lost_pieces.handle_writing(write.pieces.iter().map(|(key, _)| *key));
            self.disk.write_started(self.now, write.id, bytes);
            self.disk_backlog.handle_begun(bytes, self.activity.moved()[Flow::Disk]);
        }
        if write.to_store.is_some() {
            self.store_backlog.handle_begun(bytes, self.activity.moved()[Flow::Store]);
        }
        if write.to_disk || write.to_store.is_some() {
            self.out.push_back(Action::Write(write));
        }
    }

    pub fn backlog(&mut self, sink: Sink) -> &mut Backlog {
        match sink {
            Sink::Disk => &mut self.disk_backlog,
            Sink::Store => &mut self.store_backlog,
        }
    }

    /// How far the writes that count have got.
    pub fn saving_progress(&mut self) -> Option<Progress> {
        let sink = if self.job.commit.store.is_some() { Sink::Store } else { Sink::Disk };
        let moved = self.activity.moved()[Flow::of(sink)];
        self.backlog(sink).progress(moved)
    }

    pub fn since(&self, then: Time) -> Duration {
        self.now.saturating_sub(then)
    }

    pub fn cadence(&self) -> Cadence {
        Cadence::of(self.job.membership.hosts.len())
    }
}

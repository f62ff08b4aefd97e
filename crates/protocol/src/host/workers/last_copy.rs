//! A spare that has had its notice stays until it is known that it hasn't the job's only whole state.
//!
//! Without a store, the other hosts may have been lost with their disks a moment ago, which nobody has noticed yet. So if
//! this disk lacks a piece, the worker goes on replaying, and leaves only when one of these holds.
//!
//! - A step that began later has been agreed, so the members were alive.
//! - The state is saved in a new snapshot. A [reserve](crate::reserve) is not enough, since the job can't go on from it by itself.
//! - It has waited for long enough for the leader to have noticed a loss, and this host is saving no snapshot.
//!
//! A spare that can get its next step from nowhere offers its state for a snapshot too, with or without a notice.
//! So does one that is about to get the error for a change which the members' loops have made to the state.

use std::time::Duration;

use super::Worker;
use crate::clock::ms;
use crate::host::Context;
use crate::notice::patience;
use crate::reserve::AppliedStep;
use crate::saved::Manifest;
use crate::{Step, Time};

/// The leader gives a silent member's host one [`patience`], and a starting leader its hosts a little more.
const PATIENCES: u32 = 2;
/// A worker that stays is taken to have all the steps that it will get once it has replayed none for this long.
const IDLE: Duration = ms(500);

/// What a host hears this soon after a stay has begun, or after a silence, may have waited on the link since before the loss.
const BACKLOG: Duration = ms(200);

/// A spare that has had its notice may be kept, in case it has the only whole state. It stays only once, so that a notice is
/// obeyed in time.
#[derive(Clone, Copy, Debug, Default)]
pub(super) enum LastCopy {
    #[default]
    MayStay,
    Staying(Stay),
    HasStayed,
}

impl LastCopy {
    pub fn stay(self) -> Option<Stay> {
        if let Self::Staying(stay) = self { Some(stay) } else { None }
    }

    pub fn end_stay(&mut self) {
        if let Self::Staying(_) = self {
            *self = Self::HasStayed;
        }
    }
}

/// What the job was like when the stay began.
#[derive(Clone, Copy, Debug)]
pub(super) struct Stay {
    since: Time,
    agreed: Step,
    snapshot: Option<u64>,
    /// When the worker was last replaying a step.
    replayed: Time,
}

impl Worker {
    /// Begins the stay of a worker outside the membership, if one is due.
    pub(super) fn begin_stay(&mut self, cx: &Context) {
        if self.is_leaving() && matches!(self.last_copy, LastCopy::MayStay) && self.may_have_last_copy(cx) {
            let (agreed, snapshot) = (cx.job.agreed, cx.job.commit.snapshot_id());
            self.last_copy = LastCopy::Staying(Stay { since: cx.now, agreed, snapshot, replayed: cx.now });
        }
    }

    /// Whether a snapshot may be ordered of its state, although it is no member.
    pub(super) fn offers_last_copy(&self, cx: &Context) -> bool {
        let is_idle = |stay: Stay| self.is_done() || cx.since(stay.replayed) >= IDLE;
        let is_stranded =
            self.readiness.is_stranded() && self.sent == Some(self.reached) && self.may_have_last_copy(cx);
        let has_newest = self.unchanged_state(cx) == Some(cx.job.agreed) && self.reached == cx.job.agreed;
        let is_refused = has_newest && cx.job.membership.is_empty();
        is_stranded || is_refused || self.last_copy.stay().is_some_and(is_idle)
    }

    /// The last step in its state, if the members have changed theirs after a step that it has not taken.
    pub(super) fn unchanged_state(&self, cx: &Context) -> Option<Step> {
        let job = &cx.job;
        let is_spared =
            job.has_changed_state() && !job.is_at_its_beginning() && !self.has_taken_part_in(job.last_agreed);
        self.sent.filter(|_| is_spared && self.phase.rest().is_none() && !self.is_leaving() && !self.is_given_up())
    }

    /// Whether it is a spare whose state this disk alone could not rebuild. A member that leaves with the newest step is kept by
    /// the leader, but one that was removed first is a spare, also before it has replayed a step.
    fn may_have_last_copy(&self, cx: &Context) -> bool {
        (self.computed.is_none() || self.was_removed) && self.has_state_that_the_disk_lacks(cx)
    }

    pub(in crate::host) fn has_state_that_the_disk_lacks(&self, cx: &Context) -> bool {
        let commit = &cx.job.commit;
        let has_state = self.sent.is_some() && commit.snapshot.is_some();
        let lacks_a_piece =
            || commit.needed_replicas().any(|hosts| !crate::piece::is_still_on_disk(hosts, cx.id().disk));
        commit.store.is_none() && has_state && !cx.job.has_ended() && lacks_a_piece()
    }

    /// Whether it lacks the newest step, and may have the only state. Such a member is not told to leave: it either catches
    /// up, or is removed and stays as a spare.
    pub(super) fn is_behind_with_last_copy(&self, cx: &Context) -> bool {
        self.sent < Some(cx.released()) && self.has_state_that_the_disk_lacks(cx) && cx.leader.is_some()
    }

    /// The last step in its state, once it has handled all that it was sent.
    pub(in crate::host) fn applied_step(&self) -> Option<&AppliedStep> {
        self.last_sent.as_ref().filter(|last| Some(last.step) == self.sent && last.step == self.reached)
    }

    /// Keeps the saved hash of the worker's state, which the job's log may lose before the worker gets any further.
    pub(super) fn remember_hash(&mut self, cx: &Context) {
        if let Some(last) = self.last_sent.as_mut().filter(|last| last.hash.is_none() && last.step < cx.committed.step)
        {
            last.hash = cx.job.hash_after(last.step);
        }
    }

    /// The saved hash of the state that it is known to have.
    pub(in crate::host) fn saved_hash(&self, cx: &Context) -> Option<u64> {
        cx.job.hash_after(self.reached).or_else(|| self.applied_step()?.hash)
    }

    /// Whether its state is older than the job's snapshot, and the job has kept the members' hash of it. The leader proves a
    /// snapshot of such a state against that hash.
    pub(super) fn has_kept_hash(&self, cx: &Context) -> bool {
        let old = self.applied_step().filter(|it| cx.job.commit.has_snapshot_after(it.step));
        old.is_some_and(|it| cx.job.hash_of_result(it.step, it.attempt).is_some())
    }

    /// How long a worker with a notice waits for a commit that stands still. The other hosts may be lost, and the leader needs
    /// time to notice that and to order a snapshot of its state.
    pub(super) fn commit_patience(&self, cx: &Context) -> Duration {
        let may_be_last = self.has_state_that_the_disk_lacks(cx) && matches!(self.last_copy, LastCopy::MayStay);
        patience(&cx.job) * if may_be_last { PATIENCES } else { 1 }
    }

    /// Ends the stay if one of the reasons above holds. `is_saving` says that slices are on their way to this disk.
    pub(super) fn update_stay(&mut self, cx: &Context, is_member: bool, is_saving: bool) {
        let is_replaying = self.sent > Some(self.reached) && !self.is_done();
        let LastCopy::Staying(stay) = &mut self.last_copy else { return };
        if is_replaying {
            stay.replayed = cx.now;
        }
        if cx.since(stay.since.max(cx.back_in_touch)) < BACKLOG {
            (stay.agreed, stay.snapshot) = (cx.job.agreed, cx.job.commit.snapshot_id());
        }
        let stay = *stay;
        let is_new = |snapshot: &Manifest| Some(snapshot.id) != stay.snapshot && snapshot.step >= self.reached;
        let is_saved = cx.committed.snapshot.as_deref().is_some_and(is_new);
        let is_writing = is_saving && !cx.disk.is_failing(cx.now);
        // The snapshot can be ordered only after the answer. A worker gives none for a step that it will never apply.
        if self.checks.step_being_verified().is_some_and(|step| !self.stops_before(step)) {
            self.last_copy = LastCopy::Staying(Stay { since: cx.now, ..stay });
            return;
        }
        let is_over = cx.since(stay.since) >= PATIENCES * patience(&cx.job) && !is_writing;
        let is_needless = cx.job.agreed > stay.agreed.next() || is_member || cx.job.finished;
        if is_needless || is_saved || is_over || self.sent.is_none() {
            self.last_copy.end_stay();
        }
    }
}

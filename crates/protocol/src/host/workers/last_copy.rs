//! A spare that has had its notice stays until it is known that it hasn't the job's only whole state.
//!
//! Without a store, the other hosts may have been lost with their disks a moment ago, which nobody has noticed yet. So if
//! this disk lacks a piece, the worker is released only when one of these holds.
//!
//! - A step that began later has been agreed, so the members were alive.
//! - The state is saved, in a new snapshot or in a [reserve](crate::reserve).
//! - It has waited for long enough for the leader to have noticed a loss, and this host is saving no snapshot.

use std::time::Duration;

use super::Worker;
use crate::host::Context;
use crate::message::Rest;
use crate::notice::patience;
use crate::saved::Manifest;
use crate::{Step, Time};

/// The leader gives a silent member's host one [`patience`], and a starting leader its hosts a little more.
const PATIENCES: u32 = 2;

/// What the job was like when the worker's loop ended.
#[derive(Clone, Copy, Debug)]
pub(super) struct Stay {
    since: Time,
    agreed: Step,
    snapshot: Option<u64>,
}

impl Stay {
    pub fn begin(cx: &Context, worker: &Worker, rest: Rest, applied: Step) -> Option<Self> {
        let stay = Self { since: cx.now, agreed: cx.record.agreed, snapshot: cx.record.commit.snapshot_id() };
        (rest == Rest::Left && worker.going && worker.reached == applied && worker.may_have_last_copy(cx))
            .then_some(stay)
    }
}

impl Worker {
    /// Whether it has replayed its state, and this disk alone could not rebuild that. Members are kept by the leader.
    fn may_have_last_copy(&self, cx: &Context) -> bool {
        let commit = &cx.record.commit;
        let has_state = self.sent.is_some() && commit.snapshot.as_ref().is_some_and(|it| it.step <= self.reached);
        let lacks_a_piece = || commit.needed_replicas().any(|hosts| hosts.iter().all(|host| host.disk != cx.id().disk));
        commit.store.is_none() && has_state && self.computed.is_none() && !cx.record.has_ended() && lacks_a_piece()
    }

    /// How long a worker with a notice stays in a flush that stands still.
    pub(super) fn flush_patience(&self, cx: &Context) -> Duration {
        patience(&cx.record) * if self.may_have_last_copy(cx) { PATIENCES } else { 1 }
    }

    /// Ends the stay if one of the reasons above holds. `is_saving` says that slices are on their way to this disk.
    pub(super) fn update_stay(&mut self, cx: &Context, is_saving: bool) {
        let Some(stay) = self.stay else { return };
        let is_reserved = cx.record.reserve.as_ref().is_some_and(|reserve| reserve.snapshot.step >= self.reached);
        let is_new = |snapshot: &Manifest| Some(snapshot.id) != stay.snapshot && snapshot.step >= self.reached;
        let is_saved = is_reserved || cx.committed.snapshot.as_deref().is_some_and(is_new);
        let is_writing = is_saving && !cx.disk.is_failing(cx.now);
        if self.checks.is_verifying() {
            // The snapshot can be ordered only afterwards.
            self.stay = Some(Stay { since: cx.now, ..stay });
            return;
        }
        let is_over = cx.since(stay.since) >= PATIENCES * patience(&cx.record) && !is_writing;
        if cx.record.agreed > stay.agreed.next() || is_saved || is_over || self.sent.is_none() {
            self.stay = None;
        }
    }
}

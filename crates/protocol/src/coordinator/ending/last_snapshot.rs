//! When a job without a store ends without its last snapshot, because a host can't take its copy of it.
//!
//! Such a snapshot must not replace data that has more copies, so the wait for it has no end of its own. But the log has
//! every step. After [`LONGEST_WAIT`] the workers are let go, and the older snapshot and the log stay as they are.

use std::time::Duration;

use crate::Time;
use crate::clock::ms;
use crate::coordinator::Context;
use crate::coordinator::durability::Snapshots;
use crate::coordinator::durability::store::gathering::Gathering;
use crate::coordinator::shared::members::awaits_last_snapshot;
use crate::message::ToHost;
use crate::piece::is_on_several_disks;

/// It outlasts a pause of half a minute, and a snapshot's own wait for a host that has the older one.
const LONGEST_WAIT: Duration = ms(35_000);

/// The wait for the copies of a snapshot of the newest step, while no further step is coming.
#[derive(Clone, Debug, Default)]
pub struct LastSnapshot {
    held_since: Option<Time>,
    is_waived: bool,
    /// The wait for workers on several hosts, after a store was given up. The first alone would replace several copies by one.
    gathering: Gathering,
}

impl LastSnapshot {
    /// `is_awaited`: workers whose loops have ended stay for it. `is_dispensable`: it lacks a copy that no host can
    /// make now, and the disks that are here have every committed step without it.
    pub fn handle_tick(&mut self, cx: &mut Context, is_awaited: bool, is_dispensable: bool) {
        if is_awaited && is_snapshot_needless(cx) && !cx.decisions.asks_for_no_store() {
            cx.send_to_all(ToHost::SkipSnapshot(cx.job.agreed));
        }
        let is_saved = cx.committed.snapshot.as_ref().is_none_or(|snapshot| snapshot.step == cx.job.agreed);
        if !is_awaited || is_saved || cx.committed.step < cx.job.agreed {
            (self.held_since, self.is_waived) = (None, false);
            return;
        }
        self.held_since = self.held_since.or(is_dispensable.then_some(cx.now));
        let was_waived = self.is_waived;
        self.is_waived = is_dispensable && self.held_since.is_some_and(|since| cx.since(since) >= LONGEST_WAIT);
        if self.is_waived && !was_waived {
            cx.note(format!(
                "warning: the snapshot of step {} can't get its copies, so the workers leave without it. The log has \
                 every step. To save it, run the job again with hosts that reach each other",
                cx.job.agreed
            ));
        }
        if self.is_waived {
            cx.send_to_all(ToHost::SkipSnapshot(cx.job.agreed));
        }
    }

    /// Returns whether workers outside the membership wait to save it, and may. A lone host is let go if the job has more copies.
    pub fn poll_workers(&mut self, cx: &mut Context) -> bool {
        let commit = &cx.job.commit;
        let has_given_up_store = commit.has_left_store_after(cx.job.agreed) && commit.last_loss == commit.id.generation;
        let are_waiting = awaits_last_snapshot(cx);
        if !are_waiting || !has_given_up_store {
            self.gathering = Gathering::default();
            return are_waiting;
        }
        let Some(outcome) = self.gathering.poll(cx) else { return false };
        let would_lose_copies = outcome.is_err() && commit.needed_replicas().all(|hosts| is_on_several_disks(hosts));
        if would_lose_copies {
            cx.send_to_all(ToHost::SkipSnapshot(cx.job.agreed));
        }
        !would_lose_copies
    }

    pub fn is_waived(&self) -> bool {
        self.is_waived
    }
}

/// Whether workers stay for a snapshot that they need not save. They don't know that the store has one which was copied
/// there, or which has outlasted a loss, or that it still has the one of an earlier run.
fn is_snapshot_needless(cx: &Context) -> bool {
    let is_saved = cx.committed.snapshot.as_ref().is_some_and(|snapshot| snapshot.step == cx.job.agreed);
    let is_asked = awaits_last_snapshot(cx) || cx.committed.may_store_lack_snapshot_of(cx.job.agreed);
    cx.committed.store.is_some() && cx.store_health.is_listed() && is_saved && is_asked && !Snapshots::lacks_newest(cx)
}

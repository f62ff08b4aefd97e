//! A result of a step with several members that only one of them has hashed, because the others were lost first.
//!
//! That worker may have drifted in this very step, so no step and no snapshot may rest on its hash. Unless [another
//! worker](super::second_opinion) confirms it, it replays the step, as after a dispute. But its state may be the job's only copy,
//! so its host first reads all that the replay needs.
//!
//! | what happens first | what follows |
//! | --- | --- |
//! | a second hash arrives | the two are compared as usual |
//! | the host has read the snapshot and the log, and no other worker is awaited | a dispute goes into the ledger |
//! | some piece is known to be lost, or has no reachable copy | the job waits for that data, a second hash or `instep recover` |
//! | no byte has been read for [`LONGEST_STALL`], and the store, if any, answers | the same |
//! | without a store, the worker has a notice | its snapshot is copied and becomes the [reserve](crate::reserve), and the wait goes on |
//! | without a store, its host leaves or is lost | it is not believed, whatever pieces are missing then |
//!
//! During that wait the worker's hash proves a reserve, and its host keeps trying to read. Only an operator has it believed.
//!
//! Until that hash is saved, it is compared with those of [members that return](super::returning_members).
//! If they differ, all keep their states until a majority, a replay or an operator decides. The ledger keeps those hashes meanwhile.

use std::time::Duration;

use crate::clock::ms;
use crate::coordinator::Context;
use crate::coordinator::durability::Protection;
use crate::coordinator::shared::moving::FailedDownloads;
use crate::message::ToHost;
use crate::{HostId, Time, WorkerId};

/// The request is repeated, since a message may be lost. The host stops reading when no more come.
const ASK_EVERY: Duration = ms(250);
/// A new snapshot may be all that can save the job's state, so reads that keep failing are not awaited for ever.
const LONGEST_STALL: Duration = ms(30_000);

/// Whether it is known that no worker could load the job's state as things are.
pub fn is_beyond_rebuilding(cx: &Context, downloads: &FailedDownloads) -> bool {
    lacks_saved_data(cx) || downloads.shows_loss(cx)
}

/// The same, as far as that is known without a download.
pub fn lacks_saved_data(cx: &Context) -> bool {
    let commit = &cx.job.commit;
    let is_outdated = commit.snapshot.as_ref().is_none_or(|it| it.owner.generation != commit.id.generation);
    match commit.store {
        // The snapshot from before a move or a recovery is as good as any, once the store is seen to have it.
        Some(_) => {
            commit.snapshot.is_none() || cx.store_health.has_faults() || (is_outdated && !cx.store_health.is_listed())
        }
        None => is_outdated || Protection::of(cx).copies == 0,
    }
}

/// Whether this host of a job without a store is away or has said goodbye. The pieces that go with it are no reason to believe
/// its worker: they may return, and that worker's state is gone, or is in the reserve.
pub fn has_left_with_its_disk(cx: &Context, host: HostId) -> bool {
    let is_staying = cx.fleet.is_heard(cx.now, host) && cx.fleet.get(host).is_some_and(|peer| peer.goodbye.is_none());
    cx.job.commit.store.is_none() && !is_staying
}

/// The wait for a worker's host to read the saved data.
#[derive(Clone, Debug)]
pub struct TrialRead {
    pub worker: WorkerId,
    pub has_succeeded: bool,
    asked: Option<Time>,
    /// When bytes last moved, or the store was last down.
    excused: Time,
}

impl TrialRead {
    pub fn new(now: Time, worker: WorkerId) -> Self {
        Self { worker, has_succeeded: false, asked: None, excused: now }
    }

    pub fn ask(&mut self, cx: &mut Context) {
        if self.asked.is_none_or(|asked| cx.since(asked) >= ASK_EVERY) {
            self.asked = Some(cx.now);
            cx.send(self.worker.host, ToHost::TrialRead(cx.job.last_agreed));
        }
    }

    /// While the store is down, nothing could be saved either, so waiting costs nothing.
    pub fn has_stalled(&mut self, cx: &Context, downloads: &FailedDownloads) -> bool {
        let is_store_down = cx.job.commit.store.is_some() && cx.store_calls.listing_trouble(cx.now).is_some();
        // The host also counts the writing of a long log to its own disk.
        let is_advancing = cx.fleet.get(self.worker.host).is_some_and(|peer| peer.beat.advancing.downloads);
        if self.has_succeeded || is_store_down || is_advancing || downloads.is_any_moving(cx) {
            self.excused = cx.now;
        }
        cx.since(self.excused) >= LONGEST_STALL
    }
}

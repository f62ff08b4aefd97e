//! Handover: no member has the state, and hosts that are leaving would take the last copy of a piece along.
//!
//! This applies without a store. The job's snapshot and the [log](super::log_handover) after it are copied to hosts that
//! stay, and commit records name them again with their further replica hosts. That takes no worker, and releases nothing.
//! The leaving hosts are [kept](super::last_sources) meanwhile.

use std::collections::BTreeSet;
use std::time::Duration;

use super::log_handover::LogHandover;
use super::reserve_copies::{lacks_a_piece, stays, will_lack_a_piece};
use super::snapshot_copies::SnapshotCopies;
use crate::clock::ms;
use crate::commit::{CommitUpdate, NewSnapshot};
use crate::coordinator::Context;
use crate::coordinator::durability::depends_on_disks;
use crate::coordinator::shared::fleet::Peer;
use crate::coordinator::shared::members::is_leaving;
use crate::{HostId, Time};

/// The pause after a slice could not be fetched.
const AFTER_FAILURE: Duration = ms(1_000);

/// Whether the job's snapshot or log should be copied from hosts that have said goodbye to hosts that stay.
pub fn is_handover_due(cx: &Context) -> bool {
    depends_on_disks(cx)
        // What was saved before an operator's decision may have been only a cache, or found by luck.
        && cx.job.commit.releases_before().is_some()
        && successors(cx).next().is_some()
        && will_lack_a_piece(cx)
        && !lacks_a_piece(cx)
}

/// The connected hosts that stay and could keep a copy, perhaps only once they have settled or are heard again.
pub fn successors(cx: &Context) -> impl Iterator<Item = &Peer> {
    // A member's host is remembered after its death, also when another process has its disk.
    let is_heard = |peer: &Peer| cx.fleet.is_heard(cx.now, peer.info().id);
    let is_replaced = move |peer: &Peer| !is_heard(peer) && cx.fleet.on_disk_of(peer.info().id).any(is_heard);
    cx.fleet.iter().filter(move |peer| !is_leaving(cx, peer.info().id) && !peer.beat.disk_failing && !is_replaced(peer))
}

#[derive(Clone, Debug, Default)]
pub struct Handover {
    pub log: LogHandover,
    pub snapshot: SnapshotCopies,
    /// No copy of the snapshot is ordered before this time.
    paused_until: Time,
}

impl Handover {
    /// Orders the snapshot's missing copies, unless they `must_wait` for those of a newer one or of the reserve.
    pub fn advance_snapshot(&mut self, cx: &mut Context, must_wait: bool) {
        let is_due = !must_wait && cx.now >= self.paused_until && is_handover_due(cx);
        let snapshot = cx.job.commit.snapshot.clone();
        let snapshot = snapshot.filter(|it| is_due && it.replicas.iter().any(|hosts| !stays(cx, hosts)));
        if let Some(why) = self.snapshot.spread(cx, snapshot.as_ref()) {
            cx.note(format!("the snapshot will be copied from the leaving hosts again: {why}"));
            self.paused_until = cx.now + AFTER_FAILURE;
            self.snapshot = SnapshotCopies::default();
        }
    }

    /// Adds what has got its further copies to the next commit record.
    pub fn add_to(&self, cx: &Context, update: &mut CommitUpdate) {
        update.segments.splice(..0, self.log.ready(cx));
        let commit = &cx.job.commit;
        let copied = commit.snapshot.clone().filter(|it| self.snapshot.replicas_of(cx, it).is_some());
        if let Some(manifest) = copied.filter(|_| update.snapshot.is_none()) {
            update.snapshot = self.snapshot.complete(cx, NewSnapshot { manifest, keep_from: commit.keep_from });
        }
    }

    /// The hosts whose copies are waited for.
    pub fn awaited(&self) -> BTreeSet<HostId> {
        &self.log.awaited() | &self.snapshot.awaited()
    }

    /// An order or its answer may have been lost with the host's old link.
    pub fn handle_reconnected(&mut self, host: HostId) {
        self.log.handle_reconnected(host);
        self.snapshot.handle_reconnected(host);
    }
}

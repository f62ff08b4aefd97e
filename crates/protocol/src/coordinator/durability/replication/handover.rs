//! Copy handover: no member can save a new snapshot, and the hosts that stay lack copies.
//!
//! This applies without a store, when a host leaves with its copies, and after the job's end also when one is lost. The job's
//! snapshot and the [log](super::log_handover) after it are copied to hosts that stay, and commit records name them again with
//! their further replica hosts. That takes no worker, and releases nothing. Departing hosts are [held](super::last_copies) meanwhile.
//!
//! Members replace a host's copies only after its goodbye, and a slow worker may delay that until the machine is taken. So a last
//! copy on a host whose members have left on a notice is handed over even if others could save a snapshot.

use std::collections::BTreeSet;
use std::time::Duration;

use super::copies::{lacks_staying_copies, replica_hosts};
use super::log_handover::LogHandover;
use super::snapshot_copies::SnapshotCopies;
use crate::clock::ms;
use crate::commit::{CommitUpdate, NewSnapshot};
use crate::coordinator::Context;
use crate::coordinator::durability::piece_map::{Counting, PieceMap, lacks_a_piece};
use crate::coordinator::shared::fleet::Peer;
use crate::coordinator::shared::members;
use crate::message::Sink;
use crate::piece::Replicas;
use crate::{HostId, Time};

/// The pause after a slice could not be fetched.
const AFTER_FAILURE: Duration = ms(1_000);
/// When a job ends, its hosts usually all leave within this time, and nothing is copied. So does a host after its notice.
pub const LEAVING_TOGETHER: Duration = ms(1_000);

/// Whether copying what the job has saved is the only way to protect it, and can work.
pub fn is_possible(cx: &Context) -> bool {
    cx.sink() == Sink::Disk && !can_members_save(cx) && has_all_sources(cx)
}

/// After their loops, the members' programs may have changed the state.
fn can_members_save(cx: &Context) -> bool {
    members::has_state(cx) && (!cx.job.finished || members::has_member_in_a_loop(cx))
}

/// What was saved before an operator's decision may have been only a cache, or found by luck.
fn has_all_sources(cx: &Context) -> bool {
    cx.job.commit.releases_before().is_some() && !lacks_a_piece(cx, Counting::Heard)
}

/// Whether a host without members that is between its notice and its goodbye has a part which the staying hosts lack.
fn is_last_copy_at_risk(cx: &Context) -> bool {
    let is_delayed =
        |peer: &Peer| peer.has_notice() && peer.goodbye.is_none() && cx.job.membership.host(peer.info().id).is_none();
    if cx.sink() != Sink::Disk || !cx.fleet.iter().any(is_delayed) || replica_hosts(cx).all(Peer::is_departing) {
        return false;
    }
    let lasting = PieceMap::of(cx, Counting::Lasting);
    let mut last = cx.job.commit.needed_replicas().filter(|part| !lasting.has_part(part));
    last.any(|part| Counting::Departing.hosts_with(cx, part).any(is_delayed)) && has_all_sources(cx)
}

pub fn has_ended(cx: &Context) -> bool {
    cx.job.has_ended() || cx.job.is_over()
}

fn is_wanted(cx: &Context) -> bool {
    if !is_possible(cx) {
        return is_last_copy_at_risk(cx);
    }
    let is_leaving = |part: &Replicas| Counting::Departing.has_part(cx, part);
    let lacks_copies = lacks_staying_copies(cx);
    cx.job.commit.needed_replicas().any(|part| (has_ended(cx) || is_leaving(part)) && lacks_copies(part))
}

/// The departing hosts without which the job goes on, so that they should no longer be witnesses. After a crash, a starting
/// leader would wait for them.
pub fn relieved_hosts(cx: &Context) -> BTreeSet<HostId> {
    let is_preempted = |peer: &Peer| peer.goodbye.is_some() && peer.has_notice();
    let is_handed_over = cx.job.membership.is_empty()
        && !has_ended(cx)
        && cx.fleet.iter().any(is_preempted)
        && is_possible(cx)
        && !lacks_a_piece(cx, Counting::Lasting);
    let is_leaving_for_good = members::is_leaving_for_good(cx);
    let relieved = cx.fleet.iter().filter(|peer| is_leaving_for_good(peer) || (is_handed_over && is_preempted(peer)));
    relieved.map(|peer| peer.info().id).collect()
}

#[derive(Clone, Debug, Default)]
pub struct Handover {
    pub log: LogHandover,
    pub snapshot: SnapshotCopies,
    /// No copy of the snapshot is ordered before this time.
    paused_until: Time,
    wanted_since: Option<Time>,
}

impl Handover {
    pub fn handle_tick(&mut self, cx: &Context) {
        self.wanted_since = is_wanted(cx).then(|| self.wanted_since.unwrap_or(cx.now));
    }

    fn is_due(&self, cx: &Context) -> bool {
        let is_urgent = || !has_ended(cx) && !can_members_save(cx);
        self.wanted_since.is_some_and(|since| is_urgent() || cx.since(since) >= LEAVING_TOGETHER)
    }

    /// Orders the log's missing copies, unless they `must_wait` for those of a new segment.
    pub fn advance_log(&mut self, cx: &mut Context, must_wait: bool) {
        let is_due = !must_wait && self.is_due(cx);
        self.log.advance(cx, is_due);
    }

    /// Orders the snapshot's missing copies, unless they `must_wait` for those of a newer one or of the reserve.
    pub fn advance_snapshot(&mut self, cx: &mut Context, must_wait: bool) {
        let is_due = !must_wait && cx.now >= self.paused_until && self.is_due(cx);
        let snapshot = cx.job.commit.snapshot.clone();
        let snapshot = snapshot.filter(|it| is_due && it.replicas.iter().any(lacks_staying_copies(cx)));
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

    /// An order or its answer may have been lost with the host's old link.
    pub fn handle_reconnected(&mut self, host: HostId) {
        self.log.handle_reconnected(host);
        self.snapshot.handle_reconnected(host);
    }
}

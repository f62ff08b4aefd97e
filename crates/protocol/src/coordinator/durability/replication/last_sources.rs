//! Departing hosts that are kept beyond [`LINGER`](crate::notice::LINGER), since they may have the last copy of the state.
//!
//! This applies without a store, while no member has the state. Such a host is told twice a second that it is needed, and
//! whether bytes move. It limits its stay itself: see `host/persist/source_stay.rs`.
//!
//! | the host has | it is kept |
//! | --- | --- |
//! | slices of the reserve, or of a new snapshot | while other hosts have orders to copy that |
//! | the only copy of the reserve, and a piece is lost | also between a copy that has failed and the next order |
//! | said goodbye | while a handover is due and can succeed. Its `LINGER` begins after that |
//! | the only copy of a piece that the job needs | while a learner makes progress, and a while longer: see [`LearnerReport::keeps_sources`] |
//!
//! Hosts are also [told in advance](LastSources::announce_handover) of a handover, in case the leader is lost before it begins.

use std::collections::BTreeSet;
use std::time::Duration;

use super::disk_copies::last_copied;
use super::handover::{is_handover_due, successors};
use super::reserve_copies::{lacks_a_piece, stays, will_lack_a_piece};
use super::snapshot_copies::SnapshotCopies;
use crate::clock::ms;
use crate::coordinator::durability::{depends_on_disks, goes_on_from_disks};
use crate::coordinator::shared::failed_copies::is_excused;
use crate::coordinator::shared::fleet::PING_EVERY;
use crate::coordinator::shared::fleet::Peer;
use crate::coordinator::shared::members::is_leaving;
use crate::coordinator::{Action, Context};
use crate::message::ToHost;
use crate::notice::COPY_STANDSTILL;
use crate::piece::Replicas;
use crate::saved::Manifest;
use crate::transfer::STALL;
use crate::{DiskId, HostId, Step, Time};

/// A copy counts as moving for this long after its last byte. That is longer than the time between two reports of a host.
const MOVING: Duration = ms(2_000);
/// A departing host repeats its goodbye twice a second, so a new leader has heard it after this long.
const GOODBYE_REPEATED: Duration = ms(2_000);

#[derive(Clone, Debug, Default)]
pub struct LastSources {
    /// When the sources of a copy were last told of it.
    copy_reported: Option<Time>,
    learner_reported: Option<LearnerReport>,
    handover_reported: Option<HandoverReport>,
    /// When the hosts with a notice were last told that a handover is to come, and the last agreed step at that time.
    handover_announced: Option<(Time, Step)>,
    /// When this term began, if a witness was missing then. It may be the successor in a handover that the last leader began.
    began_without_witness: Option<Time>,
}

/// When the departing hosts were last told of a handover, and the last successor that was heard during it.
#[derive(Clone, Copy, Debug)]
struct HandoverReport {
    at: Time,
    successor: Option<HostId>,
}

/// When the sources of a learner were last told of it, and its host.
#[derive(Clone, Copy, Debug)]
struct LearnerReport {
    at: Time,
    host: HostId,
}

impl LearnerReport {
    /// A learner without a lease may be paused, or between two tries. One that has the state only needs a moment to save it.
    fn keeps_sources(self, cx: &Context) -> bool {
        let has_state = cx.fleet.get(self.host).is_some_and(|peer| peer.beat.applied >= Some(cx.job.commit.step));
        let patience = if has_state { STALL } else { COPY_STANDSTILL };
        cx.since(self.at) < patience && !cx.fleet.has_departed(self.host.disk)
    }
}

impl LastSources {
    pub fn new(cx: &Context) -> Self {
        let is_missing = |disk: &DiskId| {
            !cx.fleet.has_departed(*disk) && cx.fleet.heard(cx.now).all(|it| it.info().id.disk != *disk)
        };
        let lacks_witness = cx.job.commit.quorums.all().flat_map(|set| set.iter()).any(is_missing);
        Self { began_without_witness: lacks_witness.then_some(cx.now), ..Self::default() }
    }

    /// Tells the hosts that have a snapshot how its `copies` go, if any is under way.
    pub fn report_copies(&mut self, cx: &mut Context, copies: &SnapshotCopies) {
        let is_due = self.copy_reported.is_none_or(|at| cx.since(at) >= PING_EVERY);
        let Some(snapshot) = copies.awaited_snapshot().filter(|_| is_due) else { return };
        self.copy_reported = Some(cx.now);
        let is_moving = is_any_moving(cx, &copies.awaited());
        let sources = snapshot.replicas.iter().flatten().flat_map(|host| cx.fleet.on_disk_of(*host));
        let sources = BTreeSet::from_iter(sources.map(|peer| peer.info().id));
        cx.out.push_back(Action::Send(Vec::from_iter(sources), ToHost::BeingCopied { is_moving }));
    }

    /// Tells the hosts with a notice that they will be needed, if no member stays and another host does. They then wait for
    /// the next leader if this one is lost. Each agreed step voids what they were told before.
    pub fn announce_handover(&mut self, cx: &mut Context) {
        let is_fresh = |(at, step): (Time, Step)| cx.since(at) < PING_EVERY && step == cx.job.agreed;
        let do_all_leave = cx.job.membership.hosts.iter().all(|crew| is_leaving(cx, crew.host.id));
        if !do_all_leave || self.handover_announced.is_some_and(is_fresh) || !goes_on_from_disks(cx) {
            return;
        }
        let before_goodbye = cx.fleet.iter().filter(|peer| peer.goodbye.is_none()).map(|peer| peer.info().id);
        let leaving = Vec::from_iter(before_goodbye.filter(|host| is_leaving(cx, *host)));
        if !leaving.is_empty() && successors(cx).any(|peer| cx.fleet.is_heard(cx.now, peer.info().id)) {
            self.handover_announced = Some((cx.now, cx.job.agreed));
            cx.out.push_back(Action::Send(leaving, ToHost::BeingCopied { is_moving: false }));
        }
    }

    /// Tells the departing hosts how the `copiers` of a handover get on. They don't stay for a successor whose copies kept
    /// failing even before the handover, nor once one is a member that has the state and can save it.
    pub fn report_handover(&mut self, cx: &mut Context, copiers: &BTreeSet<HostId>) {
        if self.handover_reported.is_some_and(|it| cx.since(it.at) < PING_EVERY) || !is_handover_due(cx) {
            return;
        }
        let is_member = |peer: &Peer| cx.job.membership.host(peer.info().id).is_some();
        let is_ready = |peer: &Peer| is_member(peer) && peer.beat.applied >= Some(cx.job.commit.step);
        if successors(cx).any(|peer| is_ready(peer) && cx.fleet.is_heard(cx.now, peer.info().id)) {
            return;
        }
        let earlier = self.handover_reported.filter(|it| cx.since(it.at) < COPY_STANDSTILL).and_then(|it| it.successor);
        let may_succeed = |peer: &&Peer| !is_excused(cx, peer) || earlier == Some(peer.info().id);
        let Some(successor) = successors(cx).filter(may_succeed).max_by_key(|it| it.heard) else { return };
        let heard = Some(successor.info().id).filter(|host| cx.fleet.is_heard(cx.now, *host));
        self.handover_reported = Some(HandoverReport { at: cx.now, successor: heard.or(earlier) });
        let is_moving = is_any_moving(cx, copiers);
        let departing = cx.fleet.iter().filter(|peer| peer.goodbye.is_some()).map(|peer| peer.info().id).collect();
        cx.out.push_back(Action::Send(departing, ToHost::BeingCopied { is_moving }));
    }

    /// The third row: when the wait for a host begins that has said goodbye at this time.
    pub fn lingers_since(&self, goodbye: Time) -> Time {
        self.handover_reported.map_or(goodbye, |it| it.at.max(goodbye))
    }

    /// Whether a handover has lost its successor or a source without a goodbye. That host may only be paused.
    pub fn is_handover_interrupted(&self, cx: &Context) -> bool {
        if self.may_have_inherited_handover(cx) {
            return true;
        }
        let Some(HandoverReport { at, successor: Some(successor) }) = self.handover_reported else { return false };
        let is_away = cx.fleet.on_disk_of(successor).next().is_none();
        let is_interrupted = (is_away || lacks_a_piece(cx)) && !cx.fleet.has_departed(successor.disk);
        is_interrupted && cx.since(at) < COPY_STANDSTILL && depends_on_disks(cx) && will_lack_a_piece(cx)
    }

    /// Whether a host was already leaving with a last copy when this term began without a witness.
    fn may_have_inherited_handover(&self, cx: &Context) -> bool {
        let Some(began) = self.began_without_witness.filter(|at| cx.since(*at) < COPY_STANDSTILL) else { return false };
        let was_leaving = cx.fleet.iter().filter_map(|peer| peer.goodbye).any(|at| at < began + GOODBYE_REPEATED);
        was_leaving && depends_on_disks(cx) && will_lack_a_piece(cx)
    }

    /// The first two rows of the table.
    pub fn is_copied_from(&self, cx: &Context, host: HostId, copies: &SnapshotCopies) -> bool {
        let has_slices = |it: &Manifest| it.replicas.iter().flatten().any(|other| other.disk == host.disk);
        let has_only_reserve = || {
            let mut parts = cx.job.reserve.iter().flat_map(|reserve| &reserve.snapshot.replicas);
            parts.any(|hosts| has_last_copy(cx, host, hosts)) && will_lack_a_piece(cx)
        };
        let was_under_way = self.copy_reported.is_some_and(|at| cx.since(at) < COPY_STANDSTILL);
        copies.awaited_snapshot().is_some_and(has_slices) || (was_under_way && has_only_reserve())
    }

    /// The last row. Returns those of the `departing` hosts that are kept.
    pub fn keep_for_learners(&mut self, cx: &mut Context, departing: impl Iterator<Item = HostId>) -> Vec<HostId> {
        let learner = cx.fleet.heard(cx.now).find(|peer| peer.beat.lease.is_some() && peer.goodbye.is_none());
        let learner = learner.map(|peer| peer.info().id);
        if learner.is_none() && !self.learner_reported.is_some_and(|it| it.keeps_sources(cx)) {
            return Vec::new();
        }
        let is_needed = |host: &HostId| cx.job.commit.needed_replicas().any(|hosts| has_last_copy(cx, *host, hosts));
        let needed = Vec::from_iter(departing.filter(is_needed));
        let is_due = !needed.is_empty() && self.learner_reported.is_none_or(|it| cx.since(it.at) >= PING_EVERY);
        if let Some(host) = learner.filter(|_| is_due) {
            self.learner_reported = Some(LearnerReport { at: cx.now, host });
            cx.out.push_back(Action::Send(needed.clone(), ToHost::BeingCopied { is_moving: true }));
        }
        needed
    }
}

fn is_any_moving(cx: &Context, copiers: &BTreeSet<HostId>) -> bool {
    copiers.iter().filter_map(|host| cx.fleet.get(*host)).any(|peer| cx.since(last_copied(peer)) < MOVING)
}

/// Whether a departing host is among these replica hosts, and none of the others stays.
fn has_last_copy(cx: &Context, host: HostId, hosts: &Replicas) -> bool {
    hosts.iter().any(|other| other.disk == host.disk) && !stays(cx, hosts)
}

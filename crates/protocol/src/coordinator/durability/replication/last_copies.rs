//! Without a store, a departing host that has one of the last copies stays while that could still be handed over.
//!
//! A *successor* is a host that stays, and that can keep a copy or is fetching the state for a worker.
//!
//! | the host has | verdict |
//! | --- | --- |
//! | slices of a new snapshot to write, and the staying hosts lack a part of the old data | hold |
//! | a part that no staying host has, and there is a successor | hold |
//! | the same, and there is none, or it has the newest state as a reserve | release: its disk must be kept |
//! | a part that is being given further copies, which no member could save again | hold |
//! | a part that would be [left on too few disks](lone_disk::is_left_on_too_few_disks), since other hosts are away | hold after a notice, else release |
//! | anything else | free |
//!
//! The host limits its stay itself, and prolongs it after a notice: see `host/departure.rs`.

use std::collections::{BTreeMap, BTreeSet};

use super::disk_copies::is_copying;
use super::{copies, handover, lone_disk};
use crate::coordinator::Context;
use crate::coordinator::durability::Snapshots;
use crate::coordinator::durability::piece_map::{Counting, PieceMap, lacks_a_piece};
use crate::coordinator::shared::failed_copies::is_excused;
use crate::coordinator::shared::fleet::Peer;
use crate::coordinator::shared::names::some_of;
use crate::departure::{COPY_STANDSTILL, KeepReason, Verdict};
use crate::message::Sink;
use crate::piece::{Replicas, is_on_disk};
use crate::saved::Manifest;
use crate::{DiskId, HostId, Time};

#[derive(Clone, Debug, Default)]
pub struct LastCopies {
    /// When each disk's host was last a successor. It may be restarting, paused or briefly cut off since.
    successors: BTreeMap<DiskId, Time>,
    /// The departing hosts without which a part would be on too few disks, because other hosts are or were away.
    with_scarce_copies: BTreeSet<HostId>,
    /// The last verdicts have held a host.
    is_holding: bool,
}

impl LastCopies {
    /// Any witness may have been a successor under the last leader.
    pub fn new(cx: &Context) -> Self {
        let witnesses = cx.job.commit.quorums.all().flatten().filter(|disk| !cx.fleet.has_departed(**disk));
        Self { successors: witnesses.map(|disk| (*disk, cx.now)).collect(), ..Self::default() }
    }

    /// What hosts are held for, if all that are heard have said goodbye.
    pub fn holdup(&self, cx: &Context) -> Option<String> {
        if !self.is_holding || cx.fleet.heard(cx.now).any(|peer| peer.goodbye.is_none()) {
            return None;
        }
        let successors = cx.fleet.iter().map(Peer::info).filter(|host| self.successors.contains_key(&host.id.disk));
        let absent = || (!self.successors.is_empty()).then(|| "a host that has disconnected".into());
        let hosts = some_of(successors.map(|host| &*host.name)).or_else(absent)?;
        let longest = COPY_STANDSTILL.as_secs();
        Some(format!(
            "a sign of life from {hosts}, to take a copy before the others exit. They wait {longest} s at most"
        ))
    }

    fn note_successors(&mut self, cx: &Context) {
        self.successors.retain(|_, seen| cx.since(*seen) < COPY_STANDSTILL);
        for peer in cx.fleet.heard(cx.now) {
            let (disk, is_learning) = (peer.info().id.disk, peer.beat.lease.is_some());
            if peer.is_departing() {
                self.successors.remove(&disk);
            } else if is_learning || !(peer.beat.disk_failing || is_excused(cx, peer) || copies::is_cut_off(cx, peer)) {
                self.successors.insert(disk, cx.now);
            }
        }
    }

    /// Such a host is still needed when another comes, until that one has its copies.
    fn note_scarce_copies(&mut self, cx: &Context) {
        let (is_scarce, lacks_copies) = (lone_disk::is_left_on_too_few_disks(cx), copies::lacks_staying_copies(cx));
        let lasting = PieceMap::of(cx, Counting::Lasting);
        let is_alone = |part| matches!(lasting.holders(part)[..], [only] if !lone_disk::is_enough(cx, only.disk));
        let is_needed = |host: &HostId| {
            let was_needed = self.with_scarce_copies.contains(host);
            let mut own = needed_parts(cx).filter(|part| is_on_disk(part, host.disk));
            own.any(|part| is_scarce(part) || (was_needed && (lacks_copies(part) || is_alone(part))))
        };
        let departing = cx.fleet.iter().filter(|peer| peer.goodbye.is_some()).map(|peer| peer.info().id);
        self.with_scarce_copies = departing.filter(is_needed).collect();
    }

    /// The verdict on each host that has said goodbye, unless the job has a store or runs on one machine. It must be
    /// called regularly also while none has, to remember the successors.
    ///
    /// `being_copied` is a snapshot that no commit record names, and whose copies are waited for.
    pub fn judge(
        &mut self,
        cx: &Context,
        snapshots: &Snapshots,
        being_copied: Option<&Manifest>,
    ) -> BTreeMap<HostId, Verdict> {
        self.is_holding = false;
        if cx.sink() == Sink::Store || cx.config.embedded {
            return BTreeMap::new();
        }
        self.note_successors(cx);
        if cx.fleet.iter().all(|peer| peer.goodbye.is_none()) {
            return BTreeMap::new();
        }
        self.note_scarce_copies(cx);
        let reserve = cx
            .job
            .reserve
            .iter()
            .filter(|_| lacks_a_piece(cx, Counting::HeardAndStaying))
            .flat_map(|it| &it.snapshot.replicas);
        let lasting = PieceMap::of(cx, Counting::Lasting);
        let last = Vec::from_iter(needed_parts(cx).chain(reserve).filter(|part| !lasting.has_part(part)));
        let mut spreading = Vec::from_iter(being_copied.into_iter().flat_map(|snapshot| &snapshot.replicas));
        if handover::is_possible(cx) {
            let lacks_copies = copies::lacks_staying_copies(cx);
            spreading.extend(needed_parts(cx).filter(|part| lacks_copies(part)));
        }
        let is_moving = cx
            .fleet
            .heard(cx.now)
            .any(|peer| !peer.is_departing() && (peer.beat.lease.is_some() || is_copying(cx, peer)));
        let hold = Verdict::Hold { why: KeepReason::LastCopy, is_moving };
        let (is_whole, is_reserved) = (!lacks_a_piece(cx, Counting::Heard), does_newest_state_stay(cx));

        let verdict = |peer: &Peer| {
            let disk = peer.info().id.disk;
            let own = Vec::from_iter(last.iter().copied().filter(|part| is_on_disk(part, disk)));
            let is_spreading = spreading.iter().any(|part| is_on_disk(part, disk));
            if !last.is_empty() && snapshots.is_being_written_by(peer.info().id) {
                Verdict::Hold { why: KeepReason::LastCopy, is_moving: is_moving || is_copying(cx, peer) }
            } else if own.is_empty() {
                let is_needed = self.with_scarce_copies.contains(&peer.info().id);
                if is_spreading || (is_needed && peer.has_notice()) {
                    hold
                } else if is_needed {
                    Verdict::Release(KeepReason::LastCopy)
                } else {
                    Verdict::Free
                }
            } else if !is_reserved && self.has_successor(cx, peer, &own, is_whole) {
                hold
            } else {
                Verdict::Release(KeepReason::LastCopy)
            }
        };
        let departing = cx.fleet.iter().filter(|peer| peer.goodbye.is_some());
        let verdicts = BTreeMap::from_iter(departing.map(|peer| (peer.info().id, verdict(peer))));
        self.is_holding = verdicts.values().any(|verdict| *verdict == hold);
        verdicts
    }

    /// Whether some host may yet take one of these `parts` from a `departing` host.
    ///
    /// A successor that went away before the goodbye counts only if all pieces are here, so that its return would be enough.
    /// Without a notice it must also still be connected, or every job would end with a wait for the last host that it lost.
    fn has_successor(&self, cx: &Context, departing: &Peer, parts: &[&Replicas], is_whole: bool) -> bool {
        self.successors.iter().any(|(&disk, &seen)| {
            let is_silent = cx.fleet.is_disk_silent(cx.now, disk);
            let lacks_a_part = parts.iter().any(|part| !is_on_disk(part, disk));
            let may_return = is_whole && lacks_a_part && (departing.has_notice() || is_silent);
            let has_nothing_to_take = is_silent && !lacks_a_part && cx.job.finished;
            (Some(seen) >= departing.goodbye && !has_nothing_to_take) || may_return
        })
    }
}

fn needed_parts(cx: &Context) -> impl Iterator<Item = &Replicas> {
    cx.job.commit.needed_replicas().chain(cx.committed.needed_replicas())
}

/// Whether the hosts that stay have a reserve with every committed step, and with the members' hash.
fn does_newest_state_stay(cx: &Context) -> bool {
    let reserve = cx.job.reserve.as_ref().filter(|it| it.is_compared && it.snapshot.step >= cx.job.commit.step);
    reserve.is_some_and(|reserve| PieceMap::of(cx, Counting::Lasting).has_snapshot(&reserve.snapshot))
}

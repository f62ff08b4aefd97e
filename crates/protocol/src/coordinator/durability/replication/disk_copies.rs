//! Getting the parts of one segment or snapshot onto as many disks as [`copies`] asks for.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::copies;
use super::late_copies::{CopyTimes, Source};
use super::placement::Ring;
use crate::clock::ms;
use crate::coordinator::Context;
use crate::coordinator::durability::piece_map::Counting;
use crate::coordinator::shared::failed_copies::is_excused;
use crate::coordinator::shared::fleet::Peer;
use crate::membership::HostInfo;
use crate::message::CopyError;
use crate::piece::{Replicas, is_on_disk};
use crate::transfer::{Flow, STALL};
use crate::{HostId, Time};

/// How long a host whose copy failed is given no other.
const AFTER_FAILURE: Duration = ms(500);
/// A copy counts as moving for this long after its last byte. That is longer than the time between two reports of a host.
const MOVING: Duration = ms(2_000);
/// A host that fetches a part is told of at least this many sources, if there are as many.
const SOURCES: usize = 3;

/// One host's write of one part.
#[derive(Clone, Copy, Debug)]
struct PartCopy {
    host: HostId,
    source: Source,
    ordered: Time,
    synced: Option<Time>,
}

/// Who has been told to write which part, and who has synced it.
#[derive(Clone, Debug, Default)]
pub struct DiskCopies {
    parts: BTreeMap<u32, Vec<PartCopy>>,
    failed: BTreeMap<HostId, Time>,
    times: CopyTimes,
    /// How often orders have been given up as stalled. Each time doubles the limit, since every disk may be that slow.
    stalls: u32,
    /// Where placing begins, so that the work is spread.
    start: u64,
    /// Departing hosts are sources, but their copies don't count, and they are given none.
    is_handover: bool,
}

/// The replica hosts that may be given a copy now. Those that have the bytes in memory come first in each ring.
struct Candidates {
    punctual: Ring,
    all: Ring,
    /// No replica hosts. They are asked where those are too few, so that they can show when they are able again.
    excused: Ring,
}

impl DiskCopies {
    /// Each part comes with the hosts that have synced it already.
    pub fn new(now: Time, parts: impl Iterator<Item = (u32, Replicas)>, start: u64) -> Self {
        let copy = |host| PartCopy { host, source: Source::Memory, ordered: now, synced: Some(now) };
        let parts = parts.map(|(part, hosts)| (part, hosts.into_iter().map(copy).collect())).collect();
        Self { parts, failed: BTreeMap::new(), times: CopyTimes::default(), stalls: 0, start, is_handover: false }
    }

    /// Makes these the copies of a handover, or ordinary ones.
    pub fn with_handover(self, is_handover: bool) -> Self {
        Self { is_handover, ..self }
    }

    pub fn is_handover(&self) -> bool {
        self.is_handover
    }

    fn is_only_a_source(&self, cx: &Context, host: HostId) -> bool {
        self.is_handover && cx.fleet.get(host).is_none_or(Peer::is_departing)
    }

    /// The hosts that have synced each part, as far as they are heard.
    pub fn replicas(&self, cx: &Context) -> impl Iterator<Item = (u32, Replicas)> {
        self.parts.iter().map(|(part, copies)| (*part, synced(cx, copies)))
    }

    pub fn is_complete(&self, cx: &Context) -> bool {
        let is_handed_over = |synced: &Replicas| {
            let stays = |host: &HostId| !self.is_only_a_source(cx, *host);
            let staying: Replicas = synced.iter().copied().filter(stays).collect();
            let successors = copies::replica_hosts(cx).filter(|peer| stays(&peer.info().id));
            copies::are_enough(cx.config.copies, &staying, successors)
        };
        self.replicas(cx)
            .all(|(_, it)| if self.is_handover { is_handed_over(&it) } else { copies::has_enough(cx, &it) })
    }

    /// Whether some part has been synced by no host that passes the test.
    pub fn has_lost_a_part(&self, is_there: impl Fn(HostId) -> bool) -> bool {
        self.parts.values().any(|copies| !copies.iter().any(|copy| copy.synced.is_some() && is_there(copy.host)))
    }

    /// The hosts whose writes are waited for.
    pub fn awaited(&self) -> impl Iterator<Item = HostId> {
        self.parts.values().flatten().filter(|copy| copy.synced.is_none()).map(|copy| copy.host)
    }

    /// Forgets the host's unanswered orders, so that they are given anew.
    pub fn forget_orders(&mut self, host: HostId) {
        for copies in self.parts.values_mut() {
            copies.retain(|copy| copy.host != host || copy.synced.is_some());
        }
    }

    /// Takes the orders of a host that has moved no byte for [`STALL`] as failed, and prefers other hosts from then on.
    pub fn give_up_stalled(&mut self, cx: &mut Context) {
        let limit = STALL.saturating_mul(2u32.saturating_pow(self.stalls));
        let has_stalled = |copy: &&PartCopy| {
            let idle = |peer: &Peer| cx.since(last_copied(peer).max(copy.ordered));
            copy.synced.is_none() && cx.fleet.get(copy.host).is_some_and(|peer| idle(peer) >= limit)
        };
        let stalled = BTreeSet::from_iter(self.parts.values().flatten().filter(has_stalled).map(|copy| copy.host));
        self.stalls += u32::from(!stalled.is_empty());
        for host in stalled {
            self.forget_orders(host);
            self.failed.insert(host, cx.now);
            if let Some(peer) = cx.fleet.get_mut(host) {
                peer.shun(cx.now);
            }
        }
    }

    pub fn handle_answer(&mut self, cx: &mut Context, host: HostId, part: u32, error: Option<&CopyError>) {
        let Some(copies) = self.parts.get_mut(&part) else { return };
        let Some(error) = error else {
            for copy in copies.iter_mut().filter(|copy| copy.host == host && copy.synced.is_none()) {
                copy.synced = Some(cx.now);
                self.times.add(copy.source, cx.since(copy.ordered));
            }
            return;
        };
        copies.retain(|copy| copy.host != host || copy.synced.is_some());
        self.failed.insert(host, cx.now);
        if let (CopyError::Write(_), Some(peer)) = (error, cx.fleet.get_mut(host)) {
            peer.handle_failed_write();
        }
    }

    /// Chooses hosts for the copies that are missing or late, and returns the parts that each must be told to write.
    /// `holders` have all parts in memory.
    pub fn assign(&mut self, cx: &mut Context, holders: &BTreeSet<HostId>) -> BTreeMap<HostId, Vec<u32>> {
        let mut orders: BTreeMap<HostId, Vec<u32>> = BTreeMap::new();
        let (mut parts, mut candidates) = (std::mem::take(&mut self.parts), None);
        for (&part, copies) in &mut parts {
            copies.retain(|copy| copy.synced.is_some() || may_still_sync(cx, copy.host));
            let late = self.shun_late(cx, copies);
            let counts = |host: &HostId| copies::counts(cx, *host) && !self.is_only_a_source(cx, *host);
            let taken: Replicas = copies.iter().map(|it| it.host).filter(counts).collect();
            let is_in_vain = |copy: &&PartCopy| {
                copy.synced.is_none() && cx.fleet.get(copy.host).is_some_and(|peer| is_excused(cx, peer))
            };
            let late = late.max(copies.iter().filter(is_in_vain).count());
            // A late copy still counts if it arrives, so its host stays and another is asked as well.
            let wanted = cx.config.copies.max(1) as usize + late;
            if taken.len() >= wanted {
                continue;
            }
            let Candidates { punctual, all, excused } = candidates.get_or_insert_with(|| self.candidates(cx, holders));
            let returned =
                restarted(cx, copies).into_iter().filter(|host| all.contains(*host) && !taken.contains(host));
            let mut added: Replicas = returned.take(wanted - taken.len()).collect();
            for ring in [punctual, all, excused] {
                added.extend(ring.place_beside(taken.iter().chain(&added).copied().collect(), wanted));
            }
            for host in added {
                orders.entry(host).or_default().push(part);
                let source = if holders.contains(&host) { Source::Memory } else { Source::Network };
                copies.push(PartCopy { host, source, ordered: cx.now, synced: None });
            }
        }
        self.parts = parts;
        orders
    }

    /// Returns how many of the part's copies are late.
    fn shun_late(&self, cx: &mut Context, copies: &[PartCopy]) -> usize {
        let Some(first) = copies.iter().filter_map(|copy| copy.synced).min() else { return 0 };
        let mut late = 0;
        for copy in copies.iter().filter(|copy| copy.synced.is_none()) {
            let behind = cx.since(first.max(copy.ordered));
            let Some(peer) = cx.fleet.get_mut(copy.host) else { continue };
            if self.times.is_late(copy.source, behind, cx.now.saturating_sub(last_copied(peer))) {
                peer.shun(cx.now);
                late += 1;
            }
        }
        late
    }

    fn candidates(&self, cx: &Context, holders: &BTreeSet<HostId>) -> Candidates {
        let mut peers: Vec<&Peer> = copies::replica_hosts(cx).collect();
        if peers.is_empty() {
            // A copy on a host that is leaving is better than none.
            peers.extend(holders.iter().filter(|host| may_still_sync(cx, **host)).filter_map(|it| cx.fleet.get(*it)));
        }
        let is_rested = |peer: &&Peer| self.failed.get(&peer.info().id).is_none_or(|at| cx.since(*at) >= AFTER_FAILURE);
        let may_be_asked = |peer: &&Peer| is_rested(peer) && !self.is_only_a_source(cx, peer.info().id);
        peers.retain(may_be_asked);
        let excused = Vec::from_iter(copies::hosts_to_ask(cx).filter(|peer| is_excused(cx, peer)).filter(may_be_asked));
        let ring = |peers: &[&Peer]| {
            let (first, others): (Vec<_>, Vec<_>) =
                peers.iter().map(|peer| peer.info()).partition(|host| holders.contains(&host.id));
            Ring::with_fallback(first.into_iter(), others.into_iter(), self.start)
        };
        let all = ring(&peers);
        peers.retain(|peer| cx.now >= peer.shunned_until);
        Candidates { punctual: ring(&peers), all, excused: ring(&excused) }
    }

    /// The hosts that a part can be fetched from: those whose disks have synced it, and a few of the `holders`.
    pub fn sources(&self, cx: &Context, part: u32, holders: &BTreeSet<HostId>) -> Vec<HostInfo> {
        let copies = self.parts.get(&part).map_or(&[][..], Vec::as_slice);
        let mut hosts = synced(cx, copies);
        hosts.extend(restarted(cx, copies));
        let turn = (self.start % holders.len().max(1) as u64) as usize + part as usize;
        let onward = holders.iter().cycle().skip(turn % holders.len().max(1)).take(holders.len());
        let others = onward.filter(|host| !hosts.contains(host) && cx.fleet.is_heard(cx.now, **host));
        let others: Replicas = others.take(SOURCES.max(cx.config.copies as usize)).copied().collect();
        hosts.extend(others);
        hosts.into_iter().filter_map(|host| Some(cx.fleet.get(host)?.info().clone())).collect()
    }
}

/// The hosts that have `synced` a part in a handover, and those of its `known` hosts that are on other disks. These are
/// silent, but may come back with their copies.
pub fn with_absent(mut synced: Replicas, known: &Replicas) -> Replicas {
    let absent = Vec::from_iter(known.iter().filter(|host| !is_on_disk(&synced, host.disk)));
    synced.extend(absent.into_iter().copied());
    synced
}

/// Whether the host is fetching or writing bytes.
pub fn is_copying(cx: &Context, peer: &Peer) -> bool {
    cx.since(last_copied(peer)) < MOVING
}

/// When the host was last seen to fetch a byte or to write one.
fn last_copied(peer: &Peer) -> Time {
    peer.activity.last_moved(Flow::Disk).max(peer.activity.last_moved(Flow::Fetch))
}

fn synced(cx: &Context, copies: &[PartCopy]) -> Replicas {
    let synced = copies.iter().filter(|copy| copy.synced.is_some()).map(|copy| copy.host);
    synced.filter(|host| cx.fleet.is_heard(cx.now, *host)).collect()
}

/// The hosts that had synced the part before they restarted, and not since. Their disks may have come back old or
/// damaged, so such a copy counts only once its host has been told to make it again, and has found it there.
fn restarted(cx: &Context, copies: &[PartCopy]) -> BTreeSet<HostId> {
    let synced = Vec::from_iter(copies.iter().filter_map(|copy| copy.synced.and(Some(copy.host))));
    let same_disks = Counting::Heard.hosts_with(cx, &synced).map(|peer| peer.info().id);
    same_disks.filter(|host| !synced.contains(host)).collect()
}

fn may_still_sync(cx: &Context, host: HostId) -> bool {
    cx.fleet.is_heard(cx.now, host) && cx.fleet.get(host).is_some_and(|peer| !peer.beat.disk_failing)
}

//! The copies of kept steps on the hosts' disks, for a job that has no store or is leaving its store for none.
//!
//! A part that has too few copies on hosts that stay is copied to one more, and the next commit record names that host.
//! With a store the disks are only a cache, so on leaving it only those copies count that are made or checked for that.
//! None is ordered until a commit record has told the hosts to stop trimming that cache.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use super::older;
use super::orders::{Orders, Portion};
use super::scrub::KeptScrub;
use crate::clock::ms;
use crate::coordinator::Context;
use crate::coordinator::durability::piece_map::{Counting, PieceMap};
use crate::coordinator::durability::replication::disk_copies::is_copying;
use crate::coordinator::durability::replication::{copies, handover};
use crate::coordinator::durability::store::change::PendingChange;
use crate::departure::{KeepReason, Verdict};
use crate::kept::KeptPart;
use crate::message::{CopyError, CopyId};
use crate::piece::{Location, Replicas, is_on_disk};
use crate::saved::Manifest;
use crate::{DiskId, HostId, Step, Time};

const REVIEW_EVERY: Duration = ms(250);
/// The pause before a part whose copy has failed is tried again.
const RETRY_AFTER: Duration = ms(2_000);
/// A part counts as damaged once no host has been able to fetch it for this long.
const UNFETCHABLE: Duration = ms(5_000);

#[derive(Clone, Debug, Default)]
pub struct KeptCopies {
    orders: Orders,
    /// The replica hosts of parts that have been copied, until a record names them, or until the store has been left.
    placed: BTreeMap<Portion, Replicas>,
    /// When the last copy of each part failed.
    failed: BTreeMap<Portion, Time>,
    /// The parts that the store lacks, and that a host has then failed to get from the disks too.
    unobtainable: BTreeSet<Portion>,
    /// The parts that lack a copy, and whose holders have not supplied them: from the first such try to the last.
    unfetched: BTreeMap<Portion, Range<Time>>,
    is_leaving_store: bool,
    ended_since: Option<Time>,
    next_review: Time,
}

fn parts(snapshot: &Manifest) -> impl Iterator<Item = (Portion, &Replicas)> {
    (0..).zip(&snapshot.replicas).map(|(index, replicas)| (Portion { snapshot: snapshot.id, index }, replicas))
}

fn slices(snapshot: &Manifest, part: Portion) -> impl Iterator<Item = Portion> {
    let indices = (part.index..snapshot.hashes.len() as u32).step_by(snapshot.replicas.len().max(1));
    indices.map(move |index| Portion { index, ..part })
}

fn recorded(cx: &Context, part: Portion) -> Option<&Replicas> {
    cx.job.commit.kept.with_id(part.snapshot)?.replicas.get(part.index as usize)
}

impl KeptCopies {
    /// The hosts that are known to have written a part.
    fn writers(&self, part: Portion, recorded: &Replicas) -> Replicas {
        let trusted = Some(recorded).filter(|_| !self.is_leaving_store);
        self.placed.get(&part).or(trusted).cloned().unwrap_or_default()
    }

    /// The parts that lack a copy which could be made, oldest first.
    fn lacking(&self, cx: &Context, scrub: &KeptScrub) -> Vec<Portion> {
        let commit = &cx.job.commit;
        let snapshots = match &commit.store {
            Some(_) if self.is_leaving_store => Vec::from_iter(commit.kept.iter()),
            None if staying_hosts(cx).next().is_some() => older(commit).collect(),
            _ => Vec::new(),
        };
        if snapshots.is_empty() {
            return Vec::new();
        }
        let (lacks_copies, heard) = (copies::lacks_staying_copies(cx), PieceMap::of(cx, Counting::Heard));
        let mut lacking = Vec::new();
        for snapshot in snapshots {
            for (part, recorded) in parts(snapshot) {
                let writers = self.writers(part, recorded);
                let is_lost =
                    || self.unobtainable.contains(&part) && slices(snapshot, part).any(|it| scrub.has_fault(it));
                if lacks_copies(&writers) && (heard.has_part(&writers) || (self.is_leaving_store && !is_lost())) {
                    lacking.push(part);
                }
            }
        }
        lacking
    }

    pub fn advance(&mut self, cx: &mut Context, scrub: &KeptScrub, change: Option<&PendingChange>) {
        let is_leaving_store = change.is_some_and(|change| change.url.is_none());
        let is_urgent = is_leaving_store && change.is_some_and(PendingChange::pauses_steps);
        if self.is_leaving_store != is_leaving_store {
            *self = Self { is_leaving_store, ..Self::default() };
        }
        if cx.now < self.next_review {
            return;
        }
        self.next_review = cx.now + REVIEW_EVERY;
        self.orders.forget_silent(cx);
        self.failed.retain(|_, at| cx.since(*at) < RETRY_AFTER);
        self.placed.retain(|part, hosts| recorded(cx, *part).is_some_and(|it| is_leaving_store || it != hosts));
        self.unfetched.retain(|part, _| recorded(cx, *part).is_some());
        self.ended_since = handover::has_ended(cx).then(|| self.ended_since.unwrap_or(cx.now));
        let is_too_early = if is_leaving_store {
            !(cx.committed.kept.are_moving_to_disks && cx.job.commit.kept.are_moving_to_disks)
        } else {
            self.ended_since.is_some_and(|since| cx.since(since) < handover::LEAVING_TOGETHER)
        };
        if is_too_early {
            if is_leaving_store {
                // The end of an earlier move may have been recorded only now, and lets the hosts trim.
                *self = Self { is_leaving_store, ..Self::default() };
            }
            return;
        }
        let lacking = self.lacking(cx, scrub);
        if staying_hosts(cx).next().is_some() {
            self.unfetched.retain(|part, _| lacking.contains(part));
        }
        for part in lacking {
            let has_room = if is_urgent { self.orders.has_room_for_urgent() } else { self.orders.has_room() };
            if has_room && !self.orders.is_open(part) && !self.failed.contains_key(&part) {
                self.order(cx, part);
            }
        }
    }

    fn order(&mut self, cx: &mut Context, part: Portion) {
        let commit = cx.job.commit.clone();
        let Some((snapshot, recorded)) = commit.kept.with_id(part.snapshot).zip(recorded(cx, part).cloned()) else {
            return;
        };
        let writers = self.writers(part, &recorded);
        let counted = PieceMap::of(cx, Counting::Lasting).holders(&writers);
        let mut hosts = Vec::from_iter(staying_hosts(cx).filter(|host| !counted.contains(host)));
        // A host whose disk may have the part only has to check it.
        let may_have_it = |host: &HostId| is_on_disk(&recorded, host.disk);
        if hosts.iter().any(may_have_it) {
            hosts.retain(may_have_it);
        }
        if hosts.is_empty() {
            return;
        }
        let replicas = on_distinct_disks(writers.into_iter().chain(recorded));
        let locations = slices(snapshot, part).filter_map(|slice| snapshot.location(slice.index));
        let locations = Vec::from_iter(locations.map(|it| Location { replicas: replicas.clone(), ..it }));
        let host = hosts[cx.random() as usize % hosts.len()];
        self.orders.send(cx, host, part, &locations, None);
    }

    pub fn handle_copied(
        &mut self,
        cx: &Context,
        scrub: &mut KeptScrub,
        host: HostId,
        id: CopyId,
        error: Option<&CopyError>,
    ) {
        let Some(part) = self.orders.close(id) else { return };
        let Some((snapshot, recorded)) = cx.job.commit.kept.with_id(part.snapshot).zip(recorded(cx, part)) else {
            return;
        };
        self.next_review = cx.now;
        if matches!(error, Some(CopyError::Fetch(_))) {
            self.unfetched.entry(part).or_insert(cx.now..cx.now).end = cx.now;
        } else {
            self.unfetched.remove(&part);
        }
        if error.is_some() {
            self.failed.insert(part, cx.now);
            if slices(snapshot, part).any(|slice| scrub.has_fault(slice)) {
                self.unobtainable.insert(part);
            }
            slices(snapshot, part).filter(|_| self.is_leaving_store).for_each(|slice| scrub.suspect(slice));
            return;
        }
        // Absent hosts may come back with their copies, so some are remembered.
        let mut earlier = self.writers(part, recorded);
        earlier.sort_by_key(|host| !Counting::Heard.has_part(cx, &[*host]));
        let mut hosts = on_distinct_disks([host].into_iter().chain(earlier));
        hosts.truncate(2 * cx.config.copies as usize);
        self.placed.insert(part, hosts);
    }

    pub fn handle_reconnected(&mut self, host: HostId) {
        self.orders.handle_reconnected(host);
    }

    /// The copies that the next commit record is to name.
    pub fn unrecorded(&self, cx: &Context) -> Vec<KeptPart> {
        let news = self.placed.iter().filter(|(part, hosts)| recorded(cx, **part).is_some_and(|it| it != *hosts));
        news.map(|(part, hosts)| KeptPart { snapshot: part.snapshot, part: part.index, replicas: hosts.clone() })
            .collect()
    }

    /// Whether the kept steps are moving to the disks, if the next commit record is to change that.
    pub fn unrecorded_move(&self, cx: &Context) -> Option<bool> {
        let commit = &cx.job.commit;
        let are_moving = self.is_leaving_store && commit.kept.iter().next().is_some();
        (commit.store.is_some() && are_moving != commit.kept.are_moving_to_disks).then_some(are_moving)
    }

    /// The kept steps of a job without a store, of which the hosts that are here can't supply some part.
    pub fn steps_out_of_reach(&self, cx: &Context) -> Vec<Step> {
        if cx.committed.store.is_some() {
            return Vec::new();
        }
        // The hosts of a job that is not running are expected to be away.
        let pieces = (cx.job.can_step() && !cx.job.has_ended()).then(|| PieceMap::of(cx, Counting::Recent));
        let is_damaged = |(part, writers): (Portion, &Replicas)| {
            writers.iter().all(|host| host.is_lost())
                || self.unfetched.get(&part).is_some_and(|tries| tries.end >= tries.start + UNFETCHABLE)
        };
        let is_out_of_reach =
            |kept: &Manifest| pieces.as_ref().is_some_and(|it| !it.has_snapshot(kept)) || parts(kept).any(is_damaged);
        older(&cx.committed).filter(|kept| is_out_of_reach(kept)).map(|kept| kept.step).collect()
    }

    pub fn oldest_lacking(&self, cx: &Context, scrub: &KeptScrub) -> Option<Step> {
        Some(cx.job.commit.kept.with_id(self.lacking(cx, scrub).first()?.snapshot)?.step)
    }

    /// The kept steps of which a job that is leaving its store has got some part on no disk.
    pub fn uncopied(&self, cx: &Context) -> Vec<Step> {
        let is_uncopied = |kept: &Manifest| parts(kept).any(|(part, _)| !self.placed.contains_key(&part));
        older(&cx.job.commit).filter(|kept| self.is_leaving_store && is_uncopied(kept)).map(|kept| kept.step).collect()
    }

    /// Whether some part has yet to be copied or recorded.
    pub fn has_work(&self, cx: &Context, scrub: &KeptScrub) -> bool {
        !self.lacking(cx, scrub).is_empty() || !self.unrecorded(cx).is_empty()
    }

    /// What the kept steps need of each disk whose host departs from a fleet without a store.
    ///
    /// | the disk has a part that | verdict |
    /// | --- | --- |
    /// | is being given a further copy | hold |
    /// | the record has on no staying host, but the next will | hold |
    /// | the record has on no staying host | release: the disk must be kept |
    pub fn judge(&self, cx: &Context, scrub: &KeptScrub, can_record: bool) -> BTreeMap<DiskId, Verdict> {
        let mut verdicts = BTreeMap::new();
        let lasting = PieceMap::of(cx, Counting::Lasting);
        let lacking = BTreeSet::from_iter(self.lacking(cx, scrub));
        let is_moving = cx.fleet.heard(cx.now).any(|peer| is_copying(cx, peer));
        for (part, recorded) in older(&cx.job.commit).flat_map(|kept| parts(kept)) {
            let writers = self.writers(part, recorded);
            let is_last = !lasting.has_part(recorded);
            let is_spreading = lacking.contains(&part) && !self.failed.contains_key(&part);
            for host in recorded.iter().chain(&writers) {
                if is_spreading || (is_last && can_record && lasting.has_part(&writers)) {
                    verdicts.insert(host.disk, Verdict::Hold { why: KeepReason::LastCopy, is_moving });
                } else if is_last {
                    verdicts.entry(host.disk).or_insert(Verdict::Release(KeepReason::LastCopy));
                }
            }
        }
        verdicts
    }
}

fn staying_hosts(cx: &Context) -> impl Iterator<Item = HostId> {
    copies::replica_hosts(cx).filter(|peer| !peer.is_departing()).map(|peer| peer.info().id)
}

fn on_distinct_disks(hosts: impl Iterator<Item = HostId>) -> Replicas {
    let mut distinct = Replicas::new();
    for host in hosts {
        if !is_on_disk(&distinct, host.disk) {
            distinct.push(host);
        }
    }
    distinct
}

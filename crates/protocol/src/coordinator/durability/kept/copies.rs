//! The copies of kept steps on the hosts' disks, for a job that has no store or is leaving its store for none.
//!
//! A part that has too few copies on hosts that stay is copied to one more, and the next commit record names that host.
//! With a store the disks are only a cache, so on leaving it only those copies count that are made or checked for that.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::older;
use super::orders::{Orders, Portion};
use super::scrub::KeptScrub;
use crate::clock::ms;
use crate::coordinator::Context;
use crate::coordinator::durability::piece_map::{Counting, PieceMap};
use crate::coordinator::durability::replication::copies;
use crate::coordinator::durability::store::change::PendingChange;
use crate::kept::KeptPart;
use crate::message::{CopyError, CopyId};
use crate::piece::{Location, Replicas, is_on_disk};
use crate::saved::Manifest;
use crate::{HostId, Step, Time};

const REVIEW_EVERY: Duration = ms(250);
/// The pause before a part whose copy has failed is tried again.
const RETRY_AFTER: Duration = ms(2_000);

#[derive(Clone, Debug, Default)]
pub struct KeptCopies {
    orders: Orders,
    /// The replica hosts of parts that have been copied, until a record names them, or until the store has been left.
    placed: BTreeMap<Portion, Replicas>,
    /// When the last copy of each part failed.
    failed: BTreeMap<Portion, Time>,
    /// The parts that the store lacks, and that a host has then failed to get from the disks too.
    unobtainable: BTreeSet<Portion>,
    is_leaving_store: bool,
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
            // When a job ends, all of its hosts say goodbye, and their disks are what is left of it.
            None if !cx.job.has_ended() && !cx.job.is_over() && staying_hosts(cx).next().is_some() => {
                older(commit).collect()
            }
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
        for part in self.lacking(cx, scrub) {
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

    /// Whether this departing host has a part that is still being handed over.
    pub fn needs(&self, cx: &Context, scrub: &KeptScrub, host: HostId) -> bool {
        let has_it = |part: &Portion| recorded(cx, *part).is_some_and(|it| is_on_disk(it, host.disk));
        self.lacking(cx, scrub).iter().filter(|part| !self.failed.contains_key(part)).any(has_it)
    }
}

/// The kept steps of a running job without a store, of which some part is on no host that is heard.
pub fn steps_out_of_reach(cx: &Context) -> Vec<Step> {
    if cx.committed.store.is_some() || !cx.job.can_step() || cx.job.has_ended() {
        return Vec::new();
    }
    let pieces = PieceMap::of(cx, Counting::Recent);
    older(&cx.committed).filter(|kept| !pieces.has_snapshot(kept)).map(|kept| kept.step).collect()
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

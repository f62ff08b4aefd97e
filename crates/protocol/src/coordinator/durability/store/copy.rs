//! Copying what the newest commit record needs out of the store: to another store, or to the hosts' disks.
//!
//! Objects keep their names and never change. So the record describes a copy as well as it does the original, and what
//! has been copied stays valid whatever is committed meanwhile.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use super::scrub_reads;
use crate::clock::ms;
use crate::coordinator::durability::kept;
use crate::coordinator::durability::piece_map::Counting;
use crate::coordinator::durability::replication::copies;
use crate::coordinator::durability::replication::disk_copies::DiskCopies;
use crate::coordinator::shared::store_calls::Answered;
use crate::coordinator::shared::store_health::Fault;
use crate::coordinator::{Context, StoreAnswer, StoreRequest};
use crate::message::{CopiedPiece, CopyError, CopyId, CopyOrder, ToHost};
use crate::piece::{Location, ObjectName, PieceKind, Replicas};
use crate::{HostId, Time};

/// No further copy is begun while so many bytes are in flight, since they pass through the coordinator's memory.
const MOST_BYTES: u64 = 512 << 20;
/// Every copy counts as this many bytes at least, which bounds the number of requests.
const LEAST_BYTES: u64 = 8 << 20;
/// The pause after an object that was lost or damaged.
const READ_AGAIN_AFTER: Duration = ms(500);
/// How long the old store gets to be given what it lacks.
const MENDING: Duration = ms(5_000);

/// Copies objects from one store to another.
#[derive(Clone, Debug, Default)]
pub struct ObjectCopier {
    from: String,
    to: String,
    in_flight: BTreeMap<ObjectName, u64>,
    copied: BTreeSet<ObjectName>,
    /// The needed objects that the old store has been seen to lack, wholly or in part.
    faulty: BTreeSet<ObjectName>,
    first_fault: Option<Time>,
    not_before: Time,
    /// The ids of the kept snapshots that have been queued, and their slices that are yet to be copied, with the sizes.
    kept: BTreeSet<u64>,
    kept_slices: VecDeque<(ObjectName, u64)>,
}

impl ObjectCopier {
    pub fn new(from: String, to: String) -> Self {
        Self { from, to, ..Self::default() }
    }

    /// The needed objects that are not copied yet, with their sizes.
    fn lacking(&self, cx: &Context) -> BTreeMap<ObjectName, u64> {
        let mut lacking = BTreeMap::new();
        for location in cx.job.commit.needed().filter(|location| !self.copied.contains(&location.object)) {
            lacking.insert(location.object, location.offset.saturating_add(location.len));
        }
        lacking
    }

    pub fn is_complete(&self, cx: &Context) -> bool {
        self.lacking(cx).is_empty() && self.has_kept_steps(cx)
    }

    /// Whether all that is left to copy is what the old store lacks, and is not about to get. The operator may be leaving it
    /// for that reason, as when it is too small or no host can write to it.
    pub fn is_stuck(&self, cx: &Context) -> bool {
        let lacking = self.lacking(cx);
        let is_overdue = self.first_fault.is_some_and(|at| cx.since(at) >= MENDING);
        (is_overdue || cx.store_access_trouble().is_some())
            && !lacking.is_empty()
            && lacking.keys().all(|object| self.faulty.contains(object))
            && self.has_kept_steps(cx)
    }

    fn has_kept_steps(&self, cx: &Context) -> bool {
        let is_queued = |id: u64| self.kept.contains(&id);
        self.kept_slices.is_empty()
            && !self.in_flight.keys().any(|object| is_queued(object.id))
            && kept::older(&cx.job.commit).all(|kept| is_queued(kept.id))
    }

    /// The kept steps may be many times the rest, so they are copied while steps go on.
    pub fn queue_kept_steps(&mut self, cx: &Context) {
        for kept in kept::older(&cx.job.commit).filter(|kept| self.kept.insert(kept.id)) {
            self.kept_slices.extend(kept.locations().map(|location| (location.object, location.len)));
        }
    }

    pub fn copy_kept_steps(&mut self, cx: &mut Context) {
        while self.has_room()
            && let Some((object, bytes)) = self.kept_slices.pop_front()
        {
            self.begin(cx, object, bytes);
        }
    }

    /// Whether the slices that were queued have all been begun.
    pub fn is_queue_empty(&self) -> bool {
        self.kept_slices.is_empty()
    }

    fn has_room(&self) -> bool {
        self.in_flight.values().sum::<u64>() < MOST_BYTES
    }

    fn begin(&mut self, cx: &mut Context, object: ObjectName, bytes: u64) {
        if self.in_flight.insert(object, bytes.clamp(LEAST_BYTES, MOST_BYTES)).is_none() {
            cx.call_store(&self.to, StoreRequest::CopyObject { from: self.from.clone(), object });
        }
    }

    pub fn describe(&self, cx: &Context) -> String {
        let count = self.lacking(cx).len() + self.kept_slices.len();
        format!("{count} more object(s), to be copied to the new store")
    }

    pub fn advance(&mut self, cx: &mut Context) {
        for (object, bytes) in self.lacking(cx) {
            if cx.now < self.not_before || !self.has_room() {
                break;
            }
            self.begin(cx, object, bytes);
        }
        self.queue_kept_steps(cx);
        self.copy_kept_steps(cx);
    }

    /// An object that the old store has lost is replaced there by a snapshot, which is then copied in its place.
    /// That of a kept step is left for the scrub to find in the new store.
    pub fn handle_store(&mut self, cx: &mut Context, Answered { request, answer, .. }: Answered) {
        let (StoreRequest::CopyObject { object, .. }, StoreAnswer::Pieces(found)) = (request, answer) else { return };
        self.in_flight.remove(&object);
        if cx.job.commit.needed().all(|location| location.object != object || found.contains(&location.key)) {
            self.copied.insert(object);
        } else {
            self.faulty.insert(object);
            self.first_fault.get_or_insert(cx.now);
            self.not_before = cx.now + READ_AGAIN_AFTER;
            cx.store_health.report(cx.now, [object], Fault::Damaged);
        }
    }
}

/// Has the hosts copy the store's objects to their disks, which so far were only a cache and may lack any of them.
#[derive(Clone, Debug, Default)]
pub struct DiskCopier {
    /// Names the orders for these objects.
    id: u64,
    /// The needed pieces of each object. Its index here is the number of its part.
    objects: Vec<Vec<Location>>,
    copies: DiskCopies,
}

impl DiskCopier {
    pub fn is_complete(&self, cx: &Context) -> bool {
        self.objects == needed_by_object(cx) && self.copies.is_complete(cx)
    }

    /// A host that has said goodbye may have been told already that its disk is not needed.
    pub fn is_complete_on_staying_hosts(&self, cx: &Context) -> bool {
        self.is_complete(cx) && self.count_lacking(cx) == 0
    }

    /// How many objects have too few copies on hosts that have not said goodbye.
    fn count_lacking(&self, cx: &Context) -> usize {
        let stays = |host: &HostId| cx.fleet.get(*host).is_some_and(|peer| peer.goodbye.is_none());
        let staying = self.copies.replicas(cx).map(|(_, hosts)| Replicas::from_iter(hosts.into_iter().filter(stays)));
        staying.filter(|hosts| !copies::has_enough(cx, hosts)).count()
    }

    pub fn describe(&self, cx: &Context) -> String {
        let lacking = self.count_lacking(cx);
        let way_back = if cx.store_access_trouble().is_some() {
            ". The hosts can't use that store. If they can't read it either, interrupt this command, and first run \
             `instep store` with the URL of a store that they can use, such as the job's previous one"
        } else {
            ""
        };
        format!("hosts, to copy {lacking} more object(s) from the store to their disks{way_back}")
    }

    /// Orders the copies that are missing. It begins again if another record has been committed.
    pub fn advance(&mut self, cx: &mut Context) {
        let objects = needed_by_object(cx);
        if objects != self.objects {
            let (id, parts) = (cx.random(), (0..objects.len() as u32).map(|part| (part, Replicas::new())));
            *self = Self { id, objects, copies: DiskCopies::new(cx.now, parts, id) };
        }
        for (host, parts) in self.copies.assign(cx, &BTreeSet::new()) {
            for part in parts {
                let order = self.order(cx, part);
                cx.send(host, ToHost::Copy(order));
            }
        }
    }

    /// Other hosts are sources too, since the operator may be leaving a store that the hosts can't read.
    fn order(&self, cx: &Context, part: u32) -> CopyOrder {
        let locations = &self.objects[part as usize];
        let caches = locations.iter().flat_map(|it| Counting::Connected.hosts_with(cx, &it.replicas));
        CopyOrder {
            id: CopyId::new(PieceKind::Slice, self.id, part),
            pieces: locations.iter().map(CopiedPiece::saved_at).collect(),
            sources: self.copies.sources(cx, part, &caches.map(|peer| peer.info().id).collect()),
            to_store: None,
        }
    }

    pub fn handle_copied(&mut self, cx: &mut Context, host: HostId, id: CopyId, error: Option<CopyError>) {
        if id.of != self.id {
            return;
        }
        self.copies.handle_answer(cx, host, id.part, error.as_ref());
        if let (Some(error @ CopyError::Fetch(_)), Some(locations)) = (error, self.objects.get(id.part as usize)) {
            let error = format!("{}: {error}", cx.fleet.name(host));
            scrub_reads::suspect(cx, locations[0].object, error);
        }
    }

    /// An order or its answer may have been lost with the host's old link.
    pub fn handle_reconnected(&mut self, host: HostId) {
        self.copies.forget_orders(host);
    }
}

fn needed_by_object(cx: &Context) -> Vec<Vec<Location>> {
    let needed: Vec<Location> = cx.job.commit.needed().collect();
    needed.chunk_by(|one, next| one.object == next.object).map(Vec::from).collect()
}

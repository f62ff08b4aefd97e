//! Saving the log: the leader groups steps into a segment, and has hosts write its parts from their memory.
//!
//! Every member host has all the results of a step, so a write that fails or stalls is simply given to another.
//! Without a store, and with too few members, other hosts fetch their copies from the members.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use super::segment_lookup::SegmentLookup;
use crate::clock::ms;
use crate::coordinator::durability::replication::copies;
use crate::coordinator::durability::replication::disk_copies::DiskCopies;
use crate::coordinator::durability::replication::placement::Ring;
use crate::coordinator::durability::store::put_rate::most_writers;
use crate::coordinator::shared::fleet::Peer;
use crate::coordinator::{Context, StoreAnswer, StoreRequest};
use crate::format::Format;
use crate::message::{CopiedPiece, CopyError, CopyId, CopyOrder, SaveOrder, Sink, ToHost};
use crate::piece::{PieceKind, Replicas};
use crate::saved::{AgreedStep, MOST_PARTS, Segment};
use crate::transfer::{Failure, Flow, PutWatch, Puts, is_straggler};
use crate::{AttemptId, HostId, Step, Time};

/// Smaller parts would cost more requests than their parallel writing gains, and larger ones take too long to repeat.
const PART_BYTES: std::ops::RangeInclusive<u64> = (1 << 20)..=(64 << 20);
/// One connection to a bucket carries about 85 MB/s, so a large segment needs many puts at a time.
const LARGEST_PUT: u64 = 16 << 20;
/// With a store, the hosts' disks keep so many copies of a part, to repair the store from. See journal/passes.md.
const CACHED_COPIES: u32 = 1;
/// A write is late after this long, and a millisecond for every so many bytes.
const LATE: (Duration, u64) = (ms(1_500), 20_000);
/// Unless somebody waits, segments begin at least this far apart, so that quick steps share their requests.
const GROUPING: Duration = ms(100);
/// How long a host whose write failed is left out of this segment.
const AFTER_FAILURE: Duration = ms(500);

/// A step that is in no commit record yet.
#[derive(Clone, Debug)]
struct Uncommitted {
    step: Arc<AgreedStep>,
    /// The hosts that have its results.
    holders: BTreeSet<HostId>,
}

/// One host's put of one part.
#[derive(Clone, Copy, Debug)]
struct PartWrite {
    host: HostId,
    since: Time,
    finished: Option<Time>,
}

#[derive(Clone, Debug)]
struct Writing {
    segment: Segment,
    holders: BTreeSet<HostId>,
    /// With a store, the puts of each part that has shards.
    parts: BTreeMap<u32, Vec<PartWrite>>,
    /// Without one, the copies of those parts.
    copies: DiskCopies,
    failed: BTreeMap<HostId, Time>,
    late_after: Duration,
    /// A write has failed or has been given to another host, so the time taken says nothing of the speed.
    is_disturbed: bool,
}

/// A segment that was written without a fault.
#[derive(Clone, Debug)]
pub struct Written {
    pub segment: Arc<Segment>,
    pub took: Duration,
}

/// How much of the unsaved log the next segment takes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Intake {
    #[default]
    Everything,
    /// One step, and any more that fit in so many bytes.
    UpTo(u64),
    /// No segment is begun, unless its first step is one that members wait for in `commit`.
    Paused,
}

#[derive(Clone, Debug, Default)]
pub struct SegmentWriter {
    /// In order. The last may be of the open attempt, which is saved before it is agreed.
    steps: VecDeque<Uncommitted>,
    /// They have the first of those steps, and `writing` has the next.
    saved: Vec<Arc<Segment>>,
    writing: Option<Writing>,
    lookup: SegmentLookup,
    last_began: Time,
    /// A worker waits for the commit of the steps up to this one.
    awaited_step: Step,
    pub last_error: Option<String>,
    put_watch: PutWatch,
    intake: Intake,
    written: Vec<Written>,
}

impl SegmentWriter {
    /// Workers wait for the commit of the steps up to this one.
    pub fn await_step(&mut self, step: Step) {
        self.awaited_step = self.awaited_step.max(step);
    }

    pub fn set_intake(&mut self, intake: Intake) {
        self.intake = intake;
    }

    /// Whether the unsaved steps are left to a snapshot.
    pub fn is_paused(&self) -> bool {
        let is_left = |step: &AgreedStep| step.is_unlogged || (self.intake == Intake::Paused && !step.finishes.commit);
        self.unsaved().next().is_some_and(|first| is_left(&first.step))
    }

    pub fn take_written(&mut self) -> Vec<Written> {
        std::mem::take(&mut self.written)
    }

    /// Whether a worker waits for the commit of a step that is not saved.
    pub fn is_awaited(&self) -> bool {
        self.first_unsaved().is_some_and(|step| step <= self.awaited_step)
    }

    /// The bytes of the unsaved steps up to `last`.
    pub fn unsaved_bytes(&self, last: Step) -> u64 {
        self.unsaved().filter(|it| it.step.step <= last).map(|it| it.step.bytes()).fold(0, u64::saturating_add)
    }

    /// Takes a step that these hosts have the results of, and returns whether it is new.
    pub fn push(&mut self, step: &Arc<AgreedStep>, holders: impl Iterator<Item = HostId>) -> bool {
        let is_new = self.steps.back().is_none_or(|last| last.step.step < step.step);
        if is_new {
            self.steps.push_back(Uncommitted { step: step.clone(), holders: holders.collect() });
        }
        is_new
    }

    /// Counts the hosts that have fetched unsaved steps among their holders, if those can't save the next one.
    pub fn find_holders(&mut self, cx: &Context) {
        let is_able = |host: &HostId| {
            cx.fleet.is_heard(cx.now, *host) && cx.fleet.get(*host).is_some_and(|peer| peer.can_write(cx.sink()))
        };
        let next = self.writing.as_ref().map(|writing| &writing.holders);
        if next.or(self.unsaved().next().map(|first| &first.holders)).is_none_or(|it| it.iter().any(is_able)) {
            return;
        }
        for peer in cx.fleet.heard(cx.now) {
            let Some(last) = self.steps.iter().rposition(|it| Some(it.step.attempt) == peer.beat.holds) else {
                continue;
            };
            let host = peer.info().id;
            for uncommitted in self.steps.range_mut(..=last) {
                uncommitted.holders.insert(host);
            }
            let last = self.steps[last].step.step;
            if let Some(writing) = self.writing.as_mut().filter(|writing| writing.segment.last <= last) {
                writing.holders.insert(host);
            }
        }
    }

    /// The host does not have this step's results after all. A segment that counts on it for them is begun again.
    pub fn remove_holder(&mut self, host: HostId, attempt: AttemptId) {
        let Some(uncommitted) = self.steps.iter_mut().find(|it| it.step.attempt == attempt) else { return };
        uncommitted.holders.remove(&host);
        let has_step = |writing: &Writing| writing.segment.steps.iter().any(|step| step.attempt == attempt);
        self.writing.take_if(|writing| writing.holders.contains(&host) && has_step(writing));
    }

    /// Forgets the step of an attempt that has been aborted. Earlier steps of its segment are saved again.
    pub fn forget_after(&mut self, agreed: Step) {
        self.steps.retain(|uncommitted| uncommitted.step.step <= agreed);
        self.saved.retain(|segment| segment.last <= agreed);
        self.writing.take_if(|writing| writing.segment.last > agreed);
    }

    /// The ids of the segments that are saved or being saved, and that no record in the ledger names yet.
    pub fn ids(&self) -> impl Iterator<Item = u64> {
        self.saved.iter().map(|segment| segment.id).chain(self.writing.iter().map(|writing| writing.segment.id))
    }

    pub fn has_saved(&self, step: Step) -> bool {
        self.saved.last().is_some_and(|segment| segment.last >= step)
    }

    /// The saved segments whose steps are all agreed, and which the leader has found in the store if there is one.
    pub fn ready(&self, cx: &Context) -> Vec<Arc<Segment>> {
        let is_ready = |segment: &&Arc<Segment>| segment.last <= cx.job.agreed && self.lookup.has_found(segment.id);
        self.saved.iter().take_while(is_ready).cloned().collect()
    }

    /// A commit record in the ledger has the steps up to this one.
    pub fn handle_recorded(&mut self, step: Step) {
        self.steps.retain(|uncommitted| uncommitted.step.step > step);
        self.saved.retain(|segment| segment.last > step);
        self.writing.take_if(|writing| writing.segment.steps.first().is_some_and(|first| first.step <= step));
        // A segment was being saved again while the record with its first copy was on its way.
        if self.saved.first().and_then(|segment| segment.steps.first()).is_some_and(|first| first.step <= step) {
            (self.saved, self.writing) = (Vec::new(), None);
        }
    }

    pub fn first_unsaved(&self) -> Option<Step> {
        self.unsaved().next().map(|first| first.step.step)
    }

    /// The first step whose holders all fail the test: among the unsaved ones, or among `all` that are not committed.
    pub fn first_stranded(&self, all: bool, is_there: impl Fn(&HostId) -> bool) -> Option<Step> {
        let mut steps = self.steps.iter().filter(|it| all || !self.has_saved(it.step.step));
        steps.find(|it| !it.holders.iter().any(&is_there)).map(|it| it.step.step)
    }

    fn unsaved(&self) -> impl Iterator<Item = &Uncommitted> {
        self.steps.iter().skip_while(|uncommitted| self.has_saved(uncommitted.step.step))
    }

    /// The hosts whose writes are waited for.
    pub fn awaited(&self) -> BTreeSet<HostId> {
        let parts = self.writing.iter().flat_map(|writing| writing.parts.values());
        let puts = parts.flatten().filter(|write| write.finished.is_none()).map(|write| write.host);
        puts.chain(self.writing.iter().flat_map(|writing| writing.copies.awaited())).collect()
    }

    /// An order or its answer may have been lost with the host's old link.
    pub fn handle_reconnected(&mut self, host: HostId) {
        self.writing.iter_mut().for_each(|writing| writing.copies.forget_orders(host));
        for writes in self.writing.iter_mut().flat_map(|writing| writing.parts.values_mut()) {
            writes.retain(|write| write.host != host || write.finished.is_some());
        }
    }

    /// A host has synced its copy of a part, or could not.
    pub fn handle_copied(&mut self, cx: &mut Context, host: HostId, segment: u64, part: u32, error: Option<CopyError>) {
        let Some(writing) = self.writing.as_mut().filter(|writing| writing.segment.id == segment) else { return };
        writing.copies.handle_answer(cx, host, part, error.as_ref());
        writing.is_disturbed |= error.is_some();
        if let Some(error) = error {
            self.last_error = Some(format!("{}: {error}", cx.fleet.name(host)));
        }
    }

    pub fn handle_saved(&mut self, cx: &mut Context, host: HostId, segment: u64, part: u32, error: Option<Failure>) {
        if cx.sink() == Sink::Disk {
            return self.handle_copied(cx, host, segment, part, error.map(|error| CopyError::Write(error.message)));
        }
        let Some(writing) = self.writing.as_mut().filter(|writing| writing.segment.id == segment) else { return };
        let Some(writes) = writing.parts.get_mut(&part) else { return };
        let Some(error) = error else {
            writes.iter_mut().filter(|write| write.host == host).for_each(|write| write.finished = Some(cx.now));
            return;
        };
        writes.retain(|write| write.host != host);
        writing.failed.insert(host, cx.now);
        self.last_error = Some(format!("{}: {error}", cx.fleet.name(host)));
        if let Some(peer) = cx.fleet.get_mut(host) {
            peer.handle_failed_put(cx.now, error.message);
        }
    }

    /// Starts, repairs and finishes segments.
    pub fn advance(&mut self, cx: &mut Context) {
        self.drop_lost(cx);
        self.write(cx);
        self.lookup.advance(cx, |id| self.saved.iter().any(|segment| segment.id == id));
    }

    /// Whether this request to the store is the lookup of saved segments.
    pub fn has_asked(&self, request: &StoreRequest) -> bool {
        self.lookup.has_asked(request)
    }

    pub fn handle_found(&mut self, cx: &mut Context, answer: &StoreAnswer) {
        let incomplete = self.lookup.handle_answer(cx, answer);
        self.save_again(|segment| incomplete.contains(&segment.id));
        self.advance(cx);
    }

    fn write(&mut self, cx: &mut Context) {
        loop {
            let is_new = self.writing.is_none();
            if is_new && (self.is_awaited() || cx.since(self.last_began) >= GROUPING) {
                self.writing = self.begin(cx);
                self.last_began = if self.writing.is_some() { cx.now } else { self.last_began };
            }
            let Some(writing) = &mut self.writing else { return };
            if !writing.holders.iter().any(|host| cx.fleet.is_heard(cx.now, *host)) {
                // Its first steps may have other holders.
                self.writing = None;
                return;
            }
            let is_saved = match cx.sink() {
                Sink::Store => writing.assign_puts(cx, is_new, &mut self.put_watch),
                Sink::Disk => writing.assign_copies(cx),
            };
            if !is_saved {
                return;
            }
            let puts = writing.parts.iter().flat_map(|(part, writes)| writes.iter().map(|write| (*part, write.host)));
            self.lookup.push(&writing.segment, puts);
            let segment = Arc::new(std::mem::take(&mut writing.segment));
            if !writing.is_disturbed {
                self.written.push(Written { segment: segment.clone(), took: cx.since(self.last_began) });
            }
            self.saved.push(segment);
            self.writing = None;
            self.last_error = None;
            self.put_watch.handle_saved();
        }
    }

    /// A saved segment that no longer has enough copies before it is committed is saved again.
    fn drop_lost(&mut self, cx: &Context) {
        if cx.sink() == Sink::Store {
            return;
        }
        let is_lost = |replicas: &Replicas| !replicas.is_empty() && !copies::has_enough(cx, replicas);
        self.save_again(|segment| segment.replicas.iter().any(is_lost));
    }

    /// Forgets the first saved segment that is picked, and all after it.
    fn save_again(&mut self, is_picked: impl Fn(&Segment) -> bool) {
        if let Some(first) = self.saved.iter().position(|segment| is_picked(segment)) {
            self.saved.truncate(first);
            self.writing = None;
        }
    }

    /// Takes as many of the unsaved steps as have most of their holders in common.
    fn begin(&self, cx: &mut Context) -> Option<Writing> {
        let mut unsaved = self.unsaved().take_while(|it| !it.step.is_unlogged).peekable();
        let mut room = match self.intake {
            Intake::Everything => u64::MAX,
            Intake::UpTo(bytes) => bytes,
            Intake::Paused => unsaved.peek()?.step.finishes.commit.then_some(0)?,
        };
        let mut holders = unsaved.peek()?.holders.clone();
        holders.retain(|host| cx.fleet.is_heard(cx.now, *host));
        let (enough, mut steps) = (holders.len().div_ceil(2).max(1), Vec::new());
        // An overtaken step and those before it are committed without its snapshot, so it ends a segment.
        let first_held_back = cx.job.overtaken().map(Step::next);
        while let Some(next) = unsaved.next_if(|next| {
            // A step that is not agreed may be waiting for the commit of those before it, so it is saved alone.
            let fits = next.step.step <= cx.job.agreed && next.step.bytes() <= room;
            let may_join = steps.is_empty() || (fits && Some(next.step.step) != first_held_back);
            may_join && next.holders.intersection(&holders).count() >= enough
        }) {
            holders.retain(|host| next.holders.contains(host));
            room = room.saturating_sub(next.step.bytes());
            steps.push(next.step.clone());
        }
        let last = steps.last()?.step;
        let id = match cx.sink() {
            Sink::Store => Segment::new_id(last, cx.job.commit.step, cx.random()),
            Sink::Disk => cx.random(),
        };
        let mut segment = Segment { owner: cx.job.commit.owner(), id, steps, last, ..Segment::default() };
        let bytes = segment.bytes();
        let may_have_extra_parts = cx.sink() == Sink::Store && cx.job.format > Format::V4;
        let largest = if may_have_extra_parts { LARGEST_PUT } else { *PART_BYTES.end() };
        let writers = match cx.sink() {
            Sink::Store => most_writers(cx.since(self.last_began)).min(holders.len() as u64),
            Sink::Disk => holders.len() as u64,
        };
        let parts = (bytes / PART_BYTES.start()).min(writers).max(bytes.div_ceil(largest));
        if may_have_extra_parts {
            segment.extra_parts = parts.saturating_sub(MOST_PARTS.into()).try_into().unwrap_or(u16::MAX);
        }
        segment.replicas = vec![Replicas::new(); parts.clamp(1, MOST_PARTS.into()) as usize];
        let parts: BTreeMap<_, _> = segment.layout().map(|placed| (placed.part, Vec::new())).collect();
        let copies = if cx.sink() == Sink::Disk { cx.config.copies.into() } else { 1 };
        let per_host = bytes / parts.len().min(holders.len()).max(1) as u64 * copies;
        let late_after = LATE.0 + ms(per_host / LATE.1);
        let (parts, copies) = match cx.sink() {
            Sink::Store => (parts, DiskCopies::default()),
            Sink::Disk => {
                let unwritten = parts.into_keys().map(|part| (part, Replicas::new()));
                (BTreeMap::new(), DiskCopies::new(cx.now, unwritten, segment.id))
            }
        };
        Some(Writing { segment, holders, parts, copies, failed: BTreeMap::new(), late_after, is_disturbed: false })
    }
}

impl Writing {
    /// The holders that pass `test`. Those that were late are used only if there are no others.
    fn ring(&self, cx: &Context, test: impl Fn(&Peer) -> bool) -> Ring {
        let has_failed = |host: &&HostId| self.failed.get(host).is_some_and(|at| cx.since(*at) < AFTER_FAILURE);
        let usable = self.holders.iter().filter(|host| !has_failed(host) && cx.fleet.is_heard(cx.now, **host));
        let mut peers: Vec<&Peer> = usable.filter_map(|host| cx.fleet.get(*host)).filter(|peer| test(peer)).collect();
        if peers.iter().any(|peer| cx.now >= peer.shunned_until) {
            peers.retain(|peer| cx.now >= peer.shunned_until);
        }
        Ring::new(peers.into_iter().map(Peer::info), self.segment.id)
    }

    /// Orders the copies that are missing, and returns whether the segment is saved.
    fn assign_copies(&mut self, cx: &mut Context) -> bool {
        let orders = self.copies.assign(cx, &self.holders);
        let segment = (!orders.is_empty()).then(|| Arc::new(self.segment.clone()));
        for ((host, parts), segment) in orders.into_iter().zip(segment.iter().cycle()) {
            if self.holders.contains(&host) {
                let writes = parts.into_iter().map(|part| (part, Sink::Disk)).collect();
                cx.send(host, ToHost::Save(SaveOrder { segment: segment.clone(), writes }));
            } else {
                parts.into_iter().for_each(|part| cx.send(host, ToHost::Copy(self.copy_order(cx, part))));
            }
        }
        if !self.copies.is_complete(cx) {
            return false;
        }
        for (part, replicas) in self.copies.replicas(cx) {
            self.segment.replicas[part as usize] = replicas;
        }
        true
    }

    fn copy_order(&self, cx: &Context, part: u32) -> CopyOrder {
        let shards = self.segment.layout().filter(|placed| placed.part == part).map(|placed| placed.shard);
        CopyOrder {
            id: CopyId::new(PieceKind::Shard, self.segment.id, part),
            pieces: shards
                .map(|shard| CopiedPiece { key: shard.key, len: shard.len, hash: None, stored: None })
                .collect(),
            sources: self.copies.sources(cx, part, &self.holders),
            to_store: None,
        }
    }

    /// Orders the puts that are missing, and returns whether the segment is saved.
    fn assign_puts(&mut self, cx: &mut Context, is_new: bool, watch: &mut PutWatch) -> bool {
        let sink = Sink::Store;
        let mut orders: BTreeMap<HostId, Vec<(u32, Sink)>> = BTreeMap::new();
        if is_new {
            let mut caches = self.ring(cx, |peer| !peer.beat.disk_failing);
            for &part in self.parts.keys() {
                if let Some(replicas) = self.segment.replicas.get_mut(part as usize) {
                    *replicas = caches.place(CACHED_COPIES);
                }
                let replicas = self.segment.replicas_of(part);
                replicas.iter().for_each(|host| orders.entry(*host).or_default().push((part, Sink::Disk)));
            }
        }
        let puts = self.observe_puts(cx);
        let (mut parts, mut ring) = (std::mem::take(&mut self.parts), None);
        for (&part, writes) in &mut parts {
            let wanted = self.review_puts(cx, writes, puts, watch);
            if writes.len() < wanted {
                let ring = ring.get_or_insert_with(|| self.ring(cx, |peer| peer.can_write(sink)));
                for host in ring.place_beside(writes.iter().map(|write| write.host).collect(), wanted) {
                    orders.entry(host).or_default().push((part, sink));
                    writes.push(PartWrite { host, since: cx.now, finished: None });
                }
            }
        }
        self.parts = parts;
        self.is_disturbed |= !is_new && !orders.is_empty();
        let segment = (!orders.is_empty()).then(|| Arc::new(self.segment.clone()));
        for ((host, writes), segment) in orders.into_iter().zip(segment.iter().cycle()) {
            cx.send(host, ToHost::Save(SaveOrder { segment: segment.clone(), writes }));
        }
        let is_finished = |write: &PartWrite| write.finished.is_some();
        self.parts.values().all(|writes| !writes.is_empty() && writes.iter().all(is_finished))
    }

    /// How the puts of this segment are getting on.
    fn observe_puts(&self, cx: &Context) -> Puts {
        let began = self.parts.values().flatten().map(|write| write.since).min().unwrap_or(cx.now);
        let part_bytes = self.segment.bytes() / self.parts.len().max(1) as u64;
        let mut puts = Puts { part_bytes, last_moved: began, ..Puts::default() };
        for write in self.parts.values().flatten() {
            if let Some(at) = write.finished {
                (puts.last_moved, puts.has_finished_part) = (puts.last_moved.max(at), true);
            } else if let Some(Peer { activity, .. }) = cx.fleet.get(write.host) {
                puts.last_moved = puts.last_moved.max(activity.last_moved(Flow::Store));
                puts.is_throttled |= activity.last_moved(Flow::SlowDowns) > write.since;
            }
        }
        let mut ends = Vec::from_iter(self.parts.values().filter_map(|it| it.iter().find_map(|write| write.finished)));
        ends.sort_unstable();
        let half_took = ends.get(self.parts.len().saturating_sub(1) / 2).map(|end| end.saturating_sub(began));
        Puts { moving_for: puts.last_moved - began, half_took, ..puts }
    }

    /// One put of a part is enough. [`PutWatch`] says when another host is added. Returns how many are wanted.
    fn review_puts(&self, cx: &mut Context, writes: &mut Vec<PartWrite>, puts: Puts, watch: &mut PutWatch) -> usize {
        if let Some(winner) = writes.iter().find(|write| write.finished.is_some()).copied() {
            // Only a later put that finishes first shows that it was the host, and not the store.
            let is_overtaken = |write: &&PartWrite| write.finished.is_none() && write.since < winner.since;
            let took = winner.finished.unwrap_or(cx.now).saturating_sub(winner.since);
            for write in writes.iter().filter(is_overtaken) {
                if took < self.late_after / 2 || is_straggler(cx.since(write.since), took) {
                    shun(cx, write.host);
                }
            }
            if writes.iter().any(|write| is_overtaken(&write)) {
                watch.handle_overtaken();
            }
            *writes = vec![winner];
            return 1;
        }
        writes.retain(|write| cx.fleet.is_heard(cx.now, write.host));
        let Some(since) = writes.iter().map(|write| write.since).max() else { return 1 };
        writes.len() + usize::from(watch.wants_another_writer(cx.now, puts, writes.len() as u32, since))
    }
}

fn shun(cx: &mut Context, host: HostId) {
    if let Some(peer) = cx.fleet.get_mut(host) {
        peer.shun(cx.now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::coordinator::{Config, Coordinator};
    use crate::membership::HostInfo;
    use crate::saved::Extent;

    /// The segment of one step on 512 hosts with a store, if the last began so long ago.
    fn segment(step_bytes: u64, since_last: Duration) -> Segment {
        let store = Some(String::from("s3://bucket"));
        let mut cx = Coordinator::new(Config { store: store.clone(), ..Config::default() }).cx;
        Arc::make_mut(&mut cx.job.commit).store = store;
        (cx.now, cx.job.agreed, cx.job.format) = (since_last, Step(1), Format::V5);
        let hosts = (0..512).map(|disk| HostId { disk, boot: 0 });
        hosts.clone().for_each(|id| _ = cx.connect(HostInfo { id, ..HostInfo::default() }));
        let mut writer = SegmentWriter::default();
        let step = AgreedStep { step: Step(1), rounds: vec![Extent::new(step_bytes, 0)], ..AgreedStep::default() };
        writer.push(&Arc::new(step), hosts);
        writer.advance(&mut cx);
        writer.writing.unwrap().segment
    }

    #[test]
    fn a_wide_fleet_stays_within_the_rate_of_puts_unless_parts_would_be_too_large() {
        assert_eq!(segment(600 << 20, ms(100)).part_count(), 80);
        assert_eq!(segment(600 << 20, ms(1_000)).part_count(), 512);
        assert_eq!(segment(5 << 30, ms(333)).part_count(), 320);
    }

    #[test]
    fn beside_a_store_one_disk_keeps_each_part() {
        assert!(segment(600 << 20, ms(100)).replicas.iter().all(|hosts| hosts.len() == 1));
    }
}

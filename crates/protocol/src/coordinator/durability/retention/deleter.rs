//! The requests with which the leader deletes from its store, and learns of exports and of free space.
//!
//! What a record releases is deleted by name, so no listing of the data has to keep up with the job. The scrub's listings
//! find the rest: probes, the remains of failed writes, and whatever an earlier leader or a failed deletion has left.
//!
//! One deletion of objects and one of records is under way at a time. Otherwise, in a store that is slow to delete, each
//! listing would ask for the same ones again, and those requests would crowd out the commit records.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use super::abandoned::abandoned_snapshots;
use super::drafts::Drafts;
use super::fallback::{Fallback, is_snapshot_synced};
use super::objects::{Retained, is_dropped};
use super::old_records::OldRecords;
use super::reserve::Reserve;
use super::wanted::{InStore, Wanted, probes};
use super::{last_state, reserve, shortage};
use crate::clock::ms;
use crate::commit::{CommitRecord, CommitUpdate, Witnesses};
use crate::coordinator::shared::holds::Holds;
use crate::coordinator::shared::moving::is_any_transfer_moving;
use crate::coordinator::shared::room::Demand;
use crate::coordinator::shared::store_calls::Answered;
use crate::coordinator::{Context, Restart, StoreAnswer, StoreRequest};
use crate::message::ToHost;
use crate::piece::{ExportHold, ObjectName};
use crate::saved::{Manifest, Segment};
use crate::{HostId, Time};

/// The pause between two listings of the records, and of the holds while there are any.
const LIST_EVERY: Duration = ms(2_000);
/// The pause between two measurements of the free space: as a rule, while room is short, and if the store can't say.
const MEASURE_EVERY: Duration = ms(1_000);
const MEASURE_WHILE_SHORT: Duration = ms(100);
const MEASURE_IN_VAIN: Duration = ms(60_000);
/// For how many listings an id is remembered after its last use. What lands later goes once its step is released.
const LISTINGS_REMEMBERED: u32 = 16;
/// Steps wait for a deletion that has lasted this long, and for so many snapshots. Otherwise the store would grow without bound.
const FAR_BEHIND: (Duration, u32) = (ms(10_000), 3);

#[derive(Clone, Debug)]
pub struct Deleter {
    fallback: Fallback,
    records: OldRecords,
    reserve: Reserve,
    drafts: Drafts,
    /// The sequence number of the newest record when the listing of records in progress began.
    listing_records: Option<u64>,
    next_record_listing: Time,
    fence_witnesses: Witnesses,
    /// The last listing had objects that only the absence of one of those keeps.
    keeps_unknown: bool,
    /// The segments in the record that is on its way.
    proposed: Vec<u64>,
    /// The last new snapshot that was put in a record or named as the reserve, which the ledger may not have yet.
    proposed_snapshot: Option<u64>,
    /// The ids that this leader has had objects written under, each with the number of listings since it was last in use.
    issued: BTreeMap<u64, u32>,
    /// Objects that an export may just have begun to read. They go after a listing of the holds that begins later.
    unchecked: BTreeSet<ObjectName>,
    /// Those for which that listing is in progress.
    checking: Option<BTreeSet<ObjectName>>,
    /// Objects that go once the deletion in progress has ended.
    queued: BTreeSet<ObjectName>,
    /// When the deletion of objects in progress began, and how many snapshots have been committed since.
    deleting: Option<(Time, u32)>,
    next_hold_listing: Time,
    /// `None` while a measurement is in progress.
    next_measurement: Option<Time>,
    has_snapshot: bool,
    /// A snapshot has been committed since the listing of objects in progress began, so that listing may lack it.
    is_listing_outdated: bool,
    was_short_of_room: bool,
    /// A failed deletion has been reported.
    has_warned: bool,
}

impl Deleter {
    /// `adopted` is the sequence number of the record that this term's fence was made from.
    pub fn new(cx: &Context, adopted: u64) -> Self {
        let fence = &cx.job.commit;
        let last_fence = fence.lineage.fences().nth_back(1).map_or(adopted, |fence| fence.sequence);
        Self {
            fallback: Fallback::Unknown,
            records: OldRecords::new(fence.id.sequence, last_fence.saturating_add(1)..=adopted),
            reserve: Reserve::default(),
            drafts: Drafts::default(),
            deleting: None,
            keeps_unknown: false,
            listing_records: None,
            next_record_listing: cx.now,
            fence_witnesses: fence.quorums.all().flatten().copied().collect(),
            proposed: Vec::new(),
            proposed_snapshot: None,
            issued: BTreeMap::new(),
            unchecked: BTreeSet::new(),
            checking: None,
            queued: BTreeSet::new(),
            next_hold_listing: cx.now,
            next_measurement: Some(cx.now),
            has_snapshot: false,
            is_listing_outdated: false,
            was_short_of_room: false,
            has_warned: false,
        }
    }

    /// A record with this update is on its way.
    pub fn handle_proposed(&mut self, update: &CommitUpdate) {
        self.proposed.extend(update.segments.iter().map(|segment| segment.id));
        if let Some(new) = &update.snapshot {
            self.handle_proposed_snapshot(new.manifest.id);
        }
    }

    pub fn handle_proposed_snapshot(&mut self, id: u64) {
        self.proposed_snapshot = Some(id);
    }

    /// The committed record has taken the place of `before`.
    pub fn handle_committed(&mut self, cx: &mut Context, before: &CommitRecord) {
        self.proposed.clear();
        let committed = cx.committed.clone();
        // The record before a term's fence is blank.
        if before.id.term != committed.id.term {
            return cx.holds.handle_takeover(&committed);
        }
        let added = committed.log.iter().rev().take_while(|segment| segment.last > before.step);
        cx.room.handle_committed(added.map(|segment| segment.bytes()).fold(0, u64::saturating_add));
        let is_new = before.snapshot_id() != committed.snapshot_id();
        let Some(snapshot) = committed.snapshot.as_ref().filter(|_| is_new) else { return };
        self.has_snapshot = true;
        self.is_listing_outdated = cx.store_calls.is_pending(|request| *request == StoreRequest::ListObjects);
        self.deleting.iter_mut().for_each(|(_, snapshots)| *snapshots += 1);
        cx.room.handle_committed(snapshot.bytes);
        let read = Holds::being_read(cx);
        let unheld = Holds::follow_log(cx, before);
        let mut snapshots = cx.holds.handle_replaced(before.snapshot.clone(), &committed, &read);
        snapshots.extend_from_slice(cx.holds.replaced());
        snapshots.extend(before.kept.iter().filter(|kept| committed.kept.with_id(kept.id).is_none()).cloned());
        // Disks are trimmed by step, which would keep these for as long as the hold lasts.
        let skipped =
            Vec::from_iter(cx.holds.skipped().into_iter().filter(|id| !self.wanted(cx, &[]).is_on_disks(*id)));
        if !skipped.is_empty() {
            cx.send_to_all(ToHost::DiscardSnapshots(skipped));
        }
        self.set_fallback(cx, Fallback::Previous { record: Box::new(before.clone()), snapshots });
        self.delete(cx, unheld.iter().flat_map(parts), &[]);
        cx.room.handle_snapshot();
    }

    /// Whether the kept steps that a lower `--keep-last` has dropped are being deleted.
    pub fn is_deleting_dropped_steps(&self, cx: &Context) -> bool {
        let is_dropped = |object: &ObjectName| is_dropped(&cx.committed, object);
        let is_of_those =
            |it: &StoreRequest| matches!(it, StoreRequest::Delete { objects, .. } if objects.iter().any(is_dropped));
        let mut waiting = self.unchecked.iter().chain(self.checking.iter().flatten()).chain(&self.queued);
        waiting.any(is_dropped) || cx.store_calls.is_pending(is_of_those)
    }

    /// Deletes what only the last fallback has kept.
    fn set_fallback(&mut self, cx: &mut Context, fallback: Fallback) {
        if let Fallback::Previous { record, snapshots } = std::mem::replace(&mut self.fallback, fallback) {
            self.let_go(cx, &record, &snapshots);
        }
    }

    /// What else would end a shortage of room, as the end of a message.
    pub fn explain_shortage(&self, cx: &Context) -> &'static str {
        match self.fallback {
            _ if cx.store_health.has_faults() && last_state::stay_in_store(cx) => {
                ". The store lacks the newest snapshot, so older ones are kept. `instep recover` says what is left"
            }
            // No loss is advised while bytes move, since they may end the wait.
            _ if self.keeps_unknown && is_any_transfer_moving(cx) => {
                ". What earlier leaders left unfinished is kept until all of their last hosts are back. \
                 `instep recover` says how to go on without those"
            }
            _ if self.keeps_unknown => {
                ". What earlier leaders left unfinished is kept until all of their last hosts are back, since one may \
                 know it to be committed. If those are gone for good, run `instep recover --accept-data-loss`"
            }
            Fallback::None => "",
            _ => ". What the newest snapshot has replaced is kept until a host's disk has synced its commit record",
        }
    }

    /// Deletes whatever is not kept of these snapshots, and of the log of this record. What has once been committed is
    /// never being saved.
    fn let_go(&mut self, cx: &mut Context, record: &CommitRecord, snapshots: &[Arc<Manifest>]) {
        if cx.config.store.is_some() {
            self.delete(cx, record.log.iter().flat_map(parts), &[]);
            let slices = snapshots.iter().flat_map(|snapshot| snapshot.locations()).map(|location| location.object);
            self.delete_unless_exported(cx, slices, &[]);
        }
    }

    /// `saving` has the ids of the segments and the snapshot that are being saved.
    pub fn handle_tick(&mut self, cx: &mut Context, saving: &[u64]) {
        let Some(url) = cx.config.store.clone() else { return };
        self.issued.extend(saving.iter().copied().chain(probes(cx)).map(|id| (id, 0)));
        self.reserve.handle_tick(cx, &url);
        let is_short = shortage(cx).is_some();
        let is_released = self.fallback.is_ended_by_hosts(cx);
        if is_released {
            self.set_fallback(cx, Fallback::None);
        }
        if is_short && (is_released || !self.was_short_of_room) {
            let (committed, replaced) = (cx.committed.clone(), cx.holds.replaced().to_vec());
            self.let_go(cx, &committed, &replaced);
        }
        self.was_short_of_room = is_short;
        self.drafts.handle_tick(cx, &url, is_short);
        if self.listing_records.is_none() && self.records.reading().is_empty() && cx.now >= self.next_record_listing {
            self.listing_records = Some(cx.job.commit.id.sequence);
            cx.call_store(&url, StoreRequest::ListRecords);
        }
        let follows_exports = cx.now >= self.next_hold_listing && cx.holds.live_exports(cx.now).next().is_some();
        if self.checking.is_none() && (follows_exports || !self.unchecked.is_empty()) {
            self.checking = Some(std::mem::take(&mut self.unchecked));
            cx.call_store_once(&url, StoreRequest::ListHolds);
        }
        if self.next_measurement.take_if(|at| cx.now >= *at).is_some() {
            cx.room.handle_measuring();
            cx.call_store_once(&url, StoreRequest::FreeBytes);
        }
    }

    /// Sees every other answer from the job's store, whoever asked.
    pub fn handle_store(&mut self, cx: &mut Context, Answered { url, request, answer, .. }: &Answered, saving: &[u64]) {
        match (request, answer) {
            (StoreRequest::ListObjects, StoreAnswer::Objects(objects)) => {
                self.issued.values_mut().for_each(|listings| *listings += 1);
                self.issued.retain(|_, listings| *listings < LISTINGS_REMEMBERED);
                let retained = self.retained(cx, saving);
                self.keeps_unknown = objects.keys().any(|object| retained.awaits_witnesses(object));
                if std::mem::take(&mut self.is_listing_outdated) || !last_state::stay_after_listing(cx, objects) {
                    self.delete_unless_exported(cx, objects.keys().copied(), saving);
                }
            }
            (StoreRequest::FillReserve(bytes), answer) => self.reserve.handle_filled(*bytes, answer),
            (StoreRequest::ListRecords, StoreAnswer::Records(numbers)) => self.handle_records(cx, url, numbers),
            (StoreRequest::ListRecords, _) => self.handle_records(cx, url, &[]),
            (StoreRequest::GetRecord(number), answer) if self.records.reading().contains(number) => {
                self.handle_old_record(cx, url, *number, answer);
            }
            (StoreRequest::ListHolds, StoreAnswer::Holds(holds)) => self.handle_holds(cx, url, holds, saving),
            // The job must not grow for an export's sake. One that loses its snapshot starts again.
            (StoreRequest::ListHolds, _) => self.handle_holds(cx, url, &[], saving),
            (StoreRequest::Delete { records, .. }, StoreAnswer::Failed(error)) => {
                if !records.is_empty() {
                    self.records.handle_undeleted(records);
                }
                if !std::mem::replace(&mut self.has_warned, true) {
                    cx.note(format!(
                        "warning: the store grows, since what is no longer needed can't be deleted: {error}"
                    ));
                }
            }
            _ => {}
        }
        if matches!(request, StoreRequest::Delete { .. }) {
            self.delete_queued(cx);
        }
    }

    fn handle_records(&mut self, cx: &mut Context, url: &str, listed: &[u64]) {
        let newest = cx.job.commit.id.sequence;
        if listed.last().is_some_and(|highest| *highest > newest.saturating_add(1)) {
            cx.restart = Some(Restart { why: "another leader has written to the store".into(), is_trusted: false });
            return;
        }
        let Some(newest_then) = self.listing_records.take() else { return };
        self.next_record_listing = cx.now + LIST_EVERY;
        if cx.store_calls.is_pending(|it| matches!(it, StoreRequest::Delete { records, .. } if !records.is_empty())) {
            return;
        }
        let records = self.records.choose(listed, newest_then, newest);
        self.records.begin_reading(records);
        self.read_or_delete(cx, url);
    }

    /// Reads the next old records to see whose they are, or deletes those that are known to be ours.
    fn read_or_delete(&mut self, cx: &mut Context, url: &str) {
        while let Some(number) = self.records.next_to_read() {
            cx.call_store_once(url, StoreRequest::GetRecord(number));
        }
        if !self.records.reading().is_empty() {
            return;
        }
        let records = self.records.take_ours();
        if !records.is_empty() {
            cx.call_store(url, StoreRequest::Delete { records, objects: Vec::new() });
        }
    }

    fn handle_old_record(&mut self, cx: &mut Context, url: &str, number: u64, answer: &StoreAnswer) {
        match answer {
            // It may be the last to name a state that is left.
            StoreAnswer::Record(record)
                if record.snapshot_id() != cx.committed.snapshot_id() && last_state::stay_in_store(cx) =>
            {
                self.records.put_off(number)
            }
            StoreAnswer::Record(record) => self.records.handle_read(number, record.job == cx.job.commit.job),
            StoreAnswer::Failed(_) => self.records.put_off(number),
            _ => self.records.handle_read(number, false),
        }
        self.read_or_delete(cx, url);
    }

    fn handle_holds(&mut self, cx: &mut Context, url: &str, listed: &[ExportHold], saving: &[u64]) {
        let mut ours: Vec<ExportHold> = listed.iter().copied().filter(|hold| hold.job == cx.committed.job).collect();
        for hold in &ours {
            cx.holds.handle_export(cx.now, *hold);
        }
        ours.retain(|hold| cx.holds.live_exports(cx.now).all(|live| live.export != hold.export));
        if !ours.is_empty() {
            cx.call_store_once(url, StoreRequest::DeleteHolds(ours));
        }
        self.next_hold_listing = cx.now + LIST_EVERY;
        let checked = self.checking.take().unwrap_or_default();
        self.delete(cx, checked.into_iter(), saving);
    }

    /// The store has answered how much room it has.
    pub fn handle_free_bytes(&mut self, cx: &mut Context, answer: &StoreAnswer, is_taking_snapshot: bool) {
        let free = if let StoreAnswer::FreeBytes(free) = answer { *free } else { None };
        if is_taking_snapshot {
            cx.room.handle_measured_during_snapshot(free, Demand::of(cx).snapshot);
        } else {
            cx.room.handle_measured(free);
        }
        let pause = match answer {
            StoreAnswer::FreeBytes(None) => MEASURE_IN_VAIN,
            StoreAnswer::FreeBytes(_) if shortage(cx).is_some() => MEASURE_WHILE_SHORT,
            _ => MEASURE_EVERY,
        };
        self.next_measurement = Some(cx.now + pause);
    }

    fn delete_unless_exported(&mut self, cx: &mut Context, objects: impl Iterator<Item = ObjectName>, saving: &[u64]) {
        if shortage(cx).is_some() {
            return self.delete(cx, objects, saving);
        }
        let retained = self.retained(cx, saving);
        self.unchecked.extend(objects.filter(|object| retained.lets_go(object)));
    }

    fn delete(&mut self, cx: &mut Context, objects: impl Iterator<Item = ObjectName>, saving: &[u64]) {
        let retained = self.retained(cx, saving);
        self.queued.extend(objects.filter(|object| retained.lets_go(object)));
        self.delete_queued(cx);
    }

    /// Whether the store deletes so much more slowly than the job writes that steps must wait.
    pub fn is_far_behind(&self, cx: &Context) -> bool {
        let is_long = |(began, snapshots)| cx.since(began) >= FAR_BEHIND.0 && snapshots >= FAR_BEHIND.1;
        self.deleting.is_some_and(is_long) && is_deleting_objects(cx)
    }

    fn delete_queued(&mut self, cx: &mut Context) {
        if !self.queued.is_empty()
            && !is_deleting_objects(cx)
            && let Some(url) = cx.config.store.clone()
        {
            self.deleting = Some((cx.now, 0));
            let objects = std::mem::take(&mut self.queued).into_iter().collect();
            cx.call_store(&url, StoreRequest::Delete { records: Vec::new(), objects });
        }
    }

    fn wanted<'a>(&'a self, cx: &'a Context, saving: &'a [u64]) -> Wanted<'a> {
        Wanted {
            saving,
            proposed: &self.proposed,
            proposed_snapshot: self.proposed_snapshot,
            fallback: self.fallback.record(),
            ..Wanted::by_record(cx, &cx.committed)
        }
    }

    /// Has the host delete the snapshots in its last heartbeat that were given up, and a state that it no longer has to keep.
    pub fn discard_abandoned(&self, cx: &mut Context, host: HostId, saving: &[u64]) {
        if last_state::may_leave_disk(cx, host, saving) {
            cx.send(host, ToHost::ReleaseOlderState);
        }
        let abandoned = abandoned_snapshots(cx, host, self.wanted(cx, saving));
        if !abandoned.is_empty() {
            cx.send(host, ToHost::DiscardSnapshots(abandoned));
        }
    }

    fn retained<'a>(&self, cx: &'a Context, saving: &[u64]) -> Retained<'a> {
        let following: Witnesses = cx.fleet.awake(cx.now).map(|(peer, _)| peer.info().id.disk).collect();
        Retained {
            committed: &cx.committed,
            wanted: self.wanted(cx, saving).in_store(),
            issued: self.issued.keys().copied().collect(),
            skipped: cx.holds.skipped(),
            inherited_lease: Holds::inherited_lease(cx),
            is_short_of_room: shortage(cx).is_some() && !matches!(self.fallback, Fallback::Unknown),
            has_snapshot: self.has_snapshot,
            keeps_older_states: last_state::stay_in_store(cx),
            has_all_witnesses: cx.room.are_witnesses_given_up() || self.fence_witnesses.is_subset(&following),
        }
    }
}

/// The store has no room for the coordinator's own request. If that is a starting leader's fence, there is no [`Deleter`]
/// yet. So a filler is deleted here, and so are the segments that the fence only holds, as the last leader would have done.
pub fn handle_refused(cx: &mut Context, call: u64) {
    let Some((url, request)) = cx.store_calls.get(call) else { return };
    let (url, request) = (&url.to_owned(), request.clone());
    match &request {
        // The job itself may have all the room that it needs.
        StoreRequest::FillReserve(_) => return,
        StoreRequest::Prepare => reserve::draw(cx, url),
        StoreRequest::CreateRecord { record, sequence } if record.lineage.current().sequence == *sequence => {
            reserve::draw(cx, url);
        }
        _ => {}
    }
    cx.room.handle_refused(cx.now);
    let StoreRequest::CreateRecord { record: fence, sequence } = &request else { return };
    // A coordinator whose ledger has no job has yet to show that this one is its own.
    if fence.lineage.current().sequence != *sequence || cx.job.job != Some(fence.job) {
        return;
    }
    if !is_snapshot_synced(cx, fence) {
        return;
    }
    let wanted = Wanted::by_record(cx, fence).in_store();
    let held = fence.log.iter().filter(|segment| wanted.get(&segment.id) != Some(&InStore::Always));
    let objects: Vec<_> = held.flat_map(parts).collect();
    if !objects.is_empty() && !cx.store_calls.is_pending(|request| matches!(request, StoreRequest::Delete { .. })) {
        cx.call_store(url, StoreRequest::Delete { records: Vec::new(), objects });
    }
}

fn is_deleting_objects(cx: &Context) -> bool {
    cx.store_calls.is_pending(|it| matches!(it, StoreRequest::Delete { objects, .. } if !objects.is_empty()))
}

fn parts(segment: &Arc<Segment>) -> impl Iterator<Item = ObjectName> {
    (0..segment.part_count()).map(|part| segment.object(part))
}

//! Checking the kept steps in the store, and putting their slices back from the hosts' disks.
//!
//! | a slice | is found by | is sound again after |
//! | --- | --- | --- |
//! | is lost or cut short | every listing | a listing shows it |
//! | is damaged, or gives errors while the store answers | slow reading | a host has put it back and a later listing shows it, or a read passes |
//!
//! A fault deletes nothing and holds up no step. `instep status` leaves that step out, with a warning.
//! The ledger remembers the faults that a listing would not show.
//! A job that had no store fills its new one in this way too, and `instep store` waits for that.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use super::older;
use super::orders::{Orders, Portion};
use crate::clock::ms;
use crate::commit::CommitRecord;
use crate::coordinator::durability::piece_map::Counting;
use crate::coordinator::durability::store::scrub_reads::PAUSE;
use crate::coordinator::{Context, StoreAnswer, StoreRequest};
use crate::message::{CopyError, CopyId, Sink};
use crate::piece::{Location, ObjectName, PieceKey};
use crate::saved::Manifest;
use crate::{DiskId, HostId, Step, Time};

/// The pause before a slice that could not be put back is tried again.
const RETRY_AFTER: Duration = ms(5_000);
/// A slice counts as damaged once its reads have failed for this long, and the store has been listed since.
const UNREADABLE: Duration = ms(8_000);
/// A slice that no host could supply for this long holds up no `instep store`.
const UNOBTAINABLE: Duration = ms(10_000);
/// Nor does one of which the store has confirmed so many puts, and kept none whole.
const MOST_VAIN_PUTS: u32 = 3;
/// So many damaged slices of one step are remembered, which bounds the ledger's entry.
const MOST_REMEMBERED: usize = 8;

#[derive(Clone, Copy, Debug, Default)]
struct Fault {
    /// A listing has shown it, and not a read.
    is_lost: bool,
    next_try: Time,
    /// Since when none of its holders is heard, or none has it.
    unobtainable_since: Option<Time>,
    /// None of its holders was heard at the last try.
    had_no_holder: bool,
    /// The last host that was asked for it could not get it from any holder.
    has_failed_fetch: bool,
    /// When a host said that it had put the slice back, until a listing has shown whether the store kept all of it.
    put_at: Option<Time>,
    /// How many listings have shown that it did not.
    vain_puts: u32,
}

impl Fault {
    fn is_dropped_by_store(&self) -> bool {
        self.vain_puts >= MOST_VAIN_PUTS
    }
}

#[derive(Clone, Debug, Default)]
pub struct KeptScrub {
    /// The operator's command since which vain puts are counted.
    last_decision: Option<u64>,
    faults: BTreeMap<Portion, Fault>,
    /// The snapshots that the last listing was compared with.
    compared: BTreeSet<u64>,
    /// The steps whose present damage is in the log.
    logged: BTreeSet<Step>,
    /// The slices that are read ahead of their turn.
    suspects: BTreeSet<Portion>,
    /// The slice whose turn it is. Each term begins with a random one, or a job that often changes its leader would never
    /// read the later ones.
    turn: Option<Portion>,
    /// The step that was the newest when this round of turns began. It ends there, since steps may be kept faster than they are read.
    last_of_round: Step,
    /// The read that is under way, with its call.
    reading: Option<(u64, Portion)>,
    failing_since: Option<Time>,
    next_read: Time,
    orders: Orders,
}

fn location(record: &CommitRecord, slice: Portion) -> Option<Location> {
    record.kept.with_id(slice.snapshot)?.location(slice.index)
}

/// The slices of a snapshot that the ledger or the commit record remembers as damaged in the store.
pub fn remembered_faults(cx: &Context, snapshot: &Manifest) -> Vec<Portion> {
    let damaged = cx.job.damaged.union(&cx.job.commit.damaged).filter(|_| cx.job.commit.store.is_some());
    slices_in(snapshot, damaged)
}

/// The slices of a snapshot that are among these objects.
pub fn slices_in<'a>(snapshot: &Manifest, objects: impl IntoIterator<Item = &'a ObjectName>) -> Vec<Portion> {
    let objects = Vec::from_iter(objects.into_iter().filter(|it| it.id == snapshot.id));
    if objects.is_empty() {
        return Vec::new();
    }
    let slices = snapshot.locations().filter(|slice| objects.contains(&&slice.object));
    slices.map(|slice| Portion { snapshot: snapshot.id, index: slice.key.index }).collect()
}

/// Whether a snapshot was saved before the job moved to its store.
fn is_from_before_move(record: &CommitRecord, snapshot: &Manifest) -> bool {
    record.store.is_some() && (record.last_loss..record.id.generation).contains(&snapshot.owner.generation)
}

/// Whether it was, and the hosts that are here have written all of it to their disks.
fn is_carried_by_disks(cx: &Context, snapshot: &Manifest) -> bool {
    is_from_before_move(&cx.committed, snapshot) && Counting::Heard.has_snapshot(cx, snapshot)
}

/// Whether it was, and only hosts that are away have some part of it.
pub fn awaits_absent_disks(cx: &Context, snapshot: &Manifest) -> bool {
    is_from_before_move(&cx.committed, snapshot) && !Counting::Heard.has_snapshot(cx, snapshot)
}

impl KeptScrub {
    pub fn new(cx: &Context) -> Self {
        let mut scrub = Self::default();
        older(&cx.job.commit).for_each(|kept| scrub.inherit(cx, kept));
        scrub
    }

    /// Takes over the damage that an earlier leader found, or this one while the snapshot was the newest. It is read again.
    pub fn inherit(&mut self, cx: &Context, kept: &Manifest) {
        self.doubt(remembered_faults(cx, kept));
    }

    /// These slices count as damaged until they have been read again.
    pub fn doubt(&mut self, slices: Vec<Portion>) {
        for slice in slices {
            self.faults.insert(slice, Fault::default());
            self.suspects.insert(slice);
        }
    }

    /// The objects with faults that a listing would not show.
    pub fn to_remember(&self, cx: &Context) -> Vec<ObjectName> {
        let hidden = Vec::from_iter(self.faults.iter().filter(|(_, fault)| !fault.is_lost).map(|(slice, _)| *slice));
        let steps = hidden.chunk_by(|one, next| one.snapshot == next.snapshot);
        let slices = steps.flat_map(|slices| slices.iter().take(MOST_REMEMBERED));
        slices.filter_map(|slice| Some(location(&cx.job.commit, *slice)?.object)).collect()
    }

    /// The disks with a slice that the store may yet get from them. A step from before a move counts until it is listed.
    pub fn needed_disks(&self, cx: &Context) -> BTreeSet<DiskId> {
        let (commit, may_come) = (&cx.job.commit, self.may_any_come(cx));
        let is_unseen =
            |kept: &Manifest| kept.owner.generation != commit.id.generation && !self.compared.contains(&kept.id);
        let awaited = older(commit).filter(|kept| is_unseen(kept) || (may_come && self.is_damaged(kept.id)));
        awaited.flat_map(|kept| kept.replicas.iter().flatten()).map(|host| host.disk).collect()
    }

    /// Whether the store is known to lack part of this snapshot.
    pub fn is_damaged(&self, snapshot: u64) -> bool {
        self.faults_of(snapshot).next().is_some()
    }

    fn faults_of(&self, snapshot: u64) -> impl Iterator<Item = &Fault> {
        let slices = Portion { snapshot, index: 0 }..=Portion { snapshot, index: u32::MAX };
        self.faults.range(slices).map(|(_, fault)| fault)
    }

    pub fn has_fault(&self, slice: Portion) -> bool {
        self.faults.contains_key(&slice)
    }

    pub fn damaged_steps(&self, cx: &Context) -> Vec<Step> {
        older(&cx.committed).filter(|kept| self.is_damaged(kept.id)).map(|kept| kept.step).collect()
    }

    /// Whether the store lacks this snapshot only because the job has moved, and the hosts are bringing it from their disks.
    pub fn is_on_its_way(&self, cx: &Context, kept: &Manifest) -> bool {
        let is_coming = |fault: &Fault| !fault.has_failed_fetch && fault.vain_puts == 0;
        is_carried_by_disks(cx, kept) && self.faults_of(kept.id).all(is_coming)
    }

    /// Whether the store may yet get part of a step that this term has inherited.
    pub fn is_filling_store(&self, cx: &Context, fence: &CommitRecord) -> bool {
        let mut inherited = older(&cx.committed).filter(|kept| fence.kept.with_id(kept.id).is_some());
        cx.committed.store.is_some()
            && (inherited.any(|kept| !self.compared.contains(&kept.id)) || self.may_any_come(cx))
    }

    fn may_any_come(&self, cx: &Context) -> bool {
        self.faults.iter().filter(|(_, fault)| !fault.is_dropped_by_store()).any(|(slice, fault)| {
            let may_be_had = fault.unobtainable_since.is_none_or(|since| cx.since(since) < UNOBTAINABLE);
            let has_holder = |it: Location| Counting::Heard.hosts_with(cx, &it.replicas).next().is_some();
            may_be_had
                || self.orders.is_open(*slice)
                || (fault.had_no_holder && location(&cx.committed, *slice).is_some_and(has_holder))
        })
    }

    /// Whether the store confirms every put of some slice, and keeps none whole.
    pub fn does_store_drop_puts(&self) -> bool {
        self.faults.values().any(Fault::is_dropped_by_store)
    }

    /// Whether every order is answered, and only a listing is missing.
    pub fn awaits_listing(&self) -> bool {
        self.awaited().next().is_none() && self.faults.values().any(|fault| fault.put_at.is_some())
    }

    /// The hosts that are putting slices back.
    pub fn awaited(&self) -> impl Iterator<Item = HostId> {
        self.orders.hosts()
    }

    /// Somebody could not read this slice.
    pub fn suspect(&mut self, slice: Portion) {
        self.suspects.insert(slice);
    }

    /// A move has tried to copy this object, and `found` these pieces in it. The new store may have a damaged object of the same
    /// name, which no listing would show, so the ledger remembers the fault.
    pub fn handle_moved(&mut self, cx: &Context, object: ObjectName, found: &[PieceKey]) {
        let mut slices = older(&cx.committed).filter(|kept| kept.id == object.id).flat_map(|kept| kept.locations());
        if let Some(slice) = slices.find(|slice| slice.object == object && !found.contains(&slice.key)) {
            self.faults.entry(Portion { snapshot: object.id, index: slice.key.index }).or_default().is_lost = false;
        }
    }

    /// `before` was the committed record when the listing `began`.
    pub fn handle_listed(
        &mut self,
        cx: &mut Context,
        began: Time,
        before: &CommitRecord,
        sizes: &BTreeMap<ObjectName, u64>,
    ) {
        let committed = cx.committed.clone();
        self.compared.clear();
        for kept in older(&committed).filter(|kept| before.kept.with_id(kept.id).is_some()) {
            self.compared.insert(kept.id);
            for location in kept.locations() {
                let slice = Portion { snapshot: kept.id, index: location.key.index };
                let was_put = self.faults.get(&slice).and_then(|it| it.put_at).is_some_and(|at| at < began);
                if !location.is_listed(sizes) {
                    if was_put && let Some(fault) = self.faults.get_mut(&slice) {
                        (fault.put_at, fault.vain_puts) = (None, fault.vain_puts.saturating_add(1));
                    }
                    self.report(slice, true);
                } else if was_put || self.faults.get(&slice).is_some_and(|it| it.is_lost && it.put_at.is_none()) {
                    self.clear(cx, slice);
                }
            }
        }
    }

    /// A listing or a read has found this slice sound.
    fn clear(&mut self, cx: &mut Context, slice: Portion) {
        let was_put = self.faults.remove(&slice).is_some_and(|it| it.put_at.is_some() || self.orders.is_open(slice));
        if let Some(kept) = cx.committed.kept.with_id(slice.snapshot).filter(|it| was_put && !self.is_damaged(it.id)) {
            cx.note(format!("the hosts have put the kept step {} back in the store", kept.step));
        }
    }

    fn report(&mut self, slice: Portion, is_lost: bool) {
        self.faults.entry(slice).or_insert(Fault { is_lost, ..Fault::default() });
    }

    fn log_new_damage(&mut self, cx: &mut Context) {
        let committed = cx.committed.clone();
        let is_missed = |kept: &&Arc<Manifest>| self.is_damaged(kept.id) && !self.is_on_its_way(cx, kept);
        let missed = BTreeSet::from_iter(older(&committed).filter(is_missed).map(|kept| kept.step));
        if !cx.decisions.is_about_store() {
            for step in missed.difference(&self.logged) {
                cx.note(format!("warning: the store lacks part of the kept step {step}; asking the hosts for it"));
            }
        }
        self.logged = missed;
    }

    pub fn handle_tick(&mut self, cx: &mut Context, url: &str) {
        let ids = BTreeSet::from_iter(cx.committed.kept.ids());
        self.faults.retain(|slice, _| ids.contains(&slice.snapshot));
        self.suspects.retain(|slice| ids.contains(&slice.snapshot));
        // The operator may have mended the store before repeating the command.
        let decision = cx.decisions.current().map(|it| it.id);
        if decision.is_some() && std::mem::replace(&mut self.last_decision, decision) != decision {
            self.faults.values_mut().for_each(|fault| fault.vain_puts = 0);
        }
        self.put_back(cx);
        self.log_new_damage(cx);
        if self.reading.is_some() || cx.now < self.next_read {
            return;
        }
        let is_quiet = cx.job.membership.is_empty();
        let slice = self.suspects.first().copied().or_else(|| self.next_in_turn(cx).filter(|_| !is_quiet));
        if let Some((slice, location)) = slice.and_then(|slice| Some((slice, location(&cx.committed, slice)?))) {
            cx.call_store_once(url, StoreRequest::ReadObject(location.object));
            self.reading = Some((cx.store_calls.last_id(), slice));
        }
    }

    fn next_in_turn(&mut self, cx: &mut Context) -> Option<Portion> {
        let committed = cx.committed.clone();
        let snapshots = Vec::from_iter(older(&committed));
        let (first, newest) = (snapshots.first()?, snapshots.last()?.step);
        let turn = *self.turn.get_or_insert_with(|| {
            self.last_of_round = newest;
            let kept = snapshots[cx.random() as usize % snapshots.len()];
            Portion { snapshot: kept.id, index: cx.random() as u32 % (kept.hashes.len() as u32).max(1) }
        });
        if location(&committed, turn).is_none() {
            let next = snapshots.iter().skip_while(|kept| kept.id != turn.snapshot).nth(1);
            let next = next.filter(|kept| kept.step <= self.last_of_round);
            if next.is_none() {
                self.last_of_round = newest;
            }
            self.turn = Some(Portion { snapshot: next.unwrap_or(first).id, index: 0 });
        }
        self.turn
    }

    pub fn has_asked(&self, call: u64) -> bool {
        self.reading.is_some_and(|(asked, _)| asked == call)
    }

    pub fn handle_read(&mut self, cx: &mut Context, answer: &StoreAnswer) {
        let Some((_, slice)) = self.reading.take() else { return };
        let Some(location) = location(&cx.committed, slice) else { return };
        self.next_read = cx.now + PAUSE.0;
        if let StoreAnswer::Pieces(found) = answer
            && found.contains(&location.key)
        {
            self.clear(cx, slice);
            self.next_read += ms(location.len / PAUSE.1);
        } else {
            if !matches!(answer, StoreAnswer::Pieces(_)) {
                let since = *self.failing_since.get_or_insert(cx.now);
                if cx.store_health.last_listing().is_none_or(|listing| listing.at < since + UNREADABLE) {
                    return;
                }
            }
            self.report(slice, false);
        }
        self.failing_since = None;
        self.suspects.remove(&slice);
        if let Some(turn) = self.turn.as_mut().filter(|turn| **turn == slice) {
            turn.index += 1;
        }
    }

    fn put_back(&mut self, cx: &mut Context) {
        self.orders.forget_silent(cx);
        for (&slice, fault) in &mut self.faults {
            if !self.orders.has_room() {
                break;
            }
            if cx.now < fault.next_try || fault.put_at.is_some() || self.orders.is_open(slice) {
                continue;
            }
            let Some(location) = location(&cx.committed, slice) else { continue };
            let sources = Vec::from_iter(Counting::Heard.hosts_with(cx, &location.replicas).map(|peer| peer.info().id));
            let able = cx.fleet.heard(cx.now).filter(|peer| peer.can_write(Sink::Store));
            let mut writers = Vec::from_iter(able.map(|peer| peer.info().id));
            fault.had_no_holder = sources.is_empty();
            if sources.is_empty() {
                fault.unobtainable_since.get_or_insert(cx.now);
            }
            if sources.is_empty() || writers.is_empty() {
                fault.next_try = cx.now + RETRY_AFTER / 5;
                continue;
            }
            if writers.iter().any(|host| sources.contains(host)) {
                writers.retain(|host| sources.contains(host));
            }
            let (writer, object) = (writers[cx.random() as usize % writers.len()], location.object);
            self.orders.send(cx, writer, slice, &[location], Some(object));
        }
    }

    pub fn handle_copied(&mut self, cx: &mut Context, id: CopyId, error: Option<&CopyError>) {
        let Some(slice) = self.orders.close(id) else { return };
        if let Some((error, fault)) = error.zip(self.faults.get_mut(&slice)) {
            fault.next_try = cx.now + RETRY_AFTER;
            let since = fault.unobtainable_since.unwrap_or(cx.now);
            fault.has_failed_fetch = matches!(error, CopyError::Fetch(_));
            fault.unobtainable_since = fault.has_failed_fetch.then_some(since);
        } else if let Some(fault) = self.faults.get_mut(&slice) {
            (fault.put_at, fault.unobtainable_since, fault.has_failed_fetch) = (Some(cx.now), None, false);
            fault.next_try = cx.now + RETRY_AFTER / 5;
        }
        self.put_back(cx);
    }

    pub fn handle_reconnected(&mut self, host: HostId) {
        self.orders.handle_reconnected(host);
    }
}

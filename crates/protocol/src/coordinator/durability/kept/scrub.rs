//! Checking the kept steps in the store, and putting their slices back from the hosts' disks.
//!
//! | a slice | is found by | is sound again after |
//! | --- | --- | --- |
//! | is lost or cut short | every listing | a host has put it back, or a listing shows it |
//! | is damaged, or gives errors while the store answers | slow reading | a host has put it back, or a later read passes |
//!
//! A fault deletes nothing and holds up no step. `instep status` leaves that step out, with a warning.
//! A job that had no store fills its new one in this way too, and `instep store` waits for that.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::older;
use super::orders::{Orders, Portion};
use crate::clock::ms;
use crate::commit::CommitRecord;
use crate::coordinator::durability::piece_map::Counting;
use crate::coordinator::durability::store::scrub_reads::PAUSE;
use crate::coordinator::{Context, StoreAnswer, StoreRequest};
use crate::message::{CopyError, CopyId, Sink};
use crate::piece::{Location, ObjectName};
use crate::{HostId, Step, Time};

/// The pause before a slice that could not be put back is tried again.
const RETRY_AFTER: Duration = ms(5_000);
/// A slice counts as damaged once its reads have failed for this long, and the store has been listed since.
const UNREADABLE: Duration = ms(8_000);
/// A slice that no host could supply for this long holds up no `instep store`.
const UNOBTAINABLE: Duration = ms(10_000);

#[derive(Clone, Copy, Debug)]
struct Fault {
    /// A listing has shown it, and not a read.
    is_lost: bool,
    next_try: Time,
    /// Since when none of its holders is heard, or none has it.
    unobtainable_since: Option<Time>,
}

#[derive(Clone, Debug, Default)]
pub struct KeptScrub {
    faults: BTreeMap<Portion, Fault>,
    /// The snapshots that the last listing was compared with.
    compared: BTreeSet<u64>,
    /// The slices that are read ahead of their turn.
    suspects: BTreeSet<Portion>,
    /// The slice whose turn it is. Each term begins with a random one, or a job that often changes its leader would never
    /// read the later ones.
    turn: Option<Portion>,
    /// The read that is under way, with its call.
    reading: Option<(u64, Portion)>,
    failing_since: Option<Time>,
    next_read: Time,
    orders: Orders,
}

fn location(record: &CommitRecord, slice: Portion) -> Option<Location> {
    record.kept.with_id(slice.snapshot)?.location(slice.index)
}

impl KeptScrub {
    /// Whether the store is known to lack part of this snapshot.
    pub fn is_damaged(&self, snapshot: u64) -> bool {
        self.faults.range(Portion { snapshot, index: 0 }..=Portion { snapshot, index: u32::MAX }).next().is_some()
    }

    pub fn has_fault(&self, slice: Portion) -> bool {
        self.faults.contains_key(&slice)
    }

    pub fn damaged_steps(&self, cx: &Context) -> Vec<Step> {
        older(&cx.committed).filter(|kept| self.is_damaged(kept.id)).map(|kept| kept.step).collect()
    }

    /// Whether the store may yet get part of a step that this term has inherited.
    pub fn is_filling_store(&self, cx: &Context, fence: &CommitRecord) -> bool {
        let mut inherited = older(&cx.committed).filter(|kept| fence.kept.with_id(kept.id).is_some());
        let may_come = |(slice, fault): (&Portion, &Fault)| {
            let may_be_had = fault.unobtainable_since.is_none_or(|since| cx.since(since) < UNOBTAINABLE);
            may_be_had || self.orders.is_open(*slice)
        };
        cx.committed.store.is_some()
            && (inherited.any(|kept| !self.compared.contains(&kept.id)) || self.faults.iter().any(may_come))
    }

    /// The hosts that are putting slices back.
    pub fn awaited(&self) -> impl Iterator<Item = HostId> {
        self.orders.hosts()
    }

    /// Somebody could not read this slice.
    pub fn suspect(&mut self, slice: Portion) {
        self.suspects.insert(slice);
    }

    /// `before` was the committed record when the listing began.
    pub fn handle_listed(&mut self, cx: &mut Context, before: &CommitRecord, sizes: &BTreeMap<ObjectName, u64>) {
        let committed = cx.committed.clone();
        self.compared.clear();
        for kept in older(&committed).filter(|kept| before.kept.with_id(kept.id).is_some()) {
            self.compared.insert(kept.id);
            for location in kept.locations() {
                let slice = Portion { snapshot: kept.id, index: location.key.index };
                if !location.is_listed(sizes) {
                    self.report(cx, slice, true);
                } else if self.faults.get(&slice).is_some_and(|fault| fault.is_lost) {
                    self.faults.remove(&slice);
                }
            }
        }
    }

    fn report(&mut self, cx: &mut Context, slice: Portion, is_lost: bool) {
        let Some(step) = cx.committed.kept.with_id(slice.snapshot).map(|kept| kept.step) else { return };
        if !self.is_damaged(slice.snapshot) && !cx.decisions.is_about_store() {
            cx.note(format!("warning: the store lacks part of the kept step {step}; asking the hosts for it"));
        }
        self.faults.entry(slice).or_insert(Fault { is_lost, next_try: cx.now, unobtainable_since: None });
    }

    /// `is_congested` says that the store has no bandwidth to spare.
    pub fn handle_tick(&mut self, cx: &mut Context, url: &str, is_congested: bool) {
        let ids = BTreeSet::from_iter(cx.committed.kept.ids());
        self.faults.retain(|slice, _| ids.contains(&slice.snapshot));
        self.suspects.retain(|slice| ids.contains(&slice.snapshot));
        self.put_back(cx);
        if self.reading.is_some() || cx.now < self.next_read {
            return;
        }
        let is_quiet = is_congested || cx.job.membership.is_empty();
        let slice = self.suspects.first().copied().or_else(|| self.next_in_turn(cx).filter(|_| !is_quiet));
        if let Some((slice, location)) = slice.and_then(|slice| Some((slice, location(&cx.committed, slice)?))) {
            cx.call_store_once(url, StoreRequest::ReadObject(location.object));
            self.reading = Some((cx.store_calls.last_id(), slice));
        }
    }

    fn next_in_turn(&mut self, cx: &mut Context) -> Option<Portion> {
        let committed = cx.committed.clone();
        let snapshots = Vec::from_iter(older(&committed));
        let first = snapshots.first()?;
        let turn = *self.turn.get_or_insert_with(|| {
            let kept = snapshots[cx.random() as usize % snapshots.len()];
            Portion { snapshot: kept.id, index: cx.random() as u32 % (kept.hashes.len() as u32).max(1) }
        });
        if location(&committed, turn).is_none() {
            let next = snapshots.iter().skip_while(|kept| kept.id != turn.snapshot).nth(1).unwrap_or(first);
            self.turn = Some(Portion { snapshot: next.id, index: 0 });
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
            self.faults.remove(&slice);
            self.next_read += ms(location.len / PAUSE.1);
        } else {
            if !matches!(answer, StoreAnswer::Pieces(_)) {
                let since = *self.failing_since.get_or_insert(cx.now);
                if cx.store_health.last_listing().is_none_or(|listing| listing.at < since + UNREADABLE) {
                    return;
                }
            }
            self.report(cx, slice, false);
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
            if cx.now < fault.next_try || self.orders.is_open(slice) {
                continue;
            }
            let Some(location) = location(&cx.committed, slice) else { continue };
            let sources = Vec::from_iter(Counting::Heard.hosts_with(cx, &location.replicas).map(|peer| peer.info().id));
            let able = cx.fleet.heard(cx.now).filter(|peer| peer.can_write(Sink::Store));
            let mut writers = Vec::from_iter(able.map(|peer| peer.info().id));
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
            fault.unobtainable_since = matches!(error, CopyError::Fetch(_)).then_some(since);
        } else if self.faults.remove(&slice).is_some()
            && let Some(kept) = cx.committed.kept.with_id(slice.snapshot).filter(|it| !self.is_damaged(it.id))
        {
            cx.note(format!("the hosts have put the kept step {} back in the store", kept.step));
        }
        self.put_back(cx);
    }

    pub fn handle_reconnected(&mut self, host: HostId) {
        self.orders.handle_reconnected(host);
    }
}

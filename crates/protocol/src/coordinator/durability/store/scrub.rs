//! The scrub: it compares the store with the newest commit record.
//!
//! A listing finds objects that are lost or cut short, and slow reading finds damaged ones ([`super::scrub_reads`]). The
//! repair is a new snapshot, and until that is committed no further step is. After the loops' end, see
//! [`super::restoring`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use super::recheck::Recheck;
use super::restoring::Restoring;
use super::scrub_reads::{ScrubReads, Suspect};
use crate::Time;
use crate::clock::ms;
use crate::commit::CommitRecord;
use crate::coordinator::shared::store_calls::Answered;
use crate::coordinator::{Context, Restart, StoreAnswer, StoreRequest};
use crate::piece::{Location, ObjectName, PIECE_HEADER_BYTES};

const LIST_EVERY: Duration = ms(2_000);
/// The fence is unreadable after so many errors in a row, over at least this long, each followed by a good read of another
/// record. If no record can be read, another term could not begin.
const FENCE_ERRORS: (u32, Duration) = (3, ms(8_000));

/// What is known of the objects that the committed steps need.
#[derive(Clone, Debug, Default)]
pub struct StoreHealth {
    /// The store has been listed in this term.
    pub is_listed: bool,
    /// The id of the operator's decision that was under way when the last complete listing began.
    pub listed_during: Option<u64>,
    /// Lost, damaged or unreadable.
    pub damaged: BTreeSet<ObjectName>,
    pub suspect: Option<Suspect>,
    pub recheck: Option<Recheck>,
}

impl StoreHealth {
    pub fn is_sound(&self) -> bool {
        self.is_listed && self.damaged.is_empty()
    }
}

#[derive(Clone, Debug)]
pub struct Scrub {
    /// This term's first record. Hosts read it to make sure that they share our store.
    fence: Arc<CommitRecord>,
    /// The record that was committed when the listing in progress began.
    listing: Option<Arc<CommitRecord>>,
    /// The id of the operator's decision that was under way then.
    listing_during: Option<u64>,
    next_listing: Time,
    reads: ScrubReads,
    pub restoring: Restoring,
    /// A listing has just shown that slices are back in the store.
    pub has_restored: bool,
    /// When the fence was last read, and how many of its errors have counted since.
    fence_read: Time,
    fence_errors: u32,
    /// The read of another record that follows such an error.
    other_read: Option<u64>,
}

impl Scrub {
    pub fn new(cx: &Context) -> Self {
        Self {
            fence: cx.job.commit.clone(),
            listing: None,
            listing_during: None,
            next_listing: cx.now,
            reads: ScrubReads::default(),
            restoring: Restoring::default(),
            has_restored: false,
            fence_read: cx.now,
            fence_errors: 0,
            other_read: None,
        }
    }

    pub fn fence(&self) -> &CommitRecord {
        &self.fence
    }

    /// A new snapshot is committed.
    pub fn handle_snapshot(&mut self, cx: &mut Context) {
        let needed: BTreeSet<ObjectName> = cx.committed.needed().map(|location| location.object).collect();
        cx.store_health.damaged.retain(|object| needed.contains(object));
        cx.store_health.suspect.take_if(|suspect| !needed.contains(&suspect.object));
    }

    pub fn handle_tick(&mut self, cx: &mut Context) {
        let Some(url) = cx.config.store.clone() else { return };
        // Until the fence is committed there is nothing to compare with, and an empty store would pass for sound.
        if cx.committed.id.term != cx.job.term {
            return;
        }
        let read_fence = StoreRequest::GetRecord(self.fence.id.sequence);
        let is_due = cx.now >= self.next_listing || self.restoring.awaits_listing();
        if self.listing.is_none() && is_due && !cx.store_calls.is_pending(|it| *it == read_fence) {
            self.listing = Some(cx.committed.clone());
            self.listing_during = cx.decisions.current().map(|decision| decision.id);
            self.restoring.handle_listing_begun();
            cx.call_store(&url, StoreRequest::ListObjects);
            // Only once, so that a fence that gives errors does not hold up the next listing.
            cx.call_store_once(&url, read_fence);
        }
        self.reads.handle_tick(cx, &url);
    }

    pub fn handle_store(&mut self, cx: &mut Context, Answered { id, url, request, answer }: Answered) {
        let (sequence, record) = (self.fence.id.sequence, self.fence.clone());
        match (request, answer) {
            (StoreRequest::ListObjects, StoreAnswer::Objects(sizes)) => self.compare(cx, &sizes),
            (StoreRequest::ListObjects, _) => self.compare(cx, &BTreeMap::new()),
            (StoreRequest::ReadObject(object), answer) => self.reads.handle_read(cx, object, answer),
            (_, StoreAnswer::Record(_)) if self.other_read == Some(id) => self.count_fence_error(cx),
            (StoreRequest::GetRecord(other), _) if other != sequence => {}
            (StoreRequest::GetRecord(_), StoreAnswer::Absent) => {
                cx.note("the store has lost this term's fence; putting it back".into());
                cx.call_store(&url, StoreRequest::CreateRecord { sequence, record });
            }
            (StoreRequest::GetRecord(_), StoreAnswer::Damaged) => {
                // A record is never overwritten, since its number may be another leader's by the time the put lands.
                let why = "this term's fence is damaged in the store, so it begins another term".into();
                cx.restart = Some(Restart { why, is_trusted: false });
            }
            (StoreRequest::GetRecord(_), StoreAnswer::Record(found)) if found.id != record.id => {
                let why = "the store has another record in the place of our fence".into();
                cx.restart = Some(Restart { why, is_trusted: false });
            }
            (StoreRequest::GetRecord(_), StoreAnswer::Record(_)) => {
                (self.fence_read, self.fence_errors, self.other_read) = (cx.now, 0, None);
                ScrubReads::handle_other_read(cx);
            }
            (StoreRequest::GetRecord(_), StoreAnswer::Failed(_)) if cx.committed.id.sequence != sequence => {
                cx.call_store_once(&url, StoreRequest::GetRecord(cx.committed.id.sequence));
                self.other_read = Some(cx.store_calls.last_id());
            }
            _ => {}
        }
    }

    /// A host may write to the store only once it has read the fence, so one that can't be read must be replaced.
    fn count_fence_error(&mut self, cx: &mut Context) {
        self.fence_errors += 1;
        if self.fence_errors >= FENCE_ERRORS.0 && cx.since(self.fence_read) >= FENCE_ERRORS.1 {
            let why = "this term's fence can't be read from the store, so it begins another term".into();
            cx.restart = Some(Restart { why, is_trusted: false });
        }
    }

    fn compare(&mut self, cx: &mut Context, sizes: &BTreeMap<ObjectName, u64>) {
        let Some(before) = self.listing.take() else { return };
        self.next_listing = cx.now + LIST_EVERY;
        cx.store_health.is_listed = true;
        cx.store_health.listed_during = self.listing_during;
        // The listing may lack objects that were committed, or deleted, while it ran.
        let is_listed = |piece: &Location| {
            let end = piece.offset.saturating_add(PIECE_HEADER_BYTES).saturating_add(piece.len);
            sizes.get(&piece.object).is_some_and(|size| *size >= end)
        };
        let missing: BTreeSet<_> = before.needed().filter(|it| !is_listed(it)).map(|it| it.object).collect();
        self.has_restored |= self.restoring.handle_listed(cx, |object| missing.contains(object));
        let lost = cx.committed.needed().map(|location| location.object).filter(|object| missing.contains(object));
        report_damage(cx, lost.collect(), "lost");
    }
}

/// No further step is committed until a new snapshot has replaced these objects.
pub fn report_damage(cx: &mut Context, objects: BTreeSet<ObjectName>, how: &str) {
    let new = objects.difference(&cx.store_health.damaged).count();
    if new > 0 {
        cx.note(format!("{new} object(s) of committed steps are {how} in the store; a new snapshot will replace them"));
        cx.store_health.damaged.extend(objects);
    }
}

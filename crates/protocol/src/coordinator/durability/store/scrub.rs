//! The scrub: it compares the store with the newest commit record.
//!
//! A listing finds objects that are lost or cut short, and slow reading finds damaged ones ([`super::scrub_reads`]). The
//! repair is a new snapshot, and until that is committed no further step is. After the loops' end, see
//! [`super::restoring`]. A term's first commit doesn't wait for a listing: see [`super::first_lookup`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use super::first_lookup::FirstLookup;
use super::restoring::Restoring;
use super::scrub_reads::ScrubReads;
use super::verification::{self, Verification};
use crate::Time;
use crate::clock::ms;
use crate::commit::CommitRecord;
use crate::coordinator::durability::kept;
use crate::coordinator::durability::kept::scrub::{KeptScrub, slices_in};
use crate::coordinator::durability::piece_map::is_only_on_disks;
use crate::coordinator::shared::store_calls::Answered;
use crate::coordinator::shared::store_health::{Fault, ListingStart};
use crate::coordinator::{Context, Restart, StoreAnswer, StoreRequest};
use crate::job_state::Body;
use crate::message::ToHost;
use crate::piece::ObjectName;

const LIST_EVERY: Duration = ms(2_000);
/// The fence is unreadable after so many errors in a row, over at least this long, each followed by a good read of another
/// record. If no record can be read, another term could not begin.
const FENCE_ERRORS: (u32, Duration) = (3, ms(8_000));

#[derive(Clone, Debug)]
pub struct Scrub {
    /// This term's first record. Hosts read it to make sure that they share our store.
    fence: Arc<CommitRecord>,
    /// The listing in progress, with the record that was committed when it began.
    listing: Option<(ListingStart, Arc<CommitRecord>)>,
    next_listing: Time,
    first_lookup: FirstLookup,
    reads: ScrubReads,
    pub restoring: Restoring,
    pub kept: KeptScrub,
    pub verification: Verification,
    /// The store may have lost the records that name the snapshot.
    wants_record: bool,
    /// When the fence was last read, and how many of its errors have counted since.
    fence_read: Time,
    fence_errors: u32,
    /// The read of another record that follows such an error.
    other_read: Option<u64>,
    /// The damage that the hosts were last told of.
    announced: BTreeSet<ObjectName>,
}

impl Scrub {
    pub fn new(cx: &Context) -> Self {
        Self {
            fence: cx.job.commit.clone(),
            listing: None,
            next_listing: cx.now,
            first_lookup: FirstLookup::new(&cx.job.commit),
            reads: ScrubReads::default(),
            restoring: Restoring::default(),
            kept: KeptScrub::new(cx),
            verification: Verification::default(),
            wants_record: false,
            fence_read: cx.now,
            fence_errors: 0,
            other_read: None,
            announced: BTreeSet::new(),
        }
    }

    pub fn fence(&self) -> &CommitRecord {
        &self.fence
    }

    /// Whether another commit record should be written, since the store may have lost the last ones.
    pub fn take_wish_for_record(&mut self) -> bool {
        std::mem::take(&mut self.wants_record)
    }

    /// `is_congested` says that the store has no bandwidth to spare, and that its snapshot is about to be replaced.
    pub fn handle_tick(&mut self, cx: &mut Context, is_congested: bool) {
        let Some(url) = cx.config.store.clone() else { return };
        // Until the fence is committed there is nothing to compare with, and an empty store would pass for sound.
        if cx.committed.id.term != cx.job.term {
            return;
        }
        let read_fence = StoreRequest::GetRecord(self.fence.id.sequence);
        let is_awaited =
            self.restoring.awaits_listing() || self.kept.awaits_listing() || verification::awaits_listing(cx);
        let is_due = cx.now >= self.next_listing || is_awaited;
        if self.listing.is_none() && is_due && !cx.store_calls.is_pending(|it| *it == read_fence) {
            let start = ListingStart { at: cx.now, decision: cx.decisions.current().map(|decision| decision.id) };
            self.listing = Some((start, cx.committed.clone()));
            self.restoring.handle_listing_begun();
            cx.store_health.handle_listing_begun(cx.now);
            cx.call_store(&url, StoreRequest::ListObjects);
            // Only once, so that a fence that gives errors does not hold up the next listing.
            cx.call_store_once(&url, read_fence);
        }
        self.first_lookup.advance(cx, &url);
        if !is_congested || cx.store_health.doubtful_object().is_some() {
            self.reads.handle_tick(cx, &url);
        }
        self.verification.handle_tick(cx, &url);
        self.kept.handle_tick(cx, &url);
    }

    pub fn handle_store(&mut self, cx: &mut Context, Answered { id, url, request, answer }: Answered) {
        let (sequence, record) = (self.fence.id.sequence, self.fence.clone());
        match (request, answer) {
            (_, answer) if self.verification.has_asked(id) => {
                self.wants_record |= self.verification.handle_answer(cx, &url, id, answer);
            }
            (_, answer) if self.first_lookup.has_asked(id) => self.first_lookup.handle_answer(cx, &url, &answer),
            (_, answer) if self.kept.has_asked(id) => self.kept.handle_read(cx, &answer),
            (StoreRequest::ListObjects, StoreAnswer::Objects(sizes)) => self.compare(cx, &sizes),
            (StoreRequest::ListObjects, _) => self.compare(cx, &BTreeMap::new()),
            (StoreRequest::ReadObject(_), answer) => self.reads.handle_read(cx, id, answer),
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
                cx.store_health.handle_other_read();
            }
            (StoreRequest::GetRecord(_), StoreAnswer::Failed(_)) if cx.committed.id.sequence != sequence => {
                cx.call_store_once(&url, StoreRequest::GetRecord(cx.committed.id.sequence));
                self.other_read = Some(cx.store_calls.last_id());
            }
            _ => {}
        }
        let damaged = hidden_damage(cx, &self.kept);
        if damaged != self.announced {
            cx.send_to_all(ToHost::Damaged(damaged.clone()));
            self.announced = damaged;
        }
    }

    /// These objects count as damaged until they have been read again, like those that the ledger names.
    pub fn handle_earlier_damage(&mut self, cx: &mut Context, damaged: &[ObjectName]) {
        let needed = cx.job.commit.needed().map(|piece| piece.object).filter(|object| damaged.contains(object));
        cx.store_health.report(cx.now, needed, Fault::Inherited);
        for kept in kept::older(&cx.job.commit) {
            self.kept.doubt(slices_in(kept, damaged));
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
        let Some((start, before)) = self.listing.take() else { return };
        self.next_listing = cx.now + LIST_EVERY;
        cx.store_health.handle_listed(cx.now, start);
        // The listing may lack objects that were committed, or deleted, while it ran.
        let missing: BTreeSet<_> = before.needed().filter(|it| !it.is_listed(sizes)).map(|it| it.object).collect();
        self.wants_record |= self.restoring.handle_listed(cx, |object| missing.contains(object));
        let lost = cx.committed.needed().map(|location| location.object).filter(|object| missing.contains(object));
        cx.store_health.report(cx.now, lost, Fault::Lost);
        self.kept.handle_listed(cx, start.at, &before, sizes);
    }
}

/// The objects with faults that a later leader's listing would not show.
fn hidden_damage(cx: &Context, kept: &KeptScrub) -> BTreeSet<ObjectName> {
    cx.store_health.to_remember().into_iter().chain(kept.to_remember(cx)).collect()
}

/// The entry that brings the ledger's list of damaged objects up to date. Faults are logged only once it is.
pub fn record_faults(cx: &mut Context, kept: &KeptScrub) -> Option<Body> {
    let damaged = hidden_damage(cx, kept);
    if damaged != cx.job.damaged {
        return Some(Body::Damaged(damaged));
    }
    for line in cx.store_health.take_news() {
        let is_expected = cx.committed.last_loss < cx.committed.id.generation && is_only_on_disks(cx);
        cx.note(if is_expected {
            "the new store lacks the job's state, so a new snapshot will be saved there".into()
        } else {
            line
        });
    }
    None
}

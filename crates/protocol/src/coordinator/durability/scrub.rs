//! The scrub: it compares the store with the newest commit record, and deletes what that record has released.
//!
//! A listing finds lost objects, and slow reading finds damaged ones. The repair is a new snapshot, and until that is
//! committed no further step is.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use crate::Time;
use crate::clock::ms;
use crate::commit::CommitRecord;
use crate::coordinator::store_calls::Answered;
use crate::coordinator::{Context, Restart, StoreAnswer, StoreRequest};
use crate::piece::{ObjectName, PieceKey};

const LIST_EVERY: Duration = ms(2_000);
/// The pause after reading an object: this long, and a millisecond for every so many bytes.
const READ_PAUSE: (Duration, u64) = (ms(100), 4_000);
/// The newest records are kept, so that a listing that is under way can't miss them all.
const KEPT_RECORDS: u64 = 8;

/// What is known of the objects that the committed steps need.
#[derive(Clone, Debug, Default)]
pub struct StoreHealth {
    /// The store has been listed in this term.
    pub is_listed: bool,
    pub damaged: BTreeSet<ObjectName>,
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
    /// The sequence numbers of the last term's records after its fence, up to the one that this term adopted.
    inherited: RangeInclusive<u64>,
    /// The record that was committed when the listing in progress began.
    listing: Option<Arc<CommitRecord>>,
    next_listing: Time,
    /// The object that was read last, and when the next may be. `None` while one is being read.
    last_read: ObjectName,
    next_read: Option<Time>,
    /// A record of this term has released something. Before that, objects that we don't know may be a witness's.
    may_delete: bool,
    /// A failed deletion has been reported.
    has_warned: bool,
}

impl Scrub {
    /// `adopted` is the sequence number of the record that this term's fence was made from.
    pub fn new(cx: &Context, adopted: u64) -> Self {
        let last_fence = cx.record.commit.lineage.fences().nth_back(1).map_or(adopted, |fence| fence.sequence);
        Self {
            fence: cx.record.commit.clone(),
            inherited: last_fence.saturating_add(1)..=adopted,
            listing: None,
            next_listing: cx.now,
            last_read: ObjectName::default(),
            next_read: Some(cx.now),
            may_delete: false,
            has_warned: false,
        }
    }

    pub fn fence(&self) -> &CommitRecord {
        &self.fence
    }

    /// A new snapshot is committed.
    pub fn handle_snapshot(&mut self, cx: &mut Context) {
        self.may_delete = true;
        let needed: BTreeSet<ObjectName> = cx.committed.needed().map(|location| location.object).collect();
        cx.store_health.damaged.retain(|object| needed.contains(object));
    }

    pub fn handle_tick(&mut self, cx: &mut Context) {
        let Some(url) = cx.config.store.clone() else { return };
        let is_scrub = |request: &StoreRequest| {
            !matches!(request, StoreRequest::CreateRecord { .. } | StoreRequest::ReadObject(_))
        };
        if self.listing.is_none() && cx.now >= self.next_listing && !cx.store_calls.is_pending(is_scrub) {
            self.listing = Some(cx.committed.clone());
            cx.call_store(&url, StoreRequest::ListObjects);
            cx.call_store(&url, StoreRequest::ListRecords);
            cx.call_store(&url, StoreRequest::GetRecord(self.fence.id.sequence));
        }
        // Only members can repair anything, so an idle job is not read over and over.
        if self.next_read.is_some_and(|at| cx.now >= at) && !cx.record.membership.is_empty() {
            let objects = || cx.committed.needed().map(|location| location.object);
            let Some(next) = objects().filter(|it| *it > self.last_read).min().or_else(|| objects().min()) else {
                return;
            };
            (self.last_read, self.next_read) = (next, None);
            cx.call_store(&url, StoreRequest::ReadObject(next));
        }
    }

    pub fn handle_store(&mut self, cx: &mut Context, Answered { url, request, answer }: Answered) {
        let (sequence, record) = (self.fence.id.sequence, self.fence.clone());
        match (request, answer) {
            (StoreRequest::ListObjects, StoreAnswer::Objects(objects)) => self.compare(cx, &url, objects),
            (StoreRequest::ListObjects, _) => self.compare(cx, &url, Vec::new()),
            (StoreRequest::ReadObject(object), StoreAnswer::Pieces(found)) => self.check_pieces(cx, object, found),
            (StoreRequest::ListRecords, StoreAnswer::Records(numbers)) => self.delete_old_records(cx, &url, numbers),
            (StoreRequest::Delete { .. }, StoreAnswer::Failed(error)) if !self.has_warned => {
                self.has_warned = true;
                cx.note(format!("warning: the store grows, since what is no longer needed can't be deleted: {error}"));
            }
            (StoreRequest::GetRecord(_), StoreAnswer::Absent) => {
                cx.note("the store has lost this term's fence; putting it back".into());
                cx.call_store(&url, StoreRequest::CreateRecord { sequence, record });
            }
            (StoreRequest::GetRecord(_), StoreAnswer::Damaged) => {
                cx.note("this term's fence is damaged in the store; replacing it".into());
                cx.call_store(&url, StoreRequest::RepairRecord(record));
            }
            (StoreRequest::GetRecord(_), StoreAnswer::Record(found)) if found.id != record.id => {
                let why = "the store has another record in the place of our fence".into();
                cx.restart = Some(Restart { why, is_trusted: false });
            }
            _ => {}
        }
    }

    fn compare(&mut self, cx: &mut Context, url: &str, objects: Vec<ObjectName>) {
        let Some(before) = self.listing.take() else { return };
        self.next_listing = cx.now + LIST_EVERY;
        cx.store_health.is_listed = true;
        // The listing may lack objects that were committed, or deleted, while it ran.
        let listed: BTreeSet<ObjectName> = objects.iter().copied().collect();
        let missing: BTreeSet<_> = before.needed().map(|it| it.object).filter(|it| !listed.contains(it)).collect();
        let lost = cx.committed.needed().map(|location| location.object).filter(|object| missing.contains(object));
        report_damage(cx, lost.collect(), "lost");

        let objects: Vec<_> = objects.into_iter().filter(|object| is_released(&cx.committed, object)).collect();
        if self.may_delete && !objects.is_empty() {
            cx.call_store(url, StoreRequest::Delete { records: Vec::new(), objects });
        }
    }

    fn delete_old_records(&self, cx: &mut Context, url: &str, mut numbers: Vec<u64>) {
        let newest = cx.record.commit.id.sequence;
        if numbers.last().is_some_and(|highest| *highest > newest.saturating_add(1)) {
            cx.restart = Some(Restart { why: "another leader has written to the store".into(), is_trusted: false });
            return;
        }
        // Ours are an unbroken run up to the newest. Others may be another job's, if the store was swapped under us.
        let last_gap = numbers.windows(2).rposition(|pair| pair[0].saturating_add(1) != pair[1]);
        numbers.drain(..last_gap.map_or(0, |gap| gap + 1));
        if numbers.last().is_none_or(|highest| highest.saturating_add(KEPT_RECORDS) < newest) {
            return;
        }
        // Fences stay for ever, since a deposed leader may wake at any time. Any record that we can't place may be one.
        let is_plain = |number: u64| number > self.fence.id.sequence || self.inherited.contains(&number);
        numbers.retain(|number| is_plain(*number) && number.saturating_add(KEPT_RECORDS) < newest);
        if !numbers.is_empty() {
            cx.call_store(url, StoreRequest::Delete { records: numbers, objects: Vec::new() });
        }
    }

    fn check_pieces(&mut self, cx: &mut Context, object: ObjectName, found: Vec<PieceKey>) {
        let found: BTreeSet<PieceKey> = found.into_iter().collect();
        let needed: Vec<_> = cx.committed.needed().filter(|location| location.object == object).collect();
        let bytes: u64 = needed.iter().map(|location| location.len).sum();
        self.next_read = Some(cx.now + READ_PAUSE.0 + ms(bytes / READ_PAUSE.1));
        if needed.iter().any(|location| !found.contains(&location.key)) {
            report_damage(cx, [object].into(), "damaged");
        }
    }
}

fn report_damage(cx: &mut Context, objects: BTreeSet<ObjectName>, how: &str) {
    let new = objects.difference(&cx.store_health.damaged).count();
    if new > 0 {
        cx.note(format!("{new} object(s) of committed steps are {how} in the store; a new snapshot will replace them"));
        cx.store_health.damaged.extend(objects);
    }
}

/// Whether no record from `committed` on can name this object. That stays true even if we have been deposed.
fn is_released(committed: &CommitRecord, object: &ObjectName) -> bool {
    let named = committed.snapshot.iter().map(|it| it.owner).chain(committed.log.iter().map(|it| it.owner));
    let is_given_up = named.map(|owner| owner.generation).min().is_some_and(|oldest| object.owner.generation < oldest);
    let is_ours = object.owner.job == committed.job && object.owner <= committed.owner();
    is_ours && (object.step < committed.keep_from || is_given_up)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::commit::RecordId;
    use crate::piece::Owner;
    use crate::saved::Manifest;
    use crate::{Generation, JobId, Step, Term};

    #[test]
    fn only_our_own_released_objects_are_deleted() {
        let owner =
            |job, generation, term| Owner { job: JobId(job), generation: Generation(generation), term: Term(term) };
        let committed = CommitRecord {
            job: JobId(1),
            id: RecordId { generation: Generation(2), term: Term(5), ..RecordId::default() },
            snapshot: Some(Arc::new(Manifest { owner: owner(1, 2, 5), ..Manifest::default() })),
            keep_from: Step(10),
            ..CommitRecord::default()
        };
        let rows = [
            (owner(1, 2, 5), 9, true),
            (owner(1, 2, 4), 9, true),
            (owner(1, 2, 5), 10, false),
            (owner(1, 1, 3), 400, true),
            (owner(1, 2, 6), 9, false),
            (owner(1, 3, 1), 9, false),
            (owner(0, 1, 1), 9, false),
        ];
        for (owner, step, released) in rows {
            let object = ObjectName { owner, step: Step(step), ..ObjectName::default() };
            assert_eq!(is_released(&committed, &object), released, "{object:?}");
        }
    }
}

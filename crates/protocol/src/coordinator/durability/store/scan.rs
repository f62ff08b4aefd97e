//! Finding the newest commit record in a store, and watching whether its leader is still writing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use crate::clock::ms;
use crate::commit::{CommitRecord, store_name};
use crate::coordinator::shared::store_calls::Answered;
use crate::coordinator::{Context, StoreAnswer, StoreRequest};
use crate::piece::{ObjectName, Owner};
use crate::saved::Segment;
use crate::{JobId, Step, Time};

const REPEAT_EVERY: Duration = ms(500);
/// A store that can't be used is tried again after this long. The cause may pass, or an operator may mend it.
const PREPARE_AGAIN_AFTER: Duration = ms(2_000);

/// What one listing of a store found.
#[derive(Clone, Debug, Default)]
pub struct Listing {
    /// The store's folders exist.
    pub is_prepared: bool,
    /// The highest sequence number that is filled.
    pub highest: Option<u64>,
    /// The newest record that can be read. It is an older one if that at `highest` is damaged.
    pub record: Option<Arc<CommitRecord>>,
    /// The record before that one, if the ledger lacks that one. A put that was late may have landed above another
    /// leader's records, in a store that had lost its own.
    pub previous: Option<Arc<CommitRecord>>,
    /// For how long the listings have shown the same highest number.
    pub unchanged_for: Duration,
}

impl Listing {
    /// How many records the store has had after the newest that can be read. They are damaged, or lost below a damaged one.
    pub fn unread(&self) -> u64 {
        self.highest.unwrap_or(0).saturating_sub(self.record.as_ref().map_or(0, |record| record.id.sequence))
    }
}

#[derive(Clone, Debug)]
enum Progress {
    Preparing,
    Listing,
    /// The numbers that are left to try, highest last.
    Reading(Vec<u64>),
    /// This is the newest that can be read, and the one before it has been asked for.
    ReadingPrevious(Arc<CommitRecord>),
    Idle(Time),
    Unsuitable {
        why: String,
        since: Time,
    },
}

#[derive(Clone, Debug)]
pub struct StoreScan {
    pub url: String,
    progress: Progress,
    /// When the listing in progress was asked for.
    asked: Time,
    is_prepared: bool,
    highest: Option<u64>,
    /// When the highest number was first seen.
    highest_since: Option<Time>,
    result: Option<Listing>,
    /// The newest data object of each job, if the store had no commit record when it was prepared.
    leftovers: BTreeMap<JobId, ObjectName>,
    /// For each leader, the newest step that the names of its objects show to be committed. `None` until they are listed.
    pub committed_by_name: Option<BTreeMap<Owner, Step>>,
    /// The objects of that listing, with their sizes.
    pub objects: BTreeMap<ObjectName, u64>,
}

impl StoreScan {
    /// `prepare`: the store is about to be given a job, so its folders are created and its conditional put is tested.
    pub fn begin(cx: &mut Context, url: &str, prepare: bool) -> Self {
        let mut scan = Self {
            url: url.into(),
            progress: Progress::Preparing,
            asked: cx.now,
            is_prepared: false,
            highest: None,
            highest_since: None,
            result: None,
            leftovers: BTreeMap::new(),
            committed_by_name: None,
            objects: BTreeMap::new(),
        };
        if prepare {
            cx.call_store(url, StoreRequest::Prepare);
        } else {
            scan.list(cx);
        }
        scan
    }

    /// The last complete listing.
    pub fn result(&self) -> Option<&Listing> {
        self.result.as_ref()
    }

    pub fn leftover(&self) -> Option<ObjectName> {
        self.leftovers.values().copied().max_by_key(|object| object.step)
    }

    /// Why `job` may not move here, if the store has another job's data and no record. Its own is from an interrupted move.
    pub fn describe_foreign_data(&self, job: JobId) -> Option<String> {
        let other = self.leftovers.keys().find(|other| **other != job)?;
        Some(format!(
            "the store {} holds data of job {other}, so nothing was moved\nhint: choose an empty place",
            store_name(&self.url)
        ))
    }

    pub fn why_unsuitable(&self) -> Option<&str> {
        if let Progress::Unsuitable { why, .. } = &self.progress { Some(why) } else { None }
    }

    /// Asks the store again, if it is time to.
    pub fn watch(&mut self, cx: &mut Context) {
        match self.progress {
            Progress::Idle(since) if cx.since(since) >= REPEAT_EVERY => self.list(cx),
            Progress::Unsuitable { since, .. } if cx.since(since) >= PREPARE_AGAIN_AFTER => {
                self.progress = Progress::Preparing;
                cx.call_store(&self.url, StoreRequest::Prepare);
            }
            _ => {}
        }
    }

    fn list(&mut self, cx: &mut Context) {
        (self.progress, self.asked) = (Progress::Listing, cx.now);
        cx.call_store(&self.url, StoreRequest::ListRecords);
    }

    /// Asks for the objects' names, unless they are known or on their way.
    pub fn list_objects(&self, cx: &mut Context) {
        if self.committed_by_name.is_none() && !cx.store_calls.is_pending(|it| *it == StoreRequest::ListObjects) {
            cx.call_store(&self.url, StoreRequest::ListObjects);
        }
    }

    /// Sees every answer, since a listing of the objects serves whoever has asked for it.
    pub fn note_objects(&mut self, answered: &Answered) {
        let (StoreRequest::ListObjects, StoreAnswer::Objects(objects)) = (&answered.request, &answered.answer) else {
            return;
        };
        self.objects.clone_from(objects);
        let committed = self.committed_by_name.get_or_insert_default();
        for object in objects.keys() {
            if let Some(step) = Segment::committed_before(object) {
                let newest = committed.entry(object.owner).or_default();
                *newest = step.max(*newest);
            }
        }
    }

    pub fn handle(&mut self, cx: &mut Context, answered: Answered) {
        match (&mut self.progress, answered.request, answered.answer) {
            _ if answered.url != self.url => {}
            (Progress::Preparing, StoreRequest::Prepare, StoreAnswer::Unsuitable(why)) => {
                self.progress = Progress::Unsuitable { why, since: cx.now };
            }
            (Progress::Preparing, StoreRequest::Prepare, StoreAnswer::Objects(objects)) => {
                let mut objects: Vec<ObjectName> = objects.into_keys().collect();
                objects.sort_by_key(|object| object.step);
                self.leftovers = objects.into_iter().map(|object| (object.owner.job, object)).collect();
                self.list(cx);
            }
            (Progress::Preparing, StoreRequest::Prepare, _) => self.list(cx),
            (Progress::Listing, StoreRequest::ListRecords, answer) => {
                self.is_prepared = matches!(answer, StoreAnswer::Records(_));
                let numbers = if let StoreAnswer::Records(numbers) = answer { numbers } else { Vec::new() };
                if self.highest != numbers.last().copied() || self.highest_since.is_none() {
                    (self.highest, self.highest_since) = (numbers.last().copied(), Some(cx.now));
                }
                self.read_next(cx, numbers);
            }
            (Progress::Reading(left), StoreRequest::GetRecord(sequence), answer) => match answer {
                StoreAnswer::Record(record) if record.id.sequence == sequence => match left.last() {
                    Some(previous) if record.id != cx.job.commit.id => {
                        // No fence may be made from the last listing meanwhile, if the store now has another job.
                        self.result.take_if(|old| old.record.as_ref().is_none_or(|old| old.job != record.job));
                        cx.call_store_once(&self.url, StoreRequest::GetRecord(*previous));
                        self.progress = Progress::ReadingPrevious(record);
                    }
                    _ => self.finish(cx, Some(record), None),
                },
                // Its leader has deleted it, so there are newer ones.
                StoreAnswer::Absent => self.list(cx),
                _ => {
                    let left = std::mem::take(left);
                    self.read_next(cx, left);
                }
            },
            (Progress::ReadingPrevious(newest), StoreRequest::GetRecord(_), answer) => {
                let previous = if let StoreAnswer::Record(record) = answer { Some(record) } else { None };
                let newest = newest.clone();
                self.finish(cx, Some(newest), previous);
            }
            _ => {}
        }
    }

    fn read_next(&mut self, cx: &mut Context, mut numbers: Vec<u64>) {
        let Some(sequence) = numbers.pop() else { return self.finish(cx, None, None) };
        self.progress = Progress::Reading(numbers);
        cx.call_store(&self.url, StoreRequest::GetRecord(sequence));
    }

    fn finish(&mut self, cx: &Context, record: Option<Arc<CommitRecord>>, previous: Option<Arc<CommitRecord>>) {
        // A store that has shown another job than the ledger's doesn't become ours when its records are damaged.
        let is_foreign = |old: &Arc<CommitRecord>| cx.job.job.is_some_and(|job| job != old.job);
        let earlier = self.result.take().and_then(|old| old.record).filter(is_foreign);
        let record = record.or(earlier.filter(|_| self.highest.is_some()));
        let unchanged_for = self.asked.saturating_sub(self.highest_since.unwrap_or(cx.now));
        self.result =
            Some(Listing { is_prepared: self.is_prepared, highest: self.highest, record, previous, unchanged_for });
        self.progress = Progress::Idle(cx.now);
    }
}

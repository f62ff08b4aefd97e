//! The search for pieces, for `instep recover`. Every piece that counts is read and checked.
//!
//! | a piece's holder | the piece |
//! | --- | --- |
//! | says that it is absent or damaged | is lost there |
//! | is a host that is away | is lost there. That is what the operator is asked to accept |
//! | is a store that is slow, or says SlowDown | is waited for |
//! | is a store that keeps answering with errors, or a live host whose disk gives an error or doesn't answer | is unknown, and the search ends with an [`obstacle`](Search::obstacle) |

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use super::salvage::Found;
use crate::clock::ms;
use crate::commit::{CommitRecord, RecordId};
use crate::coordinator::shared::names::some_of;
use crate::coordinator::shared::store_calls::Answered;
use crate::coordinator::{Context, StoreAnswer, StoreRequest};
use crate::message::{PieceList, ToHost};
use crate::piece::ObjectName;
use crate::saved::Manifest;
use crate::{DiskId, HostId, Time, older_states};

/// Hosts that are still starting get this long to connect before anything is given up.
const ARRIVAL: Duration = ms(3_000);
/// A disk gets this long, and a millisecond for every so many bytes, before it is taken for hung.
const READING: (Duration, u64) = (ms(15_000), 20_000);
/// Each read holds an object in the coordinator's memory, and a large job has thousands.
const READS_AT_ONCE: usize = 16;
/// A read that fails is repeated after this pause, until it has been tried this often.
const RETRY_AFTER: Duration = ms(500);
const MOST_TRIES: u32 = 10;

/// A request to the store.
#[derive(Clone, Debug)]
struct Read {
    request: StoreRequest,
    tries: u32,
    due: Time,
}

/// One command's search of the hosts' disks and the store.
#[derive(Clone, Debug)]
pub struct Search {
    /// The id of the operator's decision that it is for.
    pub decision: u64,
    /// The pieces so far.
    pub found: Found,
    /// The commit records that were read from the store, and those that the hosts have sent.
    pub older: BTreeMap<RecordId, Arc<CommitRecord>>,
    /// The record that the search began with.
    chosen: RecordId,
    /// The sizes of the store's objects, once older records are sought.
    listed: BTreeMap<ObjectName, u64>,
    store: Option<String>,
    began: Option<Time>,
    /// When the search of the disks began. That of the store may begin earlier.
    hosts_asked: Option<Time>,
    time_for_disks: Duration,
    asked: BTreeSet<HostId>,
    unanswered: BTreeSet<HostId>,
    searched: BTreeSet<DiskId>,
    disk_errors: BTreeMap<HostId, String>,
    sought: BTreeSet<ObjectName>,
    seeks_older: bool,
    queued: VecDeque<Read>,
    /// By the number of the call.
    reading: BTreeMap<u64, Read>,
    /// What the first read that has failed for good was of, and its error.
    failure: Option<String>,
}

impl Search {
    /// The size of `record` says how long the disks may take.
    pub fn begin(decision: u64, record: &CommitRecord, store: Option<&str>) -> Self {
        let kept = record.kept.iter().map(|kept| kept.bytes);
        let bytes = record.needed().map(|location| location.len).chain(kept).fold(0, u64::saturating_add);
        Self {
            decision,
            found: Found::default(),
            older: BTreeMap::new(),
            chosen: record.id,
            listed: BTreeMap::new(),
            store: store.map(String::from),
            began: None,
            hosts_asked: None,
            time_for_disks: READING.0 + ms(bytes / READING.1),
            asked: BTreeSet::new(),
            unanswered: BTreeSet::new(),
            searched: BTreeSet::new(),
            disk_errors: BTreeMap::new(),
            sought: BTreeSet::new(),
            seeks_older: false,
            queued: VecDeque::new(),
            reading: BTreeMap::new(),
            failure: None,
        }
    }

    /// Has the objects of this record read. Hosts list all that they have in any case.
    pub fn seek(&mut self, record: &CommitRecord) {
        for location in record.needed() {
            if self.sought.insert(location.object) {
                self.queue(StoreRequest::ReadObject(location.object));
            }
        }
    }

    /// Has the store's older records read, and its objects listed.
    pub fn seek_older(&mut self) {
        if !std::mem::replace(&mut self.seeks_older, true) {
            self.queue(StoreRequest::ListRecords);
            self.queue(StoreRequest::ListObjects);
        }
    }

    /// Whether every slice is on a disk, or is listed in the store with its size.
    pub fn may_be_whole(&self, snapshot: &Manifest) -> bool {
        snapshot.locations().all(|slice| self.found.on_disks.contains(&slice.key) || slice.is_listed(&self.listed))
    }

    pub fn handle_records(&mut self, records: impl IntoIterator<Item = Arc<CommitRecord>>) {
        self.older.extend(records.into_iter().map(|record| (record.id, record)));
    }

    fn queue(&mut self, request: StoreRequest) {
        if self.store.is_some() {
            self.queued.push_back(Read { request, tries: 0, due: Time::ZERO });
        }
    }

    pub fn handle_host(&mut self, host: HostId, pieces: PieceList) {
        self.unanswered.remove(&host);
        self.searched.insert(host.disk);
        self.found.on_disks.extend(pieces.sound);
        self.disk_errors.extend(pieces.error.map(|error| (host, error)));
    }

    /// The question or its answer may have been lost with the host's old link.
    pub fn handle_reconnected(&self, cx: &mut Context, host: HostId) {
        if self.unanswered.contains(&host) {
            cx.send(host, ToHost::ListPieces(self.chosen));
        }
    }

    /// Returns whether the answer was to this search.
    pub fn handle_store(&mut self, now: Time, answered: &Answered) -> bool {
        let Some(read) = self.reading.remove(&answered.id) else { return false };
        match (&read.request, &answered.answer) {
            (StoreRequest::ReadObject(object), StoreAnswer::Pieces(pieces)) => {
                self.found.in_store.extend(pieces.iter().map(|key| (*object, *key)));
            }
            (_, StoreAnswer::Records(numbers)) => {
                for sequence in older_states::records_to_read(numbers) {
                    self.queue(StoreRequest::GetRecord(sequence));
                }
            }
            (_, StoreAnswer::Record(record)) => self.handle_records([record.clone()]),
            (_, StoreAnswer::Objects(sizes)) => self.listed.clone_from(sizes),
            // After one read has failed for good, nothing will be given up, and the operator should soon hear why.
            (_, StoreAnswer::Failed(_)) if read.tries + 1 < MOST_TRIES && self.failure.is_none() => {
                self.queued.push_back(Read { tries: read.tries + 1, due: now + RETRY_AFTER, ..read });
            }
            (request, StoreAnswer::Failed(failure)) => {
                let what = match request {
                    StoreRequest::ReadObject(object) => format!("the object data/*-{object}"),
                    StoreRequest::GetRecord(sequence) => format!("commit record {sequence}"),
                    StoreRequest::ListObjects => "the list of objects".into(),
                    _ => "the list of commit records".into(),
                };
                self.failure.get_or_insert(format!("{what} is unreadable in the store: {failure}"));
            }
            _ => {}
        }
        true
    }

    /// Sends the store the requests that are due.
    pub fn read_store(&mut self, cx: &mut Context) {
        self.began.get_or_insert(cx.now);
        while self.reading.len() < READS_AT_ONCE
            && let Some(url) = &self.store
            && self.queued.front().is_some_and(|read| read.due <= cx.now)
            && let Some(read) = self.queued.pop_front()
        {
            cx.call_store_once(url, read.request.clone());
            self.reading.insert(cx.store_calls.last_id(), read);
        }
    }

    /// Asks the store and the hosts what is due.
    pub fn advance(&mut self, cx: &mut Context) {
        self.read_store(cx);
        self.hosts_asked.get_or_insert(cx.now);
        // After that time no disk is searched twice, so that hosts in a crash loop can't prolong this.
        let arriving = self.waited_for_hosts(cx) < ARRIVAL;
        let due = cx.fleet.ids().filter(|host| arriving || !self.searched.contains(&host.disk));
        for host in due.filter(|host| self.asked.insert(*host)).collect::<Vec<_>>() {
            self.unanswered.insert(host);
            cx.send(host, ToHost::ListPieces(self.chosen));
        }
        // A member that died without closing its link stays in the fleet.
        self.unanswered.retain(|host| cx.fleet.get(*host).is_some_and(|peer| cx.since(peer.heard) < ARRIVAL));
    }

    fn waited_for_hosts(&self, cx: &Context) -> Duration {
        self.hosts_asked.map_or(Duration::ZERO, |at| cx.since(at))
    }

    /// Whether every object and every host that is here has answered or is past waiting for.
    pub fn is_idle(&self, cx: &Context) -> bool {
        let have_hosts_answered = self.unanswered.is_empty() || self.waited_for_hosts(cx) >= self.time_for_disks;
        have_hosts_answered && self.queued.is_empty() && self.reading.is_empty()
    }

    /// Whether hosts that are still starting have had their time. It also passes while only the store is read.
    pub fn has_waited_for_hosts(&self, cx: &Context) -> bool {
        self.began.is_some_and(|at| cx.since(at) >= ARRIVAL) || (cx.config.embedded && !self.asked.is_empty())
    }

    /// Whether the search has gone on to the store's older records.
    pub fn seeks_older(&self) -> bool {
        self.seeks_older
    }

    /// Why pieces that were not found may exist all the same, and what the operator can do about it.
    pub fn obstacle(&self, cx: &Context) -> Option<String> {
        if let Some(failure) = &self.failure {
            return Some(format!(
                "{failure}\nhint: try again once it can be read. If it never will be, delete it from the store, and it \
                 will count as lost"
            ));
        }
        if let Some((host, error)) = self.disk_errors.first_key_value() {
            return Some(format!(
                "the disk of {} gives an error: {error}\nhint: try again once it can be read. If it never will be, delete \
                 that file or stop that host, and what it holds will count as lost",
                cx.fleet.name(*host)
            ));
        }
        let names: Vec<String> = self.unanswered.iter().map(|host| cx.fleet.name(*host)).collect();
        let hosts = some_of(names.iter().map(String::as_str))?;
        Some(format!(
            "the disk of {hosts} doesn't answer\nhint: try again once it does, or stop that host to go on without it"
        ))
    }
}

//! The hash archive: all of a job's [`Record::farewell_hashes`], of which the ledger and a snapshot keep only the newest.
//!
//! A host may return after any time with a [reserve](crate::reserve) that it could never compare with the members' hash.
//! So every host keeps those hashes in a file. The archive is a set that only grows, and nothing waits for it to be saved or
//! copied. A hash that is missing only means that a reserve doesn't count. An attempt's id is unique among all jobs and
//! histories, so a hash can't be taken for that of another state.
//!
//! Hosts and the leader each add to it from their own records. It is cut in pages, by which the leader and a host that it has
//! welcomed give each other what they lack: see `coordinator/archive_copies.rs`.

use std::collections::{BTreeMap, BTreeSet};

use twox_hash::XxHash3_64;

use crate::commit::{CommitRecord, ResultHash};
use crate::record::Record;
use crate::{AttemptId, encode};

/// A page has the attempts of this many entries of the ledger, and so about 200 KB at most.
const ENTRIES_IN_A_PAGE: u64 = 8_192;
/// The newest hashes are left to the snapshot, which has four times as many. So a job with few removals has no archive.
const NEWEST_LEFT_OUT: usize = 64;

/// A page's number.
pub type PageId = u64;
/// The digest of each page that is not empty.
pub type Digests = BTreeMap<PageId, u64>;

#[derive(Clone, Debug, Default)]
struct Page {
    hashes: BTreeSet<(AttemptId, u64)>,
    digest: u64,
}

/// One host's or leader's copy of the archive.
#[derive(Clone, Debug, Default)]
pub struct HashArchive {
    pages: BTreeMap<PageId, Page>,
    /// The newest hash that has been taken from a record.
    last_taken: Option<ResultHash>,
}

/// The page that has the hash of this attempt's result.
pub fn page_of(attempt: AttemptId) -> PageId {
    attempt.index / ENTRIES_IN_A_PAGE
}

impl HashArchive {
    /// Returns the hashes that are new.
    pub fn add(&mut self, hashes: impl IntoIterator<Item = ResultHash>) -> Vec<ResultHash> {
        let mut new = Vec::new();
        for result in hashes {
            let page = self.pages.entry(page_of(result.attempt)).or_default();
            if page.hashes.insert((result.attempt, result.hash)) {
                page.digest = page.digest.wrapping_add(XxHash3_64::oneshot(&encode(&result)));
                new.push(result);
            }
        }
        new
    }

    /// Adds the record's hashes, and returns those that are new. Each waits until the step that has saved it is committed.
    pub fn add_from(&mut self, record: &Record, committed: &CommitRecord) -> Vec<ResultHash> {
        let older = record.farewell_hashes.iter().rev().skip(NEWEST_LEFT_OUT).copied();
        let last_committed = committed.logged(committed.step).map(|it| it.attempt);
        let Some(last_committed) = last_committed.or(committed.snapshot.as_ref().map(|it| it.attempt)) else {
            return Vec::new();
        };
        let mut due = older.filter(|it| it.attempt.index < last_committed.index).peekable();
        let newest = due.peek().copied();
        if std::mem::replace(&mut self.last_taken, newest) == newest {
            return Vec::new();
        }
        self.add(due)
    }

    /// The hashes of this attempt's result. There are several only if two histories have had different ones.
    pub fn hashes_of(&self, attempt: AttemptId) -> BTreeSet<u64> {
        let page = self.pages.get(&page_of(attempt)).into_iter();
        page.flat_map(|page| page.hashes.range((attempt, 0)..=(attempt, u64::MAX))).map(|(_, hash)| *hash).collect()
    }

    pub fn page(&self, id: PageId) -> Vec<ResultHash> {
        let hashes = self.pages.get(&id).into_iter().flat_map(|page| &page.hashes);
        hashes.map(|&(attempt, hash)| ResultHash { attempt, hash }).collect()
    }

    /// `None` if the page is empty.
    pub fn digest(&self, id: PageId) -> Option<u64> {
        self.pages.get(&id).map(|page| page.digest)
    }

    pub fn digests(&self) -> Digests {
        self.pages.iter().map(|(id, page)| (*id, page.digest)).collect()
    }
}

//! The hash archive: all of a job's [`JobState::farewell_hashes`], of which the ledger and a snapshot keep only the newest.
//!
//! A host may return after any time with a [reserve](crate::reserve) that it could never compare with the members' hash.
//! So every host keeps those hashes in a file. The archive is a set that only grows, and nothing waits for it to be saved or
//! copied. A hash that is missing only means that a reserve doesn't count. An attempt's id is unique among all jobs and
//! histories, so a hash can't be taken for that of another state.
//!
//! A commit record also forgets old fences, without which nothing shows that such a reserve's step was not given up. So
//! the archive has two entries for each fence too, under indices that no attempt has: see [`Descent`].
//!
//! Hosts and the leader each add to it from their own records. It is cut in pages, by which the leader and a host that it has
//! welcomed give each other what they lack: see `coordinator/integrity/archive_copies.rs`.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::commit::{CommitRecord, ResultHash};
use crate::job_state::JobState;
use crate::lineage::{Fence, Lineage};
use crate::{AttemptId, Step, encode};

/// A page has the attempts of this many entries of the ledger, and so about 200 KB at most.
const ENTRIES_IN_A_PAGE: u64 = 8_192;
/// The newest hashes and fences are left to the commit record, which keeps more. So a job with few of them has no archive.
const NEWEST_LEFT_OUT: usize = 64;

/// The indices of the entries that have the id of the fence before a fence, and how many states a fence has kept.
const PREVIOUS_FENCE: u64 = u64::MAX;
const KEPT_STATES: u64 = u64::MAX - 1;

/// A claim that the archive can prove: an unbroken chain of fences leads from one to another, and each has kept this step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Descent {
    from: u64,
    to: u64,
    step: Step,
}

impl Descent {
    /// What is left to prove if `step` of the term of `fence` is to be on the history of `lineage`, which has forgotten
    /// that term. `None` if one of the fences that it remembers has given the step up.
    pub fn new(fence: Fence, step: Step, lineage: &Lineage) -> Option<Self> {
        let oldest = lineage.fences().next()?;
        let is_kept = lineage.fences().all(|later| later.kept >= Some(step));
        is_kept.then(|| Self { from: id_of(&fence), to: id_of(oldest), step })
    }
}

/// It is saved, so it must not change if a fence gets another field.
fn id_of(fence: &Fence) -> u64 {
    XxHash3_64::oneshot(&encode(&(fence.ballot.term, fence.ballot.nonce, fence.sequence, fence.kept)))
}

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
    /// The newest fence of the last lineage that has been taken.
    last_fence: Fence,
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

    /// Adds the record's hashes and the committed fences, and returns the entries that are new.
    pub fn add_from(&mut self, job: &JobState, committed: &CommitRecord) -> Vec<ResultHash> {
        let mut new = self.add_hashes(job, committed);
        if committed.store.is_none() {
            new.extend(self.add_fences(&committed.lineage));
        }
        new
    }

    fn add_fences(&mut self, lineage: &Lineage) -> Vec<ResultHash> {
        if std::mem::replace(&mut self.last_fence, lineage.current()) == lineage.current() {
            return Vec::new();
        }
        let older = || lineage.fences().rev().skip(NEWEST_LEFT_OUT);
        self.add(older().zip(older().skip(1)).flat_map(|(fence, previous)| {
            let entry = |index, hash| ResultHash { attempt: AttemptId { index, hash: id_of(fence) }, hash };
            let kept_states = fence.kept.map_or(0, |step| step.0.saturating_add(1));
            [entry(PREVIOUS_FENCE, id_of(previous)), entry(KEPT_STATES, kept_states)]
        }))
    }

    /// A fence that is missing, or that has two predecessors, breaks the chain.
    pub fn proves(&self, descent: Descent) -> bool {
        let only = |index, fence| {
            let values = self.hashes_of(AttemptId { index, hash: fence });
            values.first().copied().filter(|_| values.len() == 1)
        };
        let (mut fence, mut seen) = (descent.to, BTreeSet::new());
        while seen.insert(fence)
            && only(KEPT_STATES, fence) > Some(descent.step.0)
            && let Some(previous) = only(PREVIOUS_FENCE, fence)
        {
            if previous == descent.from {
                return true;
            }
            fence = previous;
        }
        false
    }

    /// Each hash waits until the step that has saved it is committed.
    fn add_hashes(&mut self, job: &JobState, committed: &CommitRecord) -> Vec<ResultHash> {
        let older = job.farewell_hashes.iter().rev().skip(NEWEST_LEFT_OUT).copied();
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Term;
    use crate::lineage::Ballot;

    /// Each of 400 terms keeps step 10, but for `short`, which keeps step 9. The archive misses the terms in `absence`.
    fn is_kept_since(term: u64, step: u64, short: u64, absence: std::ops::Range<u64>) -> bool {
        let fence = |term| {
            let kept = Some(Step(if term == short { 9 } else { 10 }));
            Fence { ballot: Ballot { term: Term(term), nonce: term }, sequence: term, kept }
        };
        let (mut archive, mut lineage) = (HashArchive::default(), Lineage::default());
        for term in 1..=400 {
            lineage.push(fence(term));
            if !absence.contains(&term) {
                archive.add_fences(&lineage);
            }
        }
        Descent::new(fence(term), Step(step), &lineage).is_some_and(|descent| archive.proves(descent))
    }

    #[test]
    fn a_step_of_a_forgotten_term_counts_only_if_every_later_fence_is_known_and_has_kept_it() {
        for short in [6, 100, 272, 273, 274, 400] {
            assert!(is_kept_since(5, 9, short, 0..0) && !is_kept_since(5, 10, short, 0..0));
        }
        assert!(is_kept_since(5, 10, 5, 0..0) && is_kept_since(272, 10, 0, 0..0));
        assert!(is_kept_since(5, 10, 0, 150..200) && !is_kept_since(5, 10, 0, 150..250));
        assert!(!is_kept_since(0, 10, 0, 0..0));
    }
}

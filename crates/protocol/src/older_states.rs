//! The older states of a job, among which `instep recover` and `instep export` search when the newest is not whole.
//!
//! Only commit records name states. So both commands read the records of every disk and the store's older ones, and take
//! every snapshot and kept step that is on the job's history.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::commit::CommitRecord;
use crate::lineage::Shared;
use crate::saved::Manifest;

/// How many of the store's newest records are read, and how many further ones that a gap follows.
const NEWEST_RECORDS: usize = 32;
const RECORDS_BEFORE_GAPS: usize = 512;

/// Which of the records in a listing of the store are read, newest first.
///
/// A restored backup's last record has a gap after it, and every leader since may have added records of its own.
pub fn records_to_read(listed: &[u64]) -> impl Iterator<Item = u64> {
    let older = listed.windows(2).rev().skip(NEWEST_RECORDS - 1);
    let before_gaps = older.filter(|pair| pair[0].saturating_add(1) != pair[1]).map(|pair| pair[0]);
    listed.iter().rev().take(NEWEST_RECORDS).copied().chain(before_gaps.take(RECORDS_BEFORE_GAPS))
}

/// How much of the history of `other` the job's `newest` record continues.
///
/// A record forgets the oldest terms. But only an accepted loss gives up committed steps, and it remembers the last of those.
pub fn shared_history(newest: &CommitRecord, other: &CommitRecord) -> Shared {
    match other.lineage.shared_with(&newest.lineage) {
        _ if other.job != newest.job => Shared::UpTo(None),
        Shared::Unknown if newest.last_loss <= other.id.generation => Shared::UpTo(other.confirmed),
        shared => shared,
    }
}

/// The snapshots and kept steps of these records that are on the history of `newest`, newest first and each once.
pub fn snapshots<'a>(newest: &'a CommitRecord, others: impl Iterator<Item = &'a CommitRecord>) -> Vec<Arc<Manifest>> {
    let mut all = BTreeMap::new();
    for record in [newest].into_iter().chain(others) {
        let shared = shared_history(newest, record);
        for snapshot in record.snapshot.iter().chain(record.kept.iter()) {
            if shared.includes(Some(snapshot.step)) && Some(snapshot.step) <= newest.state() {
                all.entry((snapshot.step, snapshot.owner, snapshot.id)).or_insert(snapshot);
            }
        }
    }
    all.into_values().rev().cloned().collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::kept::{KeepPolicy, KeptSteps};
    use crate::lineage::{Ballot, Fence};
    use crate::{Generation, Step, Term};

    /// The next term after `parent`, which keeps its steps up to `from` and goes on to `step`. It keeps two tenth steps.
    fn term(parent: &CommitRecord, from: u64, step: u64) -> CommitRecord {
        let ballot = Ballot { term: Term(parent.id.term.0 + 1), nonce: 0 };
        let mut record = parent.fenced(parent.id.generation, Fence { ballot, sequence: 0, kept: Some(Step(from)) });
        record.kept = KeptSteps::new(KeepPolicy { every: 10, last: 2 });
        (1..=step).for_each(|step| record.kept.add(&Manifest { step: Step(step), ..Manifest::default() }));
        record.kept.drop_oldest();
        record.snapshot = record.kept.iter().next_back().cloned();
        (record.step, record.confirmed) = (Step(step), Some(Step(step)));
        record
    }

    fn steps(newest: &CommitRecord, other: &CommitRecord) -> Vec<u64> {
        snapshots(newest, [other].into_iter()).iter().map(|it| it.step.0).collect()
    }

    #[test]
    fn an_older_record_adds_the_states_that_were_not_given_up() {
        let old = term(&CommitRecord::default(), 0, 35);
        assert_eq!(steps(&term(&old, 35, 80), &old), [80, 70, 30, 20]);
        assert_eq!(steps(&term(&old, 25, 80), &old), [80, 70, 20]);
    }

    #[test]
    fn a_record_of_a_forgotten_term_counts_unless_a_loss_was_accepted_since() {
        let old = term(&CommitRecord::default(), 0, 35);
        let mut newest = (0..200).fold(old.clone(), |record, _| term(&record, 80, 80));
        assert_eq!(steps(&newest, &old), [80, 70, 30, 20]);
        newest.last_loss = Generation(1);
        assert_eq!(steps(&newest, &old), [80, 70]);
    }

    #[test]
    fn a_backups_last_record_is_read_however_many_follow_it() {
        let listed = Vec::from_iter((20..=28).chain(100..200));
        assert!(records_to_read(&listed).eq((168..200).rev().chain([28])));
    }
}

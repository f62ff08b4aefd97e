//! Which commit records are deleted from the store.
//!
//! A record's name doesn't say whose it is, so records are deleted only after a listing has shown the store to be ours.
//! Each listing is judged by what was committed when it began, and so takes away all before that, however slow it is.
//!
//! Two jobs may have met in a store that was emptied, and their numbers then make one run. So each record is read before
//! it is deleted.

use std::collections::{BTreeSet, VecDeque};
use std::ops::RangeInclusive;

/// The newest records are kept, so that a listing that is under way can't miss them all.
const KEPT_RECORDS: u64 = 8;
/// Records are put one at a time, so this many reads at once keep up with any job.
const PARALLEL_READS: usize = 4;

#[derive(Clone, Debug)]
pub struct OldRecords {
    /// The sequence number of this term's first record.
    fence: u64,
    /// The sequence numbers of the last term's records after its fence, up to the one that this term adopted.
    inherited: RangeInclusive<u64>,
    /// Those of a deletion that failed. It may have left gaps, which would hide them from later listings.
    undeleted: Vec<u64>,
    /// Of those that were chosen last, the ones that are yet to be read, are being read, and are known to be ours.
    unread: VecDeque<u64>,
    reading: BTreeSet<u64>,
    ours: Vec<u64>,
}

impl OldRecords {
    pub fn new(fence: u64, inherited: RangeInclusive<u64>) -> Self {
        Self {
            fence,
            inherited,
            undeleted: Vec::new(),
            unread: VecDeque::new(),
            reading: BTreeSet::new(),
            ours: Vec::new(),
        }
    }

    pub fn handle_undeleted(&mut self, numbers: &[u64]) {
        self.undeleted.extend(numbers);
        self.undeleted.sort_unstable();
        self.undeleted.dedup();
    }

    /// The records to delete, of those in a listing that began when `newest_then` was the newest.
    pub fn choose(&mut self, listed: &[u64], newest_then: u64, newest_now: u64) -> Vec<u64> {
        // A listing may have any of the records that were written while it ran, and lack any.
        let listed = &listed[..listed.partition_point(|number| *number <= newest_then)];
        if listed.last().is_none_or(|highest| highest.saturating_add(KEPT_RECORDS) < newest_then) {
            return Vec::new();
        }
        // Ours are an unbroken run up to the newest. Others may be another job's, if the store was swapped under us.
        let last_gap = listed.windows(2).rposition(|pair| pair[0].saturating_add(1) != pair[1]);
        let (before, run) = listed.split_at(last_gap.map_or(0, |gap| gap + 1));
        let mut old = std::mem::take(&mut self.undeleted);
        old.retain(|number| before.binary_search(number).is_ok());
        // Fences stay for ever, since a deposed leader may wake at any time. Any record that we can't place may be one.
        let is_plain = |number: u64| number > self.fence || self.inherited.contains(&number);
        old.extend(run.iter().filter(|number| is_plain(**number) && number.saturating_add(KEPT_RECORDS) < newest_now));
        old
    }

    pub fn begin_reading(&mut self, chosen: Vec<u64>) {
        self.unread = chosen.into();
    }

    /// A record whose read is to begin now.
    pub fn next_to_read(&mut self) -> Option<u64> {
        let number = self.unread.pop_front_if(|_| self.reading.len() < PARALLEL_READS)?;
        self.reading.insert(number);
        Some(number)
    }

    /// The records that are being read.
    pub fn reading(&self) -> &BTreeSet<u64> {
        &self.reading
    }

    /// That record has been read. One that is damaged may be anybody's, and stays.
    pub fn handle_read(&mut self, number: u64, is_ours: bool) {
        self.reading.remove(&number);
        self.ours.extend(is_ours.then_some(number));
    }

    /// The read has failed. A later listing chooses that record again, and the rest go on.
    pub fn put_off(&mut self, number: u64) {
        self.reading.remove(&number);
        self.undeleted.push(number);
    }

    /// The records to delete, once there is none left to read.
    pub fn take_ours(&mut self) -> Vec<u64> {
        std::mem::take(&mut self.ours)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn numbers<const N: usize>(runs: [RangeInclusive<u64>; N]) -> Vec<u64> {
        runs.into_iter().flatten().collect()
    }

    #[test]
    fn a_listing_of_any_speed_deletes_what_was_old_when_it_began_but_no_fence() {
        let rows = [
            (numbers([1..=40]), 40, numbers([6..=9, 11..=31])),
            (numbers([1..=40]), 5_000, numbers([6..=9, 11..=40])),
            // A directory is read in no order.
            (numbers([10..=10, 30..=40, 45..=45, 60..=61]), 70, numbers([30..=40])),
            // Another job's store, which has our last two records.
            (numbers([11..=20, 39..=40]), 40, vec![]),
            (numbers([11..=20]), 40, vec![]),
        ];
        for (listed, newest_now, expected) in rows {
            assert_eq!(OldRecords::new(10, 6..=9).choose(&listed, 40, newest_now), expected, "{listed:?}");
        }
    }

    #[test]
    fn every_record_is_read_and_only_ours_are_deleted() {
        let (mut records, mut read) = (OldRecords::new(10, 6..=9), Vec::new());
        records.begin_reading(numbers([6..=9, 11..=20]));
        while let Some(number) = records.next_to_read() {
            read.push(number);
            records.handle_read(number, ![7, 11, 15].contains(&number));
        }
        assert_eq!((read, records.take_ours()), (numbers([6..=9, 11..=20]), numbers([6..=6, 8..=9, 12..=14, 16..=20])));
    }

    #[test]
    fn records_that_a_failed_deletion_left_behind_a_gap_are_deleted_later() {
        let mut records = OldRecords::new(10, 6..=9);
        records.handle_undeleted(&numbers([11..=31]));
        assert_eq!(records.choose(&numbers([10..=14, 32..=42]), 42, 42), numbers([11..=14, 32..=33]));
    }
}

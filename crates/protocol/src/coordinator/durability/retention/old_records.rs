//! Which commit records are deleted from the store.
//!
//! A record's name doesn't say whose it is, so records are deleted only after a listing has shown the store to be ours.
//! Each listing is judged by what was committed when it began, and so takes away all before that, however slow it is.
//!
//! Two jobs may have met in a store that was emptied, and their numbers then make one run. So each record of the last term
//! is read before it is deleted, and this term's are read until one is found to be ours.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

/// The newest records are kept, so that a listing that is under way can't miss them all.
const KEPT_RECORDS: u64 = 8;

#[derive(Clone, Debug)]
pub struct OldRecords {
    /// The sequence number of this term's first record.
    fence: u64,
    /// The sequence numbers of the last term's records after its fence, up to the one that this term adopted.
    inherited: RangeInclusive<u64>,
    /// Those of a deletion that failed. It may have left gaps, which would hide them from later listings.
    undeleted: Vec<u64>,
    /// Of those that were chosen last, the ones that are yet to be read, and the ones that are known to be ours.
    unread: VecDeque<u64>,
    ours: Vec<u64>,
}

impl OldRecords {
    pub fn new(fence: u64, inherited: RangeInclusive<u64>) -> Self {
        Self { fence, inherited, undeleted: Vec::new(), unread: VecDeque::new(), ours: Vec::new() }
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

    pub fn next_to_read(&self) -> Option<u64> {
        self.unread.front().copied()
    }

    /// That record has been read. One that is damaged may be anybody's, and stays.
    pub fn handle_read(&mut self, is_ours: bool) {
        let Some(number) = self.unread.pop_front().filter(|_| is_ours) else { return };
        self.ours.push(number);
        if number > self.fence {
            self.ours.extend(self.unread.drain(..));
        }
    }

    /// The read has failed. A later listing chooses that record again, and the rest go on.
    pub fn put_off(&mut self) {
        self.undeleted.extend(self.unread.pop_front());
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
    fn records_that_a_failed_deletion_left_behind_a_gap_are_deleted_later() {
        let mut records = OldRecords::new(10, 6..=9);
        records.handle_undeleted(&numbers([11..=31]));
        assert_eq!(records.choose(&numbers([10..=14, 32..=42]), 42, 42), numbers([11..=14, 32..=33]));
    }
}

//! Sets of sample positions.

use std::fmt;
use std::ops::Range;

/// Sorted ranges that neither overlap nor touch.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Samples(Vec<Range<u64>>);

impl Samples {
    /// The union of the ranges, and the positions that are in more than one.
    pub fn gather(ranges: impl IntoIterator<Item = Range<u64>>) -> (Self, Self) {
        let mut ranges: Vec<_> = ranges.into_iter().filter(|range| !range.is_empty()).collect();
        ranges.sort_unstable_by_key(|range| range.start);
        let (mut union, mut twice) = (Self::default(), Self::default());
        for range in ranges {
            if let Some(last) = union.0.last().filter(|last| range.start < last.end) {
                twice.extend(range.start..range.end.min(last.end));
            }
            union.extend(range);
        }
        (union, twice)
    }

    pub fn of(ranges: &[Range<u64>]) -> Self {
        Self::gather(ranges.iter().cloned()).0
    }

    /// What a cursor says has been committed.
    pub fn committed(next: u64, owed: &[Range<u64>]) -> Self {
        Self::gather(std::iter::once(0..next)).0.without(&Self::of(owed))
    }

    /// Adds a range that starts no earlier than any here.
    fn extend(&mut self, range: Range<u64>) {
        match self.0.last_mut() {
            Some(last) if range.start <= last.end => last.end = last.end.max(range.end),
            _ => self.0.push(range),
        }
    }

    pub fn without(&self, other: &Self) -> Self {
        let mut kept = Vec::new();
        for range in &self.0 {
            let mut start = range.start;
            let first = other.0.partition_point(|hole| hole.end <= range.start);
            for hole in other.0[first..].iter().take_while(|hole| hole.start < range.end) {
                kept.extend((start < hole.start).then_some(start..hole.start));
                start = hole.end;
            }
            kept.extend((start < range.end).then_some(start..range.end));
        }
        Self(kept)
    }

    /// Removes and returns the lowest `count`, or all if there are fewer.
    pub fn take(&mut self, mut count: u64) -> Self {
        let mut taken = Self::default();
        for range in &self.0 {
            let part = count.min(range.end - range.start);
            taken.0.extend((part > 0).then_some(range.start..range.start + part));
            count -= part;
        }
        *self = self.without(&taken);
        taken
    }

    pub fn ranges(&self) -> &[Range<u64>] {
        &self.0
    }

    pub fn len(&self) -> u64 {
        self.0.iter().map(|range| range.end - range.start).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl fmt::Display for Samples {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let shown = self.0.len().min(4);
        write!(f, "{:?}{}", &self.0[..shown], if shown < self.0.len() { " and more" } else { "" })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overlaps_are_found_and_neighbours_merge() {
        let (union, twice) = Samples::gather([8..12, 0..4, 4..6, 10..20, 11..13, 30..30]);
        assert_eq!((union.ranges(), twice.ranges()), (&[0..6, 8..20][..], std::slice::from_ref(&(10..13))));
    }

    #[test]
    fn holes_are_cut_and_the_lowest_are_taken() {
        let mut committed = Samples::committed(20, &[0..2, 5..8, 18..25]);
        assert_eq!(committed.ranges(), [2..5, 8..18]);
        assert_eq!(committed.take(4).ranges(), [2..5, 8..9]);
        assert_eq!((committed.len(), committed.ranges()[0].start), (9, 9));
    }
}

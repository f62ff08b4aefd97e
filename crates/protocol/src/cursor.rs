//! Which samples have been consumed, and who gets which next.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::Step;

/// A set of sample positions, as sorted ranges that neither touch nor overlap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Samples(SmallVec<[Range<u64>; 1]>);

impl Samples {
    pub fn ranges(&self) -> &[Range<u64>] {
        &self.0
    }

    pub fn len(&self) -> u64 {
        self.0.iter().map(|range| range.end.saturating_sub(range.start)).fold(0, u64::saturating_add)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = u64> + '_ {
        self.0.iter().cloned().flatten()
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        self.without(other).len() < self.len()
    }

    #[must_use]
    pub fn shared_with(&self, other: &Self) -> Self {
        self.without(&self.without(other))
    }

    /// Adds a range that starts no earlier than the last one.
    fn push(&mut self, range: Range<u64>) {
        match self.0.last_mut() {
            _ if range.is_empty() => {}
            Some(last) if range.start <= last.end => last.end = last.end.max(range.end),
            _ => self.0.push(range),
        }
    }

    #[must_use]
    pub fn without(&self, other: &Self) -> Self {
        let mut rest = Self::default();
        let mut holes = other.0.iter().peekable();
        for range in &self.0 {
            let mut start = range.start;
            while let Some(hole) = holes.peek().filter(|hole| hole.start < range.end) {
                rest.push(start..hole.start);
                start = start.max(hole.end);
                if hole.end > range.end {
                    break;
                }
                holes.next();
            }
            rest.push(start..range.end);
        }
        rest
    }
}

impl From<Range<u64>> for Samples {
    fn from(range: Range<u64>) -> Self {
        let mut samples = Self::default();
        samples.push(range);
        samples
    }
}

impl FromIterator<Range<u64>> for Samples {
    fn from_iter<I: IntoIterator<Item = Range<u64>>>(ranges: I) -> Self {
        let mut ranges: Vec<_> = ranges.into_iter().collect();
        ranges.sort_unstable_by_key(|range| range.start);
        let mut samples = Self::default();
        ranges.into_iter().for_each(|range| samples.push(range));
        samples
    }
}

/// How a job consumes samples. Without a global batch, each member takes its own batch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Pace {
    pub global_batch: Option<u64>,
    /// The job ends once this many are consumed.
    pub limit: Option<u64>,
    /// Samples are dealt in whole multiples of this, except for the job's very last.
    #[serde(default)]
    pub micro_batch: Option<u64>,
}

impl Pace {
    /// How many samples each member gets in a step, given the members' batches in rank order and the samples that are
    /// `left`. A last step that is short is shared as evenly as the batches allow.
    pub fn quotas(&self, batches: &[u64], left: Option<u64>) -> Vec<u64> {
        let Some(size) = self.micro_batch.filter(|size| *size > 1) else { return self.even_quotas(batches, left) };
        let in_micro_batches = Self { global_batch: self.global_batch.map(|total| total / size), ..*self };
        let batches: Vec<u64> = batches.iter().map(|batch| batch / size).collect();
        self.in_samples(in_micro_batches.even_quotas(&batches, left.map(|left| left.div_ceil(size))), left)
    }

    /// Turns counts of micro-batches into counts of samples. The last is short if no more samples are `left`.
    pub(crate) fn in_samples(&self, mut quotas: Vec<u64>, left: Option<u64>) -> Vec<u64> {
        let mut left = left.unwrap_or(u64::MAX);
        for quota in &mut quotas {
            *quota = quota.saturating_mul(self.unit()).min(left);
            left -= *quota;
        }
        quotas
    }

    fn even_quotas(&self, batches: &[u64], left: Option<u64>) -> Vec<u64> {
        let members = batches.len() as u64;
        let share = |total: u64, rank: u64| total / members + u64::from(rank < total % members);
        let full = |(batch, rank): (&u64, u64)| self.global_batch.map_or(*batch, |total| share(total, rank));
        let mut quotas: Vec<u64> = batches.iter().zip(0..).map(full).collect();
        let Some(mut left) = left.filter(|left| *left < total(&quotas)) else { return quotas };
        // What a small batch can't take, and what is left by rounding, goes to the larger batches and the lower ranks.
        let mut ranks: Vec<usize> = (0..quotas.len()).rev().collect();
        ranks.sort_by_key(|rank| quotas[*rank]);
        for (rank, unserved) in ranks.into_iter().zip((1..=members).rev()) {
            quotas[rank] = quotas[rank].min(left / unserved);
            left -= quotas[rank];
        }
        quotas
    }
}

/// The sum of some counts of samples.
pub fn total(counts: &[u64]) -> u64 {
    counts.iter().copied().fold(0, u64::saturating_add)
}

/// The consumed samples are exactly `0..next` less `owed` and `skipped`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cursor {
    pub next: u64,
    /// Samples of lost workers. They are handed out before fresh ones.
    pub owed: Samples,
    /// Samples that a fork has left out. They are never dealt, and never owed. They may lie on either side of `next`.
    #[serde(default)]
    pub skipped: Samples,
}

impl Cursor {
    pub fn is_exhausted(&self, pace: Pace) -> bool {
        self.left(pace) == Some(0)
    }

    fn trained(&self) -> Samples {
        Samples::from(0..self.next).without(&self.owed).without(&self.skipped)
    }

    pub fn trained_count(&self) -> u64 {
        self.trained().len()
    }

    pub fn trained_among(&self, samples: &Samples) -> Samples {
        samples.shared_with(&self.trained())
    }

    /// Those of the `samples` that are yet to be consumed.
    pub fn unconsumed(&self, samples: &Samples) -> Samples {
        samples.without(&self.trained()).without(&self.skipped)
    }

    /// Leaves out those of the `samples` that are yet to be consumed.
    pub fn skip(&mut self, samples: &Samples) {
        self.skipped = self.unconsumed(samples).0.into_iter().chain(self.skipped.0.clone()).collect();
        self.owed = self.owed.without(&self.skipped);
    }

    /// The samples that have never been dealt.
    fn fresh(&self, pace: Pace) -> Samples {
        Samples::from(self.next..pace.limit.unwrap_or(u64::MAX)).without(&self.skipped)
    }

    /// How many samples are not consumed yet, if the job has a limit.
    pub fn left(&self, pace: Pace) -> Option<u64> {
        pace.limit.map(|_| self.fresh(pace).len().saturating_add(self.owed.len()))
    }

    /// The most members that the next step can have if each is to get a sample. A global batch is the user's own choice,
    /// and limits nothing before the last step.
    pub fn most_members(&self, pace: Pace) -> usize {
        let is_limiting = |left: &u64| *left > 0 && pace.global_batch.is_none_or(|batch| *left <= batch);
        self.left(pace).filter(is_limiting).and_then(|left| usize::try_from(left).ok()).unwrap_or(usize::MAX)
    }

    /// Consumes the first `count` samples that are left, or all of them if there are fewer.
    pub fn take(&mut self, mut count: u64, pace: Pace) -> Samples {
        let mut taken = Samples::default();
        while let Some(first) = self.owed.0.first_mut().filter(|_| count > 0) {
            let end = first.end.min(first.start.saturating_add(count));
            count -= end - first.start;
            taken.push(first.start..end);
            first.start = end;
            if first.is_empty() {
                self.owed.0.remove(0);
            }
        }
        for range in self.fresh(pace).0 {
            if count == 0 {
                break;
            }
            self.next = range.end.min(range.start.saturating_add(count));
            count -= self.next - range.start;
            taken.push(range.start..self.next);
        }
        taken
    }

    /// Consumes the given samples. Fresh ones that they jump over become owed, unless they are skipped.
    fn consume(&mut self, samples: &Samples) {
        let end = samples.0.last().map_or(0, |last| last.end).max(self.next);
        self.owed.push(self.next..end);
        self.owed = self.owed.without(samples).without(&self.skipped);
        self.next = end;
    }
}

/// Where a new job begins, if its first state is from a checkpoint.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Beginning {
    /// The last step in that state.
    pub step: Step,
    pub cursor: Cursor,
}

/// The samples of one attempt.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SampleAssignment {
    /// By rank.
    pub by_rank: Vec<Samples>,
    /// The cursor if the attempt commits.
    pub after: Cursor,
}

impl SampleAssignment {
    /// Deals to members in rank order, each given as its batch and what it held in the attempt before, if that was
    /// at the same step. A member keeps a hand that is still the right size, so that its gradients can be carried.
    /// With micro-batches it also keeps whole ones in a hand that must grow, so that DiLoCo's survivors keep their local steps.
    pub fn new(cursor: &Cursor, pace: Pace, members: &[(u64, Option<&Samples>)]) -> Self {
        let batches: Vec<u64> = members.iter().map(|(batch, _)| *batch).collect();
        let quotas = pace.quotas(&batches, cursor.left(pace));
        let may_grow = |held: u64| pace.micro_batch.is_some_and(|size| held.is_multiple_of(size));
        let fits = |held: u64, quota: u64| held == quota || (held < quota && may_grow(held));
        let hands = members.iter().zip(quotas).map(|((_, held), quota)| {
            let kept = held.filter(|hand| fits(hand.len(), quota));
            (kept, quota - kept.map_or(0, Samples::len))
        });
        Self::on_top(cursor, pace, hands.collect())
    }

    /// Deals to members in rank order, each given as the hand that it keeps and how many more samples it gets.
    pub(crate) fn on_top(cursor: &Cursor, pace: Pace, members: Vec<(Option<&Samples>, u64)>) -> Self {
        let mut after = cursor.clone();
        after.consume(&members.iter().filter_map(|(kept, _)| *kept).flat_map(|hand| hand.0.iter().cloned()).collect());
        let hands = members.into_iter().map(|(kept, more)| match kept {
            Some(hand) if more == 0 => hand.clone(),
            Some(hand) => hand.0.iter().cloned().chain(after.take(more, pace).0).collect(),
            None => after.take(more, pace),
        });
        Self { by_rank: hands.collect(), after }
    }

    pub fn total(&self) -> u64 {
        self.by_rank.iter().map(Samples::len).fold(0, u64::saturating_add)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    #[test]
    fn a_lost_workers_samples_are_owed_and_dealt_first() {
        let pace = Pace::default();
        let first = SampleAssignment::new(&Cursor::default(), pace, &[(2, None); 3]);
        let again = SampleAssignment::new(
            &Cursor::default(),
            pace,
            &[(2, Some(&first.by_rank[0])), (2, Some(&first.by_rank[2]))],
        );
        assert_eq!(again.by_rank, [first.by_rank[0].clone(), first.by_rank[2].clone()]);
        assert_eq!(again.after, Cursor { next: 6, owed: first.by_rank[1].clone(), ..Cursor::default() });
        let next = SampleAssignment::new(&again.after, pace, &[(3, None)]);
        assert_eq!(next.by_rank[0].iter().collect::<Vec<_>>(), [2, 3, 6]);
    }

    proptest! {
        #[test]
        fn only_the_last_micro_batch_of_a_job_is_short(
            (size, count, members) in (1..9u64, 1..20u64, 1..9usize),
            left in 1..200u64,
        ) {
            let pace = Pace { global_batch: Some(size * count), limit: None, micro_batch: Some(size) };
            let quotas = pace.quotas(&vec![0; members], Some(left));
            prop_assert_eq!(total(&quotas), left.min(size * count));
            let short = quotas.iter().filter(|quota| *quota % size != 0).count();
            prop_assert_eq!(short, usize::from(left < size * count && left % size != 0));
            let counts = || quotas.iter().map(|quota| quota.div_ceil(size));
            prop_assert!(counts().max() <= counts().min().map(|least| least + 1));
        }

        #[test]
        fn a_short_step_leaves_nobody_without_a_sample_while_there_are_enough(
            batches in proptest::collection::vec(1..9u64, 1..9),
            left in 1..80u64,
        ) {
            let quotas = Pace::default().quotas(&batches, Some(left));
            prop_assert_eq!(total(&quotas), left.min(total(&batches)));
            prop_assert!(quotas.iter().zip(&batches).all(|(quota, batch)| quota <= batch));
            prop_assert!(left < batches.len() as u64 || !quotas.contains(&0));
        }

        #[test]
        fn a_skipped_sample_is_never_dealt_or_owed_whoever_is_lost(
            skipped in proptest::collection::vec((0..100u64, 1..20u64), 1..4),
            steps in proptest::collection::vec(proptest::collection::vec((1..5u64, any::<bool>()), 1..9), 100),
        ) {
            let pace = Pace { limit: Some(100), ..Pace::default() };
            let skipped = Samples::from_iter(skipped.into_iter().map(|(start, count)| start..start + count));
            let (mut cursor, mut dealt) = (Cursor { next: 10, owed: (2..8).into(), ..Cursor::default() }, vec![0, 1, 8, 9]);
            let expected = Vec::from_iter((0..100).filter(|it| dealt.contains(it) || !skipped.iter().any(|other| other == *it)));
            cursor.skip(&skipped);
            for members in steps {
                let first = SampleAssignment::new(&cursor, pace, &members.iter().map(|m| (m.0, None)).collect::<Vec<_>>());
                let survivors = members.iter().zip(&first.by_rank).filter(|(m, _)| m.1).map(|(m, hand)| (m.0, Some(hand)));
                let deal = SampleAssignment::new(&cursor, pace, &survivors.chain([(1, None)]).collect::<Vec<_>>());
                dealt.extend(deal.by_rank.iter().flat_map(Samples::iter));
                cursor = deal.after;
                prop_assert!(!cursor.owed.overlaps(&skipped));
                prop_assert_eq!(cursor.trained_count(), dealt.len() as u64);
            }
            dealt.sort_unstable();
            prop_assert!(cursor.is_exhausted(pace));
            prop_assert_eq!(dealt, expected);
        }

        #[test]
        fn every_sample_is_consumed_once_whoever_is_lost(
            global_batch in proptest::option::of(1..20u64),
            limit in 1..200u64,
            steps in proptest::collection::vec(proptest::collection::vec((1..5u64, any::<bool>()), 1..9), 200),
        ) {
            let pace = Pace { global_batch, limit: Some(limit), micro_batch: None };
            let (mut cursor, mut consumed) = (Cursor::default(), BTreeSet::new());
            for members in steps {
                let first = SampleAssignment::new(&cursor, pace, &members.iter().map(|m| (m.0, None)).collect::<Vec<_>>());
                let survivors = members.iter().zip(&first.by_rank).filter(|(m, _)| m.1).map(|(m, hand)| (m.0, Some(hand)));
                let deal = SampleAssignment::new(&cursor, pace, &survivors.chain([(1, None)]).collect::<Vec<_>>());
                if let Some(batch) = global_batch {
                    prop_assert_eq!(deal.total(), batch.min(limit - consumed.len() as u64));
                }
                for sample in deal.by_rank.iter().flat_map(Samples::iter) {
                    prop_assert!(consumed.insert(sample));
                }
                cursor = deal.after;
                let owed: BTreeSet<u64> = cursor.owed.iter().collect();
                prop_assert_eq!(&consumed, &(0..cursor.next).filter(|sample| !owed.contains(sample)).collect());
            }
            prop_assert!(cursor.is_exhausted(pace));
            prop_assert_eq!(consumed.len() as u64, limit);
        }
    }
}

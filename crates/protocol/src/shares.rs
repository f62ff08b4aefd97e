//! How a global batch is shared among members that all add up passes. See journal/shares.md.
//!
//! Each micro-batch goes to the member that would finish it first, and within a step no member's hand shrinks.

use crate::cursor::{Cursor, Pace, SampleAssignment, Samples, total};

/// The time that a member needs for a sample. Only the ratios between members matter.
pub type Cost = u32;

/// No member gets more than this many times the even share, which bounds the memory of a loop that makes one pass of its hand.
const MOST_EVEN_SHARES: u64 = 2;

/// One member, as the dealing sees it.
#[derive(Clone, Copy, Debug)]
pub struct Claim<'a> {
    pub cost: Cost,
    /// Its hand in the attempt before, if that was at the same step.
    pub held: Option<&'a Samples>,
}

/// The fewest micro-batches that each of so many members gets.
fn least(units: u64, members: usize) -> u64 {
    u64::from(units >= members as u64)
}

/// Divides `units` so that the last member finishes as early as it can. Each gets at least its floor, and ties go to the
/// lower ranks. The floors must not add up to more than `units`.
fn divide(units: u64, costs: &[Cost], floors: &[u64]) -> Vec<u64> {
    let most = units.div_ceil(costs.len().max(1) as u64).saturating_mul(MOST_EVEN_SHARES);
    let done_by = |time: u128| {
        let done = move |cost: Cost| (time / u128::from(cost.max(1))).min(most.into()) as u64;
        costs.iter().zip(floors).map(move |(cost, floor)| done(*cost).max(*floor))
    };
    let slowest = costs.iter().copied().fold(1, Cost::max);
    let (mut early, mut late) = (0, u128::from(most) * u128::from(slowest));
    while late - early > 1 {
        let middle = early.midpoint(late);
        if done_by(middle).fold(0, u64::saturating_add) <= units {
            early = middle;
        } else {
            late = middle;
        }
    }
    let mut shares = Vec::from_iter(done_by(early));
    let mut left = units.saturating_sub(total(&shares));
    for (share, possible) in shares.iter_mut().zip(done_by(late)) {
        let more = (possible - *share).min(left);
        *share += more;
        left -= more;
    }
    shares
}

impl Pace {
    /// The samples in a micro-batch, which is one sample if the job names none.
    pub fn unit(&self) -> u64 {
        self.micro_batch.unwrap_or(1).max(1)
    }

    /// The samples of the next step under a global batch.
    fn step_samples(&self, left: Option<u64>) -> u64 {
        self.global_batch.unwrap_or(0).min(left.unwrap_or(u64::MAX))
    }

    /// The most work that one of the members with these costs gets of a global batch: its samples times its cost.
    pub fn longest_work(&self, costs: &[Cost]) -> Option<f64> {
        let shares = self.global_batch.map(|_| self.shares(costs, None))?;
        shares.into_iter().zip(costs).map(|(share, cost)| share as f64 * f64::from(*cost)).reduce(f64::max)
    }

    /// Like [`Self::quotas`], for the first attempt at a step whose members have these costs.
    pub fn shares(&self, costs: &[Cost], left: Option<u64>) -> Vec<u64> {
        let units = self.step_samples(left).div_ceil(self.unit());
        self.in_samples(divide(units, costs, &vec![least(units, costs.len()); costs.len()]), left)
    }
}

impl SampleAssignment {
    /// Deals a global batch to members in rank order. Each keeps its hand, and the rest is dealt on top.
    ///
    /// The exception is a joiner in the middle of a step, when the others hold every sample. It is admitted because they don't
    /// get on, so the step is dealt afresh. The hands of an attempt that can't run don't grow, which leaves samples for joiners.
    pub fn additive(cursor: &Cursor, pace: Pace, members: &[Claim], can_run: bool) -> Self {
        let (size, left) = (pace.unit(), cursor.left(pace));
        let units = pace.step_samples(left).div_ceil(size);
        let costs = Vec::from_iter(members.iter().map(|member| member.cost));
        let held = Vec::from_iter(members.iter().map(|member| member.held.map_or(0, |it| it.len().div_ceil(size))));
        let floor = |(member, held): (&Claim, &u64)| member.held.map_or(least(units, members.len()), |_| *held);
        let floors = Vec::from_iter(members.iter().zip(&held).map(floor));
        if total(&floors) > units {
            let afresh = Vec::from_iter(members.iter().map(|member| Claim { held: None, ..*member }));
            return Self::additive(cursor, pace, &afresh, can_run);
        }
        let shares = if can_run { divide(units, &costs, &floors) } else { held.clone() };
        let more = |rank: usize| (shares[rank] - held[rank]).saturating_mul(size);
        Self::on_top(cursor, pace, members.iter().enumerate().map(|(rank, member)| (member.held, more(rank))).collect())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn pace(global_batch: u64, size: u64) -> Pace {
        Pace { global_batch: Some(global_batch), limit: None, micro_batch: Some(size) }
    }

    fn deal(pace: Pace, held: &[Option<&Samples>], can_run: bool) -> Vec<Samples> {
        let members = Vec::from_iter(held.iter().map(|held| Claim { cost: 1, held: *held }));
        SampleAssignment::additive(&Cursor::default(), pace, &members, can_run).by_rank
    }

    #[test]
    fn shares_follow_speed_between_one_micro_batch_and_twice_the_even_share() {
        assert_eq!(pace(44, 4).shares(&[10, 20, 30], None), [24, 12, 8]);
        assert_eq!(pace(48, 4).shares(&[10, 10, 9_000], None), [24, 20, 4]);
        assert_eq!(pace(40, 1).shares(&[1, 100, 100, 100, 100], None), [16, 6, 6, 6, 6]);
        assert_eq!(pace(2, 1).shares(&[9, 1, 1], None), [0, 1, 1]);
        assert_eq!(total(&pace(u64::MAX, 1).shares(&[0, Cost::MAX], None)), u64::MAX);
    }

    #[test]
    fn a_survivor_keeps_its_hand_while_the_job_waits_for_a_replacement() {
        let first = deal(pace(12, 2), &[None; 3], true);
        let waiting = deal(pace(12, 2), &[Some(&first[0]), Some(&first[2])], false);
        assert_eq!(deal(pace(12, 2), &[Some(&waiting[0]), None, Some(&waiting[1])], true), first);
    }

    #[test]
    fn a_joiner_gets_samples_even_if_the_others_held_them_all() {
        let alone = deal(pace(12, 2), &[None], true);
        assert_eq!(deal(pace(12, 2), &[Some(&alone[0]), None], true), [(0..6).into(), (6..12).into()]);
    }

    proptest! {
        #[test]
        fn members_of_one_speed_get_the_even_shares(
            (size, count, members, cost) in (1..9u64, 1..40u64, 1..9usize, 1..5_000u32),
            left in proptest::option::of(1..200u64),
        ) {
            let pace = pace(size * count, size);
            prop_assert_eq!(pace.shares(&vec![cost; members], left), pace.quotas(&vec![0; members], left));
        }

        #[test]
        fn no_hand_shrinks_and_every_attempt_has_the_steps_samples(
            (size, count, limit) in (1..5u64, 1..40u64, 1..200u64),
            members in proptest::collection::vec((1..5_000u32, 0..4usize), 1..9),
        ) {
            let pace = Pace { limit: Some(limit), ..pace(size * count, size) };
            let cursor = Cursor { next: 9, owed: (2..5).into(), skipped: (11..14).into() };
            let samples = cursor.clone().take(size * count, pace);
            let mut hands = vec![Samples::default(); members.len()];
            for attempt in 0..4 {
                let ranks = Vec::from_iter((0..members.len()).filter(|rank| *rank == 0 || members[*rank].1 >= attempt));
                let claims = Vec::from_iter(ranks.iter().map(|it| Claim { cost: members[*it].0, held: (attempt > 0).then(|| &hands[*it]) }));
                let costs = Vec::from_iter(claims.iter().map(|claim| claim.cost));
                let deal = SampleAssignment::additive(&cursor, pace, &claims, true);
                let sizes = Vec::from_iter(deal.by_rank.iter().map(Samples::len));
                prop_assert!(attempt > 0 || sizes == pace.shares(&costs, cursor.left(pace)));
                prop_assert!(sizes.iter().filter(|it| *it % size != 0).count() <= 1);
                prop_assert_eq!(deal.total(), samples.len());
                prop_assert_eq!(&Samples::from_iter(deal.by_rank.iter().flat_map(|it| it.ranges().to_vec())), &samples);
                for (rank, hand) in ranks.into_iter().zip(deal.by_rank) {
                    prop_assert!(hands[rank].without(&hand).is_empty());
                    hands[rank] = hand;
                }
            }
        }
    }
}

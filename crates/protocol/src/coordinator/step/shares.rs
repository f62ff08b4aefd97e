//! When the shares of an additive job change, and by which costs they are then dealt. See journal/shares.md.
//!
//! New shares spoil what the workers have prefetched, so they must be worth that price. It is a quarter of a step, up to half a
//! second, or as much more as the last changes were seen to cost.
//!
//! | when | the shares change |
//! | --- | --- |
//! | the present ones have wasted the price, beyond a hundredth of each step | always |
//! | members join or leave, which spoils the prefetching anyway | unless the shares are even |
//! | a joiner has taken its first step, for which its speed was a guess | unless they are even, or the price is not soon won back |

use std::collections::BTreeMap;
use std::time::Duration;

use super::estimate::Estimate;
use super::negotiation::Negotiation;
use crate::WorkerId;
use crate::coordinator::Context;
use crate::cursor::Samples;
use crate::job_state::JobState;
use crate::membership::{Membership, Proposal};
use crate::removal::RemovalCause;
use crate::shares::Cost;

/// The part of each step whose waste is taken for noise.
const TOLERATED: f64 = 0.01;
/// The least price of new shares: this part of a step, within these bounds in seconds.
const LEAST_PRICE: (f64, [f64; 2]) = (0.25, [0.05, 0.5]);
/// Speeds drift with time and not with steps. So only the steps of so many milliseconds count, and at least so many steps.
const RECENT: (u32, usize) = (10_000, 3);
/// A guess at a joiner's speed is corrected at once if that wins the price back within so many steps.
const SOON: f64 = 32.0;
/// A step that was repeated is not measured, unless so many in a row were, as they are when steps are long and losses frequent.
const MOST_UNMEASURED: u32 = 3;
/// The cost of the quickest member.
const LEAST_COST: f64 = 1_000.0;

#[derive(Clone, Debug, Default)]
pub struct Shares {
    /// The seconds that a sample takes each of the members, and of former ones that are alive.
    speeds: BTreeMap<WorkerId, Estimate>,
    /// The seconds that other shares would have saved lately.
    wasted_s: f64,
    repeated_steps: u32,
    /// If the shares have just changed, how long the work of a step should take with them.
    expected_s: Option<f64>,
    /// How many seconds longer it took after the last changes.
    price: Estimate,
}

impl Shares {
    /// A step is about to be agreed, with this proposal. Returns new costs, by rank in the next step.
    pub fn end_step(&mut self, cx: &Context, attempt: &Negotiation, proposal: Option<&Proposal>) -> Option<Vec<Cost>> {
        let job = &cx.job;
        if !job.is_additive() {
            *self = Self::default();
            return None;
        }
        self.repeated_steps = if attempt.is_first_attempt { 0 } else { self.repeated_steps.saturating_add(1) };
        let is_measured = attempt.is_first_attempt || self.repeated_steps >= MOST_UNMEASURED;
        self.expected_s.take_if(|_| !attempt.is_first_attempt);
        let is_due = is_measured && self.measure(job, &attempt.work_times());
        let next = proposal.map(|proposal| job.membership.changed_by(proposal));
        if next.is_some() {
            self.expected_s = None;
            let is_alive = |it: &WorkerId| Some(cx.fleet.get(it.host)?.roster.as_ref()?.alive.contains(&it.serial));
            self.speeds.retain(|worker, _| is_alive(worker) == Some(true));
        }
        // A member that was removed as late returns with a smaller share, even to a job whose shares are even.
        let is_free = proposal.is_some_and(|proposal| {
            let is_any_known = proposal.join.iter().flat_map(|it| it.workers()).any(|it| self.is_far_slower(it, job));
            !job.costs.is_empty() || is_any_known
        });
        if !is_due && !is_free {
            return None;
        }
        self.wasted_s = 0.0;
        self.costs(job, next.as_ref().unwrap_or(&job.membership))
    }

    /// Members are about to be removed from an attempt that has `lasted` so long. Those that are late may just be slow, and
    /// are at least as slow as that.
    pub fn handle_losses(&mut self, job: &JobState, proposal: &Proposal, lasted: Duration) {
        for (worker, hand) in job.membership.workers().zip(&job.assignment.by_rank).filter(|_| job.is_additive()) {
            if let Some(seconds) = per_sample(lasted, hand)
                && proposal.causes.get(&worker) == Some(&RemovalCause::Late)
            {
                self.speeds.insert(worker, Estimate::of(seconds));
            }
        }
    }

    /// Takes each member's time in a step, by rank. Returns whether new shares are worth their price.
    fn measure(&mut self, job: &JobState, times: &[Duration]) -> bool {
        let hands = &job.assignment.by_rank;
        for ((worker, hand), time) in job.membership.workers().zip(hands).zip(times) {
            if let Some(seconds) = per_sample(*time, hand) {
                self.speeds.entry(worker).or_default().add(seconds);
            }
        }
        if let Some((expected_s, took)) = self.expected_s.take().zip(times.iter().max()) {
            self.price.add((took.as_secs_f64() - expected_s).max(0.0));
        }
        let Some(costs) = self.costs(job, &job.membership) else { return false };
        // Both are judged by this step's own times, so shares that only follow the noise of earlier steps gain nothing.
        let lasts = |shares: Vec<u64>| {
            let each = shares.into_iter().zip(hands).zip(times);
            each.filter_map(|((share, hand), time)| Some(per_sample(*time, hand)? * share as f64)).fold(0.0, f64::max)
        };
        let (present_s, best_s) = (lasts(job.quotas(None)), lasts(job.pace.shares(&costs, None)));
        let step_s = best_s.max(f64::from(job.typical_ms) / 1e3);
        let waste_s = present_s - best_s - TOLERATED * step_s;
        self.wasted_s = (self.wasted_s + waste_s).max(0.0);
        let was_guessed = !job.newcomers.is_empty() && !job.costs.is_empty();
        let (part, [lowest_s, highest_s]) = LEAST_PRICE;
        let price_s = (part * step_s).clamp(lowest_s, highest_s).max(self.price.median().unwrap_or(0.0));
        let is_due = self.wasted_s >= price_s || (was_guessed && waste_s * SOON >= price_s);
        self.expected_s = is_due.then_some(best_s);
        is_due
    }

    /// By rank. A worker that has not been measured counts as another of its host, or else as the slowest member.
    fn costs(&self, job: &JobState, membership: &Membership) -> Option<Vec<Cost>> {
        let steps = RECENT.1.max((RECENT.0 / job.typical_ms.max(1)) as usize);
        let known = Vec::from_iter(membership.workers().map(|worker| {
            let of_host = || self.speeds.range(WorkerId { serial: 0, ..worker }..).next();
            let of_host = || of_host().filter(|(other, _)| other.host == worker.host).map(|(_, speed)| speed);
            self.speeds.get(&worker).or_else(of_host)?.median_of_last(steps)
        }));
        let quickest = known.iter().flatten().copied().reduce(f64::min)?;
        let slowest = known.iter().flatten().copied().reduce(f64::max)?;
        Some(known.iter().map(|it| (it.unwrap_or(slowest) / quickest * LEAST_COST).round() as Cost).collect())
    }

    /// Whether this worker is known to need twice as long as any member.
    fn is_far_slower(&self, worker: WorkerId, job: &JobState) -> bool {
        let seconds = |worker| self.speeds.get(&worker)?.median();
        seconds(worker).is_some_and(|own| job.membership.workers().filter_map(seconds).all(|it| own >= 2.0 * it))
    }
}

fn per_sample(time: Duration, hand: &Samples) -> Option<f64> {
    (!hand.is_empty() && !time.is_zero()).then(|| time.as_secs_f64() / hand.len() as f64)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cursor::Pace;
    use crate::job_state::Body;
    use crate::membership::{HostInfo, HostMembers, Member};

    /// Runs 400 steps of 32 members with 32 samples each, where `cost` has the seconds that a rank needs for a sample in a
    /// step. Returns how often the shares changed, and the part of the time that perfect shares would have taken.
    /// The step after a change takes `reload_s` longer.
    fn run(reload_s: f64, cost: impl Fn(u32, u32) -> f64) -> (u32, f64) {
        let members = (0..32).map(|serial| Member { serial, additive: true, ..Member::default() }).collect();
        let pace = Some(Pace { global_batch: Some(1_024), ..Pace::default() });
        let join = vec![HostMembers { host: HostInfo::default(), members }];
        let mut job = JobState::default();
        job.open(Some(&Proposal { join, pace, ..Proposal::default() }), None);
        let (mut shares, mut changes, mut took_s, mut least_s) = (Shares::default(), 0, 0.0, 0.0);
        for step in 0..400 {
            let seconds = Vec::from_iter((0..32).map(|rank| cost(rank, step)));
            let hands = job.assignment.by_rank.iter().zip(&seconds);
            let extra_s = if shares.expected_s.is_some() { reload_s } else { 0.0 };
            let times = hands.map(|(hand, each)| Duration::from_secs_f64(hand.len() as f64 * each + extra_s));
            let times = Vec::from_iter(times);
            took_s += times.iter().max().unwrap().as_secs_f64();
            least_s += 1_024.0 / seconds.iter().map(|each| 1.0 / each).sum::<f64>();
            let costs = shares.measure(&job, &times).then(|| shares.costs(&job, &job.membership).unwrap());
            if costs.is_some() {
                (changes, shares.wasted_s) = (changes + 1, 0.0);
            }
            let step = job.next_step(Vec::new(), 0, 0, Default::default()).into();
            let typical_ms = times.iter().max().unwrap().as_millis() as u32;
            let body = Body::Agree {
                step,
                proposal: None,
                listeners: Vec::new(),
                typical_ms,
                costs,
                untested: Default::default(),
            };
            job.apply(&job.entry(body)).unwrap();
        }
        (changes, least_s / took_s)
    }

    fn noise(rank: u32, step: u32) -> f64 {
        crate::saved::part_hash(rank.into(), &step.to_le_bytes()) as f64 / u64::MAX as f64 * 2.0 - 1.0
    }

    #[test]
    fn noise_and_hiccups_leave_even_shares_alone() {
        assert_eq!(run(0.0, |rank, step| 0.01 * (1.0 + 0.1 * noise(rank, step))).0, 0);
        assert_eq!(run(0.0, |rank, step| if step % 10 == 9 && rank == 0 { 0.2 } else { 0.01 }).0, 0);
    }

    #[test]
    fn steady_speeds_change_the_shares_once() {
        let (changes, efficiency) = run(0.0, |rank, _| 0.01 * f64::from(1 + rank % 3));
        assert!(changes == 1 && efficiency > 0.97, "{changes} changes, {efficiency}");
    }

    fn drifting(rank: u32, step: u32) -> f64 {
        0.01 * (2.0 + (f64::from(step) / 200.0 + f64::from(rank)).sin()) * (1.0 + 0.02 * noise(rank, step))
    }

    #[test]
    fn shares_change_less_often_if_that_makes_the_loaders_start_again() {
        let (cheap, dear) = (run(0.0, drifting), run(2.0, drifting));
        assert!(dear.0 * 2 <= cheap.0 && dear.1 > 0.8, "{cheap:?}, {dear:?}");
    }

    #[test]
    fn long_steps_are_dealt_by_their_last_few() {
        let swing = |rank, step| 1.0 + 0.1 * (f64::from(step) / 4.0 + f64::from(rank)).sin();
        let (_, efficiency) = run(0.0, |rank, step| 0.15 * swing(rank, step));
        assert!(efficiency > 0.91, "{efficiency}");
    }

    #[test]
    fn drifting_speeds_are_followed_with_few_changes() {
        let (changes, efficiency) = run(0.0, drifting);
        assert!(changes <= 400 / 12 && efficiency > 0.92, "{changes} changes, {efficiency}");
    }
}

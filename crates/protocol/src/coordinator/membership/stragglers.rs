//! Members that are never late enough to be removed, but so slow in every step that they cost more than they bring.
//!
//! They are let go at a commit, which voids nothing, and tried again later like anyone who was removed.

use std::collections::BTreeMap;
use std::time::Duration;

use super::verdict::Verdict;
use crate::WorkerId;
use crate::clock::ms;
use crate::cursor::Pace;
use crate::removal::RemovalCause;
use crate::shares::Cost;

/// A small job may have members with different duties, and can spare none.
const LEAST_MEMBERS: usize = 16;
/// A member lags if it is still at work this many tenths of most members' time into the step, and this long after them.
const LAG_TENTHS: u32 = 13;
pub const LEAST_LAG: Duration = ms(100);
/// It must do so in this many steps running, and have cost this much time in them. The worst step doesn't count, since it
/// may be a hiccup. Once is enough for a known one.
const HABIT: (u32, Duration) = (2, ms(900));

/// One member in one step.
#[derive(Clone, Copy, Debug)]
pub struct Runner {
    pub worker: WorkerId,
    pub samples: u64,
    pub cost: Cost,
    /// It was removed for being slow, and has only just returned. One that has kept up since may only have had a hiccup.
    pub known: bool,
}

/// The members to let go.
pub struct Laggards {
    pub workers: Vec<WorkerId>,
    pub verdict: Verdict,
    /// For how long they must stay out for that to cost as much as one more step with them.
    pub absence: Duration,
}

#[derive(Clone, Debug, Default)]
pub struct Stragglers {
    /// How far into the attempt each member was last known to be at work while most waited.
    at_work: BTreeMap<WorkerId, Duration>,
    habits: BTreeMap<WorkerId, Habit>,
}

/// For how many steps running a member has lagged, by how much in all, and by how much at worst.
#[derive(Clone, Copy, Debug, Default)]
pub struct Habit {
    steps: u32,
    cost: Duration,
    worst: Duration,
}

impl Habit {
    pub fn with(self, lag: Duration) -> Self {
        Self { steps: self.steps + 1, cost: self.cost + lag, worst: self.worst.max(lag) }
    }

    pub fn is_costly(self) -> bool {
        self.cost - self.worst >= HABIT.1
    }
}

/// Whether one who is done at `until` lags behind those who were done at `most`.
pub fn lags(until: Duration, most: Duration) -> bool {
    until >= (most * LAG_TENTHS / 10).max(most + LEAST_LAG)
}

impl Stragglers {
    pub fn next_attempt(&mut self) {
        self.at_work.clear();
    }

    pub fn handle_at_work(&mut self, worker: WorkerId, into_attempt: Duration) {
        self.at_work.insert(worker, into_attempt);
    }

    /// This member's time in the open attempt is not held against it.
    pub fn excuse(&mut self, worker: WorkerId) {
        self.at_work.remove(&worker);
    }

    /// Ends a step, in which most of `members` (by rank) were done after `most`.
    pub fn judge(&mut self, members: &[Runner], most: Duration, pace: Pace) -> Option<Laggards> {
        let (at_work, habits) = (std::mem::take(&mut self.at_work), std::mem::take(&mut self.habits));
        for (worker, until) in at_work.iter().filter(|(_, until)| lags(**until, most)) {
            self.habits.insert(*worker, habits.get(worker).copied().unwrap_or_default().with(*until - most));
        }
        let has_habit = |runner: &&Runner| {
            self.habits.get(&runner.worker).is_some_and(|habit| runner.known || habit.steps >= HABIT.0)
        };
        let (slow, rest): (Vec<&Runner>, Vec<&Runner>) = members.iter().partition(has_habit);
        let is_dear = slow.iter().any(|runner| runner.known || self.habits[&runner.worker].is_costly());
        // Programs give rank 0 extra work, which would pass to the next rank 0.
        let is_a_role = matches!(slow[..], [only] if only.worker == members[0].worker);
        if !is_dear || is_a_role || members.len() < LEAST_MEMBERS || slow.len() > members.len() / 4 {
            return None;
        }
        let effort = |runners: &[&Runner]| {
            let slowest = runners.iter().filter_map(|runner| at_work.get(&runner.worker).copied()).max();
            (runners.iter().map(|runner| runner.samples as f64).sum::<f64>(), slowest.unwrap_or(most).max(most))
        };
        let ((ours, our_time), (theirs, their_time)) = (effort(&rest), effort(&slow));
        let samples_in_our_time = match pace.longest_work(&Vec::from_iter(rest.iter().map(|runner| runner.cost))) {
            // The rest would get the samples of those who leave, and the step would last as long as the longest work.
            Some(longest) => {
                let work = rest.iter().map(|runner| runner.samples as f64 * f64::from(runner.cost));
                (ours + theirs) * work.reduce(f64::max)? / longest
            }
            None => ours,
        };
        let share = samples_in_our_time / (ours + theirs);
        let verdict = Verdict::of_cost(RemovalCause::Straggler, their_time, our_time, share)?;
        let absence = (their_time - our_time).saturating_mul(((ours + theirs) / theirs.max(1.0)) as u32);
        Some(Laggards { workers: slow.iter().map(|runner| runner.worker).collect(), verdict, absence })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::HostId;

    /// Runs steps of 300 ms among `count` members. `slow` gives a step's late ranks and their times. Returns the first
    /// step after which any are let go, and their ranks.
    fn run(count: u32, slow: impl Fn(u32) -> Vec<(u32, u64)>) -> Option<(u32, Vec<u32>)> {
        let worker = |serial| WorkerId { host: HostId::default(), serial };
        let members: Vec<_> =
            (0..count).map(|rank| Runner { worker: worker(rank), samples: 8, cost: 1, known: false }).collect();
        let mut stragglers = Stragglers::default();
        (1..100).find_map(|step| {
            slow(step).into_iter().for_each(|(rank, time)| stragglers.handle_at_work(worker(rank), ms(time)));
            let gone = stragglers.judge(&members, ms(300), Pace::default())?.workers;
            Some((step, gone.iter().map(|worker| worker.serial).collect()))
        })
    }

    #[test]
    fn members_at_half_speed_go_once_they_have_cost_a_second() {
        assert_eq!(run(32, |_| vec![(4, 600), (5, 590), (6, 330)]), Some((4, vec![4, 5])));
    }

    #[test]
    fn under_a_global_batch_a_member_goes_only_if_the_step_would_be_shorter() {
        let goes = |samples: u64, time: u64| {
            let pace = Pace { global_batch: Some(23 * 4 + samples), micro_batch: Some(4), limit: None };
            let worker = |serial| WorkerId { host: HostId::default(), serial };
            let mut members =
                Vec::from_iter((0..24).map(|rank| Runner { worker: worker(rank), samples: 4, cost: 1, known: true }));
            members[1].samples = samples;
            let mut stragglers = Stragglers::default();
            stragglers.handle_at_work(worker(1), ms(time));
            stragglers.judge(&members, ms(300), pace).is_some()
        };
        assert_eq!([goes(8, 600), goes(4, 600), goes(4, 900)], [false, false, true]);
    }

    #[test]
    fn nobody_goes_for_lateness_that_moves_around_or_that_is_not_theirs_alone() {
        assert_eq!(run(32, |step| vec![(1 + step % 31, 1_900)]), None);
        assert_eq!(run(32, |step| vec![(1, 600), (2 + step % 30, 580)]), None);
    }

    #[test]
    fn one_long_step_beside_a_slightly_late_one_is_no_habit() {
        let times = [450, 1_900];
        assert_eq!(run(32, |step| times.get(step as usize - 1).map(|time| (4, *time)).into_iter().collect()), None);
    }

    #[test]
    fn rank_0_a_small_job_and_a_large_share_are_waited_for() {
        assert_eq!(run(32, |_| vec![(0, 900)]), None);
        assert_eq!(run(8, |_| vec![(3, 900)]), None);
        assert_eq!(run(32, |_| (1..12).map(|rank| (rank, 900)).collect()), None);
    }
}

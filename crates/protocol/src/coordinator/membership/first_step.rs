//! Time limits for a first step: a newcomer's, or anyone's while the job has no typical step time.
//!
//! A first step may take minutes for good reason, such as compilation, so no fixed limit can tell it from a hang. The
//! only evidence is how long other members took.
//!
//! | who has finished computing | what the leader does |
//! | --- | --- |
//! | at least half | removes the rest once they have taken 4 times as long, and at least 5 s more |
//! | fewer, who may just have had a warm cache | the same, but at least 30 s more |
//! | only members without samples or without a vote, who say nothing of a step's time | the same, but at least 60 s more, as for a spare, unless their `timeout` ends sooner |
//! | nobody, and learners are ready | admits the learners after 5 s, so that there is someone to compare with |
//! | nobody, and only spares are ready | swaps a spare in after 60 s, and waits twice as long before each further swap |
//! | nobody, and nobody else is ready | waits |
//!
//! The same rules apply to any later step once it is overdue, since the usual limit for stragglers needs half of the
//! members to be waiting. Otherwise a sole member that hangs would hold up any number of learners.
//!
//! Time is added up over all attempts at the step, or a fleet that loses a host every few seconds would never reach a limit.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::clock::ms;
use crate::coordinator::shared::limits::{GRACE_OF_MAJORITY, GRACE_OF_MINORITY, SWAP_AFTER};
use crate::{Step, Time, WorkerId};

/// A member may take this many times the others' time on top of it.
const GRACE_FACTOR: u32 = 3;
/// How long a job in which nobody has finished waits before it admits learners. That aborts the attempt.
pub const ADMIT_AFTER: Duration = ms(5_000);

/// A later step is overdue after this many typical steps, and at least this long.
pub const OVERDUE: (u32, Duration) = (20, ms(30_000));

/// What a member was doing at its host's last heartbeat.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Activity {
    Computing,
    /// It has called `commit`, or waits for a result.
    Waiting,
    /// It waits too, but has had no samples to compute, or has no vote and may have skipped its work.
    Idle,
    /// Its host has yet to report on the open attempt.
    Unknown,
}

#[derive(Clone, Copy, Debug)]
struct Timer {
    activity: Activity,
    computed: Duration,
}

/// How long each member has computed on the open step.
#[derive(Clone, Debug, Default)]
pub struct FirstStep {
    agreed: Step,
    updated: Time,
    timers: BTreeMap<WorkerId, Timer>,
}

/// A member that others wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Straggler {
    pub worker: WorkerId,
    /// How much longer it has computed than the slowest of those that wait.
    pub excess: Duration,
    /// The excess that is tolerated.
    pub grace: Duration,
}

/// A step in which every member is still computing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stall {
    /// How long the last to begin has computed.
    pub lasted: Duration,
    /// The member that has computed for longest.
    pub slowest: WorkerId,
}

impl FirstStep {
    /// Takes every member, at each tick while the rule applies.
    pub fn update(&mut self, now: Time, agreed: Step, members: impl Iterator<Item = (WorkerId, Activity)>) {
        let elapsed = now.saturating_sub(self.updated);
        let timer = |(worker, activity)| {
            let computed = match self.timers.get(&worker).filter(|_| agreed == self.agreed) {
                Some(timer) if activity == Activity::Computing => timer.computed + elapsed,
                Some(timer) => timer.computed,
                None => Duration::ZERO,
            };
            (worker, Timer { activity, computed })
        };
        *self = Self { agreed, updated: now, timers: members.map(timer).collect() };
    }

    /// The members that are still computing while others wait.
    pub fn stragglers(&self) -> Vec<Straggler> {
        let done = self.times(Activity::Waiting).chain(self.times(Activity::Idle));
        let Some(others) = done.map(|(_, computed)| computed).max() else { return Vec::new() };
        let least_grace = match self.times(Activity::Waiting).count() {
            0 => SWAP_AFTER,
            waiting if 2 * waiting + self.times(Activity::Idle).count() >= self.timers.len() => GRACE_OF_MAJORITY,
            _ => GRACE_OF_MINORITY,
        };
        let grace = (others * GRACE_FACTOR).max(least_grace);
        let computing = self.times(Activity::Computing);
        computing
            .map(|(worker, computed)| Straggler { worker, excess: computed.saturating_sub(others), grace })
            .collect()
    }

    /// `None` unless every member is computing on the step after `agreed`.
    pub fn stall(&self, agreed: Step) -> Option<Stall> {
        if agreed != self.agreed || self.times(Activity::Computing).count() < self.timers.len() {
            return None;
        }
        let lasted = self.times(Activity::Computing).map(|(_, computed)| computed).min()?;
        let (slowest, _) = self.times(Activity::Computing).max_by_key(|(_, computed)| *computed)?;
        Some(Stall { lasted, slowest })
    }

    fn times(&self, activity: Activity) -> impl Iterator<Item = (WorkerId, Duration)> + '_ {
        let matching = self.timers.iter().filter(move |(_, timer)| timer.activity == activity);
        matching.map(|(worker, timer)| (*worker, timer.computed))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::HostId;

    const NEVER: u64 = u64::MAX;

    fn worker(serial: usize) -> WorkerId {
        WorkerId { host: HostId::default(), serial: serial as u32 }
    }

    fn activity(computing: bool) -> Activity {
        if computing { Activity::Computing } else { Activity::Waiting }
    }

    /// The first second at which anyone is over the limit, given what each member does at each second.
    fn first_overdue(members: usize, does: impl Fn(usize, u64) -> Activity) -> Option<u64> {
        let mut first_step = FirstStep::default();
        (0..3_600).find(|&second| {
            let members = (0..members).map(|member| (worker(member), does(member, second)));
            first_step.update(Duration::from_secs(second), Step(0), members);
            first_step.stragglers().iter().any(|straggler| straggler.excess >= straggler.grace)
        })
    }

    fn first_overdue_if_they_take(seconds: &[u64]) -> Option<u64> {
        first_overdue(seconds.len(), |member, second| activity(second <= seconds[member]))
    }

    #[test]
    fn a_member_that_most_wait_for_gets_four_times_their_time_and_at_least_five_seconds_more() {
        assert_eq!(first_overdue_if_they_take(&[1, 1, NEVER]), Some(6));
        assert_eq!(first_overdue_if_they_take(&[1, NEVER]), Some(6));
        assert_eq!(first_overdue_if_they_take(&[50, 100, NEVER]), Some(400));
    }

    #[test]
    fn a_minority_waits_longer_but_not_for_ever() {
        assert_eq!(first_overdue_if_they_take(&[1, 25, 25]), None);
        assert_eq!(first_overdue_if_they_take(&[1, NEVER, NEVER]), Some(31));
    }

    #[test]
    fn a_step_that_is_slow_for_everyone_makes_nobody_overdue() {
        assert_eq!(first_overdue_if_they_take(&[300, 400, 500, 900]), None);
        assert_eq!(first_overdue_if_they_take(&[NEVER, NEVER]), None);
    }

    #[test]
    fn members_without_samples_take_over_as_late_as_a_spare_would() {
        assert_eq!(
            first_overdue(4, |member, _| if member < 2 { Activity::Computing } else { Activity::Idle }),
            Some(60)
        );
    }

    #[test]
    fn attempts_that_are_aborted_again_and_again_do_not_save_a_stuck_member() {
        let does = |member, second| match second % 4 {
            0 => Activity::Unknown,
            _ => activity(member == 0),
        };
        assert_eq!(first_overdue(3, does), Some(6));
    }

    #[test]
    fn a_stall_is_timed_from_the_last_admission_and_ends_with_a_commit() {
        let mut first_step = FirstStep::default();
        let computing = |members| (0..members).map(|member| (worker(member), Activity::Computing));
        for (second, members) in [(0, 1), (10, 1), (11, 2), (13, 2)] {
            first_step.update(Duration::from_secs(second), Step(0), computing(members));
        }
        assert_eq!(first_step.stall(Step(0)), Some(Stall { lasted: ms(2_000), slowest: worker(0) }));
        assert_eq!(first_step.stall(Step(1)), None);
        first_step.update(ms(14_000), Step(1), computing(2));
        assert_eq!(first_step.stall(Step(1)).map(|stall| stall.lasted), Some(Duration::ZERO));
        first_step.update(ms(15_000), Step(1), computing(1).chain([(worker(1), Activity::Waiting)]));
        assert_eq!(first_step.stall(Step(1)), None);
    }
}

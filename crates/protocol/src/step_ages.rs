//! How long ago the uncommitted steps were agreed, and the newest step was committed. See journal/window.md.
//!
//! These times must outlive a leader, and no clock can be compared with another. So every host and coordinator measures
//! them on its own monotonic clock, and tells others only of ages. A host and a new leader exchange theirs, and each keeps
//! the greater. That is never more than the true age, and falls short of it only by the time that messages took.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::job_state::JobState;
use crate::{AttemptId, Step, Time};

/// What one process tells another.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AgeReport {
    uncommitted: Vec<(Step, AttemptId, Duration)>,
    committed: Option<(Step, Duration)>,
}

/// The event may be older than this process, and so than its clock.
#[derive(Clone, Copy, Debug)]
struct Age {
    learned: Time,
    then: Duration,
}

impl Age {
    fn at(self, now: Time) -> Duration {
        self.then.saturating_add(now.saturating_sub(self.learned))
    }
}

#[derive(Clone, Debug, Default)]
pub struct StepAges {
    now: Time,
    uncommitted: BTreeMap<(Step, AttemptId), Age>,
    /// A starting leader may hear of several, and the newest counts.
    committed: BTreeMap<Step, Age>,
}

impl StepAges {
    /// `now` is the caller's time, which unlike an [`AwakeClock`](crate::clock::AwakeClock) runs on during a pause.
    pub fn handle_time(&mut self, now: Time) {
        self.now = now;
    }

    /// Notes the steps that are new in `job`, and forgets those that it has given up or that are `committed`, if that is known.
    pub fn follow(&mut self, job: &JobState, committed: Option<Step>) {
        for step in &job.pending {
            raise(&mut self.uncommitted, (step.step, step.attempt), self.now, Duration::ZERO);
        }
        self.uncommitted.retain(|&(step, attempt), _| {
            Some(step) > committed && job.step(step).is_some_and(|kept| kept.attempt == attempt)
        });
        if let Some(committed) = committed {
            raise(&mut self.committed, committed, self.now, Duration::ZERO);
            self.committed.retain(|step, _| *step == committed);
        }
    }

    pub fn merge(&mut self, report: AgeReport) {
        for (step, attempt, age) in report.uncommitted {
            raise(&mut self.uncommitted, (step, attempt), self.now, age);
        }
        if let Some((step, age)) = report.committed {
            raise(&mut self.committed, step, self.now, age);
        }
    }

    pub fn report(&self) -> AgeReport {
        AgeReport {
            uncommitted: self.uncommitted.iter().map(|(&(step, id), age)| (step, id, age.at(self.now))).collect(),
            committed: self.committed.last_key_value().map(|(step, age)| (*step, age.at(self.now))),
        }
    }

    /// How long the oldest uncommitted step has waited for its commit.
    pub fn commit_lag(&self) -> Duration {
        let committed = self.committed.keys().next_back();
        let oldest = self.uncommitted.iter().find(|((step, _), _)| Some(step) > committed);
        oldest.map_or(Duration::ZERO, |(_, age)| age.at(self.now))
    }

    pub fn since_commit(&self) -> Duration {
        self.committed.values().next_back().map_or(Duration::ZERO, |age| age.at(self.now))
    }
}

/// Notes that the event is at least this old.
fn raise<K: Ord>(ages: &mut BTreeMap<K, Age>, event: K, now: Time, age: Duration) {
    let new = Age { learned: now, then: age };
    let known = ages.entry(event).or_insert(new);
    if known.at(now) < age {
        *known = new;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::clock::ms;
    use crate::saved::AgreedStep;

    /// A job with so many steps after step 0, all from attempts with this hash.
    fn job(steps: u64, hash: u64) -> JobState {
        let step = |index| AgreedStep { step: Step(index), attempt: AttemptId { index, hash }, ..Default::default() };
        JobState { pending: (1..=steps).map(step).map(Arc::new).collect(), ..JobState::default() }
    }

    /// A process that has seen steps 1 and 2 agreed, 40 s and 30 s ago.
    fn witness() -> StepAges {
        let mut ages = StepAges::default();
        for (steps, now) in [(0, 95_000), (1, 100_000), (2, 110_000), (2, 140_000)] {
            ages.handle_time(ms(now));
            ages.follow(&job(steps, 7), Some(Step(0)));
        }
        ages
    }

    #[test]
    fn an_age_passes_through_processes_that_are_younger_than_the_step() {
        let mut known = witness();
        for _ in 0..3 {
            let mut successor = StepAges::default();
            successor.follow(&job(2, 7), Some(Step(0)));
            let before = successor.report();
            successor.merge(known.report());
            successor.merge(before);
            successor.handle_time(ms(1_000));
            known = successor;
        }
        assert_eq!([known.commit_lag(), known.since_commit()], [43_000, 48_000].map(ms));
        known.follow(&job(2, 7), Some(Step(1)));
        assert_eq!([known.commit_lag(), known.since_commit()], [33_000, 0].map(ms));
    }

    #[test]
    fn a_step_that_is_taken_again_does_not_have_the_age_of_the_one_that_was_given_up() {
        let mut leader = StepAges::default();
        leader.merge(witness().report());
        leader.follow(&job(2, 8), Some(Step(0)));
        assert_eq!(leader.commit_lag(), Duration::ZERO);
    }
}

//! Members that keep giving the step up, by `abort` or by going on with their loop. See journal/giving-a-step-up.md.
//!
//! The job goes on without them if it can. If it can't, their own host ends them (`host/attempt/aborts.rs`).

use std::collections::BTreeMap;

use crate::job_state::JobState;
use crate::{Step, WorkerId};

/// A member that gives one step up this often is removed. Being removed in error costs it only a second.
const REMOVED_AT: u32 = 3;

/// How often each member has given the open step up.
#[derive(Clone, Debug, Default)]
pub struct Aborts {
    agreed: Step,
    counts: BTreeMap<WorkerId, u32>,
}

impl Aborts {
    /// Hosts report each worker at most once in an attempt.
    pub fn handle_abort(&mut self, job: &JobState, worker: WorkerId) {
        if std::mem::replace(&mut self.agreed, job.agreed) != job.agreed {
            self.counts.clear();
        }
        *self.counts.entry(worker).or_default() += 1;
    }

    /// The members to remove. `spares` is how many learners could be admitted in their place.
    pub fn take_failed(&mut self, job: &JobState, spares: usize) -> Vec<WorkerId> {
        self.counts.retain(|worker, _| self.agreed == job.agreed && job.membership.contains(*worker));
        let has_failed = |count: &u32| *count >= REMOVED_AT;
        let staying = job.membership.len() - self.counts.values().filter(|count| has_failed(count)).count();
        if staying + spares < job.min_members() {
            return Vec::new();
        }
        self.counts.extract_if(.., |_, count| has_failed(count)).map(|(worker, _)| worker).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mismatch::tests::record;

    /// Plays a job of three members. A digit is an abort by that rank, and `+` an agreed step. Returns the removed ranks.
    fn removed(min_workers: u32, spares: usize, events: &str) -> Vec<u32> {
        let (mut aborts, mut record, mut removed) = (Aborts::default(), record("AAA"), Vec::new());
        record.limits.min_workers = min_workers;
        for event in events.chars() {
            match event.to_digit(10) {
                Some(rank) => aborts.handle_abort(&record, record.membership.workers().nth(rank as usize).unwrap()),
                None => record.agreed = record.agreed.next(),
            }
            removed.extend(aborts.take_failed(&record, spares).iter().map(|worker| worker.host.disk));
        }
        removed
    }

    #[test]
    fn a_member_is_removed_when_it_gives_one_step_up_for_the_third_time() {
        assert_eq!(removed(1, 0, "10121"), [1]);
        assert_eq!(removed(1, 0, "001122"), [0; 0]);
        assert_eq!(removed(1, 0, "11+11+1"), [0; 0]);
    }

    #[test]
    fn it_stays_if_the_job_could_not_go_on_without_it() {
        assert_eq!(removed(3, 0, "11111"), [0; 0]);
        assert_eq!(removed(3, 1, "111"), [1]);
    }
}

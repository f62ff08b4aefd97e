//! The wait after a drill's end, until the job is seen to commit again and to have taken every healthy worker in.
//!
//! The checker faults only a long wait, so whatever went wrong late, or in a short drill, would otherwise pass.

use std::collections::BTreeMap;
use std::time::Duration;

use instep_protocol::Step;
use instep_protocol::status::{HostStatus, Status, WorkerState};
use instep_workload::Workload;

pub struct Vigil {
    /// The newest agreed step when it began. Every step that was applied within the run must get its receipt.
    at_end: Option<Step>,
    moved: bool,
    /// Hosts that have yet to be seen with this many members, by name.
    lacking: BTreeMap<String, usize>,
    /// Other machines may have been destroyed from outside, or have seen enough and left.
    among_others: bool,
}

impl Vigil {
    pub fn new(healthy_crews: BTreeMap<String, usize>, among_others: bool) -> Self {
        Self { at_end: None, moved: false, lacking: healthy_crews, among_others }
    }

    pub fn observe(&mut self, status: &Status) {
        // A leader that is still asking the hosts lists none, and may have an old ledger's step.
        if status.recovering {
            return;
        }
        self.moved |= status.committed > *self.at_end.get_or_insert(status.agreed.max(status.committed));
        let members = |host: &HostStatus| {
            host.workers.iter().filter(|(_, it)| matches!(it, WorkerState::Computing | WorkerState::Waiting)).count()
        };
        self.lacking.retain(|name, wanted| {
            let most = status.hosts.iter().filter(|host| host.name == *name).map(members).max();
            most.map_or(!(self.among_others && self.moved), |most| most < *wanted)
        });
    }

    pub fn is_over(&self) -> bool {
        self.moved && self.lacking.is_empty()
    }

    /// How long it may last. That must be longer than the checker allows for what is still awaited.
    pub fn limit(&self, workload: &Workload, patience: Duration) -> Duration {
        let Workload { faults, fleet, model, step, .. } = workload;
        let slowest = faults.iter().filter_map(|fault| fault.factor).fold(1.0, f64::max) * fleet.worst_slowdown();
        let extra = Duration::from_secs_f64((step.compute_ms / 100.0 * slowest + model.bytes as f64 / 25e6).min(1e6));
        let admission_us = if self.moved { instep_check::admission_us(model.state_bytes()) } else { 0 };
        2 * patience + extra + Duration::from_micros(admission_us)
    }
}

#[cfg(test)]
mod tests {
    use WorkerState::{Computing, Learning};

    use super::*;

    fn status(step: u64, workers: &[WorkerState]) -> Status {
        let workers: Vec<_> = workers.iter().map(|state| (String::new(), *state)).collect();
        let host = HostStatus { name: "h0".into(), workers, ..HostStatus::default() };
        Status { committed: Step(step), hosts: vec![host], ..Status::default() }
    }

    #[test]
    fn it_takes_a_commit_and_every_healthy_worker() {
        let mut vigil = Vigil::new([("h0".into(), 2)].into(), false);
        for (step, second, over) in [(5, Learning, false), (6, Learning, false), (6, Computing, true)] {
            vigil.observe(&status(step, &[Computing, second]));
            assert_eq!(vigil.is_over(), over);
        }
    }

    #[test]
    fn steps_that_were_agreed_at_the_end_must_be_committed_first() {
        let mut vigil = Vigil::new(BTreeMap::new(), false);
        for (committed, over) in [(5, false), (8, false), (9, true)] {
            vigil.observe(&Status { agreed: Step(committed + 3), ..status(committed, &[]) });
            assert_eq!(vigil.is_over(), over);
        }
    }

    #[test]
    fn a_host_that_is_away_is_waited_for_only_where_the_drill_knows_all_that_happened() {
        for among_others in [false, true] {
            let mut vigil = Vigil::new([("h1".into(), 1)].into(), among_others);
            vigil.observe(&status(5, &[Computing]));
            assert!(!vigil.is_over());
            vigil.observe(&status(6, &[Computing]));
            assert_eq!(vigil.is_over(), among_others);
        }
    }
}

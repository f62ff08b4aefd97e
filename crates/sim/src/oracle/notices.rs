//! Who has been told to leave, and when. Nobody else may end as preempted, or leave without a verdict.

use std::collections::BTreeMap;

use instep_protocol::{HostId, Time, WorkerId};

#[derive(Default)]
pub struct Notices {
    /// By the name of a worker or of a host, as an operator would give it.
    first: BTreeMap<String, Time>,
    /// When a worker that was told by itself last left its loop. Its host may have known nothing before.
    last_obeyed: Option<Time>,
    started: BTreeMap<HostId, Time>,
    /// When an operator last asked to lift a stop.
    last_resume: Option<Time>,
}

impl Notices {
    /// A worker or a host gets a preemption notice, or an operator evicts it.
    pub fn give(&mut self, now: Time, whom: &impl ToString) {
        self.first.entry(whom.to_string()).or_insert(now);
    }

    pub fn host_starts(&mut self, now: Time, host: HostId) {
        self.started.insert(host, now);
    }

    pub fn operator_resumes(&mut self, now: Time) {
        self.last_resume = Some(now);
    }

    /// A stop tells every worker to leave. One whose host is older than the resume may obey only afterwards.
    pub fn may_obey_a_stop_late(&self, worker: WorkerId) -> bool {
        self.started.get(&worker.host).is_some_and(|started| Some(*started) <= self.last_resume)
    }

    pub fn ends_loop(&mut self, now: Time, worker: WorkerId) {
        if self.first.contains_key(&worker.to_string()) && !self.first.contains_key(&worker.host.to_string()) {
            self.last_obeyed = Some(now);
        }
    }

    /// When a host's stay after a notice last began.
    pub fn latest(&self) -> Option<Time> {
        self.first.values().max().copied().max(self.last_obeyed)
    }

    /// When this worker, or its host, was first told.
    pub fn since(&self, worker: WorkerId) -> Option<Time> {
        [worker.to_string(), worker.host.to_string()].iter().filter_map(|name| self.first.get(name)).min().copied()
    }
}

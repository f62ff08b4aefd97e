//! Who has been told to leave, and when. Nobody else may end as preempted, or leave without a verdict.

use std::collections::BTreeMap;

use instep_protocol::{Time, WorkerId};

#[derive(Default)]
pub struct Notices {
    /// By the name of a worker or of a host, as an operator would give it.
    first: BTreeMap<String, Time>,
}

impl Notices {
    /// A worker or a host gets a preemption notice, or an operator evicts it.
    pub fn give(&mut self, now: Time, whom: &impl ToString) {
        self.first.entry(whom.to_string()).or_insert(now);
    }

    /// When the last worker or host was first told.
    pub fn latest(&self) -> Option<Time> {
        self.first.values().max().copied()
    }

    /// When this worker, or its host, was first told.
    pub fn since(&self, worker: WorkerId) -> Option<Time> {
        [worker.to_string(), worker.host.to_string()].iter().filter_map(|name| self.first.get(name)).min().copied()
    }
}

//! Who has been told to leave, and when. Nobody else may end as preempted, or leave without a verdict.

use std::collections::{BTreeMap, BTreeSet};

use instep_protocol::job_state::JobState;
use instep_protocol::{HostId, Time, WorkerId};

#[derive(Default)]
pub struct Notices {
    /// By the name of a worker or of a host, as an operator would give it.
    first: BTreeMap<String, Time>,
    /// When a worker that was told by itself last left its loop. Its host may have known nothing before.
    last_obeyed: Option<Time>,
    started: BTreeMap<HostId, Time>,
    /// When the `instep stop` of the present pause had succeeded, if it has.
    stopped: Option<Time>,
    last_resume: Option<Resume>,
}

struct Resume {
    /// When the operator last asked for it.
    asked: Time,
    /// When the stop that it lifts had succeeded. A host that has started since has heard of it.
    stopped: Time,
    /// They have been members since, so the stop was not for them.
    rejoined: BTreeSet<WorkerId>,
}

impl Notices {
    /// A worker or a host gets a preemption notice, or an operator evicts it.
    pub fn give(&mut self, now: Time, whom: &impl ToString) {
        self.first.entry(whom.to_string()).or_insert(now);
    }

    pub fn host_starts(&mut self, now: Time, host: HostId) {
        self.started.insert(host, now);
    }

    pub fn stop_begins(&mut self) {
        self.stopped = None;
    }

    pub fn stop_has_succeeded(&mut self, now: Time) {
        self.stopped.get_or_insert(now);
    }

    pub fn operator_resumes(&mut self, now: Time) {
        self.last_resume = Some(Resume { asked: now, stopped: self.stopped.unwrap_or(now), rejoined: BTreeSet::new() });
    }

    /// Called at each inspection between two pauses.
    pub fn job_runs(&mut self, ledger: &JobState) {
        self.stopped = None;
        if let Some(resume) = self.last_resume.as_mut().filter(|_| !ledger.stopped) {
            resume.rejoined.extend(ledger.membership.workers());
        }
    }

    /// A stop tells every worker to leave. One that was away may obey only after the resume, whose time this returns.
    pub fn missed_stop(&self, worker: WorkerId) -> Option<Time> {
        let (resume, started) = self.last_resume.as_ref().zip(self.started.get(&worker.host))?;
        (*started <= resume.stopped && !resume.rejoined.contains(&worker)).then_some(resume.asked)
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

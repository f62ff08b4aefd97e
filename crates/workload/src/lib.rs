//! A workload: a fleet, a model, a pace and a list of faults. It says what happens to the job, never how the runtime
//! should answer. [`events`] is the record of what a drill then really did.

pub mod clock;
pub mod events;
mod fault;
mod model;
mod parse;

use serde::{Deserialize, Serialize};

pub use fault::{Do, During, Fault, How, Target};
pub use model::{Element, Model, Sizes, TensorSpec};
pub use parse::Error;

/// One workload file, validated.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    #[serde(default)]
    pub about: String,
    #[serde(default = "one")]
    pub seed: u64,
    /// Counted from the first committed step.
    pub duration_s: f64,
    pub fleet: Fleet,
    pub model: Model,
    pub step: Pace,
    #[serde(default, rename = "fault")]
    pub faults: Vec<Fault>,
    #[serde(default, rename = "wait", skip_serializing_if = "Vec::is_empty")]
    pub waits: Vec<Wait>,
}

/// One `[[wait]]`: the schedule stands still at `at_s` until the job has exactly so many members.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Wait {
    pub at_s: f64,
    pub members: u32,
    /// A longer wait is an error.
    pub within_s: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fleet {
    pub hosts: u32,
    /// Where a trace starts below its peak. The drill fills it in, so that those who read the workload as it was run
    /// don't need the trace's file.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub starting_hosts: Option<u32>,
    /// Cycled over the hosts. A file may give one number.
    #[serde(deserialize_with = "parse::one_or_many")]
    pub workers_per_host: Vec<u32>,
    /// The size of each worker's group, also cycled over the hosts. Without any, workers are plain.
    #[serde(default, deserialize_with = "parse::one_or_many", skip_serializing_if = "Vec::is_empty")]
    pub processes_per_worker: Vec<u32>,
    /// How many times as long compute takes on each host, cycled over the hosts as they arrive. A slow host is healthy.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub slowdowns: Vec<f64>,
    /// Each host's slowdown swings by this part of itself to either side, once in so many seconds.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub drift: Option<[f64; 2]>,
    #[serde(default = "one")]
    pub coordinators: u32,
    // Puts a store, and its faults, into the drill. It is off because a job has no store by default. Turn it on to
    // rehearse a fleet that has one. The gain was not measured; journal/trade-offs.md has what a store costs a step.
    #[serde(default)]
    pub store: bool,
    /// The median and the 99th percentile of a log-normal delay that every request to the store suffers.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub store_ms: Option<[f64; 2]>,
    /// The most megabytes a second that one connection to the store carries, and that all do together.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub store_mb_s: Option<[f64; 2]>,
    /// The coordinators' `--save-every`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub save_every_s: Option<f64>,
}

impl Fleet {
    /// The size of the `index`th host to arrive.
    pub fn workers_on(&self, index: u32) -> u32 {
        self.workers_per_host[index as usize % self.workers_per_host.len()]
    }

    /// How many processes each worker of that host has.
    pub fn processes_on(&self, index: u32) -> u32 {
        self.processes_per_worker.iter().copied().cycle().nth(index as usize).unwrap_or(1)
    }

    /// How many times as long compute takes on the `index`th host to arrive, at this time. `None` if all hosts are alike.
    pub fn slowdown(&self, index: u32, at_s: f64) -> Option<f64> {
        // The golden ratio spreads the phases evenly, however many hosts there are.
        let phase = f64::from(index) * 0.618_034;
        let swing =
            self.drift.map(|[by, period_s]| 1.0 + by * (std::f64::consts::TAU * (at_s / period_s + phase)).sin());
        let own = self.slowdowns.iter().copied().cycle().nth(index as usize);
        own.into_iter().chain(swing).reduce(|own, swing| own * swing)
    }

    /// The most that [`Self::slowdown`] can be, and at least 1.
    pub fn worst_slowdown(&self) -> f64 {
        self.slowdowns.iter().copied().fold(1.0, f64::max) * (1.0 + self.drift.map_or(0.0, |[by, _]| by))
    }

    pub fn has_groups(&self) -> bool {
        self.processes_per_worker.iter().any(|processes| *processes > 1)
    }

    /// Hosts at the start.
    pub fn hosts_at_start(&self) -> u32 {
        self.starting_hosts.unwrap_or(self.hosts)
    }

    /// Workers at the start.
    pub fn workers(&self) -> u64 {
        (0..self.hosts_at_start()).map(|host| u64::from(self.workers_on(host))).sum()
    }
}

/// The `[step]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Pace {
    pub compute_ms: f64,
    #[serde(default)]
    pub jitter: f64,
    #[serde(default)]
    pub order: Order,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub samples_per_worker: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub global_batch: Option<u64>,
    #[serde(default)]
    pub skip: f64,
    #[serde(default)]
    pub finish: Finish,
}

/// The call with which a worker ends a step.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Finish {
    /// The step is applied once it is agreed, and its receipt follows when it is saved.
    #[default]
    Advance,
    /// The step is applied only once it is saved.
    Commit,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Order {
    #[default]
    Backward,
    Nearby,
    Shuffled,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Batch {
    PerWorker(u64),
    Global(u64),
}

impl Pace {
    pub fn batch(&self) -> Batch {
        match self.global_batch {
            Some(total) => Batch::Global(total),
            None => Batch::PerWorker(self.samples_per_worker.unwrap_or(8)),
        }
    }
}

impl Workload {
    /// The samples that a worker gets through in `compute_ms`: its share of a step at the start.
    pub fn starting_share(&self) -> f64 {
        match self.step.batch() {
            Batch::PerWorker(each) => each as f64,
            Batch::Global(total) => total as f64 / self.fleet.workers() as f64,
        }
    }
}

fn one<T: From<u8>>() -> T {
    T::from(1)
}

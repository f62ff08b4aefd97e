//! What a drill really did: one JSON object a line, in `events.jsonl`. Faults that were applied from outside are given
//! to the checker in the same format:
//!
//! ```text
//! {"t_us":1700000000000000,"event":"fault","id":"outside-1","do":"cut","target":"host","effect":"unable","machines":[3]}
//! {"t_us":1700000020000000,"event":"undo","id":"outside-1"}
//! ```
//!
//! A run's directory holds `workload.toml` (as it was run), `events.jsonl`, and `histories/LABEL.history` for each
//! worker process. A label names one process: a worker that is started again has a new label, and a new `due`.
//! Lines are not sorted. On many machines each writes its own share, and lines with the same fault `id` are one fault.

use std::io;
use std::path::Path;

use serde::{Deserialize, Serialize};

pub use crate::clock::now_us;
use crate::{Do, How, Target};

pub const EVENTS_FILE: &str = "events.jsonl";
pub const WORKLOAD_FILE: &str = "workload.toml";
pub const HISTORIES: &str = "histories";
/// Of the files in [`HISTORIES`] that a user's program leaves.
pub const PROGRAM_RECORD: &str = "record";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    pub t_us: u64,
    #[serde(flatten)]
    pub event: Event,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    /// This machine's drill began. A second one from the same machine means that it lost power: every worker that was
    /// due on it earlier is gone, and its history may have lost its end.
    Launch {
        machine: u32,
        machines: u32,
        cores: u32,
        /// The job was given `--max-workers`, so healthy workers may be kept as spares.
        #[serde(default)]
        capped: bool,
    },
    /// The workers are a user's program, and not stand-ins.
    Program {
        command: Vec<String>,
        /// The workload's faults that only a stand-in can suffer, and what was done instead.
        changes: Vec<String>,
    },
    /// A process of that program has ended by itself, or has failed after a notice.
    ProgramEnded {
        label: String,
        how: String,
        is_success: bool,
        /// The last lines that the worker has printed.
        output: String,
    },
    /// A worker is able to work from now on.
    Due {
        label: String,
        host: String,
        machine: u32,
    },
    /// From now on, compute takes `factor` times as long on this host. That is no fault.
    Slowdown {
        host: String,
        factor: f64,
    },
    /// Its process exists.
    Started {
        label: String,
        pid: u32,
    },
    /// A process ended although no fault ended it. `name` is a label, a host or a control machine.
    Exited {
        name: String,
        how: String,
    },
    /// Time 0 of the schedule and of `duration_s`: the first commit, or on many machines the agreed start time.
    Start,
    Fault(Applied),
    /// The fault with this `id` is over. Fresh or restarted workers have a `due` of their own.
    Undo {
        id: String,
    },
    /// What one of the runtime's processes has used since it started.
    Usage {
        role: Role,
        name: String,
        pid: u32,
        cpu_s: f64,
        rss_bytes: u64,
    },
    /// The time of all this machine's cores since its last such event, and how much of it the hypervisor took away.
    Cpu {
        machine: u32,
        total_s: f64,
        steal_s: f64,
    },
    /// What the drill's own store has served since the last such event.
    Store(StoreTraffic),
    Status(Status),
    /// The drill could not do what the workload asks. The run has failed.
    Error {
        message: String,
    },
    /// `duration_s` is over (or the drill was interrupted). What follows is the shutdown, which isn't scored.
    End,
    /// Since the end, the drill has waited in vain for one more commit, or for a healthy worker to become a member.
    StoodStill,
    /// This machine begins to stop its processes.
    Stopping,
    /// After the end, the drill has killed all its processes on this machine, whose disks are never used again.
    Destroyed,
    /// The worker with this label is then started on a new host, with a new ledger, to resume from the store alone.
    Resume {
        label: String,
    },
    /// The drill was told to stop before that worker had a receipt, so the resume proves nothing either way.
    ResumeInterrupted,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreTraffic {
    /// Of every kind, the failed ones too.
    pub requests: u64,
    pub puts: u64,
    pub bytes_put: u64,
    pub bytes_got: u64,
    /// The size of all its objects at this moment.
    #[serde(default)]
    pub bytes_held: u64,
}

/// A fault as it was really applied.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Applied {
    pub id: String,
    /// Never `trace`, which is applied as `vanish` and `join`. The undoing of a `join` is an `undo` of it, and also a
    /// `notice` with the id `ID.back` for which `undoes` is set, and which has no stall of its own.
    #[serde(rename = "do")]
    pub kind: Do,
    pub target: Target,
    /// What was hit, for people: hosts, control machines, labels or objects of the store.
    #[serde(default)]
    pub names: Vec<String>,
    /// What the fault does to `workers`.
    pub effect: Effect,
    /// The labels of the workers that are under this fault.
    #[serde(default)]
    pub workers: Vec<String>,
    /// From outside, instead of labels: every worker on the machines with these indices.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub machines: Vec<u32>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub factor: Option<f64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub how: Option<How>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub undoes: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Effect {
    /// Never able again, whatever is undone: killed, vanished, or given notice.
    Gone,
    /// Not able until the undoing: paused, stalled or cut off.
    Unable,
    /// Counted at 1 / `factor` until the undoing.
    Slow,
    /// Counted in full, but not healthy until the undoing: `cut_link`, `disk_full`, `mismatch`.
    Able,
    /// Counted in full, and healthy: `cut_control`, and the faults of the store.
    Healthy,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// A coordinator that was in charge when the sample was taken.
    Leader,
    Standby,
    Etcd,
    Agent,
}

/// The leader's own account, about once a second. It explains a run; no promise is judged by it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    pub leader: String,
    pub committed: u64,
    pub epoch: u64,
    pub members: u32,
    pub learners: u32,
    /// Steps are being committed by snapshot, and not by the log.
    #[serde(default)]
    pub by_snapshots: bool,
    /// Those not in an earlier sample.
    pub steps: Vec<StepTimes>,
    /// Those not in an earlier sample.
    pub epochs: Vec<EpochChange>,
    /// Those not in an earlier sample of this machine.
    #[serde(default)]
    pub removals: Vec<Removal>,
    #[serde(default)]
    pub term: u64,
    /// Since the sample before, if there is one.
    #[serde(default)]
    pub network: Option<NetworkUse>,
}

/// The members that one epoch has removed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Removal {
    /// The first epoch without them.
    pub epoch: u64,
    pub at_us: u64,
    /// Worker strings, not labels.
    pub workers: Vec<String>,
}

/// What some steps took on the job's own connections. A message counts at its sender and at its receiver.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NetworkUse {
    pub steps: u64,
    pub leader_messages: u64,
    /// Of all hosts together.
    pub host_messages: u64,
    pub handshakes: u64,
    /// By the hosts and the leader.
    #[serde(default)]
    pub bytes_sent: u64,
    /// By the hosts.
    #[serde(default)]
    pub bytes_stored: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct StepTimes {
    pub step: u64,
    pub compute_ms: f64,
    pub straggle_ms: f64,
    pub exchange_ms: f64,
    pub ledger_ms: f64,
    /// Every host followed the standing plan to its end.
    pub planned: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct EpochChange {
    pub epoch: u64,
    pub step: u64,
    /// How many.
    pub members: u32,
    pub reason: String,
}

/// Reads a file of events, sorted by time. A line torn by a power loss is skipped; any other bad line is an error.
pub fn read(path: &Path) -> io::Result<Vec<Record>> {
    let bytes = std::fs::read(path)?;
    let text = String::from_utf8_lossy(&bytes);
    let mut records = Vec::new();
    for (index, line) in text.lines().map(|line| line.trim_matches(['\0', ' '])).enumerate() {
        match serde_json::from_str::<Record>(line) {
            Ok(record) => records.push(record),
            Err(error) if error.is_eof() => {}
            Err(error) => {
                let message = format!("{}, line {}: {error}", path.display(), index + 1);
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
        }
    }
    records.sort_by_key(|record| record.t_us);
    Ok(records)
}

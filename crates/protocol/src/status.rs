//! What `instep status` shows. The field names are its JSON keys.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::job_state::EpochNote;
use crate::message::Awaited;
use crate::removal::RemovalCause;
use crate::transfer::CatchingUp;
use crate::{Epoch, Generation, Rank, Step, Term};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    /// The job's id. `None` until a job is created or found.
    pub job: Option<String>,
    pub generation: Generation,
    /// The URL of the job's store, without its options.
    pub store: Option<String>,
    pub committed: Step,
    /// The newest step whose results all its members have. It may not be saved yet.
    pub agreed: Step,
    /// The leader is still finding out where the job stands, so the rest is from a ledger that may be old.
    pub recovering: bool,
    pub epoch: Epoch,
    pub term: Term,
    /// Worker strings in rank order.
    pub members: Vec<String>,
    pub learners: Vec<String>,
    pub leader: Option<String>,
    /// This is the leader's own answer. A standby knows only what is in the ledger.
    pub leading: bool,
    /// Where the coordinator that answers serves its live page.
    pub page: Option<String>,
    /// Since the last commit, or since the oldest running coordinator or host has known of it.
    pub since_commit_ms: u64,
    /// Since a step was last agreed, or since the leader took office.
    pub since_step_ms: u64,
    /// For how long the oldest agreed step has waited to be committed.
    pub commit_lag_ms: u64,
    /// How long steps are meant to wait for their commit under `--save-every`. Otherwise 0.
    pub save_interval_ms: u64,
    pub waiting_for: Option<String>,
    /// The same as a type, for the simulator. It is not shown, so its cases can change.
    #[serde(skip)]
    pub awaited: Option<Awaited>,
    /// What an operator should see to, such as samples that crash whoever reads them.
    pub warnings: Vec<String>,
    /// Which failures the committed steps survive now.
    pub survives: String,
    /// The fewest copies on reachable hosts of any piece that is still needed.
    pub copies: u32,
    /// The store alone could rebuild every committed step, as far as the scrub knows.
    pub stored: bool,
    pub data_lost: bool,
    pub finished: bool,
    /// `instep stop` has ended every loop before the job had finished.
    pub stopped: bool,
    pub phase: Phase,
    /// How steps are committed. Only a leader knows.
    pub saving: Option<Saving>,
    pub snapshotting: bool,
    pub snapshot: Option<Step>,
    /// The steps that can be exported or forked from, oldest first. One that is known to be damaged is in `warnings` instead.
    pub kept: Vec<Step>,
    /// Steps that were to be kept, and of which part was lost for good.
    pub missed: Vec<Step>,
    /// How many were given up since the last that was saved, and why the last one was.
    pub failed_snapshots: u32,
    pub snapshot_failure: Option<String>,
    /// How many mismatches this leader has found, and the newest of them.
    pub mismatches: u64,
    pub last_mismatch: Option<LastMismatch>,
    /// Samples in committed steps.
    pub samples: u64,
    pub min_workers: u32,
    pub max_workers: Option<u32>,
    pub hosts: Vec<HostStatus>,
    /// The last hosts whose workers could not join, within an hour and newest first.
    pub refused: Vec<RefusedJoiner>,
    /// Set once `instep require` has been given. Only a leader knows it.
    pub rollout: Option<RolloutStatus>,
    pub epochs: Vec<EpochNote>,
    /// The members that have left in the last minute.
    pub removals: Vec<Removal>,
    /// The members that the coordinator which answers has removed since it started.
    pub removals_by_cause: BTreeMap<RemovalCause, u64>,
    pub steps: Vec<StepTimes>,
    /// Of the last steps that had any, oldest first.
    pub scalars: Vec<StepScalars>,
    /// Of the coordinator that answers.
    pub network: NetworkCounts,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RolloutStatus {
    /// The version of the program that is required.
    pub version: String,
    /// The hosts of other versions that have yet to leave.
    pub other_hosts: u32,
    /// The members with that version that have passed their trial.
    pub successors: u32,
    /// The workers that have left for those.
    pub replaced_workers: u32,
}

/// A host that the job has turned away, or one of whose workers has failed before it had taken a step.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RefusedJoiner {
    /// Its name.
    pub host: String,
    pub program_version: Option<String>,
    pub reason: String,
    pub ago_ms: u64,
}

/// A program's text as one line that a terminal shows as it is.
pub fn printable(text: &str) -> String {
    text.replace(char::is_control, " ")
}

/// The results of one agreed step that are single numbers. In JSON, one that is not finite is `null`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StepScalars {
    pub step: Step,
    pub epoch: Epoch,
    pub values: BTreeMap<String, f64>,
}

/// The members that one epoch has removed, for whatever reason.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Removal {
    /// The first epoch without them.
    pub epoch: Epoch,
    pub workers: Vec<String>,
    pub ago_ms: u64,
}

/// What a process has done on the job's TCP connections since it started. The ledger and the store are left out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NetworkCounts {
    /// Those that it has sent, and those that it has received.
    pub messages: u64,
    /// Those that it has begun by dialling.
    pub handshakes: u64,
    /// Of whole frames, without what TLS and TCP add.
    pub sent_bytes: u64,
    pub received_bytes: u64,
}

/// The bytes of the log and of snapshots that a host has moved since it started. Repeated requests count again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StorageCounts {
    pub store_written_bytes: u64,
    pub store_read_bytes: u64,
    pub disk_written_bytes: u64,
}

/// A mismatch, with the fields of the workers' error.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LastMismatch {
    pub step: Step,
    pub epoch: Epoch,
    pub kind: String,
    pub tensor: String,
    /// The culprits, as ranks of that epoch and as worker strings.
    pub ranks: Vec<Rank>,
    pub workers: Vec<String>,
    pub raised_on_all: bool,
    pub message: String,
    pub ago_ms: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Phase {
    #[default]
    Idle,
    Compute,
    Round,
    Commit,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HostStatus {
    pub id: String,
    pub name: String,
    pub address: String,
    pub zone: Option<String>,
    /// `--program-version`.
    pub program_version: Option<String>,
    /// In a wide job, the name of the host through which it speaks to the leader.
    pub delegate: Option<String>,
    pub silent_ms: u64,
    pub disk_failing: bool,
    /// It has had a notice of preemption, and is leaving.
    pub has_notice: bool,
    /// The names of the hosts that it can't reach, if that keeps its workers out of the job.
    pub cannot_reach: Vec<String>,
    /// Its network is too slow, which keeps its workers out of the job.
    pub thin_line: Option<crate::message::ThinLine>,
    pub workers: Vec<(String, WorkerState)>,
    /// Its members' samples in each step, if shares follow speed.
    pub share: Option<u64>,
    pub catching_up: Option<CatchingUp>,
    pub network: NetworkCounts,
    pub storage: StorageCounts,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum WorkerState {
    Computing,
    Waiting,
    Silent,
    Learning,
    /// It is no member, and has stopped applying steps although its process lives.
    Stalled,
    Spare,
    Resting,
}

impl WorkerState {
    pub const ALL: [Self; 7] =
        [Self::Computing, Self::Waiting, Self::Silent, Self::Learning, Self::Stalled, Self::Spare, Self::Resting];

    pub fn name(self) -> &'static str {
        match self {
            Self::Computing => "computing",
            Self::Waiting => "waiting",
            Self::Silent => "silent",
            Self::Learning => "learning",
            Self::Stalled => "stalled",
            Self::Spare => "spare",
            Self::Resting => "resting",
        }
    }
}

/// Where one step's time went, as the leader saw it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StepTimes {
    pub step: Step,
    pub samples: u64,
    pub members: u32,
    /// Its members, and the learners that could have been.
    pub able: u32,
    pub rounds: u32,
    /// Every host followed the standing plan to its end.
    pub planned: bool,
    /// When it was committed, on the leader's clock.
    pub at_ms: f64,
    /// From the commit before until the last attempt opened: time lost to void attempts.
    pub void_ms: f64,
    /// Until the first host had all its tensors.
    pub compute_ms: f64,
    /// Until the last had.
    pub straggle_ms: f64,
    /// Until every host had the results, and had saved them.
    pub exchange_ms: f64,
    pub ledger_ms: f64,
    /// The host that was last to have its tensors.
    pub straggler: String,
}

/// How steps are committed, and why.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Saving {
    pub by: SavedBy,
    pub reason: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SavedBy {
    Log,
    Snapshots,
}

impl std::fmt::Display for Saving {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let by = if self.by == SavedBy::Log { "the log" } else { "snapshots" };
        write!(f, "by {by}, since {}", self.reason)
    }
}

//! Why the job isn't moving.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Holdup {
    pub awaited: Awaited,
    /// The same for people, with details and advice. It follows the words "waiting for".
    pub reason: String,
    /// A committed step can't be rebuilt.
    pub data_lost: bool,
}

/// What the job waits for. The simulator and its scripts go by this, so the words can change freely.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Awaited {
    /// The hosts and the store, to answer a starting leader.
    #[default]
    Answers,
    /// A job, since none is in sight.
    Job,
    /// The hosts of all jobs but one, to stop.
    OneJob,
    /// A store and a ledger that have the same job.
    MatchingStore,
    /// A coordinator whose `--store` is the job's.
    StoreFlag,
    /// The job's records, in a store that has none.
    StoreContents,
    /// Another leader, to stop.
    OtherLeader,
    /// An operator's choice between two histories.
    OneHistory,
    /// An operator, for any other reason.
    Operator,
    /// So many more of the hosts that committed the last step.
    LastHosts {
        needed: usize,
        of: usize,
    },
    /// More of those, since one has lost its commit record and has pieces of later steps.
    LaterRecord,
    /// One of those, for a leader that has already started.
    Witness,
    /// Hosts that have taken part in the job, beyond those that are here.
    FormerHosts,
    /// The same, of which the ledger may know nothing because it is an early backup.
    UnknownHosts,
    /// A host that may hold steps, to say which.
    Inventory,
    /// A host that has a step which is agreed and not yet saved.
    AgreedStep,
    /// A sound copy of a commit record that is damaged in the store.
    DamagedRecord,
    /// The newest commit record, which the store's log shows to be lost.
    LostRecord,
    /// Any commit record of a job that has left other traces.
    AnyRecord,
    /// A host or a store that holds a snapshot or a step.
    SavedData,
    /// A download that has failed so far.
    Download,
    /// A worker of a proved version, to return.
    Voter,
    /// A worker that can replay the log.
    Replay,
    /// A host, to read the saved data before the only member that has hashed a result replays it.
    TrialRead,
    /// A second worker's hash of that result.
    SecondHash,
    /// Hosts that may have such a hash, or the saved data.
    HashReports,
    /// Whatever shows whose result is right.
    Arbiter,
    Snapshot,
    /// A host, to copy the new snapshot.
    SnapshotCopy,
    /// A second host, to keep a copy.
    SecondHost,
    Room,
    Store,
    StoreChange,
    /// Whatever keeps the job in an older format.
    Migration,
    Disk,
    Ledger,
    Leader,
    Workers,
    SignOfLife,
    /// Another attempt at the step.
    Retry,
    Compute,
    Network,
    /// The members, to agree on their tensors.
    Agreement,
}

impl Awaited {
    pub fn said_as(self, reason: impl Into<String>) -> Holdup {
        Holdup { awaited: self, reason: reason.into(), data_lost: false }
    }
}

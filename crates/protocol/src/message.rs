//! What hosts and coordinators say to each other.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::audit::Audit;
use crate::cursor::Pace;
use crate::demand::Demand;
use crate::membership::{HostInfo, Member};
use crate::mismatch::Conduct;
use crate::piece::PieceKey;
use crate::record::{Entry, Record};
use crate::saved::{Commit, Manifest, RoundPlan};
use crate::tensor::{Key, Signature};
use crate::{AttemptId, Epoch, HostId, JobId, Serial, Step};

/// The first message on a connection to a coordinator.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Greeting {
    Host(Hello),
    /// Answered with one [`Answer`].
    Operator(Command),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Hello {
    pub host: HostInfo,
    /// The job whose data the host has.
    pub job: Option<JobId>,
    /// The newest seal on its disk, which gives away a ledger that has gone back.
    pub sealed: Option<(AttemptId, Step)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Command {
    Status,
    /// Where the newest snapshot is, for `instep export`.
    Snapshot,
    Resize {
        min_workers: Option<u32>,
        max_workers: Option<u32>,
    },
    /// A worker, or a host by name or id.
    Evict(String),
    Stop,
    /// The traces of some steps from this one on.
    Timeline(Step),
    /// Makes a demand again, unless it is met. The leader that took it may be gone.
    Insist(Demand),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Answer {
    Status(Box<crate::status::Status>),
    Snapshot {
        manifest: Arc<Manifest>,
        committed: Step,
        hosts: Vec<HostInfo>,
        store: Option<String>,
    },
    /// The demand is in the ledger.
    Met(Demand),
    Refused(String),
    /// Ask the leader, if there is one.
    NotLeader(Option<String>),
    Timeline(crate::trace::Timeline),
    /// The demand is only in a leader's memory so far.
    Pending(Demand),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ToLeader {
    /// Keeps the link to a standby alive.
    Ping,
    Heartbeat(Heartbeat),
    Roster(Roster),
    /// About the open attempt. Anything about another is dropped unread.
    Report(AttemptId, Report),
    Signatures(Vec<Arc<Signature>>),
    /// `None` if the host could not do as it was ordered.
    Saved {
        snapshot: u64,
        slices: Option<SavedSlices>,
    },
    /// A piece could be had from nobody. Answered with a directory.
    Missing {
        what: String,
        tries: u32,
    },
    Holdings(Box<Holdings>),
    /// The leader's record is older than the host's.
    Ahead,
    /// The host has no workers left, and will go when dismissed.
    Goodbye,
    /// Hashes of a committed attempt's result, from workers that took part in it.
    Hashed {
        attempt: AttemptId,
        audit: Audit,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Report {
    Progress(Progress),
    /// What each member has done, in rank order.
    Testimony(Vec<Conduct>),
    Vote {
        digest: u64,
    },
    Trouble(Trouble),
}

/// What changed on a host since its last report.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Progress {
    /// Tensors that all its members have submitted.
    pub ready: Vec<Key>,
    /// Tensors that a member waits for.
    pub wanted: Vec<Key>,
    /// It will never start this round, which was announced before its members had the tensors.
    pub declined: Option<u32>,
    /// Its members contradict each other.
    pub suspect: bool,
    /// All its members have called `commit` with the same tensors.
    pub closed: Option<Closing>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Closing {
    pub audit: Audit,
    /// Members that want to leave once this step is committed.
    pub leaving: Vec<Serial>,
}

/// Why an attempt can't finish although nobody is lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Trouble {
    /// Chunks to or from this host may have been lost.
    Peer(HostId),
    Disk,
    /// A member went on with its loop without calling `commit`.
    Abandoned,
    /// A member called `abort`.
    Aborted,
}

/// What a host's attempt is waiting for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Stage {
    #[default]
    Workers,
    Network,
    Disk,
    Store,
    Leader,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Heartbeat {
    /// The attempt that `busy` and `stage` are about.
    pub attempt: AttemptId,
    /// Members that are not waiting for anyone.
    pub busy: Vec<Serial>,
    pub stage: Stage,
    /// Members whose processes have shown no sign of life, and for how long.
    pub silent: Vec<(Serial, Duration)>,
    /// The oldest state that a learner is catching up from.
    pub lease: Option<Step>,
    /// It has no put outstanding for this step or any before.
    pub put_through: Step,
    pub disk_failing: bool,
}

/// Why a worker takes no part in steps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Rest {
    /// It has other work, and will be back.
    Aside,
    /// Its loop has ended. When all members' have, the job is finished.
    Ended,
    /// It was told to leave. The job goes on with others, if there are any.
    Noticed,
}

/// A host's workers, sent whenever it changes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Roster {
    /// The last epoch that the host knows to have changed its crew. Older rosters may name members as candidates.
    pub epoch: Epoch,
    pub alive: BTreeSet<Serial>,
    pub resting: Vec<(Serial, Rest)>,
    /// Members that are to leave at the next boundary.
    pub going: Vec<Serial>,
    /// Learners that have caught up.
    pub candidates: Vec<Member>,
    pub pace: Pace,
    /// Workers that are starting or catching up.
    pub coming: u32,
    /// A learner is so nearly caught up that the host should be sent results as they are made.
    pub listening: bool,
    /// If the job has no state yet: a worker that could give it one, and the size of that state.
    pub founder: Option<(Serial, u64)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SavedSlices {
    pub state_bytes: u64,
    pub model: u64,
    /// By slice. A slice that two workers hashed is listed twice.
    pub hashes: Vec<(u32, u64)>,
}

/// What a host or the store has of the steps after the ledger's end.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Holdings {
    /// What an agent that outlived the last leader remembers.
    pub record: Option<Record>,
    pub manifests: Vec<Arc<Manifest>>,
    pub seals: Vec<Arc<Commit>>,
    pub pieces: BTreeSet<PieceKey>,
}

/// Which holdings a cold leader asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Query {
    /// Seals and pieces of this step and later.
    pub from: Step,
    /// Read every piece, and list only sound ones. The pieces of the newest step are always read.
    pub verify: bool,
}

/// A host's part in a snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Order {
    pub snapshot: u64,
    pub step: Step,
    /// How many slices the state is cut in.
    pub count: u32,
    /// The slices to keep, each with whether to put it in the store too.
    pub slices: Vec<(u32, bool)>,
    /// The workers to take them from.
    pub from: Vec<Serial>,
    /// No other host has these slices to compare with, so a second worker must hash each.
    pub witness: bool,
}

/// Why the job isn't moving.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Holdup {
    pub reason: String,
    /// A committed step can't be rebuilt.
    pub data_lost: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ToHost {
    Ping,
    /// This coordinator leads, and entries after this record will follow.
    Welcome {
        record: Box<Record>,
        store: Option<String>,
        /// Votes don't wait for the store.
        store_trails: bool,
    },
    Entry(Entry),
    /// A host starts it once its own members have submitted the tensors, which they usually have.
    Round {
        attempt: AttemptId,
        index: u32,
        keys: Vec<Key>,
        plan: RoundPlan,
    },
    /// The last round was declined, and now has no tensors.
    Withdraw {
        attempt: AttemptId,
        index: u32,
    },
    /// There will be no more rounds. Hosts save the seal, unless their disks are excused, and vote.
    Seal {
        attempt: AttemptId,
        excused: Vec<HostId>,
        storer: HostId,
        state_hash: u64,
    },
    Describe(Vec<Key>),
    Inquire(AttemptId),
    Order(Order),
    /// These workers' states are wrong, and must be loaded anew.
    Heal(Vec<Serial>),
    /// These workers must go for good.
    Evict(Vec<Serial>),
    /// Offer no candidates until this peer answers or is no longer a member.
    MustReach(HostInfo),
    Directory(Vec<HostInfo>),
    Survey(Query),
    Holdup(Holdup),
    Dismissed,
    /// This host can never take part.
    TurnedAway(String),
}

/// How often hosts speak. The leader's load is messages, so larger fleets speak less often.
#[derive(Clone, Copy, Debug)]
pub struct Cadence {
    pub heartbeat: Duration,
    /// The least time between two reports, and between two rounds, that nobody is waiting for.
    pub batching: Duration,
}

impl Cadence {
    pub fn of(hosts: usize) -> Self {
        let hosts = hosts as u32;
        Self {
            heartbeat: (Duration::from_micros(400) * hosts)
                .clamp(Duration::from_millis(50), Duration::from_millis(250)),
            // Hundreds of small machines are slowed more by further rounds than by a larger last one.
            batching: (Duration::from_micros(750) * hosts.saturating_sub(40)).max(Duration::from_millis(20)),
        }
    }
}

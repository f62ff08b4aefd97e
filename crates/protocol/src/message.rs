//! What hosts and coordinators say to each other.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::audit::{Audit, Duty, Hashes};
use crate::commit::{CommitRecord, RecordId, ResultHash};
use crate::cursor::{Cursor, Pace};
use crate::demand::Demand;
use crate::hash_archive::{Descent, Digests, PageId};
use crate::lineage::{Ballot, Fence};
use crate::local::Copied;
use crate::loss::Forecast;
use crate::loss::ReplayLimit;
use crate::membership::{HostInfo, Member};
use crate::mismatch::Conduct;
use crate::piece::{ObjectName, Owner, PieceKey, PieceKind};
use crate::plan::{Plan, StepProfile};
use crate::record::{Entry, Record};
use crate::reserve::{AppliedStep, Reserve};
use crate::saved::{Extent, Finishes, Segment};
use crate::tensor::{Key, Signature};
use crate::transfer::{Failure, FetchFailure, Moved, Progress as TransferProgress};
use crate::{AttemptId, Epoch, HostId, JobId, Serial, Step};

/// The first message on a connection to a coordinator.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Greeting {
    Host(Hello),
    /// Answered with one [`Answer`].
    Operator(Command),
    /// Answered with an [`Identity`]. One of the other greetings may follow.
    Identify,
}

/// Who a coordinator is, for those that were given several addresses.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Identity {
    /// Drawn at random by each process, so two addresses of one coordinator give the same.
    pub instance: u64,
    pub job: Option<JobId>,
    /// The newest term that it has seen in its ledger.
    pub term: crate::Term,
    pub is_leader: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Hello {
    pub host: HostInfo,
    /// The job whose data the host has.
    pub job: Option<JobId>,
    /// Its disk has pieces and no readable commit record to say whose they are.
    pub has_unknown_data: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Command {
    Status,
    /// Where the newest snapshot is, for `instep export`.
    Snapshot,
    /// Begins or renews an export's hold. Answered with [`Answer::Done`].
    Hold(crate::piece::ExportHold),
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
    /// The client repeats this until it is answered with [`Answer::Done`] or [`Answer::Refused`].
    Decide(Decision),
    /// Whether a stopped job has its final snapshot. Answered with [`Answer::Waiting`] or with [`Answer::Done`], whose text
    /// is empty or says why no snapshot is coming.
    FinalSnapshot,
}

/// An operator's decision about the job's data. It lapses a few seconds after the client last repeated it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Decision {
    /// Drawn at random by the client, so that a repetition is not taken for a second decision.
    pub id: u64,
    pub kind: DecisionKind,
    /// Committed steps may be given up.
    pub accept_data_loss: bool,
    /// The leader only says what would be given up if that were accepted.
    pub is_dry_run: bool,
    /// The most that may be given up: what the operator's last dry run printed, or else what this command was first
    /// [announced](Answer::Announced). Nothing is given up without it.
    pub bound: Option<Forecast>,
}

impl Decision {
    /// A command as it is first sent. `Recover` is a dry run unless it accepts a loss.
    pub fn new(id: u64, kind: DecisionKind, accept_data_loss: bool) -> Self {
        let is_dry_run = kind == DecisionKind::Recover && !accept_data_loss;
        Self { id, kind, accept_data_loss, is_dry_run, bound: None }
    }

    /// Takes the bound for the job of an `announced` loss, unless it has one. `dry_run` is what the operator's machine
    /// has kept.
    pub fn bind(&mut self, announced: &Forecast, dry_run: Option<Forecast>) {
        let earlier = self.bound.take().into_iter().chain(dry_run).find(|it| it.job == announced.job);
        self.bound = earlier.or_else(|| Some(announced.clone()));
    }

    /// Whether it gives up a store that is of no use, or asks what that would cost.
    pub fn may_give_up_store(&self) -> bool {
        matches!(self.kind, DecisionKind::Store(_)) && (self.accept_data_loss || self.is_dry_run)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DecisionKind {
    /// Create the job, with the decision's id as its own.
    Init,
    /// Go on from the newest step that can be rebuilt from what is there.
    Recover,
    /// Move the job to the store with this URL, or to none.
    Store(Option<String>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Answer {
    Status(Box<crate::status::Status>),
    Snapshot {
        /// The newest that is committed. It names a snapshot.
        record: Arc<CommitRecord>,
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
    /// The decision is carried out, with this outcome.
    Done(String),
    /// The decision is under way, and waits for this.
    Waiting(String),
    /// The decision would give this up, and waits to be repeated with a [`Decision::bound`].
    Announced(String, Forecast),
    /// The dry run has ended, with this outcome.
    Forecast(String, Forecast),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ToLeader {
    /// Keeps the link to a standby alive.
    Ping,
    /// The answer to a standby's ping.
    Reachable(Reachable),
    Heartbeat(Box<Heartbeat>),
    Roster(Box<Roster>),
    /// About the open attempt. Anything about another is dropped unread.
    Report(AttemptId, Report),
    Signatures(Vec<Arc<Signature>>),
    /// About the snapshot with this id.
    Snapshot(u64, SnapshotReport),
    /// A piece could be had from nobody. Answered with a directory.
    Missing {
        failure: FetchFailure,
        tries: u32,
    },
    /// A part of a segment is on the host's disk or in the store, or with an error could not be written.
    PartSaved {
        segment: u64,
        part: u32,
        sink: Sink,
        error: Option<Failure>,
    },
    /// The answer to a [`CopyOrder`]: the pieces are synced on the host's disk, or with an error are not.
    Copied {
        id: CopyId,
        error: Option<CopyError>,
    },
    /// A worker waits for the agreed steps to be committed.
    Flush,
    /// This commit record is synced on the host's disk.
    Witnessed(RecordId),
    /// The host has read the fence and written the probe, or says why not.
    StoreChecked {
        probe: ObjectName,
        error: Option<String>,
    },
    Inventory(Box<Inventory>),
    /// The answer to [`ToHost::ListPieces`].
    Pieces(PieceList),
    /// The host refuses this leader: it has promised a later term, or knows of committed steps that the leader lacks.
    Ahead,
    /// The store has refused one of the host's writes for lack of room.
    StoreFull,
    /// The host has no workers left, and will go when dismissed.
    Goodbye,
    /// Hashes of a committed attempt's result, from workers that took part in it.
    Hashed {
        attempt: AttemptId,
        audit: Audit,
        /// The whole hashes of spares that have replayed it, after they had passed the saved hash before it.
        replays: BTreeSet<u64>,
        /// What a leader has said in [`ToHost::ResultCovered`].
        sum: Option<u64>,
    },
    /// What the host has kept of [`ToHost::Trace`], in answer to a welcome by a new leader.
    Traces(crate::trace::Traces),
    /// The host has read all that [`ToHost::TrialRead`] asks for.
    TrialReadDone(AttemptId),
    /// Answers [`ToHost::HashResult`]. Unlike [`Self::Hashed`], these were taken after the loops had got the state.
    HashedLater(AttemptId, Audit),
    /// It has nothing more to add to those. [`Heartbeat::hashed_result`] repeats that.
    HashedAll(AttemptId),
    /// The hashes that a [`ToHost::ArchivePage`] lacked, if there are any.
    ArchivedHashes(Vec<ResultHash>),
    /// The host was told to save this agreed step, and does not have its results.
    LacksResults(AttemptId),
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
    /// The sum of this tensor is too large for its integer type.
    Overflow(Arc<Signature>),
}

/// What changed on a host since its last report.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Progress {
    /// Tensors that all its members have submitted.
    pub ready: Vec<Key>,
    /// Tensors that a member waits for.
    pub wanted: Vec<Key>,
    /// It has started this many rounds of the plan, and will start no more. `ready` has all its other tensors.
    pub left_plan: Option<u32>,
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
    pub finishes: Finishes,
    /// From one host in each attempt.
    pub profile: Option<StepProfile>,
}

/// Why an attempt can't finish although nobody is lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Trouble {
    /// Chunks to or from this host may have been lost.
    Peer(HostId),
    /// This member went on with its loop without calling `commit`.
    Abandoned(Serial),
    /// This member called `abort`.
    Aborted(Serial),
}

/// What a host's attempt is waiting for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Stage {
    #[default]
    Workers,
    Network,
    Leader,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Heartbeat {
    /// The attempt that `busy` and `stage` are about.
    pub attempt: AttemptId,
    /// Members that are not waiting for anyone.
    pub busy: Vec<Serial>,
    pub stage: Stage,
    /// Of the host's [hash archive](crate::hash_archive), in the first heartbeat after a welcome.
    pub archive_digests: Option<Digests>,
    /// Workers that wait in `flush` or `commit` for a step to be saved, or that hash all of a result since others' hashes are late.
    pub flushing: Vec<Serial>,
    /// Members whose processes have shown no sign of life, and for how long.
    pub silent: Vec<(Serial, Duration)>,
    /// The oldest state that a learner is catching up from, while it is downloading or applying.
    pub lease: Option<Step>,
    /// The id of the snapshot that it is downloading under that lease.
    pub reads_snapshot: Option<u64>,
    /// The id of the snapshot that the commit record on its disk names.
    pub synced_snapshot: Option<u64>,
    /// The ids of the snapshots on its disk that none of its records names. See [`ToHost::DiscardSnapshots`].
    pub unrecorded_snapshots: Vec<u64>,
    /// Its disk has all the copies that the newest record of this owner expects from earlier processes on that disk.
    pub has_earlier_copies: Option<Owner>,
    pub disk_failing: bool,
    /// The bytes that its disk can still take, if that is known.
    pub disk_room: Option<u64>,
    pub advancing: Advancing,
    /// It was told to copy pieces, and has probed these sources and members in vain.
    pub unreached: Vec<HostId>,
    /// It was removed for its links to these members, and has not reached them since.
    pub must_reach: Vec<HostId>,
    /// The leader's pings don't arrive, so it is not the fault of other hosts if they can't reach this one.
    pub misses_leader: bool,
    /// The host has the results of this step, and of all uncommitted ones before it.
    pub holds: Option<AttemptId>,
    /// The newest step in the state of one of its workers.
    pub applied: Option<Step>,
    /// The host has nothing more to report in answer to [`ToHost::HashResult`] for this attempt.
    pub hashed_result: AttemptId,
    /// The bytes that it has saved and fetched so far.
    pub moved: Moved,
    /// How far it has got with its writes to the store, or without one to its disk, if any is unfinished.
    pub saving: Option<TransferProgress>,
    /// How far it has got with a snapshot that it is downloading.
    pub downloading: Option<TransferProgress>,
}

/// Which of a host's transfers have moved in the last moment, other than those that only keep failing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Advancing {
    pub downloads: bool,
    /// Those that count: to the store, or without one to the disk.
    pub writes: bool,
}

/// Why a worker takes no part in steps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Rest {
    /// It has other work, and will be back.
    Aside,
    /// Its loop has reached its last step, the last sample or an operator's `stop`. It may begin another.
    Ended,
    /// It leaves before the end of its loop. The job goes on with others, if there are any.
    Left,
}

/// What a host tells a standby, which may reach more hosts than the leader does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Reachable {
    pub workers: u32,
    pub hears_leader: bool,
    /// This process has followed the job.
    pub has_followed: bool,
}

/// A host's workers, sent whenever it changes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Roster {
    /// The last epoch that the host knows to have changed its crew. Older rosters may name members as candidates.
    pub epoch: Epoch,
    pub alive: BTreeSet<Serial>,
    pub resting: Vec<(Serial, Rest)>,
    /// A member has ended or left its loop, and has spent half of its `timeout` waiting for the others to end theirs.
    pub is_end_overdue: bool,
    /// The shortest `timeout` of the members that have left their loops early.
    pub timeout_of_leavers: Option<Duration>,
    /// While no attempt can run: members that have stayed in their own code since the last one was aborted.
    pub away: Vec<Serial>,
    /// Members that are to leave at the next boundary.
    pub going: Vec<Serial>,
    /// Members that are behind, while the host keeps failing to fetch what they lack.
    pub stranded: Vec<Serial>,
    /// Workers that are no members, and have stopped applying what they are sent.
    pub stalled: Vec<Serial>,
    /// How far a worker got that has been given up, because each of its replays failed a saved hash.
    pub replay_limit: Option<ReplayLimit>,
    /// How far the last replay got that ended in an error of `apply`, even if no other has.
    pub failed_replay: Option<ReplayLimit>,
    /// Learners that have caught up.
    pub candidates: Vec<Member>,
    /// The job's last step, if the host knows that the job has finished or is deserted. Its candidates then have that step.
    pub finished_at: Option<Step>,
    pub pace: Pace,
    /// A worker that has taken steps with the job's [`Pace`] is aside, or is ready to be a member again.
    pub has_returning_member: bool,
    /// Workers that are starting or catching up.
    pub coming: u32,
    /// A learner is so nearly caught up that the host should be sent results as they are made.
    pub listening: bool,
    /// If the job has no state yet: a worker that could give it one, and the size of that state.
    pub founder: Option<(Serial, u64)>,
    /// Workers that are no members and wait for the commit or the snapshot of their state, each with the last step in it.
    pub flushing: Vec<(Serial, Step)>,
    /// The newest of those steps that is before the job's snapshot.
    pub old_state: Option<AppliedStep>,
    /// One that the host has saved without a leader, until the ledger names it or a newer one.
    pub reserve: Option<Reserve>,
    /// A worker wants further steps of a finished job, whose state it can't fetch.
    pub is_resuming: bool,
    /// The attempt of the step at which a worker last reached the end of its last loop, and exited.
    pub finished_by: Option<AttemptId>,
    /// The same for a worker that then closed the job, and had had no notice.
    pub closed_by: Option<AttemptId>,
    /// A member has left its loop after this attempt without a notice, and has exited with no state to give.
    pub left_by: Option<AttemptId>,
    /// A worker that took part in this attempt has dropped out, with an error for changing the state after it.
    pub changed_state_after: Option<AttemptId>,
    /// The same, if the error was for a mistake that every member makes.
    pub wrong_program_after: Option<AttemptId>,
    /// Set while [`Record::has_changed_state`] holds.
    pub exempt: Option<Exempt>,
    /// While [`Record::wants_second_opinion`] holds: the worker that is nearest to giving one, unless it has answered.
    pub second_opinion: Option<SecondOpinion>,
}

/// How far a worker is on its way to hashing the newest step's result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum SecondOpinion {
    /// It has been launched, and has not attached yet.
    Starting,
    /// It has no state of the job's yet.
    Loading,
    /// It has the state after this step.
    Reached(Step),
}

/// The workers that may take the next step although a loop has changed the state.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Exempt {
    /// The agreed attempt after which the state was changed.
    pub after: AttemptId,
    pub workers: BTreeSet<Serial>,
}

/// How a host's part in a snapshot is getting on. Any report may be repeated.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SnapshotReport {
    /// A worker's hashes of the state. `None` if it is gone, or doesn't have that state. `may_be_borrowed`
    /// is that of [`crate::local::ToAgent::HashedForSnapshot`].
    Hashed { serial: Serial, hashes: Option<Hashes>, may_be_borrowed: bool },
    /// These slices are in the host's memory.
    Copied(Copied),
    /// These never will be.
    NotCopied(Vec<u32>),
    /// The slice with this number is on the disk, or the object with this number in the store, unless there is an error.
    Written { number: u32, error: Option<Failure> },
}

/// Where a host writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Sink {
    #[default]
    Disk,
    Store,
}

/// A starting leader's question to every host, and its request for a promise to refuse earlier leaders.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Inquiry {
    pub ballot: Ballot,
    /// The job in its ledger.
    pub job: Option<JobId>,
    /// The nonces of the last terms in its ledger. Their leaders are deposed, even if the host still hears one.
    pub deposed: Vec<u64>,
    /// The newest commit record and the open attempt in its ledger. A host sends its own only if they add something.
    pub newest: RecordId,
    pub attempt: AttemptId,
    /// The origins of pieces of later steps that its ledger has begun and given up. Such pieces are reported apart.
    pub given_up: Vec<u64>,
    /// The attempts of reserves that only the [hash archive](crate::hash_archive) can judge.
    pub sought_hashes: BTreeSet<AttemptId>,
    /// What would show that those of [`Inventory::old_reserve`] are on the job's history.
    pub sought_descents: BTreeSet<Descent>,
}

/// What a host has found by reading every piece on its disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PieceList {
    /// The pieces that pass their checksums.
    pub sound: Vec<PieceKey>,
    /// The first error of a read. Unlike a wrong checksum, it leaves open whether the disk has further pieces.
    pub error: Option<String>,
}

/// A host's answer to an [`Inquiry`]. It comes from memory at once, and again when the promise is written.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Inventory {
    /// The highest ballot that it has promised. It is the inquiry's if the promise was given.
    pub promised: Ballot,
    pub promise: Promise,
    /// The ballot of that inquiry. After a rollback, one coordinator may ask twice with the same term.
    pub asked: Ballot,
    pub job: Option<JobId>,
    /// The id of its newest commit record.
    pub newest: Option<RecordId>,
    /// That record, unless the inquirer's ledger has it or a later one of the same term.
    pub record: Option<Arc<CommitRecord>>,
    /// The newest step that it knows to be committed.
    pub committed: Option<Step>,
    /// As in [`Heartbeat`].
    pub synced_snapshot: Option<u64>,
    /// The step of the newest piece on a disk that has lost its commit record, and the job that the piece names.
    pub last_piece_without_record: Option<Step>,
    pub job_of_last_piece: Option<JobId>,
    /// The same step if the pieces of [`Inquiry::given_up`] count too.
    pub last_piece_with_given_up: Option<Step>,
    /// This process has followed a leader, so it knows more than its disk does.
    pub has_followed: bool,
    /// What that leader had agreed, if it is more than the inquirer's ledger has.
    pub state: Option<Box<Record>>,
    /// The attempts whose results it holds in memory, of steps that it doesn't know to be committed.
    pub held: Vec<AttemptId>,
    /// The newest step in the state of one of its workers.
    pub applied: Option<Step>,
    /// It has a worker, or is starting one, that has not been given up.
    pub has_workers: bool,
    /// As in [`Roster`].
    pub is_resuming: bool,
    pub reserve: ReserveStatus,
    /// What its archive has for each of [`Inquiry::sought_hashes`].
    pub archived_hashes: BTreeMap<AttemptId, BTreeSet<u64>>,
    /// Whether its archive proves each of [`Inquiry::sought_descents`].
    pub descents: BTreeMap<Descent, bool>,
    /// Its own reserve and the fence of that one's term, if the inquirer may have forgotten that term.
    pub old_reserve: Option<(Reserve, Fence)>,
    /// As in [`Heartbeat`]. A starting leader judges the copies of the reserve by these two.
    pub moved: Moved,
    pub disk_failing: bool,
}

/// Whether a host can save a [`Reserve`] for a starting leader, and how far it has got.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ReserveStatus {
    #[default]
    Unable,
    /// It could save the state after this step.
    Able(Step),
    Saving,
    Saved(Reserve),
}

/// How far a host has got with writing its promise.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Promise {
    #[default]
    Writing,
    /// The disk has failed or hangs, so a restart would undo the promise.
    InMemory,
    Synced,
}

/// A host's share in saving a segment.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SaveOrder {
    pub segment: Arc<Segment>,
    /// The parts to write, and where.
    pub writes: Vec<(u32, Sink)>,
}

/// Tells a host to fetch one part of a segment or snapshot from other hosts, and to write it to its disk or the store.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CopyOrder {
    pub id: CopyId,
    pub pieces: Vec<CopiedPiece>,
    /// Hosts that have all of the pieces, in memory or on their disks.
    pub sources: Vec<HostInfo>,
    /// With this, the pieces are written to that object of the store, and not to the disk.
    pub to_store: Option<ObjectName>,
}

impl CopyOrder {
    pub fn bytes(&self) -> u64 {
        self.pieces.iter().map(|piece| piece.len).fold(0, u64::saturating_add)
    }
}

/// Names a part that is being copied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CopyId {
    /// Shards are of a segment, and slices of a snapshot.
    pub kind: PieceKind,
    /// The id of that segment or snapshot.
    pub of: u64,
    pub part: u32,
}

/// One piece of a [`CopyOrder`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CopiedPiece {
    pub key: PieceKey,
    pub len: u64,
    /// See [`crate::piece::Location::hash`].
    pub hash: Option<u64>,
    /// Its place in a store. With one, it may also be read from the store, and from the host's own disk.
    pub stored: Option<StoredAt>,
}

/// Where a piece's header starts in the store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StoredAt {
    pub object: ObjectName,
    pub offset: u64,
}

/// Why a host has no copy of a part.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum CopyError {
    /// No source gave it this piece.
    Fetch(String),
    /// Its disk failed.
    Write(String),
}

impl std::fmt::Display for CopyError {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self {
            Self::Fetch(piece) => write!(formatter, "it can't fetch {piece}"),
            Self::Write(error) => formatter.write_str(error),
        }
    }
}

/// A host's part in a snapshot. It is sent again if the link is lost.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Order {
    pub owner: Owner,
    pub snapshot: u64,
    pub step: Step,
    /// How many slices the state is cut in.
    pub count: u32,
    /// The slices to copy and keep.
    pub slices: Vec<u32>,
    /// The objects to put in the store. Object `n` holds slice `n % count`.
    pub puts: Vec<u32>,
    /// The workers to copy the slices from.
    pub from: Vec<Serial>,
    /// The workers that hash the state, to prove the snapshot.
    pub hashers: Vec<(Serial, Duty)>,
    /// The user's loop waits until the slices are copied.
    pub hold: bool,
    /// The writes that are reported. With a store, the disk is only a cache.
    pub required: Sink,
}

/// Where a ledger says that the job has finished.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LastStep {
    pub step: Step,
    pub cursor: Cursor,
    /// It has not finished, but its members have left their loops early.
    pub is_deserted: bool,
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
    /// Keeps the link alive. A host that took the sender for its leader learns from this that it has stepped down.
    Ping {
        leading: bool,
    },
    /// This coordinator leads, and entries after this record will follow.
    Welcome {
        record: Box<Record>,
        /// The URL of the job's store, with its options.
        store: Option<String>,
    },
    Entry(Entry),
    /// The newest commit record in the ledger is committed, so its steps may be reported.
    Committed(RecordId),
    Save(SaveOrder),
    Copy(CopyOrder),
    /// Read the fence in the job's store, and write the probe.
    CheckStore {
        fence: RecordId,
        probe: ObjectName,
    },
    /// The attempt that the next entry opens follows the plan with this id. The plan is left out if the host has it.
    Plan {
        attempt: AttemptId,
        id: u64,
        plan: Option<Arc<Plan>>,
    },
    /// Start no more planned rounds, and report what is ready.
    CancelPlan(AttemptId),
    /// Every host has these tensors ready.
    Round {
        attempt: AttemptId,
        index: u32,
        keys: Vec<Key>,
        extent: Extent,
    },
    /// These planned rounds were not started by every host, and now have no tensors.
    Withdraw {
        attempt: AttemptId,
        rounds: Range<u32>,
    },
    /// There will be no more rounds. Hosts vote once they have the results.
    Prepare {
        attempt: AttemptId,
        /// The members' hash of the whole state before the step.
        state_hash: u64,
    },
    Describe(Vec<Key>),
    Inquire(AttemptId),
    Order(Order),
    /// Further [`Order::puts`], in place of some that failed or whose host was lost.
    PutSlices {
        snapshot: u64,
        objects: Vec<u32>,
    },
    /// The snapshot with this id is recorded or given up.
    EndSnapshot(u64),
    /// No record will ever name the snapshots with these ids, so their slices only take room.
    DiscardSnapshots(Vec<u64>),
    /// These workers' states are wrong, and must be loaded anew.
    Heal(Vec<Serial>),
    /// This worker's state after `step` has this hash, and others have another. It must be loaded anew, and has drifted
    /// only if the hash that is saved for that step later turns out to differ.
    Tied {
        serial: Serial,
        step: Step,
        hash: u64,
    },
    /// These workers' loops have changed the state outside `apply`, so they get an error.
    StateChanged(Vec<Serial>),
    /// These workers get an error, since no host may go on from the initial state of a failed first try.
    FailedFirstTry(Vec<Serial>),
    /// Whoever is dealt these samples gives its step up, so all of the host's workers get an error.
    FailingSamples(crate::cursor::Samples),
    /// Every block of this attempt's result has been hashed, and this is the sum.
    ResultCovered {
        attempt: AttemptId,
        sum: u64,
    },
    /// Commits wait for a snapshot, and the last was given up for a reason that a loop in `flush` may be. It was copied
    /// but `is_unproved`, or else some workers did not answer.
    SnapshotFailed {
        is_unproved: bool,
    },
    /// Read all that a worker would need to rebuild this attempt's result.
    TrialRead(AttemptId),
    /// Have the workers that computed this attempt, and were then removed, hash all of its result.
    HashResult(AttemptId),
    /// These workers must go for good.
    Evict(Vec<Serial>),
    /// Offer no candidates until this peer answers or is no longer a member.
    MustReach(HostInfo),
    Directory(Vec<HostInfo>),
    Inquiry(Inquiry),
    /// Answered with [`ToLeader::Pieces`].
    ListPieces,
    Holdup(Holdup),
    /// Bytes that the whole job waits for have moved.
    Progress,
    Dismissed,
    /// This host can never take part.
    TurnedAway(String),
    /// Workers whose loops have ended need not stay for a snapshot of this step: it can't get its copies, or the store has it.
    SkipSnapshot(Step),
    /// The newest committed record, while the one after it waits for a second host, or for hosts that are lost.
    LastCommitted(Arc<CommitRecord>),
    /// A starting leader asks the host to save a [`Reserve`], as the snapshot with this id.
    SaveReserve(u64),
    /// The members' hash of the newest result, which is not saved. They are gone, so learners are compared with it.
    ResultHash(ResultHash),
    /// From a starting leader that waits for the hosts of a finished job, to a host that has missed that end.
    Finished(Box<Record>),
    /// The job has ended, and no host has left with its state. Repeated twice a second.
    StateIsHere,
    /// Exports are reading the snapshots with these ids, so trims spare them for a while. Repeated while the exports go on.
    KeepSnapshots(Vec<u64>),
    /// The trace of the step that the next entry agrees, to be kept for a later leader.
    Trace(Arc<crate::trace::Trace>),
    /// The next entry aborts this attempt, and perhaps no other follows. Members that were offered it begin it all the same.
    TakeOffer(AttemptId),
    /// The leader's copy of a page of the [hash archive](crate::hash_archive), which differs from the host's.
    ArchivePage(PageId, Vec<ResultHash>),
    /// Others are fetching what may be the only copy of the state from this host, which must stay for that. Repeated twice a second.
    BeingCopied {
        is_moving: bool,
    },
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

//! The saved types of 759261fb, which it encoded with postcard. **Never change this file.**
//!
//! The order of fields and variants is format 4. Their names are those of format 5, and nothing else converts between
//! the two. No present type is imported, so no change to one can change how a released job is read.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

type DiskId = u32;
type Epoch = u64;
type Generation = u32;
type JobId = u64;
type LaterPieces = BTreeMap<Option<JobId>, Step>;
type Lineage = Vec<Fence>;
type Rank = u32;
type Replicas = Vec<HostId>;
type Samples = Vec<Range<u64>>;
type Serial = u32;
type Step = u64;
type Term = u64;
type Witnesses = Vec<DiskId>;

#[derive(Serialize, Deserialize)]
pub enum Item {
    Entry(Box<Entry>),
    Checkpoint(Box<JobState>),
}

#[derive(Serialize, Deserialize)]
pub struct Entry {
    parent: AttemptId,
    body: Body,
}

#[derive(Serialize, Deserialize)]
pub struct AttemptId {
    index: u64,
    hash: u64,
}

#[derive(Serialize, Deserialize)]
pub enum Body {
    Term { leader: String, nonce: u64, limits: Limits },
    Propose(Proposal),
    Agree { step: AgreedStep, proposal: Option<Proposal>, listeners: Vec<HostInfo>, typical_ms: u32 },
    Retry { cause: Cause, proposal: Option<Proposal> },
    Commit(Box<CommitUpdate>),
    Finish,
    Forecast(Forecast),
    ReplayLimit(Option<ReplayLimit>),
    LaterPieces(LaterPieces),
    Closed,
    Deserted,
    Reserve(Reserve),
    StateChanged,
    ProgramWrong,
    FailedReplay(HostId, ReplayLimit),
    SnapshotBegun(Step, u64),
    Contest(Contest),
}

#[derive(Serialize, Deserialize)]
pub struct Limits {
    min_workers: u32,
    max_workers: u32,
}

#[derive(Serialize, Deserialize)]
pub struct Proposal {
    changes: Epoch,
    leave: Vec<WorkerId>,
    join: Vec<HostMembers>,
    pace: Option<Pace>,
    limits: Option<Limits>,
    stop: bool,
    evict: Vec<WorkerId>,
    reason: String,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WorkerId {
    host: HostId,
    serial: Serial,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HostId {
    disk: DiskId,
    boot: u32,
}

#[derive(Serialize, Deserialize)]
pub struct HostMembers {
    host: HostInfo,
    members: Vec<Member>,
}

#[derive(Serialize, Deserialize)]
pub struct HostInfo {
    id: HostId,
    address: String,
    name: String,
}

#[derive(Serialize, Deserialize)]
pub struct Member {
    serial: Serial,
    pid: u32,
    batch: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Pace {
    global_batch: Option<u64>,
    limit: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub struct AgreedStep {
    step: Step,
    epoch: Epoch,
    attempt: AttemptId,
    cursor: Cursor,
    rounds: Vec<Extent>,
    state_hash: u64,
    digest: u64,
    finishes: Finishes,
}

#[derive(Serialize, Deserialize)]
pub struct Cursor {
    next: u64,
    owed: Samples,
}

#[derive(Serialize, Deserialize)]
pub struct Extent {
    payload: u64,
    table: u64,
    shards: u32,
}

#[derive(Serialize, Deserialize)]
pub struct Finishes {
    advance: bool,
    commit: bool,
    ends_loop: bool,
}

#[derive(Serialize, Deserialize)]
pub enum Cause {
    Mismatch(Box<Mismatch>),
    Audit,
    Trouble(String),
    Abort(String),
    Dispute,
    Settlement,
    BrokenLink(String),
    Unconfirmed,
}

#[derive(Serialize, Deserialize)]
pub struct Mismatch {
    step: Step,
    epoch: Epoch,
    kind: Kind,
    tensor: String,
    ranks: Vec<Rank>,
    workers: Vec<WorkerId>,
    groups: Vec<(String, Vec<Rank>)>,
    raised_on_all: bool,
    message: String,
}

#[derive(Serialize, Deserialize)]
pub enum Kind {
    Shape,
    DType,
    Op,
    Name,
    Missing,
    Extra,
    Twice,
    Cycle,
    Overflow,
    Results,
}

#[derive(Serialize, Deserialize)]
pub struct CommitUpdate {
    segments: Vec<Segment>,
    snapshot: Option<NewSnapshot>,
    quorums: Option<Quorums>,
    epoch_limit: Epoch,
    confirmed: Option<Step>,
    result_hash: Option<ResultHash>,
    changed_after: Option<AttemptId>,
    ended_after: Option<AttemptId>,
    store: StoreChange,
}

#[derive(Serialize, Deserialize)]
pub struct Segment {
    owner: Owner,
    id: u64,
    steps: Vec<AgreedStep>,
    last: Step,
    replicas: Vec<Replicas>,
}

#[derive(Serialize, Deserialize)]
pub struct Owner {
    job: JobId,
    generation: Generation,
    term: Term,
}

#[derive(Serialize, Deserialize)]
pub struct NewSnapshot {
    manifest: Manifest,
    keep_from: Step,
}

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    owner: Owner,
    id: u64,
    step: Step,
    attempt: AttemptId,
    cursor: Cursor,
    pace: Pace,
    model: u64,
    bytes: u64,
    state_hash: u64,
    hashes: Vec<u64>,
    replicas: Vec<Replicas>,
    rewritten: BTreeMap<u32, u32>,
    farewell_hashes: Vec<ResultHash>,
}

#[derive(Serialize, Deserialize)]
pub struct ResultHash {
    attempt: AttemptId,
    hash: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Quorums {
    witnesses: Witnesses,
    earlier: Vec<Witnesses>,
}

#[derive(Serialize, Deserialize)]
pub enum StoreChange {
    Unchanged,
    Move(Option<String>),
}

#[derive(Serialize, Deserialize)]
pub struct Forecast {
    job: JobId,
    loss: Loss,
}

#[derive(Serialize, Deserialize)]
pub struct Loss {
    had: Option<Step>,
    kept: Option<Step>,
    doubts: Vec<Doubt>,
}

#[derive(Serialize, Deserialize)]
pub enum Doubt {
    TwoHistories,
    DamagedRecord,
    AbsentHosts,
}

#[derive(Serialize, Deserialize)]
pub struct ReplayLimit {
    snapshot: Option<u64>,
    last: AttemptId,
    step: Step,
}

#[derive(Serialize, Deserialize)]
pub struct Reserve {
    snapshot: Manifest,
    earlier: Vec<AttemptId>,
    is_compared: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Contest {
    reports: Audit,
    later: Audit,
    replays: Vec<u64>,
}

#[derive(Serialize, Deserialize)]
pub struct Audit {
    by_worker: BTreeMap<WorkerId, Hashes>,
}

#[derive(Serialize, Deserialize)]
pub struct Hashes {
    state_bytes: u64,
    window: u64,
    share: Share,
    share_hash: u64,
    is_changed: bool,
    may_miss_change: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Share {
    count: u32,
    index: u32,
}

#[derive(Serialize, Deserialize)]
pub struct JobState {
    job: Option<JobId>,
    head: AttemptId,
    term: Term,
    leader: String,
    claims: Vec<u64>,
    recovering: bool,
    configured: Limits,
    limits: Limits,
    pace: Pace,

    membership: Membership,
    next_epoch: Epoch,
    newcomers: Vec<WorkerId>,
    listeners: Vec<HostInfo>,
    history: Vec<EpochNote>,
    farewells: Vec<(HostId, AttemptId)>,
    farewell_hashes: Vec<ResultHash>,
    has_lost_listener: bool,
    evicted: Vec<WorkerId>,

    agreed: Step,
    last_agreed: AttemptId,
    cursor: Cursor,
    typical_ms: u32,
    commit: CommitRecord,
    pending: Vec<AgreedStep>,

    attempt: AttemptId,
    assignment: SampleAssignment,
    cause: Option<Cause>,
    dispute: Dispute,
    contest: Option<Contest>,
    stopped: bool,
    finished: bool,
    closed: bool,
    deserted: bool,
    changed_after: Option<AttemptId>,
    wrong_after: Option<AttemptId>,

    forecast: Option<Forecast>,
    replay_limit: Option<ReplayLimit>,
    failed_replay: Option<(HostId, ReplayLimit)>,
    later_pieces: LaterPieces,
    opened: Vec<(Step, u64)>,
    reserve: Option<Reserve>,
}

#[derive(Serialize, Deserialize)]
pub struct Membership {
    epoch: Epoch,
    hosts: Vec<HostMembers>,
}

#[derive(Serialize, Deserialize)]
pub struct EpochNote {
    epoch: Epoch,
    step: Step,
    members: u32,
    reason: String,
}

#[derive(Serialize, Deserialize)]
pub struct CommitRecord {
    job: JobId,
    id: RecordId,
    lineage: Lineage,
    last_loss: Generation,
    store: Option<String>,
    is_closing: bool,
    quorums: Quorums,
    epoch_limit: Epoch,
    confirmed: Option<Step>,
    confirmed_samples: u64,

    step: Step,
    snapshot: Option<Manifest>,
    log: Vec<Segment>,
    keep_from: Step,
    result_hash: Option<ResultHash>,
    changed_after: Option<AttemptId>,
    ended_after: Option<AttemptId>,
}

#[derive(Serialize, Deserialize)]
pub struct RecordId {
    generation: Generation,
    term: Term,
    sequence: u64,
    hash: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Fence {
    ballot: Ballot,
    sequence: u64,
    kept: Option<Step>,
}

#[derive(Serialize, Deserialize)]
pub struct Ballot {
    term: Term,
    nonce: u64,
}

#[derive(Serialize, Deserialize)]
pub struct SampleAssignment {
    by_rank: Vec<Samples>,
    after: Cursor,
}

#[derive(Serialize, Deserialize)]
pub enum Dispute {
    None,
    Open,
    Settled,
    Unconfirmed,
}

#[derive(Serialize, Deserialize)]
pub struct KeptReserve {
    reserve: Reserve,
    lineage: Lineage,
}

//! Everything that a coordinator says to a host.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{CopyOrder, Holdup, Inquiry, Order, SaveOrder};
use crate::commit::{CommitRecord, RecordId, ResultHash};
use crate::cursor::Cursor;
use crate::departure::KeepReason;
use crate::evaluation::{EvaluationId, EvaluationReply};
use crate::hash_archive::PageId;
use crate::job_state::{Entry, JobState};
use crate::membership::HostInfo;
use crate::piece::ObjectName;
use crate::plan::Plan;
use crate::saved::Extent;
use crate::step_ages::AgeReport;
use crate::tensor::Key;
use crate::{AttemptId, Serial, Step};

/// Where a ledger says that the job has finished.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LastStep {
    pub step: Step,
    pub cursor: Cursor,
    /// It has not finished, but its members have left their loops early.
    pub is_deserted: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ToHost {
    /// Keeps the link alive. A host that took the sender for its leader learns from this that it has stepped down.
    Ping {
        leading: bool,
    },
    /// This coordinator leads, and entries after this record will follow.
    Welcome {
        record: Box<JobState>,
        /// The URL of the job's store, with its options.
        store: Option<String>,
        /// The host asks for relays before it downloads the snapshot.
        is_in_herd: bool,
        ages: AgeReport,
    },
    Entry(Entry),
    /// For the host's [`Uplink`](crate::delegation::Uplink).
    Delegation(crate::delegation::Down),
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
    /// This worker computes wrongly. It gets this error, and is not started again.
    Faulty(Serial, String),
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
    /// An operator has chosen this host's side of a tie.
    ForgetTies,
    /// Have the workers that computed this attempt, and were then removed, hash all of its result.
    HashResult(AttemptId),
    /// These workers must go for good.
    Evict(Vec<Serial>),
    /// Offer no candidates until this peer answers or is no longer a member.
    MustReach(HostInfo),
    /// Answered with `ToLeader::LineTested`, unless no peer can be dialled.
    TestLine(super::LineTest),
    /// The host's line has this rate. Offer no candidates until it passes this test.
    LineTooThin(super::LineRate, super::LineTest),
    Directory(Vec<HostInfo>),
    Join(super::JoinMessage),
    Inquiry(Inquiry),
    /// Answered with `ToLeader::Pieces`, and before that with `ToLeader::Records` if the host has any but this one.
    ListPieces(RecordId),
    /// The job has a newer state than the one that the host has kept through an absence, so it may trim its disk again.
    ReleaseOlderState,
    Holdup(Holdup),
    /// Bytes that the whole job waits for have moved.
    Progress,
    /// The host may exit. If there is a reason to `keep` its disk, it says so.
    Dismissed {
        keep: Option<KeepReason>,
    },
    /// This host can never take part.
    TurnedAway(String),
    /// Workers whose loops have ended need not stay for a snapshot of this step: it can't get its copies, or the store has it.
    SkipSnapshot(Step),
    /// The newest committed record, while the one after it waits for a second host, or for hosts that are lost.
    LastCommitted(Arc<CommitRecord>),
    /// A starting leader asks the host to save a `Reserve`, as the snapshot with this id.
    SaveReserve(u64),
    /// The members' hash of the newest result, which is not saved. They are gone, so learners are compared with it.
    ResultHash(ResultHash),
    /// From a starting leader that waits for the hosts of a finished job, to a host that has missed that end.
    Finished(Box<JobState>),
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
    /// A departing host must stay. This is repeated twice a second. See [`crate::departure::Verdict::Hold`].
    Needed {
        why: KeepReason,
        is_moving: bool,
    },
    /// The job needs more than this host's [budget](crate::budget), so the host must exit with this error.
    OverBudget(String),
    /// For this worker.
    Evaluation(Serial, EvaluationId, EvaluationReply),
    /// A learner reads the pieces from this step on, although a record may release them. Repeated while that holds.
    HoldFrom(Option<Step>),
    /// The hash of this attempt's result, or `None` if only a further step or a replay can show it.
    ConfirmedHash(AttemptId, Option<u64>),
    /// A host that holds the job's initial state is alive, so this one is part of the same try.
    FirstStateIsHeld,
    /// The operator's decision with this id may close the store at any moment, after which the job needs the disks. `None`
    /// takes that back. The host acknowledges it in `Heartbeat::keeps_disk_for`.
    KeepDiskFor(Option<u64>),
    /// The leader has found these objects damaged in the store, and may be lost before the ledger has that.
    Damaged(BTreeSet<ObjectName>),
    /// A member that is not leaving has every step that this host's workers have. Repeated twice a second while that holds, to
    /// hosts that have a notice or a worker that waits for a commit. See [`crate::notice`].
    MemberStays,
    /// This worker was the only member, and must load the state anew to show that its steps can be replayed.
    Replay(Serial),
}

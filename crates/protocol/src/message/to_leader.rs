//! Everything that a host says to a coordinator.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{CopyError, CopyId, Heartbeat, Inventory, PieceList, Reachable, Report, Roster, Sink, SnapshotReport};
use crate::AttemptId;
use crate::audit::{Audit, Hashes};
use crate::commit::{CommitRecord, RecordId, ResultHash};
use crate::evaluation::EvaluationRequest;
use crate::job_state::Replay;
use crate::piece::ObjectName;
use crate::tensor::Signature;
use crate::transfer::{Failure, FetchFailure};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ToLeader {
    /// Keeps the link to a standby alive.
    Ping,
    /// The answer to a standby's ping.
    Reachable(Reachable),
    Heartbeat(Box<Heartbeat>),
    Roster(Box<Roster>),
    /// For the coordinator's [`Dispatcher`](crate::delegation::Dispatcher).
    Delegation(crate::delegation::Up),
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
    /// The answer to a `CopyOrder`: the pieces are synced on the host's disk, or with an error are not.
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
    /// The answer to `ToHost::ListPieces`.
    Pieces(PieceList),
    /// The commit records that name those pieces.
    Records(Vec<Arc<CommitRecord>>),
    /// The host refuses this leader: it has promised a later term, or knows of committed steps that the leader lacks.
    Ahead,
    /// The store has refused one of the host's writes for lack of room.
    StoreFull,
    /// The host has no workers left, and will go when dismissed.
    Goodbye,
    /// These slices of the frozen state with this id are in the host's memory.
    Frozen(u64, crate::local::Copied),
    /// Hashes of a committed attempt's result, from workers that took part in it.
    Hashed {
        attempt: AttemptId,
        audit: Audit,
        /// The whole hashes of spares that have replayed it, after they had passed the saved hash before it.
        replays: BTreeSet<Replay>,
        /// What a leader has said in `ToHost::ResultCovered`.
        sum: Option<u64>,
    },
    /// What the host has kept of `ToHost::Trace`, in answer to a welcome by a new leader.
    Traces(crate::trace::Traces),
    Scalars(Vec<crate::scalars::Scalars>),
    /// The host has read all that `ToHost::TrialRead` asks for.
    TrialReadDone(AttemptId),
    /// Answers `ToHost::HashResult`. Unlike [`Self::Hashed`], these were taken after the loops had got the state.
    HashedLater(AttemptId, Audit),
    /// It has nothing more to add to those. [`Heartbeat::hashed_result`] repeats that.
    HashedAll(AttemptId),
    /// The best rate that the host has reached with any peer.
    LineTested(super::LineResult),
    /// The hashes that a `ToHost::ArchivePage` lacked, if there are any.
    ArchivedHashes(Vec<ResultHash>),
    /// The host was told to save this agreed step, and does not have its results.
    LacksResults(AttemptId),
    /// What this worker has last said in `ToAgent::Evaluate`.
    Evaluate(crate::Serial, Option<EvaluationRequest>),
    /// The newest commit record counts on these copies, and the host's disk lacks them. It is repeated while that holds.
    LostCopies(Vec<crate::lost_copy::LostCopy>),
    /// This worker waits in `flush` with these hashes of the attempt's whole result. Answered with `ToHost::ConfirmedHash`.
    Confirm(AttemptId, crate::Serial, Hashes),
    /// To a standby: the link to this term's leader has closed, and nothing listens at its address any more.
    LeaderExited(crate::Term),
}

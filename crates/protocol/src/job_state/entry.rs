//! The ledger's entries.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Contest, JobState, LaterPieces, Replay};
use crate::commit::CommitUpdate;
use crate::format::Format;
use crate::loss::{Forecast, ReplayLimit};
use crate::membership::{HostInfo, Limits, Proposal};
use crate::mismatch::Mismatch;
use crate::piece::ObjectName;
use crate::reserve::Reserve;
use crate::saved::AgreedStep;
use crate::shares::Cost;
use crate::stops::StopCount;
use crate::{AttemptId, HostId, Step, WorkerId};

/// What the ledger stores.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "nearly every item is an entry")]
pub enum Item {
    Entry(Entry),
    /// The whole record, which lets all before it go.
    Checkpoint(Box<JobState>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Entry {
    /// The entry before, which chains them by hash.
    pub parent: AttemptId,
    pub body: Body,
    #[serde(default)]
    pub format: Format,
    /// Of the parent and the body, as their author encoded them.
    #[serde(default)]
    pub(crate) hash: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub enum Body {
    /// A coordinator claims the office. Its term begins with the checkpoint that ends its recovery.
    Term {
        leader: String,
        nonce: u64,
        limits: Limits,
        /// Only earlier releases set it.
        #[serde(default)]
        keeps_stop: bool,
    },
    Propose(Proposal),
    /// With the joins and departures that waited for it, and the hosts that follow the next attempt to catch up.
    Agree {
        step: Arc<AgreedStep>,
        proposal: Option<Proposal>,
        listeners: Vec<HostInfo>,
        typical_ms: u32,
        /// New [`JobState::costs`], by rank in the next step.
        #[serde(default)]
        costs: Option<Vec<Cost>>,
        /// The workers on trial for which the step doesn't count, as when they had no weight in it.
        #[serde(default)]
        untested: BTreeSet<WorkerId>,
    },
    /// Voids the open attempt and runs the step again in the same epoch, unless the proposal removes culprits.
    Retry {
        cause: Cause,
        proposal: Option<Proposal>,
    },
    /// The next commit record. With a store it is already there; without one, its witnesses have yet to sync it.
    Commit(Box<CommitUpdate>),
    /// The members have reached the end of their loop, and the last snapshot is of the last step.
    Finish,
    /// A dry run has found what would be given up.
    Forecast(Forecast),
    /// Workers can't replay the log to its end; or with `None`, one has after all.
    ReplayLimit(Option<ReplayLimit>),
    /// A starting leader has seen further [`JobState::later_pieces`].
    LaterPieces(LaterPieces),
    /// A worker whose last loop had reached its end at the newest step has closed the job.
    Closed,
    /// The last members have left before the end of their loop, without a notice.
    Deserted,
    /// A host that is alone has saved a snapshot that can't be committed yet.
    Reserve(Reserve),
    /// A loop has changed the state after the newest step, or a worker has failed before the first. See [`JobState::has_changed_state`].
    StateChanged,
    /// The same for a mistake that every member makes. See [`JobState::is_program_wrong`].
    ProgramWrong,
    /// See [`JobState::failed_replay`].
    FailedReplay(HostId, ReplayLimit),
    /// The snapshot with this id is being taken, of a step that may still be given up. See [`JobState::opened`].
    SnapshotBegun(Step, u64),
    /// See [`JobState::contest`].
    Contest(Arc<Contest>),
    /// See [`JobState::damaged`].
    Damaged(BTreeSet<ObjectName>),
    /// An operator has resumed the job while its leader is starting. That takes effect when the term begins.
    Resumed(StopCount),
}

/// Why a step is run again.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Cause {
    Mismatch(Box<Mismatch>),
    /// Replicas disagree, so all must hash their whole state.
    Audit,
    Trouble(String),
    /// A member called `abort`, so no member's submissions are carried.
    Abort(String),
    /// Two workers have reported different hashes of the last step's result.
    Dispute,
    /// The members who were wrong in that dispute are removed, and the others have shown that they agree.
    Settlement,
    /// A link between two members failed, so every host dials its peers anew.
    BrokenLink(String),
    /// Only one of the last step's members has hashed its result, which is treated as disputed.
    Unconfirmed,
    /// Nothing confirms this replay, so its worker does it again. See [`JobState::dropped_replays`].
    LoneReplay(Replay),
}

impl fmt::Display for Cause {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Mismatch(mismatch) => mismatch.fmt(f),
            Self::Audit => f.write_str("replicas disagree about the state"),
            Self::Dispute => f.write_str("workers disagree about the last step's result"),
            Self::Unconfirmed => {
                f.write_str("only one member has hashed the last step's result, so it replays that step")
            }
            Self::LoneReplay(_) => f.write_str("nothing confirms a lone replay of the last step, so it is repeated"),
            Self::Settlement => f.write_str("the members with a wrong result are removed"),
            Self::Trouble(why) | Self::Abort(why) | Self::BrokenLink(why) => f.write_str(why),
        }
    }
}

impl Entry {
    /// The record's head once this entry is applied.
    pub fn id(&self) -> AttemptId {
        AttemptId { index: self.parent.index.saturating_add(1), hash: self.hash }
    }
}

impl Body {
    pub fn proposal(&self) -> Option<&Proposal> {
        match self {
            Self::Propose(proposal) => Some(proposal),
            Self::Agree { proposal, .. } | Self::Retry { proposal, .. } => proposal.as_ref(),
            Self::LaterPieces(_) | Self::Reserve(_) | Self::FailedReplay(..) | Self::SnapshotBegun(..) => None,
            Self::Term { .. } | Self::Commit(_) | Self::Finish | Self::Forecast(_) | Self::ReplayLimit(_) => None,
            Self::Closed | Self::Deserted | Self::StateChanged | Self::ProgramWrong | Self::Contest(_) => None,
            Self::Damaged(_) | Self::Resumed(_) => None,
        }
    }
}

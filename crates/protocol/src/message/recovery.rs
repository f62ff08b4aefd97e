//! A starting leader's questions to the hosts, and their answers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::commit::{CommitRecord, RecordId};
use crate::hash_archive::Descent;
use crate::job_state::JobState;
use crate::lineage::{Ballot, Fence};
use crate::piece::PieceKey;
use crate::reserve::{KeptReserve, Reserve};
use crate::step_ages::AgeReport;
use crate::transfer::Moved;
use crate::{AttemptId, JobId, Step};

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
    /// See [`JobState::undecided_attempt`].
    pub undecided_attempt: Option<AttemptId>,
    /// See [`JobState::undecided_term`].
    pub undecided_term: Option<Ballot>,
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
    /// As in `Heartbeat`.
    pub synced_snapshot: Option<u64>,
    /// The step of the newest piece on a disk that has lost its commit record, and the job that the piece names.
    pub last_piece_without_record: Option<Step>,
    pub job_of_last_piece: Option<JobId>,
    /// The same step if the pieces of [`Inquiry::given_up`] count too.
    pub last_piece_with_given_up: Option<Step>,
    /// This process has followed a leader, so it knows more than its disk does.
    pub has_followed: bool,
    /// What that leader had agreed, if it is more than the inquirer's ledger has.
    pub state: Option<Box<JobState>>,
    /// The attempts whose results it holds in memory, of steps that it doesn't know to be committed.
    /// For unlogged steps, a worker's state stands in for those.
    pub held: Vec<AttemptId>,
    pub ages: AgeReport,
    /// The newest step in the state of one of its workers.
    pub applied: Option<Step>,
    /// A worker has unlogged steps, and counts for neither `held` nor `applied`, since it is paused or busy with other work.
    pub has_absent_worker: bool,
    /// As in `Roster`.
    pub has_state_in_doubt: bool,
    /// It has a worker that `Roster::unchecked` would list.
    pub has_unchecked_state: bool,
    /// It has a worker, or is starting one, that has not been given up.
    pub has_workers: bool,
    /// As in `Roster`.
    pub is_resuming: bool,
    pub reserve: ReserveStatus,
    /// What its archive has for each of [`Inquiry::sought_hashes`].
    pub archived_hashes: BTreeMap<AttemptId, BTreeSet<u64>>,
    /// Whether its archive proves each of [`Inquiry::sought_descents`].
    pub descents: BTreeMap<Descent, bool>,
    /// Its own reserve and the fence of that one's term, if the inquirer may have forgotten that term.
    pub old_reserve: Option<(Reserve, Fence)>,
    /// A reserve of which its disk has only some slices.
    pub shared_reserve: Option<KeptReserve>,
    /// As in `Heartbeat`. A starting leader judges the copies of the reserve by these two.
    pub moved: Moved,
    pub disk_failing: bool,
    /// As in `Heartbeat`.
    pub budget: crate::budget::Budget,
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

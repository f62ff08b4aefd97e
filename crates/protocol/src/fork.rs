//! The first commit record of a job that begins with another job's snapshot. See journal/forks.md.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::commit::{CommitRecord, Quorums};
use crate::cursor::{Cursor, Samples};
use crate::format::Format;
use crate::kept::{KeepPolicy, KeptSteps};
use crate::lineage::{Ballot, Fence, Lineage};
use crate::piece::{Owner, Replicas};
use crate::saved::{MOST_PARTS, Manifest};
use crate::{AttemptId, DiskId, Epoch, Generation, HostId, JobId, Step, Term};

const FIRST_GENERATION: Generation = Generation(1);
const FIRST_TERM: Term = Term(1);
const FIRST_SEQUENCE: u64 = 1;

/// What a job was forked from.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Origin {
    pub job: JobId,
    pub step: Step,
    /// The samples that the command was told to skip, and those that the old job skips. 0.2.0 left the latter out.
    pub skipped: Samples,
    /// The forks of 594fb2cb and earlier releases lack it.
    #[serde(default)]
    pub state: Option<ForkedState>,
}

/// Which state a fork began with. It stays known after both jobs have dropped that step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ForkedState {
    pub hash: u64,
    /// The old job's term that took the step, or the oldest that it still remembered.
    pub taken_in: Fence,
    /// The fork has since lost every state, and begun again.
    pub is_given_up: bool,
}

impl ForkedState {
    pub fn of(old: &CommitRecord, source: &Manifest) -> Self {
        let taken_in = old.lineage.fences().rev().find(|fence| fence.kept < Some(source.step));
        let taken_in = taken_in.or(old.lineage.fences().next()).copied().unwrap_or_default();
        Self { hash: source.state_hash, taken_in, is_given_up: false }
    }

    /// Whether the old job is known not to have gone back to before `step` since, be it by a loss or to a backup.
    pub fn is_in_history_of(&self, old: &CommitRecord, step: Step) -> bool {
        let mut then = Lineage::default();
        then.push(self.taken_in);
        old.state() >= Some(step) && then.shared_with(&old.lineage).includes(Some(step))
    }
}

/// Where a fork is saved.
#[derive(Clone, Debug)]
pub enum Home {
    /// The store's name.
    Store(String),
    Disk(DiskId),
}

/// The id of the copy of this snapshot. It is the same in every try, so one that was interrupted can be recognized.
pub fn snapshot_id(source: &Manifest) -> u64 {
    Manifest::new_id(
        FIRST_GENERATION,
        source.owner.job.0 ^ source.state_hash ^ source.step.0 ^ source.hashes.len() as u64,
    )
}

/// The copy of `source` with which `job` begins.
pub fn snapshot(source: &Manifest, job: JobId, cursor: Cursor, home: &Home) -> Manifest {
    let hosts = match home {
        Home::Store(_) => Replicas::new(),
        Home::Disk(disk) => [HostId { disk: *disk, boot: 0 }].into_iter().collect(),
    };
    Manifest {
        owner: Owner { job, generation: FIRST_GENERATION, term: FIRST_TERM },
        id: snapshot_id(source),
        cursor,
        replicas: vec![hosts; source.hashes.len().min(MOST_PARTS as usize)],
        rewritten: [].into(),
        farewell_hashes: Vec::new(),
        epoch_ends: Default::default(),
        ..source.clone()
    }
}

/// It is the fence of a term that no leader has held. A leader takes the job up as it would after a lost ledger.
pub fn first_record(snapshot: Manifest, origin: Origin, policy: KeepPolicy, home: Home) -> CommitRecord {
    let (job, step) = (snapshot.owner.job, snapshot.step);
    let (store, witnesses) = match home {
        Home::Store(name) => (Some(name), [].into()),
        Home::Disk(disk) => (None, [disk].into()),
    };
    let mut kept = KeptSteps::new(policy);
    kept.add(&snapshot);
    let record = CommitRecord {
        job,
        format: Format::NEWEST,
        last_loss: FIRST_GENERATION,
        store,
        quorums: Quorums::after([], witnesses),
        epoch_limit: Epoch(1),
        confirmed: Some(step),
        step,
        snapshot: Some(Arc::new(snapshot)),
        keep_from: step,
        kept,
        origin: Some(origin),
        ..CommitRecord::default()
    };
    // A nonce that equals the job's id marks a job whose initial state a later run may replace.
    let ballot = Ballot { term: FIRST_TERM, nonce: !job.0 };
    record.fenced(FIRST_GENERATION, Fence { ballot, sequence: FIRST_SEQUENCE, kept: Some(step) })
}

/// The saved error that a fork of `source` inherits: the one that the old job stands still for, if that is at the same step.
/// A fork of an earlier step takes the later ones again, and so finds the mistake itself.
pub fn inherited_error(old: &CommitRecord, source: &Manifest) -> Option<AttemptId> {
    old.changed_after.filter(|attempt| *attempt == source.attempt && old.step == source.step)
}

/// Whether `instep fork` has written this snapshot of a fork.
pub fn is_copy(snapshot: &Manifest) -> bool {
    (snapshot.owner.generation, snapshot.owner.term) == (FIRST_GENERATION, FIRST_TERM)
}

/// Whether `instep fork` has written this record, so that it has no leader.
pub fn is_first_record(record: &CommitRecord) -> bool {
    record.origin.is_some() && record.id.sequence == FIRST_SEQUENCE
}

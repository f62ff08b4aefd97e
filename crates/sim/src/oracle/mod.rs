//! The judge of the five promises. It is told what workers do and get and what is written where, and never what the
//! machines think.
//!
//! This file keeps the evidence and judges promises 3 and 5. `sums` and `passes` have 1, `saved` has 2, and `blame` has 4.
//! `takeovers` judges fences, `records` decides when two histories are excused, and `forks` judges what follows. `receipts`
//! decides when a step counts as committed, and `survivors` when an agreed one may be given up. `copies` counts the copies
//! on disks, and `notices` knows who may leave.

mod blame;
mod copies;
mod forks;
mod kept_steps;
mod notices;
mod passes;
mod receipts;
mod records;
mod saved;
mod snapshots;
mod sums;
mod survivors;
mod takeovers;
mod unlogged;
mod violation;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use instep_protocol::cursor::{Cursor, Pace, Samples};
use instep_protocol::local::AttemptStart;
use instep_protocol::mismatch::Mismatch;
use instep_protocol::piece::ObjectName;
use instep_protocol::saved::Manifest;
use instep_protocol::{AttemptId, DiskId, Epoch, JobId, Step, WorkerId};
use rustc_hash::{FxHashMap, FxHashSet};

use self::copies::Copies;
pub use self::passes::Pass;
use self::receipts::{Agreed, WorkerHistory};
pub use self::receipts::{Position, Sending};
use self::records::Records;
pub use self::records::{Answers, Authority};
use self::saved::Loss;
pub use self::saved::{Application, Applied};
pub use self::snapshots::Hasher;
pub use self::takeovers::{HostKnowledge, LeaderKnowledge, rebuildable};
pub(crate) use self::violation::demand;
pub use self::violation::{Harm, Promise, Violation, broken, broken_as};
use crate::scenario::Scenario;
use crate::worker::{State, name};

/// One worker's part in one attempt.
#[derive(Clone)]
pub struct Entrant {
    pub id: WorkerId,
    /// All that the attempt deals it.
    pub samples: Samples,
    pub pass: Pass,
    /// The earlier passes that are in its contribution too.
    pub kept: Vec<Pass>,
    /// `None` if a fault has changed it.
    pub state: Option<State>,
    /// It ends the step with `advance`.
    pub advances: bool,
    pub mistaken: bool,
    /// The epochs of the first and the last step that it has computed and applied.
    pub epochs: Option<RangeInclusive<Epoch>>,
    /// The attempt is the open one in the job's ledger, which has a hash of the state before it.
    pub is_hash_saved: bool,
}

/// An attempt, as its workers saw it.
struct Seen {
    step: Step,
    epoch: Epoch,
    members: Arc<[WorkerId]>,
    after: Cursor,
    /// By rank.
    entrants: Vec<Option<Entrant>>,
    results: FxHashMap<Vec<u8>, Bytes>,
    refused: bool,
    mismatch: Option<Box<Mismatch>>,
}

#[derive(Default)]
pub struct Oracle {
    pub missed_steps: std::collections::BTreeSet<Step>,
    /// The newest record, and the ids of the snapshots that it keeps if the job has no store.
    kept_on_disks: (instep_protocol::commit::RecordId, Vec<u64>),
    pace: Pace,
    attempts: FxHashMap<AttemptId, Seen>,
    /// The first attempt that was seen in each epoch.
    epochs: BTreeMap<(JobId, Epoch), AttemptId>,
    /// The workers that have hashed their states for each snapshot.
    hashers: FxHashMap<u64, Vec<Hasher>>,
    pub records: Records,
    pub copies: Copies,
    pub notices: notices::Notices,
    pub unlogged: unlogged::Unlogged,
    losses: Vec<Loss>,
    /// States that the job had after steps that an operator has given up. A host may not have heard of that yet.
    given_up: Vec<(Step, State)>,
    pub steps_given_up: u64,
    /// A worker's state has indeed been wrong three times, so its host gives it up.
    pub has_given_a_worker_up: bool,
    /// The disks of the hosts with a worker that has found a further replay wrong, and for which no lone member has replayed since.
    pub objectors: BTreeSet<DiskId>,
    /// Those for which one has replayed, each with the first of the steps that were taken alone.
    answered_objections: BTreeSet<(DiskId, Step)>,
    /// The steps that some worker has indeed applied wrongly.
    pub wrongly_applied: BTreeSet<Step>,
    /// The job has two histories, for this reason that no design could have avoided.
    pub fork: Option<&'static str>,
    /// The last steps of the histories other than the one in `log`.
    other_tips: Vec<Position>,
    /// Jobs that have run beside ours, with an excuse.
    pub other_jobs: BTreeSet<JobId>,
    /// A stray run has replaced the initial state of a job that had committed no step.
    pub has_begun_anew: bool,
    /// A script has had a loop change the state, so any worker may get the error for that.
    pub has_loop_changed_state: bool,
    agreed: FxHashMap<AttemptId, Agreed>,
    histories: FxHashMap<WorkerId, WorkerHistory>,
    /// How often a worker has applied a step that had not been reported as committed.
    pub applied_unsaved: u64,
    /// Every step that any worker has had reported as committed, from step 1.
    log: Vec<Applied>,
    /// The state after each of them, from step 0 once step 1 has shown which that is.
    states: Vec<State>,
    consumed: FxHashSet<u64>,
    pub initial_states: Vec<State>,
    /// Every snapshot that a commit record has named.
    manifests: Vec<Arc<Manifest>>,
    /// The attempts whose results have been offered to joiners as frozen states.
    pub frozen: Vec<AttemptId>,
    /// The ids of those that a record on a disk has named.
    synced_snapshots: FxHashSet<u64>,
    /// Every object that one has named.
    named_objects: FxHashSet<ObjectName>,
    /// The newest snapshot was committed while the job had no store. Or an accepted loss has gone back to it, and the
    /// job had deleted it from the store by then.
    is_snapshot_on_disks: bool,
}

impl Oracle {
    pub fn new(scenario: &Scenario) -> Self {
        Self { pace: scenario.pace, ..Self::default() }
    }

    /// A worker begins an attempt, or is carried into it.
    pub fn enters(
        &mut self,
        opening: &AttemptStart,
        members: &Arc<[WorkerId]>,
        entrant: Entrant,
    ) -> Result<(), Violation> {
        let AttemptStart { attempt, step, epoch, rank, .. } = *opening;
        self.check_follows(entrant.id, Position { step, attempt })?;
        if let Some(before) = self.uncommitted_state_before(attempt) {
            let is_right = entrant.state.as_ref().is_none_or(|state| state == before);
            demand!(is_right, Joiner, "{} has a state that is not the job's before step {step}", name(&entrant.id));
        } else if let Some(state) = entrant.state.as_ref().filter(|_| !self.is_given_up(attempt, step)) {
            let judged = self.holds(entrant.id, Step(step.0 - 1), state);
            // It may have the right state of another history.
            let own = self.before(Position { step, attempt }).and_then(|before| self.state_after(before.attempt));
            let is_own = own == Some(state);
            self.unless_forked(judged, |oracle| {
                oracle.fork.or_else(|| oracle.excuse_for_missing_a_loss(attempt)).filter(|_| is_own)
            })?;
        }
        let seen = self.attempts.entry(attempt).or_insert_with(|| Seen {
            step,
            epoch,
            members: members.clone(),
            after: opening.after.clone(),
            entrants: vec![None; members.len()],
            results: FxHashMap::default(),
            refused: false,
            mismatch: None,
        });
        let (who, rank) = (entrant.id, rank.0 as usize);
        entrant.check_passes(step)?;
        demand!(!entrant.pass.tied, Epochs, "{} carries what it saw of another attempt into epoch {epoch}", name(&who));
        let same = (seen.step, seen.epoch, &seen.members, &seen.after) == (step, epoch, members, &opening.after);
        demand!(same, Epochs, "{} sees attempt #{} unlike the others", name(&who), attempt.index);
        demand!(members.get(rank) == Some(&who), Epochs, "{} doesn't have rank {rank} of epoch {epoch}", name(&who));
        demand!(
            seen.entrants[rank].replace(entrant).is_none(),
            Sums,
            "{} computes #{} twice",
            name(&who),
            attempt.index
        );
        self.has_members(attempt, epoch, members)
    }

    fn has_members(&mut self, attempt: AttemptId, epoch: Epoch, members: &Arc<[WorkerId]>) -> Result<(), Violation> {
        let first = *self.epochs.entry((self.records.origin(attempt).job, epoch)).or_insert(attempt);
        if self.attempts[&first].members == *members {
            return Ok(());
        }
        let judged = broken_as(Promise::Epochs, Harm::ReusedEpoch, format!("epoch {epoch} has two memberships"));
        self.unless_forked(judged, |oracle| oracle.records.excuse_for_epoch(epoch, first, attempt))
    }

    pub fn submits(&mut self, opening: &AttemptStart, signature: Vec<u8>, data: Bytes) {
        let seen = self.attempts.get_mut(&opening.attempt);
        if let Some(entrant) = seen.and_then(|seen| seen.entrants.get_mut(opening.rank.0 as usize)?.as_mut()) {
            entrant.pass.tensors.push((signature, data));
        }
    }

    /// A worker loads a snapshot. If that is of a step that was given up, it must not enter a later term with it.
    fn loads(&self, worker: WorkerId, step: Step, state: &State) -> Result<(), Violation> {
        let was_the_jobs = self.given_up.iter().any(|(after, old)| (*after, old) == (step, state));
        if was_the_jobs { Ok(()) } else { self.holds(worker, step, state) }
    }

    /// A worker has this as its state after `step`.
    fn holds(&self, worker: WorkerId, step: Step, state: &State) -> Result<(), Violation> {
        let right = match self.states.get(step.0 as usize) {
            // A job that an empty ledger replaced before its first step had another founder.
            _ if step == Step(0) => self.initial_states.contains(state),
            known => known == Some(state),
        };
        demand!(right, Joiner, "{} has a state that is not the job's after step {step}", name(&worker));
        Ok(())
    }
}

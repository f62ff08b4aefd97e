//! The reserve: a snapshot, at first with one copy, which a job saves while it waits for a second host.
//!
//! If the lone host's disk lacks a piece, its workers have the only whole state. A commit record can't name their snapshot,
//! since that would release the one that the absent hosts have. So the ledger names it, and it releases nothing.
//! Its host keeps the description on the disk too, since the ledger may be lost or restored.
//! Should the workers die and the absent hosts never return, `instep recover` goes on from it.
//!
//! A snapshot that only one worker's hash proves becomes the reserve too, also in a store.
//!
//! A worker that was cut off from the others may have a state from before the job's snapshot. If that snapshot is lost, its
//! state becomes the reserve too, since no commit record may go back to it either.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::commit::{CommitRecord, ResultHash};
use crate::cursor::Cursor;
use crate::job_state::{Dispute, JobState};
use crate::lineage::{Lineage, Shared};
use crate::piece::is_on_several_disks;
use crate::saved::Manifest;
use crate::{AttemptId, DiskId, Generation, Step};

/// The last step in a worker's state, as its host remembers it. The job's log may no longer have that step.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AppliedStep {
    pub step: Step,
    pub attempt: AttemptId,
    pub cursor: Cursor,
    /// The saved hash of its result, if the host has seen one.
    pub hash: Option<u64>,
}

impl AppliedStep {
    /// The beginning of the manifest for a snapshot of this step.
    pub fn begin_manifest(&self, job: &JobState, id: u64) -> Manifest {
        Manifest { attempt: self.attempt, cursor: self.cursor.clone(), ..Manifest::begin(job, id, self.step) }
    }
}

/// A saved and proved snapshot that no commit record names.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Reserve {
    pub snapshot: Arc<Manifest>,
    /// Under `advance` it may be of a step that is only agreed. These are the attempts of the steps before that one, from
    /// the last that was in a commit record. If it is older than the job's snapshot, this has that snapshot's attempt instead.
    earlier: Vec<AttemptId>,
    /// Its state has been found to have the members' hash of that step, which the job may have forgotten since.
    pub is_compared: bool,
}

/// A reserve as its host keeps it on the disk, for a ledger that doesn't name it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeptReserve {
    pub reserve: Reserve,
    /// The history that the host had followed.
    pub lineage: Lineage,
}

impl KeptReserve {
    /// Whether it may be on the history of `commit`, which no longer has the fences that would show it.
    pub fn is_forgotten_by(&self, commit: &CommitRecord) -> bool {
        self.reserve.counts_for(commit) && commit.lineage.shared_with(&self.lineage) == Shared::Unknown
    }

    /// Whether its step is on the history of `commit`, and has not been given up.
    pub fn is_of(&self, commit: &CommitRecord) -> bool {
        self.reserve.counts_for(commit)
            && commit.lineage.shared_with(&self.lineage).includes(Some(self.reserve.snapshot.step))
    }
}

impl Reserve {
    /// Steps that `commit` lacks may have been given up by an accepted loss, and must not come back. A change of the store
    /// begins a generation too, and gives nothing up.
    fn counts_for(&self, commit: &CommitRecord) -> bool {
        let Manifest { owner, step, .. } = *self.snapshot;
        let is_since_last_loss = (commit.last_loss..=commit.id.generation).contains(&owner.generation);
        owner.job == commit.job && (is_since_last_loss || step <= commit.step)
    }

    /// Whether this disk has every slice.
    pub fn is_on(&self, disk: DiskId) -> bool {
        self.snapshot.replicas.iter().all(|hosts| hosts.iter().any(|host| host.disk == disk))
    }

    /// Whether every slice is on more than one disk. A host that has restarted may be listed twice.
    pub fn is_on_several_disks(&self) -> bool {
        self.snapshot.replicas.iter().all(|hosts| is_on_several_disks(hosts))
    }

    /// This reserve of a host as it can take the place of the snapshot of `commit`. The caller must know it to be on that
    /// record's history, since the host may not have heard of the snapshot that its own leads to.
    pub fn beside(&self, commit: &CommitRecord) -> Option<Self> {
        let earlier =
            newer_snapshots_attempt(commit, &self.snapshot).map_or_else(|| self.earlier.clone(), |it| vec![it]);
        let reserve = Self { earlier, ..self.clone() };
        reserve.in_place_of(commit).map(|_| reserve)
    }

    /// Notes that it has the members' hash, if `record` shows that.
    pub fn compared_with(mut self, job: &JobState) -> Self {
        let Manifest { step, attempt, state_hash, .. } = *self.snapshot;
        self.is_compared |= job.hash_of_result(step, attempt) == Some(state_hash);
        self
    }

    /// The same by all that the [hash archive](crate::hash_archive) has for its attempt. Hashes that differ show nothing.
    pub fn compared_with_archive(mut self, hashes: &BTreeSet<u64>) -> Self {
        self.is_compared |= hashes.iter().eq([&self.snapshot.state_hash]);
        self
    }

    /// Whether `record` refutes it only because the members' hash is no longer kept there.
    pub fn lacks_hash_in(&self, job: &JobState) -> bool {
        let Manifest { step, attempt, .. } = *self.snapshot;
        attempt != job.last_agreed && job.hash_of_result(step, attempt).is_none() && self.is_refuted_by(job)
    }

    /// As [`Self::beside`] the ledger's commit record, unless its step is not agreed in that ledger.
    pub fn for_ledger(&self, job: &JobState) -> Option<Self> {
        let Manifest { step, attempt, .. } = *self.snapshot;
        let is_agreed = step <= job.commit.step || job.step(step).is_some_and(|it| it.attempt == attempt);
        let reserve = self.beside(&job.commit).filter(|_| is_agreed && !self.is_refuted_by(job))?;
        Some(reserve.compared_with(job))
    }

    /// Whether `record` shows that a host which had seen no hash of this step may have saved a drifted state. The members
    /// have another hash, or they disagreed and have none, or theirs is no longer kept.
    pub fn is_refuted_by(&self, job: &JobState) -> bool {
        let Manifest { step, attempt, state_hash, .. } = *self.snapshot;
        match job.hash_of_result(step, attempt) {
            Some(hash) => hash != state_hash,
            None if self.is_compared => false,
            None if attempt == job.last_agreed => job.dispute != Dispute::None,
            None => job.commit.has_snapshot_after(step) || job.has_dropped_hash_of(attempt),
        }
    }

    /// As [`Self::for_ledger`], if the ledger has no reserve that is as new.
    pub fn if_news_to(&self, job: &JobState) -> Option<Self> {
        self.for_ledger(job).filter(|_| job.reserve.as_ref().is_none_or(|it| it.snapshot.step < self.snapshot.step))
    }

    pub fn new(job: &JobState, snapshot: Arc<Manifest>) -> Self {
        if let Some(newer) = newer_snapshots_attempt(&job.commit, &snapshot) {
            return Self { snapshot, earlier: vec![newer], is_compared: false }.compared_with(job);
        }
        let position = job.commit.position();
        let steps = job.pending.iter().map(|step| (step.step, step.attempt));
        let steps = [(position.step, position.attempt)].into_iter().chain(steps);
        let earlier = steps.filter(|(step, _)| *step < snapshot.step).map(|(_, attempt)| attempt).collect();
        Self { snapshot, earlier, is_compared: false }.compared_with(job)
    }

    /// Makes it count in the generation that an accepted loss begins. The caller has checked that none of its steps is given up.
    pub fn carry_into(&mut self, generation: Generation) {
        Arc::make_mut(&mut self.snapshot).owner.generation = generation;
    }

    /// `chosen` with this snapshot in place of its own, if both are of one history and `chosen` has no other hash of it.
    ///
    /// | the snapshot's step is | the record then |
    /// | --- | --- |
    /// | in the log of `chosen`, or that of its snapshot | has the rest of that log |
    /// | later, and follows from the last step of `chosen` | ends at that step. The steps between never get receipts |
    /// | before that log, and leads to the snapshot of `chosen` | ends at that step |
    pub fn in_place_of(&self, chosen: &CommitRecord) -> Option<CommitRecord> {
        let Manifest { step, attempt, state_hash, .. } = *self.snapshot;
        let is_ours = self.counts_for(chosen) && chosen.snapshot.is_some();
        let is_on_history = match chosen.logged(step) {
            Some(logged) => logged.attempt == attempt,
            None if let Some(last) = chosen.snapshot.as_ref().filter(|last| last.step == step) => {
                last.attempt == attempt
            }
            None if let Some(last) = chosen.snapshot.as_ref().filter(|last| last.step > step) => {
                self.earlier.contains(&last.attempt)
            }
            None => step > chosen.step && self.earlier.contains(&chosen.position().attempt),
        };
        let has_drifted = chosen.hash_after(step, attempt).is_some_and(|hash| hash != state_hash);
        if !is_ours || !is_on_history || has_drifted {
            return None;
        }
        let mut record = CommitRecord { snapshot: Some(self.snapshot.clone()), keep_from: step, ..chosen.clone() };
        record.log.retain(|segment| segment.last > step);
        if !chosen.replays_from(step) {
            record.log.clear();
            record.confirmed = record.confirmed.min(Some(step));
            (record.step, record.result_hash) = (step, Some(ResultHash { attempt, hash: state_hash }));
        }
        Some(record)
    }
}

/// The attempt of the snapshot of `commit`, if that is of a later step than `snapshot`.
fn newer_snapshots_attempt(commit: &CommitRecord, snapshot: &Manifest) -> Option<AttemptId> {
    commit.snapshot.as_ref().filter(|it| it.step > snapshot.step).map(|it| it.attempt)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::job_state::Body;
    use crate::saved::{AgreedStep, Segment};

    /// The attempt at a step on one of several histories.
    fn attempt(step: u64, history: u64) -> AttemptId {
        AttemptId { index: step, hash: history }
    }

    fn step(step: u64, history: u64) -> Arc<AgreedStep> {
        Arc::new(AgreedStep { step: Step(step), attempt: attempt(step, history), ..AgreedStep::default() })
    }

    /// Steps 1 to `last`. Those after step 5 are of this history.
    fn commit(last: u64, history: u64) -> CommitRecord {
        let segment = |number| {
            let steps = vec![step(number, if number > 5 { history } else { 0 })];
            Arc::new(Segment { steps, last: Step(number), ..Segment::default() })
        };
        let log = (1..=last).map(segment).collect();
        CommitRecord { snapshot: Some(Arc::default()), log, step: Step(last), ..CommitRecord::default() }
    }

    #[test]
    fn a_reserve_from_before_the_log_counts_only_beside_the_snapshot_that_it_leads_to() {
        let with_snapshot = |history| {
            let snapshot = Manifest { step: Step(8), attempt: attempt(8, history), ..Manifest::default() };
            let mut record = CommitRecord { snapshot: Some(snapshot.into()), keep_from: Step(7), ..commit(9, history) };
            record.log.drain(..7);
            record
        };
        let state = JobState { commit: Arc::new(with_snapshot(0)), ..JobState::default() };
        let reached = |step, history| {
            let snapshot = Manifest { step: Step(step), attempt: attempt(step, 0), ..Manifest::default() };
            let record = Reserve::new(&state, Arc::new(snapshot)).in_place_of(&with_snapshot(history))?;
            Some((record.position().step.0, record.log.len()))
        };
        assert_eq!([reached(6, 0), reached(7, 0), reached(6, 1)], [Some((6, 0)), Some((9, 2)), None]);
    }

    #[test]
    fn a_reserve_that_can_no_longer_be_compared_is_refuted() {
        let snapshot = Manifest { step: Step(8), attempt: attempt(8, 0), ..Manifest::default() };
        let reserve = Reserve::new(&JobState::default(), Arc::new(snapshot));
        let newest = |dispute| JobState { agreed: Step(8), last_agreed: attempt(8, 0), dispute, ..JobState::default() };
        assert!(reserve.is_refuted_by(&newest(Dispute::Open)) && !reserve.is_refuted_by(&newest(Dispute::None)));

        let after_removals = |count: u64| {
            let hashes = (9..9 + count).map(|step| ResultHash { attempt: attempt(step, 0), hash: 0 });
            JobState { farewell_hashes: hashes.collect(), ..JobState::default() }
        };
        assert!(reserve.is_refuted_by(&after_removals(2048)) && !reserve.is_refuted_by(&after_removals(2047)));
    }

    #[test]
    fn a_reserve_counts_only_on_its_own_history() {
        let pending = (6..=9).map(|number| step(number, 0)).collect();
        let state = JobState { commit: Arc::new(commit(5, 0)), pending, agreed: Step(9), ..JobState::default() };
        let snapshot = Manifest { step: Step(8), attempt: attempt(8, 0), ..Manifest::default() };
        let reserve = Reserve::new(&state, Arc::new(snapshot));
        let reached = |chosen| reserve.in_place_of(&chosen).map(|record| record.position().step.0);
        assert_eq!([5, 7, 8, 9].map(|last| reached(commit(last, 0))), [Some(8), Some(8), Some(8), Some(9)]);
        assert_eq!([4, 6, 8, 9].map(|last| reached(commit(last, 1))), [None; 4]);

        let mut after_a_move = commit(5, 0);
        after_a_move.id.generation = Generation(1);
        let after_a_loss = CommitRecord { last_loss: Generation(1), ..after_a_move.clone() };
        assert_eq!(reached(after_a_move), Some(8));
        assert_eq!(reached(after_a_loss), None);

        let mut state = JobState { reserve: Some(reserve), ..state };
        for (number, is_kept) in [(10, true), (6, false)] {
            let body = Body::Agree {
                step: step(number, 1),
                proposal: None,
                listeners: Vec::new(),
                typical_ms: 0,
                untested: Default::default(),
                costs: None,
            };
            state.apply(&state.entry(body)).unwrap();
            assert_eq!(state.reserve.is_some(), is_kept);
        }
    }
}

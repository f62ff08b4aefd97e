//! Commit records: the one statement of what a job has committed.
//!
//! Records form a hash chain, but each is self-contained: it names the snapshot and all of the log that is still needed.
//! So recovery reads only the newest one, any copy of it repairs a lost one, and a host keeps only one on its disk.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::cursor::Cursor;
use crate::fork::Origin;
use crate::format::Format;
use crate::kept::{KeepPolicy, KeptPart, KeptSteps};
use crate::lineage::{Ballot, Fence, Lineage, Shared};
use crate::lost_copy::LostCopy;
use crate::non_finite::NonFiniteHistory;
use crate::piece::{Location, ObjectName, Owner, Replicas};
use crate::saved::{AgreedStep, Manifest, Segment};
use crate::stops::StopCount;
use crate::{AttemptId, DiskId, Epoch, Generation, JobId, Step, Term, encode};

/// The disks that remember a commit record.
pub type Witnesses = BTreeSet<DiskId>;

/// Names a commit record. A newer record has a greater id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RecordId {
    pub generation: Generation,
    pub term: Term,
    /// Its place in the store.
    pub sequence: u64,
    /// Covers the id of the record before it, and what changed since.
    pub hash: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CommitRecord {
    pub job: JobId,
    pub id: RecordId,
    /// The format in which it is saved.
    #[serde(default)]
    pub format: Format,
    pub lineage: Lineage,
    /// The generation that the last accepted loss began. A change of the store also begins one, but gives nothing up.
    pub last_loss: Generation,
    /// The URL of the job's store, without its options.
    pub store: Option<String>,
    /// This is the last record under the previous store, or under none. The next one is a fence under `store`.
    pub is_closing: bool,
    pub quorums: Quorums,
    /// Leaders use only epoch numbers below this, and the next one starts here. So none repeats after a lost ledger.
    pub epoch_limit: Epoch,
    /// The last step that was committed whenever this record exists. With a store that is the record's own step.
    pub confirmed: Option<Step>,
    /// The samples up to that step, if it is before `step`. A new snapshot may have taken its place in the log.
    pub confirmed_samples: u64,

    /// The last step that this record commits.
    pub step: Step,
    /// `None` until the job has an initial state.
    pub snapshot: Option<Arc<Manifest>>,
    /// Consecutive steps up to `step`, from the snapshot or earlier.
    pub log: VecDeque<Arc<Segment>>,
    /// Whatever belongs to steps before this one is released, and is never used again.
    pub keep_from: Step,
    /// Each step has the hash of the state before it. This is the newest of a state after one, to check the last by.
    pub result_hash: Option<ResultHash>,
    /// A copy of [`crate::job_state::JobState::changed_after`], which outlives the ledger.
    pub changed_after: Option<AttemptId>,
    /// With a store, the last attempt after which the job has ended while that step had no snapshot.
    pub ended_after: Option<AttemptId>,
    /// The last epoch that had one member and a committed step. The ledger's history says so too, but may be lost.
    #[serde(default)]
    pub lone_epoch: Option<Epoch>,
    /// A copy of [`crate::job_state::JobState::damaged`], which outlives the ledger.
    #[serde(default)]
    pub damaged: BTreeSet<ObjectName>,
    /// Its newest steps were committed by its snapshot alone, and are in no log.
    #[serde(default)]
    pub is_unlogged: bool,
    #[serde(default)]
    pub kept: KeptSteps,
    /// What the job was forked from.
    #[serde(default)]
    pub origin: Option<Origin>,
    /// The step of its initial state, which may be from a checkpoint. A fork counts the old job's steps as its own.
    #[serde(default)]
    pub began_at: Step,
    /// The stores that the job has left without a closing record. Another run's store looks like one of those, but for its name.
    #[serde(default)]
    pub given_up_stores: BTreeSet<String>,
    /// With a store, a copy of [`crate::job_state::JobState::stops`], which outlives the ledger.
    #[serde(default)]
    pub stops: StopCount,
}

/// The hash of the whole state after an agreed attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ResultHash {
    pub attempt: AttemptId,
    pub hash: u64,
}

/// The hosts that a starting leader must hear from when no store can say where the job stands.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Quorums {
    /// Without a store, the record is committed once all of these have synced it.
    pub witnesses: Witnesses,
    /// The other sets that may be the last to have committed a record, if this one turns out not to be committed.
    pub earlier: Vec<Witnesses>,
    /// Former witnesses that were dropped for a silence, and that still count towards the size of the job.
    #[serde(default)]
    pub silent: Witnesses,
}

impl Quorums {
    /// Every set, the empty one of a job that no host has joined yet included.
    pub fn all(&self) -> impl Iterator<Item = &Witnesses> {
        self.earlier.iter().chain([&self.witnesses])
    }

    /// Whether every set has this disk. One of them is the last to have committed a record, so the disk should have one.
    pub fn all_name(&self, disk: DiskId) -> bool {
        self.all().all(|set| set.contains(&disk))
    }

    /// The sets that have a quorum.
    pub fn sets(&self) -> impl Iterator<Item = &Witnesses> {
        self.all().filter(|set| !set.is_empty())
    }

    /// Whether no set of witnesses may have committed anything yet. The first set overlaps none, so another could have
    /// taken its place, and a host's copy of such a record says nothing about where the job stands.
    pub fn is_provisional(&self) -> bool {
        self.all().any(Witnesses::is_empty)
    }

    /// The quorums of a record with these witnesses, after records with the `before` sets.
    pub fn after<'a>(before: impl IntoIterator<Item = &'a Witnesses>, witnesses: Witnesses) -> Self {
        let earlier: BTreeSet<&Witnesses> = before.into_iter().filter(|set| **set != witnesses).collect();
        Self { earlier: earlier.into_iter().cloned().collect(), witnesses, silent: Witnesses::new() }
    }
}

/// How a commit record differs from the one before. The ledger and the hosts are sent only this.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CommitUpdate {
    /// Oldest first. One whose steps are committed already is named again, with further replica hosts.
    pub segments: Vec<Arc<Segment>>,
    /// One of a step beyond the log commits all steps up to its own.
    pub snapshot: Option<NewSnapshot>,
    /// `None` if they stay as they were.
    pub quorums: Option<Quorums>,
    pub epoch_limit: Epoch,
    pub confirmed: Option<Step>,
    pub result_hash: Option<ResultHash>,
    pub changed_after: Option<AttemptId>,
    pub ended_after: Option<AttemptId>,
    #[serde(default)]
    pub lone_epoch: Option<Epoch>,
    /// `None` if they stay as they were.
    #[serde(default)]
    pub damaged: Option<BTreeSet<ObjectName>>,
    /// See [`KeptSteps::are_moving_to_disks`]. `None` if it stays as it was.
    #[serde(default)]
    pub moves_kept_to_disks: Option<bool>,
    pub store: StoreChange,
    /// The hash in the next record's id. `None` while the job is of format 4.
    #[serde(default)]
    pub hash: Option<u64>,
    /// `None` if it stays as it was.
    #[serde(default)]
    pub keep_policy: Option<KeepPolicy>,
    #[serde(default)]
    pub kept_parts: Vec<KeptPart>,
    /// Steps that were to be kept, and that the job goes on without.
    #[serde(default)]
    pub missed_steps: Vec<Step>,
    #[serde(default)]
    pub lost_copies: Vec<LostCopy>,
    /// See [`KeptSteps::requested`]. `None` if they stay as they were.
    #[serde(default)]
    pub requested_steps: Option<BTreeSet<Step>>,
    /// `None` if it stays as it was.
    #[serde(default)]
    pub stops: Option<StopCount>,
}

impl CommitUpdate {
    /// The last step that is committed once this follows `before`.
    pub fn last_step(&self, before: &CommitRecord) -> Step {
        self.last_logged(before).max(self.snapshot.as_ref().map_or(Step(0), |new| new.manifest.step))
    }

    fn last_logged(&self, before: &CommitRecord) -> Step {
        self.segments.last().map_or(before.step, |segment| segment.last.max(before.step))
    }

    /// Whether a new segment fails to begin right after the steps before it, so that no worker could replay the log.
    pub fn leaves_gap(&self, before: &CommitRecord) -> bool {
        let mut last = before.step;
        for segment in self.segments.iter().filter(|segment| segment.last > before.step) {
            if segment.steps.first().is_none_or(|first| first.step > last.next()) {
                return true;
            }
            last = segment.last;
        }
        false
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewSnapshot {
    pub manifest: Arc<Manifest>,
    pub keep_from: Step,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum StoreChange {
    #[default]
    Unchanged,
    /// The job moves to this store, or to none.
    Move(Option<String>),
}

/// The point that a job goes on from after a step.
#[derive(Clone, Debug, Default)]
pub struct Position {
    pub step: Step,
    pub attempt: AttemptId,
    pub cursor: Cursor,
}

impl CommitRecord {
    /// The newest state that it can rebuild. `None` if the job has no initial state yet.
    pub fn state(&self) -> Option<Step> {
        self.snapshot.as_ref().map(|_| self.step)
    }

    /// Whether it says that the job has ended after its last step. An older snapshot is then not the job's result.
    pub fn is_of_an_end(&self) -> bool {
        self.ended_after == Some(self.position().attempt)
    }

    /// The id of its snapshot.
    pub fn snapshot_id(&self) -> Option<u64> {
        self.snapshot.as_ref().map(|snapshot| snapshot.id)
    }

    /// Whether its snapshot is of a later step than this one.
    pub fn has_snapshot_after(&self, step: Step) -> bool {
        self.snapshot.as_ref().is_some_and(|snapshot| snapshot.step > step)
    }

    pub fn ballot(&self) -> Ballot {
        self.lineage.current().ballot
    }

    /// The owner of what its leader has written.
    pub fn owner(&self) -> Owner {
        Owner { job: self.job, generation: self.id.generation, term: self.id.term }
    }

    pub fn segment_of(&self, step: Step) -> Option<&Arc<Segment>> {
        self.log.get(self.log.partition_point(|segment| segment.last < step)).filter(|_| step > self.keep_from)
    }

    /// A step that is still in the log.
    pub fn logged(&self, step: Step) -> Option<&Arc<AgreedStep>> {
        self.segment_of(step)?.step(step)
    }

    /// The members' hash of the state after `step`, which `attempt` has agreed, if this record has it.
    pub fn hash_after(&self, step: Step, attempt: AttemptId) -> Option<u64> {
        let proved = self.snapshot.as_ref().filter(|it| it.step == step).map(|it| it.state_hash);
        let saved = self.result_hash.filter(|it| it.attempt == attempt).map(|it| it.hash);
        self.logged(step.next()).map(|next| next.state_hash).or(proved).or(saved)
    }

    /// Whether replaying the log takes the state after `step` to the newest.
    pub fn replays_from(&self, step: Step) -> bool {
        step == self.step || self.logged(step.next()).is_some()
    }

    /// Whether a worker that loads the snapshot must then replay steps that the release of format 4 has agreed.
    pub fn replays_format_4(&self) -> bool {
        let first = self.snapshot.as_ref().and_then(|snapshot| self.logged(snapshot.step.next()));
        first.is_some_and(|step| step.format == Format::V4)
    }

    /// The segments with steps that the snapshot doesn't cover, oldest first.
    pub fn log_since_snapshot(&self) -> impl DoubleEndedIterator<Item = &Arc<Segment>> {
        let covered = self.snapshot.as_ref().map_or(Step(0), |snapshot| snapshot.step);
        self.log.range(self.log.partition_point(|segment| segment.last <= covered)..)
    }

    /// Every piece that it takes to rebuild the newest state: the snapshot, then the log in order.
    pub fn needed(&self) -> impl Iterator<Item = Location> {
        let covered = self.snapshot.as_ref().map_or(Step(0), |snapshot| snapshot.step);
        let log = self.log_since_snapshot().flat_map(|segment| segment.locations());
        let slices = self.snapshot.iter().flat_map(|snapshot| snapshot.locations());
        slices.chain(log.filter(move |location| location.key.step > covered))
    }

    /// The hosts of each part of those pieces.
    pub fn needed_replicas(&self) -> impl Iterator<Item = &Replicas> {
        // A part without shards has no replica hosts.
        let log = self.log_since_snapshot().flat_map(|segment| &segment.replicas).filter(|it| !it.is_empty());
        self.snapshot.iter().flat_map(|snapshot| &snapshot.replicas).chain(log)
    }

    /// Whether any host has taken part in the job.
    pub fn has_had_hosts(&self) -> bool {
        self.snapshot.is_some() || self.quorums.sets().next().is_some()
    }

    pub fn position(&self) -> Position {
        match (self.logged(self.step), &self.snapshot) {
            (Some(last), _) => Position { step: last.step, attempt: last.attempt, cursor: last.cursor.clone() },
            (None, Some(saved)) => Position { step: saved.step, attempt: saved.attempt, cursor: saved.cursor.clone() },
            (None, None) => Position::default(),
        }
    }

    /// Which of the newest committed steps had gradients that were not finite.
    pub fn non_finite(&self) -> NonFiniteHistory {
        let saved = self.snapshot.as_ref().map(|snapshot| snapshot.non_finite);
        self.logged(self.step).map(|last| last.non_finite).or(saved).unwrap_or_default()
    }

    /// How many samples the steps up to `step` have consumed, if the record still says so.
    pub fn samples_after(&self, step: Step) -> Option<u64> {
        match self.logged(step) {
            Some(logged) => Some(logged.cursor.trained_count()),
            None if step == self.step => Some(self.position().cursor.trained_count()),
            None if step == Step(0) => Some(0),
            None => (Some(step) == self.confirmed).then_some(self.confirmed_samples),
        }
    }

    /// The step before which hosts may delete their pieces. A snapshot from before a change of the store or an accepted
    /// loss releases nothing, since it may have been only in a store that the job no longer has.
    pub fn releases_before(&self) -> Option<Step> {
        let snapshot = self.snapshot.as_ref()?;
        (snapshot.owner.generation == self.id.generation).then_some(self.keep_from)
    }

    /// Whether the newest state rests on a piece from before a change of the store or an accepted loss, or on none. A
    /// snapshot that was saved since may be of an earlier step, and so leave part of the old log in use.
    pub fn has_inherited_pieces(&self) -> bool {
        self.releases_before().is_none()
            || self.log_since_snapshot().next().is_some_and(|oldest| oldest.owner.generation != self.id.generation)
    }

    /// Whether the snapshot is of `step`, but may be missing from the store, since it was saved before a change of the
    /// store or an accepted loss. Only the leader knows whether it is there.
    pub fn may_store_lack_snapshot_of(&self, step: Step) -> bool {
        let is_inherited = |it: &Arc<Manifest>| it.step == step && it.owner.generation != self.id.generation;
        self.store.is_some() && self.snapshot.as_ref().is_some_and(is_inherited)
    }

    /// Whether the snapshot is of `step`, and may have been saved in a store that the job has since left or given up for none.
    pub fn has_left_store_after(&self, step: Step) -> bool {
        let is_of_step = self.snapshot.as_ref().is_some_and(|it| it.step == step);
        self.store.is_none() && is_of_step && self.may_old_store_have_state()
    }

    /// Whether the snapshot may have been saved in a store that the job has since left or given up.
    pub fn may_old_store_have_state(&self) -> bool {
        let has_left = self.last_loss < self.id.generation || !self.given_up_stores.is_empty();
        has_left && self.snapshot.as_ref().is_some_and(|it| it.owner.generation != self.id.generation)
    }

    /// Whether this term began with an agreed step that workers have applied, on top of a snapshot from before a change of
    /// the store. What was checked when the step was agreed may then have been a store that the job no longer has.
    pub fn inherits_unchecked(&self, step: &AgreedStep) -> bool {
        step.finishes.advance && Some(step.step) <= self.lineage.current().kept && self.has_inherited_pieces()
    }

    /// Whether this is a fence in a store that the job has moved to from none, so that the hosts may not know of the
    /// store yet. The closing record of such a move has earlier witnesses, and the first record after a fence drops them.
    pub fn announces_store(&self) -> bool {
        self.store.is_some() && !self.is_closing && !self.quorums.earlier.is_empty()
    }

    /// Whether this record has the state after `step` in the history of `other`, as far as can be known.
    pub fn contains(&self, other: &Self, step: Option<Step>) -> bool {
        let shared = self.lineage.shared_with(&other.lineage);
        step <= self.state() && (shared == Shared::Unknown || shared.includes(step))
    }

    /// Whether `other` has committed steps that this record lacks, and that no operator has given up. An initial state is no step.
    pub fn lacks_steps_of(&self, other: &Self, committed: Option<Step>) -> bool {
        let committed = committed.max(other.confirmed);
        let still_counts = other.job == self.job && other.id.generation >= self.last_loss;
        still_counts && committed > Some(Step(0)) && !self.contains(other, committed)
    }

    /// Whether a host that has followed this record may have told a worker that a step of `other` is refused. That takes
    /// a store which has lost a fence, or without a store a ledger that lacks one. The two are then different histories,
    /// although this one may have no step of its own.
    pub fn may_have_refused_step_of(&self, other: &Self) -> bool {
        // Without a store, a leader that lacks even the initial state has only hosts that never took part in a step.
        let has_met = self.store.is_some() || self.lineage.shared_with(&other.lineage).includes(Some(Step(0)));
        let still_counts = has_met && other.last_loss <= self.id.generation;
        still_counts && self.lineage.has_dropped_step_of(&other.lineage, other.state())
    }

    /// The next record of the same term.
    #[must_use]
    pub fn updated(&self, update: &CommitUpdate) -> Self {
        let mut next = self.clone();
        next.id.sequence = self.id.sequence.saturating_add(1);
        next.id.hash = update.next_hash(self.id);
        next.format = if update.hash.is_some() { Format::NEWEST } else { self.format };
        next.epoch_limit = update.epoch_limit;
        next.confirmed = update.confirmed;
        next.confirmed_samples = update.confirmed.and_then(|step| self.samples_after(step)).unwrap_or_default();
        next.result_hash = update.result_hash.or(self.result_hash);
        next.changed_after = update.changed_after.or(self.changed_after);
        next.lone_epoch = update.lone_epoch.or(self.lone_epoch);
        next.ended_after = update.ended_after.or(self.ended_after);
        next.stops = update.stops.unwrap_or(self.stops);
        if let Some(quorums) = &update.quorums {
            next.quorums.clone_from(quorums);
        }
        if let Some(are_moving) = update.moves_kept_to_disks {
            next.kept.are_moving_to_disks = are_moving;
        }
        if let Some(damaged) = &update.damaged {
            next.damaged.clone_from(damaged);
        }
        for segment in &update.segments {
            if segment.last > self.step {
                (next.step, next.is_unlogged) = (segment.last, false);
                next.log.push_back(segment.clone());
            } else if let Some(logged) = next.log.iter_mut().find(|logged| logged.id == segment.id) {
                logged.clone_from(segment);
            }
        }
        if let Some(NewSnapshot { manifest, keep_from }) = &update.snapshot {
            next.snapshot = Some(manifest.clone());
            next.began_at = if self.snapshot.is_some() { self.began_at } else { manifest.step };
            next.keep_from = *keep_from;
            if manifest.step > next.step {
                // The older log leads to no state that is kept.
                (next.step, next.keep_from, next.is_unlogged) = (manifest.step, manifest.step, self.snapshot.is_some());
            }
            next.log.retain(|segment| segment.last > next.keep_from);
        }
        next.update_kept(update);
        if next.kept.policy.last < self.kept.policy.last {
            let older = self.kept.iter().filter(|kept| Some(kept.id) != self.snapshot_id());
            let dropped = older.filter(|kept| next.kept.of_step(kept.step).is_none()).map(|kept| kept.step);
            next.kept.newest_dropped = dropped.max().max(self.kept.newest_dropped);
        }
        update.lost_copies.iter().for_each(|lost| lost.mark_in(&mut next));
        if let StoreChange::Move(store) = &update.store {
            next.store.clone_from(store);
            next.is_closing = true;
            // The part of the log that is kept only for learners stays behind.
            next.keep_from = next.snapshot.as_ref().map_or(next.keep_from, |snapshot| snapshot.step);
            next.log.retain(|segment| segment.last > next.keep_from);
            next.id.generation = self.id.generation.next();
        }
        next
    }

    fn update_kept(&mut self, update: &CommitUpdate) {
        self.kept.policy = update.keep_policy.unwrap_or(self.kept.policy);
        if let Some(requested) = &update.requested_steps {
            self.kept.requested.clone_from(requested);
        }
        update.missed_steps.iter().for_each(|step| self.kept.miss(*step));
        if let Some(snapshot) = &self.snapshot
            && (update.snapshot.is_some() || self.kept.with_id(snapshot.id).is_none())
        {
            self.kept.add(snapshot);
        }
        self.kept.drop_oldest();
        update.kept_parts.iter().for_each(|part| self.kept.place(part));
    }

    /// This record as it would be if it had gone back to a kept step.
    #[must_use]
    pub fn back_at(&self, kept: &Arc<Manifest>) -> Self {
        let mut record = Self { snapshot: Some(kept.clone()), keep_from: kept.step, log: [].into(), ..self.clone() };
        record.truncate(Some(kept.step));
        record
    }

    /// The first record of a new term, with the same steps.
    #[must_use]
    pub fn fenced(&self, generation: Generation, fence: Fence) -> Self {
        let hash = XxHash3_64::oneshot(&encode(&(self.id, fence)));
        let id = RecordId { generation, term: fence.ballot.term, sequence: fence.sequence, hash };
        let mut next = Self { id, is_closing: false, ..self.clone() };
        next.lineage.push(fence);
        next.kept.truncate(self.state());
        // Going back may have brought kept steps back that later ones had displaced.
        next.kept.drop_oldest();
        next
    }

    /// Gives up the steps after `last`, which is not before the snapshot. `None` gives up the snapshot too.
    pub fn truncate(&mut self, last: Option<Step>) {
        self.confirmed = self.confirmed.min(last);
        let Some(last) = last else {
            (self.step, self.keep_from, self.began_at) = Default::default();
            // Every initial state has the same attempt, so the next one would be judged by this one's hash.
            (self.snapshot, self.result_hash, self.changed_after) = (None, None, None);
            self.origin.iter_mut().flat_map(|origin| &mut origin.state).for_each(|state| state.is_given_up = true);
            return self.log.clear();
        };
        // The first step that goes has the only hash of the state that is left.
        let attempt = self.logged(last).map(|it| it.attempt).or(self.snapshot.as_ref().map(|it| it.attempt));
        if let Some((attempt, next)) = attempt.zip(self.logged(last.next())) {
            self.result_hash = Some(ResultHash { attempt, hash: next.state_hash });
        }
        self.step = last;
        self.log.retain(|segment| segment.steps.first().is_some_and(|first| first.step <= last));
        if let Some(segment) = self.log.back_mut().filter(|segment| segment.last > last) {
            Arc::make_mut(segment).last = last;
        }
    }
}

/// A store's URL as records and messages have it: without its options, which may hold secrets.
pub fn store_name(url: &str) -> String {
    url.split_once('?').map_or(url, |(place, _)| place).trim_end_matches('/').into()
}

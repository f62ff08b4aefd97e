//! Promise 2: a step that any worker has had reported as committed stays that step, can be rebuilt, and used each sample once.

use std::sync::Arc;

use bytes::Bytes;
use instep_protocol::commit::CommitRecord;
use instep_protocol::lineage::Ballot;
use instep_protocol::piece::{PieceKey, PieceKind};
use instep_protocol::saved::Manifest;
use instep_protocol::tensor::Signature;
use instep_protocol::{AttemptId, DiskId, Epoch, JobId, Step, Time};
use rustc_hash::FxHashSet;

use super::{Authority, Entrant, Oracle, Position, Promise, Violation, broken, demand};
use crate::ledger::LedgerId;
use crate::storage::{FOREIGN_JOB, Storage, Store, StoreId};

/// A worker applies a step, on its receipt or in a replay.
#[derive(Clone, Copy)]
pub struct Application<'a> {
    pub attempt: AttemptId,
    pub step: Step,
    pub epoch: Epoch,
    pub shards: u32,
    pub tensors: &'a [(Signature, Bytes)],
    pub update: u64,
    pub replayed: bool,
}

#[derive(Clone, Copy)]
pub struct Applied {
    pub attempt: AttemptId,
    pub step: Step,
    pub epoch: Epoch,
    pub members: usize,
    pub at: Time,
    pub(super) shards: u32,
    pub(super) update: u64,
}

/// A fence with which an operator let the job go back.
#[derive(Clone, Copy)]
pub struct Loss {
    ballot: Ballot,
    job: JobId,
    /// The fence's last step.
    base: Option<Position>,
    /// The last step in the fence, and the last agreed one that its term carries on.
    recorded: Option<Step>,
    kept: Option<Step>,
    /// The fence is committed. Until then it may be lost, and the old history go on.
    is_final: bool,
    /// When the operator gave the command, if the fence carries one out.
    decided: Option<Time>,
    /// It only drops steps that an earlier loss had carried on, and that no operator has given up.
    drops_carried_steps: bool,
}

impl Applied {
    fn shards(&self) -> impl Iterator<Item = PieceKey> + use<> {
        let (step, origin) = (self.step, self.attempt.hash);
        (0..self.shards).map(move |index| PieceKey { step, kind: PieceKind::Shard, origin, index })
    }
}

fn is_on_disks(storage: &Storage, key: &PieceKey) -> bool {
    storage.copies(key) > 0 || storage.destroyed.contains(key)
}

/// Picks the steps that no worker has applied.
fn is_unapplied(log: &[Applied]) -> impl Fn(Step, AttemptId) -> bool {
    |step, attempt| log.get(step.0 as usize - 1).is_none_or(|applied| applied.attempt != attempt)
}

impl Oracle {
    pub fn applied(&self) -> Step {
        Step(self.log.len() as u64)
    }

    pub fn log(&self) -> &[Applied] {
        &self.log
    }

    pub fn samples(&self) -> u64 {
        self.consumed.len() as u64
    }

    /// An authority takes a commit record. Returns the index of the landing.
    pub fn lands(&mut self, authority: Authority, ledger: LedgerId, record: &CommitRecord) -> usize {
        if let Some(snapshot) = record.snapshot.as_ref().filter(|it| self.manifests.last() != Some(it)) {
            if !self.manifests.contains(snapshot) {
                self.is_snapshot_on_disks = record.store.is_none();
            }
            self.manifests.push(snapshot.clone());
            self.named_objects.extend(snapshot.locations().map(|location| location.object));
        }
        for segment in record.log.iter().rev() {
            if self.named_objects.contains(&segment.object(0)) {
                break;
            }
            self.named_objects.extend((0..segment.part_count()).map(|part| segment.object(part)));
        }
        self.records.lands(authority, ledger, record, is_unapplied(&self.log))
    }

    /// A fence has landed. If an accepted loss goes back to a snapshot that the job had deleted from its store, only the disks have it.
    pub fn note_deleted_snapshot(&mut self, fence: &CommitRecord, storage: &Storage) {
        let snapshot = fence.snapshot.as_ref().filter(|it| it.owner.generation < fence.last_loss);
        if let Some((snapshot, store)) = snapshot.zip(StoreId::of(fence).map(|store| storage.store(store))) {
            let pieces: FxHashSet<PieceKey> = store.contents.pieces().collect();
            let is_deleted = |key: PieceKey| !pieces.contains(&key) && !store.destroyed.contains(&key);
            self.is_snapshot_on_disks |= snapshot.locations().any(|location| is_deleted(location.key));
        }
    }

    pub fn syncs(&mut self, disk: DiskId, record: &CommitRecord) {
        self.records.syncs(disk, record, is_unapplied(&self.log));
        self.synced_snapshots.extend(record.snapshot.as_ref().map(|snapshot| snapshot.id));
    }

    /// The snapshots that have rightly released what `record` needs for this step: each was taken later than the record's
    /// own, has that step, and has been named by a disk.
    pub fn releases(&self, record: &CommitRecord, step: Step) -> impl Iterator<Item = &Arc<Manifest>> {
        let later = self.manifests.iter().skip_while(|it| Some(*it) != record.snapshot.as_ref());
        later.filter(move |it| {
            let last = (it.step > Step(0)).then_some(Position { step: it.step, attempt: it.attempt });
            self.synced_snapshots.contains(&it.id)
                && it.owner.job == record.job
                && record.snapshot.as_ref().is_some_and(|own| own.step < it.step)
                && self.ancestor(last, step) == self.ancestor(Position::of(record), step)
        })
    }

    pub(super) fn applies(&mut self, now: Time, application: &Application, storage: &Storage) -> Result<(), Violation> {
        let Application { attempt, step, epoch, shards, update, .. } = *application;
        self.receives(attempt, application.tensors)?;
        self.commits_in(self.records.origin(attempt).ballot);
        if self.is_given_up(attempt, step) {
            let mut states = self.attempts[&attempt].entrants.iter().flatten().filter_map(|it| it.state.clone());
            if let Some(mut state) = states.next() {
                state.apply(update);
                self.given_up.push((step, state));
            }
            return Ok(());
        }
        let position = Position { step, attempt };
        self.turn_to(position);
        if !self.is_in_log(Some(position)) {
            self.branch_for(position)?;
            self.check_not_refused(position)?;
            let members = self.admit(application)?;
            let applied = Applied { attempt, step, epoch, members, at: now, shards, update };
            self.log.push(applied);
            return self.check_saved(applied, storage);
        }
        let first = self.log[step.0 as usize - 1];
        demand!(
            (first.epoch, first.update) == (epoch, update),
            Saved as WrongAnswer,
            "step {step} is applied in two ways"
        );
        Ok(())
    }

    /// A step's first receipt needs its data and a commit record. With a store, disks count for nothing, since all of
    /// them may go at once. Without one, every witness must have synced the record.
    fn check_saved(&self, applied: Applied, storage: &Storage) -> Result<(), Violation> {
        let is_saved = self.records.namings(applied.attempt).any(|landing| {
            let is_recorded = match landing.authority {
                Authority::Store(_) => true,
                Authority::Ledger(_) => self.records.is_synced_by(applied.attempt, &landing.witnesses),
            };
            let is_kept = |key: PieceKey| match landing.authority {
                Authority::Store(store) => self.is_stored_or_destroyed(storage.store(store), key),
                Authority::Ledger(_) => is_on_disks(storage, &key),
            };
            // Deletions are judged as they happen, so the whole of the store needs a look only when a term is new.
            let before = self.log.iter().nth_back(1).and_then(|before| self.records.namings(before.attempt).next());
            let is_whole = match landing.authority {
                Authority::Store(store) if before.is_none_or(|it| it.ballot != landing.ballot) => {
                    self.is_in_store(store, storage, true)
                }
                _ => true,
            };
            is_recorded && (applied.shards().all(is_kept) || self.is_in_snapshot(applied, storage)) && is_whole
        });
        demand!(is_saved, Saved, "step {} is reported unsaved", applied.step);
        Ok(())
    }

    /// Whether the store has the piece, or a fault has taken its last copy or the one that a record names.
    fn is_stored_or_destroyed(&self, store: &Store, key: PieceKey) -> bool {
        store.contents.pieces().any(|stored| stored == key)
            || store.destroyed.contains(&key)
            || store.destroyed_copies.iter().any(|(object, lost)| *lost == key && self.named_objects.contains(object))
    }

    /// A receipt may come so late that a snapshot has replaced the step in the log.
    fn is_in_snapshot(&self, applied: Applied, storage: &Storage) -> bool {
        let mut later = self.manifests.iter().filter(|manifest| self.is_at_or_after(manifest, applied));
        later.any(|manifest| {
            let is_in = |store: Option<StoreId>, key: PieceKey| match store.map(|store| storage.store(store)) {
                Some(store) => self.is_stored_or_destroyed(store, key),
                None => is_on_disks(storage, &key),
            };
            let mut places = self.records.namings(manifest.attempt).map(|landing| landing.store);
            self.records.is_recorded(manifest.attempt)
                && places.any(|store| manifest.locations().all(|location| is_in(store, location.key)))
        })
    }

    /// Whether a snapshot is of this step, or of one that builds on it.
    fn is_at_or_after(&self, manifest: &Manifest, applied: Applied) -> bool {
        // The foreign job's first snapshot is made up, and names no attempt. An operator may have made that job go on since.
        if manifest.owner.job == FOREIGN_JOB && manifest.attempt == AttemptId::default() {
            return false;
        }
        let last = Some(Position { step: manifest.step, attempt: manifest.attempt });
        let mut path = self.path(last).take_while(|position| position.step >= applied.step);
        manifest.step >= applied.step && path.any(|position| position.attempt == applied.attempt)
    }

    /// A refused attempt is committed only if a fault took the fence that dropped it, and an operator has kept it since.
    fn check_not_refused(&mut self, position: Position) -> Result<(), Violation> {
        let Position { step, attempt } = position;
        if !self.attempts[&attempt].refused {
            return Ok(());
        }
        let what = format!("step {step} is committed by an attempt that a member was refused");
        self.unless_forked(super::broken_as(Promise::Saved, super::Harm::RefusedAttemptCommitted, what), |oracle| {
            let is_kept = oracle.losses.iter().any(|loss| oracle.ancestor(loss.base, step) == Some(position));
            (is_kept && oracle.records.is_dropped_by_lost_fence(attempt, step))
                .then_some("excused: an operator kept a step that a lost fence had dropped")
        })
    }

    /// Judges a step that is applied for the first time, and returns how many members it had.
    fn admit(&mut self, application: &Application) -> Result<usize, Violation> {
        let (Application { step, epoch, .. }, seen) = (*application, &self.attempts[&application.attempt]);
        demand!(
            step == self.applied().next() && step == seen.step,
            Saved as WrongAnswer,
            "step {step} is applied out of turn"
        );
        let onward = self.log.last().is_none_or(|last| {
            last.epoch < epoch || (last.epoch == epoch && self.attempts[&last.attempt].members == seen.members)
        });
        demand!(epoch == seen.epoch && onward, Epochs, "step {step} is applied in epoch {epoch}");
        let entrants: Vec<&Entrant> = seen.entrants.iter().flatten().collect();
        demand!(entrants.len() == seen.members.len(), Sums, "step {step} is committed without a member");
        let whole =
            entrants.iter().flat_map(|it| it.passes()).all(|pass| pass.tensors.len() == application.tensors.len());
        demand!(whole, Blame as WrongAnswer, "step {step} is committed although its members' tensors differ");

        let mut states = entrants.iter().filter_map(|entrant| entrant.state.as_ref());
        let Some(mut state) = self.states.last().or(states.clone().next()).cloned() else {
            return broken(Promise::Joiner, format!("no member of step {step} is sound")).map(|()| 0);
        };
        demand!(states.all(|held| *held == state), Joiner, "the members of step {step} have different states");
        if self.states.is_empty() {
            self.states.push(state.clone());
        }
        state.apply(application.update);
        self.states.push(state);

        let before = self.consumed.len() as u64;
        for sample in entrants.iter().flat_map(|entrant| entrant.samples.iter()) {
            let fresh =
                self.consumed.insert(sample) && sample < seen.after.next.min(self.pace.limit.unwrap_or(u64::MAX));
            demand!(fresh, Saved as WrongAnswer, "step {step} consumes sample {sample}, which is not to be had");
        }
        let (after, cursor) = (self.consumed.len() as u64, &seen.after);
        let exact =
            after == cursor.next - cursor.owed.len() && !cursor.owed.iter().any(|owed| self.consumed.contains(&owed));
        demand!(exact, Saved as WrongAnswer, "the cursor after step {step} is not what was consumed");
        let due = self.pace.global_batch.map(|batch| batch.min(self.pace.limit.unwrap_or(u64::MAX) - before));
        demand!(
            due.is_none_or(|due| due == after - before),
            Saved as WrongAnswer,
            "step {step} is not of the global batch"
        );
        Ok(entrants.len())
    }

    /// An operator lets the job go back at this fence, which voids the promise for the later steps alone.
    pub fn may_give_up(&mut self, fence: &CommitRecord, decided: Option<Time>) {
        let (ballot, kept) = (fence.ballot(), fence.lineage.current().kept);
        let (job, base) = (fence.job, Position::of(fence));
        // A reserve of such steps outlives that, so `instep recover` may bring them back.
        let is_undone = |loss: &Loss| loss.drops_carried_steps && base.is_some_and(|base| self.gives_up(loss, base));
        self.losses = self.losses.iter().copied().filter(|loss| !is_undone(loss)).collect();
        let recorded = fence.state();
        self.losses.push(Loss {
            ballot,
            job,
            base,
            recorded,
            kept,
            is_final: false,
            decided,
            drops_carried_steps: false,
        });
    }

    /// A loss may keep steps that were only agreed, as far as its leader knew. A later fence may give those up, if no
    /// record has named them since.
    pub fn may_drop_carried_steps(&mut self, fence: &CommitRecord) {
        let (ballot, kept) = (fence.ballot(), fence.lineage.current().kept);
        let is_named_since = |loss: &Loss| {
            let next = self.log.get(kept.map_or(0, |kept| kept.0 as usize));
            next.is_some_and(|it| {
                self.records.namings(it.attempt).any(|it| self.records.descends(it.ballot, loss.ballot))
            })
        };
        let mut losses = self.losses.iter().filter(|loss| self.records.descends(ballot, loss.ballot));
        if losses.next_back().is_some_and(|loss| kept < loss.kept && kept >= loss.recorded && !is_named_since(loss)) {
            self.may_give_up(fence, None);
            self.losses.last_mut().expect("it was just added").drops_carried_steps = true;
        }
    }

    /// A record of this term is committed, and with it every loss that the term builds on.
    pub fn commits_in(&mut self, ballot: Ballot) {
        for index in 0..self.losses.len() {
            let loss = &mut self.losses[index];
            if !loss.is_final && self.records.descends(ballot, loss.ballot) {
                loss.is_final = true;
                let loss = *loss;
                if self.fork.is_some() {
                    self.turn_to_history_of(loss);
                }
                // The leader may have been paused for so long that a later term has steps, which it never decided about.
                let next = self.log.get(loss.kept.map_or(0, |kept| kept.0 as usize));
                if next.is_none_or(|next| self.precedes(self.records.origin(next.attempt).ballot, &loss)) {
                    self.give_up_after(loss.kept);
                }
                let tips = std::mem::take(&mut self.other_tips);
                self.other_tips = tips.into_iter().filter(|tip| !self.is_given_up(tip.attempt, tip.step)).collect();
            }
        }
    }

    /// Of several histories, makes the log the one that a loss goes on from.
    fn turn_to_history_of(&mut self, loss: Loss) {
        self.turn_to_job(loss.job);
        let base = self.last_reported(loss.base);
        base.into_iter().for_each(|base| self.turn_to(base));
        let has_strayed =
            |it: &Applied| self.ancestor(loss.base, it.step).is_some_and(|kept| kept.attempt != it.attempt);
        let next = self.log.get(base.map_or(0, |base| base.step.0 as usize));
        if !self.is_in_log(base) || next.is_some_and(has_strayed) {
            self.switch_to(base);
        }
    }

    fn give_up_after(&mut self, kept: Option<Step>) {
        let steps = kept.map_or(0, |kept| kept.0 as usize).min(self.log.len());
        self.steps_given_up += (self.log.len() - steps) as u64;
        for applied in self.log.split_off(steps) {
            let entrants = self.attempts[&applied.attempt].entrants.iter().flatten();
            entrants.flat_map(|entrant| entrant.samples.iter()).for_each(|sample| _ = self.consumed.remove(&sample));
        }
        let states = if steps == 0 { 0 } else { steps + 1 };
        self.given_up.extend((states as u64..).map(Step).zip(self.states.split_off(states)));
    }

    /// Whether an attempt is of a term before an accepted loss, and of a step that the loss didn't keep.
    pub(super) fn is_given_up(&self, attempt: AttemptId, step: Step) -> bool {
        self.losses.iter().any(|loss| loss.is_final && self.gives_up(loss, Position { step, attempt }))
    }

    /// The same, also if the loss is not committed yet. Its leader has told the hosts, and they their workers.
    pub(super) fn is_lost_to_operator(&self, attempt: AttemptId, step: Step) -> bool {
        self.losses.iter().any(|loss| self.gives_up(loss, Position { step, attempt }))
    }

    /// Whether a disk was a witness of the last loss that `fence` builds on, and took this record of a later term in
    /// its place. The operator has not given that record up.
    pub fn has_overtaken_loss(&self, disk: DiskId, record: &CommitRecord, fence: &CommitRecord) -> bool {
        self.losses.iter().rfind(|loss| self.records.descends(fence.ballot(), loss.ballot)).is_some_and(|loss| {
            !loss.is_final && record.id.term > loss.ballot.term && self.records.is_first_witness(loss.ballot, disk)
        })
    }

    /// Whether a host may have been told that a committed step is given up.
    pub(super) fn may_be_given_up(&self, attempt: AttemptId, step: Step) -> bool {
        self.is_lost_to_operator(attempt, step) || self.is_overlooked(attempt)
    }

    /// Whether this term is from before the loss. Two leaders may carry out one command, and the fence of the slower
    /// one doesn't give up what has followed that of the other.
    fn precedes(&self, term: Ballot, loss: &Loss) -> bool {
        let is_same_command = |other: &&Loss| {
            loss.decided.is_some() && other.decided == loss.decided && !self.records.descends(loss.ballot, other.ballot)
        };
        let mut twins = self.losses.iter().filter(is_same_command);
        self.records.began_before(term, loss.ballot) && !twins.any(|twin| self.records.descends(term, twin.ballot))
    }

    /// A loss gives up the earlier terms' steps after those that it keeps, and their steps of any other history.
    fn gives_up(&self, loss: &Loss, position: Position) -> bool {
        let origin = self.records.origin(position.attempt);
        let is_apart = origin.job != loss.job && [origin.job, loss.job].iter().any(|job| self.other_jobs.contains(job));
        let is_of_other_history = || {
            let step = position.step.min(loss.base.map_or(Step(0), |base| base.step));
            self.fork.is_some() && self.ancestor(loss.base, step) != self.ancestor(Some(position), step)
        };
        self.precedes(origin.ballot, loss) && !is_apart && (Some(position.step) > loss.kept || is_of_other_history())
    }

    /// Why the leader that opened an attempt could not know that steps were given up.
    pub(super) fn excuse_for_missing_a_loss(&self, attempt: AttemptId) -> Option<&'static str> {
        let ballot = self.records.origin(attempt).ballot;
        let mut missed = self.losses.iter().filter(|loss| loss.is_final && !self.records.descends(ballot, loss.ballot));
        missed.find_map(|loss| self.records.excuse_for_term(ballot, loss.ballot))
    }

    /// Whether some snapshot of the job's history, and all of the log after it, are kept.
    fn can_rebuild(&self, is_kept: impl Fn(&PieceKey) -> bool) -> bool {
        let is_ours = |manifest: &Manifest| match (manifest.step.0 as usize).checked_sub(1) {
            Some(index) => match self.log.get(index) {
                Some(applied) => applied.attempt == manifest.attempt,
                None => self.log.last().is_some_and(|last| self.is_at_or_after(manifest, *last)),
            },
            None => self.log.first().is_none_or(|first| self.records.origin(first.attempt).job == manifest.owner.job),
        };
        self.manifests.iter().rev().filter(|manifest| is_ours(manifest)).any(|manifest| {
            let log = self.log.iter().skip(manifest.step.0 as usize).flat_map(Applied::shards);
            manifest.locations().map(|location| location.key).chain(log).all(|key| is_kept(&key))
        })
    }

    /// Whether the store alone gives the newest step. `excused` counts pieces that a fault took from it as there.
    pub fn is_in_store(&self, store: StoreId, storage: &Storage, excused: bool) -> bool {
        let store = storage.store(store);
        let mut pieces: FxHashSet<PieceKey> = store.contents.pieces().collect();
        // A write that was repeated leaves a second copy that no record names. It is no help once the named one is lost.
        let named = store.destroyed_copies.iter().filter(|(object, _)| excused && self.named_objects.contains(object));
        pieces.extend(named.map(|(_, key)| *key));
        self.can_rebuild(|key| pieces.contains(key) || (excused && store.destroyed.contains(key)))
    }

    /// Pieces were let go, and what is left must still give the newest step: in the place where it was committed, or
    /// in the one that the job has moved to since.
    pub fn trimmed(&mut self, storage: &Storage) -> Result<(), Violation> {
        let Some(last) = self.log.last().copied() else { return Ok(()) };
        let places = self.records.namings(last.attempt).chain(self.records.newest()).map(|landing| landing.store);
        // A job that is given a store relies on its disks until it has a snapshot there.
        let mut places = places.chain(self.is_snapshot_on_disks.then_some(None));
        let rebuilds = places.any(|store| match store {
            Some(store) => self.is_in_store(store, storage, true),
            None => self.can_rebuild(|key| is_on_disks(storage, key)),
        });
        drop(places);
        if rebuilds {
            return Ok(());
        }
        let judged = broken(Promise::Saved, format!("pieces are let go that step {} needs", last.step));
        self.unless_forked(judged, |oracle| oracle.records.excuse_for_overlooking(last.attempt))
    }
}

//! Promise 2: a step that any worker has applied stays that step, can be rebuilt, and used each sample once.

use bytes::Bytes;
use instep_protocol::piece::PieceKey;
use instep_protocol::record::Record;
use instep_protocol::saved::Commit;
use instep_protocol::tensor::Signature;
use instep_protocol::{AttemptId, Epoch, JobId, Step, Time};

use super::{Entrant, Oracle, Promise, Violation, broken, demand};
use crate::shelf::Shelves;

/// A worker applies a step, on its receipt or in a replay.
#[derive(Clone, Copy)]
pub struct Application<'a> {
    pub attempt: AttemptId,
    pub step: Step,
    pub epoch: Epoch,
    pub shards: u32,
    pub tensors: &'a [(Signature, Bytes)],
    pub update: u64,
}

#[derive(Clone, Copy)]
pub struct Applied {
    pub attempt: AttemptId,
    pub step: Step,
    pub epoch: Epoch,
    pub members: usize,
    pub at: Time,
    shards: u32,
    update: u64,
}

impl Applied {
    fn seal(&self) -> PieceKey {
        Commit { step: self.step, attempt: self.attempt, ..Commit::default() }.seal_key()
    }

    fn shards(&self) -> impl Iterator<Item = PieceKey> {
        (0..self.shards).map(|index| Commit::shard_key(self.step, self.attempt, index))
    }
}

/// With a store that commits wait for, disks count for nothing, since all of them may go at once.
fn is_kept(shelves: &Shelves, key: &PieceKey) -> bool {
    match shelves.store {
        Some(_) if !shelves.store_trails => shelves.is_stored(key),
        _ => shelves.copies(key) > 0 || shelves.is_stored(key) || shelves.destroyed.contains(key),
    }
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

    /// Whether this is the job whose steps have been applied.
    pub fn is_the_job(&self, job: Option<JobId>) -> bool {
        let first = self.log.first().map_or(0, |applied| applied.attempt.index);
        self.manifests.iter().rfind(|manifest| manifest.index < first).is_some_and(|manifest| Some(manifest.job) == job)
    }

    pub fn applies(&mut self, now: Time, application: &Application, shelves: &Shelves) -> Result<(), Violation> {
        let Application { attempt, step, epoch, shards, update, .. } = *application;
        self.receives(attempt, application.tensors)?;
        let Some(first) = self.log.get(step.0 as usize - 1) else {
            let members = self.admit(application)?;
            let applied = Applied { attempt, step, epoch, members, at: now, shards, update };
            self.log.push(applied);
            demand!(applied.shards().all(|key| is_kept(shelves, &key)), Saved, "step {step} is reported unsaved");
            return Ok(());
        };
        let (one, other) = (first.attempt.index, attempt.index);
        demand!(first.attempt == attempt, Saved, "step {step} is committed by #{one} and again by #{other}");
        demand!((first.epoch, first.update) == (epoch, update), Saved, "step {step} is applied in two ways");
        Ok(())
    }

    /// Judges a step that is applied for the first time, and returns how many members it had.
    fn admit(&mut self, application: &Application) -> Result<usize, Violation> {
        let (Application { step, epoch, .. }, seen) = (*application, &self.attempts[&application.attempt]);
        demand!(step == self.applied().next() && step == seen.step, Saved, "step {step} is applied out of turn");
        demand!(
            !seen.refused || self.reopened.contains(&application.attempt),
            Saved,
            "step {step} is committed by an attempt that a member was refused"
        );
        let onward = self.log.last().is_none_or(|last| {
            last.epoch < epoch || (last.epoch == epoch && self.attempts[&last.attempt].members == seen.members)
        });
        demand!(epoch == seen.epoch && onward, Epochs, "step {step} is applied in epoch {epoch}");
        let entrants: Vec<&Entrant> = seen.entrants.iter().flatten().collect();
        demand!(entrants.len() == seen.members.len(), Sums, "step {step} is committed without a member");
        let whole = entrants.iter().all(|entrant| entrant.tensors.len() == application.tensors.len());
        demand!(whole, Blame, "step {step} is committed although its members' tensors differ");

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
            demand!(fresh, Saved, "step {step} consumes sample {sample}, which is not to be had");
        }
        let (after, cursor) = (self.consumed.len() as u64, &seen.after);
        let exact =
            after == cursor.next - cursor.owed.len() && !cursor.owed.iter().any(|owed| self.consumed.contains(&owed));
        demand!(exact, Saved, "the cursor after step {step} is not what was consumed");
        let due = self.pace.global_batch.map(|batch| batch.min(self.pace.limit.unwrap_or(u64::MAX) - before));
        demand!(due.is_none_or(|due| due == after - before), Saved, "step {step} is not of the global batch");
        Ok(entrants.len())
    }

    /// An operator has let the job go back, which voids the promise for the later steps alone.
    pub fn gives_up_after(&mut self, step: Step, has_cause: bool) -> Result<(), Violation> {
        demand!(has_cause || step >= self.applied(), Saved, "steps after {step} are given up, though none is lost");
        for applied in self.log.split_off((step.0 as usize).min(self.log.len())) {
            let entrants = self.attempts[&applied.attempt].entrants.iter().flatten();
            entrants.flat_map(|entrant| entrant.samples.iter()).for_each(|sample| _ = self.consumed.remove(&sample));
        }
        self.states.truncate(if step == Step(0) { 0 } else { step.0 as usize + 1 });
        Ok(())
    }

    /// The disks of those who took part in the last step that was applied, or were to take part in a later one.
    pub fn last_disks(&self) -> impl Iterator<Item = u32> {
        let last = self.log.last().into_iter().flat_map(|last| self.attempts[&last.attempt].members.iter());
        let later = self.forgotten.iter().filter(|(step, _)| *step > self.applied()).flat_map(|(_, disks)| disks);
        last.map(|worker| worker.host.disk).chain(later.copied())
    }

    /// Whether the disks have a snapshot and all of the log after it, for every step that was applied or is in `record`.
    pub fn can_rebuild(&self, record: &Record, shelves: &Shelves) -> bool {
        self.manifests.iter().any(|manifest| {
            let applied = self.log.iter().skip(manifest.step.0 as usize);
            let recorded = record.log.iter().filter(|commit| commit.step > manifest.step);
            let shards = applied.clone().flat_map(Applied::shards);
            let shards = shards.chain(recorded.flat_map(|commit| commit.shards().map(|shard| shard.key)));
            // Pieces are of no use without what describes them, and what the ledger has lost is only on disks.
            let seals = applied.filter(|it| it.step > record.committed).map(Applied::seal);
            let itself = (record.snapshot.as_ref() != Some(manifest)).then(|| manifest.key());
            let mut needed = manifest.pieces().map(|(key, ..)| key).chain(shards).chain(seals).chain(itself);
            needed.all(|key| shelves.copies(&key) > 0 || shelves.is_stored(&key))
        })
    }

    /// Whether the store alone gives this step or a later one.
    pub fn is_in_store(&self, step: Step, shelves: &Shelves) -> bool {
        self.manifests.iter().rev().any(|manifest| {
            let log = self.log.iter().take(step.0 as usize).skip(manifest.step.0 as usize).flat_map(Applied::shards);
            manifest.pieces().map(|(key, ..)| key).chain(log).all(|key| shelves.is_stored(&key))
        })
    }

    /// Pieces were let go, and what is left must still give the newest step.
    pub fn trimmed(&self, shelves: &Shelves) -> Result<(), Violation> {
        let rebuilds = self.manifests.iter().rev().any(|manifest| {
            let log = self.log.iter().skip(manifest.step.0 as usize).flat_map(Applied::shards);
            manifest.pieces().map(|(key, ..)| key).chain(log).all(|key| is_kept(shelves, &key))
        });
        demand!(rebuilds || self.log.is_empty(), Saved, "pieces are let go that step {} needs", self.applied());
        Ok(())
    }
}

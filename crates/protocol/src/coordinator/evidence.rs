//! What the hosts' disks and the store prove to a leader that starts cold, and the record that follows from it.
//!
//! Every host saves a step's seal before it votes, and a seal names the attempt that was committed before it. So the
//! newest seal proves every earlier step. Its own step may have been reported if it is fully logged, and is then
//! committed; it is sound either way, since nothing is sealed unless every member closed with the same tensors.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::Context;
use super::doubt::IF_GONE;
use crate::membership::Membership;
use crate::message::{Holdings, Holdup};
use crate::piece::PieceKey;
use crate::record::Record;
use crate::saved::{Commit, Manifest, Shard};
use crate::{AttemptId, HostId, JobId, Step};

#[derive(Clone, Debug, Default)]
pub struct Evidence {
    /// Nobody was asked about earlier steps.
    pub from: Step,
    pub answers: BTreeMap<HostId, Holdings>,
    pub store: Option<Holdings>,
}

impl Evidence {
    pub fn all(&self) -> impl Iterator<Item = &Holdings> {
        self.answers.values().chain(&self.store)
    }

    fn has(&self, piece: PieceKey) -> bool {
        self.all().any(|held| held.pieces.contains(&piece))
    }

    fn is_logged(&self, commit: &Commit) -> bool {
        commit.shards().all(|shard| self.has(shard.key))
    }

    /// The store, unless it is one that has never seen this job.
    fn store_of(&self, job: JobId) -> Option<&Holdings> {
        self.store.as_ref().filter(|store| store.manifests.iter().any(|manifest| manifest.job == job))
    }

    /// Whether the job's commits did not wait for the store, so that it proves steps but not that there are no more.
    pub fn store_trailed(&self, job: JobId) -> bool {
        let manifests = self.store.iter().flat_map(|store| &store.manifests).filter(|manifest| manifest.job == job);
        // The first step waits for the store in any case.
        let sealed = self.store.iter().flat_map(|store| &store.seals).any(|seal| seal.job == job);
        let has_begun = |newest: &Manifest| sealed || newest.step.max(self.from) > Step(0);
        manifests.max_by_key(|manifest| manifest.index).is_some_and(|newest| newest.trailed && has_begun(newest))
    }

    pub fn store_vouches(&self, job: JobId) -> bool {
        self.store_of(job).is_some() && !self.store_trailed(job)
    }

    /// Votes wait for the store, so a step that it lacks any part of was never reported, whatever the disks have.
    fn store_refutes(&self, seal: &Commit) -> bool {
        self.store_of(seal.job).filter(|_| seal.stored).is_some_and(|store| {
            !store.seals.iter().any(|held| held.attempt == seal.attempt)
                || seal.shards().any(|shard| !store.pieces.contains(&shard.key))
        })
    }

    /// A keeper that has restarted may have an old disk and can't know it, so it takes most of them to say this.
    fn was_never_saved(&self, shard: &Shard) -> bool {
        let here = |keeper: &&HostId| self.answers.keys().any(|host| host.disk == keeper.disk);
        let believed = shard.keepers.iter().any(|keeper| self.answers.contains_key(keeper))
            || 2 * shard.keepers.iter().filter(here).count() > shard.keepers.len();
        believed && !self.has(shard.key)
    }

    /// A seal says who was to keep each shard. Those who are here without it must not count as copies.
    fn as_found(&self, seal: &Commit) -> Arc<Commit> {
        let mut commit = seal.clone();
        let all_keepers = commit.rounds.iter_mut().flat_map(|round| &mut round.keepers);
        for (keepers, shard) in all_keepers.zip(seal.shards()) {
            keepers.retain(|keeper| self.answers.get(keeper).is_none_or(|held| held.pieces.contains(&shard.key)));
        }
        Arc::new(commit)
    }

    /// Newest first.
    pub fn manifests(&self, job: Option<JobId>, floor: u64) -> impl Iterator<Item = &Arc<Manifest>> {
        let all = self.all().flat_map(|held| &held.manifests);
        let ours = all.filter(|manifest| job.is_none_or(|job| manifest.job == job) && manifest.index >= floor);
        ours.map(|manifest| ((manifest.step, manifest.index, manifest.id), manifest))
            .collect::<BTreeMap<_, _>>()
            .into_values()
            .rev()
    }

    fn seals(&self, job: JobId) -> BTreeMap<AttemptId, &Arc<Commit>> {
        self.all()
            .flat_map(|held| &held.seals)
            .filter(|seal| seal.job == job)
            .map(|seal| (seal.attempt, seal))
            .collect()
    }

    /// Adds to the record every step that the holdings prove, or leave possible, to have been reported. With it
    /// comes the reason, if the step after may have been reported too and is not whole.
    pub fn restore(&self, cx: &Context, mut record: Record, job: JobId) -> Result<(Record, Option<String>), Holdup> {
        let mut unsettled = None;
        let lost = |reason: String| Holdup { reason, data_lost: true };
        let (members_of, ledger_end) = (record.attempt, cx.record.committed);
        let mut opened = record.attempt.index;
        if let Some(newest) = self.manifests(Some(job), record.floor).next() {
            match &record.snapshot {
                Some(own) if (newest.step, newest.index) <= (own.step, own.index) => {}
                Some(_) if newest.step <= record.committed => record.snapshot = Some(newest.clone()),
                _ => {
                    rebase(&mut record, newest);
                    // Its open attempt was of an earlier step, and says nothing about the seals after this snapshot.
                    opened = record.floor;
                }
            }
        }

        // Any attempt older than the newest seal, or than the record's open one, is either its ancestor or void.
        let seals = self.seals(job);
        // But one of a step beyond the next shows that an earlier survey ended before this host had answered.
        let counts = |seal: &&&Arc<Commit>| {
            let since = if seal.step > record.committed.next() { record.floor } else { opened };
            seal.step > record.committed && seal.attempt.index >= since
        };
        let newest = seals.values().filter(counts).max_by_key(|seal| (seal.step, seal.attempt));
        let mut chain: Vec<&Arc<Commit>> = newest.into_iter().copied().collect();
        while let Some(child) = chain.last().filter(|child| child.parent != record.last_committed) {
            let parent = seals
                .get(&child.parent)
                .filter(|parent| parent.step > record.committed && parent.step.next() == child.step);
            let step = child.step.0 - 1;
            chain.push(
                parent.ok_or_else(|| lost(format!("a host that holds the log of step {step}, which was committed")))?,
            );
        }
        if chain.first().is_some_and(|last| self.store_refutes(last)) {
            chain.remove(0);
        } else if let Some(last) = chain.first().filter(|last| !self.is_logged(last)) {
            // If too few keepers are here, only a ledger that shows no sign of having gone back can vouch for its end.
            let refuted = last.shards().any(|shard| self.was_never_saved(&shard));
            if !refuted && (last.step > ledger_end.next() || last.attempt.index > cx.record.attempt.index) {
                let step = last.step;
                unsettled =
                    Some(format!("a host that holds the log of step {step}, which may be committed. {IF_GONE}"));
            }
            chain.remove(0);
        }
        for seal in chain.into_iter().rev() {
            if seal.attempt != members_of {
                disband(&mut record, seal.epoch);
            }
            record.advance(&self.as_found(seal));
        }

        // A disk that knew nothing of the newest step would let an old ledger pass for a whole one.
        let witness = self.all().any(|held| {
            let sealed = held.seals.iter().any(|seal| seal.job == job && seal.step >= record.committed);
            let saved = held.manifests.iter().any(|manifest| manifest.job == job && manifest.step >= record.committed);
            // The ledger may have taken a snapshot's entry that no host has heard of yet.
            let newest = record.snapshot.iter().filter(|snapshot| snapshot.step == record.committed);
            let sliced = newest.flat_map(|snapshot| snapshot.pieces()).any(|(key, ..)| held.pieces.contains(&key));
            let last = record.log.back().into_iter().flat_map(|commit| commit.shards());
            let logged = last.map(|shard| shard.key).any(|key| held.pieces.contains(&key));
            sealed
                || logged
                || saved
                || sliced
                || held
                    .record
                    .as_ref()
                    .is_some_and(|known| known.job == Some(job) && known.committed >= record.committed)
        });
        if record.job.is_none() || (!witness && record.snapshot.is_some()) {
            return Err(lost(format!(
                "a host or a store that holds the snapshot and log up to step {}",
                record.committed
            )));
        }
        Ok((record, unsettled))
    }

    pub fn can_rebuild(&self, record: &Record) -> bool {
        let whole = |snapshot: &Arc<Manifest>| snapshot.pieces().all(|(key, ..)| self.has(key));
        record.snapshot.as_ref().is_some_and(whole) && record.log_since_snapshot().all(|commit| self.is_logged(commit))
    }

    /// The newest step that can be rebuilt, or the very beginning.
    pub fn go_back(&self, mut record: Record, job: JobId) -> Record {
        let seals = self.seals(job);
        let commits: Vec<Arc<Commit>> =
            record.log.iter().cloned().chain(seals.values().map(|seal| (*seal).clone())).collect();
        let proven: BTreeSet<AttemptId> =
            commits.iter().map(|commit| commit.parent).chain([record.last_committed]).collect();
        let whole =
            self.manifests(Some(job), record.floor).find(|manifest| manifest.pieces().all(|(key, ..)| self.has(key)));
        rebase(&mut record, whole.unwrap_or(&Arc::default()));
        disband(&mut record, commits.iter().map(|commit| commit.epoch).max().unwrap_or_default());
        (record.job, record.snapshot) = (Some(job), whole.cloned());
        while let Some(commit) = commits.iter().find(|commit| {
            whole.is_some()
                && commit.parent == record.last_committed
                && proven.contains(&commit.attempt)
                && self.is_logged(commit)
        }) {
            record.advance(commit);
        }
        // The log may be of later epochs than the snapshot, and no epoch's number is used twice.
        disband(&mut record, commits.iter().map(|commit| commit.epoch).max().unwrap_or_default());
        Record { floor: u64::MAX, finished: false, ..record }
    }
}

/// Makes the record that of a job which has just saved this snapshot.
fn rebase(record: &mut Record, manifest: &Arc<Manifest>) {
    disband(record, manifest.epoch);
    (record.committed, record.last_committed, record.keep_from) = (manifest.step, manifest.attempt, manifest.step);
    (record.cursor, record.pace, record.snapshot) = (manifest.cursor.clone(), manifest.pace, Some(manifest.clone()));
    record.job = Some(manifest.job);
    record.log.clear();
}

/// The membership has moved on in ways that nobody remembers, so all come back as learners.
fn disband(record: &mut Record, seen: crate::Epoch) {
    record.membership = Arc::new(Membership { epoch: record.epoch().max(seen).next(), crews: Vec::new() });
    record.newcomers.clear();
    record.deal.hands.clear();
}

//! Kept steps: every record lists exactly the last multiples before its step, each with the true state, and no disk of a
//! job without a store lets one go. The store's deletions are judged in `storage/store.rs`.
//! Once the faults are over, every step that `status` lists can be exported.
//!
//! A record may name a step as missed only if an operator gives it up in order to leave a store.

use std::collections::BTreeSet;

use instep_protocol::Step;
use instep_protocol::commit::CommitRecord;
use instep_protocol::kept::KeepPolicy;
use instep_protocol::piece::{Location, PieceKey};
use rustc_hash::FxHashSet;

use super::{Oracle, Violation, demand};
use crate::cluster::Cluster;
use crate::storage::StoreId;
use crate::world::World;

impl World {
    pub fn judge_missed_steps(&mut self, record: &CommitRecord) -> Result<(), Violation> {
        for step in record.kept.missed() {
            let is_new = self.oracle.missed_steps.insert(*step);
            demand!(!is_new || record.is_closing, Saved, "step {step} is missed");
        }
        Ok(())
    }
}

impl Cluster {
    /// A step that `status` lists, and that lacks a slice where an export would look: in the store, or on the running hosts.
    ///
    /// The simulated agents don't look for lost files. So a disk's copy that a fault has destroyed is excused while the process that wrote it runs.
    pub fn unexportable_kept_step(&self) -> Option<Step> {
        let (world, leader) = (&self.world, self.leader()?);
        let record = &leader.machine.record().commit;
        record.kept.iter().next()?;
        let stored =
            StoreId::of(record).map(|store| FxHashSet::from_iter(world.storage.store(store).contents.pieces()));
        let is_on_a_host = |slice: &Location| {
            world.fleet().any(|machine| {
                let Some(agent) = world.machines[machine].process.and_then(|pid| self.agents[pid].as_ref()) else {
                    return false;
                };
                let is_unnoticed = slice.replicas.contains(&agent.id) && world.storage.destroyed.contains(&slice.key);
                is_unnoticed || world.storage.disks[machine].contents.pieces.contains_key(&slice.key)
            })
        };
        let is_there = |slice: Location| {
            stored.as_ref().map_or_else(|| is_on_a_host(&slice), |stored| stored.contains(&slice.key))
        };
        let is_whole = |step: &Step| record.kept.of_step(*step).is_none_or(|kept| kept.locations().all(is_there));
        leader.machine.status().kept.into_iter().find(|step| !is_whole(step))
    }
}

impl Oracle {
    /// An authority takes this record, in a job whose coordinators have that policy. Leaders have `chosen` these steps for
    /// `instep keep`.
    pub fn keeps_steps(
        &mut self,
        record: &CommitRecord,
        policy: Option<KeepPolicy>,
        chosen: &BTreeSet<Step>,
    ) -> Result<(), Violation> {
        let steps = Vec::from_iter(record.kept.iter().map(|kept| kept.step.0));
        let KeepPolicy { every, last } = policy.unwrap_or_default();
        let passed = record.kept.requested.first().filter(|step| **step < record.step);
        demand!(passed.is_none(), Saved, "the record of step {} has passed the requested {passed:?}", record.step);
        for kept in record.kept.iter() {
            let mut proved = record.snapshot.iter().chain(self.manifests.iter().rev());
            let is_proved = proved.any(|it| (it.id, it.attempt, &it.hashes) == (kept.id, kept.attempt, &kept.hashes));
            demand!(is_proved, Saved as WrongAnswer, "the kept step {} was never the job's snapshot", kept.step);
        }
        // The record's own step may have yet to be saved.
        let newest = if steps.last() == Some(&record.step.0) { record.step.0 } else { record.step.0.saturating_sub(1) };
        let mut multiples = Vec::from_iter((1..=newest.checked_div(every).unwrap_or(0)).map(|count| count * every));
        multiples.retain(|step| !record.kept.missed().contains(&Step(*step)));
        multiples.extend(steps.iter().filter(|step| chosen.contains(&Step(**step))));
        multiples.sort_unstable();
        multiples.dedup();
        if record.last_loss.0 > 1 {
            // Of the steps that later ones had displaced, an accepted loss brings back those that it finds, which may leave gaps.
            let newest_saved = self.manifests.iter().map(|it| it.step.0).max().unwrap_or(0);
            multiples.retain(|step| steps.contains(step) || step + u64::from(last) * every > newest_saved);
        }
        let expected = &multiples[multiples.len().saturating_sub(last as usize)..];
        // Going back, or giving a kept step up in a move, doesn't bring back the steps that had been deleted.
        let has_lost = record.last_loss.0 > 1 || !self.missed_steps.is_empty();
        let is_exact = if has_lost { expected.ends_with(&steps) } else { steps == expected };
        demand!(is_exact, Saved, "the record of step {} keeps {steps:?}, and not {expected:?}", record.step);
        // A deposed leader's ledger may still take records. Its generation may be the higher, if it has accepted a loss.
        let known = self.kept_on_disks.0;
        if (record.id.term, record.id) >= (known.term, known) {
            let on_disks = record.kept.iter().filter(|_| record.store.is_none());
            self.kept_on_disks = (record.id, on_disks.map(|kept| kept.id).collect());
        }
        Ok(())
    }

    /// A disk lets go of a piece. `was_last` says that no other disk has it.
    pub fn lets_go(&self, key: PieceKey, was_last: impl Fn() -> bool) -> Result<(), Violation> {
        let is_kept = key.is_slice_of(&self.kept_on_disks.1);
        demand!(!is_kept || self.fork.is_some() || !was_last(), Saved, "the last copy of the kept {key:?} is let go");
        Ok(())
    }
}

//! Kept steps: every record lists exactly the last multiples before its step, each with the true state, and no disk of a
//! job without a store lets one go. The store's deletions are judged in `storage/store.rs`.
//!
//! A record may name a step as missed only if faults have struck every host that had one of its slices in memory.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use instep_protocol::commit::CommitRecord;
use instep_protocol::kept::KeepPolicy;
use instep_protocol::piece::PieceKey;
use instep_protocol::{HostId, Step, Time};

use super::{Oracle, Violation, demand};
use crate::world::{World, ms};

/// A host that has run and been in reach for this long has told the leader what it holds.
const UNDISTURBED: Duration = ms(8_000);

/// The hosts whose workers have copied each slice, in the last snapshot of a step that is to be kept.
#[derive(Default)]
pub struct SliceHolders {
    by_step: BTreeMap<Step, (u64, BTreeMap<u32, Vec<HostId>>)>,
    judged: BTreeSet<Step>,
    /// An operator may give one up in order to leave a store.
    was_one_given_up: bool,
}

impl SliceHolders {
    pub fn add(&mut self, key: PieceKey, host: HostId) {
        let (origin, slices) = self.by_step.entry(key.step).or_default();
        if std::mem::replace(origin, key.origin) != key.origin {
            slices.clear();
        }
        slices.entry(key.index).or_default().push(host);
    }
}

impl World {
    pub fn judge_missed_steps(&mut self, record: &CommitRecord) -> Result<(), Violation> {
        for step in record.kept.missed() {
            let is_new = self.oracle.slice_holders.judged.insert(*step);
            self.oracle.slice_holders.was_one_given_up |= is_new && record.is_closing;
            if is_new && !record.is_closing {
                self.count("kept steps that were missed");
                let slices = self.oracle.slice_holders.by_step.get(step).into_iter();
                let mut holders = slices.flat_map(|(_, slices)| slices.values());
                let is_lost = holders.any(|hosts| !hosts.iter().any(|host| self.could_save(*host)));
                demand!(is_lost, Saved, "step {step} is missed, though healthy hosts had all of its slices");
            }
        }
        Ok(())
    }

    fn could_save(&self, host: HostId) -> bool {
        let is_long_over = |end: Time| end == Time::ZERO || end < self.now.saturating_sub(UNDISTURBED);
        self.machine_of(host).is_some_and(|machine| {
            self.machines[machine].mistake.is_none()
                && is_long_over(self.machines[machine].paused_until)
                && (0..self.seats.len()).all(|seat| is_long_over(self.net.cut_until(machine, self.net.seat(seat))))
        })
    }
}

impl Oracle {
    /// An authority takes this record, in a job whose coordinators have that policy.
    pub fn keeps_steps(&mut self, record: &CommitRecord, policy: Option<KeepPolicy>) -> Result<(), Violation> {
        let steps = Vec::from_iter(record.kept.iter().map(|kept| kept.step.0));
        let Some(KeepPolicy { every, last }) = policy else {
            demand!(steps.is_empty(), Saved, "steps {steps:?} are kept unasked");
            return Ok(());
        };
        for kept in record.kept.iter() {
            let mut proved = record.snapshot.iter().chain(self.manifests.iter().rev());
            let is_proved = proved.any(|it| (it.id, it.attempt, &it.hashes) == (kept.id, kept.attempt, &kept.hashes));
            demand!(is_proved, Saved as WrongAnswer, "the kept step {} was never the job's snapshot", kept.step);
        }
        // The record's own step may have yet to be saved.
        let newest = if steps.last() == Some(&record.step.0) { record.step.0 } else { record.step.0.saturating_sub(1) };
        let mut multiples = Vec::from_iter((1..=newest / every).map(|count| count * every));
        multiples.retain(|step| !record.kept.missed().contains(&Step(*step)));
        let expected = &multiples[multiples.len().saturating_sub(last as usize)..];
        // Going back, or giving a kept step up in a move, doesn't bring back the steps that had been deleted.
        let has_lost = record.last_loss.0 > 1 || self.slice_holders.was_one_given_up;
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

//! Kept steps: every record lists exactly the last multiples before its step, each with the true state, and no disk of a
//! job without a store lets one go. The store's deletions are judged in `storage/store.rs`.

use instep_protocol::commit::CommitRecord;
use instep_protocol::kept::KeepPolicy;
use instep_protocol::piece::PieceKey;

use super::{Oracle, Violation, demand};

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
        let multiples = Vec::from_iter((1..=newest / every).map(|count| count * every));
        let expected = &multiples[multiples.len().saturating_sub(last as usize)..];
        // Going back doesn't bring back the steps that had been deleted.
        let is_exact = if record.last_loss.0 > 1 { expected.ends_with(&steps) } else { steps == expected };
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

//! Every snapshot that a commit record names must have the true state of its step, whether or not anybody loads it.

use instep_protocol::commit::CommitRecord;
use instep_protocol::{Step, WorkerId};

use super::{Oracle, Violation, demand};
use crate::worker::State;

/// A worker that has hashed its state for a snapshot.
pub struct Hasher {
    pub id: WorkerId,
    pub has_drifted: bool,
    /// It is a member, and was one in the newest step.
    pub is_veteran: bool,
    /// The job's ledger has a hash of that state.
    pub is_hash_saved: bool,
}

impl Oracle {
    pub fn hashes_for_snapshot(&mut self, snapshot: u64, hasher: Hasher) {
        let history = self.history(hasher.id);
        history.hashed_for.push((snapshot, history.last));
        self.hashers.entry(snapshot).or_default().push(hasher);
    }

    /// Whether a snapshot that this worker hashed for was a tie: it compared the worker with only one other, which
    /// had drifted, and neither a saved hash nor seniority said who was right.
    pub(super) fn is_snapshot_tied(&self, snapshot: u64, worker: WorkerId) -> bool {
        let Some([first, second]) = self.hashers.get(&snapshot).map(Vec::as_slice) else { return false };
        let (own, other) = if first.id == worker { (first, second) } else { (second, first) };
        other.has_drifted && !own.is_hash_saved && !other.is_hash_saved && own.is_veteran == other.is_veteran
    }

    /// Compares the checksums that readers will demand of the slices with those of the true state. The hashes by which
    /// the leader proved the snapshot are not looked at.
    pub fn names_snapshot(&self, record: &CommitRecord, word_bytes: u64) -> Result<(), Violation> {
        let Some(manifest) = record.snapshot.as_ref().filter(|it| self.manifests.last() != Some(it)) else {
            return Ok(());
        };
        let count = manifest.hashes.len() as u32;
        let has = |state: &State| {
            let checksums = (0..count).map(|index| state.slice(word_bytes, index, count).1.checksum);
            checksums.eq(manifest.hashes.iter().copied())
        };
        let is_true = match self.state_after(manifest.attempt) {
            _ if manifest.step == Step(0) => self.initial_states.iter().any(has),
            Some(state) => has(state),
            // No member of that step was sound, which is judged when the step is reported.
            None => self.agreed.contains_key(&manifest.attempt),
        };
        let step = manifest.step;
        demand!(is_true, Saved as WrongAnswer, "a record names a snapshot that is not the state after step {step}");
        Ok(())
    }
}

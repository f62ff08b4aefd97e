//! Every snapshot that a commit record names must have the true state of its step, whether or not anybody loads it.

use instep_protocol::Step;
use instep_protocol::commit::CommitRecord;

use super::{Oracle, Violation, demand};
use crate::worker::State;

impl Oracle {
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

//! The puts that go on behind the commits, when the store may trail.

use std::collections::BTreeSet;

use crate::Step;
use crate::piece::PieceKey;
use crate::record::Record;

/// Pieces of the log that the store has yet to confirm. The leader bounds them, by not committing far ahead.
#[derive(Clone, Debug, Default)]
pub struct Puts(BTreeSet<PieceKey>);

impl Puts {
    pub fn begin(&mut self, key: PieceKey) {
        self.0.insert(key);
    }

    /// Returns whether this was such a put. One that failed stays owed, so that its step is never called stored.
    pub fn end(&mut self, key: PieceKey, saved: bool) -> bool {
        if saved { self.0.remove(&key) } else { self.contains(key) }
    }

    pub fn contains(&self, key: PieceKey) -> bool {
        self.0.contains(&key)
    }

    /// Gives up the pieces of void attempts, and those that a snapshot covers.
    pub fn follow(&mut self, record: &Record) {
        let covered = record.snapshot.as_ref().map_or(Step(0), |snapshot| snapshot.step);
        self.0.retain(|key| {
            let attempt = record.commit_of(key.step).map_or(record.attempt, |commit| commit.attempt);
            key.step > covered && key.origin == attempt.hash
        });
    }

    /// The newest committed step up to which this host owes the store nothing.
    pub fn through(&self, record: &Record) -> Step {
        self.0.first().map_or(record.committed, |key| Step(key.step.0.saturating_sub(1)).min(record.committed))
    }
}

//! Saves the hash of the newest step's result when no further step is about to. See journal/state-hash.md.

use crate::audit::Audit;
use crate::commit::ResultHash;
use crate::record::Record;
use crate::{AttemptId, Epoch};

/// The hashes that members have reported of one agreed attempt's result.
#[derive(Clone, Debug, Default)]
pub struct ResultHashes {
    attempt: AttemptId,
    audit: Audit,
    /// The epoch of the last decision, unless some have arrived since.
    decided_in: Option<Epoch>,
}

impl ResultHashes {
    pub fn handle_hashed(&mut self, record: &Record, attempt: AttemptId, audit: Audit) {
        if attempt != record.last_agreed {
            return;
        }
        if attempt != self.attempt {
            *self = Self { attempt, ..Self::default() };
        }
        self.audit.merge(audit);
        self.decided_in = None;
    }

    pub fn decide(&mut self, record: &Record) -> Option<ResultHash> {
        let is_wanted = self.attempt == record.last_agreed && record.hash_after(record.agreed).is_none();
        // Those who have just been admitted may be waiting for it, and the veterans may have changed.
        let last = self.decided_in.replace(record.epoch());
        let is_due = last.is_none_or(|epoch| epoch != record.epoch() && !record.newcomers.is_empty());
        if !is_due || !is_wanted {
            return None;
        }
        // One that was removed may have drifted. The next step would not ask it either.
        let hash = self.audit.confirmed(record).or_else(|| self.audit.of_veterans(record).confirmed(record))?;
        Some(ResultHash { attempt: self.attempt, hash })
    }
}

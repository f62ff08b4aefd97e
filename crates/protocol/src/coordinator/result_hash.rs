//! Saves the hash of the newest step's result when no further step is about to. See journal/state-hash.md.

use crate::AttemptId;
use crate::audit::Audit;
use crate::commit::ResultHash;
use crate::record::Record;

/// The hashes that members have reported of one agreed attempt's result.
#[derive(Clone, Debug, Default)]
pub struct ResultHashes {
    attempt: AttemptId,
    audit: Audit,
    /// Some have arrived since the last decision.
    changed: bool,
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
        self.changed = true;
    }

    pub fn decide(&mut self, record: &Record) -> Option<ResultHash> {
        let is_wanted = self.attempt == record.last_agreed && record.hash_after(record.agreed).is_none();
        if !std::mem::take(&mut self.changed) || !is_wanted {
            return None;
        }
        let hash = self.audit.confirmed(record)?;
        Some(ResultHash { attempt: self.attempt, hash })
    }
}

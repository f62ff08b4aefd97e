//! Saves the hash of the newest step's result when no commit is about to. See journal/state-hash.md.

use crate::AttemptId;
use crate::audit::Audit;
use crate::record::{Body, Record, ResultHash};

/// The hashes that members have reported of one committed attempt's result.
#[derive(Clone, Debug, Default)]
pub struct ResultHashes {
    attempt: AttemptId,
    audit: Audit,
    /// Some have arrived since the last decision.
    changed: bool,
}

impl ResultHashes {
    pub fn handle_hashed(&mut self, record: &Record, attempt: AttemptId, audit: Audit) {
        if attempt != record.last_committed {
            return;
        }
        if attempt != self.attempt {
            *self = Self { attempt, ..Self::default() };
        }
        self.audit.merge(audit);
        self.changed = true;
    }

    pub fn decide(&mut self, record: &Record) -> Option<Body> {
        let is_wanted = self.attempt == record.last_committed && record.hash_after(record.committed).is_none();
        if !std::mem::take(&mut self.changed) || !is_wanted {
            return None;
        }
        let hash = self.audit.confirmed(record)?;
        Some(Body::ResultHash(ResultHash { attempt: self.attempt, hash }))
    }
}

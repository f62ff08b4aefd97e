//! Saves the hash of the newest step's result when no further step is about to. See journal/state-hash.md.

use crate::audit::Audit;
use crate::commit::ResultHash;
use crate::record::Record;
use crate::{AttemptId, Epoch, WorkerId};

/// The hashes that members have reported of one agreed attempt's result.
#[derive(Clone, Debug, Default)]
pub struct ResultHashes {
    attempt: AttemptId,
    audit: Audit,
    /// The part of `audit` that is from those who took part in the step, and may have gone since.
    participants: Audit,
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
        self.participants.merge(audit.of_veterans(record));
        self.audit.merge(audit);
        self.decided_in = None;
    }

    /// A step or a snapshot has found who has drifted, which settles any dispute.
    pub fn handle_drift_found(&mut self) {
        self.participants = Audit::default();
    }

    fn is_wanted(&self, record: &Record) -> bool {
        self.attempt == record.last_agreed && record.hash_after(record.agreed).is_none()
    }

    /// The last member of the step, with its hash, if those who have gone had another result. No later step could show
    /// who was right, so it must load the state again.
    pub fn disputed(&self, record: &Record) -> Option<(WorkerId, u64)> {
        self.participants.disputed_veteran(record).filter(|_| self.is_wanted(record))
    }

    pub fn decide(&mut self, record: &Record) -> Option<ResultHash> {
        // Those who have just been admitted may be waiting for it, and the veterans may have changed.
        let last = self.decided_in.replace(record.epoch());
        let is_due = last.is_none_or(|epoch| epoch != record.epoch() && !record.newcomers.is_empty());
        if !is_due || !self.is_wanted(record) || self.disputed(record).is_some() {
            return None;
        }
        // One that was removed may have drifted. The next step would not ask it either.
        let hash = self.audit.confirmed(record).or_else(|| self.audit.of_veterans(record).confirmed(record))?;
        Some(ResultHash { attempt: self.attempt, hash })
    }
}

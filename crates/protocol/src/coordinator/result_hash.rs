//! The hash of the newest step's result, as its members report it right after `apply`. The next step is judged by it,
//! and it is saved if that step is not about to save it. See journal/state-hash.md.

use std::time::Duration;

use super::Context;
use crate::audit::Audit;
use crate::clock::ms;
use crate::commit::ResultHash;
use crate::record::{Cause, Record};
use crate::{AttemptId, Epoch, Time, WorkerId};

/// How long the hash waits for the next step, which would save it without a commit record of its own.
const SAVE_AFTER: Duration = ms(500);

/// The hashes that members have reported of one agreed attempt's result.
#[derive(Clone, Debug, Default)]
pub struct ResultHashes {
    attempt: AttemptId,
    /// When the first arrived.
    since: Time,
    audit: Audit,
    /// The part of `audit` that is from those who took part in the step, and may have gone since.
    participants: Audit,
    /// The epoch in which they were last added up, unless some have arrived since.
    added_in: Option<Epoch>,
    /// It stays when members go, since a lone member's hash counts only while it is one.
    confirmed: Option<u64>,
    has_found_drift: bool,
}

impl ResultHashes {
    pub fn handle_hashed(&mut self, cx: &Context, attempt: AttemptId, audit: Audit) {
        if attempt != cx.record.last_agreed {
            return;
        }
        if attempt != self.attempt {
            *self = Self { attempt, since: cx.now, ..Self::default() };
        }
        self.participants.merge(audit.of_veterans(&cx.record));
        self.audit.merge(audit);
        self.added_in = None;
    }

    /// A step or a snapshot has found who has drifted, which settles any dispute.
    pub fn handle_drift_found(&mut self) {
        self.participants = Audit::default();
        self.has_found_drift = true;
    }

    fn is_wanted(&self, record: &Record) -> bool {
        self.attempt == record.last_agreed && record.hash_after(record.agreed).is_none()
    }

    /// The last member of the step, with its hash, if those who have gone had another result. No later step could show
    /// who was right, so it must load the state again.
    pub fn disputed(&self, record: &Record) -> Option<(WorkerId, u64)> {
        self.participants.disputed_veteran(record).filter(|_| self.is_wanted(record))
    }

    /// The hash that the state before the open attempt must have, if it is saved or enough members have reported it.
    pub fn known(&mut self, record: &Record) -> Option<u64> {
        if !self.is_wanted(record) {
            return record.hash_after(record.agreed);
        }
        let is_stale = self.added_in.replace(record.epoch()) != Some(record.epoch());
        if is_stale && self.confirmed.is_none() && self.disputed(record).is_none() {
            // One that was removed may have drifted. The next step would not ask it either.
            self.confirmed = self.audit.confirmed(record).or_else(|| self.audit.of_veterans(record).confirmed(record));
        }
        self.confirmed
    }

    /// The sum of the reports, even if some block has only one. It can prove a snapshot, but not that anybody has drifted.
    pub fn unconfirmed(&self, record: &Record) -> Option<u64> {
        self.is_wanted(record).then(|| self.audit.sum().or_else(|| self.audit.of_veterans(record).sum()))?
    }

    /// The hash to save, if that is due. `is_in_snapshot`: a snapshot of the newest step is being taken.
    pub fn decide(&mut self, cx: &Context, tick: bool, is_in_snapshot: bool) -> Option<ResultHash> {
        let record = &cx.record;
        // Adding them up costs a look at every member.
        if !self.is_wanted(record) || !(tick || self.audit.len() >= record.veteran_count()) {
            return None;
        }
        let hash = self.known(record)?;
        // A replay of the first step after a snapshot has no earlier result to test `apply` on.
        let follows_snapshot = record.commit.snapshot.as_ref().is_some_and(|it| it.step.next() == record.agreed);
        let is_awaited = self.has_found_drift || record.cause == Some(Cause::Audit) || record.veteran_count() == 0;
        let is_late = cx.since(self.since) >= SAVE_AFTER || !record.can_step();
        (follows_snapshot || is_in_snapshot || is_awaited || is_late)
            .then_some(ResultHash { attempt: self.attempt, hash })
    }
}

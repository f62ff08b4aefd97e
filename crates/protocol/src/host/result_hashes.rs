//! The workers' hashes of the newest step's result, on their way to the leader. See journal/state-hash.md.

use std::collections::BTreeSet;

use super::Context;
use crate::audit::{Audit, Hashes};
use crate::message::ToLeader;
use crate::{AttemptId, Serial, WorkerId};

/// They outlive the workers that took them, and are repeated to every new leader.
#[derive(Clone, Debug, Default)]
pub struct ResultHashes {
    attempt: AttemptId,
    audit: Audit,
    replays: BTreeSet<u64>,
    /// The leader's sum of all hosts' reports.
    sum: Option<u64>,
    is_sent: bool,
}

impl ResultHashes {
    pub fn handle_hashed(&mut self, cx: &Context, serial: Serial, attempt: AttemptId, hashes: Hashes) {
        if self.accepts(cx, attempt) {
            self.audit.add(WorkerId { host: cx.id(), serial }, hashes);
        }
    }

    pub fn handle_replayed(&mut self, cx: &Context, attempt: AttemptId, hash: u64) {
        if self.accepts(cx, attempt) {
            self.replays.insert(hash);
        }
    }

    /// The leader has the sum already, so only a successor is sent it.
    pub fn handle_covered(&mut self, cx: &Context, attempt: AttemptId, sum: u64) {
        let was_sent = self.is_sent || attempt != self.attempt;
        if self.accepts(cx, attempt) {
            (self.sum, self.is_sent) = (Some(sum), was_sent);
        }
    }

    /// Whether a hash of this attempt's result is of use. If so, a report is due.
    fn accepts(&mut self, cx: &Context, attempt: AttemptId) -> bool {
        if attempt != cx.record.last_agreed {
            return false;
        }
        if attempt != self.attempt {
            *self = Self { attempt, ..Self::default() };
        }
        self.is_sent = false;
        true
    }

    /// The worker's hash of the newest result, if it has hashed all of that.
    pub fn whole_hash_of(&self, cx: &Context, serial: Serial) -> Option<u64> {
        let hashes = self.audit.get(WorkerId { host: cx.id(), serial });
        hashes.filter(|_| self.attempt == cx.record.last_agreed)?.whole()
    }

    /// How many workers have hashed the result.
    pub fn count(&self) -> usize {
        self.audit.len()
    }

    pub fn handle_new_link(&mut self) {
        self.is_sent = false;
    }

    /// Sends what the leader lacks. This must come before the host closes the next step, which is judged by them.
    pub fn report(&mut self, cx: &mut Context) {
        let record = &cx.record;
        let is_wanted = || self.attempt == record.last_agreed && record.hash_after(record.agreed).is_none();
        let has_any = !self.audit.is_empty() || !self.replays.is_empty();
        if has_any && !self.is_sent && cx.leader.is_some() && is_wanted() {
            self.is_sent = true;
            cx.send(ToLeader::Hashed {
                attempt: self.attempt,
                audit: self.audit.clone(),
                replays: self.replays.clone(),
                sum: self.sum,
            });
        }
    }
}

//! The workers' hashes of the newest step's result, on their way to the leader. See journal/state-hash.md.

use super::Context;
use crate::audit::{Audit, Hashes};
use crate::message::ToLeader;
use crate::{AttemptId, Serial, WorkerId};

/// They outlive the workers that took them, and are repeated to every new leader.
#[derive(Clone, Debug, Default)]
pub struct ResultHashes {
    attempt: AttemptId,
    audit: Audit,
    is_sent: bool,
}

impl ResultHashes {
    pub fn handle_hashed(&mut self, cx: &Context, serial: Serial, attempt: AttemptId, hashes: Hashes) {
        if attempt != cx.record.last_agreed {
            return;
        }
        if attempt != self.attempt {
            *self = Self { attempt, ..Self::default() };
        }
        self.audit.add(WorkerId { host: cx.id(), serial }, hashes);
        self.is_sent = false;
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
        if !self.is_sent && !self.audit.is_empty() && cx.leader.is_some() && is_wanted() {
            self.is_sent = true;
            cx.send(ToLeader::Hashed { attempt: self.attempt, audit: self.audit.clone() });
        }
    }
}

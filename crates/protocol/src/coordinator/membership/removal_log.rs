//! The members that recent epochs have removed, for `instep status`.
//!
//! Standbys keep it too, so that a change of leader hides no removal.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crate::clock::ms;
use crate::job_state::Body;
use crate::removal::RemovalCause;
use crate::status::Removal;
use crate::{Epoch, Time, WorkerId};

const MEMORY: Duration = ms(60_000);

#[derive(Clone, Debug)]
struct Logged {
    at: Time,
    epoch: Epoch,
    workers: Vec<WorkerId>,
}

#[derive(Clone, Debug, Default)]
pub struct RemovalLog {
    log: VecDeque<Logged>,
    /// The members that this process has removed in all its terms.
    pub by_cause: BTreeMap<RemovalCause, u64>,
}

impl RemovalLog {
    /// Takes an entry of the ledger, and the job's epoch after it.
    pub fn handle_entry(&mut self, now: Time, body: &Body, epoch: Epoch) {
        while self.log.pop_front_if(|oldest| oldest.at + MEMORY <= now).is_some() {}
        if let Some(proposal) = body.proposal().filter(|proposal| !proposal.leave.is_empty()) {
            self.log.push_back(Logged { at: now, epoch, workers: proposal.leave.iter().copied().collect() });
        }
    }

    /// Takes an entry that this process has appended.
    pub fn count_causes(&mut self, body: &Body) {
        for cause in body.proposal().into_iter().flat_map(|proposal| proposal.removal_causes()) {
            *self.by_cause.entry(cause).or_default() += 1;
        }
    }

    pub fn recent(&self, now: Time) -> Vec<Removal> {
        let describe = |logged: &Logged| Removal {
            epoch: logged.epoch,
            workers: logged.workers.iter().map(WorkerId::to_string).collect(),
            ago_ms: now.saturating_sub(logged.at).as_millis() as u64,
        };
        self.log.iter().filter(|logged| now < logged.at + MEMORY).map(describe).collect()
    }
}

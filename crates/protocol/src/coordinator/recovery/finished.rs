//! A starting leader whose ledger says that the job has finished, and whose quorum has left with the job's hosts.
//!
//! It can't begin its term, and needs none to tell a host that has missed the end where the ledger has it. The ledger may
//! be old, but the job did reach that step, so a loop that ends there or earlier has nothing left to compute. An
//! operator's stop may have been lifted since, and is not passed on. An early stop by the members is, but only to hosts
//! that took part before it: a new one may be the first of another run.

use super::{ASK_EVERY, Recovery};
use crate::commit::CommitRecord;
use crate::coordinator::Context;
use crate::message::{Awaited, Holdup, ToHost};

impl Recovery {
    /// Tells the hosts that have missed the end, if there was one. Returns what the job waits for, given that `holdup`
    /// describes the missing quorum.
    pub(super) fn report_finish(&mut self, cx: &mut Context, commit: &CommitRecord, holdup: Holdup) -> Holdup {
        let record = &cx.job;
        let is_ledger_newest =
            record.commit.id == commit.id && self.states.keys().all(|attempt| attempt.index <= record.attempt.index);
        // A job on one machine has no other host that could have taken its state away.
        if !record.has_ended() || record.commit.store.is_some() || !is_ledger_newest || cx.config.embedded {
            return holdup;
        }
        // A witness that is here may be the first host of another run, and waits for the others.
        let mut late = Vec::new();
        for (host, answer) in &self.answers {
            let is_witness = commit.quorums.all().any(|set| set.contains(&host.disk));
            let is_behind = answer.newest < Some(commit.id) && answer.last_piece_without_record.is_none();
            let is_concerned = record.finished || answer.newest.is_some();
            if !is_witness && is_behind && is_concerned && answer.job.is_none_or(|job| job == commit.job) {
                late.push(*host);
            }
        }
        let is_needed = late.len() < self.answers.len() || self.answers.values().any(|answer| answer.is_resuming);
        let last = record.agreed;
        if cx.since(self.finish_reported) >= ASK_EVERY {
            self.finish_reported = cx.now;
            late.into_iter().for_each(|host| cx.send(host, ToHost::Finished(Box::new(cx.job.clone()))));
        }
        if is_needed || !cx.job.finished {
            return holdup;
        }
        let reason = format!("the hosts that finished the job at step {last}, if it is to go any further");
        Awaited::FormerHosts.said_as(reason)
    }
}

//! The answer to workers that wait in `flush` for the hash of the newest result. See journal/flush.md.
//!
//! Such a worker takes no step, so the answer never waits for anything that takes one. The first row that applies decides.
//!
//! | the members' reports, with the whole hashes of those who ask | the answer |
//! | --- | --- |
//! | have made the hash known | that hash |
//! | agree, two on each block, and more than are still awaited | their sum |
//! | have one whole hash from more than half of the voters | that hash |
//! | lack that of a member which is awake | waits, as members do at the end of a loop |
//! | differ | none |
//! | are of a step with one member | their sum |
//! | are too few | none, after [`GRACE`] |

use std::collections::BTreeSet;
use std::time::Duration;

use super::{ResultHashes, awaited_reports};
use crate::audit::{Audit, Hashes, time_to_hash};
use crate::clock::ms;
use crate::coordinator::shared::lateness::wait_at_end;
use crate::coordinator::{Action, Context};
use crate::electorate::Electorate;
use crate::job_state::{Dispute, JobState};
use crate::message::ToHost;
use crate::{AttemptId, HostId, Time, WorkerId};

/// The time for the reports of members that have left with this step, or were silent for a moment.
const GRACE: Duration = ms(1_000);

/// The requests about one result.
#[derive(Clone, Debug, Default)]
pub(super) struct Flushes {
    hashes: Audit,
    unanswered: BTreeSet<HostId>,
    /// When the first of those came.
    since: Time,
    /// When a further report was last to be expected.
    expected: Time,
}

enum Verdict {
    Hash(u64),
    Unconfirmed,
    Open,
}

impl ResultHashes {
    pub fn handle_flush(&mut self, cx: &mut Context, attempt: AttemptId, worker: WorkerId, hashes: Hashes) {
        // The host answers by itself once it has heard of the next step.
        if attempt != cx.job.last_agreed {
            return;
        }
        self.follow(&cx.job);
        if self.flushes.unanswered.is_empty() {
            (self.flushes.since, self.flushes.expected) = (cx.now, cx.now);
        }
        self.flushes.hashes.add(worker, hashes);
        self.flushes.unanswered.insert(worker.host);
        self.answer_flushes(cx, false);
    }

    /// This costs a look at every member, so between ticks it waits for all of their reports.
    pub fn answer_flushes(&mut self, cx: &mut Context, tick: bool) {
        let is_asked = !self.flushes.unanswered.is_empty() && self.attempt == cx.job.last_agreed;
        if !is_asked || (!tick && self.audit.len() < cx.job.veteran_count()) {
            return;
        }
        let hash = match self.judge_flushes(cx) {
            Verdict::Hash(hash) => Some(hash),
            Verdict::Unconfirmed => None,
            Verdict::Open => return,
        };
        let hosts = std::mem::take(&mut self.flushes.unanswered).into_iter().collect();
        cx.out.push_back(Action::Send(hosts, ToHost::ConfirmedHash(self.attempt, hash)));
    }

    fn judge_flushes(&mut self, cx: &Context) -> Verdict {
        if self.awaits_spare(cx) {
            return Verdict::Open;
        }
        if let Some(hash) = self.known(cx).filter(|_| !self.is_in_question(cx)) {
            return Verdict::Hash(hash);
        }
        let mut all = self.audit.clone();
        all.merge(self.flushes.hashes.clone());
        let hashing = time_to_hash(all.state_bytes());
        let is_overdue = cx.since(self.flushes.since) >= wait_at_end(cx) + hashing;
        let awaited = if is_overdue { 0 } else { awaited_reports(cx, &all) };
        let common = all
            .confirmed_without(&[])
            .filter(|_| all.of_voters(&cx.job).outnumbers(awaited))
            .or_else(|| absolute_majority(&all, &cx.job));
        if let Some(hash) = common.filter(|hash| all.is_backed(&cx.job, *hash)) {
            return Verdict::Hash(hash);
        }
        if awaited > 0 {
            self.flushes.expected = cx.now;
            return Verdict::Open;
        }
        if cx.job.dispute != Dispute::None || self.is_dispute_due || all.is_contradictory() {
            return Verdict::Unconfirmed;
        }
        match all.sum() {
            Some(hash) if !cx.job.had_several_members() && all.is_backed(&cx.job, hash) => Verdict::Hash(hash),
            _ if cx.since(self.flushes.expected) < GRACE + hashing => Verdict::Open,
            _ => Verdict::Unconfirmed,
        }
    }
}

fn absolute_majority(audit: &Audit, job: &JobState) -> Option<u64> {
    let (hash, electorate) = (audit.majority(job)?, Electorate::of(job));
    let votes = electorate.weight(audit.by_whole_hash().remove(&hash)?);
    (2 * votes > job.veteran_count().max(electorate.weight(audit.workers()))).then_some(hash)
}

//! Whether the state of a worker in `flush` has the job's hash. The first row that applies decides. See journal/flush.md.
//!
//! | the result of the worker's last step | the state is confirmed |
//! | --- | --- |
//! | has a saved hash | if it has that |
//! | has none, and the job has gone on | never |
//! | is its own as the only member, and no spare checks it | always |
//! | is any other | if it has the hash that the leader answers with |
//!
//! A worker that is due to leave, or whose loop has ended, waits for that answer only as long as it would for a commit.

use std::time::Duration;

use super::Worker;
use crate::audit::Hashes;
use crate::clock::ms;
use crate::electorate::Electorate;
use crate::host::{Context, Host};
use crate::job_state::Dispute;
use crate::local::ToWorker;
use crate::message::ToLeader;
use crate::{AttemptId, Serial, Step, Time, WorkerId};

/// The question is repeated, since the link or the leader may have been replaced.
const ASK_EVERY: Duration = ms(250);

/// A worker's [`ToAgent::Confirm`](crate::local::ToAgent::Confirm) that has no answer yet.
#[derive(Clone, Copy, Debug)]
pub(super) struct Question {
    step: Step,
    hashes: Hashes,
    since: Time,
    passed_on: Option<Time>,
}

impl Question {
    pub fn new(now: Time, step: Step, hashes: Hashes) -> Self {
        Self { step, hashes, since: now, passed_on: None }
    }
}

impl Worker {
    pub(super) fn tend_question(&mut self, cx: &mut Context, serial: Serial) {
        let Some(question) = self.question else { return };
        let job = &cx.job;
        let saved = if question.step == self.reached { self.saved_hash(cx) } else { job.hash_after(question.step) };
        let is_undisputed = job.dispute == Dispute::None && !job.is_checked_by_spares();
        let is_alone = !job.had_several_members() && Electorate::of(job).has_vote(WorkerId { host: cx.id(), serial });
        if saved.is_some() || question.step != job.agreed {
            self.answer_question(cx, serial, saved);
        } else if self.computed == Some(job.last_agreed) && is_alone && is_undisputed {
            self.answer_question(cx, serial, question.hashes.whole());
        } else if (self.is_leaving() || self.is_done()) && cx.since(question.since) >= self.commit_patience(cx) {
            self.answer_question(cx, serial, None);
        } else if question.passed_on.is_none_or(|at| cx.since(at) >= ASK_EVERY) {
            self.question = Some(Question { passed_on: Some(cx.now), ..question });
            cx.send(ToLeader::Confirm(job.last_agreed, serial, question.hashes));
        }
    }

    fn answer_question(&mut self, cx: &mut Context, serial: Serial, of_job: Option<u64>) {
        if let Some(Question { hashes, .. }) = self.question.take() {
            let is_confirmed = of_job.is_some() && of_job == hashes.whole();
            cx.tell(serial, ToWorker::Confirmation { hashes, is_confirmed });
        }
    }
}

impl Host {
    pub(in crate::host) fn handle_confirmed_hash(&mut self, attempt: AttemptId, hash: Option<u64>) {
        let cx = &mut self.cx;
        for (serial, worker) in &mut self.workers {
            if attempt == cx.job.last_agreed && worker.question.is_some_and(|it| it.step == cx.job.agreed) {
                worker.answer_question(cx, *serial, hash);
            }
        }
    }
}

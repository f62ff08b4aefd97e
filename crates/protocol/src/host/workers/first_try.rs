//! The saved initial state of a job whose first try has ended before step 1.
//!
//! The user may mend the program and start it again with other weights or settings, which that state would replace in
//! silence. It can't be dropped, since it may be the only copy of pretrained weights. A signal looks the same from a user as from
//! a preemption. So a worker's failure, or [the loss of every host](crate::message::FirstState), is recorded like a
//! change after step 0 (`coordinator/integrity/changed_state.rs`), and some member must then be on a host that is *exempt*:
//!
//! - it was there before the state was saved, or has run beside an exempt host before that record, so it runs the same
//!   program. Under `--attach` that holds only while it has a worker, since the next may be any program;
//! - its worker with `LOCAL_RANK` 0 has the very state that was saved; or
//! - it was started with `--mended 0`.
//!
//! Other hosts load the state only while the job has members, and their workers get an error if no host is exempt.

use std::collections::BTreeSet;

use super::Worker;
use crate::host::Host;
use crate::local::ToWorker;
use crate::message::FirstState;
use crate::{Serial, Step};

const REFUSAL: &str = "a worker has failed, or every host has stopped, before this job's first step, and the initial state that the job \
    saved then is not this program's. Training from it would ignore any new weights or settings\nhint: to go on from the saved state, start \
    a host with `instep run --mended 0`. To begin with this program's state, create a new job: give the coordinators, the \
    hosts and the store empty directories, and run `instep init`";

#[derive(Clone, Debug, Default)]
pub struct FirstTry {
    /// The first of the reasons above holds.
    is_of_first_try: bool,
    /// The workers that have been asked to compare their own initial state with the job's.
    asked: BTreeSet<Serial>,
    /// Whether a worker that was asked has the saved initial state as its own.
    has_saved_state: Option<bool>,
}

impl FirstTry {
    pub(super) fn handle_gone(&mut self, serial: Serial) {
        self.asked.remove(&serial);
    }

    pub(super) fn handle_compared(&mut self, is_same: bool) {
        self.has_saved_state = self.has_saved_state.max(Some(is_same));
    }
}

impl Host {
    /// A worker that had joined the job has ended or is being stopped, and not for a preemption.
    pub fn handle_worker_ended(&mut self) {
        let job = &self.cx.job;
        // The state that a loop without steps has left is a result, from which any later run is meant to go on.
        let mut finished_by = self.workers.values().map(|worker| worker.finished_by).chain([self.finished_by]);
        let has_finished = job.finished || finished_by.any(|attempt| attempt == Some(job.last_agreed));
        let is_result = (has_finished && !job.stopped) || job.commit.result_hash.is_some();
        if job.is_at_its_beginning() && job.commit.snapshot.is_some() && !is_result {
            self.changed_state_after = Some(job.last_agreed);
            self.tend_workers();
        }
    }

    /// Whether this host has reported a failed first try that the ledger doesn't have yet.
    pub fn has_unrecorded_first_try(&self) -> bool {
        self.knows_of_failed_first_try() && !self.cx.job.has_failed_first_try()
    }

    fn knows_of_failed_first_try(&self) -> bool {
        let job = &self.cx.job;
        let is_before_step_1 = job.is_at_its_beginning() && job.commit.snapshot.is_some();
        let has_reported = is_before_step_1 && self.changed_state_after == Some(job.last_agreed);
        has_reported || job.has_failed_first_try()
    }

    fn guards_first_state(&self) -> bool {
        self.cx.job.has_untrained_state() || self.knows_of_failed_first_try()
    }

    pub(in crate::host) fn join_first_try(&mut self) {
        self.first_try.is_of_first_try |= !self.knows_of_failed_first_try();
        self.tend_workers();
    }

    pub(super) fn first_state(&self) -> Option<FirstState> {
        let has_program = self.first_slot.is_some() || !self.workers.is_empty();
        let is_leaving = self.leaving || self.departure.is_ready() || self.departure.has_notice(self.cx.now);
        let state = match self.first_try.has_saved_state {
            _ if self.accepts_first_state() => FirstState::Held,
            None => FirstState::Unknown,
            Some(_) => FirstState::Differs,
        };
        (self.cx.job.has_untrained_state() && has_program && !is_leaving).then_some(state)
    }

    pub(super) fn follow_first_try(&mut self) {
        if !self.guards_first_state() {
            self.first_try.is_of_first_try |= self.cx.job.job.is_some();
        } else if self.first_slot.is_none() && self.workers.is_empty() {
            self.first_try = FirstTry::default();
        }
    }

    fn accepts_first_state(&self) -> bool {
        let FirstTry { is_of_first_try, has_saved_state, .. } = self.first_try;
        let is_mended = [Step(0), self.cx.job.commit.began_at].map(Some).contains(&self.mended_after);
        is_of_first_try || has_saved_state == Some(true) || is_mended
    }

    /// Whether the host's workers are exempt. `None` if one that may be has yet to attach or to answer.
    pub(super) fn is_exempt_from_first_try(&self) -> Option<bool> {
        let is_exempt = self.accepts_first_state();
        let is_open = if is_exempt {
            // A worker that has failed may be waiting for its restart.
            self.workers.is_empty() && self.first_slot.is_some() && !self.leaving && !self.departure.is_ready()
        } else {
            let is_awaited = self.starting > 0 || !self.first_try.asked.is_empty();
            self.first_try.has_saved_state.is_none() && is_awaited
        };
        (!is_open).then_some(is_exempt)
    }

    /// Whether the worker may be given the job's state. If that depends on its own, this has the two compared.
    pub(super) fn poll_first_try(&mut self, serial: Serial, worker: &mut Worker) -> bool {
        let job = &self.cx.job;
        if !self.guards_first_state() || self.accepts_first_state() || worker.sent.is_some() {
            return true;
        }
        // Only after that record does a step need an exempt member.
        let has_members = self.knows_of_failed_first_try() && !job.membership.is_empty();
        if let Some(hash) = job.hash_after(job.commit.began_at)
            && self.may_found(worker)
            && self.first_try.asked.insert(serial)
        {
            self.cx.tell(serial, ToWorker::CompareInitialState(hash));
        }
        has_members
    }

    pub(in crate::host) fn refuse_first_state(&mut self, serials: Vec<Serial>) {
        self.for_workers(&serials, |worker| _ = worker.dismissal.tell());
        serials.into_iter().for_each(|serial| self.cx.tell(serial, ToWorker::Incompatible(REFUSAL.into())));
    }
}

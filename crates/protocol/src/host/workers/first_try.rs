//! The saved initial state of a job whose worker has failed before step 1.
//!
//! The user may mend the program and start it again with other weights or settings, which that state would replace in
//! silence. It can't be dropped, since it may be the only copy of pretrained weights. So the failure is recorded like a
//! change after step 0 (`coordinator/changed_state.rs`), and some member must then be on a host that is *exempt*:
//!
//! - it was part of the job before the failure was recorded, so it runs the same program;
//! - its worker with `LOCAL_RANK` 0 has the very state that was saved; or
//! - it was started with `--mended 0`.
//!
//! Other hosts load the state only while the job has members, and their workers get an error if no host is exempt.

use super::Worker;
use crate::host::Host;
use crate::local::ToWorker;
use crate::{Serial, Step};

const REFUSAL: &str = "a worker has failed before this job's first step, and the initial state that the job saved then is \
    not this program's. Training from it would ignore any new weights or settings\nhint: to go on from the saved state, start \
    a host with `instep run --mended 0`. To begin with this program's state, create a new job: give the coordinators, the \
    hosts and the store empty directories, and run `instep init`";

#[derive(Clone, Debug, Default)]
pub struct FirstTry {
    /// The host has followed the job while it had no failed first try.
    is_of_first_try: bool,
    /// Whether the last worker that was asked has the saved initial state as its own.
    pub(super) has_saved_state: Option<bool>,
}

impl Host {
    /// A worker that had joined the job has failed, and not for a preemption.
    pub fn handle_worker_failed(&mut self) {
        let record = &self.cx.record;
        if record.agreed == Step(0) && record.commit.snapshot.is_some() && !record.finished {
            self.changed_state_after = Some(record.last_agreed);
            self.tend_workers();
        }
    }

    pub(super) fn follow_first_try(&mut self) {
        let record = &self.cx.record;
        self.first_try.is_of_first_try |= record.job.is_some() && !record.has_failed_first_try();
    }

    fn accepts_first_state(&self) -> bool {
        let FirstTry { is_of_first_try, has_saved_state } = self.first_try;
        is_of_first_try || has_saved_state == Some(true) || self.mended_after == Some(Step(0))
    }

    /// Whether the host's workers are exempt. `None` if one that may be has yet to attach or to answer.
    pub(super) fn is_exempt_from_first_try(&self) -> Option<bool> {
        let is_exempt = self.accepts_first_state();
        let is_open = if is_exempt {
            // A worker that has failed may be waiting for its restart.
            self.workers.is_empty() && self.first_slot.is_some() && !self.leaving && self.departing_since.is_none()
        } else {
            let is_awaited = self.starting > 0 || self.workers.values().any(|worker| worker.is_comparing);
            self.first_try.has_saved_state.is_none() && is_awaited
        };
        (!is_open).then_some(is_exempt)
    }

    /// Whether the worker may be given the job's state. If that depends on its own, this has the two compared.
    pub(super) fn poll_first_try(&mut self, serial: Serial, worker: &mut Worker) -> bool {
        let record = &self.cx.record;
        if !record.has_failed_first_try() || self.accepts_first_state() || worker.sent.is_some() {
            return true;
        }
        let has_members = !record.membership.is_empty();
        if let Some(hash) = record.hash_after(Step(0))
            && self.may_found(worker)
            && !std::mem::replace(&mut worker.is_comparing, true)
        {
            self.cx.tell(serial, ToWorker::CompareInitialState(hash));
        }
        has_members
    }

    pub(in crate::host) fn refuse_first_state(&mut self, serials: Vec<Serial>) {
        self.for_workers(&serials, |worker| worker.ended = true);
        serials.into_iter().for_each(|serial| self.cx.tell(serial, ToWorker::Incompatible(REFUSAL.into())));
    }
}

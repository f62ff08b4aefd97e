//! A state that only a replay can judge. It may be the job's only right one, so it is dropped only once this host has all
//! that rebuilds it. Until then the worker takes no step, gives no snapshot and is not released.
//! See journal/bugs/tied-members-drop-their-states.md.
//!
//! | what happens first | the state |
//! | --- | --- |
//! | the host's [trial read](crate::host::learning::trial_read) is complete | is dropped, and the worker replays |
//! | the result's hash is saved, or another step is agreed | is kept, and judged by that hash |
//! | the dispute ends, or `instep recover` finds no other host with such a state | is kept |
//! | it is a learner's that no hash has checked, and the saved data can be fetched from nowhere | is kept, and the leader treats it as a lone replay |

use super::Worker;
use crate::electorate::Electorate;
use crate::host::learning::supply::Supply;
use crate::host::learning::trial_read::TrialRead;
use crate::host::{Context, Host};
use crate::job_state::Dispute;
use crate::local::ToWorker;
use crate::message::{Awaited, Holdup};
use crate::{AttemptId, Serial, Step, WorkerId};

/// Why a worker is to replay the newest step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Doubt {
    /// See [`crate::job_state::JobState::must_replay`] and [`crate::job_state::JobState::dropped_replays`].
    Disputed,
    /// No hash of this attempt's result has a majority, and the worker's was `hash`.
    Tied { attempt: AttemptId, hash: u64 },
    /// It has replayed the newest step without hashing, and no saved hash is to be expected that would check it.
    Unchecked,
}

impl Worker {
    pub fn is_in_doubt(&self) -> bool {
        self.doubt.is_some()
    }

    /// Whether its state is one side of a dispute that only a new replay can decide. Any other than the last veteran's is
    /// judged by that member's replay, unless the member has gone or a snapshot may be taken without it.
    fn must_replay(&self, cx: &Context, serial: Serial) -> bool {
        let (record, id) = (&cx.job, WorkerId { host: cx.id(), serial });
        if !record.must_replay() {
            return false;
        }
        // No replay is possible, and the step is given up only once no worker has its result.
        if record.has_unlogged_steps() {
            return self.sent == Some(record.agreed);
        }
        let has_computed = self.computed == Some(record.last_agreed);
        if record.veteran_count() == 0 {
            let may_be_contradicted =
                record.dispute == Dispute::Open && self.outlived_members == Some(record.last_agreed);
            // A result is unconfirmed only if the leader has had no replay's hash of it.
            let may_have_objected =
                record.dispute != Dispute::Unconfirmed && self.opinion.attempt() == Some(record.last_agreed);
            return has_computed || may_be_contradicted || may_have_objected;
        }
        has_computed && (Electorate::of(record).is_veteran(id) || self.waits_at(cx).is_some())
    }

    /// The hash of its state, if that is of a lone replay which it has been told to repeat.
    fn dropped_replay(&self, cx: &Context, serial: Serial) -> Option<u64> {
        let (job, id) = (&cx.job, WorkerId { host: cx.id(), serial });
        let dropped = job.dropped_replays.iter().rfind(|replay| replay.worker == id)?;
        let is_that_state = self.sent == Some(job.agreed) && self.repeats < job.repeats_of(id);
        (is_that_state && job.hash_after(job.agreed).is_none()).then_some(dropped.hash)
    }

    fn is_beyond_checking(&self, cx: &Context) -> bool {
        self.sent == Some(cx.job.agreed) && self.checks.is_beyond_checking(&cx.job)
    }

    /// Nothing is known against its replay, so this is the only way in which it is told to load the state again.
    pub(super) fn doubt_unchecked_state(&mut self) {
        self.doubt.get_or_insert(Doubt::Unchecked);
    }

    /// Whether its state is a replay that was kept by the last row of the table above, and that nothing has checked since.
    pub(in crate::host) fn has_kept_unchecked_state(&self, cx: &Context) -> bool {
        self.sent == Some(cx.job.agreed) && self.checks.is_left_to_leader(&cx.job)
    }

    /// Applies the last row of the table above. The leader lets nothing but a reserve rest on that state, until another
    /// computation has the same result or an operator accepts it.
    pub(super) fn keep_unchecked_state_if_stranded(&mut self, cx: &Context, supply: &Supply) {
        if self.doubt == Some(Doubt::Unchecked) && self.is_beyond_checking(cx) && supply.strands(cx, None) {
            self.checks.leave_to_leader(cx.job.agreed);
        }
    }

    fn drop_unchecked_state(&mut self, cx: &mut Context, serial: Serial) {
        self.forget_state();
        // One whose loop has ended is sent no snapshot until it returns to that loop. If this step has
        // ended the members' loops, the worker may end its own before it reads the snapshot.
        let ends_loop = cx.job.step(cx.job.agreed).is_some_and(|step| step.finishes.ends_loop);
        let is_ending = self.phase.has_result() || (ends_loop && self.phase.rest().is_none());
        if is_ending && !self.phase.is_released() && !self.is_leaving() {
            self.handle_tie(cx.job.agreed, None);
            cx.tell(serial, ToWorker::Unconfirmed);
            cx.tell(serial, ToWorker::Drifted);
        }
    }

    /// Applies the other rows. `own_hash` is the worker's hash of the whole result, if it has reported one.
    pub(super) fn resolve_doubt(
        &mut self,
        cx: &mut Context,
        serial: Serial,
        read: &mut TrialRead,
        own_hash: Option<u64>,
    ) {
        let (job, dropped_replay) = (&cx.job, self.dropped_replay(cx, serial));
        let is_unchecked = self.sent == Some(job.agreed) && self.checks.lacks_hash(job);
        self.doubt.take_if(|doubt| match *doubt {
            Doubt::Unchecked => !is_unchecked,
            Doubt::Disputed => !job.must_replay() && dropped_replay.is_none(),
            Doubt::Tied { attempt, .. } => attempt != job.last_agreed || job.hash_after(job.agreed).is_some(),
        });
        if self.doubt.is_none()
            && !self.offer.is_pending()
            && (dropped_replay.is_some() || self.must_replay(cx, serial))
        {
            self.doubt = Some(Doubt::Disputed);
        }
        let Some(doubt) = self.doubt.filter(|_| read.poll_complete(cx)) else { return };
        match doubt {
            Doubt::Disputed => {
                self.handle_tie(cx.job.agreed, dropped_replay.or(own_hash));
                cx.tell(serial, ToWorker::Unconfirmed);
            }
            Doubt::Tied { hash, .. } => self.handle_tie(cx.job.agreed, Some(hash)),
            Doubt::Unchecked => return self.drop_unchecked_state(cx, serial),
        }
        cx.tell(serial, ToWorker::Drifted);
    }
}

impl Host {
    /// The leader has found no majority among the hashes of the state after `step`, of which this worker's was `hash`.
    pub(in crate::host) fn handle_tied(&mut self, serial: Serial, step: Step, hash: u64) {
        let Some(worker) = self.workers.get_mut(&serial).filter(|worker| worker.may_be_judged()) else { return };
        let cx = &mut self.cx;
        if step > Step(0) && step == cx.job.agreed && worker.sent == Some(step) {
            worker.doubt = Some(Doubt::Tied { attempt: cx.job.last_agreed, hash });
            worker.resolve_doubt(cx, serial, &mut self.trial_read, None);
        } else {
            worker.handle_tie(step, Some(hash));
            cx.tell(serial, ToWorker::Drifted);
        }
    }

    /// Nothing counts against the worker unless its replay fails.
    pub(in crate::host) fn handle_replay_order(&mut self, serial: Serial) {
        if let Some(worker) = self.workers.get_mut(&serial).filter(|worker| worker.may_be_judged()) {
            worker.handle_tie(self.cx.job.agreed, None);
            self.cx.tell(serial, ToWorker::Unconfirmed);
            self.cx.tell(serial, ToWorker::Drifted);
        }
    }

    /// A learner that nothing can check any more is to load the state again, since it may have drifted unnoticed.
    pub(in crate::host) fn doubt_unchecked_states(&mut self) {
        for worker in self.workers.values_mut().filter(|worker| worker.is_beyond_checking(&self.cx)) {
            worker.doubt = Some(Doubt::Unchecked);
        }
    }

    /// The leader finds a tie again if both sides are still there.
    pub(in crate::host) fn forget_ties(&mut self) {
        for worker in self.workers.values_mut() {
            worker.doubt.take_if(|doubt| matches!(doubt, Doubt::Tied { .. }));
        }
    }

    /// A worker would take its state with it at its `timeout`, so that doesn't run while nobody knows whose state is right.
    pub(super) fn hold_timeouts_of_candidates(&mut self, holdup: &Holdup) {
        let job = &self.cx.job;
        let is_contested = holdup.awaited == Awaited::Arbiter || job.contest.is_some();
        let undecided = (is_contested && job.hash_after(job.agreed).is_none()).then_some(job.agreed);
        let has_candidate = |worker: &Worker| worker.is_in_doubt() || (undecided.is_some() && worker.sent == undecided);
        for (serial, worker) in self.workers.iter().filter(|(_, worker)| has_candidate(worker) && !worker.is_leaving())
        {
            if worker.reads_messages(self.cx.now) {
                self.cx.tell(*serial, ToWorker::Progress);
            }
        }
    }
}

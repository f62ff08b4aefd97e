//! The end of a worker's loop: when it is told to end, and when it may leave. See journal/end-of-a-loop.md.

use super::missed_end::{MissedEnd, Readiness};
use super::offer::Offer;
use super::phase::Phase;
use super::states::Flush;
use super::{Worker, missed_end};
use crate::host::integrity::state_checks::LastCheck;
use crate::host::persist::saving::Saving;
use crate::host::{Context, Host};
use crate::job_state::JobState;
use crate::local::{Ending, ToWorker};
use crate::message::{Holdup, Rest};
use crate::{AttemptId, Serial, Step, Time, notice};

impl Worker {
    /// Whether its loop has ended at the job's newest step, of which the job's store or disks may have no snapshot.
    /// One that has taken part in that step leaves the snapshot to members who go on. One that has replayed it can't
    /// know that any are alive.
    pub(super) fn stays_for_snapshot(&self, cx: &Context) -> bool {
        let has_ended = self.phase.rest() == Some(Rest::Ended)
            && !self.phase.is_released()
            && !self.is_leaving()
            && self.reached == cx.job.agreed;
        let is_unsaved = cx.committed.snapshot.as_ref().is_some_and(|snapshot| snapshot.step < self.reached)
            || cx.committed.may_store_lack_snapshot_of(self.reached)
            || cx.committed.has_left_store_after(self.reached)
            || self.awaits_listing(cx);
        has_ended
            && is_unsaved
            && !self.phase.skips_snapshot()
            && self.is_sound()
            && (!cx.job.can_step() || self.checks.has_replayed())
    }

    /// Whether it has come after the newest step of a job with a store, which may have lost the snapshot since.
    /// The leader tells only workers outside the membership that the store still has it.
    fn awaits_listing(&self, cx: &Context) -> bool {
        let has_members = cx.job.membership.host(cx.id()).is_some();
        let is_job_idle = self.agreed_at_start >= Some(cx.job.agreed);
        cx.committed.store.is_some() && cx.committed.snapshot.is_some() && is_job_idle && !has_members
    }

    /// Whether its loop has ended short of the newest step of a job that has taken none since the worker came. Nobody else
    /// may be there to save that step, and the worker would hand on a state that the job has left behind.
    fn must_catch_up(&self, cx: &Context) -> bool {
        let has_ended = self.phase.has_result() && !self.phase.is_released() && !self.is_leaving();
        let is_job_idle = self.agreed_at_start >= Some(cx.job.agreed);
        // The program may give `apply` other settings for its next loop, and only a saved hash would show that.
        let is_checked = self.reached < cx.job.agreed && cx.job.hash_after(self.reached.next()).is_some();
        let is_safe = is_checked || is_inside_a_loop(&cx.job, self.reached);
        has_ended && is_job_idle && is_safe && self.catch_up_to.is_none()
    }

    /// Whether it has ended or left its loop, and has waited for half of its `timeout` to be released.
    pub(super) fn is_end_overdue(&self, cx: &Context) -> bool {
        self.phase.awaits_release_since().is_some_and(|since| cx.since(since) >= self.introduction.timeout / 2)
    }

    /// A worker whose loop has ended applies nothing more, whatever it has been sent.
    pub fn stops_before(&self, step: Step) -> bool {
        self.is_done() && self.reached < step
    }

    pub(in crate::host) fn is_done(&self) -> bool {
        matches!(self.phase, Phase::Done(_))
    }

    /// Whether a worker whose loop has ended may be released. If it has a result, this has it compared first.
    fn poll_last_check(&mut self, cx: &mut Context, serial: Serial) -> bool {
        let has_result = self.phase.has_result() && self.sent.is_some();
        match LastCheck::of(&cx.job, self.reached) {
            _ if self.stays_for_snapshot(cx) || self.last_copy.stay().is_some() => false,
            _ if self.is_in_doubt() => self.is_leaving(),
            LastCheck::Compare(hash) if has_result => self.checks.verify(cx, serial, self.reached, hash),
            LastCheck::Wait if has_result => self.is_leaving(),
            _ => true,
        }
    }

    /// Whether a notice or an eviction keeps it from waiting for the hash or the snapshot that would have checked its state.
    fn leaves_unchecked(&self, cx: &Context) -> bool {
        let has_ended_last = self.phase.rest() == Some(Rest::Ended) && self.reached == cx.job.agreed;
        let awaits_others = has_ended_last && (cx.job.had_several_members() || self.checks.has_replayed());
        let is_unchecked = awaits_others || !self.checks.is_checked_at(self.reached);
        self.is_leaving() && is_unchecked && cx.job.hash_after(self.reached).is_none()
    }

    /// A worker that was started after an early stop may be the first of another run. The others get its `timeout`
    /// to come, and it is then told of the stop.
    fn awaits_another_run(&self, cx: &Context) -> bool {
        !self.has_seen_job_run && cx.since(self.attached) < self.introduction.timeout
    }

    /// Whether it waits for a finished job's state, to take further steps.
    pub fn is_resuming(&self) -> bool {
        self.phase.rest().is_none() && self.missed_end.resumes()
    }

    /// The leader has given a reason to wait on, so the time until it is told of a missed end starts again.
    pub fn keep_waiting(&mut self, now: Time) {
        self.kept_waiting = Some(now);
        if matches!(self.missed_end, MissedEnd::Waiting { .. }) {
            self.missed_end = MissedEnd::NotWaiting;
        }
    }

    fn is_end_coming(&self, now: Time) -> bool {
        self.missed_end.is_coming(now, self.kept_waiting)
    }

    /// The worker is in a loop again, if it was resting.
    pub(super) fn stop_resting(&mut self) {
        if self.phase.rest().is_some() {
            (self.phase, self.finished_by) = (Phase::Running, None);
            self.dismissal.forget_telling();
            self.last_copy.end_stay();
        }
    }

    /// A worker that is due to leave doesn't wait for ever for a commit record. See [`crate::notice`].
    pub(super) fn release_if_detained(&mut self, cx: &mut Context, serial: Serial) {
        let attempt = self.offer.decided().filter(|_| self.is_leaving());
        self.detained_since = attempt.map(|_| self.detained_since.unwrap_or(cx.now));
        if let Some((attempt, since)) = attempt.zip(self.detained_since)
            && cx.since(since) >= self.commit_patience(cx)
        {
            self.offer = Offer::None;
            self.presence.leave_loop();
            self.dismissal.tell();
            cx.tell(serial, ToWorker::End(Ending::Preempted));
            cx.tell(serial, ToWorker::Forgotten(attempt));
        }
    }

    /// Nor does it wait for ever for the steps that it has applied with `advance`.
    pub(super) fn end_stalled_flush(&mut self, cx: &mut Context, serial: Serial) {
        if !self.is_leaving() || !self.waits_for_commit() {
            self.flushing_since = None;
            return self.flush.handle_progress();
        }
        let (stall, began) = (self.flush.stall(cx.now), *self.flushing_since.get_or_insert(cx.now));
        // The last step itself may have lasted beyond the deadline.
        let is_late = self.noticed.is_some_and(|at| cx.since(at) >= notice::DEADLINE)
            && cx.since(began) >= notice::LEAST_PATIENCE;
        let is_over = if cx.may_have_last_steps() {
            is_late && stall >= notice::STANDSTILL
        } else {
            is_late || stall >= self.commit_patience(cx)
        };
        if is_over {
            self.flush = Flush::None;
            cx.tell(serial, ToWorker::StopWaiting);
        }
    }

    pub(super) fn end(&mut self, cx: &mut Context, serial: Serial, ending: Ending) {
        if self.dismissal.tell() {
            cx.tell(serial, ToWorker::End(ending));
        }
    }
}

/// Whether the loops that took `step` went on to take the next. A loop that has only replayed up to its end leaves
/// a snapshot there.
fn is_inside_a_loop(job: &JobState, step: Step) -> bool {
    let is_unsaved = job.commit.snapshot.as_ref().is_some_and(|snapshot| snapshot.step < step);
    is_unsaved && step < job.agreed && job.step(step).is_some_and(|logged| !logged.finishes.ends_loop)
}

impl Host {
    /// The leader says that the bytes which the job waits for are moving.
    pub(in crate::host) fn handle_progress(&mut self) {
        self.workers.values_mut().for_each(|worker| worker.flush.handle_progress());
        self.pass_on(&ToWorker::Progress, |_| true);
    }

    /// The `timeout` of a worker that will be told of an end doesn't run meanwhile. It could expire first, since the host's
    /// clock stops with the host, and its error would speak of a loss, or of a job that is stuck.
    pub(in crate::host) fn hold_timeouts_until_end(&mut self) {
        for (serial, worker) in &self.workers {
            if worker.is_end_coming(self.cx.now) && worker.reads_messages(self.cx.now) {
                self.cx.tell(*serial, ToWorker::Progress);
            }
        }
    }

    /// A `timeout` can be shorter even than the time between two pings. Its error must not speak of a loss then.
    pub(in crate::host) fn pass_on_holdup(&mut self, holdup: Holdup) {
        let now = self.cx.now;
        self.hold_timeouts_of_candidates(&holdup);
        let no_loss = Holdup { data_lost: false, ..holdup.clone() };
        self.pass_on(&ToWorker::Holdup(no_loss), |worker| worker.is_end_coming(now));
        self.pass_on(&ToWorker::Holdup(holdup), |worker| !worker.is_end_coming(now));
    }

    pub(in crate::host) fn handle_skip_snapshot(&mut self, step: Step) {
        for worker in self.workers.values_mut() {
            if worker.reached == step {
                worker.phase.skip_snapshot();
            }
        }
    }

    pub(in crate::host) fn handle_take_offer(&mut self, attempt: AttemptId) {
        for (serial, worker) in &self.workers {
            if worker.has_opened(attempt) && worker.phase.rest().is_none() {
                self.cx.tell(*serial, ToWorker::TakeOffer(attempt));
            }
        }
    }

    pub(super) fn see_off(&mut self, serial: Serial, worker: &mut Worker, member: bool) {
        let cx = &mut self.cx;
        let is_saving = self.saving.as_ref().is_some_and(Saving::is_under_way);
        if member || !worker.dismissal.is_told() {
            worker.was_removed = !member;
        }
        worker.remember_hash(cx);
        let has_left_behind =
            worker.phase.rest() == Some(Rest::Left) && !worker.phase.is_released() && worker.reached < cx.job.agreed;
        if !member
            && !worker.dismissal.is_told()
            && (worker.phase.rest().is_none() || has_left_behind)
            && !worker.offer.is_pending()
        {
            worker.begin_stay(cx);
        }
        worker.update_stay(cx, member, is_saving);
        let current = worker.sent == Some(cx.job.agreed);
        if cx.leader.is_some() {
            worker.agreed_at_start.get_or_insert(cx.job.agreed);
        }
        if worker.catch_up_to > Some(cx.job.agreed) {
            worker.catch_up_to = Some(cx.job.agreed);
            cx.tell(serial, ToWorker::CatchUp(cx.job.agreed));
        }
        if worker.must_catch_up(cx) {
            // It needs no other answer until its loop has ended again.
            worker.catch_up_to = Some(cx.job.agreed);
            worker.phase.release();
            cx.tell(serial, ToWorker::CatchUp(cx.job.agreed));
        } else if worker.is_done() {
            if !worker.phase.is_released() && (!member || cx.job.finished) && worker.poll_last_check(cx, serial) {
                worker.phase.release();
                let is_unchecked = worker.leaves_unchecked(cx);
                cx.tell(serial, if is_unchecked { ToWorker::ReleasedUnchecked } else { ToWorker::Released });
            }
        } else if worker.is_leaving()
            && !worker.offer.is_pending()
            && worker.last_copy.stay().is_none()
            && !(member && (cx.job.can_step() || worker.is_behind_with_last_copy(cx)))
        {
            worker.end(cx, serial, Ending::Preempted);
        } else if current && cx.job.cursor.is_exhausted(worker.introduction.pace) {
            worker.end(cx, serial, Ending::Finished);
        } else if current && cx.job.stopped && !worker.dismissal.is_told() && worker.poll_checked(cx, serial) {
            // A stop may come after the last step, when a spare has already replayed that without hashing.
            worker.end(cx, serial, Ending::Stopped);
        }
        worker.has_seen_job_run |= cx.job.can_step() && !cx.job.closed;
        let end = missed_end::find(cx, worker.sent, worker.introduction.pace, worker.has_seen_job_run);
        let readiness = if worker.phase.rest().is_some() || worker.sent > Some(worker.reached) {
            Readiness::Busy
        } else if worker.silence(cx.now).is_some() {
            Readiness::Silent
        } else if end.is_some_and(|end| end.is_deserted) && worker.awaits_another_run(cx) {
            Readiness::AwaitsOthers
        } else {
            Readiness::Idle
        };
        let has_stalled = worker.missed_end.update(cx, end.is_some(), worker.sent, readiness);
        if let Some(end) = end.filter(|_| has_stalled) {
            cx.tell(serial, ToWorker::MissedEnd(end));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::commit::CommitRecord;
    use crate::host::DiskContents;
    use crate::local::{Introduction, ToAgent};
    use crate::membership::HostInfo;
    use crate::saved::{AgreedStep, Manifest};

    #[test]
    fn a_loop_has_ended_at_the_step_that_the_worker_names_and_not_at_one_that_has_crossed_a_load() {
        let mut host = Host::new(HostInfo::default(), DiskContents::default());
        host.handle_attached(Time::ZERO, 1, Introduction::default());
        host.for_workers(&[1], |worker| worker.sent = Some(Step(34)));
        host.handle_worker(Time::ZERO, 1, ToAgent::Reached(Step(6)));
        host.handle_worker(Time::ZERO, 1, ToAgent::Rest(Rest::Ended, Step(34)));
        assert!(!host.workers[&1].stops_before(Step(34)));
    }

    #[test]
    fn a_loop_that_has_ended_without_a_snapshot_is_told_from_one_that_went_on() {
        for ends_loop in [false, true] {
            let snapshot = Some(Arc::new(Manifest::default()));
            let commit = Arc::new(CommitRecord { snapshot, ..CommitRecord::default() });
            let mut steps = [1, 2].map(|step| AgreedStep { step: Step(step), ..AgreedStep::default() });
            steps[0].finishes.ends_loop = ends_loop;
            let record =
                JobState { commit, agreed: Step(2), pending: steps.map(Arc::new).into(), ..JobState::default() };
            assert_eq!(is_inside_a_loop(&record, Step(1)), !ends_loop);
        }
    }

    #[test]
    fn a_state_that_is_being_replaced_is_not_checked_at_the_end_of_the_loop() {
        for (sent, is_checked) in [(39, true), (25, false)] {
            let mut host = Host::new(HostInfo::default(), DiskContents::default());
            let snapshot = Some(Arc::new(Manifest { step: Step(39), ..Manifest::default() }));
            host.cx.job.commit = Arc::new(CommitRecord { snapshot, ..CommitRecord::default() });
            host.handle_attached(Time::ZERO, 1, Introduction::default());
            host.for_workers(&[1], |worker| worker.sent = Some(Step(sent)));
            host.handle_worker(Time::ZERO, 1, ToAgent::Rest(Rest::Ended, Step(39)));
            assert_eq!(host.workers[&1].checks.is_verifying(), is_checked);
        }
    }
}

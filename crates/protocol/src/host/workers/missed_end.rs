//! Workers that the job has ended without. See journal/end-of-a-loop.md.
//!
//! Without a store, a finished job's state is on the disks of hosts that have exited. Nothing is lost, but nothing says
//! that they will be started again, so a worker that can't fetch that state is told so and decides whether to wait.

use std::time::Duration;

use crate::clock::ms;
use crate::cursor::Pace;
use crate::host::Context;
use crate::local::JobEnd;
use crate::transfer::{Flow, STALL};
use crate::{Step, Time};

/// The end that a worker has missed, if it is given nothing more. `sent` is the last step that it has been sent.
///
/// | the job | the worker |
/// | --- | --- |
/// | is deserted, and can take no step | has seen it run, and has the last state |
/// | the same, without a store | lacks the last state, and has seen the job run or is on a host that last saw it at an earlier step |
/// | is closed, and can take no step | has seen it run, and has the last state |
/// | has finished without a store | lacks the last state |
/// | was stopped before it had a state | any |
///
/// Any other worker of a deserted job may be one of those that start it again, so it waits for the others.
pub fn find(cx: &Context, sent: Option<Step>, pace: Pace, has_seen_job_run: bool) -> Option<JobEnd> {
    let job = &cx.job;
    if let Some(last) = &cx.reported_finish {
        let end = JobEnd { last: last.step, is_over: last.cursor.is_exhausted(pace), is_deserted: last.is_deserted };
        return (last.is_deserted || sent != Some(last.step)).then_some(end);
    }
    let lacks_state = sent != Some(job.agreed);
    let has_host_missed_end = cx.seen_running_at.is_some_and(|step| step < job.agreed);
    let is_left_behind = match lacks_state {
        true => job.commit.store.is_none() && (has_seen_job_run || has_host_missed_end),
        false => has_seen_job_run,
    };
    let is_deserted = (job.deserted || (job.closed && !lacks_state)) && !job.can_step() && is_left_behind;
    let is_over = job.stopped || job.cursor.is_exhausted(pace);
    let will_have_no_state = job.stopped && !job.recovering && job.commit.snapshot.is_none();
    let is_missed = is_deserted || will_have_no_state || (lacks_state && job.has_left_state_on_hosts());
    is_missed.then_some(JobEnd { last: job.agreed, is_over, is_deserted })
}

/// Whether a worker could be given more, or be told of an end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Readiness {
    /// It is outside its loop, or has steps left to apply.
    Busy,
    /// Nothing is fetched for a silent worker, so this time doesn't count. On a busy machine, short silences are routine.
    Silent,
    /// It may be the first of another run, and the others still have time to come.
    AwaitsOthers,
    Idle,
}

/// How long one worker has been waiting for a finished job's state.
#[derive(Clone, Copy, Debug, Default)]
pub enum MissedEnd {
    #[default]
    NotWaiting,
    /// It has the state after `sent`. At `as_of`, it had been awake and given nothing more for `idle`.
    Waiting { sent: Option<Step>, idle: Duration, as_of: Time },
    /// It has been told that the state can't be had. `resumes`: it has answered that its loop goes further than the job did.
    Told { sent: Option<Step>, resumes: bool },
}

impl MissedEnd {
    /// Takes whether [`find`] has found an end, and what the worker has been sent. Returns `true` when it is to be told
    /// of that end.
    pub fn update(&mut self, cx: &Context, has_ended: bool, sent: Option<Step>, readiness: Readiness) -> bool {
        match *self {
            _ if !has_ended => *self = Self::NotWaiting,
            Self::Told { sent: before, .. } if before == sent => {}
            _ if readiness == Readiness::Busy => *self = Self::NotWaiting,
            Self::Waiting { sent: before, idle, as_of } if before == sent => {
                let awake = if readiness == Readiness::Silent { Duration::ZERO } else { cx.since(as_of) };
                let idle = (idle + awake).min(cx.since(cx.activity.last_moved(Flow::Fetch)));
                if idle >= STALL && readiness == Readiness::Idle {
                    *self = Self::Told { sent, resumes: false };
                    return true;
                }
                *self = Self::Waiting { sent, idle, as_of: cx.now };
            }
            _ => *self = Self::Waiting { sent, idle: Duration::ZERO, as_of: cx.now },
        }
        false
    }

    /// Whether the worker will be told of an end unless its state comes. A leader that has reason to wait on says so twice
    /// a second, and last did at `kept_waiting`.
    pub fn is_coming(self, now: Time, kept_waiting: Option<Time>) -> bool {
        matches!(self, Self::Waiting { .. }) && kept_waiting.is_none_or(|at| now >= at + ms(1_000))
    }

    pub fn handle_resume(&mut self) {
        if let Self::Told { resumes, .. } = self {
            *resumes = true;
        }
    }

    /// Whether the worker needs the finished job's state for further steps, so that its absence holds the job up.
    pub fn resumes(self) -> bool {
        matches!(self, Self::Told { resumes: true, .. })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::Readiness::{AwaitsOthers, Busy, Idle, Silent};
    use super::*;

    fn finished() -> Context {
        let mut cx = Context::default();
        (cx.job.finished, cx.job.agreed) = (true, Step(300));
        cx
    }

    /// The seconds, of the first minute, at which a worker is told. `worker` gives what it was sent, and its readiness.
    fn told_at(mut cx: Context, worker: impl Fn(u64) -> (u64, Readiness)) -> Vec<u64> {
        let mut missed = MissedEnd::default();
        let is_told = |second: &u64| {
            cx.now = ms(second * 1_000);
            let (sent, readiness) = worker(*second);
            let end = find(&cx, Some(Step(sent)), Pace::default(), true);
            missed.update(&cx, end.is_some(), Some(Step(sent)), readiness)
        };
        (0..60).filter(is_told).collect()
    }

    #[test]
    fn a_worker_is_told_once_after_it_has_been_given_nothing_for_ten_seconds() {
        assert_eq!(told_at(finished(), |_| (100, Idle)), [10]);
        assert_eq!(told_at(finished(), |second| (second.min(25), Idle)), [35]);
        assert_eq!(told_at(finished(), |second| (100, if second < 30 { Busy } else { Idle })), [40]);
        assert_eq!(told_at(finished(), |second| (100, if second < 30 { AwaitsOthers } else { Idle })), [30]);
    }

    #[test]
    fn a_silence_does_not_count_and_does_not_start_the_wait_again() {
        assert_eq!(told_at(finished(), |second| (100, if second % 2 == 1 { Silent } else { Idle })), [20]);
    }

    #[test]
    fn nobody_is_told_who_has_the_state_or_can_expect_it() {
        let (mut running, mut stored) = (finished(), finished());
        running.job.finished = false;
        Arc::make_mut(&mut stored.job.commit).store = Some("s3://bucket".into());
        assert_eq!(told_at(finished(), |_| (300, Idle)), [0; 0]);
        assert_eq!(told_at(running, |_| (100, Idle)), [0; 0]);
        assert_eq!(told_at(stored, |_| (100, Idle)), [0; 0]);
    }
}

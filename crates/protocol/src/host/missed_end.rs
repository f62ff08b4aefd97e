//! Workers that were away when the job finished. See journal/end-of-a-loop.md.
//!
//! Without a store, a finished job's state is on the disks of hosts that have exited. Nothing is lost, but nothing says
//! that they will be started again, so a worker that can't fetch that state is told so and decides whether to wait.

use super::Context;
use crate::transfer::Flow;
use crate::{Step, Time};

/// How long one worker has been waiting for a finished job's state.
#[derive(Clone, Copy, Debug, Default)]
pub enum MissedEnd {
    #[default]
    NotWaiting,
    /// It has had the state after `sent` since then, and has been given nothing more.
    Waiting { sent: Option<Step>, since: Time },
    /// It has been told that the state can't be had. `resumes`: it has answered that its loop goes further than the job did.
    Told { sent: Option<Step>, resumes: bool },
}

impl MissedEnd {
    /// Takes what the worker has been sent, and whether it is in its loop with nothing left to apply. Returns `true` when
    /// it is to be told that the state can't be had.
    pub fn update(&mut self, cx: &Context, sent: Option<Step>, is_idle: bool) -> bool {
        let lacks_state = cx.record.has_left_state_on_hosts() && sent != Some(cx.record.agreed);
        match *self {
            _ if !lacks_state => *self = Self::NotWaiting,
            Self::Told { sent: before, .. } if before == sent => {}
            _ if !is_idle => *self = Self::NotWaiting,
            Self::Waiting { sent: before, since } if before == sent => {
                if cx.activity.has_stalled(Flow::Fetch, since, cx.now) {
                    *self = Self::Told { sent, resumes: false };
                    return true;
                }
            }
            _ => *self = Self::Waiting { sent, since: cx.now },
        }
        false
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

    use super::*;
    use crate::clock::ms;

    fn finished() -> Context {
        let mut cx = Context::default();
        (cx.record.finished, cx.record.agreed) = (true, Step(300));
        cx
    }

    /// The seconds, of the first minute, at which a worker is told. `worker` gives what it was sent, and whether it is idle.
    fn told_at(mut cx: Context, worker: impl Fn(u64) -> (u64, bool)) -> Vec<u64> {
        let mut missed = MissedEnd::default();
        let is_told = |second: &u64| {
            cx.now = ms(second * 1_000);
            let (sent, is_idle) = worker(*second);
            missed.update(&cx, Some(Step(sent)), is_idle)
        };
        (0..60).filter(is_told).collect()
    }

    #[test]
    fn a_worker_is_told_once_after_it_has_been_given_nothing_for_ten_seconds() {
        assert_eq!(told_at(finished(), |_| (100, true)), [10]);
        assert_eq!(told_at(finished(), |second| (second.min(25), true)), [35]);
        assert_eq!(told_at(finished(), |second| (100, second >= 30)), [40]);
    }

    #[test]
    fn nobody_is_told_who_has_the_state_or_can_expect_it() {
        let (mut running, mut stored) = (finished(), finished());
        running.record.finished = false;
        Arc::make_mut(&mut stored.record.commit).store = Some("s3://bucket".into());
        assert_eq!(told_at(finished(), |_| (300, true)), [0; 0]);
        assert_eq!(told_at(running, |_| (100, true)), [0; 0]);
        assert_eq!(told_at(stored, |_| (100, true)), [0; 0]);
    }
}

//! Which uncommitted steps this host can get saved: logged ones by their results, and unlogged ones by a worker's state.
//!
//! A worker counts only while a snapshot can be expected of it. Otherwise one that is paused for good would hold the job up.

use std::collections::BTreeSet;
use std::time::Duration;

use super::Worker;
use crate::clock::ms;
use crate::host::persist::whole_copy;
use crate::host::{Context, Host};
use crate::{AttemptId, Step};

/// The leader adds its `--patience` for a member.
const PAUSED: Duration = ms(3_000);

impl Worker {
    fn is_absent(&self, cx: &Context, is_member: bool) -> bool {
        let is_in_loop = self.phase.rest().is_none() && !self.catch_up.has_stalled(cx);
        let is_at_hand = is_member || is_in_loop || self.is_in_doubt() || self.waits_at(cx).is_some();
        !is_at_hand || self.is_given_up() || self.silence(cx.now).is_some_and(|silence| silence >= PAUSED)
    }

    /// A worker whose loop has ended applies nothing more.
    fn state(&self) -> Option<Step> {
        self.applied().map(|applied| if self.is_done() { applied.min(self.reached) } else { applied })
    }
}

impl Host {
    /// The states of the workers that are absent, or of the others.
    fn states(&self, are_absent: bool) -> impl Iterator<Item = Step> {
        let workers = self.workers.iter();
        workers
            .filter(move |(serial, worker)| worker.is_absent(&self.cx, self.crew.0.contains(serial)) == are_absent)
            .filter_map(|(_, worker)| worker.state())
    }

    /// The newest step in the state of a worker.
    pub(in crate::host) fn newest_applied(&self) -> Option<Step> {
        if self.cx.job.has_unlogged_steps() {
            self.states(false).max()
        } else {
            self.workers.values().filter_map(Worker::applied).max()
        }
    }

    pub(in crate::host) fn has_absent_worker_with_unlogged_steps(&self) -> bool {
        self.states(true).any(|state| self.cx.job.is_unlogged(state))
    }

    /// The attempts of the uncommitted steps that it can get saved.
    pub(in crate::host) fn held_attempts(&self) -> Vec<AttemptId> {
        let mut attempts = self.attempts_in_memory_or_state();
        if let Some(overtaken) = whole_copy::lacked_step(&self.cx) {
            let earlier = Vec::from_iter(
                (self.cx.committed.step.0..overtaken.0).filter_map(|before| self.cx.job.step(Step(before + 1))),
            );
            attempts.retain(|attempt| earlier.iter().any(|step| step.attempt == *attempt));
        }
        attempts
    }

    fn attempts_in_memory_or_state(&self) -> Vec<AttemptId> {
        let (job, committed) = (&self.cx.job, self.cx.committed.step);
        let in_memory = self.supply.held(committed);
        let Some(newest) = job.newest_unlogged() else { return in_memory.collect() };
        let in_memory = BTreeSet::from_iter(in_memory);
        // A worker here can go on from its state, or from the saved one, as far as the results reach.
        let mut reach = self.newest_applied().unwrap_or_default().max(committed);
        while job.step(reach.next()).is_some_and(|step| in_memory.contains(&step.attempt))
            || self.supply.has_live_step_after(reach)
        {
            reach = reach.next();
        }
        let by_state = job.pending.iter().rfind(|it| it.is_unlogged && it.step <= reach.min(newest.step));
        let steps = (committed.0..job.agreed.0).filter_map(|before| job.step(Step(before + 1)));
        let held = steps.filter(|step| {
            by_state.is_some_and(|last| step.step <= last.step)
                || (!step.is_unlogged && in_memory.contains(&step.attempt))
        });
        held.map(|step| step.attempt).collect()
    }

    /// The attempt of the last of those steps that it has with all before it.
    pub(in crate::host) fn newest_held_attempt(&self) -> Option<AttemptId> {
        let (job, committed) = (&self.cx.job, self.cx.committed.step);
        if !job.has_unlogged_steps() && whole_copy::lacked_step(&self.cx).is_none() {
            return self.supply.newest_held(committed);
        }
        let attempts = (committed.0..).map_while(|before| Some(job.step(Step(before + 1))?.attempt));
        attempts.zip(self.held_attempts()).take_while(|(due, held)| due == held).last().map(|(due, _)| due)
    }
}

//! Whether a learner is making progress. Only one that is may hold on to the log.
//!
//! A worker that hangs in its own code keeps its heartbeat, so the host goes by the steps that it reports applied. Taking
//! a slow worker for a stalled one costs it a newer snapshot at worst, and it is served again as soon as it reports.

use std::time::Duration;

use super::supply::WORTH_LOADING;
use crate::clock::ms;
use crate::host::Context;
use crate::saved::Manifest;
use crate::{Step, Time};

/// The time allowed for one step of any size, on top of twice what the members take for it.
const APPLY: Duration = ms(5_000);
/// The time allowed for loading a state of any size. The user's setup often follows, before the loop begins.
const LOAD: Duration = ms(30_000);
/// Each millisecond more is for this many bytes: 263 s for a step of 5.26 GB, and 13 minutes for a state of 15.8 GB.
const BYTES_PER_MS: u64 = 20_000;

/// One worker's progress with what it has been sent.
#[derive(Clone, Debug, Default)]
pub struct CatchUp {
    /// Since when the host has been waiting for the worker's next report.
    awaited_since: Option<Time>,
    loading: Option<Loading>,
    longest_load: Duration,
    /// The step of the last state that it was told to load.
    loaded: Step,
    /// By how many steps it was behind the job when it had loaded its snapshot. It is 0 once it has caught up.
    lag_after_load: u64,
}

#[derive(Clone, Copy, Debug)]
struct Loading {
    step: Step,
    bytes: u64,
    since: Time,
    /// The worker had yet to report on something earlier, so it may be stuck before the load.
    is_queued: bool,
}

impl CatchUp {
    /// The worker has been told to load this snapshot.
    pub fn handle_load(&mut self, now: Time, manifest: &Manifest) {
        let is_queued = self.awaited_since.is_some();
        self.loading = Some(Loading { step: manifest.step, bytes: manifest.bytes, since: now, is_queued });
        self.loaded = manifest.step;
        self.watch(now, true);
    }

    /// A frozen state comes without the results of its steps, and a member's host must have those of every uncommitted one
    /// that may be logged.
    pub fn awaits_commit(&self, cx: &Context) -> bool {
        self.loaded > cx.committed.step && !cx.job.is_unlogged(self.loaded)
    }

    /// The worker reports that its state is that after `step`.
    pub fn handle_reached(&mut self, cx: &Context, step: Step) {
        self.awaited_since = None;
        if let Some(loading) = self.loading.take_if(|loading| step >= loading.step) {
            self.longest_load = self.longest_load.max(cx.since(loading.since));
            self.lag_after_load = lag(cx, step);
        }
        self.loading.iter_mut().for_each(|loading| loading.is_queued = false);
        if lag(cx, step) == 0 {
            self.lag_after_load = 0;
        }
    }

    /// `is_awaited`: the worker is a learner, and has yet to report on something that it was sent.
    pub fn watch(&mut self, now: Time, is_awaited: bool) {
        self.awaited_since = is_awaited.then(|| self.awaited_since.unwrap_or(now));
    }

    /// Whether the worker has something to load or apply.
    pub fn is_working(&self) -> bool {
        self.awaited_since.is_some()
    }

    /// Whether it has had that for much longer than it should take.
    pub fn has_stalled(&self, cx: &Context) -> bool {
        self.awaited_since.is_some_and(|since| cx.since(since) > self.time_allowed(cx))
    }

    fn time_allowed(&self, cx: &Context) -> Duration {
        let step_bytes = cx.job.step_bytes().unwrap_or(0);
        let apply = APPLY + 2 * ms(cx.job.typical_ms.into()) + ms(step_bytes / BYTES_PER_MS);
        // A worker whose loads are slower than we think would otherwise lose the log after each of them.
        let load = |loading: Loading| (LOAD + ms(loading.bytes / BYTES_PER_MS)).max(2 * self.longest_load);
        apply + self.loading.filter(|loading| !loading.is_queued).map_or(Duration::ZERO, load)
    }

    /// Whether a newer snapshot might bring the worker closer to the job than its last one did. If not, it replays.
    pub fn is_losing_ground(&self, cx: &Context, reached: Step) -> bool {
        self.loading.is_none() && lag(cx, reached) > self.lag_after_load.saturating_add(WORTH_LOADING)
    }
}

fn lag(cx: &Context, step: Step) -> u64 {
    cx.committed.step.0.saturating_sub(step.0)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::saved::{AgreedStep, Extent};

    const SECOND: Duration = ms(1_000);

    fn job(step_bytes: u64) -> Context {
        let mut cx = Context::default();
        let step = AgreedStep { step: Step(1), rounds: vec![Extent::new(step_bytes, 0)], ..AgreedStep::default() };
        (cx.job.agreed, cx.job.pending) = (Step(1), [Arc::new(step)].into());
        cx
    }

    /// The whole seconds until the worker counts as stalled.
    fn patience(cx: &mut Context, worker: &mut CatchUp) -> u64 {
        let began = cx.now;
        while !worker.has_stalled(cx) {
            worker.watch(cx.now, true);
            cx.now += SECOND;
        }
        cx.since(began).as_secs()
    }

    #[test]
    fn the_time_allowed_grows_with_the_bytes_to_load_or_apply() {
        let rows = [
            (64 << 10, None, 6),
            (5_260_000_000, None, 269),
            (64 << 10, Some(1 << 20), 36),
            (5_260_000_000, Some(15_800_000_000), 1_089),
        ];
        for (step_bytes, state_bytes, seconds) in rows {
            let (mut cx, mut worker) = (job(step_bytes), CatchUp::default());
            if let Some(bytes) = state_bytes {
                worker.handle_load(cx.now, &Manifest { bytes, ..Manifest::default() });
            }
            assert_eq!(patience(&mut cx, &mut worker), seconds, "{step_bytes} {state_bytes:?}");
            worker.handle_reached(&cx, Step(1));
            assert!(!worker.has_stalled(&cx));
        }
    }

    #[test]
    fn a_snapshot_that_is_sent_to_a_worker_that_is_stuck_gains_it_no_time() {
        let (mut cx, mut worker) = (job(8), CatchUp::default());
        worker.watch(cx.now, true);
        cx.now += 2 * SECOND;
        worker.handle_load(cx.now, &Manifest::default());
        assert_eq!(patience(&mut cx, &mut worker), 4);
    }

    #[test]
    fn a_worker_whose_load_took_too_long_is_given_twice_that_for_the_next() {
        let (mut cx, mut worker) = (job(8), CatchUp::default());
        worker.handle_load(cx.now, &Manifest::default());
        cx.now += 100 * SECOND;
        worker.handle_reached(&cx, Step(0));
        worker.handle_load(cx.now, &Manifest::default());
        assert_eq!(patience(&mut cx, &mut worker), 206);
    }

    #[test]
    fn a_worker_that_gains_on_the_job_after_a_slow_load_is_not_sent_another_snapshot() {
        let (mut cx, mut worker) = (job(8), CatchUp::default());
        worker.handle_load(cx.now, &Manifest::default());
        Arc::make_mut(&mut cx.committed).step = Step(500);
        assert!(!worker.is_losing_ground(&cx, Step(0)));
        worker.handle_reached(&cx, Step(0));
        Arc::make_mut(&mut cx.committed).step = Step(600);
        assert!(!worker.is_losing_ground(&cx, Step(150)));
        assert!(worker.is_losing_ground(&cx, Step(50)));
    }
}

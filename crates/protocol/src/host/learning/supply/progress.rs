//! How far the host's learners are behind the job, and how fast they gain on it.

use super::Supply;
use crate::Step;
use crate::host::Context;
use crate::transfer::{CatchingUp, Flow, RateMeter};

/// Fewer than any learner is kept, so that none of those results is sent in vain.
const SOON_STEPS: f64 = 2.;

impl Supply {
    /// `oldest` is the state of the worker that is furthest behind, once it has loaded any snapshot.
    pub(super) fn measure(&mut self, cx: &Context, oldest: Option<Step>) {
        let image_bytes = self.from_members.bytes_left(cx).or(self.image_bytes_left(cx));
        // A spare is a step behind for a moment after each agreement.
        let is_behind = |oldest: &Step| image_bytes.is_some() || oldest.next() < cx.released();
        let Some(oldest) = oldest.filter(is_behind) else {
            (self.meter, self.catching_up) = (RateMeter::default(), None);
            return;
        };
        let is_fetching = image_bytes.is_some() || self.steps.values().any(|(_, here)| !here);
        let counter = cx.activity.moved()[Flow::Fetch].wrapping_add(self.passed_bytes);
        self.meter.observe(cx.now, counter, is_fetching || self.live.is_arriving(cx, oldest.next()));
        self.catching_up = Some(self.way_from(cx, oldest, image_bytes.unwrap_or(0)));
    }

    /// Whether the learners will have caught up within a few steps. Their host then gets the results as they are made, since
    /// it is admitted only after a whole step of that.
    pub fn catches_up_soon(&self, cx: &Context) -> bool {
        let soon = f64::from(cx.job.typical_ms) / 1_000. * SOON_STEPS;
        self.catching_up.and_then(|it| it.seconds_left()).is_some_and(|seconds| seconds <= soon)
    }

    /// What is left for a worker that has the state after `state`, once it has got `image_bytes` more of a snapshot.
    pub(super) fn way_from(&self, cx: &Context, state: Step, image_bytes: u64) -> CatchingUp {
        let (job, step_bytes) = (&cx.job, cx.job.step_bytes().unwrap_or(0));
        let steps_behind = job.agreed.0.saturating_sub(state.0);
        let log_bytes = steps_behind.saturating_mul(step_bytes).saturating_sub(self.live.bytes_after(state));
        let results_rate = step_bytes.saturating_mul(1_000).checked_div(job.typical_ms.into());
        CatchingUp {
            bytes_left: log_bytes.saturating_add(image_bytes),
            steps_behind,
            bytes_per_s: self.meter.bytes_per_s(),
            results_bytes_per_s: results_rate.filter(|_| job.can_step() && !job.finished).unwrap_or(0),
        }
    }
}

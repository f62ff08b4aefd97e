//! Reading the snapshot and the log without giving them to a worker, to find out whether one could drop its state and
//! load it again. See `coordinator/integrity/unconfirmed_result.rs`.

use std::time::Duration;

use super::log_copy::{LEAST_STEP_BYTES, LogCopy};
use super::supply::{Feed, Supply};
use crate::clock::ms;
use crate::host::Context;
use crate::message::ToLeader;
use crate::{AttemptId, Step, Time};

/// The leader repeats its request several times within this, for as long as it waits for the answer.
const REQUEST_LASTS: Duration = ms(2_000);
/// A log of up to this size stays in memory until it is replayed. The steps that are not committed may take as much.
/// A longer one is copied to the disk.
const MOST_KEPT_BYTES: u64 = 512 << 20;

#[derive(Clone, Debug, Default)]
pub struct TrialRead {
    /// The attempt whose result is to be rebuilt, and when the leader last asked for that.
    request: Option<(AttemptId, Time)>,
    /// The state that a worker would have by now.
    reached: Option<Step>,
    /// The steps after this one are kept in memory. Their sources may be lost once the worker has dropped its state.
    kept_after: Option<Step>,
    /// The steps up to that one, if there are any.
    copy: Option<LogCopy>,
    is_answered: bool,
}

impl TrialRead {
    pub fn handle_request(&mut self, now: Time, attempt: AttemptId) {
        if self.request.is_none_or(|(earlier, _)| earlier != attempt) {
            *self = Self::default();
        }
        (self.request, self.is_answered) = (Some((attempt, now)), false);
    }

    pub fn handle_written(&mut self, segment: u64, part: u32) {
        self.copy.iter_mut().for_each(|copy| copy.handle_written(segment, part));
    }

    /// Whether what has been read is being written to the disk, which is progress as much as the reading is.
    pub fn is_writing(&self, cx: &Context) -> bool {
        self.copy.as_ref().is_some_and(|copy| copy.is_writing(cx))
    }

    /// Reads on, and tells the leader once nothing is missing.
    pub fn advance(&mut self, cx: &mut Context, supply: &mut Supply) {
        let Some((attempt, asked)) = self.request else { return };
        if attempt != cx.job.last_agreed || cx.job.hash_after(cx.job.agreed).is_some() {
            *self = Self::default();
            return;
        }
        if cx.since(asked) < REQUEST_LASTS && !cx.job.must_replay() {
            self.read(cx, supply, attempt);
        } else {
            self.reached = None;
        }
        if let Some(state) = self.kept_after {
            supply.pin_after(state);
        }
    }

    fn read(&mut self, cx: &mut Context, supply: &mut Supply, attempt: AttemptId) {
        // Asking in every pass keeps the snapshot in memory for the load that follows.
        let Some(Feed::Load(snapshot)) = supply.next(cx, None) else { return };
        if self.kept_after.is_none() {
            let fits = is_worth_keeping(cx, snapshot.step);
            self.kept_after = Some(if fits { snapshot.step } else { cx.committed.step });
            self.copy = if fits { None } else { LogCopy::begin(cx, attempt, snapshot.step) };
        }
        let mut reached = self.reached.unwrap_or_default().max(snapshot.step);
        while reached < cx.job.agreed
            && let Some(Feed::Apply(step)) = supply.next_for(cx, Some(reached), false)
            && !self.copy.as_ref().is_some_and(|copy| copy.is_busy(cx))
        {
            self.copy.iter_mut().for_each(|copy| copy.add(cx, &step));
            reached = step.step;
        }
        self.reached = Some(reached);
        if self.is_writing(cx) {
            supply.note_progress(cx.now);
        } else if reached == cx.job.agreed && !std::mem::replace(&mut self.is_answered, true) {
            cx.send(ToLeader::TrialReadDone(attempt));
        }
    }
}

/// Whether the committed steps after `state` fit in memory.
fn is_worth_keeping(cx: &Context, state: Step) -> bool {
    let steps = (state.0..cx.committed.step.0).filter_map(|before| cx.committed.logged(Step(before + 1)));
    steps.map(|step| step.bytes().max(LEAST_STEP_BYTES)).fold(0, u64::saturating_add) <= MOST_KEPT_BYTES
}

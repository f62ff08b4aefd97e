//! Reading the snapshot and the log without giving them to a worker, to find out whether one could drop its state and
//! load it again. See `coordinator/integrity/unconfirmed_result.rs`.
//!
//! The sources may be lost once the worker has dropped its state. So the host answers only when it has all of that data
//! itself, and keeps it until the job has shown that it can do without. Other hosts can fetch it from here meanwhile.

use std::time::Duration;

use super::log_copy::{LEAST_STEP_BYTES, LogCopy};
use super::supply::{Feed, Pinned, Supply};
use crate::clock::ms;
use crate::host::Context;
use crate::message::ToLeader;
use crate::{AttemptId, Step, Time};

/// The leader repeats its request several times within this, for as long as it waits for the answer.
const REQUEST_LASTS: Duration = ms(2_000);
/// A log of up to this size stays in memory until it is replayed. The steps that are not committed may take as much.
/// A longer one is copied to the disk, and stays in memory only if the disk lacks the room or fails.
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
    /// All that rebuilds the result is here, and is kept.
    is_complete: bool,
    /// A replay was ordered before the request came, so the request is for a further one.
    is_for_repeat: bool,
    /// What was read for the last replay that was ordered. It outlasts the request.
    in_hand: Option<Pinned>,
}

impl TrialRead {
    pub fn handle_request(&mut self, cx: &Context, attempt: AttemptId) {
        self.renew_request(cx, attempt);
        (self.is_answered, self.is_for_repeat) = (false, cx.job.must_replay());
    }

    fn renew_request(&mut self, cx: &Context, attempt: AttemptId) {
        if self.request.is_none_or(|(earlier, _)| earlier != attempt) {
            self.forget_request();
        }
        self.request = Some((attempt, cx.now));
    }

    /// Whether a worker here may drop its state after the newest step. If not, the read begins or goes on.
    pub fn poll_complete(&mut self, cx: &Context) -> bool {
        self.renew_request(cx, cx.job.last_agreed);
        if self.is_complete {
            self.in_hand = self.pinned(cx);
        }
        self.is_complete
    }

    fn pinned(&self, cx: &Context) -> Option<Pinned> {
        self.kept_after.map(|after| Pinned { after, last: cx.job.agreed })
    }

    fn forget_request(&mut self) {
        *self = Self { in_hand: self.in_hand, ..Self::default() };
    }

    pub fn handle_written(&mut self, segment: u64, part: u32, is_synced: bool) {
        self.copy.iter_mut().for_each(|copy| copy.handle_written(segment, part, is_synced));
    }

    /// Whether what has been read is being written to the disk, which is progress as much as the reading is.
    pub fn is_writing(&self, cx: &Context) -> bool {
        self.copy.as_ref().is_some_and(|copy| copy.is_writing(cx))
    }

    /// Reads on, and tells the leader once nothing is missing.
    pub fn advance(&mut self, cx: &mut Context, supply: &mut Supply) {
        self.in_hand.take_if(|pinned| is_superseded(cx, pinned.last));
        match self.request {
            None => {}
            Some((attempt, _)) if attempt != cx.job.last_agreed || cx.job.hash_after(cx.job.agreed).is_some() => {
                self.forget_request();
            }
            Some((attempt, asked)) if cx.since(asked) < REQUEST_LASTS => {
                self.read(cx, supply, attempt);
            }
            Some(_) => self.reached = None,
        }
        let read = self.pinned(cx);
        if cx.job.must_replay() || !cx.job.dropped_replays.is_empty() {
            self.in_hand = read.or(self.in_hand);
        }
        supply.pin(read.or(self.in_hand));
    }

    fn read(&mut self, cx: &mut Context, supply: &mut Supply, attempt: AttemptId) {
        // Asking in every pass keeps the snapshot in memory for the load that follows.
        let Some(Feed::Load(snapshot)) = supply.next(cx, None) else { return };
        if self.kept_after.is_none() {
            let is_short = is_worth_keeping(cx, snapshot.step);
            self.copy = if is_short { None } else { LogCopy::begin(cx, attempt, snapshot.step) };
            self.kept_after = Some(if self.copy.is_some() { cx.committed.step } else { snapshot.step });
        }
        // The steps that were let go are read again.
        if self.copy.take_if(|copy| copy.has_failed(cx)).is_some() {
            (self.kept_after, self.reached) = (Some(snapshot.step), None);
        }
        let mut reached = self.reached.unwrap_or_default().max(snapshot.step);
        // Unlogged steps are given up in place of a replay, so the committed state is all that is needed.
        let last = if cx.job.has_unlogged_steps() { cx.committed.step } else { cx.job.agreed };
        while reached < last
            && let Some(Feed::Apply(step)) = supply.next_for(cx, Some(reached), false)
            && !self.copy.as_ref().is_some_and(|copy| copy.is_busy(cx))
        {
            self.copy.iter_mut().for_each(|copy| copy.add(cx, &step));
            reached = step.step;
        }
        self.reached = Some(reached);
        let is_answer_wanted = self.is_for_repeat || !cx.job.must_replay();
        self.is_complete = reached == last && !self.is_writing(cx);
        if self.is_writing(cx) {
            supply.note_progress(cx.now);
        } else if self.is_complete && is_answer_wanted && !std::mem::replace(&mut self.is_answered, true) {
            cx.send(ToLeader::TrialReadDone(attempt));
        }
    }
}

/// Whether the job no longer depends on what was read to rebuild `step`. A later step is committed only on top of data that
/// can be rebuilt.
fn is_superseded(cx: &Context, step: Step) -> bool {
    let has_snapshot = cx.committed.snapshot.as_ref().is_some_and(|snapshot| snapshot.step >= step);
    has_snapshot || cx.committed.step > step || cx.job.agreed < step
}

/// Whether the committed steps after `state` fit in memory.
fn is_worth_keeping(cx: &Context, state: Step) -> bool {
    let steps = (state.0..cx.committed.step.0).filter_map(|before| cx.committed.logged(Step(before + 1)));
    steps.map(|step| step.bytes().max(LEAST_STEP_BYTES)).fold(0, u64::saturating_add)
        <= MOST_KEPT_BYTES.min(cx.extra_memory())
}

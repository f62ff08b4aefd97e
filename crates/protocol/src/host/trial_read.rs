//! Reading the snapshot and the log without giving them to a worker, to find out whether one could drop its state and
//! load it again. See `coordinator/unconfirmed_result.rs`.

use std::time::Duration;

use super::Context;
use super::supply::{Feed, Supply};
use crate::clock::ms;
use crate::message::ToLeader;
use crate::{AttemptId, Step, Time};

/// The leader repeats its request several times within this, for as long as it waits for the answer.
const REQUEST_LASTS: Duration = ms(2_000);

#[derive(Clone, Debug, Default)]
pub struct TrialRead {
    /// The attempt whose result is to be rebuilt, and when the leader last asked for that.
    request: Option<(AttemptId, Time)>,
    /// The state that a worker would have by now.
    reached: Option<Step>,
    is_answered: bool,
}

impl TrialRead {
    pub fn handle_request(&mut self, now: Time, attempt: AttemptId) {
        let reached = self.reached.filter(|_| self.request.is_some_and(|(earlier, _)| earlier == attempt));
        *self = Self { request: Some((attempt, now)), reached, is_answered: false };
    }

    /// Reads on, and tells the leader once nothing is missing.
    pub fn advance(&mut self, cx: &mut Context, supply: &mut Supply) {
        let Some((attempt, asked)) = self.request else { return };
        if attempt != cx.record.last_agreed || cx.since(asked) >= REQUEST_LASTS || cx.record.must_replay() {
            *self = Self::default();
            return;
        }
        // Asking in every pass keeps the snapshot in memory for the load that follows.
        let Some(Feed::Load(snapshot)) = supply.next(cx, None) else { return };
        let mut reached = self.reached.unwrap_or_default().max(snapshot.step);
        while reached < cx.record.agreed
            && let Some(Feed::Apply(step)) = supply.next_for(cx, Some(reached), false)
        {
            reached = step.step;
        }
        self.reached = Some(reached);
        if reached == cx.record.agreed && !std::mem::replace(&mut self.is_answered, true) {
            cx.send(ToLeader::TrialReadDone(attempt));
        }
    }
}

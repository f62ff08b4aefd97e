//! A loop that calls `job.evaluate` after a step, and the check that each item has counted once.

use std::ops::Range;
use std::task::Poll;
use std::time::Duration;

use instep_protocol::evaluation::{Number, Sums};
use instep_protocol::worker::{Error, EvaluationTask};

use super::process::Simulated;
use super::{State, Worker, name};
use crate::oracle::broken;
use crate::world::World;
use crate::{Flaw, Promise};

const ITEMS: u64 = 40;

/// A call of `evaluate` that has not returned.
pub struct Evaluating {
    time_for_share: Duration,
    computed: Option<Range<u64>>,
    has_begun: bool,
}

impl Evaluating {
    pub fn new(time_for_share: Duration) -> Self {
        Self { time_for_share, computed: None, has_begun: false }
    }
}

impl Worker {
    pub(super) fn evaluate(&mut self, world: &mut World) -> Result<Poll<()>, Error> {
        // Each item has a sum of its own, which also shows the state that it was computed on.
        let value_of = |state: &State| Number::Integer((state.hash(0..world.scenario.words) >> 8) as i64 + 1);
        let (value, sound_value) = (value_of(&self.user.state), world.oracle.sound_state_of(self.id).map(value_of));
        let sums_of = |items: Range<u64>, value| Sums::from_iter(items.map(|item| (item.to_string(), value)));
        let is_wrong = world.flaw_of(self.id, self.user.steps_taken) == Some(Flaw::Misjudges);
        let (own_value, has_drifted) =
            (if is_wrong { Number::Integer(-1) } else { value }, self.user.drifted.is_some());
        let call = self.evaluating.as_mut().expect("it evaluates");
        let process = &mut Simulated::new(self.id, &mut self.user, world);
        if !std::mem::replace(&mut call.has_begun, true) {
            self.machine.begin_evaluation(process, 0, ITEMS)?;
        }
        if let Some(items) = call.computed.take() {
            self.machine.finish_share(process, sums_of(items, own_value))?;
        }
        let Poll::Ready(task) = self.machine.poll_evaluation(process)? else { return Ok(Poll::Pending) };
        match task {
            EvaluationTask::Compute(items) => {
                call.computed = Some(items);
                process.world.count("shares of evaluations");
                process.work(call.time_for_share);
                return Ok(Poll::Ready(()));
            }
            EvaluationTask::Return(sums) if sums == sums_of(0..ITEMS, value) => {
                process.world.count("evaluations returned")
            }
            EvaluationTask::Return(sums) if is_wrong && sums == sums_of(0..ITEMS, own_value) => {
                process.world.count("evaluations of a bad version")
            }
            EvaluationTask::Return(sums)
                if has_drifted && sound_value.is_some_and(|it| sums == sums_of(0..ITEMS, it)) =>
            {
                process.world.count("evaluations of another state returned")
            }
            EvaluationTask::Return(sums) => {
                let wrong = broken(Promise::Contract, format!("{} has evaluated {sums:?}", name(&self.id)));
                process.world.check(wrong);
            }
            EvaluationTask::ComputeAlone => process.world.count("evaluations computed alone"),
        }
        self.evaluating = None;
        self.machine.end_evaluation(process).map(Poll::Ready)
    }
}

//! What the user's program does at the end of a loop.

use std::time::Duration;

use instep_protocol::Step;
use instep_protocol::local::Ending;
use instep_protocol::message::Rest;

use super::process::Simulated;
use super::{Input, Worker, name};
use crate::Violation;
use crate::oracle::demand;
use crate::scenario::Scenario;
use crate::world::{Event, World, ms};

/// How long the library waits for the last snapshot.
const LONGEST_REST: Duration = ms(30_000);

/// Which of its program's loops a worker is in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Loop {
    First,
    Last,
}

impl Loop {
    pub fn until(self, scenario: &Scenario) -> Option<Step> {
        match self {
            Self::First => scenario.first_loop,
            Self::Last => scenario.until,
        }
    }
}

impl Worker {
    pub(super) fn until(&self, scenario: &Scenario) -> Option<Step> {
        self.user.early_end.or(self.in_loop.until(scenario))
    }

    pub fn has_wrong_state(&self) -> bool {
        self.user.drifted.is_some() || self.user.misreplayed || self.user.is_called_drifted
    }

    /// Whether `job.outcome` is true.
    pub(super) fn judge_outcome(&self, world: &mut World, rest: Rest) -> Result<(), Violation> {
        let (who, applied, until) = (name(&self.id), self.applied(), self.until(&world.scenario));
        let has_reached = |step: Step| until.is_some_and(|until| step >= until);
        world.oracle.notices.ends_loop(world.now, self.id);
        match self.machine.ended() {
            Some(Ending::Finished) => {
                world.count("loops finished");
                let is_true = has_reached(applied) || world.oracle.has_consumed_all(self.id);
                demand!(is_true, Saved as WrongAnswer, "{who} finishes at step {applied}, which is not its loop's end");
            }
            Some(Ending::Stopped) if rest == Rest::Ended => {
                demand!(
                    world.operator.has_stopped || world.steering.has_paused,
                    Saved as WrongAnswer,
                    "{who} stops, and no operator has stopped the job"
                );
            }
            Some(Ending::Stopped) if self.user.deserted_after.is_some() => {
                world.count("loops stopped after an early stop");
                let has_any_left = world.left_loop_after >= self.user.deserted_after;
                demand!(has_any_left, Progress, "{who} stops as if the members had left their loops, and none has");
            }
            Some(Ending::Stopped) => {
                world.count("loops stopped without the job's state");
                // Its host may not have heard that an operator has taken the job back from its end.
                let has_no_step_left =
                    has_reached(world.oracle.applied()) || world.is_over() || world.oracle.steps_given_up > 0;
                let has_no_step_left = has_no_step_left || world.steering.has_paused;
                demand!(has_no_step_left, Progress, "{who} stops at step {applied}, and its loop has steps to compute");
            }
            ending @ (Some(Ending::Preempted) | None) => {
                let was_told = world.oracle.notices.since(self.id).is_some();
                let was_told = was_told || world.oracle.notices.missed_stop(self.id).is_some();
                demand!(ending.is_none() || was_told, Contract, "{who} ends as preempted, and nobody told it to leave");
                demand!(
                    rest != Rest::Ended,
                    Saved as WrongAnswer,
                    "{who} tells its host of an end that it has not reached"
                );
            }
        }
        Ok(())
    }

    pub(super) fn begin_rest(&mut self, world: &mut World) {
        self.resting = true;
        if !world.are_rests_endless {
            world.after(LONGEST_REST, Event::Worker(self.user.pid, Input::RestedEnough(self.in_loop)));
        }
    }

    /// A worker that is released as finished hands its state to the user as the job's.
    pub(super) fn judge_final_state(&self) -> Result<(), Violation> {
        let is_wrong = self.user.drifted.is_some() && self.machine.ended() == Some(Ending::Finished);
        demand!(!is_wrong, Joiner, "{} finishes with a state that has drifted", name(&self.id));
        Ok(())
    }

    /// The library has returned. The program exits, or evaluates for a while and begins its second loop.
    pub(super) fn go_on_after_loop(&mut self, world: &mut World) {
        if self.in_loop == Loop::Last
            || self.user.early_end.is_some()
            || self.machine.ended() == Some(Ending::Preempted)
        {
            self.machine.close(&mut Simulated::new(self.id, &mut self.user, world)).ok();
            self.exit = Some(false);
            return;
        }
        (self.in_loop, self.resting) = (Loop::Last, false);
        world.count("second loops");
        world.oracle.begins_loop(self.id);
        let time = if world.one_in(4) { world.up_to(ms(2_000)) } else { Duration::ZERO };
        // One that has taken no step holds nobody up. Such workers may come and go for as long as the job waits for its operator.
        if self.user.epochs.is_some() {
            world.aside_until = world.aside_until.max(world.now + time);
        }
        Simulated::new(self.id, &mut self.user, world).work(time);
    }
}

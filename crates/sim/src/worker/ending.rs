//! What the user's program does at the end of a loop.

use std::time::Duration;

use instep_protocol::Step;
use instep_protocol::local::Ending;

use super::process::Simulated;
use super::{Input, Worker};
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
    pub(super) fn begin_rest(&mut self, world: &mut World) {
        self.resting = true;
        world.after(LONGEST_REST, Event::Worker(self.user.pid, Input::RestedEnough(self.in_loop)));
    }

    /// The library has returned. The program exits, or evaluates for a while and begins its second loop.
    pub(super) fn go_on_after_loop(&mut self, world: &mut World) {
        if self.in_loop == Loop::Last || self.machine.ended() == Some(Ending::Preempted) {
            self.exit = Some(false);
            return;
        }
        (self.in_loop, self.resting) = (Loop::Last, false);
        world.count("second loops");
        world.oracle.begins_loop(self.id);
        let time = if world.one_in(4) { world.up_to(ms(2_000)) } else { Duration::ZERO };
        world.aside_until = world.aside_until.max(world.now + time);
        Simulated::new(self.id, &mut self.user, world).work(time);
    }
}

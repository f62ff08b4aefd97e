//! A loop that calls `flush`, also before it steps aside or leaves.

use std::task::Poll;

use instep_protocol::Time;
use instep_protocol::message::Rest;
use instep_protocol::worker::Error;

use super::process::Simulated;
use super::{Loop, Whim, Worker};
use crate::world::World;

/// A call of `flush` that has not returned.
pub struct Flush {
    pub since: Time,
    /// The worker then steps aside, or leaves.
    pub(super) then: Option<Whim>,
    /// How often it has been told that a snapshot has failed which the commit waits for.
    pub(super) failed_snapshots: u32,
    /// Its host has said that the state is not confirmed.
    pub(super) is_denied: bool,
}

impl Worker {
    pub(super) fn poll_flush(&mut self, world: &mut World) -> Result<Poll<()>, Error> {
        let Flush { then, failed_snapshots, is_denied, .. } = *self.flush.as_ref().expect("it flushes");
        let is_last = matches!(then, Some(Whim::Leave));
        let process = &mut Simulated::new(self.id, &mut self.user, world);
        let polled = match then {
            Some(Whim::Leave) => self.machine.poll_last_flush(process)?,
            Some(Whim::Aside(_)) => self.machine.poll_flush(process)?,
            _ => self.machine.poll_confirmed_flush(process)?,
        };
        let Poll::Ready(is_whole) = polled else {
            // Nothing can prove the only copy of the state, so `close` ends with its `timeout`.
            if is_last && failed_snapshots >= 5 {
                world.count("workers that timed out with a state that nothing could prove");
                self.exit = Some(true);
            }
            return Ok(Poll::Pending);
        };
        world.count(if is_whole { "flushes" } else { "flushes that failed" });
        self.read_receipts(world);
        let must_reload = self.user.is_called_drifted || self.user.unanswered_reports > 0;
        if is_whole && !matches!(then, Some(Whim::Leave | Whim::Aside(_))) && self.user.drifted.is_some() {
            world.count("flushes that vouched for a drifted state");
        }
        if is_whole || is_last || !(must_reload || failed_snapshots > 0 || is_denied) {
            let judged = world.oracle.flushes(world.now, self.id, is_whole, &world.storage);
            world.check(judged);
        }
        let then = self.flush.take().and_then(|flush| flush.then);
        let process = &mut Simulated::new(self.id, &mut self.user, world);
        if let Some(Whim::Leave) = then {
            self.machine.leave(process)?;
            world.count("workers that left in the middle of a loop");
            if !self.user.noticed {
                world.left_loop_after = world.left_loop_after.max(Some(self.applied()));
            }
            self.in_loop = Loop::Last;
            self.begin_rest(world);
        } else if let Some(Whim::Aside(time)) = then {
            self.machine.rest(process, Rest::Aside)?;
            process.world.aside_until = process.world.aside_until.max(process.world.now + time);
            process.work(time);
        }
        Ok(Poll::Ready(()))
    }
}

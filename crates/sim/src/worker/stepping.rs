//! Playing a step's script on the worker's machine, and what the loop does right after it.

use std::task::Poll;

use instep_protocol::worker::Error;

use super::process::Simulated;
use super::script::Move;
use super::{Flush, Whim, Worker, evaluation};
use crate::Flaw;
use crate::world::World;

impl Worker {
    /// Makes the script's next move, unless that must wait for a message.
    pub(super) fn play(&mut self, world: &mut World) -> Result<Poll<()>, Error> {
        let machine = &mut self.machine;
        let next = self.user.step.script.pop_front().expect("a script ends its attempt");
        let process = &mut Simulated::new(self.id, &mut self.user, world);
        if matches!(next, Move::Finish) {
            process.user.step.pass.is_finished = true;
            let lacks_tensors = process.user.sum.as_ref().is_some_and(|sum| !sum.is_matched());
            if lacks_tensors && machine.attempt().is_some_and(|attempt| !attempt.is_in_vain()) {
                process.abort_later_pass(machine)?;
            }
        }
        let polled = match next {
            Move::Compute(time) => {
                machine.update_attempt(process)?;
                process.work(time);
                Ok(Poll::Ready(()))
            }
            Move::Tie => {
                machine.tie(process)?;
                process.user.step.pass.tied = true;
                Ok(Poll::Ready(()))
            }
            Move::Submit(ref signature) => {
                machine.prepare_submission(process, &signature.name, signature.op)?;
                if !process.submit(machine.attempt().expect("it may submit").start(), signature) {
                    process.abort_later_pass(machine)?;
                }
                Ok(Poll::Ready(()))
            }
            Move::Wait(key) => {
                let polled = machine.poll_result(process, key);
                process.user.step.pass.tied = true;
                polled
            }
            Move::Finish if process.user.step.advances => machine
                .poll_advance(process)
                .map(|polled| polled.map(|verdict| verdict.unwrap_or_else(|refusal| process.report_refusal(refusal)))),
            Move::Finish => machine.poll_commit(process).map(|polled| {
                polled.map(|verdict| verdict.map_or_else(|refusal| process.report_refusal(refusal), drop))
            }),
            Move::Abort => {
                process.world.count("steps aborted");
                process.user.step.pass.is_aborted = true;
                machine.abort(process).map(|_| Poll::Ready(()))
            }
            Move::Abandon => machine.poll_abandon(process),
        };
        let polled = match polled {
            Err(Error::Refused(refusal)) => {
                process.report_refusal(refusal);
                machine.poll_abandon(process)?
            }
            Err(Error::Mismatch(mismatch)) => {
                process.report_mismatch(mismatch.clone(), true);
                // One loop in three has no `try`, so its process ends.
                if process.user.pid.is_multiple_of(3) {
                    return Err(Error::Mismatch(mismatch));
                }
                machine.poll_abandon(process)?
            }
            other => other?,
        };
        if polled.is_pending() {
            process.user.step.script.push_front(next);
        } else if machine.attempt().is_none() {
            return self.follow_step(world);
        }
        Ok(polled)
    }

    /// What the loop does right after a step.
    fn follow_step(&mut self, world: &mut World) -> Result<Poll<()>, Error> {
        let process = &mut Simulated::new(self.id, &mut self.user, world);
        match process.user.whim.take_if(|whim| matches!(whim, Whim::Evaluate(..) | Whim::WorkExcused(..))) {
            Some(Whim::Evaluate(delay, time)) => {
                self.evaluating = Some(evaluation::Evaluating::new(time));
                process.work(delay);
            }
            Some(Whim::WorkExcused(time, excused)) => {
                self.machine.excuse(process, excused)?;
                process.work(time);
            }
            _ => {}
        }
        if let Some(block) = process.user.changes_block.take() {
            process.user.state.0[block] ^= 8;
            (process.user.drifted, process.world.oracle.has_loop_changed_state) = (Some(self.machine.applied()), true);
        }
        let applied = self.machine.applied();
        match process.world.flaw_of(self.id, process.user.steps_taken) {
            Some(Flaw::ChangesState) if process.user.drifted.is_none() => {
                process.user.spoil_state(process.world, applied)
            }
            Some(Flaw::Crashes | Flaw::IsRefused) => self.exit = Some(true),
            Some(Flaw::Leaves) => process.user.whim = Some(Whim::Leave),
            Some(Flaw::EndsEarly) => process.user.early_end = Some(applied),
            _ => {}
        }
        if process.world.scenario.borrows {
            process.borrow_state();
        }
        let then = process.user.whim.take_if(|whim| matches!(whim, Whim::Aside(_) | Whim::Leave));
        if matches!(then, Some(Whim::Leave)) && process.user.leaves_borrowed {
            process.user.state.0[0] ^= 4;
        }
        let is_told_to = process.user.whim.take_if(|whim| matches!(whim, Whim::Flush)).is_some();
        if then.is_some() || is_told_to || world.finishing.flushes_now() {
            self.flush = Some(Flush { since: world.now, then, failed_snapshots: 0, is_denied: false });
        }
        Ok(Poll::Ready(()))
    }
}

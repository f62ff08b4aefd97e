//! The rules for the worker's copy of the state: loading it, replaying the log onto it, and when to distrust it.

use super::{Error, Process, Snapshot, StepResults};
use crate::Step;
use crate::local::Chore;

/// A state that is found wrong this often, with nothing but a snapshot and replay behind it, will never be right.
const FAILED_REPLAYS: u32 = 3;

/// Where the state has come from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Origin {
    /// It is the user's own initial state.
    #[default]
    Initial,
    /// It was loaded from a snapshot, and steps may have been replayed onto it.
    Replayed,
    /// It was a member's in a committed step, and so has passed an audit.
    Audited,
    /// It differs from the job's, and is useless until the next snapshot is loaded.
    Wrong,
}

/// What is known about the worker's state. The bytes are the process's.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Replica {
    applied: Step,
    origin: Origin,
    failed_replays: u32,
    /// Snapshot tasks for steps that have not been applied yet.
    chores: Vec<Chore>,
}

impl Replica {
    pub fn applied(&self) -> Step {
        self.applied
    }

    pub fn is_initial(&self) -> bool {
        self.origin == Origin::Initial
    }

    pub fn is_wrong(&self) -> bool {
        self.origin == Origin::Wrong
    }

    /// Whether `step` may be computed from this state, or applied to it.
    pub fn is_ready_for(&self, step: Step) -> bool {
        step == self.applied.next() && !self.is_wrong()
    }

    /// Replaces the state. `healing` says that the job has found the present one wrong.
    pub fn load<P: Process>(
        &mut self,
        process: &mut P,
        step: Step,
        model: u64,
        image: P::Buffer,
        healing: bool,
    ) -> Result<(), P::Error> {
        if healing && !self.is_wrong() {
            self.distrust(process)?;
        }
        let first = self.is_initial();
        // A load that fails may leave the state half replaced.
        self.origin = Origin::Wrong;
        process.load(Snapshot { step, model, image, first })?;
        self.origin = Origin::Replayed;
        self.applied = step;
        self.start_due_chores(process)
    }

    /// Applies a step that others computed, if this state is the one that they computed it from. `window` is their
    /// hash of that state. Returns whether the step was applied.
    pub fn replay<P: Process>(
        &mut self,
        process: &mut P,
        results: StepResults<P::Buffer>,
        window: u64,
    ) -> Result<bool, P::Error> {
        if !self.is_ready_for(results.step) || process.hash_window(results.step)? != window {
            self.distrust(process)?;
            return Ok(false);
        }
        self.apply(process, results)?;
        Ok(true)
    }

    pub fn apply<P: Process>(&mut self, process: &mut P, results: StepResults<P::Buffer>) -> Result<(), P::Error> {
        let StepResults { step, replayed, .. } = results;
        assert!(self.is_ready_for(step), "step {step} can't be applied to {self:?}");
        process.apply(results)?;
        self.applied = step;
        if !replayed {
            self.origin = Origin::Audited;
        }
        self.start_due_chores(process)
    }

    pub fn add_chore<P: Process>(&mut self, process: &mut P, chore: Chore) -> Result<(), P::Error> {
        self.chores.push(chore);
        self.start_due_chores(process)
    }

    /// A task for a step that has passed is dropped. The host notices, and the snapshot is ordered again.
    fn start_due_chores<P: Process>(&mut self, process: &mut P) -> Result<(), P::Error> {
        for chore in std::mem::take(&mut self.chores) {
            if chore.step > self.applied {
                self.chores.push(chore);
            } else if chore.step == self.applied && !self.is_wrong() {
                process.start_copy(chore)?;
            }
        }
        Ok(())
    }

    fn distrust<P: Process>(&mut self, process: &mut P) -> Result<(), Error> {
        self.failed_replays = if self.origin == Origin::Audited { 0 } else { self.failed_replays + 1 };
        self.origin = Origin::Wrong;
        if self.failed_replays >= FAILED_REPLAYS {
            return Err(Error::ReplayDiverges(self.applied));
        }
        process.note_drift(self.applied);
        Ok(())
    }
}

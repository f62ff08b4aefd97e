//! Unlogged steps: none is ever in a log, and none is given up while a sound worker has it.

use instep_protocol::commit::CommitRecord;
use instep_protocol::job_state::Body;
use instep_protocol::{AttemptId, Step, Time, WorkerId};
use rustc_hash::{FxHashMap, FxHashSet};

use super::takeovers::SETTLED;
use super::{Violation, demand};
use crate::cluster::Cluster;
use crate::worker::name;

#[derive(Default)]
pub struct Unlogged {
    attempts: FxHashSet<AttemptId>,
    /// When each worker was last seen paused, hung, outside its loop, with a wrong state or with another store.
    last_unfit: FxHashMap<WorkerId, Time>,
    /// The next inspection finds out whether these workers are alive.
    pub reloads: Vec<Reload>,
}

/// A fence has given up an unlogged step that this worker had applied.
pub struct Reload {
    pub worker: WorkerId,
    pub step: Step,
    /// When that leader claimed its office.
    pub claimed: Time,
}

impl Unlogged {
    pub fn note_entry(&mut self, body: &Body) {
        if let Body::Agree { step, .. } = body
            && step.is_unlogged
        {
            self.attempts.insert(step.attempt);
        }
    }

    pub fn contains(&self, attempt: AttemptId) -> bool {
        self.attempts.contains(&attempt)
    }

    pub fn judge_record(&self, record: &CommitRecord) -> Result<(), Violation> {
        let mut newest = record.log.back().into_iter().flat_map(|segment| &segment.steps);
        demand!(newest.all(|step| !step.is_unlogged), Contract, "an unlogged step is in the log");
        Ok(())
    }
}

impl Cluster {
    pub fn check_unlogged_steps(&mut self) -> Result<(), Violation> {
        let world = &mut self.world;
        for (pid, worker) in self.workers.iter().enumerate().filter_map(|(pid, it)| Some((pid, it.as_ref()?))) {
            let lacks_store = world.machines[world.homes[worker.agent()]].mistake.is_some();
            if world.arenas[pid].paused_until > world.now || lacks_store || !worker.is_sound_and_in_its_loop(world.now)
            {
                world.oracle.unlogged.last_unfit.insert(worker.id, world.now);
            }
        }
        for Reload { worker, step, claimed } in std::mem::take(&mut world.oracle.unlogged.reloads) {
            let is_alive = self.workers.iter().flatten().any(|it| it.id == worker && it.exit.is_none());
            let was_fit = world.oracle.unlogged.last_unfit.get(&worker).is_none_or(|at| *at + SETTLED < claimed);
            demand!(
                !is_alive || !was_fit,
                Progress as NeedlessReload,
                "step {step} is given up, though {} has it",
                name(&worker)
            );
        }
        Ok(())
    }
}

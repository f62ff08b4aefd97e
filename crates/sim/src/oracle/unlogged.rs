//! Unlogged steps: none is ever in a log, and none is given up while a sound worker has it.

use instep_protocol::commit::CommitRecord;
use instep_protocol::job_state::Body;
use instep_protocol::{AttemptId, Step, Time, WorkerId};
use rustc_hash::{FxHashMap, FxHashSet};

use super::takeovers::SETTLED;
use super::{Violation, demand};
use crate::cluster::Cluster;
use crate::worker::name;
use crate::world::ms;

/// A worker that is paused, hung or cut off from the store for less than this costs no step.
const STAYS_AWAY: Time = ms(2_000);

/// What the inspections have seen of one worker.
#[derive(Clone, Copy, Default)]
struct Seen {
    away_since: Option<Time>,
    /// When it had last been away for [`STAYS_AWAY`].
    stayed_away: Option<Time>,
    had_wrong_state: Option<Time>,
    had_committed_state: Option<Time>,
}

#[derive(Default)]
pub struct Unlogged {
    attempts: FxHashSet<AttemptId>,
    workers: FxHashMap<WorkerId, Seen>,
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
    /// `saves_every`: the leader that appends it has `--save-every`.
    pub fn judge_entry(&mut self, body: &Body, saves_every: bool) -> Result<(), Violation> {
        if let Body::Agree { step, .. } = body
            && step.is_unlogged
        {
            demand!(saves_every, Contract, "step {} is unlogged without --save-every", step.step);
            demand!(!step.finishes.commit, Contract, "step {} is unlogged, though it ends with `commit`", step.step);
            self.attempts.insert(step.attempt);
        }
        Ok(())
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
        let (now, committed) = (self.world.now, self.world.oracle.applied());
        let world = &mut self.world;
        for (pid, worker) in self.workers.iter().enumerate().filter_map(|(pid, it)| Some((pid, it.as_ref()?))) {
            let lacks_store = world.machines[world.homes[worker.agent()]].mistake.is_some();
            let is_away = world.arenas[pid].paused_until > now || worker.user.hangs_until > now || lacks_store;
            let seen = world.oracle.unlogged.workers.entry(worker.id).or_default();
            seen.away_since = is_away.then(|| seen.away_since.unwrap_or(now));
            if seen.away_since.is_some_and(|since| now >= since + STAYS_AWAY) {
                seen.stayed_away = Some(now);
            }
            if worker.has_wrong_state() {
                seen.had_wrong_state = Some(now);
            }
            if worker.applied() >= committed {
                seen.had_committed_state = Some(now);
            }
        }
        let Unlogged { workers, reloads, .. } = &mut world.oracle.unlogged;
        for Reload { worker, step, claimed } in std::mem::take(reloads) {
            let is_alive = self.workers.iter().flatten().any(|it| it.id == worker && it.exit.is_none());
            let is_recent = |time: Option<Time>| time.is_some_and(|at| at + SETTLED >= claimed);
            let seen = workers.get(&worker).copied().unwrap_or_default();
            let does_another_wait = workers.iter().any(|(id, it)| *id != worker && is_recent(it.had_committed_state));
            demand!(
                !is_alive || is_recent(seen.had_wrong_state) || (is_recent(seen.stayed_away) && does_another_wait),
                Progress as NeedlessReload,
                "step {step} is given up, though {} has it",
                name(&worker)
            );
        }
        Ok(())
    }
}

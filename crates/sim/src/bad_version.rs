//! A new version of the program whose workers join together, and all go wrong in the same step of their trial.
//!
//! Nothing that they do may end a worker of the old version, change the job's state, or make a host leave.

use std::collections::BTreeSet;
use std::ops::Range;

use fastrand::Rng;
use instep_protocol::message::Command;
use instep_protocol::rollout::Version;
use instep_protocol::{Time, WorkerId};

use crate::Violation;
use crate::cluster::Cluster;
use crate::control::Input;
use crate::ledger::{LedgerId, has_vote};
use crate::oracle::demand;
use crate::scenario::{Scenario, pick};
use crate::worker::Mistake;
use crate::world::{Event, Pid, World, ms, trace};

pub const NAME: &str = "bad";

/// What its workers do wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    Submits(Mistake),
    /// Its `apply` gives other bits, which are the same on all of them.
    Drifts,
    /// Its loop changes the state.
    ChangesState,
    SendsNan,
    Crashes,
    /// The library finds a mistake that every worker of this program makes.
    IsRefused,
    GivesUp,
    Hangs,
    /// It computes nothing, and so is always the first to finish.
    SkipsWork,
    /// As by `break`.
    Leaves,
    /// Its loop has a lower `until`.
    EndsEarly,
    /// Its evaluations give other numbers. Only scripts evaluate.
    Misjudges,
}

impl Flaw {
    /// Those that keep a version from passing its trial.
    pub const FATAL: [Self; 10] = [
        Self::Submits(Mistake::Extra),
        Self::Drifts,
        Self::ChangesState,
        Self::SendsNan,
        Self::Crashes,
        Self::IsRefused,
        Self::GivesUp,
        Self::Hangs,
        Self::Leaves,
        Self::EndsEarly,
    ];
}

#[derive(Clone, Debug)]
pub struct BadVersion {
    pub flaw: Flaw,
    /// A worker has the flaw once it has taken so many steps.
    pub sound_steps: u32,
    pub machines: Range<usize>,
    pub stage: Stage,
    /// The agents that were started with it.
    pub agents: BTreeSet<Pid>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// Its machines are down until the job has a proved version.
    Awaited,
    Running,
    /// Its machines run the old version.
    Withdrawn,
}

impl BadVersion {
    /// It gets the larger half of the machines, and the job can do without them.
    pub fn draw(rng: &mut Rng, scenario: &mut Scenario) -> Self {
        let machines = scenario.crews.len() / 2..scenario.crews.len();
        let old_workers = scenario.crews[..machines.start].iter().sum();
        scenario.limits.min_workers = scenario.limits.min_workers.min(old_workers);
        // The second is of floats.
        scenario.tensors = scenario.tensors.max(2);
        let flaw = match pick(rng, &[&Flaw::FATAL[..], &[Flaw::Drifts; 2]].concat()) {
            Flaw::Submits(_) => Flaw::Submits(pick(rng, &Mistake::ALL)),
            other => other,
        };
        Self { flaw, sound_steps: rng.u32(..10), machines, stage: Stage::Awaited, agents: BTreeSet::new() }
    }
}

impl World {
    pub fn may_boot(&self, machine: usize) -> bool {
        self.bad_version.as_ref().is_none_or(|bad| bad.stage != Stage::Awaited || !bad.machines.contains(&machine))
    }

    /// The `--program-version` of an agent that starts now.
    pub fn choose_version(&mut self, machine: usize, agent: Pid) -> Option<String> {
        match self.bad_version.as_mut().filter(|bad| bad.stage == Stage::Running && bad.machines.contains(&machine)) {
            Some(bad) => bad.agents.insert(agent).then(|| NAME.into()),
            None => self.steering.version.clone(),
        }
    }

    pub fn runs_bad_version(&self, worker: WorkerId) -> bool {
        self.bad_version.as_ref().is_some_and(|bad| bad.agents.contains(&(worker.host.boot as Pid)))
    }

    /// What this worker does wrong after so many steps. Once the old hosts are gone for good, the job rightly goes by the new
    /// version, and the oracle could no longer say what is true. So only a worker without a vote has the flaw.
    pub fn flaw_of(&self, worker: WorkerId, steps_taken: u32) -> Option<Flaw> {
        let bad =
            self.bad_version.as_ref().filter(|bad| self.runs_bad_version(worker) && steps_taken >= bad.sound_steps)?;
        (!has_vote(&self.ledgers[LedgerId::FLEET.0].state, worker)).then_some(bad.flaw)
    }
}

impl Cluster {
    /// The operator starts the bad version once the job trains, and withdraws it when the faults end.
    pub fn tend_bad_version(&mut self) -> Result<(), Violation> {
        let Some(BadVersion { stage, flaw, .. }) = self.world.bad_version else { return Ok(()) };
        let (now, job) = (self.world.now, &self.world.ledgers[LedgerId::FLEET.0].state);
        let is_old_proved = job.standing.proved.contains(&Version::of(None));
        let has_passed = is_old_proved && job.standing.proved.contains(&Version::of(Some(NAME)));
        if stage == Stage::Running {
            demand!(!has_passed || !Flaw::FATAL.contains(&flaw), Contract, "a version that {flaw:?} passes its trial");
        }
        let is_calm = now + WITHDRAWN_BEFORE_CALM >= self.world.scenario.storm;
        match stage {
            Stage::Awaited if is_old_proved && !is_calm && self.leader().is_some() => self.release_bad_version(),
            Stage::Awaited if is_calm => self.restart_with(Stage::Withdrawn),
            Stage::Running if is_calm || !is_old_proved => self.restart_with(Stage::Withdrawn),
            _ => {}
        }
        Ok(())
    }

    pub fn release_bad_version(&mut self) {
        if let Some(leader) = self.leader().map(|leader| leader.pid) {
            self.world.after(ms(1), Event::Control(leader, Input::Command(Command::Require(NAME.into()))));
        }
        self.restart_with(Stage::Running);
    }

    fn restart_with(&mut self, stage: Stage) {
        let Some(bad) = &mut self.world.bad_version else { return };
        bad.stage = stage;
        let machines = bad.machines.clone();
        trace!(self.world, Story, "the bad version is {stage:?} on {machines:?}");
        machines.for_each(|machine| self.restart_machine(machine));
    }
}

/// Restarting its machines is a fault like any other.
const WITHDRAWN_BEFORE_CALM: Time = ms(200);

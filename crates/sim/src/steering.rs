//! The operator who steers a running job: keeps steps, stops and resumes it, and rolls out a version. Each command is repeated as the real
//! client repeats it, and its answers are held against the job.

use std::collections::BTreeSet;

use instep_protocol::job_state::JobState;
use instep_protocol::membership::Proposal;
use instep_protocol::message::{Answer, Command};
use instep_protocol::removal::RemovalCause;
use instep_protocol::{Step, Time, WorkerId};

use crate::cluster::Cluster;
use crate::control::Input;
use crate::ledger::LedgerId;
use crate::oracle::demand;
use crate::world::{Event, World, ms, trace};
use crate::{Fault, Violation};

/// How long a command may take once the job is steady again.
const COMMAND_ENDS_WITHIN: Time = ms(100_000);

/// How far a stop and its resume have got.
#[derive(Clone, Debug, Default)]
enum Pause {
    #[default]
    None,
    Stopping(Command),
    /// `instep stop` has succeeded at this step, and the operator resumes the job at this time.
    Stopped(Step, Time),
    Resuming(Command),
}

#[derive(Default)]
pub struct Steering {
    /// What a running `instep keep` sends next.
    keep: Option<Command>,
    /// Every step that a leader has chosen for it.
    pub chosen: BTreeSet<Step>,
    /// What it has printed.
    pub kept: Vec<Step>,
    pause: Pause,
    pub has_paused: bool,
    /// The `--program-version` of hosts that start from now on.
    pub version: Option<String>,
}

impl Steering {
    pub fn begin_keep(&mut self) {
        self.keep.get_or_insert(Command::Keep(None));
    }

    pub fn begin_resume(&mut self) {
        (self.pause, self.has_paused) = (Pause::Resuming(Command::Resume), true);
    }

    pub fn is_pausing(&self) -> bool {
        !matches!(self.pause, Pause::None)
    }

    pub fn is_keeping(&self) -> bool {
        self.keep.is_some()
    }
}

impl World {
    /// A leader proposes this after `job`. A rollout must leave enough members that have taken a step.
    pub fn judge_replacements(&mut self, job: &JobState, proposal: &Proposal) {
        let is_replaced = |host: &&WorkerId| proposal.reason.contains("left for version") && host.is_whole_host();
        for host in proposal.evict.iter().filter(is_replaced) {
            self.count("hosts that left for a version");
            self.oracle.notices.give(self.now, &host.host);
            // Each of those has a successor in its place.
            let is_swapped = |it: &WorkerId| proposal.causes.get(it) == Some(&RemovalCause::Surplus);
            let staying = job.membership.workers().filter(|it| !proposal.leave.contains(it) || is_swapped(it)).count();
            let judged = (|| {
                demand!(staying >= job.min_members(), Contract, "a rollout leaves {staying} members");
                Ok(())
            })();
            self.check(judged);
        }
    }

    /// A coordinator whose newest step is `agreed` has answered.
    pub fn hear_steering_answer(&mut self, asked: &Command, answer: Answer, agreed: Step) {
        let steering = &mut self.steering;
        if let Answer::Keeping(step) = answer {
            steering.chosen.insert(step);
        }
        if steering.keep.as_ref() == Some(asked) {
            match answer {
                Answer::Keeping(step) => steering.keep = Some(Command::Keep(Some(step))),
                Answer::Kept(step) => {
                    steering.keep = None;
                    steering.kept.push(step);
                    self.count("steps kept on request");
                }
                Answer::Refused(_) => steering.keep = None,
                _ => {}
            }
            return;
        }
        let next = match (&steering.pause, answer) {
            (Pause::Stopping(sent) | Pause::Resuming(sent), _) if sent != asked => return,
            (Pause::Stopping(_), Answer::Pending(demand)) => Pause::Stopping(Command::Insist(demand)),
            (Pause::Stopping(_), Answer::Met(_)) => Pause::Stopping(Command::FinalSnapshot),
            (Pause::Stopping(_), Answer::Done(_)) => {
                // A leader that is still starting on a restored ledger has yet to learn of the committed steps.
                Pause::Stopped(agreed.max(self.oracle.applied()), self.now + self.dice.faults.up_to(ms(4_000)))
            }
            (Pause::Stopping(_), Answer::Refused(_)) => Pause::Resuming(Command::Resume),
            (Pause::Resuming(_), Answer::Pending(demand)) => Pause::Resuming(Command::Insist(demand)),
            (Pause::Resuming(_), Answer::Met(_) | Answer::Done(_)) => {
                self.count("resumes");
                Pause::None
            }
            _ => return,
        };
        trace!(self, Story, "the operator's pause is at {next:?}");
        self.steering.pause = next;
    }
}

impl Cluster {
    /// Called at each inspection.
    pub fn steer(&mut self) -> Result<(), Violation> {
        if self.world.scenario.is_steered {
            self.draw_commands();
        }
        let world = &mut self.world;
        if let Pause::Stopped(step, until) = world.steering.pause {
            // A lone run lifts a stop. So does the loss of every copy of it.
            let has_faults = |faults: &[Fault]| faults.iter().any(|fault| world.scenario.faults.contains(fault));
            let is_only_copy_lost = !world.scenario.store && has_faults(&[Fault::LedgerBack]);
            let is_everyday = world.scenario.faults.iter().all(|fault| fault.is_everyday());
            let may_be_lifted = world.scenario.embedded || is_only_copy_lost || !is_everyday;
            let agreed = world.ledgers[LedgerId::FLEET.0].state.agreed;
            demand!(may_be_lifted || agreed <= step, Contract, "step {agreed} is agreed after a stop at step {step}");
            if world.now >= until {
                world.steering.begin_resume();
            }
        }
        match world.steering.pause {
            Pause::Stopping(_) => world.oracle.notices.stop_begins(),
            Pause::Stopped(..) => world.oracle.notices.stop_has_succeeded(world.now),
            Pause::Resuming(_) => world.oracle.notices.operator_resumes(world.now),
            Pause::None => world.oracle.notices.job_runs(&world.ledgers[LedgerId::FLEET.0].state),
        }
        let pause = match &world.steering.pause {
            Pause::Stopping(command) | Pause::Resuming(command) => Some(command.clone()),
            Pause::None | Pause::Stopped(..) => None,
        };
        let commands = pause.into_iter().chain(world.steering.keep.clone());
        if let Some(leader) = self.leader().map(|leader| leader.pid) {
            commands.for_each(|command| self.world.after(ms(1), Event::Control(leader, Input::Steer(command))));
        }
        Ok(())
    }

    fn draw_commands(&mut self) {
        let (leader, world) = (self.leader().map(|leader| leader.pid), &mut self.world);
        if world.now < world.scenario.storm {
            if world.dice.faults.one_in(15) {
                world.steering.begin_keep();
            }
            if world.dice.faults.one_in(40)
                && let Some(leader) = leader
            {
                let version = format!("v{}", world.dice.faults.u32(..2));
                trace!(world, Story, "an operator requires {version}");
                world.steering.version = Some(version.clone());
                world.after(ms(1), Event::Control(leader, Input::Command(Command::Require(version))));
            }
            if world.dice.faults.one_in(60) && !world.steering.is_pausing() {
                trace!(world, Story, "an operator stops the job for a while");
                (world.steering.pause, world.steering.has_paused) = (Pause::Stopping(Command::Stop), true);
            }
        } else if matches!(world.steering.pause, Pause::Stopping(_)) {
            // The operator gives up waiting for the final snapshot.
            world.steering.begin_resume();
        }
        let ledger = &world.ledgers[LedgerId::FLEET.0].state;
        // A ledger or a store that has gone back may have lost the resume.
        if ledger.stopped && !ledger.recovering && !world.operator.has_stopped && !world.steering.is_pausing() {
            world.steering.begin_resume();
        }
        // The client repeats `instep require`, which a starting leader doesn't take. A ledger that has gone back may have lost it too.
        let is_outdated = |version: &String| ledger.rollout.as_ref().is_some_and(|it| it.version != *version);
        let unmet = world.steering.version.clone().filter(|it| is_outdated(it) && world.now >= world.scenario.storm);
        if ledger.stopped
            && !ledger.recovering
            && world.steering.is_pausing()
            && world.now < world.scenario.storm + COMMAND_ENDS_WITHIN
        {
            self.nemesis.note_trouble_until(world.now);
        }
        if let Some((version, leader)) = unmet.zip(leader) {
            world.after(ms(1), Event::Control(leader, Input::Command(Command::Require(version))));
        }
    }

    /// Whether a job that is steady again has ended the operator's commands.
    pub fn check_commands_have_ended(&self, calm: Time) -> Result<bool, Violation> {
        let Steering { keep, pause, .. } = &self.world.steering;
        let have_ended = keep.is_none() && matches!(pause, Pause::None);
        demand!(
            have_ended || self.world.now < calm + COMMAND_ENDS_WITHIN,
            Progress,
            "{keep:?} or {pause:?} never ends"
        );
        Ok(have_ended)
    }
}

//! Scripted scenarios: a fixed cluster, no random faults, and a test that says what happens and what must hold.
//!
//! A pinned seed tells another story after any change to the runtime. A script waits for conditions and names its
//! victims, so it keeps telling the same one. Only the delays are left to chance, and each script is played with
//! several sets of them. The oracle of the sweeps judges every event, and a violation fails the test at once.
//!
//! ```
//! use instep_sim::script::Setup;
//!
//! Setup { hosts: 3, store: true, ..Setup::default() }.play(|job| {
//!     job.run_until_committed(5);
//!     let pause = job.pause_host(0);
//!     job.run_until("the others go on", |job| job.status().members.len() == 2);
//!     job.end(pause);
//!     job.settle();
//! });
//! ```
//!
//! A failed test prints its story. With `INSTEP_SIM_MESSAGES=1`, the story has every message.
//! `INSTEP_SIM_TIMINGS=40` plays each script with so many sets of delays, which shows whether it holds only by luck.
//! `INSTEP_SIM_PERTURB=1`, or any later number, also changes the usual delays and adds messages.

mod commands;
mod data;
mod earlier_release;
mod faults;
mod overload;
mod perturbation;
mod requests;
mod setup;
mod users;

use std::time::Duration;

use instep_protocol::job_state::JobState;
pub use instep_protocol::message::Awaited;
use instep_protocol::status::Status;
use instep_protocol::{Step, Time};

pub use self::data::{DiskBackup, LedgerBackup, StoreBackup};
pub use self::faults::{Node, Ongoing};
pub use self::requests::{Hold, Request};
pub use self::setup::Setup;
use crate::cluster::Cluster;
use crate::ledger::LedgerId;
pub use crate::lines::Route;
pub use crate::noise::measured_theft;
pub use crate::processor::Costs;
pub use crate::storage::{DiskContents, StoreContents, StoreId};
pub use crate::world::ms;
use crate::world::trace;

/// How long [`Script::run_until`] waits, in virtual time.
const LONGEST_WAIT: Duration = secs(120);
/// More events than this in one call are a storm of messages that keeps time from passing.
const MOST_EVENTS: u64 = 5_000_000;

/// So many seconds.
pub const fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

/// A cluster under a test's control. Time passes only in the methods that say so.
pub struct Script {
    cluster: Cluster,
    faults: faults::Faults,
    holds: Vec<requests::Held>,
    may_fork: bool,
    perturbation: perturbation::Perturbation,
}

/// Letting time pass.
impl Script {
    /// Runs until the condition holds, which is tried after every event. Fails after two minutes.
    #[track_caller]
    pub fn run_until(&mut self, what: &str, condition: impl FnMut(&Self) -> bool) {
        self.expect_within(LONGEST_WAIT, what, condition);
    }

    /// Runs until the condition holds, and fails if that takes longer than `limit`.
    #[track_caller]
    pub fn expect_within(&mut self, limit: Duration, what: &str, condition: impl FnMut(&Self) -> bool) {
        if !self.run_at_most(limit, condition) {
            self.fail(&format!("waited {limit:?} in vain until {what}"));
        }
        self.say(format_args!("now {what}"));
    }

    /// Runs for this long, and fails as soon as the condition doesn't hold.
    #[track_caller]
    pub fn expect_throughout(&mut self, time: Duration, what: &str, mut condition: impl FnMut(&Self) -> bool) {
        if self.run_at_most(time, |job| !condition(job)) {
            self.fail(&format!("it is no longer true that {what}"));
        }
    }

    /// Runs for this long. It is for the length of a fault or a timeout. A wait for something to happen says what.
    #[track_caller]
    pub fn run_for(&mut self, time: Duration) {
        self.run_at_most(time, |_| false);
    }

    /// Runs until some worker has had this step reported as committed.
    #[track_caller]
    pub fn run_until_committed(&mut self, step: u64) {
        self.run_until(&format!("step {step} is committed"), |job| job.committed() >= step);
    }

    /// Runs until so many more steps are committed.
    #[track_caller]
    pub fn run_steps(&mut self, steps: u64) {
        self.run_until_committed(self.committed() + steps);
    }

    /// Runs until the members that are awake have all begun the step after the newest agreed one, and one of them has had a
    /// third of the usual time for it. The quickest step takes half.
    #[track_caller]
    pub fn run_into_next_step(&mut self) {
        self.run_until("the next step is under way", |job| {
            let (world, ledger) = (&job.cluster.world, job.ledger());
            let workers = job.cluster.workers.iter().zip(&world.arenas);
            let awake = workers.filter(|(_, arena)| arena.paused_until < world.now).flat_map(|(worker, _)| worker);
            let mut attempts = awake.filter(|worker| ledger.membership.contains(worker.id)).map(|it| it.attempt());
            attempts.clone().all(|(attempt, _)| attempt == ledger.attempt)
                && attempts.any(|(_, since)| world.now >= since + world.scenario.compute / 3)
        });
    }

    /// Runs until the ledger and the store have taken what was on its way to them, as after a blackout.
    #[track_caller]
    pub fn run_until_requests_land(&mut self) {
        self.run_until("all requests have landed", |job| !job.cluster.world.has_requests_before(faults::NEVER));
    }

    /// Runs until the job waits for this.
    #[track_caller]
    pub fn run_until_it_awaits(&mut self, awaited: Awaited) {
        self.run_until(&format!("the job awaits {awaited:?}"), |job| job.awaits(awaited));
    }

    /// Runs until `status` has these words in what the job waits for. It is for a script about the words themselves, such
    /// as a command that the operator must be told. Any other uses [`Self::run_until_it_awaits`].
    #[track_caller]
    pub fn run_until_waiting_for(&mut self, words: &str) {
        self.run_until(&format!("the job waits for {words:?}"), |job| job.waiting_for().contains(words));
    }

    /// Runs until a new step is committed with exactly so many members.
    #[track_caller]
    pub fn run_until_members(&mut self, members: usize) {
        let since = self.now();
        self.run_until(&format!("a step has {members} members"), |job| {
            job.cluster.world.oracle.log().last().is_some_and(|last| last.at > since && last.members == members)
        });
    }

    /// Runs until the condition holds or the time is up, and returns whether it held.
    #[track_caller]
    pub fn run_at_most(&mut self, limit: Duration, mut condition: impl FnMut(&Self) -> bool) -> bool {
        let deadline = self.now() + limit;
        for _ in 0..MOST_EVENTS {
            self.ask_oracle();
            if condition(self) {
                return true;
            }
            if self.now() >= deadline {
                return false;
            }
            let event = self.cluster.world.next_event().expect("inspections never end");
            self.perturbation.handle_event(&mut self.cluster.world, &event);
            self.deliver(event);
        }
        self.fail(&format!("it takes more than {MOST_EVENTS} events"))
    }

    /// Ends every fault, starts whatever is down, and demands what a sweep does after its faults: the job must become
    /// steady with all of its workers, or finish. It must not need its operator. This is a script's last call.
    #[track_caller]
    pub fn settle(&mut self) {
        self.calm_down();
        self.expect_within(secs(600), "the job has settled", |job| {
            job.cluster.progress.is_done || job.cluster.progress.interventions > 0
        });
        if self.cluster.progress.interventions > 0 {
            self.fail("the job needs its operator");
        }
    }

    /// The same, but where the oracle finds a wait necessary, the operator gives the command that `status` names.
    #[track_caller]
    pub fn settle_with_operator(&mut self) {
        self.calm_down();
        self.expect_within(secs(1_200), "the job has settled", |job| job.cluster.progress.is_done);
    }

    fn calm_down(&mut self) {
        self.end_all_faults();
        self.release_all();
        self.start_all();
        self.cluster.world.scenario.faults.clear();
        self.cluster.world.scenario.storm = self.now();
    }

    /// From now on the job may have two histories, if the oracle finds that no design could have prevented them.
    pub fn allow_excused_fork(&mut self) {
        self.may_fork = true;
    }

    #[track_caller]
    fn ask_oracle(&self) {
        if let Some(violation) = &self.cluster.world.violation {
            self.fail(&format!("the oracle objects: {:?}: {}", violation.promise, violation.what));
        }
        if let Some(excuse) = self.excuse().filter(|_| !self.may_fork) {
            self.fail(&format!("the job has two histories ({excuse})"));
        }
    }

    #[track_caller]
    fn fail(&self, why: &str) -> ! {
        let Status { committed, agreed, members, learners, waiting_for, .. } = self.status();
        panic!(
            "at {:.3?}, {why}\nstatus: committed {committed}, agreed {agreed}, members {members:?}, \
             learners {learners:?}, waiting for {waiting_for:?}",
            self.now()
        )
    }

    fn say(&self, text: std::fmt::Arguments) {
        trace!(self.cluster.world, Story, "SCRIPT {text}");
    }
}

/// Looking at the job.
impl Script {
    /// The virtual time since the start.
    pub fn now(&self) -> Time {
        self.cluster.world.now
    }

    /// The newest step that any worker has had reported as committed, and that no operator has given up.
    pub fn committed(&self) -> u64 {
        self.cluster.world.oracle.applied().0
    }

    /// What `instep status` would show. It is empty while no coordinator runs.
    pub fn status(&self) -> Status {
        self.cluster.status().unwrap_or_default()
    }

    /// The status of one coordinator, if it runs.
    pub fn status_of(&self, coordinator: usize) -> Option<Status> {
        let pid = self.cluster.world.seats[coordinator].process?;
        Some(self.cluster.controls[pid].as_ref()?.machine.status())
    }

    /// Whether the job waits for this.
    pub fn awaits(&self, awaited: Awaited) -> bool {
        self.status().awaited == Some(awaited)
    }

    /// What `status` says that the job waits for, or an empty string.
    pub fn waiting_for(&self) -> String {
        self.status().waiting_for.unwrap_or_default()
    }

    /// The coordinator that leads.
    pub fn leader(&self) -> Option<usize> {
        self.cluster.leader().map(|leader| leader.seat)
    }

    /// What the entries of the job's ledger add up to.
    pub fn ledger(&self) -> &JobState {
        &self.cluster.world.ledgers[LedgerId::FLEET.0].state
    }

    /// The step of the snapshot that the ledger's newest commit record names.
    pub fn snapshot(&self) -> Option<u64> {
        self.ledger().commit.snapshot.as_ref().map(|snapshot| snapshot.step.0)
    }

    /// Whether this host's agent runs.
    pub fn is_running(&self, host: usize) -> bool {
        self.cluster.world.machines[host].process.is_some()
    }

    /// The number of this host's agent, if it runs. A host that has exited is soon started again, with another.
    pub fn process_of(&self, host: usize) -> Option<usize> {
        self.cluster.world.machines[host].process
    }

    /// How many slices this host keeps in its memory.
    pub fn kept_slices(&self, host: usize) -> usize {
        self.process_of(host).and_then(|pid| self.cluster.agents[pid].as_ref()).map_or(0, |agent| agent.kept_slices())
    }

    /// The last step that each running worker of this host has applied.
    pub fn applied_on(&self, host: usize) -> Vec<Step> {
        let workers = self.workers_of(host).into_iter().filter_map(|pid| self.cluster.workers[pid].as_ref());
        workers.map(|worker| worker.applied()).collect()
    }

    /// Whether a coordinator or an agent has logged a line with these words in it.
    pub fn has_logged(&self, words: &str) -> bool {
        self.cluster.world.logs.iter().any(|line| line.contains(words))
    }

    /// How often something has happened, by its name in a sweep's tally, such as "snapshots loaded".
    pub fn count(&self, what: &str) -> u64 {
        self.cluster.world.tally.of(what)
    }

    /// Why the oracle has excused a second history, if it has.
    pub fn excuse(&self) -> Option<&'static str> {
        self.cluster.world.oracle.fork
    }
}

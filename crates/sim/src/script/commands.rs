//! What people do in a script: an operator's commands, and their mistakes.

use std::time::Duration;

use instep_protocol::message::{Answer, Command, Decision, DecisionKind};

use super::{LedgerBackup, Script, StoreId, ms};
use crate::bad_version::{BadVersion, Flaw, Stage};
use crate::control::Input;
use crate::ledger::LedgerId;
use crate::nemesis::Reach;
use crate::world::{Event, StoreMistake};

/// An operator's commands.
impl Script {
    /// Gives `init`, `recover` or `store`, and runs until the command is done or refused.
    #[track_caller]
    pub fn decide(&mut self, kind: DecisionKind, accept_data_loss: bool) -> Answer {
        self.begin_decision(kind, accept_data_loss);
        self.await_decision()
    }

    /// Starts such a command, which repeats itself from now on, as the real client does.
    pub fn begin_decision(&mut self, kind: DecisionKind, accept_data_loss: bool) {
        self.cluster.world.decide(kind, accept_data_loss);
    }

    /// The `init` that created the job never got its answer, and now repeats itself to this coordinator, once that
    /// leads. So the coordinator believes a ledger that names no host.
    #[track_caller]
    pub fn repeat_init(&mut self, coordinator: usize) {
        self.run_until("it leads", |job| job.status_of(coordinator).is_some_and(|status| status.leading));
        let (pid, now) = (self.cluster.world.seats[coordinator].process.expect("it runs"), self.now());
        let job = self.cluster.controls[pid].as_ref().expect("it runs").machine.record().commit.job;
        let init = Decision::new(job.0, DecisionKind::Init, false);
        self.cluster.world.after(ms(1), Event::Control(pid, Input::Decide(init, now)));
    }

    /// Gives `store --dry-run`, and runs until it has ended.
    #[track_caller]
    pub fn ask_what_changing_store_loses(&mut self, url: Option<String>) -> Answer {
        let decision = Decision::new(self.cluster.world.rng.u64(..), DecisionKind::Store(url), false);
        self.cluster.world.begin_decision(Decision { is_dry_run: true, ..decision });
        self.await_decision()
    }

    /// The operator goes to another machine, which knows nothing of earlier dry runs.
    pub fn change_operators_machine(&mut self) {
        self.cluster.world.operator.forecast = None;
    }

    /// Runs until the running command is done or refused.
    #[track_caller]
    pub fn await_decision(&mut self) -> Answer {
        self.run_until("the command has ended", |job| job.cluster.world.operator.running().is_none());
        self.answer().expect("a command ends with an answer").clone()
    }

    /// What a leader last said to that command.
    pub fn answer(&self) -> Option<&Answer> {
        self.cluster.world.operator.answer.as_ref()
    }

    /// The operator interrupts the running command.
    pub fn interrupt_decision(&mut self) {
        self.say(format_args!("the operator interrupts the command"));
        let now = self.now();
        self.cluster.world.operator.interrupt_at(now);
    }

    /// Sends the leader any other command, once.
    #[track_caller]
    pub fn command(&mut self, command: Command) {
        self.note(&format!("the operator says {command:?}"), Reach::Workers);
        let leader = self.cluster.leader().expect("a coordinator leads").pid;
        self.cluster.world.operator.has_stopped |= matches!(command, Command::Stop);
        self.cluster.world.after(ms(1), Event::Control(leader, Input::Command(command)));
    }

    /// Hosts that start from now on have this `--program-version`.
    pub fn set_program_version(&mut self, version: &str) {
        self.cluster.world.steering.version = Some(version.into());
    }

    /// Requires a version whose workers have this flaw once they have taken `sound_steps`, and starts these hosts with it.
    pub fn release_bad_version(&mut self, hosts: std::ops::Range<usize>, flaw: Flaw, sound_steps: u32) {
        let (stage, agents) = (Stage::Awaited, Default::default());
        self.cluster.world.bad_version = Some(BadVersion { flaw, sound_steps, machines: hosts, stage, agents });
        self.cluster.release_bad_version();
    }

    /// Starts `instep keep`, which repeats itself from now on.
    pub fn begin_keep(&mut self) {
        self.cluster.world.steering.begin_keep();
    }

    /// Runs until that command has ended, and returns the step that it has printed.
    #[track_caller]
    pub fn await_keep(&mut self) -> instep_protocol::Step {
        self.run_until("`keep` has ended", |job| !job.cluster.world.steering.is_keeping());
        self.cluster.world.steering.kept.pop().expect("`keep` is refused")
    }

    /// Gives `instep resume`, and runs until it has succeeded.
    #[track_caller]
    pub fn resume(&mut self) {
        self.note("the operator resumes the job", Reach::Workers);
        self.cluster.world.steering.begin_resume();
        self.run_until("`resume` has ended", |job| !job.cluster.world.steering.is_pausing());
        self.cluster.world.operator.has_stopped = false;
    }

    /// Puts a command to the leader at once, and returns its answer. The oracle doesn't learn of it.
    #[track_caller]
    pub fn ask(&mut self, command: Command) -> Answer {
        let (pid, now) = (self.cluster.leader().expect("a coordinator leads").pid, self.now());
        let leader = self.cluster.controls[pid].as_mut().expect("it is running");
        let answer = leader.machine.handle_command(now, command);
        if let Answer::Keeping(step) = answer {
            self.cluster.world.steering.chosen.insert(step);
        }
        answer
    }

    /// Coordinators that start from now on get another job's `--store`.
    pub fn set_foreign_store_flag(&mut self) {
        self.set_store_flag(Some(crate::storage::FOREIGN_STORE));
    }

    /// Coordinators that start from now on get this `--store`.
    pub fn set_store_flag(&mut self, store: Option<StoreId>) {
        self.cluster.world.operator.store = store;
    }
}

/// People's mistakes. The script must undo them before it settles.
impl Script {
    /// Someone runs one more host on the job's store, with a coordinator and a ledger of its own. Returns the host's
    /// number, with which it is killed, paused or started again.
    pub fn start_stray_run(&mut self) -> usize {
        self.note("a stray run starts", Reach::Shared);
        self.start_host(self.stray_host());
        self.stray_host()
    }

    /// The number of the stray run's host.
    pub fn stray_host(&self) -> usize {
        self.cluster.world.stray_machine()
    }

    /// The number of the stray run's coordinator.
    pub fn stray_coordinator(&self) -> usize {
        self.cluster.world.stray_seat()
    }

    /// Someone starts another coordinator for the same hosts, on a copy of the ledger. Returns its number.
    pub fn start_rival(&mut self, ledger: LedgerBackup) -> usize {
        self.note(&format!("a rival coordinator starts, with {} entries", ledger.0), Reach::Shared);
        let (seat, world) = (self.rival(), &mut self.cluster.world);
        world.restore_ledger(LedgerId::RIVAL, 0, Duration::ZERO);
        let [fleet, rival, _] = &mut world.ledgers;
        rival.copy_from(fleet, ledger.0);
        self.start_coordinator(seat);
        seat
    }

    /// The number of that coordinator, whether or not it runs.
    pub fn rival(&self) -> usize {
        self.cluster.world.rival_seat()
    }

    /// Whether a host finds the job's store under its URL, or another one. It takes effect when the host next starts.
    pub fn set_store_shared(&mut self, host: usize, is_shared: bool) {
        self.cluster.world.machines[host].mistake = (!is_shared).then_some(StoreMistake::Unshared);
    }

    /// Runs until the job names `instep recover`, and accepts a state that nothing can check. That must cost no step.
    #[track_caller]
    pub fn accept_unverified_state(&mut self) {
        self.run_until_waiting_for("run `instep recover`");
        let agreed = self.ledger().agreed;
        let answer = self.decide(DecisionKind::Recover, true);
        assert!(
            matches!(answer, Answer::Done(_)) && self.ledger().agreed >= agreed,
            "step {agreed} is lost: {answer:?}"
        );
    }

    /// Coordinators that start from now on have this `--save` or `--save-every`.
    pub fn set_save_flag(&mut self, save: instep_protocol::coordinator::SaveMode) {
        self.cluster.world.scenario.save = save;
    }

    /// Coordinators that start from now on have neither `--keep-every` nor `--keep-last`.
    pub fn leave_out_keep_flags(&mut self) {
        self.cluster.world.scenario.has_keep_flags = false;
    }
}

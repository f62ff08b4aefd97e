//! What is demanded of a job that is left alone: errors in time, bounded records, and everyone back at work.

use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::time::Duration;

use instep_protocol::message::Awaited;
use instep_protocol::message::{Answer, Command};
use instep_protocol::status::Status;
use instep_protocol::{DiskId, Time, encode};

use crate::Violation;
use crate::cluster::Cluster;
use crate::control::Input;
use crate::kept::Kept;
use crate::ledger::LedgerId;
use crate::oracle::demand;
use crate::storage::StoreId;
use crate::waits::Wait;
use crate::window::OldestPending;
use crate::worker::name;
use crate::world::{Event, World, ms, trace};

/// How often the cluster is inspected.
pub const INSPECT_EVERY: Duration = ms(100);
/// From the last fault, or from having enough workers, to the next commit.
const RESUME_WITHIN: Duration = ms(20_000);
/// A host that kept flapping is barred for up to 64 s, and may be the one that the job needs.
const GATHER_WITHIN: Duration = ms(100_000);
/// Without a store, the last hosts stay this long after their notice. Only then are their machines started again.
const STAY_AFTER_NOTICE: Duration = ms(20_000);
/// They stay up to this long while another host has been gone for less, since that may come back to take their copies.
const STAY_FOR_ABSENT_HOST: Duration = ms(40_000);
/// The workers of an ended job wait this long for `--copies` hosts, before it leaves its store for none.
const WAIT_FOR_DISKS: Duration = ms(20_000);
/// The 5 s of the promise, and the slowest compute.
const BLAME_WITHIN: Duration = ms(5_000 + 3_500);
/// Steps in one epoch that show the job to be steady.
const STEADY: usize = 4;
/// How long a job that needs its operator must keep saying so.
const STEADY_WAIT: Duration = ms(4_000);
/// Of the record's encoding, and of the ledger in entries.
const RECORD_BYTES: usize = 512 << 10;
const LEDGER_ENTRIES: usize = 1_024;
/// Of the committed log. The agreed steps after it have a bound of their own: see `window.rs`.
const LOG_STEPS: u64 = 2_048;
/// Each wait takes one command, and a storm causes only so many.
const MOST_INTERVENTIONS: u32 = 8;

#[derive(Default)]
pub struct Progress {
    pub is_done: bool,
    /// Machines whose agents have seen the job's end, and exited.
    finished: BTreeSet<usize>,
    /// What the job has rightly been waiting for, and since when.
    waiting: Option<(Wait, Time)>,
    /// How often the operator has had to act.
    pub interventions: u32,
    /// When the job was last seen to be short of workers.
    understaffed: Time,
    /// When an ended job that leaves its store was first seen to wait for more hosts than there are.
    short_of_disks: Option<Time>,
    /// When a stray pulse last came while no coordinator led.
    takeover_delayed: Time,
    /// When a leader was first seen to have finished the job after the faults. That is progress, like a step.
    seen_finished: Option<Time>,
    /// When the last agent on each disk ended.
    pub agents_ended: BTreeMap<DiskId, Time>,
    /// When a mismatch last had to wait for a leader that was rightly still in recovery.
    held_in_recovery: Time,
    /// The operator's `stop` has reached the ledger.
    is_stopped: bool,
    inspections: u64,
    pub kept: Kept,
    pub oldest_pending: Option<OldestPending>,
}

impl Progress {
    pub fn has_exited(&mut self, machine: usize, world: &World) {
        if world.is_over() && world.now > world.scenario.storm {
            self.finished.insert(machine);
        }
    }
}

impl Cluster {
    pub fn inspect(&mut self) {
        self.progress.inspections += 1;
        self.world.repeat_decision();
        self.count_copy_time();
        let World { aside_until, late_record_at, late_claim_at, .. } = self.world;
        self.nemesis.note_trouble_until(aside_until.max(late_record_at).max(late_claim_at));
        if self.leader().is_none() {
            self.progress.takeover_delayed = self.world.late_pulse_at;
        }
        let judged = self
            .steer()
            .and_then(|()| self.tend_bad_version())
            .and_then(|()| self.check_workers())
            .and_then(|()| self.check_sizes())
            .and_then(|()| self.check_one_machine());
        let judged = judged.and_then(|()| self.check_new_copies()).and_then(|()| self.check_unlogged_steps());
        let judged = judged.and_then(|()| self.check_window()).and_then(|()| self.check_stored_bytes());
        let judged = judged.and_then(|()| self.check_recovery()).and_then(|()| self.check_advice());
        self.world.check(judged);
        self.world.after(INSPECT_EVERY, Event::Inspect);
    }

    /// Whether the leader is in a recovery that may rightly be long: its ledger may not know the store's last leader,
    /// or it needs the operator.
    fn is_held_in_recovery(&self) -> bool {
        let [fleet, others @ ..] = &self.world.ledgers;
        let may_meet_stranger = fleet.was_restored() || others.iter().any(|ledger| ledger.end() > 0);
        let has_store = self.fleet_controls().any(|control| control.store.is_some());
        fleet.state.recovering && ((has_store && may_meet_stranger) || !self.necessary_waits(None, true).is_empty())
    }

    fn check_workers(&mut self) -> Result<(), Violation> {
        let mut awaited = self.workers.iter().flatten().filter_map(|worker| worker.awaits());
        if awaited.any(|(attempt, _)| self.world.oracle.has_culprit(attempt)) && self.is_held_in_recovery() {
            self.progress.held_in_recovery = self.world.now;
        }
        let ledger = &self.world.ledgers[LedgerId::FLEET.0].state;
        // A stray run may have begun another job or another history, whose steps the oracle then follows.
        let is_finished =
            ledger.finished && ledger.job == self.world.job && !self.world.oracle.is_on_another_history(&ledger.commit);
        let World { now, oracle, scenario, .. } = &self.world;
        let may_be_finished = self.world.is_over()
            || self.world.steering.has_paused
            || oracle.steps_given_up > 0
            || scenario.first_loop.is_some_and(|until| oracle.applied() >= until);
        demand!(
            !is_finished || may_be_finished,
            Saved as WrongAnswer,
            "the job is called finished, and no loop has reached its end"
        );
        for worker in self.workers.iter().flatten() {
            if let Some((attempt, since)) = worker.awaits() {
                let Progress { held_in_recovery, takeover_delayed, .. } = self.progress;
                let since = since.max(self.nemesis.troubled_until).max(held_in_recovery).max(takeover_delayed);
                let overdue = *now > since + BLAME_WITHIN;
                demand!(!overdue || !oracle.has_culprit(attempt), Blame as Hang, "{} gets no error", name(&worker.id));
            }
            let is_overdue = worker.user.drift_deadline(scenario).is_some_and(|last| worker.applied() > last);
            let unnoticed = is_overdue && !worker.user.may_have_put_off_hashing(worker.applied() < ledger.agreed);
            demand!(!unnoticed, Joiner, "the drift of {} has passed its window", name(&worker.id));
            // A learner may put its hashes off only while it follows members that have the state.
            let is_late =
                worker.user.has_overlooked_drift_before(worker.applied()) && oracle.has_caught_up_alone(worker.id);
            demand!(!is_late, Joiner, "{} has caught up with no member, and not noticed its drift", name(&worker.id));
        }
        Ok(())
    }

    fn check_sizes(&self) -> Result<(), Violation> {
        let Some(leader) = self.leader().filter(|_| self.progress.inspections.is_multiple_of(10)) else {
            return Ok(());
        };
        let (record, entries) = (leader.machine.record(), self.world.ledgers[LedgerId::FLEET.0].stored());
        let snapshot = record.commit.snapshot.as_ref().map_or(0, |snapshot| snapshot.step.0);
        let (bytes, steps) = (encode(record).len(), record.commit.step.0.saturating_sub(snapshot));
        demand!(bytes <= RECORD_BYTES, Bounded, "the record has {bytes} bytes");
        if self.world.now > self.nemesis.troubled_until + ms(3_000) {
            demand!(entries <= LEDGER_ENTRIES, Bounded, "the ledger has {entries} entries");
            demand!(steps <= LOG_STEPS, Bounded, "the snapshot is {steps} steps old");
        }
        Ok(())
    }

    /// What an operator would see.
    pub fn status(&self) -> Option<Status> {
        self.leader().or_else(|| self.fleet_controls().next()).map(|control| control.machine.status())
    }

    /// While a fault of one machine lasts, the others must go on, unless they need its disk or its workers.
    fn check_one_machine(&mut self) -> Result<(), Violation> {
        let world = &self.world;
        let troubled_until = |machine: &usize| world.machines[*machine].troubled_until;
        let Some(culprit) = world.fleet().max_by_key(troubled_until).filter(|it| troubled_until(it) > world.now) else {
            return Ok(());
        };
        let others = world.fleet().filter(|machine| *machine != culprit).map(|machine| troubled_until(&machine)).max();
        let Some(others) = others.filter(|_| !world.is_over()) else { return Ok(()) };
        let moved = world.oracle.log().last().map_or(Time::ZERO, |last| last.at);
        let since = others.max(moved).max(self.nemesis.widespread_until).max(world.scenario.storm);
        if world.now < since + ms(2_000) {
            return Ok(());
        }
        let status = self.status().unwrap_or_default();
        let why = status.waiting_for.unwrap_or("nothing".into());
        let staff = world.scenario.workers() - world.scenario.crews[culprit];
        let is_gathering = status.awaited == Some(Awaited::Workers) && world.now < since + GATHER_WITHIN;
        if is_gathering
            || staff < status.min_workers
            || (status.awaited == Some(Awaited::SecondHost) && self.is_only_other_witness_away(culprit))
            || !self.necessary_waits(Some(culprit), status.recovering).is_empty()
        {
            self.progress.understaffed = self.world.now;
        }
        let in_time = self.world.now < self.deadline_to_resume(since);
        demand!(in_time, Progress, "m{culprit} alone holds the job up, which waits for {why}");
        Ok(())
    }

    /// Whether a job of two hosts has had two copies of everything, and can't reach the one on `absent`. It may then
    /// commit nothing. A host that is heard and whose disk fails is not away.
    fn is_only_other_witness_away(&self, absent: usize) -> bool {
        let world = &self.world;
        let [lone] = Vec::from_iter(world.fleet().filter(|machine| *machine != absent))[..] else { return false };
        let (record, own) = (&world.ledgers[LedgerId::FLEET.0].state.commit, world.storage.disks[lone].id);
        let is_cut_off = world.fleet_seats().any(|seat| world.net.cut_until(absent, world.net.seat(seat)) > world.now);
        let is_reached = |disk| world.storage.disks[absent].id == disk && world.answers(lone, absent) && !is_cut_off;
        record.store.is_none()
            && world.scenario.copies > 1
            && record
                .quorums
                .all()
                .flatten()
                .chain(record.quorums.silent.get(&world.storage.disks[absent].id))
                .any(|disk| *disk != own && !is_reached(*disk))
            && record.needed().all(|location| world.oracle.copies.has_had_two(location.key))
    }

    fn has_host_just_gone(&self) -> bool {
        let is_running = |disk: DiskId| self.agents.iter().flatten().any(|agent| agent.id.disk == disk);
        let mut ended = self.progress.agents_ended.iter();
        ended.any(|(disk, at)| !is_running(*disk) && self.world.now < *at + STAY_FOR_ABSENT_HOST)
    }

    /// Whether a lone host waits for a second, since a witness's disk is gone for good, while every other machine is still taken
    /// by a host that stays after its notice. That host may stay for the absent one, and only then is its machine started again.
    fn awaits_successor_as_second_host(&self, awaited: Option<Awaited>) -> bool {
        let world = &self.world;
        let quorums = &world.ledgers[LedgerId::FLEET.0].state.commit.quorums;
        let is_gone = |disk: &DiskId| world.storage.disks.iter().all(|it| it.id != *disk);
        let agents = world.fleet().filter_map(|machine| self.agents[world.machines[machine].process?].as_ref());
        let staffed = agents.filter(|agent| self.workers.iter().flatten().any(|worker| worker.id.host == agent.id));
        let longest_stay = STAY_AFTER_NOTICE + STAY_FOR_ABSENT_HOST;
        awaited == Some(Awaited::SecondHost)
            && quorums.all().flatten().chain(&quorums.silent).any(is_gone)
            && staffed.count() == 1
            && world.oracle.notices.latest().is_some_and(|notice| world.now < notice + longest_stay)
    }

    fn stay_after_notice(&self) -> Duration {
        if self.has_host_just_gone() { STAY_FOR_ABSENT_HOST } else { STAY_AFTER_NOTICE }
    }

    /// When a job that has stood still `since` then must have committed a step.
    fn deadline_to_resume(&self, since: Time) -> Time {
        let since = since.max(self.progress.understaffed).max(self.progress.takeover_delayed);
        since + RESUME_WITHIN + self.world.copy_time.since(since)
    }

    /// Whether the job has members, and all of them run. The newest reported steps don't say, since a learner may
    /// report them long after their members have died.
    pub fn has_live_members(&self) -> bool {
        let members = &self.world.ledgers[LedgerId::FLEET.0].state.membership;
        let alive = self.workers.iter().flatten().filter(|worker| members.contains(worker.id)).count();
        alive > 0 && alive == members.len()
    }

    /// Whether the job has no store, or one that could by itself rebuild the newest step.
    fn is_store_whole(&self) -> bool {
        let store = StoreId::of(&self.world.ledgers[LedgerId::FLEET.0].state.commit);
        store.is_none_or(|store| self.world.oracle.is_in_store(store, &self.world.storage, false))
    }

    fn check_recovery(&mut self) -> Result<(), Violation> {
        let (now, calm) = (self.world.now, self.nemesis.troubled_until.max(self.world.scenario.storm));
        if now < calm {
            return Ok(());
        }
        if !self.world.oracle.other_jobs.is_empty() {
            self.remove_other_jobs();
        }
        self.follow_ledgers_job();
        self.restaff();
        let job = self.world.ledgers[LedgerId::FLEET.0].state.job;
        if job.is_some() && job == self.world.job {
            self.clear_hosts(|disk| disk.job().is_some_and(|other| Some(other) != job));
        }
        let World { oracle, scenario, .. } = &self.world;
        let limits = self.leader().map_or(scenario.limits, |leader| leader.machine.record().limits);
        let staff = self.workers.iter().flatten().count().min(limits.max_workers as usize);
        let recent = oracle.log().last_chunk::<STEADY>();
        let steady = recent
            .is_some_and(|[first, .., last]| first.at > calm && first.epoch == last.epoch && last.members == staff);
        let steady = steady && self.has_live_members();
        let drifting = self.workers.iter().flatten().any(|worker| worker.user.drifts || worker.user.drifted.is_some());
        let ends = scenario.ends() || self.world.operator.has_stopped;
        let has_all_copies = self.check_lost_copies(steady && !ends)?;
        if ends {
            self.insist_on_stop();
            let ledger = &self.world.ledgers[LedgerId::FLEET.0].state;
            if ledger.finished && !ledger.recovering && self.leader().is_some() {
                self.progress.seen_finished.get_or_insert(now);
            }
            self.progress.is_done = self.progress.finished.len() == self.world.fleet().len();
        } else if steady && !drifting {
            let (running, is_store_whole) = (self.world.operator.running(), self.is_store_whole());
            demand!(now < calm + GATHER_WITHIN || running.is_none(), Progress, "{running:?} never ends");
            demand!(now < calm + GATHER_WITHIN || is_store_whole, Saved, "the store is never repaired");
            let waiting = self.waiting_worker(calm);
            demand!(now < calm + GATHER_WITHIN || waiting.is_none(), Progress, "{}", waiting.unwrap_or_default());
            let ignored = self.ignored_step();
            demand!(
                now < calm + RESUME_WITHIN || ignored.is_none(),
                Saved as SecondHistory,
                "the job goes on beside a host that has another history"
            );
            let unexportable = self.unexportable_kept_step();
            demand!(
                now < calm + GATHER_WITHIN || unexportable.is_none(),
                Saved,
                "status lists the kept {unexportable:?}, which can't be exported"
            );
            let is_store_whole = is_store_whole && unexportable.is_none();
            let have_commands_ended = self.check_commands_have_ended(calm)? && running.is_none();
            if have_commands_ended && is_store_whole && has_all_copies && waiting.is_none() && ignored.is_none() {
                self.stop_or_leave_it();
                return Ok(());
            }
        }

        let oracle = &self.world.oracle;
        let moved = oracle.log().last().map_or(calm, |last| last.at.max(calm));
        if now < moved + ms(2_000) && now < calm + GATHER_WITHIN {
            return Ok(());
        }
        let status = self.status().unwrap_or_default();
        let waits = self.necessary_waits(None, status.recovering || !status.leading);
        let named = waits.iter().copied().find(|wait| wait.is_named_by(&status));
        // Coordinators with the wrong store take turns in office, and each is silent about it for a moment. They name
        // different stores if one of them remembers a record that the ledger has lost.
        let is_about_store = |wait: &Wait| matches!(wait, Wait::OtherStore(_));
        let are_taking_turns = |wait: &Wait| {
            is_about_store(wait) && named.as_ref().map_or(waits.iter().any(is_about_store), is_about_store)
        };
        let before = self.progress.waiting.filter(|(wait, _)| Some(*wait) == named || are_taking_turns(wait));
        let since = before.map_or(now, |(_, since)| since);
        self.progress.waiting = named.map(|wait| (wait, since)).or(before);
        if let Some((wait, _)) =
            self.progress.waiting.take_if(|(_, since)| named.is_some() && now > *since + STEADY_WAIT)
        {
            self.progress.interventions += 1;
            demand!(self.progress.interventions <= MOST_INTERVENTIONS, Progress, "no command ends the wait {wait:?}");
            self.end_wait(wait, &status);
            return Ok(());
        }
        let why = status.waiting_for.unwrap_or(if status.leading { "nothing" } else { "a leader" }.into());
        let may_stay = oracle.notices.latest().is_some_and(|notice| now < notice + self.stay_after_notice())
            || (status.finished && why.contains("to take a copy before") && self.has_host_just_gone());
        let awaits_successor = staff == 0 && status.store.is_none() && !self.world.scenario.embedded && may_stay;
        let awaits_successor = awaits_successor || self.awaits_successor_as_second_host(status.awaited);
        if awaits_successor || (status.awaited == Some(Awaited::Workers) && now < calm + GATHER_WITHIN) {
            self.progress.understaffed = now;
        }
        let lacks_hosts = self.world.fleet().len() < self.world.scenario.copies as usize;
        if lacks_hosts
            && why.contains("to save a snapshot on their disks")
            && now < *self.progress.short_of_disks.get_or_insert(now) + WAIT_FOR_DISKS
        {
            self.progress.understaffed = now;
        }
        let deadline = self.deadline_to_resume(moved.max(self.progress.seen_finished.unwrap_or_default()));
        // A command that was refused has used up some of the time. The job must still name its wait before the deadline,
        // and keep doing so until the operator acts.
        let was_refused = matches!(self.world.operator.answer, Some(Answer::Refused(_)));
        let in_time = now < deadline || (was_refused && named.is_some() && since < deadline);
        demand!(
            in_time,
            Progress,
            "stuck after step {}, waiting for {why}; it may wait for {waits:?}",
            oracle.applied()
        );
        demand!(now < calm + GATHER_WITHIN || ends, Progress, "never steady with all {staff} workers");
        Ok(())
    }

    /// An accepted loss or a resume may take a job back from its end. The operator then restarts hosts whose workers had finished.
    fn restaff(&mut self) {
        let has_gone_on = self.world.operator.has_accepted_a_loss || self.world.steering.has_paused;
        if self.world.is_over() || !has_gone_on || self.world.steering.is_pausing() {
            return;
        }
        for machine in self.world.fleet() {
            let agent = self.world.machines[machine].process.and_then(|pid| self.agents[pid].as_ref());
            if agent.is_some_and(|agent| agent.has_retired_worker) {
                self.restart_machine(machine);
            }
        }
    }

    /// The command is repeated until it is in the ledger, as the real client does.
    fn insist_on_stop(&mut self) {
        self.progress.is_stopped |= self.world.ledgers[LedgerId::FLEET.0].state.stopped;
        let is_due = self.world.operator.has_stopped && !self.progress.is_stopped;
        if let Some(leader) =
            self.leader().map(|leader| leader.pid).filter(|_| is_due && self.progress.inspections.is_multiple_of(30))
        {
            self.world.after(ms(1), Event::Control(leader, Input::Command(Command::Stop)));
        }
    }

    fn stop_or_leave_it(&mut self) {
        let leader = self.leader().and_then(|leader| self.world.seats[leader.seat].process);
        match leader.filter(|_| self.world.one_in(4)) {
            Some(leader) => {
                trace!(self.world, Story, "an operator stops the job");
                self.world.operator.has_stopped = true;
                self.world.after(ms(1), Event::Control(leader, Input::Command(Command::Stop)));
            }
            None => self.progress.is_done = true,
        }
    }
}

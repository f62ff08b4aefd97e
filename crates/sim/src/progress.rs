//! What is demanded of a job that is left alone: errors in time, bounded records, and everyone back at work.

use std::collections::BTreeSet;
use std::time::Duration;

use instep_protocol::coordinator::IF_GONE;
use instep_protocol::message::Command;
use instep_protocol::{Step, Time, encode};

use crate::Violation;
use crate::cluster::Cluster;
use crate::control::Input;
use crate::oracle::demand;
use crate::worker::name;
use crate::world::{Event, World, ms, trace};

/// From the last fault, or from having enough workers, to the next commit.
const RESUME_WITHIN: Duration = ms(20_000);
/// A host that kept flapping is barred for up to 64 s, and may be the one that the job needs.
const GATHER_WITHIN: Duration = ms(100_000);
/// The 5 s of the promise, and the slowest compute.
const BLAME_WITHIN: Duration = ms(5_000 + 3_500);
/// Steps in one epoch that show the job to be steady.
const STEADY: usize = 4;
/// How long a job that has lost data must keep saying so.
const MOURNING: Duration = ms(4_000);
/// Of the record's encoding, and of the ledger in entries.
const RECORD_BYTES: usize = 512 << 10;
const LEDGER_ENTRIES: usize = 1_024;
const LOG_STEPS: usize = 2_048;

#[derive(Default)]
pub struct Progress {
    pub is_done: bool,
    /// Machines whose agents have seen the job's end, and exited.
    finished: BTreeSet<usize>,
    lost_since: Option<Time>,
    /// When the job was last seen to be short of workers.
    understaffed: Time,
    inspections: u64,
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
        let judged = self.check_workers().and_then(|()| self.check_sizes()).and_then(|()| self.check_trail());
        let judged = judged.and_then(|()| self.check_recovery());
        self.world.check(judged);
        self.world.after(ms(100), Event::Inspect);
    }

    fn check_workers(&self) -> Result<(), Violation> {
        let World { now, oracle, scenario, .. } = &self.world;
        for worker in self.workers.iter().flatten() {
            if let Some((attempt, since)) = worker.awaits() {
                let overdue = *now > since.max(self.nemesis.troubled_until) + BLAME_WITHIN;
                demand!(!overdue || !oracle.has_culprit(attempt), Blame, "{} gets no error", name(&worker.id));
            }
            let unnoticed = worker.user.drifted.is_some_and(|at| worker.applied().0 > at.0 + scenario.words);
            demand!(!unnoticed, Joiner, "the drift of {} has passed its window", name(&worker.id));
        }
        Ok(())
    }

    fn check_sizes(&self) -> Result<(), Violation> {
        let Some(leader) = self.leader().filter(|_| self.progress.inspections.is_multiple_of(10)) else {
            return Ok(());
        };
        let (record, entries) = (leader.machine.record(), self.world.ledger.stored());
        let (bytes, steps) = (encode(record).len(), record.log_since_snapshot().count());
        demand!(bytes <= RECORD_BYTES, Bounded, "the record has {bytes} bytes");
        if self.world.now > self.nemesis.troubled_until + ms(3_000) {
            demand!(entries <= LEDGER_ENTRIES, Bounded, "the ledger has {entries} entries");
            demand!(steps <= LOG_STEPS, Bounded, "the snapshot is {steps} steps old");
        }
        Ok(())
    }

    /// Status must never count on a step that the store lacks.
    fn check_trail(&self) -> Result<(), Violation> {
        let Some(leader) = self.leader().filter(|_| self.world.scenario.trailing_store) else { return Ok(()) };
        let Some(behind) = leader.machine.status().store_trails_by else { return Ok(()) };
        let step = Step(leader.machine.record().committed.0 - behind);
        demand!(self.world.oracle.is_in_store(step, &self.world.shelves), Saved, "the store lacks step {step}");
        Ok(())
    }

    fn check_recovery(&mut self) -> Result<(), Violation> {
        let World { now, oracle, scenario, .. } = &self.world;
        let (now, calm) = (*now, self.nemesis.troubled_until.max(scenario.storm));
        if now < calm {
            return Ok(());
        }
        let limits = self.leader().map_or(scenario.limits, |leader| leader.machine.record().limits);
        let staff = self.workers.iter().flatten().count().min(limits.max_workers as usize);
        let recent = oracle.log().last_chunk::<STEADY>();
        let steady = recent
            .is_some_and(|[first, .., last]| first.at > calm && first.epoch == last.epoch && last.members == staff);
        let drifting = self.workers.iter().flatten().any(|worker| worker.user.drifts || worker.user.drifted.is_some());
        let ends = scenario.ends() || self.world.stopped;
        if ends {
            self.progress.is_done = self.progress.finished.len() == scenario.crews.len();
        } else if steady && !drifting {
            self.stop_or_leave_it();
            return Ok(());
        }

        let moved = oracle.log().last().map_or(calm, |last| last.at.max(calm));
        if now < moved + ms(2_000) && now < calm + GATHER_WITHIN {
            return Ok(());
        }
        let status = self.leader().map(|leader| leader.machine.status());
        let is_lost = self.leader().is_some_and(|leader| self.has_lost_data(leader.machine.record()));
        let lost = status.as_ref().is_some_and(|status| {
            let doubt = status.waiting_for.as_ref().filter(|reason| reason.ends_with(IF_GONE));
            if status.data_lost { is_lost } else { doubt.is_some_and(|reason| is_lost || self.may_doubt(reason)) }
        });
        self.progress.lost_since = lost.then(|| self.progress.lost_since.unwrap_or(now));
        if self.progress.lost_since.is_some_and(|since| now > since + MOURNING) && !self.world.accepts_data_loss {
            self.accept_data_loss(is_lost);
            return Ok(());
        }
        let why = status.map_or("a leader".into(), |status| status.waiting_for.unwrap_or("nothing".into()));
        if why.starts_with("workers") && now < calm + GATHER_WITHIN {
            self.progress.understaffed = now;
        }
        let in_time = now < moved.max(self.progress.understaffed) + RESUME_WITHIN;
        demand!(in_time, Progress, "stuck after step {}, waiting for {why}", oracle.applied());
        demand!(now < calm + GATHER_WITHIN || ends, Progress, "never steady with all {staff} workers");
        Ok(())
    }

    fn stop_or_leave_it(&mut self) {
        let leader = self.leader().and_then(|leader| self.world.seats[leader.seat].process);
        match leader.filter(|_| self.world.one_in(4)) {
            Some(leader) => {
                trace!(self.world, Story, "an operator stops the job");
                self.world.stopped = true;
                self.world.after(ms(1), Event::Control(leader, Input::Command(Command::Stop)));
            }
            None => self.progress.is_done = true,
        }
    }

    /// The job has rightly waited, and an operator restarts the coordinators with the flag that lets it go back.
    fn accept_data_loss(&mut self, is_lost: bool) {
        trace!(self.world, Story, "an operator accepts the loss of data");
        self.world.count(if is_lost { "runs that waited with data lost" } else { "runs that waited in doubt" });
        self.world.may_go_back = is_lost;
        (self.world.accepts_data_loss, self.nemesis.troubled_until) = (true, self.world.now);
        for seat in 0..self.world.seats.len() {
            self.kill_control(seat, false);
            self.world.after(ms(100), Event::Seat(seat));
        }
        if self.world.scenario.embedded {
            self.kill_machine(0, false);
            self.world.after(ms(100), Event::Boot(0));
        }
    }
}

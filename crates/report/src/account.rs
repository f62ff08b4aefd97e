//! What was done to the fleet, from the events alone: who could work when, and when nobody could have.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use instep_check::history::History;
use instep_check::{Circumstances, FaultTimes};
use instep_workload::events::{Applied, Effect, Event, Record};
use instep_workload::{Do, Target, Workload};

const SECOND: u64 = 1_000_000;
/// A mismatch is never undone, but it doesn't make its worker unhealthy for good.
const MISMATCH_LASTS_US: u64 = 5 * SECOND;
/// Disks that are lost this shortly before the last worker may have held the only copies.
const REPAIR_US: u64 = 10 * SECOND;

pub struct Fault {
    pub applied: Applied,
    pub at_us: u64,
    pub undone_us: Option<u64>,
}

impl Fault {
    fn in_force(&self) -> Range<u64> {
        let lapses_us = if self.applied.kind == Do::Mismatch { self.at_us + MISMATCH_LASTS_US } else { u64::MAX };
        self.at_us..self.undone_us.unwrap_or(lapses_us)
    }
}

/// A fault as one worker feels it.
struct Spell {
    time: Range<u64>,
    kind: Do,
    /// It hit the worker alone, and not its host.
    is_own: bool,
    effect: Effect,
    speed: f64,
}

pub struct Worker {
    pub due_us: u64,
    machine: Option<u32>,
    pub host: Option<String>,
    spells: Vec<Spell>,
    /// Its host's, each from the time that is its key.
    slowdowns: BTreeMap<u64, f64>,
    /// Its machine really lost power, or was destroyed.
    unsynced: bool,
}

impl Worker {
    fn spells_at(&self, at_us: u64) -> impl Iterator<Item = &Spell> {
        self.spells.iter().filter(move |spell| spell.time.contains(&at_us))
    }

    /// 1 for a worker that can work at its normal pace, and 0 for one that can't work.
    pub fn speed(&self, at_us: u64) -> f64 {
        let slowdown = self.slowdowns.range(..=at_us).next_back().map_or(1.0, |(_, factor)| *factor);
        if at_us < self.due_us { 0.0 } else { self.spells_at(at_us).map(|it| it.speed).product::<f64>() / slowdown }
    }

    fn changes(&self) -> impl Iterator<Item = u64> {
        self.spells.iter().flat_map(|spell| [spell.time.start, spell.time.end]).chain([self.due_us])
    }

    /// Seconds of work that it could have done in this time.
    pub fn able_s(&self, time: &Range<u64>) -> f64 {
        let changes = self.changes().chain(self.slowdowns.keys().copied());
        let marks: BTreeSet<_> = changes.filter(|mark| time.contains(mark)).chain([time.start, time.end]).collect();
        marks.iter().zip(marks.iter().skip(1)).map(|(&from, &to)| self.speed(from) * (to - from) as f64 / 1e6).sum()
    }

    pub fn healthy(&self, time: &Range<u64>) -> bool {
        !self.spells.iter().any(|spell| spell.time.start <= time.end && time.start <= spell.time.end)
    }

    fn gone(&self, at_us: u64) -> bool {
        self.spells_at(at_us).any(|spell| spell.effect == Effect::Gone)
    }
}

#[derive(Default)]
pub struct Account {
    pub launched_us: Option<u64>,
    pub started_us: Option<u64>,
    pub ended_us: Option<u64>,
    watched_us: Option<u64>,
    destroyed_us: Option<u64>,
    /// The worker that was to resume from the store, and when it was started.
    pub resume: Option<(String, u64)>,
    pub is_resume_interrupted: bool,
    pub workers: BTreeMap<String, Worker>,
    pub faults: Vec<Fault>,
    /// Machines of the drill whose events are not here.
    pub machines_missing: usize,
    /// What went wrong with the drill itself.
    pub errors: Vec<String>,
    /// The user's program, if the workers are not stand-ins.
    pub command: Option<Vec<String>>,
    /// The faults that it could not suffer as the workload has them.
    pub changed_faults: Vec<String>,
    /// The labels of its workers that have exited with 0 by themselves.
    pub finished: BTreeSet<String>,
    /// The first of its workers that has ended by itself before the schedule's end.
    pub cut_short_by: Option<String>,
    histories_lost: bool,
    capped: bool,
}

impl Account {
    pub fn of(events: &[Record], histories: &[History]) -> Self {
        let mut account = Self::default();
        let (mut launched, mut ends, mut gave_up_us) = (BTreeSet::new(), 0, Vec::new());
        // Once a machine stops its share after the end, processes on the others may end for that reason.
        let mut is_stopping = false;
        let mut slowdowns: BTreeMap<&String, BTreeMap<u64, f64>> = BTreeMap::new();
        for Record { t_us, event } in events {
            match event {
                Event::Launch { machine, machines, capped, .. } => {
                    account.capped |= capped;
                    account.launched_us.get_or_insert(*t_us);
                    if !launched.insert(*machine) {
                        account.rebooted(*machine, *t_us);
                    }
                    account.machines_missing = (*machines as usize).saturating_sub(launched.len());
                }
                Event::Program { command, changes } => {
                    (account.command, account.changed_faults) = (Some(command.clone()), changes.clone());
                }
                Event::ProgramEnded { label, how, is_success, output } => {
                    let is_resumed = account.resume.as_ref().is_some_and(|(resumed, _)| resumed == label);
                    if is_resumed || !is_stopping && account.destroyed_us.is_none() {
                        account.add_end_of_program(label, how, *is_success, output);
                    }
                }
                Event::Due { label, machine, host } => account.add_worker(label, *t_us, Some((*machine, host))),
                Event::Slowdown { host, factor } => drop(slowdowns.entry(host).or_default().insert(*t_us, *factor)),
                Event::Start => account.started_us = account.started_us.or(Some(*t_us)),
                Event::End => (account.ended_us, ends) = (account.ended_us.or(Some(*t_us)), ends + 1),
                Event::StoodStill => gave_up_us.push(*t_us),
                Event::Stopping => is_stopping = account.ended_us.is_some(),
                Event::Destroyed => account.destroyed_us = account.destroyed_us.or(Some(*t_us)),
                Event::Resume { label } => account.resume = Some((label.clone(), *t_us)),
                Event::ResumeInterrupted => account.is_resume_interrupted = true,
                Event::Fault(applied) => account.add_fault(applied, *t_us),
                Event::Undo { id } => {
                    let fault = account.faults.iter_mut().find(|fault| fault.applied.id == *id);
                    fault.into_iter().for_each(|fault| fault.undone_us = fault.undone_us.or(Some(*t_us)));
                }
                Event::Error { message } => account.errors.push(message.clone()),
                Event::Exited { name, how } if account.ended_us.is_none() => {
                    account.errors.push(format!("{name} ended although no fault ended it: {how}"));
                }
                Event::Exited { name, how } if !is_stopping && account.destroyed_us.is_none() => {
                    account.errors.push(format!("{name} ended by itself after the schedule's end: {how}"));
                }
                Event::Exited { .. } | Event::Started { .. } | Event::Status(_) => {}
                Event::Usage { .. } | Event::Cpu { .. } | Event::Store(_) => {}
            }
        }
        // Once any machine has seen enough, or given up, it stops its share, and the job is no longer left alone.
        account.watched_us = gave_up_us.first().copied().filter(|_| gave_up_us.len() >= ends);
        if account.launched_us.is_some() && account.ended_us.is_none() {
            account.errors.push("the drill's events stop before its end".into());
        }
        histories.iter().for_each(|history| account.add_worker(&history.birth.label, history.birth.at_us, None));
        account.cast_spells();
        for worker in account.workers.values_mut() {
            worker.slowdowns = worker.host.as_ref().and_then(|host| slowdowns.get(host)).cloned().unwrap_or_default();
        }
        histories.iter().for_each(|history| account.leave_out_import(history));
        account
    }

    fn add_end_of_program(&mut self, label: &str, how: &str, is_success: bool, output: &str) {
        if is_success {
            self.finished.insert(label.to_owned());
        }
        // The drill stops at the first, and the other workers tend to end in the same way.
        if self.cut_short_by.is_some() || is_success && self.ended_us.is_some() {
            return;
        }
        if self.ended_us.is_none() {
            self.cut_short_by = Some(label.to_owned());
        }
        let when = match (self.started_us, self.ended_us) {
            (None, _) => "before the schedule began",
            (Some(_), None) => "before the schedule's end",
            (Some(_), Some(_)) => "after the schedule's end",
        };
        self.errors.push(if is_success {
            format!(
                "the program of {label} finished {when}\n\
                 hint: it must join the job, and train until the drill stops it. Give it more steps, or shorten --duration"
            )
        } else {
            let quoted: String = output.lines().map(|line| format!("\n    {line}")).collect();
            format!("the program of {label} failed {when} ({how}). Its output is in logs/{label}.log{quoted}")
        });
    }

    /// Whether the drill has waited in vain for the job to go on after the end.
    pub fn has_stood_still(&self) -> bool {
        self.watched_us.is_some()
    }

    pub fn is_healthy(&self, label: &str, time: &Range<u64>) -> bool {
        self.workers.get(label).is_some_and(|worker| worker.healthy(time))
    }

    fn leave_out_import(&mut self, history: &History) {
        let imported = history.records.first().filter(|(_, record)| *record == instep_check::history::Record::Imported);
        if let Some(((at_us, _), worker)) = imported.zip(self.workers.get_mut(&history.birth.label)) {
            worker.due_us = worker.due_us.max(*at_us);
        }
    }

    fn add_worker(&mut self, label: &str, due_us: u64, place: Option<(u32, &String)>) {
        let (machine, host) = place.map(|(machine, host)| (machine, host.clone())).unzip();
        let worker = Worker { due_us, machine, host, spells: Vec::new(), slowdowns: BTreeMap::new(), unsynced: false };
        self.workers.entry(label.to_owned()).or_insert(worker);
    }

    fn add_fault(&mut self, applied: &Applied, at_us: u64) {
        let Some(Fault { applied: known, .. }) = self.faults.iter_mut().find(|it| it.applied.id == applied.id) else {
            return self.faults.push(Fault { applied: applied.clone(), at_us, undone_us: None });
        };
        // Another machine's share of the same fault.
        known.workers.extend(applied.workers.iter().cloned());
        known.machines.extend(&applied.machines);
        known.names.extend(applied.names.iter().cloned());
        known.names.sort();
        known.names.dedup();
    }

    fn rebooted(&mut self, machine: u32, at_us: u64) {
        self.histories_lost = true;
        for worker in self.workers.values_mut().filter(|worker| worker.machine == Some(machine)) {
            worker.unsynced = true;
            let time = at_us..u64::MAX;
            worker.spells.push(Spell { time, kind: Do::PowerLoss, is_own: false, effect: Effect::Gone, speed: 0.0 });
        }
    }

    fn cast_spells(&mut self) {
        for fault in &self.faults {
            let Applied { kind, effect, factor, ref workers, ref machines, .. } = fault.applied;
            let time = if effect == Effect::Gone { fault.at_us..u64::MAX } else { fault.in_force() };
            let speed = match effect {
                Effect::Gone | Effect::Unable => 0.0,
                Effect::Slow => 1.0 / factor.unwrap_or(1.0),
                Effect::Able => 1.0,
                Effect::Healthy => continue,
            };
            let is_own = fault.applied.target == Target::Worker;
            // A mere kill from outside loses nothing that was written.
            let wiped = effect == Effect::Gone && !machines.is_empty() && !matches!(kind, Do::Kill | Do::Notice);
            self.histories_lost |= wiped;
            let named: BTreeSet<_> = workers.iter().collect();
            for (label, worker) in &mut self.workers {
                let there = worker.machine.is_some_and(|machine| machines.contains(&machine))
                    && (effect != Effect::Gone || worker.due_us <= fault.at_us);
                if there || named.contains(label) {
                    worker.spells.push(Spell { time: time.clone(), kind, is_own, effect, speed });
                    worker.unsynced |= wiped;
                }
            }
        }
    }

    pub fn circumstances(&self, workload: Option<&Workload>) -> Circumstances {
        let labels = |wanted: &dyn Fn(&Worker) -> bool| {
            self.workers.iter().filter(|(_, worker)| wanted(worker)).map(|(label, _)| label.clone()).collect()
        };
        let end_us = self.ended_us.unwrap_or(u64::MAX - 1);
        let known = || self.workers.iter().filter(|(_, worker)| worker.host.is_some());
        let wanted = known().filter(|_| !self.capped);
        Circumstances {
            ended_us: self.ended_us,
            watched_us: self.watched_us,
            stopped: labels(&|worker| !worker.healthy(&(end_us..u64::MAX))),
            unsynced: labels(&|worker| worker.unsynced),
            histories_lost: self.histories_lost,
            halts: self.halts(workload),
            slowdown: self.faults.iter().filter_map(|fault| fault.applied.factor).fold(1.0, f64::max)
                * workload.map_or(1.0, |workload| workload.fleet.worst_slowdown()),
            healthy: wanted.map(|(label, worker)| (label.clone(), self.healthy_spans(worker))).collect(),
            state_bytes: workload.map_or(0, |workload| workload.model.state_bytes()),
            faults: known().map(|(label, worker)| (label.clone(), self.fault_times(worker))).collect(),
            destroyed_us: self.destroyed_us,
            resumed_by: self.resume.as_ref().filter(|_| !self.is_resume_interrupted).map(|(label, _)| label.clone()),
        }
    }

    /// The faults on its host are found by name too, since it may have been started in the middle of one.
    fn fault_times(&self, worker: &Worker) -> FaultTimes {
        let on_host = |Fault { applied, .. }: &&Fault| {
            applied.effect != Effect::Healthy && worker.host.as_ref().is_some_and(|host| applied.names.contains(host))
        };
        let spells = |is_own| worker.spells.iter().filter(move |it| it.is_own == is_own).map(|it| it.time.clone());
        let of_host = spells(false).chain(self.faults.iter().filter(on_host).map(Fault::in_force));
        let destroyed = self.destroyed_us.map(|at_us| at_us..u64::MAX);
        FaultTimes { own: spells(true).collect(), of_host: of_host.chain(destroyed).collect() }
    }

    /// The times between the faults on a worker, and on its host.
    fn healthy_spans(&self, worker: &Worker) -> Vec<Range<u64>> {
        let FaultTimes { own, of_host } = self.fault_times(worker);
        let mut troubles = [own, of_host].concat();
        troubles.sort_by_key(|time| time.start);
        let (mut spans, mut from_us) = (Vec::new(), worker.due_us);
        for time in troubles.into_iter().chain(std::iter::once(u64::MAX..u64::MAX)) {
            spans.extend((from_us < time.start).then_some(from_us..time.start));
            from_us = from_us.max(time.end);
        }
        spans
    }

    /// When there was no worker with a disk to write to, no majority of control machines, or no store; and all the time
    /// after the saved steps, or at the end the whole fleet, were destroyed.
    fn halts(&self, workload: Option<&Workload>) -> Vec<Range<u64>> {
        let (coordinators, store) = workload.map_or((1, false), |it| (it.fleet.coordinators as usize, it.fleet.store));
        let edges = self.faults.iter().map(Fault::in_force).flat_map(|time| [time.start, time.end]);
        let marks: BTreeSet<_> = self
            .workers
            .values()
            .flat_map(Worker::changes)
            .chain(edges)
            .chain(self.destroyed_us)
            .chain([u64::MAX])
            .collect();
        let mut halts = Vec::new();
        for (&from, &to) in marks.iter().zip(marks.iter().skip(1)) {
            let useful = |it: &Worker| it.speed(from) > 0.0 && it.spells_at(from).all(|it| it.kind != Do::DiskFull);
            let in_force = self.faults.iter().filter(|fault| fault.in_force().contains(&from));
            let is_store_out = in_force.clone().any(|fault| fault.applied.kind == Do::Outage);
            let controls_down = in_force.map(|fault| match fault.applied.target {
                Target::Leader | Target::Standby => fault.applied.names.len().max(1),
                Target::All => coordinators,
                Target::Worker | Target::Host | Target::Store => 0,
            });
            if !store && self.destroyed(from) || self.destroyed_us == Some(from) {
                halts.push(from..u64::MAX);
                break;
            } else if 2 * controls_down.sum::<usize>() >= coordinators
                || is_store_out
                || !self.workers.values().any(useful)
            {
                halts.push(from..to);
            }
        }
        halts
    }

    fn destroyed(&self, at_us: u64) -> bool {
        let lost_disks = |Fault { applied, at_us: then_us, .. }: &Fault| {
            let recent = (*then_us..then_us + REPAIR_US).contains(&at_us);
            recent && applied.target == Target::Host && matches!(applied.kind, Do::Vanish | Do::OldDisk)
        };
        self.faults.iter().any(lost_disks) && self.workers.values().all(|it| it.due_us > at_us || it.gone(at_us))
    }
}

//! One node's thread: it owns the node's processes and disk, and carries out its orders in turn.

use std::fs::File;
use std::io;
use std::process::{Command, ExitStatus};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{Receiver, Sender};
use std::time::{Duration, Instant};

use instep_agent::environment::Rendezvous;
use instep_standin::Control;
use instep_workload::events::Event;
use rustix::process::Signal;

use super::Shared;
use super::disk::Disk;
use super::etcd::Rejoiner;
use super::process::{Group, Part, Process};
use super::silence::Silenced;
use super::throttle::Throttle;
use crate::news::News;
use crate::plan::{Node, Order};

const TICK: Duration = Duration::from_secs(1);
const FINISHING_TICK: Duration = Duration::from_millis(50);
/// Agents are many, and their samples would fill the record.
const TICKS_PER_AGENT_SAMPLE: u64 = 5;
/// Freeing a vanished machine's memory and disk takes cores from the job, so it waits until the stall is measured.
const LYING_IN_STATE: Duration = Duration::from_secs(6);
/// How long an agent may take to end, after its workers have.
const LAST_WORDS: Duration = Duration::from_secs(3);

pub enum Message {
    Order(Order),
    /// The etcd member may be started, if the machine is still in this life.
    Etcd(u64, Box<Command>),
    /// The run is over: lift whatever holds the node up.
    Wake,
    /// As `Wake`; then tell workers to leave, and end everything once they have, or at this time.
    Finish(Instant),
}

enum Fate {
    Staying,
    /// Stopped since then, with its sockets if they could be silenced.
    Vanished(Instant, Option<Silenced>),
    /// Given notice. It is gone when its processes are.
    Leaving,
    Finishing(Instant),
    Gone,
}

pub struct Machine {
    node: Node,
    shared: Arc<Shared>,
    cgroup: Option<File>,
    mailbox: Sender<Message>,
    group: Group,
    disk: Option<Disk>,
    rejoiner: Rejoiner,
    /// Whether its etcd member has been part of the cluster before.
    veteran: bool,
    /// Its disk has never been rewound, and etcd has never ended on it by itself.
    is_disk_sound: bool,
    paused: bool,
    throttle: Option<Throttle>,
    fate: Fate,
    ticks: u64,
    /// One for each worker of a user's program that was started here.
    launches: Vec<Option<Rendezvous>>,
}

impl Machine {
    pub fn new(node: Node, shared: Arc<Shared>, cgroup: Option<File>, mailbox: Sender<Message>) -> Self {
        let (group, rejoiner, veteran) = (Group::default(), Rejoiner::default(), shared.commands.rejoining);
        Self {
            node,
            shared,
            cgroup,
            mailbox,
            group,
            disk: None,
            rejoiner,
            veteran,
            is_disk_sound: !veteran,
            paused: false,
            throttle: None,
            fate: Fate::Staying,
            ticks: 0,
            launches: Vec::new(),
        }
    }

    pub fn run(mut self, messages: &Receiver<Message>) {
        let mut next_tick = Instant::now() + TICK;
        while !matches!(self.fate, Fate::Gone) {
            if self.throttle.as_mut().is_some_and(|throttle| throttle.switch_if_due(Instant::now())) {
                self.stop_or_continue();
            }
            let wake_at = self.throttle.as_ref().map_or(next_tick, |throttle| next_tick.min(throttle.next_switch()));
            let outcome = match messages.recv_timeout(wake_at.saturating_duration_since(Instant::now())) {
                Ok(message) => self.handle(message),
                Err(_) if Instant::now() < next_tick => Ok(()),
                Err(_) => {
                    next_tick = Instant::now() + TICK;
                    self.tick()
                }
            };
            if let Err(error) = outcome {
                self.shared.recorder.record(Event::Error { message: format!("{}: {error}", self.node) });
            }
            if let Fate::Finishing(deadline) = self.fate {
                next_tick = next_tick.min(deadline).min(Instant::now() + FINISHING_TICK);
            }
        }
        self.rejoiner.cancel();
    }

    fn handle(&mut self, message: Message) -> io::Result<()> {
        match message {
            Message::Order(order) => {
                let context = |error: io::Error| io::Error::new(error.kind(), format!("{order:?} failed: {error}"));
                self.obey(&order).map_err(context)
            }
            Message::Etcd(life, command) if self.rejoiner.is_current(life) => self.spawn(Part::Etcd, None, *command),
            Message::Etcd(..) => Ok(()),
            Message::Wake => self.wake(),
            Message::Finish(deadline) => self.finish(deadline),
        }
    }

    fn obey(&mut self, order: &Order) -> io::Result<()> {
        match order {
            Order::Boot { workers } => self.boot(*workers)?,
            Order::Launch { label, slot, .. } if self.shared.commands.has_program() => {
                let Shared { commands, layout, .. } = &*self.shared;
                let (commands, rendezvous) =
                    commands.programs(layout, self.node, label, *slot, self.launches.len() + 1)?;
                self.launches.push(rendezvous);
                commands.into_iter().try_for_each(|command| self.spawn(Part::Worker, Some(label), command))?;
            }
            Order::Launch { label, factor, .. } => {
                self.control(label)?.slow(*factor)?;
                for command in self.shared.commands.stand_ins(&self.shared.layout, self.node, label) {
                    self.spawn(Part::Worker, Some(label), command)?;
                }
            }
            Order::Kill(None) => self.kill(),
            Order::Vanish(None) => self.vanish(),
            Order::Pause(None) => self.set_paused(true),
            Order::Resume(None) => self.set_paused(false),
            Order::Notice(None) => {
                self.dismiss();
                self.fate = Fate::Leaving;
            }
            Order::Kill(Some(label))
            | Order::Vanish(Some(label))
            | Order::Pause(Some(label))
            | Order::Notice(Some(label))
            | Order::Resume(Some(label)) => self.hit_worker(label, order)?,
            Order::Stall(label, stalled) => self.control(label)?.stall(*stalled)?,
            Order::Slow(label, factor) => self.control(label)?.slow(*factor)?,
            Order::Throttle(factor) => {
                self.throttle = factor.map(Throttle::new);
                self.stop_or_continue();
            }
            Order::Mismatch(label, how) => self.control(label)?.mismatch(*how)?,
            Order::PowerOff | Order::Remember(_) | Order::Rewind(_) | Order::Forget(_) | Order::DiskFull(_) => {
                self.hit_disk(order)?;
            }
            // The firewall is not any one node's.
            Order::Reach(_) => {}
        }
        Ok(())
    }

    fn control(&self, label: &str) -> io::Result<Control> {
        Control::open(&self.shared.layout.control_file(label))
    }

    fn boot(&mut self, workers: usize) -> io::Result<()> {
        // A fresh control machine has the address of the one that vanished, so that one must make way.
        if matches!(self.fate, Fate::Vanished(..)) {
            self.clear_away()?;
            self.fate = Fate::Staying;
        }
        let shared = self.shared.clone();
        let Shared { layout, commands, needs, .. } = &*shared;
        let is_host = matches!(self.node, Node::Host { .. });
        let volume = if is_host { needs.host_volumes } else { needs.control_volumes }.then_some(needs.volume_bytes);
        let disk = self.disk.take().map_or_else(|| Disk::open(layout.disk(self.node), volume), Ok)?;
        let disk = self.disk.insert(disk).contents();
        if is_host {
            // A worker that found the last agent's socket would be refused instead of waiting.
            super::copy::remove(&layout.socket(self.node))?;
            return self.spawn(Part::Agent, None, commands.agent(layout, self.node, &disk, workers));
        }
        self.start_etcd()?;
        self.spawn(Part::Coordinator, None, commands.coordinator(layout, self.node, &disk))
    }

    fn start_etcd(&mut self) -> io::Result<()> {
        let (Node::Control(index), Some(disk)) = (self.node, &self.disk) else { return Ok(()) };
        let Some(cluster) = self.shared.commands.etcd_cluster(&self.shared.layout, &disk.contents()) else {
            return Ok(());
        };
        if !std::mem::replace(&mut self.veteran, true) {
            return self.spawn(Part::Etcd, None, cluster.fresh(index as usize));
        }
        let mailbox = self.mailbox.clone();
        let ready = move |life, command| drop(mailbox.send(Message::Etcd(life, Box::new(command))));
        let voting = self.shared.recorder.teller(News::Voting(index));
        self.rejoiner.begin(cluster, index as usize, self.is_disk_sound, ready, voting)
    }

    fn spawn(&mut self, part: Part, label: Option<&String>, command: Command) -> io::Result<()> {
        let name = label.cloned().unwrap_or_else(|| self.node.to_string());
        let (layout, is_program) = (&self.shared.layout, part == Part::Worker && self.shared.commands.has_program());
        let log = if is_program { layout.program_log(&name) } else { layout.log(self.node, part == Part::Etcd) };
        let log = File::options().create(true).append(true).open(log)?;
        // Workers never touch the network, and joining a cgroup is slow.
        let cgroup = self.cgroup.as_ref().filter(|_| part != Part::Worker);
        let process = self.group.spawn(part, name, command, log, cgroup)?;
        process.is_program = is_program;
        if self.paused {
            process.signal(Signal::STOP);
        }
        if let Some(label) = label.cloned() {
            self.shared.recorder.record(Event::Started { label, pid: pid_number(process) });
        }
        Ok(())
    }

    /// Of a group, one process is hit. The processes take turns.
    fn hit_worker(&mut self, label: &str, order: &Order) -> io::Result<()> {
        let mut processes = self.group.worker(label);
        if let Order::Resume(_) = order {
            for process in processes {
                process.stopped = process.vanished;
                process.signal(if process.stopped || self.paused { Signal::STOP } else { Signal::CONT });
            }
            return Ok(());
        }
        if processes.is_empty() {
            return Err(io::Error::other("the worker had already ended"));
        }
        // The rest of a group must notice by themselves.
        for process in &mut processes {
            process.leaving |= !matches!(order, Order::Pause(_));
            process.has_notice = matches!(order, Order::Notice(_));
        }
        let turn = self.shared.hits_on_workers.fetch_add(1, Ordering::Relaxed);
        let victim = processes.swap_remove((turn + 1) % processes.len());
        victim.vanished |= matches!(order, Order::Vanish(_));
        victim.stopped = victim.vanished || matches!(order, Order::Pause(_));
        victim.signal(match order {
            Order::Kill(_) => Signal::KILL,
            Order::Notice(_) => Signal::TERM,
            _ => Signal::STOP,
        });
        Ok(())
    }

    /// A machine that has vanished has no disk to hit.
    fn hit_disk(&mut self, order: &Order) -> io::Result<()> {
        let Some(mut disk) = self.disk.take_if(|_| !matches!(self.fate, Fate::Vanished(..))) else { return Ok(()) };
        let outcome = match *order {
            Order::PowerOff => {
                // Stopped first, so that no process sees a write fail and lives to tell.
                self.group.signal(Signal::STOP);
                disk.lose_power(|| self.kill())
            }
            Order::Remember(turn) => {
                let outcome = disk.remember(turn, || self.group.signal(Signal::STOP));
                self.stop_or_continue();
                outcome
            }
            Order::Rewind(turn) => {
                self.is_disk_sound = false;
                disk.rewind(turn)
            }
            Order::Forget(turn) => disk.forget(turn),
            Order::DiskFull(full) => disk.set_full(full),
            _ => Ok(()),
        };
        self.disk = Some(disk);
        outcome
    }

    fn set_paused(&mut self, paused: bool) {
        self.paused = paused;
        self.stop_or_continue();
    }

    fn stop_or_continue(&self) {
        let is_throttled = self.throttle.as_ref().is_some_and(|throttle| !throttle.is_running());
        match self.fate {
            Fate::Vanished(..) => {}
            _ if self.paused || is_throttled => self.group.signal(Signal::STOP),
            _ => self.group.resume(),
        }
    }

    fn kill(&mut self) {
        self.rejoiner.cancel();
        self.sample();
        self.group.kill();
        self.paused = false;
    }

    fn dismiss(&mut self) {
        for process in &mut self.group.members {
            process.has_notice |= !std::mem::replace(&mut process.leaving, true);
        }
        self.group.signal(Signal::TERM);
    }

    fn vanish(&mut self) {
        self.group.signal(Signal::STOP);
        self.rejoiner.cancel();
        self.fate = Fate::Vanished(Instant::now(), self.silence(Silenced::default()));
        self.sample();
    }

    /// `None` where the system forbids it. The processes then stay stopped to the end, which also closes no socket.
    fn silence(&self, mut sockets: Silenced) -> Option<Silenced> {
        let mut networked = self.group.members.iter().filter(|process| process.part != Part::Worker);
        networked.try_for_each(|process| sockets.take(process.pid())).ok().map(|()| sockets)
    }

    fn clear_away(&mut self) -> io::Result<()> {
        self.group.kill();
        self.disk.take().map_or(Ok(()), Disk::destroy)
    }

    fn wake(&mut self) -> io::Result<()> {
        if matches!(self.fate, Fate::Vanished(..)) {
            return Ok(());
        }
        self.sample();
        for process in &mut self.group.members {
            process.stopped = false;
            if process.vanished {
                process.signal(Signal::KILL);
            } else if process.part == Part::Worker {
                let control = Control::open(&self.shared.layout.control_file(&process.name))?;
                control.stall(false).and_then(|()| control.slow(1.0))?;
            }
        }
        self.throttle = None;
        self.set_paused(false);
        self.disk.as_mut().filter(|disk| disk.is_full()).map_or(Ok(()), |disk| disk.set_full(false))
    }

    fn finish(&mut self, deadline: Instant) -> io::Result<()> {
        if matches!(self.fate, Fate::Vanished(..)) || deadline <= Instant::now() {
            self.group.kill();
            self.fate = Fate::Gone;
            return Ok(());
        }
        let outcome = self.wake();
        if !matches!(self.fate, Fate::Leaving) {
            self.dismiss();
        }
        self.fate = Fate::Finishing(deadline);
        outcome
    }

    fn tick(&mut self) -> io::Result<()> {
        self.ticks += 1;
        for (process, exit) in self.group.reap() {
            let how = exit.as_ref().map_or_else(ToString::to_string, ToString::to_string);
            match process.part {
                _ if process.is_program => self.report_end_of_program(process, exit.ok(), how),
                _ if process.leaving => {}
                // A member that rejoins while it can't reach the others gives up. A service manager would try again.
                Part::Etcd if self.rejoiner.has_begun() => {
                    self.is_disk_sound = false;
                    self.start_etcd()?;
                }
                Part::Etcd => self.shared.recorder.record(Event::Exited { name: format!("{}'s etcd", self.node), how }),
                _ => self.shared.recorder.record(Event::Exited { name: process.name, how }),
            }
        }
        let now = Instant::now();
        match &mut self.fate {
            Fate::Staying if matches!(self.node, Node::Control(_)) || self.ticks % TICKS_PER_AGENT_SAMPLE == 1 => {
                self.sample()
            }
            Fate::Leaving if self.group.members.is_empty() => {
                self.fate = Fate::Gone;
                self.clear_away()?;
            }
            Fate::Vanished(since, sockets @ Some(_))
                if now >= *since + LYING_IN_STATE && matches!(self.node, Node::Host { .. }) =>
            {
                // Once more, for any socket that was opened while the signal was on its way.
                if let Some(sockets) = sockets.take().and_then(|sockets| self.silence(sockets)) {
                    self.shared.graveyard.keep(sockets);
                    self.fate = Fate::Gone;
                    self.clear_away()?;
                }
            }
            Fate::Finishing(deadline) if now >= *deadline || self.group.members.is_empty() => self.fate = Fate::Gone,
            Fate::Finishing(deadline) if self.group.members.iter().all(|process| process.part != Part::Worker) => {
                *deadline = (now + LAST_WORDS).min(*deadline);
            }
            _ => {}
        }
        Ok(())
    }

    fn report_end_of_program(&self, process: Process, exit: Option<ExitStatus>, how: String) {
        // A notice ends a program that has not joined yet, and a shell, which may pass that on as its exit code.
        let of_notice = 128 + Signal::TERM.as_raw();
        let has_failed = exit.and_then(|exit| exit.code()).is_some_and(|code| code != 0 && code != of_notice);
        if process.leaving && !(process.has_notice && has_failed) {
            return;
        }
        let how = if process.has_notice { format!("{how}, after a notice") } else { how };
        let output = crate::program::tail(&self.shared.layout.program_log(&process.name)).unwrap_or_default();
        let is_success = exit.is_some_and(|exit| exit.success());
        self.shared.recorder.record(Event::ProgramEnded { label: process.name, how, is_success, output });
    }

    fn sample(&self) {
        let leads = self.node == Node::Control(self.shared.leader.load(Ordering::Relaxed));
        for process in &self.group.members {
            let Some(role) = process.role(leads) else { continue };
            let Some((cpu_s, rss_bytes)) = process.usage() else { continue };
            let (name, pid) = (process.name.clone(), pid_number(process));
            self.shared.recorder.record(Event::Usage { role, name, pid, cpu_s, rss_bytes });
        }
    }
}

fn pid_number(process: &Process) -> u32 {
    process.pid().as_raw_nonzero().get().unsigned_abs()
}

//! A script's faults of processes and of the network.
//!
//! The simulator gives every fault its end when it begins. A script doesn't know the end yet, so each of its faults
//! ends at a moment of its own in the far future. Ending the fault moves that moment, and all that waits for it, to now.

use std::time::Duration;

use instep_protocol::Time;

use super::{Script, ms, secs};
use crate::cluster::Cluster;
use crate::ledger::LedgerId;
use crate::nemesis::{Reach, pause};
use crate::world::{Event, Pid};
use crate::{agent, worker};

/// Later than any script runs. The faults' ends are multiples of it.
pub const NEVER: Duration = secs(1_000_000);

/// A fault that lasts until [`Script::end`]. Two that overlap on one link or device should end together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ongoing(Time);

#[derive(Default)]
pub struct Faults {
    begun: u32,
    ongoing: Vec<(Ongoing, Reach)>,
}

/// One end of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Node {
    /// The host with this number.
    Host(usize),
    /// The coordinator with this number.
    Coordinator(usize),
    /// The ledger, if it is etcd.
    Ledger,
}

impl Cluster {
    /// Every field that may hold the end of a fault. A new kind of lasting fault adds its field here.
    fn visit_deadlines(&mut self, mut visit: impl FnMut(&mut Time)) {
        let world = &mut self.world;
        for node in world.machines.iter_mut().chain(&mut world.seats) {
            visit(&mut node.paused_until);
            visit(&mut node.troubled_until);
            visit(&mut node.copies_lost_until);
            visit(&mut node.processor.starved_until);
        }
        for arena in &mut world.arenas {
            visit(&mut arena.paused_until);
        }
        for worker in self.workers.iter_mut().flatten() {
            visit(&mut worker.user.hangs_until);
        }
        for disk in &mut world.storage.disks {
            visit(&mut disk.full_until);
            visit(&mut disk.stuck_until);
            visit(&mut disk.hung_until);
        }
        for store in &mut world.storage.stores {
            visit(&mut store.down_until);
            visit(&mut store.flaky_until);
            visit(&mut store.quota.until);
            visit(&mut store.slow_down_until);
        }
        for line in &mut world.lines.lines {
            visit(&mut line.until);
        }
        for ledger in &mut world.ledgers {
            visit(&mut ledger.down_until);
        }
        world.net.deadlines().for_each(&mut visit);
        visit(&mut world.unsettled_until);
        visit(&mut self.nemesis.troubled_until);
        visit(&mut self.nemesis.disturbed_until);
        visit(&mut self.nemesis.widespread_until);
    }
}

/// Faults that last.
impl Script {
    /// Begins a fault. `inflict` is given the time at which it is to end.
    pub(super) fn begin(&mut self, what: &str, reach: Reach, inflict: impl FnOnce(&mut Cluster, Time)) -> Ongoing {
        self.faults.begun += 1;
        let fault = Ongoing(NEVER * (self.faults.begun + 1));
        self.say(format_args!("{what} (fault {})", self.faults.begun));
        inflict(&mut self.cluster, fault.0);
        self.cluster.note_trouble(&reach, fault.0);
        self.faults.ongoing.push((fault, reach));
        fault
    }

    /// Notes a fault that is over at once.
    pub(super) fn note(&mut self, what: &str, reach: Reach) {
        self.say(format_args!("{what}"));
        self.cluster.note_trouble(&reach, self.now());
    }

    /// Ends a fault. Whatever it has held up goes on.
    pub fn end(&mut self, fault: Ongoing) {
        self.say(format_args!("fault {} ends", fault.0.as_secs() / NEVER.as_secs() - 1));
        let soon = Time::from_micros(self.now().as_micros() as u64 + 1);
        let moved =
            |time: Time| if (fault.0..fault.0 + NEVER).contains(&time) { soon + (time - fault.0) } else { time };
        self.cluster.world.reschedule(moved);
        self.cluster.visit_deadlines(|time| *time = moved(*time));
        self.faults.ongoing.retain(|(other, _)| *other != fault);
        for (other, reach) in &self.faults.ongoing {
            self.cluster.note_trouble(reach, other.0);
        }
    }

    /// Ends every fault that lasts.
    pub fn end_all_faults(&mut self) {
        while let Some((fault, _)) = self.faults.ongoing.last() {
            self.end(*fault);
        }
    }

    /// Pauses a host's agent and its workers.
    pub fn pause_host(&mut self, host: usize) -> Ongoing {
        let workers = self.workers_of(host);
        self.begin(&format!("m{host} is paused"), Reach::Machine(host), |Cluster { world, .. }, until| {
            pause(&mut world.machines[host].paused_until, world.now, until);
            if let Some(seat) = world.embedded_seat(host) {
                pause(&mut world.seats[seat].paused_until, world.now, until);
            }
            for pid in workers {
                pause(&mut world.arenas[pid].paused_until, world.now, until);
            }
        })
    }

    /// Pauses one of a host's running workers, counted from the oldest.
    pub fn pause_worker(&mut self, host: usize, worker: usize) -> Ongoing {
        let pid = self.workers_of(host)[worker];
        self.begin(&format!("worker {worker} of m{host} is paused"), Reach::Workers, |Cluster { world, .. }, until| {
            pause(&mut world.arenas[pid].paused_until, world.now, until);
        })
    }

    /// One worker gets stuck in the next piece of its own code, while its process lives.
    pub fn hang_worker(&mut self, host: usize, worker: usize) -> Ongoing {
        let pid = self.workers_of(host)[worker];
        self.begin(&format!("worker {worker} of m{host} hangs"), Reach::HungWorker, |cluster, until| {
            cluster.workers[pid].as_mut().expect("it runs").user.hangs_until = until;
        })
    }

    /// One worker gets its messages for so long, and acts on none, as if it were inside a slow `apply`.
    pub fn delay_worker(&mut self, host: usize, worker: usize, time: Duration) {
        let pid = self.workers_of(host)[worker];
        self.user(host, worker).busy = true;
        self.cluster.world.after(time, Event::Worker(pid, worker::Input::Wake));
    }

    /// Pauses a coordinator.
    pub fn pause_coordinator(&mut self, coordinator: usize) -> Ongoing {
        self.begin(&format!("c{coordinator} is paused"), Reach::Shared, |Cluster { world, .. }, until| {
            pause(&mut world.seats[coordinator].paused_until, world.now, until);
        })
    }

    /// The clock of a paused coordinator has stood still for this long, so it doesn't notice that part of its pause.
    #[track_caller]
    pub fn hide_pause(&mut self, coordinator: usize, time: Duration) {
        let pid = self.cluster.world.seats[coordinator].process.expect("the coordinator runs");
        self.cluster.controls[pid].as_mut().expect("it runs").clock_lag += time;
    }

    /// Cuts every link between the two sides, both ways. What is sent meanwhile arrives when the cut ends.
    pub fn cut(&mut self, one_side: &[Node], other_side: &[Node]) -> Ongoing {
        let links: Vec<_> = one_side.iter().flat_map(|a| other_side.iter().map(|b| (*a, *b))).collect();
        self.begin(&format!("{one_side:?} are cut off from {other_side:?}"), Reach::Shared, |cluster, until| {
            let net = &mut cluster.world.net;
            for (a, b) in links {
                let [a, b] = [a, b].map(|node| match node {
                    Node::Host(host) => host,
                    Node::Coordinator(coordinator) => net.seat(coordinator),
                    Node::Ledger => net.ledger(),
                });
                net.cut(a, b, until);
                net.cut(b, a, until);
            }
        })
    }

    /// Runs while all packets between a host and a coordinator are dropped. Connections that sent any are in TCP's backoff afterwards.
    pub fn run_dropping_packets(&mut self, host: usize, coordinator: usize, time: Duration) {
        self.note(&format!("packets between m{host} and c{coordinator} are dropped for {time:?}"), Reach::Shared);
        let (until, net) = (self.now() + time, &mut self.cluster.world.net);
        net.drop_packets(host, net.seat(coordinator), until);
        net.drop_packets(net.seat(coordinator), host, until);
        self.run_for(time);
    }

    /// Cuts a host off from all other hosts and coordinators. It still reaches the store.
    pub fn isolate_host(&mut self, host: usize) -> Ongoing {
        self.begin(&format!("m{host} is isolated"), Reach::Machine(host), |Cluster { world, .. }, until| {
            for other in (0..world.net.ledger()).filter(|other| *other != host) {
                world.net.cut(host, other, until);
                world.net.cut(other, host, until);
            }
        })
    }

    /// Holds up all that other hosts and coordinators send to a host. What it sends still arrives.
    pub fn cut_towards_host(&mut self, host: usize) -> Ongoing {
        self.begin(&format!("nothing reaches m{host}"), Reach::Machine(host), |Cluster { world, .. }, until| {
            for other in (0..world.net.ledger()).filter(|other| *other != host) {
                world.net.cut(other, host, until);
            }
        })
    }

    /// No piece that a host fetches for a copy arrives, although its probes pass, as on a path that loses large packets.
    pub fn lose_copies_towards(&mut self, host: usize) -> Ongoing {
        self.begin(&format!("m{host} can fetch no copy"), Reach::Shared, |cluster, until| {
            cluster.world.machines[host].copies_lost_until = until;
        })
    }

    /// The ledger answers nothing.
    pub fn stop_ledger(&mut self) -> Ongoing {
        self.begin("the ledger is down", Reach::Shared, |cluster, until| {
            cluster.world.ledgers[LedgerId::FLEET.0].down_until = until;
        })
    }
}

/// Starting and killing. What is killed stays down until the script starts it, except that an agent replaces its workers.
impl Script {
    /// Starts a host's agent on whatever disk the host has, unless it runs.
    pub fn start_host(&mut self, host: usize) {
        self.cluster.boot(host);
    }

    /// Starts a coordinator, unless it runs.
    pub fn start_coordinator(&mut self, coordinator: usize) {
        self.cluster.seat(coordinator);
    }

    /// Starts every host and coordinator that is down.
    pub fn start_all(&mut self) {
        self.cluster.world.fleet().for_each(|host| self.start_host(host));
        self.cluster.world.fleet_seats().for_each(|coordinator| self.start_coordinator(coordinator));
    }

    /// Kills a host's processes, which closes their connections.
    pub fn kill_host(&mut self, host: usize) {
        self.note(&format!("m{host} is killed"), Reach::Machine(host));
        self.cluster.kill_machine(host, false);
    }

    /// A host vanishes without closing any connection.
    pub fn power_off_host(&mut self, host: usize) {
        self.note(&format!("m{host} is powered off"), Reach::Machine(host));
        self.cluster.kill_machine(host, true);
    }

    /// Kills a coordinator, which closes its connections.
    pub fn kill_coordinator(&mut self, coordinator: usize) {
        self.note(&format!("c{coordinator} is killed"), Reach::Shared);
        self.cluster.kill_control(coordinator, false);
    }

    /// A coordinator vanishes without closing any connection.
    pub fn power_off_coordinator(&mut self, coordinator: usize) {
        self.note(&format!("c{coordinator} is powered off"), Reach::Shared);
        self.cluster.kill_control(coordinator, true);
    }

    /// Every host and coordinator loses power.
    pub fn black_out(&mut self) {
        self.cluster.world.fleet().for_each(|host| self.power_off_host(host));
        self.cluster.world.fleet_seats().for_each(|coordinator| self.power_off_coordinator(coordinator));
    }

    /// Kills one of a host's running workers, counted from the oldest.
    pub fn kill_worker(&mut self, host: usize, worker: usize) {
        self.note(&format!("worker {worker} of m{host} is killed"), Reach::Workers);
        self.cluster.end_worker(self.workers_of(host)[worker], true);
    }

    /// A host is told that it will be preempted. Once it has exited, it is started again.
    pub fn give_notice(&mut self, host: usize) {
        self.note(&format!("m{host} gets its notice"), Reach::Machine(host));
        let agent = self.cluster.world.machines[host].process.expect("the host runs");
        self.cluster.world.after(ms(1), Event::Agent(agent, agent::Input::Notice));
    }

    /// One worker is told that it will be preempted.
    pub fn give_worker_notice(&mut self, host: usize, worker: usize) {
        self.note(&format!("worker {worker} of m{host} gets its notice"), Reach::Workers);
        let pid = self.workers_of(host)[worker];
        self.user(host, worker).noticed = true;
        let id = self.cluster.workers[pid].as_ref().expect("it runs").id;
        self.cluster.world.oracle.notices.give(self.cluster.world.now, &id);
        self.cluster.world.after(ms(1), Event::Worker(pid, worker::Input::Poke));
    }

    /// The next `apply` of one worker gets a bit wrong.
    pub fn make_drift(&mut self, host: usize, worker: usize) {
        self.note(&format!("worker {worker} of m{host} will drift"), Reach::Workers);
        self.user(host, worker).drifts = true;
    }

    /// One worker gets a bit wrong in the next step that it replays with a saved hash of the result.
    pub fn spoil_next_replay(&mut self, host: usize, worker: usize) {
        self.note(&format!("worker {worker} of m{host} will replay wrongly"), Reach::Workers);
        self.user(host, worker).faulty_replays += 1;
    }

    /// Resets a host's connections to the coordinators. What is on its way is lost.
    pub fn reset_links(&mut self, host: usize) {
        self.note(&format!("the links of m{host} are reset"), Reach::Machine(host));
        let Cluster { world, agents, .. } = &mut self.cluster;
        let agent = world.machines[host].process.and_then(|pid| agents[pid].as_ref());
        agent.into_iter().flat_map(|agent| agent.connections()).for_each(|connection| world.reset(connection));
    }

    pub(super) fn user(&mut self, host: usize, worker: usize) -> &mut worker::User {
        let pid = self.workers_of(host)[worker];
        &mut self.cluster.workers[pid].as_mut().expect("it runs").user
    }

    pub(super) fn workers_of(&self, host: usize) -> Vec<Pid> {
        let agent = self.cluster.world.machines[host].process;
        let is_there = |pid: &Pid| self.cluster.workers[*pid].as_ref().is_some_and(|it| Some(it.agent()) == agent);
        (0..self.cluster.workers.len()).filter(is_there).collect()
    }
}

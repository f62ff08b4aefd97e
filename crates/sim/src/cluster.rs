//! The processes of one run: starting them, handing them their events, and ending them.

use instep_protocol::WorkerId;

use crate::agent::{self, Agent};
use crate::control::{Control, Packet};
use crate::nemesis::Nemesis;
use crate::oracle::broken;
use crate::progress::Progress;
use crate::worker::{self, Arena, SOCKET_DELAY, Worker};
use crate::world::{Event, Node, Pid, World, ms, trace};
use crate::{Promise, Tally, Verbosity, Violation};

/// Every other limit is in virtual time, which a storm of messages can keep from passing.
const MOST_EVENTS: u64 = 5_000_000;

pub struct Cluster {
    pub world: World,
    /// By pid; `None` once it is dead.
    pub agents: Vec<Option<Agent>>,
    pub workers: Vec<Option<Worker>>,
    pub controls: Vec<Option<Control>>,
    pub nemesis: Nemesis,
    pub progress: Progress,
}

impl Cluster {
    pub fn new(seed: u64, verbosity: Verbosity) -> Self {
        let mut world = World::new(seed, verbosity);
        trace!(world, Story, "{:?}", world.scenario);
        (0..world.seats.len()).for_each(|seat| world.within(ms(100), Event::Seat(seat)));
        for machine in 0..world.machines.len() {
            let latest = if world.one_in(5) { world.scenario.storm } else { ms(100) };
            world.within(latest, Event::Boot(machine));
        }
        world.within(ms(1_500), Event::Nemesis { recurring: true });
        world.after(ms(100), Event::Inspect);
        let (agents, workers, controls, nemesis, progress) = Default::default();
        Self { world, agents, workers, controls, nemesis, progress }
    }

    pub fn run(mut self) -> Result<Tally, Violation> {
        let mut events = 0;
        while self.world.violation.is_none() && !self.progress.is_done {
            let event = self.world.next_event().expect("inspections never end");
            self.dispatch(event);
            events += 1;
            if events > MOST_EVENTS {
                self.world.check(broken(Promise::Bounded, format!("the run takes more than {MOST_EVENTS} events")));
            }
        }
        if self.world.violation.is_some() {
            self.controls
                .iter()
                .flatten()
                .for_each(|it| trace!(self.world, Story, "c{}: {:?}", it.seat, it.machine.status().hosts));
            self.agents.iter().flatten().for_each(|it| trace!(self.world, Messages, "{:?}", it.host));
        }
        let World { mut tally, violation, oracle, now, .. } = self.world;
        tally.add("events", events);
        tally.add("runs with over a tenth of the most events", u64::from(events > MOST_EVENTS / 10));
        tally.add("steps", oracle.applied().0);
        tally.add("virtual seconds", now.as_secs());
        violation.map_or(Ok(tally), Err)
    }

    fn dispatch(&mut self, event: Event) {
        let world = &mut self.world;
        match event {
            Event::Agent(pid, input) => {
                let Some(agent) = &mut self.agents[pid] else { return };
                let (machine, until) = (agent.machine, world.machines[agent.machine].paused_until);
                if world.now <= until {
                    return world.hold(until, input.source(), Event::Agent(pid, input));
                }
                agent.handle(world, input);
                if agent.exited {
                    self.see_off(machine);
                }
            }
            Event::Worker(pid, input) => {
                let Some(worker) = &mut self.workers[pid] else { return };
                let until = world.arenas[pid].paused_until;
                if world.now <= until {
                    let source = usize::from(matches!(input, worker::Input::Told(_)));
                    return world.hold(until, source, Event::Worker(pid, input));
                }
                worker.handle(world, input);
                if let Some(failed) = worker.exit {
                    self.end_worker(pid, failed);
                }
            }
            Event::Control(pid, input) => {
                let Some(control) = &mut self.controls[pid] else { return };
                let until = world.seats[control.seat].paused_until;
                if world.now <= until {
                    return world.hold(until, input.source(), Event::Control(pid, input));
                }
                control.handle(world, input);
            }
            Event::Ledger(call) => world.serve_ledger(call),
            Event::Boot(machine) => self.boot(machine),
            Event::Seat(seat) if !world.scenario.embedded => self.seat(seat),
            Event::Seat(_) => {}
            Event::Launch(agent) => self.launch(agent),
            Event::Nemesis { recurring } => self.strike(recurring),
            Event::Inspect => self.inspect(),
        }
    }

    fn boot(&mut self, machine: usize) {
        let (world, pid) = (&mut self.world, self.agents.len());
        if world.machines[machine].process.is_some() {
            return;
        }
        trace!(world, Story, "m{machine} starts a{pid}");
        world.machines[machine].process = Some(pid);
        world.homes.push(machine);
        self.agents.push(Some(Agent::start(world, pid, machine)));
        if world.scenario.embedded {
            self.seat(0);
        }
    }

    fn seat(&mut self, seat: usize) {
        let (world, pid) = (&mut self.world, self.controls.len());
        if world.seats[seat].process.is_none() {
            trace!(world, Story, "c{seat} starts");
            world.seats[seat].process = Some(pid);
            self.controls.push(Some(Control::start(world, pid, seat)));
        }
    }

    fn launch(&mut self, agent: Pid) {
        let (world, pid) = (&mut self.world, self.workers.len());
        let Some(agent) = &mut self.agents[agent] else { return };
        agent.launched += 1;
        world.arenas.push(Arena { paused_until: world.machines[agent.machine].paused_until, ..Arena::default() });
        self.workers.push(Some(Worker::start(world, pid, WorkerId { host: agent.id, serial: agent.launched })));
    }

    pub fn end_worker(&mut self, pid: Pid, failed: bool) {
        let Some(worker) = self.workers[pid].take() else { return };
        trace!(self.world, Story, "{} ends, failed: {failed}", worker::name(&worker.id));
        let gone = agent::Input::Gone { serial: worker.id.serial, failed };
        self.world.after(SOCKET_DELAY, Event::Agent(worker.agent(), gone));
    }

    /// An agent has exited of its own accord. Its machine is started again, as a scheduler would.
    fn see_off(&mut self, machine: usize) {
        trace!(self.world, Story, "m{machine} exits");
        self.progress.has_exited(machine, &self.world);
        self.kill_machine(machine, false);
        let latest = if self.nemesis.shields(machine, &self.world) { ms(10) } else { ms(1_000) };
        self.world.within(latest, Event::Boot(machine));
    }

    /// A machine that dies `silently` closes no connection.
    pub fn kill_machine(&mut self, machine: usize, silently: bool) {
        let world = &mut self.world;
        let Node { process: Some(pid), .. } = std::mem::take(&mut world.machines[machine]) else { return };
        let Some(agent) = self.agents[pid].take() else { return };
        agent.settle_writes(world);
        agent.connections().filter(|_| !silently).for_each(|connection| world.send_up(connection, Packet::Closed));
        self.workers.iter_mut().for_each(|worker| drop(worker.take_if(|worker| worker.agent() == pid)));
        if world.scenario.embedded {
            self.kill_control(0, false);
        }
    }

    pub fn kill_control(&mut self, seat: usize, silently: bool) {
        let Node { process: Some(pid), .. } = std::mem::take(&mut self.world.seats[seat]) else { return };
        self.controls[pid] = None;
        if !silently {
            self.close_orphaned_links();
        }
    }

    pub fn close_orphaned_links(&mut self) {
        for connection in self.agents.iter().flatten().flat_map(Agent::connections) {
            if self.controls[self.world.net.connections[connection].control].is_none() {
                self.world.send_down(connection, None);
            }
        }
    }

    /// The coordinator in the newest term, among those that think they lead.
    pub fn leader(&self) -> Option<&Control> {
        let leaders = self.controls.iter().flatten().filter(|control| control.machine.is_leader());
        leaders.max_by_key(|control| control.machine.record().term)
    }
}

//! The processes of one run: starting them, handing them their events, and ending them.

use instep_protocol::WorkerId;
use instep_protocol::message::DecisionKind;

use crate::agent::{self, Agent};
use crate::control::{Control, Packet};
use crate::ledger::LedgerId;
use crate::nemesis::Nemesis;
use crate::oracle::broken;
use crate::progress::Progress;
use crate::worker::{self, Arena, SOCKET_DELAY, Worker};
use crate::world::{Event, Pid, World, ms, trace};
use crate::{Mix, Promise, Verbosity, Violation};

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
    pub fn new(seed: u64, mix: &Mix, verbosity: Verbosity) -> Self {
        let mut world = World::new(seed, mix, verbosity);
        trace!(world, Story, "{:?}", world.scenario);
        trace!(world, Story, "{:?}", world.finishing);
        world.bad_version.iter().for_each(|bad| trace!(world, Story, "{bad:?}"));
        world.fleet_seats().for_each(|seat| world.within(ms(100), Event::Seat(seat)));
        for machine in world.fleet() {
            let latest = if world.one_in(5) { world.scenario.storm } else { ms(100) };
            world.within(latest, Event::Boot(machine));
        }
        world.fault_within(ms(1_500), Event::Nemesis { recurring: true });
        world.after(ms(100), Event::Inspect);
        if !world.scenario.embedded {
            world.decide(DecisionKind::Init, false);
        }
        Self::of(world)
    }

    /// A cluster in which no process has started.
    pub fn of(world: World) -> Self {
        let (agents, workers, controls, nemesis, progress) = Default::default();
        Self { world, agents, workers, controls, nemesis, progress }
    }

    pub fn run(&mut self) -> Result<(), Violation> {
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
                .for_each(|it| trace!(self.world, Story, "c{}: {:?}", it.seat, it.machine.status()));
            self.agents.iter().flatten().for_each(|it| trace!(self.world, Messages, "{:?}", it.host));
        }
        let World { tally, violation, oracle, now, .. } = &mut self.world;
        tally.add("events", events);
        tally.add("runs with over a tenth of the most events", u64::from(events > MOST_EVENTS / 10));
        tally.add("steps given up by an operator", oracle.steps_given_up);
        tally.add("steps applied before their receipts", oracle.applied_unsaved);
        if let Some(excuse) = oracle.fork {
            tally.add(excuse, 1);
        }
        tally.add("steps", oracle.applied().0);
        tally.add("virtual seconds", now.as_secs());
        violation.take().map_or(Ok(()), Err)
    }

    pub fn dispatch(&mut self, event: Event) {
        let world = &mut self.world;
        let Some(event) = world.await_processor(event) else { return };
        match event {
            Event::Dequeued(_) => unreachable!("an event waits for one turn"),
            Event::Agent(pid, input) => {
                let Some(agent) = &mut self.agents[pid] else { return };
                let (machine, until) = (agent.machine, world.machines[agent.machine].paused_until);
                if world.now <= until {
                    return world.hold(until, input.source(), Event::Agent(pid, input));
                }
                agent.handle(world, input);
                if agent.exited {
                    let why = agent.turned_away.take();
                    self.see_off(machine, why);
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
            Event::Store(call) => world.serve_store(*call),
            Event::LatePut(put) => drop(world.land_put(&put)),
            Event::Sequel(sequel) => self.play_sequel(sequel),
            Event::Boot(machine) => self.boot(machine),
            Event::Seat(seat) if !world.scenario.embedded => self.seat(seat),
            Event::Seat(_) => {}
            Event::Launch(agent) => self.launch(agent),
            Event::Nemesis { recurring } => self.strike(recurring),
            Event::Inspect => self.inspect(),
            Event::Nothing => {}
        }
    }

    pub fn boot(&mut self, machine: usize) {
        let (world, pid) = (&mut self.world, self.agents.len());
        if world.machines[machine].process.is_some() || !world.may_boot(machine) {
            return;
        }
        let hung_until = world.storage.disks[machine].hung_until;
        if world.now < hung_until {
            return world.at(hung_until + ms(1), Event::Boot(machine));
        }
        trace!(world, Story, "m{machine} starts a{pid} on disk {}", world.storage.disks[machine].id);
        let node = &mut world.machines[machine];
        node.process = Some(pid);
        node.troubled_until = node.troubled_until.max(world.now);
        world.homes.push(machine);
        self.agents.push(Some(Agent::start(world, pid, machine)));
        if let Some(seat) = world.embedded_seat(machine) {
            self.seat(seat);
        }
    }

    pub fn seat(&mut self, seat: usize) {
        let (world, pid) = (&mut self.world, self.controls.len());
        if world.seats[seat].process.is_none() {
            trace!(world, Story, "c{seat} starts");
            world.seats[seat].process = Some(pid);
            world.unsettled_until = world.unsettled_until.max(world.now);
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
    fn see_off(&mut self, machine: usize, turned_away: Option<String>) {
        trace!(self.world, Story, "m{machine} exits: {turned_away:?}");
        self.kill_machine(machine, false);
        if machine == self.world.stray_machine() {
            return;
        }
        match turned_away {
            Some(_) => self.tend_rejected_disk(machine),
            None => self.progress.has_exited(machine, &self.world),
        }
        self.world.within(ms(1_000), Event::Boot(machine));
    }

    /// A machine that dies `silently` closes no connection.
    pub fn kill_machine(&mut self, machine: usize, silently: bool) {
        let world = &mut self.world;
        let Some(pid) = world.machines[machine].end() else { return };
        let Some(agent) = self.agents[pid].take() else { return };
        self.progress.agents_ended.insert(agent.id.disk, world.now);
        agent.settle_writes(world);
        agent.connections().filter(|_| !silently).for_each(|connection| world.send_up(connection, Packet::Closed));
        self.workers.iter_mut().for_each(|worker| drop(worker.take_if(|worker| worker.agent() == pid)));
        if let Some(seat) = world.embedded_seat(machine) {
            self.kill_control(seat, false);
        }
    }

    pub fn kill_control(&mut self, seat: usize, silently: bool) {
        let Some(pid) = self.world.seats[seat].end() else { return };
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

    /// The coordinator that thinks it leads, and whose claim is the last in the fleet's ledger if several do.
    pub fn leader(&self) -> Option<&Control> {
        let claim = self.world.ledgers[LedgerId::FLEET.0].state.claims.back();
        let leaders = self.fleet_controls().filter(|control| control.machine.is_leader());
        leaders.max_by_key(|control| (control.machine.record().claims.back() == claim, control.machine.record().term))
    }

    pub fn fleet_controls(&self) -> impl Iterator<Item = &Control> {
        self.world.fleet_seats().filter_map(|seat| self.controls[self.world.seats[seat].process?].as_ref())
    }
}

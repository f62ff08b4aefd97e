//! What is done to the cluster while the storm lasts. Faults that destroy data are in `losses`.

mod losses;

use std::time::Duration;

use instep_protocol::membership::Limits;
use instep_protocol::message::Command;
use instep_protocol::{Step, Time};

use crate::cluster::Cluster;
use crate::scenario::pick;
use crate::worker::{self, Mistake, Whim};
use crate::world::{Event, Pid, World, ms, trace};
use crate::{agent, control};

macro_rules! faults {
    ($($(#[$doc:meta])* $fault:ident,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Fault { $($(#[$doc])* $fault,)* }

        impl Fault {
            pub const ALL: [Self; [$(Self::$fault),*].len()] = [$(Self::$fault),*];

            fn name(self) -> &'static str {
                match self { $(Self::$fault => concat!("fault: ", stringify!($fault)),)* }
            }
        }
    };
}

faults! {
    KillWorker,
    PauseWorker,
    NoticeWorker,
    Mistake,
    Dawdle,
    Abandon,
    Aside,
    Drift,
    KillMachine,
    PauseMachine,
    NoticeMachine,
    KillCoordinator,
    PauseCoordinator,
    /// Every process at once.
    Blackout,
    /// One or both ways between two nodes.
    Cut,
    /// One node from all others.
    Isolate,
    ResetLink,
    ResetPeers,
    LedgerDown,
    LedgerFlaky,
    /// It comes back old or empty.
    LedgerBack,
    StoreDown,
    DiskFull,
    DiskStuck,
    /// A machine comes back with its disk old, damaged or empty.
    DiskLoss,
    /// Every machine comes back with an empty disk.
    NewFleet,
    Resize,
    Evict,
}

impl Fault {
    fn is_momentary(self) -> bool {
        use Fault::*;
        matches!(self, KillWorker | NoticeWorker | Mistake | Abandon | Drift | ResetLink | ResetPeers | Resize | Evict)
    }
}

#[derive(Default)]
pub struct Nemesis {
    /// When the last fault ends.
    pub troubled_until: Time,
    /// More was destroyed than the job can survive, so it may wait with `DataLost`.
    pub went_too_far: bool,
    /// A disk has come back under its old name without all that it had.
    has_lying_disks: bool,
    /// A machine that is spared until this step is applied: see `losses`.
    witness: Option<(usize, Step)>,
}

impl Nemesis {
    fn witness(&self, world: &World) -> Option<usize> {
        self.witness.filter(|(_, until)| world.oracle.applied() < *until).map(|(machine, _)| machine)
    }

    pub fn shields(&self, machine: usize, world: &World) -> bool {
        self.witness(world) == Some(machine)
    }
}

/// A pause is never made longer, since the events that are held for its end would then be overtaken.
fn pause(end: &mut Time, now: Time, until: Time) {
    if *end < now {
        *end = until;
    }
}

impl Cluster {
    pub fn strike(&mut self, recurring: bool) {
        let world = &mut self.world;
        if world.now > world.scenario.storm || world.scenario.faults.is_empty() {
            return;
        }
        // Bursts put one fault into the recovery from another.
        let gap = if world.one_in(4) { ms(20) } else { 2 * world.scenario.fault_gap };
        if recurring {
            world.within(gap, Event::Nemesis { recurring });
        }
        self.back_up_a_disk();
        // A drifted replica that outlives all sound ones is the only truth there is, so each drift is seen out first.
        if self.workers.iter().flatten().any(|worker| worker.user.drifts || worker.user.drifted.is_some()) {
            return;
        }
        let world = &mut self.world;
        let fault = pick(&mut world.rng, &world.scenario.faults);
        let longest = ms(pick(&mut world.rng, &[30, 300, 1_000, 1_000, 3_000, 3_000, 12_000]));
        let time = world.up_to(longest.min(world.scenario.longest_fault)) + ms(1);
        if let Some(whom) = self.inflict(fault, time) {
            trace!(self.world, Story, "FAULT {fault:?} of {whom}, for {time:?}");
            self.world.count(fault.name());
            let lasts = if fault.is_momentary() { Duration::ZERO } else { time };
            self.nemesis.troubled_until = self.nemesis.troubled_until.max(self.world.now + lasts);
        }
    }

    /// Returns its victim, or `None` if the fault can't happen now.
    fn inflict(&mut self, fault: Fault, time: Duration) -> Option<String> {
        let until = Time::from_micros((self.world.now + time).as_micros() as u64);
        match fault {
            Fault::KillWorker | Fault::PauseWorker | Fault::NoticeWorker | Fault::Drift => {
                self.hit_worker(fault, until)
            }
            Fault::Mistake | Fault::Dawdle | Fault::Abandon | Fault::Aside => self.sway_user(fault, time),
            Fault::KillMachine | Fault::PauseMachine | Fault::NoticeMachine | Fault::DiskFull | Fault::DiskStuck => {
                self.hit_machine(fault, until)
            }
            Fault::KillCoordinator | Fault::PauseCoordinator => self.hit_coordinator(fault, until),
            Fault::Cut | Fault::Isolate | Fault::ResetLink | Fault::ResetPeers => self.hit_network(fault, until),
            Fault::Resize | Fault::Evict => self.operate(fault),
            Fault::Blackout => {
                self.black_out(time);
                Some("all".into())
            }
            Fault::LedgerBack => self.rewind_ledger(time),
            Fault::DiskLoss => self.lose_disk(until),
            Fault::NewFleet => self.lose_fleet(time),
            Fault::LedgerDown | Fault::LedgerFlaky | Fault::StoreDown => {
                let World { ledger, shelves, scenario, .. } = &mut self.world;
                let end = match fault {
                    Fault::LedgerDown => &mut ledger.down_until,
                    Fault::LedgerFlaky => Some(&mut ledger.flaky_until).filter(|_| scenario.shared_ledger)?,
                    _ => Some(&mut shelves.store_down_until).filter(|_| scenario.has_store())?,
                };
                *end = until.max(*end);
                Some("all".into())
            }
        }
    }

    fn any_worker(&mut self) -> Option<Pid> {
        let alive: Vec<Pid> = (0..self.workers.len()).filter(|pid| self.workers[*pid].is_some()).collect();
        self.world.rng.choice(alive)
    }

    fn any_machine(&mut self) -> Option<usize> {
        let machine = self.world.rng.usize(..self.world.machines.len());
        (!self.nemesis.shields(machine, &self.world)).then_some(machine)
    }

    fn hit_worker(&mut self, fault: Fault, until: Time) -> Option<String> {
        let pid = self.any_worker()?;
        let undisturbed =
            self.workers.iter().flatten().all(|worker| worker.user.whim.is_none() && !worker.user.noticed);
        let (world, worker) = (&mut self.world, self.workers[pid].as_mut()?);
        let name = worker::name(&worker.id);
        match fault {
            Fault::KillWorker => self.end_worker(pid, true),
            Fault::PauseWorker => pause(&mut world.arenas[pid].paused_until, world.now, until),
            Fault::NoticeWorker => {
                worker.user.noticed = true;
                world.after(ms(1), Event::Worker(pid, worker::Input::Poke));
            }
            _ => {
                // Only where others can outvote it, and between steps, as a faulty `apply` would.
                let [first, .., last] = world.oracle.log().last_chunk::<3>()?;
                let settled = first.at > self.nemesis.troubled_until && first.epoch == last.epoch && undisturbed;
                if !settled || last.members < 3 || worker.applied() != last.step || world.scenario.ends() {
                    return None;
                }
                worker.user.drifts = true;
            }
        }
        Some(name)
    }

    fn sway_user(&mut self, fault: Fault, time: Duration) -> Option<String> {
        let pid = self.any_worker()?;
        let (rng, worker) = (&mut self.world.rng, self.workers[pid].as_mut()?);
        worker.user.whim = Some(match fault {
            Fault::Mistake => Whim::Err(pick(rng, &Mistake::ALL), pick(rng, &[1, 1, 2, 3])),
            Fault::Dawdle => Whim::Dawdle(time.min(ms(3_000))),
            Fault::Aside => Whim::Aside(time),
            _ => Whim::Abandon,
        });
        Some(format!("{} ({:?})", worker::name(&worker.id), worker.user.whim?))
    }

    fn hit_machine(&mut self, fault: Fault, until: Time) -> Option<String> {
        let machine = self.any_machine()?;
        let world = &mut self.world;
        let (agent, disk) = (world.machines[machine].process?, &mut world.shelves.disks[machine]);
        match fault {
            Fault::DiskFull => disk.full_until = disk.full_until.max(until),
            Fault::DiskStuck => disk.stuck_until = disk.stuck_until.max(until),
            Fault::NoticeMachine => world.after(ms(1), Event::Agent(agent, agent::Input::Notice)),
            Fault::PauseMachine => {
                let now = world.now;
                let pause = |end: &mut Time| pause(end, now, until);
                pause(&mut world.machines[machine].paused_until);
                if world.scenario.embedded {
                    pause(&mut world.seats[0].paused_until);
                }
                // Sometimes only the agent stops.
                let whole = !world.one_in(4);
                let crew = self.workers.iter().zip(&mut world.arenas);
                crew.filter(|(worker, _)| whole && worker.as_ref().is_some_and(|worker| worker.agent() == agent))
                    .for_each(|(_, arena)| pause(&mut arena.paused_until));
            }
            _ => {
                let silently = world.one_in(2);
                world.at(until, Event::Boot(machine));
                self.kill_machine(machine, silently);
            }
        }
        Some(format!("m{machine}/a{agent}"))
    }

    fn hit_coordinator(&mut self, fault: Fault, until: Time) -> Option<String> {
        let (leading, guarded) = (self.leader().map(|leader| leader.seat), self.nemesis.witness(&self.world).is_some());
        let world = &mut self.world;
        let seat = leading.filter(|_| !world.one_in(4)).unwrap_or_else(|| world.rng.usize(..world.seats.len()));
        world.seats[seat].process.filter(|_| !world.scenario.embedded)?;
        if fault == Fault::PauseCoordinator {
            pause(&mut world.seats[seat].paused_until, world.now, until);
        } else {
            let silently = world.one_in(2) && !guarded;
            world.at(until, Event::Seat(seat));
            self.kill_control(seat, silently);
        }
        Some(format!("c{seat}"))
    }

    fn hit_network(&mut self, fault: Fault, until: Time) -> Option<String> {
        let (machine, witness) = (self.any_machine()?, self.nemesis.witness(&self.world));
        let world = &mut self.world;
        // Only a shared ledger is across the network.
        let nodes = world.net.ledger() + usize::from(world.scenario.shared_ledger);
        let (a, b) = (world.rng.usize(..nodes), world.rng.usize(..nodes));
        match fault {
            _ if world.scenario.embedded => return None,
            Fault::ResetLink => {
                let agent = self.agents[world.machines[machine].process?].as_ref()?;
                let connection = world.rng.choice(agent.connections().collect::<Vec<_>>())?;
                world.reset(connection);
                return Some(format!("m{machine} to c{}", world.net.connections[connection].seat));
            }
            Fault::ResetPeers => {
                (0..world.machines.len()).for_each(|peer| world.net.reset_peers(peer, machine));
                return Some(format!("m{machine}"));
            }
            _ => {}
        }
        let others = if fault == Fault::Isolate { 0..nodes } else { b..b + 1 };
        if witness.is_some_and(|witness| witness == a || others.contains(&witness)) {
            return None;
        }
        let (out, back) = pick(&mut world.rng, &[(true, true), (true, true), (true, false), (false, true)]);
        for other in others.clone().filter(|other| *other != a) {
            [(out, a, other), (back, other, a)]
                .into_iter()
                .filter(|way| way.0)
                .for_each(|(_, from, to)| world.net.cut(from, to, until));
        }
        Some(format!("node {a} and nodes {others:?}, out: {out}, back: {back}"))
    }

    fn operate(&mut self, fault: Fault) -> Option<String> {
        let (pid, seat) = (self.any_worker()?, self.leader()?.seat);
        let world = &mut self.world;
        let command = if fault == Fault::Evict {
            Command::Evict(self.workers[pid].as_ref()?.id.to_string())
        } else {
            let min_workers = world.rng.u32(1..=world.scenario.workers());
            let limits = Limits { min_workers, max_workers: world.rng.u32(min_workers..=world.scenario.workers()) };
            Command::Resize { min_workers: Some(limits.min_workers), max_workers: Some(limits.max_workers) }
        };
        let what = format!("{command:?}");
        world.after(ms(1), Event::Control(world.seats[seat].process?, control::Input::Command(command)));
        Some(what)
    }

    fn black_out(&mut self, longest: Duration) {
        for machine in 0..self.world.machines.len() {
            self.kill_machine(machine, true);
            let latest = if self.nemesis.shields(machine, &self.world) { Duration::ZERO } else { longest };
            self.world.within(latest, Event::Boot(machine));
        }
        for seat in 0..self.world.seats.len() {
            self.kill_control(seat, true);
            self.world.within(longest, Event::Seat(seat));
        }
    }
}

//! What is done to the cluster while the storm lasts. Faults that destroy data are in `losses`, and what people do is
//! in `mistakes`.

mod losses;
mod mistakes;

use std::time::Duration;

use instep_protocol::Time;
use instep_protocol::membership::Limits;
use instep_protocol::message::Command;

pub use self::mistakes::Sequel;
use crate::cluster::Cluster;
use crate::ledger::LedgerId;
use crate::lines::{Line, Route};
use crate::scenario::{MINUTES, pick};
use crate::storage::Quota;
use crate::worker::{self, Mistake, Whim};
use crate::world::{Event, Pid, ms, trace};
use crate::{agent, control};

macro_rules! faults {
    ($($(#[$doc:meta])* $fault:ident,)*) => {
        /// A kind of fault.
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
    /// A worker is stuck in its own code while its process lives.
    Hang,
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
    /// It comes back just as a paused leader left it.
    PausedRestore,
    StoreDown,
    /// It answers with errors, and may take the requests all the same.
    StoreFlaky,
    /// It answers most requests with SlowDown.
    SlowDown,
    /// The line to the store, or that between the hosts, is so thin that the state takes seconds or minutes.
    ThinLine,
    /// It loses or damages objects or commit records.
    StoreDamage,
    /// Every read of one object ends in an error, for ever.
    UnreadableObject,
    /// It comes back old or empty.
    StoreBack,
    /// It has little or no room left.
    StoreFull,
    DiskFull,
    DiskStuck,
    /// Several disks stall, too briefly to count as stuck.
    DisksLate,
    /// Reads don't return either.
    DiskHung,
    /// A machine comes back with its disk old, damaged or empty.
    DiskLoss,
    /// Every machine comes back with an empty disk.
    NewFleet,
    Resize,
    Evict,
    StrayRun,
    SecondLedger,
    WrongStore,
    UnsharedStore,
    /// The same happens under a running host.
    RemountedStore,
    SwapDisk,
    ChangeStore,
    AcceptLoss,
}

impl std::str::FromStr for Fault {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let fault = Self::ALL.into_iter().find(|fault| format!("{fault:?}") == name);
        fault.ok_or_else(|| format!("the faults are {:?}", Self::ALL))
    }
}

impl Fault {
    /// Whether the everyday sweep has it. A new kind of fault is an everyday one unless it is named here.
    pub fn is_everyday(self) -> bool {
        !matches!(self, Self::SecondLedger | Self::StrayRun | Self::StoreBack | Self::ChangeStore)
    }

    fn is_momentary(self) -> bool {
        use Fault::*;
        let of_workers = matches!(self, KillWorker | NoticeWorker | Mistake | Abandon | Drift | Resize | Evict);
        of_workers || matches!(self, ResetLink | ResetPeers | StoreDamage | UnreadableObject | DisksLate)
    }

    /// It matters only if it outlasts a takeover.
    fn is_slow(self) -> bool {
        matches!(self, Self::StrayRun | Self::SecondLedger | Self::PausedRestore)
    }
}

/// What a fault has touched.
struct Victim {
    name: String,
    reach: Reach,
}

#[derive(Clone, Copy)]
pub enum Reach {
    /// Workers alone. Their hosts still answer.
    Workers,
    /// One worker, whose hang is no excuse for keeping data.
    HungWorker,
    Machine(usize),
    /// Something that the whole job may depend on.
    Shared,
}

impl Victim {
    fn workers(name: String) -> Self {
        Self { name, reach: Reach::Workers }
    }

    fn machine(machine: usize, detail: &str) -> Self {
        Self { name: format!("m{machine} {detail}"), reach: Reach::Machine(machine) }
    }

    fn shared(name: impl Into<String>) -> Self {
        Self { name: name.into(), reach: Reach::Shared }
    }
}

#[derive(Default)]
pub struct Nemesis {
    /// When the last fault ends.
    pub troubled_until: Time,
    /// When the last one ends that is not a worker's hang.
    pub disturbed_until: Time,
    /// When the last one ends that is not confined to one machine.
    pub widespread_until: Time,
    /// The length of the fleet's ledger at its last backup.
    ledger_backup: usize,
    /// How often the storm has begun again.
    renewals: u32,
}

impl Nemesis {
    /// Something that the nemesis didn't time may hold the whole job up until then.
    pub fn note_trouble_until(&mut self, until: Time) {
        self.troubled_until = self.troubled_until.max(until);
        self.widespread_until = self.widespread_until.max(until);
    }
}

/// A pause is never made longer, since the events that are held for its end would then be overtaken.
pub fn pause(end: &mut Time, now: Time, until: Time) {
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
        let gap = if world.dice.faults.one_in(4) { ms(20) } else { 2 * world.scenario.fault_gap };
        if recurring {
            world.fault_within(gap, Event::Nemesis { recurring });
        }
        self.take_backups();
        // A drifted replica that outlives all sound ones is the only truth there is, so each drift is seen out first.
        if self.workers.iter().flatten().any(|worker| worker.user.drifts || worker.user.drifted.is_some()) {
            return;
        }
        let world = &mut self.world;
        let fault = pick(&mut world.dice.faults, &world.scenario.faults);
        let longest = ms(pick(&mut world.dice.faults, &[30, 300, 1_000, 1_000, 3_000, 3_000, 12_000]));
        let is_long = world.scenario.longest_fault == MINUTES && world.dice.faults.one_in(6);
        let mut time =
            world.dice.faults.up_to(if is_long { MINUTES } else { longest.min(world.scenario.longest_fault) }) + ms(1);
        if fault.is_slow() {
            time += world.dice.faults.up_to(ms(4_000));
        }
        // Long enough for the log to pile up, if the worker could hold it.
        if fault == Fault::Hang && world.dice.faults.one_in(16) {
            time += ms(45_000);
        }
        let Some(victim) = self.inflict(fault, time) else { return };
        trace!(self.world, Story, "FAULT {fault:?} of {}, for {time:?}", victim.name);
        let lasts = if fault.is_momentary() { Duration::ZERO } else { time };
        self.world.count("faults");
        self.world.count(fault.name());
        self.world.tally.add("faults that last over a minute", u64::from(lasts > ms(60_000)));
        self.world.tally.add("faults after an accepted loss", u64::from(self.world.tally.of("losses accepted") > 0));
        self.note_trouble(&victim.reach, self.world.now + lasts);
    }

    pub fn note_trouble(&mut self, reach: &Reach, until: Time) {
        let extend = |end: &mut Time| *end = until.max(*end);
        extend(&mut self.nemesis.troubled_until);
        if !matches!(reach, Reach::HungWorker) {
            extend(&mut self.nemesis.disturbed_until);
        }
        match reach {
            Reach::Machine(machine) => extend(&mut self.world.machines[*machine].troubled_until),
            Reach::Workers | Reach::HungWorker => extend(&mut self.nemesis.widespread_until),
            Reach::Shared => {
                extend(&mut self.nemesis.widespread_until);
                extend(&mut self.world.unsettled_until);
            }
        }
    }

    /// Faults begin again as an operator accepts a loss, in most runs and up to twice.
    pub fn renew_storm(&mut self) {
        if self.nemesis.renewals < 2 && !self.world.dice.faults.one_in(4) {
            self.nemesis.renewals += 1;
            self.world.scenario.storm = self.world.now + ms(5_000);
            self.world.fault_within(ms(3_000), Event::Nemesis { recurring: true });
        }
    }

    /// Returns `None` if the fault can't happen now.
    fn inflict(&mut self, fault: Fault, time: Duration) -> Option<Victim> {
        let until = Time::from_micros((self.world.now + time).as_micros() as u64);
        match fault {
            Fault::KillWorker | Fault::PauseWorker | Fault::NoticeWorker | Fault::Drift => {
                self.hit_worker(fault, until).map(Victim::workers)
            }
            Fault::Mistake | Fault::Dawdle | Fault::Abandon | Fault::Aside => {
                self.sway_user(fault, time).map(Victim::workers)
            }
            Fault::Hang => {
                let pid = self.any_worker()?;
                let worker = self.workers[pid].as_mut()?;
                worker.user.hangs_until = until.max(worker.user.hangs_until);
                Some(Victim { name: worker::name(&worker.id), reach: Reach::HungWorker })
            }
            Fault::StoreFull => {
                let id = self.job_store()?;
                let world = &mut self.world;
                let (room, is_known) =
                    (pick(&mut world.dice.faults, &[0, 100, 5_000, 1 << 20]), world.dice.faults.bool());
                let store = world.storage.store_mut(id);
                let until = until.max(store.quota.until);
                store.quota = Quota { bytes: store.contents.bytes() + room, until, is_known };
                Some(Victim::shared("all"))
            }
            Fault::KillMachine | Fault::PauseMachine | Fault::NoticeMachine => self.hit_machine(fault, until),
            Fault::DiskFull | Fault::DiskStuck | Fault::DiskHung => self.hit_machine(fault, until),
            Fault::DisksLate => self.delay_disks(),
            Fault::KillCoordinator | Fault::PauseCoordinator => self.hit_coordinator(fault, until).map(Victim::shared),
            Fault::Cut | Fault::Isolate | Fault::ResetLink | Fault::ResetPeers => self.hit_network(fault, until),
            Fault::Resize | Fault::Evict => self.operate(fault).map(Victim::workers),
            Fault::Blackout => {
                self.black_out(time);
                Some(Victim::shared("all"))
            }
            Fault::LedgerBack => Some(self.rewind_ledger(time)),
            Fault::PausedRestore => self.pause_across_restore(until),
            Fault::StoreDamage => self.damage_store(),
            Fault::UnreadableObject => self.spoil_object(),
            Fault::StoreBack => self.rewind_store(time),
            Fault::DiskLoss => self.lose_disk(until),
            Fault::NewFleet => self.lose_fleet(time),
            Fault::StrayRun => self.start_stray_run(until),
            Fault::SecondLedger => self.start_rival(until),
            Fault::WrongStore => self.give_wrong_store(until),
            Fault::UnsharedStore => self.unshare_store(until),
            Fault::RemountedStore => {
                self.job_store().filter(|_| !self.world.scenario.embedded)?;
                let machine = self.any_machine();
                self.remount_store(machine);
                self.world.at(until, Event::Sequel(Sequel::CorrectHost(machine)));
                Some(Victim::machine(machine, ""))
            }
            Fault::SwapDisk => self.swap_disk(until),
            Fault::ChangeStore => self.change_store(until),
            Fault::AcceptLoss => self.accept_loss_early(until),
            Fault::ThinLine => Some(self.thin_line(until)),
            Fault::LedgerDown | Fault::LedgerFlaky | Fault::StoreDown | Fault::StoreFlaky | Fault::SlowDown => {
                // The newest store may be the one that the job is moving to.
                let newest = self.world.storage.own_stores().last();
                let store = if self.world.dice.faults.one_in(3) { newest } else { self.job_store() };
                let world = &mut self.world;
                let ledger = &mut world.ledgers[LedgerId::FLEET.0];
                let end = match fault {
                    Fault::LedgerDown => &mut ledger.down_until,
                    Fault::LedgerFlaky => Some(&mut ledger.flaky_until).filter(|_| world.scenario.shared_ledger)?,
                    Fault::StoreDown => &mut world.storage.store_mut(store?).down_until,
                    Fault::SlowDown => &mut world.storage.store_mut(store?).slow_down_until,
                    _ => &mut world.storage.store_mut(store?).flaky_until,
                };
                *end = until.max(*end);
                Some(Victim::shared("all"))
            }
        }
    }

    fn thin_line(&mut self, until: Time) -> Victim {
        let world = &mut self.world;
        let route = if world.scenario.store && !world.dice.faults.one_in(3) { Route::Store } else { Route::Hosts };
        let seconds = pick(&mut world.dice.faults, &[0.3, 2., 15., 100.]);
        let bytes_per_second = (world.scenario.words * world.scenario.word_bytes) as f64 / seconds;
        let delay = ms(pick(&mut world.dice.faults, &[0, 100, 1_500])).min(until - world.now);
        let line = &mut world.lines.lines[route as usize];
        *line = Line { until: until.max(line.until), bytes_per_second, delay };
        Victim::shared(format!("{route:?}, on which the state takes {seconds} s"))
    }

    fn any_worker(&mut self) -> Option<Pid> {
        let alive: Vec<Pid> = (0..self.workers.len()).filter(|pid| self.workers[*pid].is_some()).collect();
        self.world.dice.faults.choice(alive)
    }

    fn any_machine(&mut self) -> usize {
        self.world.dice.faults.one_of(self.world.fleet())
    }

    fn hit_worker(&mut self, fault: Fault, until: Time) -> Option<String> {
        let pid = self.any_worker()?;
        let undisturbed =
            self.workers.iter().flatten().all(|worker| worker.user.whim.is_none() && !worker.user.noticed);
        let undisturbed = undisturbed && self.has_live_members();
        let (world, worker) = (&mut self.world, self.workers[pid].as_mut()?);
        let name = worker::name(&worker.id);
        match fault {
            Fault::KillWorker => self.end_worker(pid, true),
            Fault::PauseWorker => pause(&mut world.arenas[pid].paused_until, world.now, until),
            // Its program has a signal handler of its own.
            Fault::NoticeWorker if pid.is_multiple_of(3) => worker.user.whim = Some(Whim::Leave),
            Fault::NoticeWorker => {
                worker.user.noticed = true;
                world.oracle.notices.give(world.now, &worker.id);
                world.after(ms(1), Event::Worker(pid, worker::Input::Poke));
            }
            _ => {
                // Only where others can outvote it, and between steps, as a faulty `apply` would.
                let [first, .., last] = world.oracle.log().last_chunk::<3>()?;
                let settled = first.at > self.nemesis.troubled_until && first.epoch == last.epoch && undisturbed;
                // Receipts may lag behind a change of the members.
                let settled = settled && world.ledgers[LedgerId::FLEET.0].state.epoch() <= last.epoch;
                if !settled || last.members < 3 || worker.applied() < last.step || world.scenario.ends() {
                    return None;
                }
                worker.user.drifts = true;
            }
        }
        Some(name)
    }

    fn sway_user(&mut self, fault: Fault, time: Duration) -> Option<String> {
        let pid = self.any_worker()?;
        let (rng, worker) = (&mut self.world.dice.faults, self.workers[pid].as_mut()?);
        worker.user.whim = Some(match fault {
            Fault::Mistake => Whim::Err(pick(rng, &Mistake::ALL), pick(rng, &[1, 1, 2, 3])),
            Fault::Dawdle => Whim::Dawdle(time.min(ms(3_000))),
            Fault::Aside => Whim::Aside(time),
            _ => Whim::Abandon(if pid % 8 < 3 { u32::MAX } else { 1 }),
        });
        Some(format!("{} ({:?})", worker::name(&worker.id), worker.user.whim?))
    }

    fn hit_machine(&mut self, fault: Fault, until: Time) -> Option<Victim> {
        let machine = self.any_machine();
        let world = &mut self.world;
        let (agent, disk) = (world.machines[machine].process?, &mut world.storage.disks[machine]);
        match fault {
            Fault::DiskFull => disk.full_until = disk.full_until.max(until),
            Fault::DiskStuck => disk.stuck_until = disk.stuck_until.max(until),
            Fault::DiskHung => {
                disk.stuck_until = disk.stuck_until.max(until);
                disk.hung_until = disk.hung_until.max(until);
            }
            Fault::NoticeMachine => world.after(ms(1), Event::Agent(agent, agent::Input::Notice)),
            Fault::PauseMachine => {
                let now = world.now;
                let pause = |end: &mut Time| pause(end, now, until);
                pause(&mut world.machines[machine].paused_until);
                if world.scenario.embedded {
                    pause(&mut world.seats[0].paused_until);
                }
                // Sometimes only the agent stops.
                let whole = !world.dice.faults.one_in(4);
                let crew = self.workers.iter().zip(&mut world.arenas);
                crew.filter(|(worker, _)| whole && worker.as_ref().is_some_and(|worker| worker.agent() == agent))
                    .for_each(|(_, arena)| pause(&mut arena.paused_until));
            }
            _ => {
                let silently = world.dice.faults.one_in(2);
                world.at(until, Event::Boot(machine));
                self.kill_machine(machine, silently);
            }
        }
        self.note_trouble(&Reach::Machine(machine), until);
        Some(Victim::machine(machine, &format!("a{agent}")))
    }

    /// The hosts don't count as troubled, since the job must wait for their disks and keep its copies on them.
    fn delay_disks(&mut self) -> Option<Victim> {
        let world = &mut self.world;
        let until = world.now + ms(1_000) + world.dice.faults.up_to(ms(3_000));
        let mut late = Vec::new();
        for machine in world.fleet() {
            let disk = &mut world.storage.disks[machine];
            // Two stalls in a row would be one long one.
            if disk.stuck_until + ms(1_000) < world.now && world.dice.faults.bool() {
                disk.stuck_until = until;
                late.push(machine);
                // A disk that has just failed can't show that it works again.
                let troubled_until = &mut world.machines[machine].troubled_until;
                if world.now < *troubled_until + ms(1_000) {
                    *troubled_until = until.max(*troubled_until);
                }
            }
        }
        self.note_trouble(&Reach::Workers, until);
        (!late.is_empty()).then(|| Victim::workers(format!("machines {late:?}, until {until:?}")))
    }

    fn hit_coordinator(&mut self, fault: Fault, until: Time) -> Option<String> {
        let leading = self.leader().map(|leader| leader.seat);
        let world = &mut self.world;
        let seat = leading
            .filter(|_| !world.dice.faults.one_in(4))
            .unwrap_or_else(|| world.dice.faults.one_of(world.fleet_seats()));
        world.seats[seat].process.filter(|_| !world.scenario.embedded)?;
        if fault == Fault::PauseCoordinator {
            pause(&mut world.seats[seat].paused_until, world.now, until);
        } else {
            let silently = world.dice.faults.one_in(2);
            world.at(until, Event::Seat(seat));
            self.kill_control(seat, silently);
        }
        Some(format!("c{seat}"))
    }

    fn hit_network(&mut self, fault: Fault, until: Time) -> Option<Victim> {
        let machine = self.any_machine();
        let world = &mut self.world;
        match fault {
            _ if world.scenario.embedded => return None,
            Fault::ResetLink => {
                let agent = self.agents[world.machines[machine].process?].as_ref()?;
                let connection = world.dice.faults.choice(agent.connections().collect::<Vec<_>>())?;
                world.reset(connection);
                return Some(Victim::machine(machine, &format!("to c{}", world.net.connections[connection].seat)));
            }
            Fault::ResetPeers => {
                world.fleet().for_each(|peer| world.net.reset_peers(peer, machine));
                return Some(Victim::machine(machine, ""));
            }
            _ => {}
        }
        // Only a shared ledger is across the network.
        let seats = world.fleet_seats().chain(world.seats[world.rival_seat()].process.map(|_| world.rival_seat()));
        let ledger = world.scenario.shared_ledger.then(|| world.net.ledger());
        let nodes: Vec<usize> = world.fleet().chain(seats.map(|seat| world.net.seat(seat))).chain(ledger).collect();
        let a = pick(&mut world.dice.faults, &nodes);
        let others = if fault == Fault::Isolate { nodes } else { vec![pick(&mut world.dice.faults, &nodes)] };
        let (out, back) = pick(&mut world.dice.faults, &[(true, true), (true, true), (true, false), (false, true)]);
        for &other in others.iter().filter(|other| **other != a) {
            [(out, a, other), (back, other, a)]
                .into_iter()
                .filter(|way| way.0)
                .for_each(|(_, from, to)| world.net.cut(from, to, until));
        }
        let name = format!("node {a} and nodes {others:?}, out: {out}, back: {back}");
        let fleet = world.fleet();
        if fault == Fault::Isolate && fleet.contains(&a) {
            return Some(Victim { name, reach: Reach::Machine(a) });
        }
        for machine in others.into_iter().chain([a]).filter(|node| fleet.contains(node)) {
            self.note_trouble(&Reach::Machine(machine), until);
        }
        Some(Victim::shared(name))
    }

    fn operate(&mut self, fault: Fault) -> Option<String> {
        let (pid, seat) = (self.any_worker()?, self.leader()?.seat);
        let world = &mut self.world;
        let command = if fault == Fault::Evict {
            Command::Evict(self.workers[pid].as_ref()?.id.to_string())
        } else {
            let min_workers = world.dice.faults.u32(1..=world.scenario.workers());
            let limits =
                Limits { min_workers, max_workers: world.dice.faults.u32(min_workers..=world.scenario.workers()) };
            Command::Resize { min_workers: Some(limits.min_workers), max_workers: Some(limits.max_workers) }
        };
        let what = format!("{command:?}");
        world.after(ms(1), Event::Control(world.seats[seat].process?, control::Input::Command(command)));
        Some(what)
    }

    fn black_out(&mut self, longest: Duration) {
        for machine in self.world.fleet() {
            self.kill_machine(machine, true);
            self.world.fault_within(longest, Event::Boot(machine));
        }
        for seat in self.world.fleet_seats() {
            self.kill_control(seat, true);
            self.world.fault_within(longest, Event::Seat(seat));
        }
    }
}

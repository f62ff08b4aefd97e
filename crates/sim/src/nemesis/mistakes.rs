//! What people do to a running job: a second run or coordinator, the wrong disk or store, and operators' decisions.

use std::time::Duration;

use instep_protocol::Time;
use instep_protocol::message::DecisionKind;

use super::{Victim, pause};
use crate::cluster::Cluster;
use crate::ledger::LedgerId;
use crate::storage::{Disk, DiskContents, FOREIGN_JOB, FOREIGN_STORE, StoreId, UNSHARED_STORE};
use crate::world::{Event, StoreMistake, ms, trace};

/// The id of the disk on which the foreign job ran.
const FOREIGN_DISK: u32 = 99;

/// The end of a fault that doesn't end by itself.
#[derive(Clone, Copy, Debug)]
pub enum Sequel {
    RestoreLedger(usize),
    EndStrayRun,
    EndRival,
    CorrectCoordinator(usize),
    CorrectHost(usize),
    ReturnDisk(usize),
}

impl Cluster {
    /// Someone runs one machine with a ledger of its own on the job's store.
    pub(super) fn start_stray_run(&mut self, until: Time) -> Option<Victim> {
        let machine = self.world.stray_machine();
        self.world.storage.store(self.world.operator.store?).contents.newest()?;
        self.world.machines[machine].process.is_none().then_some(())?;
        if self.world.dice.faults.one_in(2) {
            self.replace_disk(machine, DiskContents::default());
            self.world.restore_ledger(LedgerId::STRAY, 0, Duration::ZERO);
        }
        self.boot(machine);
        self.world.at(until, Event::Sequel(Sequel::EndStrayRun));
        Some(Victim::shared(format!("m{machine}{}", self.perhaps_pause_leader(until))))
    }

    /// Someone starts another coordinator for the hosts, on an empty ledger or on an old copy of the fleet's.
    pub(super) fn start_rival(&mut self, until: Time) -> Option<Victim> {
        let (seat, world) = (self.world.rival_seat(), &mut self.world);
        (!world.scenario.embedded && world.seats[seat].process.is_none()).then_some(())?;
        world.restore_ledger(LedgerId::RIVAL, 0, Duration::ZERO);
        let mut end = 0;
        if world.dice.faults.one_in(2) {
            let [fleet, rival, _] = &mut world.ledgers;
            end = if world.dice.faults.bool() { fleet.end() } else { world.dice.faults.usize(..=fleet.end()) };
            rival.copy_from(fleet, end);
        }
        world.at(until, Event::Sequel(Sequel::EndRival));
        self.seat(seat);
        Some(Victim::shared(format!("c{seat}, with {end} entries{}", self.perhaps_pause_leader(until))))
    }

    /// A replacement is often started because the first seems dead. This one wakes while the other still runs.
    fn perhaps_pause_leader(&mut self, until: Time) -> String {
        let Some(seat) = self.leader().map(|leader| leader.seat).filter(|_| self.world.dice.faults.one_in(2)) else {
            return String::new();
        };
        let world = &mut self.world;
        let wakes = Time::from_micros((world.now + (until - world.now) * 3 / 4).as_micros() as u64);
        if world.scenario.embedded {
            self.hit_machine(super::Fault::PauseMachine, wakes);
        } else {
            pause(&mut world.seats[seat].paused_until, world.now, wakes);
        }
        format!(", and c{seat} is paused until {wakes:?}")
    }

    /// A coordinator is restarted with no `--store`, an unused one, one that the job has had, or another job's.
    pub(super) fn give_wrong_store(&mut self, until: Time) -> Option<Victim> {
        let world = &mut self.world;
        let seat = world.dice.faults.one_of(world.fleet_seats());
        let store = if world.dice.faults.one_in(4) { Some(FOREIGN_STORE) } else { self.another_store()? };
        self.world.seats[seat].mistake = Some(StoreMistake::Flag(store));
        self.restart_coordinator(seat, ms(1));
        self.world.at(until, Event::Sequel(Sequel::CorrectCoordinator(seat)));
        Some(Victim::shared(format!("c{seat}, with {store:?}")))
    }

    /// Picks a store, or none, that is not the job's.
    fn another_store(&mut self) -> Option<Option<StoreId>> {
        let world = &mut self.world;
        let store = match world.dice.faults.u32(..5) {
            0 | 1 => None,
            2 | 3 => Some(world.storage.add_store()),
            _ => world.dice.faults.choice(world.storage.own_stores().collect::<Vec<_>>()),
        };
        (store != self.job_store()).then_some(store)
    }

    /// A host is restarted without the share that holds the store.
    pub(super) fn unshare_store(&mut self, until: Time) -> Option<Victim> {
        self.job_store().filter(|_| !self.world.scenario.embedded)?;
        let machine = self.any_machine();
        self.world.machines[machine].mistake = Some(StoreMistake::Unshared);
        self.restart_machine(machine);
        self.world.at(until, Event::Sequel(Sequel::CorrectHost(machine)));
        Some(Victim::machine(machine, ""))
    }

    /// The same happens under a running host, which has passed its check of the store.
    pub fn remount_store(&mut self, machine: usize) {
        self.world.machines[machine].mistake = Some(StoreMistake::Unshared);
        let agent = self.world.machines[machine].process.and_then(|pid| self.agents[pid].as_mut());
        agent.into_iter().for_each(|agent| agent.store = agent.store.map(|_| UNSHARED_STORE));
    }

    /// A host is restarted on another job's disk or on a blank one, and later gets its own back.
    pub(super) fn swap_disk(&mut self, until: Time) -> Option<Victim> {
        let machine = self.any_machine();
        self.world.storage.unmounted.iter().all(|(other, _)| *other != machine).then_some(())?;
        self.restart_machine(machine);
        let world = &mut self.world;
        let is_blank = world.scenario.reckless && world.dice.faults.one_in(2);
        let disk = if is_blank {
            Disk::new(world.dice.faults.u32(100..))
        } else {
            Disk::foreign(FOREIGN_DISK - machine as u32)
        };
        let own = std::mem::replace(&mut world.storage.disks[machine], disk);
        world.storage.unmounted.push((machine, own));
        world.at(until, Event::Sequel(Sequel::ReturnDisk(machine)));
        Some(Victim::machine(machine, if is_blank { "a blank disk" } else { "another job's disk" }))
    }

    pub fn restart_machine(&mut self, machine: usize) {
        self.kill_machine(machine, false);
        self.world.fault_within(ms(10), Event::Boot(machine));
    }

    /// The operator may lose patience with the command halfway.
    pub(super) fn change_store(&mut self, until: Time) -> Option<Victim> {
        self.world.operator.running().is_none().then_some(())?;
        let store = self.another_store()?;
        self.world.decide(DecisionKind::Store(store.map(StoreId::url)), false);
        if self.world.dice.faults.one_in(4) {
            self.world.operator.interrupt_at(until);
        }
        Some(Victim::shared(format!("{store:?}")))
    }

    /// An operator accepts a loss without waiting for the machines that are away, or with nothing wrong at all.
    pub(super) fn accept_loss_early(&mut self, until: Time) -> Option<Victim> {
        self.world.operator.running().is_none().then_some(())?;
        self.world.decide(DecisionKind::Recover, true);
        self.world.operator.interrupt_at(until);
        Some(Victim::shared("all"))
    }

    pub fn play_sequel(&mut self, sequel: Sequel) {
        trace!(self.world, Story, "SEQUEL {sequel:?}");
        match sequel {
            Sequel::RestoreLedger(end) => self.world.restore_ledger(LedgerId::FLEET, end, ms(3_000)),
            Sequel::EndStrayRun => self.kill_machine(self.world.stray_machine(), false),
            Sequel::EndRival => self.kill_control(self.world.rival_seat(), false),
            Sequel::CorrectCoordinator(seat) => {
                self.world.seats[seat].mistake = None;
                self.restart_coordinator(seat, ms(1));
            }
            Sequel::CorrectHost(machine) => {
                self.world.machines[machine].mistake = None;
                self.restart_machine(machine);
            }
            Sequel::ReturnDisk(machine) => {
                self.restart_machine(machine);
                self.replace_disk(machine, DiskContents::default());
                let storage = &mut self.world.storage;
                let index = storage.unmounted.iter().position(|(other, _)| *other == machine);
                storage.disks[machine] = storage.unmounted.remove(index.expect("it was taken out")).1;
            }
        }
    }

    /// A host was turned away. The operator empties its directory, unless that has our job or will be swapped back.
    pub fn tend_rejected_disk(&mut self, machine: usize) {
        let world = &mut self.world;
        world.count("hosts turned away");
        let job = world.storage.disks[machine].contents.owner();
        let is_swapped = job == Some(FOREIGN_JOB) && world.storage.unmounted.iter().any(|(other, _)| *other == machine);
        if (job.is_none() || job != world.job) && !is_swapped {
            self.replace_disk(machine, DiskContents::default());
        }
    }
}

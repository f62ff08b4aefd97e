//! Faults that destroy data: on disks, in the store and in the ledger.
//!
//! Commit records may be lost anywhere and at any time, and no witness is spared. The last copy of a piece that is
//! still needed goes only in a reckless run, so that most runs have something left to go on with.

use std::time::Duration;

use instep_protocol::piece::PieceKey;
use instep_protocol::{Step, Time};
use rustc_hash::FxHashSet;

use super::{Fault, Sequel, Victim, pause};
use crate::cluster::Cluster;
use crate::ledger::LedgerId;
use crate::storage::{Disk, DiskContents, FOREIGN_JOB, StoreContents, StoreId};
use crate::world::{Event, ms};

impl Cluster {
    /// Backs one disk up, and now and then the ledger and the store at one moment.
    pub(super) fn take_backups(&mut self) {
        let world = &mut self.world;
        let machine = world.dice.faults.one_of(world.fleet());
        let disk = &mut world.storage.disks[machine];
        disk.backup = disk.contents.clone();
        if world.dice.faults.one_in(3) {
            self.nemesis.ledger_backup = world.ledgers[LedgerId::FLEET.0].end();
            if let Some(store) = world.operator.store.filter(|_| world.scenario.faults.contains(&Fault::StoreBack)) {
                let store = world.storage.store_mut(store);
                store.backup = store.contents.clone();
            }
        }
    }

    pub(super) fn lose_disk(&mut self, until: Time) -> Option<Victim> {
        let machine = self.any_machine();
        let world = &mut self.world;
        let disk = &world.storage.disks[machine];
        if disk.contents.job() == Some(FOREIGN_JOB) {
            return None;
        }
        let how = ["empty", "old", "damaged"][world.dice.faults.usize(..3)];
        let mut rest = DiskContents::default();
        if how == "old" {
            rest = disk.backup.clone();
        } else if how == "damaged" {
            rest.pieces.extend(disk.contents.pieces.clone().into_iter().filter(|_| world.dice.faults.bool()));
            rest.label = disk.contents.label;
            rest.promised = disk.contents.promised.filter(|_| world.dice.faults.u32(..4) > 0);
            rest.record = disk.contents.record.clone().filter(|_| world.dice.faults.u32(..4) > 0);
        }
        let stored: FxHashSet<PieceKey> =
            self.job_store().iter().flat_map(|it| self.world.storage.store(*it).contents.pieces()).collect();
        let last_copies = self.world.storage.last_copies(machine, &rest);
        self.may_lose(last_copies.iter().filter(|key| !stored.contains(key))).then_some(())?;
        let silently = self.world.dice.faults.one_in(2);
        self.kill_machine(machine, silently);
        self.replace_disk(machine, rest);
        self.world.at(until, Event::Boot(machine));
        Some(Victim::machine(machine, how))
    }

    pub(super) fn lose_fleet(&mut self, longest: Duration) -> Option<Victim> {
        (self.job_store().is_some() || self.world.scenario.reckless).then_some(())?;
        for machine in self.world.fleet() {
            self.kill_machine(machine, true);
            self.replace_disk(machine, DiskContents::default());
            self.world.fault_within(longest, Event::Boot(machine));
        }
        Some(Victim::shared("all"))
    }

    /// The store that the fleet's ledger names, or else the one that the operator believes in.
    pub fn job_store(&self) -> Option<StoreId> {
        let record = self.world.ledgers[LedgerId::FLEET.0].newest_record().filter(|record| record.job != FOREIGN_JOB);
        record.map_or(self.world.operator.store, |record| StoreId::of(record))
    }

    fn may_lose<'a>(&self, mut last_copies: impl Iterator<Item = &'a PieceKey>) -> bool {
        let snapshot = &self.world.ledgers[LedgerId::FLEET.0].state.commit.snapshot;
        let needed = snapshot.as_ref().map_or(Step(0), |snapshot| snapshot.step);
        self.world.scenario.reckless || last_copies.all(|key| key.step < needed)
    }

    /// The machine is down. A disk that comes back empty has a new id.
    pub fn replace_disk(&mut self, machine: usize, rest: DiskContents) {
        let (id, storage) = (self.world.dice.faults.u32(100..), &mut self.world.storage);
        storage.destroyed.extend(storage.last_copies(machine, &rest));
        if rest.is_empty() {
            storage.disks[machine] = Disk::new(id);
        }
        storage.disks[machine].contents = rest;
    }

    /// One object or record is lost or damaged, or many are. The newest are the likeliest.
    pub(super) fn damage_store(&mut self) -> Option<Victim> {
        let store = self.job_store()?;
        let mut rest = self.world.storage.store(store).contents.clone();
        let rng = &mut self.world.dice.faults;
        let (of_records, is_lost) = (rng.u32(..3) == 0, rng.bool());
        for _ in 0..[1, 1, 2, 10][rng.usize(..4)] {
            let back = if rng.bool() { 0 } else { rng.usize(..1_000) };
            if of_records && !rest.records.is_empty() {
                let sequence = *rest.records.keys().nth_back(back % rest.records.len())?;
                rest.records.get_mut(&sequence)?.is_damaged = true;
                rest.records.retain(|other, _| !is_lost || *other != sequence);
            } else if !of_records && !rest.objects.is_empty() {
                let name = *rest.objects.keys().nth_back(back % rest.objects.len())?;
                if let Some(stored) = rng.choice(rest.objects.get_mut(&name)?) {
                    stored.is_damaged = true;
                }
                rest.objects.retain(|other, _| !is_lost || *other != name);
            }
        }
        self.replace_store(store, rest)?;
        let what = if of_records { "records" } else { "objects" };
        Some(Victim::shared(format!("store{}: {what} {}", store.0, if is_lost { "lost" } else { "damaged" })))
    }

    pub(super) fn spoil_object(&mut self) -> Option<Victim> {
        let store = self.job_store()?;
        let mut rest = self.world.storage.store(store).contents.clone();
        let name = self.world.dice.faults.choice(Vec::from_iter(rest.objects.keys().copied()))?;
        rest.make_unreadable(name);
        self.replace_store(store, rest)?;
        Some(Victim::shared(format!("store{}: {name:?}", store.0)))
    }

    /// The store comes back old or empty. The ledger may have been on the same disk.
    pub(super) fn rewind_store(&mut self, longest: Duration) -> Option<Victim> {
        let store = self.job_store()?;
        let is_empty = self.world.dice.faults.one_in(4);
        let has_folders = self.world.dice.faults.one_in(2);
        let backup = &self.world.storage.store(store).backup;
        let rest = if is_empty { StoreContents { has_folders, ..StoreContents::default() } } else { backup.clone() };
        self.replace_store(store, rest)?;
        let mut what = format!("store{}, empty: {is_empty}", store.0);
        if self.world.dice.faults.one_in(2) {
            let end = if is_empty { 0 } else { self.nemesis.ledger_backup };
            what += &format!(", and the ledger {}", self.rewind_ledger_to(end, longest));
        }
        Some(Victim::shared(what))
    }

    pub fn replace_store(&mut self, id: StoreId, rest: StoreContents) -> Option<()> {
        let storage = &self.world.storage;
        let left: FxHashSet<PieceKey> = rest.pieces().collect();
        let lost: Vec<PieceKey> = storage.store(id).contents.pieces().filter(|key| !left.contains(key)).collect();
        self.may_lose(lost.iter().filter(|key| storage.copies(key) == 0)).then_some(())?;
        self.world.change_store(id, rest);
        Some(())
    }

    pub(super) fn rewind_ledger(&mut self, longest: Duration) -> Victim {
        let (had, rng) = (self.world.ledgers[LedgerId::FLEET.0].end(), &mut self.world.dice.faults);
        let ends = [0, rng.usize(..=had), had.saturating_sub(rng.usize(1..6)), self.nemesis.ledger_backup];
        let end = ends[rng.usize(..ends.len())];
        Victim::shared(self.rewind_ledger_to(end, longest))
    }

    fn rewind_ledger_to(&mut self, end: usize, longest: Duration) -> String {
        let world = &mut self.world;
        let had = world.ledgers[LedgerId::FLEET.0].end();
        world.restore_ledger(LedgerId::FLEET, end, longest + ms(3_000));
        // A file goes back only while its process is down. A restored etcd may find coordinators still running.
        let outage = world.dice.faults.u32(if world.scenario.shared_ledger { 0..3 } else { 1..3 });
        if outage == 2 || world.scenario.embedded {
            self.black_out(longest);
        } else if outage == 1 {
            for seat in self.world.fleet_seats() {
                self.kill_control(seat, false);
                self.world.fault_within(longest, Event::Seat(seat));
            }
        }
        format!("from {had} entries to {end}, with {} down", ["nobody", "coordinators", "all"][outage as usize])
    }

    /// The leader is paused, perhaps with a host. Just before it wakes, etcd goes back to where it left it.
    pub(super) fn pause_across_restore(&mut self, until: Time) -> Option<Victim> {
        let seat = self.leader().filter(|_| self.world.scenario.shared_ledger)?.seat;
        let world = &mut self.world;
        pause(&mut world.seats[seat].paused_until, world.now, until);
        let end = world.ledgers[LedgerId::FLEET.0].end();
        let before = world.dice.faults.up_to(ms(50));
        world.at(until.saturating_sub(before).max(world.now), Event::Sequel(Sequel::RestoreLedger(end)));
        if world.dice.faults.one_in(2) {
            self.hit_machine(Fault::PauseMachine, until);
        }
        Some(Victim::shared(format!("c{seat}")))
    }
}

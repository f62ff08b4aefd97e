//! Faults that destroy data, and the limits within which the job must survive them.
//!
//! With a store there are none. Without one, a disk may go unless it has the last copy of something, and in a reckless
//! run even then. The ledger may go back only while a *witness* can speak up: a machine with the newest seal. Were all
//! of those away too, nothing could tell an old ledger from a whole one whose later members have died. Nor
//! can anything tell a step that was never saved from one that the ledger and its keepers have all forgotten, so a
//! run with an old ledger and an old disk never loses a last copy of the newest step.

use std::collections::BTreeSet;
use std::time::Duration;

use instep_protocol::piece::PieceKind;
use instep_protocol::record::Record;
use instep_protocol::{Step, Time};

use super::Fault;
use crate::cluster::Cluster;
use crate::scenario::Scenario;
use crate::shelf::{Disk, Shelf};
use crate::world::{Event, World};

impl Cluster {
    pub(super) fn back_up_a_disk(&mut self) {
        let machine = self.world.rng.usize(..self.world.machines.len());
        let disk = &mut self.world.shelves.disks[machine];
        disk.backup = disk.shelf.clone();
    }

    pub(super) fn lose_disk(&mut self, until: Time) -> Option<String> {
        let machine = self.any_machine()?;
        let (world, mut rest) = (&mut self.world, Shelf::default());
        let disk = &world.shelves.disks[machine];
        let how = ["empty", "old", "damaged"][world.rng.usize(..3)];
        match how {
            "old" => rest = disk.backup.clone(),
            "damaged" => rest.0.extend(disk.shelf.0.clone().into_iter().filter(|_| world.rng.bool())),
            _ => {}
        }
        if !self.may_lose(machine, &rest) {
            return None;
        }
        let silently = self.world.one_in(2);
        self.kill_machine(machine, silently);
        self.nemesis.has_lying_disks |= !rest.0.is_empty();
        self.replace_disk(machine, rest);
        self.world.at(until, Event::Boot(machine));
        Some(format!("m{machine}, {how}"))
    }

    pub(super) fn lose_fleet(&mut self, longest: Duration) -> Option<String> {
        let Scenario { store, trailing_store, reckless, ref faults, .. } = self.world.scenario;
        // A ledger that goes back needs its witness.
        let risked = trailing_store && reckless && !faults.contains(&Fault::LedgerBack);
        (store || risked).then_some(())?;
        self.nemesis.went_too_far |= risked;
        for machine in 0..self.world.machines.len() {
            self.kill_machine(machine, true);
            self.replace_disk(machine, Shelf::default());
            self.world.within(longest, Event::Boot(machine));
        }
        Some("all".into())
    }

    fn may_lose(&mut self, machine: usize, rest: &Shelf) -> bool {
        let world = &self.world;
        let needed = world.oracle.manifests.last().map_or(Step(0), |manifest| manifest.step);
        // A snapshot that only the ledger knows of goes when the ledger does, and the log before it is needed again.
        let keys = world.shelves.disks.iter().flat_map(|disk| disk.shelf.0.keys());
        let known = keys.filter(|key| key.kind == PieceKind::Manifest).map(|key| key.step).max();
        let rewinds = world.scenario.faults.contains(&Fault::LedgerBack);
        let needed = if rewinds { needed.min(known.unwrap_or_default()) } else { needed };
        let newest_lost = world.shelves.last_copies(machine, rest).iter().map(|key| key.step).max();
        let fatal = !world.scenario.store && newest_lost >= Some(needed);
        let lies = self.nemesis.has_lying_disks || !rest.0.is_empty();
        let allowed = world.scenario.reckless && !(lies && rewinds && newest_lost >= Some(world.oracle.applied()));
        self.nemesis.went_too_far |= fatal && allowed;
        !fatal || allowed
    }

    /// Whether a fault has left a committed step that no disk can rebuild. Nothing else excuses `DataLost`.
    pub fn has_lost_data(&self, leaders: &Record) -> bool {
        self.nemesis.went_too_far && !self.world.oracle.can_rebuild(leaders, &self.world.shelves)
    }

    /// Whether a leader may wait for an operator although nothing is lost: the ledger has gone back, there is no store,
    /// and a disk of the last members is gone. Its host could have committed more steps, and nothing would show it.
    /// `reason` may count no more absent members than that, or it waits for one that is there.
    pub fn may_doubt(&self, reason: &str) -> bool {
        let World { shelves, oracle, scenario, .. } = &self.world;
        let is_gone = |id: &u32| shelves.disks.iter().all(|disk| disk.id != *id);
        let gone: BTreeSet<u32> = oracle.last_disks().filter(is_gone).collect();
        let awaited = reason.split_once(" of the last ").and_then(|(away, _)| away.parse().ok()).unwrap_or(1);
        oracle.rewound && !scenario.store && awaited <= gone.len()
    }

    fn replace_disk(&mut self, machine: usize, rest: Shelf) {
        let (id, shelves) = (self.world.rng.u32(100..), &mut self.world.shelves);
        shelves.destroyed.extend(shelves.last_copies(machine, &rest));
        if rest.0.is_empty() {
            shelves.disks[machine] = Disk::new(id);
        }
        shelves.disks[machine].shelf = rest;
    }

    pub(super) fn rewind_ledger(&mut self, longest: Duration) -> Option<String> {
        if !self.world.scenario.store {
            let (machine, step) = self.find_witness()?;
            self.nemesis.witness = Some((machine, step.next()));
            self.world.after(Duration::ZERO, Event::Boot(machine));
            self.close_orphaned_links();
        }
        let world = &mut self.world;
        let had = world.ledger.end();
        let end = [0, world.rng.usize(..=had), had.saturating_sub(world.rng.usize(1..4))][world.rng.usize(..3)];
        world.ledger.replay(end, |before, after| world.oracle.ledger_loses(before, after));
        world.ledger.rewind(end);
        // A file goes back only while its process is down. A restored etcd may find coordinators still running.
        let outage = world.rng.u32(if world.scenario.shared_ledger { 0..3 } else { 1..3 });
        if outage == 2 || world.scenario.embedded {
            self.black_out(longest);
        } else if outage == 1 {
            for seat in 0..self.world.seats.len() {
                self.kill_control(seat, false);
                self.world.within(longest, Event::Seat(seat));
            }
        }
        Some(format!("{had} entries to {end}, with {} down", ["nobody", "coordinators", "all"][outage as usize]))
    }

    /// A machine that nothing keeps from answering, with the newest seal of all, and that seal's step.
    fn find_witness(&self) -> Option<(usize, Step)> {
        let world = &self.world;
        let newest = |disk: &Disk| disk.shelf.everything().seals.iter().map(|seal| (seal.attempt, seal.step)).max();
        let seals: Vec<_> = world.shelves.disks.iter().map(newest).collect();
        let (attempt, step) =
            seals.iter().flatten().max().copied().filter(|(_, step)| *step >= world.oracle.applied())?;
        let free = |machine: usize| {
            let cut = (0..world.seats.len()).map(|seat| world.net.cut_until(machine, world.net.seat(seat)));
            cut.chain([world.machines[machine].paused_until]).all(|until| until < world.now)
        };
        let machine = (0..seals.len()).find(|machine| seals[*machine] == Some((attempt, step)) && free(*machine))?;
        Some((machine, step))
    }
}

//! The fleet as the schedule has left it: who is up, and who is under which fault.

use std::collections::BTreeMap;

use instep_workload::events::Event;
use instep_workload::{Do, Fault, Fleet, Target};

use super::{Action, Node, Order, Turn};

/// A machine or a worker, by its place in the fleet. A replacement has the place of what it replaces.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Victim {
    pub seat: usize,
    pub slot: Option<usize>,
}

/// A fault in force.
#[derive(Clone, Debug)]
pub struct Blow {
    pub fault: Fault,
    /// For `cut_link`, in pairs.
    pub victims: Vec<Victim>,
}

/// The place of one machine.
#[derive(Debug)]
pub struct Seat {
    pub node: Node,
    pub slots: Vec<Slot>,
    /// More than one only after a `power_loss` of `all`.
    pub faults: Vec<Turn>,
    pub running: bool,
    /// The machine is gone, so only a fresh one can run here.
    pub empty: bool,
    /// It joined, and was then told to leave.
    pub retired: bool,
}

/// The place of one worker.
#[derive(Debug, Default)]
pub struct Slot {
    /// Of the process that runs here now.
    pub label: Option<String>,
    pub lives: u32,
    pub fault: Option<Turn>,
    pub retired: bool,
}

pub struct World {
    /// Control machines first, so that their seat is their index.
    pub seats: Vec<Seat>,
    pub blows: BTreeMap<Turn, Blow>,
    fleet: Fleet,
    serials: u32,
    /// The time up to which the hosts' speeds have drifted.
    drifted_s: f64,
    /// Keeps labels unique when a machine starts its share of the drill a second time.
    label_suffix: String,
}

impl World {
    /// A fleet in which nothing runs yet.
    pub fn new(fleet: &Fleet, hosts: u32, label_suffix: &str) -> Self {
        let mut world = Self {
            seats: (0..fleet.coordinators).map(|index| Seat::new(Node::Control(index), 0)).collect(),
            blows: BTreeMap::new(),
            fleet: fleet.clone(),
            serials: 0,
            drifted_s: 0.0,
            label_suffix: label_suffix.to_owned(),
        };
        for _ in 0..hosts {
            world.add_host();
        }
        world
    }

    pub fn add_host(&mut self) -> Victim {
        let seat = self.seats.len() as u32 - self.fleet.coordinators;
        let node = Node::Host { seat, serial: self.next_serial() };
        self.seats.push(Seat::new(node, self.fleet.workers_on(seat)));
        Victim { seat: self.seats.len() - 1, slot: None }
    }

    pub fn add_worker(&mut self, seat: usize) -> Victim {
        let slots = &mut self.seats[seat].slots;
        slots.push(Slot::default());
        Victim { seat, slot: Some(slots.len() - 1) }
    }

    fn next_serial(&mut self) -> u32 {
        self.serials += 1;
        self.serials - 1
    }

    /// Up, and under no fault. A host is healthy whatever has happened to single workers on it.
    pub fn is_healthy(&self, victim: Victim) -> bool {
        self.counts_as_healthy(victim) && self.seats[victim.seat].faults.is_empty()
    }

    /// The same, except that it may be under a `cut_control`, which the job is expected to ride out.
    pub fn counts_as_healthy(&self, victim: Victim) -> bool {
        let seat = &self.seats[victim.seat];
        let slot = victim.slot.map(|slot| &seat.slots[slot]);
        let is_unharmed = seat.faults.iter().all(|turn| self.blows[turn].fault.kind == Do::CutControl);
        seat.running && is_unharmed && slot.is_none_or(|slot| slot.label.is_some() && slot.fault.is_none())
    }

    /// Everything of the target's sort, healthy or not. `leader` and `standby` both give the control machines.
    pub fn places(&self, target: Target) -> Vec<Victim> {
        let controls = self.fleet.coordinators as usize;
        let seats = match target {
            Target::All => 0..self.seats.len(),
            Target::Store => 0..0,
            Target::Leader | Target::Standby => 0..controls,
            Target::Host | Target::Worker => controls..self.seats.len(),
        };
        let seats = seats.filter(|&seat| !self.seats[seat].retired);
        if target != Target::Worker {
            return seats.map(|seat| Victim { seat, slot: None }).collect();
        }
        let slots = |seat: usize| (0..self.seats[seat].slots.len()).map(move |slot| Victim { seat, slot: Some(slot) });
        seats.flat_map(slots).collect()
    }

    pub fn healthy(&self, target: Target) -> Vec<Victim> {
        self.places(target).into_iter().filter(|&victim| self.is_healthy(victim)).collect()
    }

    /// The labels of the workers that run there now.
    pub fn labels(&self, victim: Victim) -> Vec<String> {
        let slots = self.seats[victim.seat].slots.iter().enumerate();
        let wanted = slots.filter(|(index, _)| victim.slot.is_none_or(|slot| slot == *index));
        wanted.filter_map(|(_, slot)| slot.label.clone()).collect()
    }

    pub fn name(&self, victim: Victim) -> String {
        let seat = &self.seats[victim.seat];
        victim.slot.and_then(|slot| seat.slots[slot].label.clone()).unwrap_or_else(|| seat.node.to_string())
    }

    /// How much longer compute takes for a worker: its own `slow`, times its host's slowdown and `slow` or `throttle`.
    pub fn factor(&self, seat: usize, slot: usize) -> f64 {
        let seat = &self.seats[seat];
        let faults = seat.faults.iter().chain(&seat.slots[slot].fault);
        faults.filter_map(|turn| self.blows[turn].fault.factor).chain(self.slowdown(seat.node)).product()
    }

    fn slowdown(&self, node: Node) -> Option<f64> {
        let Node::Host { serial, .. } = node else { return None };
        self.fleet.slowdown(serial, self.drifted_s)
    }

    /// The record of a host's slowdown, if it has one.
    pub fn slowdown_event(&self, node: Node) -> Option<(Node, Event)> {
        Some((node, Event::Slowdown { host: node.to_string(), factor: self.slowdown(node)? }))
    }

    /// Gives every running host the speed that it has at this time.
    pub fn drift_to(&mut self, at_s: f64) -> Action {
        self.drifted_s = at_s;
        let mut action = Action::default();
        for host in self.places(Target::Host).into_iter().filter(|host| self.seats[host.seat].running) {
            let node = self.seats[host.seat].node;
            action.orders.extend(self.paces(host).into_iter().map(|order| (node, order)));
            action.events.extend(self.slowdown_event(node));
        }
        action
    }

    fn keeps_down(&self, turn: &Turn) -> bool {
        matches!(self.blows[turn].fault.kind, Do::Kill | Do::Vanish | Do::PowerLoss | Do::OldDisk | Do::Notice)
    }

    /// Starts whatever should run in a seat and doesn't, and gives the labels of the new workers.
    pub fn revive(&mut self, index: usize, action: &mut Action) -> Vec<String> {
        let seat = &self.seats[index];
        if seat.retired || seat.faults.iter().any(|turn| self.keeps_down(turn)) {
            return Vec::new();
        }
        let vacant = |slot: &Slot| slot.label.is_none() && slot.fault.is_none() && !slot.retired;
        let vacant: Vec<usize> = (0..seat.slots.len()).filter(|&slot| vacant(&seat.slots[slot])).collect();
        if let (true, Node::Host { seat: place, .. }) = (seat.empty, seat.node) {
            self.seats[index].node = Node::Host { seat: place, serial: self.next_serial() };
            self.seats[index].slots.iter_mut().for_each(|slot| slot.lives = 0);
        }
        let seat = &mut self.seats[index];
        let node = seat.node;
        if !seat.running {
            (seat.running, seat.empty) = (true, false);
            action.orders.push((node, Order::Boot { workers: vacant.len() }));
            action.events.extend(self.slowdown_event(node));
        }
        let launch = |slot: usize| {
            let factor = self.factor(index, slot);
            let place = &mut self.seats[index].slots[slot];
            let life = if place.lives == 0 { String::new() } else { format!(".{}", place.lives) };
            let label = format!("{node}w{slot}{life}{}", self.label_suffix);
            (place.label, place.lives) = (Some(label.clone()), place.lives + 1);
            action.orders.push((node, Order::Launch { label: label.clone(), slot: slot as u32, factor }));
            label
        };
        vacant.into_iter().map(launch).collect()
    }

    /// The victim's processes have ended, and with them whatever only a live process can be under.
    pub fn bury(&mut self, victim: Victim) {
        let mut seat_faults = std::mem::take(&mut self.seats[victim.seat].faults);
        if victim.slot.is_none() {
            seat_faults.retain(|turn| self.blows[turn].fault.kind != Do::Pause);
            self.seats[victim.seat].running = false;
        }
        self.seats[victim.seat].faults = seat_faults;
        for index in 0..self.seats[victim.seat].slots.len() {
            if victim.slot.is_none_or(|slot| slot == index) {
                let fault = self.seats[victim.seat].slots[index].fault.filter(|turn| self.keeps_down(turn));
                let slot = &mut self.seats[victim.seat].slots[index];
                (slot.label, slot.fault) = (None, fault);
            }
        }
    }
}

impl Seat {
    fn new(node: Node, workers: u32) -> Self {
        let slots = (0..workers).map(|_| Slot::default()).collect();
        Self { node, slots, faults: Vec::new(), running: false, empty: false, retired: false }
    }
}

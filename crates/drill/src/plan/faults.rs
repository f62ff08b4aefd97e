//! What each kind of fault does to the world, and what its undoing does.

use instep_workload::events::{Applied, Effect, Event};
use instep_workload::{Do, Fault, How, Target};

use super::world::{Blow, Victim, World};
use super::{Action, Order, Reach, Turn};

fn effect(kind: Do) -> Effect {
    match kind {
        Do::Kill | Do::Vanish | Do::PowerLoss | Do::OldDisk | Do::Notice => Effect::Gone,
        Do::Pause | Do::Stall | Do::Cut => Effect::Unable,
        Do::Slow | Do::Throttle => Effect::Slow,
        Do::CutControl | Do::Outage | Do::Damage => Effect::Healthy,
        Do::CutLink | Do::DiskFull | Do::Mismatch | Do::Join | Do::Trace => Effect::Able,
    }
}

impl World {
    /// For a `join`, the victims are the places that were just added.
    pub fn strike(&mut self, turn: Turn, fault: &Fault, victims: Vec<Victim>) -> Action {
        let mut action = Action::default();
        self.blows.insert(turn, Blow { fault: fault.clone(), victims: victims.clone() });
        let mut names = Vec::new();
        for victim in victims {
            if fault.kind == Do::Join {
                self.revive(victim.seat, &mut action);
                self.record(turn, victim, Vec::new(), &mut action);
            } else {
                match victim.slot {
                    Some(slot) => self.seats[victim.seat].slots[slot].fault = Some(turn),
                    None => self.seats[victim.seat].faults.push(turn),
                }
                self.impose(turn, victim, &mut action);
            }
            names.push(self.name(victim));
            if effect(fault.kind) == Effect::Gone {
                self.bury(victim);
                self.seats[victim.seat].empty |= victim.slot.is_none() && matches!(fault.kind, Do::Vanish | Do::Notice);
            }
        }
        action.headline = format!("{} {}: {}", fault.kind, fault.target, shortlist(&names));
        action
    }

    pub fn undo(&mut self, turn: Turn) -> Action {
        let mut action = Action::default();
        let Some(Blow { fault, victims }) = self.blows.remove(&turn) else { return action };
        // A mismatch ends by itself. All that happens now is that its worker can be drawn again.
        let silent = fault.kind == Do::Mismatch;
        let mut in_force = Vec::new();
        // Every victim is released before any is revived, since several may share a seat.
        for &victim in &victims {
            let seat = &mut self.seats[victim.seat];
            let held =
                seat.faults.contains(&turn) || victim.slot.is_some_and(|slot| seat.slots[slot].fault == Some(turn));
            in_force.push(held);
            seat.faults.retain(|&other| other != turn);
            if let (Some(slot), true) = (victim.slot, held) {
                seat.slots[slot].fault = None;
            }
        }
        for (&victim, in_force) in victims.iter().zip(in_force) {
            if !silent {
                action.events.push((self.seats[victim.seat].node, Event::Undo { id: turn.to_string() }));
            }
            if fault.kind == Do::Join {
                self.dismiss(turn, &fault, victim, &mut action);
            } else if in_force {
                self.lift(&fault, victim, &mut action);
            }
            // A worker that starts on a host that is cut off or slow is under that fault too.
            let newcomers = self.revive(victim.seat, &mut action);
            for &other in self.seats[victim.seat].faults.iter().filter(|_| !newcomers.is_empty()) {
                self.record(other, Victim { slot: None, ..victim }, newcomers.clone(), &mut action);
            }
        }
        if !silent {
            let names: Vec<_> = victims.iter().map(|&victim| self.name(victim)).collect();
            action.headline = format!("{} {} is over: {}", fault.kind, fault.target, shortlist(&names));
        }
        action
    }

    /// Orders that bring machines on which nothing runs to the state that the world is in.
    pub fn restore(&self) -> Action {
        let mut action = Action::default();
        for (index, seat) in self.seats.iter().enumerate().filter(|(_, seat)| seat.running) {
            let host = Victim { seat: index, slot: None };
            action.orders.push((seat.node, Order::Boot { workers: self.labels(host).len() }));
            action.events.extend(self.slowdown_event(seat.node));
            for (slot, place) in seat.slots.iter().enumerate() {
                let Some(label) = place.label.clone() else { continue };
                action
                    .orders
                    .push((seat.node, Order::Launch { label, slot: slot as u32, factor: self.factor(index, slot) }));
                place
                    .fault
                    .iter()
                    .for_each(|&turn| self.impose(turn, Victim { slot: Some(slot), ..host }, &mut action));
            }
            seat.faults.iter().for_each(|&turn| self.impose(turn, host, &mut action));
        }
        action
    }

    fn impose(&self, turn: Turn, victim: Victim, action: &mut Action) {
        let Blow { fault, victims } = &self.blows[&turn];
        let name = self.name(victim);
        let whom = victim.slot.map(|_| name.clone());
        let orders = match fault.kind {
            Do::Kill => vec![Order::Kill(whom)],
            Do::Vanish => vec![Order::Vanish(whom)],
            Do::Notice => vec![Order::Notice(whom)],
            Do::Pause => vec![Order::Pause(whom)],
            Do::PowerLoss => vec![Order::PowerOff],
            Do::OldDisk => vec![Order::Kill(None), Order::Rewind(turn)],
            Do::Stall => vec![Order::Stall(name, true)],
            Do::Slow => self.paces(victim),
            // A stand-in's compute is a sleep, which being stopped would not lengthen.
            Do::Throttle => [self.paces(victim), vec![Order::Throttle(fault.factor)]].concat(),
            Do::CutControl => vec![Order::Reach(Reach::AllButLeader)],
            Do::Cut => vec![Order::Reach(Reach::Island { cut: turn, one_way: fault.one_way })],
            Do::CutLink => {
                let other = victims.iter().position(|&end| end == victim).and_then(|at| victims.get(at ^ 1));
                other.map(|other| Order::Reach(Reach::AllBut(self.seats[other.seat].node))).into_iter().collect()
            }
            Do::DiskFull => vec![Order::DiskFull(true)],
            Do::Mismatch => vec![Order::Mismatch(name, fault.how.unwrap_or(How::Shape))],
            Do::Join | Do::Trace | Do::Outage | Do::Damage => Vec::new(),
        };
        action.orders.extend(orders.into_iter().map(|order| (self.seats[victim.seat].node, order)));
        self.record(turn, victim, self.labels(victim), action);
    }

    /// Ends a fault that leaves its victim alive. The others are undone by starting what is missing.
    fn lift(&self, fault: &Fault, victim: Victim, action: &mut Action) {
        let name = self.name(victim);
        let orders = match fault.kind {
            Do::Pause => vec![Order::Resume(victim.slot.map(|_| name))],
            Do::Stall => vec![Order::Stall(name, false)],
            Do::Slow => self.paces(victim),
            Do::Throttle => [self.paces(victim), vec![Order::Throttle(None)]].concat(),
            Do::Cut | Do::CutLink | Do::CutControl => vec![Order::Reach(Reach::Everyone)],
            Do::DiskFull => vec![Order::DiskFull(false)],
            _ => Vec::new(),
        };
        action.orders.extend(orders.into_iter().map(|order| (self.seats[victim.seat].node, order)));
    }

    /// Gives notice to what joined, or to whatever has replaced it since.
    fn dismiss(&mut self, turn: Turn, fault: &Fault, victim: Victim, action: &mut Action) {
        let (node, workers, name) = (self.seats[victim.seat].node, self.labels(victim), self.name(victim));
        if !workers.is_empty() || victim.slot.is_none() && self.seats[victim.seat].running {
            action.orders.push((node, Order::Notice(victim.slot.map(|_| name.clone()))));
            let mut notice = applied(format!("{turn}.back"), Do::Notice, fault.target, name, workers);
            notice.undoes = Some(turn.to_string());
            action.events.push((node, Event::Fault(notice)));
        }
        // A paused process would never hear it.
        if victim.slot.is_none() || !self.labels(victim).is_empty() {
            action.orders.push((node, Order::Resume(victim.slot.map(|_| self.name(victim)))));
        }
        self.bury(victim);
        match victim.slot {
            Some(slot) => self.seats[victim.seat].slots[slot].retired = true,
            None => self.seats[victim.seat].retired = true,
        }
    }

    pub(super) fn paces(&self, victim: Victim) -> Vec<Order> {
        let slots = self.seats[victim.seat].slots.iter().enumerate();
        let wanted = slots.filter(|(index, _)| victim.slot.is_none_or(|slot| slot == *index));
        wanted
            .filter_map(|(index, slot)| Some(Order::Slow(slot.label.clone()?, self.factor(victim.seat, index))))
            .collect()
    }

    fn record(&self, turn: Turn, victim: Victim, workers: Vec<String>, action: &mut Action) {
        let fault = &self.blows[&turn].fault;
        let line = applied(turn.to_string(), fault.kind, fault.target, self.name(victim), workers);
        let line = Applied { factor: fault.factor, how: fault.how, ..line };
        action.events.push((self.seats[victim.seat].node, Event::Fault(line)));
    }
}

/// The record of a fault that has no settings.
pub fn applied(id: String, kind: Do, target: Target, name: String, workers: Vec<String>) -> Applied {
    let (names, machines) = (vec![name], Vec::new());
    Applied { id, kind, target, names, effect: effect(kind), workers, machines, factor: None, how: None, undoes: None }
}

pub fn shortlist(names: &[String]) -> String {
    match names.split_at_checked(4) {
        Some((first, rest)) if rest.len() > 1 => format!("{} and {} more", first.join(", "), rest.len()),
        _ => names.join(", "),
    }
}

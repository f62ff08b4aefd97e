//! Which of etcd's members have lost their votes with their disks.
//!
//! A fresh member gets its vote from a majority of the others. Once most disks are gone, only an operator can restore etcd, and
//! the job rightly waits. So a fault that would go that far is held until a member has its vote back.

use std::collections::BTreeMap;

use instep_workload::{Do, Fault};

use super::world::Victim;

/// On many machines only one sees a member get its vote back, so all allow this long for that.
const REJOIN_S: f64 = 10.0;

#[derive(Debug, PartialEq, Eq)]
pub enum Quorum {
    Kept,
    /// It would be kept once the members that are on their way back vote.
    KeptLater,
    Lost,
}

pub struct Voters {
    members: usize,
    many_machines: bool,
    /// By seat, with the time at which each is started again, if it ever is.
    without_vote: BTreeMap<usize, Option<f64>>,
}

impl Voters {
    pub fn new(members: usize, many_machines: bool) -> Self {
        Self { members, many_machines, without_vote: BTreeMap::new() }
    }

    pub fn handle_fault(&mut self, fault: &Fault, victims: &[Victim], at: f64) {
        for seat in self.losing_disks(fault, victims) {
            self.without_vote.insert(seat, fault.back_after_s.map(|after| at + after));
        }
    }

    pub fn handle_voting(&mut self, seat: usize) {
        self.without_vote.remove(&seat);
    }

    pub fn after(&self, fault: &Fault, victims: &[Victim], now: f64) -> Quorum {
        let losing = self.losing_disks(fault, victims);
        let has_rejoined = |back: &Option<f64>| self.many_machines && back.is_some_and(|at| now >= at + REJOIN_S);
        let others = self.without_vote.iter().filter(|(seat, back)| !losing.contains(seat) && !has_rejoined(back));
        let is_minority = |others: usize| 2 * (losing.len() + others) < self.members;
        if losing.is_empty() || is_minority(others.clone().count()) {
            Quorum::Kept
        } else if is_minority(others.filter(|(_, back)| back.is_none()).count()) {
            Quorum::KeptLater
        } else {
            Quorum::Lost
        }
    }

    /// A single coordinator has no etcd.
    fn losing_disks(&self, fault: &Fault, victims: &[Victim]) -> Vec<usize> {
        let destroys = self.members > 1 && matches!(fault.kind, Do::Vanish | Do::OldDisk);
        victims.iter().map(|victim| victim.seat).filter(|seat| destroys && *seat < self.members).collect()
    }
}

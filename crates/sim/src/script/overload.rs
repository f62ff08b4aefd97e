//! A script's starved processes, and its faults of single connections between hosts.

use super::{Costs, Ongoing, Script};
use crate::nemesis::Reach;

impl Script {
    /// Every host has too little processor time. Each spends between once and twice these costs.
    pub fn starve_hosts(&mut self, costs: Costs) -> Ongoing {
        self.begin(&format!("the hosts are starved: {costs:?}"), Reach::Shared, |cluster, until| {
            for (node, tenths) in cluster.world.machines.iter_mut().zip((10..=20).cycle()) {
                let [message, handshake] = [costs.message, costs.handshake].map(|cost| cost * tenths / 10);
                node.processor.costs = Costs { message, handshake };
                node.processor.starved_until = until;
            }
        })
    }

    /// A coordinator has too little processor time.
    pub fn starve_coordinator(&mut self, coordinator: usize, costs: Costs) -> Ongoing {
        self.begin(&format!("c{coordinator} is starved: {costs:?}"), Reach::Shared, |cluster, until| {
            let processor = &mut cluster.world.seats[coordinator].processor;
            processor.costs = costs;
            processor.starved_until = until;
        })
    }

    /// Resets one host's connection to another. What is on its way is lost.
    pub fn reset_connection(&mut self, from: usize, to: usize) {
        self.note(&format!("the connection from m{from} to m{to} is reset"), Reach::Machine(to));
        self.cluster.world.net.reset_peers(from, to);
    }

    /// A firewall forgets one host's connection to another, which loses all from now on. Neither end is told.
    pub fn forget_connection(&mut self, from: usize, to: usize) {
        self.note(&format!("the connection from m{from} to m{to} is forgotten"), Reach::Shared);
        self.cluster.world.net.forget_peers(from, to);
    }
}

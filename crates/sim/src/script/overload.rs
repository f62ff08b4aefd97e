//! A script's starved processes, and its faults of single connections between hosts.

use instep_protocol::HostId;

use super::{Costs, Ongoing, Script};
use crate::nemesis::Reach;
use crate::noise::Noise;

impl Script {
    /// The host through which this one speaks to the leader, which may be itself.
    pub fn delegate_of(&self, host: usize) -> Option<usize> {
        let world = &self.cluster.world;
        let id = HostId { disk: self.disk_id(host), boot: world.machines[host].process? as u32 };
        Some(world.homes[self.cluster.leader()?.dispatcher.delegate_of(id)?.boot as usize])
    }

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

    /// From now on, a hypervisor takes these shares of the hosts' time.
    pub fn steal_time(&mut self, shares: &[f64], seed: u64) {
        let (now, mut rng) = (self.now(), fastrand::Rng::with_seed(seed));
        self.cluster.world.noise = shares.iter().map(|share| Noise::new(*share, rng.u64(..), now)).collect();
    }

    pub fn hosts_by_slot(&self) -> Vec<usize> {
        let membership = &self.ledger().membership;
        let slots = membership.slots.by_zone(&membership.hosts).concat();
        slots.into_iter().map(|index| self.cluster.world.homes[membership.hosts[index].host.id.boot as usize]).collect()
    }

    /// One host has too little processor time.
    pub fn starve_host(&mut self, host: usize, costs: Costs) -> Ongoing {
        self.begin(&format!("m{host} is starved: {costs:?}"), Reach::Shared, |cluster, until| {
            let processor = &mut cluster.world.machines[host].processor;
            processor.costs = costs;
            processor.starved_until = until;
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

    /// A host's links to the others carry only so many bytes of chunks a second, all together.
    pub fn throttle_host(&mut self, host: usize, bytes_per_second: u64) -> Ongoing {
        self.begin(&format!("m{host} gets {bytes_per_second} bytes a second"), Reach::Shared, |cluster, until| {
            cluster.world.net.throttle(host, bytes_per_second, until);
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

//! Which hosts keep the copies of a piece.

use std::collections::BTreeMap;

use crate::HostId;
use crate::membership::HostInfo;
use crate::piece::Replicas;

/// Hosts that can keep pieces. Successive pieces go round it, so that writing and later fetching are spread.
#[derive(Clone, Debug, Default)]
pub struct Ring {
    /// Each with a number for its machine.
    hosts: Vec<(HostId, usize)>,
    /// So many at the front are used first, and gone round. The rest are a fallback.
    preferred: usize,
    machines: usize,
    next: usize,
}

impl Ring {
    pub fn new<'a>(hosts: impl Iterator<Item = &'a HostInfo>, start: u64) -> Self {
        Self::with_fallback(hosts, std::iter::empty(), start)
    }

    /// A ring that uses the `fallback` only where the `preferred` hosts are too few, or on too few machines.
    pub fn with_fallback<'a>(
        preferred: impl Iterator<Item = &'a HostInfo>,
        fallback: impl Iterator<Item = &'a HostInfo>,
        start: u64,
    ) -> Self {
        let mut machines = BTreeMap::new();
        let mut number = |host: &'a HostInfo| {
            let unused = machines.len();
            (host.id, *machines.entry(host.machine()).or_insert(unused))
        };
        let mut hosts: Vec<_> = preferred.map(&mut number).collect();
        let preferred = hosts.len();
        hosts.extend(fallback.map(number));
        Self { next: (start % hosts.len().max(1) as u64) as usize, hosts, preferred, machines: machines.len() }
    }

    pub fn len(&self) -> usize {
        self.hosts.len()
    }

    pub fn contains(&self, host: HostId) -> bool {
        self.hosts.iter().any(|(other, _)| *other == host)
    }

    /// The replica hosts of the next piece: on as many machines as there are, and on different hosts beyond that.
    pub fn place(&mut self, copies: u32) -> Replicas {
        self.place_beside(Replicas::new(), copies as usize)
    }

    /// The hosts to add to those that are `taken`, to have `copies` in all as far as there are any.
    pub fn place_beside(&mut self, taken: Replicas, copies: usize) -> Replicas {
        let (preferred, fallback) = self.hosts.split_at(self.preferred);
        let onward = || rotated(preferred, self.next).chain(rotated(fallback, self.next));
        let machine_of =
            |taken: &HostId| self.hosts.iter().find(|(host, _)| host == taken).map(|(_, machine)| *machine);
        let mut machines: Vec<usize> = taken.iter().filter_map(machine_of).collect();
        let mut added = Replicas::new();
        for apart in [true, false] {
            for &(host, machine) in onward() {
                if taken.len() + added.len() >= copies || (apart && machines.len() >= self.machines) {
                    break;
                }
                let is_used = taken.contains(&host) || added.contains(&host) || (apart && machines.contains(&machine));
                if !is_used {
                    added.push(host);
                    machines.push(machine);
                }
            }
        }
        // The first replica host of a slice also writes to the store, so it changes even when every host has a copy.
        let stride = if added.len() < self.hosts.len() { added.len() } else { 1 };
        self.next = (self.next + stride) % self.hosts.len().max(1);
        added
    }
}

fn rotated<T>(items: &[T], first: usize) -> impl Iterator<Item = &T> {
    let (before, after) = items.split_at(first % items.len().max(1));
    after.iter().chain(before)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copies_go_to_different_machines_before_different_hosts() {
        let host = |disk, address: &str| HostInfo {
            id: HostId { disk, boot: 0 },
            address: address.into(),
            ..HostInfo::default()
        };
        let hosts = [host(0, "a:1"), host(1, "a:2"), host(2, "a:3"), host(3, "b:1")];
        let mut ring = Ring::new(hosts.iter(), 0);
        for _ in 0..8 {
            let mut disks: Vec<u32> = ring.place(3).iter().map(|host| host.disk).collect();
            disks.sort_unstable();
            disks.dedup();
            assert!(disks.len() == 3 && disks.contains(&3), "{disks:?}");
        }
        assert_eq!(Ring::new(hosts[..2].iter(), 7).place(3).len(), 2);

        let mut ring = Ring::with_fallback(hosts[..2].iter(), hosts[2..].iter(), 0);
        for _ in 0..8 {
            let placed = ring.place(3);
            assert!([0, 1, 3].iter().all(|index| placed.contains(&hosts[*index].id)), "{placed:?}");
        }
    }
}

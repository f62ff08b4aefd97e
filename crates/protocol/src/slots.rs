//! Each host's place among those of its zone, from which the [grid](crate::grid) is cut.
//!
//! Ranks shift whenever a host comes or goes, and slots don't. A joiner takes a slot that has just been freed, or else the next
//! one. A hole that remains is filled from the zone's last slot, so a loss moves one host at most.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::membership::RankedHosts;

/// By the hosts' rank order. A membership of format 4 has none, and is then seated in that order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Slots(Vec<u32>);

impl Slots {
    /// For each zone in the order of their names, its hosts by slot, as indices into `hosts`.
    pub fn by_zone(&self, hosts: &RankedHosts) -> Vec<Vec<usize>> {
        let mut zones: BTreeMap<Option<&String>, Vec<usize>> = BTreeMap::new();
        for (index, members) in hosts.iter().enumerate() {
            // This runs in every step, and comparing empty names took most of its time.
            zones.entry(Some(&members.host.zone).filter(|zone| !zone.is_empty())).or_default().push(index);
        }
        zones.values_mut().for_each(|zone| zone.sort_by_key(|index| self.0.get(*index)));
        zones.into_values().collect()
    }

    /// The slots of `next`, if these are those of `hosts`.
    #[must_use]
    pub fn carried_over(&self, hosts: &RankedHosts, next: &RankedHosts) -> Self {
        let mut zones: BTreeMap<&str, Vec<Option<usize>>> = BTreeMap::new();
        for host in self.by_zone(hosts).into_iter().flatten().map(|index| &hosts[index].host) {
            zones.entry(&host.zone).or_default().push(next.index_of(host.id));
        }
        // Joiners are last for now, so they are the first to fill holes.
        for (index, joiner) in next.iter().enumerate().filter(|(_, it)| hosts.index_of(it.host.id).is_none()) {
            zones.entry(&joiner.host.zone).or_default().push(Some(index));
        }
        let mut slots = vec![0; next.len()];
        for zone in zones.values() {
            let (kept, beyond) = zone.split_at(zone.iter().flatten().count());
            let mut movers = beyond.iter().flatten().rev().copied();
            for (index, slot) in kept.iter().filter_map(|host| host.or_else(|| movers.next())).zip(0..) {
                slots[index] = slot;
            }
        }
        Self(slots)
    }
}

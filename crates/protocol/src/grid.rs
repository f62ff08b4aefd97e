//! Which hosts exchange partial sums with each other. Every host works this out alone, from the membership.
//! See journal/grid.md.
//!
//! A few hosts in one zone all exchange directly. Otherwise each zone sums in levels of small circles, which are cut from its
//! [slots](crate::slots) in order. Only a circle's owners go on to the next level, each with the owners of the same seat.
//!
//! | level | circles | owners |
//! | --- | --- | --- |
//! | the first two | `radix` hosts, and each of the rest joins one of the last circles | `radix`, so that all links carry a share of the bytes |
//! | further ones | `radix` hosts, and the rest are a circle of their own | the first, so that no loss dissolves a circle |
//! | the last, with several zones | one host of each zone | all |
//!
//! The order of summation depends only on the slots. Which seats own a shard's parts changes from shard to shard.

use std::collections::BTreeSet;
use std::ops::Range;

use crate::membership::Membership;

/// After this many levels a host has so small a share of the bytes that one owner can take them from its whole circle.
const SCATTER_LEVELS: usize = 2;

static X_TOP: std::sync::LazyLock<usize> =
    std::sync::LazyLock::new(|| std::env::var("X_TOP").map_or(0, |it| it.parse().unwrap()));
/// What the order of summation depends on, besides the membership.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shape {
    /// Up to this many hosts of a single zone are one circle, in rank order.
    pub direct_up_to: usize,
    /// The usual size of a circle among more. At least 2.
    pub radix: usize,
}

impl Default for Shape {
    fn default() -> Self {
        Self { direct_up_to: 48, radix: 6 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reach {
    /// The circle has all hosts.
    Direct,
    WithinZone,
    AcrossZones,
}

/// Hosts that exchange with each other at one level. A host's place in `hosts` is its *seat*.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Seating {
    /// Indices into the membership's hosts, in the order of summation.
    pub hosts: Vec<usize>,
    pub my_seat: usize,
    /// The seats that may own a part.
    pub owners: Range<usize>,
    /// So many seats, the first, are linked to all others. The rest are also linked to the seats next to them, for relaying.
    hubs: usize,
    pub reach: Reach,
}

impl Seating {
    pub fn are_linked(&self, seat: usize, other: usize) -> bool {
        seat != other && (seat.min(other) < self.hubs || seat.abs_diff(other) == 1)
    }

    /// The hosts of this circle that this one has a link to.
    pub fn peers(&self) -> impl Iterator<Item = usize> {
        (0..self.hosts.len()).filter(|seat| self.are_linked(self.my_seat, *seat)).map(|seat| self.hosts[seat])
    }
}

/// How one level of a zone cuts the hosts that have reached it with the same seats so far.
#[derive(Clone, Copy, Debug)]
struct Level {
    hosts: usize,
    circles: usize,
    /// How many seats of each circle can be owners.
    hubs: usize,
    radix: usize,
}

impl Level {
    fn new(index: usize, hosts: usize, radix: usize) -> Self {
        if index >= SCATTER_LEVELS && hosts <= *X_TOP {
            return Self { hosts, circles: 1, hubs: 1, radix };
        }
        if index >= SCATTER_LEVELS {
            return Self { hosts, circles: hosts.div_ceil(radix), hubs: 1, radix };
        }
        let circles = (hosts / radix).max(1);
        Self { hosts, circles, hubs: if circles == 1 { hosts } else { radix }, radix }
    }

    /// The hosts that are left over are spread out, since each adds to the bytes that its circle's owners must move.
    fn circle_of(self, position: usize) -> usize {
        match position.checked_sub(self.circles * self.radix) {
            None => position / self.radix,
            Some(left_over) => self.circles - 1 - left_over % self.circles,
        }
    }

    fn positions_in(self, circle: usize) -> impl Iterator<Item = usize> {
        let left_over = (self.circles * self.radix..self.hosts).filter(move |it| self.circle_of(*it) == circle);
        (circle * self.radix..self.hosts).take(self.radix).chain(left_over)
    }
}

#[derive(Clone, Debug)]
struct Zone {
    by_slot: Vec<usize>,
    levels: Vec<Level>,
}

#[derive(Clone, Debug)]
pub struct Grid {
    radix: usize,
    is_direct: bool,
    /// All have as many levels as the largest needs.
    zones: Vec<Zone>,
    /// For each level, into how many parts at most it cuts. All zones must cut alike, so the smallest decides.
    parts: Vec<usize>,
}

impl Grid {
    pub fn of(membership: &Membership, shape: Shape) -> Self {
        Self::new(membership.slots.by_zone(&membership.hosts), shape)
    }

    /// `zones` has each zone's hosts by slot, and none is empty.
    pub fn new(mut zones: Vec<Vec<usize>>, Shape { direct_up_to, mut radix }: Shape) -> Self {
        let largest = zones.iter().map(Vec::len).max().unwrap_or(1);
        let is_direct = zones.len() == 1 && largest <= direct_up_to;
        if is_direct {
            zones[0].sort_unstable();
            radix = largest;
        }
        let levels = |hosts: usize| {
            (0..).scan(hosts, move |hosts, index| {
                let level = Level::new(index, *hosts, radix);
                *hosts = level.circles;
                Some(level)
            })
        };
        let depth = 1 + levels(largest).take_while(|level| level.circles > 1).count();
        let zone = |by_slot: Vec<usize>| Zone { levels: levels(by_slot.len()).take(depth).collect(), by_slot };
        let zones: Vec<Zone> = zones.into_iter().map(zone).collect();
        let parts = (0..depth).map(|index| zones.iter().map(|zone| zone.levels[index].hubs).min().unwrap_or(1));
        Self { radix, is_direct, parts: parts.collect(), zones }
    }

    /// A zone that has more hubs than there are parts lets them take turns. This is the number of turns until that repeats.
    pub fn rotations(&self) -> usize {
        let takes_turns = |index: &usize| self.zones.iter().any(|zone| self.shifts(zone, *index) > 1);
        (0..self.parts.len()).rfind(takes_turns).map_or(1, |index| self.radix.pow(index as u32 + 1))
    }

    /// How many sets of owners take turns at this level.
    fn shifts(&self, zone: &Zone, index: usize) -> usize {
        let most = zone.levels[index].hubs / self.parts[index];
        (1..=most).rfind(|shifts| self.radix.is_multiple_of(*shifts)).unwrap_or(1)
    }

    fn first_owner(&self, zone: &Zone, index: usize, rotation: usize) -> usize {
        rotation / self.radix.pow(index as u32) % self.shifts(zone, index) * self.parts[index]
    }

    /// The host at `position` among those of the zone that have had these seats in the levels so far.
    fn host(&self, zone: &Zone, seats: &[usize], position: usize) -> usize {
        zone.by_slot[seats.iter().rfold(position, |circle, seat| circle * self.radix + seat)]
    }

    /// The host's circles in this rotation, up to the first in which it owns nothing.
    pub fn circles(&self, me: usize, rotation: usize) -> Vec<Seating> {
        let slot_in = |(index, zone): (usize, &Zone)| Some((index, zone.by_slot.iter().position(|host| *host == me)?));
        let Some((my_zone, mut position)) = self.zones.iter().enumerate().find_map(slot_in) else { return Vec::new() };
        let (zone, mut circles, mut seats) = (&self.zones[my_zone], Vec::new(), Vec::new());
        let reach = if self.is_direct { Reach::Direct } else { Reach::WithinZone };
        for (index, level) in zone.levels.iter().enumerate() {
            let circle = level.circle_of(position);
            let my_seat = level.positions_in(circle).filter(|other| *other < position).count();
            let hosts = level.positions_in(circle).map(|position| self.host(zone, &seats, position)).collect();
            let first_owner = self.first_owner(zone, index, rotation);
            let owners = first_owner..first_owner + self.parts[index];
            let is_owner = owners.contains(&my_seat);
            circles.push(Seating { hosts, my_seat, owners, hubs: level.hubs, reach });
            if !is_owner {
                return circles;
            }
            seats.push(my_seat);
            position = circle;
        }
        if self.zones.len() > 1 {
            let counterpart = |other: &Zone| {
                let seat = |(index, mine): (usize, &Seating)| {
                    self.first_owner(other, index, rotation) + mine.my_seat - mine.owners.start
                };
                self.host(other, &Vec::from_iter(circles.iter().enumerate().map(seat)), 0)
            };
            let (hosts, hubs) = (self.zones.iter().map(counterpart).collect(), self.zones.len());
            circles.push(Seating { hosts, my_seat: my_zone, owners: 0..hubs, hubs, reach: Reach::AcrossZones });
        }
        circles
    }

    /// How many levels a sum goes through.
    pub fn depth(&self) -> usize {
        self.parts.len() + usize::from(self.zones.len() > 1)
    }

    /// The hosts that this one has links to. Each of them has this one among its own.
    pub fn peers(&self, me: usize) -> BTreeSet<usize> {
        let circles = Vec::from_iter((0..self.rotations()).flat_map(|rotation| self.circles(me, rotation)));
        circles.iter().flat_map(Seating::peers).collect()
    }
}

#[cfg(test)]
mod tests;

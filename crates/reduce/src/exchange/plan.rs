//! Who works with whom, and who owns which bytes. Every host works this out alone and gets the same answer.

use std::ops::Range;

use instep_protocol::AttemptId;
use instep_protocol::tensor::ALIGN;

/// The hosts of one attempt, numbered from 0 in rank order. All but `me` must be the same on every host.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Team {
    pub attempt: AttemptId,
    pub hosts: usize,
    pub me: usize,
    /// Workers on all hosts together.
    pub members: u64,
    /// Their samples together.
    pub total_weight: u64,
    pub tuning: Tuning,
}

/// Trades messages against hops and memory. Only `direct_up_to` can change a result's bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tuning {
    /// With more hosts than this, they sum in groups first.
    pub direct_up_to: usize,
    /// An owner takes its part in from every seat. Parts are not cut so small that this is less, since each costs messages.
    pub intake: u64,
    /// Up to this many parts, a quarter of that will do: it is better to use several links than to wait for one.
    pub links: u64,
    /// The most shards that are started and unfinished.
    pub window: usize,
}

impl Default for Tuning {
    fn default() -> Self {
        Self { direct_up_to: 48, intake: 2 << 20, links: 6, window: 8 }
    }
}

impl Tuning {
    /// For hosts that share one machine, and so have no links of their own. There only the total work counts.
    pub fn on_loopback() -> Self {
        Self { links: 1, ..Self::default() }
    }
}

/// Hosts that exchange directly with each other at one level. A host's place in `hosts` is its *seat*.
#[derive(Debug)]
pub(super) struct Circle {
    /// In increasing order, which is the order of summation.
    pub hosts: Vec<usize>,
    pub my_seat: usize,
    /// Only this many seats, the first, ever own a part.
    owning_seats: usize,
}

impl Circle {
    /// This host's circles: everyone; or its group, and then the hosts with the same seat in every group.
    ///
    /// Groups differ in size by at most one. The odd host of a larger group has no counterpart in the smaller ones, so
    /// it owns nothing and has no second circle. That keeps each host's peers to about twice the root of `hosts`.
    pub fn all_of(&Team { hosts, me, tuning, .. }: &Team) -> Vec<Self> {
        if hosts <= tuning.direct_up_to {
            return vec![Self { hosts: (0..hosts).collect(), my_seat: me, owning_seats: hosts }];
        }
        let groups = hosts.isqrt();
        let (size, larger) = (hosts / groups, hosts % groups);
        let first = |group: usize| group * size + group.min(larger);
        let group = (1..groups).take_while(|&group| first(group) <= me).count();
        let seat = me - first(group);
        let within = Self { hosts: (first(group)..first(group + 1)).collect(), my_seat: seat, owning_seats: size };
        let across = (seat < size).then(|| Self {
            hosts: (0..groups).map(|group| first(group) + seat).collect(),
            my_seat: group,
            owning_seats: groups,
        });
        std::iter::once(within).chain(across).collect()
    }

    /// The other hosts, starting after this one, so that not everybody sends to the same host first.
    pub fn others(&self) -> impl Iterator<Item = usize> {
        self.hosts[self.my_seat + 1..].iter().chain(&self.hosts[..self.my_seat]).copied()
    }

    /// Shares `range` out. Successive `turn`s use different seats, so that small shards don't all fall on one host.
    pub fn cut(&self, range: Range<u64>, tuning: Tuning, turn: u64) -> Cut {
        let seats = self.owning_seats;
        let bytes = range.end - range.start;
        let parts_for = |intake: u64| bytes / (intake / seats as u64).max(ALIGN);
        let parts = parts_for(tuning.intake).max(parts_for(tuning.intake / 4).min(tuning.links));
        let parts = parts.clamp(1, seats as u64) as usize;
        Cut { range, parts, seats, first_seat: (turn % seats as u64) as usize * parts % seats }
    }
}

/// A range in nearly equal parts, each with an owner in a circle.
#[derive(Debug)]
pub(super) struct Cut {
    pub range: Range<u64>,
    pub parts: usize,
    seats: usize,
    first_seat: usize,
}

impl Cut {
    pub fn part(&self, part: usize) -> Range<u64> {
        let units = (self.range.end - self.range.start) / ALIGN;
        let edge = |part: usize| self.range.start + units * part as u64 / self.parts as u64 * ALIGN;
        edge(part)..edge(part + 1)
    }

    pub fn owner(&self, part: usize) -> usize {
        (self.first_seat + part) % self.seats
    }

    pub fn owned_by(&self, seat: usize) -> Option<usize> {
        let part = (seat + self.seats - self.first_seat) % self.seats;
        (seat < self.seats && part < self.parts).then_some(part)
    }
}

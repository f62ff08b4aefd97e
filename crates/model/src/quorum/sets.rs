//! Sets of hosts, and sets of such sets, as bit masks.

use std::fmt;

pub const MAX_HOSTS: usize = 5;

/// A host, which is known by its disk. One that returns with an empty disk is another host.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct HostId(pub u8);

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct HostSet(u8);

/// Witness sets. The empty one among them stands for a job that has not yet committed a record with witnesses.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct HostSets(u32);

/// The new name of each host.
pub type Renaming = [HostId; MAX_HOSTS];

impl HostId {
    pub fn index(self) -> usize {
        self.0.into()
    }
}

impl HostSet {
    pub const EMPTY: Self = Self(0);

    pub fn first(count: usize) -> Self {
        Self((1 << count) - 1)
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn contains(self, host: HostId) -> bool {
        self.0 & (1 << host.0) != 0
    }

    pub fn with(self, host: HostId) -> Self {
        Self(self.0 | (1 << host.0))
    }

    pub fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub fn intersection(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }

    pub fn difference(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    pub fn iter(self) -> impl Iterator<Item = HostId> {
        bits(self.0.into()).map(HostId)
    }

    /// Every subset, from the empty one to the whole.
    pub fn subsets(self) -> impl Iterator<Item = Self> {
        (0..=self.0).map(Self).filter(move |subset| subset.difference(self).is_empty())
    }

    pub fn renamed(self, names: &Renaming) -> Self {
        self.iter().fold(Self::EMPTY, |set, host| set.with(names[host.index()]))
    }
}

impl HostSets {
    pub const NONE: Self = Self(0);

    pub fn with(self, set: HostSet) -> Self {
        Self(self.0 | (1 << set.0))
    }

    pub fn contains(self, set: HostSet) -> bool {
        self.0 & (1 << set.0) != 0
    }

    pub fn without(self, set: HostSet) -> Self {
        Self(self.0 & !(1 << set.0))
    }

    pub fn iter(self) -> impl Iterator<Item = HostSet> {
        bits(self.0).map(HostSet)
    }

    /// The hosts that are in any of the sets.
    pub fn hosts(self) -> HostSet {
        self.iter().fold(HostSet::EMPTY, HostSet::union)
    }

    pub fn renamed(self, names: &Renaming) -> Self {
        self.iter().fold(Self::NONE, |sets, set| sets.with(set.renamed(names)))
    }
}

fn bits(mut mask: u32) -> impl Iterator<Item = u8> {
    std::iter::from_fn(move || {
        let lowest = mask.trailing_zeros() as u8;
        mask = mask.checked_sub(1)? & mask;
        Some(lowest)
    })
}

impl fmt::Debug for HostId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}", char::from(b'a' + self.0))
    }
}

impl fmt::Debug for HostSet {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_set().entries(self.iter()).finish()
    }
}

impl fmt::Debug for HostSets {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_list().entries(self.iter()).finish()
    }
}

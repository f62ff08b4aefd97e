//! The state of the ledger, the leaders and the hosts, and what the checker remembers about the history.

use super::sets::{HostId, HostSet, HostSets, MAX_HOSTS, Renaming};

pub const MAX_LEADERS: usize = 4;

/// A leader's term. After a rollback two leaders can have the same number, so the nonce tells them apart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Term {
    pub number: u8,
    pub nonce: u8,
}

/// The steps of one history, with a bit for each step that any leader ever computed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Steps(pub u8);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Record {
    pub term: Term,
    pub sequence: u8,
    pub steps: Steps,
    pub witnesses: HostSet,
    pub earlier: HostSets,
}

/// The end of the ledger. An append succeeds if this is exactly as the leader left it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Ledger {
    pub claim: Term,
    pub record: Option<Record>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Disk {
    pub record: Option<Record>,
    /// The term of the record, or a higher one that was promised.
    pub promise: Term,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Host {
    pub disk: Disk,
    pub promise: Term,
    /// This process has taken a record from a leader since it last restarted.
    pub following: bool,
    /// A copy of the disk that may be restored later.
    pub backup: Option<Disk>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Leader {
    pub term: Term,
    /// The ledger as this leader last left it.
    pub ledger: Ledger,
    pub contact: Contact,
    pub phase: Phase,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Contact {
    InTouch,
    OutOfTouch,
    /// It was out of touch, and has appended a record since.
    Returning,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Phase {
    Inquiring(Inquiry),
    Leading(Writing),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Inquiry {
    pub promised: HostSet,
    pub full_disks: HostSet,
    pub never_restarted: HostSet,
    pub newest: Option<Record>,
}

/// A leader's newest record, and how far it has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Writing {
    pub record: Record,
    pub synced: HostSet,
    pub committed: bool,
    /// The set of the last record that this leader committed. Before the first, all sets of the record it adopted.
    pub base: HostSets,
    /// The hosts that become stale if this record is committed.
    pub dropped: HostSet,
}

/// How many more times each of these may happen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Budget {
    pub takeovers: u8,
    /// Records, fences included, whose witness set differs from that of the record before.
    pub set_changes: u8,
    pub steps: u8,
    pub rollbacks: u8,
    pub old_disks: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    pub ledger: Ledger,
    /// A copy of the ledger that may be restored later.
    pub backup: Option<Ledger>,
    /// Indexed by nonce.
    pub leaders: [Option<Leader>; MAX_LEADERS],
    pub hosts: [Host; MAX_HOSTS],
    pub budget: Budget,
    /// See [`super::Scenario::stale_hosts`].
    pub stale: HostSet,
    /// The longest history for which receipts were given.
    pub receipts: Steps,
    /// Receipts were given for two histories.
    pub redone: bool,
}

impl Budget {
    pub const DEFAULT: Self = Self { takeovers: 1, set_changes: 2, steps: 2, rollbacks: 1, old_disks: 0 };
}

impl Term {
    /// Whether a host that has promised this term obeys a leader of the other.
    pub fn admits(self, other: Self) -> bool {
        other == self || other.number > self.number
    }
}

impl Steps {
    pub fn extends(self, other: Self) -> bool {
        other.0 & !self.0 == 0
    }
}

impl Record {
    pub fn is_newer_than(&self, other: Option<Self>) -> bool {
        other.is_none_or(|other| (self.term.number, self.sequence) > (other.term.number, other.sequence))
    }

    pub fn sets(&self) -> HostSets {
        self.earlier.with(self.witnesses)
    }

    fn rename(&mut self, names: &Renaming) {
        self.witnesses = self.witnesses.renamed(names);
        self.earlier = self.earlier.renamed(names);
    }
}

impl Leader {
    /// Its history, once it has adopted one.
    fn steps(&self) -> Option<Steps> {
        match self.phase {
            Phase::Inquiring(_) => None,
            Phase::Leading(writing) => Some(writing.record.steps),
        }
    }
}

impl Host {
    pub fn restart(&mut self) {
        self.promise = self.disk.promise;
        self.following = false;
    }
}

impl State {
    /// False only if no sequence of moves can lead to receipts for two histories. The search stops at such a state.
    pub fn can_still_fork(&self, total_steps: u8) -> bool {
        let all_steps = Steps((1 << total_steps) - 1);
        if self.leaders.iter().flatten().any(|leader| leader.steps() == Some(all_steps)) {
            return false;
        }
        if self.budget.takeovers > 0 {
            return true;
        }
        let mut leaders = self.leaders.iter().flatten();
        match (leaders.next(), leaders.next()) {
            (None, _) => false,
            (Some(last), None) => !last.steps().unwrap_or_default().extends(self.receipts),
            (Some(_), Some(_)) => true,
        }
    }

    /// The same state with the hosts sorted, so that most states that differ only in the hosts' names become one.
    pub fn representative(&self) -> Self {
        let mut order: [usize; MAX_HOSTS] = std::array::from_fn(|index| index);
        let keys = order.map(|index| self.sort_key(HostId(index as u8)));
        order.sort_by_key(|&index| std::cmp::Reverse(keys[index]));

        let mut names = [HostId(0); MAX_HOSTS];
        for (new, old) in order.into_iter().enumerate() {
            names[old] = HostId(new as u8);
        }
        let mut sorted = Self { hosts: order.map(|index| self.hosts[index]), ..*self };
        sorted.rename(&names);
        sorted
    }

    /// A summary of a host's part in the state that doesn't depend on any host's name.
    fn sort_key(&self, id: HostId) -> impl Ord + Copy + use<> {
        let mut memberships = 0u64;
        let mut note = |set: HostSet| memberships = (memberships << 1) | u64::from(set.contains(id));
        note(self.stale);
        let ledgers = [Some(self.ledger), self.backup];
        let on_ledgers = ledgers.iter().filter_map(|ledger| ledger.as_ref()?.record);
        for record in on_ledgers {
            note(record.witnesses);
            note(record.earlier.hosts());
        }
        for leader in self.leaders.iter().flatten() {
            match leader.phase {
                Phase::Inquiring(inquiry) => {
                    note(inquiry.promised);
                    note(inquiry.never_restarted);
                }
                Phase::Leading(writing) => {
                    note(writing.synced);
                    note(writing.dropped);
                    note(writing.record.witnesses);
                    note(writing.base.hosts());
                }
            }
        }
        let host = &self.hosts[id.index()];
        let summary = |disk: Disk| {
            (disk.promise, disk.record.map(|record| (record.term, record.sequence, record.witnesses.contains(id))))
        };
        (memberships, summary(host.disk), host.backup.map(summary), host.promise, host.following)
    }

    fn rename(&mut self, names: &Renaming) {
        let rename = |record: &mut Option<Record>| record.iter_mut().for_each(|record| record.rename(names));
        self.stale = self.stale.renamed(names);
        rename(&mut self.ledger.record);
        if let Some(backup) = &mut self.backup {
            rename(&mut backup.record);
        }
        for host in &mut self.hosts {
            rename(&mut host.disk.record);
            if let Some(backup) = &mut host.backup {
                rename(&mut backup.record);
            }
        }
        for leader in self.leaders.iter_mut().flatten() {
            rename(&mut leader.ledger.record);
            match &mut leader.phase {
                Phase::Inquiring(inquiry) => {
                    inquiry.promised = inquiry.promised.renamed(names);
                    inquiry.full_disks = inquiry.full_disks.renamed(names);
                    inquiry.never_restarted = inquiry.never_restarted.renamed(names);
                    rename(&mut inquiry.newest);
                }
                Phase::Leading(writing) => {
                    writing.record.rename(names);
                    writing.synced = writing.synced.renamed(names);
                    writing.dropped = writing.dropped.renamed(names);
                    writing.base = writing.base.renamed(names);
                }
            }
        }
    }
}

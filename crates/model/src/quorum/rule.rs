//! The quorum rule, with a switch for each clause and for each alternative that was considered.

use super::sets::HostSet;

#[derive(Clone, Copy, Debug)]
pub struct Rule {
    pub quorum: Quorum,
    /// The majority rule counts only processes that have followed the job without restarting.
    pub majority_never_restarted: bool,
    pub ledger_behind: LedgerBehind,
    pub syncs: Syncs,
    pub ledger_write: LedgerWrite,
    /// A new witness set shares a host with each earlier set.
    pub overlap: bool,
    /// A starting leader needs a quorum of each earlier set too.
    pub earlier_sets_in_quorum: bool,
    /// A record that lists the empty set, as its own or as an earlier one, is adopted only from the ledger.
    pub empty_set_needs_ledger: bool,
    pub promise: Promise,
    /// In each set, at least one of the hosts that promised has room on its disk.
    pub one_promise_on_disk: bool,
    pub out_of_touch: OutOfTouch,
    /// That also holds for a leader that was out of touch before it wrote its fence.
    pub out_of_touch_while_starting: bool,
}

/// How many hosts of a witness set must answer a starting leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Quorum {
    /// All but k - 1, or a majority that never restarted. See also [`LedgerBehind`].
    AllButKOrMajority,
    AllButK,
    All,
    Majority,
    One,
}

/// What follows when an answer shows a record that the ledger lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LedgerBehind {
    /// Every host of the set must answer.
    NeedsAll,
    /// The majority rule doesn't apply.
    NeedsAllButK,
    Ignored,
}

/// How many of its witnesses must sync a record before it is committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Syncs {
    All,
    /// k of them, and k of each earlier set, or all of that set that are left.
    K,
    Majority,
}

/// When a record is appended to the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LedgerWrite {
    BeforeWitnesses,
    /// While the witnesses sync it. Receipts wait for both.
    Concurrent,
    /// At any time. Receipts don't wait for it.
    Unawaited,
}

/// Where a host keeps its promise to refuse lower terms.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Promise {
    /// On its disk, before it answers. A host whose disk is full keeps it in memory.
    OnDisk,
    InMemory,
    None,
}

/// What a leader may do after it was out of touch for as long as a takeover takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OutOfTouch {
    /// It appends nothing more, and starts recovery like any other coordinator.
    StepsDown,
    /// Its records, the fence included, keep a majority of each earlier set, until one that it appended later commits.
    KeepsMajorityOfEarlierSets,
    /// Each record keeps a majority of the one before, until any record commits.
    KeepsMajorityOfLastSet,
    Ignored,
}

/// The answers that a starting leader has.
#[derive(Clone, Copy, Debug)]
pub struct Answers {
    pub promised: HostSet,
    pub full_disks: HostSet,
    pub never_restarted: HostSet,
    pub ledger_is_behind: bool,
}

impl Rule {
    /// The rule that instep uses.
    pub const CHOSEN: Self = Self {
        quorum: Quorum::AllButKOrMajority,
        majority_never_restarted: true,
        ledger_behind: LedgerBehind::NeedsAll,
        syncs: Syncs::All,
        ledger_write: LedgerWrite::BeforeWitnesses,
        overlap: true,
        earlier_sets_in_quorum: true,
        empty_set_needs_ledger: true,
        promise: Promise::OnDisk,
        one_promise_on_disk: true,
        out_of_touch: OutOfTouch::StepsDown,
        out_of_touch_while_starting: true,
    };

    pub(super) fn has_quorum(&self, set: HostSet, copies: usize, answers: Answers) -> bool {
        if set.is_empty() {
            return true;
        }
        let promised = set.intersection(answers.promised);
        if self.one_promise_on_disk && promised.difference(answers.full_disks).is_empty() {
            return false;
        }
        let all_but_k = set.len() + 1 - k(set, copies);
        match self.quorum {
            Quorum::AllButKOrMajority => match self.ledger_behind {
                LedgerBehind::NeedsAll if answers.ledger_is_behind => promised == set,
                LedgerBehind::NeedsAllButK if answers.ledger_is_behind => promised.len() >= all_but_k,
                _ => promised.len() >= all_but_k || self.has_majority(set, answers),
            },
            Quorum::AllButK => promised.len() >= all_but_k,
            Quorum::All => promised == set,
            Quorum::Majority => is_majority(promised, set),
            Quorum::One => !promised.is_empty(),
        }
    }

    fn has_majority(&self, set: HostSet, answers: Answers) -> bool {
        let counted = if self.majority_never_restarted { answers.never_restarted } else { answers.promised };
        is_majority(counted, set)
    }
}

/// One more than the number of this set's disks that a blackout may lose.
pub(super) fn k(set: HostSet, copies: usize) -> usize {
    copies.min(set.len().div_ceil(2))
}

pub(super) fn is_majority(hosts: HostSet, of: HostSet) -> bool {
    2 * hosts.intersection(of).len() > of.len()
}

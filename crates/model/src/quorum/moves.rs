//! The moves of leaders, hosts and faults. Each returns `None` in a state where it can't happen.

use super::Scenario;
use super::rule::{Answers, LedgerWrite, OutOfTouch, Promise, Quorum, Syncs, is_majority, k};
use super::sets::{HostId, HostSet, HostSets};
use super::state::{Contact, Inquiry, Leader, Ledger, Phase, Record, State, Steps, Term, Writing};
use crate::search::{require, spend};

/// A leader's nonce: 0 for the first, 1 for the one of the first takeover, and so on.
pub type LeaderId = usize;

/// A pause or a kill is no move: the leader or host just makes none for a while, or for ever.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Move {
    /// A new leader claims the ledger.
    Claim,
    /// The same, after another coordinator claimed a term and died at once.
    ClaimAfterFailedClaim,
    /// A host answers the inquiry.
    Answer(LeaderId, HostId),
    AnswerWithFullDisk(LeaderId, HostId),
    /// The leader has its quorum, and writes a fence with these witnesses.
    Fence(LeaderId, HostSet),
    /// The leader writes a record with these witnesses and no new step.
    SetWitnesses(LeaderId, HostSet),
    /// The leader writes a record with a new step.
    Step(LeaderId),
    /// The record reaches the ledger, under a rule that doesn't put it there first.
    LateAppend(LeaderId),
    /// A host syncs the leader's newest record.
    Sync(LeaderId, HostId),
    /// The leader has its syncs, and gives out receipts.
    Commit(LeaderId),
    Restart(HostId),
    BackUpDisk(HostId),
    RestoreDisk(HostId),
    BackUpLedger,
    RestoreLedger,
    EmptyLedger,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Space {
    Free,
    Full,
}

impl Scenario {
    pub(super) fn candidate_moves(&self, state: &State, moves: &mut Vec<Move>) {
        let hosts = self.all_hosts();
        moves.extend([Move::Claim, Move::ClaimAfterFailedClaim]);
        for (id, leader) in state.leaders.iter().enumerate() {
            let sets = hosts.subsets().filter(|set| !set.is_empty());
            match leader.map(|leader| leader.phase) {
                Some(Phase::Inquiring(_)) => {
                    moves.extend(hosts.iter().map(|host| Move::Answer(id, host)));
                    moves.extend(hosts.iter().map(|host| Move::AnswerWithFullDisk(id, host)));
                    moves.extend(sets.map(|set| Move::Fence(id, set)));
                }
                Some(Phase::Leading(writing)) => {
                    let writers = if self.other_hosts_sync { hosts } else { writing.record.witnesses };
                    moves.extend([Move::Step(id), Move::Commit(id), Move::LateAppend(id)]);
                    moves.extend(writers.iter().map(|host| Move::Sync(id, host)));
                    moves.extend(sets.map(|set| Move::SetWitnesses(id, set)));
                }
                None => {}
            }
        }
        moves.extend(hosts.iter().map(Move::Restart));
        if state.budget.old_disks > 0 {
            moves.extend(hosts.iter().flat_map(|host| [Move::BackUpDisk(host), Move::RestoreDisk(host)]));
        }
        if state.budget.rollbacks > 0 {
            moves.push(Move::EmptyLedger);
            if !self.only_empty_ledgers {
                moves.extend([Move::BackUpLedger, Move::RestoreLedger]);
            }
        }
    }

    /// The state after a move, if the rule and the scenario's bounds allow it.
    pub(super) fn after(&self, state: &State, next: Move) -> Option<State> {
        let mut state = *state;
        match next {
            Move::Claim => self.claim(&mut state, 1)?,
            Move::ClaimAfterFailedClaim => {
                require(self.failed_claims)?;
                self.claim(&mut state, 2)?;
            }
            Move::Answer(id, host) => self.answer(&mut state, id, host, Space::Free)?,
            Move::AnswerWithFullDisk(id, host) => {
                require(self.full_disks)?;
                state.stale = state.stale.with(host);
                self.answer(&mut state, id, host, Space::Full)?;
            }
            Move::Fence(id, witnesses) => self.fence(&mut state, id, witnesses)?,
            Move::SetWitnesses(id, witnesses) => self.set_witnesses(&mut state, id, witnesses)?,
            Move::Step(id) => self.step(&mut state, id)?,
            Move::LateAppend(id) => append(&mut state, id)?,
            Move::Sync(id, host) => sync(&mut state, id, host)?,
            Move::Commit(id) => self.commit(&mut state, id)?,
            Move::Restart(host) => state.hosts[host.index()].restart(),
            Move::BackUpDisk(host) => {
                let backups = state.hosts.iter().filter(|host| host.backup.is_some()).count();
                require(backups < state.budget.old_disks.into())?;
                state.stale = state.stale.with(host);
                let host = &mut state.hosts[host.index()];
                host.backup = Some(host.disk);
            }
            Move::RestoreDisk(host) => {
                spend(&mut state.budget.old_disks)?;
                let host = &mut state.hosts[host.index()];
                host.disk = host.backup.take()?;
                host.restart();
            }
            Move::BackUpLedger => {
                require(state.backup.is_none())?;
                state.backup = Some(state.ledger);
            }
            Move::RestoreLedger => {
                spend(&mut state.budget.rollbacks)?;
                let backup = state.backup.take()?;
                require(backup != state.ledger)?;
                state.ledger = backup;
            }
            Move::EmptyLedger => {
                spend(&mut state.budget.rollbacks)?;
                require(state.backup.is_none())?;
                state.ledger = Ledger::default();
            }
        }
        require(state.stale.len() <= self.stale_hosts)?;
        self.forget_what_cannot_matter(&mut state);
        Some(state)
    }

    fn claim(&self, state: &mut State, increment: u8) -> Option<()> {
        spend(&mut state.budget.takeovers)?;
        // This is the rule's one assumption about time: a leader notices an absence as long as a takeover.
        if self.rule.out_of_touch != OutOfTouch::Ignored {
            for leader in state.leaders.iter_mut().flatten() {
                if self.rule.out_of_touch_while_starting || matches!(leader.phase, Phase::Leading(_)) {
                    leader.contact = Contact::OutOfTouch;
                }
            }
        }
        let nonce = self.budget.takeovers - state.budget.takeovers;
        state.start_leader(Term { number: state.ledger.claim.number + increment, nonce });
        Some(())
    }

    fn answer(&self, state: &mut State, id: LeaderId, from: HostId, space: Space) -> Option<()> {
        let leader = state.leaders[id].as_mut()?;
        let Phase::Inquiring(inquiry) = &mut leader.phase else { return None };
        require(!inquiry.promised.contains(from))?;
        let host = &mut state.hosts[from.index()];
        if !host.promise.admits(leader.term) {
            // Two leaders could outbid each other for ever, so only the newer one does.
            require(leader.term.nonce > host.promise.nonce)?;
            leader.term.number = host.promise.number + 1;
            *inquiry = Inquiry::starting_from(inquiry.newest);
        }
        if self.rule.promise != Promise::None {
            host.promise = leader.term;
        }
        if space == Space::Full {
            inquiry.full_disks = inquiry.full_disks.with(from);
        } else if self.rule.promise == Promise::OnDisk {
            host.disk.promise = leader.term;
        }
        inquiry.promised = inquiry.promised.with(from);
        if host.following {
            inquiry.never_restarted = inquiry.never_restarted.with(from);
        }
        if let Some(record) = host.disk.record {
            let ignored = self.rule.empty_set_needs_ledger && record.sets().contains(HostSet::EMPTY);
            if !ignored && record.is_newer_than(inquiry.newest) {
                inquiry.newest = Some(record);
            }
        }
        Some(())
    }

    fn fence(&self, state: &mut State, id: LeaderId, witnesses: HostSet) -> Option<()> {
        let leader = state.leaders[id]?;
        let Phase::Inquiring(inquiry) = leader.phase else { return None };
        let adopted = inquiry.newest?;
        let answers = Answers {
            promised: inquiry.promised,
            full_disks: inquiry.full_disks,
            never_restarted: inquiry.never_restarted,
            ledger_is_behind: inquiry.newest != leader.ledger.record,
        };
        let needed =
            if self.rule.earlier_sets_in_quorum { adopted.sets() } else { HostSets::NONE.with(adopted.witnesses) };
        require(needed.iter().all(|set| self.rule.has_quorum(set, self.copies, answers)))?;
        self.write(state, id, adopted, adopted.sets(), witnesses, adopted.steps)
    }

    fn set_witnesses(&self, state: &mut State, id: LeaderId, witnesses: HostSet) -> Option<()> {
        let Writing { record, committed, base, .. } = *writing(state, id)?;
        let drops_earlier_sets = committed && record.earlier != HostSets::NONE;
        require(witnesses != record.witnesses || drops_earlier_sets)?;
        self.write(state, id, record, base, witnesses, record.steps)
    }

    fn step(&self, state: &mut State, id: LeaderId) -> Option<()> {
        let Writing { record, committed, base, .. } = *writing(state, id)?;
        require(committed && !record.witnesses.is_empty())?;
        spend(&mut state.budget.steps)?;
        let steps = Steps(record.steps.0 | (1 << state.budget.steps));
        self.write(state, id, record, base, record.witnesses, steps)
    }

    /// Starts to write the record that follows `previous`.
    fn write(
        &self,
        state: &mut State,
        id: LeaderId,
        previous: Record,
        base: HostSets,
        witnesses: HostSet,
        steps: Steps,
    ) -> Option<()> {
        if witnesses != previous.witnesses {
            spend(&mut state.budget.set_changes)?;
        }
        if self.rule.overlap {
            require(base.iter().all(|set| set.is_empty() || !set.intersection(witnesses).is_empty()))?;
        }
        let mut dropped = HostSet::EMPTY;
        if state.budget.rollbacks > 0 {
            let dropped_before = writing(state, id).map_or(HostSet::EMPTY, |writing| writing.dropped);
            dropped = base.hosts().union(previous.witnesses).union(dropped_before).difference(witnesses);
        }
        if self.dropped_hosts_were_killed {
            require(dropped.iter().all(|host| !state.hosts[host.index()].following))?;
        }
        let leader = state.leaders[id].as_mut()?;
        if leader.contact != Contact::InTouch {
            require(match self.rule.out_of_touch {
                OutOfTouch::StepsDown => false,
                OutOfTouch::KeepsMajorityOfEarlierSets => base.iter().all(|set| is_majority(witnesses, set)),
                OutOfTouch::KeepsMajorityOfLastSet => is_majority(witnesses, previous.witnesses),
                OutOfTouch::Ignored => true,
            })?;
            leader.contact = Contact::Returning;
        }
        let earlier = base.without(witnesses);
        let record = Record { term: leader.term, sequence: previous.sequence + 1, steps, witnesses, earlier };
        leader.phase = Phase::Leading(Writing { record, synced: HostSet::EMPTY, committed: false, base, dropped });
        if self.rule.ledger_write == LedgerWrite::BeforeWitnesses {
            append(state, id)?;
        }
        Some(())
    }

    fn commit(&self, state: &mut State, id: LeaderId) -> Option<()> {
        let leader = state.leaders[id].as_mut()?;
        let Phase::Leading(writing) = &mut leader.phase else { return None };
        let record = writing.record;
        require(!writing.committed && self.is_synced(writing))?;
        require(leader.ledger.record == Some(record) || self.rule.ledger_write == LedgerWrite::Unawaited)?;
        writing.committed = true;
        state.stale = state.stale.union(std::mem::take(&mut writing.dropped));
        writing.base = HostSets::NONE.with(record.witnesses);
        if leader.contact == Contact::Returning || self.rule.out_of_touch == OutOfTouch::KeepsMajorityOfLastSet {
            leader.contact = Contact::InTouch;
        }
        if record.steps.extends(state.receipts) {
            state.receipts = record.steps;
        } else if !state.receipts.extends(record.steps) {
            state.redone = true;
        }
        Some(())
    }

    fn is_synced(&self, writing: &Writing) -> bool {
        let Writing { record, synced, .. } = *writing;
        match self.rule.syncs {
            Syncs::All => synced == record.witnesses,
            Syncs::K => record.sets().iter().all(|set| {
                let left = set.intersection(record.witnesses);
                synced.intersection(left).len() >= k(set, self.copies).min(left.len())
            }),
            Syncs::Majority => record.sets().iter().all(|set| is_majority(synced, set.intersection(record.witnesses))),
        }
    }

    /// Whether it can matter that a host has restarted, apart from the promise that it may have lost.
    pub(super) fn restarts_are_tracked(&self) -> bool {
        let majority_is_smaller = self.copies < self.hosts.div_ceil(2);
        self.dropped_hosts_were_killed || (self.rule.quorum == Quorum::AllButKOrMajority && majority_is_smaller)
    }

    /// Merges states that have the same future, which keeps the search small.
    pub(super) fn forget_what_cannot_matter(&self, state: &mut State) {
        if !self.restarts_are_tracked() {
            for host in &mut state.hosts {
                host.following = false;
            }
        }
        if self.rule.ledger_write != LedgerWrite::BeforeWitnesses {
            return;
        }
        for slot in &mut state.leaders {
            let Some(leader) = slot else { continue };
            let stepped_down = leader.contact != Contact::InTouch && self.rule.out_of_touch == OutOfTouch::StepsDown;
            let fenced = leader.ledger != state.ledger && Some(leader.ledger) != state.backup;
            let in_flight = matches!(leader.phase, Phase::Leading(Writing { committed: false, .. }));
            if (stepped_down || fenced) && !in_flight {
                *slot = None;
            }
        }
    }
}

impl State {
    pub(super) fn start_leader(&mut self, term: Term) {
        self.ledger.claim = term;
        let inquiry = Inquiry::starting_from(self.ledger.record);
        let leader = Leader { term, ledger: self.ledger, contact: Contact::InTouch, phase: Phase::Inquiring(inquiry) };
        self.leaders[usize::from(term.nonce)] = Some(leader);
    }
}

impl Inquiry {
    fn starting_from(newest: Option<Record>) -> Self {
        Self { promised: HostSet::EMPTY, full_disks: HostSet::EMPTY, never_restarted: HostSet::EMPTY, newest }
    }
}

/// Compare-and-append.
fn append(state: &mut State, id: LeaderId) -> Option<()> {
    let record = writing(state, id)?.record;
    let leader = state.leaders[id].as_mut()?;
    require(leader.ledger == state.ledger && state.ledger.record != Some(record))?;
    state.ledger = Ledger { claim: leader.term, record: Some(record) };
    leader.ledger = state.ledger;
    Some(())
}

/// Any host may write the record, but only the witnesses are waited for.
fn sync(state: &mut State, id: LeaderId, by: HostId) -> Option<()> {
    let record = writing(state, id)?.record;
    let host = &mut state.hosts[by.index()];
    require(host.promise.admits(record.term))?;
    host.promise = record.term;
    host.disk.promise = record.term;
    host.disk.record = Some(record);
    host.following = true;
    let writing = writing(state, id)?;
    writing.synced = writing.synced.with(by).intersection(record.witnesses);
    Some(())
}

fn writing(state: &mut State, id: LeaderId) -> Option<&mut Writing> {
    match &mut state.leaders[id].as_mut()?.phase {
        Phase::Leading(writing) => Some(writing),
        Phase::Inquiring(_) => None,
    }
}

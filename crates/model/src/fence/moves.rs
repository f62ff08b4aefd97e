//! The requests that leaders make to the store. Each returns `None` in a state where it can't happen.

use super::state::{Leader, MAX_LATE_PUTS, Record, SLOTS, Set, State};
use super::{Flaw, Scenario};
use crate::search::{require, spend};

type LeaderId = usize;
type Sequence = usize;
type ObjectId = usize;

/// Where a starting leader got its term.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ledger {
    Shared,
    Fresh,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Move {
    /// A standby reads the record that its first listing showed as the newest. That may be any, after a pause.
    Adopt(LeaderId, Sequence, Ledger),
    /// The second listing passes this sequence number.
    Visit(LeaderId, Sequence),
    /// The leader has a step's data written, and prepares a record that adds it to the data that is needed.
    Step(LeaderId),
    /// The same with a snapshot, so that the record releases all earlier data.
    Snapshot(LeaderId),
    /// The leader puts its fence or record, for the first time or again, and learns the outcome.
    Put(LeaderId),
    PutWithUnknownOutcome(LeaderId),
    LatePutLands(usize),
    SendRecordDelete(LeaderId, Sequence),
    RecordDeleteLands(Sequence),
    /// No object's name is used twice, so a delete does the most harm if it lands at once.
    DeleteData(LeaderId, ObjectId),
}

impl Scenario {
    pub(super) fn candidate_moves(&self, moves: &mut Vec<Move>) {
        for id in 0..self.leaders {
            moves.extend([Move::Step(id), Move::Snapshot(id), Move::Put(id), Move::PutWithUnknownOutcome(id)]);
            for slot in 0..SLOTS {
                moves.extend([Ledger::Shared, Ledger::Fresh].map(|ledger| Move::Adopt(id, slot, ledger)));
                moves.extend([Move::Visit(id, slot), Move::SendRecordDelete(id, slot), Move::DeleteData(id, slot)]);
            }
        }
        moves.extend((0..MAX_LATE_PUTS).map(Move::LatePutLands));
        moves.extend((0..SLOTS).map(Move::RecordDeleteLands));
    }

    pub(super) fn after(&self, state: &State, next: Move) -> Option<State> {
        let mut state = *state;
        match next {
            Move::Adopt(id, sequence, ledger) => self.adopt(&mut state, id, sequence, ledger)?,
            Move::Visit(id, sequence) => self.visit(&mut state, id, sequence)?,
            Move::Step(id) | Move::Snapshot(id) => step(&mut state, id, next == Move::Snapshot(id))?,
            Move::Put(id) => self.put(&mut state, id)?,
            Move::PutWithUnknownOutcome(id) => self.put_with_unknown_outcome(&mut state, id)?,
            Move::LatePutLands(index) => {
                let record = state.late_puts[index].take()?;
                self.land(&mut state, record);
            }
            Move::SendRecordDelete(id, sequence) => self.send_record_delete(&mut state, id, sequence)?,
            Move::RecordDeleteLands(sequence) => {
                require(state.late_deletes.contains(sequence))?;
                state.records[sequence] = None;
            }
            Move::DeleteData(id, object) => self.delete_data(&mut state, id, object)?,
        }
        Some(state)
    }

    fn adopt(&self, state: &mut State, id: LeaderId, sequence: Sequence, ledger: Ledger) -> Option<()> {
        // Standbys are all alike, so only the first of them starts.
        require(state.leaders.iter().position(|leader| *leader == Leader::Standby) == Some(id))?;
        let adopted = state.records[sequence]?;
        spend(&mut state.budget.fences)?;
        let mut term = match ledger {
            Ledger::Shared => {
                state.ledger_term += 1;
                state.ledger_term
            }
            Ledger::Fresh => 1,
        };
        if !self.has(Flaw::TermFromLedgerAlone) {
            term = term.max(adopted.term + 1);
        }
        let fence = Record { sequence: adopted.sequence + 1, author: id as u8, term, is_fence: true, ..adopted };
        state.leaders[id] = Leader::PuttingFence(fence);
        Some(())
    }

    fn visit(&self, state: &mut State, id: LeaderId, sequence: Sequence) -> Option<()> {
        let Leader::Listing { fence, unvisited } = state.leaders[id] else { return None };
        require(unvisited.contains(sequence))?;
        require(self.has(Flaw::UnorderedListing) || unvisited.iter().next() == Some(sequence))?;
        state.leaders[id] = match state.records[sequence] {
            Some(_) => Leader::Standby,
            None => self.go_on_listing(fence, unvisited.without(sequence)),
        };
        Some(())
    }

    fn go_on_listing(&self, fence: Record, unvisited: Set) -> Leader {
        let highest_possible = usize::from(self.budget.fences + self.budget.steps);
        if self.has(Flaw::NoSecondListing) || unvisited.iter().all(|sequence| sequence > highest_possible) {
            Leader::Leading { committed: fence, in_flight: None }
        } else {
            Leader::Listing { fence, unvisited }
        }
    }

    fn put(&self, state: &mut State, id: LeaderId) -> Option<()> {
        let record = state.leaders[id].in_flight()?;
        self.land(state, record);
        // Finding its own bytes there counts as success.
        let succeeded = state.records[usize::from(record.sequence)] == Some(record);
        if !succeeded {
            if let Leader::Leading { committed, .. } = state.leaders[id]
                && self.has(Flaw::CleansUpAfterConflict)
            {
                for object in record.data.iter().filter(|&object| !committed.data.contains(object)) {
                    state.objects[object] = None;
                }
            }
            state.leaders[id] = Leader::Standby;
        } else if record.is_fence {
            state.leaders[id] = self.go_on_listing(record, Set::above(record.sequence));
        } else {
            state.give_receipts(record.steps);
            state.leaders[id] = Leader::Leading { committed: record, in_flight: None };
        }
        Some(())
    }

    fn put_with_unknown_outcome(&self, state: &mut State, id: LeaderId) -> Option<()> {
        let record = state.leaders[id].in_flight()?;
        spend(&mut state.budget.unknown_outcomes)?;
        *state.late_puts.iter_mut().find(|put| put.is_none())? = Some(record);
        if self.has(Flaw::UnknownMeansFailed) {
            match &mut state.leaders[id] {
                Leader::Leading { in_flight, .. } => *in_flight = None,
                starting => *starting = Leader::Standby,
            }
        }
        Some(())
    }

    fn land(&self, state: &mut State, record: Record) {
        let slot = &mut state.records[usize::from(record.sequence)];
        if slot.is_none() || self.has(Flaw::UnconditionalPut) {
            *slot = Some(record);
        }
    }

    fn send_record_delete(&self, state: &mut State, id: LeaderId, sequence: Sequence) -> Option<()> {
        let Leader::Leading { committed, .. } = state.leaders[id] else { return None };
        let record = state.records[sequence]?;
        require(!record.is_fence || self.has(Flaw::FencesAreDeleted))?;
        require(record.sequence < committed.sequence || (record == committed && self.has(Flaw::NewestIsDeleted)))?;
        state.late_deletes = state.late_deletes.with(sequence);
        Some(())
    }

    fn delete_data(&self, state: &mut State, id: LeaderId, object: ObjectId) -> Option<()> {
        let Leader::Leading { committed, in_flight } = state.leaders[id] else { return None };
        let term = state.objects[object].take()?;
        require(!committed.data.contains(object))?;
        require(term <= committed.term || self.has(Flaw::DeletesLaterTerms))?;
        let is_being_written = in_flight.is_some_and(|record| record.data.contains(object));
        require(!is_being_written || self.has(Flaw::DeletesDataInFlight))
    }
}

impl Leader {
    fn in_flight(self) -> Option<Record> {
        match self {
            Self::PuttingFence(fence) => Some(fence),
            Self::Leading { in_flight, .. } => in_flight,
            Self::Standby | Self::Listing { .. } => None,
        }
    }
}

fn step(state: &mut State, id: LeaderId, is_snapshot: bool) -> Option<()> {
    let Leader::Leading { committed, in_flight: None } = state.leaders[id] else { return None };
    spend(&mut state.budget.steps)?;
    let step = usize::from(state.budget.steps);
    state.objects[step] = Some(committed.term);
    let kept = if is_snapshot { Set::default() } else { committed.data };
    let record = Record {
        sequence: committed.sequence + 1,
        is_fence: false,
        steps: committed.steps.with(step),
        data: kept.with(step),
        ..committed
    };
    state.leaders[id] = Leader::Leading { committed, in_flight: Some(record) };
    Some(())
}

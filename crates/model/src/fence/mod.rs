//! An abstract model of the fence, by which leaders take turns on an object store.
//!
//! A leader commits by putting a record at the next sequence number, if that is absent. A new leader puts a fence
//! there, and lists the records again to see that it did not fill the gap left by a deleted one. Leaders may share a
//! ledger or not, and may pause between any two requests. None of them ever learns from its ledger that it was deposed.

mod moves;
mod state;

use stateright::{Model, Property};

use crate::search::{Search, search};
pub use moves::{Ledger, Move};
pub use state::Budget;
use state::{MAX_LATE_PUTS, MAX_LEADERS, SLOTS, State};

pub const ONE_CHAIN: &str = "all receipts lie on one chain";
pub const RECEIPTS_ARE_KEPT: &str = "the newest record has every step that has a receipt";
pub const DATA_IS_KEPT: &str = "the newest record's data is in the store";

/// A clause of the design taken away, to show that it is needed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    NoSecondListing,
    /// A listing is no snapshot, and visits the sequence numbers in any order instead of in ascending order.
    UnorderedListing,
    FencesAreDeleted,
    NewestIsDeleted,
    UnconditionalPut,
    /// A leader deletes data of later terms than its own.
    DeletesLaterTerms,
    /// A leader deletes the data of the record that it is writing.
    DeletesDataInFlight,
    /// A leader takes the term that its ledger gives it, even if the record that it adopts has a higher one.
    TermFromLedgerAlone,
    /// A leader gives up a record whose put has an unknown outcome.
    UnknownMeansFailed,
    /// A leader that finds another's record at its number deletes the data of its own.
    CleansUpAfterConflict,
}

#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    /// The first of them leads at the start.
    pub leaders: usize,
    pub budget: Budget,
    pub flaw: Option<Flaw>,
}

struct Check {
    scenario: Scenario,
    only: Option<&'static str>,
}

impl Scenario {
    pub fn check(self) -> Search<Move> {
        self.search(None)
    }

    /// Checks one property, whichever others are broken on the way.
    pub fn check_only(self, property: &'static str) -> Search<Move> {
        self.search(Some(property))
    }

    fn search(self, only: Option<&'static str>) -> Search<Move> {
        assert!(self.leaders <= MAX_LEADERS && usize::from(self.budget.unknown_outcomes) <= MAX_LATE_PUTS);
        assert!(usize::from(self.budget.fences + self.budget.steps) < SLOTS);
        search(Check { scenario: self, only }.checker())
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }
}

impl Model for Check {
    type State = State;
    type Action = Move;

    fn init_states(&self) -> Vec<State> {
        vec![State::new(self.scenario.budget)]
    }

    fn actions(&self, _: &State, moves: &mut Vec<Move>) {
        self.scenario.candidate_moves(moves);
    }

    fn next_state(&self, state: &State, next: Move) -> Option<State> {
        self.scenario.after(state, next).filter(|after| after != state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always(ONE_CHAIN, |_, state: &State| !state.forked),
            Property::always(RECEIPTS_ARE_KEPT, |_, state: &State| {
                state.newest().is_some_and(|newest| newest.steps.includes(state.receipts))
            }),
            Property::always(DATA_IS_KEPT, |_, state: &State| {
                state.newest().is_none_or(|newest| newest.data.iter().all(|object| state.objects[object].is_some()))
            }),
        ];
        properties.retain(|property| self.only.is_none_or(|only| property.name == only));
        assert!(!properties.is_empty(), "no such property");
        properties
    }
}

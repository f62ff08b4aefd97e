//! The exhaustive search that the abstract models share, and the shortening of what it finds.

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, CheckerBuilder, HasDiscoveries, Model, Property};

const THREADS: usize = 4;

#[derive(Debug)]
pub struct Search<Move> {
    /// How many states were visited. It is all of them only if there is no violation.
    pub states: usize,
    pub violation: Option<Violation<Move>>,
}

#[derive(Debug)]
pub struct Violation<Move> {
    pub property: &'static str,
    /// A history that breaks the property, and no longer does if any one move is left out.
    pub moves: Vec<Move>,
}

/// Visits every state, or stops at the first that breaks a property. All properties must be invariants.
pub(crate) fn search<M>(checker: CheckerBuilder<M>) -> Search<M::Action>
where
    M: Model + Send + Sync + 'static,
    M::State: Hash + Clone + PartialEq + Debug + Send + Sync + 'static,
    M::Action: Copy + PartialEq + Debug,
{
    let checker = checker.threads(THREADS).finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    let model = checker.model();
    let violation = model.properties().into_iter().find_map(|property| {
        let moves = checker.discovery(property.name)?.into_actions();
        Some(Violation { property: property.name, moves: shorten(model, &property, moves) })
    });
    Search { states: checker.unique_state_count(), violation }
}

/// A depth-first search takes detours, so this leaves out one move after another while the property stays broken.
fn shorten<M: Model<Action: Copy + PartialEq>>(
    model: &M,
    property: &Property<M>,
    mut moves: Vec<M::Action>,
) -> Vec<M::Action> {
    loop {
        let shorter = (0..moves.len()).rev().find_map(|left_out| {
            let mut rest = moves.clone();
            rest.remove(left_out);
            replay_until_broken(model, property, &rest)
        });
        match shorter {
            Some(shorter) => moves = shorter,
            None => return moves,
        }
    }
}

/// Makes those of the moves that are possible, and returns them if they break the property.
fn replay_until_broken<M: Model<Action: Copy + PartialEq>>(
    model: &M,
    property: &Property<M>,
    moves: &[M::Action],
) -> Option<Vec<M::Action>> {
    let mut state = model.init_states().pop()?;
    let mut made = Vec::new();
    for &next in moves {
        if !(property.condition)(model, &state) {
            break;
        }
        let mut offered = Vec::new();
        model.actions(&state, &mut offered);
        if !offered.contains(&next) {
            continue;
        }
        if let Some(after) = model.next_state(&state, next) {
            state = after;
            made.push(next);
        }
    }
    (!(property.condition)(model, &state)).then_some(made)
}

/// Ends a move, through `?`, unless the condition holds.
pub(crate) fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

/// Takes one from a budget, or ends the move if none is left.
pub(crate) fn spend(budget: &mut u8) -> Option<()> {
    *budget = budget.checked_sub(1)?;
    Some(())
}

//! Holds actions that are already drawn.
//!
//! Machines see the next "round" or "snapshot" at different times, and would draw different targets if each drew then.
//! So on many machines every draw is made when the fault falls due, and it is the orders that wait. Later orders for
//! the same nodes queue behind them.

use std::collections::{BTreeMap, BTreeSet};

use instep_workload::During;

use super::{Action, Hold, Turn};

#[derive(Default)]
pub struct Backlog {
    actions: Vec<Action>,
    struck_at: BTreeMap<Turn, f64>,
}

impl Backlog {
    pub fn push(&mut self, action: Action) {
        self.actions.push(action);
    }

    pub fn pop(&mut self, now: f64, moments: &[During]) -> Option<Action> {
        let mut busy = BTreeSet::new();
        let index = self.actions.iter().position(|action| {
            let free = match action.hold {
                Hold::Nothing => true,
                Hold::Until(_, during) => moments.contains(&during),
                Hold::After(turn, seconds) => self.struck_at.get(&turn).is_some_and(|at| now >= at + seconds),
            };
            let first_in_line = action.orders.iter().all(|(node, _)| !busy.contains(node));
            busy.extend(action.orders.iter().map(|&(node, _)| node));
            free && first_in_line
        })?;
        let action = self.actions.remove(index);
        if let Hold::Until(turn, _) = action.hold {
            self.struck_at.insert(turn, now);
        }
        Some(action)
    }

    pub fn struck_at(&self, turn: Turn) -> Option<f64> {
        self.struck_at.get(&turn).copied()
    }

    pub fn held(&self) -> impl Iterator<Item = (Turn, During)> {
        self.actions.iter().filter_map(|action| match action.hold {
            Hold::Until(turn, during) => Some((turn, during)),
            _ => None,
        })
    }
}

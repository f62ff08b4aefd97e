//! An abstract model of the quorum rule, by which a leader recovers a job that has no object store.
//!
//! A leader appends each commit record to the ledger, and commits it once all hosts of its witness set have synced it.
//! A new leader asks the hosts for their records and for a promise, in case the ledger was rolled back. The model has
//! no clock: any host or leader may be slow, paused or dead at any moment. [`Rule`] has a switch for each clause, and
//! `journal/quorum-rule.md` has the results.
//!
//! A real host also refuses a leader whose record lacks steps that the host knows to be committed. That is left out,
//! because the news of a commit may reach only one host, so safety must not depend on it.

#[cfg(test)]
mod limits;
mod moves;
mod progress;
mod rule;
mod sets;
mod state;

use stateright::{Model, Property};

use crate::search::{Search, search};
pub use moves::Move;
pub use progress::{BLACKOUT, FULL_DISKS, LEADER_AND_A_THIRD, LEADER_LIVES};
pub use rule::{LedgerBehind, LedgerWrite, OutOfTouch, Promise, Quorum, Rule, Syncs};
use sets::{HostSet, HostSets, MAX_HOSTS};
pub use state::Budget;
use state::{Contact, Disk, Host, Leader, Ledger, MAX_LEADERS, Phase, Record, State, Steps, Term, Writing};

pub const NO_STEP_IS_REDONE: &str = "all receipts lie on one history";

/// A rule, and the bounds within which it is checked. Restarts and pauses are never bounded.
#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    pub rule: Rule,
    pub hosts: usize,
    /// How many of the hosts are witnesses at first. With none, the job has just been created.
    pub witnesses: usize,
    pub copies: usize,
    pub budget: Budget,
    /// How many hosts may be stale.
    ///
    /// A host is stale if it comes back with an old disk, if it answers with a full one, or if it was dropped from the
    /// witness set by a record that was written before the last rollback and is committed. Hosts that are merely slow,
    /// and hosts that are dropped after the last rollback, don't count.
    pub stale_hosts: usize,
    /// Only a host that was killed may become stale by being dropped, not one that was paused.
    pub dropped_hosts_were_killed: bool,
    /// A rolled-back ledger is always empty.
    pub only_empty_ledgers: bool,
    /// A host may answer without writing its promise.
    pub full_disks: bool,
    /// Hosts outside the witness set write records too.
    pub other_hosts_sync: bool,
    /// Terms may be skipped, as when a coordinator claims one and dies.
    pub failed_claims: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Goal {
    Safety,
    Progress,
}

struct Check {
    scenario: Scenario,
    goal: Goal,
}

impl Default for Scenario {
    /// Three hosts, with the faults that the design must survive: one rollback and one stale host.
    fn default() -> Self {
        Self {
            rule: Rule::CHOSEN,
            hosts: 3,
            witnesses: 3,
            copies: 3,
            budget: Budget::DEFAULT,
            stale_hosts: 1,
            dropped_hosts_were_killed: false,
            only_empty_ledgers: false,
            full_disks: false,
            other_hosts_sync: false,
            failed_claims: false,
        }
    }
}

impl Scenario {
    /// Checks that no two histories ever have receipts.
    pub fn check_safety(self) -> Search<Move> {
        self.check(Goal::Safety)
    }

    /// Checks that from every state, after each loss that the design must survive, another step can be committed.
    pub fn check_progress(self) -> Search<Move> {
        self.check(Goal::Progress)
    }

    fn check(self, goal: Goal) -> Search<Move> {
        assert!(self.witnesses <= self.hosts && self.hosts <= MAX_HOSTS);
        // A check of progress adds a leader of its own.
        let leaders = 1 + usize::from(self.budget.takeovers) + usize::from(goal == Goal::Progress);
        assert!(leaders <= MAX_LEADERS);
        search(Check { scenario: self, goal }.checker().symmetry_fn(State::representative))
    }

    fn all_hosts(&self) -> HostSet {
        HostSet::first(self.hosts)
    }

    /// The first leader has committed a record without steps.
    fn initial_state(&self) -> State {
        let term = Term { number: 1, nonce: 0 };
        let witnesses = HostSet::first(self.witnesses);
        let record = Record { term, sequence: 0, steps: Steps::default(), witnesses, earlier: HostSets::NONE };
        let ledger = Ledger { claim: term, record: Some(record) };
        let writing =
            Writing { record, synced: witnesses, committed: true, base: record.sets(), dropped: HostSet::EMPTY };
        let mut state = State {
            ledger,
            backup: None,
            leaders: [None; MAX_LEADERS],
            hosts: [Host::default(); MAX_HOSTS],
            budget: self.budget,
            stale: HostSet::EMPTY,
            receipts: Steps::default(),
            redone: false,
        };
        state.leaders[0] = Some(Leader { term, ledger, contact: Contact::InTouch, phase: Phase::Leading(writing) });
        for id in self.all_hosts().iter() {
            let host = &mut state.hosts[id.index()];
            host.following = true;
            if witnesses.contains(id) {
                host.disk = Disk { record: Some(record), promise: term };
                host.promise = term;
            }
        }
        self.forget_what_cannot_matter(&mut state);
        state
    }
}

impl Model for Check {
    type State = State;
    type Action = Move;

    fn init_states(&self) -> Vec<State> {
        vec![self.scenario.initial_state()]
    }

    fn actions(&self, state: &State, moves: &mut Vec<Move>) {
        self.scenario.candidate_moves(state, moves);
    }

    fn next_state(&self, state: &State, next: Move) -> Option<State> {
        self.scenario.after(state, next).filter(|after| after != state)
    }

    fn within_boundary(&self, state: &State) -> bool {
        self.goal == Goal::Progress || state.redone || state.can_still_fork(self.scenario.budget.steps)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        match self.goal {
            Goal::Safety => vec![Property::always(NO_STEP_IS_REDONE, |_, state: &State| !state.redone)],
            Goal::Progress => vec![
                Property::<Self>::always(LEADER_LIVES, |check, state| check.scenario.survives_host_losses(state)),
                Property::<Self>::always(LEADER_AND_A_THIRD, |check, state| check.scenario.survives_leader_loss(state)),
                Property::<Self>::always(BLACKOUT, |check, state| check.scenario.survives_blackout(state)),
                Property::<Self>::always(FULL_DISKS, |check, state| check.scenario.survives_full_disks(state)),
            ],
        }
    }
}

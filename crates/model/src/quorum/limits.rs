//! The limits of any quorum rule, each shown by two histories that look the same to everyone who is left.
//!
//! In the first history it is right to go on. In the second, going on redoes a step. So a design must either wait in
//! the first or redo a step in the second, and each test says which of the two instep does.

use super::Move::{BackUpDisk, BackUpLedger, Commit, EmptyLedger, Restart, RestoreDisk, RestoreLedger};
use super::progress::Rescue;
use super::sets::{HostId, HostSet, MAX_HOSTS};
use super::state::{Budget, State};
use super::{Move, OutOfTouch, Rule, Scenario};

const A: HostId = HostId(0);
const B: HostId = HostId(1);
const C: HostId = HostId(2);
const D: HostId = HostId(3);
const E: HostId = HostId(4);

fn set(hosts: &[HostId]) -> HostSet {
    hosts.iter().copied().fold(HostSet::EMPTY, HostSet::with)
}

#[derive(Clone, Copy)]
struct History {
    scenario: Scenario,
    state: State,
}

#[derive(Debug, PartialEq)]
enum Choice {
    GoesOn,
    Waits,
}

impl History {
    fn new(witnesses: usize, copies: usize, rule: Rule) -> Self {
        let scenario = Scenario {
            rule,
            hosts: MAX_HOSTS,
            witnesses,
            copies,
            budget: Budget { takeovers: 1, set_changes: 2, steps: 1, rollbacks: 1, old_disks: 1 },
            stale_hosts: MAX_HOSTS,
            ..Scenario::default()
        };
        Self { scenario, state: scenario.initial_state() }
    }

    fn of(witnesses: usize) -> Self {
        Self::new(witnesses, 3, Rule::CHOSEN)
    }

    fn then(mut self, moves: &[Move]) -> Self {
        for &next in moves {
            self.state = self.scenario.after(&self.state, next).unwrap_or_else(|| panic!("{next:?} is impossible"));
        }
        self
    }

    fn commit(mut self, leader: usize, write: Move, witnesses: &[HostId]) -> Self {
        self = self.then(&[write]);
        for &host in witnesses {
            self = self.then(&[Move::Sync(leader, host)]);
        }
        self.then(&[Commit(leader)])
    }

    /// The first leader changes to these witnesses, and commits a step with them.
    fn step_with(self, witnesses: &[HostId]) -> Self {
        self.commit(0, Move::SetWitnesses(0, set(witnesses)), witnesses).commit(0, Move::Step(0), witnesses)
    }
}

fn assert_look_alike(harmless: &State, harmful: &State, present: &[HostId]) {
    assert_eq!(harmless.ledger, harmful.ledger);
    for host in present {
        assert_eq!(harmless.hosts[host.index()], harmful.hosts[host.index()], "{host:?} can tell them apart");
    }
    assert_eq!(harmless.receipts, Default::default());
    assert_ne!(harmful.receipts, Default::default());
}

/// What a new leader does in both histories, if it hears only from the hosts that are `present`.
fn choice(harmless: History, harmful: History, present: &[HostId]) -> Choice {
    assert_look_alike(&harmless.state, &harmful.state, present);
    let mut rescue = Rescue::new(&harmful.scenario, &harmful.state);
    if !rescue.take_over(set(present), set(present)) {
        return Choice::Waits;
    }
    assert!(rescue.state.redone);
    Choice::GoesOn
}

#[test]
fn losing_the_leader_and_a_minority_looks_like_a_rollback_with_a_paused_majority() {
    let start = History::new(5, 2, Rule::CHOSEN);
    let harmful = start.then(&[BackUpLedger]).step_with(&[A, B]).then(&[RestoreLedger]);
    assert_eq!(choice(start, harmful, &[C, D, E]), Choice::GoesOn);
}

#[test]
fn a_blackout_that_loses_a_disk_looks_like_a_rollback_after_the_others_were_killed() {
    let restarts = [Restart(B), Restart(C)];
    let harmful = History::of(3).then(&[BackUpLedger]).then(&restarts).step_with(&[A]).then(&[RestoreLedger]);
    assert_eq!(choice(History::of(3).then(&restarts), harmful, &[B, C]), Choice::GoesOn);
}

#[test]
fn an_empty_ledger_looks_the_same_whether_or_not_the_absent_host_went_on_alone() {
    let harmful = History::of(3).step_with(&[A]).then(&[EmptyLedger]);
    assert_eq!(choice(History::of(3).then(&[EmptyLedger]), harmful, &[B, C]), Choice::Waits);
}

#[test]
fn a_restart_looks_like_a_rollback_with_one_old_disk_and_one_dropped_host() {
    let harmful =
        History::of(3).then(&[BackUpLedger, BackUpDisk(B)]).step_with(&[A, B]).then(&[RestoreLedger, RestoreDisk(B)]);
    assert_eq!(choice(History::of(3).then(&[Restart(B)]), harmful, &[B, C]), Choice::GoesOn);
}

#[test]
fn restarting_a_job_of_one_host_looks_like_restoring_that_host_and_the_ledger() {
    let harmful = History::of(1)
        .then(&[BackUpLedger, BackUpDisk(A)])
        .step_with(&[A, B, C])
        .then(&[RestoreLedger, RestoreDisk(A)]);
    assert_eq!(choice(History::of(1).then(&[Restart(A)]), harmful, &[A]), Choice::GoesOn);
}

#[test]
fn a_new_job_looks_like_a_ledger_restored_to_its_creation() {
    let harmful = History::of(0).then(&[BackUpLedger]).step_with(&[A, B]).then(&[RestoreLedger]);
    assert_eq!(choice(History::of(0), harmful, &[C]), Choice::GoesOn);
}

#[test]
fn losing_the_leader_and_one_of_two_hosts_looks_like_a_rollback_with_one_stale_host() {
    let harmful = History::of(2).then(&[BackUpLedger]).step_with(&[A]).then(&[RestoreLedger]);
    assert_eq!(choice(History::of(2), harmful, &[B]), Choice::Waits);
}

#[test]
fn losing_the_leader_and_an_old_witness_while_the_set_grows_looks_like_a_rollback() {
    let growing = History::of(2).then(&[Move::SetWitnesses(0, set(&[A, B, C]))]);
    let harmful = growing.then(&[BackUpLedger]).step_with(&[A]).then(&[RestoreLedger]);
    assert_eq!(choice(growing, harmful, &[B, C]), Choice::Waits);
}

#[test]
fn a_blackout_that_loses_k_disks_looks_like_a_rollback_after_the_others_were_killed() {
    let start = History::new(5, 2, Rule::CHOSEN).then(&[Restart(C), Restart(D), Restart(E)]);
    let harmful = start.then(&[BackUpLedger]).step_with(&[A, B]).then(&[RestoreLedger]);
    assert_eq!(choice(start, harmful, &[C, D, E]), Choice::Waits);
}

#[test]
fn to_a_leader_whose_clock_stood_still_a_takeover_and_a_rollback_look_like_the_loss_of_two_hosts() {
    let start = History::new(3, 3, Rule { out_of_touch: OutOfTouch::Ignored, ..Rule::CHOSEN });
    let harmful = start
        .then(&[BackUpLedger, Move::Claim, Move::Answer(1, A), Move::Answer(1, B)])
        .commit(1, Move::Fence(1, set(&[A, B])), &[A, B])
        .commit(1, Move::Step(1), &[A, B])
        .then(&[RestoreLedger]);
    assert_look_alike(&start.state, &harmful.state, &[C]);
    assert_eq!(start.state.leaders[0], harmful.state.leaders[0]);

    let mut rescue = Rescue::new(&harmful.scenario, &harmful.state);
    assert!(rescue.try_move(Move::SetWitnesses(0, set(&[C]))) && rescue.commit_a_step(0, set(&[C])));
    assert!(rescue.state.redone);
}

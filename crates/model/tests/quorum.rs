//! The quorum rule is safe and live in every state, and fails without any one clause. `--nocapture` shows the numbers.

use instep_model::Search;
use instep_model::quorum::{
    Budget, LEADER_AND_A_THIRD, LedgerBehind, LedgerWrite, Move, OutOfTouch, Promise, Quorum, Rule, Scenario, Syncs,
};

const CHOSEN: Rule = Rule::CHOSEN;
const PLAIN_MAJORITY: Rule = Rule { quorum: Quorum::Majority, ..CHOSEN };
const BUDGET: Budget = Budget::DEFAULT;
const ONE_STEP: Budget = Budget { steps: 1, ..BUDGET };

/// All of them are witnesses at first.
fn hosts(count: usize) -> Scenario {
    Scenario { hosts: count, witnesses: count, ..Scenario::default() }
}

/// With one copy, a majority of three hosts is fewer than all but k - 1, as it is in any large fleet.
fn majority_rule_applies() -> Scenario {
    Scenario { copies: 1, ..hosts(3) }
}

fn old_disk() -> Scenario {
    Scenario { budget: Budget { old_disks: 1, ..BUDGET }, ..hosts(3) }
}

fn new_job_and_empty_ledger() -> Scenario {
    Scenario { witnesses: 0, only_empty_ledgers: true, other_hosts_sync: true, ..hosts(3) }
}

fn killed_majority() -> Scenario {
    Scenario { stale_hosts: 2, dropped_hosts_were_killed: true, ..majority_rule_applies() }
}

fn stale_majority_and_empty_ledger() -> Scenario {
    Scenario { stale_hosts: 2, only_empty_ledgers: true, ..majority_rule_applies() }
}

/// With three copies, the two stale hosts are all but k - 1.
fn all_but_one_stale_and_empty_ledger() -> Scenario {
    Scenario { stale_hosts: 2, only_empty_ledgers: true, ..hosts(3) }
}

fn report(search: &Search<Move>) {
    println!("{}: {search:?}", std::thread::current().name().unwrap_or_default());
}

fn holds(search: Search<Move>) {
    report(&search);
    assert!(search.violation.is_none(), "{search:?}");
}

fn is_safe(scenario: Scenario) {
    holds(scenario.check_safety());
}

fn goes_on(scenario: Scenario) {
    holds(scenario.check_progress());
}

fn redoes_a_step(rule: Rule, scenario: Scenario) {
    let search = Scenario { rule, ..scenario }.check_safety();
    report(&search);
    assert!(search.violation.is_some(), "the flaw went unnoticed");
}

/// With an intact ledger, the job waits after losing the leader and a third of the hosts.
fn gets_stuck(rule: Rule, scenario: Scenario) {
    let search = Scenario { rule, budget: Budget { rollbacks: 0, ..ONE_STEP }, ..scenario }.check_progress();
    report(&search);
    assert_eq!(search.violation.expect("the flaw went unnoticed").property, LEADER_AND_A_THIRD);
}

mod safety {
    use super::*;

    #[test]
    fn with_an_intact_ledger_whatever_the_hosts_do() {
        let budget = Budget { rollbacks: 0, old_disks: 1, ..BUDGET };
        is_safe(Scenario { budget, stale_hosts: 3, full_disks: true, ..hosts(3) });
    }

    #[test]
    #[ignore = "millions of states"]
    fn with_an_intact_ledger_and_two_old_disks() {
        let budget = Budget { rollbacks: 0, old_disks: 2, ..BUDGET };
        is_safe(Scenario { budget, stale_hosts: 3, full_disks: true, ..hosts(3) });
    }

    #[test]
    fn after_a_rollback_with_one_host_dropped() {
        is_safe(Scenario { other_hosts_sync: true, ..hosts(3) });
    }

    #[test]
    fn after_a_rollback_with_one_old_disk() {
        is_safe(old_disk());
    }

    #[test]
    fn after_a_rollback_with_one_full_disk() {
        is_safe(Scenario { full_disks: true, ..hosts(3) });
        is_safe(Scenario { full_disks: true, witnesses: 1, ..hosts(3) });
    }

    #[test]
    fn after_a_rollback_while_the_job_grows() {
        is_safe(Scenario { witnesses: 1, ..hosts(3) });
        is_safe(Scenario { witnesses: 2, ..hosts(3) });
    }

    #[test]
    fn after_a_rollback_among_three_leaders() {
        is_safe(Scenario {
            budget: Budget { takeovers: 2, set_changes: 1, ..BUDGET },
            failed_claims: true,
            ..hosts(3)
        });
    }

    #[test]
    fn after_a_rollback_to_where_a_deposed_leader_has_a_step_in_flight() {
        is_safe(Scenario { budget: Budget { steps: 3, ..BUDGET }, ..hosts(3) });
    }

    #[test]
    fn after_a_rollback_under_the_majority_rule() {
        is_safe(majority_rule_applies());
    }

    #[test]
    fn after_a_rollback_with_two_of_four_hosts_stale() {
        is_safe(Scenario { stale_hosts: 2, ..hosts(4) });
    }

    #[test]
    fn when_a_new_job_loses_its_ledger() {
        is_safe(new_job_and_empty_ledger());
    }

    #[test]
    fn after_a_rollback_with_a_majority_killed() {
        is_safe(killed_majority());
    }

    #[test]
    fn after_losing_the_ledger_with_a_majority_stale() {
        is_safe(stale_majority_and_empty_ledger());
        is_safe(all_but_one_stale_and_empty_ledger());
    }

    #[test]
    #[ignore = "millions of states"]
    fn among_three_leaders_with_two_set_changes() {
        is_safe(Scenario { budget: Budget { takeovers: 2, ..BUDGET }, ..hosts(3) });
    }

    #[test]
    #[ignore = "millions of states"]
    fn with_an_intact_ledger_among_three_leaders() {
        let budget = Budget { takeovers: 2, set_changes: 1, rollbacks: 0, old_disks: 1, ..BUDGET };
        is_safe(Scenario { budget, stale_hosts: 3, full_disks: true, ..hosts(3) });
    }

    #[test]
    #[ignore = "millions of states"]
    fn among_four_leaders() {
        is_safe(Scenario { budget: Budget { takeovers: 3, set_changes: 1, ..BUDGET }, ..hosts(3) });
    }

    #[test]
    #[ignore = "millions of states"]
    fn after_two_rollbacks() {
        is_safe(Scenario { budget: Budget { takeovers: 2, set_changes: 1, rollbacks: 2, ..BUDGET }, ..hosts(3) });
    }

    #[test]
    #[ignore = "millions of states"]
    fn with_three_set_changes() {
        is_safe(Scenario { witnesses: 2, budget: Budget { set_changes: 3, ..BUDGET }, ..hosts(3) });
    }

    #[test]
    #[ignore = "millions of states"]
    fn with_an_old_disk_of_one_of_two_witnesses() {
        is_safe(Scenario { witnesses: 2, ..old_disk() });
    }

    #[test]
    #[ignore = "millions of states"]
    fn while_three_hosts_grow_to_four() {
        is_safe(Scenario { witnesses: 3, ..hosts(4) });
    }

    #[test]
    #[ignore = "millions of states"]
    fn with_five_hosts() {
        is_safe(Scenario { copies: 2, stale_hosts: 2, budget: Budget { set_changes: 1, ..BUDGET }, ..hosts(5) });
    }
}

mod progress {
    use super::*;

    #[test]
    fn with_an_intact_ledger() {
        let budget = Budget { rollbacks: 0, ..ONE_STEP };
        for witnesses in 0..=3 {
            goes_on(Scenario { witnesses, budget, ..hosts(3) });
        }
    }

    #[test]
    fn after_a_rollback() {
        goes_on(Scenario { budget: ONE_STEP, ..hosts(3) });
    }

    #[test]
    fn under_the_majority_rule() {
        goes_on(Scenario { budget: Budget { rollbacks: 0, ..ONE_STEP }, ..majority_rule_applies() });
    }

    #[test]
    fn with_four_hosts() {
        goes_on(Scenario { budget: Budget { set_changes: 1, ..ONE_STEP }, ..hosts(4) });
    }

    #[test]
    fn with_five_hosts() {
        goes_on(Scenario { copies: 2, budget: Budget { set_changes: 1, rollbacks: 0, ..ONE_STEP }, ..hosts(5) });
    }
}

mod a_clause_removed {
    use super::*;

    #[test]
    fn the_size_of_the_quorum() {
        redoes_a_step(Rule { quorum: Quorum::One, ..CHOSEN }, hosts(3));
    }

    #[test]
    fn all_witnesses_sync_before_receipts() {
        redoes_a_step(Rule { syncs: Syncs::Majority, ..CHOSEN }, old_disk());
    }

    #[test]
    fn receipts_wait_for_the_ledger() {
        let intact_ledger = Scenario { budget: Budget { rollbacks: 0, ..BUDGET }, ..hosts(3) };
        redoes_a_step(Rule { ledger_write: LedgerWrite::Unawaited, ..CHOSEN }, intact_ledger);
    }

    #[test]
    fn the_ledger_comes_before_the_witnesses() {
        gets_stuck(Rule { ledger_write: LedgerWrite::Concurrent, ..CHOSEN }, majority_rule_applies());
    }

    #[test]
    fn overlap_with_the_earlier_sets() {
        redoes_a_step(Rule { overlap: false, ..CHOSEN }, Scenario { witnesses: 1, ..hosts(3) });
    }

    #[test]
    fn earlier_sets_in_the_quorum() {
        redoes_a_step(Rule { earlier_sets_in_quorum: false, ..CHOSEN }, hosts(3));
    }

    #[test]
    fn the_empty_set_is_adopted_only_from_the_ledger() {
        redoes_a_step(Rule { empty_set_needs_ledger: false, ..CHOSEN }, new_job_and_empty_ledger());
    }

    #[test]
    fn the_promise() {
        redoes_a_step(Rule { promise: Promise::None, ..CHOSEN }, Scenario { stale_hosts: 0, ..hosts(3) });
    }

    #[test]
    fn the_promise_is_on_disk() {
        redoes_a_step(Rule { promise: Promise::InMemory, ..CHOSEN }, Scenario { stale_hosts: 0, ..hosts(3) });
    }

    #[test]
    fn one_promise_of_each_set_is_on_disk_although_disks_are_full() {
        let scenario = Scenario { full_disks: true, witnesses: 1, ..hosts(3) };
        redoes_a_step(Rule { one_promise_on_disk: false, ..CHOSEN }, scenario);
    }

    #[test]
    fn a_leader_that_was_out_of_touch_steps_down() {
        redoes_a_step(Rule { out_of_touch: OutOfTouch::Ignored, ..CHOSEN }, hosts(3));
    }

    #[test]
    fn promises_expire_when_a_starting_leader_is_out_of_touch() {
        let scenario = Scenario { budget: Budget { takeovers: 2, ..BUDGET }, ..hosts(3) };
        redoes_a_step(Rule { out_of_touch_while_starting: false, ..CHOSEN }, scenario);
    }

    #[test]
    fn the_majority_rule() {
        gets_stuck(Rule { quorum: Quorum::AllButK, ..CHOSEN }, majority_rule_applies());
    }

    #[test]
    fn the_majority_never_restarted() {
        redoes_a_step(Rule { majority_never_restarted: false, ..CHOSEN }, killed_majority());
    }

    #[test]
    fn the_majority_agrees_with_the_ledger() {
        redoes_a_step(Rule { ledger_behind: LedgerBehind::Ignored, ..CHOSEN }, stale_majority_and_empty_ledger());
    }

    #[test]
    fn all_answer_if_the_ledger_is_behind() {
        redoes_a_step(
            Rule { ledger_behind: LedgerBehind::NeedsAllButK, ..CHOSEN },
            all_but_one_stale_and_empty_ledger(),
        );
    }
}

mod alternatives {
    use super::*;

    #[test]
    fn waiting_for_all_hosts_is_safe_but_stops_for_one_that_is_lost() {
        let rule = Rule { quorum: Quorum::All, ..CHOSEN };
        is_safe(Scenario { rule, stale_hosts: 2, ..hosts(3) });
        gets_stuck(rule, hosts(3));
    }

    #[test]
    fn a_plain_majority_survives_one_stale_host_and_goes_on() {
        let scenario = Scenario { rule: PLAIN_MAJORITY, ..majority_rule_applies() };
        is_safe(scenario);
        goes_on(Scenario { budget: ONE_STEP, ..scenario });
    }

    #[test]
    fn a_plain_majority_does_not_survive_a_stale_majority() {
        redoes_a_step(PLAIN_MAJORITY, killed_majority());
        redoes_a_step(PLAIN_MAJORITY, stale_majority_and_empty_ledger());
    }

    #[test]
    fn syncing_only_k_hosts_does_not_survive_an_old_disk() {
        redoes_a_step(Rule { syncs: Syncs::K, ..CHOSEN }, old_disk());
    }

    #[test]
    fn syncing_only_k_hosts_leaves_a_majority_that_knows_nothing() {
        redoes_a_step(Rule { syncs: Syncs::K, ..CHOSEN }, Scenario { stale_hosts: 0, ..majority_rule_applies() });
    }

    #[test]
    fn a_leader_that_was_out_of_touch_may_keep_a_majority_only_if_old_acknowledgements_do_not_release_it() {
        let scenario = Scenario { budget: Budget { steps: 3, ..BUDGET }, ..hosts(3) };
        redoes_a_step(Rule { out_of_touch: OutOfTouch::KeepsMajorityOfLastSet, ..CHOSEN }, scenario);
        is_safe(Scenario { rule: Rule { out_of_touch: OutOfTouch::KeepsMajorityOfEarlierSets, ..CHOSEN }, ..scenario });
    }

    #[test]
    #[ignore = "millions of states"]
    fn keeping_a_majority_of_the_earlier_sets_is_safe_among_three_leaders() {
        let rule = Rule { out_of_touch: OutOfTouch::KeepsMajorityOfEarlierSets, ..CHOSEN };
        is_safe(Scenario { rule, budget: Budget { takeovers: 2, ..BUDGET }, ..hosts(3) });
    }

    #[test]
    #[ignore = "millions of states"]
    fn appending_while_the_witnesses_sync_is_safe_and_suits_a_plain_majority() {
        let rule = Rule { ledger_write: LedgerWrite::Concurrent, ..PLAIN_MAJORITY };
        is_safe(Scenario { rule, ..hosts(3) });
        goes_on(Scenario { rule, budget: Budget { rollbacks: 0, ..ONE_STEP }, ..majority_rule_applies() });
    }
}

//! The fence on a store holds in every state, and fails without any one clause. `--nocapture` shows the numbers.

use instep_model::fence::{Budget, DATA_IS_KEPT, Flaw, ONE_CHAIN, Scenario};

const TWO_LEADERS: Scenario =
    Scenario { leaders: 2, budget: Budget { fences: 1, steps: 4, unknown_outcomes: 1 }, flaw: None };
const THREE_LEADERS: Scenario =
    Scenario { leaders: 3, budget: Budget { fences: 2, steps: 3, unknown_outcomes: 1 }, flaw: None };

fn holds(scenario: Scenario) {
    let search = scenario.check();
    println!("{}: {} states", std::thread::current().name().unwrap_or_default(), search.states);
    assert!(search.violation.is_none(), "{search:?}");
}

fn breaks(flaw: Flaw, scenario: Scenario, property: &'static str) {
    let search = Scenario { flaw: Some(flaw), ..scenario }.check_only(property);
    println!("{flaw:?}: {:?}", search.violation.expect("the flaw went unnoticed"));
}

#[test]
fn a_leader_takes_over_from_one_that_goes_on() {
    holds(TWO_LEADERS);
}

#[test]
fn two_leaders_take_over_at_once() {
    holds(THREE_LEADERS);
}

#[test]
#[ignore = "millions of states"]
fn three_leaders_write_four_steps() {
    holds(Scenario { budget: Budget { fences: 2, steps: 4, unknown_outcomes: 1 }, ..THREE_LEADERS });
}

#[test]
#[ignore = "millions of states"]
fn three_takeovers_meet_two_late_puts() {
    holds(Scenario { budget: Budget { fences: 3, steps: 2, unknown_outcomes: 2 }, ..THREE_LEADERS });
}

#[test]
fn without_the_second_listing_a_fence_in_a_gap_forks_the_job() {
    breaks(Flaw::NoSecondListing, TWO_LEADERS, ONE_CHAIN);
}

#[test]
fn a_listing_out_of_order_can_miss_every_higher_record() {
    breaks(Flaw::UnorderedListing, TWO_LEADERS, ONE_CHAIN);
}

#[test]
fn deleting_a_fence_lets_the_deposed_leader_commit() {
    breaks(Flaw::FencesAreDeleted, TWO_LEADERS, ONE_CHAIN);
}

#[test]
fn deleting_the_newest_record_hides_its_step() {
    breaks(Flaw::NewestIsDeleted, TWO_LEADERS, ONE_CHAIN);
}

#[test]
fn an_unconditional_put_overwrites_the_fence() {
    breaks(Flaw::UnconditionalPut, TWO_LEADERS, ONE_CHAIN);
}

#[test]
fn without_the_term_condition_a_deposed_leader_deletes_live_data() {
    breaks(Flaw::DeletesLaterTerms, TWO_LEADERS, DATA_IS_KEPT);
}

#[test]
fn a_low_term_from_another_ledger_defeats_the_term_condition() {
    breaks(Flaw::TermFromLedgerAlone, TWO_LEADERS, DATA_IS_KEPT);
}

#[test]
fn without_the_in_flight_condition_a_leader_deletes_what_it_is_committing() {
    breaks(Flaw::DeletesDataInFlight, TWO_LEADERS, DATA_IS_KEPT);
}

#[test]
fn a_put_that_was_given_up_may_have_landed() {
    breaks(Flaw::UnknownMeansFailed, TWO_LEADERS, DATA_IS_KEPT);
}

#[test]
fn a_put_that_meets_another_record_may_have_landed_before() {
    breaks(Flaw::CleansUpAfterConflict, THREE_LEADERS, DATA_IS_KEPT);
}

//! Early release holds in every state, and fails without any one rule. `--nocapture` shows the numbers.

use instep_model::release::{ANSWERS_ARE_KEPT, Flaw, LAST_STATE_IS_KEPT, ONE_CHAIN, REFUSALS_HOLD, Scenario};

const TWO_HOSTS: Scenario = Scenario { hosts: 2, terms: 3, steps: 2, flaw: None };

fn breaks(flaw: Flaw, properties: &[&str]) {
    let violation = Scenario { flaw: Some(flaw), ..TWO_HOSTS }.check().violation.expect("the flaw went unnoticed");
    assert!(properties.contains(&violation.property), "{violation:?}");
}

#[test]
fn leaders_take_over_at_any_moment_with_any_answers() {
    for scenario in
        [TWO_HOSTS, Scenario { terms: 4, steps: 1, ..TWO_HOSTS }, Scenario { hosts: 3, steps: 1, ..TWO_HOSTS }]
    {
        let search = scenario.check();
        println!("{scenario:?}: {} states", search.states);
        assert!(search.violation.is_none(), "{search:?}");
    }
}

#[test]
fn without_promises_a_host_that_has_answered_loses_its_state() {
    breaks(Flaw::NoPromise, &[ANSWERS_ARE_KEPT]);
}

#[test]
fn without_adoption_a_host_that_has_answered_loses_its_state() {
    breaks(Flaw::NoAdoption, &[ANSWERS_ARE_KEPT]);
}

#[test]
fn aborting_an_attempt_without_any_workers_state_drops_the_last_one() {
    breaks(Flaw::NothingIsUndecided, &[LAST_STATE_IS_KEPT]);
}

#[test]
fn a_voter_that_follows_is_refused_a_step_that_is_committed() {
    breaks(Flaw::VotersFollow, &[REFUSALS_HOLD]);
}

#[test]
fn a_commit_before_the_append_is_of_a_step_that_the_next_term_aborts() {
    breaks(Flaw::CommitBeforeAppend, &[ONE_CHAIN, REFUSALS_HOLD]);
}

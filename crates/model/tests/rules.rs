//! Each scenario is searched to its end. Each flaw must be caught. `--nocapture` shows how many states there were.

use std::collections::BTreeSet;

use instep_model::{Checked, Faults, Flaw, Rule, Scenario, Sight};
use instep_protocol::cursor::Pace;

const THREADS: usize = 4;
const NONE: Faults = Faults {
    warm_takeovers: 0,
    cold_takeovers: 0,
    silences: 0,
    crashes: 0,
    reconnects: 0,
    failed_writes: 0,
    stalls: 0,
    blackouts: 0,
};
const TAKEOVER: Faults = Faults { warm_takeovers: 1, ..NONE };
const CRASH: Faults = Faults { crashes: 1, ..NONE };
const SILENCE: Faults = Faults { silences: 1, ..NONE };
const BLACKOUT: Faults = Faults { blackouts: 1, ..NONE };
/// It can't be shared evenly, so a loss changes the survivor's samples.
const GLOBAL_BATCH: Pace = Pace { global_batch: Some(3), limit: None, micro_batch: None };

fn steps(steps: u64, faults: Faults) -> Scenario {
    Scenario { steps, faults, ..Scenario::default() }
}

/// Returns every sight that was reached.
fn holds(scenario: Scenario, sights: &[Sight]) -> BTreeSet<Sight> {
    let checked = scenario.check(THREADS);
    println!("{}: {} states", std::thread::current().name().unwrap_or_default(), checked.states);
    assert!(checked.broken.is_empty() && checked.stuck.is_none(), "{checked:?}");
    assert!(sights.iter().all(|sight| checked.seen.contains(sight)), "only {:?} were reached", checked.seen);
    checked.seen
}

/// For faults that leave one of the two hosts alone. With `--copies 1` it must finish the job. With two copies it may
/// wait for a second host for ever, and must break no rule. Returns what was found with two copies.
fn holds_with_one_host_left(scenario: Scenario, sights: &[Sight]) -> Checked {
    holds(Scenario { copies: Some(1), ..scenario }, sights);
    let checked = scenario.check(THREADS);
    assert!(checked.broken.is_empty(), "{checked:?}");
    checked
}

/// For a host that is removed and lives. It comes back, so the job must finish with two copies too, and keep it as a witness.
fn holds_with_a_host_that_returns(scenario: Scenario, sights: &[Sight]) {
    let Checked { stuck, seen, .. } = holds_with_one_host_left(scenario, sights);
    assert!(stuck.is_none(), "{stuck:?}");
    assert!(sights.iter().all(|sight| seen.contains(sight) == (*sight != Sight::WitnessDropped)), "{seen:?}");
}

fn breaks(flaw: Flaw, scenario: Scenario, rule: Rule) {
    let moves = Scenario { flaw: Some(flaw), ..scenario }.find_breach(rule);
    println!("{flaw:?} breaks {rule:?} in {} moves", moves.expect("the flaw went unnoticed").len());
}

#[test]
fn a_standby_takes_over_from_a_leader_that_goes_on() {
    let sights = [Sight::AgreementFenced, Sight::CommitFenced, Sight::ClaimOvertaken, Sight::GradientsCarried];
    holds(steps(2, TAKEOVER), &sights);
}

#[test]
fn a_cold_standby_takes_over_from_a_leader_that_goes_on() {
    holds(steps(1, Faults { cold_takeovers: 1, ..NONE }), &[Sight::CommitFenced, Sight::AgreedStepKept]);
}

#[test]
fn a_host_is_lost() {
    holds_with_one_host_left(steps(2, CRASH), &[Sight::GradientsCarried, Sight::SamplesOwed]);
}

#[test]
fn a_host_is_lost_under_a_global_batch() {
    holds_with_one_host_left(Scenario { pace: GLOBAL_BATCH, ..steps(2, CRASH) }, &[]);
}

#[test]
fn a_live_host_is_removed_for_its_silence() {
    holds_with_a_host_that_returns(steps(2, SILENCE), &[Sight::GradientsCarried, Sight::SamplesOwed]);
}

#[test]
fn a_connection_loses_its_messages() {
    holds(steps(1, Faults { reconnects: 1, ..NONE }), &[Sight::GradientsCarried]);
}

#[test]
fn a_write_fails() {
    holds(steps(1, Faults { failed_writes: 1, ..NONE }), &[Sight::WitnessDropped]);
}

#[test]
fn a_leader_gives_up_on_a_slow_disk_that_it_can_spare() {
    holds(Scenario { copies: Some(1), ..steps(2, Faults { stalls: 1, ..NONE }) }, &[Sight::WitnessDropped]);
}

#[test]
fn a_slow_disk_stays_a_witness_if_there_would_be_fewer_than_copies() {
    let seen = holds(steps(2, Faults { stalls: 1, ..NONE }), &[]);
    assert!(!seen.contains(&Sight::WitnessDropped));
}

#[test]
fn a_host_is_lost_and_a_timer_overtakes_saving() {
    let scenario = steps(1, Faults { stalls: 1, ..CRASH });
    let with_two_copies = holds_with_one_host_left(scenario, &[Sight::WitnessDropped, Sight::SamplesOwed]);
    assert!(!with_two_copies.seen.contains(&Sight::WitnessDropped));
}

#[test]
fn a_connection_loses_its_messages_and_a_timer_overtakes_saving() {
    holds(steps(1, Faults { reconnects: 1, stalls: 1, ..NONE }), &[]);
}

#[test]
fn a_write_fails_and_a_timer_overtakes_saving() {
    holds(steps(1, Faults { failed_writes: 1, stalls: 1, ..NONE }), &[Sight::WitnessDropped]);
}

#[test]
fn all_lose_power_and_a_timer_overtakes_saving() {
    holds(Scenario { resumes: true, ..steps(1, Faults { stalls: 1, ..BLACKOUT }) }, &[Sight::StepRecovered]);
}

#[test]
#[ignore = "millions of states"]
fn a_standby_takes_over_and_a_timer_overtakes_saving() {
    holds(steps(1, Faults { stalls: 1, ..TAKEOVER }), &[Sight::CommitFenced]);
}

#[test]
fn all_lose_power_and_the_ledger_comes_back_at_any_length() {
    let sights = [Sight::LateAppend, Sight::StepRecovered, Sight::AgreedStepGivenUp];
    holds(Scenario { resumes: true, ..steps(2, BLACKOUT) }, &sights);
}

#[test]
fn all_lose_power_after_a_removal() {
    holds_with_a_host_that_returns(
        steps(1, Faults { blackouts: 1, ..SILENCE }),
        &[Sight::StepRecovered, Sight::WitnessDropped],
    );
}

#[test]
#[ignore = "millions of states"]
fn a_removed_host_misses_its_verdict() {
    holds_with_one_host_left(steps(1, Faults { reconnects: 1, ..SILENCE }), &[Sight::SamplesOwed]);
}

#[test]
#[ignore = "millions of states"]
fn a_host_is_removed_around_a_takeover() {
    holds_with_one_host_left(steps(1, Faults { silences: 1, ..TAKEOVER }), &[Sight::CommitFenced, Sight::SamplesOwed]);
}

#[test]
#[ignore = "over a million states"]
fn a_host_is_lost_and_many_timers_overtake_saving() {
    holds_with_one_host_left(steps(1, Faults { stalls: 2, ..CRASH }), &[Sight::WitnessDropped, Sight::SamplesOwed]);
}

#[test]
#[ignore = "a job is finished after each of many thousand blackouts"]
fn the_job_finishes_after_a_removal_and_a_blackout() {
    holds_with_one_host_left(
        Scenario { resumes: true, ..steps(1, Faults { blackouts: 1, ..SILENCE }) },
        &[Sight::WitnessDropped],
    );
}

#[test]
fn a_ledger_that_does_not_compare_lets_a_deposed_leader_in() {
    breaks(Flaw::AppendWithoutCompare, steps(1, TAKEOVER), Rule::DeposedLeadersAreFenced);
}

#[test]
fn a_ledger_that_does_not_compare_commits_a_step_twice() {
    breaks(Flaw::AppendWithoutCompare, steps(1, TAKEOVER), Rule::OneCommitAStep);
}

#[test]
fn telling_before_the_ledger_has_answered_gives_false_receipts() {
    breaks(Flaw::TellBeforeAppend, steps(1, NONE), Rule::VerdictsAreTheLedgers);
}

#[test]
fn reporting_a_part_before_its_sync_commits_what_is_not_saved() {
    breaks(Flaw::SavedBeforeSync, steps(1, NONE), Rule::SyncedBeforeCommit);
}

#[test]
fn witnessing_before_the_sync_commits_what_is_not_saved() {
    breaks(Flaw::WitnessedBeforeSync, steps(1, NONE), Rule::SyncedBeforeCommit);
}

#[test]
fn not_waiting_for_every_vote_agrees_what_a_host_lacks() {
    breaks(Flaw::OneVoteIsEnough, steps(1, NONE), Rule::ResultsBeforeAgreement);
}

#[test]
fn not_waiting_for_every_copy_commits_what_is_not_saved() {
    breaks(Flaw::OneCopyIsEnough, steps(1, NONE), Rule::SyncedBeforeCommit);
}

#[test]
fn not_waiting_for_every_witness_gives_false_receipts() {
    breaks(Flaw::OneWitnessIsEnough, steps(1, NONE), Rule::VerdictsAreTheLedgers);
}

#[test]
fn carrying_gradients_of_other_samples_skips_some() {
    breaks(
        Flaw::CarryAnything,
        Scenario { pace: GLOBAL_BATCH, copies: Some(1), ..steps(1, CRASH) },
        Rule::SamplesMatchTheCursor,
    );
}

#[test]
fn trusting_an_old_ledger_loses_a_commit() {
    breaks(Flaw::TrustTheLedger, steps(1, BLACKOUT), Rule::NoCommitIsLost);
}

fn by_snapshots(count: u64, faults: Faults) -> Scenario {
    Scenario { by_snapshots: true, ..steps(count, faults) }
}

#[test]
fn by_snapshots_a_step_is_committed_and_the_log_follows_without_a_gap() {
    holds(by_snapshots(2, NONE), &[Sight::CommittedBySnapshot, Sight::LogResumed]);
}

#[test]
fn by_snapshots_a_standby_takes_over() {
    holds(by_snapshots(1, TAKEOVER), &[Sight::CommittedBySnapshot, Sight::AgreedStepKept]);
}

#[test]
fn by_snapshots_no_commit_is_lost_in_a_blackout() {
    holds(Scenario { resumes: true, ..by_snapshots(1, BLACKOUT) }, &[Sight::CommittedBySnapshot, Sight::StepRecovered]);
}

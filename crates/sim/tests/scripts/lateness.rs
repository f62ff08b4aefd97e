//! A member is removed for lateness only if that helps, and the same remedy is not tried again unchanged.

use std::time::Duration;

use instep_protocol::coordinator::StoreRequest;
use instep_protocol::local::Finish;
use instep_protocol::message::Command;
use instep_sim::script::{Request, Script, Setup, ms, secs};

const REMOVED_AS_LATE: &str = "kept the rest waiting";

fn members(job: &Script) -> usize {
    job.ledger().membership.len()
}

#[test]
fn a_late_member_stays_if_the_job_cannot_go_on_without_it() {
    Setup { hosts: 4, min_workers: 4, compute: ms(50), ..Setup::default() }.play(|job| {
        job.run_steps(5);
        job.make_slow_once(2, 0, secs(3));
        job.run_steps(5);
        assert!(!job.has_logged(REMOVED_AS_LATE));
    });
}

#[test]
fn a_hung_member_that_the_job_needed_does_not_keep_a_stop_from_its_last_snapshot() {
    for store in [false, true] {
        Setup { min_workers: 3, store, ..Setup::default() }.play(|job| {
            job.run_steps(5);
            job.hang_worker(1, 0);
            job.run_for(secs(3));
            job.command(Command::Stop);
            job.expect_within(secs(25), "the last step is saved", |job| job.snapshot() == Some(job.ledger().agreed.0));
        });
    }
}

#[test]
fn nor_does_it_keep_a_member_from_obeying_its_notice() {
    for store in [false, true] {
        Setup { min_workers: 3, store, ..Setup::default() }.play(|job| {
            job.run_steps(5);
            job.hang_worker(1, 0);
            job.run_for(secs(5));
            job.give_notice(0);
            job.expect_within(secs(25), "the host has left", |job| !job.is_running(0));
        });
    }
}

/// What two hashes of the whole state take in [`with_a_large_state`], at 8 GB/s.
const HASHING: Duration = secs(4);

fn with_a_large_state(workers_per_host: u32) -> Setup {
    let fleet = Setup { hosts: 4, workers_per_host, store: true, steady: true, timings: 2, ..Setup::default() };
    Setup { compute: ms(400), state_bytes: 15_800_000_000, ..fleet }
}

/// Has a member that is out hash its state in its first step, and expects it to stay.
fn expect_to_stay_after_hashing(job: &mut Script, all: usize) {
    job.run_until("it is out", |job| members(job) < all);
    job.make_slow_to_finish_once(2, 0, HASHING);
    job.run_until("it is admitted", |job| members(job) == all);
    let epoch = job.ledger().epoch();
    job.run_steps(4);
    assert_eq!(job.ledger().epoch(), epoch);
}

#[test]
fn a_newcomer_is_not_late_for_hashing_a_large_state() {
    with_a_large_state(1).play(|job| {
        job.run_steps(5);
        job.make_step_aside(2, 0, secs(2));
        expect_to_stay_after_hashing(job, 4);
    });
}

#[test]
fn nor_is_it_a_straggler_for_that_if_it_has_been_late_before() {
    with_a_large_state(4).play(|job| {
        job.run_steps(5);
        job.make_slow_to_finish_once(2, 0, secs(4));
        expect_to_stay_after_hashing(job, 16);
    });
}

#[test]
fn a_newcomer_with_a_large_state_is_still_removed_if_it_hangs() {
    with_a_large_state(1).play(|job| {
        job.run_steps(5);
        job.make_step_aside(2, 0, secs(2));
        job.run_until_members(3);
        job.make_slow_once(2, 0, secs(100));
        job.run_until("it is admitted", |job| members(job) == 4);
        job.expect_within(secs(20), "it is removed", |job| members(job) == 3);
    });
}

#[test]
fn whoever_is_dealt_the_samples_of_a_late_member_gets_longer() {
    Setup { hosts: 4, compute: ms(50), finish: Finish::Commit, ..Setup::default() }.play(|job| {
        job.run_steps(5);
        job.make_slow_once(2, 0, secs(10));
        job.run_until("it is removed", |job| members(job) == 3);
        // The others keep their samples in this step, and rank 0 is dealt the owed ones in the next.
        let agreed = job.ledger().agreed;
        job.run_until("that step is agreed", |job| job.ledger().agreed > agreed);
        let name = job.ledger().membership.hosts[0].host.name.clone();
        let heir = (0..4).find(|host| name.starts_with(&format!("m{host}/"))).unwrap();
        job.make_slow_once(heir, 0, secs(2));
        job.expect_throughout(secs(4), "nobody else is removed", |job| members(job) == 3);
    });
}

/// Has one member removed as late, and then makes its first step after each return slow, until it has stayed.
fn expect_to_return_with_a_slow_first_step(setup: Setup) {
    Setup { compute: ms(10), finish: Finish::Commit, ..setup }.play(|job| {
        job.run_steps(5);
        let all = members(job);
        job.make_slow_once(2, 0, ms(1_500));
        job.run_until("it is removed", |job| members(job) < all);
        let has_stayed = (0..2).any(|_| {
            job.make_slow_once(2, 0, ms(1_500));
            job.expect_within(secs(70), "it is admitted", |job| members(job) == all);
            let goal = job.committed() + 6;
            job.run_until("it stays or goes", |job| members(job) < all || job.committed() >= goal);
            members(job) == all
        });
        assert!(has_stayed);
    });
}

#[test]
fn a_member_that_was_late_once_still_gets_time_for_its_first_step() {
    expect_to_return_with_a_slow_first_step(Setup { hosts: 4, ..Setup::default() });
}

#[test]
fn so_does_one_in_a_job_that_is_large_enough_to_let_stragglers_go() {
    expect_to_return_with_a_slow_first_step(Setup { hosts: 4, workers_per_host: 4, timings: 3, ..Setup::default() });
}

#[test]
fn a_member_that_waits_in_commit_beside_members_that_advance_is_not_late() {
    let fleet = Setup { hosts: 4, workers_per_host: 4, compute: ms(10), ..Setup::default() };
    Setup { store: true, mixes_finishes: true, ..fleet }.play(|job| {
        job.run_steps(10);
        let records = job.hold(|it| matches!(it, Request::Store { request: StoreRequest::CreateRecord { .. }, .. }));
        job.run_for(secs(3));
        job.release(records);
        job.run_steps(5);
        assert!(!job.has_logged(REMOVED_AS_LATE));
    });
}

#[test]
fn a_member_in_a_long_call_is_removed_in_time_after_its_notice_although_the_job_needs_it() {
    Setup { hosts: 2, late_hosts: 1, min_workers: 2, store: true, steady: true, ..Setup::default() }.play(|job| {
        job.run_steps(5);
        job.make_slow_once(1, 0, secs(200));
        job.run_for(secs(5));
        job.expect_throughout(secs(20), "it stays while it has no notice", |job| job.ledger().membership.len() == 2);
        job.give_notice(1);
        job.expect_throughout(secs(11), "it may yet finish", |job| job.ledger().membership.len() == 2);
        job.expect_within(secs(3), "it is removed", |job| job.ledger().membership.len() == 1);
        job.start_host(2);
        job.run_steps(3);
    });
}

#[test]
fn a_notice_removes_nobody_from_a_step_that_is_long_for_all() {
    Setup { hosts: 2, min_workers: 2, store: true, steady: true, ..Setup::default() }.play(|job| {
        job.run_steps(5);
        job.run_into_next_step();
        (0..2).for_each(|host| job.make_slow_once(host, 0, secs(40)));
        job.run_for(secs(5));
        job.give_notice(1);
        job.expect_throughout(secs(30), "both stay", |job| job.ledger().membership.len() == 2);
    });
}

//! A member that is slow now and then must not be treated as one that is always slow.

use std::time::Duration;

use instep_protocol::local::Finish;
use instep_sim::script::{Ongoing, Script, Setup, ms, secs};

const REMOVED_AS_STRAGGLER: &str = "cost more time than they were worth";

/// Has one of 16 members removed for a late step, and runs until it is admitted again.
fn play_after_a_return(script: impl Fn(&mut Script)) {
    Setup { hosts: 4, workers_per_host: 4, compute: ms(10), ..Setup::default() }.play(|job| {
        job.run_steps(5);
        job.make_slow_once(2, 1, secs(2));
        job.run_until("it is removed", |job| job.ledger().membership.len() == 15);
        job.run_until("it is admitted", |job| job.ledger().membership.len() == 16);
        script(job);
    });
}

#[test]
fn a_member_that_has_kept_up_since_its_return_is_not_removed_for_one_slow_step() {
    play_after_a_return(|job| {
        job.run_steps(5);
        job.make_slow_once(2, 1, ms(700));
        job.run_steps(5);
        assert!(!job.has_logged(REMOVED_AS_STRAGGLER));
    });
}

#[test]
fn a_member_that_is_slow_again_in_its_first_step_is_removed_at_once() {
    play_after_a_return(|job| {
        job.make_slow_to_finish_once(2, 1, ms(700));
        job.run_steps(5);
        assert!(job.has_logged(REMOVED_AS_STRAGGLER));
    });
}

#[test]
fn members_that_wait_for_each_commit_are_no_stragglers_beside_members_that_advance() {
    let fleet = Setup { hosts: 4, workers_per_host: 4, compute: ms(10), ..Setup::default() };
    Setup { store: true, store_delay: ms(200), mixes_finishes: true, ..fleet }.play(|job| {
        job.run_steps(30);
        assert!(!job.has_logged(REMOVED_AS_STRAGGLER));
    });
}

/// Has one of three members removed for lateness seven times, with `work` in between. Returns its last absence.
fn absence_after_late_steps(job: &mut Script, work: Duration) -> Duration {
    let mut absence = Duration::ZERO;
    job.run_steps(5);
    for _ in 0..7 {
        job.make_slow_once(2, 0, secs(2));
        job.run_until("it is removed", |job| job.ledger().membership.len() == 2);
        let removed = job.now();
        job.run_until_members(3);
        absence = job.now() - removed;
        job.run_for(work);
    }
    absence
}

#[test]
fn a_member_that_is_late_now_and_then_is_kept_out_only_if_it_costs_more_than_it_brings() {
    for (work, is_kept_out) in [(secs(8), false), (ms(500), true)] {
        Setup { timings: 2, ..Setup::default() }.play(|job| {
            assert_eq!(absence_after_late_steps(job, work) > secs(8), is_kept_out);
        });
    }
}

/// Has the first worker of host 1 wait in `flush` for a store that is down, and returns that fault.
fn flush_to_a_stopped_store(job: &mut Script) -> Ongoing {
    job.run_steps(5);
    let outage = job.stop_store();
    job.make_flush(1, 0);
    outage
}

fn advancing_with_a_store() -> Setup {
    Setup { store: true, finish: Finish::Advance, compute: ms(10), timings: 2, ..Setup::default() }
}

#[test]
fn a_member_that_waits_in_a_slow_flush_is_not_late() {
    advancing_with_a_store().play(|job| {
        let outage = flush_to_a_stopped_store(job);
        job.run_for(secs(2));
        job.end(outage);
        job.run_steps(5);
        assert!(!job.has_logged("kept the rest waiting"));
    });
}

#[test]
fn a_member_that_is_slow_after_its_flush_is_late() {
    advancing_with_a_store().play(|job| {
        let outage = flush_to_a_stopped_store(job);
        job.run_for(ms(500));
        job.make_slow_once(1, 0, secs(5));
        job.end(outage);
        job.expect_within(secs(4), "it is removed", |job| job.has_logged("kept the rest waiting"));
    });
}

#[test]
fn a_member_that_flushes_after_every_step_is_no_straggler() {
    Setup { hosts: 4, workers_per_host: 4, store_delay: ms(300), ..advancing_with_a_store() }.play(|job| {
        job.run_steps(5);
        for _ in 0..12 {
            let flushes = job.count("flushes");
            job.make_flush(1, 0);
            job.run_until("its flush returns", |job| job.count("flushes") > flushes);
        }
        assert!(!job.has_logged(REMOVED_AS_STRAGGLER));
    });
}

/// The commit is over before most members have finished, so the leader never sees them wait for it.
#[test]
fn members_that_begin_each_long_step_after_its_commit_are_no_stragglers() {
    let fleet = Setup { hosts: 4, workers_per_host: 4, compute: ms(600), steady: true, ..Setup::default() };
    Setup { store: true, store_delay: ms(200), mixes_finishes: true, ..fleet }.play(|job| {
        job.run_steps(40);
        assert!(!job.has_logged(REMOVED_AS_STRAGGLER));
    });
}

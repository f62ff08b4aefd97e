//! A member that is slow now and then must not be treated as one that is always slow.

use instep_sim::script::{Script, Setup, ms, secs};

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
        job.make_slow_once(2, 1, ms(700));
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

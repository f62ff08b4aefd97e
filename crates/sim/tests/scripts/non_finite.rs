//! Workers whose gradients are not finite.

use instep_sim::script::{Setup, secs};

#[test]
fn workers_that_keep_sending_nan_are_given_up_and_the_job_goes_on() {
    for faulty in [&[2][..], &[0, 1]] {
        Setup { hosts: 3, store: true, ..Setup::default() }.play(|job| {
            job.run_until_members(3);
            let before = job.ledger().agreed.0;
            faulty.iter().for_each(|&host| job.make_send_nan(host, 0));
            job.run_until("they are given up", |job| job.count("workers given up as faulty") == faulty.len() as u64);
            // A step in which no sound member has any weight is no strike.
            assert!((20..32).contains(&(job.ledger().agreed.0 - before)));
            job.run_until("the log says why", |job| job.has_logged("kept sending gradients that were not finite"));
            job.settle();
        });
    }
}

#[test]
fn a_job_in_which_no_gradient_is_finite_stops_with_an_error_and_gives_nobody_up() {
    Setup { hosts: 2, store: true, ..Setup::default() }.play(|job| {
        job.run_until_members(2);
        let before = job.ledger().agreed.0;
        (0..2).for_each(|host| job.make_send_nan(host, 0));
        job.expect_within(secs(300), "there is an error", |job| job.count("mismatch errors") > 0);
        assert!((128..=129).contains(&(job.ledger().agreed.0 - before)));
        assert_eq!(job.count("workers given up as faulty"), 0);
    });
}

/// An open bug: only the leader's memory has the count.
#[test]
#[should_panic(expected = "the count has begun again")]
fn steps_that_are_not_finite_are_counted_across_a_restart() {
    Setup { hosts: 2, store: true, timings: 1, ..Setup::default() }.play(|job| {
        let before = job.ledger().agreed.0;
        (0..2).for_each(|host| job.make_send_nan(host, 0));
        job.run_steps(100);
        job.kill_coordinator(0);
        job.start_coordinator(0);
        job.expect_within(secs(300), "there is an error", |job| job.count("mismatch errors") > 0);
        assert!(job.ledger().agreed.0 - before <= 129, "the count has begun again");
    });
}

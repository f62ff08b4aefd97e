//! `job.evaluate` counts each item once, and nobody is removed for it. The simulated loop checks the sums.

use instep_protocol::local::Finish;
use instep_sim::script::{Script, Setup, secs};

const SHARES: &str = "shares of evaluations";
const RETURNED: &str = "evaluations returned";

fn setup() -> Setup {
    Setup { steady: true, store: true, finish: Finish::Advance, ..Setup::default() }
}

/// Each of the first hosts takes so many seconds for a share.
fn begin(job: &mut Script, seconds: &[u64]) {
    job.run_steps(5);
    job.run_into_next_step();
    for (host, time) in seconds.iter().enumerate() {
        job.make_evaluate(host, 0, secs(*time));
    }
    job.run_until("all have their shares", |job| job.count(SHARES) >= seconds.len() as u64);
}

#[test]
fn a_slow_share_removes_nobody() {
    setup().play(|job| {
        begin(job, &[1, 50, 2]);
        let epoch = job.ledger().epoch();
        job.expect_within(secs(51), "all have the sums", |job| job.count(RETURNED) == 3);
        job.run_steps(5);
        assert_eq!((job.count(SHARES), job.ledger().epoch()), (3, epoch));
    });
}

#[test]
fn members_that_do_not_call_wait_for_the_one_that_does() {
    setup().play(|job| {
        begin(job, &[20]);
        let epoch = job.ledger().epoch();
        job.expect_within(secs(61), "it has the sums", |job| job.count(RETURNED) == 1);
        job.run_steps(5);
        assert_eq!(job.ledger().epoch(), epoch);
    });
}

#[test]
fn a_worker_that_asks_after_the_others_have_exited_gets_their_sums() {
    Setup { hosts: 2, ..setup() }.play(|job| {
        job.run_steps(5);
        job.run_into_next_step();
        job.make_evaluate(0, 0, secs(1));
        job.make_evaluate_after(1, 0, secs(20), secs(1));
        job.run_until("the first has the sums", |job| job.count(RETURNED) == 1);
        job.kill_host(0);
        job.run_until("the second has them", |job| job.count(RETURNED) == 2);
        assert_eq!(job.count(SHARES), 2);
    });
}

#[test]
fn the_share_of_a_lost_worker_is_dealt_again() {
    let faults: [fn(&mut Script); 4] = [
        |job| job.kill_worker(1, 0),
        |job| job.power_off_host(1),
        |job| _ = job.pause_host(1),
        |job| _ = job.pause_worker(1, 0),
    ];
    for fault in faults {
        setup().play(|job| {
            begin(job, &[2, 2, 2]);
            fault(job);
            job.expect_within(secs(6), "the others have the sums", |job| job.count(RETURNED) == 2);
            assert_eq!(job.count(SHARES), 4);
            job.end_all_faults();
            job.run_steps(5);
        });
    }
}

#[test]
fn so_is_that_of_a_worker_that_hangs() {
    setup().play(|job| {
        begin(job, &[1, 100, 1]);
        job.expect_within(secs(63), "the others have the sums", |job| job.count(RETURNED) == 2);
        job.run_until_members(2);
        job.expect_within(secs(45), "it has them too", |job| job.count(RETURNED) == 3);
    });
}

#[test]
fn an_evaluation_outlives_its_leader_and_its_links() {
    Setup { coordinators: 2, ..setup() }.play(|job| {
        begin(job, &[1, 8, 1]);
        job.reset_links(0);
        job.run_for(secs(2));
        job.kill_coordinator(job.leader().expect("there is a leader"));
        job.expect_within(secs(30), "all have the sums", |job| job.count(RETURNED) == 3);
        job.run_steps(5);
        assert!(!job.has_logged("kept the rest waiting"));
    });
}

#[test]
fn a_new_leader_takes_no_long_share_for_overdue() {
    for (takeover, seconds) in [(1, [66, 69]), (60, [66, 140])] {
        Setup { hosts: 2, coordinators: 2, ..setup() }.play(|job| {
            begin(job, &seconds);
            job.run_for(secs(takeover));
            job.kill_coordinator(job.leader().expect("there is a leader"));
            job.expect_within(secs(200), "both have the sums", |job| job.count(RETURNED) == 2);
            job.run_steps(5);
            assert!(!job.has_logged("kept the rest waiting"));
        });
    }
}

#[test]
fn no_sums_rest_on_a_drifted_state_if_another_is_confirmed() {
    // Between two members nothing says who is right, so each gets the sums of its own state.
    for (hosts, of_another_state) in [(2, 0), (3, 1), (7, 1)] {
        Setup { hosts, ..setup() }.play(|job| {
            job.run_steps(5);
            job.run_into_next_step();
            (0..hosts).for_each(|host| job.make_evaluate(host, 0, secs(1)));
            job.make_drift(0, 0);
            job.run_until("all have sums", |job| job.count(RETURNED) == hosts as u64 - of_another_state);
            job.run_steps(10);
            assert_eq!(job.count("evaluations of another state returned"), of_another_state);
        });
    }
}

#[test]
fn a_member_is_not_late_while_it_is_excused_and_is_afterwards() {
    for (excused, stays) in [(21, true), (10, false)] {
        setup().play(|job| {
            job.run_steps(5);
            let epoch = job.ledger().epoch();
            job.make_work_excused(1, 0, secs(20), secs(excused));
            job.expect_throughout(secs(10), "nobody is removed", |job| job.ledger().epoch() == epoch);
            job.run_steps(5);
            assert_eq!(job.ledger().epoch() == epoch, stays);
        });
    }
}

#[test]
fn a_share_is_kept_for_a_member_while_it_is_excused() {
    Setup { hosts: 2, ..setup() }.play(|job| {
        job.run_steps(5);
        job.run_into_next_step();
        job.make_evaluate(0, 0, secs(1));
        job.make_work_excused(1, 0, secs(20), secs(600));
        job.expect_throughout(secs(19), "the first waits", |job| job.count(SHARES) <= 1);
        job.expect_within(secs(6), "it takes over once the other is in its step", |job| job.count(RETURNED) == 1);
    });
}

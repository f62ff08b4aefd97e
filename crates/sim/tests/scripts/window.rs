//! The window of uncommitted steps, and the ages that `status` gives, while the leaders change. See journal/window.md.

use instep_protocol::coordinator::SaveMode;
use instep_protocol::local::Finish;
use instep_protocol::{Step, Time};
use instep_sim::script::{Request, Script, Setup, ms, secs};

fn setup() -> Setup {
    Setup { store: true, finish: Finish::Advance, save: SaveMode::Log, timings: 2, ..Setup::default() }
}

/// The hosts' puts get nowhere from now on. Returns when the oldest step that waits for them was agreed.
fn stop_commits(job: &mut Script) -> Time {
    job.run_steps(3);
    job.hold(|request| matches!(request, Request::Put { .. }));
    job.run_for(secs(1));
    assert!(job.status().committed < job.status().agreed);
    job.now() - ms(job.status().commit_lag_ms)
}

fn replace_leader(job: &mut Script) {
    let leader = job.leader().unwrap();
    job.kill_coordinator(leader);
    job.start_coordinator(leader);
}

#[track_caller]
fn expect_true_lag(job: &Script, oldest: Time) {
    let (status, age) = (job.status(), job.now() - oldest);
    assert!(ms(status.commit_lag_ms).abs_diff(age) < ms(200), "the lag is {age:?}, not {} ms", status.commit_lag_ms);
    assert!(ms(status.since_commit_ms) + secs(1) > age, "the last commit is not {} ms old", status.since_commit_ms);
}

/// Returns the last step that the window had room for.
fn fill_window(job: &mut Script, oldest: Time) -> Step {
    job.run_until("the window is full", |job| job.now() > oldest + ms(10_500));
    job.ledger().agreed
}

#[test]
fn no_takeover_or_restart_begins_the_window_again() {
    for coordinators in [1, 3] {
        Setup { coordinators, ..setup() }.play(|job| {
            let oldest = stop_commits(job);
            replace_leader(job);
            let last = fill_window(job, oldest);
            for _ in 0..5 {
                replace_leader(job);
                job.run_for(secs(8));
                assert_eq!(job.ledger().agreed, last);
                expect_true_lag(job, oldest);
            }
            job.settle();
        });
    }
}

#[test]
fn nor_does_a_pause_of_the_only_coordinator() {
    setup().play(|job| {
        let oldest = stop_commits(job);
        let pause = job.pause_coordinator(0);
        let last = fill_window(job, oldest).next();
        job.end(pause);
        job.expect_throughout(secs(8), "the window stays closed", |job| job.ledger().agreed <= last);
        expect_true_lag(job, oldest);
        job.settle();
    });
}

#[test]
fn a_leader_that_cannot_begin_its_term_gives_the_true_lag() {
    setup().play(|job| {
        let oldest = stop_commits(job);
        job.stop_store();
        job.run_for(secs(20));
        replace_leader(job);
        job.run_for(secs(5));
        assert!(job.status().recovering);
        expect_true_lag(job, oldest);
        job.settle();
    });
}

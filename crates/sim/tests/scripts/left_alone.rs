//! A member that is left alone: the rows of the table in `protocol/src/job_state/left_alone.rs`. The oracle knows only one
//! right state for each step, so tests/test_lone_drift.py has the member that does drift.

use instep_protocol::coordinator::SaveMode;
use instep_protocol::local::Finish;
use instep_sim::script::{Script, Setup, ms, secs};

const WAYS_OF_SAVING: [SaveMode; 2] = [SaveMode::Auto, SaveMode::Every(secs(5))];

fn setup(save: SaveMode) -> Setup {
    let setup = Setup { hosts: 2, store: true, save, finish: Finish::Advance, compute: ms(100), ..Setup::default() };
    Setup { state_bytes: 64, steady: true, fixed_pace: true, timings: 2, ..setup }
}

/// With `has_room` the store has ample room and says so, as a directory does. Otherwise it says nothing, as a bucket does.
fn leave_one_alone(job: &mut Script, has_room: bool) {
    if has_room {
        job.limit_store(1 << 50, true);
        job.run_for(secs(65));
    }
    job.kill_host(1);
    job.run_until_members(1);
    job.run_for(secs(2));
}

#[test]
fn its_steps_stay_in_the_log_until_a_second_member_has_come() {
    steps_stay(true);
}

/// An open bug: scenario 7707.
#[test]
#[should_panic(expected = "no snapshot replaces them")]
fn so_steps_stay_in_a_bucket() {
    steps_stay(false);
}

fn steps_stay(has_room: bool) {
    for save in WAYS_OF_SAVING {
        setup(save).play(|job| {
            leave_one_alone(job, has_room);
            let (snapshot, committed) = (job.snapshot(), job.committed());
            job.expect_throughout(secs(30), "no snapshot replaces them", |job| job.snapshot() == snapshot);
            assert!(job.committed() > committed + 100);
            job.start_host(1);
            job.expect_within(secs(15), "there is a new snapshot", |job| job.snapshot() > snapshot);
            job.run_until_members(2);
            job.run_for(secs(1));
            assert_eq!(job.ledger().step(job.ledger().agreed).is_none_or(|it| it.is_unlogged), save != SaveMode::Auto);
        });
    }
}

#[test]
fn the_store_does_not_grow_with_its_steps() {
    nothing_grows(true);
}

#[test]
fn so_nothing_grows_in_a_bucket() {
    nothing_grows(false);
}

fn nothing_grows(has_room: bool) {
    for (save, large_steps) in WAYS_OF_SAVING.into_iter().flat_map(|save| [(save, false), (save, true)]) {
        Setup { large_steps, compute: ms(20), timings: 1, ..setup(save) }.play(|job| {
            leave_one_alone(job, has_room);
            let snapshot = job.snapshot();
            job.expect_within(secs(120), "there is a new snapshot", |job| job.snapshot() > snapshot);
            job.run_steps(10);
        });
    }
}

#[test]
fn it_replays_once_for_a_joiner_that_keeps_failing_and_then_goes_on() {
    it_replays(true);
}

/// An open bug: scenario 7707.
#[test]
#[should_panic(expected = "the member replays")]
fn so_it_replays_in_a_bucket() {
    it_replays(false);
}

fn it_replays(has_room: bool) {
    for save in WAYS_OF_SAVING {
        setup(save).play(|job| {
            leave_one_alone(job, has_room);
            job.start_host(1);
            job.run_until("the joiner runs", |job| !job.applied_on(1).is_empty());
            (0..2).for_each(|_| job.spoil_next_replay(1, 0));
            job.run_until("the member replays", |job| job.has_logged("replays them itself"));
            job.run_until_members(2);
            job.run_steps(10);
            assert_eq!(job.ledger().history.iter().filter(|it| it.reason.contains("replays them itself")).count(), 1);
        });
    }
}

#[test]
fn a_store_that_hides_its_free_room_gets_the_usual_snapshots() {
    for save in WAYS_OF_SAVING {
        setup(save).play(|job| {
            job.kill_host(1);
            job.run_until_members(1);
            job.run_for(secs(2));
            let snapshot = job.snapshot();
            job.expect_within(secs(10), "there is a new snapshot", |job| job.snapshot() > snapshot);
        });
    }
}

//! Older states, on an old disk or in a restored store, that are all that is left of a job.

use instep_protocol::message::DecisionKind;
use instep_sim::script::{Request, Script, Setup, secs};

/// Returns the step of the snapshot that was the newest.
fn replace_the_snapshot(job: &mut Script) -> u64 {
    let old = job.snapshot();
    for _ in 0..2 {
        let before = job.snapshot();
        job.run_until("there is a newer snapshot", |job| job.snapshot() > before);
    }
    old.unwrap()
}

fn run_to_a_snapshot(job: &mut Script) {
    job.run_until("there is a snapshot of a step", |job| job.snapshot() > Some(0));
    job.run_steps(3);
}

fn expect_recovery_from(job: &mut Script, step: u64) {
    let answer = job.decide(DecisionKind::Recover, true);
    assert!(job.ledger().commit.step.0 >= step, "step {step} is lost: {answer:?}");
    job.settle();
}

#[test]
fn an_old_disk_keeps_the_only_state_through_restarts() {
    for store in [false, true] {
        Setup { store, copies: 3, timings: 2, ..Setup::default() }.play(|job| {
            run_to_a_snapshot(job);
            job.kill_host(2);
            let step = replace_the_snapshot(job);
            (0..2).for_each(|host| job.lose_disk(host));
            if store {
                job.damage_store(|store| store.objects.clear());
            }
            let pieces = job.disk(2).pieces.len();
            for _ in 0..2 {
                job.start_all();
                job.run_for(secs(10));
                job.kill_host(2);
            }
            assert!(job.disk(2).pieces.len() >= pieces, "the old disk was trimmed");
            job.kill_coordinator(0);
            job.start_all();
            job.run_for(secs(10));
            expect_recovery_from(job, step);
        });
    }
}

#[test]
fn an_old_disk_is_trimmed_when_it_returns_to_a_running_job() {
    for store in [false, true] {
        Setup { store, timings: 2, ..Setup::default() }.play(|job| {
            run_to_a_snapshot(job);
            job.kill_host(2);
            let step = replace_the_snapshot(job);
            job.start_host(2);
            job.expect_within(secs(5), "it is trimmed", |job| job.disk(2).pieces.keys().all(|key| key.step.0 > step));
            assert!(job.disk(2).older_record.is_none());
        });
    }
}

#[test]
fn a_restored_store_that_is_full_is_not_emptied_for_hosts_without_the_state() {
    Setup { store: true, timings: 2, ..Setup::default() }.play(|job| {
        run_to_a_snapshot(job);
        let backup = job.back_up_store();
        let step = replace_the_snapshot(job);
        (0..3).for_each(|host| job.lose_disk(host));
        job.run_for(secs(3));
        job.restore_store(&backup);
        job.run_for(secs(10));
        let full = job.limit_store(1, true);
        job.start_all();
        job.run_for(secs(60));
        job.end(full);
        job.run_for(secs(10));
        expect_recovery_from(job, step);
    });
}

/// The store goes back under running members, which are lost before any of their puts has arrived.
fn lose_the_members_of_a_restored_store(is_full: bool) {
    Setup { store: true, timings: 1, ..Setup::default() }.play(|job| {
        run_to_a_snapshot(job);
        let backup = job.back_up_store();
        let step = replace_the_snapshot(job);
        let puts = job.hold(|request| matches!(request, Request::Put { .. }));
        job.run_for(secs(1));
        job.restore_store(&backup);
        if is_full {
            job.limit_store(1, true);
        }
        job.run_for(secs(30));
        (0..3).for_each(|host| job.lose_disk(host));
        job.discard(puts);
        job.end_all_faults();
        job.start_all();
        job.run_for(secs(10));
        expect_recovery_from(job, step);
    });
}

#[test]
fn an_older_state_stays_until_the_members_have_saved_theirs() {
    lose_the_members_of_a_restored_store(false);
}

#[test]
fn so_does_one_that_takes_the_room_which_they_need() {
    lose_the_members_of_a_restored_store(true);
}

#[test]
fn the_job_names_that_room_and_an_operator_may_give_the_older_state_up() {
    Setup { store: true, timings: 2, ..Setup::default() }.play(|job| {
        run_to_a_snapshot(job);
        let backup = job.back_up_store();
        let step = replace_the_snapshot(job);
        let puts = job.hold(|request| matches!(request, Request::Put { .. }));
        job.run_for(secs(1));
        job.restore_store(&backup);
        job.limit_store(1, true);
        let has_older_state = |job: &Script| job.store().pieces().any(|key| key.step.0 == step);
        job.expect_throughout(secs(30), "the older state is kept", has_older_state);
        job.run_until_waiting_for("MB must be free");
        job.run_until_waiting_for("older ones are kept");
        job.decide(DecisionKind::Recover, true);
        job.run_until("the older state is deleted", |job| !has_older_state(job));
        job.release(puts);
        job.settle();
    });
}

#[test]
fn a_host_that_returns_from_a_pause_keeps_its_state_until_it_has_another() {
    for pause_s in [1, 2, 4, 8, 15] {
        Setup { state_bytes: 1 << 10, timings: 6, ..Setup::default() }.play(|job| {
            run_to_a_snapshot(job);
            let pause = job.pause_host(2);
            let old = job.disk(2).record.clone().expect("it has a record");
            let has_old_state = |job: &Script| old.needed().all(|piece| job.disk(2).pieces.contains_key(&piece.key));
            job.run_for(secs(pause_s));
            replace_the_snapshot(job);
            let writes = job.hold(|it| {
                matches!(
                    it,
                    Request::WritePieces { host: 2, is_log: false } | Request::WriteCopy { host: 2, is_log: false }
                )
            });
            job.end(pause);
            job.expect_throughout(secs(4), "the disk has a whole state", has_old_state);
            job.release(writes);
            job.run_until("the old state has gone", |job| !has_old_state(job));
        });
    }
}

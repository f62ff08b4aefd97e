//! The store loses the last snapshot after the loops have ended, while the programs still run.

use instep_protocol::coordinator::StoreRequest;
use instep_protocol::piece::PieceKind;
use instep_sim::script::{Hold, Ongoing, Request, Script, Setup, secs};

fn setup() -> Setup {
    Setup { last_step: Some(10), store: true, state_bytes: 40 << 20, ..Setup::default() }
}

/// The paused workers stand for programs that evaluate their model.
fn evaluate(job: &mut Script) -> [Ongoing; 3] {
    job.run_until("the job has finished", |job| job.ledger().finished);
    [0, 1, 2].map(|host| job.pause_worker(host, 0))
}

fn run_until_the_hosts_have_left(job: &mut Script) {
    job.expect_within(secs(15), "the hosts leave", |job| (0..3).all(|host| !job.is_running(host)));
}

fn has_snapshot(job: &Script) -> bool {
    job.ledger().commit.needed().all(|slice| job.store().objects.contains_key(&slice.object))
}

fn assert_the_store_is_enough(job: &mut Script) {
    assert!(has_snapshot(job), "the store lacks a slice");
    (0..3).for_each(|host| job.lose_disk(host));
    job.end_all_faults();
    job.start_all();
    run_until_the_hosts_have_left(job);
    job.settle();
}

#[test]
fn the_hosts_put_it_back_from_their_disks() {
    for loses_records in [false, true] {
        setup().play(|job| {
            evaluate(job);
            if loses_records {
                job.empty_store();
            } else {
                job.damage_store(|store| store.objects.clear());
            }
            job.expect_within(secs(5), "the slices are back", has_snapshot);
            job.end_all_faults();
            run_until_the_hosts_have_left(job);
            assert_the_store_is_enough(job);
        });
    }
}

#[test]
fn hosts_whose_programs_end_meanwhile_stay_for_that_although_their_first_puts_fail() {
    setup().play(|job| {
        let pauses = evaluate(job);
        job.damage_store(|store| store.objects.clear());
        let puts = job.hold(|request| matches!(request, Request::Put { .. }));
        job.run_until("a put has begun", |job| job.is_holding(puts));
        pauses.into_iter().for_each(|pause| job.end(pause));
        job.run_for(secs(2));
        let outage = job.stop_store();
        job.release(puts);
        job.run_for(secs(1));
        job.end(outage);
        run_until_the_hosts_have_left(job);
        assert_the_store_is_enough(job);
    });
}

#[test]
fn a_new_leader_or_a_new_link_orders_the_slices_again() {
    for restarts_coordinator in [false, true] {
        setup().play(|job| {
            evaluate(job);
            job.damage_store(|store| store.objects.clear());
            let puts = job.hold(|request| matches!(request, Request::Put { .. }));
            job.run_until("a put has begun", |job| job.is_holding(puts));
            if restarts_coordinator {
                job.kill_coordinator(0);
                job.start_coordinator(0);
            } else {
                (0..3).for_each(|host| job.reset_links(host));
            }
            job.run_for(secs(1));
            job.release(puts);
            job.run_for(secs(5));
            job.damage_store(|store| store.objects.clear());
            job.expect_within(secs(10), "the slices are back again", has_snapshot);
        });
    }
}

#[test]
fn a_slice_that_the_disks_have_lost_too_is_replaced() {
    setup().play(|job| {
        evaluate(job);
        (0..3).for_each(|host| job.damage_disk(host, |disk| disk.pieces.clear()));
        job.damage_store(|store| store.objects.clear());
        job.expect_within(secs(10), "the slices are back", has_snapshot);
    });
}

#[test]
fn the_slices_in_memory_outlast_a_leader_and_one_of_their_hosts() {
    setup().play(|job| {
        evaluate(job);
        job.kill_host(0);
        job.kill_coordinator(0);
        job.start_coordinator(0);
        job.run_until("a new term begins", |job| job.has_logged("leading term 2"));
        (0..3).for_each(|host| job.damage_disk(host, |disk| disk.pieces.clear()));
        job.damage_store(|store| store.objects.clear());
        job.expect_within(secs(10), "the slices are back", has_snapshot);
    });
}

#[test]
fn hosts_that_have_lost_it_too_leave_all_the_same() {
    setup().play(|job| {
        evaluate(job);
        (0..3).for_each(|host| job.lose_pieces(host));
        job.damage_store(|store| store.objects.clear());
        job.run_for(secs(4));
        job.end_all_faults();
        run_until_the_hosts_have_left(job);
    });
}

#[test]
fn a_loss_just_before_the_hosts_leave_is_repaired() {
    setup().play(|job| {
        job.run_until("the job has finished", |job| job.ledger().finished);
        job.damage_store(|store| store.objects.clear());
        run_until_the_hosts_have_left(job);
        assert!(has_snapshot(job), "the hosts have left a store without the snapshot");
    });
}

#[test]
fn the_log_of_a_job_that_has_ended_without_a_last_snapshot_is_put_back() {
    Setup { last_step: None, state_bytes: 1 << 30, ..setup() }.play(|job| {
        job.run_steps(5);
        let listing = job.hold(|request| matches!(request, Request::Store { request: StoreRequest::ListObjects, .. }));
        job.run_until("a listing has begun", |job| job.is_holding(listing));
        (0..3).for_each(|host| job.make_leave_with_borrowed_state(host, 0));
        job.run_until("the members have left their loops", |job| job.ledger().deserted);
        let commit = job.ledger().commit.clone();
        let part = commit.needed().find(|piece| piece.key.kind == PieceKind::Shard).expect("there is a log");
        job.damage_store(|store| drop(store.objects.remove(&part.object)));
        job.release(listing);
        job.run_until("the loss is found", |job| job.has_logged("are lost in the store"));
        run_until_the_hosts_have_left(job);
        assert!(job.store().objects.contains_key(&part.object), "the log is not back");
        (0..3).for_each(|host| job.lose_disk(host));
        job.start_all();
        job.expect_within(secs(60), "new hosts replay the log", |job| job.applied_on(0).contains(&commit.step));
    });
}

/// Overwrites the last slice, while no host is there to put it back, and runs the job again.
fn damage_and_run_again(job: &mut Script, restarts_coordinator: bool) {
    job.run_until("the hosts have left", |job| (0..3).all(|host| !job.is_running(host)));
    (0..3).for_each(|host| _ = job.isolate_host(host));
    let last = job.ledger().commit.needed().last().expect("there is a snapshot").object;
    job.damage_store(|store| store.objects.get_mut(&last).unwrap()[0].is_damaged = true);
    job.run_for(secs(3));
    (0..3).for_each(|host| job.kill_host(host));
    job.end_all_faults();
    if restarts_coordinator {
        job.kill_coordinator(0);
    }
    job.start_all();
}

fn is_undamaged(job: &Script) -> bool {
    let is_sound = |object| job.store().objects.get(&object).is_some_and(|it| it.iter().all(|it| !it.is_damaged));
    job.ledger().commit.needed().all(|slice| is_sound(slice.object))
}

#[test]
fn a_second_run_replaces_a_slice_that_is_damaged_and_has_its_size() {
    for restarts_coordinator in [false, true] {
        Setup { state_bytes: 400 << 20, ..setup() }.play(|job| {
            damage_and_run_again(job, restarts_coordinator);
            job.run_until("the hosts leave", |job| (0..3).all(|host| !job.is_running(host)));
            assert!(is_undamaged(job), "a slice is still damaged");
            assert_the_store_is_enough(job);
        });
    }
}

fn hold_reads(job: &mut Script) -> Hold {
    job.hold(|request| matches!(request, Request::Store { request: StoreRequest::ReadObject(_), .. }))
}

#[test]
fn a_second_run_ends_with_an_error_if_the_store_answers_no_read() {
    setup().play(|job| {
        damage_and_run_again(job, true);
        hold_reads(job);
        // 20 s, and the time of 40 MiB at 1 MB/s.
        job.expect_within(secs(65), "the hosts leave", |job| {
            (0..3).all(|host| job.has_logged(&format!("m{host} exits with 1; keep its disk")))
        });
    });
}

#[test]
fn a_second_run_replaces_a_damaged_slice_although_a_read_takes_long() {
    setup().play(|job| {
        let reads = hold_reads(job);
        damage_and_run_again(job, true);
        job.run_at_most(secs(15), |job| (0..3).all(|host| !job.is_running(host)));
        job.release(reads);
        run_until_the_hosts_have_left(job);
        assert!(is_undamaged(job), "a slice is still damaged");
    });
}

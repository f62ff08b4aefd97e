//! The store loses the last snapshot after the loops have ended, while the programs still run.

use instep_sim::script::{Ongoing, Request, Script, Setup, secs};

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

/// Known issue: journal/bugs/last-snapshot-lost-by-the-store.md. Only the workers have the state, and may have changed it.
#[test]
#[should_panic(expected = "the slices are back")]
fn a_slice_that_the_disks_have_lost_too_is_replaced() {
    setup().play(|job| {
        evaluate(job);
        (0..3).for_each(|host| job.damage_disk(host, |disk| disk.pieces.clear()));
        job.damage_store(|store| store.objects.clear());
        job.expect_within(secs(10), "the slices are back", has_snapshot);
    });
}

#[test]
fn hosts_whose_disks_have_lost_it_too_leave_all_the_same() {
    setup().play(|job| {
        evaluate(job);
        (0..3).for_each(|host| job.damage_disk(host, |disk| disk.pieces.clear()));
        job.damage_store(|store| store.objects.clear());
        job.run_for(secs(4));
        job.end_all_faults();
        run_until_the_hosts_have_left(job);
    });
}

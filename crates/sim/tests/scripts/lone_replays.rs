//! A lone replay of the last step, when the saved data can't be read for a second one. See
//! journal/bugs/l16-result-of-the-last-step.md.

use instep_protocol::message::{DecisionKind, ToLeader};
use instep_sim::script::{Request, Script, Setup, ms, secs};

/// Host 2 is the spare.
fn with_a_spare() -> Setup {
    Setup { hosts: 2, spares: 1, store: true, compute: ms(300), steady: true, timings: 2, ..Setup::default() }
}

/// Both members are lost after step 6, before a leader has any hash of its result.
fn lose_the_members(job: &mut Script, spare_drifts: bool) {
    job.run_until_committed(5);
    job.run_into_next_step();
    let before = job.ledger().last_agreed.index;
    job.hold(move |request| {
        matches!(request, Request::ToCoordinator { host: ..2, message: ToLeader::Hashed { attempt, audit, .. }, .. }
            if !audit.is_empty() && (before + 1..=before + 3).contains(&attempt.index))
    });
    if spare_drifts {
        job.make_drift(2, 0);
    }
    job.run_until("step 6 is applied", |job| job.applied_on(0)[0].0 == 6);
    (0..2).for_each(|host| job.kill_host(host));
    job.run_until("the spare has replayed it", |job| job.applied_on(2)[0].0 == 6);
}

fn lose_the_snapshot(job: &mut Script) {
    let object = job.ledger().commit.needed().next().expect("there is a snapshot").object;
    (0..2).for_each(|host| job.lose_disk(host));
    job.damage_disk(2, |disk| disk.pieces.clear());
    job.damage_store(|store| drop(store.objects.remove(&object)));
}

#[test]
fn a_drifted_replay_is_healed_however_long_the_reads_fail() {
    for (state_bytes, kills_leader) in [(1 << 10, false), (1 << 10, true), (16 << 30, false)] {
        Setup { state_bytes, ..with_a_spare() }.play(|job| {
            lose_the_members(job, true);
            let reads = job.hold(|it| matches!(it, Request::Fetch { .. }));
            job.run_for(secs(45));
            if kills_leader {
                job.kill_coordinator(0);
                job.start_coordinator(0);
            }
            job.run_for(secs(45));
            job.release(reads);
            job.run_until_committed(9);
            assert_eq!(job.count("drifts healed"), 1);
        });
    }
}

fn wait_for_the_operator(state_bytes: u64) {
    Setup { state_bytes, ..with_a_spare() }.play(|job| {
        lose_the_members(job, false);
        lose_the_snapshot(job);
        job.run_until_waiting_for("unverified, run `instep recover`");
        job.expect_throughout(secs(60), "it waits", |job| job.ledger().agreed.0 == 6 && job.snapshot() < Some(6));
        let offer = format!("{:?}", job.decide(DecisionKind::Recover, false));
        assert!(offer.contains("unverified"), "{offer}");
        job.accept_unverified_state();
        job.run_until_committed(9);
    });
}

#[test]
fn a_replay_that_nothing_can_check_waits_for_the_operator_and_loses_no_step() {
    wait_for_the_operator(1 << 10);
}

/// Such a spare does not hash at every step.
#[test]
fn so_does_that_of_a_spare_with_a_large_state() {
    wait_for_the_operator(16 << 30);
}

#[test]
fn the_state_of_a_replay_that_waits_outlasts_its_worker() {
    with_a_spare().play(|job| {
        lose_the_members(job, false);
        lose_the_snapshot(job);
        job.run_until("there is a reserve", |job| job.ledger().reserve.is_some());
        job.lose_disk(2);
        job.start_all();
        job.run_for(secs(30));
        let answer = job.decide(DecisionKind::Recover, true);
        assert!(job.ledger().agreed.0 >= 6, "{answer:?}");
        job.run_until_committed(9);
    });
}

#[test]
fn it_needs_no_operator_if_the_lost_object_comes_back() {
    for drifts in [false, true] {
        with_a_spare().play(|job| {
            lose_the_members(job, drifts);
            let objects = job.store().objects.clone();
            lose_the_snapshot(job);
            job.run_until("there is a reserve", |job| job.ledger().reserve.is_some());
            job.damage_store(|store| store.objects.extend(objects));
            job.run_until_committed(9);
            assert_eq!(job.count("drifts healed"), drifts.into());
        });
    }
}

#[test]
fn nor_does_it_without_a_store_if_the_lost_hosts_come_back() {
    for drifts in [false, true] {
        Setup { store: false, ..with_a_spare() }.play(|job| {
            lose_the_members(job, drifts);
            job.damage_disk(2, |disk| disk.pieces.clear());
            job.run_for(secs(60));
            job.start_all();
            job.run_until_committed(9);
            assert_eq!(job.count("drifts healed"), drifts.into());
        });
    }
}

#[test]
fn a_large_state_that_was_kept_unchecked_is_checked_once_the_lost_object_comes_back() {
    for drifts in [false, true] {
        Setup { state_bytes: 16 << 30, ..with_a_spare() }.play(|job| {
            lose_the_members(job, drifts);
            let objects = job.store().objects.clone();
            lose_the_snapshot(job);
            job.run_until("there is a reserve", |job| job.ledger().reserve.is_some());
            job.damage_store(|store| store.objects.extend(objects));
            job.run_until_committed(9);
            assert_eq!(job.count("drifts healed"), drifts.into());
        });
    }
}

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

/// Host 1 joins the only member, which is lost with its hash of the newest step. Returns that step, which the joiner has replayed
/// without hashing.
fn lose_the_only_member(job: &mut Script, joiner_drifts: bool) -> u64 {
    // A roster would offer the joiner for admission, and the leader must not get that one before the loss.
    let rosters = job.hold(|request| {
        matches!(request, Request::ToCoordinator { host: 1, message: ToLeader::Roster(it), .. } if !it.candidates.is_empty())
    });
    job.run_until_committed(20);
    job.start_host(1);
    job.run_until("the joiner has caught up", |job| job.is_holding(rosters));
    job.run_steps(1);
    job.run_into_next_step();
    let (before, step) = (job.ledger().last_agreed.index, job.ledger().agreed.0 + 1);
    job.hold(move |request| {
        matches!(request, Request::ToCoordinator { host: 0, message: ToLeader::Hashed { attempt, .. }, .. }
            if attempt.index > before)
    });
    if joiner_drifts {
        job.make_drift(1, 0);
    }
    job.run_until("the joiner has replayed that step", |job| job.applied_on(1)[0].0 == step);
    job.lose_disk(0);
    job.release(rosters);
    step
}

fn with_a_large_joiner() -> Setup {
    Setup { hosts: 1, spares: 0, late_hosts: 1, state_bytes: 16 << 30, ..with_a_spare() }
}

fn lose_the_saved_data(job: &mut Script, host: usize) {
    job.damage_disk(host, |disk| disk.pieces.clear());
    job.damage_store(|store| store.objects.clear());
}

#[test]
fn a_joiner_keeps_its_replay_of_a_lone_members_step_and_is_not_believed() {
    with_a_large_joiner().play(|job| {
        let step = lose_the_only_member(job, false);
        lose_the_saved_data(job, 1);
        job.run_until_waiting_for("unverified, run `instep recover`");
        job.expect_throughout(secs(60), "it waits", |job| job.ledger().agreed.0 == step && job.snapshot() < Some(step));
        assert!(job.ledger().reserve.is_some());
        let offer = format!("{:?}", job.decide(DecisionKind::Recover, false));
        assert!(offer.contains("unverified"), "{offer}");
        job.accept_unverified_state();
        job.run_until_committed(step + 3);
    });
}

#[test]
fn that_replay_is_checked_if_the_saved_data_comes_back() {
    for drifts in [false, true] {
        with_a_large_joiner().play(|job| {
            let step = lose_the_only_member(job, drifts);
            let objects = job.store().objects.clone();
            lose_the_saved_data(job, 1);
            job.run_until("there is a reserve", |job| job.ledger().reserve.is_some());
            job.damage_store(|store| store.objects.extend(objects));
            job.run_until_committed(step + 3);
            assert_eq!(job.count("drifts healed"), drifts.into());
        });
    }
}

#[test]
fn a_spare_saves_the_only_state_before_it_gets_the_error_for_a_loops_change() {
    for (store, state_bytes) in [(true, 1 << 10), (true, 16 << 30), (false, 1 << 10), (false, 16 << 30)] {
        Setup { store, state_bytes, copies: 1, ..with_a_spare() }.play(|job| {
            job.run_until_committed(5);
            job.run_into_next_step();
            (0..2).for_each(|host| job.make_change_state(host, 0, 0));
            job.run_until("the change is found", |job| job.ledger().has_changed_state());
            let step = job.ledger().agreed;
            (0..2).for_each(|host| job.lose_disk(host));
            if store {
                lose_the_saved_data(job, 2);
            }
            let is_saved = |job: &Script| {
                let reserved = job.ledger().reserve.as_ref().map(|it| it.snapshot.step);
                reserved == Some(step) || job.snapshot() == Some(step.0)
            };
            job.run_until("the spare's state is saved", is_saved);
        });
    }
}

#[test]
fn an_accepted_state_needs_no_second_command_after_a_takeover() {
    with_a_spare().play(|job| {
        lose_the_members(job, false);
        lose_the_snapshot(job);
        job.run_until_waiting_for("unverified, run `instep recover`");
        let puts = job.hold(|it| matches!(it, Request::Put { .. }));
        job.accept_unverified_state();
        job.kill_coordinator(0);
        assert!(job.ledger().hash_after(job.ledger().agreed).is_none());
        job.release(puts);
        job.start_coordinator(0);
        job.run_until_committed(9);
    });
}

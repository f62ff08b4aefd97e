//! Hosts that leave and come back.

use instep_protocol::local::Finish;
use instep_protocol::message::{Command, ToLeader};
use instep_sim::script::{Request, Script, Setup, ms, secs};

#[test]
fn a_paused_host_is_left_behind_and_rejoins() {
    Setup::default().play(|job| {
        let pause = job.pause_host(0);
        job.expect_within(secs(5), "the others go on", |job| job.status().members.len() == 2);
        job.run_steps(10);
        job.end(pause);
        job.run_until_members(3);
        job.settle();
    });
}

#[test]
fn a_spare_takes_the_place_of_a_host_that_is_cut_off() {
    Setup { hosts: 2, spares: 1, ..Setup::default() }.play(|job| {
        job.isolate_host(0);
        let last = job.status().agreed;
        job.run_until("the spare has applied a new step", |job| job.applied_on(2).iter().any(|step| *step > last));
        job.run_until_members(2);
        job.settle();
    });
}

#[test]
fn a_job_goes_on_with_a_spares_disk_when_the_only_members_is_full() {
    for finish in [Finish::Commit, Finish::Advance] {
        Setup { hosts: 1, spares: 1, copies: 1, finish, ..Setup::default() }.play(|job| {
            job.run_steps(3);
            job.fill_disk(0);
            let last = job.committed();
            job.expect_within(secs(20), "the job goes on", |job| job.committed() > last + 10);
            job.settle();
        });
    }
}

/// The only member's host comes back without the share that holds the store, and the spare is down.
fn unshare_the_only_members_store(job: &mut Script) {
    job.run_steps(3);
    job.kill_host(1);
    job.kill_host(0);
    job.set_store_shared(0, false);
    job.start_host(0);
    job.run_for(secs(5));
}

fn expect_spare_to_take_over(job: &mut Script) {
    job.start_host(1);
    let last = job.status().agreed.0;
    job.expect_within(secs(20), "the job goes on", |job| job.committed() > last + 10);
    job.kill_host(0);
    job.set_store_shared(0, true);
    job.settle();
}

#[test]
fn a_spare_that_can_save_replaces_the_only_member() {
    Setup { hosts: 1, spares: 1, store: true, ..Setup::default() }.play(|job| {
        unshare_the_only_members_store(job);
        expect_spare_to_take_over(job);
    });
}

#[test]
fn a_spare_is_admitted_to_save_the_snapshot_that_advanced_steps_wait_for() {
    Setup { hosts: 1, spares: 1, store: true, finish: Finish::Advance, ..Setup::default() }.play(|job| {
        unshare_the_only_members_store(job);
        let snapshot = job.ledger().commit.needed().next().unwrap().object;
        job.damage_store(|store| drop(store.objects.remove(&snapshot)));
        job.run_until("the loss is noticed", |job| !job.status().stored);
        assert!(!job.ledger().pending.is_empty());
        expect_spare_to_take_over(job);
    });
}

#[test]
fn a_learner_that_seldom_hashes_does_so_when_it_is_admitted() {
    Setup { hosts: 2, spares: 1, state_bytes: 15 << 30, ..Setup::default() }.play(|job| {
        job.run_until("the spare follows", |job| job.applied_on(2).iter().any(|step| step.0 > 5));
        let pause = job.pause_worker(2, 0);
        job.run_steps(10);
        job.spoil_next_replay(2, 0);
        job.end(pause);
        job.run_steps(5);
        assert_eq!(job.count("wrong replays loaded anew"), 0, "it can't afford to hash yet");
        job.command(Command::Resize { min_workers: None, max_workers: Some(3) });
        job.run_until_members(3);
        assert_eq!(job.count("wrong replays loaded anew"), 1);
        job.settle();
    });
}

/// Otherwise the members would stand still until their hash of that step's result is saved.
#[test]
fn a_learner_that_seldom_hashes_computes_at_once_when_it_is_admitted() {
    Setup { hosts: 2, spares: 1, store: true, state_bytes: 15 << 30, steady: true, ..Setup::default() }.play(|job| {
        job.run_until("the spare follows", |job| job.applied_on(2).iter().any(|step| step.0 > 5));
        job.run_steps(3);
        job.command(Command::Resize { min_workers: None, max_workers: Some(3) });
        job.run_until("it is admitted", |job| job.ledger().membership.len() == 3);
        let step = job.ledger().agreed;
        job.run_until("the hash of that step's result is known", |job| job.ledger().hash_after(step).is_some());
        assert!(job.ledger().agreed > step, "the next step has waited for a saved hash");
        job.settle();
    });
}

#[test]
fn a_learner_is_checked_before_a_stop_between_two_steps_ends_its_loop() {
    Setup { hosts: 2, spares: 1, state_bytes: 15 << 30, timings: 2, ..Setup::default() }.play(|job| {
        job.run_until("the spare follows", |job| job.applied_on(2).iter().any(|step| step.0 > 5));
        let pause = job.pause_worker(2, 0);
        job.run_steps(3);
        job.spoil_next_replay(2, 0);
        job.end(pause);
        job.run_steps(3);
        assert_eq!(job.count("wrong replays loaded anew"), 0, "it can't afford to hash yet");
        (0..2).for_each(|host| job.make_slow_once(host, 0, secs(5)));
        job.run_for(secs(1));
        job.command(Command::Stop);
        job.run_until("the spare has found its state wrong", |job| job.count("wrong replays loaded anew") == 1);
        job.settle();
    });
}

#[test]
fn a_learner_that_is_admitted_between_two_steps_is_checked_before_it_computes() {
    let setup = Setup { hosts: 2, spares: 1, min_workers: 2, state_bytes: 15 << 30, ..Setup::default() };
    Setup { compute: secs(1), steady: true, ..setup }.play(|job| {
        let is_current = |job: &Script| job.applied_on(2) == [job.ledger().agreed];
        job.run_until("the spare follows", |job| job.committed() >= 7 && is_current(job));
        job.run_for(ms(100));
        job.make_drift(2, 0);
        job.run_steps(1);
        job.run_until("the result's hash is saved", |job| job.ledger().hash_after(job.ledger().agreed).is_some());
        job.expect_within(ms(50), "the spare has the step", is_current);
        assert_eq!(job.count("drifts healed"), 0, "it can't afford to hash yet");
        job.kill_host(1);
        job.expect_within(ms(300), "its drift is found", |job| job.count("drifts healed") == 1);
        job.settle();
    });
}

/// The workers of these hosts drift in a step. A spare that has not hashed that step's result then takes a dead
/// member's place, before anybody has reported the hash.
fn admit_an_unchecked_spare(drifting: &[usize], check: impl Fn(&mut Script)) {
    let setup = Setup { hosts: 3, spares: 1, min_workers: 3, state_bytes: 15 << 30, ..Setup::default() };
    Setup { compute: secs(1), store: true, steady: true, ..setup }.play(|job| {
        let is_current = |job: &Script| job.applied_on(3) == [job.ledger().agreed];
        job.run_until("the spare follows", |job| job.committed() >= 7 && is_current(job));
        job.run_for(ms(100));
        drifting.iter().for_each(|host| job.make_drift(*host, 0));
        job.run_steps(1);
        job.run_until("the spare has that step", is_current);
        job.kill_host(2);
        check(job);
        job.settle();
    });
}

#[test]
fn a_learner_that_is_admitted_before_the_newest_hash_is_saved_waits_for_it() {
    admit_an_unchecked_spare(&[3], |job| {
        job.expect_within(ms(900), "its drift is found", |job| job.count("drifts healed") == 1);
    });
}

#[test]
fn a_learner_loads_the_state_again_if_the_members_disagree_about_the_hash_that_it_waits_for() {
    admit_an_unchecked_spare(&[0, 3], |job| {
        let last = job.committed();
        job.expect_within(secs(18), "the job goes on", |job| job.committed() > last);
    });
}

#[test]
fn the_hash_of_a_member_that_was_removed_for_its_drift_does_not_keep_its_successor_waiting() {
    let setup = Setup { hosts: 3, spares: 1, min_workers: 3, state_bytes: 15 << 30, ..Setup::default() };
    Setup { compute: secs(1), store: true, steady: true, ..setup }.play(|job| {
        job.run_until("the spare follows", |job| job.committed() >= 7 && job.applied_on(3) == [job.ledger().agreed]);
        job.run_for(ms(100));
        job.make_drift(0, 0);
        let last = job.committed();
        job.expect_within(secs(8), "the job goes on", |job| job.committed() > last + 1);
        job.settle();
    });
}

#[test]
fn a_learner_finds_a_piece_on_a_host_that_no_record_names_for_it() {
    Setup { copies: 1, ..Setup::default() }.play(|job| {
        job.run_steps(5);
        job.black_out();
        // Each host's pieces move to the next. So no host has all of them, and none is where the record says.
        let disks: Vec<_> = (0..3).map(|host| job.disk(host).pieces.clone()).collect();
        (0..3).for_each(|host| job.damage_disk((host + 1) % 3, |disk| disk.pieces.clone_from(&disks[host])));
        let loads = job.count("snapshots loaded");
        job.start_all();
        job.run_steps(1);
        assert!(job.count("snapshots loaded") <= loads + 3, "the hosts pass the steps on as snapshots");
        job.settle();
    });
}

/// A spare that can afford a hash only every 150 steps drifts, and follows the members for ten more.
fn let_spare_drift(job: &mut Script) {
    job.run_until("the spare follows", |job| job.applied_on(2).iter().any(|step| step.0 > 5));
    job.make_drift(2, 0);
    job.run_steps(10);
    assert_eq!(job.count("drifts healed"), 0, "it can't afford to hash yet");
}

#[test]
fn a_learner_hashes_at_once_when_no_member_has_the_state() {
    Setup { hosts: 2, spares: 1, store: true, state_bytes: 15 << 30, ..Setup::default() }.play(|job| {
        let_spare_drift(job);
        let pause = job.pause_worker(2, 0);
        job.run_steps(10);
        for member in job.status().members {
            job.command(Command::Evict(member));
        }
        job.run_until("the members have left", |job| job.ledger().membership.is_empty());
        job.kill_host(0);
        job.kill_host(1);
        job.run_for(ms(100));
        job.end(pause);
        job.run_steps(3);
        assert_eq!(job.count("drifts healed"), 1);
        job.settle();
    });
}

#[test]
fn a_learner_that_has_not_hashed_lately_does_not_succeed_the_last_members_unchecked() {
    Setup { hosts: 2, spares: 1, store: true, state_bytes: 15 << 30, ..Setup::default() }.play(|job| {
        let_spare_drift(job);
        job.run_until("the spare has the last step", |job| job.applied_on(2) == [job.ledger().agreed]);
        job.kill_host(0);
        job.kill_host(1);
        job.run_steps(3);
        assert_eq!(job.count("drifts healed"), 1);
        job.settle();
    });
}

#[test]
fn a_learner_that_nothing_can_check_loads_the_state_again_without_waiting_for_a_hash() {
    Setup { hosts: 2, spares: 1, store: true, state_bytes: 15 << 30, steady: true, ..Setup::default() }.play(|job| {
        job.run_until_committed(20);
        let hashes =
            job.hold(|request| matches!(request, Request::ToCoordinator { message: ToLeader::Hashed { .. }, .. }));
        job.run_until("the spare has the last step", |job| job.applied_on(2) == [job.ledger().agreed]);
        let loads = job.count("snapshots loaded");
        (0..2).for_each(|host| job.kill_host(host));
        job.discard(hashes);
        job.expect_within(secs(5), "it loads the state", |job| job.count("snapshots loaded") > loads);
        job.settle();
    });
}

#[test]
fn a_sound_learner_succeeds_the_last_members_without_a_reload_if_it_has_just_hashed() {
    let (small, large) = (2 << 20, 15 << 30);
    // A lone spare that no member's hash confirms loads the state once more, to get a second result.
    let cases = [(small, false, 2, 0), (small, false, 1, 1), (large, false, 1, 2), (large, true, 1, 0)];
    for (state_bytes, is_reported, spares, reloads) in cases {
        Setup { hosts: 2, spares, store: true, state_bytes, ..Setup::default() }.play(|job| {
            job.run_until_committed(20);
            let hashes =
                job.hold(|request| matches!(request, Request::ToCoordinator { message: ToLeader::Hashed { .. }, .. }));
            if is_reported {
                job.release(hashes);
                job.run_for(ms(20));
            }
            job.run_until("the spare has the last step", |job| job.applied_on(2) == [job.ledger().agreed]);
            let loads = job.count("snapshots loaded");
            job.kill_host(0);
            job.kill_host(1);
            if !is_reported {
                // A hash may still be on its way.
                job.run_for(ms(20));
                job.discard(hashes);
            }
            job.run_steps(3);
            assert_eq!(job.count("snapshots loaded"), loads + reloads);
            job.settle();
        });
    }
}

#[test]
fn an_evicted_worker_that_has_ignored_the_end_is_told_again() {
    Setup { hosts: 2, spares: 1, compute: ms(15), ..Setup::default() }.play(|job| {
        job.run_until("the spare follows", |job| job.applied_on(2).iter().any(|step| step.0 > 20));
        let spare = job.status().learners[0].clone();
        // It reads two steps and the end at once. It finds its state wrong in between, and so ignores the end.
        job.make_drift(2, 0);
        let pause = job.pause_worker(2, 0);
        job.run_steps(1);
        job.command(Command::Stop);
        job.run_until("the job has stopped", |job| job.ledger().stopped && job.committed() == job.ledger().agreed.0);
        job.run_for(ms(10));
        job.command(Command::Evict(spare));
        job.run_for(ms(10));
        job.end(pause);
        job.settle();
    });
}

/// No hash of the newest result is saved, so only the replay of that step can check the learner's state.
#[test]
fn a_learner_that_replays_the_newest_step_after_the_members_have_died_keeps_its_state() {
    let setup = Setup { hosts: 2, store: true, state_bytes: 15 << 30, ..Setup::default() };
    // Two spares confirm each other. A lone one has to replay twice.
    for (spares, reloads) in [(2, 0), (1, 1)] {
        Setup { finish: Finish::Commit, steady: true, spares, ..setup }.play(|job| {
            job.run_until("the spares follow", |job| {
                (2..2 + spares).all(|host| job.applied_on(host).iter().any(|step| step.0 > 5))
            });
            let pauses = Vec::from_iter((2..2 + spares).map(|host| job.pause_worker(host, 0)));
            job.run_steps(10);
            assert!(job.ledger().hash_after(job.ledger().agreed).is_none());
            (0..2).for_each(|host| job.kill_host(host));
            let loads = job.count("snapshots loaded");
            job.run_until("the members have left", |job| job.ledger().membership.is_empty());
            job.run_for(ms(100));
            pauses.into_iter().for_each(|pause| job.end(pause));
            job.run_steps(3);
            assert_eq!(job.count("snapshots loaded"), loads + reloads);
            job.settle();
        });
    }
}

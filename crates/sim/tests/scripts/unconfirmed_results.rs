//! A result that only one of its step's members has hashed, because the others were lost first.

use std::cell::Cell;
use std::rc::Rc;

use instep_protocol::Step;
use instep_protocol::coordinator::SaveMode;
use instep_protocol::local::Finish;
use instep_protocol::message::{Command, DecisionKind, ToHost, ToLeader};
use instep_sim::script::{Awaited, Ongoing, Request, Route, Script, Setup, ms, secs};

const LARGE: u64 = 64 << 20;
/// More steps than a trial read keeps in memory, and too few to make a snapshot due.
const LONG_LOG: u64 = 1_040;
const REPLAYS: &str = "only one member has hashed the last step's result";
const DISPUTES: &str = "workers disagree about the last step's result";

fn with_store(hosts: usize) -> Setup {
    Setup { hosts, store: true, compute: ms(300), steady: true, ..Setup::default() }
}

fn loads(job: &Script) -> u64 {
    job.count("snapshots loaded") + job.count("drifts healed")
}

/// Returns once host 0 has applied step 6, of whose result no other member's hash reaches a leader.
fn apply_unconfirmed(job: &mut Script, drifts: bool) {
    apply_with_hashes_of(job, 1, drifts);
}

/// The same, but the hashes of this many hosts arrive. The others are not heard again.
fn apply_with_hashes_of(job: &mut Script, hosts: usize, drifts: bool) {
    job.run_until_committed(5);
    job.run_into_next_step();
    let before = job.ledger().last_agreed;
    job.hold(move |request| {
        matches!(request, Request::ToCoordinator { host, message: ToLeader::Hashed { attempt, audit, .. }, .. }
            if host >= hosts && !audit.is_empty() && (before.index + 1..=before.index + 3).contains(&attempt.index))
    });
    if drifts {
        job.make_drift(0, 0);
    }
    job.run_until("step 6 is applied", |job| job.applied_on(0)[0].0 == 6);
}

fn kill_the_others(job: &mut Script, hosts: usize) {
    (1..hosts).for_each(|host| job.kill_host(host));
}

fn expect_healing(job: &mut Script) {
    job.run_until_committed(9);
    assert_eq!(job.count("drifts healed"), 1);
}

#[test]
fn a_drift_is_healed_although_the_others_die_before_they_report_their_hashes() {
    for (hosts, state_bytes) in [(2, 1 << 10), (2, 16 << 30), (3, LARGE), (4, LARGE), (8, 1 << 20), (8, 16 << 30)] {
        for finish in [Finish::Commit, Finish::Advance] {
            Setup { finish, state_bytes, ..with_store(hosts) }.play(|job| {
                apply_unconfirmed(job, true);
                kill_the_others(job, hosts);
                expect_healing(job);
            });
        }
    }
}

#[test]
fn so_it_is_if_they_are_paused() {
    with_store(3).play(|job| {
        apply_unconfirmed(job, true);
        (1..3).for_each(|host| _ = job.pause_host(host));
        expect_healing(job);
    });
}

#[test]
fn so_it_is_if_the_leader_dies_at_any_moment() {
    for delay in [0, 200, 400, 600, 800, 1_000] {
        with_store(3).play(|job| {
            apply_unconfirmed(job, true);
            kill_the_others(job, 3);
            job.run_for(ms(delay));
            job.kill_coordinator(0);
            job.start_coordinator(0);
            expect_healing(job);
        });
    }
}

#[test]
fn so_it_is_if_the_survivor_is_removed_too_and_returns() {
    Setup { late_hosts: 1, ..with_store(2) }.play(|job| {
        apply_unconfirmed(job, true);
        kill_the_others(job, 2);
        let pause = job.pause_worker(0, 0);
        let fetches = job.hold(|request| matches!(request, Request::Fetch { host: 2 }));
        job.start_host(2);
        job.run_for(secs(30));
        job.end(pause);
        expect_healing(job);
        job.release(fetches);
    });
}

#[test]
fn so_it_is_without_a_store_if_the_survivors_disk_has_every_piece() {
    for finish in [Finish::Commit, Finish::Advance] {
        Setup { store: false, finish, late_hosts: 1, ..with_store(2) }.play(|job| {
            apply_unconfirmed(job, true);
            kill_the_others(job, 2);
            job.run_for(secs(3));
            job.start_host(2);
            expect_healing(job);
        });
    }
}

#[test]
fn a_survivor_does_not_outrank_the_joiners_that_the_job_has_waited_for() {
    for drifts in [false, true] {
        Setup { min_workers: 3, ..with_store(3) }.play(|job| {
            apply_unconfirmed(job, drifts);
            kill_the_others(job, 3);
            job.run_for(secs(3));
            job.start_all();
            job.run_until_committed(9);
            let has_replayed = job.has_logged(REPLAYS) || job.has_logged(DISPUTES);
            assert_eq!((job.count("drifts healed"), has_replayed), (drifts.into(), drifts));
        });
    }
}

#[test]
fn the_last_snapshot_is_not_of_an_unconfirmed_result() {
    for (hosts, finish) in [(2, Finish::Commit), (4, Finish::Advance), (8, Finish::Commit)] {
        Setup { finish, last_step: Some(6), state_bytes: LARGE, ..with_store(hosts) }.play(|job| {
            job.hold(|it| matches!(it, Request::ToHost { host: 1.., message: ToHost::Order(order), .. } if order.step.0 == 6));
            apply_unconfirmed(job, true);
            kill_the_others(job, hosts);
            job.run_until("the job has finished", |job| job.ledger().finished);
            assert_eq!((job.count("drifts healed"), job.snapshot()), (1, Some(6)));
        });
    }
}

#[test]
fn nor_is_it_if_the_survivor_was_removed_before_it_ended_its_loop() {
    Setup { last_step: Some(6), ..with_store(2) }.play(|job| {
        apply_unconfirmed(job, true);
        let cut = job.isolate_host(0);
        kill_the_others(job, 2);
        job.kill_coordinator(0);
        job.start_coordinator(0);
        job.run_until("both are removed", |job| job.ledger().membership.is_empty());
        job.end(cut);
        job.run_until("the last snapshot is saved", |job| job.snapshot() == Some(6));
        assert_eq!(job.count("drifts healed"), 1);
    });
}

#[test]
fn a_job_that_can_save_no_last_snapshot_does_not_finish_with_an_unconfirmed_result() {
    Setup { last_step: Some(6), ..with_store(2) }.play(|job| {
        job.hold(
            |it| matches!(it, Request::ToHost { host: 1.., message: ToHost::Order(order), .. } if order.step.0 == 6),
        );
        apply_unconfirmed(job, true);
        job.limit_store(0, false);
        kill_the_others(job, 2);
        job.run_for(secs(60));
        job.end_all_faults();
        job.run_until("the job has finished", |job| job.ledger().finished);
        assert_eq!(job.count("drifts healed"), 1);
    });
}

#[test]
fn a_spare_with_a_large_state_that_takes_a_lost_members_place_waits_for_a_hash_only_once() {
    for (drifts, min_workers) in [(false, 1), (false, 2), (true, 1), (true, 2)] {
        Setup { spares: 1, min_workers, state_bytes: 16 << 30, ..with_store(2) }.play(|job| {
            apply_unconfirmed(job, drifts);
            kill_the_others(job, 2);
            job.expect_within(secs(15), "the job goes on", |job| job.committed() >= 9);
            assert_eq!(job.count("drifts healed"), drifts.into());
        });
    }
}

const SIZES: [(usize, u64); 4] = [(2, 1 << 10), (2, 16 << 30), (4, LARGE), (8, 16 << 30)];

/// Runs the job on, and checks that the survivor has replayed the step only if it had drifted.
fn expect_second_opinion(job: &mut Script, drifts: bool) {
    job.run_until_committed(9);
    assert_eq!((job.count("drifts healed"), job.has_logged(DISPUTES)), (drifts.into(), drifts));
    assert!(!job.has_logged(REPLAYS));
}

#[test]
fn a_spares_hash_takes_the_place_of_the_survivors_replay() {
    for (hosts, state_bytes) in SIZES {
        for finish in [Finish::Commit, Finish::Advance] {
            for drifts in [false, true] {
                Setup { finish, state_bytes, spares: 1, ..with_store(hosts) }.play(|job| {
                    apply_unconfirmed(job, drifts);
                    kill_the_others(job, hosts);
                    expect_second_opinion(job, drifts);
                });
            }
        }
    }
}

#[test]
fn so_it_does_without_a_store() {
    for (state_bytes, drifts) in [(1 << 10, false), (1 << 10, true), (16 << 30, false), (16 << 30, true)] {
        Setup { store: false, state_bytes, spares: 1, ..with_store(2) }.play(|job| {
            apply_unconfirmed(job, drifts);
            kill_the_others(job, 2);
            expect_second_opinion(job, drifts);
        });
    }
}

#[test]
fn so_it_does_if_the_spare_is_admitted_at_once_and_nobody_loads_the_state() {
    Setup { spares: 1, min_workers: 2, state_bytes: 16 << 30, ..with_store(2) }.play(|job| {
        apply_unconfirmed(job, false);
        let before = loads(job);
        kill_the_others(job, 2);
        job.expect_within(secs(5), "the job goes on", |job| job.committed() >= 9);
        assert_eq!(loads(job), before);
    });
}

#[test]
fn so_it_does_if_the_leader_dies_at_any_moment() {
    for delay in [0, 100, 200, 400, 800] {
        for drifts in [false, true] {
            Setup { spares: 1, state_bytes: 16 << 30, ..with_store(2) }.play(|job| {
                apply_unconfirmed(job, drifts);
                kill_the_others(job, 2);
                job.run_for(ms(delay));
                job.kill_coordinator(0);
                job.start_coordinator(0);
                expect_second_opinion(job, drifts);
            });
        }
    }
}

#[test]
fn so_does_the_hash_of_a_replacement_that_comes_soon_however_long_it_then_downloads() {
    for (hosts, state_bytes) in SIZES {
        for drifts in [false, true] {
            Setup { state_bytes, ..with_store(hosts) }.play(|job| {
                apply_unconfirmed(job, drifts);
                kill_the_others(job, hosts);
                job.make_line_thin(Route::Store, 200 << 20, ms(0));
                job.lose_disk(1);
                job.run_for(ms(1_000));
                job.start_host(1);
                job.expect_within(secs(900), "the job goes on", |job| job.committed() >= 7);
                expect_second_opinion(job, drifts);
            });
        }
    }
}

#[test]
fn a_spare_that_has_drifted_costs_a_sound_survivor_one_replay_and_is_healed() {
    Setup { spares: 1, ..with_store(2) }.play(|job| {
        job.run_until_committed(5);
        job.run_into_next_step();
        job.make_drift(2, 0);
        apply_unconfirmed(job, false);
        kill_the_others(job, 2);
        job.run_until_committed(12);
        job.run_until_members(2);
        assert!(job.has_logged(DISPUTES));
    });
}

#[test]
fn a_spare_that_has_drifted_is_not_believed_because_the_survivor_is_lost_during_its_replay() {
    Setup { spares: 1, ..with_store(2) }.play(|job| {
        job.run_until_committed(5);
        job.run_into_next_step();
        job.make_drift(2, 0);
        apply_unconfirmed(job, false);
        kill_the_others(job, 2);
        job.run_until("the survivor must replay", |job| job.ledger().must_replay());
        job.kill_host(0);
        expect_healing(job);
    });
}

/// Returns once the spare, which has drifted in step 6, has reported its hash, and the survivor is lost before any replay.
fn leave_a_drifted_spare_alone(job: &mut Script) {
    apply_beside_a_drifting_spare(job);
    lose_the_survivor_before_its_replay(job);
}

fn lose_the_survivor_before_its_replay(job: &mut Script) {
    job.hold(|request| matches!(request, Request::Fetch { host: 0 }));
    kill_the_others(job, 2);
    job.run_for(secs(2));
    job.kill_host(0);
}

#[test]
fn nor_is_it_if_the_survivor_is_lost_before_its_replay() {
    for (min_workers, state_bytes) in [(1, 1 << 10), (1, 16 << 30), (2, 1 << 10), (2, 16 << 30)] {
        Setup { spares: 1, min_workers, state_bytes, ..with_store(2) }.play(|job| {
            leave_a_drifted_spare_alone(job);
            job.command(Command::Resize { min_workers: Some(1), max_workers: None });
            expect_healing(job);
        });
    }
}

#[test]
fn a_contradicted_spare_keeps_its_state_for_an_operators_decision_if_the_saved_data_is_lost_too() {
    Setup { spares: 1, ..with_store(2) }.play(|job| {
        apply_unconfirmed(job, true);
        lose_the_survivor_before_its_replay(job);
        let (before, object) = (loads(job), job.ledger().commit.needed().next().expect("there is a snapshot").object);
        job.damage_disk(2, |disk| disk.pieces.clear());
        job.damage_store(|store| drop(store.objects.remove(&object)));
        job.run_until_it_awaits(Awaited::Arbiter);
        job.expect_throughout(secs(20), "it waits", |job| loads(job) == before && job.committed() == 6);
        job.decide(DecisionKind::Recover, true);
        job.run_until_committed(9);
        assert_eq!(loads(job), before);
    });
}

#[test]
fn nor_does_it_end_its_loop_with_that_state() {
    Setup { spares: 1, last_step: Some(6), state_bytes: 16 << 30, ..with_store(2) }.play(|job| {
        leave_a_drifted_spare_alone(job);
        job.run_for(secs(10));
    });
}

fn with_a_spare_and_six_steps(finish: Finish) -> Setup {
    Setup { finish, spares: 1, last_step: Some(6), state_bytes: 16 << 30, ..with_store(2) }
}

/// Returns once host 0 has applied step 6, in which the spare will drift or has drifted.
fn apply_beside_a_drifting_spare(job: &mut Script) {
    job.run_until_committed(5);
    job.run_into_next_step();
    job.make_drift(2, 0);
    apply_unconfirmed(job, false);
}

/// Its host hears of the last step and of the survivor's removal at once, and only then that the loop has ended.
#[test]
fn nor_does_it_if_its_loop_ends_just_as_the_survivor_is_removed() {
    with_a_spare_and_six_steps(Finish::Advance).play(|job| {
        apply_beside_a_drifting_spare(job);
        let pause = job.pause_host(2);
        lose_the_survivor_before_its_replay(job);
        job.run_for(ms(500));
        job.end(pause);
        job.run_until("the last snapshot is saved", |job| job.snapshot() == Some(6));
    });
}

/// It has been sent the snapshot and the log again, which a worker whose loop has ended leaves in its inbox.
#[test]
fn nor_is_that_state_saved_if_the_spare_applies_the_last_step_late() {
    with_a_spare_and_six_steps(Finish::Commit).play(|job| {
        apply_beside_a_drifting_spare(job);
        let pause = job.pause_worker(2, 0);
        lose_the_survivor_before_its_replay(job);
        job.run_for(ms(500));
        job.end(pause);
        job.run_until("the last snapshot is saved", |job| job.snapshot() == Some(6));
    });
}

/// See journal/bugs/l16-result-of-the-last-step.md.
#[test]
fn a_spare_whose_host_gets_a_notice_does_not_end_its_loop_with_a_state_that_has_drifted() {
    Setup { timings: 1, ..with_a_spare_and_six_steps(Finish::Commit) }.play(|job| {
        leave_a_drifted_spare_alone(job);
        job.give_notice(2);
        job.run_for(secs(10));
    });
}

/// A small state is hashed before every step, which does not check the last step's result.
#[test]
fn nor_does_a_spare_with_a_small_state_beside_a_single_member() {
    for finish in [Finish::Commit, Finish::Advance] {
        Setup { finish, spares: 1, last_step: Some(6), state_bytes: 1 << 10, ..with_store(1) }.play(|job| {
            job.run_until_committed(5);
            job.run_into_next_step();
            job.make_drift(1, 0);
            job.hold(|request| {
                matches!(request, Request::ToCoordinator { host: 0, message: ToLeader::Hashed { .. }, .. })
            });
            job.run_until("the last step is agreed", |job| job.ledger().agreed == Step(6));
            job.pause_worker(0, 0);
            job.run_until("the spare has applied it", |job| job.applied_on(1) == [Step(6)]);
            job.run_for(ms(100));
            job.give_notice(1);
            job.expect_within(secs(30), "the spare has left", |job| job.applied_on(1) != [Step(6)]);
        });
    }
}

#[test]
fn an_evicted_member_does_not_end_its_loop_with_a_state_that_has_drifted() {
    for (store, finish) in [(true, Finish::Commit), (true, Finish::Advance), (false, Finish::Commit)] {
        Setup { store, finish, last_step: Some(6), ..with_store(3) }.play(|job| {
            job.hold(|request| matches!(request, Request::Fetch { host: 0 }));
            apply_unconfirmed(job, true);
            job.run_until_committed(6);
            kill_the_others(job, 3);
            job.run_for(secs(2));
            job.command(Command::Evict("m0/a0".into()));
            job.expect_within(secs(30), "the evicted worker has left", |job| job.applied_on(0) != [Step(6)]);
        });
    }
}

#[test]
fn a_spare_that_replays_the_step_only_after_the_survivor_is_lost_is_compared_with_the_survivors_hash() {
    for (last_step, store) in [(Some(6), true), (None, true), (None, false)] {
        for (state_bytes, drifter) in [(1 << 10, 2), (16 << 30, 2), (1 << 10, 0), (16 << 30, 0)] {
            Setup { spares: 1, last_step, store, state_bytes, timings: 2, ..with_store(2) }.play(|job| {
                job.run_until_committed(5);
                job.run_into_next_step();
                job.make_drift(drifter, 0);
                let pause = job.pause_worker(2, 0);
                apply_unconfirmed(job, false);
                lose_the_survivor_before_its_replay(job);
                job.run_for(ms(500));
                job.end(pause);
                if last_step.is_none() {
                    job.run_for(secs(5));
                    job.start_host(1);
                    job.run_until_committed(9);
                } else {
                    job.run_until("the last snapshot is saved", |job| job.snapshot() == Some(6));
                }
            });
        }
    }
}

#[test]
fn so_is_a_worker_that_starts_only_then() {
    for (state_bytes, last_step) in [(1 << 10, None), (16 << 30, None), (1 << 10, Some(6)), (16 << 30, Some(6))] {
        Setup { late_hosts: 1, last_step, state_bytes, ..with_store(2) }.play(|job| {
            apply_unconfirmed(job, true);
            lose_the_survivor_before_its_replay(job);
            job.run_for(ms(500));
            job.start_host(2);
            job.run_until("the job goes on", |job| job.committed() >= 9 || job.snapshot() == Some(6));
            assert!(job.has_logged(DISPUTES));
        });
    }
}

#[test]
fn a_drifted_spares_state_is_not_saved_although_no_member_has_reported_a_hash() {
    Setup { spares: 1, last_step: Some(6), timings: 1, ..with_store(2) }.play(|job| {
        job.run_until_committed(5);
        job.run_into_next_step();
        job.make_drift(2, 0);
        apply_with_hashes_of(job, 0, false);
        (0..2).for_each(|host| job.kill_host(host));
        job.run_for(secs(10));
        assert_eq!((job.snapshot(), job.count("drifts healed")), (Some(6), 1));
    });
}

/// Has the worker of this host get another result in its next replay of step 6.
fn drift_in_next_replay(job: &mut Script, host: usize) {
    job.run_until("all but the last step are replayed", |job| job.applied_on(host) == [Step(5)]);
    job.make_drift(host, 0);
}

#[test]
fn a_lone_replay_is_repeated_until_two_results_agree_whichever_of_them_drifts() {
    for (drifts_first, last_step) in [(true, None), (false, None), (false, Some(6))] {
        for kills_leader in [false, true] {
            Setup { spares: 1, last_step, ..with_store(2) }.play(|job| {
                job.run_until_committed(5);
                job.run_into_next_step();
                if drifts_first {
                    job.make_drift(2, 0);
                }
                apply_with_hashes_of(job, 0, false);
                (0..2).for_each(|host| job.kill_host(host));
                job.run_until("the replay is to be repeated", |job| !job.ledger().dropped_replays.is_empty());
                if kills_leader {
                    job.kill_coordinator(0);
                    job.start_coordinator(0);
                }
                if !drifts_first {
                    drift_in_next_replay(job, 2);
                }
                job.run_until("the job goes on", |job| job.committed() >= 9 || job.snapshot() == Some(6));
                assert_eq!(job.count("drifts healed"), 1);
            });
        }
    }
}

#[test]
fn it_is_repeated_from_the_hosts_own_copy_if_the_store_is_emptied_meanwhile() {
    Setup { spares: 1, ..with_store(2) }.play(|job| {
        apply_with_hashes_of(job, 0, false);
        (0..2).for_each(|host| job.kill_host(host));
        job.run_until("the replay is to be repeated", |job| !job.ledger().dropped_replays.is_empty());
        drift_in_next_replay(job, 2);
        let pause = job.pause_worker(2, 0);
        job.damage_store(|store| store.objects.clear());
        job.run_for(secs(90));
        job.end(pause);
        expect_healing(job);
    });
}

#[test]
fn a_sound_survivor_that_drifts_in_its_replay_is_not_believed() {
    with_store(2).play(|job| {
        apply_unconfirmed(job, false);
        kill_the_others(job, 2);
        drift_in_next_replay(job, 0);
        expect_healing(job);
    });
}

/// Returns while the job waits for a replacement that needs half an hour to download the state.
fn await_a_slow_replacement(job: &mut Script, drifts: bool) {
    apply_unconfirmed(job, drifts);
    kill_the_others(job, 2);
    job.make_line_thin(Route::Hosts, 8 << 20, ms(0));
    job.start_host(2);
    job.run_for(secs(3));
    assert!(job.waiting_for().contains("to replay step 6"));
}

fn with_a_late_host_and_no_store() -> Setup {
    Setup { store: false, late_hosts: 1, state_bytes: 16 << 30, ..with_store(2) }
}

#[test]
fn a_stop_does_not_wait_for_a_slow_replacement_until_the_survivor_has_gone() {
    for drifts in [false, true] {
        with_a_late_host_and_no_store().play(|job| {
            await_a_slow_replacement(job, drifts);
            job.command(Command::Stop);
            job.run_until("the last snapshot is saved", |job| job.snapshot() == Some(6));
            assert!(job.has_logged(REPLAYS) && !job.has_logged(BELIEVED));
        });
    }
}

#[test]
fn a_drifted_survivor_is_not_believed_because_its_host_gets_a_notice() {
    Setup { timings: 1, ..with_a_late_host_and_no_store() }.play(|job| {
        await_a_slow_replacement(job, true);
        job.give_notice(0);
        job.run_for(secs(40));
    });
}

#[test]
fn a_sound_survivor_with_a_notice_saves_its_state_although_the_job_is_below_its_minimum() {
    Setup { timings: 1, min_workers: 2, ..with_a_late_host_and_no_store() }.play(|job| {
        await_a_slow_replacement(job, false);
        job.give_notice(0);
        job.run_for(secs(30));
        recover_without_the_first_hosts(job);
    });
}

#[test]
fn nor_is_it_because_its_host_is_lost_with_or_without_a_notice() {
    for (min_workers, has_notice) in [(1, false), (2, false), (2, true)] {
        Setup { timings: 2, min_workers, ..with_a_late_host_and_no_store() }.play(|job| {
            await_a_slow_replacement(job, true);
            if has_notice {
                job.give_notice(0);
            }
            job.run_for(secs(20));
            job.kill_host(0);
            job.run_until_waiting_for("run `instep recover`");
            job.end_all_faults();
            job.start_all();
            job.run_until_committed(9);
            assert!(!job.has_logged(BELIEVED));
        });
    }
}

#[test]
fn the_reserve_of_a_survivor_with_a_notice_is_copied_although_its_worker_leaves_first() {
    for min_workers in [1, 2] {
        Setup { timings: 2, min_workers, ..with_a_late_host_and_no_store() }.play(|job| {
            apply_unconfirmed(job, false);
            kill_the_others(job, 2);
            job.hold(|request| matches!(request, Request::Fetch { host: 2 }));
            job.start_host(2);
            job.run_for(secs(3));
            let orders = job.hold(|request| matches!(request, Request::ToHost { message: ToHost::Copy(_), .. }));
            job.give_notice(0);
            job.run_until("the survivor has left", |job| job.ledger().membership.is_empty());
            job.release(orders);
            job.run_until("two disks have the reserve", |job| {
                job.ledger().reserve.as_ref().is_some_and(|reserve| reserve.is_on_several_disks())
            });
        });
    }
}

#[test]
fn that_reserve_becomes_the_jobs_snapshot_only_if_the_replacement_confirms_it() {
    for (min_workers, drifts) in [(1, false), (1, true), (2, false), (2, true)] {
        Setup { timings: 2, min_workers, ..with_a_late_host_and_no_store() }.play(|job| {
            await_a_slow_replacement(job, drifts);
            job.give_notice(0);
            job.run_until("the ledger names a reserve", |job| job.ledger().reserve.is_some());
            job.expect_throughout(secs(1), "no record names it", |job| job.snapshot() == Some(0));
            job.end_all_faults();
            if !drifts {
                job.run_until("there is a new snapshot", |job| job.snapshot() >= Some(6));
            }
            job.run_for(secs(20));
            job.start_all();
            job.run_until_committed(9);
            assert!(job.ledger().reserve.is_none());
        });
    }
}

/// Only the replacement's disk is left, and no committed step may be lost.
fn recover_without_the_first_hosts(job: &mut Script) {
    (0..2).for_each(|host| job.lose_disk(host));
    job.start_host(1);
    job.run_until_waiting_for("run `instep recover`");
    job.end_all_faults();
    job.decide(DecisionKind::Recover, true);
    assert_eq!(job.snapshot(), Some(6));
    job.run_until_committed(9);
}

#[test]
fn a_worker_that_gets_nowhere_is_not_awaited_for_long() {
    Setup { late_hosts: 1, ..with_store(2) }.play(|job| {
        apply_unconfirmed(job, true);
        kill_the_others(job, 2);
        job.hold(|request| matches!(request, Request::Fetch { host: 2 }));
        job.start_host(2);
        job.run_for(secs(5));
        assert!(job.waiting_for().contains("to replay step 6, since only one member has hashed its result"));
        job.expect_within(secs(10), "the job goes on", |job| job.committed() >= 9);
        assert_eq!(job.count("drifts healed"), 1);
    });
}

#[test]
fn a_survivor_that_leaves_by_break_or_ends_its_loop_saves_a_result_that_a_spare_confirms() {
    for (hosts, state_bytes) in SIZES {
        for last_step in [None, Some(6)] {
            Setup { state_bytes, last_step, spares: 1, ..with_store(hosts) }.play(|job| {
                job.run_until_committed(5);
                job.run_into_next_step();
                if last_step.is_none() {
                    job.make_leave(0, 0);
                }
                apply_unconfirmed(job, false);
                kill_the_others(job, hosts);
                job.run_until("step 6 has a snapshot", |job| job.snapshot() == Some(6));
                assert!(!job.has_logged(REPLAYS) && !job.has_logged(DISPUTES));
            });
        }
    }
}

/// A limit: journal/bugs/healthy-lone-survivor-reloads.md.
#[test]
#[should_panic(expected = "the replacement has loaded the state 2 times")]
fn the_sound_replacement_of_a_drifted_survivor_loads_the_state_once() {
    Setup { late_hosts: 1, timings: 1, ..with_store(2) }.play(|job| {
        apply_unconfirmed(job, true);
        lose_the_survivor_before_its_replay(job);
        let before = loads(job);
        job.start_host(2);
        job.run_steps(3);
        let count = loads(job) - before;
        assert!(count == 1, "the replacement has loaded the state {count} times");
    });
}

#[test]
fn a_sound_survivor_loads_the_state_once() {
    with_store(2).play(|job| {
        apply_unconfirmed(job, false);
        let before = loads(job);
        kill_the_others(job, 2);
        job.run_until_committed(12);
        assert_eq!(loads(job), before + 1);
    });
}

#[test]
fn nobody_replays_if_the_other_member_has_reported_or_leaves_with_a_notice() {
    for finish in [Finish::Commit, Finish::Advance] {
        for leave in [Script::kill_host, Script::give_notice] {
            Setup { finish, ..with_store(2) }.play(|job| {
                job.run_until_committed(5);
                job.run_into_next_step();
                leave(job, 1);
                job.run_until_committed(12);
                assert!(!job.has_logged(REPLAYS) && !job.has_logged(DISPUTES));
            });
        }
    }
}

#[test]
fn nobody_replays_while_two_members_are_left() {
    for hosts in [3, 4, 8] {
        Setup { state_bytes: LARGE, ..with_store(hosts) }.play(|job| {
            apply_with_hashes_of(job, 2, false);
            (2..hosts).for_each(|host| job.kill_host(host));
            job.run_until_committed(12);
            assert!(!job.has_logged(REPLAYS) && !job.has_logged(DISPUTES));
        });
    }
}

#[test]
fn a_survivor_keeps_its_state_until_its_host_has_read_the_saved_data() {
    with_store(2).play(|job| {
        apply_unconfirmed(job, true);
        let (before, fetches) = (loads(job), job.hold(|request| matches!(request, Request::Fetch { host: 0 })));
        kill_the_others(job, 2);
        job.run_until_it_awaits(Awaited::TrialRead);
        job.expect_throughout(secs(10), "it waits", |job| loads(job) == before && job.committed() == 6);
        job.release(fetches);
        expect_healing(job);
    });
}

#[test]
fn an_outage_of_the_store_is_no_reason_to_believe_it() {
    with_store(2).play(|job| {
        apply_unconfirmed(job, true);
        let outage = job.stop_store();
        kill_the_others(job, 2);
        job.run_for(secs(90));
        job.end(outage);
        expect_healing(job);
    });
}

#[test]
fn a_survivor_keeps_the_only_copy_if_any_piece_is_lost_or_unreadable() {
    for (piece, is_lost) in [(0, true), (0, false), (3, true), (3, false)] {
        with_store(3).play(|job| {
            apply_unconfirmed(job, false);
            let object = job.ledger().commit.needed().nth(piece).expect("there is a log").object;
            let before = loads(job);
            kill_the_others(job, 3);
            job.damage_disk(0, |disk| disk.pieces.clear());
            if is_lost {
                job.damage_store(|store| drop(store.objects.remove(&object)));
            } else {
                job.make_unreadable(object);
            }
            job.accept_unverified_state();
            job.run_until_committed(12);
            assert_eq!(loads(job), before);
        });
    }
}

#[test]
fn a_member_that_was_cut_off_keeps_its_state_while_the_survivor_replays() {
    with_store(2).play(|job| {
        job.run_until("step 6 is applied", |job| job.applied_on(1)[0].0 == 6);
        let (before, cut) = (loads(job), job.isolate_host(1));
        job.run_until_committed(8);
        job.end(cut);
        job.run_until_members(2);
        assert!(loads(job) <= before + 1);
    });
}

#[test]
fn a_survivor_that_leaves_by_break_saves_no_drifted_state() {
    with_store(2).play(|job| {
        job.run_until_committed(5);
        job.run_into_next_step();
        job.make_leave(0, 0);
        apply_unconfirmed(job, true);
        kill_the_others(job, 2);
        job.run_until("all have left", |job| job.status().members.is_empty());
        assert_eq!(job.snapshot(), Some(0));
        job.start_all();
        job.run_until_committed(9);
    });
}

#[test]
fn the_last_snapshot_is_saved_although_the_survivor_is_lost_while_its_host_reads() {
    let losses: [fn(&mut Script); 3] =
        [|job| job.kill_worker(0, 0), |job| job.kill_host(0), |job| job.power_off_host(0)];
    for finish in [Finish::Commit, Finish::Advance] {
        for (lose, drifts) in losses.into_iter().flat_map(|lose| [(lose, false), (lose, true)]) {
            Setup { finish, last_step: Some(6), state_bytes: LARGE, ..with_store(2) }.play(|job| {
                apply_unconfirmed(job, drifts);
                let fetches = job.hold(|request| matches!(request, Request::Fetch { host: 0 }));
                kill_the_others(job, 2);
                job.run_until_it_awaits(Awaited::TrialRead);
                job.run_for(ms(200));
                lose(job);
                job.run_for(secs(1));
                job.release(fetches);
                job.start_all();
                job.run_until("the job has finished", |job| job.ledger().finished && job.snapshot() == Some(6));
            });
        }
    }
}

#[test]
fn the_workers_timeout_does_not_run_while_the_saved_data_is_being_read() {
    for last_step in [None, Some(6)] {
        Setup { last_step, state_bytes: 16 << 30, ..with_store(2) }.play(|job| {
            job.make_all_wait_for_release();
            apply_unconfirmed(job, false);
            job.make_line_thin(Route::Store, 100 << 20, ms(0));
            kill_the_others(job, 2);
            job.damage_disk(0, |disk| disk.pieces.clear());
            job.run_until_it_awaits(Awaited::TrialRead);
            let reports = Rc::new(Cell::new(0));
            let seen = reports.clone();
            job.hold(move |request| {
                let is_progress = matches!(request, Request::ToHost { host: 0, message: ToHost::Progress, .. });
                seen.set(seen.get() + u32::from(is_progress));
                false
            });
            for _ in 0..20 {
                job.run_for(secs(3));
                assert!(job.awaits(Awaited::TrialRead));
                assert!(reports.take() > 0, "the worker was told of no progress");
            }
            job.expect_within(secs(900), "it goes on", |job| job.committed() >= 9 || job.snapshot() == Some(6));
        });
    }
}

/// The other members hang in the step after `steps`. Their disks are lost once the survivor has dropped its state.
fn lose_the_log_during_the_replay(steps: u64) {
    let setup = Setup {
        hosts: 5,
        state_bytes: 16 << 30,
        compute: ms(20),
        steady: true,
        timings: 2,
        fixed_pace: true,
        ..Setup::default()
    };
    // Several steps share a segment, so that a long log is no reason for a snapshot.
    Setup { finish: Finish::Advance, disk_delay: ms(100), ..setup }.play(|job| {
        job.run_until_committed(steps);
        let agreed = job.ledger().agreed;
        job.run_until("the next step is agreed", |job| job.ledger().agreed > agreed);
        (1..5).for_each(|host| _ = job.pause_worker(host, 0));
        job.run_until("the survivor must replay", |job| job.ledger().must_replay());
        assert_eq!(job.snapshot(), Some(0));
        (1..5).for_each(|host| job.lose_disk(host));
        job.start_all();
        job.run_until_committed(job.ledger().agreed.0 + 5);
    });
}

#[test]
fn a_host_keeps_the_log_that_it_has_read_until_its_worker_has_replayed_it() {
    lose_the_log_during_the_replay(30);
}

#[test]
fn so_it_does_if_the_log_is_long() {
    lose_the_log_during_the_replay(LONG_LOG);
}

/// Returns the fault that the survivor's disk suffers while its host reads a long log.
fn read_a_long_log(job: &mut Script, fault: Fault) -> Ongoing {
    job.run_until_committed(LONG_LOG);
    let agreed = job.ledger().agreed;
    job.run_until("the next step is agreed", |job| job.ledger().agreed > agreed);
    (1..5).for_each(|host| _ = job.pause_worker(host, 0));
    fault(job, 0)
}

fn with_a_long_log() -> Setup {
    let setup = Setup {
        hosts: 5,
        state_bytes: 16 << 30,
        compute: ms(20),
        steady: true,
        timings: 1,
        fixed_pace: true,
        ..Setup::default()
    };
    Setup { finish: Finish::Advance, disk_delay: ms(100), ..setup }
}

#[test]
fn a_survivor_replays_a_long_log_although_its_disk_is_full_or_hangs() {
    let faults: [Fault; 2] = [Script::fill_disk, Script::stall_disk];
    for fault in faults {
        with_a_long_log().play(|job| {
            let fault = read_a_long_log(job, fault);
            job.run_until("the survivor must replay", |job| job.ledger().must_replay());
            job.end(fault);
            job.run_until_committed(job.ledger().agreed.0 + 5);
        });
    }
}

/// Destroys the other disks once the survivor must replay, and then repairs its own. A host whose disk fails is no witness,
/// so an operator must give up the others. That may cost no step.
fn expect_no_loss_beside_a_failed_disk(job: &mut Script, fault: Ongoing) {
    job.run_until("the survivor must replay", |job| job.ledger().must_replay());
    job.end(fault);
    (1..5).for_each(|host| job.lose_disk(host));
    job.start_all();
    let step = job.ledger().agreed;
    job.run_until("it has dropped its state", |job| job.applied_on(0)[0] < step);
    job.run_until("it has replayed the log", |job| job.applied_on(0)[0] >= step);
    let committed = job.committed();
    job.decide(DecisionKind::Recover, true);
    assert!(job.ledger().commit.step.0 >= committed, "committed steps are given up");
    job.run_until_committed(step.0 + 5);
}

/// See journal/bugs/log-lost-during-a-replay.md, also for the next two scripts.
#[test]
fn a_long_log_outlasts_its_other_copies_although_the_survivors_disk_is_full() {
    with_a_long_log().play(|job| {
        let fault = read_a_long_log(job, Script::fill_disk);
        expect_no_loss_beside_a_failed_disk(job, fault);
    });
}

#[test]
fn so_it_does_if_that_disk_fails_while_the_log_is_copied_to_it() {
    let faults: [Fault; 2] = [Script::fill_disk, Script::stall_disk];
    for fault in faults {
        with_a_long_log().play(|job| {
            let line = read_a_long_log(job, |job, _| job.make_line_thin(Route::Hosts, 1 << 40, ms(5)));
            let pieces = job.disk(0).pieces.len();
            job.run_until("part of the log is copied", |job| job.disk(0).pieces.len() > pieces + 50);
            assert!(!job.ledger().must_replay());
            job.end(line);
            let fault = fault(job, 0);
            expect_no_loss_beside_a_failed_disk(job, fault);
        });
    }
}

#[test]
fn a_host_keeps_the_snapshot_too_in_case_its_worker_dies_during_the_replay() {
    Setup { copies: 2, ..with_a_long_log() }.play(|job| {
        job.run_until_committed(30);
        let agreed = job.ledger().agreed;
        job.run_until("the next step is agreed", |job| job.ledger().agreed > agreed);
        (1..5).for_each(|host| _ = job.pause_worker(host, 0));
        job.run_until("the survivor has loaded the snapshot", |job| job.applied_on(0)[0] < agreed);
        let loaded = job.applied_on(0)[0];
        job.run_until("it replays", |job| job.applied_on(0)[0].0 > loaded.0 + 1);
        (1..5).for_each(|host| job.lose_disk(host));
        job.damage_disk(0, |disk| disk.pieces.clear());
        job.kill_worker(0, 0);
        job.start_all();
        job.run_until_committed(job.ledger().agreed.0 + 5);
    });
}

fn heal_with_two_hosts_for(seconds: u64) {
    Setup { store: false, timings: 1, ..with_store(6) }.play(|job| {
        apply_unconfirmed(job, true);
        kill_the_others(job, 6);
        job.run_for(secs(10));
        job.start_host(1);
        job.run_for(secs(seconds));
        job.start_all();
        expect_healing(job);
    });
}

#[test]
fn a_drift_is_healed_although_part_of_the_log_is_only_on_hosts_that_are_away() {
    heal_with_two_hosts_for(10);
}

#[test]
fn so_it_is_if_they_are_away_for_longer_than_silent_hosts_are_awaited() {
    heal_with_two_hosts_for(40);
}

/// The other hosts come back with empty disks.
#[test]
fn a_survivor_that_nothing_can_check_waits_for_the_operator_and_loses_no_step() {
    for setup in jobs_that_lack_a_piece() {
        Setup { timings: 1, ..setup }.play(|job| {
            apply_unconfirmed(job, false);
            (1..job.ledger().membership.len()).for_each(|host| job.lose_disk(host));
            job.start_all();
            job.run_until_waiting_for("unverified, run `instep recover`");
            job.expect_throughout(secs(60), "the job waits", |job| job.ledger().agreed.0 == 6);
            let offer = format!("{:?}", job.decide(DecisionKind::Recover, false));
            assert!(offer.contains("unverified"), "{offer}");
            job.expect_throughout(secs(10), "a dry run decides nothing", |job| job.ledger().agreed.0 == 6);
            let answer = job.decide(DecisionKind::Recover, true);
            assert!(job.ledger().agreed.0 >= 6, "{answer:?}");
            job.run_until_committed(9);
        });
    }
}

#[test]
fn with_a_store_it_needs_no_operator_however_steps_are_saved_and_however_long_its_reads_fail() {
    for (save, stall) in [(SaveMode::Snapshots, 0), (SaveMode::Log, 60), (SaveMode::Snapshots, 60)] {
        Setup { save, finish: Finish::Advance, timings: 2, ..with_store(3) }.play(|job| {
            job.run_steps(20);
            job.run_into_next_step();
            job.hold(|it| matches!(it, Request::ToCoordinator { host: 1.., message: ToLeader::Hashed { .. }, .. }));
            job.make_drift(0, 0);
            let step = job.ledger().agreed.next();
            job.run_until("the step is applied", |job| job.applied_on(0)[0] == step);
            let reads = job.hold(|it| matches!(it, Request::Fetch { .. }));
            kill_the_others(job, 3);
            job.run_for(secs(stall));
            job.release(reads);
            job.run_until_committed(step.0 + 3);
            assert_eq!(job.count("drifts healed"), 1);
        });
    }
}

#[test]
fn nor_does_it_if_the_snapshot_is_from_before_a_move_to_that_store() {
    for kills_leader in [false, true] {
        Setup { state_bytes: 16 << 30, timings: 2, ..with_store(2) }.play(|job| {
            let store = job.new_store();
            job.decide(DecisionKind::Store(Some(store.url())), false);
            job.set_store_flag(Some(store));
            apply_unconfirmed(job, true);
            kill_the_others(job, 2);
            if kills_leader {
                job.kill_coordinator(0);
                job.start_coordinator(0);
            }
            expect_healing(job);
        });
    }
}

#[test]
fn the_state_of_a_survivor_that_waits_for_the_operator_outlasts_it_in_a_damaged_store() {
    with_store(3).play(|job| {
        apply_unconfirmed(job, false);
        let object = job.ledger().commit.needed().next().expect("there is a snapshot").object;
        (1..3).for_each(|host| job.lose_disk(host));
        job.damage_disk(0, |disk| disk.pieces.clear());
        job.damage_store(|store| drop(store.objects.remove(&object)));
        job.run_until("there is a reserve", |job| job.ledger().reserve.is_some());
        job.lose_disk(0);
        job.kill_coordinator(0);
        job.start_all();
        job.run_for(secs(30));
        let answer = job.decide(DecisionKind::Recover, true);
        assert!(job.ledger().agreed.0 >= 6, "{answer:?}");
        job.run_until_committed(9);
    });
}

/// Returns once the leader has found that nothing can check host 0.
fn kill_all_but_the_survivor(job: &mut Script, drifts: bool) -> usize {
    apply_unconfirmed(job, drifts);
    let hosts = job.ledger().membership.len();
    kill_the_others(job, hosts);
    job.run_for(secs(10));
    assert!(job.has_logged(BELIEVED));
    hosts
}

#[test]
fn a_survivor_is_no_longer_believed_if_the_other_hosts_restart_within_seconds_of_each_other() {
    for setup in jobs_that_lack_a_piece() {
        for (drifts, gap) in [(true, 0), (true, 300), (true, 3_000), (false, 0), (false, 3_000)] {
            setup.play(|job| {
                for host in 1..kill_all_but_the_survivor(job, drifts) {
                    job.start_host(host);
                    job.run_for(ms(gap));
                }
                job.run_until_committed(9);
                assert_eq!(job.count("drifts healed"), drifts.into());
                job.run_until("the reserve is dropped", |job| job.ledger().reserve.is_none());
            });
        }
    }
}

/// Host 8 is a spare. With steps this small, some of the members have no piece either.
#[test]
fn nor_is_it_if_the_first_host_that_restarts_has_no_piece() {
    for setup in jobs_that_lack_a_piece().filter(|setup| setup.hosts == 8) {
        for first in 1..9 {
            Setup { spares: 1, ..setup.clone() }.play(|job| {
                job.run_until_committed(5);
                let pause = job.pause_worker(8, 0);
                apply_unconfirmed(job, true);
                kill_the_others(job, 9);
                job.end(pause);
                job.run_for(secs(10));
                assert!(job.has_logged(BELIEVED));
                job.start_host(first);
                job.run_for(secs(3));
                job.start_all();
                expect_healing(job);
            });
        }
    }
}

#[test]
fn nor_is_it_if_it_or_the_leader_is_lost_while_they_restart() {
    let losses: [fn(&mut Script); 3] =
        [|job| job.kill_worker(0, 0), |job| job.kill_host(0), |job| job.kill_coordinator(0)];
    for setup in jobs_that_lack_a_piece() {
        for (lose, drifts) in losses.into_iter().flat_map(|lose| [(lose, false), (lose, true)]) {
            setup.play(|job| {
                kill_all_but_the_survivor(job, drifts);
                job.start_host(1);
                job.run_for(secs(2));
                lose(job);
                job.run_for(secs(1));
                job.start_all();
                job.run_until_committed(9);
            });
        }
    }
}

#[test]
fn a_sound_survivor_goes_on_with_the_only_host_that_restarts_even_if_that_crashes_again() {
    for setup in jobs_that_lack_a_piece() {
        for crashes in [0, 4] {
            setup.play(|job| {
                kill_all_but_the_survivor(job, false);
                for _ in 0..crashes {
                    job.start_host(1);
                    job.run_for(secs(1));
                    job.kill_host(1);
                }
                job.start_host(1);
                job.run_for(secs(1));
                job.accept_unverified_state();
                job.expect_within(secs(9 - crashes), "the job goes on", |job| job.committed() >= 9);
            });
        }
    }
}

#[test]
fn no_step_is_lost_if_a_sound_survivor_or_the_restarted_hosts_go_for_good_meanwhile() {
    for setup in jobs_that_lack_a_piece() {
        for delay in [1_000, 2_000, 4_000] {
            Setup { late_hosts: 1, fixed_pace: true, ..setup.clone() }.play(|job| {
                let hosts = kill_all_but_the_survivor(job, false);
                job.start_host(1);
                job.run_for(ms(delay));
                job.lose_disk(0);
                job.start_host(hosts);
                job.run_for(secs(5));
                job.accept_unverified_state();
                job.run_until_committed(9);
            });
            Setup { late_hosts: 1, ..setup.clone() }.play(|job| {
                let hosts = kill_all_but_the_survivor(job, false);
                (1..hosts).for_each(|host| job.start_host(host));
                job.run_for(ms(delay / 10));
                (1..hosts).for_each(|host| job.lose_disk(host));
                job.start_host(hosts);
                if !job.run_at_most(secs(60), |job| job.committed() >= 9) {
                    job.accept_unverified_state();
                }
                job.run_until_committed(9);
            });
        }
    }
}

#[test]
fn nor_is_one_if_the_leader_is_lost_with_the_survivors_disk() {
    for setup in jobs_that_lack_a_piece() {
        Setup { late_hosts: 1, ..setup }.play(|job| {
            let hosts = kill_all_but_the_survivor(job, false);
            job.start_host(1);
            job.run_for(secs(3));
            job.lose_disk(0);
            job.kill_coordinator(0);
            job.start_coordinator(0);
            job.start_host(hosts);
            job.run_for(secs(10));
            job.decide(DecisionKind::Recover, true);
            assert_eq!(job.snapshot(), Some(6));
        });
    }
}

#[test]
fn a_drift_is_healed_without_any_other_host_of_the_step_if_every_disk_has_a_copy() {
    Setup { store: false, copies: 6, late_hosts: 1, ..with_store(6) }.play(|job| {
        apply_unconfirmed(job, true);
        kill_the_others(job, 6);
        job.run_for(secs(10));
        job.start_host(6);
        expect_healing(job);
    });
}

#[test]
fn a_drift_is_healed_if_a_paused_member_wakes_just_after_the_survivor_is_believed() {
    Setup { store: false, timings: 1, ..with_store(6) }.play(|job| {
        job.run_until_committed(5);
        let fifth = job.ledger().last_agreed;
        let hash = job.hold(move |request| {
            matches!(request, Request::ToCoordinator { host: 1, message: ToLeader::Hashed { attempt, .. }, .. }
                if attempt.index > fifth.index)
        });
        apply_with_hashes_of(job, 2, true);
        let pause = job.pause_host(1);
        (2..6).for_each(|host| job.kill_host(host));
        job.run_until("the survivor is believed", |job| job.has_logged("the saved data can't be read to check it"));
        assert_eq!(job.snapshot(), Some(0));
        job.run_for(ms(300));
        job.end(pause);
        job.release(hash);
        job.run_for(secs(10));
        job.start_all();
        expect_healing(job);
    });
}

const BELIEVED: &str = "the saved data can't be read to check it";

/// Jobs without a store in which no two disks have every piece, with members that hash all of the state or only shares.
fn jobs_that_lack_a_piece() -> impl Iterator<Item = Setup> {
    let sizes = [(8, 1 << 10), (10, 16 << 30)];
    sizes.into_iter().flat_map(|(hosts, state_bytes)| {
        [Finish::Commit, Finish::Advance].map(|finish| Setup {
            store: false,
            copies: 2,
            finish,
            state_bytes,
            timings: 1,
            ..with_store(hosts)
        })
    })
}

/// Returns once host 0 is believed. The next `away` hosts have suffered `fault`, and the others are killed.
fn believe_the_survivor(job: &mut Script, drifter: Option<usize>, away: usize, fault: Fault) -> Vec<Ongoing> {
    job.run_until_committed(5);
    job.run_into_next_step();
    let (fifth, members) = (job.ledger().last_agreed, job.ledger().membership.len());
    let mut hold_hashes = |hosts: std::ops::Range<usize>| {
        job.hold(move |request| {
            matches!(request, Request::ToCoordinator { host, message: ToLeader::Hashed { attempt, .. }, .. }
                if hosts.contains(&host) && attempt.index > fifth.index)
        })
    };
    let (late, lost) = (hold_hashes(1..away + 1), hold_hashes(away + 1..members));
    drifter.into_iter().for_each(|host| job.make_drift(host, 0));
    job.run_until("step 6 is applied", |job| job.applied_on(0)[0].0 == 6);
    let faults = (1..=away).map(|host| fault(job, host)).collect();
    (away + 1..job.ledger().membership.len()).for_each(|host| job.kill_host(host));
    job.run_until("the survivor is believed", |job| job.has_logged(BELIEVED));
    job.discard(lost);
    job.release(late);
    faults
}

type Fault = fn(&mut Script, usize) -> Ongoing;

#[test]
fn both_keep_their_states_until_the_saved_data_shows_whether_the_survivor_or_a_returning_member_has_drifted() {
    let faults: [Fault; 2] = [Script::pause_host, Script::isolate_host];
    for setup in jobs_that_lack_a_piece() {
        for (drifter, fault, delay) in [(0, 0, 0), (0, 1, 300), (0, 0, 12_000), (1, 0, 300), (1, 1, 12_000)] {
            setup.play(|job| {
                let faults = believe_the_survivor(job, Some(drifter), 1, faults[fault]);
                let before = loads(job);
                job.run_for(ms(delay));
                faults.into_iter().for_each(|fault| job.end(fault));
                job.run_until_it_awaits(Awaited::Arbiter);
                job.expect_throughout(secs(20), "both wait", |job| loads(job) == before && job.snapshot() == Some(0));
                job.start_all();
                job.run_until_committed(9);
            });
        }
    }
}

#[test]
fn so_they_do_if_the_leader_changes_before_or_after_the_member_returns() {
    for setup in jobs_that_lack_a_piece() {
        for (drifter, is_before) in [(0, true), (0, false), (1, true), (1, false)] {
            setup.play(|job| {
                let faults = believe_the_survivor(job, Some(drifter), 1, Script::pause_host);
                let before = loads(job);
                let change_leader = |job: &mut Script| {
                    job.kill_coordinator(0);
                    job.start_coordinator(0);
                    job.run_for(secs(5));
                };
                if is_before {
                    change_leader(job);
                }
                faults.into_iter().for_each(|fault| job.end(fault));
                job.run_for(secs(10));
                if !is_before {
                    change_leader(job);
                }
                job.expect_throughout(secs(20), "both wait", |job| loads(job) == before && job.snapshot() == Some(0));
                job.start_all();
                job.run_until_committed(9);
            });
        }
    }
}

#[test]
fn a_returning_member_that_agrees_with_the_survivor_costs_no_reload() {
    for setup in jobs_that_lack_a_piece() {
        setup.play(|job| {
            let faults = believe_the_survivor(job, None, 1, Script::pause_host);
            let before = loads(job);
            faults.into_iter().for_each(|fault| job.end(fault));
            job.run_until_committed(9);
            assert_eq!(loads(job), before);
        });
    }
}

#[test]
fn a_second_returning_member_decides_whose_state_is_right() {
    for setup in jobs_that_lack_a_piece() {
        for drifter in [0, 1] {
            setup.play(|job| {
                for fault in believe_the_survivor(job, Some(drifter), 2, Script::pause_host) {
                    job.end(fault);
                    job.run_for(secs(10));
                }
                expect_healing(job);
            });
        }
    }
}

#[test]
fn an_operator_may_choose_between_the_survivor_and_a_returning_member() {
    for setup in jobs_that_lack_a_piece() {
        for drifter in [0, 1] {
            setup.play(|job| {
                let faults = believe_the_survivor(job, Some(drifter), 1, Script::pause_host);
                faults.into_iter().for_each(|fault| job.end(fault));
                job.run_until_it_awaits(Awaited::Arbiter);
                job.run_for(secs(10));
                job.kill_host(drifter);
                job.expect_throughout(secs(10), "it waits", |job| job.snapshot() == Some(0));
                job.decide(DecisionKind::Recover, true);
                job.run_until_committed(9);
            });
        }
    }
}

#[test]
fn a_sound_survivors_state_is_saved_as_a_reserve_while_a_drifted_member_contests_it() {
    for setup in jobs_that_lack_a_piece() {
        setup.play(|job| {
            let faults = believe_the_survivor(job, Some(1), 1, Script::pause_host);
            faults.into_iter().for_each(|fault| job.end(fault));
            job.run_until_it_awaits(Awaited::Arbiter);
            job.run_until("the ledger names a reserve", |job| job.ledger().reserve.is_some());
            (0..2).for_each(|host| job.kill_host(host));
            job.start_host(0);
            job.run_for(secs(10));
            job.decide(DecisionKind::Recover, true);
            assert!(job.snapshot() >= Some(6));
            job.run_until_committed(9);
        });
    }
}

#[test]
fn a_drifted_survivor_is_not_believed_against_the_replay_of_a_spare() {
    for setup in jobs_that_lack_a_piece() {
        Setup { spares: 1, ..setup }.play(|job| {
            believe_the_survivor(job, Some(0), 0, Script::pause_host);
            job.run_for(secs(10));
            job.start_all();
            expect_healing(job);
        });
    }
}

/// Jobs with a store, since a new leader without one waits for so many hosts that the saved data is back too.
fn jobs_with_a_store() -> impl Iterator<Item = Setup> {
    jobs_that_lack_a_piece().map(|setup| Setup { store: true, ..setup })
}

/// Returns once host 0 has applied step 6. The worker of host 1 is paused before it does, and the other members are killed.
fn lose_all_but_a_paused_worker(job: &mut Script, drifter: Option<usize>) -> Ongoing {
    job.run_until_committed(5);
    job.run_into_next_step();
    let (fifth, hosts) = (job.ledger().last_agreed, job.ledger().membership.len());
    let lost = job.hold(move |request| {
        matches!(request, Request::ToCoordinator { host, message: ToLeader::Hashed { attempt, .. }, .. }
            if (2..hosts).contains(&host) && attempt.index > fifth.index)
    });
    drifter.into_iter().for_each(|host| job.make_drift(host, 0));
    job.run_until("step 6 is agreed", |job| job.status().agreed.0 == 6);
    let pause = job.pause_worker(1, 0);
    job.run_until("step 6 is applied", |job| job.applied_on(0)[0].0 == 6);
    (2..hosts).for_each(|host| job.kill_host(host));
    job.run_for(ms(20));
    job.discard(lost);
    pause
}

/// The store loses a part of the log, and the survivor is believed. Returns the other worker's pause, and what brings
/// that part back.
fn believe_despite_a_store(job: &mut Script, drifter: usize) -> (Ongoing, impl FnOnce(&mut Script) + use<>) {
    let pause = lose_all_but_a_paused_worker(job, Some(drifter));
    let name = job.ledger().commit.needed().find(|piece| piece.key.step.0 == 2).expect("there is a log").object;
    let mut object = None;
    job.damage_store(|store| object = store.objects.remove(&name));
    (0..2).for_each(|host| job.damage_disk(host, |disk| disk.pieces.clear()));
    job.run_until("the survivor is believed", |job| job.has_logged(BELIEVED));
    (pause, move |job| job.damage_store(|store| store.objects.extend(object.map(|object| (name, object)))))
}

/// After that the result is contested. Then the leader and `hosts` are lost together.
fn lose_the_leader_of_a_contest(job: &mut Script, drifter: usize, hosts: &[usize]) -> impl FnOnce(&mut Script) + use<> {
    let (pause, restore) = believe_despite_a_store(job, drifter);
    job.end(pause);
    job.run_until_it_awaits(Awaited::Arbiter);
    job.run_for(secs(1));
    hosts.iter().for_each(|host| job.kill_host(*host));
    job.kill_coordinator(0);
    job.start_coordinator(0);
    restore
}

#[test]
fn a_contest_outlasts_the_leader_and_the_host_with_the_right_state() {
    for setup in jobs_with_a_store() {
        for (drifter, sound) in [(0, 1), (1, 0)] {
            setup.play(|job| {
                let restore = lose_the_leader_of_a_contest(job, drifter, &[sound]);
                job.expect_throughout(secs(60), "it waits", |job| job.snapshot() == Some(0));
                let awaited = if sound == 1 { Awaited::Arbiter } else { Awaited::SavedData };
                assert!(job.awaits(awaited));
                restore(job);
                job.run_until_committed(9);
            });
        }
    }
}

#[test]
fn an_operator_may_end_a_contest_that_a_new_leader_has_found_in_the_ledger() {
    for setup in jobs_with_a_store() {
        setup.play(|job| {
            drop(lose_the_leader_of_a_contest(job, 1, &[1]));
            job.run_for(secs(10));
            job.run_until_it_awaits(Awaited::Arbiter);
            let forecast = job.decide(DecisionKind::Recover, false);
            assert!(format!("{forecast:?}").contains("different hashes of the result of step 6"), "{forecast:?}");
            job.decide(DecisionKind::Recover, true);
            job.run_until_committed(9);
        });
    }
}

#[test]
fn no_worker_drops_its_state_if_the_operator_recovers_without_stopping_either_host() {
    for setup in jobs_with_a_store() {
        for drifter in [0, 1] {
            setup.play(|job| {
                drop(lose_the_leader_of_a_contest(job, drifter, &[]));
                job.run_for(secs(10));
                let before = loads(job);
                let answer = job.decide(DecisionKind::Recover, true);
                job.expect_throughout(secs(30), "both wait", |job| loads(job) == before && job.snapshot() == Some(0));
                assert!(format!("{answer:?}").contains("stop the host that you don't trust"), "{answer:?}");
                job.kill_host(drifter);
                job.decide(DecisionKind::Recover, true);
                assert!(job.committed() >= 6);
                job.run_until_committed(9);
            });
        }
    }
}

#[test]
fn a_contest_outlasts_a_ledger_that_is_restored_from_just_before_it() {
    for setup in jobs_with_a_store() {
        for (drifter, sound) in [(0, 1), (1, 0)] {
            setup.play(|job| {
                let (pause, restore) = believe_despite_a_store(job, drifter);
                let backup = job.back_up_ledger();
                job.end(pause);
                job.run_until_it_awaits(Awaited::Arbiter);
                job.run_for(secs(1));
                job.kill_host(sound);
                job.kill_coordinator(0);
                job.restore_ledger(backup);
                job.start_coordinator(0);
                job.expect_throughout(secs(90), "it waits", |job| job.snapshot() == Some(0));
                restore(job);
                job.run_until_committed(9);
            });
        }
    }
}

#[test]
fn no_worker_drops_its_state_if_the_member_returns_while_there_is_no_leader() {
    for setup in jobs_with_a_store() {
        for drifter in [0, 1] {
            // The hashes race with the new leader's listing of the store.
            Setup { timings: 4, ..setup.clone() }.play(|job| {
                let (pause, restore) = believe_despite_a_store(job, drifter);
                let before = loads(job);
                job.kill_coordinator(0);
                job.end(pause);
                job.run_for(secs(5));
                job.start_coordinator(0);
                job.expect_throughout(secs(30), "both wait", |job| loads(job) == before && job.snapshot() == Some(0));
                restore(job);
                job.run_until_committed(9);
            });
        }
    }
}

#[test]
fn nor_does_one_if_the_member_returns_to_a_new_leader_that_has_yet_to_find_an_unreadable_object() {
    Setup { timings: 8, state_bytes: 1 << 10, ..with_store(8) }.play(|job| {
        let pause = lose_all_but_a_paused_worker(job, Some(1));
        let name = job.ledger().commit.needed().find(|piece| piece.key.step.0 == 2).expect("there is a log").object;
        job.make_unreadable(name);
        (0..2).for_each(|host| job.damage_disk(host, |disk| disk.pieces.clear()));
        job.run_until("the survivor is believed", |job| job.has_logged(BELIEVED));
        let before = loads(job);
        job.kill_coordinator(0);
        let hash = job.hold(|request| {
            matches!(request, Request::ToCoordinator { host: 1, message: ToLeader::Hashed { .. }, .. })
        });
        job.end(pause);
        job.run_for(secs(5));
        job.start_coordinator(0);
        job.run_until("another term has begun", |job| job.has_logged("leading term 2"));
        job.run_for(ms(200));
        job.release(hash);
        job.expect_throughout(secs(30), "both wait", |job| loads(job) == before);
    });
}

#[test]
fn one_new_worker_ends_a_contest_whose_two_hosts_are_lost_once_the_saved_data_is_back() {
    for setup in jobs_with_a_store() {
        for drifter in [0, 1] {
            setup.play(|job| {
                lose_the_leader_of_a_contest(job, drifter, &[0, 1])(job);
                job.start_host(2);
                job.run_until_committed(9);
            });
        }
    }
}

#[test]
fn a_hung_former_member_is_not_awaited_once_a_spare_has_the_survivors_hash() {
    for setup in jobs_that_lack_a_piece() {
        for min_workers in [1, 2] {
            Setup { spares: 1, min_workers, ..setup.clone() }.play(|job| {
                lose_all_but_a_paused_worker(job, None);
                let before = loads(job);
                job.expect_within(secs(8), "the job goes on", |job| job.committed() >= 9);
                assert_eq!(loads(job), before);
            });
        }
    }
}

#[test]
fn former_members_that_return_in_a_flush_are_not_awaited_for_hashes_that_they_cannot_give() {
    let setup = Setup { store: false, copies: 2, workers_per_host: 2, spares: 1, timings: 1, ..with_store(8) };
    Setup { finish: Finish::Advance, state_bytes: 16 << 30, ..setup }.play(|job| {
        job.make_all_flush();
        job.run_until_committed(5);
        job.run_into_next_step();
        let fifth = job.ledger().last_agreed;
        let mut hold_hashes = |hosts: std::ops::Range<usize>| {
            job.hold(move |request| {
                matches!(request, Request::ToCoordinator { host, message: ToLeader::Hashed { attempt, .. }, .. }
                    if hosts.contains(&host) && attempt.index > fifth.index)
            })
        };
        let (late, lost) = (hold_hashes(1..3), hold_hashes(3..8));
        job.run_until("step 6 is applied", |job| job.applied_on(0)[0].0 == 6);
        job.kill_worker(0, 1);
        let cuts = [1, 2].map(|host| job.isolate_host(host));
        (3..8).for_each(|host| job.kill_host(host));
        // The spare lends its disk, and gives no hash.
        job.give_notice(8);
        job.run_until("the survivor is believed", |job| job.has_logged(BELIEVED));
        job.discard(lost);
        job.release(late);
        job.run_for(ms(300));
        cuts.into_iter().for_each(|cut| job.end(cut));
        job.expect_within(secs(8), "the job goes on", |job| job.committed() >= 9);
    });
}

#[test]
fn a_spare_confirms_the_result_of_a_survivor_that_was_removed_and_admitted_again() {
    Setup { store: false, copies: 2, finish: Finish::Advance, compute: ms(10), ..with_store(3) }.play(|job| {
        job.run_until_committed(5);
        // The cuts must come before any host has voted for the open step.
        let agreed = job.ledger().agreed;
        job.run_until("another step is agreed", |job| job.ledger().agreed > agreed);
        job.run_into_next_step();
        job.cut_towards_host(1);
        let cut = job.cut_towards_host(2);
        job.run_until("the first is alone", |job| job.ledger().membership.len() == 1);
        job.command(Command::Resize { min_workers: None, max_workers: Some(1) });
        job.run_for(secs(1));
        let (isolation, newest) = (job.isolate_host(0), job.ledger().agreed);
        job.run_for(secs(5));
        job.end(cut);
        job.run_until("its steps are given up", |job| job.ledger().agreed < newest);
        let (pause, step) = (job.pause_worker(0, 0), job.ledger().agreed);
        job.end(isolation);
        job.run_until("the third is admitted", |job| !job.ledger().membership.is_empty());
        job.end(pause);
        job.run_until("the first has replayed the step", |job| job.applied_on(0) == [step]);
        assert!(!job.has_logged(REPLAYS), "the spare came too late");
        job.run_until_committed(step.0 + 3);
        assert!(!job.has_logged(REPLAYS), "the survivor has replayed");
    });
}

/// See journal/bugs/replay-dropped-before-its-hash.md.
#[test]
fn a_learner_that_has_given_no_hash_keeps_its_replay_when_the_lost_survivor_is_told_to_replay() {
    Setup { late_hosts: 1, ..with_store(2) }.play(|job| {
        apply_unconfirmed(job, false);
        kill_the_others(job, 2);
        let read = job.intercept("the survivor's host has read the saved data", |request| {
            matches!(request, Request::ToCoordinator { message: ToLeader::TrialReadDone(_), .. })
        });
        job.release(read);
        job.kill_worker(0, 0);
        job.run_until("its replacement starts", |job| !job.applied_on(0).is_empty());
        job.pause_worker(0, 0);
        let before = loads(job);
        job.start_host(2);
        job.run_until("the learner has loaded the snapshot", |job| loads(job) > before);
        let pause = job.pause_worker(2, 0);
        job.run_until("the replay is ordered", |job| job.has_logged(REPLAYS));
        job.run_for(secs(1));
        job.end(pause);
        job.run_steps(2);
        assert_eq!(loads(job), before + 1);
    });
}

#[test]
fn a_survivor_whose_disk_has_what_the_store_has_lost_needs_no_operator() {
    for (drifts, finish) in [(false, Finish::Commit), (true, Finish::Commit), (true, Finish::Advance)] {
        Setup { finish, ..with_store(2) }.play(|job| {
            apply_unconfirmed(job, drifts);
            let pieces = job.disk(1).pieces.clone();
            job.kill_host(1);
            job.damage_disk(0, |disk| disk.pieces.extend(pieces));
            let object = job.ledger().commit.needed().next().expect("there is a snapshot").object;
            job.damage_store(|store| drop(store.objects.remove(&object)));
            let reads = job.hold(|request| matches!(request, Request::Fetch { .. }));
            job.run_until("the loss is found", |job| job.has_logged("a new snapshot will replace"));
            job.run_for(secs(1));
            job.release(reads);
            job.run_until_committed(9);
            assert_eq!(job.count("drifts healed"), drifts.into());
        });
    }
}

#[test]
fn status_names_the_unconfirmed_state_of_a_survivor_that_was_admitted_again() {
    with_store(2).play(|job| {
        apply_unconfirmed(job, false);
        job.lose_disk(1);
        let pause = job.pause_host(0);
        job.damage_store(|store| store.objects.clear());
        job.damage_disk(0, |disk| disk.pieces.clear());
        job.start_host(1);
        job.kill_coordinator(0);
        job.start_coordinator(0);
        job.run_until("no member is left", |job| job.ledger().membership.is_empty());
        job.end(pause);
        job.run_for(secs(10));
        job.expect_throughout(secs(10), "status names it", |job| {
            job.waiting_for().contains("only one member has hashed")
        });
        job.accept_unverified_state();
        job.run_until_committed(9);
    });
}

#[test]
fn a_move_fails_and_names_the_wait_if_a_survivor_needs_an_operator() {
    for delay in [0, 5_000] {
        Setup { store: false, copies: 1, ..with_store(2) }.play(|job| {
            apply_unconfirmed(job, false);
            kill_the_others(job, 2);
            job.run_for(ms(delay));
            let (url, began) = (job.new_store().url(), job.now());
            let answer = format!("{:?}", job.decide(DecisionKind::Store(Some(url.clone())), false));
            assert!(!answer.starts_with("Done") && answer.contains("only one member has hashed"), "{answer}");
            assert!(job.now() < began + secs(10));

            job.start_host(1);
            job.run_until_committed(9);
            let answer = format!("{:?}", job.decide(DecisionKind::Store(Some(url)), false));
            assert!(answer.starts_with("Done"), "{answer}");
        });
    }
}

#[test]
fn a_move_needs_no_operator_if_the_survivors_disk_has_every_piece() {
    for drifts in [false, true] {
        Setup { store: false, ..with_store(2) }.play(|job| {
            apply_unconfirmed(job, drifts);
            kill_the_others(job, 2);
            let url = job.new_store().url();
            job.begin_decision(DecisionKind::Store(Some(url)), false);
            job.run_for(secs(1));
            job.start_host(1);
            let answer = format!("{:?}", job.await_decision());
            assert!(answer.starts_with("Done"), "{answer}");
            job.run_until_committed(9);
        });
    }
}

#[test]
fn a_move_does_not_forget_the_hash_of_a_member_that_has_just_been_lost() {
    Setup { store: false, copies: 1, ..with_store(2) }.play(|job| {
        job.run_until("step 6 is agreed", |job| job.ledger().agreed.0 == 6);
        // The survivor's own report comes only in the new term.
        job.delay_worker(0, 0, ms(1_500));
        job.run_until("the other member has applied step 6", |job| job.applied_on(1)[0].0 == 6);
        job.run_for(ms(50));
        kill_the_others(job, 2);
        let url = job.new_store().url();
        let answer = format!("{:?}", job.decide(DecisionKind::Store(Some(url)), false));
        assert!(answer.starts_with("Done"), "{answer}");
        job.run_until_committed(9);
    });
}

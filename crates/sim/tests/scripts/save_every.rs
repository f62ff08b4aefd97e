//! `--save-every`: a script for each row of the table in `protocol/src/job_state/unlogged.rs`.

use std::collections::BTreeSet;
use std::time::Duration;

use instep_protocol::Step;
use instep_protocol::coordinator::SaveMode;
use instep_protocol::job_state::{Body, Item};
use instep_protocol::kept::KeepPolicy;
use instep_protocol::local::Finish;
use instep_protocol::message::{Answer, Awaited, DecisionKind, ToLeader};
use instep_sim::script::{LedgerBackup, Request, Route, Script, Setup, StoreId, ms, secs};

const INTERVAL: Duration = secs(20);
const STATE: u64 = 6 << 20;
const SNAPSHOT_TIME: Duration = secs(3);

fn setup() -> Setup {
    Setup {
        store: true,
        save: SaveMode::Every(INTERVAL),
        finish: Finish::Advance,
        compute: ms(300),
        state_bytes: STATE,
        steady: true,
        fixed_pace: true,
        timings: 2,
        ..Setup::default()
    }
}

fn slow_the_store_down(job: &mut Script) {
    job.make_line_thin(Route::Store, STATE / SNAPSHOT_TIME.as_secs(), Duration::ZERO);
}

/// Returns the committed step, once a snapshot has committed some and the hosts have dropped the results of later ones.
fn run_into_an_interval(job: &mut Script) -> Step {
    let before = job.ledger().commit.step;
    job.expect_within(2 * INTERVAL, "a snapshot commits steps", |job| job.ledger().commit.step > before);
    job.run_for(secs(3));
    let committed = job.ledger().commit.step;
    assert!(job.ledger().has_dropped_results(committed.next()));
    committed
}

/// The newest step that the present term began with.
fn kept_by_takeover(job: &Script) -> Step {
    job.ledger().commit.lineage.current().kept.unwrap()
}

fn expect_further_commits(job: &mut Script) {
    let goal = job.ledger().agreed.0 + 3;
    job.expect_within(3 * INTERVAL, "later steps are committed", |job| job.committed() >= goal);
}

fn expect_steps_given_up(job: &mut Script, committed: Step) {
    let term = job.ledger().commit.id.term;
    job.expect_within(secs(15), "a new term begins", |job| job.ledger().commit.id.term > term);
    assert_eq!(kept_by_takeover(job), committed);
    expect_further_commits(job);
}

fn expect_no_step_given_up(job: &mut Script) {
    let (step, attempt) = (job.ledger().agreed, job.ledger().last_agreed);
    job.expect_within(3 * INTERVAL, "the step is committed", |job| {
        assert!(job.ledger().agreed >= step && job.ledger().step(step).is_none_or(|it| it.attempt == attempt));
        job.ledger().commit.step > step
    });
    assert_eq!(job.count("reloads after steps were given up"), 0);
}

#[test]
fn snapshots_come_at_the_interval_and_the_hosts_hold_three_steps_and_write_no_log() {
    setup().play(|job| {
        slow_the_store_down(job);
        (0..2).for_each(|_| _ = run_into_an_interval(job));
        let (first, mut snapshots) = (job.ledger().agreed, BTreeSet::new());
        let mut last_step = (first, job.now());
        job.expect_throughout(5 * INTERVAL, "no step waits, and memory stays low", |job| {
            snapshots.insert(job.snapshot());
            if job.ledger().agreed > last_step.0 {
                last_step = (job.ledger().agreed, job.now());
            }
            job.now() - last_step.1 < secs(1) && job.steps_in_memory(0) <= 3 && job.ledger().commit.log.is_empty()
        });
        assert_eq!(snapshots.len(), 6);
        assert_eq!(job.status().saving.unwrap().to_string(), "by snapshots, since --save-every is 20 s");
    });
}

#[test]
fn steps_wait_once_the_oldest_is_older_than_the_interval_by_a_snapshots_time() {
    setup().play(|job| {
        slow_the_store_down(job);
        (0..3).for_each(|_| _ = run_into_an_interval(job));
        let outage = job.stop_store();
        // The oldest was agreed during the last snapshot, and `run_into_an_interval` has gone on for 3 s.
        job.run_for(INTERVAL - secs(3) + secs(1));
        let last = job.ledger().agreed;
        job.expect_throughout(secs(60), "no step is agreed", |job| job.ledger().agreed == last);
        assert!(job.awaits(Awaited::Store) || job.awaits(Awaited::Snapshot), "{}", job.waiting_for());
        job.end(outage);
        expect_no_step_given_up(job);
    });
}

#[test]
fn quick_steps_are_committed_before_the_window_is_full() {
    Setup { compute: ms(2), save: SaveMode::Every(secs(600)), timings: 1, ..setup() }.play(|job| {
        job.expect_throughout(secs(30), "the window has room", |job| job.ledger().pending.len() < 700);
        assert!(job.committed() >= 1_024);
    });
}

#[test]
fn long_work_with_an_excuse_costs_no_step_although_a_joiner_waits() {
    Setup { late_hosts: 1, ..setup() }.play(|job| {
        run_into_an_interval(job);
        (0..3).for_each(|host| job.make_work_excused(host, 0, secs(100), secs(200)));
        job.run_for(secs(1));
        job.start_host(3);
        job.run_for(secs(90));
        expect_no_step_given_up(job);
    });
}

#[test]
fn a_blackout_costs_only_the_steps_since_the_last_snapshot() {
    for loses_ledger in [false, true] {
        setup().play(|job| {
            let committed = run_into_an_interval(job);
            job.black_out();
            if loses_ledger {
                job.restore_ledger(LedgerBackup::EMPTY);
                (0..3).for_each(|host| job.lose_disk(host));
            }
            job.start_all();
            expect_steps_given_up(job, committed);
        });
    }
}

#[test]
fn a_flush_gets_a_snapshot_at_once() {
    setup().play(|job| {
        run_into_an_interval(job);
        let agreed = job.ledger().agreed;
        job.make_flush(0, 0);
        job.expect_within(secs(2), "its step is committed", |job| job.committed() > agreed.0);
    });
}

#[test]
fn workers_with_a_notice_leave_with_their_receipts() {
    for leaving in [1, 3] {
        setup().play(|job| {
            slow_the_store_down(job);
            run_into_an_interval(job);
            let (agreed, processes) = (job.ledger().agreed, [0, 1, 2].map(|host| job.process_of(host)));
            (0..leaving).for_each(|host| job.give_notice(host));
            job.expect_within(2 * SNAPSHOT_TIME + secs(3), "they leave", |job| {
                (0..leaving).all(|host| job.process_of(host) != processes[host])
            });
            assert!(job.committed() >= agreed.0);
            assert_eq!(job.count("flushes that failed"), 0);
        });
    }
}

#[test]
fn a_step_that_ends_with_commit_is_logged_after_a_snapshot_of_those_before_it() {
    Setup { commits_one_in: Some(20), ..setup() }.play(|job| {
        let mut logged = BTreeSet::new();
        job.expect_within(secs(25), "sixty steps are committed", |job| {
            let steps = job.ledger().commit.log.iter().flat_map(|segment| &segment.steps);
            logged.extend(steps.map(|step| (step.step, step.finishes.commit)));
            job.committed() >= 50
        });
        assert!(!logged.is_empty() && logged.iter().all(|(_, was_awaited)| *was_awaited));
    });
}

#[test]
fn a_joiner_copies_the_members_state_and_waits_for_no_snapshot() {
    for hosts in [1, 3] {
        Setup { hosts, late_hosts: 1, ..setup() }.play(|job| {
            let committed = run_into_an_interval(job);
            let frozen = job.count("frozen states loaded");
            job.start_host(hosts);
            job.expect_within(secs(4), "it is admitted", |job| job.ledger().veteran_count() == hosts + 1);
            assert_eq!((job.ledger().commit.step, job.count("frozen states loaded")), (committed, frozen + 1));
        });
    }
}

#[test]
fn a_joiner_that_the_job_needs_in_order_to_go_on_gets_a_snapshot() {
    Setup { min_workers: 3, late_hosts: 1, ..setup() }.play(|job| {
        run_into_an_interval(job);
        job.kill_host(0);
        job.start_host(3);
        let agreed = job.ledger().agreed;
        job.expect_within(secs(5), "steps run again", |job| job.ledger().agreed > agreed.next());
        expect_no_step_given_up(job);
    });
}

#[test]
fn the_loss_of_hosts_or_of_the_leader_costs_no_step() {
    for lost_hosts in 0..3 {
        Setup { hosts: 4, coordinators: 2, ..setup() }.play(|job| {
            run_into_an_interval(job);
            job.run_into_next_step();
            job.kill_coordinator(job.leader().unwrap());
            (0..lost_hosts).for_each(|host| job.kill_host(host));
            expect_no_step_given_up(job);
        });
    }
}

#[test]
fn a_leader_without_the_flag_commits_the_unlogged_steps_by_a_snapshot_and_goes_on_with_the_log() {
    setup().play(|job| {
        run_into_an_interval(job);
        job.set_save_flag(SaveMode::Log);
        job.kill_coordinator(0);
        job.start_coordinator(0);
        expect_no_step_given_up(job);
        job.expect_within(secs(3), "steps are logged", |job| !job.ledger().commit.is_unlogged);
    });
}

#[test]
fn a_spare_that_outlives_the_members_keeps_their_steps() {
    Setup { hosts: 2, spares: 1, ..setup() }.play(|job| {
        run_into_an_interval(job);
        job.run_into_next_step();
        job.run_for(ms(100));
        (0..2).for_each(|host| job.kill_host(host));
        expect_no_step_given_up(job);
    });
}

#[test]
fn the_steps_are_given_up_if_all_workers_die_although_their_hosts_live() {
    setup().play(|job| {
        let committed = run_into_an_interval(job);
        (0..3).for_each(|host| job.kill_worker(host, 0));
        expect_steps_given_up(job, committed);
    });
}

#[test]
fn a_pause_of_every_worker_costs_no_step_even_if_the_leader_restarts() {
    setup().play(|job| {
        run_into_an_interval(job);
        (0..3).for_each(|host| _ = job.pause_worker(host, 0));
        job.run_for(secs(15));
        job.kill_coordinator(0);
        job.start_coordinator(0);
        job.run_for(secs(15));
        job.end_all_faults();
        expect_no_step_given_up(job);
    });
}

#[test]
fn a_joiner_takes_over_from_the_only_member_if_that_is_paused_or_hung_for_good() {
    for is_paused in [false, true] {
        Setup { hosts: 1, late_hosts: 1, ..setup() }.play(|job| {
            run_into_an_interval(job);
            let _ = if is_paused { job.pause_worker(0, 0) } else { job.hang_worker(0, 0) };
            job.run_for(secs(1));
            job.start_host(1);
            expect_further_commits(job);
        });
    }
}

#[test]
fn a_joiner_takes_over_from_the_only_member_if_that_cannot_use_the_store() {
    Setup { hosts: 1, late_hosts: 1, ..setup() }.play(|job| {
        let committed = run_into_an_interval(job);
        job.remount_store(0);
        job.run_for(2 * INTERVAL);
        job.start_host(1);
        job.run_for(secs(5));
        expect_steps_given_up(job, committed);
    });
}

#[test]
fn an_outage_of_the_store_costs_no_step_although_a_joiner_has_the_committed_state() {
    Setup { hosts: 2, late_hosts: 1, ..setup() }.play(|job| {
        run_into_an_interval(job);
        job.start_host(2);
        job.run_until_members(3);
        let outage = job.stop_store();
        job.run_for(2 * INTERVAL);
        job.kill_worker(2, 0);
        job.run_for(2 * INTERVAL);
        job.end(outage);
        expect_no_step_given_up(job);
    });
}

#[test]
fn a_member_that_hangs_in_the_last_step_does_not_keep_the_others_from_saving_it() {
    for has_hashed in [false, true] {
        Setup { samples: Some(600), ..setup() }.play(|job| {
            job.make_all_wait_for_release();
            job.expect_within(secs(300), "the last step is near", |job| job.ledger().assignment.after.next >= 600);
            job.run_until("it is agreed", |job| job.ledger().is_over());
            job.run_for(ms(if has_hashed { 2 } else { 0 }));
            job.delay_worker(0, 0, secs(1_000));
            job.expect_within(secs(60), "the job finishes", |job| job.ledger().finished);
            assert_eq!(job.snapshot(), Some(job.ledger().agreed.0));
        });
    }
}

#[test]
fn a_spare_with_a_large_state_takes_a_members_place_without_a_snapshot() {
    Setup { spares: 1, min_workers: 3, state_bytes: 16 << 30, ..setup() }.play(|job| {
        let committed = run_into_an_interval(job);
        job.run_into_next_step();
        job.run_for(ms(100));
        let (agreed, loads) = (job.ledger().agreed, job.count("snapshots loaded"));
        job.kill_host(0);
        job.expect_within(secs(2), "steps run again", |job| job.ledger().agreed > agreed);
        assert_eq!((job.ledger().commit.step, job.count("snapshots loaded")), (committed, loads));
    });
}

#[test]
fn status_names_no_wait_for_a_snapshot_that_is_not_due() {
    setup().play(|job| {
        run_into_an_interval(job);
        job.expect_throughout(2 * INTERVAL, "none is named", |job| !job.awaits(Awaited::Snapshot));
        (0..3).for_each(|host| job.make_slow_once(host, 0, secs(3)));
        job.expect_within(secs(3), "the real wait is named", |job| job.awaits(Awaited::Compute));
    });
}

#[test]
fn a_majority_settles_a_dispute_at_no_cost() {
    setup().play(|job| {
        run_into_an_interval(job);
        job.make_drift(1, 0);
        job.run_until("it is healed", |job| job.count("drifts healed") == 1);
        expect_no_step_given_up(job);
    });
}

#[test]
fn two_members_that_differ_go_back_to_the_snapshot() {
    Setup { hosts: 2, ..setup() }.play(|job| {
        let committed = run_into_an_interval(job);
        job.make_drift(1, 0);
        expect_steps_given_up(job, committed);
    });
}

#[test]
fn they_keep_their_states_while_the_saved_data_is_lost() {
    Setup { hosts: 2, ..setup() }.play(|job| {
        let committed = run_into_an_interval(job);
        let objects = job.store().objects.clone();
        job.make_drift(1, 0);
        job.run_until("they differ", |job| job.ledger().dispute.is_open());
        job.damage_store(|store| store.objects.clear());
        (0..2).for_each(|host| job.lose_pieces(host));
        let agreed = job.ledger().agreed;
        job.run_for(secs(60));
        assert_eq!([job.applied_on(0), job.applied_on(1)], [[agreed], [agreed]]);
        job.damage_store(|store| store.objects.extend(objects));
        expect_steps_given_up(job, committed);
    });
}

#[test]
fn a_sole_survivor_whose_result_nobody_confirms_goes_back_to_the_snapshot() {
    for has_drifted in [false, true] {
        Setup { hosts: 2, ..setup() }.play(|job| {
            let committed = run_into_an_interval(job);
            job.run_into_next_step();
            let (step, attempt) = (job.ledger().agreed.next(), job.ledger().attempt);
            job.hold(move |request| {
                matches!(request, Request::ToCoordinator { host: 1, message: ToLeader::Hashed { attempt: hashed, .. }, .. }
                    if *hashed == attempt)
            });
            if has_drifted {
                job.make_drift(0, 0);
            }
            job.run_until("it is applied", |job| job.applied_on(0) == [step]);
            job.kill_host(1);
            expect_steps_given_up(job, committed);
        });
    }
}

#[test]
fn every_due_step_is_kept_and_the_last_one_is_saved() {
    Setup { keep: Some(KeepPolicy { every: 25, last: 100 }), last_step: Some(90), ..setup() }.play(|job| {
        job.expect_within(secs(45), "the job finishes", |job| job.ledger().finished);
        assert_eq!((job.status().kept, job.snapshot()), ([25, 50, 75].map(Step).into(), Some(90)));
    });
}

#[test]
fn a_change_of_the_store_costs_no_step() {
    for gets_store in [false, true] {
        setup().play(|job| {
            run_into_an_interval(job);
            let target = gets_store.then(|| job.new_store());
            assert!(matches!(job.decide(DecisionKind::Store(target.map(StoreId::url)), false), Answer::Done(_)));
            expect_no_step_given_up(job);
            job.run_for(secs(3));
            assert_eq!(job.ledger().has_unlogged_steps(), gets_store);
        });
    }
}

#[test]
fn a_flush_succeeds_soon_although_a_host_is_lost_before_it_has_hashed_its_share() {
    Setup { hosts: 4, ..setup() }.play(|job| {
        run_into_an_interval(job);
        job.run_into_next_step();
        job.make_flush(0, 0);
        let agreement = job.intercept("a step's entry", |request| {
            matches!(request, Request::Append { item: Item::Entry(it), .. } if matches!(it.body, Body::Agree { .. }))
        });
        let hashes = job.hold(|request| matches!(request, Request::ToCoordinator { host: 3, .. }));
        job.release(agreement);
        job.run_until("a snapshot is ordered", |job| job.status().snapshotting);
        job.kill_host(3);
        job.discard(hashes);
        job.expect_within(secs(6), "the flush ends", |job| job.count("flushes") + job.count("flushes that failed") > 0);
        assert_eq!(job.count("flushes that failed"), 0);
        expect_further_commits(job);
    });
}

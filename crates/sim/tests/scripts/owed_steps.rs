//! Faults while a kept step is being written. The next step waits, so none of them costs the kept one.

use std::time::Duration;

use instep_protocol::Step;
use instep_protocol::coordinator::SaveMode;
use instep_protocol::kept::KeepPolicy;
use instep_protocol::local::Finish;
use instep_protocol::message::{Answer, DecisionKind};
use instep_sim::script::{Request, Route, Script, Setup, StoreId, ms, secs};

const KEPT: Step = Step(20);
const STATE: u64 = 6 << 20;
/// A snapshot takes 3 s, which is about ten steps.
const RATE: u64 = STATE / 3;

fn setup(save: SaveMode) -> Setup {
    Setup {
        hosts: 6,
        store: true,
        save,
        keep: Some(KeepPolicy { every: KEPT.0, last: 100 }),
        finish: Finish::Advance,
        compute: ms(300),
        state_bytes: STATE,
        steady: true,
        timings: 1,
        ..Setup::default()
    }
}

/// Plays the script in both ways of saving, from the moment at which the next step has waited for a second.
fn play_while_saving(change: impl Fn(Setup) -> Setup, script: impl Fn(&mut Script) + Sync) {
    for save in [SaveMode::Log, SaveMode::Snapshots] {
        change(setup(save)).play(|job| {
            // Steps would overtake the kept one if an earlier snapshot had been slow.
            run_until_agreed(job, KEPT.0 - 1);
            job.make_line_thin(Route::Store, RATE, Duration::ZERO);
            run_until_agreed(job, KEPT.0);
            job.run_for(ms(1_300));
            assert!(job.ledger().agreed == KEPT && !is_kept(job));
            script(job);
        });
    }
}

fn run_until_agreed(job: &mut Script, step: u64) {
    job.expect_within(secs(90), "the step is agreed", |job| job.leader().is_some() && job.ledger().agreed.0 >= step);
}

fn is_kept(job: &Script) -> bool {
    job.leader().is_some() && job.ledger().commit.kept.of_step(KEPT).is_some()
}

fn expect_it_kept(job: &mut Script) {
    job.expect_within(secs(40), "the step is kept", is_kept);
    job.run_until_committed(KEPT.0 + 3);
    assert!(job.status().missed.is_empty());
}

#[test]
fn a_new_leader_has_it_saved_again_and_gives_no_step_up() {
    for lost_hosts in 0..3 {
        play_while_saving(
            |setup| Setup { coordinators: 3, ..setup },
            |job| {
                let attempt = job.ledger().last_agreed;
                job.kill_coordinator(job.leader().unwrap());
                (0..lost_hosts).for_each(|host| job.kill_host(host));
                run_until_agreed(job, KEPT.0);
                job.run_for(secs(1));
                assert!(!is_kept(job));
                job.kill_coordinator(job.leader().unwrap());
                expect_it_kept(job);
                assert_eq!(job.ledger().commit.kept.of_step(KEPT).unwrap().attempt, attempt);
            },
        );
    }
}

#[test]
fn it_outlasts_the_workers_that_copied_it_and_an_outage_of_the_store() {
    play_while_saving(std::convert::identity, |job| {
        let outage = job.stop_store();
        (0..5).for_each(|host| job.kill_worker(host, 0));
        job.run_for(secs(70));
        job.end(outage);
        expect_it_kept(job);
    });
}

#[test]
fn after_a_blackout_or_the_loss_of_every_host_it_is_computed_again() {
    play_while_saving(std::convert::identity, |job| {
        job.black_out();
        job.start_all();
        expect_it_kept(job);
    });
    play_while_saving(
        |setup| Setup { late_hosts: 2, ..setup },
        |job| {
            (0..6).for_each(|host| job.kill_host(host));
            (6..8).for_each(|host| job.start_host(host));
            expect_it_kept(job);
        },
    );
}

#[test]
fn it_is_saved_before_the_last_snapshot() {
    for has_notice in [false, true] {
        play_while_saving(
            |setup| Setup { last_step: (!has_notice).then_some(KEPT.0 + 4), ..setup },
            |job| {
                (0..6).filter(|_| has_notice).for_each(|host| job.give_notice(host));
                job.expect_within(secs(25), "all have left", |job| (0..6).all(|host| !job.is_running(host)));
                let ledger = job.ledger();
                assert!(is_kept(job) && ledger.commit.snapshot.as_ref().unwrap().step == ledger.agreed);
            },
        );
    }
}

#[test]
fn it_follows_a_job_that_leaves_a_store_which_is_too_slow() {
    for gets_store in [false, true] {
        play_while_saving(std::convert::identity, |job| {
            let term = job.ledger().term;
            job.hold(move |it| matches!(it, Request::Put { name, .. } if name.step == KEPT && name.owner.term == term));
            let target = gets_store.then(|| job.new_store());
            job.begin_decision(DecisionKind::Store(target.map(StoreId::url)), false);
            assert!(matches!(job.await_decision(), Answer::Done(_)));
            assert!(is_kept(job));
            expect_it_kept(job);
        });
    }
}

#[test]
fn if_every_holder_of_a_slice_is_lost_the_survivors_save_it() {
    play_while_saving(std::convert::identity, |job| {
        let outage = job.stop_store();
        (0..5).for_each(|host| job.kill_host(host));
        job.end(outage);
        job.end_all_faults();
        job.expect_within(secs(10), "it is kept", is_kept);
        job.kill_coordinator(0);
        job.start_coordinator(0);
        job.run_until_committed(2 * KEPT.0 + 1);
        assert_eq!((job.status().kept, job.status().missed), (vec![KEPT, Step(40)], vec![]));
    });
}

#[test]
fn on_one_machine_the_next_step_waits_until_the_disk_has_it() {
    Setup { hosts: 1, embedded: true, store: false, ..setup(SaveMode::Log) }.play(|job| {
        run_until_agreed(job, KEPT.0 - 1);
        let writes = job.hold(|it| matches!(it, Request::WritePieces { is_log: false, .. }));
        job.run_for(secs(2));
        assert_eq!(job.ledger().agreed, KEPT);
        job.release(writes);
        expect_it_kept(job);
        job.expect_within(secs(1), "the memory is freed", |job| job.kept_slices(0) == 0);
    });
}

/// Replaces the oldest of four hosts at this `interval`, until the job has kept the step and gone on.
fn expect_it_kept_under_churn(setup: Setup, route: Route, rate: u64, interval: Duration) {
    Setup { hosts: 4, late_hosts: 16, ..setup }.play(|job| {
        job.expect_within(secs(300), "the step before", |job| job.leader().is_some() && job.ledger().agreed.0 >= 19);
        job.make_line_thin(route, rate, Duration::ZERO);
        for host in 0..16 {
            job.run_for(interval);
            if job.ledger().agreed > KEPT {
                assert!(is_kept(job));
                // A commit by snapshot takes 77 s at the real size.
                return job.expect_within(secs(200), "later steps are committed", |job| job.committed() >= KEPT.0 + 3);
            }
            job.kill_host(host);
            job.start_host(host + 4);
        }
        panic!("the job waits for {:?}", job.status().waiting_for);
    });
}

#[test]
fn it_is_saved_on_a_thin_uplink_although_no_host_outlives_the_snapshot() {
    for save in [SaveMode::Log, SaveMode::Snapshots] {
        expect_it_kept_under_churn(setup(save), Route::Puts, STATE / 12, secs(3));
        expect_it_kept_under_churn(Setup { state_bytes: 15 << 30, ..setup(save) }, Route::Puts, 200 << 20, secs(10));
    }
}

/// Nor does any joiner live to read the store.
#[test]
fn it_is_saved_although_hosts_live_no_longer_than_a_snapshot_takes() {
    for save in [SaveMode::Log, SaveMode::Snapshots] {
        expect_it_kept_under_churn(setup(save), Route::Store, STATE / 12, secs(3));
        expect_it_kept_under_churn(Setup { state_bytes: 15 << 30, ..setup(save) }, Route::Store, 200 << 20, secs(10));
    }
}

/// An open bug: journal/bugs/2502-preemptions-during-a-kept-step.md.
#[test]
#[should_panic(expected = "no step was committed under churn")]
fn a_job_without_a_store_goes_on_although_its_hosts_go_faster_than_their_disks_take_copies() {
    let large = Setup { state_bytes: 15 << 30, ..setup(SaveMode::Log) };
    Setup { hosts: 4, late_hosts: 16, store: false, keep: None, ..large }.play(|job| {
        job.run_steps(5);
        job.make_line_thin(Route::Disks, 1 << 30, Duration::ZERO);
        let mut committed = Vec::new();
        for host in 0..16 {
            job.kill_host(host);
            job.start_host(host + 4);
            job.run_for(secs(10));
            committed.push(job.committed());
        }
        assert!(committed[15] > committed[7], "no step was committed under churn: {committed:?}");
    });
}

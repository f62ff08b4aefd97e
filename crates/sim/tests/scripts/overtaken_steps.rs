//! Steps that go on while a kept step is being written.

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

/// Plays the script in both ways of saving, from the moment at which the kept step has been overtaken by three.
fn play_overtaken(change: impl Fn(Setup) -> Setup, script: impl Fn(&mut Script) + Sync) {
    for save in [SaveMode::Log, SaveMode::Snapshots] {
        change(setup(save)).play(|job| {
            job.make_line_thin(Route::Store, RATE, Duration::ZERO);
            run_until_agreed(job, KEPT.0 + 3);
            assert!(job.ledger().commit.step <= KEPT && !is_kept(job));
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
fn keeping_steps_on_a_slow_store_does_not_slow_the_job() {
    for save in [SaveMode::Log, SaveMode::Snapshots] {
        let [plain, keeping] = [None, setup(save).keep].map(|keep| {
            let took = std::sync::OnceLock::new();
            Setup { keep, ..setup(save) }.play(|job| {
                job.make_line_thin(Route::Store, RATE, Duration::ZERO);
                run_until_agreed(job, 10);
                let began = job.now();
                run_until_agreed(job, 110);
                took.set(job.now() - began).unwrap();
            });
            took.get().unwrap().as_secs_f64()
        });
        assert!(keeping < 1.03 * plain, "{keeping} s against {plain} s");
    }
}

#[test]
fn a_new_leader_has_it_written_from_the_hosts_memory_without_a_reload() {
    for lost_hosts in 0..3 {
        play_overtaken(
            |setup| Setup { coordinators: 3, ..setup },
            |job| {
                let attempt = job.ledger().step(KEPT.next()).unwrap().attempt;
                job.kill_coordinator(job.leader().unwrap());
                (0..lost_hosts).for_each(|host| job.kill_host(host));
                run_until_agreed(job, KEPT.0 + 6);
                assert!(!is_kept(job) && job.ledger().step(KEPT.next()).unwrap().attempt == attempt);
                job.kill_coordinator(job.leader().unwrap());
                expect_it_kept(job);
            },
        );
    }
}

#[test]
fn it_outlasts_the_workers_that_copied_it_and_an_outage_of_the_store() {
    play_overtaken(std::convert::identity, |job| {
        let outage = job.stop_store();
        (0..5).for_each(|host| job.kill_worker(host, 0));
        job.run_for(secs(70));
        job.end(outage);
        expect_it_kept(job);
    });
}

#[test]
fn after_a_blackout_or_the_loss_of_every_host_it_is_computed_again() {
    play_overtaken(std::convert::identity, |job| {
        job.black_out();
        job.start_all();
        expect_it_kept(job);
    });
    play_overtaken(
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
        play_overtaken(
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
        play_overtaken(std::convert::identity, |job| {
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
fn if_every_holder_of_a_slice_is_lost_the_survivors_go_on_and_the_record_says_so() {
    play_overtaken(std::convert::identity, |job| {
        let outage = job.stop_store();
        (0..5).for_each(|host| job.kill_host(host));
        job.end(outage);
        job.end_all_faults();
        job.expect_within(secs(10), "it is missed", |job| job.status().missed == [KEPT]);
        assert!(job.has_logged("warning: step 20 is not kept"));
        job.kill_coordinator(0);
        job.start_coordinator(0);
        job.run_until_committed(2 * KEPT.0 + 1);
        assert_eq!((job.status().kept, job.status().missed), (vec![Step(40)], vec![KEPT]));
    });
}

#[test]
fn on_one_machine_steps_go_on_while_the_disk_takes_it_and_its_memory_is_then_freed() {
    Setup { hosts: 1, embedded: true, store: false, ..setup(SaveMode::Log) }.play(|job| {
        run_until_agreed(job, KEPT.0 - 1);
        let writes = job.hold(|it| matches!(it, Request::WritePieces { is_log: false, .. }));
        run_until_agreed(job, KEPT.0 + 3);
        assert!(job.committed() <= KEPT.0 && job.kept_slices(0) > 0);
        job.release(writes);
        expect_it_kept(job);
        job.expect_within(secs(1), "the memory is freed", |job| job.kept_slices(0) == 0);
    });
}

//! Steps that go on while a kept step is being written, and faults meanwhile. None of them costs the kept step.

use std::convert::identity;
use std::time::Duration;

use instep_protocol::Step;
use instep_protocol::coordinator::SaveMode;
use instep_protocol::kept::KeepPolicy;
use instep_protocol::local::Finish;
use instep_protocol::message::{Answer, Command, DecisionKind};
use instep_sim::script::{Request, Route, Script, Setup, StoreId, ms, secs};

const EVERY: u64 = 20;
/// An earlier kept step shows the leader that snapshots are slow.
const KEPT: Step = Step(3 * EVERY);
const HOSTS: usize = 6;
const STATE: u64 = 6 << 20;
/// A snapshot takes 3 s, which is about ten steps.
const RATE: u64 = STATE / 3;
const WAYS_OF_SAVING: [SaveMode; 3] = [SaveMode::Log, SaveMode::Snapshots, SaveMode::Every(Duration::from_secs(30))];

fn setup(save: SaveMode) -> Setup {
    Setup {
        hosts: HOSTS,
        store: true,
        save,
        keep: Some(KeepPolicy { every: EVERY, last: 100 }),
        finish: Finish::Advance,
        compute: ms(300),
        state_bytes: STATE,
        steady: true,
        timings: 2,
        ..Setup::default()
    }
}

/// Plays the script in every way of saving, from the moment at which three steps have overtaken the kept one.
fn play_while_overtaken(change: impl Fn(Setup) -> Setup, script: impl Fn(&mut Script) + Sync) {
    for save in WAYS_OF_SAVING {
        change(setup(save)).play(|job| {
            job.make_line_thin(Route::Store, RATE, Duration::ZERO);
            run_until_agreed(job, KEPT.0 + 3);
            assert_eq!(job.ledger().overtaken(), Some(KEPT), "{save:?}");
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
    job.expect_within(secs(60), "the step is kept", is_kept);
    job.expect_within(secs(60), "later steps are committed", |job| job.committed() >= KEPT.0 + 5);
    assert!(job.status().missed.is_empty());
}

/// The same, and the steps that have overtaken it are not given up.
fn expect_nothing_lost(job: &mut Script, fault: impl FnOnce(&mut Script)) {
    let (step, attempt) = (job.ledger().agreed, job.ledger().last_agreed);
    fault(job);
    job.expect_within(secs(60), "the step is kept", is_kept);
    assert_eq!(job.ledger().step(step).map(|it| it.attempt), Some(attempt));
    expect_it_kept(job);
}

#[test]
fn keeping_steps_on_a_slow_store_does_not_slow_the_job() {
    for save in WAYS_OF_SAVING {
        let [plain, keeping] = [None, setup(save).keep].map(|keep| {
            let took = std::sync::OnceLock::new();
            Setup { keep, timings: 1, ..setup(save) }.play(|job| {
                job.make_line_thin(Route::Store, RATE, Duration::ZERO);
                run_until_agreed(job, 110);
                let began = job.now();
                run_until_agreed(job, 210);
                took.set(job.now() - began).unwrap();
            });
            took.get().unwrap().as_secs_f64()
        });
        assert!(keeping < 1.03 * plain, "{save:?}: {keeping} s against {plain} s");
    }
}

#[test]
fn nothing_after_it_is_committed_first_and_the_memory_is_freed_afterwards() {
    play_while_overtaken(identity, |job| {
        let puts = job.hold(|it| matches!(it, Request::Put { name, .. } if name.step == KEPT));
        job.expect_throughout(secs(1), "no later step is committed", |job| job.committed() <= KEPT.0);
        job.release(puts);
        job.expect_within(secs(60), "the step is kept", is_kept);
        job.expect_within(secs(1), "the memory is freed", |job| {
            job.ledger().commit.snapshot.as_ref().is_some_and(|it| job.kept_slices(0) < it.hashes.len())
        });
    });
}

#[test]
fn a_new_leader_has_it_saved_by_whichever_hosts_are_left() {
    for lost_hosts in [0, 2, HOSTS - 2] {
        play_while_overtaken(
            |setup| Setup { coordinators: 3, ..setup },
            |job| {
                expect_nothing_lost(job, |job| {
                    job.kill_coordinator(job.leader().unwrap());
                    (0..lost_hosts).for_each(|host| job.kill_host(host));
                    job.run_until("a standby leads", |job| job.leader().is_some());
                    job.run_for(secs(1));
                    assert!(!is_kept(job));
                    job.kill_coordinator(job.leader().unwrap());
                });
            },
        );
    }
}

#[test]
fn the_survivors_save_the_slices_whose_usual_holders_are_all_lost() {
    play_while_overtaken(identity, |job| {
        expect_nothing_lost(job, |job| (0..HOSTS - 2).for_each(|host| job.kill_host(host)));
        assert!(job.count("slices saved from a whole copy that outlasted its snapshot") > 0);
    });
}

#[test]
fn it_outlasts_the_workers_that_copied_it_and_an_outage_of_the_store() {
    play_while_overtaken(identity, |job| {
        let outage = job.stop_store();
        (0..HOSTS - 1).for_each(|host| job.kill_worker(host, 0));
        job.run_for(secs(70));
        job.end(outage);
        expect_it_kept(job);
    });
}

#[test]
fn after_a_blackout_or_the_loss_of_every_host_it_is_computed_again() {
    play_while_overtaken(identity, |job| {
        job.black_out();
        job.start_all();
        expect_it_kept(job);
    });
    play_while_overtaken(
        |setup| Setup { late_hosts: 2, ..setup },
        |job| {
            (0..HOSTS).for_each(|host| job.kill_host(host));
            (HOSTS..HOSTS + 2).for_each(|host| job.start_host(host));
            expect_it_kept(job);
        },
    );
}

#[test]
fn a_spare_stops_at_it_and_goes_on_from_there_if_every_member_is_lost() {
    play_while_overtaken(
        |setup| Setup { spares: 2, ..setup },
        |job| {
            let is_member = |job: &Script, host| {
                job.ledger().membership.hosts.iter().any(|crew| crew.host.id.disk == job.disk_id(host))
            };
            let (members, spares): (Vec<_>, Vec<_>) = (0..HOSTS + 2).partition(|host| is_member(job, *host));
            assert!(spares.iter().all(|spare| job.applied_on(*spare) == [KEPT]));
            members.into_iter().for_each(|host| job.kill_host(host));
            expect_it_kept(job);
        },
    );
}

#[test]
fn a_spare_saves_it_if_no_member_can_use_the_store_any_more() {
    Setup { hosts: 2, spares: 1, ..setup(SaveMode::Log) }.play(|job| {
        job.make_line_thin(Route::Store, RATE, Duration::ZERO);
        run_until_agreed(job, KEPT.0 + 1);
        assert_eq!(job.ledger().overtaken(), Some(KEPT));
        expect_nothing_lost(job, |job| {
            let members = Vec::from_iter(job.ledger().membership.hosts.iter().map(|crew| crew.host.id.disk));
            for host in Vec::from_iter((0..3).filter(|host| members.contains(&job.disk_id(*host)))) {
                job.remount_store(host);
            }
        });
    });
}

#[test]
fn a_joiner_is_admitted_once_it_is_kept() {
    play_while_overtaken(
        |setup| Setup { late_hosts: 1, ..setup },
        |job| {
            job.kill_host(0);
            job.start_host(HOSTS);
            job.run_until("the host is removed", |job| job.ledger().membership.len() < HOSTS);
            job.expect_within(secs(60), "the joiner is admitted", |job| job.ledger().membership.len() == HOSTS);
            assert!(is_kept(job));
        },
    );
}

#[test]
fn a_step_that_an_operator_asks_for_meanwhile_or_afterwards_is_waited_for() {
    for is_overtaken in [true, false] {
        play_while_overtaken(identity, |job| {
            if !is_overtaken {
                expect_it_kept(job);
            }
            let Answer::Keeping(asked) = job.ask(Command::Keep(None)) else { panic!("it is not being kept") };
            run_until_agreed(job, asked.0 + 1);
            let kept = &job.ledger().commit.kept;
            assert!(is_kept(job) && (kept.of_step(asked).is_some() || kept.policy.wants(asked)));
        });
    }
}

#[test]
fn it_is_saved_before_the_last_snapshot() {
    for has_notice in [false, true] {
        play_while_overtaken(
            |setup| Setup { last_step: (!has_notice).then_some(KEPT.0 + 5), ..setup },
            |job| {
                (0..HOSTS).filter(|_| has_notice).for_each(|host| job.give_notice(host));
                job.expect_within(secs(25), "all have left", |job| (0..HOSTS).all(|host| !job.is_running(host)));
                let ledger = job.ledger();
                assert!(is_kept(job) && ledger.commit.snapshot.as_ref().unwrap().step == ledger.agreed);
            },
        );
    }
}

#[test]
fn it_follows_a_job_that_leaves_its_store() {
    for gets_store in [false, true] {
        play_while_overtaken(identity, |job| {
            let term = job.ledger().term;
            job.hold(move |it| matches!(it, Request::Put { name, .. } if name.step == KEPT && name.owner.term == term));
            let target = gets_store.then(|| job.new_store());
            job.begin_decision(DecisionKind::Store(target.map(StoreId::url)), false);
            assert!(matches!(job.await_decision(), Answer::Done(_)));
            expect_it_kept(job);
        });
    }
}

/// After a calm in which the leader has learnt to let steps overtake, hosts live no longer than a snapshot takes.
#[test]
fn it_is_saved_although_every_host_is_replaced_meanwhile() {
    play_while_overtaken(
        |setup| Setup { late_hosts: 12, ..setup },
        |job| {
            for host in 0..12 {
                job.kill_host(host);
                job.start_host(host + HOSTS);
                job.run_for(ms(300));
            }
            expect_it_kept(job);
        },
    );
}

#[test]
fn a_new_leader_keeps_the_later_steps_although_every_worker_has_died() {
    setup(SaveMode::Log).play(|job| {
        job.make_line_thin(Route::Store, RATE, Duration::ZERO);
        run_until_agreed(job, KEPT.0 + 3);
        expect_nothing_lost(job, |job| {
            (0..HOSTS).for_each(|host| job.kill_worker(host, 0));
            job.kill_coordinator(0);
            job.start_coordinator(0);
        });
    });
}

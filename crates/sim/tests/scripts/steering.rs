//! `instep resume` and `instep keep`.

use instep_protocol::coordinator::{SaveMode, StoreRequest};
use instep_protocol::kept::KeepPolicy;
use instep_protocol::local::Finish;
use instep_protocol::message::{Answer, Command, ToLeader};
use instep_sim::script::{Request, Script, Setup, ms, secs};

/// Stops the job, and leaves its hosts down.
fn stop(job: &mut Script) {
    job.run_steps(3);
    job.command(Command::Stop);
    job.run_until("the job has stopped", |job| job.status().stopped);
    job.run_until("the hosts have left", |job| (0..3).all(|host| !job.is_running(host)));
}

#[test]
fn a_stopped_job_goes_on_after_a_resume_under_the_same_leader() {
    for store in [false, true] {
        Setup { store, ..Setup::default() }.play(|job| {
            stop(job);
            let term = job.ledger().term;
            job.resume();
            job.run_until("the hosts run again", |job| (0..3).all(|host| job.is_running(host)));
            job.run_steps(3);
            assert!(job.ledger().term == term && !job.status().stopped);
        });
    }
}

#[test]
fn a_host_that_is_leaving_at_a_resume_is_let_go_although_the_others_are_too_few() {
    Setup { min_workers: 3, copies: 2, disk_delay: ms(100), ..Setup::default() }.play(|job| {
        job.run_steps(3);
        job.command(Command::Stop);
        let goodbye = job.intercept("its goodbye", |request| {
            matches!(request, Request::ToCoordinator { host: 0, message: ToLeader::Goodbye, .. })
        });
        let departing = job.process_of(0);
        job.run_until("the job has stopped", |job| job.status().stopped && job.ledger().finished);
        (1..3).for_each(|host| job.kill_host(host));
        job.resume();
        job.start_all();
        job.run_until("the others are members", |job| job.status().members.len() == 2);
        job.release(goodbye);
        job.expect_within(secs(60), "the departing host has left", |job| job.process_of(0) != departing);
    });
}

#[test]
fn a_host_that_sleeps_through_a_stop_and_its_resume_leaves_without_another_step() {
    for store in [false, true] {
        Setup { store, copies: 2, ..Setup::default() }.play(|job| {
            job.run_steps(3);
            let (sleeper, pause) = (job.process_of(0), job.pause_host(0));
            job.run_until_members(2);
            job.command(Command::Stop);
            job.run_until("the job has stopped", |job| job.status().stopped);
            job.resume();
            job.run_steps(3);
            job.end(pause);
            job.expect_within(secs(60), "that process has left", |job| {
                let is_member = job.ledger().membership.hosts.iter().any(|it| it.host.id.disk == job.disk_id(0));
                assert!(!is_member || job.process_of(0) != sleeper, "it is a member again");
                job.process_of(0) != sleeper
            });
        });
    }
}

#[test]
fn a_stop_outlasts_a_blackout_and_with_a_store_the_ledger() {
    for (store, loses_ledger) in [(false, false), (true, false), (true, true)] {
        Setup { store, coordinators: 2, ..Setup::default() }.play(|job| {
            let backup = job.back_up_ledger();
            stop(job);
            let last = job.ledger().agreed;
            job.black_out();
            if loses_ledger {
                job.restore_ledger(backup);
            }
            job.start_all();
            job.expect_throughout(secs(40), "no step is agreed", |job| job.ledger().agreed <= last);
            assert!(job.ledger().stopped);
            job.black_out();
            job.start_coordinator(0);
            // Without a store this leader can't begin before the hosts come.
            job.resume();
            job.start_all();
            job.run_steps(3);
        });
    }
}

#[test]
fn a_resume_outlasts_a_ledger_that_goes_back_to_the_stop() {
    Setup { store: true, ..Setup::default() }.play(|job| {
        stop(job);
        let backup = job.back_up_ledger();
        job.resume();
        job.run_steps(3);
        job.black_out();
        job.restore_ledger(backup);
        job.start_all();
        job.run_steps(3);
    });
}

#[test]
fn a_resume_that_is_repeated_late_does_not_lift_a_later_stop() {
    Setup { store: true, ..Setup::default() }.play(|job| {
        stop(job);
        let Answer::Pending(first) = job.ask(Command::Resume) else { panic!("the resume is not taken") };
        job.resume();
        job.run_until_members(3);
        stop(job);
        assert!(matches!(job.ask(Command::Insist(first)), Answer::Met(_)));
        job.expect_throughout(secs(5), "the job stays stopped", |job| job.ledger().stopped);
    });
}

fn ways_to_save() -> [Setup; 4] {
    let setup = || Setup { coordinators: 2, store: true, finish: Finish::Advance, ..Setup::default() };
    [
        setup(),
        Setup { store: false, ..setup() },
        Setup { save: SaveMode::Every(secs(60)), ..setup() },
        Setup { keep: Some(KeepPolicy { every: 1_000, last: 5 }), save: SaveMode::Snapshots, ..setup() },
    ]
}

#[test]
fn the_next_step_is_kept_on_request_however_the_job_saves() {
    for setup in ways_to_save() {
        setup.play(|job| {
            job.run_for(secs(2));
            let (asked_after, asked_at) = (job.ledger().agreed, job.now());
            job.begin_keep();
            let step = job.await_keep();
            assert!(step > asked_after && step.0 <= asked_after.0 + 10 && job.now() < asked_at + secs(20));
            job.run_for(secs(3));
            assert!(job.status().kept == [step] && job.ledger().agreed > step);
            assert!(job.ledger().commit.kept.requested.is_empty());
        });
    }
}

#[test]
fn a_request_to_keep_a_step_outlasts_its_leader() {
    for delay in [100, 130, 200] {
        for setup in ways_to_save() {
            Setup { timings: 2, ..setup }.play(|job| {
                job.run_for(secs(2));
                job.begin_keep();
                job.run_for(ms(delay));
                job.kill_coordinator(job.leader().unwrap());
                let step = job.await_keep();
                job.run_for(secs(5));
                assert!(job.status().kept.contains(&step));
            });
        }
    }
}

#[test]
fn a_stopped_job_keeps_its_last_step() {
    Setup { store: true, ..Setup::default() }.play(|job| {
        stop(job);
        job.begin_keep();
        let step = job.await_keep();
        assert_eq!(step, job.ledger().agreed);
        job.resume();
        job.run_until("a later snapshot is saved", |job| job.snapshot() > Some(step.0));
        assert_eq!(job.status().kept, [step]);
    });
}

#[test]
fn a_request_that_is_withdrawn_while_its_record_is_on_its_way_is_forgotten() {
    let keep = Some(KeepPolicy { every: 5, last: 5 });
    let setup = Setup { hosts: 1, store: true, keep, finish: Finish::Advance, ..Setup::default() };
    Setup { steady: true, timings: 1, ..setup }.play(|job| {
        job.run_until("step 4 is applied", |job| job.applied_on(0)[0].0 == 4);
        job.run_into_next_step();
        job.give_notice(0);
        job.run_until("the host has left", |job| !job.is_running(0));
        let away = job.isolate_host(0);
        let record = job.hold(|request| {
            matches!(request, Request::Store { request: StoreRequest::CreateRecord { record, .. }, .. }
                if !record.kept.requested.is_empty())
        });
        job.begin_keep();
        job.run_until("the request is on its way", |job| job.is_holding(record));
        job.command(Command::Stop);
        assert_eq!(job.await_keep().0, 5);
        job.resume();
        job.end(away);
        job.run_until("its step is passed", |job| job.ledger().agreed.0 >= 8);
        job.release(record);
        job.settle();
    });
}

//! A job without a store between `instep init` and its first host, and a ledger that has gone back to that time.

use std::time::Duration;

use instep_protocol::job_state::Item;
use instep_protocol::message::{Answer, DecisionKind};
use instep_sim::script::{Awaited, Request, Script, Setup, secs};

fn create(job: &mut Script) {
    job.start_coordinator(0);
    job.decide(DecisionKind::Init, false);
}

#[test]
fn a_ledger_from_before_the_first_host_does_not_begin_the_job_again() {
    Setup { hosts: 1, late_hosts: 1, cold: true, ..Setup::default() }.play(|job| {
        create(job);
        let created = job.back_up_ledger();
        job.start_host(0);
        job.run_steps(10);
        job.black_out();
        job.restore_ledger(created);
        job.start_coordinator(0);
        job.start_host(1);
        job.run_for(secs(30));
        assert!(job.awaits(Awaited::UnknownHosts));
        job.settle();
    });
}

#[test]
fn a_new_job_whose_only_coordinator_has_restarted_begins_at_its_operators_word() {
    Setup { cold: true, ..Setup::default() }.play(|job| {
        create(job);
        job.kill_coordinator(0);
        job.start_all();
        job.run_until_it_awaits(Awaited::UnknownHosts);
        let Answer::Done(report) = job.decide(DecisionKind::Recover, true) else { panic!("it was refused") };
        assert!(report.ends_with("before they committed steps. Any such steps are given up."), "{report}");
        job.settle();
    });
}

#[test]
fn a_standby_takes_a_new_job_over_by_itself() {
    Setup { coordinators: 2, cold: true, ..Setup::default() }.play(|job| {
        create(job);
        job.start_coordinator(1);
        job.run_for(secs(1));
        job.kill_coordinator(0);
        job.settle();
    });
}

#[test]
fn the_coordinators_of_a_new_job_can_be_restarted_one_at_a_time() {
    Setup { coordinators: 2, cold: true, ..Setup::default() }.play(|job| {
        create(job);
        for next in [1, 0, 1, 0] {
            job.start_coordinator(next);
            job.run_for(secs(1));
            job.kill_coordinator(1 - next);
            job.run_for(secs(2));
        }
        job.settle();
    });
}

#[test]
fn a_new_job_begins_by_itself_after_its_only_coordinator_was_paused() {
    Setup { cold: true, ..Setup::default() }.play(|job| {
        create(job);
        let pause = job.pause_coordinator(0);
        job.run_for(secs(30));
        job.end(pause);
        job.settle();
    });
}

#[test]
fn a_standby_that_starts_while_the_leader_is_paused_hands_a_new_job_back() {
    Setup { coordinators: 2, cold: true, ..Setup::default() }.play(|job| {
        create(job);
        let pause = job.pause_coordinator(0);
        job.start_all();
        job.run_until("it waits", |job| job.status_of(1).and_then(|it| it.awaited) == Some(Awaited::UnknownHosts));
        job.end(pause);
        job.run_steps(3);
    });
}

#[test]
fn a_new_job_with_a_store_needs_no_operator_after_a_restart() {
    Setup { store: true, cold: true, ..Setup::default() }.play(|job| {
        create(job);
        job.kill_coordinator(0);
        job.settle();
    });
}

#[test]
fn a_standby_that_slept_through_the_first_hosts_steps_does_not_begin_the_job_again() {
    Setup { hosts: 1, late_hosts: 1, coordinators: 2, cold: true, ..Setup::default() }.play(|job| {
        create(job);
        job.start_coordinator(1);
        job.run_for(secs(1));
        let pause = job.pause_coordinator(1);
        job.run_for(secs(1));
        let created = job.back_up_ledger();
        job.start_host(0);
        job.run_steps(10);
        job.kill_coordinator(0);
        job.kill_host(0);
        job.restore_ledger(created);
        job.end(pause);
        job.start_host(1);
        job.run_for(secs(30));
        assert!(job.awaits(Awaited::UnknownHosts));
        job.settle();
    });
}

#[test]
fn a_new_job_begins_by_itself_after_a_short_outage_of_the_ledger() {
    for coordinators in [1, 3] {
        Setup { coordinators, etcd: true, cold: true, ..Setup::default() }.play(|job| {
            create(job);
            (1..coordinators).for_each(|coordinator| job.start_coordinator(coordinator));
            job.run_for(secs(1));
            let outage = job.stop_ledger();
            job.run_for(secs(2));
            job.end(outage);
            job.start_all();
            job.run_steps(3);
        });
    }
}

#[test]
fn so_it_does_after_an_election_that_takes_several_rounds() {
    Setup { etcd: true, cold: true, ..Setup::default() }.play(|job| {
        create(job);
        let outage = job.stop_ledger();
        job.run_for(secs(5));
        job.end(outage);
        job.start_all();
        job.run_steps(3);
    });
}

#[test]
fn so_it_does_after_all_coordinators_on_etcd_were_paused() {
    for coordinators in [1, 3] {
        Setup { coordinators, etcd: true, cold: true, ..Setup::default() }.play(|job| {
            create(job);
            (1..coordinators).for_each(|coordinator| job.start_coordinator(coordinator));
            job.run_for(secs(1));
            for _ in 0..2 {
                let pauses = Vec::from_iter((0..coordinators).map(|coordinator| job.pause_coordinator(coordinator)));
                job.run_for(secs(30));
                pauses.into_iter().for_each(|pause| job.end(pause));
                job.run_for(secs(1));
            }
            job.start_all();
            job.run_steps(3);
        });
    }
}

#[test]
fn a_leader_that_slept_while_its_fence_landed_does_not_begin_the_job_again() {
    Setup { hosts: 1, late_hosts: 1, coordinators: 2, cold: true, ..Setup::default() }.play(|job| {
        job.start_coordinator(0);
        job.begin_decision(DecisionKind::Init, false);
        let fence = job.intercept("the fence", |it| matches!(it, Request::Append { item: Item::Checkpoint(_), .. }));
        job.start_coordinator(1);
        job.run_for(secs(1));
        let pause = job.pause_coordinator(0);
        job.release(fence);
        job.run_until("the job is created", |job| job.ledger().job.is_some());
        let created = job.back_up_ledger();
        job.start_host(0);
        job.run_steps(10);
        job.kill_coordinator(1);
        job.kill_host(0);
        job.restore_ledger(created);
        job.end(pause);
        job.start_host(1);
        job.run_for(secs(30));
        assert!(job.awaits(Awaited::UnknownHosts));
    });
}

/// The only page that it gets before the restore was read before its pause.
#[test]
fn a_leader_that_wakes_just_before_a_restore_does_not_begin_the_job_again() {
    for moment in (0..200).map(|index| Duration::from_micros(index * 400)) {
        Setup { hosts: 1, late_hosts: 1, coordinators: 2, cold: true, timings: 1, ..Setup::default() }.play(|job| {
            create(job);
            job.start_coordinator(1);
            job.run_for(secs(2) + moment);
            let pause = job.pause_coordinator(0);
            job.run_for(Duration::from_millis(100));
            let created = job.back_up_ledger();
            job.start_host(0);
            job.run_steps(10);
            job.kill_coordinator(1);
            job.kill_host(0);
            let claim = job.hold(|request| matches!(request, Request::Append { .. }));
            job.end(pause);
            job.run_for(Duration::from_millis(400));
            job.restore_ledger(created);
            job.release(claim);
            job.start_host(1);
            job.run_for(secs(30));
            assert!(!job.waiting_for().is_empty() && job.ledger().agreed.0 == 0);
        });
    }
}

#[test]
fn on_etcd_a_new_job_needs_no_operator_although_every_coordinator_has_restarted() {
    for (coordinators, first) in [(1, 0), (2, 1)] {
        Setup { coordinators, etcd: true, cold: true, ..Setup::default() }.play(|job| {
            create(job);
            job.kill_coordinator(0);
            job.run_for(secs(20));
            job.start_coordinator(first);
            job.run_for(secs(2));
            job.start_all();
            job.run_steps(3);
            job.settle();
        });
    }
}

#[test]
fn a_restored_etcd_is_not_believed_however_often_its_coordinator_restarts() {
    Setup { hosts: 1, late_hosts: 1, etcd: true, cold: true, ..Setup::default() }.play(|job| {
        create(job);
        let created = job.back_up_ledger();
        job.start_host(0);
        job.run_steps(10);
        job.black_out();
        job.restore_ledger(created);
        job.start_host(1);
        for _ in 0..2 {
            job.start_coordinator(0);
            job.run_for(secs(20));
            assert!(job.awaits(Awaited::UnknownHosts));
            job.kill_coordinator(0);
        }
        job.settle();
    });
}

#[test]
fn a_worker_that_left_a_finished_job_is_started_again_once_that_job_has_gone_back() {
    let setup = Setup { hosts: 2, workers_per_host: 2, min_workers: 4, last_step: Some(3), ..Setup::default() };
    Setup { cold: true, ..setup }.play(|job| {
        job.start_coordinator(0);
        job.decide(DecisionKind::Init, false);
        let before = job.back_up_ledger();
        job.start_all();
        job.run_until("the job has finished", |job| job.ledger().finished);
        job.black_out();
        (0..2).for_each(|host| job.lose_disk(host));
        job.restore_ledger(before);
        job.allow_excused_fork();
        job.start_all();
        job.run_for(secs(2));
        job.give_worker_notice(0, 0);
        job.settle_with_operator();
    });
}

//! A ledger that is emptied, and then has another job or another generation than the hosts' disks.

use instep_protocol::coordinator::StoreRequest;
use instep_protocol::job_state::{Body, Item};
use instep_protocol::message::{DecisionKind, ToLeader};
use instep_sim::script::{Awaited, LedgerBackup, Request, Script, Setup, StoreContents, secs};

#[test]
fn a_late_fence_in_another_jobs_store_is_not_judged_by_the_job_that_was_created_since() {
    Setup { cold: true, ..Setup::default() }.play(|job| {
        job.set_foreign_store_flag();
        job.start_coordinator(0);
        let fence = job.intercept("the fence", |request| {
            matches!(request, Request::Store { request: StoreRequest::CreateRecord { .. }, .. })
        });
        job.kill_coordinator(0);
        job.set_store_flag(None);
        job.start_coordinator(0);
        job.decide(DecisionKind::Init, false);
        job.release(fence);
        assert_eq!(job.count("other jobs adopted by an empty ledger"), 1);
        job.settle();
    });
}

#[test]
fn a_coordinator_does_not_leave_its_ledgers_job_for_that_of_its_store() {
    Setup::default().play(|job| {
        job.black_out();
        job.set_foreign_store_flag();
        job.start_coordinator(0);
        job.run_for(secs(10));
    });
}

#[test]
fn a_coordinator_does_not_leave_its_ledgers_job_for_an_earlier_one_on_a_disk() {
    Setup { hosts: 1, ..Setup::default() }.play(|job| {
        job.black_out();
        job.restore_ledger(LedgerBackup::EMPTY);
        job.start_coordinator(0);
        job.decide(DecisionKind::Init, false);
        job.kill_coordinator(0);
        job.start_all();
        job.run_for(secs(5));
    });
}

#[test]
fn a_job_that_is_adopted_again_after_another_was_created_may_wait_for_its_operator() {
    Setup { hosts: 1, cold: true, ..Setup::default() }.play(|job| {
        // No step may be taken before the first blackout.
        let reports = job.hold(|it| matches!(it, Request::ToCoordinator { message: ToLeader::Report(..), .. }));
        job.start_all();
        job.decide(DecisionKind::Init, false);
        job.run_until("the disk has a state", |job| {
            job.disk(0).record.as_ref().is_some_and(|it| it.snapshot.is_some())
        });
        job.black_out();
        job.discard(reports);
        job.restore_ledger(LedgerBackup::EMPTY);
        job.start_coordinator(0);
        job.decide(DecisionKind::Init, false);
        job.kill_coordinator(0);

        job.restore_ledger(LedgerBackup::EMPTY);
        job.start_all();
        job.run_steps(3);
        job.black_out();
        job.lose_disk(0);
        job.settle_with_operator();
        assert_eq!(job.count("losses accepted"), 1);
    });
}

#[test]
fn a_loss_that_the_ledger_has_gone_on_without_needs_the_operator_again() {
    Setup::default().play(|job| {
        job.black_out();
        let before = job.back_up_ledger();
        let steps = job.hold(|request| {
            matches!(request, Request::Append { item: Item::Entry(entry), .. } if matches!(entry.body, Body::Agree { .. }))
        });
        job.start_coordinator(0);
        job.start_host(2);
        job.decide(DecisionKind::Recover, true);
        job.black_out();
        job.discard(steps);

        job.restore_ledger(before);
        job.start_coordinator(0);
        (0..2).for_each(|host| job.start_host(host));
        job.allow_excused_fork();
        job.run_for(secs(3));
        let reached = job.ledger().commit.step;
        job.start_host(2);
        job.run_until_it_awaits(Awaited::OneHistory);
        job.settle_with_operator();
        assert!(job.ledger().commit.lineage.current().kept >= Some(reached));
    });
}

#[test]
fn a_ledger_that_has_gone_on_with_steps_that_a_loss_gave_up_needs_the_operator_again() {
    Setup { min_workers: 3, state_bytes: 1 << 30, ..Setup::default() }.play(|job| {
        job.run_steps(3);
        job.black_out();
        let before = job.back_up_ledger();
        job.damage_disk(2, |disk| disk.pieces.retain(|key, _| key.step.0 < 2));
        job.allow_excused_fork();
        job.start_coordinator(0);
        job.start_host(2);
        job.decide(DecisionKind::Recover, true);
        job.black_out();

        job.restore_ledger(before);
        job.start_coordinator(0);
        (0..2).for_each(|host| job.start_host(host));
        job.run_for(secs(3));
        job.start_host(2);
        job.run_until_it_awaits(Awaited::OneHistory);
        job.settle_with_operator();
    });
}

#[test]
fn a_finished_job_that_is_adopted_again_after_another_has_had_steps_is_over() {
    Setup { hosts: 1, last_step: Some(5), ..Setup::default() }.play(|job| {
        job.run_until("the job has finished", |job| job.ledger().finished);
        job.black_out();
        let disk = job.back_up_disk(0);
        job.lose_disk(0);
        job.restore_ledger(LedgerBackup::EMPTY);
        job.start_all();
        job.decide(DecisionKind::Init, false);
        job.run_until("the second job has a step", |job| job.committed() == 2);

        job.black_out();
        job.restore_disk(0, &disk);
        job.restore_ledger(LedgerBackup::EMPTY);
        job.allow_excused_fork();
        job.settle();
    });
}

#[test]
fn an_earlier_jobs_fence_that_lands_in_the_emptied_store_of_the_next_is_removed_by_the_operator() {
    Setup { store: true, ..Setup::default() }.play(|job| {
        let empty_store = |job: &mut Script| {
            job.damage_store(|store| *store = StoreContents { has_folders: true, ..StoreContents::default() });
        };
        job.kill_coordinator(0);
        job.start_coordinator(0);
        let fence = job.intercept("the fence", |request| {
            matches!(request, Request::Store { request: StoreRequest::CreateRecord { record, sequence }, .. }
                if record.lineage.current().sequence == *sequence)
        });
        job.black_out();
        (0..3).for_each(|host| job.lose_disk(host));
        job.restore_ledger(LedgerBackup::EMPTY);
        empty_store(job);
        job.allow_excused_fork();
        job.start_coordinator(0);
        job.decide(DecisionKind::Init, false);
        job.kill_coordinator(0);
        job.run_for(secs(1));
        empty_store(job);
        job.release(fence);
        job.start_all();
        job.run_until_it_awaits(Awaited::MatchingStore);
        job.settle_with_operator();
    });
}

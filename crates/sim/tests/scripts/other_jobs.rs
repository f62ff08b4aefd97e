//! A ledger that is emptied, and then has another job or another generation than the hosts' disks.

use instep_protocol::coordinator::StoreRequest;
use instep_protocol::message::DecisionKind;
use instep_sim::script::{LedgerBackup, Request, Setup, secs};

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
fn a_job_that_is_adopted_again_after_another_was_created_may_wait_for_its_operator() {
    Setup { hosts: 1, cold: true, ..Setup::default() }.play(|job| {
        job.start_all();
        job.decide(DecisionKind::Init, false);
        job.run_until("the disk has a state", |job| {
            job.disk(0).record.as_ref().is_some_and(|it| it.snapshot.is_some())
        });
        job.black_out();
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

//! A ledger that is emptied, and then has another job or another generation than the hosts' disks.

use instep_protocol::coordinator::StoreRequest;
use instep_protocol::message::DecisionKind;
use instep_sim::script::{Request, Setup, secs};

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

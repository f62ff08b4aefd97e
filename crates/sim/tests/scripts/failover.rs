//! One leader takes over from another.

use instep_protocol::coordinator::StoreRequest;
use instep_protocol::message::{Answer, DecisionKind};
use instep_sim::script::{Request, Setup, secs};

#[test]
fn the_late_commit_record_of_a_dead_leader_is_fenced() {
    Setup { coordinators: 2, store: true, ..Setup::default() }.play(|job| {
        let record = job.intercept("a commit record", |request| {
            matches!(request, Request::Store { request: StoreRequest::CreateRecord { .. }, .. })
        });
        job.kill_coordinator(job.leader().unwrap());
        job.run_steps(1);
        job.release(record);
        assert_eq!(job.count("commit records that were fenced"), 1);
        job.settle();
    });
}

#[test]
fn a_job_whose_disks_are_all_lost_waits_for_its_operator() {
    Setup::default().play(|job| {
        job.run_until_committed(5);
        job.black_out();
        (0..3).for_each(|host| job.lose_disk(host));
        job.start_all();
        job.run_until_waiting_for("instep recover");
        let last = job.committed();
        job.expect_throughout(secs(30), "nothing is committed", |job| job.committed() == last);
        assert!(matches!(job.decide(DecisionKind::Recover, true), Answer::Done(_)));
        job.settle();
    });
}

//! A preemption notice is obeyed while nothing can be saved.

use instep_protocol::record::{Body, Item};
use instep_sim::script::{Request, Setup, secs};

#[test]
fn workers_in_commit_obey_their_notice_when_the_disks_fill_after_the_step_is_agreed() {
    Setup { hosts: 2, workers_per_host: 2, ..Setup::default() }.play(|job| {
        let agreement = job.intercept("a step's entry", |request| {
            matches!(request, Request::Append { item: Item::Entry(it), .. } if matches!(it.body, Body::Agree { .. }))
        });
        let last = job.committed();
        job.fill_disk(0);
        job.fill_disk(1);
        job.release(agreement);
        job.run_for(secs(1));
        assert_eq!((job.ledger().agreed.0, job.committed()), (last + 1, last));

        job.give_worker_notice(0, 0);
        job.give_notice(1);
        job.expect_throughout(secs(2), "they wait for the commit at first", |job| job.applied_on(1).len() == 2);
        job.expect_within(secs(3), "all three have left", |job| job.count("verdicts not waited for") == 3);
        job.expect_within(secs(15), "the host has left", |job| !job.is_running(1));
        job.settle();
    });
}

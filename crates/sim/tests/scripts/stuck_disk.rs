//! One stuck disk must not hold up the snapshot that the job waits for.

use instep_protocol::job_state::Item;
use instep_sim::script::{Request, Setup, ms, secs};

#[test]
fn earlier_failures_of_a_snapshot_do_not_lengthen_the_wait_for_a_stuck_disk() {
    Setup { hosts: 4, copies: 1, state_bytes: 8 << 20, ..Setup::default() }.play(|job| {
        job.run_steps(8);
        // No host may finish the repair before the disk is stuck.
        let writes = job.hold(|request| matches!(request, Request::WritePieces { .. }));
        job.lose_disk(2);
        job.lose_disk(3);
        for _ in 0..4 {
            job.run_until("a snapshot is being taken", |job| job.status().snapshotting);
            job.reset_links(1);
            job.run_at_most(ms(300), |job| !job.status().snapshotting);
        }
        assert_eq!(job.snapshot(), Some(0));
        assert!(job.ledger().commit.quorums.witnesses.contains(&job.disk_id(1)));
        job.stall_disk(0);
        job.release(writes);
        let last = job.committed();
        job.expect_within(secs(20), "the job goes on", |job| job.committed() > last + 1);
        job.settle();
    });
}

#[test]
fn a_disk_that_hung_on_its_promise_to_a_starting_leader_is_not_waited_for_a_second_time() {
    Setup::default().play(|job| {
        job.run_steps(3);
        job.black_out();
        let checkpoint = job.hold(|request| matches!(request, Request::Append { item: Item::Checkpoint(_), .. }));
        job.stall_disk(1);
        job.start_all();
        job.run_for(secs(6));
        let last = job.committed();
        job.release(checkpoint);
        job.expect_within(secs(3), "the job goes on", |job| job.committed() > last + 1);
        job.settle();
    });
}

//! A spare that can't make its copies, in a job without a store.

use instep_protocol::local::Finish;
use instep_protocol::message::{Command, ToHost};
use instep_protocol::piece::PieceKind;
use instep_sim::script::{Node, Request, Setup, secs};

#[test]
fn a_spare_that_completes_no_copy_is_not_waited_for_until_it_completes_one() {
    Setup { hosts: 2, spares: 1, state_bytes: 64, ..Setup::default() }.play(|job| {
        job.run_for(secs(3));
        let fault = job.lose_copies_towards(2);
        job.run_for(secs(1));
        let (before, old) = (job.committed(), job.snapshot());
        job.expect_throughout(secs(8), "the spare is waited for at first", |job| job.committed() == before);
        job.expect_within(secs(10), "the job goes on", |job| job.committed() > before + 30);
        assert!(job.has_logged("can't fetch from the other hosts") && job.status().copies == 2);
        job.expect_within(secs(60), "the log has stopped growing", |job| job.snapshot() > old);
        job.end(fault);
        job.expect_within(secs(5), "there are three copies", |job| job.status().copies == 3);
        job.settle();
    });
}

/// Under `advance` the members pass each step on to the spare, so it fetches only snapshots.
#[test]
fn a_spare_that_gets_the_log_and_no_snapshot_does_not_let_the_log_grow_for_ever() {
    Setup { hosts: 2, spares: 1, finish: Finish::Advance, state_bytes: 64, ..Setup::default() }.play(|job| {
        job.run_for(secs(3));
        let fault = job.lose_copies_towards(2);
        job.run_for(secs(1));
        let old = job.snapshot();
        job.expect_throughout(secs(29), "the older snapshot is kept", |job| job.snapshot() == old);
        job.expect_within(secs(60), "the log has stopped growing", |job| job.snapshot() > old);
        job.run_for(secs(1));
        job.run_until("the spare has another snapshot to copy", |job| job.status().snapshotting);
        job.end(fault);
        job.expect_within(secs(15), "there are three copies", |job| job.status().copies == 3);
        job.settle();
    });
}

#[test]
fn a_member_does_not_go_on_alone_because_its_only_spare_completes_no_copy() {
    Setup { hosts: 1, spares: 1, state_bytes: 64, timings: 2, ..Setup::default() }.play(|job| {
        job.run_for(secs(3));
        job.lose_copies_towards(1);
        job.run_for(secs(1));
        let before = (job.committed(), job.snapshot());
        job.expect_throughout(secs(60), "nothing is committed", |job| (job.committed(), job.snapshot()) == before);
        assert!(job.waiting_for().contains("can't fetch from it"), "{}", job.waiting_for());
        job.lose_disk(0);
        job.settle();
    });
}

#[test]
fn a_spare_that_is_paused_after_its_loop_does_not_hold_up_every_try_at_the_last_snapshot() {
    for store in [false, true] {
        Setup { hosts: 2, spares: 1, store, last_step: Some(30), timings: 2, ..Setup::default() }.play(|job| {
            job.make_all_wait_for_release();
            job.run_until_committed(30);
            let writes = job.hold(|request| matches!(request, Request::WritePieces { .. } | Request::Put { .. }));
            job.run_for(secs(1));
            assert!(job.snapshot() < Some(30));
            job.pause_worker(2, 0);
            // The next leader orders the snapshot again, and by then the spare waits for it too.
            job.kill_coordinator(0);
            job.release(writes);
            job.start_coordinator(0);
            job.expect_within(secs(20), "the last snapshot is saved", |job| job.snapshot() == Some(30));
            job.settle();
        });
    }
}

#[test]
fn nor_does_a_paused_worker_of_a_job_that_is_run_again_only_to_save_it() {
    Setup { hosts: 3, last_step: Some(30), timings: 1, ..Setup::default() }.play(|job| {
        let is_write = |request: Request| matches!(request, Request::WritePieces { .. });
        job.make_all_wait_for_release();
        job.run_until_committed(30);
        let writes = job.hold(is_write);
        job.run_for(secs(1));
        job.black_out();
        job.discard(writes);
        let writes = job.hold(is_write);
        job.start_all();
        job.run_until("the snapshot is ordered again", |job| job.status().snapshotting);
        job.run_for(secs(1));
        assert!(job.snapshot() < Some(30));
        job.pause_worker(2, 0);
        job.kill_coordinator(0);
        job.release(writes);
        job.start_coordinator(0);
        job.expect_within(secs(100), "the last snapshot is saved", |job| job.snapshot() == Some(30));
    });
}

#[test]
fn a_job_ends_without_a_last_snapshot_that_its_spare_cannot_copy() {
    for (hosts, is_cut_off) in [(1, true), (1, false), (2, true), (2, false)] {
        Setup { hosts, spares: 1, last_step: Some(30), timings: 2, ..Setup::default() }.play(|job| {
            job.make_all_wait_for_release();
            job.run_until_committed(25);
            // The spare stays, as one whose worker is still replaying does.
            job.pause_worker(hosts, 0);
            let old = job.snapshot();
            let order = job.intercept("the order to copy the last snapshot", |request| {
                matches!(request, Request::ToHost { message: ToHost::Copy(it), .. } if it.id.kind == PieceKind::Slice)
            });
            if is_cut_off {
                job.cut(&Vec::from_iter((0..hosts).map(Node::Host)), &[Node::Host(hosts)]);
            } else {
                job.lose_copies_towards(hosts);
            }
            job.release(order);
            job.run_until_committed(30);
            job.expect_within(secs(60), "the members' hosts have left", |job| (0..hosts).all(|it| !job.is_running(it)));
            assert!(job.count("loops finished") >= hosts as u64);
            assert!(job.ledger().finished && job.snapshot() == old);
        });
    }
}

#[test]
fn a_paused_spare_does_not_hold_up_the_last_snapshot_after_the_members_have_died() {
    Setup { hosts: 2, spares: 1, last_step: Some(30), timings: 2, ..Setup::default() }.play(|job| {
        job.make_all_wait_for_release();
        job.run_until_committed(30);
        let writes = job.hold(|request| matches!(request, Request::WritePieces { .. }));
        job.run_for(secs(1));
        job.pause_worker(2, 0);
        (0..2).for_each(|host| job.kill_worker(host, 0));
        job.kill_coordinator(0);
        job.release(writes);
        job.start_coordinator(0);
        job.expect_within(secs(100), "the last snapshot is saved", |job| job.snapshot() == Some(30));
    });
}

/// See journal/bugs/member-that-fetches-no-copy.md.
#[test]
fn a_host_that_can_fetch_no_copy_saves_snapshots_from_its_own_memory_once_it_is_a_member() {
    Setup { hosts: 2, spares: 1, state_bytes: 64, steady: true, ..Setup::default() }.play(|job| {
        job.run_for(secs(3));
        job.lose_copies_towards(2);
        job.run_until("the spare is excused", |job| job.has_logged("can't fetch from the other hosts"));
        job.run_steps(3);
        job.make_step_aside(1, 0, secs(2));
        job.run_until("the spare is a member", |job| {
            job.ledger().membership.hosts.iter().any(|it| it.host.id.disk == job.disk_id(2))
        });
        let admitted = job.committed();
        job.expect_within(secs(60), "the log has stopped growing", |job| job.snapshot() > Some(admitted));
        job.settle();
    });
}

/// See journal/bugs/newcomer-that-fetches-no-copy.md.
#[test]
fn the_step_that_admits_a_host_which_can_fetch_no_copy_is_committed() {
    Setup { hosts: 2, spares: 1, state_bytes: 64, drops_one_in: Some(1), steady: true, ..Setup::default() }.play(
        |job| {
            job.run_for(secs(3));
            job.run_into_next_step();
            job.lose_copies_towards(2);
            job.command(Command::Resize { min_workers: None, max_workers: Some(3) });
            job.run_until("the spare is a member", |job| job.ledger().membership.len() == 3);
            // It gets the step neither from the members nor for its worker, or it would write the copy from its memory.
            job.hold(|request| matches!(request, Request::Fetch { host: 2 }));
            let step = job.ledger().agreed.0;
            job.expect_within(secs(13), "the step is committed", |job| job.committed() >= step);
            job.settle();
        },
    );
}

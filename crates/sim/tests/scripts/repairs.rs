//! Repairs that meet a snapshot in progress, and repairs of a job that takes no step.

use std::collections::BTreeSet;

use instep_protocol::commit::CommitRecord;
use instep_protocol::local::Finish;
use instep_protocol::piece::{ObjectName, PieceKind};
use instep_sim::script::{Node, Request, Script, Setup, ms, secs};

/// The first slice of a snapshot has the number of the first part of a segment.
fn is_later_slice(request: Request) -> bool {
    matches!(request, Request::Put { name, .. } if name.index > 0)
}

fn is_in_store(job: &Script) -> bool {
    job.ledger().commit.needed().all(|location| job.store().objects.contains_key(&location.object))
}

fn lose_object(job: &mut Script, object: ObjectName) {
    job.damage_store(|store| drop(store.objects.remove(&object)));
}

/// How many snapshots have slices on a host's disk.
fn snapshots_on(job: &Script, host: usize) -> usize {
    let slices = job.disk(host).pieces.keys().filter(|key| key.kind == PieceKind::Slice);
    BTreeSet::from_iter(slices.map(|key| key.origin)).len()
}

/// Leaves the job below `--min-workers`, with a snapshot of its newest step.
fn lose_a_member(job: &mut Script) {
    job.run_steps(3);
    job.kill_host(0);
    job.run_for(secs(5));
}

#[test]
fn a_snapshot_from_before_a_lost_part_of_the_log_lets_no_step_be_committed() {
    Setup { store: true, finish: Finish::Advance, ..Setup::default() }.play(|job| {
        let puts = job.hold(is_later_slice);
        job.expect_within(secs(70), "a snapshot is being put", |job| job.is_holding(puts));
        job.run_steps(10);
        lose_object(job, job.ledger().commit.needed().last().unwrap().object);
        job.run_until("the loss is found", |job| job.has_logged("are lost"));
        job.run_for(secs(1));
        let step = job.ledger().commit.step;
        job.release(puts);
        job.run_until("a further step is committed", |job| job.ledger().commit.step > step);
        assert!(is_in_store(job));
        job.settle();
    });
}

#[test]
fn a_slice_that_is_lost_while_the_last_snapshot_is_being_saved_is_put_again() {
    Setup { store: true, last_step: Some(20), ..Setup::default() }.play(|job| {
        let is_last = |name: &ObjectName, index| name.step.0 == 20 && name.index == index;
        let put = job.intercept("a slice", move |it| matches!(it, Request::Put { name, .. } if is_last(&name, 2)));
        job.run_for(secs(1));
        lose_object(job, *job.store().objects.keys().find(|name| is_last(name, 1)).unwrap());
        job.release(put);
        job.run_until("it has finished", |job| job.status().finished);
        job.run_for(secs(5));
        assert!(is_in_store(job));
    });
}

#[test]
fn a_member_that_can_never_get_the_last_step_does_not_keep_the_others_from_saving_the_state() {
    Setup { spares: 1, min_workers: 3, copies: 1, steady: true, ..Setup::default() }.play(|job| {
        job.run_steps(5);
        // The spare gets no further result from hosts 0 and 1, and is admitted when the first of them is lost.
        job.cut(&[Node::Host(3)], &[0, 1].map(Node::Host));
        let fetches = job.hold(|request| matches!(request, Request::Fetch { host: 3 }));
        job.run_steps(1);
        job.lose_disk(0);
        job.run_until("the spare is admitted", |job| {
            job.ledger().membership.workers().any(|worker| worker.host.disk == job.disk_id(3))
        });
        let step = job.ledger().agreed;
        assert!(job.applied_on(3)[0] < step);
        job.lose_disk(1);
        job.damage_disk(2, |disk| disk.pieces.retain(|key, _| key.step.0 + 2 < step.0));
        job.run_for(ms(100));
        job.release(fetches);
        job.expect_within(secs(30), "the state is saved anew", |job| job.snapshot() >= Some(step.0));
        job.settle();
    });
}

#[test]
fn spares_that_can_never_get_the_last_step_do_not_hold_up_the_one_that_has_it() {
    Setup { spares: 3, store: true, steady: true, ..Setup::default() }.play(|job| {
        job.run_steps(5);
        job.cut(&[4, 5].map(Node::Host), &[0, 1, 2].map(Node::Host));
        let fetches = job.hold(|request| matches!(request, Request::Fetch { host: 4 | 5 }));
        job.run_steps(1);
        (0..3).for_each(|host| job.lose_disk(host));
        job.run_until("the spares are admitted", |job| job.ledger().newcomers.len() == 3);
        let step = job.ledger().agreed;
        job.run_until("one has the last step", |job| job.applied_on(3) == [step]);
        assert!(job.applied_on(4)[0] < step && job.applied_on(5)[0] < step);
        job.damage_store(|store| store.objects.retain(|name, _| name.step != step));
        job.damage_disk(3, |disk| disk.pieces.retain(|key, _| key.step != step));
        job.release(fetches);
        // Its replay is the only word on that result, unless a member's hash got out first.
        let (goes_on, until) = (|job: &Script| job.committed() > step.0, job.now() + secs(30));
        job.expect_within(secs(30), "its state is saved", |job| job.ledger().reserve.is_some() || goes_on(job));
        if !goes_on(job) {
            job.accept_unverified_state();
        }
        job.expect_within(until.saturating_sub(job.now()), "the job goes on", goes_on);
        job.settle();
    });
}

#[test]
fn hosts_that_come_and_go_while_the_job_waits_do_not_fill_the_disks() {
    Setup { hosts: 4, min_workers: 4, ..Setup::default() }.play(|job| {
        lose_a_member(job);
        let before = snapshots_on(job, 1);
        for _ in 0..5 {
            job.lose_disk(3);
            job.run_for(ms(500));
            job.start_host(3);
            job.run_for(secs(4));
            assert_eq!(job.status().copies, 3);
        }
        assert_eq!(snapshots_on(job, 1), before);
        job.black_out();
        job.lose_disk(1);
        job.settle_with_operator();
    });
}

/// Restarts everything, and runs until the job is ready to commit its next step.
fn restart(job: &mut Script, copies: u32) {
    job.black_out();
    job.start_all();
    job.run_until("the copies count again", |job| job.status().copies == copies);
}

#[test]
fn machines_that_keep_restarting_before_their_next_step_do_not_fill_their_disks() {
    for (hosts, copies) in [(1, 1), (5, 3)] {
        Setup { hosts, embedded: hosts == 1, min_workers: hosts as u32, ..Setup::default() }.play(|job| {
            job.run_steps(3);
            restart(job, copies);
            let step = job.ledger().agreed;
            let slices = |job: &Script, host| {
                job.disk(host).pieces.keys().filter(|key| key.kind == PieceKind::Slice && key.step == step).count()
            };
            let before = Vec::from_iter((0..hosts).map(|host| slices(job, host)));
            (0..4).for_each(|_| restart(job, copies));
            assert_eq!(job.ledger().agreed, step);
            assert_eq!(Vec::from_iter((0..hosts).map(|host| slices(job, host))), before);
            job.settle();
        });
    }
}

#[test]
fn a_restarted_host_that_has_lost_its_slices_counts_only_once_it_has_them_again() {
    Setup { min_workers: 3, ..Setup::default() }.play(|job| {
        job.run_steps(3);
        restart(job, 3);
        job.damage_disk(0, |disk| disk.pieces.clear());
        restart(job, 3);
        assert!(job.ledger().commit.needed().all(|location| job.disk(0).pieces.contains_key(&location.key)));
        job.settle();
    });
}

#[test]
fn a_learner_that_reaches_no_other_host_does_not_fill_the_disks_while_the_job_waits() {
    Setup { hosts: 4, late_hosts: 1, min_workers: 4, ..Setup::default() }.play(|job| {
        lose_a_member(job);
        let before = snapshots_on(job, 1);
        job.cut(&[Node::Host(4)], &[1, 2, 3].map(Node::Host));
        job.start_host(4);
        job.run_for(secs(90));
        assert!(snapshots_on(job, 1) <= before + 1, "{} snapshots", snapshots_on(job, 1));
        job.settle();
    });
}

#[test]
fn nothing_is_deleted_for_a_snapshot_that_no_disk_names_yet() {
    Setup { store: true, ..Setup::default() }.play(|job| {
        let ledger = job.back_up_ledger();
        job.run_steps(3);
        let first = job.snapshot();
        let is_new = move |record: &CommitRecord| record.snapshot.as_ref().map(|it| it.step.0) != first;
        let syncs = job.hold(move |request| matches!(request, Request::WriteRecord { record, .. } if is_new(record)));
        job.run_until("a new snapshot is committed", |job| job.snapshot() != first);
        job.run_for(ms(500));
        job.black_out();
        job.discard(syncs);
        // No record that is left names the new snapshot.
        job.restore_ledger(ledger);
        job.damage_store(|store| store.records.retain(|_, stored| !is_new(&stored.record)));
        let has_first_step = |host| job.disk(host).pieces.keys().any(|key| key.step.0 == 1);
        assert!((0..3).any(has_first_step), "the disks have let the log go");
        assert!(job.store().pieces().any(|key| key.step.0 == 1), "the store has let the log go");
    });
}

#[test]
fn members_that_wait_for_workers_in_their_second_loop_repair_the_snapshot_of_their_first() {
    Setup { min_workers: 3, copies: 1, first_loop: Some(5), ..Setup::default() }.play(|job| {
        job.run_until("the first loop has finished", |job| job.ledger().finished);
        job.lose_disk(2);
        job.start_host(2);
        job.expect_within(secs(8), "the second loop has taken a step", |job| job.committed() > 5);
    });
}

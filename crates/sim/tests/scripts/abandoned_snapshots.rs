//! The slices of a snapshot that was given up leave the disks without waiting for a later one.

use std::collections::BTreeSet;

use instep_protocol::message::{DecisionKind, SnapshotReport, ToLeader};
use instep_protocol::piece::PieceKind;
use instep_sim::script::{Hold, Request, Script, Setup, secs};

/// The snapshots on any of these disks that are later than the ledger's.
fn unrecorded(job: &Script, hosts: usize) -> BTreeSet<u64> {
    let keys = (0..hosts).flat_map(|host| job.disk(host).pieces.keys());
    keys.filter(|key| key.kind == PieceKind::Slice && Some(key.step.0) > job.snapshot()).map(|key| key.origin).collect()
}

/// No further snapshot is completed until the hold ends.
fn hold_snapshots(job: &mut Script) -> Hold {
    job.hold(|request| {
        matches!(request, Request::ToCoordinator { message: ToLeader::Snapshot(_, SnapshotReport::Written { .. }), .. })
    })
}

fn cut_a_snapshot_short(job: &mut Script, hosts: usize, reports: Hold) {
    job.run_until("slices are written", |job| !unrecorded(job, hosts).is_empty());
    job.black_out();
    job.discard(reports);

    let (snapshot, abandoned) = (job.snapshot(), unrecorded(job, hosts));
    job.start_all();
    job.run_until("they are deleted", |job| {
        assert_eq!(job.snapshot(), snapshot, "a later snapshot has had to fit beside them");
        unrecorded(job, hosts).is_disjoint(&abandoned)
    });
    job.settle();
}

#[test]
fn a_snapshot_that_a_blackout_has_cut_short_is_deleted_before_the_next_is_written() {
    for hosts in [1, 3] {
        Setup { hosts, state_bytes: 64, ..Setup::default() }.play(|job| {
            job.run_steps(1);
            let reports = hold_snapshots(job);
            cut_a_snapshot_short(job, hosts, reports);
        });
    }
}

#[test]
fn so_is_the_first_snapshot_after_an_accepted_loss() {
    Setup { hosts: 1, state_bytes: 64, ..Setup::default() }.play(|job| {
        job.run_steps(5);
        job.black_out();
        job.damage_disk(0, |disk| disk.pieces.retain(|key, _| key.step.0 <= 3));
        let reports = hold_snapshots(job);
        job.start_all();
        job.decide(DecisionKind::Recover, true);
        cut_a_snapshot_short(job, 1, reports);
    });
}

#[test]
fn a_second_loss_can_go_back_to_the_snapshot_from_before_the_first() {
    Setup { hosts: 1, state_bytes: 64, ..Setup::default() }.play(|job| {
        job.run_steps(5);
        job.black_out();
        job.damage_disk(0, |disk| disk.pieces.retain(|key, _| key.step.0 <= 3));
        for _ in 0..2 {
            let reports = hold_snapshots(job);
            job.start_all();
            job.decide(DecisionKind::Recover, true);
            assert!(job.snapshot().is_some(), "the job begins again");
            job.run_for(secs(5));
            job.black_out();
            job.discard(reports);
            let oldest = job.snapshot();
            job.damage_disk(0, |disk| disk.pieces.retain(|key, _| Some(key.step.0) <= oldest));
        }
        job.start_all();
        job.settle_with_operator();
    });
}

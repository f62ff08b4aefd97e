//! The slices of a snapshot that was given up leave the disks without waiting for a later one.

use std::collections::BTreeSet;

use instep_protocol::message::{SnapshotReport, ToLeader};
use instep_protocol::piece::PieceKind;
use instep_sim::script::{Request, Script, Setup};

/// The snapshots on any of these disks that are later than the ledger's.
fn unrecorded(job: &Script, hosts: usize) -> BTreeSet<u64> {
    let keys = (0..hosts).flat_map(|host| job.disk(host).pieces.keys());
    keys.filter(|key| key.kind == PieceKind::Slice && Some(key.step.0) > job.snapshot()).map(|key| key.origin).collect()
}

#[test]
fn a_snapshot_that_a_blackout_has_cut_short_is_deleted_before_the_next_is_written() {
    for hosts in [1, 3] {
        Setup { hosts, state_bytes: 64, ..Setup::default() }.play(|job| {
            job.run_steps(1);
            let reports = job.hold(|request| {
                matches!(
                    request,
                    Request::ToCoordinator { message: ToLeader::Snapshot(_, SnapshotReport::Written { .. }), .. }
                )
            });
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
        });
    }
}

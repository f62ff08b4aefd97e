//! A restart of every host of a job without a store: which copies count before there is a new snapshot.

use instep_protocol::local::Finish;
use instep_protocol::piece::PieceKind;
use instep_sim::script::{Hold, Request, Script, Setup, secs};

/// Kills every host, and keeps back the slices of any snapshot from then on.
fn kill_all(job: &mut Script, hosts: usize) -> Hold {
    job.run_steps(5);
    (0..hosts).for_each(|host| job.kill_host(host));
    job.kill_coordinator(0);
    job.run_for(secs(1));
    job.hold(|request| matches!(request, Request::WritePieces { is_log: false, .. }))
}

#[test]
fn steps_are_committed_after_a_restart_on_sound_disks_while_the_new_snapshot_is_still_being_saved() {
    for (hosts, finish) in [(1, Finish::Advance), (1, Finish::Commit), (3, Finish::Advance), (3, Finish::Commit)] {
        Setup { hosts, finish, ..Setup::default() }.play(|job| {
            let slices = kill_all(job, hosts);
            let (step, snapshot) = (job.ledger().agreed.0, job.snapshot());
            job.start_all();
            job.expect_within(secs(8), "steps are committed", |job| job.committed() > step + 3);
            assert_eq!((job.snapshot(), job.status().copies), (snapshot, hosts as u32));
            job.black_out();
            job.discard(slices);
            job.settle();
        });
    }
}

#[test]
fn no_copy_counts_on_a_restarted_disk_that_lacks_a_piece() {
    for kind in [PieceKind::Shard, PieceKind::Slice] {
        Setup::default().play(|job| {
            let slices = kill_all(job, 3);
            let lost = job.ledger().commit.needed().find(|piece| piece.key.kind == kind).unwrap().key;
            job.damage_disk(1, |disk| assert!(disk.pieces.remove(&lost).is_some()));
            job.start_all();
            job.run_steps(3);
            assert_eq!(job.status().copies, 2);
            job.release(slices);
            job.run_until("the copies are replaced", |job| job.status().copies == 3);
            job.settle();
        });
    }
}

/// The copies of the restarted hosts are confirmed, and then one disk is replaced by its older self.
#[test]
fn no_copy_counts_on_a_disk_that_is_old_at_the_second_restart() {
    for finish in [Finish::Advance, Finish::Commit] {
        Setup { finish, ..Setup::default() }.play(|job| {
            job.run_steps(2);
            let old = job.back_up_disk(1);
            let slices = kill_all(job, 3);
            job.start_all();
            job.run_steps(3);
            job.kill_host(1);
            job.restore_disk(1, &old);
            job.start_host(1);
            job.run_steps(3);
            assert_eq!(job.status().copies, 2);
            job.lose_disk(0);
            job.black_out();
            job.discard(slices);
            job.settle();
        });
    }
}

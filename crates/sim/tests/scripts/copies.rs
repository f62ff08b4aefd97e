//! The copies of the log and of snapshots on the hosts' disks, in a job without a store.

use instep_protocol::local::Finish;
use instep_protocol::message::ToHost;
use instep_protocol::piece::PieceKind;
use instep_sim::script::{Awaited, Hold, Node, Request, Script, Setup, ms, secs};

/// The fewest disks, among those of these hosts, that have a piece which the newest commit record needs.
fn fewest_copies(job: &Script, hosts: impl Iterator<Item = usize> + Clone) -> usize {
    let copies = |key| hosts.clone().filter(|host| job.disk(*host).pieces.contains_key(&key)).count();
    job.ledger().commit.needed().map(|location| copies(location.key)).min().unwrap_or(0)
}

/// Everything loses power, these disks are lost, and the job must go on without its operator.
fn survive_blackout(job: &mut Script, lost: &[usize]) {
    job.black_out();
    lost.iter().for_each(|host| job.lose_disk(*host));
    job.settle();
}

#[test]
fn a_blackout_that_loses_fewer_than_k_disks_is_survived_however_few_hosts_are_members() {
    let rows: [(usize, usize, &[usize]); 5] =
        [(1, 2, &[0]), (1, 4, &[0, 1]), (1, 4, &[0, 4]), (2, 3, &[0, 1]), (3, 2, &[1, 2])];
    for (hosts, spares, lost) in rows {
        for finish in [Finish::Commit, Finish::Advance] {
            Setup { hosts, spares, finish, state_bytes: 64, timings: 2, ..Setup::default() }.play(|job| {
                job.run_for(secs(2));
                let first = job.snapshot();
                job.expect_throughout(secs(5), "there are three copies", |job| {
                    fewest_copies(job, 0..hosts + spares) >= 3
                });
                assert!(job.snapshot() > first);
                survive_blackout(job, lost);
            });
        }
    }
}

#[test]
fn disks_that_are_late_keep_their_copies_and_stay_witnesses() {
    for (hosts, lost) in [(3, &[0][..]), (5, &[0, 4])] {
        Setup { hosts, state_bytes: 64, ..Setup::default() }.play(|job| {
            job.run_for(secs(2));
            let stalls = [1, 2].map(|host| job.stall_disk(host));
            job.expect_throughout(ms(4_500), "there are three copies", |job| fewest_copies(job, 0..hosts) >= 3);
            stalls.into_iter().for_each(|stall| job.end(stall));
            job.expect_throughout(secs(6), "there are three copies", |job| fewest_copies(job, 0..hosts) >= 3);
            survive_blackout(job, lost);
        });
    }
}

#[test]
fn disks_that_hang_are_left_out_and_count_again_as_soon_as_they_answer() {
    // With so large a state, a snapshot's backlog would excuse a disk for minutes.
    for state_bytes in [64, 12 << 30] {
        Setup { state_bytes, ..Setup::default() }.play(|job| {
            let stalls = [1, 2].map(|host| job.stall_disk(host));
            let before = job.committed();
            job.expect_within(secs(15), "the job goes on", |job| job.committed() > before + 3);
            stalls.into_iter().for_each(|stall| job.end(stall));
            job.expect_within(secs(2), "there are three copies", |job| fewest_copies(job, 0..3) == 3);
            job.run_steps(2);
            job.black_out();
            job.lose_disk(0);
            job.settle();
        });
    }
}

#[test]
fn a_lost_copy_is_replaced_on_a_spare_while_steps_go_on_and_the_old_snapshot_stays() {
    Setup { hosts: 1, spares: 3, copies: 2, ..Setup::default() }.play(|job| {
        job.run_for(secs(2));
        let snapshot = job.ledger().commit.snapshot.clone().unwrap();
        let spare = (1..4).find(|host| snapshot.replicas[0].iter().any(|it| it.disk == job.disk_id(*host))).unwrap();
        let of_snapshot = job.hold(|request| matches!(request, Request::WriteCopy { is_log: false, .. }));
        job.lose_disk(spare);
        job.expect_within(secs(1), "a new snapshot is being copied", |job| job.is_holding(of_snapshot));
        let before = job.committed();
        job.expect_within(secs(5), "steps go on", |job| {
            assert_eq!(job.snapshot(), Some(snapshot.step.0), "the old snapshot is released");
            job.committed() > before + 20
        });
        job.release(of_snapshot);
        job.expect_within(secs(1), "there are two copies", |job| fewest_copies(job, 0..4) >= 2);
        job.settle();
    });
}

#[test]
fn the_copies_on_a_disk_that_dies_under_a_live_host_are_replaced_at_once() {
    for (copies, finish) in [(3, Finish::Commit), (1, Finish::Commit), (1, Finish::Advance)] {
        // With so large a state, no snapshot is due for a minute.
        Setup { hosts: 4, copies, finish, state_bytes: 64 << 20, ..Setup::default() }.play(|job| {
            job.run_for(secs(3));
            job.fill_disk(0);
            job.damage_disk(0, |disk| disk.pieces.clear());
            job.expect_within(secs(3), "the other disks have every copy", |job| {
                fewest_copies(job, 1..4) >= copies as usize
            });
            job.run_steps(3);
            assert_eq!(job.status().copies, copies);
            job.settle();
        });
    }
}

#[test]
fn a_lone_disk_that_is_full_is_at_risk_and_not_lost() {
    Setup { hosts: 1, ..Setup::default() }.play(|job| {
        job.run_steps(3);
        job.fill_disk(0);
        job.run_for(secs(5));
        let status = job.status();
        assert!(status.survives.starts_with("AT RISK") && status.copies == 1 && !status.data_lost, "{status:?}");
        job.settle();
    });
}

#[test]
fn a_spare_that_cannot_reach_the_member_is_left_out_until_it_can() {
    Setup { hosts: 1, spares: 2, fixed_pace: true, ..Setup::default() }.play(|job| {
        job.run_for(secs(2));
        let cut = job.cut(&[Node::Host(2)], &[Node::Host(0), Node::Host(1)]);
        let before = job.committed();
        job.expect_within(secs(15), "the job goes on at its pace", |job| job.committed() > before + 80);
        assert_eq!(job.status().copies, 2);
        job.end(cut);
        job.expect_within(secs(2), "there are three copies", |job| fewest_copies(job, 0..3) == 3);
        job.settle();
    });
}

#[test]
fn a_snapshot_whose_only_copy_cannot_be_read_is_taken_again() {
    Setup { hosts: 1, spares: 1, state_bytes: 64, ..Setup::default() }.play(|job| {
        job.run_for(secs(2));
        let order = job.intercept("the order to copy a snapshot", |request| {
            matches!(request, Request::ToHost { message: ToHost::Copy(order), .. } if order.id.kind == PieceKind::Slice)
        });
        let old = job.snapshot().unwrap();
        job.damage_disk(0, |disk| disk.pieces.retain(|key, _| key.kind != PieceKind::Slice || key.step.0 == old));
        job.release(order);
        job.expect_within(secs(10), "there is a new snapshot", |job| job.snapshot() > Some(old));
        assert_eq!(fewest_copies(job, 0..2), 2);
        job.settle();
    });
}

#[test]
fn a_lost_copy_is_replaced_although_a_member_that_nobody_can_replace_dies_while_it_writes() {
    Setup { hosts: 5, min_workers: 5, copies: 2, ..Setup::default() }.play(|job| {
        job.run_steps(5);
        let old = job.snapshot();
        let writes = job.hold(|request| matches!(request, Request::WritePieces { .. }));
        job.lose_disk(0);
        job.run_until("a new snapshot is being taken", |job| job.status().snapshotting);
        job.run_for(ms(500));
        // Below `--min-workers`, silent members are not removed.
        job.power_off_host(1);
        job.power_off_host(2);
        job.release(writes);
        job.expect_within(secs(8), "the last members have saved a snapshot", |job| job.snapshot() > old);
        job.settle();
    });
}

/// Runs until the spare is told to copy a step from the only member's host, and keeps that order back.
fn intercept_the_spares_copy(job: &mut Script) -> Hold {
    job.intercept("the spare is told to copy", |request| {
        matches!(request, Request::ToHost { host: 1, message: ToHost::Copy(order), .. } if order.id.kind == PieceKind::Shard)
    })
}

#[test]
fn a_spare_that_could_not_reach_a_paused_host_counts_as_soon_as_that_host_returns() {
    Setup { hosts: 1, spares: 1, ..Setup::default() }.play(|job| {
        job.run_for(secs(3));
        // The spare must not take the member's place.
        job.pause_worker(1, 0);
        let order = intercept_the_spares_copy(job);
        let pause = job.pause_host(0);
        job.release(order);
        job.run_for(ms(2_700));
        job.end(pause);
        let last = job.committed();
        job.expect_throughout(secs(3), "every piece has both copies", |job| fewest_copies(job, 0..2) == 2);
        assert!(job.committed() > last);
        job.settle();
    });
}

/// With two members, the rule for a single copy doesn't make the step wait for the spare.
#[test]
fn a_third_copy_is_waited_for_as_soon_as_the_paused_members_return() {
    Setup { hosts: 2, spares: 1, steady: true, ..Setup::default() }.play(|job| {
        job.run_for(secs(3));
        // The spare must not take a member's place.
        job.pause_worker(2, 0);
        let order = job.intercept("the spare is told to copy", |request| {
            matches!(request, Request::ToHost { host: 2, message: ToHost::Copy(order), .. } if order.id.kind == PieceKind::Shard)
        });
        let pauses = [0, 1].map(|host| job.pause_host(host));
        job.release(order);
        job.run_for(ms(2_700));
        pauses.into_iter().for_each(|pause| job.end(pause));
        let last = job.committed();
        job.expect_throughout(secs(3), "every piece has three copies", |job| fewest_copies(job, 0..3) == 3);
        assert!(job.committed() > last);
        job.settle();
    });
}

fn is_copy_of_snapshot(request: Request) -> bool {
    matches!(request, Request::ToHost { message: ToHost::Copy(order), .. } if order.id.kind == PieceKind::Slice)
}

#[test]
fn nothing_is_committed_with_one_copy_on_a_member_that_nothing_reaches() {
    Setup { hosts: 1, spares: 1, state_bytes: 64, ..Setup::default() }.play(|job| {
        job.run_for(secs(3));
        // The spare must not take the member's place.
        job.pause_worker(1, 0);
        let order = intercept_the_spares_copy(job);
        // The member first syncs the record with the last step's hash, which would otherwise hold the next one up.
        job.run_for(ms(600));
        job.cut_towards_host(0);
        job.release(order);
        job.expect_throughout(secs(5), "every piece has both copies", |job| fewest_copies(job, 0..2) == 2);
        job.settle();
    });
}

#[test]
fn a_spare_that_is_cut_off_keeps_its_snapshot_for_half_a_minute_while_steps_go_on() {
    Setup { hosts: 2, spares: 1, state_bytes: 64, timings: 2, fixed_pace: true, ..Setup::default() }.play(|job| {
        job.run_for(secs(2));
        let order = job.intercept("the order to copy a snapshot", is_copy_of_snapshot);
        job.cut(&[Node::Host(0), Node::Host(1)], &[Node::Host(2)]);
        job.release(order);
        let (old, before) = (job.snapshot(), job.committed());
        job.expect_throughout(secs(29), "the older snapshot is kept", |job| job.snapshot() == old);
        assert!(job.committed() > before + 150);
        // The spare can't rebuild the newer steps, so the job survives one lost disk either way.
        job.expect_within(secs(10), "the log has stopped growing", |job| job.snapshot() > old);
        job.settle();
    });
}

#[test]
fn a_last_snapshot_with_one_copy_never_replaces_steps_that_all_have_two() {
    Setup { hosts: 1, spares: 1, last_step: Some(30), timings: 2, ..Setup::default() }.play(|job| {
        job.run_until_committed(25);
        let order = job.intercept("the order to copy the last snapshot", is_copy_of_snapshot);
        job.release(order);
        job.cut(&[Node::Host(0)], &[Node::Host(1)]);
        job.run_until_it_awaits(Awaited::SnapshotCopy);
        job.expect_within(secs(45), "the spare has left", |job| {
            assert!(job.disk(1).pieces.keys().any(|key| key.step.0 == 25), "the spare has let the log go");
            !job.is_running(1)
        });
        job.settle();
    });
}

#[test]
fn steps_that_wait_for_a_snapshot_do_not_wait_for_ever_for_a_spare_that_is_cut_off() {
    for (hosts, finish) in [(2, Finish::Commit), (2, Finish::Advance)] {
        Setup { hosts, spares: 1, finish, timings: 1, ..Setup::default() }.play(|job| {
            job.run_for(secs(3));
            // No copy counts after a restart, so the next commit needs a new snapshot.
            job.black_out();
            job.run_until_requests_land();
            job.cut(&Vec::from_iter((0..hosts).map(Node::Host)), &[Node::Host(hosts)]);
            job.start_all();
            let (old, before) = (job.snapshot(), job.committed());
            job.expect_throughout(secs(29), "the older snapshot is kept", |job| job.snapshot() == old);
            job.expect_within(secs(15), "the job goes on", |job| job.committed() > before + 20);
            job.settle();
        });
    }
}

#[test]
fn a_snapshot_waits_for_a_spare_that_is_silent_for_a_moment() {
    Setup { hosts: 2, spares: 1, state_bytes: 64, steady: true, ..Setup::default() }.play(|job| {
        job.run_for(secs(2));
        let order = job.intercept("the order to copy a snapshot", is_copy_of_snapshot);
        let pause = job.pause_host(2);
        job.release(order);
        let (old, before) = (job.snapshot(), job.committed());
        job.expect_throughout(secs(2), "the older snapshot is kept", |job| job.snapshot() == old);
        assert!(job.committed() > before + 5);
        job.end(pause);
        job.settle();
    });
}

#[test]
fn queued_orders_to_copy_from_a_host_that_has_died_are_all_given_anew() {
    Setup { hosts: 1, spares: 2, state_bytes: 3 << 30, timings: 2, ..Setup::default() }.play(|job| {
        job.run_for(secs(3));
        let writes = job.hold(|request| matches!(request, Request::WriteCopy { host: 2, is_log: false }));
        job.expect_within(secs(70), "one spare is late with a snapshot", |job| job.is_holding(writes));
        let old = job.snapshot();
        job.run_for(secs(2));
        job.power_off_host(0);
        job.release(writes);
        job.expect_within(secs(6), "it has copied the rest from the other", |job| job.snapshot() > old);
        job.settle();
    });
}

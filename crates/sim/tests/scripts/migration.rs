//! A job of format 4 moves to format 5 once a worker has replayed its log, and not before.

use instep_protocol::format::Format;
use instep_sim::script::{LedgerBackup, Node, Script, Setup, ms, secs};

/// Plays the script on a job that the earlier release has left with a log, without a store and with one.
fn play(setup: Setup, script: impl Fn(&mut Script)) {
    for store in [false, true] {
        Setup { store, state_bytes: 1 << 30, ..setup.clone() }.play(|job| {
            job.run_until_committed(5);
            job.black_out_in_format_4();
            assert!(job.is_all_in_format_4() && job.snapshot() < Some(5));
            script(job);
        });
    }
}

#[test]
fn a_failed_replay_leaves_everything_in_format_4_even_if_the_ledger_is_lost() {
    for is_ledger_lost in [false, true] {
        play(Setup { hosts: 1, timings: 2, ..Setup::default() }, |job| {
            if is_ledger_lost {
                job.restore_ledger(LedgerBackup::EMPTY);
            }
            job.start_all();
            job.run_until("a worker has started", |job| !job.applied_on(0).is_empty());
            (0..3).for_each(|_| job.spoil_next_replay(0, 0));
            job.run_until_waiting_for("the earlier release can still go on");
            assert!(job.is_all_in_format_4());
            job.kill_host(0);
            job.start_host(0);
            job.run_steps(3);
            assert_eq!(job.ledger().commit.format, Format::V5);
        });
    }
}

#[test]
fn a_snapshot_follows_the_first_step_so_that_the_old_log_is_not_replayed_again() {
    play(Setup { timings: 2, ..Setup::default() }, |job| {
        let last_old_step = job.ledger().commit.step.0;
        job.start_coordinator(0);
        job.run_for(secs(5));
        job.start_all();
        job.run_steps(1);
        job.expect_within(secs(10), "a new snapshot", |job| job.snapshot() > Some(last_old_step));
    });
}

/// The wait for old hosts makes a snapshot due, so it may be of the last old step.
#[test]
fn nor_is_it_replayed_again_if_all_start_at_once() {
    play(Setup { timings: 2, ..Setup::default() }, |job| {
        let old = job.ledger().agreed;
        job.start_all();
        job.run_until("the first new step", |job| job.ledger().agreed > old);
        job.expect_within(secs(10), "a new snapshot", |job| job.snapshot() >= Some(old.0));
        job.run_steps(1);
    });
}

#[test]
fn a_blackout_at_any_point_of_the_migration_loses_no_step() {
    for delay in [0, 1, 2, 4, 8, 30, 110, 130, 250] {
        play(Setup { timings: 1, ..Setup::default() }, |job| {
            job.start_all();
            job.run_until("the first entry of format 5", |job| job.ledger().format == Format::V5);
            job.run_for(ms(delay));
            job.black_out();
            job.start_all();
            job.run_steps(3);
            assert_eq!(job.ledger().commit.format, Format::V5);
        });
    }
}

#[test]
fn a_standby_follows_the_ledger_through_the_migration() {
    play(Setup { coordinators: 2, timings: 2, ..Setup::default() }, |job| {
        job.start_all();
        job.run_until("the first entry of format 5", |job| job.ledger().format == Format::V5);
        job.kill_coordinator(job.leader().unwrap());
        job.run_steps(3);
        assert!(!job.has_logged("reading it anew"));
    });
}

#[test]
fn the_migration_waits_while_a_host_of_the_earlier_release_is_alive() {
    play(Setup { timings: 1, ..Setup::default() }, |job| {
        job.start_coordinator(0);
        job.run_until("a leader", |job| job.leader().is_some());
        job.start_all();
        for _ in 0..8 {
            job.dial_from_earlier_release();
            job.run_for(ms(1_500));
        }
        assert!(job.is_all_in_format_4() && job.waiting_for().contains("the earlier release of instep on m99"));
        job.run_steps(3);

        job.kill_host(0);
        job.run_until_members(2);
        job.start_host(0);
        job.dial_from_earlier_release();
        job.expect_within(secs(4), "a joiner of the migrated job", |job| job.ledger().membership.len() == 3);
    });
}

#[test]
fn a_standby_does_not_depose_a_live_leader_that_may_be_of_the_earlier_release() {
    Setup { coordinators: 2, min_workers: 3, store: true, timings: 1, ..Setup::default() }.play(|job| {
        job.black_out_in_format_4();
        job.start_all();
        job.run_until("a leader", |job| job.leader().is_some());
        let leader = job.leader().unwrap();
        job.cut(&[Node::Coordinator(leader)], &[Node::Host(1), Node::Host(2)]);
        for _ in 0..12 {
            // So that this leader stays in format 4, as one of the earlier release does.
            job.dial_from_earlier_release();
            job.expect_throughout(secs(1), "the leader stays", |job| job.leader() == Some(leader));
        }
        assert!(job.is_all_in_format_4());
    });
}

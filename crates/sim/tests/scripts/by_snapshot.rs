//! Commits by snapshot, and the switches between those and the log.

use std::collections::VecDeque;
use std::time::Duration;

use instep_protocol::coordinator::SaveMode;
use instep_protocol::local::Finish;
use instep_protocol::message::Awaited;
use instep_protocol::status::SavedBy;
use instep_sim::script::{LedgerBackup, Ongoing, Route, Script, Setup, ms, secs};

/// A step has 528 KB and takes about 0.3 s, and the state is three times as large.
const STATE: u64 = 1_536 << 10;
const THIRD_OF_THE_LOG: u64 = 550_000;
const SNAPSHOT_TIME: Duration = Duration::from_millis(STATE * 1_000 / THIRD_OF_THE_LOG);

fn setup() -> Setup {
    Setup {
        store: true,
        finish: Finish::Advance,
        large_steps: true,
        compute: ms(300),
        state_bytes: STATE,
        steady: true,
        timings: 2,
        ..Setup::default()
    }
}

fn is_by(job: &Script, way: SavedBy) -> bool {
    job.status().saving.is_some_and(|saving| saving.by == way)
}

/// Makes the store slow, or else the disks, and runs until the job has switched and has several steps that are in no log.
fn slow_down(job: &mut Script) -> Ongoing {
    let route = if job.ledger().commit.store.is_some() { Route::Store } else { Route::Disks };
    let line = job.make_line_thin(route, THIRD_OF_THE_LOG, Duration::ZERO);
    job.expect_within(secs(20), "a snapshot commits steps", |job| job.ledger().commit.is_unlogged);
    job.run_for(SNAPSHOT_TIME * 3 / 2);
    assert!(is_by(job, SavedBy::Snapshots) && job.ledger().pending.len() > 6);
    line
}

/// Returns how many steps are agreed in this time, and the longest that one waits for its commit.
fn measure(job: &mut Script, time: Duration) -> (u64, Duration) {
    let (first, mut waiting, mut longest) = (job.ledger().agreed, VecDeque::new(), Duration::ZERO);
    job.run_at_most(time, |job| {
        let ledger = job.ledger();
        if waiting.back().is_none_or(|(step, _)| *step < ledger.agreed) {
            waiting.push_back((ledger.agreed, job.now()));
        }
        while let Some((_, since)) = waiting.pop_front_if(|(step, _)| *step <= ledger.commit.step) {
            longest = longest.max(job.now() - since);
        }
        false
    });
    (job.ledger().agreed.0 - first.0, longest)
}

#[test]
fn a_store_with_a_third_of_the_logs_rate_does_not_slow_the_steps() {
    Setup { fixed_pace: true, ..setup() }.play(|job| {
        let (unhindered, _) = measure(job, secs(30));
        assert!(is_by(job, SavedBy::Log));
        slow_down(job);
        let (steps, lag) = measure(job, secs(30));
        println!("{steps} steps in place of {unhindered}, and receipts within {lag:?}");
        assert!(steps * 100 >= unhindered * 95);
        // The next snapshot begins with a step, and each takes a few messages beside its bytes.
        assert!(lag > SNAPSHOT_TIME && lag <= 2 * SNAPSHOT_TIME + ms(600));
    });
}

#[test]
fn with_save_log_the_same_store_sets_the_pace() {
    Setup { save: SaveMode::Log, ..setup() }.play(|job| {
        job.make_line_thin(Route::Store, THIRD_OF_THE_LOG, Duration::ZERO);
        job.expect_throughout(secs(60), "every step is logged", |job| !job.ledger().commit.is_unlogged);
        assert!(job.ledger().agreed.0 < 120);
    });
}

#[test]
fn the_log_returns_without_a_gap_once_the_store_is_fast() {
    setup().play(|job| {
        for _ in 0..2 {
            let line = slow_down(job);
            job.end(line);
            job.expect_within(secs(25), "a segment is committed", |job| !job.ledger().commit.is_unlogged);
            assert!(is_by(job, SavedBy::Log));
        }
        resume_from_the_store_alone(job);
    });
}

fn resume_from_the_store_alone(job: &mut Script) {
    let committed = job.ledger().commit.step.0;
    job.black_out();
    job.restore_ledger(LedgerBackup::EMPTY);
    (0..3).for_each(|host| job.lose_disk(host));
    job.start_all();
    job.run_until_committed(committed + 3);
}

#[test]
fn the_store_alone_has_every_step_that_a_snapshot_has_committed() {
    setup().play(|job| {
        let line = slow_down(job);
        job.end(line);
        resume_from_the_store_alone(job);
    });
}

#[test]
fn neither_an_outage_nor_a_distant_store_is_slowness() {
    Setup { store_delay: ms(400), ..setup() }.play(|job| {
        for seconds in [2, 20] {
            let outage = job.stop_store();
            job.run_for(secs(seconds));
            job.end(outage);
            job.run_for(secs(10));
        }
        assert!(!job.has_logged("by snapshots"));
    });
}

#[test]
fn status_names_a_wait_only_while_no_snapshot_gets_on() {
    setup().play(|job| {
        slow_down(job);
        job.expect_throughout(2 * SNAPSHOT_TIME, "no wait is for saving", |job| {
            !job.awaits(Awaited::Snapshot) && !job.awaits(Awaited::Store)
        });
        job.stop_store();
        job.expect_within(secs(3), "the wait is named", |job| {
            job.awaits(Awaited::Snapshot) || job.awaits(Awaited::Store)
        });
    });
}

#[test]
fn a_new_leader_keeps_the_steps_that_are_in_no_log_and_goes_on_by_snapshot() {
    Setup { coordinators: 2, ..setup() }.play(|job| {
        slow_down(job);
        let agreed = job.ledger().agreed;
        job.kill_coordinator(job.leader().unwrap());
        job.expect_within(3 * SNAPSHOT_TIME, "they are committed", |job| job.ledger().commit.step >= agreed);
        assert!(job.ledger().commit.lineage.current().kept >= Some(agreed) && is_by(job, SavedBy::Snapshots));
    });
}

#[test]
fn a_restart_of_the_leader_costs_commits_by_snapshot_one_snapshots_time_at_most() {
    setup().play(|job| {
        slow_down(job);
        job.kill_coordinator(0);
        job.start_coordinator(0);
        for _ in 0..3 {
            let goal = job.committed() + 5;
            job.expect_within(3 * SNAPSHOT_TIME, "more steps are committed", |job| job.committed() >= goal);
        }
    });
}

#[test]
fn a_flush_waits_for_no_more_than_two_snapshots() {
    setup().play(|job| {
        slow_down(job);
        job.make_all_flush();
        job.expect_within(2 * SNAPSHOT_TIME + secs(1), "every step is committed", |job| {
            job.ledger().pending.is_empty()
        });
    });
}

#[test]
fn the_last_hosts_save_every_step_within_one_snapshot_of_their_notice() {
    setup().play(|job| {
        slow_down(job);
        (0..3).for_each(|host| job.give_notice(host));
        job.expect_within(2 * SNAPSHOT_TIME + secs(1), "the hosts leave", |job| {
            (0..3).all(|host| !job.is_running(host))
        });
        assert!(job.ledger().pending.is_empty());
    });
}

#[test]
fn a_tie_is_settled_by_a_replay_of_steps_that_are_in_no_log() {
    Setup { hosts: 2, ..setup() }.play(|job| {
        slow_down(job);
        let (agreed, term) = (job.ledger().agreed, job.ledger().term);
        job.make_drift(0, 0);
        job.run_until_committed(agreed.0 + 20);
        assert!(job.has_logged("drifted") && job.ledger().term == term, "no step was to be given up");
    });
}

#[test]
fn a_new_host_and_one_that_was_paused_are_admitted() {
    Setup { late_hosts: 1, ..setup() }.play(|job| {
        slow_down(job);
        let pause = job.pause_host(0);
        job.run_for(secs(10));
        job.end(pause);
        job.start_host(3);
        job.expect_within(secs(15), "all four are members", |job| job.ledger().membership.len() == 4);
        job.expect_within(secs(15), "snapshots go on", |job| is_by(job, SavedBy::Snapshots));
    });
}

#[test]
fn steps_that_end_in_commit_get_their_log_on_top_of_a_snapshot() {
    Setup { commits_one_in: Some(60), save: SaveMode::Snapshots, ..setup() }.play(|job| {
        job.make_line_thin(Route::Store, THIRD_OF_THE_LOG, Duration::ZERO);
        job.expect_within(secs(120), "a record has such a step alone", |job| {
            let commit = &job.ledger().commit;
            commit.keep_from.0 > 0
                && commit.keep_from.next() == commit.step
                && commit.logged(commit.step).is_some_and(|it| it.finishes.commit)
        });
    });
}

fn without_a_store() -> Setup {
    Setup { store: false, ..setup() }
}

#[test]
fn disks_with_a_third_of_the_logs_rate_do_not_slow_the_steps() {
    without_a_store().play(|job| {
        let (unhindered, _) = measure(job, secs(30));
        assert!(is_by(job, SavedBy::Log));
        slow_down(job);
        let (steps, lag) = measure(job, secs(30));
        println!("{steps} steps in place of {unhindered}, and receipts within {lag:?}");
        assert!(steps * 100 >= unhindered * 95);
        assert!(lag > SNAPSHOT_TIME && lag <= 2 * SNAPSHOT_TIME + ms(600));
    });
}

#[test]
fn the_log_returns_once_the_disks_are_fast_and_a_blackout_with_a_lost_disk_costs_no_commit() {
    without_a_store().play(|job| {
        let line = slow_down(job);
        job.end(line);
        job.expect_within(secs(25), "a segment is committed", |job| !job.ledger().commit.is_unlogged);
        let line = slow_down(job);
        let committed = job.status().committed.0;
        job.black_out();
        job.end(line);
        job.lose_disk(0);
        job.start_all();
        job.run_until_committed(committed + 3);
    });
}

#[test]
fn on_slow_disks_every_host_is_replaced_in_turn_and_no_step_is_given_up() {
    Setup { late_hosts: 3, ..without_a_store() }.play(|job| {
        slow_down(job);
        let term = job.ledger().term;
        for host in 0..3 {
            job.kill_host(host);
            job.lose_disk(host);
            job.run_for(secs(2));
            job.start_host(3 + host);
            job.expect_within(secs(30), "the new host is a member", |job| job.ledger().membership.len() == 3);
            let agreed = job.ledger().agreed;
            job.expect_within(secs(30), "its steps are committed", |job| job.ledger().commit.step > agreed);
        }
        assert_eq!(job.ledger().term, term);
    });
}

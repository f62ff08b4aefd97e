//! The deadline of a notice, and who may stay beyond it: the rows of the table in `protocol/src/notice.rs`.

use std::time::Duration;

use instep_protocol::coordinator::SaveMode;
use instep_protocol::local::Finish;
use instep_protocol::message::Command;
use instep_sim::script::{Route, Script, Setup, ms, secs};

const STATE: u64 = 6 << 20;
const WITHOUT_A_LOG: SaveMode = SaveMode::Every(secs(100));

fn setup(save: SaveMode) -> Setup {
    let setup = Setup { store: true, save, finish: Finish::Advance, compute: ms(300), ..Setup::default() };
    Setup { state_bytes: STATE, steady: true, fixed_pace: true, timings: 2, ..setup }
}

fn processes(job: &Script) -> [Option<usize>; 3] {
    [0, 1, 2].map(|host| job.process_of(host))
}

/// Runs for a while, in which the hosts must leave, and checks that the step which is agreed now was not given up.
fn expect_them_to_leave_with_every_step(job: &mut Script, before: [Option<usize>; 3], limit: Duration) {
    let step = job.ledger().agreed.0;
    job.expect_within(limit, "they leave", |job| (0..3).all(|host| job.process_of(host) != before[host]));
    assert!(job.committed() >= step, "steps up to {step} were given up");
    assert_eq!(job.count("flushes that failed"), 0);
}

#[test]
fn a_host_leaves_by_its_deadline_while_others_have_its_steps_and_a_snapshot_moves() {
    setup(WITHOUT_A_LOG).play(|job| {
        job.make_line_thin(Route::Store, STATE / 60, Duration::ZERO);
        job.run_for(secs(3));
        let process = job.process_of(0);
        job.give_notice(0);
        job.expect_within(secs(25), "it leaves", |job| job.process_of(0) != process);
        assert!(!job.has_logged("keep its disk"));
    });
}

#[test]
fn the_last_hosts_stay_beyond_their_deadline_while_their_snapshot_moves() {
    setup(WITHOUT_A_LOG).play(|job| {
        job.make_line_thin(Route::Store, STATE / 40, Duration::ZERO);
        job.run_for(secs(3));
        let before = processes(job);
        (0..3).for_each(|host| job.give_notice(host));
        job.expect_throughout(secs(30), "they stay", |job| processes(job) == before);
        expect_them_to_leave_with_every_step(job, before, secs(90));
    });
}

#[test]
fn the_last_hosts_wait_for_a_store_that_is_away_until_their_deadline() {
    for save in [SaveMode::Log, WITHOUT_A_LOG] {
        setup(save).play(|job| {
            let (before, outage) = (processes(job), job.stop_store());
            job.run_for(secs(2));
            (0..3).for_each(|host| job.give_notice(host));
            job.run_for(secs(15));
            job.end(outage);
            expect_them_to_leave_with_every_step(job, before, secs(20));
        });
    }
}

#[test]
fn they_are_out_in_time_if_it_stays_away() {
    for save in [SaveMode::Log, WITHOUT_A_LOG] {
        setup(save).play(|job| {
            let before = processes(job);
            job.stop_store();
            job.run_for(secs(2));
            (0..3).for_each(|host| job.give_notice(host));
            job.expect_within(secs(25), "they leave", |job| (0..3).all(|host| job.process_of(host) != before[host]));
        });
    }
}

#[test]
fn the_last_hosts_have_no_deadline_if_they_are_evicted() {
    for save in [SaveMode::Log, WITHOUT_A_LOG] {
        setup(save).play(|job| {
            let (before, outage) = (processes(job), job.stop_store());
            job.run_for(secs(2));
            for host in Vec::from_iter(job.ledger().membership.hosts.iter().map(|crew| crew.host.id)) {
                job.command(Command::Evict(host.to_string()));
            }
            job.run_for(secs(45));
            job.end(outage);
            expect_them_to_leave_with_every_step(job, before, secs(30));
        });
    }
}

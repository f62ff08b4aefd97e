//! A spare with a large state, which stays a step behind the saved hashes in a job without a store.

use std::time::Duration;

use instep_protocol::local::Finish;
use instep_protocol::message::Command;
use instep_sim::script::{Script, Setup, ms, secs};

/// Plays `script` at several moments of a step, with a spare that hashes seldom.
fn play(setup: Setup, script: impl Fn(&mut Script)) {
    for finish in [Finish::Commit, Finish::Advance] {
        for moment in (0..6).map(|index| ms(13) * index) {
            Setup { spares: 1, state_bytes: 15 << 30, finish, timings: 1, ..setup.clone() }.play(|job| {
                job.run_steps(30);
                job.run_for(moment);
                script(job);
            });
        }
    }
}

fn hosts(hosts: usize) -> Setup {
    Setup { hosts, copies: 2, ..Setup::default() }
}

fn expect_steps_within(job: &mut Script, limit: Duration) {
    let before = job.committed();
    job.expect_within(limit, "the job goes on", |job| job.committed() > before + 5);
}

#[test]
fn it_is_admitted_when_the_job_needs_it_to_reach_its_minimum() {
    for does_leader_restart in [false, true] {
        play(Setup { min_workers: 3, ..hosts(3) }, |job| {
            job.kill_worker(0, 0);
            job.kill_host(0);
            if does_leader_restart {
                job.kill_coordinator(0);
                job.start_coordinator(0);
            }
            expect_steps_within(job, secs(120));
            job.settle();
        });
    }
}

#[test]
fn it_takes_over_from_members_that_all_have_notice() {
    play(hosts(2), |job| {
        (0..2).for_each(|host| job.give_notice(host));
        job.run_for(secs(5));
        expect_steps_within(job, secs(120));
        job.settle();
    });
}

#[test]
fn it_is_not_believed_if_it_has_drifted_and_the_members_die() {
    play(hosts(2), |job| {
        job.make_drift(2, 0);
        job.run_steps(3);
        (0..2).for_each(|host| job.kill_worker(host, 0));
        expect_steps_within(job, secs(120));
        job.settle();
    });
}

#[test]
fn it_ends_with_the_job_although_the_members_die_at_a_stop() {
    for delay in [None, Some(ms(0)), Some(ms(30)), Some(ms(100))] {
        play(hosts(2), |job| {
            job.command(Command::Stop);
            if let Some(delay) = delay {
                job.run_for(delay);
                for host in 0..2 {
                    if !job.applied_on(host).is_empty() {
                        job.kill_worker(host, 0);
                    }
                }
            }
            job.settle();
        });
    }
}

#[test]
fn it_ends_with_the_job_although_the_members_die_at_the_last_step() {
    for first_loop in [None, Some(50)] {
        play(Setup { last_step: Some(60), first_loop, ..hosts(2) }, |job| {
            job.run_until("the loop's last step is agreed", |job| job.ledger().agreed.0 >= first_loop.unwrap_or(60));
            (0..2).for_each(|host| job.kill_worker(host, 0));
            job.settle();
        });
    }
}

#[test]
fn it_keeps_every_step_if_the_last_member_is_lost_after_the_others() {
    play(hosts(3), |job| {
        (0..2).for_each(|host| job.kill_worker(host, 0));
        job.run_for(ms(40));
        job.lose_disk(2);
        job.run_for(secs(30));
        job.settle();
    });
}

#[test]
fn it_ends_with_a_job_whose_loops_end_undisturbed() {
    for first_loop in [None, Some(50)] {
        play(Setup { last_step: Some(60), first_loop, ..hosts(2) }, |job| {
            job.expect_within(secs(120), "the job is finished", |job| job.ledger().finished);
            job.settle();
        });
    }
}

#[test]
fn it_leaves_after_its_notice_at_a_stop() {
    play(hosts(4), |job| {
        job.give_notice(4);
        job.command(Command::Stop);
        job.expect_within(secs(30), "the worker has left", |job| job.applied_on(4).is_empty());
        job.settle();
    });
}

//! `instep require`.

use instep_protocol::coordinator::SaveMode;
use instep_protocol::local::Finish;
use instep_protocol::message::Command;
use instep_sim::script::{Script, Setup, secs};

const REPLACED: &str = "hosts that left for a version";

/// Hosts that are started again after they have left have the new version too.
fn require(job: &mut Script) {
    job.set_program_version("new");
    job.command(Command::Require("new".into()));
    job.run_until("the ledger has it", |job| job.ledger().rollout.is_some());
}

fn are_all_new(job: &Script, hosts: usize) -> bool {
    let status = job.status();
    status.hosts.len() == hosts && status.hosts.iter().all(|host| host.program_version.is_some())
}

#[test]
fn one_new_host_replaces_a_fleet_in_turn_and_no_step_is_short_of_workers() {
    let setup = || Setup { late_hosts: 1, min_workers: 3, finish: Finish::Advance, store: true, ..Setup::default() };
    for setup in [setup(), Setup { store: false, ..setup() }, Setup { save: SaveMode::Every(secs(600)), ..setup() }] {
        setup.play(|job| {
            require(job);
            job.run_for(secs(3));
            assert_eq!(job.count(REPLACED), 0);
            job.start_host(3);
            job.expect_within(secs(100), "every host is new", |job| {
                assert!(job.ledger().can_step());
                are_all_new(job, 4)
            });
            assert!(job.count(REPLACED) == 3 && job.count("reloads after steps were given up") == 0);
        });
    }
}

#[test]
fn a_full_job_tries_a_successor_in_the_place_of_an_old_member() {
    Setup { spares: 1, late_hosts: 1, min_workers: 3, store: true, ..Setup::default() }.play(|job| {
        require(job);
        job.start_host(4);
        job.expect_within(secs(100), "every host is new", |job| {
            assert!(job.ledger().can_step() && job.ledger().membership.len() <= 3);
            are_all_new(job, 5)
        });
    });
}

#[test]
fn a_rollout_outlasts_its_leader() {
    Setup { coordinators: 2, late_hosts: 1, store: true, ..Setup::default() }.play(|job| {
        require(job);
        job.start_host(3);
        job.run_until("a host has left", |job| job.ledger().rollout.as_ref().unwrap().replaced_hosts == 1);
        job.kill_coordinator(job.leader().unwrap());
        job.expect_within(secs(100), "every host is new", |job| are_all_new(job, 4));
    });
}

#[test]
fn a_version_that_fails_in_its_first_steps_replaces_nobody() {
    for spares in [0, 1] {
        Setup { spares, late_hosts: 1, store: true, ..Setup::default() }.play(|job| {
            require(job);
            let new = 3 + spares;
            for _ in 0..3 {
                job.start_host(new);
                let disk = job.disk_id(new);
                job.run_until("it is a member", |job| {
                    job.ledger().membership.hosts.iter().any(|crew| crew.host.id.disk == disk)
                });
                job.run_steps(3);
                job.kill_host(new);
                job.run_steps(20);
                assert!(job.count(REPLACED) == 0 && job.ledger().membership.len() == 3);
            }
        });
    }
}

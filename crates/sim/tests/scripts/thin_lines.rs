//! Hosts whose network has become slow.

use instep_protocol::delegation::Grouping;
use instep_protocol::local::Finish;
use instep_sim::script::{Costs, Script, Setup, ms, secs};

/// A step's bytes take a second or two at this rate.
const THIN: u64 = 1 << 20;

fn fleet(hosts: usize) -> Setup {
    let (finish, compute) = (Finish::Advance, ms(300));
    Setup { hosts, store: true, large_steps: true, finish, compute, steady: true, timings: 2, ..Setup::default() }
}

fn members(job: &Script) -> usize {
    job.ledger().membership.len()
}

fn is_kept_out(job: &Script, host: usize) -> bool {
    let is_member = job.ledger().membership.hosts.iter().any(|it| it.host.id.disk == job.disk_id(host));
    !is_member && job.status().hosts.iter().any(|it| it.thin_line.is_some())
}

#[test]
fn a_host_with_a_thin_line_is_named_and_stays_out_until_the_line_has_healed() {
    fleet(6).play(|job| {
        let began = job.committed();
        job.run_for(secs(20));
        let calm = job.committed() - began;
        assert_eq!(job.count("echoes between hosts"), 0);
        let fault = job.throttle_host(2, THIN);
        job.expect_within(secs(15), "the host is out", |job| is_kept_out(job, 2));
        assert!(job.has_logged("carries only 8.4 Mbit/s"));
        let before = job.committed();
        job.expect_throughout(secs(20), "only it is out", |job| members(job) == 5);
        assert!(job.committed() - before >= calm * 85 / 100, "{} steps, of {calm}", job.committed() - before);
        job.end(fault);
        job.expect_within(secs(10), "it is back", |job| members(job) == 6);
    });
}

/// Every few seconds another of these hosts is lost and replaced, until `is_done`. Returns whether that came true.
fn preempt_until(job: &mut Script, hosts: std::ops::Range<usize>, is_done: impl Fn(&mut Script) -> bool) -> bool {
    hosts.into_iter().any(|host| {
        job.run_for(secs(3));
        job.kill_host(host);
        job.run_for(secs(1));
        job.start_host(host);
        is_done(job)
    })
}

#[test]
fn a_thin_line_is_removed_although_preemptions_let_no_step_end() {
    fleet(12).play(|job| {
        job.run_steps(5);
        job.throttle_host(0, THIN / 32);
        assert!(preempt_until(job, 1..6, |job| is_kept_out(job, 0)), "it is still a member");
        job.run_steps(10);
    });
}

#[test]
fn status_gives_both_rates_when_all_lines_are_too_thin_for_the_gaps_between_preemptions() {
    fleet(12).play(|job| {
        job.run_steps(5);
        let faults = Vec::from_iter((0..12).map(|host| job.throttle_host(host, THIN / 8)));
        let is_warned =
            |job: &mut Script| job.status().warnings.iter().any(|it| it.contains("exchanges, one in about"));
        assert!(preempt_until(job, 1..6, is_warned), "{:?}", job.status().warnings);
        assert!(!job.has_logged("so a step went on"));
        faults.into_iter().for_each(|fault| job.end(fault));
        job.run_steps(3);
        assert!(!is_warned(job));
    });
}

#[test]
fn it_stays_out_under_a_new_leader_but_comes_back_when_the_job_needs_it() {
    Setup { coordinators: 2, min_workers: 4, ..fleet(5) }.play(|job| {
        job.throttle_host(2, THIN);
        job.run_until("the host is out", |job| is_kept_out(job, 2));
        job.kill_coordinator(job.leader().unwrap());
        job.expect_throughout(secs(10), "it stays out", |job| members(job) == 4);
        job.kill_host(0);
        job.run_steps(10);
        assert_eq!(members(job), 4);
    });
}

#[test]
fn a_host_that_the_job_cannot_spare_is_only_named() {
    Setup { min_workers: 4, ..fleet(4) }.play(|job| {
        job.throttle_host(1, THIN);
        job.expect_throughout(secs(20), "all are members", |job| members(job) == 4);
        assert!(job.has_logged("steps wait for the network"));
    });
}

#[test]
fn nobody_is_removed_when_all_lines_are_thin_and_the_tests_become_rare() {
    fleet(4).play(|job| {
        (0..4).for_each(|host| _ = job.throttle_host(host, 2 * THIN));
        job.expect_throughout(secs(100), "all are members", |job| members(job) == 4);
        // Four surveys, in each of which four hosts try three peers.
        assert!((12..=48).contains(&job.count("echoes between hosts")), "{}", job.count("echoes between hosts"));
    });
}

#[test]
fn a_host_whose_processor_is_starved_is_tested_and_stays() {
    fleet(6).play(|job| {
        job.starve_host(2, Costs { message: ms(10), handshake: ms(20) });
        job.expect_throughout(secs(40), "all are members", |job| members(job) == 6);
        assert!(job.count("echoes within a host") > 0, "its line was never in question");
        assert!(!job.has_logged("carries only"));
    });
}

#[test]
fn in_a_wide_fleet_one_survey_of_a_sample_finds_the_thin_line() {
    const HOSTS: usize = 150;
    let grouping = Grouping { from_hosts: 64, ..Grouping::default() };
    for host in [0, 77, HOSTS - 1] {
        Setup { grouping, timings: 1, ..fleet(HOSTS) }.play(|job| {
            job.throttle_host(host, THIN);
            job.expect_within(secs(20), "a host is out", |job| members(job) < HOSTS);
            job.run_steps(3);
            assert!(is_kept_out(job, host) && members(job) == HOSTS - 1);
            assert!(job.count("echoes between hosts") + job.count("echoes within a host") < 200);
        });
    }
}

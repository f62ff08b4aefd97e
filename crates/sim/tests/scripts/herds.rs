//! Many hosts that need the state at once. See journal/herds.md.

use std::ops::Range;

use instep_protocol::local::Finish;
use instep_protocol::message::DecisionKind;
use instep_sim::script::{Request, Script, Setup, ms, secs};

const STATE_BYTES: u64 = 16 << 20;

fn fleet(hosts: usize, late_hosts: usize) -> Setup {
    let (finish, compute, state_bytes) = (Finish::Advance, ms(400), STATE_BYTES);
    Setup { hosts, late_hosts, store: true, finish, compute, state_bytes, steady: true, timings: 1, ..Setup::default() }
}

/// Starts the hosts over two seconds. They must all be members within `seconds` and five epochs.
#[track_caller]
fn gather(job: &mut Script, hosts: Range<usize>, members: usize, seconds: u64) {
    let (began, read) = (job.now(), job.count("bytes that hosts asked the store for"));
    let epoch = job.ledger().epoch();
    for turn in 0..20 {
        hosts.clone().skip(turn).step_by(20).for_each(|host| job.start_host(host));
        job.run_for(ms(100));
    }
    let (first, last) = (job.disk_id(hosts.start), job.disk_id(hosts.end - 1));
    job.expect_within(secs(seconds) - (job.now() - began), "all are members", |job| {
        let membership = &job.ledger().membership;
        let is_member = |disk| membership.hosts.iter().any(|it| it.host.id.disk == disk);
        membership.len() == members && is_member(first) && is_member(last)
    });
    let epochs = job.ledger().history.iter().filter(|note| note.epoch > epoch).count();
    let states = (job.count("bytes that hosts asked the store for") - read) as f64 / STATE_BYTES as f64;
    println!("gathered in {:.2?} and {epochs} epochs; the store served {states:.2} states", job.now() - began);
    assert!(epochs <= 5 && states <= 3.);
}

#[test]
fn a_thousand_new_hosts_replace_an_emptied_pool_and_read_the_store_about_once() {
    fleet(3, 1_000).play(|job| {
        job.run_steps(8);
        (0..3).for_each(|host| job.power_off_host(host));
        job.run_for(secs(10));
        gather(job, 3..1_003, 1_000, 15);
    });
}

#[test]
fn a_new_job_gathers_its_hosts_without_the_store() {
    Setup { cold: true, ..fleet(100, 0) }.play(|job| {
        job.start_coordinator(0);
        job.decide(DecisionKind::Init, false);
        gather(job, 0..100, 100, 6);
    });
}

#[test]
fn a_wave_of_three_quarters_is_back_within_seconds_by_either_way() {
    for prefers_frozen_states in [false, true] {
        Setup { prefers_frozen_states, ..fleet(16, 48) }.play(|job| {
            job.run_steps(8);
            gather(job, 16..64, 64, 6);
            assert_eq!(job.count("frozen states loaded") > 0, prefers_frozen_states);
        });
    }
}

#[test]
fn followers_do_without_a_root_that_dies_is_paused_or_is_cut_off() {
    for fault in ["power", "pause", "cut"] {
        fleet(2, 12).play(|job| {
            job.run_steps(8);
            (0..2).for_each(|host| job.power_off_host(host));
            job.run_for(secs(5));
            let reads = job.hold(|request| matches!(request, Request::Fetch { host: 2 }));
            job.start_host(2);
            job.run_until("the root has begun", |job| job.is_holding(reads));
            (3..14).for_each(|host| job.start_host(host));
            let (loads, step) = (job.count("snapshots loaded"), job.committed());
            job.expect_throughout(secs(3), "all wait for the root", |job| job.count("snapshots loaded") == loads);
            match fault {
                "power" => job.power_off_host(2),
                "pause" => drop(job.pause_host(2)),
                _ => drop(job.isolate_host(2)),
            }
            job.expect_within(secs(10), "the others go on", |job| job.committed() > step);
            assert_eq!(job.ledger().membership.len(), 11);
            job.settle();
        });
    }
}

#[test]
fn each_group_of_a_series_of_waves_is_back_within_four_seconds() {
    Setup { coordinators: 3, store_delay: ms(150), large_steps: true, ..fleet(32, 64) }.play(|job| {
        let (mut running, mut next) = (0..32, 32);
        for lost in [8, 24, 32] {
            job.run_steps(12);
            running.by_ref().take(lost).for_each(|host| job.power_off_host(host));
            job.run_for(secs(10));
            let began = job.now();
            (next..next + lost).for_each(|host| job.start_host(host));
            next += lost;
            running.end = next;
            let disks = Vec::from_iter(running.clone().map(|host| job.disk_id(host)));
            job.expect_within(secs(4), "the group is back", |job| {
                let hosts = &job.ledger().membership.hosts;
                hosts.len() == 32 && hosts.iter().all(|it| disks.contains(&it.host.id.disk))
            });
            println!("{lost} hosts were back in {:.2?}", job.now() - began);
        }
    });
}

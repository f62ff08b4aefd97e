//! Limits that adapt must not feed themselves, and must still do what they adapt for.

use std::ops::Range;
use std::time::Duration;

use instep_protocol::delegation::Grouping;
use instep_protocol::local::Finish;
use instep_sim::script::{Script, Setup, ms, secs};

fn fleet(hosts: usize) -> Setup {
    let fleet = Setup { hosts, store: true, finish: Finish::Advance, compute: ms(300), ..Setup::default() };
    Setup { grouping: Grouping::default(), steady: true, fixed_pace: true, timings: 2, ..fleet }
}

fn members(job: &Script) -> usize {
    job.ledger().membership.len()
}

/// Has the worker of host 2 leave for a moment, so that its next step is a first one.
fn step_out(job: &mut Script) {
    job.run_steps(5);
    job.make_step_aside(2, 0, secs(2));
    job.run_until("it is out", |job| members(job) == 2);
}

/// Has that worker take this long for its next step, and runs until it has been admitted and removed again. Returns for how
/// long it was a member.
fn come_and_go(job: &mut Script, time: Duration) -> Duration {
    job.make_slow_once(2, 0, time);
    job.expect_within(secs(600), "it is admitted", |job| members(job) == 3);
    let admitted = job.now();
    job.expect_within(secs(32), "it is removed", |job| members(job) == 2);
    job.now() - admitted
}

#[test]
fn a_worker_that_needs_ever_longer_is_waited_for_half_a_minute_at_most_and_ever_more_seldom() {
    Setup { timings: 1, ..fleet(3) }.play(|job| {
        step_out(job);
        for seconds in [3, 6, 12, 22, 28, 45, 50, 50, 50, 50, 50] {
            come_and_go(job, secs(seconds));
        }
        assert!(job.has_logged("(limit 30"));
        job.expect_throughout(secs(200), "it stays out", |job| members(job) == 2);
    });
}

#[test]
fn a_joiner_that_compiles_for_a_minute_once_holds_nobody_up_and_then_gets_in() {
    fleet(3).play(|job| {
        step_out(job);
        assert!(come_and_go(job, secs(60)) < secs(2));
        job.expect_within(secs(62), "it is admitted", |job| members(job) == 3);
        job.expect_throughout(secs(10), "it stays", |job| members(job) == 3);
    });
}

#[test]
fn a_joiner_whose_first_step_always_takes_twenty_seconds_gets_in_too() {
    Setup { timings: 1, ..fleet(3) }.play(|job| {
        step_out(job);
        (0..5).for_each(|_| _ = come_and_go(job, secs(20)));
        job.make_slow_once(2, 0, secs(20));
        job.expect_within(secs(30), "it is admitted", |job| members(job) == 3);
        job.expect_throughout(secs(40), "it stays", |job| members(job) == 3);
    });
}

/// These hosts stand still together, and wake one after another.
fn stall(job: &mut Script, hosts: Range<usize>, time: Duration, apart: Duration) {
    let pauses = Vec::from_iter(hosts.map(|host| job.pause_host(host)));
    job.run_for(time);
    for pause in pauses {
        job.end(pause);
        job.run_for(apart);
    }
    job.run_for(ms(1_500));
}

/// Two stalls of the whole fleet earn the longest slack, and remove nobody.
fn play_after_two_stalls(setup: Setup, script: impl Fn(&mut Script)) {
    setup.play(|job| {
        job.run_steps(10);
        let epoch = job.ledger().epoch();
        stall(job, 0..setup.hosts, ms(1_800), Duration::ZERO);
        stall(job, 0..setup.hosts, ms(3_500), Duration::ZERO);
        assert_eq!(job.ledger().epoch(), epoch);
        script(job);
    });
}

#[test]
fn a_loss_after_two_stalls_of_the_fleet_costs_two_seconds() {
    for lost in [1, 3] {
        play_after_two_stalls(fleet(10), |job| {
            (0..lost).for_each(|host| job.power_off_host(host));
            job.expect_within(ms(2_200), "they are removed", |job| members(job) == 10 - lost);
        });
    }
}

#[test]
fn nor_does_a_hung_worker_or_a_lost_leader_cost_ten() {
    play_after_two_stalls(fleet(10), |job| {
        job.hang_worker(4, 0);
        job.expect_within(secs(4), "it is removed", |job| members(job) == 9);
    });
    play_after_two_stalls(Setup { coordinators: 2, ..fleet(10) }, |job| {
        let step = job.ledger().agreed.0 + 2;
        job.power_off_coordinator(job.leader().unwrap());
        job.expect_within(secs(5), "the job goes on", |job| job.committed() >= step);
    });
}

#[test]
fn hosts_that_stall_together_once_more_are_not_removed_even_if_they_wake_apart() {
    for stalled in [10, 7] {
        play_after_two_stalls(fleet(10), |job| {
            let epoch = job.ledger().epoch();
            stall(job, 0..stalled, secs(6), ms(100));
            job.run_steps(3);
            assert_eq!(job.ledger().epoch(), epoch);
        });
    }
}

#[test]
fn the_group_of_a_delegate_that_is_lost_in_a_stall_outlasts_the_fall_of_the_slack() {
    let grouping = Grouping { from_hosts: 8, group_size: 8, ..Grouping::default() };
    Setup { grouping, ..fleet(24) }.play(|job| {
        job.run_steps(10);
        stall(job, 0..24, ms(1_800), Duration::ZERO);
        job.run_until("all have delegates", |job| (0..24).all(|host| job.delegate_of(host).is_some()));
        let lost = job.delegate_of(5).unwrap();
        let pauses = Vec::from_iter((0..24).filter(|host| *host != lost).map(|host| job.pause_host(host)));
        job.power_off_host(lost);
        job.run_for(ms(1_900));
        pauses.into_iter().for_each(|pause| job.end(pause));
        job.expect_within(secs(3), "it is removed", |job| members(job) < 24);
        job.expect_throughout(secs(3), "the others stay", |job| members(job) == 23);
    });
}

#[test]
fn a_worker_that_stays_aside_has_no_deadline_and_is_named_after_ten_minutes() {
    Setup { compute: secs(5), timings: 1, ..fleet(3) }.play(|job| {
        job.make_step_aside(2, 0, secs(700));
        job.run_for(secs(590));
        assert!(job.status().warnings.is_empty());
        job.run_for(secs(40));
        assert!(job.status().warnings.iter().any(|it| it.contains("on m2/") && it.contains("in `aside`")));
        job.run_until_members(3);
        assert!(job.status().warnings.is_empty());
    });
}

//! The rates and deadlines that go with tests of real processes, on a clock that no busy machine can slow.
//!
//! Each script names its test in `tests/`.

use std::time::Duration;

use instep_protocol::Step;
use instep_protocol::message::{Answer, Command};
use instep_protocol::trace::Trace;
use instep_sim::script::{Script, Setup, ms, secs};

/// A worker that computes nothing, on a disk and a store that take 5 ms for a write.
fn hurried() -> Setup {
    let (compute, delay) = (ms(1), ms(5));
    Setup { compute, disk_delay: delay, store_delay: delay, fixed_pace: true, timings: 1, ..Setup::default() }
}

#[track_caller]
fn expect_steps_within(job: &mut Script, steps: u64, limit: Duration) {
    let goal = job.committed() + steps;
    job.expect_within(limit, &format!("step {goal} is committed"), |job| job.committed() >= goal);
}

/// `test_the_store_does_not_grow_with_the_number_of_steps`, `test_disks_and_the_store_hold_far_less_than_the_whole_log`
#[test]
fn a_job_with_a_store_keeps_its_rate_as_it_ages() {
    Setup { hosts: 2, store: true, state_bytes: 64, ..hurried() }.play(|job| {
        (0..5).for_each(|_| expect_steps_within(job, 600, secs(56)));
    });
}

/// `test_every_kind_after_thousands_of_good_steps`
#[test]
fn two_hosts_without_a_store_keep_their_rate() {
    Setup { hosts: 2, workers_per_host: 2, state_bytes: 32, ..hurried() }
        .play(|job| expect_steps_within(job, 2_000, secs(200)));
}

/// `test_the_ledger_does_not_grow_with_the_age_of_the_job`
#[test]
fn a_job_on_etcd_keeps_its_rate_as_it_ages() {
    Setup { hosts: 1, etcd: true, state_bytes: 32, ..hurried() }.play(|job| expect_steps_within(job, 2_000, secs(240)));
}

/// `test_steps_that_an_operator_gave_up_stay_given_up_when_their_disk_turns_up`
#[test]
fn a_lone_host_without_a_store_keeps_its_rate() {
    Setup { hosts: 1, state_bytes: 64, ..hurried() }.play(|job| expect_steps_within(job, 400, secs(60)));
}

/// `test_a_long_log_of_many_shards_fits_an_etcd_with_default_limits`
#[test]
fn a_leader_that_restarts_on_a_long_log_keeps_the_rate() {
    Setup { hosts: 6, min_workers: 6, copies: 6, etcd: true, state_bytes: 20 << 20, ..hurried() }.play(|job| {
        let began = job.now();
        (0..14).for_each(|_| expect_steps_within(job, 10, secs(45)));
        assert!(job.committed() - job.snapshot().unwrap_or(0) >= 135, "the log is short");
        job.kill_coordinator(0);
        job.start_coordinator(0);
        expect_steps_within(job, 10, secs(45));
        assert!(job.now() - began < secs(300));
    });
}

/// `test_a_lost_leader_is_replaced_within_1_5_s_and_nobody_is_removed`
#[test]
fn a_lost_leader_is_replaced_within_one_and_a_half_seconds() {
    let setup = Setup { coordinators: 3, workers_per_host: 2, compute: ms(10), steady: true, timings: 4, ..hurried() };
    for is_killed in [true, false] {
        setup.play(|job| {
            let epoch = job.status().epoch;
            for _ in 0..3 {
                job.run_steps(20);
                let leader = job.leader().unwrap();
                if is_killed {
                    job.kill_coordinator(leader);
                } else {
                    job.pause_coordinator(leader);
                }
                expect_steps_within(job, 2, ms(1_500));
                job.end_all_faults();
                job.start_all();
            }
            job.run_steps(20);
            assert_eq!(job.status().epoch, epoch);
        });
    }
}

/// `test_a_timeline_of_steps_to_come_tells_the_straggler_from_negotiation`
#[test]
fn a_timeline_tells_the_straggler_from_negotiation() {
    const STEPS: u32 = 20;
    Setup { hosts: 2, workers_per_host: 2, steady: true, timings: 4, ..hurried() }.play(|job| {
        let dawdle = |job: &mut Script| {
            // In the middle of a step, so that it is the next one that is slow on both hosts.
            job.run_for(ms(50));
            (0..2).for_each(|host| job.make_slow_to_finish_once(host, 0, ms(100) * (host as u32 + 1)));
            job.run_steps(1);
        };
        (0..12).for_each(|_| dawdle(job));
        let first = job.committed() + 1;
        (0..STEPS).for_each(|_| dawdle(job));
        let mut traces = Vec::new();
        while traces.len() < STEPS as usize {
            let next = Step(first + traces.len() as u64);
            let Answer::Timeline(page) = job.ask(Command::Timeline(next)) else { panic!("there is no timeline") };
            assert_eq!(page.steps[0].step, next);
            traces.extend(page.steps);
        }
        traces.truncate(STEPS as usize);
        let mean = |part: fn(&Trace) -> Duration| traces.iter().map(|it| part(it)).sum::<Duration>() / STEPS;
        assert!(traces.iter().all(|trace| trace.closed[1].0.disk == job.disk_id(1)));
        assert!(mean(|trace| trace.closed[1].1 - trace.opened) > ms(190));
        assert!(mean(|trace| trace.closed[1].1 - trace.closed[0].1) > ms(50));
        assert!(mean(|trace| trace.sealed.saturating_sub(trace.closed[1].1)) < ms(20));
    });
}

/// `test_a_trace_sizes_the_fleet`, `test_faults_on_workers`
#[test]
fn newcomers_are_members_within_two_seconds() {
    for store in [true, false] {
        let fleet = Setup { hosts: 2, late_hosts: 2, workers_per_host: 2, store, ..hurried() };
        Setup { compute: ms(60), state_bytes: 200_000, steady: true, timings: 4, ..fleet }.play(|job| {
            job.run_for(secs(1));
            job.start_all();
            job.expect_within(secs(2), "all are members", |job| job.ledger().membership.len() == 8);
        });
    }
}

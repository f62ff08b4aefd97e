//! The shares of an additive job follow each member's speed.

use std::time::Duration;

use instep_protocol::cursor::Samples;
use instep_protocol::local::Finish;
use instep_sim::script::{Script, Setup, ms, secs};

fn fleet(hosts: usize) -> Setup {
    let micro_batches = Some((12 * hosts as u64, 2));
    Setup {
        hosts,
        micro_batches,
        additive: true,
        steady: true,
        finish: Finish::Advance,
        store: true,
        ..Setup::default()
    }
}

fn hands(job: &Script) -> Vec<u64> {
    job.ledger().assignment.by_rank.iter().map(Samples::len).collect()
}

/// How many times the slowest member's hand the quickest has.
fn spread(job: &Script) -> f64 {
    *hands(job).iter().max().unwrap() as f64 / *hands(job).iter().min().unwrap() as f64
}

#[test]
fn shares_follow_a_change_of_speed_both_ways_within_one_epoch() {
    fleet(3).play(|job| {
        let epoch = job.ledger().epoch();
        job.set_slowdown(1, 3.0);
        job.run_steps(12);
        assert!((2.0..5.0).contains(&spread(job)) && hands(job)[1] < 16, "{:?}", hands(job));
        assert_eq!(job.status().hosts.iter().filter_map(|host| host.share).sum::<u64>(), 72);
        job.set_slowdown(1, 1.0);
        job.run_steps(30);
        assert!(spread(job) < 1.6, "{:?}", hands(job));
        assert_eq!(job.ledger().epoch(), epoch);
    });
}

#[test]
fn a_new_leader_deals_by_the_speeds_that_the_last_one_found() {
    Setup { coordinators: 2, ..fleet(3) }.play(|job| {
        job.set_slowdown(1, 3.0);
        job.run_steps(12);
        job.kill_coordinator(job.leader().unwrap());
        let agreed = job.ledger().agreed.0;
        job.run_until("a new leader has agreed steps", |job| {
            assert!(hands(job).len() < 3 || hands(job)[1] < 16, "{:?}", hands(job));
            job.ledger().agreed.0 > agreed + 5
        });
    });
}

#[test]
fn a_joiner_that_is_eight_times_as_slow_stays() {
    Setup { late_hosts: 1, compute: ms(400), ..fleet(3) }.play(|job| {
        job.run_steps(5);
        job.set_slowdown(3, 8.0);
        job.start_host(3);
        job.run_until_members(4);
        job.run_steps(10);
        assert!(job.status().removals.is_empty() && hands(job)[3] <= 6, "{:?}", hands(job));
    });
}

#[test]
fn a_member_that_was_removed_as_late_returns_with_a_small_share() {
    Setup { compute: ms(400), ..fleet(3) }.play(|job| {
        job.run_steps(5);
        job.set_slowdown(1, 10.0);
        job.run_until("it is removed", |job| hands(job).len() == 2);
        job.run_until("it is admitted", |job| hands(job).len() == 3);
        assert!(hands(job)[1] < 12, "{:?}", hands(job));
        job.expect_throughout(secs(20), "it stays", |job| hands(job).len() == 3);
    });
}

#[test]
fn a_straggler_goes_only_if_it_holds_the_job_up_with_one_micro_batch() {
    for (slowdown, goes) in [(3.0, false), (30.0, true)] {
        Setup { compute: ms(400), timings: 2, ..fleet(16) }.play(|job| {
            job.run_steps(5);
            job.set_slowdown(5, 3.0);
            job.run_steps(6);
            job.set_slowdown(5, slowdown);
            job.run_steps(20);
            assert_eq!(job.has_logged("cost more time than they were worth"), goes);
            assert!(goes || job.status().removals.is_empty());
        });
    }
}

/// Loses a worker in the middle of each of so many steps.
fn lose_a_worker_in_each_step(job: &mut Script, compute: Duration, steps: usize) {
    for host in 4..4 + steps {
        let agreed = job.ledger().agreed;
        job.run_for(compute / 4);
        job.kill_host(host);
        job.run_until("the step is agreed", |job| job.ledger().agreed > agreed);
    }
}

#[test]
fn speeds_and_the_typical_step_are_found_although_every_step_is_repeated() {
    Setup { compute: secs(4), fixed_pace: true, timings: 2, ..fleet(22) }.play(|job| {
        job.set_slowdown(1, 3.0);
        lose_a_worker_in_each_step(job, secs(4), 18);
        assert!(hands(job)[1] * 2 < hands(job)[0], "{:?}", hands(job));
        assert!(job.ledger().typical_ms > 3_000, "{}", job.ledger().typical_ms);
    });
}

#[test]
fn shares_are_even_while_any_member_lacks_the_flag() {
    Setup { late_hosts: 1, ..fleet(3) }.play(|job| {
        job.set_slowdown(1, 3.0);
        job.run_steps(12);
        job.set_additive(false);
        job.start_host(3);
        job.run_until_members(4);
        job.run_steps(12);
        assert_eq!(hands(job), [18; 4]);
        assert!(job.status().warnings.iter().any(|it| it.contains("additive=True")));
        job.set_additive(true);
        job.kill_worker(3, 0);
        job.run_until("shares follow speed again", |job| hands(job).len() == 4 && spread(job) > 2.0);
    });
}

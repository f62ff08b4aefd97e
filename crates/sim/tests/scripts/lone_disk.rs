//! A job without a store in which only one host is left that can keep a copy.

use instep_protocol::job_state::{Body, Item};
use instep_protocol::local::Finish;
use instep_protocol::message::{Answer, DecisionKind};
use instep_sim::script::{Awaited, Node, Request, Script, Setup, secs};

/// Runs until the job waits for a second host, and demands that it commits neither a step nor a snapshot for a while.
fn expect_wait(job: &mut Script, seconds: u64) {
    job.run_until_it_awaits(Awaited::SecondHost);
    job.run_for(secs(1));
    let before = (job.committed(), job.snapshot());
    job.expect_throughout(secs(seconds), "nothing is committed", |job| (job.committed(), job.snapshot()) == before);
    assert!(job.awaits(Awaited::SecondHost), "{}", job.waiting_for());
}

fn expect_steps(job: &mut Script) {
    let before = job.committed();
    job.expect_within(secs(10), "the job goes on", |job| job.committed() > before + 10);
}

#[test]
fn the_loss_of_a_host_that_was_left_alone_costs_no_step() {
    for (hosts, are_killed) in [(2, false), (3, false), (3, true), (6, false)] {
        for finish in [Finish::Commit, Finish::Advance] {
            Setup { hosts, finish, state_bytes: 64, timings: 2, ..Setup::default() }.play(|job| {
                job.run_for(secs(2));
                for host in 1..hosts {
                    if are_killed { job.kill_host(host) } else { _ = job.pause_host(host) }
                }
                job.run_for(secs(20));
                job.lose_disk(0);
                job.settle();
            });
        }
    }
}

#[test]
fn a_member_whose_only_spare_is_cut_off_waits_until_the_spare_leaves() {
    Setup { hosts: 1, spares: 1, state_bytes: 64, timings: 2, ..Setup::default() }.play(|job| {
        job.run_for(secs(3));
        job.cut(&[Node::Host(0)], &[Node::Host(1)]);
        expect_wait(job, 45);
        let spare = job.status().hosts[1].name.clone();
        assert!(job.waiting_for().ends_with(&format!("`instep evict {spare}`")));
        job.give_notice(1);
        job.run_until("the spare has left", |job| !job.is_running(1));
        job.pause_host(1);
        expect_steps(job);
    });
}

#[test]
fn a_new_host_ends_the_wait() {
    for (hosts, finish) in [(3, Finish::Commit), (6, Finish::Commit), (6, Finish::Advance)] {
        Setup { hosts, finish, late_hosts: 1, timings: 2, ..Setup::default() }.play(|job| {
            job.run_for(secs(2));
            (1..hosts).for_each(|host| job.power_off_host(host));
            expect_wait(job, 20);
            job.start_host(hosts);
            expect_steps(job);
        });
    }
}

#[test]
fn a_dry_run_changes_nothing_and_recover_ends_the_wait_without_a_loss() {
    for finish in [Finish::Commit, Finish::Advance] {
        Setup { finish, ..Setup::default() }.play(|job| {
            job.run_for(secs(2));
            (1..3).for_each(|host| job.kill_host(host));
            expect_wait(job, 2);
            assert!(job.waiting_for().ends_with("`instep recover`"));
            let answer = job.decide(DecisionKind::Recover, false);
            assert!(format!("{answer:?}").contains("--accept-data-loss"), "{answer:?}");
            expect_wait(job, 10);
            let before = job.committed();
            assert!(matches!(job.decide(DecisionKind::Recover, true), Answer::Done(_)));
            assert!(job.committed() >= before);
            expect_steps(job);
        });
    }
}

#[test]
fn a_host_goes_on_alone_once_the_others_have_said_goodbye_or_their_disks_fail() {
    Setup::default().play(|job| {
        job.run_for(secs(2));
        job.fill_disk(1);
        job.give_notice(2);
        job.run_until("the host has left", |job| !job.is_running(2));
        job.pause_host(2);
        expect_steps(job);
        assert_eq!(job.ledger().commit.quorums.witnesses.len(), 1);
    });
}

#[test]
fn the_lone_hosts_own_notice_releases_nothing() {
    for finish in [Finish::Commit, Finish::Advance] {
        Setup { finish, ..Setup::default() }.play(|job| {
            job.run_for(secs(2));
            (1..3).for_each(|host| _ = job.pause_host(host));
            expect_wait(job, 2);
            job.give_notice(0);
            job.expect_within(secs(25), "the host has left", |job| !job.is_running(0));
            job.lose_disk(0);
            job.settle();
        });
    }
}

#[test]
fn a_state_that_only_the_lone_hosts_workers_have_is_saved_before_their_timeout() {
    Setup { hosts: 6, copies: 2, state_bytes: 64 << 20, timings: 1, ..Setup::default() }.play(|job| {
        job.run_for(secs(3));
        (1..6).for_each(|host| job.kill_host(host));
        expect_wait(job, 290);
        job.run_for(secs(10));
        expect_steps(job);
    });
}

/// Hosts vanish just as the ledger takes the record of a step, so that they never sync it.
fn lose_hosts_under_a_record(job: &mut Script, hosts: std::ops::Range<usize>) {
    let record = job.intercept("the record of a step", |request| {
        let Request::Append { item: Item::Entry(entry), .. } = request else { return false };
        matches!(&entry.body, Body::Commit(update) if !update.segments.is_empty())
    });
    hosts.for_each(|host| job.kill_host(host));
    job.release(record);
}

#[test]
fn a_lone_host_that_restarts_loads_the_state_although_a_record_waits_for_the_others() {
    Setup { hosts: 2, ..Setup::default() }.play(|job| {
        job.run_for(secs(2));
        lose_hosts_under_a_record(job, 1..2);
        expect_wait(job, 2);
        job.kill_host(0);
        job.start_host(0);
        job.expect_within(secs(5), "its worker has the state", |job| {
            job.applied_on(0).first().is_some_and(|step| step.0 == job.committed())
        });
        job.settle();
    });
}

#[test]
fn a_lone_host_that_is_killed_before_a_second_arrives_has_saved_the_state() {
    for (finish, is_under_a_record) in [(Finish::Commit, false), (Finish::Commit, true), (Finish::Advance, false)] {
        for kills_leader in [false, true] {
            Setup { hosts: 6, copies: 2, finish, state_bytes: 64 << 20, ..Setup::default() }.play(|job| {
                job.run_for(secs(3));
                if is_under_a_record {
                    lose_hosts_under_a_record(job, 1..6);
                }
                (1..6).for_each(|host| job.lose_disk(host));
                expect_wait(job, 15);
                let confirmed = job.committed();
                job.kill_host(0);
                if kills_leader {
                    job.kill_coordinator(0);
                }
                job.start_all();
                job.run_until_waiting_for("instep recover");
                job.run_for(secs(5));
                let answer = job.decide(DecisionKind::Recover, true);
                assert!(matches!(answer, Answer::Done(_)) && job.ledger().commit.step.0 >= confirmed, "{answer:?}");
                job.settle();
            });
        }
    }
}

#[test]
fn a_lone_disk_that_has_every_piece_waits_however_long_it_takes() {
    Setup { hosts: 2, timings: 1, ..Setup::default() }.play(|job| {
        job.run_for(secs(2));
        job.kill_host(1);
        expect_wait(job, 330);
        job.settle();
    });
}

/// A limit: journal/bugs/k23-minority-and-a-restored-ledger.md.
#[test]
#[should_panic(expected = "the job has two histories")]
fn steps_that_two_hosts_of_five_have_committed_are_not_committed_again_from_a_restored_ledger() {
    Setup { hosts: 5, ..Setup::default() }.play(|job| {
        job.run_for(secs(2));
        (2..5).for_each(|host| job.kill_host(host));
        let ledger = job.back_up_ledger();
        job.run_steps(10);
        job.kill_coordinator(0);
        (0..2).for_each(|host| job.lose_disk(host));
        job.restore_ledger(ledger);
        job.start_coordinator(0);
        (2..5).for_each(|host| job.start_host(host));
        job.run_for(secs(30));
    });
}

#[test]
fn below_the_least_number_of_workers_status_still_names_the_workers() {
    Setup { min_workers: 3, finish: Finish::Advance, ..Setup::default() }.play(|job| {
        job.run_for(secs(2));
        (1..3).for_each(|host| job.kill_host(host));
        job.run_for(secs(5));
        assert!(job.waiting_for().starts_with("workers: 1 of at least 3"), "{}", job.waiting_for());
        job.settle();
    });
}

//! Steps that are released before the ledger has them, and the takeovers that follow. See journal/early-release.md.

use instep_protocol::Step;
use instep_protocol::coordinator::SaveMode;
use instep_protocol::job_state::{Body, Item};
use instep_protocol::local::Finish;
use instep_protocol::message::ToHost;
use instep_sim::script::{Hold, LedgerBackup, Node, Request, Script, Setup, ms, secs};

fn advancing() -> Setup {
    let setup = Setup { store: true, late_hosts: 1, finish: Finish::Advance, state_bytes: 1 << 30, ..Setup::default() };
    Setup { compute: ms(400), steady: true, ..setup }
}

fn is_step(body: &Body) -> bool {
    matches!(body, Body::Agree { .. })
}

fn hold_the_next_step(job: &mut Script) -> Hold {
    job.hold(|it| matches!(it, Request::Append { item: Item::Entry(entry), .. } if is_step(&entry.body)))
}

/// Step 6 reaches only these hosts, and not the ledger.
fn release_to(job: &mut Script, hosts: &'static [usize]) -> [Hold; 2] {
    job.run_until_committed(5);
    job.run_for(ms(50));
    let append = hold_the_next_step(job);
    let others = job.hold(move |it| {
        matches!(it, Request::ToHost { host, message: ToHost::Entry(entry), .. } if is_step(&entry.body) && !hosts.contains(&host))
    });
    job.run_until("the step is applied", |job| {
        job.is_holding(append) && hosts.iter().all(|host| job.applied_on(*host) == [Step(6)])
    });
    job.run_for(ms(20));
    [append, others]
}

/// Only host 1's memory is left.
fn destroy_saved_data(job: &mut Script) {
    [0, 2].into_iter().for_each(|host| job.lose_disk(host));
    job.damage_store(|store| store.objects.clear());
    job.damage_disk(1, |disk| disk.pieces.clear());
}

fn lose_the_leader(job: &mut Script, holds: [Hold; 2]) {
    job.kill_coordinator(0);
    holds.into_iter().for_each(|hold| job.discard(hold));
    (0..3).for_each(|host| job.reset_links(host));
    assert_eq!(job.ledger().agreed, Step(5));
    job.start_coordinator(0);
}

fn reloads(job: &Script) -> u64 {
    job.count("reloads after steps were given up")
}

#[test]
fn one_step_is_applied_ahead_of_the_ledger_and_is_not_committed() {
    advancing().play(|job| {
        let [append, _] = release_to(job, &[0, 1, 2]);
        job.expect_throughout(secs(5), "the job waits", |job| job.committed() == 5 && job.applied_on(0) == [Step(6)]);
        job.release(append);
        job.run_until_committed(8);
    });
}

#[test]
fn nor_does_a_snapshot_commit_it() {
    Setup { save: SaveMode::Snapshots, state_bytes: 1 << 20, store_delay: ms(400), ..advancing() }.play(|job| {
        job.run_until("step 5 is agreed", |job| job.ledger().agreed == Step(5));
        let append = hold_the_next_step(job);
        job.run_until("the step is applied", |job| job.applied_on(0) == [Step(6)]);
        job.expect_throughout(secs(10), "it is not committed", |job| job.committed() < 6);
        job.release(append);
        job.run_until_committed(8);
    });
}

#[test]
fn no_step_is_released_early_without_a_store_or_in_commit() {
    for (store, finish) in [(false, Finish::Advance), (true, Finish::Commit)] {
        Setup { store, finish, ..advancing() }.play(|job| {
            job.run_until_committed(8);
            assert_eq!(job.count("steps released early"), 0);
        });
    }
}

#[test]
fn a_new_leader_adopts_the_step_if_any_host_has_it_and_nobody_reloads() {
    for hosts in [&[][..], &[1], &[0, 1, 2]] {
        advancing().play(|job| {
            let holds = release_to(job, hosts);
            lose_the_leader(job, holds);
            job.run_until_committed(9);
            assert_eq!((reloads(job), job.ledger().membership.len()), (0, 3));
        });
    }
}

/// The leader's machine vanishes, so a host notices that only when its link times out. The others' links are reset.
#[test]
fn a_healthy_host_that_alone_has_the_step_keeps_it_however_late_it_notices_the_leaders_loss() {
    advancing().play(|job| {
        let holds = release_to(job, &[1]);
        let silence = job.cut(&[Node::Coordinator(0)], &[Node::Host(1)]);
        lose_the_leader(job, holds);
        job.run_for(secs(3));
        job.end(silence);
        job.run_until_committed(9);
        job.run_until_members(3);
        assert_eq!(reloads(job), 0);
    });
}

#[test]
fn a_host_that_alone_has_the_step_and_misses_the_takeover_reloads() {
    advancing().play(|job| {
        let holds = release_to(job, &[1]);
        let pause = job.pause_host(1);
        lose_the_leader(job, holds);
        job.run_until_committed(9);
        job.end(pause);
        job.run_until_members(3);
        assert_eq!(reloads(job), 1);
    });
}

#[test]
fn it_keeps_the_step_if_it_has_the_only_state() {
    for takeovers in [1, 2] {
        advancing().play(|job| {
            let holds = release_to(job, &[1]);
            let pause = job.pause_host(1);
            destroy_saved_data(job);
            lose_the_leader(job, holds);
            job.start_host(3);
            job.run_until("a term has begun without it", |job| job.ledger().undecided_attempt.is_some());
            if takeovers == 2 {
                job.kill_coordinator(0);
                job.start_coordinator(0);
            }
            job.run_for(secs(10));
            job.end(pause);
            job.run_for(secs(10));
            job.accept_unverified_state();
            job.run_until_committed(9);
            assert_eq!(reloads(job), 0);
        });
    }
}

/// See journal/bugs/only-state-ahead-of-an-old-ledger.md.
#[test]
fn it_also_keeps_it_if_the_ledger_comes_back_old_or_empty() {
    for (is_empty, takeovers) in [(false, 1), (true, 1), (true, 2)] {
        advancing().play(|job| {
            job.run_until_committed(1);
            let backup = if is_empty { LedgerBackup::EMPTY } else { job.back_up_ledger() };
            let holds = release_to(job, &[1]);
            let pause = job.pause_host(1);
            destroy_saved_data(job);
            job.kill_coordinator(0);
            holds.into_iter().for_each(|hold| job.discard(hold));
            job.restore_ledger(backup);
            job.start_coordinator(0);
            job.start_host(3);
            job.run_for(secs(15));
            if takeovers == 2 {
                job.kill_coordinator(0);
                job.start_coordinator(0);
                job.run_for(secs(10));
            }
            job.end(pause);
            job.run_for(secs(10));
            job.accept_unverified_state();
            job.run_until_committed(9);
            assert_eq!(reloads(job), 0);
        });
    }
}

#[test]
fn whichever_voter_returns_first_decides_an_undecided_attempt() {
    for (first, expected_reloads) in [(1, 0), (0, 1)] {
        Setup { min_workers: 2, ..advancing() }.play(|job| {
            let holds = release_to(job, &[1]);
            let mut pauses = Vec::from_iter((0..3).map(|host| job.pause_host(host)));
            lose_the_leader(job, holds);
            job.hold(|it| matches!(it, Request::Fetch { host: 3 }));
            job.start_host(3);
            job.run_until("a term has begun without them", |job| job.ledger().undecided_attempt.is_some());
            job.end(pauses.remove(first));
            job.run_until("the attempt is decided", |job| job.ledger().undecided_attempt.is_none());
            pauses.into_iter().for_each(|pause| job.end(pause));
            job.run_until_committed(9);
            job.run_until_members(3);
            assert_eq!((reloads(job), job.count("verdicts forgotten")), (expected_reloads, 0));
        });
    }
}

#[test]
fn a_deposed_leader_whose_step_the_ledger_refuses_follows_its_successor() {
    Setup { coordinators: 2, ..advancing() }.play(|job| {
        let [append, others] = release_to(job, &[1]);
        let deposed = job.leader().expect("there is a leader");
        let pause = job.pause_coordinator(deposed);
        job.run_until("the successor has adopted the step", |job| job.ledger().agreed == Step(6));
        [append, others].into_iter().for_each(|hold| job.release(hold));
        job.end(pause);
        job.run_until_committed(9);
        job.kill_coordinator(1 - deposed);
        job.run_steps(3);
        assert_eq!(reloads(job), 0);
    });
}

//! Members leave their loops early, while the others hang or evaluate.

use instep_protocol::local::Finish;
use instep_protocol::message::{Report, ToLeader};
use instep_sim::script::{Hold, Ongoing, Request, Script, Setup, ms, secs};

fn all_needed(hosts: usize) -> Setup {
    Setup { hosts, min_workers: hosts as u32, store: true, steady: true, ..Setup::default() }
}

/// Runs until every member has ended a step, and keeps that step from being agreed.
fn hold_a_step(job: &mut Script) -> Hold {
    job.run_steps(5);
    job.make_all_wait_for_release();
    let votes =
        job.hold(|it| matches!(it, Request::ToCoordinator { message: ToLeader::Report(_, Report::Vote { .. }), .. }));
    job.run_until("a host has voted", |job| job.is_holding(votes));
    job.run_for(ms(20));
    votes
}

/// The first `leavers` hosts' workers leave after one step, and the others stay in their own code after it.
fn leave_while_the_others_are_away(job: &mut Script, leavers: usize) -> Vec<Ongoing> {
    let votes = hold_a_step(job);
    (0..leavers).for_each(|host| job.make_leave(host, 0));
    let hangs = (leavers..job.ledger().membership.len()).map(|host| job.hang_worker(host, 0)).collect();
    job.release(votes);
    hangs
}

/// Waits until they are let go, and keeps their hosts from starting other workers.
fn see_off(job: &mut Script, leavers: usize) {
    let others = job.ledger().membership.len() - leavers;
    job.expect_within(secs(25), "they are let go", |job| job.ledger().membership.len() == others);
    (0..leavers).for_each(|host| job.kill_host(host));
}

#[test]
fn they_save_the_last_snapshot_and_go_while_the_others_stay_members() {
    for (hosts, leavers) in [(3, 2), (4, 2), (5, 2), (4, 1)] {
        for finish in [Finish::Commit, Finish::Advance] {
            Setup { finish, ..all_needed(hosts) }.play(|job| {
                leave_while_the_others_are_away(job, leavers);
                see_off(job, leavers);
                assert!(leavers == 1 || job.snapshot() == Some(job.ledger().agreed.0));
                job.expect_throughout(secs(200), "the others are members of a job that goes on", |job| {
                    job.ledger().membership.len() == hosts - leavers && !job.ledger().deserted
                });
                job.settle();
            });
        }
    }
}

#[test]
fn so_they_do_on_one_machine() {
    Setup { workers_per_host: 3, embedded: true, store: false, min_workers: 3, ..all_needed(1) }.play(|job| {
        let votes = hold_a_step(job);
        (0..2).for_each(|worker| job.make_leave(0, worker));
        job.hang_worker(0, 2);
        job.release(votes);
        job.expect_within(secs(25), "they are let go", |job| job.ledger().membership.len() == 1);
        assert!(job.snapshot() == Some(job.ledger().agreed.0) && !job.has_logged("warning"));
        job.settle();
    });
}

#[test]
fn the_job_is_deserted_after_half_a_timeout_only_if_half_have_left_and_nobody_has_come_back() {
    for (hosts, min_workers, comes_back, is_deserted) in
        [(3, 3, false, true), (3, 1, false, true), (3, 3, true, false), (3, 1, true, false), (5, 5, false, false)]
    {
        Setup { min_workers, ..all_needed(hosts) }.play(|job| {
            let hangs = leave_while_the_others_are_away(job, 2);
            see_off(job, 2);
            job.run_for(secs(100));
            hangs.into_iter().filter(|_| comes_back).for_each(|hang| job.end(hang));
            job.run_for(secs(220));
            assert_eq!(job.has_logged("have left their loops"), is_deserted);
            job.settle();
        });
    }
}

#[test]
fn the_others_are_still_offered_the_step_at_whose_top_they_may_leave_too() {
    for finish in [Finish::Commit, Finish::Advance] {
        Setup { finish, ..all_needed(3) }.play(|job| {
            let hangs = leave_while_the_others_are_away(job, 2);
            see_off(job, 2);
            job.run_for(secs(20));
            job.make_leave(2, 0);
            hangs.into_iter().for_each(|hang| job.end(hang));
            job.expect_within(secs(10), "it has left too", |job| job.ledger().deserted);
        });
    }
}

#[test]
fn a_new_leader_lets_them_go_too() {
    for moment in [5_000, 10_020, 10_040].map(ms) {
        all_needed(3).play(|job| {
            leave_while_the_others_are_away(job, 2);
            job.run_for(moment);
            job.kill_coordinator(0);
            job.start_coordinator(0);
            job.expect_within(secs(25), "the last snapshot", |job| job.snapshot() == Some(job.ledger().agreed.0));
            job.settle();
        });
    }
}

#[test]
fn a_drifted_state_of_theirs_does_not_become_the_last_snapshot() {
    for leavers in [1, 2] {
        all_needed(3).play(|job| {
            leave_while_the_others_are_away(job, leavers);
            job.make_drift(0, 0);
            job.run_for(secs(40));
            assert!(job.snapshot() < Some(job.ledger().agreed.0));
            job.settle();
        });
    }
}

/// See journal/bugs/member-that-hangs-at-the-end.md.
#[test]
#[should_panic(expected = "in vain until they are let go")]
fn they_are_let_go_as_soon_in_a_fleet_without_a_store() {
    Setup { store: false, ..all_needed(3) }.play(|job| {
        leave_while_the_others_are_away(job, 2);
        see_off(job, 2);
    });
}

#[test]
fn a_member_that_has_come_back_and_is_then_replaced_has_not_deserted_the_job() {
    all_needed(2).play(|job| {
        let hangs = leave_while_the_others_are_away(job, 1);
        see_off(job, 1);
        job.run_for(secs(10));
        hangs.into_iter().for_each(|hang| job.end(hang));
        job.run_for(secs(60));
        job.kill_host(1);
        job.start_host(1);
        job.expect_throughout(secs(300), "the job is not deserted", |job| !job.ledger().deserted);
        job.settle();
    });
}

//! How loops end, who is blamed, and workers that keep giving their step up.

use instep_protocol::message::{Command, DecisionKind, ToHost, ToLeader};
use instep_sim::script::{Request, Script, Setup, ms, secs};

fn with_a_spare() -> Setup {
    Setup { hosts: 1, spares: 1, samples: Some(100_000), ..Setup::default() }
}

#[test]
fn a_spare_stays_when_the_members_end_their_first_loop() {
    Setup { first_loop: Some(20), ..with_a_spare() }.play(|job| {
        job.expect_throughout(secs(10), "the job is not called finished", |job| !job.status().finished);
        assert!(job.committed() > 30 && job.count("loops finished") == 2, "only the first loops have ended");
        assert!(job.applied_on(1)[0].0 > 30);
    });
}

#[test]
fn a_spare_takes_over_from_a_member_that_leaves_in_the_middle_of_its_loop() {
    with_a_spare().play(|job| {
        job.make_leave(0, 0);
        job.run_until("the member has left", |job| !job.is_running(0));
        job.run_steps(10);
        assert!(!job.has_logged("finished") && job.count("loops finished") == 0);
    });
}

#[test]
fn a_spare_that_can_never_be_offered_a_step_stops_if_the_members_have_left_without_a_notice() {
    for has_notice in [false, true] {
        Setup { hosts: 2, spares: 1, min_workers: 2, store: true, ..Setup::default() }.play(|job| {
            job.run_steps(5);
            // The spare must not take the place of whichever member leaves first.
            let pause = job.pause_host(2);
            // Both are held in one step, and so leave after the same.
            let reports = job.hold(|it| matches!(it, Request::ToCoordinator { message: ToLeader::Report(..), .. }));
            job.run_for(ms(300));
            for host in [0, 1] {
                if has_notice {
                    job.give_notice(host);
                }
                job.make_leave(host, 0);
            }
            job.release(reports);
            job.run_until("the members have left", |job| job.ledger().membership.is_empty());
            // Their hosts would start other workers.
            [0, 1].into_iter().for_each(|host| _ = job.pause_host(host));
            job.end(pause);
            job.run_for(secs(20));
            assert_eq!(job.count("loops stopped after an early stop"), u64::from(!has_notice));
            assert!(!job.status().finished);
        });
    }
}

/// Host 0 is paused while the others finish and go.
fn finish_without_host_0(job: &mut Script) {
    let pause = job.pause_host(0);
    for host in [1, 2] {
        job.run_until("the job has finished", |job| job.ledger().finished && job.count("loops finished") == 2);
        job.kill_host(host);
    }
    job.end(pause);
}

#[test]
fn a_host_that_was_away_at_the_end_stops_and_no_data_is_called_lost() {
    Setup { last_step: Some(40), ..Setup::default() }.play(|job| {
        finish_without_host_0(job);
        job.expect_within(secs(15), "the host has exited", |job| {
            assert!(!job.status().data_lost && !job.waiting_for().contains("recover"));
            !job.is_running(0)
        });
        assert_eq!((job.count("loops stopped without the job's state"), job.count("loops finished")), (1, 2));
    });
}

#[test]
fn a_spare_that_was_paused_at_the_end_is_not_admitted_without_the_last_state() {
    Setup { hosts: 1, spares: 1, copies: 1, last_step: Some(40), ..Setup::default() }.play(|job| {
        job.run_until_committed(20);
        let pause = job.pause_host(1);
        let news = job.hold(|request| matches!(request, Request::ToHost { host: 1, .. }));
        job.run_until("the job has finished", |job| job.ledger().finished && job.count("loops finished") == 1);
        job.kill_host(0);
        job.run_until("no member is left", |job| job.status().members.is_empty());
        job.end(pause);
        // The leader hears from the spare before the spare hears of the end.
        job.run_for(ms(300));
        job.release(news);
        job.expect_within(secs(15), "the spare has exited", |job| !job.is_running(1));
        assert_eq!(job.count("loops stopped without the job's state"), 1);
    });
}

#[test]
fn with_a_store_a_host_that_was_away_at_the_end_waits_for_the_last_state() {
    Setup { last_step: Some(40), store: true, ..Setup::default() }.play(|job| {
        finish_without_host_0(job);
        let outage = job.stop_store();
        job.expect_throughout(secs(30), "the host waits", |job| job.is_running(0));
        job.end(outage);
        job.run_until("its loop has finished too", |job| job.count("loops finished") == 3);
    });
}

#[test]
fn of_two_members_only_the_one_that_drifts_is_given_up() {
    Setup { hosts: 2, ..Setup::default() }.play(|job| {
        for _ in 0..3 {
            assert_eq!(job.count("workers given up for drifting"), 0);
            let healed = job.count("drifts healed");
            job.make_drift(1, 0);
            job.run_until("the state is loaded anew", |job| job.count("drifts healed") > healed);
            job.run_steps(5);
            job.run_until_members(2);
        }
        assert_eq!(job.count("workers given up for drifting"), 1);
    });
}

#[test]
fn a_stale_host_that_took_steps_alone_does_not_outvote_the_first_worker_to_come_back() {
    Setup { hosts: 2, late_hosts: 1, ..Setup::default() }.play(|job| {
        job.make_step_aside(0, 0, secs(5));
        job.make_step_aside(1, 0, secs(10));
        job.run_until("all are aside", |job| job.status().members.is_empty());
        job.start_host(2);
        job.run_until("its worker runs", |job| !job.applied_on(2).is_empty());
        job.make_stale(2, 0);
        job.run_steps(3);
        let stale = job.status().members;
        job.run_until("there is a mismatch", |job| job.status().mismatches > 0);
        assert_eq!(job.status().last_mismatch.unwrap().workers, stale);
        job.run_steps(3);
    });
}

#[test]
fn a_veteran_keeps_its_state_when_its_only_partner_joins_with_a_wrong_one() {
    Setup { hosts: 1, late_hosts: 1, ..Setup::default() }.play(|job| {
        job.start_host(1);
        job.run_until("the learner is admitted", |job| job.ledger().membership.len() == 2);
        job.make_drift(1, 0);
        job.run_until("its state is loaded anew", |job| job.count("drifts healed") == 1);
        job.run_until_members(2);
    });
}

#[test]
fn the_others_go_on_without_a_worker_that_keeps_giving_its_step_up() {
    for (setup, host) in [(Setup::default(), 0), (Setup::default(), 1), (Setup { samples: None, ..with_a_spare() }, 0)]
    {
        setup.play(|job| {
            job.run_steps(10);
            job.make_give_up(host, 0, u32::MAX);
            let goal = job.committed() + 50;
            job.expect_within(secs(19), "the job has gone on", |job| job.committed() >= goal);
            // If a spare has taken its place, it is offered no further step.
            if setup.spares == 0 {
                job.run_until("the worker has failed", |job| job.count("workers that kept giving up") == 1);
            }
            job.settle();
        });
    }
}

#[test]
fn a_lone_worker_gets_an_error_if_it_keeps_giving_its_step_up_but_not_for_a_while() {
    Setup { hosts: 1, ..Setup::default() }.play(|job| {
        for _ in 0..3 {
            job.make_give_up(0, 0, 50);
            job.run_steps(5);
        }
        assert_eq!(job.count("workers that kept giving up"), 0);
        job.make_give_up(0, 0, u32::MAX);
        job.expect_within(secs(25), "it has failed", |job| job.count("workers that kept giving up") == 1);
    });
}

#[test]
fn a_worker_that_drifts_in_the_last_step_of_its_own_loop_finishes_with_the_jobs_state() {
    Setup { first_loop: Some(20), ..Setup::default() }.play(|job| {
        job.skip_first_loop(1, 0);
        job.skip_first_loop(2, 0);
        job.run_until("the last step but one is applied", |job| job.applied_on(0)[0].0 == 19);
        job.make_drift(0, 0);
        job.run_until("its first loop is over", |job| job.count("second loops") == 1);
        assert_eq!(job.count("drifts healed"), 1);
        job.settle();
    });
}

#[test]
fn new_hosts_do_not_linger_for_a_record_of_a_finished_job_that_lacks_its_witnesses() {
    Setup { last_step: Some(10), ..Setup::default() }.play(|job| {
        job.run_until("the job has finished", |job| job.ledger().finished);
        for host in 0..3 {
            job.kill_host(host);
            job.lose_disk(host);
        }
        let term = job.status().term;
        job.begin_decision(DecisionKind::Recover, false);
        job.run_until("another term begins", |job| job.status().term > term);
        job.start_all();
        job.expect_within(secs(15), "a host has exited", |job| !job.is_running(0));
    });
}

#[test]
fn a_job_is_finished_by_workers_that_are_aside_after_their_last_step() {
    Setup { last_step: Some(40), ..Setup::default() }.play(|job| {
        let pause = job.pause_host(0);
        job.run_until("the last step but one is applied", |job| job.applied_on(1)[0].0 == 39);
        job.run_until("on both hosts", |job| job.applied_on(2)[0].0 == 39);
        [1, 2].into_iter().for_each(|host| job.make_step_aside(host, 0, secs(2)));
        job.run_until("both are aside", |job| job.status().members.is_empty());
        assert!(!job.status().finished);
        job.run_until("both have exited", |job| !job.is_running(1) && !job.is_running(2));
        assert!(job.status().finished);
        [1, 2].into_iter().for_each(|host| job.kill_host(host));
        job.end(pause);
        job.expect_within(secs(15), "the host that was away has exited", |job| {
            assert!(!job.status().data_lost);
            !job.is_running(0)
        });
    });
}

#[test]
fn a_joiner_whose_first_loop_ends_before_the_newest_step_goes_on_with_its_second() {
    Setup { hosts: 2, store: true, first_loop: Some(20), ..Setup::default() }.play(|job| {
        job.run_until("the first loop is nearly over", |job| job.applied_on(1)[0].0 == 17);
        let cut = job.isolate_host(1);
        job.run_until_committed(21);
        job.kill_host(0);
        job.kill_coordinator(0);
        job.start_coordinator(0);
        let committed = job.hold(|it| matches!(it, Request::ToHost { message: ToHost::Committed(_), .. }));
        job.end(cut);
        job.run_until("the joiner is admitted before it has heard how far behind it is", |job| {
            job.is_holding(committed) && job.ledger().membership.workers().any(|it| it.host.disk == job.disk_id(1))
        });
        job.release(committed);
        job.expect_within(secs(5), "it has taken a step", |job| job.committed() > 21);
    });
}

/// Host 0 steps aside, and its worker will be wrong when it is back. Host 1 has the job to itself meanwhile.
fn leave_the_job_to_host_1(job: &mut Script, is_new: bool) -> Vec<String> {
    let first = job.status().members;
    job.make_step_aside(0, 0, secs(5));
    job.run_until("it is aside", |job| job.status().members.len() < first.len());
    if is_new {
        job.start_host(1);
    }
    job.run_steps(3);
    job.make_stale(0, 0);
    Vec::from_iter(first.into_iter().filter(|worker| !job.status().members.contains(worker)))
}

#[test]
fn a_worker_that_comes_back_does_not_outvote_a_lone_host_that_a_new_host_agrees_with() {
    Setup { hosts: 1, late_hosts: 2, ..Setup::default() }.play(|job| {
        let stale = leave_the_job_to_host_1(job, true);
        // Both newcomers are admitted in one epoch.
        job.command(Command::Resize { min_workers: Some(3), max_workers: None });
        job.start_host(2);
        job.run_until("there is a mismatch", |job| job.status().mismatches > 0);
        assert_eq!(job.status().last_mismatch.unwrap().workers, stale);
    });
}

#[test]
fn a_member_that_has_exited_keeps_its_seniority_in_a_mismatch() {
    Setup { hosts: 2, steady: true, ..Setup::default() }.play(|job| {
        job.run_steps(3);
        let stale = leave_the_job_to_host_1(job, false);
        let question = job.intercept("the leader's question", |request| {
            matches!(request, Request::ToHost { host: 1, message: ToHost::Inquire(_), .. })
        });
        let rosters = job.hold(|it| matches!(it, Request::ToCoordinator { message: ToLeader::Roster(_), .. }));
        job.kill_worker(1, 0);
        job.run_for(ms(5));
        job.release(question);
        job.run_for(ms(5));
        job.release(rosters);
        job.run_until("there is a mismatch", |job| job.status().mismatches > 0);
        assert_eq!(job.status().last_mismatch.unwrap().workers, stale);
    });
}

#[test]
fn a_drift_strikes_only_once_the_member_has_another_to_be_compared_with() {
    Setup { hosts: 2, late_hosts: 2, ..Setup::default() }.play(|job| {
        job.run_steps(3);
        job.run_into_next_step();
        job.give_notice(1);
        job.run_until_members(1);
        job.make_drift(0, 0);
        job.run_steps(30);
        [2, 3].into_iter().for_each(|host| job.start_host(host));
        job.run_until("the drift is found", |job| job.count("drifts healed") == 1);
    });
}

#[test]
fn a_worker_that_came_before_outranks_a_lone_veteran_after_an_epoch_that_no_worker_saw() {
    Setup { hosts: 1, workers_per_host: 3, ..Setup::default() }.play(|job| {
        job.run_steps(3);
        job.make_step_aside(0, 0, secs(20));
        job.run_until_members(2);
        // Its replacement takes its first step after worker 0 has taken its last.
        job.kill_worker(0, 2);
        job.run_until_members(1);
        job.run_until_members(2);
        job.command(Command::Resize { min_workers: Some(2), max_workers: None });
        job.run_steps(3);
        job.make_step_aside(0, 1, secs(1));
        job.run_until("too few are left for a step", |job| job.ledger().membership.len() == 1);
        job.command(Command::Resize { min_workers: Some(3), max_workers: None });
        job.make_stale(0, 0);
        job.expect_within(secs(25), "there is a mismatch", |job| job.status().mismatches > 0);
        job.run_for(ms(50));
    });
}

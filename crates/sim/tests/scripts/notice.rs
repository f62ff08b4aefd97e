//! A preemption notice is obeyed while nothing can be saved.

use std::time::Duration;

use instep_protocol::job_state::{Body, Item};
use instep_protocol::local::Finish;
use instep_protocol::message::{Command, ToHost};
use instep_sim::script::{Hold, Node, Request, Route, Script, Setup, ms, secs};

#[test]
fn workers_in_commit_obey_their_notice_when_the_disks_fill_after_the_step_is_agreed() {
    Setup { hosts: 2, workers_per_host: 2, ..Setup::default() }.play(|job| {
        let agreement = job.intercept("a step's entry", |request| {
            matches!(request, Request::Append { item: Item::Entry(it), .. } if matches!(it.body, Body::Agree { .. }))
        });
        let last = job.committed();
        job.fill_disk(0);
        job.fill_disk(1);
        job.release(agreement);
        job.run_for(secs(1));
        assert_eq!((job.ledger().agreed.0, job.committed()), (last + 1, last));

        job.give_worker_notice(0, 0);
        job.give_notice(1);
        job.expect_throughout(secs(2), "they wait for the commit at first", |job| job.applied_on(1).len() == 2);
        job.expect_within(secs(3), "all three have left", |job| job.count("verdicts not waited for") == 3);
        job.expect_within(secs(15), "the host has left", |job| !job.is_running(1));
        job.settle();
    });
}

#[test]
fn a_worker_that_has_used_advance_obeys_its_notice_while_nothing_can_be_saved() {
    for flushes in [false, true] {
        Setup { hosts: 2, finish: Finish::Advance, ..Setup::default() }.play(|job| {
            job.run_steps(3);
            job.fill_disk(0);
            job.fill_disk(1);
            if flushes {
                job.make_flush(0, 0);
            }
            job.run_for(secs(1));
            assert!(job.applied_on(0)[0].0 > job.committed());
            job.give_worker_notice(0, 0);
            job.expect_throughout(secs(2), "it waits at first", |job| job.count("verdicts not waited for") == 0);
            job.expect_within(secs(5), "it has left", |job| job.count("verdicts not waited for") == 1);
            job.settle();
        });
    }
}

#[test]
fn a_learner_that_is_admitted_as_it_begins_to_flush_does_not_hold_the_repair_up() {
    let setup = Setup { hosts: 1, spares: 1, copies: 1, finish: Finish::Advance, compute: ms(15), ..Setup::default() };
    setup.play(|job| {
        job.run_steps(20);
        let writes = job.hold(|request| matches!(request, Request::WritePieces { .. } | Request::WriteCopy { .. }));
        job.run_until("the spare has an unsaved step", |job| job.applied_on(1)[0].0 > job.committed() + 2);
        let pause = job.pause_host(1);
        job.run_for(ms(60));
        job.give_worker_notice(1, 0);
        job.lose_disk(0);
        job.discard(writes);
        job.run_until("the spare is admitted", |job| job.ledger().newcomers.iter().any(|it| it.host.disk == 2));
        job.end(pause);
        job.settle();
    });
}

#[test]
fn a_host_with_notice_does_not_stay_longer_for_each_new_leader() {
    Setup { hosts: 1, late_hosts: 1, coordinators: 2, store: true, ..Setup::default() }.play(|job| {
        job.run_steps(3);
        job.lose_disk(0);
        job.start_host(0);
        job.run_for(secs(1));
        job.run_until_members(1);
        // No host has a copy of the snapshot, and the only member is not removed. So no host can be spared.
        job.power_off_host(0);
        job.damage_store(|store| store.objects.clear());
        job.run_until("the leader has noticed", |job| !job.status().stored);
        job.start_host(1);
        job.run_for(ms(500));
        job.give_notice(1);
        let term = job.ledger().term;
        job.expect_throughout(secs(5), "the host stays", |job| job.is_running(1));
        job.kill_coordinator(job.leader().unwrap());
        job.expect_throughout(secs(4), "the host stays", |job| job.is_running(1));
        assert!(job.ledger().term > term, "the standby has taken over");
        job.expect_within(secs(5), "the host has left", |job| !job.is_running(1));
    });
}

/// It is in its last flush while six more steps are agreed. Its host sends it those when they are committed, just as it leaves.
#[test]
fn a_worker_that_has_left_its_loop_is_released_although_it_is_asked_to_check_a_later_step() {
    let setup = Setup { hosts: 6, copies: 2, state_bytes: 64 << 20, steady: true, ..Setup::default() };
    Setup { finish: Finish::Advance, ..setup }.play(|job| {
        let is_log =
            |it: Request| matches!(it, Request::WritePieces { is_log, .. } | Request::WriteCopy { is_log, .. } if is_log);
        job.make_all_wait_for_release();
        job.run_steps(30);
        let earlier_segment = job.hold(is_log);
        job.run_for(ms(300));
        // A worker that has ended its step when the notice comes would flush, and stay a member meanwhile.
        let agreed = job.ledger().agreed;
        job.run_until("a step has begun", |job| job.applied_on(0)[0] > agreed);
        job.run_for(ms(20));
        job.give_worker_notice(0, 0);
        job.run_until("it is no member", |job| job.ledger().membership.len() == 5);
        let last_sent = job.ledger().agreed.0 + 6;
        job.run_until("six more steps are agreed", |job| job.ledger().agreed.0 == last_sent);
        job.run_for(ms(30));
        job.release(earlier_segment);
        let its_segment = job.hold(is_log);
        job.run_until("later steps are agreed", |job| job.ledger().agreed.0 == last_sent + 8);
        // Its host would otherwise fetch the later steps, and save them.
        let cut = job.cut(&[Node::Host(0)], &[1, 2, 3, 4, 5].map(Node::Host));
        job.release(its_segment);
        let later_segment = job.hold(is_log);
        job.run_until_committed(last_sent);
        job.run_for(ms(20));
        (1..6).for_each(|host| job.kill_host(host));
        job.release(later_segment);
        job.start_all();
        job.run_until("the later steps are given up", |job| job.ledger().agreed.0 == last_sent);
        job.end(cut);
        job.expect_within(secs(30), "the worker has left", |job| job.applied_on(0).iter().all(|it| it.0 >= last_sent));
        job.settle();
    });
}

#[test]
fn the_last_host_stays_while_its_replacement_downloads_the_state_and_no_longer() {
    for fault in ["none", "pause", "cut", "notice"] {
        let setup = Setup { hosts: 2, late_hosts: 1, copies: 2, state_bytes: 64 << 20, ..Setup::default() };
        Setup { steady: true, ..setup }.play(|job| {
            job.run_steps(10);
            job.run_until("both disks have every piece", |job| job.status().copies == 2);
            job.make_line_thin(Route::Hosts, 1 << 20, ms(0));
            // Copies take no time in the simulator, however thin the line is.
            job.lose_copies_towards(2);
            job.start_host(2);
            job.run_for(secs(1));
            job.give_notice(0);
            job.give_notice(1);
            job.run_until("the workers have left", |job| job.applied_on(0).is_empty() && job.applied_on(1).is_empty());
            job.lose_disk(1);
            let step = job.committed();
            job.expect_throughout(secs(30), "the host stays", |job| job.is_running(0));
            match fault {
                "pause" => {
                    let pause = job.pause_host(2);
                    job.expect_throughout(secs(30), "the host stays", |job| job.is_running(0));
                    job.end(pause);
                }
                "cut" => {
                    job.cut(&[Node::Host(0)], &[Node::Host(2)]);
                    // The downloads of two snapshots stall for 10 s each, and the host waits 40 s more.
                    return job.expect_within(secs(65), "the host has left", |job| !job.is_running(0));
                }
                "notice" => {
                    job.give_notice(2);
                    return job.expect_within(secs(10), "the host has left", |job| !job.is_running(0));
                }
                _ => {}
            }
            // It may download two snapshots, of 64 s each.
            let has_state = |job: &Script| job.applied_on(2).iter().any(|applied| applied.0 >= step);
            job.expect_within(secs(200), "the replacement has the state", has_state);
            job.expect_within(secs(15), "the host has left", |job| !job.is_running(0));
            job.lose_disk(0);
            job.end_all_faults();
            job.start_all();
            job.expect_within(secs(60), "the job goes on", |job| job.committed() > step + 3);
            job.settle();
        });
    }
}

/// Three members, and hosts that are connected but whose workers fetch nothing. Returns the hold on those fetches.
fn start_hosts_without_the_state(job: &mut Script, new_hosts: usize) -> Hold {
    job.run_steps(10);
    let fetches = job.hold(|request| matches!(request, Request::Fetch { host: 3.. }));
    (3..3 + new_hosts).for_each(|host| job.start_host(host));
    fetches
}

/// See journal/bugs/last-members-leave-with-every-copy.md.
#[test]
fn members_that_all_have_notice_hand_their_snapshot_to_hosts_that_stay() {
    for (new_hosts, copies, finish) in [
        (3, 3, Finish::Commit),
        (3, 3, Finish::Advance),
        (1, 3, Finish::Commit),
        (3, 2, Finish::Advance),
        (2, 1, Finish::Commit),
    ] {
        for (connected_for, does_leader_restart) in [(ms(200), false), (secs(3), false), (secs(3), true)] {
            let setup = Setup { late_hosts: new_hosts, copies, finish, state_bytes: 64 << 20, ..Setup::default() };
            Setup { steady: true, timings: 2, ..setup }.play(|job| {
                let fetches = start_hosts_without_the_state(job, new_hosts);
                job.run_for(connected_for);
                (0..3).for_each(|host| job.give_notice(host));
                job.run_until("the members have left", |job| job.ledger().membership.is_empty());
                let writes = job.hold(|request| matches!(request, Request::WriteCopy { .. }));
                let step = job.committed();
                job.run_for(ms(500));
                if does_leader_restart {
                    job.kill_coordinator(0);
                    job.start_coordinator(0);
                }
                job.release(writes);
                for host in 0..3 {
                    job.expect_within(secs(10), "the host has left", |job| !job.is_running(host));
                }
                (0..3).for_each(|host| job.lose_disk(host));
                job.release(fetches);
                job.expect_within(secs(60), "the job goes on", |job| job.committed() > step + 3);
                job.settle();
            });
        }
    }
}

#[test]
fn a_handover_keeps_no_host_for_long_if_its_successors_leave_or_cannot_copy() {
    for fault in ["notice", "kill", "full disk", "hung disk"] {
        Setup { late_hosts: 1, steady: true, timings: 2, ..Setup::default() }.play(|job| {
            let fetches = start_hosts_without_the_state(job, 1);
            job.run_for(secs(3));
            let orders = job.hold(|request| matches!(request, Request::ToHost { message: ToHost::Copy(_), .. }));
            let processes = [0, 1, 2].map(|host| job.process_of(host));
            (0..3).for_each(|host| job.give_notice(host));
            job.run_until("the members have left", |job| job.ledger().membership.is_empty());
            job.run_for(ms(500));
            match fault {
                "notice" => job.give_notice(3),
                "kill" => job.kill_host(3),
                "full disk" => drop(job.fill_disk(3)),
                _ => drop(job.stall_disk(3)),
            }
            job.release(orders);
            job.expect_within(secs(55), "the hosts have left", |job| {
                (0..3).all(|host| job.process_of(host) != processes[host])
            });
            job.release(fetches);
            job.settle();
        });
    }
}

/// See journal/scripted-scenarios.md.
#[test]
fn a_step_has_two_copies_only_while_the_third_host_has_no_link_and_gets_the_third_when_it_is_back() {
    Setup { hosts: 2, spares: 1, steady: true, ..Setup::default() }.play(|job| {
        job.run_for(secs(4));
        let orders = job.intercept("an order to copy", |request| {
            matches!(request, Request::ToHost { host: 2, message: ToHost::Copy(_), .. })
        });
        let step = job.committed();
        job.run_until("the spare has given its link up", |job| job.status().hosts.len() == 2);
        assert!(job.committed() <= step + 1, "steps were committed without the spare");
        let cut = job.isolate_host(2);
        job.run_steps(2);
        assert_eq!(job.status().copies, 2);
        job.release(orders);
        job.end(cut);
        job.expect_within(secs(5), "there are three copies", |job| job.status().copies == 3);
    });
}

/// See journal/bugs/last-members-leave-with-every-copy.md.
#[test]
fn hosts_whose_workers_die_at_their_notice_hand_the_log_to_hosts_that_stay() {
    Setup { late_hosts: 3, steady: true, timings: 1, state_bytes: 64 << 20, ..Setup::default() }.play(|job| {
        let fetches = start_hosts_without_the_state(job, 3);
        job.run_for(secs(15));
        for host in 0..3 {
            job.give_notice(host);
            job.kill_worker(host, 0);
        }
        let step = job.committed();
        for host in 0..3 {
            job.run_until("the host has left", |job| !job.is_running(host));
            job.lose_disk(host);
        }
        job.release(fetches);
        job.expect_within(secs(60), "the job goes on", |job| job.committed() > step + 3);
    });
}

/// Runs until the `hosts` have left, or for `time`. Each is taken off the list as it exits, since it is then started again.
fn watch_them_leave(job: &mut Script, hosts: &mut Vec<usize>, time: Duration, on_exit: fn(&mut Script, usize)) {
    let end = job.now() + time;
    while !hosts.is_empty() && job.now() < end {
        let has_left = |job: &Script| hosts.iter().any(|host| !job.is_running(*host));
        job.expect_within(time + secs(1), "a host has left or the time is up", |job| has_left(job) || job.now() >= end);
        for host in Vec::from_iter(hosts.extract_if(.., |host| !job.is_running(*host))) {
            on_exit(job, host);
        }
    }
}

fn kill_the_workers_at_their_notice(job: &mut Script, hosts: std::ops::Range<usize>) {
    for host in hosts {
        job.give_notice(host);
        job.kill_worker(host, 0);
    }
}

#[test]
fn the_log_is_handed_over_whatever_else_fails_meanwhile() {
    let jobs = [(3, 3, Finish::Commit), (3, 3, Finish::Advance), (1, 3, Finish::Advance), (2, 2, Finish::Commit)];
    for (new_hosts, copies, finish) in jobs {
        for fault in [
            "none",
            "leader",
            "member is killed",
            "source is killed",
            "successor restarts",
            "pause",
            "source pause",
            "slow copy",
        ] {
            let setup = Setup { late_hosts: new_hosts, copies, finish, state_bytes: 64 << 20, ..Setup::default() };
            Setup { steady: true, timings: 3, ..setup }.play(|job| {
                let fetches = start_hosts_without_the_state(job, new_hosts);
                job.run_for(secs(3));
                let writes = job.hold(|request| matches!(request, Request::WriteCopy { .. } | Request::Fetch { .. }));
                let mut old_hosts = vec![0, 1, 2];
                let mut take_machines = |job: &mut Script, time| {
                    watch_them_leave(job, &mut old_hosts, time, |job, host| job.lose_disk(host));
                    old_hosts.len()
                };
                if fault == "member is killed" {
                    job.kill_host(0);
                }
                kill_the_workers_at_their_notice(job, usize::from(fault == "member is killed")..3);
                take_machines(job, ms(1_500));
                match fault {
                    "leader" => {
                        job.kill_coordinator(0);
                        job.start_coordinator(0);
                    }
                    "source is killed" if copies > 2 => job.kill_host(1),
                    "successor restarts" => {
                        job.kill_host(3);
                        job.start_host(3);
                    }
                    "pause" => {
                        let pauses = Vec::from_iter((3..3 + new_hosts).map(|host| job.pause_host(host)));
                        take_machines(job, secs(30));
                        pauses.into_iter().for_each(|pause| job.end(pause));
                    }
                    "source pause" => {
                        let running = Vec::from_iter((0..3).filter(|host| job.is_running(*host)));
                        let pauses = Vec::from_iter(running.into_iter().map(|host| job.pause_host(host)));
                        take_machines(job, secs(2));
                        pauses.into_iter().for_each(|pause| job.end(pause));
                        take_machines(job, secs(1));
                    }
                    "slow copy" => drop(take_machines(job, secs(20))),
                    _ => {}
                }
                assert!(take_machines(job, ms(10)) > 0, "every host has left before its copies were replaced");
                let step = job.committed();
                job.release(writes);
                assert_eq!(take_machines(job, secs(20)), 0, "a host stays without need");
                job.release(fetches);
                job.expect_within(secs(120), "the job goes on", |job| job.committed() > step + 3);
                job.settle();
            });
        }
    }
}

#[test]
fn a_handover_of_the_log_keeps_no_host_for_long_if_its_successor_leaves_or_cannot_copy() {
    for fault in ["notice", "kill", "full disk", "hung disk", "no answer"] {
        Setup { late_hosts: 1, steady: true, timings: 2, state_bytes: 64 << 20, ..Setup::default() }.play(|job| {
            let fetches = start_hosts_without_the_state(job, 1);
            job.run_for(secs(3));
            let orders = job.hold(|request| matches!(request, Request::ToHost { message: ToHost::Copy(_), .. }));
            kill_the_workers_at_their_notice(job, 0..3);
            job.run_for(ms(500));
            match fault {
                "notice" => job.give_notice(3),
                "kill" => job.kill_host(3),
                "full disk" => drop(job.fill_disk(3)),
                "hung disk" => drop(job.stall_disk(3)),
                _ => {}
            }
            if fault != "no answer" {
                job.release(orders);
            }
            let mut old_hosts = vec![0, 1, 2];
            watch_them_leave(job, &mut old_hosts, secs(55), |_, _| {});
            assert_eq!(old_hosts, [], "these hosts have not left");
            job.release(orders);
            job.release(fetches);
            job.settle();
        });
    }
}

/// See journal/bugs/last-members-leave-with-every-copy.md.
#[test]
fn the_last_hosts_wait_for_a_successor_that_was_paused_before_their_notice() {
    Setup { late_hosts: 1, steady: true, timings: 1, ..Setup::default() }.play(|job| {
        start_hosts_without_the_state(job, 1);
        job.run_for(secs(3));
        job.pause_host(3);
        job.run_for(ms(500));
        (0..3).for_each(|host| job.give_notice(host));
        let mut old_hosts = vec![0, 1, 2];
        watch_them_leave(job, &mut old_hosts, secs(30), |job, host| _ = job.isolate_host(host));
        assert!(!old_hosts.is_empty(), "the hosts have left with the last copies");
    });
}

/// See journal/bugs/last-members-leave-with-every-copy.md.
#[test]
fn the_last_hosts_wait_for_a_successor_that_restarts_just_as_their_notice_comes() {
    Setup { late_hosts: 1, steady: true, timings: 1, ..Setup::default() }.play(|job| {
        start_hosts_without_the_state(job, 1);
        job.run_for(secs(3));
        job.kill_host(3);
        job.run_for(ms(200));
        (0..3).for_each(|host| job.give_notice(host));
        let mut old_hosts = vec![0, 1, 2];
        watch_them_leave(job, &mut old_hosts, secs(3), |job, host| _ = job.isolate_host(host));
        assert!(!old_hosts.is_empty(), "the hosts have left with the last copies");
    });
}

/// See journal/bugs/last-members-leave-with-every-copy.md.
#[test]
fn a_coordinator_that_restarts_after_a_handover_needs_no_operator() {
    Setup { late_hosts: 1, steady: true, timings: 1, ..Setup::default() }.play(|job| {
        let fetches = start_hosts_without_the_state(job, 1);
        job.run_for(secs(3));
        (0..3).for_each(|host| job.give_notice(host));
        watch_them_leave(job, &mut vec![0, 1, 2], secs(45), |job, host| job.lose_disk(host));
        job.kill_coordinator(0);
        job.start_coordinator(0);
        job.release(fetches);
        let step = job.committed();
        job.expect_within(secs(120), "the job goes on", |job| job.committed() > step + 3);
    });
}

/// The machines of hosts 0 to 2 go as these exit. The job must then go on from its last step on the new hosts.
fn expect_handover(job: &mut Script, mut old_hosts: Vec<usize>, fetches: Hold) {
    watch_them_leave(job, &mut old_hosts, secs(45), |job, host| job.lose_disk(host));
    assert_eq!(old_hosts, [], "these hosts stay without need");
    let step = job.committed();
    job.release(fetches);
    job.expect_within(secs(120), "the job goes on", |job| job.committed() > step + 3);
    job.settle();
}

/// Lets the members leave, and stops the handover to host 3 before its first copy. Returns the holds on fetches and orders.
fn begin_handover(job: &mut Script, do_workers_die: bool) -> (Hold, Hold) {
    let fetches = start_hosts_without_the_state(job, 1);
    job.run_for(secs(3));
    // A learner would keep the old hosts for its own sake.
    job.pause_worker(3, 0);
    job.run_for(secs(45));
    if do_workers_die {
        kill_the_workers_at_their_notice(job, 0..3);
    } else {
        // All must leave after the same step. The successor would copy everything for a member that stayed for one more.
        job.run_steps(1);
        job.run_into_next_step();
        (0..3).for_each(|host| job.give_notice(host));
        job.run_until("the members have left", |job| job.ledger().membership.is_empty());
    }
    (fetches, job.hold(|request| matches!(request, Request::ToHost { message: ToHost::Copy(_), .. })))
}

/// See journal/bugs/handover-ends-early.md, also for the next two scripts and the last.
#[test]
fn the_last_hosts_wait_for_a_successor_that_is_cut_off_from_them() {
    for (do_workers_die, do_probes_pass) in [(false, false), (false, true), (true, false), (true, true)] {
        Setup { late_hosts: 1, steady: true, timings: 3, state_bytes: 64 << 20, ..Setup::default() }.play(|job| {
            let (fetches, orders) = begin_handover(job, do_workers_die);
            let mut old_hosts = vec![0, 1, 2];
            watch_them_leave(job, &mut old_hosts, secs(2), |job, host| job.lose_disk(host));
            if do_probes_pass {
                job.lose_copies_towards(3);
            } else {
                job.cut(&[0, 1, 2].map(Node::Host), &[Node::Host(3)]);
            }
            job.release(orders);
            watch_them_leave(job, &mut old_hosts, secs(25), |job, host| job.lose_disk(host));
            assert!(!old_hosts.is_empty(), "the hosts have left with the last copies");
            job.end_all_faults();
            expect_handover(job, old_hosts, fetches);
        });
    }
}

#[test]
fn a_new_leader_keeps_the_last_hosts_for_a_successor_that_is_late() {
    for do_workers_die in [false, true] {
        Setup { late_hosts: 1, steady: true, timings: 3, state_bytes: 64 << 20, ..Setup::default() }.play(|job| {
            let (fetches, orders) = begin_handover(job, do_workers_die);
            let mut old_hosts = vec![0, 1, 2];
            watch_them_leave(job, &mut old_hosts, secs(2), |job, host| job.lose_disk(host));
            job.pause_host(3);
            job.kill_coordinator(0);
            job.discard(orders);
            job.start_coordinator(0);
            watch_them_leave(job, &mut old_hosts, secs(20), |job, host| job.lose_disk(host));
            job.end_all_faults();
            expect_handover(job, old_hosts, fetches);
        });
    }
}

#[test]
fn the_last_hosts_wait_for_a_coordinator_that_dies_as_they_leave() {
    for finish in [Finish::Commit, Finish::Advance] {
        for delay in [0, 20, 100, 300] {
            Setup { late_hosts: 3, finish, steady: true, timings: 3, ..Setup::default() }.play(|job| {
                let fetches = start_hosts_without_the_state(job, 3);
                job.run_for(secs(3));
                (0..3).for_each(|host| job.give_notice(host));
                job.run_until("the loops have ended", |job| (0..3).all(|host| job.applied_on(host).is_empty()));
                let orders = job.hold(|request| matches!(request, Request::ToHost { message: ToHost::Copy(_), .. }));
                let mut old_hosts = vec![0, 1, 2];
                watch_them_leave(job, &mut old_hosts, ms(delay), |job, host| job.lose_disk(host));
                job.kill_coordinator(0);
                job.discard(orders);
                watch_them_leave(job, &mut old_hosts, secs(20), |job, host| job.lose_disk(host));
                job.start_coordinator(0);
                expect_handover(job, old_hosts, fetches);
            });
        }
    }
}

/// See journal/bugs/evicted-members-save-no-snapshot.md.
#[test]
fn the_last_members_save_a_snapshot_when_they_are_evicted() {
    for (hosts, finish) in [(1, Finish::Commit), (1, Finish::Advance), (3, Finish::Commit), (3, Finish::Advance)] {
        for delay in [0, 30, 60, 90] {
            Setup { hosts, finish, steady: true, timings: 3, state_bytes: 64 << 20, ..Setup::default() }.play(|job| {
                job.run_steps(3);
                job.run_for(ms(delay));
                for member in job.status().members {
                    job.command(Command::Evict(member));
                }
                job.expect_within(secs(10), "the members have left", |job| job.ledger().membership.is_empty());
                assert_eq!(job.snapshot(), Some(job.ledger().agreed.0), "no snapshot has the last step");
                job.settle();
            });
        }
    }
}

#[test]
fn a_host_does_not_wait_to_hand_over_to_its_own_dead_predecessor() {
    Setup { hosts: 1, finish: Finish::Advance, steady: true, ..Setup::default() }.play(|job| {
        job.run_steps(5);
        job.hold(|request| matches!(request, Request::Fetch { .. }));
        job.power_off_host(0);
        job.start_host(0);
        job.run_for(secs(2));
        job.give_notice(0);
        // Any last host stays for 20 s. A successor that is away would be awaited for 40 s.
        job.expect_within(secs(21), "the host has left", |job| !job.is_running(0));
    });
}

#[test]
fn the_last_hosts_commit_the_agreed_steps_after_their_workers_have_died() {
    for (hosts, embedded) in [(1, true), (1, false), (3, false)] {
        Setup { hosts, embedded, finish: Finish::Advance, ..Setup::default() }.play(|job| {
            job.run_steps(3);
            let writes = job.hold(|request| matches!(request, Request::WritePieces { is_log: true, .. }));
            job.run_until("a step waits for its log", |job| job.ledger().pending.len() > 1 && job.is_holding(writes));
            // With a notice, a host starts no other worker.
            (0..hosts).for_each(|host| job.give_notice(host));
            job.run_for(ms(2));
            (0..hosts).for_each(|host| job.kill_worker(host, 0));
            job.run_until("no member is left", |job| job.ledger().membership.is_empty());
            // Every host has said goodbye by then.
            job.run_for(ms(300));
            job.release(writes);
            let agreed = job.ledger().agreed;
            job.expect_within(secs(2), "every step is committed", |job| job.ledger().commit.step == agreed);
            job.settle();
        });
    }
}

//! Without a store, a host with one of the last copies stays while that could be handed over. See journal/last-copies.md.

use std::time::Duration;

use instep_protocol::Step;
use instep_protocol::local::Finish;
use instep_protocol::message::{Command, DecisionKind, ToHost};
use instep_sim::script::{Request, Script, Setup, secs};

fn is_told_to_keep_its_disk(job: &Script, host: usize) -> bool {
    job.has_logged(&format!("m{host} exits with 0; keep its disk"))
}

/// Runs for `time`, or until all of these hosts have left. Each loses its disk as it exits, and must not have asked for it to
/// be kept.
fn take_machines_as_they_exit(job: &mut Script, running: &mut Vec<usize>, time: Duration) {
    let end = job.now() + time;
    while !running.is_empty() && job.now() < end {
        job.run_at_most(end - job.now(), |job| running.iter().any(|host| !job.is_running(*host)));
        for host in Vec::from_iter(running.extract_if(.., |host| !job.is_running(*host))) {
            assert!(!is_told_to_keep_its_disk(job, host), "host {host} has left with a last copy");
            job.lose_disk(host);
            // The simulator starts it again, and it would be a successor.
            job.isolate_host(host);
        }
    }
}

#[test]
fn the_last_hosts_hand_over_to_a_successor_that_arrives_after_their_notice() {
    let notices: [fn(&mut Script); 3] = [
        |job| (0..3).for_each(|host| job.give_notice(host)),
        |job| (0..3).for_each(|host| job.give_worker_notice(host, 0)),
        |job| job.status().members.into_iter().for_each(|member| job.command(Command::Evict(member))),
    ];
    for give_notice in notices {
        for (copies, finish) in [(3, Finish::Commit), (1, Finish::Advance)] {
            Setup { late_hosts: 1, copies, finish, steady: true, timings: 2, ..Setup::default() }.play(|job| {
                job.run_steps(5);
                give_notice(job);
                job.run_until("the members have left", |job| job.ledger().membership.is_empty());
                let mut old_hosts = vec![0, 1, 2];
                take_machines_as_they_exit(job, &mut old_hosts, secs(15));
                let step = job.committed();
                let fetches = job.hold(|request| matches!(request, Request::Fetch { .. }));
                job.start_host(3);
                take_machines_as_they_exit(job, &mut old_hosts, secs(15));
                assert_eq!(old_hosts, [], "these hosts stay without need");
                job.release(fetches);
                job.run_until_committed(step + 3);
            });
        }
    }
}

#[test]
fn the_last_host_says_that_its_disk_must_be_kept_if_no_successor_comes() {
    Setup { hosts: 1, steady: true, ..Setup::default() }.play(|job| {
        job.give_notice(0);
        job.expect_throughout(secs(19), "the host stays", |job| job.is_running(0));
        assert!(job.has_logged("If this host is killed first, keep this disk"));
        job.expect_within(secs(2), "the host has left", |job| !job.is_running(0));
        assert!(is_told_to_keep_its_disk(job, 0));
    });
}

#[test]
fn it_neither_stays_nor_warns_with_a_store_or_on_one_machine() {
    for (store, embedded) in [(true, false), (false, true)] {
        Setup { hosts: 1, store, embedded, steady: true, ..Setup::default() }.play(|job| {
            job.give_notice(0);
            job.expect_within(secs(5), "the host has left", |job| !job.is_running(0));
            assert!(!job.has_logged("keep its disk") && !job.has_logged("keep this disk"));
        });
    }
}

#[test]
fn a_member_with_a_notice_saves_the_only_state_although_that_takes_long() {
    Setup { hosts: 6, copies: 2, state_bytes: 1 << 30, steady: true, ..Setup::default() }.play(|job| {
        job.run_steps(5);
        let last = job.ledger().commit.step;
        job.run_until("a record waits for its witnesses", |job| job.ledger().commit.step > last);
        for host in 1..6 {
            job.power_off_host(host);
            job.lose_disk(host);
        }
        job.give_notice(0);
        let is_slice = |request: Request| matches!(request, Request::WritePieces { host: 0, is_log: false });
        job.run_until("the others are missed", |job| job.has_logged("gave up the snapshot"));
        let writes = Vec::from_iter((0..8).map(|_| job.intercept("a slice", is_slice)));
        for write in writes {
            job.expect_throughout(secs(4), "the host stays", |job| job.is_running(0));
            job.release(write);
        }
        job.run_until("the host has left", |job| !job.is_running(0));
        assert!(is_told_to_keep_its_disk(job, 0));
        job.kill_coordinator(0);
        job.start_all();
        job.decide(DecisionKind::Recover, true);
        assert!(job.ledger().commit.step >= last, "committed steps are lost");
    });
}

/// See journal/bugs/only-copy-on-a-host-with-a-notice.md.
#[test]
fn a_host_with_a_notice_hands_its_only_copies_over_although_a_worker_keeps_it_from_leaving() {
    for (min_workers, state_bytes) in [(1, 1 << 30), (3, 1 << 30), (3, 64)] {
        Setup { copies: 1, min_workers, state_bytes, steady: true, timings: 2, ..Setup::default() }.play(|job| {
            let has_an_only_copy = |job: &Script| {
                let is_elsewhere = |key| (1..3).any(|host| job.disk(host).pieces.contains_key(&key));
                job.ledger().commit.needed().any(|location| !is_elsewhere(location.key))
            };
            job.run_steps(10);
            job.run_until("the host has an only copy", has_an_only_copy);
            job.pause_worker(0, 0);
            job.give_notice(0);
            job.run_for(secs(5));
            assert!(job.is_running(0) && !has_an_only_copy(job));
            job.black_out();
            job.lose_pieces(0);
            job.settle();
        });
    }
}

/// All hosts from `running` on are paused, further steps are committed, and host 1 then gets its notice.
fn give_notice_during_a_pause(job: &mut Script, running: usize, hosts: usize) {
    job.run_for(secs(2));
    (running..hosts).for_each(|host| _ = job.pause_host(host));
    job.run_until_members(running);
    job.run_steps(5);
    job.give_notice(1);
}

/// See journal/bugs/3404-notice-during-a-pause-leaves-one-copy.md.
#[test]
fn a_host_keeps_its_disk_if_only_paused_hosts_could_replace_its_copies() {
    for finish in [Finish::Commit, Finish::Advance] {
        for changes_leader in [false, true] {
            Setup { finish, steady: true, timings: 2, ..Setup::default() }.play(|job| {
                give_notice_during_a_pause(job, 2, 3);
                job.expect_within(secs(3), "the host warns", |job| job.has_logged("killed first, keep this disk"));
                if changes_leader {
                    job.kill_coordinator(0);
                    job.start_coordinator(0);
                }
                // Its 40 s begin a few seconds after the last write of the host that stays.
                job.expect_within(secs(45), "the host has left", |job| !job.is_running(1));
                assert!(is_told_to_keep_its_disk(job, 1));
                job.lose_disk(0);
                job.settle();
            });
        }
    }
}

#[test]
fn in_a_larger_job_it_stays_until_the_paused_hosts_no_longer_count() {
    Setup { hosts: 7, steady: true, timings: 2, ..Setup::default() }.play(|job| {
        give_notice_during_a_pause(job, 3, 7);
        job.expect_throughout(secs(35), "the host stays", |job| job.is_running(1));
        job.expect_within(secs(10), "the host has left", |job| !job.is_running(1));
    });
}

#[test]
fn it_is_let_go_once_the_paused_host_or_a_new_one_has_copies() {
    for wakes in [false, true] {
        Setup { late_hosts: 1, steady: true, timings: 2, ..Setup::default() }.play(|job| {
            give_notice_during_a_pause(job, 2, 3);
            job.expect_throughout(secs(15), "the host stays", |job| job.is_running(1));
            let host = if wakes { 2 } else { 3 };
            if wakes {
                job.end_all_faults()
            } else {
                job.start_host(host)
            }
            let losses = job.lose_copies_towards(host);
            job.expect_throughout(secs(13), "the host waits for the copies", |job| job.is_running(1));
            job.end(losses);
            job.expect_within(secs(20), "the host has left", |job| !job.is_running(1));
            assert!(!is_told_to_keep_its_disk(job, 1));
            let other = job.disk(host);
            assert!(job.ledger().commit.needed().all(|piece| other.pieces.contains_key(&piece.key)));
        });
    }
}

#[test]
fn a_host_whose_program_leaves_during_such_a_pause_keeps_its_disk_too() {
    Setup { steady: true, timings: 2, ..Setup::default() }.play(|job| {
        job.run_for(secs(2));
        job.pause_host(2);
        job.run_until_members(2);
        job.run_steps(5);
        job.make_leave(1, 0);
        job.expect_within(secs(15), "the host has left", |job| !job.is_running(1));
        assert!(is_told_to_keep_its_disk(job, 1));
    });
}

/// The job stays `finished` until its second loop takes a step, for which the others are too few.
#[test]
fn a_host_that_leaves_between_two_loops_is_given_no_copy_and_is_not_held() {
    for leaver in 0..3 {
        Setup { min_workers: 3, copies: 2, first_loop: Some(5), steady: true, ..Setup::default() }.play(|job| {
            job.run_until("the last step of the first loop is next", |job| job.applied_on(leaver) == [Step(4)]);
            job.run_into_next_step();
            job.make_leave(leaver, 0);
            job.run_until("the first loop has ended", |job| job.ledger().finished);
            let orders = job.hold(move |request| {
                matches!(request, Request::ToHost { host, message: ToHost::Copy(_), .. } if host == leaver)
            });
            job.expect_within(secs(10), "the host has left", |job| !job.is_running(leaver) || job.is_holding(orders));
            assert!(!job.is_holding(orders), "the host is told to make a copy that will not count");
            assert!(job.ledger().finished && !is_told_to_keep_its_disk(job, leaver));
            job.settle();
        });
    }
}

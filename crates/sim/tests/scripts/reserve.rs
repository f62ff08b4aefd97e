//! The snapshot that the last host of a wave saves while it waits for a second, in a job without a store.

use std::collections::BTreeSet;
use std::time::Duration;

use instep_protocol::Step;
use instep_protocol::job_state::{Body, Item};
use instep_protocol::local::Finish;
use instep_protocol::message::{Answer, DecisionKind, ToHost, ToLeader};
use instep_protocol::piece::PieceKind;
use instep_sim::script::{LedgerBackup, Node, Request, Script, Setup, ms, secs};

/// Six members, of which no disk has every piece.
fn six_hosts(finish: Finish) -> Setup {
    Setup { hosts: 6, copies: 2, finish, state_bytes: 64 << 20, timings: 2, ..Setup::default() }
}

/// The last host goes down and comes back with its disk, beside new ones. No committed step may be given up.
fn expect_recovery(job: &mut Script, last: usize) {
    let confirmed = job.committed();
    if job.is_running(last) {
        job.kill_host(last);
    }
    // The leader forgets a snapshot that only it knows of.
    job.kill_coordinator(0);
    job.start_all();
    job.run_for(secs(10));
    let answer = job.decide(DecisionKind::Recover, true);
    assert!(matches!(answer, Answer::Done(_)) && job.ledger().commit.step.0 >= confirmed, "{answer:?}");
    job.settle();
}

#[test]
fn a_spare_that_is_left_alone_saves_a_reserve() {
    Setup { spares: 1, ..six_hosts(Finish::Commit) }.play(|job| {
        job.run_for(secs(5));
        (0..6).for_each(|host| job.lose_disk(host));
        job.run_for(secs(15));
        expect_recovery(job, 6);
    });
}

#[test]
fn a_spare_that_is_left_alone_goes_on_before_its_timeout() {
    Setup { spares: 1, timings: 1, ..six_hosts(Finish::Commit) }.play(|job| {
        job.run_for(secs(5));
        (0..6).for_each(|host| job.lose_disk(host));
        job.run_for(secs(5));
        let before = job.committed();
        job.expect_throughout(secs(290), "nothing is committed", |job| job.committed() == before);
        job.expect_within(secs(30), "the job goes on", |job| job.committed() > before + 10);
    });
}

#[test]
fn the_last_host_of_a_wave_saves_a_reserve_before_it_obeys_its_own_notice() {
    for (finish, mixes_finishes) in [(Finish::Commit, false), (Finish::Advance, false), (Finish::Advance, true)] {
        Setup { compute: secs(1), mixes_finishes, ..six_hosts(finish) }.play(|job| {
            job.run_steps(6);
            // A step that was taken without this host goes with the other disks, whatever this host does.
            job.run_until("host 0 has no step to catch up with", |job| {
                job.ledger().membership.len() == 6 && job.ledger().newcomers.is_empty()
            });
            (1..6).for_each(|host| job.lose_disk(host));
            job.give_notice(0);
            job.expect_within(secs(30), "the host has left", |job| !job.is_running(0));
            expect_recovery(job, 0);
        });
    }
}

#[test]
fn a_snapshot_becomes_the_reserve_although_its_worker_has_died_while_it_was_written() {
    for finish in [Finish::Commit, Finish::Advance] {
        Setup { compute: secs(1), ..six_hosts(finish) }.play(|job| {
            job.run_steps(6);
            // The step's hash is known by then, so the snapshot needs nothing from its worker once it is copied.
            job.run_until("the result's hash is saved", |job| job.ledger().hash_after(job.ledger().agreed).is_some());
            (1..6).for_each(|host| job.lose_disk(host));
            let writes = job.hold(|request| matches!(request, Request::WritePieces { .. }));
            job.run_until("a snapshot is being written", |job| job.status().snapshotting && job.is_holding(writes));
            job.run_for(ms(300));
            assert!(job.ledger().reserve.is_none());
            job.kill_worker(0, 0);
            job.run_until("no member is left", |job| job.status().members.is_empty());
            job.run_for(ms(200));
            job.release(writes);
            job.run_for(secs(15));
            expect_recovery(job, 0);
        });
    }
}

/// The other hosts vanish just as the ledger takes the record of a step for which some worker waits in `commit`.
/// Whether the last worker is among those, and so a step behind, the leader can't see.
#[test]
fn workers_that_mix_commit_and_advance_leave_a_reserve_although_a_record_waits() {
    let by_worker = Setup { mixes_finishes: true, ..six_hosts(Finish::Advance) };
    let by_step = Setup { commits_one_in: Some(3), timings: 4, ..six_hosts(Finish::Advance) };
    for (setup, last) in [(&by_worker, 0), (&by_worker, 1), (&by_step, 0)] {
        setup.play(|job| {
            job.run_steps(6);
            let record = job.intercept("the record of a step that is waited for", |request| {
                let Request::Append { item: Item::Entry(entry), .. } = request else { return false };
                let Body::Commit(update) = &entry.body else { return false };
                update.segments.iter().flat_map(|segment| &segment.steps).any(|step| step.finishes.commit)
            });
            (0..6).filter(|host| *host != last).for_each(|host| job.lose_disk(host));
            job.release(record);
            job.run_for(secs(8));
            expect_recovery(job, last);
        });
    }
}

#[test]
fn the_last_host_saves_a_reserve_although_the_leader_restarts_with_the_wave() {
    six_hosts(Finish::Commit).play(|job| {
        job.run_for(secs(5));
        (1..6).for_each(|host| job.lose_disk(host));
        job.kill_coordinator(0);
        job.start_coordinator(0);
        job.run_for(secs(25));
        expect_recovery(job, 0);
    });
}

#[test]
fn a_spare_that_is_left_alone_saves_a_reserve_before_it_obeys_its_own_notice() {
    Setup { spares: 1, ..six_hosts(Finish::Commit) }.play(|job| {
        job.run_for(secs(5));
        (0..6).for_each(|host| job.lose_disk(host));
        job.give_notice(6);
        job.run_for(secs(15));
        expect_recovery(job, 6);
    });
}

/// The wave comes at this moment of a step, so that the last worker is found in every phase.
fn moments() -> impl Iterator<Item = Duration> {
    (0..6).map(|turn| secs(5) + ms(27 * turn))
}

#[test]
fn a_reserve_is_saved_for_a_starting_leader_whatever_the_loop_is_doing() {
    let (commit, advance) = (six_hosts(Finish::Commit), six_hosts(Finish::Advance));
    let setups = [
        Setup { borrows: true, ..commit.clone() },
        Setup { borrows: true, workers_per_host: 2, ..advance.clone() },
        Setup { mixes_finishes: true, ..advance },
    ];
    for (setup, moment) in setups.iter().flat_map(|setup| moments().map(move |moment| (setup, moment))) {
        setup.play(|job| {
            job.run_for(moment);
            (1..6).for_each(|host| job.lose_disk(host));
            job.kill_coordinator(0);
            job.start_coordinator(0);
            job.run_for(secs(10));
            expect_recovery(job, 0);
        });
    }
}

#[test]
fn a_slow_reserve_outlasts_handovers_and_is_saved_by_only_one_of_two_hosts() {
    Setup { coordinators: 2, ..six_hosts(Finish::Commit) }.play(|job| {
        job.run_for(secs(5));
        (2..6).for_each(|host| job.lose_disk(host));
        (0..2).for_each(|coordinator| job.kill_coordinator(coordinator));
        (0..2).for_each(|coordinator| job.start_coordinator(coordinator));
        job.run_for(secs(1));
        let snapshots = |job: &Script| -> BTreeSet<u64> {
            let keys = (0..2).flat_map(|host| job.disk(host).pieces.keys());
            keys.filter(|key| key.kind == PieceKind::Slice).map(|key| key.origin).collect()
        };
        let (before, writes) = (snapshots(job), job.hold(|request| matches!(request, Request::WritePieces { .. })));
        job.run_until("slices are being written", |job| job.is_holding(writes));
        let term = job.ledger().term;
        job.run_until("another coordinator leads", |job| job.ledger().term > term);
        job.release(writes);
        job.run_for(secs(40));
        assert_eq!(snapshots(job).difference(&before).count(), 1);
        job.kill_host(1);
        expect_recovery(job, 0);
    });
}

#[test]
fn a_spare_with_a_notice_saves_a_reserve_however_the_others_go() {
    for (finish, are_silent) in [(Finish::Commit, true), (Finish::Advance, false), (Finish::Advance, true)] {
        for moment in moments() {
            Setup { spares: 1, ..six_hosts(finish) }.play(|job| {
                job.run_for(moment);
                for host in (0..6).filter(|_| are_silent) {
                    job.power_off_host(host);
                }
                (0..6).for_each(|host| job.lose_disk(host));
                job.give_notice(6);
                job.expect_within(secs(25), "the host has left", |job| !job.is_running(6));
                expect_recovery(job, 6);
            });
        }
    }
}

#[test]
fn a_spare_of_a_running_job_obeys_its_notice_within_a_few_steps() {
    Setup { spares: 1, steady: true, ..six_hosts(Finish::Commit) }.play(|job| {
        job.run_for(secs(5));
        job.give_notice(6);
        job.expect_within(secs(2), "the host has left", |job| !job.is_running(6));
        job.settle();
    });
}

/// The last host is killed before its disk has taken any slice of the reserve.
fn kill_the_last_host_while_it_saves(job: &mut Script) {
    job.run_steps(6);
    (1..6).for_each(|host| job.lose_disk(host));
    let writes = job.hold(|request| matches!(request, Request::WritePieces { .. }));
    job.run_for(secs(2));
    job.kill_host(0);
    job.discard(writes);
}

/// More disks are lost than `--copies` allows for: journal/bugs/lone-host-is-killed-while-it-waits.md.
#[test]
fn the_job_waits_and_reports_the_loss_if_the_last_host_is_killed_while_it_saves_the_reserve() {
    six_hosts(Finish::Commit).play(|job| {
        kill_the_last_host_while_it_saves(job);
        let committed = job.committed();
        job.start_all();
        job.run_until("the loss is reported", |job| job.status().data_lost);
        job.expect_throughout(secs(60), "the job waits", |job| job.ledger().commit.step.0 >= committed);
        assert_eq!(job.committed(), committed);
        let answer = format!("{:?}", job.decide(DecisionKind::Recover, true));
        assert!(answer.contains("are given up"), "{answer}");
        job.settle();
    });
}

#[test]
fn no_step_is_lost_then_if_every_host_keeps_a_copy() {
    Setup { copies: 6, ..six_hosts(Finish::Commit) }.play(|job| {
        kill_the_last_host_while_it_saves(job);
        expect_recovery(job, 0);
    });
}

/// A spare can afford to hash a state of the real size only now and then.
#[test]
fn a_spare_that_is_left_alone_with_a_large_state_saves_a_reserve() {
    for has_notice in [false, true] {
        Setup { spares: 1, state_bytes: 1 << 30, ..six_hosts(Finish::Commit) }.play(|job| {
            job.run_steps(30);
            job.run_for(ms(50));
            (0..6).for_each(|host| job.lose_disk(host));
            if has_notice {
                job.give_notice(6);
            }
            job.run_for(secs(25));
            expect_recovery(job, 6);
        });
    }
}

#[test]
fn so_does_one_whose_members_never_reported_the_hash_of_their_last_result() {
    Setup { spares: 1, state_bytes: 1 << 30, ..six_hosts(Finish::Commit) }.play(|job| {
        job.run_steps(30);
        let hashes =
            job.hold(|request| matches!(request, Request::ToCoordinator { message: ToLeader::Hashed { .. }, .. }));
        job.run_for(ms(50));
        (0..6).for_each(|host| job.lose_disk(host));
        job.discard(hashes);
        job.run_for(secs(25));
        expect_recovery(job, 6);
    });
}

#[test]
fn the_reserve_has_a_step_whose_commit_only_the_lost_hosts_had_heard_of() {
    six_hosts(Finish::Commit).play(|job| {
        job.run_steps(6);
        job.run_for(ms(20));
        // The step must be one that the last host's disk can't supply.
        let news = (0..20).find_map(|_| {
            let news =
                job.hold(|request| matches!(request, Request::ToHost { host: 0, message: ToHost::Committed(_), .. }));
            job.run_until("a commit is announced", |job| job.is_holding(news));
            let newest = job.ledger().commit.log.back().expect("a step is logged").clone();
            if newest.locations().any(|piece| piece.replicas.iter().all(|host| host.disk != job.disk_id(0))) {
                return Some(news);
            }
            job.release(news);
            job.run_for(ms(20));
            None
        });
        let news = news.expect("some step is on other disks");
        job.run_for(ms(20));
        (1..6).for_each(|host| job.lose_disk(host));
        job.kill_coordinator(0);
        job.discard(news);
        job.start_coordinator(0);
        job.run_for(secs(10));
        expect_recovery(job, 0);
    });
}

#[test]
fn so_has_that_of_a_spare_whose_notice_came_before_it_could_apply_the_step() {
    Setup { spares: 1, ..six_hosts(Finish::Commit) }.play(|job| {
        job.run_for(secs(5));
        job.run_steps(1);
        job.run_for(ms(20));
        let last = job.committed();
        job.give_notice(6);
        job.run_until_committed(last + 1);
        job.run_for(ms(20));
        (0..6).for_each(|host| job.lose_disk(host));
        job.run_for(secs(15));
        expect_recovery(job, 6);
    });
}

#[test]
fn a_spare_with_a_large_state_keeps_every_step_whenever_the_wave_comes() {
    for (finish, does_leader_restart) in [Finish::Commit, Finish::Advance].map(|it| [(it, false), (it, true)]).concat()
    {
        for moment in moments() {
            Setup { spares: 1, state_bytes: 1 << 30, timings: 1, ..six_hosts(finish) }.play(|job| {
                job.run_steps(30);
                job.run_for(moment);
                (0..6).for_each(|host| job.lose_disk(host));
                if does_leader_restart {
                    job.kill_coordinator(0);
                    job.start_coordinator(0);
                }
                job.run_for(secs(25));
                expect_recovery(job, 6);
            });
        }
    }
}

/// The newest step is on no disk that is left, so it is lost. The steps before it need not be.
#[test]
fn a_spare_that_can_not_get_the_newest_step_saves_the_one_before() {
    for has_notice in [false, true] {
        Setup { spares: 1, steady: true, ..six_hosts(Finish::Commit) }.play(|job| {
            job.run_steps(30);
            let members: Vec<_> = (0..6).map(Node::Host).collect();
            let cut = job.cut(&[Node::Host(6)], &members);
            let before = job.committed();
            job.run_steps(3);
            (0..6).for_each(|host| job.lose_disk(host));
            if has_notice {
                job.give_notice(6);
            }
            job.run_for(secs(25));
            job.end(cut);
            let reserve = job.ledger().reserve.as_ref().map(|reserve| reserve.snapshot.step.0);
            assert!(reserve >= Some(before - 1), "the reserve is of step {reserve:?}, and {before} was committed");
        });
    }
}

/// Host 0 is cut off from its peers and removed. The others take one more step, and are lost.
fn lose_all_but_a_removed_member(has_notice: bool) {
    Setup { steady: true, ..six_hosts(Finish::Commit) }.play(|job| {
        job.run_steps(30);
        let others: Vec<_> = (1..6).map(Node::Host).collect();
        let before = job.committed();
        let cut = job.cut(&[Node::Host(0)], &others);
        job.run_until_members(5);
        (1..6).for_each(|host| job.lose_disk(host));
        if has_notice {
            job.give_notice(0);
        }
        job.run_for(secs(25));
        job.end(cut);
        let reserve = job.ledger().reserve.as_ref().map(|reserve| reserve.snapshot.step.0);
        assert!(reserve >= Some(before - 1), "the reserve is of step {reserve:?}, and {before} was committed");
    });
}

#[test]
fn so_does_a_member_that_was_removed_just_before_its_notice() {
    lose_all_but_a_removed_member(true);
}

#[test]
fn so_does_a_member_that_was_removed_and_has_no_notice() {
    lose_all_but_a_removed_member(false);
}

/// The removed host has become the only member, but can't fetch the newest step. Only then does it get its notice.
fn give_a_removed_member_a_late_notice(job: &mut Script) {
    job.run_steps(30);
    let others: Vec<_> = (1..6).map(Node::Host).collect();
    let cut = job.cut(&[Node::Host(0)], &others);
    job.run_until_members(5);
    (1..6).for_each(|host| job.lose_disk(host));
    job.run_for(secs(1));
    job.give_notice(0);
    job.run_for(secs(25));
    job.end(cut);
}

#[test]
fn so_does_a_member_that_was_removed_and_has_its_notice_a_second_later() {
    Setup { steady: true, ..six_hosts(Finish::Commit) }.play(|job| {
        give_a_removed_member_a_late_notice(job);
        assert!(job.ledger().reserve.is_some(), "no reserve is saved");
    });
}

#[test]
fn the_step_that_recover_has_kept_outlasts_a_worker_with_a_notice() {
    Setup { steady: true, ..six_hosts(Finish::Commit) }.play(|job| {
        give_a_removed_member_a_late_notice(job);
        job.kill_coordinator(0);
        job.start_all();
        job.run_for(secs(10));
        let reserve = job.ledger().reserve.as_ref().expect("the new leader has a reserve").snapshot.step.0;
        job.decide(DecisionKind::Recover, true);
        assert!(job.ledger().commit.step.0 >= reserve);
        job.run_for(secs(20));
        let answer = job.decide(DecisionKind::Recover, true);
        assert!(job.ledger().commit.step.0 >= reserve, "a second recovery gives up step {reserve}: {answer:?}");
        job.settle();
    });
}

/// At the real size the next snapshot takes a minute, and the machine may be preempted like the others.
#[test]
fn the_reserve_outlasts_a_recovery_that_has_gone_on_from_the_workers_memory() {
    for (finish, restarts_leader) in [(Finish::Commit, true), (Finish::Advance, false), (Finish::Advance, true)] {
        Setup { steady: true, ..six_hosts(finish) }.play(|job| {
            job.run_steps(30);
            (1..6).for_each(|host| job.lose_disk(host));
            if restarts_leader {
                job.kill_coordinator(0);
                job.start_coordinator(0);
            }
            job.run_for(secs(25));
            assert!(job.ledger().reserve.is_some());
            let generation = job.ledger().commit.id.generation;
            job.begin_decision(DecisionKind::Recover, true);
            job.run_until("the decision is in the ledger", |job| job.ledger().commit.id.generation > generation);
            job.interrupt_decision();
            expect_recovery(job, 0);
        });
    }
}

/// That ledger has the reserve as it was before the fence, which only the host remembers.
#[test]
fn the_reserve_outlasts_that_recovery_in_a_ledger_from_before_it() {
    Setup { steady: true, ..six_hosts(Finish::Commit) }.play(|job| {
        job.run_steps(30);
        (1..6).for_each(|host| job.lose_disk(host));
        job.kill_coordinator(0);
        job.start_coordinator(0);
        job.run_for(secs(25));
        let (ledger, generation) = (job.back_up_ledger(), job.ledger().commit.id.generation);
        job.begin_decision(DecisionKind::Recover, true);
        job.run_until("the decision is carried out", |job| job.has_logged("decision is carried out"));
        assert!(job.ledger().commit.id.generation > generation);
        job.interrupt_decision();
        job.black_out();
        job.restore_ledger(ledger);
        job.start_coordinator(0);
        expect_recovery(job, 0);
    });
}

#[test]
fn a_spare_obeys_its_notice_although_no_step_runs_or_no_leader_answers() {
    for has_leader in [true, false] {
        Setup { spares: 1, state_bytes: 1 << 30, steady: true, ..six_hosts(Finish::Advance) }.play(|job| {
            job.run_steps(30);
            if has_leader {
                (0..6).for_each(|host| job.make_slow_once(host, 0, secs(12)));
                job.run_for(secs(1));
            } else {
                job.kill_coordinator(0);
            }
            job.give_notice(6);
            job.expect_within(secs(10), "the worker has left", |job| job.applied_on(6).is_empty());
            job.settle();
        });
    }
}

/// A new host's worker loads the old snapshot, can't replay the log, and saves that state because of its notice.
#[test]
fn a_snapshot_of_an_older_step_does_not_displace_the_reserve() {
    for is_alone in [false, true] {
        Setup { copies: 2, timings: 8, ..six_hosts(Finish::Commit) }.play(|job| {
            job.run_for(secs(3));
            (1..6).for_each(|host| job.lose_disk(host));
            job.run_until("a reserve is saved", |job| job.ledger().reserve.is_some());
            job.kill_host(0);
            (0..if is_alone { 1 } else { 3 }).for_each(|host| job.start_host(host));
            job.run_for(secs(3));
            job.give_notice(0);
            job.run_for(secs(15));
            expect_recovery(job, 0);
        });
    }
}

#[test]
fn a_last_spare_that_has_drifted_unnoticed_saves_no_reserve() {
    for (has_notice, does_leader_restart) in [(false, false), (true, false), (false, true), (true, true)] {
        Setup { spares: 1, state_bytes: 15 << 30, steady: true, ..six_hosts(Finish::Commit) }.play(|job| {
            job.run_steps(30);
            job.make_drift(6, 0);
            job.run_steps(4);
            (0..6).for_each(|host| job.lose_disk(host));
            if has_notice {
                job.give_notice(6);
            }
            if does_leader_restart {
                job.kill_coordinator(0);
                job.start_coordinator(0);
            }
            job.run_for(secs(25));
            assert!(job.ledger().reserve.is_none());
        });
    }
}

#[test]
fn a_spare_with_a_large_state_and_a_notice_keeps_every_step_although_the_leader_restarts_too() {
    for (finish, moment) in
        [Finish::Commit, Finish::Advance].into_iter().flat_map(|it| moments().map(move |at| (it, at)))
    {
        Setup { spares: 1, state_bytes: 1 << 30, timings: 1, steady: true, ..six_hosts(finish) }.play(|job| {
            job.run_for(moment);
            job.give_notice(6);
            job.run_for(ms(60));
            (0..6).for_each(|host| job.lose_disk(host));
            job.kill_coordinator(0);
            job.start_coordinator(0);
            job.expect_within(secs(25), "the worker has left", |job| job.applied_on(6).is_empty());
            expect_recovery(job, 6);
        });
    }
}

/// The other witnesses are enough to commit a record, so the last host may know the step only as agreed.
#[test]
fn the_reserve_has_a_step_whose_record_only_the_lost_hosts_had_heard_of() {
    Setup { timings: 8, steady: true, ..six_hosts(Finish::Commit) }.play(|job| {
        job.run_steps(6);
        job.run_for(ms(20));
        let news = job.intercept("the record of a step", |request| {
            let Request::ToHost { host: 0, message: ToHost::Entry(entry), .. } = request else { return false };
            matches!(&entry.body, Body::Commit(update) if !update.segments.is_empty())
        });
        job.run_until_committed(job.ledger().commit.step.0);
        (1..6).for_each(|host| job.lose_disk(host));
        job.kill_coordinator(0);
        job.discard(news);
        job.start_coordinator(0);
        job.run_for(secs(10));
        expect_recovery(job, 0);
    });
}

#[test]
fn the_step_that_recover_has_kept_outlasts_a_blackout() {
    for delay in [0, 20, 300] {
        Setup { steady: true, ..six_hosts(Finish::Commit) }.play(|job| {
            give_a_removed_member_a_late_notice(job);
            job.kill_coordinator(0);
            job.start_all();
            job.run_for(secs(10));
            let reserve = job.ledger().reserve.as_ref().expect("the new leader has a reserve").snapshot.step.0;
            job.decide(DecisionKind::Recover, false);
            job.decide(DecisionKind::Recover, true);
            job.run_for(ms(delay));
            job.black_out();
            job.start_all();
            job.run_until_committed(reserve + 5);
            job.settle();
        });
    }
}

/// Without a store, the documents say that the hosts have all that matters.
#[test]
fn the_reserve_outlasts_the_ledger_that_named_it() {
    for (finish, restarts_leader) in [(Finish::Commit, false), (Finish::Commit, true), (Finish::Advance, false)] {
        Setup { steady: true, ..six_hosts(finish) }.play(|job| {
            job.run_steps(30);
            (1..6).for_each(|host| job.lose_disk(host));
            if restarts_leader {
                job.kill_coordinator(0);
                job.start_coordinator(0);
            }
            job.run_for(secs(25));
            assert!(job.ledger().reserve.is_some());
            job.black_out();
            job.restore_ledger(LedgerBackup::EMPTY);
            job.start_coordinator(0);
            expect_recovery(job, 0);
        });
    }
}

/// The coordinator's machine goes with the wave, and its successor has an empty ledger or a backup.
#[test]
fn the_last_host_saves_a_reserve_although_the_ledger_is_lost_with_the_wave() {
    for (finish, has_backup) in [(Finish::Commit, false), (Finish::Commit, true), (Finish::Advance, false)] {
        Setup { steady: true, ..six_hosts(finish) }.play(|job| {
            let ledger = if has_backup { job.back_up_ledger() } else { LedgerBackup::EMPTY };
            job.run_steps(30);
            (1..6).for_each(|host| job.lose_disk(host));
            job.kill_coordinator(0);
            job.restore_ledger(ledger);
            job.start_coordinator(0);
            job.run_for(secs(25));
            expect_recovery(job, 0);
        });
    }
}

/// The host saves its reserve for a leader whose ledger can't name it, and is killed just after `instep recover`.
#[test]
fn the_fence_of_a_recovery_takes_over_a_reserve_that_only_its_host_knows_of() {
    for finish in [Finish::Commit, Finish::Advance] {
        Setup { steady: true, ..six_hosts(finish) }.play(|job| {
            job.run_steps(30);
            (1..6).for_each(|host| job.lose_disk(host));
            job.kill_coordinator(0);
            job.restore_ledger(LedgerBackup::EMPTY);
            job.start_coordinator(0);
            job.run_for(secs(25));
            job.begin_decision(DecisionKind::Recover, true);
            job.run_until("the decision is in the ledger", |job| job.ledger().job.is_some());
            job.interrupt_decision();
            assert!(job.ledger().reserve.is_some());
            expect_recovery(job, 0);
        });
    }
}

/// Giving the job a store is a natural answer to a wave. It begins a generation, as an accepted loss does.
#[test]
fn a_reserve_of_a_step_that_is_only_agreed_outlasts_a_move_to_a_store() {
    Setup { steady: true, ..six_hosts(Finish::Advance) }.play(|job| {
        job.run_steps(30);
        let log = job.hold(|request| matches!(request, Request::WritePieces { .. }));
        job.run_until("steps are only agreed", |job| job.ledger().pending.len() > 2);
        (1..6).for_each(|host| job.lose_disk(host));
        job.release(log);
        job.kill_coordinator(0);
        job.start_coordinator(0);
        job.run_for(secs(25));
        assert!(job.ledger().reserve.as_ref().is_some_and(|it| it.snapshot.step > job.ledger().commit.step));
        let store = job.new_store();
        job.begin_decision(DecisionKind::Store(Some(store.url())), true);
        job.run_until("the job has the store", |job| job.ledger().commit.store.is_some());
        let ledger = job.ledger();
        assert!(ledger.reserve.as_ref().is_some_and(|it| it.in_place_of(&ledger.commit).is_some()));
    });
}

/// The restarted worker gets no further than the job's snapshot, and saves that state. Then a new host is the only one.
/// In some timings it arrives before the leader has given that snapshot up.
#[test]
fn an_older_state_does_not_replace_the_reserve_when_its_host_is_restarted_twice() {
    for finish in [Finish::Commit, Finish::Advance] {
        Setup { steady: true, timings: 12, ..six_hosts(finish) }.play(|job| {
            job.run_steps(30);
            (1..6).for_each(|host| job.lose_disk(host));
            job.run_for(secs(25));
            let reserved = job.ledger().reserve.as_ref().unwrap().snapshot.step;
            job.kill_host(0);
            job.start_host(0);
            job.run_for(secs(12));
            job.kill_host(0);
            job.start_host(1);
            job.expect_throughout(secs(5), "the ledger names the newest state", |job| {
                job.ledger().reserve.as_ref().is_some_and(|it| it.snapshot.step >= reserved)
            });
            expect_recovery(job, 0);
        });
    }
}

/// A member that was paused wakes with an older state while the reserve's host is away. The ledger names only one reserve.
#[test]
fn a_reserve_that_gave_way_to_an_older_one_counts_again_when_its_host_is_back() {
    for is_restarted in [true, false] {
        Setup { steady: true, ..six_hosts(Finish::Commit) }.play(|job| {
            job.run_steps(30);
            let slices = job.hold(|request| matches!(request, Request::WritePieces { is_log: false, .. }));
            let pause = job.pause_host(1);
            job.run_until_members(5);
            job.run_steps(5);
            (2..6).for_each(|host| job.lose_disk(host));
            job.release(slices);
            let reserved = |job: &Script| job.ledger().reserve.as_ref().map(|it| it.snapshot.step);
            job.run_for(secs(25));
            let newest = reserved(job).expect("host 0 has saved a reserve");
            let cut = job.isolate_host(0);
            job.kill_worker(0, 0);
            job.end(pause);
            job.run_until("the older state is the reserve", |job| reserved(job) < Some(newest));
            job.lose_disk(1);
            if is_restarted {
                job.kill_host(0);
            }
            job.end(cut);
            job.start_host(0);
            job.run_for(secs(10));
            expect_recovery(job, 0);
        });
    }
}

/// See journal/bugs/spare-one-step-behind-saves-nothing.md.
#[test]
fn a_spare_with_a_notice_saves_its_state_although_it_is_one_step_behind() {
    Setup { spares: 1, steady: true, timings: 1, ..six_hosts(Finish::Commit) }.play(|job| {
        job.run_steps(20);
        job.run_into_next_step();
        let step = job.applied_on(6)[0];
        let fetches = job.hold(|request| matches!(request, Request::Fetch { host: 6 }));
        job.run_until("the ledger has the next step's record", |job| job.ledger().commit.step > step);
        (0..6).for_each(|host| job.power_off_host(host));
        (0..6).for_each(|host| job.lose_disk(host));
        job.release(fetches);
        job.give_notice(6);
        job.expect_within(secs(25), "the host has left", |job| !job.is_running(6));
        job.kill_coordinator(0);
        job.start_all();
        job.run_for(secs(10));
        let answer = job.decide(DecisionKind::Recover, true);
        assert!(job.ledger().commit.step >= step, "{answer:?}");
    });
}

/// Keeps the next step from the spare until the ledger has its record and `fault` has struck. Also returns the spare's step.
fn strike_while_the_spare_is_behind<T>(job: &mut Script, fault: impl FnOnce(&mut Script) -> T) -> (Step, T) {
    job.run_steps(20);
    job.run_into_next_step();
    let step = job.applied_on(6)[0];
    let fetches = job.hold(|request| matches!(request, Request::Fetch { host: 6 }));
    job.run_until("the ledger has the next step's record", |job| job.ledger().commit.step > step);
    let struck = fault(job);
    job.release(fetches);
    (step, struck)
}

#[test]
fn a_spare_that_is_one_step_behind_saves_a_reserve_without_a_notice_too() {
    for finish in [Finish::Commit, Finish::Advance] {
        Setup { spares: 1, steady: true, ..six_hosts(finish) }.play(|job| {
            let (step, ()) = strike_while_the_spare_is_behind(job, |job| {
                (0..6).for_each(|host| job.power_off_host(host));
                (0..6).for_each(|host| job.lose_disk(host));
            });
            job.expect_within(secs(60), "the ledger names the spare's state", |job| {
                job.ledger().reserve.as_ref().is_some_and(|it| it.snapshot.step >= step)
            });
        });
    }
}

#[test]
fn members_that_were_only_paused_go_on_after_a_spare_has_saved_an_older_state() {
    for finish in [Finish::Commit, Finish::Advance] {
        for pause in [secs(5), secs(30)] {
            Setup { spares: 1, steady: true, ..six_hosts(finish) }.play(|job| {
                let (_, pauses) =
                    strike_while_the_spare_is_behind(job, |job| Vec::from_iter((0..6).map(|it| job.pause_host(it))));
                job.give_notice(6);
                job.run_for(pause);
                assert!(job.ledger().reserve.is_some());
                let before = job.committed();
                pauses.into_iter().for_each(|pause| job.end(pause));
                job.expect_within(secs(15), "the job goes on", |job| job.committed() > before + 10);
                job.settle();
            });
        }
    }
}

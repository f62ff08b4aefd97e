//! Without a store, a member is cut off and removed, and all other hosts are then lost with their disks.

use std::time::Duration;

use instep_protocol::commit::ResultHash;
use instep_protocol::local::Finish;
use instep_protocol::message::{Answer, DecisionKind, ToHost};
use instep_protocol::piece::{PieceKey, PieceKind};
use instep_protocol::saved::slice_count;
use instep_sim::script::{LedgerBackup, Node, Ongoing, Request, Script, Setup, ms, secs};

const FINISHES: [Finish; 2] = [Finish::Commit, Finish::Advance];

/// Six members, of which no disk has every piece.
fn six_hosts(finish: Finish) -> Setup {
    Setup { hosts: 6, copies: 2, finish, state_bytes: 64 << 20, steady: true, timings: 2, ..Setup::default() }
}

fn cut_from_peers(job: &mut Script) -> Ongoing {
    job.cut(&[Node::Host(0)], &[1, 2, 3, 4, 5].map(Node::Host))
}

/// Returns the last step that the worker of host 0 has.
fn lose_the_others(job: &mut Script) -> u64 {
    (1..6).for_each(|host| job.lose_disk(host));
    job.applied_on(0).first().expect("the worker is there").0
}

fn await_newer_snapshots(job: &mut Script, count: usize) {
    for _ in 0..count {
        let step = job.committed();
        job.run_until("the others have saved a newer snapshot", |job| job.snapshot() > Some(step));
    }
}

/// Host 0 goes down and comes back with its disk, beside new hosts. The job must go on from `step` or a later one.
fn expect_recovery_from(job: &mut Script, step: u64) {
    job.end_all_faults();
    if job.is_running(0) {
        job.kill_host(0);
    }
    job.start_host(0);
    job.run_for(secs(2));
    job.kill_coordinator(0);
    job.start_all();
    job.run_for(secs(10));
    let answer = job.decide(DecisionKind::Recover, true);
    assert!(matches!(answer, Answer::Done(_)) && job.ledger().commit.step.0 >= step, "step {step} is lost: {answer:?}");
    job.settle();
}

/// From before the worker is admitted as the only member until after it has been removed again.
fn moments() -> [Duration; 5] {
    [0, 200, 400, 700, 1_500].map(ms)
}

#[test]
fn it_saves_its_state_whenever_its_notice_comes() {
    for (finish, min_workers) in [(Finish::Commit, 1), (Finish::Commit, 3), (Finish::Advance, 1)] {
        for (moment, is_for_the_host) in moments().into_iter().flat_map(|it| [(it, true), (it, false)]) {
            Setup { min_workers, timings: 1, ..six_hosts(finish) }.play(|job| {
                job.run_steps(30);
                cut_from_peers(job);
                job.run_until_members(5);
                let step = lose_the_others(job);
                job.run_for(moment);
                if is_for_the_host {
                    job.give_notice(0);
                    job.expect_within(secs(25), "the worker has left", |job| job.applied_on(0).is_empty());
                } else {
                    job.give_worker_notice(0, 0);
                    job.run_for(secs(25));
                }
                expect_recovery_from(job, step);
            });
        }
    }
}

#[test]
fn it_saves_its_state_if_the_notice_came_before_the_removal() {
    for finish in FINISHES {
        six_hosts(finish).play(|job| {
            job.run_steps(30);
            cut_from_peers(job);
            job.run_for(ms(200));
            job.give_notice(0);
            job.run_until_members(5);
            let step = lose_the_others(job);
            job.expect_within(secs(25), "the worker has left", |job| job.applied_on(0).is_empty());
            expect_recovery_from(job, step);
        });
    }
}

#[test]
fn it_saves_its_state_if_the_notice_came_while_it_was_cut_off_from_the_leader_too() {
    for finish in FINISHES {
        for (moment, lasts) in (0..6).flat_map(|turn| [2, 20].map(|lasts| (ms(23 * turn), secs(lasts)))) {
            Setup { timings: 1, ..six_hosts(finish) }.play(|job| {
                job.run_steps(30);
                job.run_for(moment);
                let cut = job.isolate_host(0);
                job.run_until_members(5);
                let step = lose_the_others(job);
                job.give_notice(0);
                job.run_for(lasts);
                job.end(cut);
                let end = job.now() + secs(25);
                job.expect_within(secs(25), "the worker has left", |job| job.applied_on(0).is_empty());
                job.run_for(end.saturating_sub(job.now()));
                expect_recovery_from(job, step);
            });
        }
    }
}

#[test]
fn it_saves_its_state_although_it_hears_no_leader_before_its_machine_is_taken() {
    for (finish, moment) in FINISHES.into_iter().flat_map(|it| (0..6).map(move |turn| (it, ms(23 * turn)))) {
        Setup { timings: 1, ..six_hosts(finish) }.play(|job| {
            job.run_steps(30);
            job.run_for(moment);
            job.isolate_host(0);
            job.run_until_members(5);
            let step = lose_the_others(job);
            job.give_notice(0);
            job.run_for(secs(25));
            if job.is_running(0) {
                job.power_off_host(0);
            }
            expect_recovery_from(job, step);
        });
    }
}

#[test]
fn it_saves_its_state_although_the_others_had_saved_a_newer_snapshot() {
    for (finish, snapshots) in FINISHES.into_iter().flat_map(|it| [(it, 1), (it, 2)]) {
        for (hears_leader, does_leader_restart) in [(true, false), (true, true), (false, false), (false, true)] {
            Setup { timings: 1, compute: secs(1), ..six_hosts(finish) }.play(|job| {
                job.run_steps(6);
                let cut = if hears_leader { cut_from_peers(job) } else { job.isolate_host(0) };
                job.run_until_members(5);
                await_newer_snapshots(job, snapshots);
                let step = lose_the_others(job);
                if does_leader_restart {
                    job.kill_coordinator(0);
                    job.start_coordinator(0);
                }
                job.end(cut);
                job.run_for(secs(25));
                expect_recovery_from(job, step);
            });
        }
    }
}

#[test]
fn an_older_state_does_not_replace_the_snapshot_of_hosts_that_come_back() {
    Setup { compute: secs(1), ..six_hosts(Finish::Commit) }.play(|job| {
        job.run_steps(6);
        cut_from_peers(job);
        job.run_until_members(5);
        await_newer_snapshots(job, 1);
        let snapshot = job.snapshot();
        (1..6).for_each(|host| job.kill_host(host));
        job.run_until("a reserve is saved", |job| job.ledger().reserve.is_some());
        job.end_all_faults();
        job.start_all();
        job.expect_throughout(secs(10), "the snapshot doesn't go back", |job| job.snapshot() >= snapshot);
        job.settle();
    });
}

#[test]
fn an_older_state_that_has_drifted_is_not_saved() {
    // A spare can't afford to hash such a state in every step, so nothing finds the drift before the snapshot does.
    Setup { spares: 1, state_bytes: 15 << 30, ..six_hosts(Finish::Commit) }.play(|job| {
        job.run_steps(30);
        job.make_drift(6, 0);
        job.run_steps(4);
        job.cut(&[Node::Host(6)], &[0, 1, 2, 3, 4, 5].map(Node::Host));
        await_newer_snapshots(job, 2);
        (0..6).for_each(|host| job.lose_disk(host));
        job.run_for(secs(60));
        assert!(job.ledger().reserve.is_none());
    });
}

#[test]
fn a_reserve_that_was_saved_during_a_pause_of_the_leader_does_not_hold_the_job_up() {
    for (finish, pause) in FINISHES.into_iter().flat_map(|it| [1_900, 2_300, 8_000].map(|pause| (it, ms(pause)))) {
        Setup { state_bytes: 1 << 30, ..six_hosts(finish) }.play(|job| {
            job.run_steps(30);
            let leaver = job.status().members[0].clone();
            let fault = job.pause_coordinator(0);
            job.give_notice(0);
            job.run_for(pause);
            job.end(fault);
            let goal = job.committed() + 5;
            job.expect_within(secs(10), "steps are committed", |job| job.committed() >= goal);
            assert!(!job.status().members.contains(&leaver));
            job.settle();
        });
    }
}

/// The worker of host 0 drifts in a step, and the host is cut off before it hears of the others' hash of that step.
fn isolate_after_a_drift(job: &mut Script) -> Ongoing {
    job.run_steps(6);
    let last_sound = job.applied_on(0)[0];
    job.make_drift(0, 0);
    job.run_until("the worker has drifted", |job| job.applied_on(0)[0] > last_sound);
    let cut = job.isolate_host(0);
    job.run_until_members(5);
    cut
}

#[test]
fn a_state_that_drifted_just_before_the_cut_is_not_recovered() {
    for (finish, snapshots) in FINISHES.into_iter().flat_map(|it| [(it, 0), (it, 2)]) {
        for has_notice in [true, false] {
            Setup { timings: 1, compute: secs(1), ..six_hosts(finish) }.play(|job| {
                let cut = isolate_after_a_drift(job);
                await_newer_snapshots(job, snapshots);
                lose_the_others(job);
                if has_notice {
                    job.give_notice(0);
                    job.run_until("it has saved its state", |job| job.disk(0).reserve.is_some());
                    job.power_off_host(0);
                } else {
                    job.reset_links(0);
                }
                job.end(cut);
                job.run_for(secs(25));
                // The oracle objects if the job goes on from that state.
                expect_recovery_from(job, 0);
            });
        }
    }
}

#[test]
fn a_reserve_from_long_ago_does_not_keep_a_newer_state_from_being_saved() {
    for finish in FINISHES {
        Setup { timings: 1, compute: secs(1), ..six_hosts(finish) }.play(|job| {
            job.run_steps(6);
            let cut = job.isolate_host(1);
            job.give_notice(1);
            job.run_until("host 1 has saved its state", |job| job.disk(1).reserve.is_some());
            job.power_off_host(1);
            job.end(cut);
            await_newer_snapshots(job, 2);
            job.run_steps(3);
            (2..6).for_each(|host| job.lose_disk(host));
            job.kill_coordinator(0);
            let step = job.applied_on(0)[0].0;
            job.start_host(1);
            job.start_coordinator(0);
            job.run_for(secs(25));
            expect_recovery_from(job, step);
        });
    }
}

#[test]
fn a_member_that_leaves_its_loop_on_a_notice_of_its_own_saves_its_state_too() {
    for (finish, moment) in FINISHES.into_iter().flat_map(|it| [0, 17, 31].map(|moment| (it, ms(moment)))) {
        for borrows in [false, true] {
            Setup { timings: 1, borrows, ..six_hosts(finish) }.play(|job| {
                job.run_steps(30);
                job.run_for(moment);
                job.kill_coordinator(0);
                let step = lose_the_others(job);
                job.give_worker_notice(0, 0);
                job.run_for(secs(25));
                job.power_off_host(0);
                job.start_coordinator(0);
                expect_recovery_from(job, step);
            });
        }
    }
}

#[test]
fn a_disk_that_hangs_after_the_reserves_last_slice_does_not_keep_its_host() {
    six_hosts(Finish::Commit).play(|job| {
        job.run_steps(30);
        cut_from_peers(job);
        job.run_until_members(5);
        job.isolate_host(0);
        job.give_notice(0);
        let is_of_reserve = |key: &&PieceKey| key.kind == PieceKind::Slice && key.step.0 >= 30;
        let slices = slice_count(64 << 20, 1) as usize;
        job.run_until("the slices are saved", |job| job.disk(0).pieces.keys().filter(is_of_reserve).count() == slices);
        job.stall_disk(0);
        job.expect_within(secs(20), "the host has left", |job| !job.is_running(0));
    });
}

#[test]
fn a_reserve_from_before_the_snapshot_outlasts_the_ledger() {
    six_hosts(Finish::Commit).play(|job| {
        job.run_steps(30);
        cut_from_peers(job);
        job.run_until_members(5);
        await_newer_snapshots(job, 2);
        let step = lose_the_others(job);
        job.run_until("a reserve is saved", |job| job.ledger().reserve.is_some());
        job.run_for(secs(5));
        job.black_out();
        job.restore_ledger(LedgerBackup::EMPTY);
        job.start_coordinator(0);
        expect_recovery_from(job, step);
    });
}

/// The worker of `host` applies a step, wrongly if it `drifts`, and the host is cut off before it hears of the members' hash
/// of that step. Returns the step.
fn isolate_after_a_step(job: &mut Script, host: usize, drifts: bool) -> u64 {
    job.run_steps(6);
    let before = job.applied_on(host)[0];
    if drifts {
        job.make_drift(host, 0);
    }
    job.run_until("the worker has applied a step", |job| job.applied_on(host)[0] > before);
    job.isolate_host(host);
    job.applied_on(host)[0].0
}

fn leave_with_a_reserve(job: &mut Script, host: usize) {
    job.give_notice(host);
    job.run_until("it has saved its state", |job| job.disk(host).reserve.is_some());
    job.power_off_host(host);
}

fn lose_the_ledger(job: &mut Script) {
    job.black_out();
    job.restore_ledger(LedgerBackup::EMPTY);
    job.start_coordinator(0);
}

/// The oracle objects if the job goes on from a drifted state.
#[test]
fn the_reserve_of_a_spare_that_was_cut_off_is_recovered_unless_it_has_drifted() {
    for (drifts, has_notice) in [(true, true), (true, false), (false, true), (false, false)] {
        for (compute, does_leader_restart) in [(secs(1), false), (ms(20), false), (secs(1), true)] {
            Setup { spares: 1, compute, state_bytes: 16 << 20, ..six_hosts(Finish::Commit) }.play(|job| {
                let step = isolate_after_a_step(job, 6, drifts);
                if does_leader_restart {
                    job.kill_coordinator(0);
                    job.start_coordinator(0);
                }
                if has_notice {
                    leave_with_a_reserve(job, 6);
                }
                await_newer_snapshots(job, 2);
                (0..6).for_each(|host| job.lose_disk(host));
                job.end_all_faults();
                job.start_all();
                job.run_for(secs(25));
                job.kill_host(6);
                expect_recovery_from(job, if drifts { 0 } else { step });
            });
        }
    }
}

/// The next step's result waits on the spare's links, so it applies that step when it wakes, and never hears its hash.
#[test]
fn a_spare_that_was_paused_saves_its_state_although_it_applies_one_more_step() {
    for finish in FINISHES {
        for drifts in [false, true] {
            Setup { spares: 1, compute: secs(5), state_bytes: 1 << 20, ..six_hosts(finish) }.play(|job| {
                job.run_steps(8);
                job.run_until("the spare has the newest step", |job| job.applied_on(6) == [job.ledger().agreed]);
                let step = job.ledger().agreed.0;
                if drifts {
                    job.make_drift(6, 0);
                }
                let pause = job.pause_host(6);
                await_newer_snapshots(job, 2);
                (0..6).for_each(|host| job.lose_disk(host));
                job.end(pause);
                job.run_for(secs(25));
                job.kill_host(6);
                expect_recovery_from(job, if drifts { 0 } else { step + 1 });
            });
        }
    }
}

/// The leader still hears that it follows, until it gives up its link.
#[test]
fn so_does_a_spare_that_nothing_has_reached_although_it_was_heard() {
    let setup = Setup { spares: 1, compute: ms(20), state_bytes: 1 << 20, ..six_hosts(Finish::Advance) };
    setup.play(|job| {
        job.run_steps(10);
        let cut = job.cut_towards_host(6);
        let step = job.applied_on(6)[0].0;
        await_newer_snapshots(job, 2);
        (0..6).for_each(|host| job.lose_disk(host));
        job.end(cut);
        job.run_for(secs(25));
        job.kill_host(6);
        expect_recovery_from(job, step);
    });
}

#[test]
fn so_it_does_if_it_takes_a_lost_members_place_before_it_is_missed() {
    let setup = Setup { spares: 1, compute: ms(100), state_bytes: 1 << 20, timings: 8, ..six_hosts(Finish::Commit) };
    setup.play(|job| {
        job.run_steps(8);
        job.run_until("the spare has the newest step", |job| job.applied_on(6) == [job.ledger().agreed]);
        let cut = job.cut_towards_host(6);
        let step = job.applied_on(6)[0].0;
        job.run_for(ms(200));
        job.lose_disk(5);
        await_newer_snapshots(job, 2);
        (0..6).for_each(|host| job.lose_disk(host));
        job.end(cut);
        job.run_for(secs(25));
        job.kill_host(6);
        expect_recovery_from(job, step);
    });
}

/// Loses a member `delay` after the spare is cut off, and all others once they have saved newer snapshots.
fn expect_a_spare_that_is_behind_to_save(delay: Duration, timings: u64) {
    Setup { spares: 1, compute: ms(10), state_bytes: 1 << 20, timings, ..six_hosts(Finish::Advance) }.play(|job| {
        job.run_until("the spare follows closely", |job| {
            job.applied_on(6).first().is_some_and(|step| step.0 > 8 && step.next() >= job.ledger().agreed)
        });
        let cut = job.cut_towards_host(6);
        let step = job.applied_on(6)[0].0;
        job.run_for(delay);
        job.lose_disk(5);
        await_newer_snapshots(job, 2);
        (0..6).for_each(|host| job.lose_disk(host));
        job.end(cut);
        job.run_for(secs(25));
        job.kill_host(6);
        expect_recovery_from(job, step);
    });
}

/// The member's removal has kept the hashes of two steps that are newer than the spare's.
#[test]
fn so_it_does_if_it_is_many_steps_behind_by_then() {
    expect_a_spare_that_is_behind_to_save(ms(100), 2);
    expect_a_spare_that_is_behind_to_save(ms(200), 1);
}

/// In the second timing the spare has yet to be removed, and the newest commit record waits for a second host.
#[test]
fn so_it_does_if_it_is_still_a_member_when_the_others_are_lost() {
    expect_a_spare_that_is_behind_to_save(ms(200), 2);
}

/// Every witness is lost, so no commit record can name the spare's snapshot, however many new hosts copy it.
#[test]
fn so_it_does_if_the_job_waits_for_its_witnesses_and_not_for_a_second_host() {
    for (hosts, copies, late_hosts) in [(1, 1, 0), (3, 1, 0), (3, 3, 2)] {
        let setup = Setup { hosts, copies, late_hosts, spares: 1, state_bytes: 64 << 20, ..Setup::default() };
        Setup { steady: true, timings: 2, ..setup }.play(|job| {
            let spare = hosts;
            job.run_steps(8);
            job.run_until("the spare has the newest step", |job| job.applied_on(spare) == [job.ledger().agreed]);
            let cut = job.isolate_host(spare);
            let (step, disk) = (job.applied_on(spare)[0].0, job.disk_id(spare));
            job.run_until("it is no witness", |job| job.ledger().commit.quorums.all().all(|set| !set.contains(&disk)));
            job.run_steps(1);
            assert!(job.snapshot() <= Some(step), "its state is older than the job's snapshot");
            (0..hosts).for_each(|host| job.lose_disk(host));
            (spare + 1..=spare + late_hosts).for_each(|host| job.start_host(host));
            job.end(cut);
            job.run_for(secs(25));
            job.kill_host(spare);
            expect_recovery_from(job, step);
        });
    }
}

/// See journal/bugs/no-reserve-after-a-lone-member.md, also for the script above.
#[test]
fn so_it_does_if_the_last_member_has_committed_alone() {
    let setup = Setup { spares: 1, state_bytes: 64 << 20, steady: true, timings: 2, ..Setup::default() };
    setup.play(|job| {
        job.run_steps(8);
        job.run_until("the spare has the newest step", |job| job.applied_on(3) == [job.ledger().agreed]);
        let cut = job.cut_towards_host(3);
        let step = job.applied_on(3)[0].0;
        job.run_for(ms(200));
        job.lose_disk(2);
        job.give_notice(1);
        job.run_until("the second member has left", |job| !job.is_running(1));
        job.run_steps(5);
        (0..2).for_each(|host| job.lose_disk(host));
        job.end(cut);
        job.run_for(secs(25));
        job.kill_host(3);
        expect_recovery_from(job, step);
    });
}

/// The job goes on with a new ledger, and only then does the removed host come back.
#[test]
fn a_reserve_is_compared_although_the_ledger_was_lost_while_its_host_was_away() {
    for drifts in [true, false] {
        Setup { compute: secs(1), ..six_hosts(Finish::Commit) }.play(|job| {
            let step = isolate_after_a_step(job, 0, drifts);
            leave_with_a_reserve(job, 0);
            await_newer_snapshots(job, 2);
            lose_the_ledger(job);
            (1..6).for_each(|host| job.start_host(host));
            await_newer_snapshots(job, 2);
            (1..6).for_each(|host| job.lose_disk(host));
            job.end_all_faults();
            job.start_host(0);
            job.run_for(secs(10));
            expect_recovery_from(job, if drifts { 0 } else { step });
        });
    }
}

/// Host 0 has saved its state unasked, and never hears the members' hash. Of all that knew it, one disk is left.
#[test]
fn a_reserve_is_compared_with_the_hash_on_another_disk_if_the_ledger_is_lost() {
    for drifts in [true, false] {
        Setup { compute: secs(1), ..six_hosts(Finish::Commit) }.play(|job| {
            let step = isolate_after_a_step(job, 0, drifts);
            leave_with_a_reserve(job, 0);
            await_newer_snapshots(job, 2);
            lose_the_ledger(job);
            (2..6).for_each(|host| job.lose_disk(host));
            expect_recovery_from(job, if drifts { 0 } else { step });
        });
    }
}

/// The spare falls behind, so it hears the members' hash of its state, and nobody else keeps that.
#[test]
fn a_reserve_that_has_been_compared_needs_no_other_record_of_the_hash() {
    Setup { spares: 1, ..six_hosts(Finish::Commit) }.play(|job| {
        job.run_steps(30);
        job.cut(&[Node::Host(6)], &[0, 1, 2, 3, 4, 5].map(Node::Host));
        await_newer_snapshots(job, 2);
        (0..6).for_each(|host| job.lose_disk(host));
        job.run_until("the reserve is described on the disk", |job| job.disk(6).reserve.is_some());
        let step = job.applied_on(6)[0].0;
        lose_the_ledger(job);
        expect_recovery_from(job, step);
    });
}

/// Each takeover adds hashes, and a snapshot has only the last 256.
#[test]
fn a_reserve_that_was_never_compared_outlasts_any_absence_of_its_host() {
    Setup { timings: 1, compute: ms(20), ..six_hosts(Finish::Commit) }.play(|job| {
        let step = isolate_after_a_step(job, 0, false);
        leave_with_a_reserve(job, 0);
        while job.ledger().farewell_hashes.len() < 300 {
            job.kill_coordinator(0);
            job.start_coordinator(0);
            job.run_steps(40);
        }
        await_newer_snapshots(job, 2);
        lose_the_ledger(job);
        (2..6).for_each(|host| job.lose_disk(host));
        expect_recovery_from(job, step);
    });
}

/// Has the leader restart until neither the ledger nor the snapshot has the hash of host 0's reserve.
fn drop_the_hash_of_the_reserve(job: &mut Script) {
    let reserve = job.disk(0).reserve.clone().expect("it has saved one").reserve;
    assert!(!reserve.is_compared);
    while !job.ledger().has_dropped_hash_of(reserve.snapshot.attempt) {
        job.kill_coordinator(0);
        job.start_coordinator(0);
        job.run_steps(130);
    }
    await_newer_snapshots(job, 2);
    assert!(reserve.lacks_hash_in(job.ledger()));
}

/// Host 0 has left with a reserve whose hash the job has dropped. Returns the reserve's step.
fn leave_for_long(job: &mut Script, drifts: bool) -> u64 {
    let step = isolate_after_a_step(job, 0, drifts);
    leave_with_a_reserve(job, 0);
    drop_the_hash_of_the_reserve(job);
    step
}

fn with_short_steps() -> Setup {
    Setup { timings: 1, compute: ms(20), ..six_hosts(Finish::Commit) }
}

/// The oracle objects if the job goes on from a drifted state.
#[test]
fn a_host_that_came_after_the_hash_was_dropped_shows_whether_a_reserve_has_drifted() {
    for (drifts, is_ledger_lost) in [(true, true), (true, false), (false, true), (false, false)] {
        with_short_steps().play(|job| {
            let step = leave_for_long(job, drifts);
            job.lose_disk(1);
            job.kill_coordinator(0);
            job.start_coordinator(0);
            job.run_steps(5);
            let full = job.fill_disk(1);
            job.start_host(1);
            job.run_for(secs(5));
            job.end(full);
            job.run_for(secs(1));
            if is_ledger_lost {
                lose_the_ledger(job);
            }
            job.kill_host(1);
            (2..6).for_each(|host| job.lose_disk(host));
            // A leader that is still running must not make host 0 delete its reserve, although host 1 is away.
            expect_recovery_from(job, if drifts { 0 } else { step });
        });
    }
}

#[test]
fn a_running_leader_names_a_reserve_whose_hash_only_the_archive_has() {
    for drifts in [true, false] {
        with_short_steps().play(|job| {
            let step = leave_for_long(job, drifts);
            (1..6).for_each(|host| job.lose_disk(host));
            job.end_all_faults();
            job.start_host(0);
            job.run_for(secs(10));
            assert_eq!(job.ledger().reserve.as_ref().map(|it| it.snapshot.step.0), (!drifts).then_some(step));
            expect_recovery_from(job, if drifts { 0 } else { step });
        });
    }
}

/// The oracle objects if the job goes on from the drifted state.
#[test]
fn an_archive_that_is_empty_or_has_two_hashes_verifies_no_reserve() {
    for is_empty in [true, false] {
        with_short_steps().play(|job| {
            leave_for_long(job, true);
            let snapshot = job.disk(0).reserve.clone().expect("it has saved one").reserve.snapshot;
            let own = ResultHash { attempt: snapshot.attempt, hash: snapshot.state_hash };
            lose_the_ledger(job);
            job.damage_disk(
                1,
                |disk| if is_empty { disk.archived_hashes.clear() } else { disk.archived_hashes.push(own) },
            );
            (2..6).for_each(|host| job.lose_disk(host));
            if !is_empty {
                return expect_recovery_from(job, 0);
            }
            job.end_all_faults();
            job.start_all();
            job.run_for(secs(10));
            let offer = format!("{:?}", job.decide(DecisionKind::Recover, false));
            assert!(
                offer.contains(&format!("after step {}", snapshot.step)) && offer.contains("unverified"),
                "{offer}"
            );
            job.lose_disk(0);
            job.run_for(secs(10));
            let offer = format!("{:?}", job.decide(DecisionKind::Recover, false));
            assert!(offer.contains("from the beginning") && !offer.contains("unverified"), "{offer}");
            expect_recovery_from(job, 0);
        });
    }
}

#[test]
fn a_reserve_that_nothing_can_judge_is_deleted_once_the_job_saves_a_snapshot() {
    with_short_steps().play(|job| {
        let step = leave_for_long(job, false);
        job.black_out();
        (1..6).for_each(|host| job.damage_disk(host, |disk| disk.archived_hashes.clear()));
        job.end_all_faults();
        job.start_all();
        await_newer_snapshots(job, 3);
        assert!(job.disk(0).pieces.keys().all(|key| key.step.0 > step));
        job.settle();
    });
}

/// A commit record has the fences of only 128 terms.
#[test]
fn a_reserve_outlasts_any_number_of_takeovers() {
    with_short_steps().play(|job| {
        let step = isolate_after_a_step(job, 0, false);
        leave_with_a_reserve(job, 0);
        for _ in 0..130 {
            job.kill_coordinator(0);
            job.start_coordinator(0);
            job.run_steps(2);
        }
        await_newer_snapshots(job, 2);
        job.kill_host(1);
        (2..6).for_each(|host| job.lose_disk(host));
        expect_recovery_from(job, step);
    });
}

fn forget_the_term(job: &mut Script) {
    for _ in 0..135 {
        job.kill_coordinator(0);
        job.start_coordinator(0);
        job.run_steps(20);
    }
    await_newer_snapshots(job, 2);
}

/// Host 0 is killed after it has followed a leader that has forgotten its term. The oracle objects to a drifted state.
#[test]
fn a_running_leader_names_a_reserve_of_a_forgotten_term_unless_it_has_drifted() {
    for drifts in [true, false] {
        with_short_steps().play(|job| {
            let step = isolate_after_a_step(job, 0, drifts);
            leave_with_a_reserve(job, 0);
            forget_the_term(job);
            (1..6).for_each(|host| job.lose_disk(host));
            job.end_all_faults();
            job.start_host(0);
            job.run_for(secs(10));
            assert_eq!(job.ledger().reserve.as_ref().map(|it| it.snapshot.step.0), (!drifts).then_some(step));
            expect_recovery_from(job, if drifts { 0 } else { step });
        });
    }
}

/// Host 0 has followed a record that has forgotten its term, and is restarted before it has any of the archive.
#[test]
fn a_reserve_of_a_forgotten_term_counts_only_with_the_fences_since() {
    for has_fences in [true, false] {
        with_short_steps().play(|job| {
            let step = isolate_after_a_step(job, 0, false);
            leave_with_a_reserve(job, 0);
            forget_the_term(job);
            let record = job.disk(1).record.clone();
            lose_the_ledger(job);
            job.damage_disk(0, |disk| disk.record = record);
            job.damage_disk(1, |disk| disk.archived_hashes.retain(|it| has_fences || it.attempt.index < u64::MAX));
            (2..6).for_each(|host| job.lose_disk(host));
            expect_recovery_from(job, if has_fences { step } else { 0 });
            assert_eq!(job.has_logged("No whole snapshot is left"), !has_fences);
        });
    }
}

/// Host 0 was removed before the job's snapshot. Host 1 outlives the wave, saves a newer reserve, and then goes too.
#[test]
fn an_older_state_is_saved_while_the_disk_of_a_newer_reserve_is_away() {
    for is_disk_lost in [true, false] {
        six_hosts(Finish::Commit).play(|job| {
            job.run_steps(30);
            let cut = cut_from_peers(job);
            job.run_until_members(5);
            await_newer_snapshots(job, 2);
            job.run_steps(10);
            let pause = job.pause_host(0);
            (2..6).for_each(|host| job.lose_disk(host));
            job.run_until("host 1 has saved a reserve", |job| job.disk(1).reserve.is_some());
            let (older, newer) = (job.applied_on(0)[0].0, job.committed());
            if is_disk_lost {
                job.lose_disk(1)
            } else {
                job.kill_host(1)
            }
            job.end(pause);
            job.end(cut);
            job.run_for(secs(25));
            if !is_disk_lost {
                job.start_host(1);
                job.run_for(secs(10));
            }
            expect_recovery_from(job, if is_disk_lost { older } else { newer });
        });
    }
}

/// The leader removes some of them before it goes too, so the last host may be left with a whole snapshot, or with none.
#[test]
fn the_last_host_keeps_every_step_if_the_others_fall_silent_one_by_one() {
    for finish in FINISHES {
        for gap in [20, 400, 1_000, 2_500].map(ms) {
            for (has_notice, state_bytes) in [(true, 1 << 10), (true, 64 << 20), (false, 1 << 10), (false, 64 << 20)] {
                Setup { state_bytes, timings: 1, ..six_hosts(finish) }.play(|job| {
                    job.run_steps(30);
                    for host in 1..6 {
                        job.pause_host(host);
                        job.run_for(gap);
                    }
                    let confirmed = job.committed();
                    job.kill_coordinator(0);
                    lose_the_others(job);
                    if has_notice {
                        job.give_notice(0);
                    } else {
                        job.start_coordinator(0);
                    }
                    job.run_for(secs(25));
                    if !has_notice {
                        job.kill_coordinator(0);
                    }
                    job.start_coordinator(0);
                    expect_recovery_from(job, confirmed);
                });
            }
        }
    }
}

/// Host 0 hears nobody, has its notice, and is the only one that is left.
fn give_notice_to_the_last_host_while_it_is_cut_off(job: &mut Script) -> Ongoing {
    job.run_steps(30);
    let cut = job.isolate_host(0);
    lose_the_others(job);
    job.give_notice(0);
    job.run_until("its reserve is saved", |job| job.disk(0).reserve.is_some());
    cut
}

/// See journal/bugs/cut-off-host-stays-after-its-notice.md.
#[test]
#[should_panic(expected = "in vain until the host has left")]
fn a_host_that_is_cut_off_obeys_its_notice_once_its_reserve_is_saved() {
    six_hosts(Finish::Commit).play(|job| {
        give_notice_to_the_last_host_while_it_is_cut_off(job);
        job.expect_within(secs(60), "the host has left", |job| !job.is_running(0));
    });
}

#[test]
fn it_hands_its_state_to_new_hosts_if_the_cut_ends_before_its_machine_and_its_disk_are_taken() {
    for finish in FINISHES {
        six_hosts(finish).play(|job| {
            let cut = give_notice_to_the_last_host_while_it_is_cut_off(job);
            let step = job.committed();
            (1..6).for_each(|host| job.start_host(host));
            job.run_for(secs(90));
            job.end(cut);
            job.run_at_most(secs(30), |job| !job.is_running(0));
            job.lose_disk(0);
            job.run_for(secs(10));
            job.start_host(0);
            if job.ledger().reserve.as_ref().is_some_and(|reserve| !reserve.is_compared) {
                job.accept_unverified_state();
            }
            job.expect_within(secs(60), "the job goes on", |job| job.committed() > step + 3);
        });
    }
}

#[test]
fn a_reserve_that_needs_an_operator_outlasts_its_disk_if_new_hosts_were_there() {
    six_hosts(Finish::Commit).play(|job| {
        job.run_steps(30);
        let cut = job.isolate_host(0);
        job.run_until_members(5);
        let step = lose_the_others(job);
        job.give_notice(0);
        (1..6).for_each(|host| job.start_host(host));
        job.run_for(secs(20));
        job.end(cut);
        job.run_at_most(secs(30), |job| !job.is_running(0));
        job.lose_disk(0);
        job.run_for(secs(10));
        job.decide(DecisionKind::Recover, true);
        assert!(job.ledger().commit.step.0 >= step, "step {step} is lost");
    });
}

/// Host 0 is removed, and saves a reserve at its notice. The others are lost meanwhile, and replaced. Returns its step.
fn leave_only_an_old_reserve(job: &mut Script, newer_snapshots: usize) -> (Ongoing, u64) {
    job.run_steps(30);
    let cut = job.isolate_host(0);
    job.run_until_members(5);
    await_newer_snapshots(job, newer_snapshots);
    let step = lose_the_others(job);
    job.give_notice(0);
    (1..6).for_each(|host| job.start_host(host));
    job.run_for(secs(20));
    (cut, step)
}

fn expect_the_job_to_go_on_from(job: &mut Script, step: u64) {
    job.run_for(secs(10));
    job.decide(DecisionKind::Recover, true);
    let kept = job.ledger().commit.step.0;
    assert!(kept >= step, "step {step} is lost");
    job.start_all();
    job.expect_within(secs(60), "the job goes on", |job| job.committed() > kept + 3);
    job.settle();
}

#[test]
fn such_a_reserve_outlasts_the_ledger_and_the_only_disk_that_has_all_of_it() {
    six_hosts(Finish::Commit).play(|job| {
        let (cut, step) = leave_only_an_old_reserve(job, 0);
        job.end(cut);
        job.run_at_most(secs(30), |job| !job.is_running(0));
        job.run_for(secs(2));
        job.lose_disk(0);
        lose_the_ledger(job);
        job.start_all();
        expect_the_job_to_go_on_from(job, step);
    });
}

#[test]
fn such_a_reserve_outlasts_every_disk_if_they_are_replaced_one_by_one() {
    for finish in FINISHES {
        for newer_snapshots in [0, 1] {
            six_hosts(finish).play(|job| {
                let (cut, step) = leave_only_an_old_reserve(job, newer_snapshots);
                job.end(cut);
                job.run_at_most(secs(30), |job| !job.is_running(0));
                for host in 0..6 {
                    job.lose_disk(host);
                    job.start_host(host);
                    job.run_for(secs(10));
                }
                expect_the_job_to_go_on_from(job, step);
            });
        }
    }
}

#[test]
fn its_copies_count_for_a_later_leader() {
    for finish in FINISHES {
        six_hosts(finish).play(|job| {
            let (cut, step) = leave_only_an_old_reserve(job, 0);
            job.end(cut);
            job.run_at_most(secs(30), |job| !job.is_running(0));
            job.lose_disk(0);
            job.black_out();
            job.start_all();
            expect_the_job_to_go_on_from(job, step);
        });
    }
}

#[test]
fn a_reserve_is_copied_although_a_starting_leader_waits_for_the_lost_hosts() {
    six_hosts(Finish::Commit).play(|job| {
        let (cut, step) = leave_only_an_old_reserve(job, 0);
        job.kill_coordinator(0);
        job.start_coordinator(0);
        job.end(cut);
        job.run_at_most(secs(30), |job| !job.is_running(0));
        job.lose_disk(0);
        expect_the_job_to_go_on_from(job, step);
    });
}

#[test]
fn whatever_disturbs_its_copying_the_job_goes_on_from_what_recover_has_counted() {
    for fault in ["source", "leader", "no copies", "full disk", "damage"] {
        for moment in [30, 100, 300].map(ms) {
            Setup { timings: 1, ..six_hosts(Finish::Advance) }.play(|job| {
                let (cut, step) = leave_only_an_old_reserve(job, 0);
                match fault {
                    "no copies" => drop(job.lose_copies_towards(1)),
                    "full disk" => drop(job.fill_disk(1)),
                    "damage" => job.damage_disk(0, |disk| disk.pieces.retain(|key, _| key.index != 0)),
                    _ => {}
                }
                job.end(cut);
                job.run_until("the ledger names the reserve", |job| job.ledger().reserve.is_some());
                job.run_for(moment);
                if fault == "leader" {
                    job.kill_coordinator(0);
                    job.start_coordinator(0);
                } else if fault != "source" {
                    job.run_at_most(secs(30), |job| !job.is_running(0));
                }
                job.lose_disk(0);
                job.end_all_faults();
                expect_the_job_to_go_on_from(job, if ["no copies", "full disk"].contains(&fault) { step } else { 0 });
            });
        }
    }
}

#[test]
fn the_job_goes_on_by_itself_if_the_others_return_after_the_reserve_was_copied() {
    Setup { hosts: 8, ..six_hosts(Finish::Commit) }.play(|job| {
        (6..8).for_each(|host| job.kill_host(host));
        job.run_steps(30);
        let cut = job.isolate_host(0);
        job.run_until_members(5);
        (1..6).for_each(|host| job.power_off_host(host));
        job.give_notice(0);
        (6..8).for_each(|host| job.start_host(host));
        job.run_for(secs(20));
        job.end(cut);
        job.expect_within(secs(30), "it is copied", |job| job.has_logged("several hosts have a snapshot"));
        job.start_all();
        job.run_steps(10);
        job.settle();
    });
}

/// As [`leave_only_an_old_reserve`], but only the worker has a notice, and no new host is started.
fn leave_an_old_reserve_on_a_host_that_stays(job: &mut Script) -> (Ongoing, u64) {
    job.run_steps(30);
    let cut = job.isolate_host(0);
    job.run_until_members(5);
    let step = lose_the_others(job);
    job.give_worker_notice(0, 0);
    job.run_for(secs(20));
    (cut, step)
}

#[test]
fn the_reserve_is_copied_after_a_fault_that_made_every_fetch_of_it_fail() {
    six_hosts(Finish::Commit).play(|job| {
        let (cut, step) = leave_an_old_reserve_on_a_host_that_stays(job);
        for host in 1..6 {
            job.start_host(host);
            job.lose_copies_towards(host);
        }
        job.end(cut);
        job.run_for(secs(30));
        job.end_all_faults();
        job.run_for(secs(30));
        job.lose_disk(0);
        expect_the_job_to_go_on_from(job, step);
    });
}

#[test]
fn a_restart_of_its_only_host_is_not_reported_as_a_second_copy() {
    six_hosts(Finish::Commit).play(|job| {
        let (cut, _) = leave_an_old_reserve_on_a_host_that_stays(job);
        job.end(cut);
        job.run_until("the ledger names the reserve", |job| job.ledger().reserve.is_some());
        job.kill_host(0);
        job.start_host(0);
        job.expect_throughout(secs(20), "no copy is reported", |job| !job.has_logged("several hosts have a snapshot"));
    });
}

/// As [`leave_an_old_reserve_on_a_host_that_stays`], under a leader that can't begin its term. It hears host 0 again.
fn leave_an_old_reserve_to_a_starting_leader(job: &mut Script) -> u64 {
    let (cut, step) = leave_an_old_reserve_on_a_host_that_stays(job);
    job.kill_coordinator(0);
    job.start_coordinator(0);
    job.end(cut);
    job.run_until("the ledger names the reserve", |job| job.ledger().reserve.is_some());
    step
}

#[test]
fn hosts_that_have_never_followed_a_leader_keep_its_copies_through_a_restart() {
    for fault in ["none", "full disk", "no copies", "foreign disk"] {
        six_hosts(Finish::Commit).play(|job| {
            let step = leave_an_old_reserve_to_a_starting_leader(job);
            if fault == "foreign disk" {
                job.insert_foreign_disk(1);
            }
            (1..4).for_each(|host| job.start_host(host));
            match fault {
                "full disk" => drop(job.fill_disk(1)),
                "no copies" => drop(job.lose_copies_towards(1)),
                _ => {}
            }
            job.run_for(secs(30));
            job.end_all_faults();
            if fault == "foreign disk" {
                // That host was turned away and came back with an empty disk, so it may have the second copy.
                job.lose_disk(1);
                job.run_for(secs(10));
            }
            job.lose_disk(0);
            job.black_out();
            job.start_all();
            expect_the_job_to_go_on_from(job, step);
        });
    }
}

/// The source is lost first, so the copy must have been made while the other job's disk was in the way.
#[test]
fn a_host_with_a_foreign_disk_does_not_hold_up_a_starting_leaders_copy() {
    six_hosts(Finish::Commit).play(|job| {
        let step = leave_an_old_reserve_to_a_starting_leader(job);
        job.insert_foreign_disk(1);
        (1..4).for_each(|host| job.start_host(host));
        job.run_for(secs(30));
        job.end_all_faults();
        job.lose_disk(0);
        job.run_for(secs(10));
        job.lose_disk(1);
        job.black_out();
        job.start_all();
        expect_the_job_to_go_on_from(job, step);
    });
}

#[test]
fn a_starting_leader_replaces_lost_copies_of_the_reserve() {
    six_hosts(Finish::Commit).play(|job| {
        let step = leave_an_old_reserve_to_a_starting_leader(job);
        (1..6).for_each(|host| job.start_host(host));
        for host in 0..6 {
            job.run_for(secs(10));
            job.lose_disk(host);
            job.start_host(host);
        }
        expect_the_job_to_go_on_from(job, step);
    });
}

/// See journal/bugs/last-host-leaves-during-a-copy.md.
#[test]
fn a_leaving_host_stays_until_a_slow_copy_of_its_reserve_is_complete() {
    six_hosts(Finish::Commit).play(|job| {
        let (cut, step) = leave_only_an_old_reserve(job, 0);
        // The simulator's copies take no time, so a late order stands for a slow line.
        let orders = job.hold(|it| matches!(it, Request::ToHost { message: ToHost::Copy(_), .. }));
        job.end(cut);
        job.run_at_most(secs(25), |job| !job.is_running(0));
        job.release(orders);
        job.run_at_most(secs(30), |job| !job.is_running(0));
        job.lose_disk(0);
        expect_the_job_to_go_on_from(job, step);
    });
}

#[test]
fn hosts_that_have_only_copies_of_the_reserve_make_no_quorum() {
    for is_ledger_old in [false, true] {
        six_hosts(Finish::Commit).play(|job| {
            job.run_steps(5);
            let old = job.back_up_ledger();
            leave_an_old_reserve_to_a_starting_leader(job);
            (1..6).for_each(|host| job.start_host(host));
            job.run_until("it is copied", |job| job.has_logged("Other hosts have copies"));
            job.black_out();
            if is_ledger_old {
                job.restore_ledger(old);
            }
            let term = job.ledger().commit.id.term;
            job.start_all();
            job.expect_throughout(secs(60), "no term begins", |job| job.ledger().commit.id.term == term);
            assert!(job.waiting_for().contains("more of the last"));
        });
    }
}

#[test]
fn a_starting_leader_copies_nothing_to_another_jobs_disk_that_has_lost_its_record() {
    six_hosts(Finish::Commit).play(|job| {
        let step = leave_an_old_reserve_to_a_starting_leader(job);
        job.insert_foreign_disk(1);
        let pieces = job.disk(0).pieces.clone();
        job.damage_disk(1, |disk| {
            disk.record = None;
            disk.pieces.extend(pieces.into_iter().take(1));
        });
        job.start_host(1);
        job.run_for(secs(20));
        job.start_host(2);
        job.run_for(secs(20));
        (0..2).for_each(|host| job.lose_disk(host));
        expect_the_job_to_go_on_from(job, step);
    });
}

/// See journal/bugs/last-host-leaves-during-a-copy.md.
#[test]
fn a_starting_leader_asks_no_further_host_while_a_copy_takes_a_second() {
    six_hosts(Finish::Commit).play(|job| {
        leave_an_old_reserve_to_a_starting_leader(job);
        job.run_for(secs(5));
        (1..6).for_each(|host| job.start_host(host));
        // Their promises are synced by then, and no copy has been ordered yet.
        job.run_for(ms(1_800));
        let stalls = Vec::from_iter((1..6).map(|host| job.stall_disk(host)));
        job.run_for(ms(1_400));
        stalls.into_iter().for_each(|stall| job.end(stall));
        job.run_for(secs(30));
        let copies = (1..6).filter(|host| !job.disk(*host).pieces.is_empty()).count();
        assert!(copies > 0, "it is not copied");
        assert!(copies == 1, "{copies} hosts have fetched the reserve, and one was needed");
    });
}

/// The worker of host 0 is the last, and saves a reserve in many parts for the running leader. Returns its step.
fn leave_a_reserve_in_parts(job: &mut Script) -> u64 {
    job.run_steps(30);
    cut_from_peers(job);
    job.run_until_members(5);
    let step = lose_the_others(job);
    job.run_until("the ledger names the reserve", |job| job.ledger().reserve.is_some());
    job.end_all_faults();
    job.kill_worker(0, 0);
    step
}

fn has_copy_of_reserve(job: &Script) -> bool {
    job.ledger().reserve.as_ref().is_some_and(|reserve| reserve.is_on_several_disks())
}

fn is_write_of_copy(request: Request) -> bool {
    matches!(request, Request::WriteCopy { .. })
}

/// The first leader copies it as a new snapshot. A later one copies it as the reserve, whether or not it can begin its term.
#[test]
fn a_leaving_host_stays_for_as_long_as_the_copy_of_its_reserve_advances() {
    for leader_restarts in ["never", "before the copy", "during the copy"] {
        Setup { state_bytes: 3 << 30, timings: 1, ..six_hosts(Finish::Commit) }.play(|job| {
            let restart_if = |job: &mut Script, moment| {
                if leader_restarts == moment {
                    job.kill_coordinator(0);
                    job.start_coordinator(0);
                }
            };
            let step = leave_a_reserve_in_parts(job);
            let is_copied = |job: &Script| has_copy_of_reserve(job) || job.snapshot() >= Some(step);
            restart_if(job, "before the copy");
            (1..3).for_each(|host| job.start_host(host));
            let mut writes = job.intercept("the first write", is_write_of_copy);
            job.give_notice(0);
            restart_if(job, "during the copy");
            let began = job.now();
            // A host fetches further parts only as its writes end.
            while !is_copied(job) {
                job.release(writes);
                writes = job.hold(is_write_of_copy);
                job.run_at_most(secs(4), |job| is_copied(job) || !job.is_running(0));
                assert!(job.is_running(0), "it has left before the copy is complete");
                assert!(job.now() < began + secs(300), "the copy never ends");
            }
            job.release(writes);
            assert!(job.now() > began + secs(45), "the copy was too quick to show anything");
            job.expect_within(secs(45), "the host has left", |job| !job.is_running(0));
            job.lose_disk(0);
            expect_the_job_to_go_on_from(job, step);
        });
    }
}

#[test]
fn a_leaving_host_goes_if_no_copy_of_its_reserve_advances_however_often_the_leader_changes() {
    for restarts in [0, 4] {
        six_hosts(Finish::Commit).play(|job| {
            let (cut, _) = leave_only_an_old_reserve(job, 0);
            for host in 1..6 {
                job.lose_copies_towards(host);
            }
            job.end(cut);
            job.run_until("the worker has left", |job| job.applied_on(0).is_empty());
            let end = job.now() + secs(45);
            for _ in 0..restarts {
                job.expect_throughout(secs(9), "the host waits for a copy", |job| job.is_running(0));
                job.kill_coordinator(0);
                job.start_coordinator(0);
            }
            job.expect_within(end - job.now(), "the host has left", |job| !job.is_running(0));
        });
    }
}

#[test]
fn a_leaving_host_stays_while_the_only_other_host_fails_to_fetch_its_reserve_for_a_while() {
    six_hosts(Finish::Commit).play(|job| {
        let (cut, step) = leave_only_an_old_reserve(job, 0);
        (2..6).for_each(|host| job.kill_host(host));
        let fault = job.lose_copies_towards(1);
        job.end(cut);
        job.run_at_most(secs(25), |job| !job.is_running(0));
        job.end(fault);
        job.run_at_most(secs(30), |job| !job.is_running(0));
        job.lose_disk(0);
        expect_the_job_to_go_on_from(job, step);
    });
}

#[test]
fn a_starting_leader_passes_over_a_host_whose_disk_hangs() {
    for copies in [2, 3] {
        Setup { copies, ..six_hosts(Finish::Commit) }.play(|job| {
            let step = leave_an_old_reserve_to_a_starting_leader(job);
            job.start_host(1);
            let write = job.intercept("its write", is_write_of_copy);
            job.stall_disk(1);
            job.release(write);
            job.start_host(2);
            job.expect_within(secs(10), "another host has a copy", has_copy_of_reserve);
            (0..2).for_each(|host| job.lose_disk(host));
            job.end_all_faults();
            expect_the_job_to_go_on_from(job, step);
        });
    }
}

/// A host that has promised a rival ignores the order, and its link stays open.
#[test]
fn a_starting_leader_repeats_an_order_that_was_ignored() {
    six_hosts(Finish::Commit).play(|job| {
        let step = leave_an_old_reserve_to_a_starting_leader(job);
        job.start_host(1);
        let order = job.intercept("the order", |it| matches!(it, Request::ToHost { message: ToHost::Copy(_), .. }));
        job.discard(order);
        job.expect_within(secs(15), "the host has a copy", has_copy_of_reserve);
        job.lose_disk(0);
        expect_the_job_to_go_on_from(job, step);
    });
}

#[test]
fn a_reserve_is_used_although_no_disk_that_had_its_hash_is_left() {
    with_short_steps().play(|job| {
        let step = leave_for_long(job, false);
        (1..6).for_each(|host| job.lose_disk(host));
        job.kill_coordinator(0);
        job.start_coordinator(0);
        expect_recovery_from(job, step);
    });
}

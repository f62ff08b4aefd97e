//! The hashes that members take of a step's result: what they prove, and what follows when they differ.

use std::cell::Cell;

use instep_protocol::audit::Duty;
use instep_protocol::local::Finish;
use instep_protocol::message::{ToHost, ToLeader};
use instep_sim::script::{Hold, Request, Script, Setup, ms, secs};

/// Members that go on before their steps are committed, with a state that is too large to hash at no cost.
fn advancing(hosts: usize) -> Setup {
    Setup { hosts, store: true, finish: Finish::Advance, state_bytes: 64 << 20, steady: true, ..Setup::default() }
}

/// Returns while the members are computing a step. Neither that nor any later one is saved until the hold is released.
fn hold_the_log(job: &mut Script) -> Hold {
    job.run_steps(5);
    let agreed = job.ledger().agreed;
    job.run_until("a step has begun", |job| job.ledger().agreed > agreed);
    job.run_for(ms(20));
    job.hold(|request| matches!(request, Request::Put { .. }))
}

/// From now on no step is committed until there is a new snapshot.
fn lose_the_snapshot(job: &mut Script) {
    let object = job.ledger().commit.needed().next().expect("there is a snapshot").object;
    job.damage_store(|store| drop(store.objects.remove(&object)));
    job.run_until("the loss is found", |job| job.has_logged("a new snapshot will replace them"));
}

#[test]
fn a_state_that_is_borrowed_at_a_break_is_not_saved_although_commits_wait_for_a_snapshot() {
    for hosts in [1, 6] {
        advancing(hosts).play(|job| {
            let puts = hold_the_log(job);
            (0..hosts).for_each(|host| job.make_leave_with_borrowed_state(host, 0));
            job.run_for(ms(200));
            lose_the_snapshot(job);
            job.release(puts);
            job.run_for(secs(5));
            assert!(job.has_logged("gave up the snapshot"));
        });
    }
}

fn loads(job: &Script) -> u64 {
    job.count("snapshots loaded") + job.count("drifts healed")
}

/// The worker of this host gets one step wrong. Returns once every member has applied that step, well before the next.
fn drift_once(job: &mut Script, host: usize) {
    job.run_steps(3);
    job.run_into_next_step();
    job.make_drift(host, 0);
    job.run_steps(1);
    job.run_for(ms(50));
}

fn with_long_steps(hosts: usize) -> Setup {
    Setup { hosts, store: true, compute: secs(2), steady: true, ..Setup::default() }
}

#[test]
fn a_disputed_member_loads_the_state_again_if_the_other_dies_at_once() {
    with_long_steps(2).play(|job| {
        drift_once(job, 0);
        job.kill_host(1);
        job.run_steps(2);
        assert_eq!(job.count("drifts healed"), 1);
    });
}

#[test]
fn a_dispute_outlives_the_leader() {
    with_long_steps(2).play(|job| {
        drift_once(job, 0);
        job.kill_coordinator(0);
        job.kill_host(1);
        job.start_coordinator(0);
        job.run_steps(2);
        assert_eq!(job.count("drifts healed"), 1);
    });
}

#[test]
fn a_dispute_about_one_share_is_not_forgotten_when_the_others_die() {
    // Of four members, two hash each half of the state. The drift is in either, so in some runs it is not yet seen.
    let disputes = Cell::new(0);
    Setup { timings: 12, ..with_long_steps(4) }.play(|job| {
        drift_once(job, 0);
        if job.has_logged("workers disagree") {
            disputes.set(disputes.get() + 1);
            (1..4).for_each(|host| job.kill_host(host));
            job.run_steps(2);
            assert_eq!(job.count("drifts healed"), 1);
        }
    });
    assert!(disputes.get() > 0);
}

#[test]
fn a_member_that_was_found_right_keeps_its_state_when_the_other_right_one_dies() {
    with_long_steps(3).play(|job| {
        drift_once(job, 0);
        job.run_until("its drift is found", |job| job.ledger().membership.len() == 2);
        let before = loads(job);
        job.kill_host(0);
        job.kill_host(1);
        job.run_steps(2);
        assert_eq!(loads(job), before);
    });
}

fn with_a_spare_that_follows(script: impl Fn(&mut Script)) {
    Setup { spares: 1, compute: ms(500), ..with_long_steps(1) }.play(|job| {
        job.run_until("the spare follows", |job| job.committed() >= 3 && job.applied_on(1) == [job.ledger().agreed]);
        script(job);
    });
}

#[test]
fn the_only_member_stays_one_while_it_replays_a_step_that_a_spare_disputes() {
    with_a_spare_that_follows(|job| {
        let (epoch, before) = (job.ledger().epoch(), loads(job));
        let fetches = job.hold(|request| matches!(request, Request::Fetch { host: 0 }));
        drift_once(job, 1);
        job.expect_throughout(secs(100), "it is not replaced", |job| job.ledger().epoch() == epoch);
        job.release(fetches);
        job.run_steps(3);
        assert_eq!((job.ledger().epoch(), job.count("drifts healed"), loads(job)), (epoch, 1, before + 2));
    });
}

/// A spare gets a step wrong, and disputes the only member's result. Returns before the member has ended its next step.
fn play_after_a_spares_dispute(spares: usize, script: impl Fn(&mut Script)) {
    Setup { spares, compute: ms(500), timings: 6, ..with_long_steps(1) }.play(|job| {
        let follows = |job: &Script| (1..=spares).all(|host| job.applied_on(host) == [job.ledger().agreed]);
        job.run_until("the spares follow", |job| job.committed() >= 3 && follows(job));
        job.run_steps(3);
        job.run_into_next_step();
        job.make_drift(1, 0);
        // There is no dispute if a spare that is right has reported first.
        let last = job.ledger().last_agreed;
        let right = job.hold(move |request| {
            matches!(request, Request::ToCoordinator { host: 2, message: ToLeader::Hashed { attempt, .. }, .. }
                if attempt.index > last.index)
        });
        job.run_steps(1);
        job.expect_within(ms(150), "there is a dispute", |job| job.has_logged("workers disagree"));
        job.release(right);
        job.run_for(ms(50));
        script(job);
    });
}

#[test]
fn a_spare_that_has_disputed_a_result_is_not_believed_because_the_member_goes() {
    for spares in [1, 2] {
        play_after_a_spares_dispute(spares, |job| {
            job.make_step_aside(0, 0, secs(2));
            job.run_steps(1);
            assert_eq!(job.count("drifts healed"), 1);
            job.settle();
        });
    }
}

#[test]
fn a_member_that_leaves_in_place_of_replaying_a_disputed_step_stays_for_no_snapshot() {
    play_after_a_spares_dispute(1, |job| {
        let goal = job.committed() + 3;
        job.make_leave(0, 0);
        job.expect_within(secs(8), "the spare goes on", |job| job.committed() >= goal);
    });
}

#[test]
fn a_spare_that_hangs_holds_the_only_member_up_for_a_few_steps_at_most() {
    with_a_spare_that_follows(|job| {
        job.hang_worker(1, 0);
        let goal = job.committed() + 10;
        job.expect_within(secs(15), "the job goes on", |job| job.committed() >= goal);
    });
}

/// Has the members flush after a step that can be committed only on top of a new snapshot, and expects that snapshot.
fn expect_repair_during_a_flush(job: &mut Script, puts: Hold) {
    job.make_all_flush();
    job.run_for(ms(200));
    lose_the_snapshot(job);
    job.release(puts);
    job.expect_within(secs(10), "the store is repaired", |job| job.snapshot() > Some(0));
    assert!(job.count("flushes that failed") > 0);
    job.run_steps(3);
}

#[test]
fn members_that_must_load_the_state_again_do_not_stay_in_a_flush_that_waits_for_their_snapshot() {
    advancing(2).play(|job| {
        let puts = hold_the_log(job);
        job.make_drift(1, 0);
        expect_repair_during_a_flush(job, puts);
    });
}

#[test]
fn close_saves_the_only_copy_although_the_other_members_were_lost_with_their_hashes() {
    advancing(4).play(|job| {
        let puts = hold_the_log(job);
        job.hold(|it| matches!(it, Request::ToCoordinator { host: 1.., message: ToLeader::Hashed { .. }, .. }));
        job.make_leave(0, 0);
        let agreed = job.ledger().agreed;
        job.run_until("the step is applied", |job| job.applied_on(0)[0] > agreed);
        (1..4).for_each(|host| job.kill_host(host));
        job.run_for(ms(200));
        lose_the_snapshot(job);
        job.release(puts);
        job.accept_unverified_state();
        job.expect_within(secs(10), "the only copy is saved", |job| job.snapshot() > Some(0));
    });
}

#[test]
fn a_flush_succeeds_and_keeps_the_state_although_the_other_members_were_lost_with_their_hashes() {
    advancing(4).play(|job| {
        let puts = hold_the_log(job);
        job.hold(|it| matches!(it, Request::ToCoordinator { host: 1.., message: ToLeader::Hashed { .. }, .. }));
        job.make_all_flush();
        let agreed = job.ledger().agreed;
        job.run_until("the step is applied", |job| job.applied_on(0)[0] > agreed);
        (1..4).for_each(|host| job.kill_host(host));
        let before = loads(job);
        job.run_for(ms(200));
        lose_the_snapshot(job);
        job.release(puts);
        job.accept_unverified_state();
        job.expect_within(secs(10), "the store is repaired", |job| job.snapshot() > Some(0));
        job.run_steps(3);
        assert_eq!((loads(job), job.count("flushes that failed")), (before, 0));
    });
}

#[test]
fn a_host_tells_a_new_leader_the_hash_that_proves_the_only_copy() {
    advancing(4).play(|job| {
        let puts = hold_the_log(job);
        job.make_leave(0, 0);
        let hashed = |job: &Script| job.count("results hashed by all members together");
        let (agreed, before) = (job.ledger().agreed, hashed(job));
        job.run_until("the next result is hashed", |job| job.applied_on(0)[0] > agreed && hashed(job) >= before + 4);
        job.kill_coordinator(0);
        (1..4).for_each(|host| job.kill_host(host));
        job.start_coordinator(0);
        job.run_for(ms(200));
        lose_the_snapshot(job);
        job.release(puts);
        job.accept_unverified_state();
        job.expect_within(secs(10), "the only copy is saved", |job| job.snapshot() > Some(0));
    });
}

#[test]
fn the_record_that_commits_an_applied_step_has_the_hash_of_its_result() {
    Setup { compute: secs(1), ..advancing(1) }.play(|job| {
        job.run_steps(3);
        // The log is saved slowly, so the member has applied the step before its commit.
        let (puts, last) = (job.hold(|request| matches!(request, Request::Put { .. })), job.committed() + 1);
        job.run_until("the step is applied", |job| job.applied_on(0)[0].0 == last);
        job.run_for(ms(50));
        job.release(puts);
        job.run_until_committed(last);
        job.black_out();
        job.start_all();
        job.run_until("all but the last step are replayed", |job| job.applied_on(0).iter().any(|it| it.0 + 1 == last));
        job.make_drift(0, 0);
        job.run_until_committed(last + 1);
        assert!(job.count("drifts healed") > 0, "a replay with another result was believed");
    });
}

/// Plays `fault` among four to eight members, just before they wait for a hash of every part of a result. The job must go
/// on with the first `survivors` hosts, and none of those may be removed or be said to have drifted.
fn play_while_members_wait_for_hashes(survivors: impl Fn(usize) -> usize, fault: impl Fn(&mut Script, usize)) {
    for hosts in [4, 6, 8] {
        for (store, finish) in
            [(true, Finish::Advance), (true, Finish::Commit), (false, Finish::Advance), (false, Finish::Commit)]
        {
            Setup { store, finish, coordinators: 2, compute: ms(300), ..advancing(hosts) }.play(|job| {
                job.run_steps(5);
                let agreed = job.ledger().agreed;
                job.run_until("a step is agreed", |job| job.ledger().agreed > agreed);
                let healthy = Vec::from_iter((0..survivors(hosts)).map(|host| job.disk_id(host)));
                fault(job, hosts);
                let goal = job.committed() + 5;
                job.expect_within(secs(15), "the job goes on", |job| {
                    let members = Vec::from_iter(job.ledger().membership.workers().map(|worker| worker.host.disk));
                    assert!(healthy.iter().all(|disk| members.contains(disk)), "a healthy member was removed");
                    job.committed() >= goal
                });
                assert_eq!(job.count("drifts healed"), 0);
            });
        }
    }
}

#[test]
fn the_wait_for_hashes_outlasts_the_loss_of_a_member() {
    let others = |hosts| hosts - 1;
    play_while_members_wait_for_hashes(others, |job, hosts| job.kill_host(hosts - 1));
    play_while_members_wait_for_hashes(others, |job, hosts| job.give_notice(hosts - 1));
    play_while_members_wait_for_hashes(others, |job, hosts| _ = job.pause_host(hosts - 1));
    play_while_members_wait_for_hashes(others, |job, hosts| _ = job.pause_worker(hosts - 1, 0));
    play_while_members_wait_for_hashes(others, |job, hosts| _ = job.hang_worker(hosts - 1, 0));
}

#[test]
fn the_wait_for_hashes_outlasts_notices_to_all_but_two_members() {
    play_while_members_wait_for_hashes(|_| 2, |job, hosts| (2..hosts).for_each(|host| job.give_notice(host)));
}

#[test]
fn the_wait_for_hashes_outlasts_a_takeover() {
    play_while_members_wait_for_hashes(|hosts| hosts, |job, _| job.kill_coordinator(job.leader().unwrap()));
    play_while_members_wait_for_hashes(|hosts| hosts, |job, _| _ = job.pause_coordinator(job.leader().unwrap()));
}

#[test]
fn a_lone_replay_is_checked_by_the_hash_that_several_members_had_before_the_commit() {
    for hosts in [4, 6, 8] {
        Setup { compute: secs(1), ..advancing(hosts) }.play(|job| {
            job.run_steps(3);
            let (puts, last) = (job.hold(|request| matches!(request, Request::Put { .. })), job.committed() + 1);
            job.run_until("the step is applied", |job| (0..hosts).all(|host| job.applied_on(host)[0].0 == last));
            job.run_for(ms(50));
            job.release(puts);
            job.run_until_committed(last);
            job.black_out();
            job.start_coordinator(0);
            job.start_host(0);
            job.run_until("one step is left to replay", |job| job.applied_on(0).iter().any(|it| it.0 + 1 == last));
            job.make_drift(0, 0);
            job.run_until_committed(last + 1);
            assert!(job.count("drifts healed") > 0, "a replay with another result was believed");
        });
    }
}

/// The snapshot is ordered in about one timing of eight.
#[test]
fn a_wrong_replay_counts_once_if_both_a_snapshot_and_the_worker_find_it() {
    Setup { hosts: 3, spares: 1, state_bytes: 64 << 20, steady: true, timings: 64, ..Setup::default() }.play(|job| {
        job.run_until("the spare follows", |job| job.applied_on(3).iter().any(|step| step.0 > 5));
        let pause = job.pause_worker(3, 0);
        job.run_steps(3);
        job.spoil_next_replay(3, 0);
        let fetches = job.hold(|request| matches!(request, Request::Fetch { host: 3 }));
        job.run_steps(10);
        job.end(pause);
        job.run_for(ms(500));
        // The spare has a wrong state that it has not checked yet, and may be asked for a snapshot as the hosts return.
        let verdict = job.hold(|request| matches!(request, Request::ToHost { message: ToHost::Heal(_), .. }));
        (0..3).for_each(|host| job.kill_host(host));
        job.run_for(secs(20));
        job.spoil_next_replay(3, 0);
        job.start_all();
        job.release(fetches);
        job.run_at_most(secs(20), |job| job.count("wrong replays loaded anew") == 2);
        job.release(verdict);
        job.run_for(secs(5));
    });
}

#[test]
fn no_member_is_removed_because_the_hashes_of_a_large_result_are_late() {
    Setup { state_bytes: 16 << 30, compute: ms(200), ..advancing(8) }.play(|job| {
        job.run_steps(5);
        let agreed = job.ledger().agreed;
        job.run_until("a step has begun", |job| job.ledger().agreed > agreed);
        job.run_for(ms(50));
        let hashes =
            job.hold(|request| matches!(request, Request::ToCoordinator { message: ToLeader::Hashed { .. }, .. }));
        job.run_until("a hash is on its way", |job| job.is_holding(hashes));
        let (epoch, agreed) = (job.ledger().epoch(), agreed.next().next());
        job.run_until("the step is applied", |job| (0..8).all(|host| job.applied_on(host)[0] == agreed));
        let pause = job.pause_coordinator(0);
        job.release(hashes);
        job.run_for(ms(2_200));
        job.end(pause);
        job.run_until("the next steps are agreed", |job| job.ledger().agreed.0 > agreed.0 + 2);
        assert_eq!(job.ledger().epoch(), epoch, "a healthy member was removed");
    });
}

#[test]
fn every_member_hashes_the_whole_state_for_the_snapshot_of_the_last_step() {
    Setup { hosts: 6, last_step: Some(20), ..Setup::default() }.play(|job| {
        job.run_until_committed(19);
        let order = job.intercept("the order for that snapshot, with whole hashes", |request| {
            matches!(request, Request::ToHost { message: ToHost::Order(order), .. }
                if order.step.0 == 20 && order.hashers.iter().all(|(_, duty)| *duty == Duty::Whole))
        });
        job.release(order);
        job.settle();
    });
}

//! All hashers of one block of a result are lost before they have reported it.
//! See journal/audit-off-the-path.md.

use instep_protocol::Step;
use instep_protocol::coordinator::SaveMode;
use instep_protocol::kept::KeepPolicy;
use instep_protocol::local::Finish;
use instep_protocol::message::{ToHost, ToLeader};
use instep_sim::script::{Request, Script, Setup, ms, secs};

/// Only these hosts hash [`BLOCK`] of the result of step 6. They have ranks 1, 5 and 9, since ranks follow the names.
const HASHERS: [usize; 3] = [1, 3, 7];
const BLOCK: usize = 0;

fn twelve_hosts() -> Setup {
    let setup = Setup { hosts: 12, min_workers: 1, store: true, state_bytes: 1 << 30, ..Setup::default() };
    Setup { finish: Finish::Advance, compute: ms(400), steady: true, timings: 2, ..setup }
}

fn survivors() -> impl Iterator<Item = usize> {
    (0..12).filter(|host| !HASHERS.contains(host))
}

fn run_into_step_six(job: &mut Script) {
    job.run_until_committed(5);
    job.run_for(ms(50));
}

/// These hosts die with their reports of step 6.
fn lose_with_their_hashes(job: &mut Script, lost: &'static [usize]) {
    job.hold(|it| matches!(it, Request::ToCoordinator { host, message: ToLeader::Hashed { .. }, .. } if lost.contains(&host)));
    job.run_until("the step is applied", |job| (0..12).all(|host| job.applied_on(host) == [Step(6)]));
    lost.iter().for_each(|host| job.power_off_host(*host));
}

fn expect_the_change_to_be_refused(job: &mut Script) {
    job.expect_throughout(secs(60), "no step rests on the change", |job| job.ledger().agreed == Step(6));
    assert!(job.ledger().has_changed_state() && job.count("errors for a changed state") > 0);
}

#[test]
fn no_member_replays_because_one_host_is_lost() {
    twelve_hosts().play(|job| {
        run_into_step_six(job);
        let loads = job.count("snapshots loaded");
        lose_with_their_hashes(job, &[1]);
        job.run_until_committed(7);
        assert_eq!(job.count("snapshots loaded"), loads);
    });
}

#[test]
fn nobody_replays_a_result_whose_hashers_are_lost() {
    for last_step in [None, Some(6)] {
        Setup { last_step, ..twelve_hosts() }.play(|job| {
            run_into_step_six(job);
            let loads = job.count("snapshots loaded");
            lose_with_their_hashes(job, &HASHERS);
            job.expect_within(secs(15), "the job goes on", |job| job.committed() >= 9 || job.snapshot() == Some(6));
            assert_eq!(job.count("snapshots loaded"), loads);
            job.settle();
        });
    }
}

#[test]
fn a_change_in_that_block_is_refused_however_few_survive() {
    for lost in [&HASHERS[..], &[1, 3, 4, 5, 6, 7, 8, 9, 10, 11], &[1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11]] {
        twelve_hosts().play(|job| {
            run_into_step_six(job);
            survivors().for_each(|host| job.make_change_state(host, 0, BLOCK));
            lose_with_their_hashes(job, lost);
            expect_the_change_to_be_refused(job);
        });
    }
}

#[test]
fn the_same_holds_while_steps_are_committed_by_snapshot() {
    for is_changed in [false, true] {
        Setup { save: SaveMode::Snapshots, ..twelve_hosts() }.play(|job| {
            job.run_until("step 5 is agreed", |job| job.ledger().agreed == Step(5));
            job.run_for(ms(200));
            let loads = job.count("snapshots loaded");
            survivors().filter(|_| is_changed).for_each(|host| job.make_change_state(host, 0, BLOCK));
            lose_with_their_hashes(job, &HASHERS);
            assert!(job.ledger().commit.logged(Step(6)).is_none());
            if is_changed {
                expect_the_change_to_be_refused(job);
            } else {
                job.run_until_committed(9);
                assert_eq!(job.count("snapshots loaded"), loads);
            }
        });
    }
}

#[test]
fn a_change_is_refused_if_the_hashers_are_lost_with_the_leader_that_had_their_reports() {
    twelve_hosts().play(|job| {
        run_into_step_six(job);
        (0..12).for_each(|host| job.make_change_state(host, 0, BLOCK));
        job.hold(|it| matches!(it, Request::Put { .. }));
        job.run_until("the step is agreed", |job| job.ledger().agreed == Step(6));
        job.run_for(ms(100));
        HASHERS.into_iter().for_each(|host| job.kill_host(host));
        job.kill_coordinator(0);
        job.start_coordinator(0);
        expect_the_change_to_be_refused(job);
    });
}

#[test]
fn a_change_after_the_last_step_gets_into_no_snapshot() {
    Setup { last_step: Some(6), ..twelve_hosts() }.play(|job| {
        run_into_step_six(job);
        survivors().for_each(|host| job.make_change_state(host, 0, BLOCK));
        lose_with_their_hashes(job, &HASHERS);
        job.run_until("the last snapshot is saved", |job| job.snapshot() == Some(6));
        job.run_until("every survivor has the job's state", |job| job.count("drifts healed") == 9);
    });
}

/// The loops change [`BLOCK`] after the last step, and its hashers are lost after one of them has reported. No survivor has
/// hashed that block, and one report confirms no hash. `is_held` delays the copy that is taken before the loops get the state.
fn change_the_last_result_beside_one_report(is_held: fn(&Request) -> bool) {
    Setup { last_step: Some(6), state_bytes: 4 << 30, ..twelve_hosts() }.play(|job| {
        run_into_step_six(job);
        survivors().for_each(|host| job.make_change_state(host, 0, BLOCK));
        let answers =
            job.hold(|it| matches!(it, Request::ToHost { host: 1, message: ToHost::ResultCovered { .. }, .. }));
        let first_snapshot = job.hold(move |it| is_held(&it));
        lose_with_their_hashes(job, &[3, 7]);
        job.run_until("the leader has a hash of every block", |job| job.is_holding(answers));
        job.power_off_host(1);
        job.run_for(ms(50));
        job.release(first_snapshot);
        job.run_until("the last snapshot is saved", |job| job.snapshot() == Some(6));
    });
}

#[test]
fn nor_does_it_if_one_of_the_lost_hashers_had_reported() {
    change_the_last_result_beside_one_report(|_| false);
}

/// A held message stalls its link, so the members are removed. See journal/bugs/changed-snapshot-of-removed-members.md.
#[test]
fn nor_does_it_if_the_survivors_were_removed_meanwhile() {
    change_the_last_result_beside_one_report(|it| matches!(it, Request::ToHost { message: ToHost::Order(_), .. }));
}

#[test]
fn the_members_are_believed_if_the_saved_data_is_lost() {
    twelve_hosts().play(|job| {
        run_into_step_six(job);
        let loads = job.count("snapshots loaded");
        lose_with_their_hashes(job, &HASHERS);
        job.damage_store(|store| store.objects.clear());
        (0..12).for_each(|host| job.damage_disk(host, |disk| disk.pieces.clear()));
        job.run_until_committed(9);
        assert_eq!(job.count("snapshots loaded"), loads);
    });
}

#[test]
fn a_drift_among_the_survivors_is_healed_and_is_no_error() {
    Setup { timings: 8, ..twelve_hosts() }.play(|job| {
        run_into_step_six(job);
        job.make_drift(0, 0);
        lose_with_their_hashes(job, &HASHERS);
        job.run_until_committed(16);
        assert_eq!(job.count("drifts healed"), 1);
    });
}

/// One member drifts in step 6, every loop then changes [`BLOCK`], and its hashers are lost.
fn after_a_drift_and_a_change(last_step: Option<u64>, have_reported: bool, expect: fn(&mut Script)) {
    for drifter in 0..12 {
        Setup { last_step, ..twelve_hosts() }.play(|job| {
            run_into_step_six(job);
            (0..12).for_each(|host| job.make_change_state(host, 0, BLOCK));
            job.make_drift(drifter, 0);
            if have_reported {
                job.run_until("the step is applied", |job| (0..12).all(|host| job.applied_on(host) == [Step(6)]));
                job.run_for(ms(50));
                HASHERS.iter().for_each(|host| job.power_off_host(*host));
            } else {
                lose_with_their_hashes(job, &HASHERS);
            }
            expect(job);
        });
    }
}

/// See journal/bugs/change-hidden-by-a-drift.md.
#[test]
fn a_drift_in_the_same_step_hides_no_change() {
    for have_reported in [false, true] {
        after_a_drift_and_a_change(None, have_reported, expect_the_change_to_be_refused);
    }
}

#[test]
fn nor_does_it_let_a_change_into_the_last_snapshot() {
    after_a_drift_and_a_change(Some(6), true, |job| {
        job.run_until("the last snapshot is saved", |job| job.snapshot() == Some(6))
    });
}

/// An open bug: journal/bugs/change-hidden-by-a-drift.md.
#[test]
#[should_panic(expected = "reloads, and its step 6 is not given up")]
fn the_member_that_has_drifted_loads_only_once_if_no_hash_of_that_block_was_reported() {
    after_a_drift_and_a_change(Some(6), false, |job| job.run_for(secs(10)));
}

/// One member drifts, and all others are lost, before or after they have reported their hashes.
fn heal_a_sole_survivor(state_bytes: u64, have_reported: bool) {
    const OTHERS: &[usize] = &[1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11];
    Setup { state_bytes, ..twelve_hosts() }.play(|job| {
        run_into_step_six(job);
        job.make_drift(0, 0);
        if have_reported {
            job.run_until("the step is applied", |job| (0..12).all(|host| job.applied_on(host) == [Step(6)]));
            job.run_for(ms(50));
            OTHERS.iter().for_each(|host| job.power_off_host(*host));
        } else {
            lose_with_their_hashes(job, OTHERS);
        }
        job.run_until_committed(9);
        assert_eq!(job.count("drifts healed"), 1);
    });
}

#[test]
fn a_sole_survivor_of_many_hosts_that_has_drifted_gets_no_error() {
    for (state_bytes, have_reported) in [(1 << 30, false), (1 << 30, true), (32 << 20, false), (32 << 20, true)] {
        heal_a_sole_survivor(state_bytes, have_reported);
    }
}

/// The shares of hosts 0 and 2 cover only two of the four blocks.
fn small_state_on_hosts_of_two() -> Setup {
    Setup { workers_per_host: 2, state_bytes: 12 << 20, ..twelve_hosts() }
}

/// The second worker of each host applies step 6 late. Then all but `kept` hosts die with their reports.
fn lose_hosts_after_a_late_apply(job: &mut Script, kept: &'static [usize]) {
    job.hold(
        move |it| matches!(it, Request::ToCoordinator { host, message: ToLeader::Hashed { .. }, .. } if !kept.contains(&host)),
    );
    job.run_until("step 6 is agreed", |job| job.status().agreed == Step(6));
    (0..12).for_each(|host| job.delay_worker(host, 1, ms(20)));
    job.run_until("the step is applied", |job| {
        (0..12).all(|host| job.applied_on(host).iter().all(|step| *step == Step(6)))
    });
    (0..12).filter(|host| !kept.contains(host)).for_each(|host| job.power_off_host(host));
}

/// For each block, the loops change it, and one or two hosts are left, with or without the workers that have hashed all of it.
fn after_a_change_and_a_mass_loss(last_step: Option<u64>, expect: fn(&mut Script)) {
    let losses: [(&[usize], usize); 4] = [(&[0, 2], 0), (&[0, 2], 2), (&[0], 0), (&[0], 1)];
    for (block, (kept, lost_hashers)) in (0..4).flat_map(|block| losses.map(|it| (block, it))) {
        Setup { last_step, timings: 1, ..small_state_on_hosts_of_two() }.play(|job| {
            run_into_step_six(job);
            for (host, worker) in kept.iter().flat_map(|host| [(*host, 0), (*host, 1)]) {
                job.make_change_state(host, worker, block);
            }
            lose_hosts_after_a_late_apply(job, kept);
            kept.iter().take(lost_hashers).for_each(|host| job.kill_worker(*host, 0));
            expect(job);
        });
    }
}

#[test]
fn nobody_replays_a_small_result_after_a_mass_loss() {
    for loses_first_hashers in [false, true] {
        small_state_on_hosts_of_two().play(|job| {
            run_into_step_six(job);
            lose_hosts_after_a_late_apply(job, &[0, 2]);
            [0, 2].into_iter().filter(|_| loses_first_hashers).for_each(|host| job.kill_worker(host, 0));
            // The oracle objects to any reload of a sound member.
            job.expect_within(secs(5), "the job goes on", |job| job.committed() >= 9);
        });
    }
}

#[test]
fn a_change_is_refused_although_the_first_hasher_of_each_host_is_lost_too() {
    after_a_change_and_a_mass_loss(None, expect_the_change_to_be_refused);
}

/// The oracle compares every snapshot with its step's result.
#[test]
fn nor_does_such_a_change_get_into_the_last_snapshot() {
    after_a_change_and_a_mass_loss(Some(6), |job| {
        job.run_until("the last snapshot is saved", |job| job.snapshot() == Some(6))
    });
}

/// Their loops have not ended, so nothing else suggests that the state may be borrowed.
#[test]
fn nor_into_a_kept_step_that_too_few_members_save() {
    for block in 0..4 {
        let setup = Setup { workers_per_host: 3, min_workers: 3, timings: 1, ..small_state_on_hosts_of_two() };
        Setup { keep: Some(KeepPolicy { every: 6, last: 3 }), ..setup }.play(|job| {
            run_into_step_six(job);
            (0..3).for_each(|worker| job.make_change_state(0, worker, block));
            job.run_until("step 6 is agreed", |job| job.status().agreed == Step(6));
            (0..12).for_each(|host| job.delay_worker(host, 2, ms(20)));
            lose_hosts_after_a_late_apply(job, &[0]);
            job.pause_worker(0, 0);
            job.run_for(secs(30));
        });
    }
}

#[test]
fn a_first_hasher_or_another_that_drifts_during_a_mass_loss_is_healed() {
    for (kept, worker) in [(&[0][..], 0), (&[0], 1), (&[0, 2], 1), (&[0, 2], 0)] {
        Setup { timings: 4, ..small_state_on_hosts_of_two() }.play(|job| {
            run_into_step_six(job);
            job.make_drift(0, worker);
            lose_hosts_after_a_late_apply(job, kept);
            job.run_until_committed(20);
            assert_eq!(job.count("drifts healed"), 1);
        });
    }
}

/// See journal/bugs/drift-taken-for-a-change.md.
#[test]
fn a_drifted_sole_survivor_that_was_the_last_on_its_host_to_apply_gets_no_error() {
    small_state_on_hosts_of_two().play(|job| {
        run_into_step_six(job);
        job.make_drift(0, 1);
        lose_hosts_after_a_late_apply(job, &[0]);
        job.kill_worker(0, 0);
        job.run_until_committed(9);
    });
}

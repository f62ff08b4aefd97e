//! Workers of an unproved version have no vote. In most scripts, two old members meet three new ones that are wrong from their second step.

use instep_protocol::coordinator::SaveMode;
use instep_protocol::local::Finish;
use instep_protocol::message::{Awaited, Command};
use instep_protocol::{Step, WorkerId};
use instep_sim::script::{Script, Setup, secs};
use instep_sim::{Flaw, Mistake};

fn setup(old_hosts: usize) -> Setup {
    Setup { hosts: old_hosts, late_hosts: 3, store: true, steady: true, finish: Finish::Advance, ..Setup::default() }
}

fn limit(job: &mut Script, min_workers: u32, max_workers: Option<u32>) {
    job.command(Command::Resize { min_workers: Some(min_workers), max_workers });
    job.run_until("the job has the limit", |job| job.ledger().limits.min_workers == min_workers);
}

/// Returns the old members, once the three new ones have joined together.
fn join(job: &mut Script, flaw: Flaw, sound_steps: u32) -> Vec<WorkerId> {
    job.run_steps(5);
    let old = Vec::from_iter(job.ledger().membership.workers());
    limit(job, old.len() as u32 + 3, None);
    job.release_bad_version(old.len()..old.len() + 3, flaw, sound_steps);
    job.run_until("they have joined", |job| job.ledger().can_step());
    job.command(Command::Resize { min_workers: Some(1), max_workers: None });
    old
}

fn are_members(job: &Script, workers: &[WorkerId]) -> bool {
    workers.iter().all(|worker| job.ledger().membership.contains(*worker))
}

fn expect_to_go_on(job: &mut Script, old: &[WorkerId], flaw: Flaw) {
    let goal = job.ledger().agreed.0 + 60;
    job.expect_within(secs(90), "the job has gone on", |job| {
        assert!(are_members(job, old), "an old member is removed for {flaw:?}");
        assert!(!job.ledger().has_ended() && !job.ledger().has_changed_state(), "{flaw:?} ends the job");
        job.committed() >= goal
    });
    assert_eq!((job.count("mismatch errors for all"), job.ledger().standing.proved.len()), (0, 1), "{flaw:?}");
}

#[test]
fn two_old_members_go_on_whatever_three_new_ones_do() {
    for flaw in Flaw::FATAL.into_iter().chain(Mistake::ALL.map(Flaw::Submits)) {
        for sound_steps in [1, 9] {
            Setup { timings: 1, ..setup(2) }.play(|job| {
                let old = join(job, flaw, sound_steps);
                expect_to_go_on(job, &old, flaw);
            });
        }
    }
}

#[test]
fn so_does_a_lone_old_member() {
    for flaw in Flaw::FATAL {
        for setup in [setup(1), Setup { store: false, ..setup(1) }, Setup { finish: Finish::Commit, ..setup(1) }] {
            Setup { timings: 1, ..setup }.play(|job| {
                let old = join(job, flaw, 1);
                expect_to_go_on(job, &old, flaw);
            });
        }
    }
}

#[test]
fn a_lone_old_member_that_has_drifted_itself_replays_and_the_new_ones_keep_their_states() {
    setup(1).play(|job| {
        join(job, Flaw::SkipsWork, 1);
        job.run_steps(2);
        job.make_drift(0, 0);
        job.run_until("it has loaded the state again", |job| job.count("drifts healed") == 1);
        job.run_steps(5);
        assert_eq!(job.ledger().membership.len(), 4);
    });
}

#[test]
fn without_a_log_a_lone_old_member_is_not_outvoted_either() {
    Setup { save: SaveMode::Every(secs(2)), ..setup(1) }.play(|job| {
        let old = join(job, Flaw::Drifts, 1);
        let goal = job.ledger().agreed.0 + 60;
        job.expect_within(secs(120), "the job has gone on", |job| job.committed() >= goal && are_members(job, &old));
    });
}

#[test]
fn old_members_that_are_away_when_the_new_ones_drift_keep_their_votes() {
    let absences: [fn(&mut Script, usize); 3] =
        [|job, host| _ = job.pause_host(host), |job, host| job.kill_worker(host, 0), |job, host| job.kill_host(host)];
    for (absence, old_hosts) in absences.into_iter().flat_map(|it| [(it, 1), (it, 2)]) {
        setup(old_hosts).play(|job| {
            join(job, Flaw::Drifts, 1);
            let second = job.ledger().agreed.0 + 2;
            job.run_until("their second step is agreed", |job| job.ledger().agreed == Step(second));
            (0..old_hosts).for_each(|host| absence(job, host));
            job.run_for(secs(12));
            job.end_all_faults();
            job.start_all();
            job.expect_within(secs(90), "the job has gone on", |job| job.committed() >= second + 30);
            assert!(job.count("states spoilt by a bad version") >= 3 && !job.has_logged("no worker of an earlier"));
        });
    }
}

#[test]
fn the_new_ones_go_on_alone_after_a_while_or_at_once_after_a_notice() {
    for has_notice in [false, true] {
        setup(2).play(|job| {
            join(job, Flaw::Misjudges, 1);
            job.run_steps(1);
            let goal = job.ledger().agreed.0 + 5;
            (0..2).for_each(|host| if has_notice { job.give_notice(host) } else { job.power_off_host(host) });
            if !has_notice {
                job.run_until_it_awaits(Awaited::Voter);
                job.expect_throughout(secs(13), "the job waits", |job| job.ledger().agreed.0 < goal);
            }
            job.expect_within(secs(8), "it has gone on", |job| job.ledger().agreed.0 >= goal);
        });
    }
}

#[test]
fn a_version_that_skips_its_work_makes_nobody_late() {
    setup(2).play(|job| {
        let old = join(job, Flaw::SkipsWork, 1);
        job.run_steps(2);
        (0..2).for_each(|host| job.make_slow_to_finish_once(host, 0, secs(20)));
        job.expect_throughout(secs(19), "the old members stay", |job| are_members(job, &old));
    });
}

#[test]
fn a_version_that_leaves_its_loop_ends_no_slow_step() {
    for flaw in [Flaw::EndsEarly, Flaw::Leaves] {
        setup(2).play(|job| {
            let old = join(job, flaw, 2);
            job.run_steps(1);
            (0..2).for_each(|host| job.make_slow_once(host, 0, secs(25)));
            expect_to_go_on(job, &old, flaw);
        });
    }
}

#[test]
fn a_version_whose_gradients_are_finite_blames_no_old_member() {
    setup(2).play(|job| {
        let old = join(job, Flaw::Misjudges, 1);
        (0..2).for_each(|host| job.make_send_nan(host, 0));
        let goal = job.ledger().agreed.0 + 60;
        job.run_until("many steps have passed", |job| job.ledger().agreed.0 >= goal);
        assert!(are_members(job, &old));
    });
}

#[test]
fn old_members_get_no_sums_of_the_new_ones() {
    for old_delay in [0, 3, 20] {
        setup(2).play(|job| {
            join(job, Flaw::Misjudges, 1);
            job.run_steps(2);
            job.run_into_next_step();
            (0..5)
                .for_each(|host| job.make_evaluate_after(host, 0, secs(if host < 2 { old_delay } else { 0 }), secs(1)));
            let counts =
                |job: &Script| ["evaluations returned", "evaluations of a bad version"].map(|it| job.count(it));
            job.run_until("each has the sums of its own version", |job| counts(job) == [2, 3]);
        });
    }
}

#[test]
fn a_mistake_of_a_proved_version_ends_only_its_own_workers() {
    setup(2).play(|job| {
        job.run_steps(5);
        let old = Vec::from_iter(job.ledger().membership.workers());
        job.set_program_version("new");
        job.start_host(2);
        job.run_until("it has passed", |job| job.ledger().standing.proved.len() == 2);
        job.refuse_program(2, 0);
        job.run_steps(20);
        assert!(are_members(job, &old) && job.count("errors for a changed state") == 0);
    });
}

#[test]
fn the_new_ones_become_spares_first() {
    setup(2).play(|job| {
        let old = join(job, Flaw::Misjudges, 1);
        limit(job, 2, Some(3));
        assert!(are_members(job, &old) && job.ledger().membership.len() == 3);
    });
}

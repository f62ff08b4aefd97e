//! Two members of three are paused before their hashes of a result arrive. The third is lost, and the two wake up.
//! See journal/bugs/returning-members-drop-their-state.md.

use instep_protocol::message::ToLeader;
use instep_sim::script::{Request, Script, Setup, ms, secs};

/// When the third member is lost.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Moment {
    BeforeItsReplay,
    DuringItsReplay,
}

fn three_hosts(store: bool) -> Setup {
    Setup { hosts: 3, store, compute: ms(300), steady: true, ..Setup::default() }
}

fn loads(job: &Script) -> u64 {
    job.count("snapshots loaded") + job.count("drifts healed")
}

/// Returns once the job has gone on, with the number of snapshots that the two have loaded since they woke up.
fn lose_the_third(job: &mut Script, moment: Moment, meanwhile: fn(&mut Script)) -> u64 {
    job.run_until_committed(5);
    job.run_into_next_step();
    let fifth = job.ledger().last_agreed;
    let hashes = job.hold(move |request| {
        matches!(request, Request::ToCoordinator { host: 1.., message: ToLeader::Hashed { attempt, .. }, .. }
            if attempt.index > fifth.index)
    });
    job.run_until("all have applied step 6", |job| (0..3).all(|host| job.applied_on(host)[0].0 == 6));
    let pauses = [job.pause_host(1), job.pause_host(2)];
    if moment == Moment::DuringItsReplay {
        job.run_until("the third must replay", |job| job.ledger().must_replay());
    }
    job.lose_disk(0);
    job.run_for(secs(5));
    meanwhile(job);
    let before = loads(job);
    pauses.into_iter().for_each(|pause| job.end(pause));
    job.release(hashes);
    job.run_until_committed(9);
    loads(job) - before
}

fn lose_the_saved_data(job: &mut Script) {
    job.damage_store(|store| store.objects.clear());
}

#[test]
fn they_keep_their_states_if_the_third_is_lost_before_its_replay() {
    for store in [false, true] {
        three_hosts(store).play(|job| assert_eq!(lose_the_third(job, Moment::BeforeItsReplay, |_| {}), 0));
    }
}

#[test]
fn they_keep_their_states_if_the_third_is_lost_during_its_replay() {
    three_hosts(false).play(|job| {
        assert_eq!(lose_the_third(job, Moment::DuringItsReplay, |_| {}), 0, "healthy members have reloaded");
    });
}

#[test]
fn they_repair_the_store_if_the_third_is_lost_before_its_replay() {
    three_hosts(true).play(|job| _ = lose_the_third(job, Moment::BeforeItsReplay, lose_the_saved_data));
}

#[test]
fn they_repair_the_store_if_the_third_is_lost_during_its_replay() {
    three_hosts(true).play(|job| _ = lose_the_third(job, Moment::DuringItsReplay, lose_the_saved_data));
}

#[test]
fn one_that_wakes_alone_with_a_drifted_state_is_not_believed() {
    three_hosts(true).play(|job| {
        job.run_until_committed(5);
        job.run_into_next_step();
        let fifth = job.ledger().last_agreed;
        let hashes = job.hold(move |request| {
            matches!(request, Request::ToCoordinator { host: 1.., message: ToLeader::Hashed { attempt, .. }, .. }
                if attempt.index > fifth.index)
        });
        job.make_drift(1, 0);
        job.run_until("all have applied step 6", |job| (0..3).all(|host| job.applied_on(host)[0].0 == 6));
        let pause = job.pause_host(1);
        job.kill_host(2);
        job.run_until("the third must replay", |job| job.ledger().must_replay());
        job.lose_disk(0);
        // The next leader has seen no hash that differs.
        job.kill_coordinator(0);
        job.start_coordinator(0);
        job.run_for(secs(5));
        job.end(pause);
        job.release(hashes);
        job.run_until_committed(9);
        assert_eq!(job.count("drifts healed"), 1);
    });
}

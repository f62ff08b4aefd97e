//! Members differ about a result, no majority decides, and the saved data that a replay needs is lost.
//! See journal/bugs/tied-members-drop-their-states.md.

use instep_protocol::Step;
use instep_protocol::job_state::{Body, Cause, Item};
use instep_protocol::message::DecisionKind;
use instep_sim::script::{Request, Script, Setup, ms, secs};

fn with_store(hosts: usize) -> Setup {
    Setup { hosts, store: true, compute: secs(2), steady: true, timings: 2, ..Setup::default() }
}

/// Returns while the members compute step 6, which the worker of host 1 will get wrong.
fn prepare_a_drift(job: &mut Script) {
    job.run_until_committed(5);
    job.run_for(ms(200));
    job.make_drift(1, 0);
}

/// The hosts' disks have copies of what is in the store.
fn lose_the_saved_data(job: &mut Script, hosts: usize) {
    job.damage_store(|store| store.objects.clear());
    (0..hosts).for_each(|host| job.damage_disk(host, |disk| disk.pieces.clear()));
}

/// The operator chooses the state of host 0, which is the only host left.
fn expect_recovery_without_loss(job: &mut Script) {
    job.run_for(secs(60));
    job.decide(DecisionKind::Recover, true);
    assert!(job.ledger().commit.step.0 >= 6, "committed steps are given up");
    job.expect_within(secs(120), "the sound member's state is saved", |job| job.snapshot() >= Some(6));
}

#[test]
fn two_members_that_differ_keep_their_states_if_the_saved_data_is_lost() {
    for state_bytes in [1 << 10, 16 << 30] {
        Setup { state_bytes, ..with_store(2) }.play(|job| {
            prepare_a_drift(job);
            job.run_until_committed(6);
            lose_the_saved_data(job, 2);
            job.run_for(secs(60));
            let wait = job.waiting_for();
            job.kill_host(1);
            expect_recovery_without_loss(job);
            assert!(wait.contains("stop the host that you don't trust"), "{wait}");
        });
    }
}

#[test]
fn they_go_on_by_themselves_if_that_data_comes_back() {
    with_store(2).play(|job| {
        prepare_a_drift(job);
        job.run_until_committed(6);
        let objects = job.store().objects.clone();
        lose_the_saved_data(job, 2);
        job.run_for(secs(60));
        job.damage_store(|store| store.objects.extend(objects));
        job.run_until_committed(9);
    });
}

#[test]
fn they_go_on_by_themselves_if_the_saved_data_is_lost_once_they_have_given_up_their_states() {
    with_store(2).play(|job| {
        prepare_a_drift(job);
        job.run_until("both must replay", |job| job.ledger().must_replay());
        lose_the_saved_data(job, 2);
        job.run_until_committed(9);
    });
}

#[test]
fn a_disputed_member_keeps_its_state_if_the_others_die_and_the_saved_data_is_lost() {
    with_store(3).play(|job| {
        prepare_a_drift(job);
        job.run_until("the result is disputed", |job| job.ledger().dispute.is_open());
        lose_the_saved_data(job, 3);
        (1..3).for_each(|host| job.kill_host(host));
        expect_recovery_without_loss(job);
    });
}

#[test]
fn tied_members_keep_their_states_under_a_new_leader() {
    with_store(2).play(|job| {
        prepare_a_drift(job);
        job.run_until_committed(6);
        lose_the_saved_data(job, 2);
        job.run_for(secs(10));
        job.kill_coordinator(0);
        job.kill_host(1);
        job.start_coordinator(0);
        expect_recovery_without_loss(job);
    });
}

#[test]
fn a_tie_in_the_last_step_is_decided_if_the_saved_data_comes_back() {
    Setup { last_step: Some(6), ..with_store(2) }.play(|job| {
        prepare_a_drift(job);
        job.run_until_committed(6);
        let objects = job.store().objects.clone();
        lose_the_saved_data(job, 2);
        job.expect_throughout(secs(10), "both keep their states", |job| !job.ledger().must_replay());
        job.damage_store(|store| store.objects.extend(objects));
        job.run_until("the last snapshot is saved", |job| job.snapshot() == Some(6));
    });
}

#[test]
fn members_that_are_tied_in_the_last_step_wait_for_the_operator() {
    Setup { last_step: Some(6), ..with_store(2) }.play(|job| {
        prepare_a_drift(job);
        job.run_until_committed(6);
        lose_the_saved_data(job, 2);
        job.run_for(secs(20));
        job.kill_host(1);
        expect_recovery_without_loss(job);
    });
}

#[test]
fn the_only_member_keeps_its_state_if_a_spare_disputes_it_and_the_saved_data_is_lost() {
    Setup { spares: 1, ..with_store(1) }.play(|job| {
        prepare_a_drift(job);
        job.run_until_committed(6);
        let dispute = job.intercept("the dispute", |request| is_append(request, opens_a_dispute));
        lose_the_saved_data(job, 2);
        job.release(dispute);
        job.run_for(secs(10));
        let wait = job.waiting_for();
        job.kill_host(1);
        expect_recovery_without_loss(job);
        assert!(wait.contains("you don't trust"), "{wait}");
    });
}

#[test]
fn a_disputed_member_keeps_its_state_if_all_others_die_before_the_hashes_are_recorded() {
    with_store(3).play(|job| {
        prepare_a_drift(job);
        let hashes = job.intercept("the hashes", |request| is_append(request, |body| matches!(body, Body::Contest(_))));
        lose_the_saved_data(job, 3);
        job.kill_coordinator(0);
        job.discard(hashes);
        (1..3).for_each(|host| job.kill_host(host));
        job.start_coordinator(0);
        expect_recovery_without_loss(job);
    });
}

#[test]
fn workers_that_tie_again_after_a_replay_keep_their_states_if_the_saved_data_is_lost() {
    Setup { late_hosts: 2, min_workers: 2, state_bytes: 16 << 30, ..with_store(2) }.play(|job| {
        tie_among_new_hosts(job);
        lose_the_saved_data(job, 4);
        job.run_for(secs(20));
        let wait = job.waiting_for();
        job.kill_host(3);
        expect_recovery_without_loss(job);
        assert!(wait.contains("you don't trust"), "{wait}");
    });
}

#[test]
fn a_member_that_wakes_after_a_replay_was_ordered_keeps_its_state_if_the_saved_data_is_lost() {
    with_store(3).play(|job| {
        prepare_a_drift(job);
        job.run_until("the result is disputed", |job| job.ledger().dispute.is_open());
        let pause = job.pause_host(0);
        job.run_until("the others must replay", |job| job.ledger().must_replay());
        (1..3).for_each(|host| job.kill_host(host));
        lose_the_saved_data(job, 3);
        job.end(pause);
        expect_recovery_without_loss(job);
    });
}

#[test]
fn the_drifted_side_of_a_tie_is_not_believed_because_the_other_misses_a_takeover() {
    for is_among_replays in [false, true] {
        Setup { late_hosts: 2, state_bytes: 16 << 30, min_workers: 2, ..with_store(2) }.play(|job| {
            let sound = if is_among_replays {
                tie_among_new_hosts(job);
                2
            } else {
                prepare_a_drift(job);
                job.run_until_committed(6);
                0
            };
            lose_the_saved_data(job, 4);
            job.run_for(secs(10));
            let pause = job.pause_host(sound);
            job.kill_coordinator(0);
            job.start_coordinator(0);
            job.expect_throughout(secs(60), "no hash is saved", |job| job.ledger().hash_after(Step(6)).is_none());
            job.end(pause);
            job.kill_host(sound + 1);
            expect_recovery_without_loss(job);
        });
    }
}

fn is_append(request: Request, is_wanted: fn(&Body) -> bool) -> bool {
    matches!(request, Request::Append { item: Item::Entry(entry), .. } if is_wanted(&entry.body))
}

fn opens_a_dispute(body: &Body) -> bool {
    matches!(body, Body::Retry { cause: Cause::Dispute, .. })
}

/// Hosts 2 and 3 replace the tied members, and the worker of host 3 gets its replay wrong.
fn tie_among_new_hosts(job: &mut Script) {
    prepare_a_drift(job);
    job.run_until("both must replay", |job| job.ledger().must_replay());
    (0..2).for_each(|host| job.kill_host(host));
    (2..4).for_each(|host| job.start_host(host));
    job.run_until("a new worker is about to replay step 6", |job| job.applied_on(3) == [Step(5)]);
    job.make_drift(3, 0);
    job.run_until("both are admitted", |job| job.ledger().membership.len() == 2);
}

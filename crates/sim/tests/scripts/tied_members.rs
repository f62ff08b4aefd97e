//! Members differ about a result, no majority decides, and the saved data that a replay needs is lost.
//! See journal/bugs/tied-members-drop-their-states.md.

use instep_protocol::message::DecisionKind;
use instep_sim::script::{Script, Setup, ms, secs};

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

/// An open bug: a worker whose loop has ended exits after 30 s, although no operator has chosen a state yet.
#[test]
#[should_panic(expected = "committed steps are given up")]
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

//! Jobs that have lost data: who repairs it, and how soon `status` names a loss that nobody can repair.

use instep_protocol::Step;
use instep_protocol::local::Finish;
use instep_protocol::message::{DecisionKind, ToLeader};
use instep_sim::script::{Awaited, Request, Script, Setup, ms, secs};

/// Takes the pieces of one step out of the store and off these hosts' disks.
fn lose_step(job: &mut Script, step: Step, hosts: std::ops::Range<usize>) {
    let lost = Vec::from_iter(job.ledger().commit.needed().filter(|it| it.key.step == step).map(|it| it.object));
    job.damage_store(|store| store.objects.retain(|name, _| !lost.contains(name)));
    hosts.for_each(|host| job.damage_disk(host, |disk| disk.pieces.retain(|key, _| key.step != step)));
}

#[test]
fn a_learner_that_waits_for_a_commit_saves_the_repair_although_it_has_been_sent_later_steps() {
    Setup { hosts: 2, store: true, finish: Finish::Advance, ..Setup::default() }.play(|job| {
        job.run_steps(5);
        let puts = job.hold(|request| matches!(request, Request::Put { .. }));
        // It flushes first.
        job.make_step_aside(1, 0, ms(100));
        job.run_for(secs(1));
        let pause = job.pause_worker(1, 0);
        job.run_until("it is removed", |job| job.ledger().membership.len() == 1);
        job.end(pause);
        job.run_for(secs(1));
        lose_step(job, Step(job.snapshot().unwrap()), 0..0);
        job.remount_store(0);
        job.run_until("the loss is found", |job| job.has_logged("a new snapshot will replace"));
        let last = job.committed();
        job.release(puts);
        job.expect_within(secs(15), "the job goes on", |job| job.committed() > last + 3);
    });
}

#[test]
fn a_worker_at_a_lost_step_does_not_slow_down_the_replay_of_another_on_its_host() {
    let setup = Setup { hosts: 1, workers_per_host: 2, store: true, state_bytes: 64 << 20, ..Setup::default() };
    Setup { compute: ms(10), ..setup }.play(|job| {
        job.run_until_committed(200);
        job.kill_host(0);
        lose_step(job, Step(190), 0..1);
        job.start_host(0);
        job.run_until_waiting_for("instep recover");
        job.kill_worker(0, 1);
        job.run_until("its replacement replays", |job| job.applied_on(0).get(1).is_some_and(|step| step.0 > 0));
        job.expect_within(secs(3), "it has reached the lost step", |job| job.applied_on(0) == [Step(189); 2]);
        job.settle_with_operator();
    });
}

#[test]
fn a_repair_does_not_wait_for_the_hashes_of_silent_members_while_the_others_flush() {
    // With four members, each hashes only a share of the state. A share this large is not hashed inside `advance`.
    Setup { hosts: 4, store: true, finish: Finish::Advance, state_bytes: 64 << 20, ..Setup::default() }.play(|job| {
        job.run_steps(5);
        let puts = job.hold(|request| matches!(request, Request::Put { .. }));
        job.make_all_flush();
        job.run_for(secs(2));
        (1..4).for_each(|host| job.power_off_host(host));
        job.run_for(secs(4));
        lose_step(job, Step(job.snapshot().unwrap()), 0..0);
        job.run_until("the loss is found", |job| job.has_logged("a new snapshot will replace"));
        let last = job.committed();
        job.release(puts);
        job.expect_within(secs(6), "the job goes on", |job| job.committed() > last + 3);
        job.settle();
    });
}

#[test]
fn members_that_have_begun_a_second_loop_say_that_they_need_a_worker_and_save_the_state_again_for_it() {
    Setup { hosts: 2, min_workers: 2, first_loop: Some(4), ..Setup::default() }.play(|job| {
        job.run_until("the first loop has ended", |job| job.ledger().finished);
        job.run_for(ms(20));
        job.lose_disk(1);
        job.damage_disk(0, |disk| disk.pieces.clear());
        job.expect_within(secs(5), "it says what it waits for", |job| job.awaits(Awaited::Workers));
        job.start_host(1);
        job.expect_within(secs(8), "the job goes on", |job| job.committed() > 4);
        job.settle();
    });
}

#[test]
fn recover_searches_a_host_that_connects_late_and_is_there_when_it_decides() {
    Setup { hosts: 2, copies: 1, ..Setup::default() }.play(|job| {
        job.run_steps(5);
        job.black_out();
        let last = job.ledger().commit.step;
        job.start_coordinator(0);
        job.start_host(0);
        let answer = job.hold(|request| matches!(request, Request::ToCoordinator { message: ToLeader::Pieces(_), .. }));
        job.begin_decision(DecisionKind::Recover, true);
        job.run_until("the first host has searched its disk", |job| job.is_holding(answer));
        job.run_for(secs(2));
        // The leader waits for this host's promise until after the time for arrivals is up.
        let stall = job.stall_disk(1);
        job.start_host(1);
        job.release(answer);
        job.run_for(secs(2));
        job.end(stall);
        job.await_decision();
        assert_eq!(job.ledger().commit.step, last);
        job.settle();
    });
}

/// A member in the middle of a step answers with the share that it hashed for the old membership, and one in a `flush` with
/// a share for the new. So some block has only one hash, and the next step, which would settle that, waits for the flush.
#[test]
fn a_repair_goes_on_if_one_member_flushes_and_the_others_have_hashed_for_another_membership() {
    let setup = Setup { hosts: 6, store: true, finish: Finish::Advance, state_bytes: 64 << 20, ..Setup::default() };
    // The members carry their gradients into the next attempt, and then wait for a result.
    Setup { compute: secs(1), steady: true, ..setup }.play(|job| {
        job.run_steps(5);
        let puts = job.hold(|request| matches!(request, Request::Put { .. }));
        let agreed = job.ledger().agreed;
        job.make_flush(0, 0);
        job.run_until("a step is agreed", |job| job.ledger().agreed > agreed);
        let hashes = job.hold(|request| matches!(request, Request::ToCoordinator { host: 4.., .. }));
        job.run_for(ms(20));
        (4..6).for_each(|host| job.kill_host(host));
        job.discard(hashes);
        job.run_until("they are removed", |job| job.ledger().membership.len() == 4);
        lose_step(job, Step(job.snapshot().unwrap()), 0..0);
        job.run_until("the loss is found", |job| job.has_logged("a new snapshot will replace"));
        let last = job.committed();
        job.release(puts);
        job.expect_within(secs(13), "the loss is repaired", |job| job.committed() > last);
        job.expect_within(secs(5), "the job goes on", |job| job.committed() > last + 3);
        job.settle();
    });
}

#[test]
fn a_repair_does_not_wait_for_silent_members_that_have_not_reported_the_last_result() {
    let setup = Setup { hosts: 4, store: true, finish: Finish::Advance, state_bytes: 64 << 20, ..Setup::default() };
    Setup { steady: true, ..setup }.play(|job| {
        job.run_steps(5);
        let puts = job.hold(|request| matches!(request, Request::Put { .. }));
        let agreed = job.ledger().agreed;
        job.make_all_flush();
        job.run_until("a step is agreed", |job| job.ledger().agreed > agreed);
        (1..4).for_each(|host| job.power_off_host(host));
        job.run_for(secs(4));
        lose_step(job, Step(job.snapshot().unwrap()), 0..0);
        job.run_until("the loss is found", |job| job.has_logged("a new snapshot will replace"));
        let last = job.committed();
        job.release(puts);
        // In some timings a second hash has got out before the power went.
        let is_reserved = |job: &Script| job.ledger().reserve.is_some();
        job.expect_within(secs(2), "the state is saved", |job| is_reserved(job) || job.committed() > last);
        if is_reserved(job) {
            job.accept_unverified_state();
        }
        job.expect_within(secs(6), "the job goes on", |job| job.committed() > last + 3);
        job.settle();
    });
}

//! The snapshot that the last host of a wave saves while it waits for a second, in a job without a store.

use instep_protocol::local::Finish;
use instep_protocol::message::{Answer, DecisionKind};
use instep_protocol::record::{Body, Item};
use instep_sim::script::{Request, Script, Setup, ms, secs};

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
            job.run_until("a snapshot is ordered", |job| job.status().snapshotting);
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

/// An open bug: a leader that is still recovering orders no snapshot.
#[test]
#[should_panic(expected = "are given up")]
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

/// An open bug: the worker of a spare obeys its notice at once, although it has the only whole state.
#[test]
#[should_panic(expected = "are given up")]
fn a_spare_that_is_left_alone_saves_a_reserve_before_it_obeys_its_own_notice() {
    Setup { spares: 1, ..six_hosts(Finish::Commit) }.play(|job| {
        job.run_for(secs(5));
        (0..6).for_each(|host| job.lose_disk(host));
        job.give_notice(6);
        job.run_for(secs(15));
        expect_recovery(job, 6);
    });
}

//! Waits that random sweeps found to be too long. See journal/bugs/failing-seeds.md.

use instep_protocol::Step;
use instep_protocol::coordinator::SaveMode;
use instep_protocol::local::Finish;
use instep_protocol::message::{Answer, DecisionKind, SnapshotReport, ToHost, ToLeader};
use instep_protocol::piece::PieceKind;
use instep_sim::script::{LedgerBackup, Request, Script, Setup, ms, secs};

fn have_all_left(job: &Script, hosts: usize) -> bool {
    (0..hosts).all(|host| !job.is_running(host))
}

/// Host 2 wakes up to an order for a copy from host 0, which is lost meanwhile. `check` gets the snapshot before that one.
fn lose_the_source_of_a_copy(lose: fn(&mut Script), check: fn(&mut Script, Option<u64>)) {
    Setup { hosts: 1, spares: 2, state_bytes: 64, finish: Finish::Advance, ..Setup::default() }.play(|job| {
        job.run_for(secs(3));
        let old = job.snapshot();
        let order = job.intercept("an order to copy a snapshot", |request| {
            matches!(request, Request::ToHost { host: 2, message: ToHost::Copy(order), .. }
                if order.id.kind == PieceKind::Slice)
        });
        let pause = job.pause_host(2);
        job.release(order);
        job.run_for(ms(100));
        lose(job);
        job.run_for(ms(700));
        job.end(pause);
        check(job, old);
    });
}

fn expect_a_new_snapshot(job: &mut Script, old: Option<u64>) {
    job.expect_within(secs(2), "the snapshot has its copies", |job| job.snapshot() > old);
}

#[test]
fn a_copy_whose_source_has_vanished_is_fetched_at_once_from_the_sources_of_a_repeated_order() {
    lose_the_source_of_a_copy(
        |job| job.power_off_host(0),
        |job, _| {
            let woken = job.now();
            job.intercept("the report of the copy", |request| {
                matches!(request, Request::ToCoordinator { host: 2, message: ToLeader::Copied { id, error: None }, .. }
                if id.kind == PieceKind::Slice)
            });
            assert!(job.now() - woken < ms(500), "the copy took {:?}", job.now() - woken);
        },
    );
}

#[test]
fn a_snapshot_is_committed_at_once_if_one_of_its_holders_is_killed() {
    lose_the_source_of_a_copy(|job| job.kill_host(0), expect_a_new_snapshot);
}

/// See journal/bugs/snapshot-waits-for-a-silent-holder.md.
#[test]
#[should_panic(expected = "in vain until the snapshot has its copies")]
fn a_snapshot_is_committed_at_once_if_one_of_its_holders_loses_power() {
    lose_the_source_of_a_copy(|job| job.power_off_host(0), expect_a_new_snapshot);
}

#[test]
fn recover_reads_the_store_while_it_waits_for_the_last_leader() {
    let setup = Setup { store: true, store_delay: ms(150), takeover_wait: secs(10), steady: true, ..Setup::default() };
    setup.play(|job| {
        job.run_steps(3);
        (0..3).for_each(|host| job.lose_disk(host));
        job.run_for(secs(1));
        let slice = job.ledger().commit.needed().next().unwrap();
        job.make_unreadable(slice.object);
        job.kill_coordinator(0);
        job.restore_ledger(LedgerBackup::EMPTY);
        job.start_all();
        job.begin_decision(DecisionKind::Recover, true);
        job.expect_within(
            setup.takeover_wait + secs(4),
            "the operator is told of the object",
            |job| matches!(job.answer(), Some(Answer::Refused(why)) if why.contains("is unreadable in the store")),
        );
    });
}

#[test]
fn a_worker_that_reaches_the_end_finishes_a_job_whose_last_member_has_vanished() {
    for (store, successor) in [(false, 0), (true, 0), (true, 1)] {
        let setup = Setup { hosts: 1, late_hosts: successor, store, last_step: Some(5), ..Setup::default() };
        Setup { finish: Finish::Advance, store_delay: ms(30), disk_delay: ms(30), ..setup }.play(|job| {
            let copied = job.intercept("the last snapshot is copied", |request| {
                matches!(
                    request,
                    Request::ToCoordinator { message: ToLeader::Snapshot(_, SnapshotReport::Copied(_)), .. }
                )
            });
            job.pause_worker(0, 0);
            job.release(copied);
            job.run_until("the last step has a snapshot", |job| job.snapshot() == Some(5));
            job.power_off_host(0);
            job.run_for(secs(1));
            assert!(!job.ledger().finished && !job.ledger().membership.is_empty());
            job.start_host(successor);
            job.expect_within(secs(10), "the host leaves", |job| !job.is_running(successor));
            assert!(job.ledger().finished, "the job waits for {}", job.waiting_for());
        });
    }
}

#[test]
fn a_second_run_of_a_finished_job_with_a_large_state_ends_soon() {
    Setup { store: true, last_step: Some(3), state_bytes: 6 << 30, ..Setup::default() }.play(|job| {
        job.run_until("the hosts leave", |job| have_all_left(job, 3));
        job.start_all();
        job.expect_within(secs(10), "the hosts leave again", |job| have_all_left(job, 3));
    });
}

/// The first run leaves a reserve on one disk, which the second run copies to the other.
#[test]
fn the_hosts_of_a_second_run_do_not_stay_for_a_copy_that_has_succeeded() {
    Setup { hosts: 1, spares: 1, copies: 1, last_step: Some(3), ..Setup::default() }.play(|job| {
        let writes = job.hold(|request| matches!(request, Request::WritePieces { is_log: false, .. }));
        job.run_until("the last result's hash is saved", |job| job.ledger().hash_after(Step(3)).is_some());
        job.run_for(ms(100));
        job.kill_coordinator(0);
        job.kill_host(0);
        job.release(writes);
        job.start_coordinator(0);
        job.run_until("a host has saved a reserve", |job| job.ledger().reserve.is_some());
        let with_reserve = job.disk(1).clone();
        job.start_all();
        job.run_until("the hosts leave", |job| have_all_left(job, 2));
        // As if that host had left before it was told to delete the reserve.
        job.damage_disk(1, |disk| {
            disk.pieces.extend(with_reserve.pieces);
            disk.reserve = with_reserve.reserve;
        });
        job.start_all();
        job.run_until("the ledger names the reserve again", |job| job.ledger().reserve.is_some());
        job.expect_within(secs(5), "its host leaves again", |job| !job.is_running(1));
    });
}

/// The other hosts keep being started again, so one of them is always trying to fetch the state.
#[test]
fn a_host_does_not_stay_to_hand_over_a_finished_jobs_snapshot_that_its_disk_has_lost() {
    Setup { last_step: Some(3), ..Setup::default() }.play(|job| {
        job.run_until("the hosts leave", |job| have_all_left(job, 3));
        (0..3).for_each(|host| job.kill_host(host));
        job.lose_pieces(0);
        (1..3).for_each(|host| job.lose_disk(host));
        for host in 0..3 {
            job.start_host(host);
            job.run_for(secs(3));
        }
        job.expect_within(secs(15), "the first host leaves", |job| !job.is_running(0));
    });
}

#[test]
fn the_worker_of_a_job_of_one_replays_its_last_step_once_after_the_ledger_is_lost() {
    Setup { hosts: 1, store: true, finish: Finish::Commit, ..Setup::default() }.play(|job| {
        job.run_steps(3);
        job.run_until("a step is committed, and the hash of its result is not", |job| {
            let ledger = job.ledger();
            ledger.commit.step == ledger.agreed && ledger.hash_after(ledger.agreed).is_none()
        });
        job.black_out();
        job.restore_ledger(LedgerBackup::EMPTY);
        let loads = job.count("snapshots loaded");
        job.start_all();
        job.run_steps(2);
        assert_eq!(job.count("snapshots loaded"), loads + 1);
    });
}

#[test]
fn the_hosts_of_a_finished_job_do_not_wait_for_a_silent_one_that_has_every_piece() {
    for delay in (0..400).step_by(50) {
        Setup { last_step: Some(3), timings: 1, ..Setup::default() }.play(|job| {
            let goodbyes =
                job.hold(|it| matches!(it, Request::ToCoordinator { host: 0 | 1, message: ToLeader::Goodbye, .. }));
            let last = job.intercept("the third host's goodbye", |it| {
                matches!(it, Request::ToCoordinator { host: 2, message: ToLeader::Goodbye, .. })
            });
            job.power_off_host(2);
            job.discard(last);
            job.run_for(ms(delay));
            job.release(goodbyes);
            job.expect_within(secs(15), "a host leaves", |job| !job.is_running(0));
        });
    }
}

#[test]
fn status_names_the_silent_host_that_the_last_host_of_a_finished_job_stays_for() {
    Setup { hosts: 1, late_hosts: 1, last_step: Some(3), ..Setup::default() }.play(|job| {
        let goodbye =
            job.intercept("its goodbye", |it| matches!(it, Request::ToCoordinator { message: ToLeader::Goodbye, .. }));
        job.start_host(1);
        job.run_until("another host has come", |job| job.status().hosts.len() == 2);
        job.power_off_host(1);
        job.release(goodbye);
        job.expect_within(secs(3), "status says why", |job| job.waiting_for().contains("to take a copy before"));
        job.expect_throughout(secs(30), "it keeps saying so", |job| {
            job.waiting_for().contains("to take a copy before")
        });
        job.expect_within(secs(45 - 30), "the host leaves", |job| !job.is_running(0));
    });
}

#[test]
fn a_leaving_host_is_a_witness_again_if_the_record_that_drops_it_loses_the_other_one() {
    Setup { hosts: 2, late_hosts: 1, finish: Finish::Advance, ..Setup::default() }.play(|job| {
        job.run_steps(3);
        job.give_notice(0);
        let goodbye =
            job.intercept("its goodbye", |it| matches!(it, Request::ToCoordinator { message: ToLeader::Goodbye, .. }));
        let leaving = job.disk_id(0);
        job.release(goodbye);
        job.run_until("a record drops it", |job| !job.ledger().commit.quorums.witnesses.contains(&leaving));
        job.lose_disk(1);
        job.start_host(2);
        let sequence = job.ledger().commit.id.sequence;
        job.expect_within(secs(5), "records are written again", |job| job.ledger().commit.id.sequence > sequence + 1);
        job.settle();
    });
}

/// See journal/bugs/joiner-behind-short-steps.md.
#[test]
fn a_joiner_that_misses_shards_catches_up_with_steps_of_a_millisecond_that_are_committed_by_snapshot() {
    let setup = Setup { hosts: 2, late_hosts: 1, store: true, save: SaveMode::Snapshots, ..Setup::default() };
    let setup = Setup { compute: ms(1), state_bytes: 40, prefers_frozen_states: true, timings: 1, ..setup };
    Setup { finish: Finish::Advance, drops_one_in: Some(4), ..setup }.play(|job| {
        job.run_steps(100);
        job.start_host(2);
        job.expect_within(secs(15), "the joiner is admitted", |job| job.ledger().membership.len() == 3);
    });
}

/// See journal/bugs/recover-waits-twice-for-hosts.md.
#[test]
fn recover_waits_for_starting_hosts_while_it_waits_for_the_last_leader() {
    let setup = Setup { store: true, takeover_wait: secs(10), steady: true, ..Setup::default() };
    setup.play(|job| {
        job.run_steps(3);
        job.black_out();
        (0..3).for_each(|host| job.lose_disk(host));
        job.restore_ledger(LedgerBackup::EMPTY);
        job.start_all();
        job.begin_decision(DecisionKind::Recover, true);
        job.expect_within(setup.takeover_wait + secs(2), "a term begins", |job| job.ledger().job.is_some());
        job.settle();
    });
}

/// See journal/bugs/rivals-step-crosses-a-move.md.
#[test]
fn a_step_that_a_rival_has_agreed_is_committed_in_the_jobs_first_store_only_once_that_has_the_earlier_ones() {
    Setup { etcd: true, compute: secs(1), steady: true, ..Setup::default() }.play(|job| {
        job.run_steps(2);
        job.run_into_next_step();
        let (backup, store) = (job.back_up_ledger(), job.new_store());
        job.begin_decision(DecisionKind::Store(Some(store.url())), false);
        job.run_until("the ledger has the closing record", |job| job.ledger().commit.is_closing);
        job.interrupt_decision();
        job.kill_coordinator(0);

        let step = job.ledger().agreed.next();
        let writes = job.hold(move |it| matches!(it, Request::WriteRecord { host: 2, record } if record.step == step));
        let rival = job.start_rival(backup);
        job.run_until("the rival's record of a step lacks one witness", |job| job.is_holding(writes));
        job.run_for(ms(100));
        job.kill_coordinator(rival);
        job.release(writes);
        job.set_store_flag(Some(store));
        job.start_coordinator(0);
        job.run_until("a term begins in the store", |job| !job.ledger().commit.is_closing);
        assert_eq!(job.ledger().agreed, step);
        // The oracle takes the step for saved by the rival's record.
        job.run_until("the store's record has the step", |job| job.ledger().commit.step == step);
        assert!(job.ledger().commit.needed().all(|piece| job.store().objects.contains_key(&piece.object)));
        job.settle();
    });
}

/// See journal/bugs/init-judged-by-another-store.md.
#[test]
fn a_job_without_a_store_is_created_although_a_refused_command_has_named_a_store_with_data() {
    Setup { store: true, ..Setup::default() }.play(|job| {
        job.run_steps(3);
        job.black_out();
        job.run_until_requests_land();
        let url = job.store_id().url();
        job.damage_store(|store| store.records.clear());
        (0..3).for_each(|host| job.lose_disk(host));
        job.restore_ledger(LedgerBackup::EMPTY);
        job.set_store_flag(None);
        job.start_all();
        assert!(matches!(job.decide(DecisionKind::Store(Some(url)), true), Answer::Refused(_)));
        let answer = job.decide(DecisionKind::Init, false);
        assert!(matches!(answer, Answer::Done(_)), "{answer:?}");
        job.settle();
    });
}

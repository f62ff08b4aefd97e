//! `instep store`: every route, interrupted at every stage, and with the new place failing.

use instep_protocol::coordinator::StoreRequest;
use instep_protocol::local::Finish;
use instep_protocol::message::{Answer, Command, DecisionKind, ToLeader};
use instep_sim::script::{Awaited, LedgerBackup, Request, Script, Setup, StoreContents, StoreId, ms, secs};

fn change_to(store: Option<StoreId>) -> DecisionKind {
    DecisionKind::Store(store.map(StoreId::url))
}

#[track_caller]
fn change(job: &mut Script, store: Option<StoreId>) {
    let answer = job.decide(change_to(store), false);
    assert!(matches!(answer, Answer::Done(_)), "{answer:?}");
    assert_eq!(job.status().store, store.map(StoreId::name));
}

fn run_until_closed(job: &mut Script) {
    job.run_until("the ledger has the closing record", |job| job.ledger().commit.is_closing);
}

/// Every host is replaced by one with an empty disk.
fn replace_hosts(job: &mut Script) {
    (0..3).for_each(|host| job.lose_disk(host));
    job.start_all();
}

/// Plays a script for each of the three routes, with the store that is the target.
fn play_routes(timings: u64, script: impl Fn(&mut Script, Option<StoreId>)) {
    for (had_store, gets_store) in [(false, true), (true, true), (true, false)] {
        let setup =
            Setup { store: had_store, finish: Finish::Advance, store_delay: ms(20), timings, ..Setup::default() };
        setup.play(|job| {
            job.run_steps(3);
            let target = gets_store.then(|| job.new_store());
            script(job, target);
        });
    }
}

#[test]
fn a_job_moves_on_from_a_store_that_is_too_small() {
    for (finish, is_known) in
        [(Finish::Commit, true), (Finish::Commit, false), (Finish::Advance, true), (Finish::Advance, false)]
    {
        Setup { finish, state_bytes: 64 << 20, ..Setup::default() }.play(|job| {
            job.run_steps(3);
            let small = job.new_store();
            job.begin_decision(change_to(Some(small)), false);
            run_until_closed(job);
            job.run_until("the new store has the fence", |job| !job.ledger().commit.is_closing);
            job.set_store_flag(Some(small));
            job.limit_store(4 << 20, is_known);
            job.run_until_waiting_for("room");
            job.interrupt_decision();
            let larger = job.new_store();
            change(job, Some(larger));
            replace_hosts(job);
            job.run_steps(3);
        });
    }
}

#[test]
fn a_running_job_changes_its_store_once_and_no_worker_reloads() {
    play_routes(4, |job, target| {
        let loads = job.count("snapshots loaded");
        change(job, target);
        change(job, target);
        job.run_steps(3);
        assert_eq!((job.status().generation.0, job.count("snapshots loaded")), (2, loads));
        job.settle();
    });
}

#[test]
fn a_blackout_at_any_moment_of_a_change_loses_no_step() {
    for delay in (0..1_000).step_by(40) {
        play_routes(1, |job, target| {
            job.begin_decision(change_to(target), false);
            job.run_for(ms(delay));
            job.interrupt_decision();
            job.black_out();
            let committed = job.committed();
            // The operator may have to restart the coordinator with the store that it names, and that is all.
            job.settle_with_operator();
            assert!(job.committed() > committed && job.count("losses accepted") == 0);
        });
    }
}

#[test]
fn steps_go_on_in_the_old_store_when_the_command_is_interrupted_during_the_copy() {
    Setup { store: true, ..Setup::default() }.play(|job| {
        let (old, new) = (job.store_id(), job.new_store());
        job.begin_decision(change_to(Some(new)), false);
        let copy = job.intercept("a copy", |request| {
            matches!(request, Request::Store { request: StoreRequest::CopyObject { .. }, .. })
        });
        job.expect_throughout(secs(5), "the old store is the job's", |job| job.store_id() == old);
        job.interrupt_decision();
        job.run_steps(3);
        job.release(copy);
        change(job, Some(new));
        job.settle();
    });
}

#[test]
fn a_stopped_job_moves_to_another_store_which_is_then_enough() {
    Setup { store: true, ..Setup::default() }.play(|job| {
        job.run_steps(3);
        (0..3).for_each(|host| job.lose_disk(host));
        let new = job.new_store();
        change(job, Some(new));
        job.settle();
    });
}

#[test]
fn a_damaged_object_is_replaced_before_the_old_store_is_closed() {
    Setup { store: true, state_bytes: 64 << 20, ..Setup::default() }.play(|job| {
        let new = job.new_store();
        job.begin_decision(change_to(Some(new)), false);
        let copies =
            job.hold(|request| matches!(request, Request::Store { request: StoreRequest::CopyObject { .. }, .. }));
        job.run_until("a copy is held", |job| job.is_holding(copies));
        let last = job.ledger().commit.snapshot.as_ref().unwrap().locations().last().unwrap().object;
        job.damage_store(|store| store.objects.get_mut(&last).unwrap()[0].is_damaged = true);
        job.release(copies);
        run_until_closed(job);
        replace_hosts(job);
        job.settle();
    });
}

#[test]
fn disks_that_lack_the_cache_are_filled_before_the_store_is_left() {
    Setup { store: true, state_bytes: 64 << 20, ..Setup::default() }.play(|job| {
        job.run_steps(3);
        replace_hosts(job);
        job.run_until_members(3);
        job.begin_decision(change_to(None), false);
        run_until_closed(job);
        let needed: Vec<_> = job.ledger().commit.needed().collect();
        assert!((0..3).all(|host| needed.iter().all(|it| job.disk(host).pieces.contains_key(&it.key))));
        job.black_out();
        job.settle();
    });
}

#[test]
fn a_first_store_commits_no_step_and_the_command_does_not_return_until_it_has_a_snapshot() {
    Setup { disk_delay: ms(50), ..Setup::default() }.play(|job| {
        let store = job.new_store();
        let snapshot = job.ledger().commit.snapshot.clone();
        job.begin_decision(change_to(Some(store)), false);
        run_until_closed(job);
        let (closed_at, generation) = (job.ledger().commit.step, job.ledger().commit.id.generation);
        job.run_until("the job goes on or the command returns", |job| {
            job.ledger().commit.step > closed_at || matches!(job.answer(), Some(Answer::Done(_)))
        });
        let commit = &job.ledger().commit;
        assert!(commit.snapshot != snapshot && commit.snapshot.as_ref().unwrap().owner.generation == generation);
        job.settle();
    });
}

#[test]
fn the_command_waits_however_long_the_first_store_takes_for_its_snapshot() {
    Setup { state_bytes: 96 << 20, ..Setup::default() }.play(|job| {
        let store = job.new_store();
        job.begin_decision(change_to(Some(store)), false);
        run_until_closed(job);
        // A host's probe has the index 0.
        let puts = job.hold(|request| matches!(request, Request::Put { name, .. } if name.index > 0));
        job.expect_throughout(secs(6), "the command waits", |job| !matches!(job.answer(), Some(Answer::Done(_))));
        job.release(puts);
        assert!(matches!(job.await_decision(), Answer::Done(_)));
    });
}

#[test]
fn the_same_command_takes_a_job_back_from_a_store_that_its_hosts_cannot_write_to() {
    for had_store in [false, true] {
        Setup { store: had_store, finish: Finish::Advance, ..Setup::default() }.play(|job| {
            let (old, new) = (had_store.then(|| job.store_id()), job.new_store());
            job.begin_decision(change_to(Some(new)), false);
            run_until_closed(job);
            let puts = job.hold(|request| matches!(request, Request::Put { .. }));
            job.run_until("steps are agreed and can't be saved", |job| !job.ledger().pending.is_empty());
            job.interrupt_decision();
            job.run_for(secs(4));
            let loads = job.count("snapshots loaded");
            job.begin_decision(change_to(old), false);
            run_until_closed(job);
            job.release(puts);
            job.await_decision();
            job.run_steps(3);
            assert_eq!(job.count("snapshots loaded"), loads);
            job.settle();
        });
    }
}

#[test]
fn agreed_steps_outlive_a_closing_record_that_the_ledger_missed() {
    Setup { store: true, finish: Finish::Advance, ..Setup::default() }.play(|job| {
        let new = job.new_store();
        let puts = job.hold(|request| matches!(request, Request::Put { .. }));
        job.run_until("two steps are only agreed", |job| job.ledger().pending.len() >= 2);
        job.begin_decision(change_to(Some(new)), false);
        job.run_until("the store is closed", |job| job.store().newest().unwrap().record.is_closing);
        job.kill_coordinator(0);
        job.release(puts);
        let (loads, agreed) = (job.count("snapshots loaded"), job.ledger().agreed);
        job.start_coordinator(0);
        job.await_decision();
        job.run_until_committed(agreed.0 + 3);
        job.run_until_members(3);
        assert_eq!((job.count("snapshots loaded"), job.store_id()), (loads, new));
        job.settle();
    });
}

/// The only member's disk is full, so nothing that it saves from now on is cached. The spares' disks have every step.
fn begin_change_with_a_full_disk(job: &mut Script) {
    job.run_steps(3);
    job.fill_disk(0);
    let store = job.new_store();
    job.begin_decision(change_to(Some(store)), false);
}

/// A closing record once named a snapshot that only the new store had, and so released what the disks had.
#[test]
fn a_first_store_that_is_lost_right_after_the_closing_record_takes_no_step_along() {
    Setup { hosts: 1, spares: 2, ..Setup::default() }.play(|job| {
        begin_change_with_a_full_disk(job);
        run_until_closed(job);
        job.interrupt_decision();
        job.black_out();
        job.damage_store(|store| *store = StoreContents::default());
        let committed = job.committed();
        job.end_all_faults();
        job.set_store_flag(Some(job.store_id()));
        job.start_all();
        job.run_for(secs(4));
        job.decide(change_to(None), true);
        assert!(job.ledger().commit.step.0 >= committed);
        job.settle();
    });
}

#[test]
fn a_first_store_that_is_lost_with_its_first_snapshot_is_left_with_the_members_state() {
    Setup { hosts: 1, spares: 2, ..Setup::default() }.play(|job| {
        begin_change_with_a_full_disk(job);
        run_until_closed(job);
        let before = job.ledger().commit.snapshot.clone();
        job.run_until("the store has a snapshot", |job| job.ledger().commit.snapshot != before);
        job.interrupt_decision();
        job.kill_coordinator(0);
        job.damage_store(|store| *store = StoreContents::default());
        let committed = job.committed();
        job.end_all_faults();
        job.set_store_flag(Some(job.store_id()));
        job.start_all();
        job.decide(change_to(None), true);
        assert!(job.ledger().commit.step.0 >= committed);
        job.settle();
    });
}

#[test]
fn a_job_that_is_between_two_loops_replaces_a_lost_object_and_moves() {
    Setup { store: true, first_loop: Some(5), last_step: Some(10), ..Setup::default() }.play(|job| {
        job.run_until("the first loop has finished", |job| job.ledger().finished);
        let new = job.new_store();
        let late = job.hold(|request| matches!(request, Request::ToCoordinator { message: ToLeader::Report(..), .. }));
        job.damage_store(|store| store.objects.clear());
        job.begin_decision(change_to(Some(new)), false);
        job.run_for(ms(150));
        job.release(late);
        run_until_closed(job);
        job.settle();
    });
}

#[test]
fn a_silent_host_does_not_hold_up_the_move_of_a_job_that_has_no_witnesses_yet() {
    let setup = Setup { hosts: 1, store: true, cold: true, compute: secs(30), ..Setup::default() };
    // The disk must have failed a write before the first snapshot is committed.
    Setup { store_delay: ms(300), ..setup }.play(|job| {
        job.fill_disk(0);
        job.start_all();
        job.decide(DecisionKind::Init, false);
        job.run_until("it has a member", |job| !job.status().members.is_empty());
        // Its next greeting says that it holds the job.
        job.reset_links(0);
        job.run_for(secs(1));
        assert!(job.ledger().commit.quorums.is_provisional());
        job.pause_host(0);
        let (new, since) = (job.new_store(), job.now());
        change(job, Some(new));
        assert!(job.now() < since + secs(9), "the leader has waited until the host counted as vanished");
    });
}

#[test]
fn a_job_returns_to_a_full_store_while_only_its_disks_have_the_snapshot() {
    Setup { store: true, ..Setup::default() }.play(|job| {
        job.run_steps(3);
        job.command(Command::Resize { min_workers: Some(4), max_workers: None });
        job.run_for(secs(1));
        let store = job.store_id();
        change(job, None);
        job.begin_decision(change_to(Some(store)), false);
        run_until_closed(job);
        let puts = job.hold(|request| matches!(request, Request::Put { .. }));
        job.run_until("the fence is committed", |job| job.ledger().commit.quorums.earlier.is_empty());
        let limit = job.limit_store(1, true);
        job.release(puts);
        job.run_until("the old objects make room", |job| job.store().objects.keys().all(|it| it.step.0 > 0));
        job.end(limit);
        job.await_decision();
        job.command(Command::Resize { min_workers: Some(1), max_workers: None });
        job.settle();
    });
}

#[test]
fn an_object_that_no_host_can_copy_is_replaced_long_before_the_scrub_would_have_come_to_it() {
    Setup { store: true, state_bytes: 512 << 20, timings: 2, ..Setup::default() }.play(|job| {
        let last = job.ledger().commit.needed().filter(|it| it.key.step.0 == 0).last().unwrap();
        job.make_unreadable(last.object);
        (0..3).for_each(|host| job.damage_disk(host, |disk| drop(disk.pieces.remove(&last.key))));
        job.begin_decision(change_to(None), false);
        job.expect_within(secs(20), "the job has left its store", |job| job.ledger().commit.store.is_none());
        job.settle();
    });
}

#[test]
fn epochs_skip_past_an_accepted_loss_that_only_the_hosts_promises_tell_of() {
    Setup { store: true, ..Setup::default() }.play(|job| {
        job.run_steps(3);
        job.stop_store();
        job.run_for(secs(1));
        let records = job.hold(|request| matches!(request, Request::WriteRecord { .. }));
        let (first, second, third) = (job.store_id(), job.new_store(), job.new_store());
        job.decide(change_to(Some(second)), true);
        let (epoch, agreed) = (job.ledger().next_epoch, job.ledger().agreed);
        job.kill_worker(0, 0);
        job.run_until("a step of a new epoch is agreed", |job| {
            job.ledger().epoch() >= epoch && job.ledger().agreed > agreed
        });
        job.black_out();
        job.discard(records);
        job.damage_store(|store| *store = StoreContents::default());
        job.restore_ledger(LedgerBackup::EMPTY);
        job.set_store_flag(Some(third));
        job.start_all();
        // Whether the hosts know of the second store depends on what their disks have kept.
        job.run_until_it_awaits(Awaited::StoreFlag);
        let known = if job.waiting_for().contains(&second.name()) { second } else { first };
        job.kill_coordinator(0);
        job.set_store_flag(Some(known));
        job.start_coordinator(0);
        let answer = job.decide(change_to(Some(third)), true);
        assert!(matches!(answer, Answer::Done(_)), "{answer:?}");
        assert!(job.ledger().next_epoch.0 >= epoch.0 + 200, "{epoch} is used again");
    });
}

#[test]
fn workers_on_one_machine_do_not_wait_for_one_that_waits_for_their_snapshot() {
    let setup = Setup { hosts: 1, workers_per_host: 4, embedded: true, store: true, ..Setup::default() };
    Setup { mixes_finishes: true, steady: true, ..setup }.play(|job| {
        job.run_steps(3);
        let new = job.new_store();
        job.decide(DecisionKind::Store(Some(new.url())), false);
        job.run_steps(1);
        let lookup = job.intercept("the lookup of a step's objects", |request| {
            matches!(request, Request::Store { request: StoreRequest::FindObjects(_), .. })
        });
        job.run_until("the step is agreed", |job| job.ledger().agreed.0 > job.committed());
        let (step, term) = (job.ledger().agreed.0, job.ledger().term);
        job.damage_store(|store| store.objects.clear());
        job.damage_record(job.ledger().commit.lineage.current().sequence);
        job.run_until("a term begins", |job| job.ledger().term > term && !job.ledger().recovering);
        assert!(job.ledger().membership.is_empty());
        job.release(lookup);
        job.expect_within(secs(10), "the step is committed", |job| job.committed() >= step);
        job.settle();
    });
}

/// The job has no store, and its starting leader waits for a host. So it is recovery that carries the command out.
#[test]
fn the_new_store_is_enough_once_a_command_that_accepts_a_loss_has_returned() {
    Setup { hosts: 2, store_delay: ms(20), ..Setup::default() }.play(|job| {
        job.run_steps(10);
        job.lose_disk(1);
        job.kill_coordinator(0);
        job.start_coordinator(0);
        job.run_for(secs(5));
        let (store, confirmed) = (job.new_store(), job.committed());
        let answer = job.decide(change_to(Some(store)), true);
        assert!(matches!(&answer, Answer::Done(report) if report.contains("goes on after step")), "{answer:?}");
        job.lose_disk(0);
        job.start_all();
        job.expect_within(secs(20), "the job goes on from the store", |job| job.committed() > confirmed + 3);
        job.settle();
    });
}

#[test]
fn a_finished_job_that_is_run_again_saves_its_snapshot_in_its_first_store() {
    Setup { last_step: Some(10), ..Setup::default() }.play(|job| {
        job.run_until("the hosts have left", |job| (0..3).all(|host| !job.is_running(host)));
        let store = job.new_store();
        job.begin_decision(change_to(Some(store)), false);
        job.start_all();
        job.await_decision();
    });
}

fn run_until_the_hosts_have_left(job: &mut Script) {
    job.run_until("the hosts have left", |job| (0..3).all(|host| !job.is_running(host)));
}

#[test]
fn that_snapshot_is_enough_and_the_hosts_leave_again() {
    Setup { last_step: Some(10), ..Setup::default() }.play(|job| {
        run_until_the_hosts_have_left(job);
        let store = job.new_store();
        job.begin_decision(change_to(Some(store)), false);
        job.start_all();
        assert!(matches!(job.await_decision(), Answer::Done(_)));
        run_until_the_hosts_have_left(job);
        (0..3).for_each(|host| job.lose_disk(host));
        job.start_all();
        run_until_the_hosts_have_left(job);
        job.settle();
    });
}

/// The workers are still members when their second loop ends without a step.
#[test]
fn members_whose_job_gets_a_store_after_its_last_step_save_the_snapshot_there_and_leave() {
    Setup { first_loop: Some(24), samples: Some(60), ..Setup::default() }.play(|job| {
        job.run_until("the first loop has finished", |job| job.ledger().finished);
        let store = job.new_store();
        change(job, Some(store));
        run_until_the_hosts_have_left(job);
    });
}

#[test]
fn a_finished_job_whose_snapshot_was_copied_to_another_store_saves_no_other() {
    Setup { last_step: Some(10), store: true, ..Setup::default() }.play(|job| {
        run_until_the_hosts_have_left(job);
        let store = job.new_store();
        assert!(matches!(job.decide(change_to(Some(store)), false), Answer::Done(_)));
        let snapshot = job.ledger().commit.snapshot.clone();
        job.start_all();
        job.expect_within(secs(10), "the hosts leave", |job| (0..3).all(|host| !job.is_running(host)));
        assert_eq!(job.ledger().commit.snapshot, snapshot);
    });
}

#[test]
fn a_finished_job_that_is_run_again_saves_its_snapshot_after_its_store_is_lost() {
    Setup { last_step: Some(10), store: true, ..Setup::default() }.play(|job| {
        run_until_the_hosts_have_left(job);
        job.stop_store();
        let store = job.new_store();
        job.start_all();
        job.begin_decision(change_to(Some(store)), true);
        assert!(matches!(job.await_decision(), Answer::Done(_)));
    });
}

#[test]
fn a_finished_job_that_is_run_again_can_leave_its_store() {
    Setup { last_step: Some(10), store: true, ..Setup::default() }.play(|job| {
        run_until_the_hosts_have_left(job);
        job.begin_decision(change_to(None), false);
        job.start_all();
        assert!(matches!(job.await_decision(), Answer::Done(_)));
        let snapshot = job.ledger().commit.snapshot.clone().unwrap();
        assert!(snapshot.replicas.iter().all(|copies| copies.len() >= 2), "a slice has one copy");
    });
}

/// A host that exits is started again, and one that is killed is not.
fn finish_and_keep_the_hosts_away(job: &mut Script) {
    run_until_the_hosts_have_left(job);
    for host in 0..3 {
        job.run_until("the host runs again", |job| job.is_running(host));
        job.kill_host(host);
    }
    job.expect_throughout(secs(5), "no host runs", |job| (0..3).all(|host| !job.is_running(host)));
}

#[test]
fn a_finished_job_leaves_its_store_for_hosts_that_come_one_by_one() {
    Setup { last_step: Some(10), store: true, ..Setup::default() }.play(|job| {
        finish_and_keep_the_hosts_away(job);
        job.begin_decision(change_to(None), false);
        job.start_host(0);
        job.run_for(secs(5));
        job.start_host(1);
        job.expect_within(secs(40), "the command succeeds", has_left_its_store);
        assert!(job.ledger().commit.needed_replicas().all(|copies| copies.len() >= 2));
        run_until_the_hosts_have_left(job);
    });
}

/// See journal/bugs/unnamed-wait-for-hosts.md.
#[test]
fn status_says_that_its_workers_wait_for_further_hosts() {
    Setup { last_step: Some(10), store: true, ..Setup::default() }.play(|job| {
        finish_and_keep_the_hosts_away(job);
        job.begin_decision(change_to(None), false);
        (0..2).for_each(|host| job.start_host(host));
        job.run_for(secs(2));
        job.expect_throughout(secs(15), "status names the wait", |job| job.waiting_for().contains("workers on 3 host"));
        job.expect_within(secs(10), "the command succeeds", has_left_its_store);
    });
}

#[test]
fn a_finished_job_stays_in_its_store_if_only_one_host_comes() {
    Setup { last_step: Some(10), store: true, ..Setup::default() }.play(|job| {
        finish_and_keep_the_hosts_away(job);
        job.begin_decision(change_to(None), false);
        job.start_host(0);
        job.expect_within(secs(40), "the command is refused", |job| matches!(job.answer(), Some(Answer::Refused(_))));
        run_until_the_hosts_have_left(job);
        assert!(job.ledger().commit.store.is_some());
    });
}

#[test]
fn the_workers_of_a_finished_job_exit_whenever_its_move_to_the_disks_is_disturbed() {
    for (delay, fault) in (0..1_200).step_by(40).zip((0..3).cycle()) {
        Setup { last_step: Some(10), store: true, timings: 1, ..Setup::default() }.play(|job| {
            run_until_the_hosts_have_left(job);
            job.begin_decision(change_to(None), false);
            job.start_all();
            job.run_for(ms(delay));
            match fault {
                0 => job.interrupt_decision(),
                1 if job.is_running(0) => job.kill_host(0),
                _ => {
                    if job.ledger().commit.store.is_none() {
                        job.set_store_flag(None);
                    }
                    job.kill_coordinator(0);
                    job.start_coordinator(0);
                }
            }
            (0..3).for_each(|host| job.expect_within(secs(90), "the host exits", |job| !job.is_running(host)));
            assert!(!has_left_its_store(job) || job.ledger().commit.needed_replicas().all(|copies| copies.len() >= 2));
        });
    }
}

#[test]
fn a_finished_job_that_is_run_again_can_give_up_its_store_for_none() {
    Setup { last_step: Some(10), store: true, ..Setup::default() }.play(|job| {
        run_until_the_hosts_have_left(job);
        job.stop_store();
        job.start_all();
        assert!(matches!(job.decide(change_to(None), true), Answer::Done(_)));
    });
}

#[test]
fn the_first_host_alone_does_not_replace_that_jobs_copies() {
    for hosts in [1, 2] {
        Setup { last_step: Some(10), store: true, ..Setup::default() }.play(|job| {
            run_until_the_hosts_have_left(job);
            let snapshot = job.ledger().commit.snapshot_id();
            job.stop_store();
            job.start_all();
            job.run_for(secs(3));
            (hosts..3).for_each(|host| job.kill_host(host));
            job.begin_decision(change_to(None), true);
            job.run_until("the store is given up", |job| job.ledger().commit.store.is_none());
            job.expect_within(secs(60), "the host exits", |job| !job.is_running(0));
            if hosts == 1 {
                assert_eq!(job.ledger().commit.snapshot_id(), snapshot);
                job.start_all();
            }
            assert!(matches!(job.await_decision(), Answer::Done(_)));
            assert!(job.ledger().commit.needed_replicas().all(|copies| copies.len() >= 2));
        });
    }
}

/// An open bug: the command neither succeeds nor is refused, and so runs until its timeout.
#[test]
#[should_panic(expected = "in vain until the command ends")]
fn the_command_ends_although_no_second_host_of_that_job_comes() {
    Setup { last_step: Some(10), store: true, timings: 1, ..Setup::default() }.play(|job| {
        finish_and_keep_the_hosts_away(job);
        job.stop_store();
        job.start_host(0);
        job.begin_decision(change_to(None), true);
        job.expect_within(secs(120), "the command ends", |job| {
            matches!(job.answer(), Some(Answer::Done(_) | Answer::Incomplete(_) | Answer::Refused(_)))
        });
    });
}

/// An open bug: journal/bugs/moves-that-wait-for-their-timeout.md.
#[test]
#[should_panic(expected = "the command still waits")]
fn the_command_ends_although_the_new_store_keeps_no_put() {
    Setup { store: true, timings: 1, ..Setup::default() }.play(|job| {
        job.run_steps(3);
        let store = job.new_store();
        job.begin_decision(change_to(Some(store)), false);
        let has_ended = |job: &Script| matches!(job.answer(), Some(Answer::Incomplete(_) | Answer::Refused(_)));
        let deadline = job.now() + secs(120);
        while !has_ended(job) && job.now() < deadline {
            job.run_for(ms(1));
            job.edit_other_store(store, |contents| contents.objects.clear());
        }
        assert!(!matches!(job.answer(), Some(Answer::Done(_))), "the job has moved");
        assert!(has_ended(job), "the command still waits: {:?}", job.answer());
    });
}

#[test]
fn a_finished_job_of_one_host_can_give_up_its_store_for_none() {
    Setup { hosts: 1, last_step: Some(10), store: true, ..Setup::default() }.play(|job| {
        job.run_until("the host has left", |job| job.snapshot() == Some(10) && !job.is_running(0));
        job.stop_store();
        job.start_all();
        assert!(matches!(job.decide(change_to(None), true), Answer::Done(_)));
        assert_eq!(job.snapshot(), Some(10));
    });
}

/// Leaves a job without hosts or a coordinator, just after it has closed its store for the one that is returned.
fn stop_between_stores(job: &mut Script) -> StoreId {
    job.run_steps(3);
    job.command(Command::Stop);
    run_until_the_hosts_have_left(job);
    (0..3).for_each(|host| job.lose_disk(host));
    let store = job.new_store();
    job.begin_decision(change_to(Some(store)), false);
    run_until_closed(job);
    job.kill_coordinator(0);
    job.set_store_flag(Some(store));
    store
}

#[test]
fn a_restart_between_two_stores_needs_no_former_host() {
    Setup { store: true, ..Setup::default() }.play(|job| {
        stop_between_stores(job);
        job.start_coordinator(0);
        assert!(matches!(job.await_decision(), Answer::Done(_)));
    });
}

#[test]
fn it_does_if_the_new_store_has_been_emptied_or_has_lost_later_records() {
    for has_gone_on in [false, true] {
        Setup { store: true, ..Setup::default() }.play(|job| {
            let store = stop_between_stores(job);
            job.interrupt_decision();
            let ledger = job.back_up_ledger();
            job.start_coordinator(0);
            job.resume();
            job.start_all();
            job.run_steps(3);
            job.black_out();
            job.run_until_requests_land();
            job.restore_ledger(ledger);
            job.edit_other_store(store, |contents| {
                contents.records.clear();
                contents.objects.retain(|_, _| has_gone_on);
            });
            job.start_coordinator(0);
            job.run_until_waiting_for("more of the last 3 hosts");
            job.expect_throughout(secs(10), "it waits", |job| job.ledger().commit.is_closing);
        });
    }
}

fn has_left_its_store(job: &Script) -> bool {
    matches!(job.answer(), Some(Answer::Done(report)) if report.contains("no store"))
}

/// The operator may delete the store once the command has succeeded, and the workers leave after one snapshot.
#[test]
fn a_job_that_was_killed_before_its_last_snapshot_does_not_leave_its_store_for_one_disk() {
    for hosts in [1, 3] {
        Setup { last_step: Some(10), store: true, ..Setup::default() }.play(|job| {
            job.run_until_committed(10);
            (0..3).for_each(|host| job.kill_host(host));
            job.run_for(secs(20));
            job.begin_decision(change_to(None), false);
            (0..hosts).for_each(|host| job.start_host(host));
            let is_safe = |job: &Script| {
                !has_left_its_store(job) || job.ledger().commit.needed_replicas().all(|copies| copies.len() >= 2)
            };
            job.expect_throughout(secs(10), "no success with one copy", is_safe);
            job.start_all();
            job.expect_throughout(secs(10), "no success with one copy", is_safe);
        });
    }
}

#[test]
fn a_fleet_of_one_host_that_is_running_can_still_leave_its_store() {
    Setup { hosts: 1, store: true, ..Setup::default() }.play(|job| {
        job.run_steps(3);
        change(job, None);
    });
}

/// The scrub's last listing is from before the loss, and the operator may let every host go once the command has returned.
#[test]
fn a_command_with_the_stores_own_url_waits_for_a_snapshot_although_the_store_was_emptied_only_just_before() {
    Setup { store: true, ..Setup::default() }.play(|job| {
        job.run_steps(5);
        let (store, confirmed) = (job.store_id(), job.committed());
        job.empty_store();
        assert!(matches!(job.decide(change_to(Some(store)), true), Answer::Done(_)));
        assert!(job.snapshot() >= Some(confirmed), "the command has returned without a new snapshot");
        replace_hosts(job);
        job.expect_within(secs(30), "the job goes on from the store", |job| job.committed() > confirmed + 5);
    });
}

#[test]
fn neither_that_command_nor_its_dry_run_vouches_for_a_store_that_has_just_gone_down() {
    for is_dry_run in [false, true] {
        Setup { store: true, ..Setup::default() }.play(|job| {
            job.run_steps(5);
            let store = job.store_id();
            job.stop_store();
            if is_dry_run {
                let new = job.new_store();
                let answer = job.ask_what_changing_store_loses(Some(new.url()));
                assert!(!format!("{answer:?}").contains("can be reached"), "{answer:?}");
            } else {
                job.begin_decision(change_to(Some(store)), true);
                job.expect_throughout(secs(8), "the command waits", |job| {
                    !matches!(job.answer(), Some(Answer::Done(_)))
                });
            }
        });
    }
}

#[test]
fn a_finished_job_that_is_run_again_replaces_a_snapshot_that_its_store_has_lost() {
    for restarts_coordinator in [false, true] {
        Setup { last_step: Some(10), store: true, ..Setup::default() }.play(|job| {
            run_until_the_hosts_have_left(job);
            let lost = job.ledger().commit.snapshot_id();
            // The simulator starts the hosts again, and those that are just leaving would put the slices back.
            (0..3).for_each(|host| _ = job.isolate_host(host));
            job.damage_store(|store| store.objects.clear());
            job.run_for(secs(3));
            (0..3).for_each(|host| job.kill_host(host));
            job.end_all_faults();
            if restarts_coordinator {
                job.kill_coordinator(0);
            }
            job.start_all();
            job.expect_within(secs(20), "the hosts leave", |job| (0..3).all(|host| !job.is_running(host)));
            assert_ne!(job.ledger().commit.snapshot_id(), lost);
            replace_hosts(job);
            job.expect_within(secs(10), "new hosts leave", |job| (0..3).all(|host| !job.is_running(host)));
        });
    }
}

//! `instep recover`: what it finds, what it gives up, and that it ends.

use instep_protocol::coordinator::StoreRequest;
use instep_protocol::job_state::{Body, Item};
use instep_protocol::local::Finish;
use instep_protocol::message::{Answer, Command, DecisionKind};
use instep_protocol::piece::ObjectName;
use instep_sim::script::{Awaited, LedgerBackup, Request, Script, Setup, ms, secs};

/// A job with a store, whose state is so large that its first snapshot stays the only one for a while.
fn with_a_long_log() -> Setup {
    Setup { store: true, state_bytes: 1 << 30, ..Setup::default() }
}

/// Runs a few steps, and loses every host with its disk. Returns the last step that is committed.
fn lose_every_host(job: &mut Script) -> u64 {
    job.run_until_committed(8);
    (0..3).for_each(|host| job.lose_disk(host));
    job.run_for(secs(1));
    job.status().committed.0
}

/// The first object that a new worker needs of this step, or of the snapshot if that is of this step.
fn object_of(job: &Script, step: u64) -> ObjectName {
    job.ledger().commit.needed().find(|location| location.key.step.0 == step).unwrap().object
}

#[test]
fn a_command_whose_leader_restarts_just_after_the_loss_does_not_say_that_nothing_is_lost() {
    for has_hosts in [false, true] {
        with_a_long_log().play(|job| {
            lose_every_host(job);
            lose_step(job, 5);
            let generation = job.ledger().commit.id.generation;
            job.begin_decision(DecisionKind::Recover, true);
            job.run_until("the loss is carried out", |job| job.ledger().commit.id.generation > generation);
            job.kill_coordinator(0);
            if has_hosts {
                job.start_all();
            } else {
                job.start_coordinator(0);
            }
            let answer = job.await_decision();
            let Answer::Done(report) = &answer else { panic!("{answer:?}") };
            assert!(report.contains("given up") && !report.contains("Nothing is lost"), "{report}");
        });
    }
}

fn lose_step(job: &mut Script, step: u64) {
    let object = object_of(job, step);
    job.damage_store(|store| drop(store.objects.remove(&object)));
}

/// Runs the command, and returns what it prints: its report, or why it has failed.
fn recover(job: &mut Script, accept_data_loss: bool) -> Result<String, String> {
    match job.decide(DecisionKind::Recover, accept_data_loss) {
        Answer::Done(report) => Ok(report),
        Answer::Refused(why) => Err(why),
        other => panic!("a command can't end with {other:?}"),
    }
}

#[test]
fn a_command_that_arrives_as_a_term_begins_is_answered() {
    Setup { store: true, ..Setup::default() }.play(|job| {
        job.black_out();
        job.start_coordinator(0);
        let checkpoint = job.intercept("the checkpoint", |request| {
            matches!(request, Request::Append { item: Item::Checkpoint(_), .. })
        });
        job.begin_decision(DecisionKind::Recover, false);
        job.run_for(ms(300));
        job.release(checkpoint);
        assert!(matches!(job.await_decision(), Answer::Done(_)));
        assert!(recover(job, false).is_ok());
        job.settle();
    });
}

#[test]
fn no_more_is_given_up_than_the_dry_run_printed_even_by_another_coordinator() {
    with_a_long_log().play(|job| {
        let last = lose_every_host(job);
        lose_step(job, 6);
        assert!(recover(job, false).unwrap().contains(&format!("steps 6 to {last} would be lost")));
        let backup = job.back_up_store();
        job.kill_coordinator(0);
        job.run_for(secs(100));
        lose_step(job, 3);
        job.start_coordinator(0);
        for _ in 0..2 {
            let why = recover(job, true).unwrap_err();
            assert!(why.contains("more would be lost") && why.contains("steps 3 to"), "{why}");
            assert_eq!(job.status().committed.0, last);
        }
        job.damage_store(|store| store.objects.clone_from(&backup.contents().objects));
        assert!(recover(job, true).unwrap().contains(&format!("steps 6 to {last} are given up")));
        job.settle();
    });
}

#[test]
fn a_dry_run_binds_a_command_from_another_machine() {
    with_a_long_log().play(|job| {
        lose_every_host(job);
        lose_step(job, 6);
        recover(job, false).unwrap();
        job.change_operators_machine();
        lose_step(job, 3);
        assert!(recover(job, true).unwrap_err().contains("more would be lost"));
    });
}

#[test]
fn a_dry_run_binds_the_command_although_the_ledger_is_lost_in_between() {
    with_a_long_log().play(|job| {
        let last = lose_every_host(job);
        lose_step(job, 6);
        assert!(recover(job, false).unwrap().contains(&format!("steps 6 to {last} would be lost")));
        job.kill_coordinator(0);
        lose_step(job, 3);
        job.restore_ledger(LedgerBackup::EMPTY);
        job.start_coordinator(0);
        assert!(recover(job, true).unwrap_err().contains("more would be lost"));
        assert!(recover(job, false).unwrap().contains("would go on after step 2."));
        assert!(recover(job, true).unwrap().contains("goes on after step 2."));
        job.settle();
    });
}

#[test]
fn giving_up_a_store_has_a_dry_run_that_binds_it() {
    with_a_long_log().play(|job| {
        job.run_until_committed(8);
        let ask = |job: &mut Script| match job.ask_what_changing_store_loses(None) {
            Answer::Done(report) => report,
            other => panic!("the dry run has ended with {other:?}"),
        };
        assert!(ask(job).starts_with("Nothing would be given up"));
        job.run_steps(3);
        assert!(job.ledger().commit.store.is_some());

        job.stop_store();
        job.run_for(secs(5));
        assert!(ask(job).contains("the newest that is known to be committed"));
        let last = job.ledger().commit.id;
        (0..3).for_each(|host| job.lose_disk(host));
        job.start_all();
        let refused = job.decide(DecisionKind::Store(None), true);
        assert!(matches!(&refused, Answer::Refused(why) if why.contains("--dry-run")), "{refused:?}");
        assert!(ask(job).contains("No whole snapshot is left"));
        assert_eq!(job.ledger().commit.id, last);
        assert!(matches!(job.decide(DecisionKind::Store(None), true), Answer::Done(_)));
        job.settle();
    });
}

#[test]
fn a_host_that_has_gone_since_the_dry_run_is_given_up_only_after_another() {
    Setup { hosts: 2, state_bytes: 1 << 30, ..Setup::default() }.play(|job| {
        job.run_until_committed(8);
        job.black_out();
        job.damage_disk(0, |disk| disk.pieces.retain(|key, _| key.step.0 < 6));
        job.damage_disk(1, |disk| disk.pieces.retain(|key, _| key.step.0 < 3));
        job.start_all();
        job.run_until_waiting_for("instep recover");
        assert!(recover(job, false).unwrap().contains("would go on after step 5."));
        job.black_out();
        job.start_coordinator(0);
        job.start_host(1);
        assert!(recover(job, true).unwrap_err().contains("more would be lost"));
        assert!(recover(job, false).unwrap().contains("would go on after step 2."));
        assert!(recover(job, true).unwrap().contains("goes on after step 2."));
        job.settle();
    });
}

#[test]
fn a_command_without_a_dry_run_is_bound_by_what_it_printed_first() {
    with_a_long_log().play(|job| {
        let last = lose_every_host(job);
        lose_step(job, 6);
        job.begin_decision(DecisionKind::Recover, true);
        job.run_until(
            "it has printed the loss",
            |job| matches!(job.answer(), Some(Answer::Announced(loss, _)) if loss.contains("steps 6 to")),
        );
        job.kill_coordinator(0);
        lose_step(job, 3);
        job.start_coordinator(0);
        assert!(matches!(job.await_decision(), Answer::Refused(why) if why.contains("more would be lost")));
        assert_eq!(job.status().committed.0, last);
        assert!(recover(job, true).unwrap().contains("goes on after step 2."));
        job.settle();
    });
}

#[test]
fn a_slow_store_is_waited_for() {
    with_a_long_log().play(|job| {
        let last = lose_every_host(job);
        let object = object_of(job, 4);
        let read = job.hold(
            move |it| matches!(it, Request::Store { request, .. } if *request == StoreRequest::ReadObject(object)),
        );
        job.begin_decision(DecisionKind::Recover, true);
        job.expect_throughout(secs(300), "the command waits", |job| !matches!(job.answer(), Some(Answer::Done(_))));
        job.release(read);
        let kept_all = format!("goes on after step {last}, the newest");
        assert!(matches!(job.await_decision(), Answer::Done(report) if report.contains(&kept_all)));
        job.settle();
    });
}

#[test]
fn an_object_that_only_gives_errors_ends_the_command_and_is_given_up_only_once_it_is_deleted() {
    with_a_long_log().play(|job| {
        let last = lose_every_host(job);
        let object = object_of(job, 4);
        job.make_unreadable(object);
        for accept_data_loss in [false, true] {
            let began = job.now();
            let why = recover(job, accept_data_loss).unwrap_err();
            assert!(why.contains(&format!("{object} is unreadable")) && job.now() < began + secs(15), "{why}");
            assert_eq!(job.status().committed.0, last);
        }
        job.damage_store(|store| {
            store.objects.remove(&object);
            store.unreadable.clear();
        });
        assert!(recover(job, true).unwrap().contains("goes on after step 3."));
        job.settle();
    });
}

#[test]
fn a_disk_that_hangs_is_not_taken_for_an_empty_one() {
    Setup { hosts: 2, ..Setup::default() }.play(|job| {
        job.run_until_committed(8);
        job.black_out();
        job.damage_disk(1, |disk| disk.pieces.clear());
        (0..2).for_each(|host| job.start_host(host));
        job.run_for(secs(1));
        job.hang_disk(0);
        job.start_coordinator(0);
        job.run_for(secs(5));
        assert!(recover(job, true).unwrap_err().contains("doesn't answer"));
        job.settle();
    });
}

/// The store loses the record of a new snapshot, and a stray run goes on from the one before. Returns the last step,
/// which both have.
fn fence_a_record_whose_snapshot_is_gone(job: &mut Script) -> u64 {
    job.run_until_committed(4);
    job.command(Command::Resize { min_workers: Some(4), max_workers: None });
    job.run_until_it_awaits(Awaited::Workers);
    job.run_for(secs(1));
    let (last, replaced) = (job.committed(), job.ledger().commit.id.sequence);
    let records = job.store().records.clone();
    lose_step(job, 0);
    job.run_until("a snapshot has repaired the store", |job| job.snapshot() == Some(last));
    job.command(Command::Resize { min_workers: Some(1), max_workers: None });
    (0..3).for_each(|host| job.lose_disk(host));
    job.run_for(secs(1));
    job.kill_coordinator(0);
    job.run_for(ms(100));

    job.damage_store(|store| store.records = records);
    let stray = job.start_stray_run();
    job.run_until("a stray run has fenced the store", |job| job.store().records.contains_key(&(replaced + 1)));
    job.kill_host(stray);
    last
}

#[test]
fn a_leader_takes_the_ledgers_snapshot_when_a_newer_record_names_one_that_it_replaced() {
    with_a_long_log().play(|job| {
        fence_a_record_whose_snapshot_is_gone(job);
        job.settle();
    });
}

#[test]
fn the_command_tries_the_ledgers_snapshot_too() {
    with_a_long_log().play(|job| {
        let last = fence_a_record_whose_snapshot_is_gone(job);
        job.start_coordinator(0);
        assert!(recover(job, true).unwrap().contains(&format!("goes on after step {last}, the newest")));
        job.settle();
    });
}

#[test]
fn an_older_snapshot_that_is_not_deleted_yet_stands_in_for_a_lost_one() {
    Setup { store: true, ..Setup::default() }.play(|job| {
        let deleting = job.hold(|it| matches!(it, Request::Store { request: StoreRequest::Delete { .. }, .. }));
        job.run_until("there is a second snapshot", |job| job.snapshot() > Some(0));
        (0..3).for_each(|host| job.lose_disk(host));
        job.kill_coordinator(0);
        job.run_for(ms(100));
        job.discard(deleting);
        let (snapshot, last) = (job.snapshot().unwrap(), job.ledger().commit.step.0);
        lose_step(job, snapshot);
        job.start_coordinator(0);
        let report = recover(job, true).unwrap();
        assert!(job.ledger().commit.step.0 + 1 >= last && job.snapshot() == Some(0), "{report}");
        job.settle();
    });
}

#[test]
fn steps_that_one_worker_could_not_replay_are_kept_while_another_may() {
    Setup { hosts: 1, late_hosts: 1, ..with_a_long_log() }.play(|job| {
        job.run_until_committed(5);
        job.kill_host(0);
        job.start_host(0);
        job.run_until("a worker has started", |job| !job.applied_on(0).is_empty());
        (0..3).for_each(|_| job.spoil_next_replay(0, 0));
        job.run_until_waiting_for("a worker that can replay steps 1 to");
        job.kill_host(0);

        let last = job.status().committed;
        job.begin_decision(DecisionKind::Recover, true);
        job.run_until("the leader searches", |job| job.status().recovering);
        job.start_host(1);
        let kept_all = format!("goes on after step {last}, the newest");
        assert!(matches!(job.await_decision(), Answer::Done(report) if report.contains(&kept_all)));
        job.settle();
        assert_eq!(job.ledger().replay_limit, None);
    });
}

#[test]
fn steps_that_could_not_be_replayed_are_given_up_while_no_worker_runs() {
    Setup { hosts: 1, ..with_a_long_log() }.play(|job| {
        job.run_until_committed(5);
        job.kill_host(0);
        job.start_host(0);
        job.run_until("a worker has started", |job| !job.applied_on(0).is_empty());
        (0..3).for_each(|_| job.spoil_next_replay(0, 0));
        job.run_until_waiting_for("a worker that can replay steps 1 to");
        job.kill_host(0);
        assert!(recover(job, true).unwrap().contains("could not replay those steps"));
        job.settle();
    });
}

#[test]
fn steps_before_the_one_that_could_not_be_replayed_are_kept() {
    Setup { hosts: 1, ..with_a_long_log() }.play(|job| {
        job.run_until_committed(8);
        job.kill_host(0);
        job.start_host(0);
        job.run_until("a worker has started", |job| !job.applied_on(0).is_empty());
        job.keep_replays_right_before(0, 0, 4);
        (0..3).for_each(|_| job.spoil_next_replay(0, 0));
        job.run_until("the ledger says how far replays get", |job| job.ledger().replay_limit.is_some());
        job.kill_host(0);
        job.run_until_it_awaits(Awaited::Replay);
        assert!(recover(job, true).unwrap().contains("goes on after step 3."));
        job.settle();
    });
}

#[test]
fn another_initial_state_is_kept_when_nothing_else_is_left() {
    Setup { cold: true, etcd: true, ..Setup::default() }.play(|job| {
        job.start_coordinator(0);
        job.decide(DecisionKind::Init, false);
        let created = job.back_up_ledger();
        job.start_all();
        job.run_until_committed(2);
        job.black_out();
        (0..3).for_each(|host| job.lose_disk(host));

        let steps = job.hold(|request| {
            matches!(request, Request::Append { item: Item::Entry(entry), .. } if matches!(entry.body, Body::Agree { .. }))
        });
        let rival = job.start_rival(created);
        job.repeat_init(rival);
        (0..3).for_each(|host| job.start_host(host));
        job.run_until("the new hosts have saved a state under the rival", |job| job.is_holding(steps));
        job.black_out();
        job.kill_coordinator(rival);
        job.discard(steps);
        job.start_all();
        job.run_until_waiting_for("instep recover");
        assert!(recover(job, true).unwrap().contains("goes on after step 0. Committed steps 1 to"));
        job.settle();
    });
}

/// See journal/bugs/recover-drops-the-only-history.md.
#[test]
fn the_steps_of_a_second_history_are_kept_when_nothing_is_left_of_the_first() {
    for (state_bytes, time) in [(1 << 30, ms(500)), (64, secs(6))] {
        Setup { cold: true, etcd: true, state_bytes, timings: 2, ..Setup::default() }.play(|job| {
            job.start_coordinator(0);
            job.decide(DecisionKind::Init, false);
            let created = job.back_up_ledger();
            job.start_all();
            job.run_until_committed(20);
            job.black_out();
            (0..3).for_each(|host| job.lose_disk(host));

            job.allow_excused_fork();
            let rival = job.start_rival(created);
            job.repeat_init(rival);
            (0..3).for_each(|host| job.start_host(host));
            let saved = |job: &Script| job.disk(0).record.as_ref().and_then(|it| it.confirmed).map_or(0, |it| it.0);
            job.run_until("the new hosts have committed a step under the rival", |job| saved(job) > 0);
            job.run_for(time);
            job.black_out();
            job.kill_coordinator(rival);
            let step = saved(job);
            job.start_all();
            job.run_until_it_awaits(Awaited::OneHistory);
            let report = recover(job, true).unwrap();
            assert!(report.contains("of its other history. Committed steps 1 to"), "{report}");
            assert!(job.ledger().commit.lineage.current().kept.is_some_and(|kept| kept.0 >= step), "{report}");
            job.settle();
        });
    }
}

#[test]
fn a_job_stays_stopped_when_its_coordinator_begins_another_term() {
    Setup { store: true, ..Setup::default() }.play(|job| {
        job.command(Command::Stop);
        job.run_until("the members have left", |job| job.ledger().stopped && job.ledger().membership.is_empty());
        let term = job.ledger().term;
        assert!(recover(job, true).is_ok());
        assert!(job.ledger().term > term && job.ledger().stopped);
    });
}

#[test]
fn a_job_stays_stopped_when_its_leader_steps_down_before_the_ledger_has_acknowledged_the_stop() {
    Setup { hosts: 1, store: true, finish: Finish::Advance, ..Setup::default() }.play(|job| {
        let puts = job.hold(|request| matches!(request, Request::Put { .. }));
        job.run_until("steps wait to be saved", |job| job.ledger().pending.len() > 2);
        job.kill_host(0);
        job.discard(puts);
        job.run_until("the member is removed", |job| job.ledger().membership.is_empty());
        job.run_for(secs(4));
        let appends = job.hold(|request| matches!(request, Request::Append { .. }));
        job.command(Command::Stop);
        job.start_host(0);
        job.run_until("the leader steps down", |job| job.has_logged("every host that had it is gone"));
        let term = job.ledger().term;
        job.release(appends);
        // After a pause, the leader no longer takes the new term for a continuation of its own.
        job.run_until("it recovers", |job| job.status().recovering);
        let pause = job.pause_coordinator(0);
        job.run_for(secs(5));
        job.end(pause);
        job.run_until("a term begins", |job| job.ledger().term > term && !job.ledger().recovering);
        assert!(job.ledger().stopped);
    });
}

#[test]
fn recover_does_not_repeat_further_reads_once_one_has_failed_for_good() {
    Setup { store: true, state_bytes: 32, ..Setup::default() }.play(|job| {
        let old = object_of(job, job.snapshot().unwrap());
        let deletions =
            job.hold(|request| matches!(request, Request::Store { request: StoreRequest::Delete { .. }, .. }));
        job.run_until("there is a newer snapshot", |job| job.snapshot() > Some(old.step.0));
        (0..3).for_each(|host| job.lose_disk(host));
        job.run_for(secs(1));
        job.discard(deletions);
        let new = object_of(job, job.snapshot().unwrap());
        [old, new].into_iter().for_each(|object| job.make_unreadable(object));
        let began = job.now();
        let why = recover(job, true).unwrap_err();
        assert!(why.contains("is unreadable") && job.now() < began + secs(7), "{why}");
    });
}

#[test]
fn a_dry_run_that_finds_nothing_lost_binds_the_next_command_however_many_steps_later() {
    with_a_long_log().play(|job| {
        assert!(recover(job, false).unwrap().starts_with("Nothing is lost"));
        let last = lose_every_host(job);
        lose_step(job, 6);
        assert!(recover(job, true).unwrap_err().contains("more would be lost"));
        assert_eq!(job.status().committed.0, last);
        assert!(recover(job, false).unwrap().contains(&format!("steps 6 to {last} would be lost")));
        assert!(recover(job, true).unwrap().contains(&format!("steps 6 to {last} are given up")));
        job.settle();
    });
}

#[test]
fn nothing_is_given_up_for_read_errors_of_a_disk() {
    Setup { hosts: 1, state_bytes: 1 << 30, ..Setup::default() }.play(|job| {
        job.run_until_committed(8);
        job.black_out();
        job.damage_disk(0, |disk| disk.pieces.retain(|key, _| key.step.0 != 6));
        job.set_read_errors(0, true);
        job.start_all();
        job.run_until_waiting_for("instep recover");
        for accept_data_loss in [false, true] {
            assert!(recover(job, accept_data_loss).unwrap_err().contains("gives an error"));
        }
        job.set_read_errors(0, false);
        assert!(recover(job, true).unwrap().contains("goes on after step 5."));
        job.settle();
    });
}

#[test]
fn a_job_stays_stopped_when_a_standby_takes_over() {
    Setup { store: true, coordinators: 2, ..Setup::default() }.play(|job| {
        job.command(Command::Stop);
        job.run_until("the members have left", |job| job.ledger().stopped && job.ledger().membership.is_empty());
        let (first, term) = (job.leader().unwrap(), job.ledger().term);
        job.kill_coordinator(first);
        job.run_until("the standby leads", |job| job.ledger().term > term && !job.ledger().recovering);
        assert!(job.ledger().stopped);

        job.black_out();
        job.start_all();
        job.expect_throughout(secs(20), "no restart lifts the stop", |job| job.ledger().stopped);
        job.resume();
        job.run_until("the command has lifted it", |job| !job.ledger().stopped);
    });
}

#[test]
fn a_state_that_only_learners_have_outlives_the_command_that_counts_on_it() {
    with_a_long_log().play(|job| {
        lose_every_host(job);
        lose_step(job, 6);
        job.start_all();
        job.run_until("a learner has step 5", |job| job.applied_on(0).iter().any(|step| step.0 == 5));
        job.run_until_waiting_for("instep recover");
        assert!(recover(job, false).unwrap().contains("would go on after step 5."));
        (1..=5).for_each(|step| lose_step(job, step));
        assert!(recover(job, true).unwrap().contains("goes on after step 5."));
        job.run_steps(3);
        job.settle();
    });
}

#[test]
fn a_job_that_has_gone_back_to_step_0_and_then_lost_that_state_takes_a_new_one() {
    with_a_long_log().play(|job| {
        lose_every_host(job);
        lose_step(job, 1);
        assert!(recover(job, true).unwrap().contains("goes on after step 0."));
        lose_step(job, 0);
        assert!(recover(job, true).unwrap().contains("goes on from the beginning"));
        job.settle();
    });
}

#[test]
fn nothing_is_given_up_if_a_removed_host_wakes_just_before_the_one_that_has_the_steps() {
    Setup { hosts: 2, store: true, finish: Finish::Advance, ..Setup::default() }.play(|job| {
        job.run_until_committed(3);
        let puts = job.hold(|request| matches!(request, Request::Put { .. }));
        let (members, removed) = (job.ledger().membership.clone(), job.pause_host(0));
        job.run_until("the host is removed", |job| job.ledger().membership != members);
        let agreed = job.ledger().agreed;
        job.run_until("the other goes on alone", |job| job.ledger().agreed > agreed);
        let holder = job.pause_host(1);
        job.discard(puts);
        job.run_for(secs(6));
        job.end(removed);
        job.run_for(ms(700));
        job.end(holder);
        job.run_steps(10);
        assert!(!job.has_logged("every host that had it is gone"));
        job.settle();
    });
}

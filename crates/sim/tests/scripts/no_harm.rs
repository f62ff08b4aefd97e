//! Runs that look like a broken promise and are none. The oracle once objected to each of them.

use instep_protocol::Step;
use instep_protocol::coordinator::StoreRequest;
use instep_protocol::job_state::{Body, Item};
use instep_protocol::local::Finish;
use instep_protocol::message::DecisionKind;
use instep_protocol::piece::ObjectName;
use instep_sim::script::{Awaited, LedgerBackup, Node, Request, Setup, ms, secs};

#[test]
fn a_step_whose_object_is_lost_after_it_was_found_is_reported_although_its_spare_copy_is_deleted() {
    Setup { store: true, takeover_wait: secs(60), state_bytes: 32, ..Setup::default() }.play(|job| {
        job.run_until("the first snapshot is released", |job| job.ledger().commit.keep_from > Step(1));
        let step = job.committed() + 2;
        let record = job.intercept("the step's record", move |request| {
            matches!(request, Request::Store { request: StoreRequest::CreateRecord { record, .. }, .. } if record.step.0 == step)
        });
        let named = *job.store().objects.keys().find(|name| name.step.0 == step).unwrap();
        let spare = ObjectName { step: Step(0), id: 1, ..named };
        job.damage_store(|store| {
            let object = store.objects.remove(&named).unwrap();
            store.objects.insert(spare, object);
        });
        job.run_until("the leader has deleted the copy", |job| !job.store().objects.contains_key(&spare));
        job.release(record);
        job.run_until_committed(step);
        job.settle();
    });
}

#[test]
fn a_new_jobs_leader_that_wakes_to_a_restored_ledger_and_a_new_host_is_a_known_limit() {
    Setup { coordinators: 2, cold: true, hosts: 1, ..Setup::default() }.play(|job| {
        job.start_coordinator(0);
        job.decide(DecisionKind::Init, false);
        let (created, pause, since) = (job.back_up_ledger(), job.pause_coordinator(0), job.now());
        job.start_coordinator(1);
        job.repeat_init(1);
        job.start_host(0);
        job.run_steps(2);
        job.kill_coordinator(1);
        job.lose_disk(0);
        job.restore_ledger(created);
        job.allow_excused_fork();
        job.hide_pause(0, job.now() - since);
        job.end(pause);
        job.start_host(0);
        job.run_until("the first step is committed again", |job| job.excuse().is_some());
        assert_eq!(job.excuse(), Some("excused: a ledger rolled back to before any host, and none there"));
    });
}

#[test]
fn a_command_that_two_leaders_carry_out_does_not_give_up_the_steps_that_follow_it() {
    Setup { hosts: 2, coordinators: 2, ..Setup::default() }.play(|job| {
        job.run_steps(3);
        job.black_out();
        job.run_until_requests_land();
        let cut = job.cut(&[Node::Coordinator(0)], &[Node::Host(1)]);
        job.cut(&[Node::Coordinator(1)], &[Node::Host(0)]);
        (0..2).for_each(|host| job.start_host(host));
        job.start_coordinator(0);
        job.run_until_it_awaits(Awaited::LastHosts { needed: 1, of: 2 });
        job.begin_decision(DecisionKind::Recover, true);
        let fence = job.intercept("the first leader's fence", |request| {
            matches!(request, Request::Append { coordinator: 0, item: Item::Checkpoint(_) })
        });
        let (ledger, pause) = (job.back_up_ledger(), job.pause_coordinator(0));
        job.start_coordinator(1);
        job.run_steps(5);
        let committed = job.committed();
        job.kill_coordinator(1);
        job.run_for(ms(50));

        job.restore_ledger(ledger);
        job.hold(|request| matches!(request, Request::Fetch { host: 0 }));
        job.release(fence);
        job.end(pause);
        job.run_until("the first leader has committed its fence", |job| {
            job.status_of(0)
                .is_some_and(|status| status.generation == job.ledger().commit.last_loss && !status.recovering)
        });
        job.run_for(ms(100));
        job.end(cut);
        job.run_until("the second leader's steps are kept", |job| job.ledger().commit.step.0 >= committed);
        job.settle();
    });
}

#[test]
fn another_job_is_adopted_once_the_only_process_that_knew_ours_has_ended() {
    Setup { cold: true, hosts: 1, late_hosts: 1, ..Setup::default() }.play(|job| {
        let full = job.fill_disk(0);
        job.start_coordinator(0);
        job.start_host(0);
        job.begin_decision(DecisionKind::Init, false);
        job.run_until("the host is a witness", |job| !job.ledger().commit.quorums.witnesses.is_empty());
        job.interrupt_decision();
        job.run_for(ms(300));
        job.kill_coordinator(0);
        job.restore_ledger(LedgerBackup::EMPTY);
        job.insert_foreign_disk(1);
        job.start_host(1);
        job.start_coordinator(0);
        job.run_until_it_awaits(Awaited::OneJob);

        let answers = job.hold(|it| matches!(it, Request::Append { .. }));
        job.kill_host(0);
        job.end(full);
        job.start_host(0);
        job.run_for(ms(300));
        job.release(answers);
        job.run_until("the other job is adopted", |job| job.ledger().job.is_some());
    });
}

#[test]
fn a_flush_fails_while_the_worker_has_an_initial_state_that_is_not_the_jobs() {
    let setup = Setup { etcd: true, cold: true, hosts: 1, late_hosts: 1, finish: Finish::Advance, ..Setup::default() };
    setup.play(|job| {
        job.make_all_flush();
        job.start_coordinator(0);
        job.decide(DecisionKind::Init, false);
        let created = job.back_up_ledger();
        job.start_host(0);
        job.run_steps(3);
        job.black_out();

        let steps = job.hold(|request| {
            matches!(request, Request::Append { item: Item::Entry(entry), .. } if matches!(entry.body, Body::Agree { .. }))
        });
        job.allow_excused_fork();
        let rival = job.start_rival(created);
        job.repeat_init(rival);
        job.start_host(1);
        job.run_until("the new host has computed a step from a state of its own", |job| job.is_holding(steps));
        job.kill_coordinator(rival);
        job.discard(steps);
        job.settle();
    });
}

#[test]
fn a_flush_fails_for_an_initial_state_that_a_deposed_leader_saved_after_its_successors_fence() {
    let setup = Setup { coordinators: 2, cold: true, hosts: 1, late_hosts: 1, ..Setup::default() };
    setup.play(|job| {
        job.make_all_flush();
        job.start_coordinator(0);
        job.decide(DecisionKind::Init, false);
        let (first, since) = (job.pause_coordinator(0), job.now());
        job.run_for(ms(10));
        let created = job.back_up_ledger();
        job.start_coordinator(1);
        job.repeat_init(1);
        let steps = job.hold(|request| {
            matches!(request, Request::Append { item: Item::Entry(entry), .. } if matches!(entry.body, Body::Agree { .. }))
        });
        job.start_host(0);
        job.run_until("the second leader has an initial state", |job| job.snapshot().is_some());
        job.run_for(ms(50));
        let (second, its_host) = (job.pause_coordinator(1), job.pause_host(0));
        job.run_for(ms(10));
        job.allow_excused_fork();
        job.restore_ledger(created);
        job.hide_pause(0, job.now() - since);
        job.end(first);
        job.start_host(1);
        job.run_until("the new host has computed a step from a state of its own", |job| job.is_holding(steps));
        job.kill_coordinator(0);
        job.discard(steps);
        let away = job.pause_host(1);
        job.restore_ledger(created);
        job.end(second);
        job.end(its_host);
        job.run_steps(3);
        job.end(away);
        job.settle();
    });
}

#[test]
fn a_large_state_takes_its_time_to_get_another_copy() {
    let setup = Setup { hosts: 1, late_hosts: 1, state_bytes: 15 << 30, disk_delay: ms(100), ..Setup::default() };
    Setup { timings: 1, ..setup }.play(|job| {
        job.run_steps(2);
        job.settle();
    });
}

#[test]
fn a_learner_that_is_behind_finds_its_drift_at_the_newest_step() {
    Setup { spares: 1, finish: Finish::Advance, state_bytes: 32, steady: true, ..Setup::default() }.play(|job| {
        job.run_until("the spare is up to date", |job| job.applied_on(3).iter().any(|it| it.0 >= job.committed()));
        let pause = job.pause_worker(3, 0);
        job.run_steps(25);
        job.make_drift(3, 0);
        job.end(pause);
        job.run_until("it has loaded the state again", |job| job.count("drifts healed") > 0);
        job.settle();
    });
}

/// The counterpart of the last script. Only the oracle objects if the spare takes too long.
#[test]
fn a_learner_that_is_up_to_date_finds_its_drift_in_time() {
    Setup { spares: 1, state_bytes: 32, ..Setup::default() }.play(|job| {
        job.run_steps(10);
        job.make_drift(3, 0);
        job.run_steps(15);
    });
}

#[test]
fn the_steps_of_a_second_history_are_given_up_although_the_first_has_nothing_left() {
    Setup { etcd: true, cold: true, late_hosts: 1, hosts: 1, ..Setup::default() }.play(|job| {
        job.start_coordinator(0);
        job.decide(DecisionKind::Init, false);
        let created = job.back_up_ledger();
        job.start_host(0);
        job.run_steps(5);
        job.kill_coordinator(0);
        job.lose_disk(0);

        job.allow_excused_fork();
        let rival = job.start_rival(created);
        job.repeat_init(rival);
        job.start_host(1);
        job.run_until("the rival has committed steps", |job| {
            job.status_of(rival).is_some_and(|it| it.committed.0 >= 3)
        });
        job.kill_coordinator(rival);
        job.start_coordinator(0);
        job.run_until_it_awaits(Awaited::OneHistory);
        job.run_for(secs(7));
        job.decide(DecisionKind::Recover, true);
        job.settle();
    });
}

#[test]
fn a_job_waits_for_pieces_that_were_released_by_a_snapshot_whose_records_are_all_lost() {
    Setup { hosts: 1, store: true, first_loop: Some(6), ..Setup::default() }.play(|job| {
        let record = job.intercept("the record of the loop's last snapshot", |request| {
            let Request::Store { request: StoreRequest::CreateRecord { record, .. }, .. } = request else {
                return false;
            };
            record.snapshot.as_ref().is_some_and(|snapshot| snapshot.step == Step(6))
        });
        let (store, ledger) = (job.back_up_store(), job.back_up_ledger());
        job.hang_worker(0, 0);
        job.release(record);
        let first = job.ledger().commit.needed().next().unwrap().object;
        job.run_until("the first snapshot is deleted everywhere", |job| {
            !job.store().objects.contains_key(&first) && job.disk(0).pieces.keys().all(|key| key.step > Step(3))
        });
        job.black_out();
        job.run_until_requests_land();
        job.lose_disk(0);
        job.restore_ledger(ledger);
        job.damage_store(|now| now.records.clone_from(&store.contents().records));
        job.settle_with_operator();
        assert_eq!(job.count("waits: data lost"), 1);
    });
}

#[test]
fn a_leader_that_wakes_to_the_news_that_it_has_created_the_job_gives_up_no_later_step() {
    Setup { coordinators: 2, cold: true, hosts: 1, late_hosts: 1, ..Setup::default() }.play(|job| {
        job.start_host(1);
        job.start_coordinator(0);
        job.begin_decision(DecisionKind::Init, false);
        let fence = job.intercept("the fence", |it| matches!(it, Request::Append { item: Item::Checkpoint(_), .. }));
        let (before, pauses) = (job.back_up_ledger(), [job.pause_coordinator(0), job.pause_host(1)]);
        job.release(fence);
        job.restore_ledger(before);
        job.start_coordinator(1);
        job.start_host(0);
        job.run_steps(3);
        pauses.into_iter().for_each(|pause| job.end(pause));
        job.expect_throughout(secs(1), "the steps count", |job| job.committed() >= 3);
        job.settle();
    });
}

#[test]
fn a_job_waits_for_a_damaged_record_with_the_highest_number_although_it_is_of_an_earlier_term() {
    Setup { store: true, ..Setup::default() }.play(|job| {
        job.kill_coordinator(0);
        job.start_coordinator(0);
        job.run_steps(2);
        job.black_out();
        job.run_until_requests_land();
        let highest = job.store().records.keys().last().unwrap() + 1;
        job.damage_store(|store| drop(store.records.insert(highest, store.records[&1].clone())));
        job.damage_record(highest);
        job.settle_with_operator();
        assert_eq!(job.count("waits: the newest record is lost"), 1);
    });
}

#[test]
fn a_claim_that_lands_long_after_the_ledgers_fault_begins_the_takeover_wait_again() {
    Setup { store: true, coordinators: 2, takeover_wait: secs(12), ..Setup::default() }.play(|job| {
        job.run_steps(3);
        (0..2).for_each(|coordinator| job.kill_coordinator(coordinator));
        job.restore_ledger(LedgerBackup::EMPTY);
        job.start_coordinator(0);
        job.run_until("it has claimed the office", |job| job.leader() == Some(0));
        let (ledger, pause) = (job.back_up_ledger(), job.pause_coordinator(0));
        job.start_coordinator(1);
        job.run_until("the standby has claimed it", |job| job.status_of(1).is_some_and(|status| status.leading));
        job.repeat_last_append(secs(9));
        job.restore_ledger(ledger);
        job.end(pause);
        job.settle();
    });
}

#[test]
fn a_lone_member_with_another_script_gets_no_error_while_its_step_waits() {
    Setup { hosts: 1, ..Setup::default() }.play(|job| {
        job.run_steps(2);
        job.make_stale(0, 0);
        job.run_steps(2);
        job.hold(|request| matches!(request, Request::WritePieces { .. }));
        job.run_for(secs(12));
    });
}

#[test]
fn a_fence_that_is_put_again_is_judged_by_what_its_leader_knew_when_it_made_it() {
    let setup = Setup { hosts: 1, late_hosts: 1, store: true, finish: Finish::Advance, ..Setup::default() };
    Setup { steady: true, ..setup }.play(|job| {
        job.run_steps(3);
        job.run_until("every step is committed", |job| job.ledger().pending.is_empty());
        let ledger = job.back_up_ledger();
        let is_record = |it: Request| matches!(it, Request::Store { request: StoreRequest::CreateRecord { .. }, .. });
        let records = job.hold(is_record);
        job.run_until("a step waits for its record", |job| job.is_holding(records));
        let agreements = job.hold(|request| {
            matches!(request, Request::Append { item: Item::Entry(entry), .. } if matches!(entry.body, Body::Agree { .. }))
        });
        job.start_host(1);
        let agreed = job.ledger().agreed;
        job.run_until("a host that no record names has that step", |job| job.applied_on(1) == [agreed]);
        job.kill_coordinator(0);
        job.kill_host(0);
        [records, agreements].into_iter().for_each(|hold| job.discard(hold));
        // A leader whose ledger had the step would wait for that host.
        job.restore_ledger(ledger);
        job.start_host(0);
        let learner = job.hold(|request| matches!(request, Request::ToHost { host: 1, .. }));
        job.start_coordinator(0);
        let fence = job.intercept("the fence", is_record);
        job.release(learner);
        job.run_for(ms(50));
        job.throttle_store();
        job.release(fence);
        job.run_for(ms(500));
        job.settle();
    });
}

/// A checkpoint that only passes a closing record on names no attempt, and neither does the other job's record.
#[test]
fn another_jobs_record_is_no_evidence_of_steps_that_a_restored_store_has_lost() {
    Setup { store: true, late_hosts: 1, state_bytes: 1 << 30, ..Setup::default() }.play(|job| {
        job.run_steps(3);
        let (old, backup) = (job.store_id(), job.back_up_store());
        job.run_steps(3);
        let new = job.new_store();
        job.decide(DecisionKind::Store(Some(new.url())), false);
        job.black_out();
        (0..3).for_each(|host| job.lose_disk(host));
        job.set_store_flag(Some(old));
        job.restore_ledger(LedgerBackup::EMPTY);
        job.start_coordinator(0);
        job.run_until("the ledger has the closing record", |job| job.ledger().commit.is_closing);

        job.kill_coordinator(0);
        job.restore_ledger(LedgerBackup::EMPTY);
        job.restore_store(&backup);
        job.insert_foreign_disk(3);
        job.allow_excused_fork();
        job.start_all();
        job.run_until("a step is committed again", |job| job.excuse().is_some());
    });
}

#[test]
fn workers_must_start_again_after_a_stray_run_has_begun_their_job_anew() {
    Setup { hosts: 1, embedded: true, store: true, cold: true, compute: secs(2), ..Setup::default() }.play(|job| {
        job.start_host(0);
        job.run_until("it has a member", |job| !job.status().members.is_empty());
        let pauses = [job.pause_host(0), job.pause_coordinator(0)];
        let stray = job.start_stray_run();
        job.run_until("the store has no state", |job| {
            job.store().newest().is_some_and(|it| it.record.snapshot.is_none())
        });
        job.kill_host(stray);
        pauses.into_iter().for_each(|pause| job.end(pause));
        job.settle();
    });
}

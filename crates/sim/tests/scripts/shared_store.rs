//! Two leaders, or two jobs, in a store that has lost records.

use instep_protocol::coordinator::{StoreAnswer, StoreRequest};
use instep_protocol::job_state::{Body, Item};
use instep_protocol::message::{DecisionKind, ToLeader};
use instep_sim::script::{Awaited, Hold, LedgerBackup, Request, Script, Setup, ms, secs};

fn with_a_store() -> Setup {
    Setup { store: true, ..Setup::default() }
}

fn intercept_record(job: &mut Script, of: usize) -> Hold {
    job.intercept("a commit record", move |request| {
        matches!(request, Request::Store { coordinator, request: StoreRequest::CreateRecord { .. } } if coordinator == of)
    })
}

fn hold_records(job: &mut Script, of: usize) -> Hold {
    job.hold(move |request| match request {
        Request::Store { coordinator, request: StoreRequest::CreateRecord { sequence, record } } => {
            coordinator == of && *sequence != record.lineage.current().sequence
        }
        _ => false,
    })
}

/// Empties the store, and lets a stray run create another job there and put `records` records. It is then killed.
fn create_another_job(job: &mut Script, records: u64) {
    job.allow_excused_fork();
    job.empty_store();
    let stray = job.stray_coordinator();
    let later = job.hold(move |request| match request {
        Request::Store { coordinator, request: StoreRequest::CreateRecord { sequence, .. } } => {
            coordinator == stray && *sequence > records
        }
        _ => false,
    });
    let host = job.start_stray_run();
    job.run_until("the other job has put its records", |job| job.is_holding(later));
    job.kill_host(host);
    job.discard(later);
}

#[test]
fn a_leader_that_has_begun_in_the_gap_below_a_fence_is_noticed() {
    with_a_store().play(|job| {
        let store = job.back_up_store();
        job.run_steps(3);
        job.black_out();
        job.run_until_requests_land();
        job.damage_store(|now| now.records.clone_from(&store.contents().records));
        job.start_all();
        let fence = intercept_record(job, 0);

        let records = hold_records(job, job.stray_coordinator());
        let stray = job.start_stray_run_that_sees_no_log();
        job.run_until("the stray run has computed a step", |job| {
            job.status_of(job.stray_coordinator()).is_some_and(|it| !it.steps.is_empty()) && job.is_holding(records)
        });
        job.kill_host(stray);
        job.discard(records);
        job.release(fence);
        job.settle();
    });
}

#[test]
fn a_late_put_does_not_hide_a_leader_that_has_begun_below_it() {
    with_a_store().play(|job| {
        let store = job.back_up_store();
        job.run_steps(3);
        let record = intercept_record(job, 0);
        job.damage_store(|now| now.records.clone_from(&store.contents().records));
        let pause = job.pause_coordinator(0);
        let records = hold_records(job, job.stray_coordinator());
        let stray = job.start_stray_run_that_sees_no_log();
        job.run_until("the stray run has computed a step", |job| {
            job.status_of(job.stray_coordinator()).is_some_and(|it| !it.steps.is_empty()) && job.is_holding(records)
        });
        job.kill_host(stray);
        job.discard(records);
        job.release(record);
        job.end(pause);
        job.kill_host(2);
        job.settle();
    });
}

#[test]
fn a_fence_is_not_put_again_once_a_host_has_told_of_later_steps() {
    Setup { coordinators: 2, ..with_a_store() }.play(|job| {
        let first = job.leader().unwrap();
        job.kill_coordinator(first);
        let fence = intercept_record(job, 1 - first);
        let (ledger, number) = (job.back_up_ledger(), job.ledger().commit.id.sequence + 1);
        let pause = job.pause_coordinator(1 - first);
        job.start_coordinator(first);
        job.run_steps(3);
        job.kill_coordinator(first);

        let answer = job.hold(|request| matches!(request, Request::StoreAnswer { answer: StoreAnswer::Taken, .. }));
        job.release(fence);
        job.run_until("the first put has been answered", |job| job.is_holding(answer));
        job.damage_store(|store| drop(store.records.split_off(&number)));
        job.restore_ledger(ledger);
        job.end(pause);
        (0..3).for_each(|host| job.reset_links(host));
        let inventory = job.intercept("a host's answer", |request| {
            matches!(request, Request::ToCoordinator { message: ToLeader::Inventory(it), .. } if it.record.is_some())
        });
        job.release(inventory);
        job.fail_answers(answer);
        job.run_for(secs(1));
        job.settle();
    });
}

#[test]
fn no_agreed_step_is_committed_on_a_snapshot_that_the_other_history_has_deleted() {
    with_a_store().play(|job| {
        let (store, step) = (job.back_up_store(), job.committed() + 3);
        let record = job.intercept("a later step's record", move |request| {
            matches!(request, Request::Store { request: StoreRequest::CreateRecord { record, .. }, .. } if record.step.0 == step)
        });
        job.kill_coordinator(0);
        job.discard(record);
        let snapshot = job.ledger().commit.needed().next().unwrap().object;
        job.damage_store(|now| now.records.clone_from(&store.contents().records));
        job.allow_excused_fork();
        let stray = job.start_stray_run_that_sees_no_log();
        job.run_until("the stray run has deleted our snapshot", |job| !job.store().objects.contains_key(&snapshot));
        job.kill_host(stray);

        job.start_coordinator(0);
        job.run_until_it_awaits(Awaited::OneHistory);
        job.decide(DecisionKind::Recover, true);
        job.settle();
    });
}

#[test]
fn the_records_of_a_job_that_was_created_in_an_emptied_store_are_not_deleted() {
    Setup { takeover_wait: secs(60), ..with_a_store() }.play(|job| {
        let record = intercept_record(job, 0);
        let before = job.ledger().commit.id.sequence;
        // The scrub would notice the other job's fence.
        job.hold(|request| matches!(request, Request::Store { coordinator: 0, request: StoreRequest::GetRecord(1) }));
        let listing =
            job.hold(|it| matches!(it, Request::Store { coordinator: 0, request: StoreRequest::ListRecords }));
        create_another_job(job, before);
        job.release(record);
        job.run_steps(12);
        job.release(listing);
        job.run_until("old records of ours are deleted", |job| !job.store().records.contains_key(&(before + 1)));
        assert!((1..=before).all(|number| job.store().records.contains_key(&number)));
    });
}

#[test]
fn a_record_of_another_job_among_those_of_the_last_term_is_not_deleted() {
    Setup { takeover_wait: secs(60), ..with_a_store() }.play(|job| {
        job.run_steps(3);
        job.kill_coordinator(0);
        job.run_for(ms(500));
        let ours = job.back_up_store();
        create_another_job(job, 3);
        let theirs = job.store().records[&3].clone();
        job.restore_store(&ours);
        job.damage_store(|store| drop(store.records.insert(3, theirs)));
        job.start_coordinator(0);
        job.run_until("old records of ours are deleted", |job| !job.store().records.contains_key(&4));
        assert!(job.store().records.contains_key(&3) && !job.store().records.contains_key(&2));
    });
}

#[test]
fn a_record_of_another_job_among_those_of_this_term_is_not_deleted() {
    Setup { takeover_wait: secs(60), ..with_a_store() }.play(|job| {
        job.run_steps(3);
        let pause = job.pause_coordinator(0);
        job.run_for(ms(500));
        let ours = job.back_up_store();
        create_another_job(job, 3);
        let theirs = job.store().records[&3].clone();
        job.restore_store(&ours);
        job.damage_store(|store| drop(store.records.insert(3, theirs)));
        job.end(pause);
        job.run_until("old records of ours are deleted", |job| !job.store().records.contains_key(&4));
        assert!(job.store().records.contains_key(&3) && !job.store().records.contains_key(&2));
    });
}

#[test]
fn a_finished_job_is_not_judged_by_the_steps_of_another() {
    Setup { last_step: Some(3), ..with_a_store() }.play(|job| {
        job.run_until("the job has finished", |job| job.ledger().finished);
        job.run_for(secs(1));
        // If the leader wrote to the emptied store first, the other job would never be created.
        let ours = hold_records(job, 0);
        create_another_job(job, 3);
        job.release(ours);
        job.run_for(secs(1));
    });
}

#[test]
fn a_leader_that_has_seen_another_job_in_its_emptied_store_puts_nothing_there() {
    with_a_store().play(|job| {
        job.kill_coordinator(0);
        create_another_job(job, 1);
        job.start_coordinator(0);
        job.run_for(secs(10));
        assert!(job.status_of(0).is_some_and(|status| status.recovering));
    });
}

#[test]
fn a_leader_with_an_empty_ledger_turns_hosts_away_by_the_job_that_it_has_read() {
    with_a_store().play(|job| {
        let ours = job.back_up_store();
        job.black_out();
        job.run_until_requests_land();
        create_another_job(job, 1);
        job.restore_ledger(LedgerBackup::EMPTY);
        job.start_coordinator(0);
        job.run_until_it_awaits(Awaited::OtherLeader);
        job.hold(|it| matches!(it, Request::Store { request: StoreRequest::ListRecords, .. }));
        job.restore_store(&ours);
        job.start_host(0);
        job.run_until("the host is turned away", |job| job.has_logged("turned away"));
    });
}

#[test]
fn a_fence_that_is_on_its_way_as_another_job_is_created_is_a_known_limit() {
    with_a_store().play(|job| {
        job.kill_coordinator(0);
        job.start_coordinator(0);
        let fence = intercept_record(job, 0);
        create_another_job(job, 1);
        job.release(fence);
        assert_eq!((job.store().records.len(), job.excuse()), (2, Some("excused: two jobs met in an emptied store")));
    });
}

#[test]
fn a_fence_that_is_put_back_as_another_job_is_created_is_a_known_limit() {
    Setup { takeover_wait: secs(60), ..with_a_store() }.play(|job| {
        job.kill_coordinator(0);
        job.start_coordinator(0);
        job.run_steps(2);
        hold_records(job, 0);
        job.run_for(ms(100));
        job.damage_store(|store| store.records.clear());
        let fence =
            job.hold(|it| matches!(it, Request::Store { coordinator: 0, request: StoreRequest::CreateRecord { .. } }));
        job.run_until("the fence is being put back", |job| job.is_holding(fence));
        create_another_job(job, 1);
        job.release(fence);
        assert_eq!((job.store().records.len(), job.excuse()), (2, Some("excused: two jobs met in an emptied store")));
    });
}

#[test]
fn another_jobs_fence_is_not_overwritten_by_a_leader_that_has_read_its_own_as_damaged() {
    Setup { takeover_wait: secs(60), ..with_a_store() }.play(|job| {
        hold_records(job, 0);
        job.damage_record(1);
        let answer = job.intercept("the read of the fence", |request| {
            matches!(request, Request::StoreAnswer { coordinator: 0, answer: StoreAnswer::Damaged })
        });
        create_another_job(job, 1);
        let theirs = job.store().records[&1].record.clone();
        job.release(answer);
        job.expect_throughout(secs(3), "their fence stays", |job| job.store().records[&1].record == theirs);
    });
}

#[test]
fn a_host_can_use_a_store_in_which_the_fence_was_damaged() {
    Setup { hosts: 1, late_hosts: 1, ..with_a_store() }.play(|job| {
        job.damage_record(1);
        job.start_host(1);
        job.run_until_members(2);
        job.kill_host(0);
        job.run_steps(3);
        job.settle();
    });
}

#[test]
fn no_fence_is_made_from_an_old_listing_while_the_next_reads_another_jobs_records() {
    with_a_store().play(|job| {
        job.kill_coordinator(0);
        job.run_for(ms(500));
        job.lose_newest_record();
        let answers =
            job.hold(|it| matches!(it, Request::ToCoordinator { coordinator: 0, message: ToLeader::Inventory(_), .. }));
        job.start_coordinator(0);
        job.run_until_waiting_for("the store lacks the newest commit record");

        let listing = job.intercept("the next listing", |request| {
            matches!(request, Request::Store { coordinator: 0, request: StoreRequest::ListRecords })
        });
        create_another_job(job, 2);
        job.release(listing);
        job.intercept("the read of the record before the newest", |request| {
            matches!(request, Request::Store { coordinator: 0, request: StoreRequest::GetRecord(1) })
        });
        job.release(answers);
        job.run_for(ms(500));
    });
}

#[test]
fn a_finished_job_is_not_judged_by_the_steps_of_its_other_history() {
    Setup { last_step: Some(12), ..with_a_store() }.play(|job| {
        let store = job.back_up_store();
        job.run_until("the job has finished", |job| job.ledger().finished);
        job.black_out();
        job.run_until_requests_land();
        job.restore_store(&store);
        job.allow_excused_fork();
        job.start_stray_run();
        job.run_until("the stray run has begun another history", |job| job.excuse().is_some());
        job.run_for(secs(1));
    });
}

#[test]
fn a_job_that_is_created_as_another_puts_a_record_into_its_emptied_store_is_a_known_limit() {
    Setup { cold: true, ..with_a_store() }.play(|job| {
        job.allow_excused_fork();
        job.start_stray_run();
        job.run_steps(2);
        let record = intercept_record(job, job.stray_coordinator());
        job.pause_coordinator(job.stray_coordinator());
        job.empty_store();
        job.start_coordinator(0);
        job.begin_decision(DecisionKind::Init, false);
        let fence = intercept_record(job, 0);
        job.release(record);
        job.release(fence);
        assert_eq!((job.store().records.len(), job.excuse()), (2, Some("excused: two jobs met in an emptied store")));
    });
}

#[test]
fn a_leader_that_has_seen_another_job_in_a_store_waits_when_that_store_is_emptied() {
    with_a_store().play(|job| {
        job.black_out();
        job.run_until_requests_land();
        (0..3).for_each(|host| job.lose_disk(host));
        job.restore_ledger(LedgerBackup::EMPTY);
        create_another_job(job, 1);
        job.start_coordinator(0);
        job.run_until_it_awaits(Awaited::OtherLeader);
        job.damage_store(|store| store.records.clear());
        job.run_until_it_awaits(Awaited::StoreContents);
        job.settle_with_operator();
    });
}

#[test]
fn the_history_that_recover_keeps_may_need_a_coordinator_with_another_store() {
    Setup { cold: true, ..with_a_store() }.play(|job| {
        let store = job.store_id();
        job.start_coordinator(0);
        job.begin_decision(DecisionKind::Init, false);
        job.run_until("the store has the job", |job| !job.store().records.is_empty());
        job.kill_coordinator(0);
        job.set_store_flag(None);
        job.start_all();
        job.run_steps(2);
        job.kill_coordinator(0);

        job.allow_excused_fork();
        job.set_store_flag(Some(store));
        let stray = job.start_stray_run();
        job.run_until("the stray run has gone further", |job| {
            job.status_of(job.stray_coordinator()).is_some_and(|it| it.committed.0 > 20)
        });
        job.kill_host(stray);
        job.settle_with_operator();
    });
}

#[test]
fn a_record_that_lands_late_begins_the_takeover_wait_again() {
    Setup { takeover_wait: secs(12), ..with_a_store() }.play(|job| {
        let record = intercept_record(job, 0);
        job.kill_coordinator(0);
        job.restore_ledger(LedgerBackup::EMPTY);
        job.land_late(record, secs(11));
        job.settle();
    });
}

#[test]
fn two_histories_need_an_operator_also_after_a_host_has_shown_the_rival_its_own_steps() {
    Setup { etcd: true, ..with_a_store() }.play(|job| {
        let step = job.committed() + 2;
        let record = job.intercept("the step's record", move |request| {
            matches!(request, Request::Store { request: StoreRequest::CreateRecord { record, .. }, .. } if record.step.0 == step)
        });
        job.release(record);
        let entry = job.intercept("its entry", |request| {
            matches!(request, Request::Append { item: Item::Entry(entry), .. } if matches!(entry.body, Body::Commit(_)))
        });
        job.black_out();
        job.lose_newest_record();
        job.allow_excused_fork();
        let rival = job.start_rival(job.back_up_ledger());
        (0..3).for_each(|host| job.start_host(host));
        job.run_until_committed(step + 1);
        job.kill_host(0);
        job.start_host(0);
        job.run_steps(5);
        job.kill_coordinator(rival);
        job.release(entry);
        job.settle_with_operator();
        assert_eq!(job.count("waits: two histories"), 1);
    });
}

#[test]
fn a_stray_run_is_not_blamed_for_what_the_creation_of_another_job_takes_from_its_store() {
    with_a_store().play(|job| {
        job.black_out();
        (0..3).for_each(|host| job.lose_disk(host));
        job.restore_ledger(LedgerBackup::EMPTY);
        job.allow_excused_fork();
        job.start_stray_run();
        job.run_steps(2);
        let (stray, step) = (job.stray_coordinator(), job.committed() + 1);
        let entry = job.intercept("the entry of its next step's record", move |request| {
            matches!(request, Request::Append { coordinator, item: Item::Entry(entry) }
                if coordinator == stray && matches!(&entry.body, Body::Commit(update) if !update.segments.is_empty()))
        });
        let store = job.new_store();
        job.set_store_flag(Some(store));
        job.start_coordinator(0);
        job.begin_decision(DecisionKind::Init, false);
        job.run_until("another job is created", |job| job.count("jobs created") == 2);
        job.release(entry);
        job.run_until_committed(step);
    });
}

#[test]
fn a_leader_does_not_take_another_jobs_store_for_its_own_once_the_record_that_it_has_read_is_damaged() {
    with_a_store().play(|job| {
        job.kill_coordinator(0);
        create_another_job(job, 1);
        job.start_coordinator(0);
        job.run_until_it_awaits(Awaited::MatchingStore);
        job.damage_record(1);
        job.expect_throughout(secs(5), "it puts nothing there", |job| job.store().records.len() == 1);
    });
}

//! Commit records that a store has lost or damaged, while the ledger and the hosts can't make up for them.

use instep_protocol::coordinator::StoreRequest;
use instep_protocol::job_state::{Body, Item};
use instep_protocol::message::{Answer, DecisionKind};
use instep_sim::script::{Awaited, Hold, LedgerBackup, Request, Script, Setup, ms, secs};

fn with_a_store() -> Setup {
    Setup { store: true, ..Setup::default() }
}

fn newest_number(job: &Script) -> u64 {
    *job.store().records.keys().last().unwrap()
}

#[test]
fn a_damaged_record_may_have_receipts_although_neither_the_ledger_nor_most_hosts_have_heard_of_it() {
    Setup { steady: true, ..with_a_store() }.play(|job| {
        job.run_steps(3);
        let agreement = job.intercept("a step's entry", |request| {
            matches!(request, Request::Append { item: Item::Entry(entry), .. } if matches!(entry.body, Body::Agree { .. }))
        });
        let (ledger, step) = (job.back_up_ledger(), job.ledger().agreed.0 + 1);
        let news = job.hold(|request| matches!(request, Request::ToHost { host: 1 | 2, .. }));
        job.release(agreement);
        job.run_until_committed(step);
        job.kill_coordinator(0);
        job.lose_disk(0);
        job.discard(news);
        (1..3).for_each(|host| job.reset_links(host));
        job.restore_ledger(ledger);
        job.damage_record(newest_number(job));
        job.start_coordinator(0);
        job.run_until_it_awaits(Awaited::DamagedRecord);
        job.settle_with_operator();
    });
}

#[test]
fn a_store_in_which_no_record_can_be_read_is_not_fenced_since_it_may_be_another_jobs() {
    with_a_store().play(|job| {
        job.run_steps(3);
        job.kill_coordinator(0);
        job.allow_excused_fork();
        job.empty_store();
        let stray = job.start_stray_run();
        job.run_until("the other job has put a record", |job| !job.store().records.is_empty());
        job.kill_host(stray);
        job.run_for(ms(500));
        let theirs: Vec<u64> = job.store().records.keys().copied().collect();
        theirs.iter().for_each(|number| job.damage_record(*number));
        job.start_coordinator(0);
        job.expect_throughout(secs(10), "nothing is put there", |job| job.store().records.keys().eq(&theirs));
    });
}

#[test]
fn a_job_goes_on_without_a_loss_once_its_operator_has_said_that_the_damaged_records_are_its_own() {
    with_a_store().play(|job| {
        job.run_steps(3);
        job.black_out();
        job.run_until_requests_land();
        job.damage_store(|store| store.records.values_mut().for_each(|slot| slot.is_damaged = true));
        let step = job.committed();
        job.start_all();
        job.run_until_waiting_for("instep recover");
        job.decide(DecisionKind::Recover, true);
        assert!(job.ledger().commit.step.0 >= step);
        job.settle();
    });
}

#[test]
fn a_newer_snapshot_that_has_been_deleted_does_not_take_the_place_of_a_sound_one() {
    Setup { hosts: 1, first_loop: Some(6), ..with_a_store() }.play(|job| {
        let record = job.intercept("the record of the loop's last snapshot", |request| {
            let Request::Store { request: StoreRequest::CreateRecord { record, .. }, .. } = request else {
                return false;
            };
            record.snapshot.as_ref().is_some_and(|snapshot| snapshot.step.0 == 6)
        });
        let (records, next) = (job.store().records.clone(), newest_number(job) + 1);
        job.hang_worker(0, 0);
        job.stall_disk(0);
        job.release(record);
        job.run_until("the ledger names that snapshot", |job| job.snapshot() == Some(6));
        job.black_out();
        job.run_until_requests_land();
        job.lose_disk(0);
        job.damage_store(|store| store.records = records);

        let stray = job.start_stray_run();
        job.run_until("a leader on another ledger has fenced the store", |job| job.store().records.contains_key(&next));
        job.kill_host(stray);
        // Such a leader deletes the slices if the store is full, since no record that it knows of names them.
        let slices: Vec<_> = job.ledger().commit.needed().map(|location| location.object).collect();
        job.damage_store(|store| store.objects.retain(|name, _| !slices.contains(name)));
        job.settle();
    });
}

#[test]
fn the_result_of_a_finished_job_survives_the_loss_of_any_one_record() {
    for is_lost in [true, false] {
        Setup { last_step: Some(6), takeover_wait: secs(20), ..with_a_store() }.play(|job| {
            job.run_until("the job has finished", |job| job.ledger().finished);
            job.run_for(secs(1));
            job.black_out();
            job.run_until_requests_land();
            (0..3).for_each(|host| job.lose_disk(host));
            job.restore_ledger(LedgerBackup::EMPTY);
            if is_lost {
                job.lose_newest_record();
            } else {
                job.damage_record(newest_number(job));
            }
            job.start_coordinator(0);
            job.decide(DecisionKind::Recover, true);
            assert_eq!((job.ledger().commit.step.0, job.snapshot()), (6, Some(6)));
        });
    }
}

/// The job's ledger and hosts are lost, and so are the commit records in its store.
fn leave_only_the_data(job: &mut Script) {
    job.run_steps(3);
    job.black_out();
    job.run_until_requests_land();
    (0..3).for_each(|host| job.lose_disk(host));
    job.restore_ledger(LedgerBackup::EMPTY);
    job.damage_store(|store| store.records.clear());
}

#[test]
fn init_is_refused_until_the_store_holds_no_data_of_a_job() {
    with_a_store().play(|job| {
        leave_only_the_data(job);
        job.start_all();
        let answer = job.decide(DecisionKind::Init, false);
        assert!(matches!(&answer, Answer::Refused(why) if why.contains("holds data of job")), "{answer:?}");
        job.allow_excused_fork();
        job.empty_store();
        assert!(matches!(job.decide(DecisionKind::Init, false), Answer::Done(_)));
    });
}

#[test]
fn a_run_on_one_machine_waits_until_the_store_holds_no_data_of_a_job() {
    with_a_store().play(|job| {
        leave_only_the_data(job);
        job.start_stray_run();
        job.expect_throughout(secs(10), "no job is created", |job| job.store().records.is_empty());
        let reason = job.status_of(job.stray_coordinator()).and_then(|status| status.waiting_for);
        assert!(reason.as_ref().is_some_and(|it| it.contains("holds data of job")), "{reason:?}");
        job.allow_excused_fork();
        job.kill_host(job.stray_host());
        job.empty_store();
        job.start_stray_run();
        job.expect_within(secs(5), "a job is created", |job| !job.store().records.is_empty());
    });
}

fn hold_records(job: &mut Script) -> Hold {
    job.hold(|it| matches!(it, Request::Store { request: StoreRequest::CreateRecord { .. }, .. }))
}

/// The store loses the records of ten steps and keeps their log. The hosts are away, and the ledger is `ledger`.
fn lose_the_newest_records(job: &mut Script, ledger: LedgerBackup) -> u64 {
    job.run_steps(3);
    let store = job.back_up_store();
    job.run_steps(10);
    // The hosts' disks get the time to sync the last record.
    let later = hold_records(job);
    job.run_for(ms(500));
    job.black_out();
    job.discard(later);
    job.run_for(ms(500));
    job.restore_ledger(ledger);
    job.damage_store(|now| now.records.clone_from(&store.contents().records));
    job.committed()
}

#[test]
fn a_store_whose_log_shows_that_it_has_lost_records_waits_for_the_hosts() {
    for is_ledger_empty in [true, false] {
        with_a_store().play(|job| {
            let ledger = if is_ledger_empty { LedgerBackup::EMPTY } else { job.back_up_ledger() };
            let step = lose_the_newest_records(job, ledger);
            let stray = job.start_stray_run();
            job.run_for(secs(15));
            job.kill_host(stray);
            job.start_coordinator(0);
            job.run_until_it_awaits(Awaited::LostRecord);
            job.settle();
            assert!(job.committed() > step && job.excuse().is_none());
        });
    }
}

#[test]
fn steps_that_only_the_log_shows_are_given_up_once() {
    with_a_store().play(|job| {
        lose_the_newest_records(job, LedgerBackup::EMPTY);
        (0..3).for_each(|host| job.lose_disk(host));
        job.start_coordinator(0);
        job.run_until_it_awaits(Awaited::LostRecord);
        let answer = job.decide(DecisionKind::Recover, true);
        assert!(matches!(&answer, Answer::Done(report) if report.contains("its log shows")), "{answer:?}");
        job.kill_coordinator(0);
        job.restore_ledger(LedgerBackup::EMPTY);
        job.settle();
    });
}

#[test]
fn the_log_of_steps_that_were_never_committed_causes_no_wait() {
    with_a_store().play(|job| {
        job.run_steps(3);
        let records = hold_records(job);
        job.run_for(secs(2));
        job.black_out();
        job.discard(records);
        let committed = job.store().newest().unwrap().record.step;
        assert!(job.store().objects.keys().any(|object| object.step > committed));
        (0..3).for_each(|host| job.lose_disk(host));
        job.restore_ledger(LedgerBackup::EMPTY);
        job.settle();
    });
}

#[test]
fn the_operator_is_asked_if_the_log_shows_lost_records_and_every_host_is_gone() {
    with_a_store().play(|job| {
        lose_the_newest_records(job, LedgerBackup::EMPTY);
        (0..3).for_each(|host| job.lose_disk(host));
        job.settle_with_operator();
        assert_eq!(job.count("waits: the newest record is lost"), 1);
    });
}

#[test]
fn the_log_shows_lost_records_although_the_ledger_has_lost_the_very_same() {
    with_a_store().play(|job| {
        let records = hold_records(job);
        job.run_for(ms(500));
        let (ledger, store) = (job.back_up_ledger(), job.back_up_store());
        job.release(records);
        lose_the_newest_records(job, ledger);
        job.damage_store(|now| now.records.clone_from(&store.contents().records));
        (0..3).for_each(|host| job.lose_disk(host));
        job.start_all();
        job.run_for(secs(30));
        job.run_until_it_awaits(Awaited::LostRecord);
    });
}

#[test]
fn a_host_with_an_old_disk_does_not_end_the_wait_for_records_that_the_log_has_shown() {
    Setup { late_hosts: 1, ..with_a_store() }.play(|job| {
        job.run_steps(2);
        let records = hold_records(job);
        job.run_for(ms(500));
        let (ledger, store, disk) = (job.back_up_ledger(), job.back_up_store(), job.back_up_disk(0));
        job.release(records);
        let step = lose_the_newest_records(job, ledger);
        job.damage_store(|now| now.records.clone_from(&store.contents().records));
        job.restore_disk(0, &disk);
        job.start_coordinator(0);
        job.start_host(3);
        job.run_until_it_awaits(Awaited::LostRecord);
        job.start_host(0);
        job.run_for(secs(20));
        assert!(job.awaits(Awaited::LostRecord), "the wait has ended");
        job.settle();
        assert!(job.committed() > step && job.excuse().is_none());
    });
}

#[test]
fn they_are_given_up_once_although_the_store_has_also_lost_the_record_of_an_earlier_recover() {
    with_a_store().play(|job| {
        job.run_steps(3);
        let old = job.back_up_store();
        let recover_with_new_disks = |job: &mut Script| {
            (0..3).for_each(|host| job.lose_disk(host));
            job.start_coordinator(0);
            job.run_until_it_awaits(Awaited::LostRecord);
            job.decide(DecisionKind::Recover, true);
        };
        lose_the_newest_records(job, LedgerBackup::EMPTY);
        recover_with_new_disks(job);
        job.allow_excused_fork();
        job.start_all();
        job.run_for(secs(3));
        job.black_out();
        job.restore_ledger(LedgerBackup::EMPTY);
        let objects = job.store().objects.clone();
        job.restore_store(&old);
        job.damage_store(|now| now.objects.extend(objects));
        recover_with_new_disks(job);

        job.kill_coordinator(0);
        job.start_coordinator(0);
        job.run_for(secs(30));
        assert!(!job.awaits(Awaited::LostRecord), "the operator is asked again");
    });
}

//! Cases just outside the oracle's excuses. They assert nothing themselves, so a planted bug that one of them finds is
//! found by the oracle.

use instep_protocol::coordinator::StoreRequest;
use instep_protocol::job_state::Item;
use instep_protocol::message::DecisionKind;
use instep_sim::script::{Awaited, Request, Setup, ms, secs};

fn with_a_store() -> Setup {
    Setup { store: true, ..Setup::default() }
}

#[test]
fn a_job_may_not_wait_for_a_damaged_record_that_the_ledger_has() {
    with_a_store().play(|job| {
        job.black_out();
        job.run_until_requests_land();
        let newest = job.ledger().commit.id.sequence;
        job.damage_store(|store| drop(store.records.split_off(&(newest + 1))));
        job.damage_record(newest);
        job.settle_with_operator();
    });
}

#[test]
fn a_job_may_not_stop_for_a_loss_that_has_all_the_steps_of_its_ledger() {
    with_a_store().play(|job| {
        job.black_out();
        job.run_until_requests_land();
        let (ledger, damaged) = (job.back_up_ledger(), job.store().records.keys().last().unwrap() + 1);
        job.damage_store(|store| drop(store.records.insert(damaged, store.records[&1].clone())));
        job.damage_record(damaged);
        job.start_all();
        job.decide(DecisionKind::Recover, true);
        job.run_steps(2);
        job.black_out();
        job.restore_ledger(ledger);
        job.settle_with_operator();
    });
}

#[test]
fn no_job_may_be_created_in_an_emptied_store_whose_listing_shows_another() {
    Setup { cold: true, ..with_a_store() }.play(|job| {
        job.allow_excused_fork();
        job.start_stray_run();
        job.run_steps(2);
        let record = job.intercept("a commit record", |request| {
            matches!(request, Request::Store { request: StoreRequest::CreateRecord { .. }, .. })
        });
        job.pause_coordinator(job.stray_coordinator());
        job.empty_store();
        job.release(record);
        job.start_coordinator(0);
        job.begin_decision(DecisionKind::Init, false);
        job.run_for(secs(3));
    });
}

#[test]
fn a_large_first_snapshot_may_take_as_long_as_its_bytes_need_and_no_longer() {
    let setup = Setup { cold: true, hosts: 2, state_bytes: 8 << 30, disk_delay: ms(400), ..Setup::default() };
    Setup { timings: 6, ..setup }.play(|job| {
        job.start_all();
        job.decide(DecisionKind::Init, false);
        job.settle();
    });
}

/// A standby reads the store before it claims the ledger, and so is the only one that knows of the job.
#[test]
fn a_job_may_wait_for_its_only_record_if_that_is_damaged_after_a_standby_has_read_it() {
    Setup { cold: true, etcd: true, ..with_a_store() }.play(|job| {
        job.start_all();
        job.begin_decision(DecisionKind::Init, false);
        let checkpoint = job.hold(|request| matches!(request, Request::Append { item: Item::Checkpoint(_), .. }));
        job.run_until("the first record is only in the store", |job| job.is_holding(checkpoint));
        job.kill_coordinator(0);
        job.interrupt_decision();
        job.discard(checkpoint);
        let claim = job.hold(|request| matches!(request, Request::Append { .. }));
        job.start_coordinator(0);
        job.run_until("the coordinator claims the ledger", |job| job.is_holding(claim));
        job.damage_record(1);
        job.release(claim);
        job.run_until_it_awaits(Awaited::AnyRecord);
        job.settle_with_operator();
        assert_eq!(job.count("waits: the newest record is lost"), 1);
    });
}

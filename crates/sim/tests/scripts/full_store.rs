//! A leader that starts on a store which is full to its last byte.

use instep_protocol::coordinator::StoreRequest;
use instep_protocol::message::{Answer, DecisionKind};
use instep_sim::script::{LedgerBackup, Request, Route, Script, Setup, ms, secs};

/// Everything stops when a snapshot has been put and is not committed, and the store then takes no further byte.
fn fill_with_an_uncommitted_snapshot(job: &mut Script) {
    job.run_until("a snapshot has replaced the first", |job| job.snapshot() > Some(0));
    job.run_for(secs(1));
    let known = job.ledger().commit.snapshot_id();
    let record = job.intercept("the record of the next snapshot", move |request| match request {
        Request::Store { request: StoreRequest::CreateRecord { record, .. }, .. } => record.snapshot_id() != known,
        _ => false,
    });
    job.black_out();
    job.discard(record);
    job.run_for(secs(1));
    job.limit_store(job.store().bytes(), false);
}

fn with_a_store() -> Setup {
    Setup { store: true, ..Setup::default() }
}

#[test]
fn a_fence_has_room_of_its_own() {
    for is_ledger_lost in [false, true] {
        Setup { fixed_pace: true, ..with_a_store() }.play(|job| {
            fill_with_an_uncommitted_snapshot(job);
            if is_ledger_lost {
                job.restore_ledger(LedgerBackup::EMPTY);
            }
            let (committed, snapshot) = (job.committed(), job.store().newest().unwrap().record.snapshot_id());
            job.start_all();
            job.run_until_committed(committed + 3);
            job.run_until("a new snapshot is saved", |job| job.ledger().commit.snapshot_id() != snapshot);
            job.settle();
        });
    }
}

#[test]
fn status_says_that_the_store_is_full_while_the_fence_is_refused() {
    with_a_store().play(|job| {
        job.run_steps(3);
        job.kill_coordinator(0);
        job.limit_store(0, false);
        job.start_coordinator(0);
        job.run_for(secs(2));
        job.expect_throughout(secs(10), "status says why", |job| job.waiting_for().contains("it is full"));
        job.settle();
    });
}

#[test]
fn a_dry_run_says_that_unfinished_objects_would_be_deleted() {
    with_a_store().play(|job| {
        fill_with_an_uncommitted_snapshot(job);
        job.lose_disk(2);
        job.start_coordinator(0);
        (0..2).for_each(|host| job.start_host(host));
        job.run_until_waiting_for("`instep recover --accept-data-loss`");
        job.run_for(secs(5));
        let (answer, bytes) = (job.decide(DecisionKind::Recover, false), job.store().bytes());
        assert!(format!("{answer:?}").contains("deletes what earlier leaders left unfinished"), "{answer:?}");
        job.expect_throughout(secs(10), "the snapshot is kept", |job| job.store().bytes() + (1 << 20) > bytes);
        job.settle();
    });
}

#[test]
fn an_operator_can_give_up_a_host_for_whose_sake_nothing_is_deleted() {
    with_a_store().play(|job| {
        fill_with_an_uncommitted_snapshot(job);
        job.lose_disk(2);
        let (committed, bytes) = (job.committed(), job.store().bytes());
        job.start_coordinator(0);
        (0..2).for_each(|host| job.start_host(host));
        job.run_until_waiting_for("`instep recover --accept-data-loss`");
        job.expect_throughout(secs(20), "the snapshot is kept", |job| job.store().bytes() + (1 << 20) > bytes);
        assert!(matches!(job.decide(DecisionKind::Recover, true), Answer::Done(_)));
        job.run_until("the snapshot is deleted", |job| job.store().bytes() + (1 << 20) < bytes);
        job.run_until_committed(committed + 20);
        job.settle();
    });
}

#[test]
fn status_does_not_advise_giving_hosts_up_while_a_download_moves() {
    with_a_store().play(|job| {
        fill_with_an_uncommitted_snapshot(job);
        job.lose_disk(2);
        job.start_coordinator(0);
        (0..2).for_each(|host| job.start_host(host));
        job.run_until_waiting_for("`instep recover --accept-data-loss`");
        let lines = [Route::Store, Route::Hosts].map(|route| job.make_line_thin(route, 200_000, ms(0)));
        job.start_host(2);
        job.run_for(secs(2));
        job.expect_throughout(secs(3), "no loss is advised", |job| !job.waiting_for().contains("--accept-data-loss"));
        assert!(job.waiting_for().contains("`instep recover` says how"));
        lines.into_iter().for_each(|line| job.end(line));
        job.run_until_waiting_for("`instep recover --accept-data-loss`");
    });
}

/// See journal/bugs/quota-that-barely-holds-two-snapshots.md.
#[test]
#[should_panic(expected = "another snapshot is saved")]
fn the_log_leaves_room_for_a_snapshot_under_an_unknown_quota_that_barely_holds_two() {
    const STATE_BYTES: u64 = 64 << 20;
    Setup { state_bytes: STATE_BYTES, large_steps: true, ..with_a_store() }.play(|job| {
        let first = job.snapshot();
        job.limit_store(job.store().bytes() + STATE_BYTES + STATE_BYTES / 8, false);
        job.expect_within(secs(60), "another snapshot is saved", |job| job.snapshot() > first);
    });
}

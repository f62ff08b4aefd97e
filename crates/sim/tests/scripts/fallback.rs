//! The store keeps the previous snapshot and its log until the newest one can't be lost with its records.

use instep_protocol::commit::CommitRecord;
use instep_protocol::coordinator::StoreRequest;
use instep_protocol::piece::PieceKind;
use instep_sim::script::{Hold, LedgerBackup, Ongoing, Request, Script, Setup, ms, secs};

/// The log outgrows the state, so there is a snapshot every 4 s.
fn small_state() -> Setup {
    Setup { store: true, state_bytes: 32, ..Setup::default() }
}

/// There is a snapshot once a minute.
fn large_state() -> Setup {
    Setup { store: true, compute: ms(1_000), ..Setup::default() }
}

/// A job that has committed a new snapshot, whose record no disk can sync.
struct Unsynced {
    stalls: [Ongoing; 3],
    /// The ledger and the last record from before that snapshot.
    ledger: LedgerBackup,
    record: CommitRecord,
}

fn commit_unsynced_snapshot(job: &mut Script) -> Unsynced {
    let first = job.ledger().commit.snapshot_id();
    let stalls = [0, 1, 2].map(|host| job.stall_disk(host));
    let (mut ledger, mut record) = (job.back_up_ledger(), job.ledger().commit.clone());
    job.run_until("a new snapshot is committed", |job| {
        let is_new = job.ledger().commit.snapshot_id() != first;
        if !is_new {
            (ledger, record) = (job.back_up_ledger(), job.ledger().commit.clone());
        }
        is_new
    });
    Unsynced { stalls, ledger, record: (*record).clone() }
}

/// Every record that names a later snapshot is lost, and so is every piece outside the store.
fn expect_to_go_on_from_the_fallback(job: &mut Script, Unsynced { ledger, record, .. }: Unsynced) {
    job.black_out();
    job.run_until_requests_land();
    job.allow_excused_fork();
    job.restore_ledger(ledger);
    job.damage_store(|store| drop(store.records.split_off(&(record.id.sequence + 1))));
    (0..3).for_each(|host| job.damage_disk(host, |disk| disk.pieces.clear()));
    job.end_all_faults();
    job.start_all();
    job.run_until("the job goes on", |job| job.ledger().commit.step.0 > record.step.0 + 3);
    assert_eq!(job.ledger().commit.logged(record.step), record.logged(record.step));
    assert_eq!(job.ledger().commit.id.generation, record.id.generation);
}

/// The store loses only the records of a loop's last snapshot, and a stray run fences the record before them. The ledger
/// still names that snapshot, so the next leader needs no operator. Returns the deletions, which are held.
fn fence_a_released_snapshot(job: &mut Script, is_deleted: bool) -> Hold {
    let record = job.intercept("the record of the loop's last snapshot", |request| {
        let Request::Store { request: StoreRequest::CreateRecord { record, .. }, .. } = request else { return false };
        record.snapshot.as_ref().is_some_and(|snapshot| snapshot.step.0 == 6)
    });
    let records = job.store().records.clone();
    let next = records.keys().last().unwrap() + 1;
    job.hang_worker(0, 0);
    let deletions = job.hold(
        |it| matches!(it, Request::Store { request: StoreRequest::Delete { objects, .. }, .. } if objects.len() > 2),
    );
    job.release(record);
    job.run_until("the log is to be deleted", |job| job.is_holding(deletions));
    if is_deleted {
        job.release(deletions);
    }
    job.black_out();
    job.run_until_requests_land();
    job.lose_disk(0);
    job.damage_store(|store| store.records = records);
    let stray = job.start_stray_run();
    job.run_until("a stray run has fenced the store", |job| job.store().records.contains_key(&next));
    job.kill_host(stray);
    deletions
}

fn with_a_short_first_loop() -> Setup {
    Setup { hosts: 1, store: true, first_loop: Some(6), ..Setup::default() }
}

#[test]
fn a_job_may_not_wait_for_released_pieces_if_its_ledger_named_the_snapshot_that_released_them() {
    with_a_short_first_loop().play(|job| {
        fence_a_released_snapshot(job, true);
        job.settle_with_operator();
    });
}

#[test]
fn no_time_ends_the_fallback() {
    large_state().play(|job| {
        let unsynced = commit_unsynced_snapshot(job);
        job.run_for(secs(30));
        expect_to_go_on_from_the_fallback(job, unsynced);
    });
}

#[test]
fn a_full_store_keeps_the_fallback_and_says_so() {
    for is_known in [false, true] {
        large_state().play(|job| {
            let unsynced = commit_unsynced_snapshot(job);
            job.limit_store(job.store().bytes(), is_known);
            job.run_until_waiting_for("until a host's disk has synced");
            job.run_for(secs(10));
            expect_to_go_on_from_the_fallback(job, unsynced);
        });
    }
}

#[test]
fn a_new_leader_keeps_the_fallback_in_a_full_store() {
    for room_for_fence in [0, 100] {
        large_state().play(|job| {
            let unsynced = commit_unsynced_snapshot(job);
            job.kill_coordinator(0);
            job.run_for(ms(100));
            job.limit_store(job.store().bytes() + room_for_fence, false);
            job.start_coordinator(0);
            job.run_for(secs(15));
            expect_to_go_on_from_the_fallback(job, unsynced);
        });
    }
}

#[test]
fn a_full_store_lets_the_fallback_go_once_a_disk_has_synced() {
    Setup { steady: true, ..large_state() }.play(|job| {
        let unsynced = commit_unsynced_snapshot(job);
        job.limit_store(job.store().bytes(), false);
        job.run_until_waiting_for("until a host's disk has synced");
        let step = job.committed();
        job.end(unsynced.stalls[0]);
        job.expect_within(secs(10), "the job goes on", |job| job.committed() > step + 3);
        job.settle();
    });
}

#[test]
fn the_store_keeps_one_fallback_while_no_disk_works() {
    small_state().play(|job| {
        (0..3).for_each(|host| _ = job.fill_disk(host));
        let mut snapshots = vec![job.snapshot()];
        for _ in 0..6 {
            job.run_until("there is a new snapshot", |job| Some(&job.snapshot()) != snapshots.last());
            let fallback = snapshots.last().copied().flatten();
            snapshots.push(job.snapshot());
            job.run_for(secs(1));
            let oldest = job.store().pieces().filter(|key| key.kind == PieceKind::Slice).map(|key| key.step.0).min();
            assert_eq!(oldest, fallback);
            assert!(job.store().pieces().all(|key| Some(key.step.0) >= fallback));
        }
        job.settle();
    });
}

#[test]
fn a_deletion_that_lands_after_everything_has_gone_back_is_a_known_limit() {
    large_state().play(|job| {
        job.run_steps(3);
        let (store, ledger, snapshot) = (job.back_up_store(), job.back_up_ledger(), job.snapshot());
        let deletion = job.intercept("the deletion of the log", |it| {
            matches!(it, Request::Store { request: StoreRequest::Delete { objects, .. }, .. } if objects.len() > 20)
        });
        job.black_out();
        job.allow_excused_fork();
        (0..3).for_each(|host| job.lose_disk(host));
        job.restore_store(&store);
        job.restore_ledger(ledger);
        let step = job.ledger().commit.step.0;
        job.start_all();
        job.run_until("the job goes on", |job| job.ledger().commit.step.0 > step + 3);
        assert_eq!(job.snapshot(), snapshot);

        // A read would find the same objects missing, and call them damaged.
        let reads = job.hold(|it| matches!(it, Request::Store { request: StoreRequest::ReadObject(_), .. }));
        job.release(deletion);
        job.expect_within(secs(10), "the members have replaced what it took", |job| job.snapshot() > snapshot);
        job.release(reads);
        assert!(job.has_logged("lost in the store"));
    });
}

#[test]
fn a_late_deletion_does_no_harm_if_the_ledger_named_the_snapshot_that_released_its_objects() {
    with_a_short_first_loop().play(|job| {
        let deletions = fence_a_released_snapshot(job, false);
        let term = job.ledger().commit.id.term;
        job.start_coordinator(0);
        job.run_until("a term has begun", |job| job.ledger().commit.id.term > term);
        job.release(deletions);
        job.settle_with_operator();
    });
}

#[test]
fn a_deletion_that_lands_after_a_rollback_takes_nothing_that_its_own_record_needs() {
    large_state().play(|job| {
        let deletion = job.intercept("the deletion of the log", |it| {
            matches!(it, Request::Store { request: StoreRequest::Delete { objects, .. }, .. } if objects.len() > 20)
        });
        let newest = job.ledger().commit.id.sequence;
        job.kill_coordinator(0);
        job.run_for(ms(100));
        job.damage_store(|store| drop(store.records.split_off(&newest)));
        job.release(deletion);
        job.settle();
    });
}

//! What is kept for learners and exports, what is deleted, and stores that are short of room.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use instep_protocol::Step;
use instep_protocol::coordinator::{StoreAnswer, StoreRequest};
use instep_protocol::job_state::{Body, Item};
use instep_protocol::local::Finish;
use instep_protocol::message::{Command, DecisionKind};
use instep_protocol::piece::{ExportHold, ObjectName, PieceKind};
use instep_protocol::status::WorkerState;
use instep_sim::script::{Awaited, LedgerBackup, Request, Route, Script, Setup, StoreContents, ms, secs};

const REFUSED: &str = "writes that a full store refused";

/// The log outgrows the state, so there is a snapshot every 4 s.
fn small_state() -> Setup {
    Setup { store: true, state_bytes: 32, compute: ms(50), ..Setup::default() }
}

/// The most that `measure` gives in this time.
fn most(job: &mut Script, time: Duration, measure: impl Fn(&Script) -> u64) -> u64 {
    let (mut most, end) = (0, job.now() + time);
    while job.now() < end {
        job.run_for(ms(100));
        most = most.max(measure(job));
    }
    most
}

fn stored(job: &Script) -> u64 {
    job.store().bytes()
}

fn has_worker(job: &Script, state: WorkerState) -> bool {
    job.status().hosts.iter().flat_map(|host| &host.workers).any(|(_, theirs)| *theirs == state)
}

fn hold_on_snapshot(job: &Script) -> ExportHold {
    let snapshot = job.ledger().commit.snapshot.as_ref().unwrap();
    ExportHold { job: snapshot.owner.job, export: 1, snapshot: snapshot.id, step: snapshot.step, bytes_read: 0 }
}

fn stores(job: &Script, hold: ExportHold) -> bool {
    job.store().objects.keys().any(|object| object.id == hold.snapshot)
}

/// A late host whose worker is loading its snapshot, slowly enough to hold the log for half a minute.
fn start_slow_learner(job: &mut Script, host: usize) -> instep_sim::script::Ongoing {
    let download = job.hold(move |request| matches!(request, Request::Fetch { host: it } if it == host));
    job.start_host(host);
    job.run_until("its worker has started", |job| !job.applied_on(host).is_empty());
    let load = job.hang_worker(host, 0);
    job.release(download);
    load
}

#[test]
fn a_hung_worker_holds_nothing_and_comes_back() {
    small_state().play(|job| {
        let usual = most(job, secs(10), stored);
        let hang = job.hang_worker(0, 0);
        job.expect_within(secs(15), "status shows it", |job| has_worker(job, WorkerState::Stalled));
        assert!(job.status().learners.is_empty());
        job.run_for(secs(8));
        let later = most(job, secs(40), stored);
        assert!(later < usual * 3 / 2, "{later} bytes, and usually {usual}");
        job.end(hang);
        job.run_until_members(3);
        job.settle();
    });
}

#[test]
fn the_time_for_a_load_does_not_run_while_its_host_is_paused() {
    Setup { late_hosts: 1, store: false, timings: 1, ..small_state() }.play(|job| {
        let load = start_slow_learner(job, 3);
        job.run_for(ms(200));
        let pauses = [0, 1, 2, 3].map(|host| job.pause_host(host));
        job.run_for(secs(40));
        pauses.into_iter().for_each(|pause| job.end(pause));
        job.run_for(secs(60));
        job.end(load);
        job.settle();
    });
}

#[test]
fn a_hung_worker_holds_nothing_on_the_disks() {
    Setup { store: false, ..small_state() }.play(|job| {
        let pieces = |job: &Script| job.disk(1).pieces.len() as u64;
        let usual = most(job, secs(10), pieces);
        job.hang_worker(0, 0);
        job.run_for(secs(20));
        assert!(most(job, secs(40), pieces) < usual * 2);
        job.settle();
    });
}

#[test]
fn a_learner_whose_download_stands_still_holds_nothing() {
    Setup { late_hosts: 1, ..small_state() }.play(|job| {
        let usual = most(job, secs(10), stored);
        job.hold(|request| matches!(request, Request::Fetch { host: 3 }));
        job.start_host(3);
        job.run_for(secs(18));
        assert!(most(job, secs(20), stored) < usual * 3 / 2);
        job.settle();
    });
}

#[test]
fn a_learner_that_takes_several_snapshots_time_to_load_loads_only_once() {
    Setup { late_hosts: 1, ..small_state() }.play(|job| {
        let before = job.count("snapshots loaded");
        let load = start_slow_learner(job, 3);
        let snapshot = job.snapshot();
        job.run_for(secs(20));
        assert!(job.snapshot() > snapshot, "a hold has put snapshots off");
        job.end(load);
        job.run_until_members(4);
        assert_eq!(job.count("snapshots loaded"), before + 1);
        job.settle();
    });
}

#[test]
fn snapshots_that_no_learner_reads_are_deleted_and_do_not_end_a_hold() {
    const STATE: u64 = 16 << 30;
    Setup { store: true, late_hosts: 1, state_bytes: STATE, compute: secs(1), timings: 1, ..Setup::default() }.play(
        |job| {
            job.run_steps(5);
            let before = job.count("snapshots loaded");
            let load = start_slow_learner(job, 3);
            // There is a snapshot every minute.
            let peak = most(job, secs(540), stored);
            assert!(peak < 5 * STATE, "the store has held {} snapshots", peak / STATE);
            job.end(load);
            job.run_until_members(4);
            assert_eq!(job.count("snapshots loaded"), before + 1);
        },
    );
}

#[test]
fn a_lone_worker_saves_and_resumes_the_state_of_8_billion_parameters() {
    for store in [false, true] {
        let setup = Setup { hosts: 1, store, state_bytes: 12 * 8_000_000_000, ..Setup::default() };
        Setup { compute: secs(1), timings: 1, ..setup }.play(|job| {
            job.expect_within(secs(3600), "a snapshot of a trained state", |job| job.snapshot() > Some(0));
            let loads = job.count("snapshots loaded");
            job.black_out();
            job.start_all();
            job.run_steps(3);
            assert!(job.count("snapshots loaded") > loads);
        });
    }
}

/// See journal/bugs/710-slow-download-starts-again.md.
#[test]
fn a_download_is_finished_although_no_record_can_describe_the_steps_that_pass_meanwhile() {
    const STATE: u64 = 100 << 20;
    let setup = Setup { hosts: 1, late_hosts: 1, store: true, state_bytes: STATE, ..Setup::default() };
    for does_leader_change in [false, true] {
        Setup { compute: ms(10), finish: Finish::Advance, steady: true, timings: 1, ..setup.clone() }.play(|job| {
            job.run_steps(5);
            let (loads, first) = (job.count("snapshots loaded"), job.committed());
            let line = job.make_line_thin(Route::Hosts, STATE / 100, Duration::ZERO);
            job.start_host(1);
            job.expect_within(secs(95), "the record has released its log", |job| {
                job.ledger().commit.keep_from.0 > first
            });
            assert_eq!(job.count("snapshots loaded"), loads);
            if does_leader_change {
                job.kill_coordinator(0);
                job.start_coordinator(0);
                job.run_for(secs(20));
                job.end(line);
            }
            job.expect_within(secs(90), "the learner is admitted", |job| job.ledger().membership.len() == 2);
            assert_eq!(job.count("snapshots loaded"), loads + 1);
            let admitted = job.committed();
            job.run_until("nothing is held", |job| job.store().objects.keys().all(|name| name.step.0 >= admitted));
        });
    }
}

#[test]
fn such_a_download_is_finished_without_a_store_too() {
    const STATE: u64 = 100 << 20;
    let setup = Setup { hosts: 1, late_hosts: 1, copies: 1, state_bytes: STATE, ..Setup::default() };
    Setup { compute: ms(10), finish: Finish::Advance, steady: true, timings: 1, ..setup }.play(|job| {
        job.run_steps(5);
        job.make_line_thin(Route::Hosts, STATE / 100, Duration::ZERO);
        job.start_host(1);
        job.expect_within(secs(150), "the learner is admitted", |job| job.ledger().membership.len() == 2);
    });
}

#[test]
fn a_store_that_a_hold_has_filled_lets_it_go_and_the_job_goes_on() {
    for finish in [Finish::Commit, Finish::Advance] {
        Setup { late_hosts: 1, finish, ..small_state() }.play(|job| {
            let usual = most(job, secs(10), stored);
            job.limit_store(2 * usual, false);
            let load = start_slow_learner(job, 3);
            job.run_until("the store is full", |job| job.count(REFUSED) > 0);
            let step = job.committed();
            job.expect_within(secs(4), "the job goes on", |job| job.committed() > step + 20);
            job.end(load);
            job.run_until_members(4);
            job.settle();
        });
    }
}

#[test]
fn a_starting_leader_makes_room_for_its_fence_although_the_fillers_are_used_up() {
    Setup { late_hosts: 1, ..small_state() }.play(|job| {
        start_slow_learner(job, 3);
        job.run_for(secs(15));
        job.kill_coordinator(0);
        job.run_for(secs(1));
        job.damage_store(|store| store.fillers = 0);
        job.limit_store(stored(job), false);
        job.start_coordinator(0);
        let step = job.committed();
        job.expect_within(secs(10), "the job goes on", |job| job.committed() > step + 20);
        job.settle();
    });
}

#[test]
fn a_starting_leader_makes_room_for_its_fence() {
    Setup { late_hosts: 1, ..small_state() }.play(|job| {
        start_slow_learner(job, 3);
        job.run_for(secs(15));
        job.kill_coordinator(0);
        job.run_for(secs(1));
        job.limit_store(stored(job), false);
        job.start_coordinator(0);
        let step = job.committed();
        job.expect_within(secs(10), "the job goes on", |job| job.committed() > step + 20);
        job.settle();
    });
}

#[test]
fn steps_leave_room_for_a_snapshot_where_the_free_space_is_known() {
    const STATE: u64 = 2 << 20;
    for finish in [Finish::Commit, Finish::Advance] {
        Setup { store: true, state_bytes: STATE, compute: ms(20), finish, fixed_pace: true, ..Setup::default() }.play(
            |job| {
                // Two snapshots, the reserve for records, and the log of a few seconds. A snapshot is due once a minute.
                job.limit_store(3 * STATE + 20_000, true);
                job.kill_coordinator(0);
                job.start_coordinator(0);
                let most = most(job, secs(30), stored);
                assert!(job.snapshot() > Some(300) && most < 2 * STATE + 30_000, "{:?} {most}", job.snapshot());
                assert_eq!(job.count(REFUSED), 0);
                job.settle();
            },
        );
    }
}

#[test]
fn a_store_that_is_too_small_keeps_what_is_committed_and_the_job_says_how_much_it_needs() {
    for is_known in [false, true] {
        Setup { store: true, state_bytes: 50_000_000, ..Setup::default() }.play(|job| {
            let quota = job.limit_store(stored(job) + 2_000, is_known);
            job.run_until_waiting_for("53 MB must be free");
            job.run_for(secs(30));
            job.run_until_waiting_for("53 MB must be free");
            assert!(!job.waiting_for().contains("--accept-data-loss"));
            job.end(quota);
            job.settle();
        });
    }
}

#[test]
fn the_remains_of_snapshots_that_were_given_up_are_deleted_before_any_succeeds() {
    Setup { store: true, hosts: 2, ..Setup::default() }.play(|job| {
        let slices = |job: &Script| job.store().pieces().filter(|key| key.kind == PieceKind::Slice).count();
        let (whole, snapshot) = (slices(job), job.snapshot());
        job.run_until("a slice of the next snapshot is stored", |job| slices(job) > whole);
        job.hold(|request| matches!(request, Request::Put { .. }));
        (0..2).for_each(|host| job.kill_host(host));
        job.expect_within(secs(10), "it is deleted", |job| slices(job) == whole);
        assert_eq!(job.snapshot(), snapshot);
        job.settle();
    });
}

#[test]
fn deleting_keeps_up_with_listings_that_take_ten_seconds() {
    small_state().play(|job| {
        let usual = most(job, secs(10), |job| job.store().objects.len() as u64);
        for _ in 0..6 {
            let listings = job.hold(|request| {
                matches!(request, Request::StoreAnswer { answer: StoreAnswer::Records(_), .. })
                    || matches!(request, Request::Store { request: StoreRequest::ListObjects, .. })
            });
            let step = job.committed();
            assert!(most(job, secs(10), |job| job.store().objects.len() as u64) < usual * 3 / 2);
            assert!(job.store().records.len() as u64 <= 3 * (job.committed() - step));
            job.release(listings);
        }
        job.settle();
    });
}

#[test]
fn a_store_keeps_the_snapshot_of_an_export_while_that_reads_and_no_log() {
    small_state().play(|job| {
        let usual = most(job, secs(10), stored);
        let mut hold = hold_on_snapshot(job);
        for _ in 0..20 {
            hold.bytes_read += 1;
            job.put_hold(hold);
            assert!(most(job, secs(3), stored) < usual * 3 / 2);
            assert!(stores(job, hold));
        }
        job.expect_within(secs(20), "the hold has expired", |job| !stores(job, hold) && job.store().holds.is_empty());
        job.settle();
    });
}

#[test]
fn disks_keep_the_snapshot_of_an_export_while_that_reads() {
    Setup { store: false, ..small_state() }.play(|job| {
        let mut hold = hold_on_snapshot(job);
        let is_kept = |job: &Script| (0..3).any(|it| job.disk(it).pieces.keys().any(|key| key.origin == hold.snapshot));
        for _ in 0..10 {
            hold.bytes_read += 1;
            job.command(Command::Hold(hold));
            job.expect_throughout(secs(3), "the snapshot is kept", is_kept);
        }
        job.expect_within(secs(20), "the hold has expired", |job| !is_kept(job));
        job.settle();
    });
}

#[test]
fn without_a_store_an_export_keeps_its_snapshot_however_much_the_job_logs() {
    Setup { state_bytes: 32, compute: ms(5), timings: 1, ..Setup::default() }.play(|job| {
        job.run_steps(5);
        let mut hold = hold_on_snapshot(job);
        let is_kept = |job: &Script| (0..3).all(|it| job.disk(it).pieces.keys().any(|key| key.origin == hold.snapshot));
        job.run_until("every disk has the snapshot", is_kept);
        for _ in 0..100 {
            hold.bytes_read += 1;
            job.command(Command::Hold(hold));
            job.expect_throughout(secs(2), "the snapshot is kept", is_kept);
        }
        let oldest_shard = job.disk(0).pieces.keys().find(|key| key.kind == PieceKind::Shard).unwrap().step;
        assert!(oldest_shard.0 > hold.step.0 + 180, "the log is kept from step {oldest_shard}");
        job.expect_within(secs(20), "the hold has expired", |job| !is_kept(job));
    });
}

#[test]
fn without_a_store_a_snapshot_is_kept_for_as_long_as_it_is_read() {
    Setup { state_bytes: 16 << 30, compute: secs(1), timings: 1, ..Setup::default() }.play(|job| {
        job.run_steps(5);
        let mut hold = hold_on_snapshot(job);
        let is_kept = |job: &Script| (0..3).any(|it| job.disk(it).pieces.keys().any(|key| key.origin == hold.snapshot));
        // There is a snapshot every minute.
        for _ in 0..60 {
            hold.bytes_read += 1;
            job.command(Command::Hold(hold));
            job.expect_throughout(secs(10), "the snapshot is kept", is_kept);
        }
        let slices = job.disk(0).pieces.keys().filter(|key| key.kind == PieceKind::Slice);
        let snapshots = std::collections::BTreeSet::from_iter(slices.map(|key| key.origin));
        assert!(snapshots.len() <= 4, "the disk has {} snapshots", snapshots.len());
    });
}

#[test]
fn a_full_disk_lets_go_of_what_is_only_held() {
    Setup { store: false, late_hosts: 1, ..small_state() }.play(|job| {
        start_slow_learner(job, 3);
        job.run_for(secs(15));
        let oldest = |job: &Script| job.disk(0).pieces.keys().next().map(|key| key.step.0);
        let held = oldest(job).unwrap();
        job.run_until("the snapshot is far ahead", |job| job.snapshot() > Some(held + 100));
        let snapshot = job.snapshot();
        assert!(oldest(job) < snapshot.map(|step| step - 100));
        job.fill_disk(0);
        // It may be empty only once a later snapshot has replaced all that it had.
        let is_trimmed = |job: &Script| oldest(job).map_or(job.snapshot() > snapshot, |step| Some(step) >= snapshot);
        job.expect_within(secs(1), "the disk is trimmed", is_trimmed);
        job.settle();
    });
}

#[test]
fn a_disk_that_has_lost_its_record_joins_only_its_own_job() {
    Setup { store: false, ..small_state() }.play(|job| {
        job.kill_host(0);
        job.damage_disk(0, |disk| (disk.record, disk.promised) = (None, None));
        job.start_host(0);
        job.run_until_members(3);
        assert_eq!(job.count("hosts turned away"), 0);

        for has_label in [true, false] {
            job.insert_foreign_disk(0);
            job.damage_disk(0, |disk| (disk.record, disk.label) = (None, disk.label.filter(|_| has_label)));
            let before = job.count("hosts turned away");
            job.start_host(0);
            job.run_until("it is turned away", |job| {
                assert!(job.disk(0).record.is_none(), "it has joined");
                job.count("hosts turned away") > before
            });
        }
        job.settle();
    });
}

#[test]
fn the_only_disk_of_a_job_is_left_alone_by_another_job_although_its_record_is_lost() {
    Setup { hosts: 1, late_hosts: 1, ..Setup::default() }.play(|job| {
        job.black_out();
        job.restore_ledger(LedgerBackup::EMPTY);
        job.damage_disk(0, |disk| (disk.record, disk.promised) = (None, None));
        job.insert_foreign_disk(1);
        let pieces = job.disk(0).pieces.len();
        job.start_all();
        job.run_until("it is turned away twice", |job| job.count("hosts turned away") > 1);
        assert!(job.disk(0).record.is_none() && job.disk(0).pieces.len() == pieces);
    });
}

#[test]
fn an_object_of_another_leader_with_the_same_term_is_not_taken_for_abandoned() {
    small_state().play(|job| {
        let theirs = ObjectName { owner: job.ledger().commit.owner(), step: Step(10_000), id: 7, index: 0 };
        job.damage_store(|store| drop(store.objects.insert(theirs, Vec::new())));
        job.expect_throughout(secs(10), "it is kept", |job| job.store().objects.contains_key(&theirs));
        job.settle();
    });
}

#[test]
fn a_store_that_is_slow_to_delete_is_given_no_second_deletion_meanwhile() {
    small_state().play(|job| {
        let usual = most(job, secs(10), stored);
        let is_deletion = |it: Request, of_records: bool| match it {
            Request::Store { request: StoreRequest::Delete { records, .. }, .. } => records.is_empty() != of_records,
            _ => false,
        };
        let first = [false, true].map(|of_records| job.intercept("a deletion", move |it| is_deletion(it, of_records)));
        let second = job.hold(move |it| is_deletion(it, false) || is_deletion(it, true));
        job.expect_throughout(secs(5), "there is no other", |job| !job.is_holding(second));
        job.release(second);
        first.into_iter().for_each(|deletion| job.release(deletion));
        job.expect_within(secs(1), "it has caught up", |job| stored(job) < usual * 3 / 2);
        job.settle();
    });
}

#[test]
fn a_job_with_very_quick_steps_keeps_a_bounded_number_of_objects() {
    // Such steps have short descriptions, and the state is too large for their bytes to bring a snapshot.
    Setup { store: true, hosts: 1, compute: ms(1), timings: 1, ..Setup::default() }.play(|job| {
        job.run_until_committed(550);
        assert!(job.store().objects.len() < 100, "{} objects", job.store().objects.len());
    });
}

#[test]
fn steps_go_on_while_a_snapshot_takes_the_room_that_was_kept_for_it() {
    const STATE: u64 = 30_000_000;
    Setup { store: true, hosts: 2, state_bytes: STATE, ..Setup::default() }.play(|job| {
        job.limit_store(7 * STATE / 3, true);
        job.kill_coordinator(0);
        job.start_coordinator(0);
        let before = job.snapshot();
        let last_slice = job.hold(|it| matches!(it, Request::Put { name, .. } if name.index > 0));
        job.run_until("half of the next snapshot is stored", |job| stored(job) > 4 * STATE / 3);
        job.run_for(secs(2));
        let step = job.committed();
        job.expect_within(secs(3), "steps go on", |job| job.committed() > step + 2);
        assert_eq!(job.snapshot(), before);
        job.release(last_slice);
        job.settle();
    });
}

#[test]
fn a_disk_that_fills_while_the_store_is_lost_keeps_the_pieces_before_the_snapshot() {
    for is_full_before_command in [true, false] {
        Setup { late_hosts: 1, ..small_state() }.play(|job| {
            start_slow_learner(job, 3);
            job.run_for(secs(10));
            let oldest = |job: &Script| job.disk(0).pieces.keys().next().map(|key| key.step.0);
            let held = oldest(job);
            job.run_until("the snapshot is far ahead", |job| job.snapshot() > Some(held.unwrap() + 50));
            assert_eq!(oldest(job), held);
            let write = job.intercept("a record", |it| matches!(it, Request::WriteRecord { host: 0, .. }));
            job.kill_coordinator(0);
            job.damage_store(|store| *store = StoreContents::default());
            job.run_for(ms(100));
            if !is_full_before_command {
                // The fence that leaves the store reaches the host, and is not committed yet.
                job.start_coordinator(0);
                job.run_until_it_awaits(Awaited::StoreContents);
                job.begin_decision(DecisionKind::Store(None), true);
                job.run_until("the job has left its store", |job| job.ledger().commit.store.is_none());
                job.hold(|it| matches!(it, Request::WriteRecord { host: 1.., .. }));
                job.run_for(ms(100));
            }
            job.fill_disk(0);
            job.release(write);
            job.expect_throughout(secs(1), "the disk keeps them", |job| oldest(job) == held);
        });
    }
}

/// The leader that wrote the lost record still has it, and would go on from it if it took over again.
#[test]
fn a_full_store_keeps_an_earlier_terms_objects_of_a_step_that_is_agreed_and_not_yet_saved_again() {
    Setup { store: true, finish: Finish::Advance, ..Setup::default() }.play(|job| {
        job.run_steps(3);
        let appends = job.hold(|request| {
            matches!(request, Request::Append { item: Item::Entry(entry), .. } if matches!(entry.body, Body::Commit(_)))
        });
        job.run_until("only the store has the newest record", |job| job.is_holding(appends));
        let lost = job.store().newest().unwrap().record.clone();
        assert!(lost.step > job.ledger().commit.step);
        job.kill_coordinator(0);
        job.discard(appends);
        job.lose_newest_record();
        let puts = job.hold(|request| matches!(request, Request::Put { .. }));
        job.start_coordinator(0);
        job.run_until("the next term has begun", |job| job.ledger().commit.id.term > lost.id.term);
        let full = job.limit_store(0, false);
        job.release(puts);
        job.run_until_it_awaits(Awaited::Room);
        job.expect_throughout(secs(10), "the lost record's objects stay", |job| {
            lost.needed().all(|location| job.store().objects.contains_key(&location.object))
        });
        job.end(full);
        job.settle();
    });
}

/// The steps that are kept from before a snapshot count too.
#[test]
fn the_whole_log_of_a_job_with_large_and_slow_steps_is_twice_the_state() {
    Setup { state_bytes: 384, compute: secs(2), steady: true, ..Setup::default() }.play(|job| {
        for _ in 0..30 {
            job.run_steps(1);
            let commit = &job.ledger().commit;
            let logged: u64 = commit.log.iter().map(|segment| segment.bytes()).sum();
            let state = commit.snapshot.as_ref().unwrap().bytes;
            assert!(logged <= 2 * state, "the log has {logged} bytes, and the state {state}");
        }
    });
}

#[test]
fn the_store_stays_bounded_although_it_deletes_more_slowly_than_the_job_writes() {
    const FOR_EACH_OBJECT: Duration = ms(200);
    Setup { timings: 1, ..small_state() }.play(|job| {
        let (usual, end) = (most(job, secs(10), stored), job.now() + secs(300));
        while job.now() < end {
            let count = Rc::new(Cell::new(0));
            let seen = count.clone();
            let deletion = job.intercept("a deletion", move |request| {
                let Request::Store { request: StoreRequest::Delete { objects, .. }, .. } = request else {
                    return false;
                };
                seen.set(objects.len() as u32);
                !objects.is_empty()
            });
            job.run_for(FOR_EACH_OBJECT * count.get());
            job.release(deletion);
        }
        assert!(stored(job) < 10 * usual, "the store keeps {} times its usual size", stored(job) / usual);
    });
}

/// Host 1 begins a download that takes so long, while a step takes about 10 ms.
fn download_for(time: Duration, meanwhile: impl Fn(&mut Script)) {
    // It is one slice, since any later one would come from the store, whose line is not thin.
    const STATE: u64 = 15 << 20;
    let setup = Setup { hosts: 1, late_hosts: 1, store: true, state_bytes: STATE, ..Setup::default() };
    Setup { compute: ms(10), finish: Finish::Advance, steady: true, timings: 1, ..setup }.play(|job| {
        job.run_steps(5);
        job.make_line_thin(Route::Hosts, STATE / time.as_secs(), Duration::ZERO);
        let (loads, end) = (job.count("snapshots loaded"), job.now() + time * 3 / 2);
        job.start_host(1);
        meanwhile(job);
        let is_admitted = job.run_at_most(end - job.now(), |job| job.ledger().membership.len() == 2);
        assert!(is_admitted && job.count("snapshots loaded") == loads + 1, "the download was in vain");
        let admitted_at = job.ledger().commit.step;
        job.expect_within(secs(120), "what was held is deleted", |job| {
            job.store().objects.keys().next().is_some() && job.store().objects.keys().all(|it| it.step >= admitted_at)
        });
    });
}

#[test]
fn a_download_may_last_thirty_thousand_steps() {
    download_for(secs(400), |_| {});
}

/// See journal/bugs/710-slow-download-starts-again.md.
#[test]
fn a_download_may_last_any_number_of_steps() {
    download_for(secs(900), |_| {});
}

#[test]
fn a_long_download_outlasts_its_leader() {
    download_for(secs(400), |job| {
        job.run_for(secs(200));
        job.kill_coordinator(0);
        job.start_coordinator(0);
    });
}

#[test]
fn a_long_download_outlasts_several_leaders() {
    download_for(secs(400), |job| {
        for _ in 0..3 {
            job.run_for(secs(90));
            job.kill_coordinator(0);
            job.start_coordinator(0);
        }
    });
}

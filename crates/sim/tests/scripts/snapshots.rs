//! Snapshots: their proof, their writers' failures, and the one of a job's last step.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use instep_protocol::coordinator::StoreRequest;
use instep_protocol::job_state::{Body, Entry, Item};
use instep_protocol::local::Finish;
use instep_protocol::message::{DecisionKind, ToHost, ToLeader};
use instep_sim::script::{Request, Script, Setup, ms, secs};

/// With a state this small, a snapshot is due every four seconds.
const SMALL: u64 = 64;

fn is_order(request: Request) -> bool {
    matches!(request, Request::ToHost { message: ToHost::Order(_), .. })
}

/// The first slice of a snapshot has the number of the first part of a segment.
fn is_later_slice(request: Request) -> bool {
    matches!(request, Request::Put { name, .. } if name.index > 0)
}

fn has_given_up(job: &Script) -> bool {
    job.has_logged("gave up the snapshot")
}

#[test]
fn a_snapshot_of_borrowed_weights_is_taken_again_while_the_loop_is_held() {
    for hosts in [1, 3] {
        Setup { hosts, borrows: true, state_bytes: SMALL, finish: Finish::Advance, ..Setup::default() }.play(|job| {
            job.run_until("a later snapshot is saved", |job| job.snapshot() > Some(0));
            assert!(job.has_logged("From now on the loop waits"));
            job.run_steps(1);
            let first = job.snapshot();
            job.expect_throughout(secs(10), "no other is given up", |job| job.status().failed_snapshots == 0);
            assert!(job.snapshot() > first && !job.has_logged("has drifted"));
            job.black_out();
            job.settle();
        });
    }
}

#[test]
fn a_drifted_worker_that_alone_can_write_to_the_store_gives_no_snapshot() {
    let setup = Setup { store: true, state_bytes: SMALL, ..Setup::default() };
    setup.play(|job| {
        for host in [0, 1] {
            job.set_store_shared(host, false);
            job.kill_host(host);
            job.start_host(host);
        }
        job.run_steps(20);
        job.run_until_members(3);
        let order =
            job.intercept("the writer's order", |it| is_order(it) && matches!(it, Request::ToHost { host: 2, .. }));
        job.make_drift(2, 0);
        job.release(order);
        job.run_until("it is refuted", has_given_up);
        job.black_out();
        job.settle();
    });
}

#[test]
fn a_lost_writer_costs_only_its_slices() {
    Setup { hosts: 4, store: true, ..Setup::default() }.play(|job| {
        let puts = job.hold(is_later_slice);
        job.expect_within(secs(70), "a snapshot is being put", |job| job.is_holding(puts));
        job.run_steps(2);
        let step = job.status().agreed.0;
        job.kill_host(0);
        job.run_steps(3);
        job.kill_host(1);
        job.run_steps(3);
        job.release(puts);
        job.expect_within(secs(1), "it is saved", |job| job.snapshot() > Some(0));
        assert!(job.snapshot() < Some(step) && !has_given_up(job));
        job.black_out();
        (0..4).for_each(|host| job.lose_disk(host));
        job.settle();
    });
}

#[test]
fn a_writer_that_connects_again_repeats_its_reports() {
    for store in [false, true] {
        Setup { store, state_bytes: SMALL, ..Setup::default() }.play(|job| {
            let is_report = |it: Request| matches!(it, Request::ToCoordinator { message: ToLeader::Snapshot(..), .. });
            let reports = job.hold(is_report);
            job.run_until("a report is on its way", |job| job.is_holding(reports));
            job.run_for(ms(50));
            (0..3).for_each(|host| job.reset_links(host));
            job.discard(reports);
            job.expect_within(secs(3), "it is saved", |job| job.snapshot() > Some(0));
            assert!(!has_given_up(job));
            job.settle();
        });
    }
}

#[test]
fn a_snapshot_has_no_deadline_while_its_puts_go_on() {
    Setup { store: true, timings: 1, ..Setup::default() }.play(|job| {
        let puts = job.hold(is_later_slice);
        job.expect_within(secs(70), "a snapshot is being put", |job| job.is_holding(puts));
        job.expect_throughout(secs(100), "it is not given up", |job| !has_given_up(job));
        job.release(puts);
        job.expect_within(secs(1), "it is saved", |job| job.snapshot() > Some(0));
    });
}

#[test]
fn a_slice_that_the_leader_does_not_find_is_put_again() {
    Setup { store: true, timings: 2, ..Setup::default() }.play(|job| {
        let is_lookup = |it: Request| match it {
            Request::Store { request: StoreRequest::FindObjects(names), .. } => names.iter().any(|it| it.index > 0),
            _ => false,
        };
        let lookups = job.hold(is_lookup);
        job.expect_within(secs(70), "the leader looks for slices", |job| job.is_holding(lookups));
        job.run_for(secs(1));
        assert_eq!(job.snapshot(), Some(0));
        job.damage_store(|store| store.objects.retain(|name, _| name.step.0 == 0 || name.index == 0));
        job.release(lookups);
        job.expect_within(secs(2), "it is saved", |job| job.snapshot() > Some(0));
        let commit = job.ledger().commit.clone();
        assert!(commit.needed().all(|piece| job.store().objects.contains_key(&piece.object)) && !has_given_up(job));
    });
}

#[test]
fn a_job_does_not_finish_until_its_last_snapshot_is_saved() {
    Setup { store: true, last_step: Some(20), ..Setup::default() }.play(|job| {
        let puts = job.hold(|it| matches!(it, Request::Put { name, .. } if name.step.0 == 20 && name.index > 0));
        job.run_until_committed(20);
        let outage = job.stop_store();
        job.release(puts);
        job.expect_throughout(secs(15), "it has not finished", |job| !job.status().finished);
        job.end(outage);
        job.run_until("it has finished", |job| job.status().finished);
        assert_eq!(job.snapshot(), Some(20));
    });
}

#[test]
fn a_job_that_lost_its_last_snapshot_makes_one_when_it_is_run_again() {
    // With no samples left, nobody is admitted again.
    let ends = [(Some(20), None), (None, Some(100))];
    for (store, (last_step, samples)) in [false, true].into_iter().flat_map(|store| ends.map(|end| (store, end))) {
        Setup { store, last_step, samples, ..Setup::default() }.play(|job| {
            job.run_until("the last step is committed", |job| {
                Some(job.committed()) == last_step.or(job.ledger().is_over().then_some(job.ledger().agreed.0))
            });
            let last = job.committed();
            job.black_out();
            assert_eq!(job.snapshot(), Some(0));
            job.start_all();
            job.run_until("the last step has a snapshot", |job| job.leader().is_some() && job.snapshot() == Some(last));
            assert!(job.has_logged(&format!("going on after step {last}")) && job.count("steps replayed") >= last);
        });
    }
}

#[test]
fn a_worker_that_drifts_in_the_last_step_loads_the_state_again_before_it_finishes() {
    // Of six members, each hashes only a third of the state before an ordinary step.
    for hosts in [3, 6] {
        Setup { hosts, last_step: Some(20), ..Setup::default() }.play(|job| {
            job.run_until("step 19 is applied", |job| job.applied_on(0).iter().all(|step| step.0 == 19));
            job.make_drift(0, 0);
            job.run_until("every host has gone", |job| (0..hosts).all(|host| !job.is_running(host)));
            assert_eq!((job.count("drifts healed"), job.snapshot()), (1, Some(20)));
            assert_eq!(job.count("loops stopped without the job's state"), 0);
        });
    }
}

#[test]
fn a_worker_that_a_snapshot_finds_wrong_outside_the_membership_can_still_join() {
    Setup { first_loop: Some(20), ..Setup::default() }.play(|job| {
        job.run_until_committed(20);
        job.black_out();
        job.start_all();
        // No hash of the last step's result was saved, so only the other workers can show that this replay is wrong.
        job.run_until("step 19 is replayed", |job| job.applied_on(0).iter().any(|step| step.0 == 19));
        job.make_drift(0, 0);
        job.run_until("a snapshot finds it", |job| job.has_logged("not every worker has that step's result"));
        job.settle();
    });
}

#[test]
fn a_second_founder_is_not_blamed_when_the_first_ones_record_lands_after_all() {
    Setup { hosts: 2, copies: 1, cold: true, ..Setup::default() }.play(|job| {
        job.start_host(0);
        job.start_coordinator(0);
        job.begin_decision(DecisionKind::Init, false);
        let record = job.intercept("the record of snapshot 0", |request| match request {
            Request::Append { item: Item::Entry(Entry { body: Body::Commit(update), .. }), .. } => {
                update.snapshot.is_some()
            }
            _ => false,
        });
        job.kill_host(0);
        job.run_until("it is given up", has_given_up);
        let slices = job.hold(|request| matches!(request, Request::WritePieces { host: 1, .. }));
        job.start_host(1);
        job.run_until("another is taken", |job| job.status().snapshotting);
        job.start_host(0);
        job.run_for(ms(200));
        job.release(record);
        job.run_for(ms(200));
        job.release(slices);
        job.settle();
        assert!(!job.has_logged("not every worker"));
    });
}

#[test]
fn a_repair_below_the_minimum_does_not_wait_for_the_hash_of_a_member_that_died_in_silence() {
    Setup { store: true, min_workers: 3, ..Setup::default() }.play(|job| {
        job.kill_host(0);
        job.run_until("it is removed", |job| job.status().members.len() == 2);
        job.run_for(secs(20));
        job.power_off_host(1);
        job.damage_store(|store| store.objects.retain(|name, _| name.step.0 > 0));
        job.expect_within(secs(9), "the store is repaired", |job| job.snapshot() > Some(0));
    });
}

#[test]
fn the_slices_of_a_writer_that_is_far_behind_the_others_go_to_another_holder() {
    Setup { store: true, ..Setup::default() }.play(|job| {
        let put = job.hold(|it| matches!(it, Request::Put { name, .. } if name.index == 1));
        job.expect_within(secs(70), "a snapshot is being put", |job| job.is_holding(put));
        job.expect_within(secs(3), "it is saved", |job| job.snapshot() > Some(0));
        assert!(!has_given_up(job));
        job.release(put);
        job.settle();
    });
}

#[test]
fn status_shows_a_snapshot_only_once_it_is_committed() {
    Setup { state_bytes: SMALL, ..Setup::default() }.play(|job| {
        let sync = job.intercept("the record of a later snapshot", |request| match request {
            Request::WriteRecord { record, .. } => record.snapshot.as_ref().is_some_and(|it| it.step.0 > 0),
            _ => false,
        });
        assert_eq!(job.status().snapshot.map(|step| step.0), Some(0));
        job.release(sync);
        job.expect_within(secs(1), "it is shown", |job| job.status().snapshot.is_some_and(|step| step.0 > 0));
    });
}

#[test]
fn a_repair_finds_a_drifted_member_that_waits_for_the_commit_and_so_takes_no_further_step() {
    for hosts in [3, 6] {
        Setup { hosts, store: true, finish: Finish::Advance, ..Setup::default() }.play(|job| {
            job.run_steps(5);
            let object = job.ledger().commit.needed().next().expect("there is a snapshot").object;
            job.damage_store(|store| drop(store.objects.remove(&object)));
            job.run_until("the loss is found", |job| job.has_logged("a new snapshot will replace them"));
            job.make_drift(2, 0);
            // One member alone would be removed for being late.
            (0..hosts).for_each(|host| job.make_step_aside(host, 0, ms(10)));
            job.expect_within(secs(8), "the store is repaired", |job| job.snapshot() > Some(0));
            job.settle();
        });
    }
}

#[test]
fn a_repair_finds_a_member_that_has_drifted_outside_the_blocks_that_it_hashes() {
    Setup { hosts: 4, copies: 4, store: true, timings: 16, ..Setup::default() }.play(|job| {
        job.run_steps(5);
        // The drift must strike the last step that is agreed before the loss is found.
        let scrub = job.hold(|request| {
            matches!(request, Request::Store { request: StoreRequest::ListObjects | StoreRequest::ReadObject(_), .. })
        });
        job.run_for(secs(3));
        let object = job.ledger().commit.needed().next().expect("there is a snapshot").object;
        job.damage_store(|store| drop(store.objects.remove(&object)));
        job.run_steps(1);
        job.run_into_next_step();
        job.make_drift(2, 0);
        job.run_steps(1);
        job.release(scrub);
        job.expect_within(secs(8), "the store is repaired", |job| job.snapshot() > Some(0));
        job.settle();
    });
}

/// Too large for a member to hash at no cost.
const LARGE: u64 = 64 << 20;

/// Has every member leave after the step that it is computing, and returns that step.
fn leave_together(job: &mut Script, hosts: usize, leave: fn(&mut Script, usize, usize)) -> u64 {
    job.run_steps(5);
    job.run_into_next_step();
    let last = job.ledger().agreed.0 + 1;
    (0..hosts).for_each(|host| leave(job, host, 0));
    job.expect_within(secs(8), "all have left", |job| job.status().members.is_empty());
    last
}

#[test]
fn a_state_that_all_have_borrowed_alike_at_a_break_is_in_no_snapshot() {
    for (hosts, state_bytes) in [(1, LARGE), (3, LARGE), (3, SMALL)] {
        Setup { hosts, state_bytes, ..Setup::default() }.play(|job| {
            leave_together(job, hosts, Script::make_leave_with_borrowed_state);
            assert!(job.snapshot() == Some(0) && has_given_up(job));
        });
    }
}

#[test]
fn a_borrowed_state_is_not_taken_on_trust_because_a_host_with_copies_has_left_first() {
    Setup { hosts: 2, copies: 1, state_bytes: LARGE, ..Setup::default() }.play(|job| {
        job.run_steps(5);
        job.run_into_next_step();
        let last = job.ledger().agreed.0 + 1;
        (0..2).for_each(|host| job.make_leave_with_borrowed_state(host, 0));
        job.run_until("the last step is agreed", |job| job.ledger().agreed.0 == last);
        let pause = job.pause_worker(1, 0);
        job.run_until("the first has left", |job| job.status().members.len() == 1);
        job.run_for(ms(20));
        job.end(pause);
        job.expect_within(secs(8), "all have left", |job| job.status().members.is_empty());
        assert!(job.snapshot() < Some(last) && !job.has_logged("warning"));
    });
}

/// Notes the id of every snapshot that is ordered from now on.
fn watch_orders(job: &mut Script) -> Rc<RefCell<BTreeSet<u64>>> {
    let ordered = Rc::new(RefCell::new(BTreeSet::new()));
    let seen = ordered.clone();
    job.hold(move |request| {
        if let Request::ToHost { message: ToHost::Order(order), .. } = request {
            seen.borrow_mut().insert(order.snapshot);
        }
        false
    });
    ordered
}

#[test]
fn a_large_state_is_copied_once_at_a_break_and_proved() {
    Setup { state_bytes: LARGE, ..Setup::default() }.play(|job| {
        let ordered = watch_orders(job);
        let last = leave_together(job, 3, Script::make_leave);
        assert_eq!((job.snapshot(), ordered.borrow().len()), (Some(last), 1));
    });
}

/// One member leaves, and the others are lost with their hashes of the result. Returns what counts the snapshots that are ordered.
fn lose_the_others_as_one_leaves(job: &mut Script, leave: fn(&mut Script, usize, usize)) -> impl Fn() -> usize + use<> {
    job.run_steps(5);
    job.run_for(ms(10));
    let (ordered, agreed) = (watch_orders(job), job.ledger().agreed);
    job.hold(|it| matches!(it, Request::ToCoordinator { host: 1.., message: ToLeader::Hashed { .. }, .. }));
    leave(job, 0, 0);
    job.run_until("the step is applied", |job| job.applied_on(0)[0] > agreed);
    (1..4).for_each(|host| job.kill_host(host));
    move || ordered.borrow().len()
}

/// The same. Returns whether that step has a snapshot afterwards, and how many were ordered.
fn leave_as_the_others_are_lost(job: &mut Script, leave: fn(&mut Script, usize, usize)) -> (bool, usize) {
    let count_orders = lose_the_others_as_one_leaves(job, leave);
    job.expect_within(secs(8), "all have left", |job| job.status().members.is_empty());
    (job.snapshot() != Some(0), count_orders())
}

#[test]
fn a_state_that_cannot_be_proved_at_a_break_is_copied_only_once() {
    Setup { hosts: 4, store: true, state_bytes: LARGE, steady: true, ..Setup::default() }.play(|job| {
        assert_eq!(leave_as_the_others_are_lost(job, Script::make_leave_with_borrowed_state), (false, 1));
    });
}

#[test]
fn two_members_that_have_borrowed_alike_prove_no_snapshot_when_the_others_are_lost_with_their_hashes() {
    Setup { hosts: 8, store: true, state_bytes: LARGE, steady: true, ..Setup::default() }.play(|job| {
        job.run_steps(5);
        job.run_for(ms(10));
        let agreed = job.ledger().agreed;
        job.hold(|it| matches!(it, Request::ToCoordinator { host: 2.., message: ToLeader::Hashed { .. }, .. }));
        (0..2).for_each(|host| job.make_leave_with_borrowed_state(host, 0));
        job.run_until("the step is applied", |job| (0..2).all(|host| job.applied_on(host)[0] > agreed));
        (2..8).for_each(|host| job.kill_host(host));
        job.expect_within(secs(8), "all have left", |job| job.status().members.is_empty());
        assert_eq!(job.snapshot(), Some(0));
    });
}

#[test]
fn a_break_saves_the_only_copy_although_the_other_members_were_lost_with_their_hashes() {
    Setup { hosts: 4, store: true, state_bytes: LARGE, steady: true, ..Setup::default() }.play(|job| {
        let lose_the_snapshot_and_leave = |job: &mut Script, host, worker| {
            let object = job.ledger().commit.needed().next().expect("there is a snapshot").object;
            job.damage_store(|store| drop(store.objects.remove(&object)));
            job.damage_disk(0, |disk| disk.pieces.clear());
            job.make_leave(host, worker);
        };
        let count_orders = lose_the_others_as_one_leaves(job, lose_the_snapshot_and_leave);
        job.expect_within(secs(8), "its state is the reserve", |job| job.ledger().reserve.is_some());
        assert_eq!(count_orders(), 1);
        job.accept_unverified_state();
        job.expect_within(secs(8), "a record names that state", |job| job.snapshot() != Some(0));
    });
}

#[test]
fn a_break_leaves_a_result_that_only_one_member_has_hashed_to_the_log() {
    Setup { hosts: 4, store: true, state_bytes: LARGE, steady: true, ..Setup::default() }.play(|job| {
        assert_eq!(leave_as_the_others_are_lost(job, Script::make_leave), (false, 1));
        let last = job.ledger().agreed.0;
        job.expect_within(secs(1), "an export would know that the snapshot is not the result", |job| {
            job.ledger().commit.ended_after == Some(job.ledger().last_agreed)
        });
        job.start_all();
        job.run_until_committed(last + 1);
    });
}

#[test]
fn a_break_has_a_snapshot_if_the_result_was_hashed_before_the_loop_got_it() {
    Setup { state_bytes: SMALL, ..Setup::default() }.play(|job| {
        let last = leave_together(job, 3, Script::make_leave);
        assert_eq!(job.snapshot(), Some(last));
    });
}

#[test]
fn the_only_copy_of_a_state_is_proved_and_saved_at_a_flush() {
    Setup { store: true, state_bytes: LARGE, finish: Finish::Advance, ..Setup::default() }.play(|job| {
        job.run_steps(5);
        let puts = job.hold(|request| matches!(request, Request::Put { .. }));
        job.make_all_flush();
        let object = job.ledger().commit.needed().next().expect("there is a snapshot").object;
        job.damage_store(|store| drop(store.objects.remove(&object)));
        job.run_until("the loss is found", |job| job.has_logged("a new snapshot will replace them"));
        job.release(puts);
        job.expect_within(secs(8), "the store is repaired", |job| job.snapshot() > Some(0));
        assert!(!has_given_up(job) && job.count("flushes that failed") == 0);
        job.settle();
    });
}

#[test]
fn a_spare_saves_the_repair_that_members_who_left_with_a_borrowed_state_wait_for() {
    for hosts in [1, 2] {
        Setup { hosts, spares: 1, store: true, finish: Finish::Advance, state_bytes: 1 << 20, ..Setup::default() }
            .play(|job| {
                job.run_steps(5);
                job.run_into_next_step();
                let puts = job.hold(|request| matches!(request, Request::Put { .. }));
                (0..hosts).for_each(|host| job.make_leave_with_borrowed_state(host, 0));
                let object = job.ledger().commit.needed().next().expect("there is a snapshot").object;
                job.damage_store(|store| drop(store.objects.remove(&object)));
                job.run_until("the loss is found", |job| job.has_logged("a new snapshot will replace them"));
                job.release(puts);
                job.expect_within(secs(8), "the store is repaired", |job| job.snapshot() > Some(0));
                job.settle();
            });
    }
}

#[test]
fn spares_that_replace_every_member_save_the_snapshot_that_those_could_not() {
    let setup = Setup { hosts: 1, spares: 2, finish: Finish::Advance, state_bytes: 1 << 20, ..Setup::default() };
    Setup { steady: true, ..setup }.play(|job| {
        job.run_steps(5);
        job.run_into_next_step();
        let last = job.ledger().agreed.0 + 1;
        (0..3).for_each(|host| job.make_leave_with_borrowed_state(host, 0));
        job.expect_within(secs(1), "a spare has saved the step", |job| job.snapshot() == Some(last));
    });
}

#[test]
fn two_members_that_differ_in_the_last_snapshot_both_load_the_state_again() {
    Setup { hosts: 2, last_step: Some(20), ..Setup::default() }.play(|job| {
        job.run_until("step 19 is applied", |job| job.applied_on(0).iter().all(|step| step.0 == 19));
        job.make_drift(0, 0);
        job.run_until("every host has gone", |job| (0..2).all(|host| !job.is_running(host)));
        assert!(job.has_logged("a replay must show") && job.count("loops finished") >= 2);
        assert_eq!(job.snapshot(), Some(20));
    });
}

#[test]
fn of_three_members_only_the_one_that_differs_in_the_last_snapshot_loads_the_state_again() {
    Setup { last_step: Some(20), ..Setup::default() }.play(|job| {
        job.run_until("step 19 is applied", |job| job.applied_on(0).iter().all(|step| step.0 == 19));
        job.make_drift(0, 0);
        job.run_until("every host has gone", |job| (0..3).all(|host| !job.is_running(host)));
        assert_eq!((job.count("drifts healed"), job.snapshot()), (1, Some(20)));
    });
}

#[test]
fn a_snapshot_that_the_loop_has_spoilt_is_soon_taken_again_whatever_failed_before() {
    Setup { hosts: 1, late_hosts: 1, borrows: true, ..Setup::default() }.play(|job| {
        // A new leader has not seen the loop borrow the state.
        job.kill_coordinator(0);
        job.start_coordinator(0);
        job.run_steps(2);
        let ledger = job.stop_ledger();
        job.kill_worker(0, 0);
        job.start_host(1);
        job.run_until("snapshots keep failing", |job| job.status().failed_snapshots >= 10);
        job.end(ledger);
        job.run_until("one is spoilt", |job| job.status().snapshot_failure.is_some_and(|it| it.contains("its bytes")));
        job.expect_within(secs(1), "the next is saved", |job| job.snapshot() > Some(0));
    });
}

/// One of two members drifts. Both report their hashes of that result, and the second dies before the next step ends.
fn lose_one_side_of_a_dispute(drifting: usize, check: impl Fn(&mut Script)) {
    Setup { hosts: 2, store: true, compute: secs(2), steady: true, ..Setup::default() }.play(|job| {
        job.run_steps(3);
        job.run_into_next_step();
        job.make_drift(drifting, 0);
        job.run_steps(1);
        job.run_for(secs(1));
        let loads = |job: &Script| job.count("snapshots loaded") + job.count("drifts healed");
        let before = loads(job);
        assert!(!job.has_logged("a replay must show"));
        job.kill_host(1);
        job.run_steps(3);
        assert_eq!(loads(job), before + 1);
        check(job);
    });
}

#[test]
fn a_member_whose_result_another_has_disputed_is_not_believed_when_that_other_dies() {
    lose_one_side_of_a_dispute(0, |job| assert_eq!(job.count("drifts healed"), 1));
}

#[test]
fn a_sound_member_whose_result_another_has_disputed_replays_once_when_that_other_dies() {
    lose_one_side_of_a_dispute(1, |job| assert_eq!(job.count("drifts healed"), 0));
}

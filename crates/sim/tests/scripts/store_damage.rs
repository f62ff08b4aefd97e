//! Objects that a store can't give back, and hosts whose puts go somewhere else.

use instep_protocol::coordinator::StoreRequest;
use instep_protocol::local::Finish;
use instep_protocol::message::DecisionKind;
use instep_protocol::piece::{ObjectName, PieceKind};
use instep_sim::script::{Request, Script, Setup, ms, secs};

fn with_store() -> Setup {
    Setup { store: true, ..Setup::default() }
}

fn first_needed(job: &Script) -> ObjectName {
    job.ledger().commit.needed().next().unwrap().object
}

fn snapshot_id(job: &Script) -> u64 {
    job.ledger().commit.snapshot.as_ref().unwrap().id
}

/// Every host goes with its disk, and new ones must go on without an operator.
fn survive_losing_every_host(job: &mut Script) {
    (0..3).for_each(|host| job.lose_disk(host));
    job.settle();
}

#[test]
fn an_object_that_only_gives_errors_is_reported_and_replaced() {
    // With quick steps, the log grows faster than it is read.
    for (hosts, compute) in [(3, ms(20)), (1, secs(1))] {
        Setup { hosts, late_hosts: 3 - hosts, compute, ..with_store() }.play(|job| {
            job.run_for(secs(3));
            let snapshot = snapshot_id(job);
            job.make_unreadable(first_needed(job));
            job.expect_within(secs(3), "status tells of it", |job| job.status().survives.starts_with("AT RISK"));
            job.expect_within(secs(12), "it is replaced", |job| {
                assert!(!job.status().stored || snapshot_id(job) != snapshot);
                snapshot_id(job) != snapshot
            });
            assert!(job.has_logged("unreadable"));
            job.expect_within(secs(1), "the store has everything", |job| job.status().stored);
            survive_losing_every_host(job);
        });
    }
}

#[test]
fn an_object_that_gives_errors_does_not_hide_the_damage_of_another() {
    with_store().play(|job| {
        let last = job.ledger().commit.needed().last().unwrap().object;
        job.make_unreadable(first_needed(job));
        job.damage_store(|store| store.objects.get_mut(&last).unwrap()[0].is_damaged = true);
        job.expect_within(secs(2), "the damage is found", |job| job.has_logged("are damaged"));
        job.settle();
    });
}

#[test]
fn errors_of_the_whole_store_condemn_no_object() {
    with_store().play(|job| {
        let outage = job.stop_store();
        job.run_for(secs(20));
        job.end(outage);
        let errors = job.make_store_flaky();
        job.run_for(secs(20));
        job.end(errors);
        job.expect_within(secs(10), "the store has everything", |job| job.status().stored);
        assert!(!job.has_logged("unreadable"));
        job.settle();
    });
}

#[test]
fn no_step_gets_a_receipt_from_a_host_whose_share_was_mounted_again_from_a_copy() {
    for finish in [Finish::Commit, Finish::Advance] {
        Setup { finish, ..with_store() }.play(|job| {
            job.remount_store(1);
            // The oracle looks for each step in the store as it gets its receipt.
            job.run_steps(40);
            assert!(job.has_logged("doesn't appear in the leader's store") && !job.has_logged("are lost"));
            job.set_store_shared(1, true);
            survive_losing_every_host(job);
        });
    }
}

#[test]
fn a_slice_whose_lookup_only_gives_errors_is_put_again() {
    Setup { state_bytes: 64, ..with_store() }.play(|job| {
        let new_slice = |job: &Script| {
            let mut objects = job.store().objects.iter();
            objects
                .rfind(|(name, object)| Some(name.step.0) > job.snapshot() && object[0].key.kind == PieceKind::Slice)
                .map(|it| *it.0)
        };
        job.run_until("a new slice is in the store", |job| new_slice(job).is_some());
        let (slice, old) = (new_slice(job).unwrap(), job.snapshot());
        job.make_unreadable(slice);
        job.expect_within(secs(8), "there is a new snapshot", |job| job.snapshot() > old);
        assert!(job.ledger().commit.needed().all(|location| location.object != slice));
        job.settle();
    });
}

#[test]
fn a_part_whose_lookup_only_gives_errors_is_saved_again() {
    with_store().play(|job| {
        let lookup = job.intercept("a lookup", |request| {
            matches!(request, Request::Store { request: StoreRequest::FindObjects(_), .. })
        });
        let newest = *job.store().objects.keys().next_back().unwrap();
        job.make_unreadable(newest);
        job.release(lookup);
        let before = job.committed();
        job.expect_within(secs(8), "the job goes on", |job| job.committed() > before + 3);
        assert!(job.ledger().commit.needed().all(|location| location.object != newest));
        job.settle();
    });
}

#[test]
fn a_new_object_that_cannot_be_looked_up_is_soon_written_again_while_the_store_answers_other_requests() {
    Setup { store: true, ..Setup::default() }.play(|job| {
        let lookup = job.intercept("the lookup of a step", |request| {
            matches!(request, Request::Store { request: StoreRequest::FindObjects(_), .. })
        });
        let object = *job.store().objects.keys().max_by_key(|name| name.step).unwrap();
        job.make_unreadable(object);
        job.release(lookup);
        job.expect_within(secs(3), "the step is committed", |job| job.committed() >= object.step.0);
    });
}

/// A limit: journal/bugs/damage-that-the-scrub-has-not-reached.md.
#[test]
#[should_panic(expected = "committed steps are lost")]
fn damage_that_nobody_has_read_costs_no_step_although_the_hosts_are_gone() {
    Setup { timings: 1, ..with_store() }.play(|job| {
        job.run_steps(10);
        (0..3).for_each(|host| job.lose_disk(host));
        job.run_for(secs(1));
        let (committed, object) = (job.committed(), first_needed(job));
        job.damage_store(|store| store.objects.get_mut(&object).unwrap()[0].is_damaged = true);
        job.start_all();
        job.run_for(secs(10));
        job.decide(DecisionKind::Recover, true);
        assert!(job.ledger().commit.step.0 >= committed, "committed steps are lost");
    });
}

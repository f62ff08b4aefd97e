//! A store with many kept steps takes long to list. No commit waits for that.

use std::time::Duration;

use instep_protocol::coordinator::StoreRequest;
use instep_protocol::kept::KeepPolicy;
use instep_protocol::local::Finish;
use instep_protocol::piece::{ObjectName, PieceKind};
use instep_sim::script::{Hold, Request, Script, Setup, secs};

fn setup() -> Setup {
    let keep = Some(KeepPolicy { every: 5, last: 100 });
    Setup { store: true, coordinators: 2, keep, finish: Finish::Advance, steady: true, ..Setup::default() }
}

fn hold_listings(job: &mut Script) -> Hold {
    job.hold(|request| matches!(request, Request::Store { request: StoreRequest::ListObjects, .. }))
}

/// Each listing takes this long, until the condition holds.
fn run_with_listings_of(job: &mut Script, time: Duration, condition: impl Fn(&Script) -> bool) {
    for _ in 0..10 {
        let listing = hold_listings(job);
        job.run_until("a listing has begun", |job| job.is_holding(listing) || condition(job));
        let holds = job.run_at_most(time, &condition);
        job.release(listing);
        if holds {
            return;
        }
    }
    panic!("ten listings were not enough");
}

fn last_needed(job: &Script, kind: PieceKind) -> Option<ObjectName> {
    job.ledger().commit.needed().filter(|piece| piece.key.kind == kind).last().map(|piece| piece.object)
}

#[test]
fn a_new_leader_commits_and_keeps_its_office_while_its_first_listing_goes_on() {
    setup().play(|job| {
        job.run_until_committed(17);
        hold_listings(job);
        let step = job.ledger().agreed.0 + 3;
        job.kill_coordinator(job.leader().unwrap());
        job.expect_within(secs(3), "new steps are committed", |job| job.committed() >= step);
        let term = job.ledger().term;
        job.run_steps(80);
        assert_eq!(job.ledger().term, term);
    });
}

#[test]
fn it_still_commits_nothing_on_top_of_an_object_that_is_lost_or_cut_short() {
    for (kind, is_cut_short) in [(PieceKind::Slice, false), (PieceKind::Shard, false), (PieceKind::Shard, true)] {
        Setup { keep: None, state_bytes: 1 << 30, ..setup() }.play(|job| {
            job.run_steps(5);
            hold_listings(job);
            job.kill_coordinator(job.leader().unwrap());
            job.run_until_requests_land();
            let object = last_needed(job, kind).unwrap();
            job.damage_store(|store| match is_cut_short {
                true => drop(store.objects.get_mut(&object).unwrap().pop()),
                false => drop(store.objects.remove(&object)),
            });
            // Slow reading would find it too, by chance.
            job.hold(move |request| {
                matches!(request, Request::Store { request: StoreRequest::ReadObject(name), .. } if *name == object)
            });
            let step = job.store().newest().unwrap().record.step;
            job.run_until("a later step is committed", |job| job.ledger().commit.step > step);
            assert!(job.ledger().commit.needed().all(|piece| piece.object != object));
            job.settle();
        });
    }
}

#[test]
fn an_object_that_cannot_be_looked_up_only_makes_it_wait_for_the_listing() {
    Setup { keep: None, state_bytes: 1 << 30, ..setup() }.play(|job| {
        job.run_steps(5);
        let listing = hold_listings(job);
        job.kill_coordinator(job.leader().unwrap());
        job.run_until_requests_land();
        job.make_unreadable(last_needed(job, PieceKind::Slice).unwrap());
        let step = job.store().newest().unwrap().record.step;
        job.expect_throughout(secs(2), "no step is committed", |job| job.ledger().commit.step <= step);
        job.release(listing);
        job.expect_within(secs(2), "a step is committed", |job| job.ledger().commit.step > step);
        job.settle();
    });
}

#[test]
fn the_last_hosts_stay_for_a_listing_that_takes_longer_than_a_standstill() {
    Setup { last_step: Some(20), compute: secs(1), timings: 2, ..setup() }.play(|job| {
        run_with_listings_of(job, secs(16), |job| (0..3).any(|host| !job.is_running(host)));
        assert!(job.ledger().finished && !job.has_logged("keep its disk"), "a host has given up");
    });
}

#[test]
fn so_they_do_for_the_first_listing_of_a_leader_that_has_just_taken_over() {
    Setup { last_step: Some(20), compute: secs(1), timings: 2, ..setup() }.play(|job| {
        job.run_until_committed(17);
        job.kill_coordinator(job.leader().unwrap());
        run_with_listings_of(job, secs(25), |job| (0..3).any(|host| !job.is_running(host)));
        assert!(job.ledger().finished && !job.has_logged("keep its disk"), "a host has given up");
    });
}

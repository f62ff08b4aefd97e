//! Agreed steps that are given up, and workers that load the state again, where neither is needed.

use std::time::Duration;

use instep_protocol::coordinator::StoreRequest;
use instep_protocol::job_state::{Body, Item};
use instep_protocol::local::Finish;
use instep_protocol::message::DecisionKind;
use instep_sim::script::{Node, Request, Setup, ms, secs};

fn advancing() -> Setup {
    Setup { finish: Finish::Advance, steady: true, ..Setup::default() }
}

#[test]
fn a_step_that_a_rival_has_agreed_is_kept_by_a_leader_that_was_changing_the_store() {
    advancing().play(|job| {
        job.run_steps(3);
        let copy = job.back_up_ledger();
        let store = job.new_store();
        job.begin_decision(DecisionKind::Store(Some(store.url())), false);
        let closing = job.intercept("the closing record", |request| {
            matches!(request, Request::Append { item: Item::Entry(entry), .. }
                if matches!(&entry.body, Body::Commit(update) if update.store != Default::default()))
        });
        let pause = job.pause_coordinator(0);
        let (rival, step) = (job.rival(), job.ledger().agreed);
        job.hold(move |request| {
            matches!(request, Request::Append { coordinator, item: Item::Entry(entry) }
                if coordinator == rival && matches!(&entry.body, Body::Commit(update) if !update.segments.is_empty()))
        });
        job.release(closing);
        job.start_rival(copy);
        job.run_until("the workers have applied the rival's step", |job| job.applied_on(0)[0] > step);
        job.run_for(ms(20));
        job.kill_coordinator(rival);
        job.end(pause);
        job.run_for(secs(20));
    });
}

#[test]
fn a_worker_that_hangs_keeps_its_state_if_only_steps_that_it_has_not_applied_are_given_up() {
    Setup { hosts: 2, store: true, state_bytes: 1 << 30, ..advancing() }.play(|job| {
        job.run_steps(3);
        job.hang_worker(0, 0);
        job.run_for(ms(500));
        let records =
            job.hold(|request| matches!(request, Request::Store { request: StoreRequest::CreateRecord { .. }, .. }));
        job.run_until("a step is agreed without it", |job| job.ledger().agreed.0 > job.committed() + 1);
        job.run_for(ms(50));
        job.kill_coordinator(0);
        job.discard(records);
        let pauses = [0, 1].map(|host| job.pause_host(host));
        job.start_stray_run();
        let committed = job.committed();
        job.run_until_committed(committed + 1);
        job.kill_host(job.stray_host());
        pauses.into_iter().for_each(|pause| job.end(pause));
        job.start_coordinator(0);
        job.run_steps(3);
        job.settle();
    });
}

/// Only a new host has an agreed step, and it reaches the next leader after `delay`.
fn lose_the_members_and_the_leader_beside_a_new_host(delay: Duration) {
    Setup { hosts: 1, late_hosts: 1, store: true, ..advancing() }.play(|job| {
        job.run_steps(3);
        let records =
            job.hold(|request| matches!(request, Request::Store { request: StoreRequest::CreateRecord { .. }, .. }));
        job.run_until("a step waits for its record", |job| job.is_holding(records));
        let agreements = job.hold(|request| {
            matches!(request, Request::Append { item: Item::Entry(entry), .. } if matches!(entry.body, Body::Agree { .. }))
        });
        job.start_host(1);
        let (agreed, term) = (job.ledger().agreed, job.ledger().term);
        job.run_until("the new host has that step", |job| job.applied_on(1) == [agreed]);
        job.kill_coordinator(0);
        job.kill_host(0);
        [records, agreements].into_iter().for_each(|hold| job.discard(hold));
        job.start_host(0);
        let cut = job.cut(&[Node::Coordinator(0)], &[Node::Host(1)]);
        job.start_coordinator(0);
        job.run_for(delay);
        job.end(cut);
        job.run_until("a term begins", |job| job.ledger().term > term && !job.ledger().recovering);
        assert!(job.ledger().commit.lineage.current().kept >= Some(agreed), "the agreed step is given up");
        job.settle();
    });
}

#[test]
fn an_agreed_step_is_kept_if_a_host_that_no_record_names_has_it() {
    lose_the_members_and_the_leader_beside_a_new_host(ms(500));
}

#[test]
fn it_is_kept_if_that_host_needs_three_seconds_to_notice_that_its_leader_has_gone() {
    lose_the_members_and_the_leader_beside_a_new_host(secs(3));
}

#[test]
fn it_is_kept_if_that_host_reaches_the_new_leader_at_once() {
    lose_the_members_and_the_leader_beside_a_new_host(Duration::ZERO);
}

/// Only the step that is given up has a hash of the last committed result. See journal/bugs/hash-given-up-with-a-step.md.
#[test]
fn a_lone_successor_replays_once_if_the_members_had_agreed_on_a_further_step() {
    Setup { hosts: 2, late_hosts: 1, min_workers: 1, store: true, compute: ms(100), ..advancing() }.play(|job| {
        job.run_until_committed(3);
        let committed = job.status().agreed.0 + 1;
        job.run_until("a step is agreed", |job| job.status().agreed.0 == committed);
        let pauses = [0, 1].map(|host| job.pause_worker(host, 0));
        job.run_until("it is committed", |job| job.status().committed.0 == committed);
        let puts = job.hold(|it| matches!(it, Request::Put { .. }));
        pauses.into_iter().for_each(|pause| job.end(pause));
        job.run_until("the next step is agreed", |job| job.ledger().agreed.0 > committed);
        (0..2).for_each(|host| job.kill_host(host));
        job.discard(puts);
        let commit = job.ledger().commit.clone();
        assert_eq!(commit.hash_after(commit.step, commit.position().attempt), None);
        let loads = job.count("snapshots loaded");
        job.start_host(2);
        job.run_until_committed(committed + 3);
        assert_eq!(job.count("snapshots loaded"), loads + 1);
    });
}

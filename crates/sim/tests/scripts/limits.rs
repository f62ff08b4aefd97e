//! The limits in journal/indistinguishable-histories.md, in its order. Each of these bugs is open, so the script of its
//! history B is expected to fail. The first two rows are in `lone_disk.rs`.
//!
//! The scripts that pass are histories A, in which a rule that closed the limit would do harm.

use instep_protocol::coordinator::StoreRequest;
use instep_protocol::message::{Answer, DecisionKind};
use instep_sim::script::{LedgerBackup, Node, Request, Script, Setup, ms, secs};

fn with_a_store() -> Setup {
    Setup { store: true, ..Setup::default() }
}

/// Every 10 s one of these hosts is lost with its disk, and a new machine takes its place.
fn replace_in_turn(job: &mut Script, hosts: impl IntoIterator<Item = usize>) {
    for host in hosts {
        job.run_for(secs(10));
        job.lose_disk(host);
        job.start_host(host);
    }
}

/// No step that was committed has been given up, and the job has not needed its operator.
fn expect_no_loss(job: &mut Script) {
    let before = job.committed();
    job.settle_with_operator();
    assert!(
        job.ledger().commit.lineage.fences().skip(1).all(|fence| fence.kept.is_some()),
        "all {before} steps are lost"
    );
    assert_eq!(job.count("losses accepted"), 0);
}

/// A limit: journal/bugs/l3-l7-l8-minority-and-another-ledger.md.
#[test]
#[should_panic(expected = "two histories (excused: a ledger rolled back, and a stale quorum)")]
fn a_dropped_host_and_one_with_an_old_disk_do_not_commit_steps_again() {
    Setup::default().play(|job| {
        job.run_for(secs(2));
        job.kill_host(2);
        let (ledger, disk) = (job.back_up_ledger(), job.back_up_disk(1));
        job.run_steps(10);
        job.black_out();
        job.restore_ledger(ledger);
        job.restore_disk(1, &disk);
        job.start_coordinator(0);
        (1..3).for_each(|host| job.start_host(host));
        job.run_for(secs(30));
    });
}

#[test]
fn a_spot_fleet_loses_nothing_when_a_host_dies_with_the_leader() {
    Setup::default().play(|job| {
        job.run_for(secs(2));
        job.kill_coordinator(0);
        job.lose_disk(0);
        job.kill_host(1);
        job.start_all();
        replace_in_turn(job, 1..3);
        expect_no_loss(job);
    });
}

/// A limit: journal/bugs/l5-l9-l10-l12-l15-no-evidence-is-left.md.
#[test]
#[should_panic(expected = "two histories (excused: a ledger rolled back, and a stale quorum)")]
fn hosts_that_are_restored_with_the_ledger_do_not_commit_the_steps_of_later_hosts_again() {
    Setup { hosts: 2, late_hosts: 2, ..Setup::default() }.play(|job| {
        job.run_for(secs(2));
        let (ledger, disks) = (job.back_up_ledger(), [0, 1].map(|host| job.back_up_disk(host)));
        job.start_all();
        job.run_until_members(4);
        job.run_steps(10);
        job.black_out();
        job.restore_ledger(ledger);
        for (host, disk) in disks.iter().enumerate() {
            job.restore_disk(host, disk);
            job.start_host(host);
        }
        job.start_coordinator(0);
        job.run_for(secs(30));
    });
}

#[test]
fn a_leader_that_slept_through_the_first_hosts_steps_does_not_begin_the_job_again() {
    Setup { hosts: 1, late_hosts: 1, coordinators: 2, cold: true, ..Setup::default() }.play(|job| {
        (0..2).for_each(|coordinator| job.start_coordinator(coordinator));
        job.decide(DecisionKind::Init, false);
        job.run_for(ms(500));
        let first = job.leader().unwrap();
        let (created, pause) = (job.back_up_ledger(), job.pause_coordinator(first));
        job.start_host(0);
        job.run_steps(10);
        job.kill_coordinator(1 - first);
        job.kill_host(0);
        job.restore_ledger(created);
        job.end(pause);
        job.start_host(1);
        job.run_for(secs(30));
    });
}

/// A limit: journal/bugs/l5-l9-l10-l12-l15-no-evidence-is-left.md.
#[test]
#[should_panic(expected = "a second job was created")]
fn init_is_refused_after_the_ledger_is_lost_while_the_hosts_are_away() {
    Setup::default().play(|job| {
        job.black_out();
        job.restore_ledger(LedgerBackup::EMPTY);
        job.start_coordinator(0);
        assert!(matches!(job.decide(DecisionKind::Init, false), Answer::Refused(_)), "a second job was created");
    });
}

/// A limit: journal/bugs/l3-l7-l8-minority-and-another-ledger.md.
#[test]
#[should_panic(expected = "and again by")]
fn a_leader_whose_clock_stood_still_does_not_commit_its_successors_steps_again() {
    Setup { hosts: 5, coordinators: 2, ..Setup::default() }.play(|job| {
        job.run_for(secs(2));
        let first = job.leader().unwrap();
        let (minority, majority) = ([0, 1].map(Node::Host), [2, 3, 4].map(Node::Host));
        job.cut(&[Node::Coordinator(first), minority[0], minority[1]], &majority);
        job.cut(&[Node::Coordinator(1 - first)], &minority);
        let (pause, since) = (job.pause_coordinator(first), job.now());
        job.run_for(ms(50));
        let ledger = job.back_up_ledger();
        job.run_steps(10);
        job.kill_coordinator(1 - first);
        job.run_for(ms(50));
        job.restore_ledger(ledger);
        job.hide_pause(first, job.now() - since);
        job.end(pause);
        job.run_for(secs(70));
    });
}

/// A limit: journal/bugs/l3-l7-l8-minority-and-another-ledger.md.
#[test]
#[should_panic(expected = "two histories (excused: two ledgers and a partition)")]
fn two_ledgers_on_two_sides_of_a_partition_do_not_both_commit_steps() {
    Setup { hosts: 5, ..Setup::default() }.play(|job| {
        job.run_for(secs(2));
        let (minority, majority) = ([0, 1].map(Node::Host), [2, 3, 4].map(Node::Host));
        job.cut(&[Node::Coordinator(0), minority[0], minority[1]], &majority);
        job.cut(&[Node::Coordinator(job.rival())], &minority);
        job.start_rival(job.back_up_ledger());
        job.run_for(secs(70));
    });
}

#[test]
fn a_spot_fleet_loses_nothing_when_most_hosts_are_preempted_at_once() {
    Setup { hosts: 5, ..Setup::default() }.play(|job| {
        job.run_for(secs(2));
        for host in 2..5 {
            job.lose_disk(host);
            job.start_host(host);
        }
        replace_in_turn(job, 0..5);
        expect_no_loss(job);
    });
}

/// A limit: journal/bugs/l5-l9-l10-l12-l15-no-evidence-is-left.md.
#[test]
#[should_panic(expected = "two histories (excused: a store rolled back, and no witness there)")]
fn a_store_that_has_lost_its_newest_records_is_not_believed_once_the_ledger_and_the_hosts_are_gone() {
    with_a_store().play(|job| {
        let store = job.back_up_store();
        job.run_steps(10);
        job.black_out();
        job.run_until_requests_land();
        (0..3).for_each(|host| job.lose_disk(host));
        job.restore_ledger(LedgerBackup::EMPTY);
        job.restore_store(&store);
        job.start_all();
        job.run_for(secs(30));
    });
}

/// A limit: journal/bugs/l5-l9-l10-l12-l15-no-evidence-is-left.md.
#[test]
#[should_panic(expected = "two histories (excused: a store rolled back, and no witness there)")]
fn a_leader_that_wakes_to_a_restored_store_does_not_commit_a_rivals_steps_again() {
    with_a_store().play(|job| {
        let pause = job.pause_coordinator(0);
        job.run_for(ms(500));
        let store = job.back_up_store();
        let stray = job.start_stray_run();
        job.run_steps(10);
        job.kill_host(stray);
        job.run_for(ms(500));
        job.restore_store(&store);
        job.end(pause);
        job.run_for(secs(30));
    });
}

#[test]
fn a_step_is_committed_although_a_host_that_voted_for_it_is_lost() {
    with_a_store().play(|job| {
        let step = job.committed() + 2;
        let record = job.intercept("the step's record", move |request| {
            matches!(request, Request::Store { request: StoreRequest::CreateRecord { record, .. }, .. } if record.step.0 == step)
        });
        job.lose_disk(2);
        job.release(record);
        job.run_until_committed(step + 3);
    });
}

/// A limit: journal/bugs/l5-l9-l10-l12-l15-no-evidence-is-left.md.
#[test]
#[should_panic(expected = "two histories (excused: two jobs met in an emptied store)")]
fn no_job_is_created_in_a_store_that_has_lost_all_that_another_had_there() {
    with_a_store().play(|job| {
        job.black_out();
        job.run_until_requests_land();
        job.empty_store();
        job.start_stray_run();
        job.run_for(secs(30));
    });
}

/// Only the commit records are lost, so the snapshot and the log still show the first job.
#[test]
fn no_job_is_created_in_the_emptied_store_of_another() {
    with_a_store().play(|job| {
        job.black_out();
        job.run_until_requests_land();
        job.damage_store(|store| store.records.clear());
        job.start_stray_run();
        job.run_for(secs(30));
    });
}

/// A limit: journal/bugs/l5-l9-l10-l12-l15-no-evidence-is-left.md.
#[test]
#[should_panic(expected = "the deletion took objects that the job needs")]
fn a_deletion_that_outlives_a_rollback_takes_nothing_that_the_job_needs() {
    Setup { compute: secs(1), ..with_a_store() }.play(|job| {
        job.run_steps(3);
        let (store, ledger) = (job.back_up_store(), job.back_up_ledger());
        let deletion = job.intercept("the deletion of the log", |it| {
            matches!(it, Request::Store { request: StoreRequest::Delete { objects, .. }, .. } if objects.len() > 20)
        });
        job.black_out();
        job.allow_excused_fork();
        (0..3).for_each(|host| job.lose_disk(host));
        job.restore_store(&store);
        job.restore_ledger(ledger);
        job.release(deletion);
        let is_whole = job.ledger().commit.needed().all(|location| job.store().objects.contains_key(&location.object));
        assert!(is_whole, "the deletion took objects that the job needs");
    });
}

/// An open bug: journal/bugs/l16-result-of-the-last-step.md.
#[test]
#[should_panic(expected = "a replay with another result was believed")]
fn a_replay_of_the_very_last_step_must_give_the_result_that_the_members_had() {
    Setup { hosts: 1, compute: secs(1), steady: true, ..with_a_store() }.play(|job| {
        job.run_steps(3);
        let last = job.committed();
        job.black_out();
        job.start_all();
        job.run_until("all but the last step are replayed", |job| job.applied_on(0).iter().any(|it| it.0 + 1 == last));
        job.make_drift(0, 0);
        job.run_until_committed(last + 1);
        assert!(job.count("drifts healed") > 0, "a replay with another result was believed");
    });
}

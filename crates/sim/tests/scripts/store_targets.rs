//! `instep store` with a mistaken target: a store that another job uses, or one that the hosts can't reach.

use instep_protocol::JobId;
use instep_protocol::coordinator::StoreRequest;
use instep_protocol::message::{Answer, DecisionKind};
use instep_protocol::piece::{ObjectName, Owner};
use instep_sim::script::{Request, Script, Setup, StoreId, secs};

fn with_a_store() -> Setup {
    Setup { store: true, ..Setup::default() }
}

fn change_to(store: Option<StoreId>) -> DecisionKind {
    DecisionKind::Store(store.map(StoreId::url))
}

/// Puts one object of another job into `target`. It is of step 0, so any of our own is at least as new.
fn add_foreign_object(job: &mut Script, target: StoreId) {
    let (name, object) = job.store().objects.first_key_value().map(|(name, it)| (*name, it.clone())).unwrap();
    let name = ObjectName { owner: Owner { job: JobId(7), ..name.owner }, step: Default::default(), ..name };
    job.edit_other_store(target, |store| drop(store.objects.insert(name, object)));
}

#[track_caller]
fn assert_refused(answer: &Answer, words: &str) {
    assert!(matches!(answer, Answer::Refused(why) if why.contains(words)), "{answer:?}");
}

#[test]
fn a_store_with_another_jobs_data_and_no_record_is_refused() {
    for is_own_store_lost in [false, true] {
        with_a_store().play(|job| {
            job.run_steps(3);
            // It also has what an interrupted move of this job has left.
            let target = job.clone_store();
            job.edit_other_store(target, |store| store.records.clear());
            add_foreign_object(job, target);
            if is_own_store_lost {
                job.stop_store();
                job.run_for(secs(12));
            }
            assert_refused(&job.decide(change_to(Some(target)), is_own_store_lost), "holds data of job");
            job.edit_other_store(target, |store| store.objects.retain(|name, _| name.owner.job != JobId(7)));
            let answer = job.decide(change_to(Some(target)), is_own_store_lost);
            assert!(matches!(answer, Answer::Done(_)), "{answer:?}");
            job.run_steps(3);
        });
    }
}

#[test]
fn a_store_that_another_job_begins_to_use_during_the_copy_is_refused() {
    with_a_store().play(|job| {
        job.run_steps(3);
        let (old, target) = (job.store_id(), job.new_store());
        job.begin_decision(change_to(Some(target)), false);
        let copy = job.intercept("a copy", |request| {
            matches!(request, Request::Store { request: StoreRequest::CopyObject { .. }, .. })
        });
        add_foreign_object(job, target);
        job.release(copy);
        assert_refused(&job.await_decision(), "holds data of job");
        job.run_steps(3);
        assert_eq!(job.store_id(), old);
        job.settle();
    });
}

/// Known issue: journal/bugs/move-into-another-jobs-store.md. The other job's fence lands just after our closing record.
#[test]
#[should_panic(expected = "the job goes on by itself")]
fn a_job_without_a_store_goes_on_when_another_job_wins_the_race_for_its_first() {
    with_a_store().play(|job| {
        job.run_steps(3);
        let (sequence, mut fence) = job.store().records.last_key_value().map(|(at, it)| (*at, it.clone())).unwrap();
        std::sync::Arc::make_mut(&mut fence.record).job = JobId(7);
        assert!(matches!(job.decide(change_to(None), false), Answer::Done(_)));
        let target = job.new_store();
        job.begin_decision(change_to(Some(target)), false);
        job.run_until("the ledger has the closing record", |job| job.ledger().commit.is_closing);
        job.edit_other_store(target, |store| drop(store.records.insert(sequence, fence)));
        let last = job.committed();
        job.expect_within(secs(30), "the job goes on by itself", |job| job.committed() > last + 3);
    });
}

/// The copy stands for the store of a job that has the same id, and that nobody has moved.
#[test]
fn a_store_that_the_job_has_neither_closed_nor_given_up_is_refused() {
    with_a_store().play(|job| {
        job.run_steps(3);
        let (sibling, second) = (job.clone_store(), job.new_store());
        assert!(matches!(job.decide(change_to(Some(second)), false), Answer::Done(_)));
        assert_refused(&job.decide(change_to(Some(sibling)), false), "hint: choose an empty place");
        job.settle();
    });
}

#[test]
fn a_store_that_was_given_up_is_taken_again_unless_it_has_steps_that_the_job_lacks() {
    for are_steps_lost in [false, true] {
        with_a_store().play(|job| {
            job.run_steps(3);
            if are_steps_lost {
                job.kill_host(2);
                job.run_steps(10);
                (0..2).for_each(|host| job.lose_disk(host));
            }
            let (old, second, outage) = (job.store_id(), job.new_store(), job.stop_store());
            job.kill_coordinator(0);
            job.start_all();
            job.run_for(secs(12));
            assert!(matches!(job.decide(change_to(Some(second)), true), Answer::Done(_)));
            job.end(outage);
            job.run_steps(20);
            let answer = job.decide(change_to(Some(old)), false);
            assert_eq!(matches!(answer, Answer::Refused(_)), are_steps_lost, "{answer:?}");
        });
    }
}

/// The copy stands for the store of another run that has stopped.
#[test]
fn another_runs_store_is_refused_although_the_job_has_given_a_store_up_since() {
    with_a_store().play(|job| {
        job.run_steps(3);
        let (sibling, second) = (job.clone_store(), job.new_store());
        job.stop_store();
        job.run_for(secs(12));
        assert!(matches!(job.decide(change_to(Some(second)), true), Answer::Done(_)));
        let answer = job.decide(change_to(Some(sibling)), false);
        assert!(matches!(answer, Answer::Refused(_)), "another run's store is taken over");
    });
}

/// The job moves to a store that only the coordinator can use. The hosts' disks have cached nothing of an earlier store.
fn move_out_of_the_hosts_reach(job: &mut Script) {
    job.run_steps(3);
    let (had_store, target) = (job.ledger().commit.store.is_some(), job.new_store());
    job.begin_decision(change_to(Some(target)), false);
    job.run_until("the ledger has the closing record", |job| job.ledger().commit.is_closing);
    for host in 0..3 {
        job.remount_store(host);
        if had_store {
            job.damage_disk(host, |disk| disk.pieces.clear());
        }
    }
    job.run_for(secs(3));
    job.interrupt_decision();
    job.run_for(secs(4));
}

#[test]
fn hosts_that_cannot_copy_from_the_store_make_the_command_name_the_way_back() {
    with_a_store().play(|job| {
        move_out_of_the_hosts_reach(job);
        job.begin_decision(change_to(None), false);
        job.run_until_waiting_for("`instep store` with the URL of a store that they can use");
    });
}

#[test]
fn a_first_store_that_the_hosts_cannot_fill_can_be_left_for_none() {
    Setup::default().play(|job| {
        move_out_of_the_hosts_reach(job);
        assert!(matches!(job.decide(change_to(None), false), Answer::Done(_)));
        job.run_steps(3);
    });
}

#[test]
fn one_command_corrects_a_move_to_a_store_that_the_hosts_cannot_use() {
    Setup::default().play(|job| {
        move_out_of_the_hosts_reach(job);
        let third = job.new_store();
        (0..3).for_each(|host| job.mount_next_store(host));
        job.begin_decision(change_to(Some(third)), false);
        job.expect_within(secs(30), "the job has left that store", |job| job.store_id() == third);
        job.run_steps(3);
        job.settle();
    });
}

/// Known issue: journal/bugs/move-out-of-the-hosts-reach.md.
#[test]
#[should_panic(expected = "the job has left that store")]
fn one_command_leaves_a_store_that_the_hosts_cannot_copy_from() {
    with_a_store().play(|job| {
        move_out_of_the_hosts_reach(job);
        job.begin_decision(change_to(None), false);
        job.expect_within(secs(30), "the job has left that store", |job| job.ledger().commit.store.is_none());
    });
}

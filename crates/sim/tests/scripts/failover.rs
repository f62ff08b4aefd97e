//! One leader takes over from another.

use instep_protocol::coordinator::{StoreAnswer, StoreRequest};
use instep_protocol::local::Finish;
use instep_protocol::message::{Answer, DecisionKind};
use instep_sim::script::{Awaited, Hold, Node, Request, Script, Setup, ms, secs};

#[test]
fn the_late_commit_record_of_a_dead_leader_is_fenced() {
    Setup { coordinators: 2, store: true, ..Setup::default() }.play(|job| {
        let record = job.intercept("a commit record", |request| {
            matches!(request, Request::Store { request: StoreRequest::CreateRecord { .. }, .. })
        });
        job.kill_coordinator(job.leader().unwrap());
        job.run_steps(1);
        job.release(record);
        assert_eq!(job.count("commit records that were fenced"), 1);
        job.settle();
    });
}

#[test]
fn a_job_whose_disks_are_all_lost_waits_for_its_operator() {
    Setup::default().play(|job| {
        job.run_until_committed(5);
        job.black_out();
        (0..3).for_each(|host| job.lose_disk(host));
        job.start_all();
        job.run_until_waiting_for("instep recover");
        let last = job.committed();
        job.expect_throughout(secs(30), "nothing is committed", |job| job.committed() == last);
        assert!(matches!(job.decide(DecisionKind::Recover, true), Answer::Done(_)));
        job.settle();
    });
}

/// Restarts the coordinator, and damages its fence before it has heard that the store took it. Returns that answer's
/// hold, and the fence's number.
fn damage_next_fence(job: &mut Script) -> (Hold, u64) {
    job.run_steps(3);
    job.kill_coordinator(0);
    job.start_coordinator(0);
    let fence = job.intercept("the fence", |request| {
        matches!(request, Request::Store { request: StoreRequest::CreateRecord { .. }, .. })
    });
    job.release(fence);
    let number = *job.store().records.keys().last().unwrap();
    let answer = job.intercept("its answer", |it| matches!(it, Request::StoreAnswer { answer: StoreAnswer::Done, .. }));
    job.damage_record(number);
    (answer, number)
}

/// Nothing shows that the damaged record was a fence, so the job waits. The operator's command costs no step.
fn pass_over_the_damaged_record(job: &mut Script) {
    job.run_until_it_awaits(Awaited::DamagedRecord);
    let committed = job.committed();
    assert!(matches!(job.decide(DecisionKind::Recover, true), Answer::Done(_)));
    assert!(job.ledger().commit.step.0 >= committed);
}

#[test]
fn a_fence_that_cannot_be_read_is_never_deleted() {
    Setup { store: true, ..Setup::default() }.play(|job| {
        let (_, number) = damage_next_fence(job);
        job.kill_coordinator(0);
        job.start_coordinator(0);
        pass_over_the_damaged_record(job);
        job.run_until("later records are deleted", |job| {
            job.store().records.keys().any(|other| *other > number + 3)
                && !job.store().records.contains_key(&(number + 3))
        });
        assert!(job.store().records.contains_key(&number));
        job.settle();
    });
}

#[test]
fn a_term_makes_only_one_fence() {
    Setup { store: true, ..Setup::default() }.play(|job| {
        let (answer, number) = damage_next_fence(job);
        let term = job.store().records[&number].record.id.term;
        // The leader repeats its put, and finds the number taken by something that it can't read.
        job.fail_answers(answer);
        pass_over_the_damaged_record(job);
        job.run_steps(3);
        assert!(job.ledger().commit.id.term > term);
        job.settle();
    });
}

#[test]
fn unsaved_steps_are_kept_for_a_host_that_has_yet_to_dial_the_new_leader() {
    Setup { hosts: 1, spares: 1, late_hosts: 1, store: true, ..Setup::default() }.play(|job| {
        job.run_steps(10);
        let records =
            job.hold(|request| matches!(request, Request::Store { request: StoreRequest::CreateRecord { .. }, .. }));
        job.run_until("a step is agreed and not committed", |job| !job.ledger().pending.is_empty());
        job.run_for(ms(700));
        let step = job.ledger().pending[0].clone();
        // The member takes seconds to notice. The spare, which has the step too, dials at once and then dies.
        job.power_off_coordinator(0);
        job.discard(records);
        job.reset_links(1);
        let (started, slow_dial) = (job.now(), job.cut(&[Node::Host(0)], &[Node::Coordinator(0)]));
        job.start_coordinator(0);
        let term = job.ledger().commit.id.term;
        job.run_until("the new term has begun", |job| job.ledger().commit.id.term > term);
        job.kill_host(1);
        job.cut(&[Node::Host(2)], &[Node::Host(0)]);
        job.start_host(2);
        job.run_until("a host's 3.5 s are nearly over", |job| job.now() > started + ms(3_300));
        job.end(slow_dial);
        job.run_until_committed(step.step.0);
        assert_eq!(job.ledger().commit.logged(step.step).map(|it| it.attempt), Some(step.attempt));
        assert_eq!(job.count("turns refused") + job.count("reloads after steps were given up"), 0);
        job.settle();
    });
}

#[test]
fn a_fence_that_the_ledger_lacks_is_known_as_its_own_after_many_restarts() {
    Setup { store: true, takeover_wait: secs(10), timings: 1, ..Setup::default() }.play(|job| {
        job.kill_coordinator(0);
        job.start_coordinator(0);
        let term = job.ledger().commit.id.term;
        job.run_until("the fence is in the store", |job| {
            job.store().records.values().any(|slot| slot.record.id.term > term)
        });
        let outage = job.stop_store();
        for _ in 0..50 {
            job.kill_coordinator(0);
            job.start_coordinator(0);
            job.run_for(ms(20));
        }
        job.end(outage);
        job.expect_within(secs(5), "a term begins", |job| job.ledger().commit.id.term > term);
        job.settle();
    });
}

fn like_the_main_job() -> Setup {
    let setup = Setup { hosts: 6, coordinators: 3, store: true, store_delay: ms(50), ..Setup::default() };
    Setup { finish: Finish::Advance, compute: ms(300), steady: true, fixed_pace: true, timings: 8, ..setup }
}

#[test]
fn a_leader_that_has_exited_is_replaced_without_the_usual_wait() {
    like_the_main_job().play(|job| {
        job.run_for(secs(3));
        let term = job.ledger().term;
        job.kill_coordinator(job.leader().unwrap());
        job.expect_within(ms(350), "a standby has claimed the office", |job| job.ledger().term > term);
        job.settle();
    });
}

#[test]
fn the_successor_of_a_silent_leader_has_read_the_store_when_it_claims_the_office() {
    like_the_main_job().play(|job| {
        job.run_for(secs(3));
        let old = job.leader().unwrap();
        job.power_off_coordinator(old);
        let claims = job.hold(move |it| matches!(it, Request::Append { coordinator, .. } if coordinator != old));
        job.run_until("a standby claims the office", |job| job.is_holding(claims));
        job.hold(|it| matches!(it, Request::Store { request: StoreRequest::GetRecord(_), .. }));
        job.release(claims);
        job.intercept("the fence", |it| {
            matches!(it, Request::Store { request: StoreRequest::CreateRecord { .. }, .. })
        });
    });
}

#[test]
fn a_leader_whose_links_are_all_reset_keeps_its_office() {
    like_the_main_job().play(|job| {
        job.run_for(secs(3));
        let term = job.ledger().term;
        let pause = job.pause_coordinator(job.leader().unwrap());
        (0..6).for_each(|host| job.reset_links(host));
        job.run_for(ms(350));
        job.end(pause);
        job.run_steps(10);
        assert_eq!(job.ledger().term, term);
    });
}

#[test]
fn an_election_in_etcd_does_not_make_the_lost_leaders_last_entry_count_as_late() {
    Setup { coordinators: 3, store: true, steady: true, ..Setup::default() }.play(|job| {
        job.run_for(secs(10));
        let agreed = job.ledger().agreed;
        job.run_until("the ledger has a new step", |job| job.ledger().agreed > agreed);
        let claims = job.ledger().claims.clone();
        job.power_off_coordinator(job.leader().unwrap());
        let election = job.stop_ledger();
        job.run_for(ms(900));
        job.end(election);
        job.expect_within(ms(1_500), "a standby claims the office", |job| job.ledger().claims != claims);
        job.run_steps(3);
    });
}

//! An operator's commands while a leader is starting, and above all while it waits for hosts that have all gone.

use instep_protocol::coordinator::StoreRequest;
use instep_protocol::local::Finish;
use instep_protocol::message::{Answer, Command, DecisionKind};
use instep_sim::script::{Awaited, Node, Ongoing, Request, Script, Setup, ms, secs};

/// Plays a script in which a new leader hears no host, and the ledger has steps that are agreed and not committed.
fn play(script: impl Fn(&mut Script, Ongoing)) {
    Setup { store: true, finish: Finish::Advance, ..Setup::default() }.play(|job| {
        job.run_steps(3);
        let puts = job.hold(|request| matches!(request, Request::Put { .. }));
        job.run_until("steps are only agreed", |job| job.ledger().pending.len() >= 4);
        job.kill_coordinator(0);
        let cut = job.cut(&[Node::Coordinator(0)], &[Node::Host(0), Node::Host(1), Node::Host(2)]);
        job.release(puts);
        job.start_coordinator(0);
        job.run_until_it_awaits(Awaited::AgreedStep);
        job.run_for(secs(5));
        script(job, cut);
    });
}

#[test]
fn an_export_is_answered_and_leaves_the_wait_as_it_is() {
    play(|job, _| {
        let answer = job.ask(Command::Snapshot);
        assert!(matches!(&answer, Answer::Snapshot { record, .. } if *record == job.ledger().commit), "{answer:?}");
        job.expect_throughout(secs(5), "the leader waits", |job| job.status().recovering);
        job.settle();
    });
}

#[test]
fn a_resize_is_carried_out_and_the_agreed_steps_are_kept_for_hosts_that_return() {
    play(|job, cut| {
        let (agreed, loads) = (job.ledger().agreed, job.count("snapshots loaded"));
        let resize = || Command::Resize { min_workers: Some(2), max_workers: None };
        assert!(matches!(job.ask(resize()), Answer::Waiting(_)));
        job.run_for(ms(500));
        assert!(matches!(job.ask(resize()), Answer::Pending(_)));
        job.run_until("the limit is changed", |job| job.ledger().limits.min_workers == 2);
        assert_eq!(job.ledger().agreed, agreed);
        job.end(cut);
        job.run_until_committed(agreed.0 + 3);
        assert_eq!(job.count("snapshots loaded"), loads);
        job.settle();
    });
}

#[test]
fn the_job_is_recovered_or_moved_and_new_hosts_go_on() {
    for is_moved in [false, true] {
        play(|job, cut| {
            (0..3).for_each(|host| job.lose_disk(host));
            job.end(cut);
            let committed = job.ledger().commit.step;
            let kind = if is_moved { DecisionKind::Store(Some(job.new_store().url())) } else { DecisionKind::Recover };
            let answer = job.decide(kind, !is_moved);
            assert!(matches!(answer, Answer::Done(_)) && job.ledger().commit.step == committed, "{answer:?}");
            job.settle();
        });
    }
}

#[test]
fn a_leader_that_is_reading_the_store_refuses_no_command() {
    Setup { store: true, ..Setup::default() }.play(|job| {
        job.kill_coordinator(0);
        job.start_coordinator(0);
        job.intercept("a listing", |it| matches!(it, Request::Store { request: StoreRequest::ListRecords, .. }));
        for command in [Command::Evict("m0".into()), Command::Stop, Command::Snapshot] {
            assert!(matches!(job.ask(command), Answer::Waiting(_)));
        }
        job.settle();
    });
}

#[test]
fn an_export_is_never_refused_while_a_new_leader_commits_its_fence() {
    for store in [false, true] {
        Setup { store, ..Setup::default() }.play(|job| {
            job.run_steps(3);
            job.kill_coordinator(0);
            job.start_coordinator(0);
            job.run_until("it has claimed the office", |job| job.leader().is_some());
            for _ in 0..10_000 {
                match job.ask(Command::Snapshot) {
                    Answer::Refused(why) => panic!("{why}"),
                    Answer::Snapshot { .. } if job.status().leading => return job.settle(),
                    _ => job.run_for(secs(1) / 1_000),
                }
            }
            panic!("the export is never answered");
        });
    }
}

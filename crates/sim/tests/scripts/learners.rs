//! Learners that hold the only copy of a step, or that need what nobody has.

use instep_protocol::Step;
use instep_protocol::job_state::Item;
use instep_protocol::local::Finish;
use instep_protocol::message::ToLeader;
use instep_sim::script::{LedgerBackup, Request, Script, Setup, ms, secs};

/// Leaves a learner alone with an old snapshot. The newest snapshot is lost, and so is one step in the middle of the log.
fn strand_a_learner(job: &mut Script) {
    let fetches = job.hold(|request| matches!(request, Request::Fetch { host: 1 }));
    let old = job.snapshot().expect("the job runs");
    job.run_until_committed(old + 4);
    job.start_host(1);
    job.run_until("there is a newer snapshot", |job| job.snapshot() > Some(old));
    job.lose_disk(0);
    let commit = job.ledger().commit.clone();
    let newest = commit.snapshot.as_ref().expect("it has one").step;
    let is_lost = |step| step == newest || step == Step(old + 2);
    let lost = Vec::from_iter(commit.needed().filter(|it| is_lost(it.key.step)).map(|it| it.object));
    let gap = commit.segment_of(Step(old + 2)).expect("the log is kept for the learner");
    let lost = Vec::from_iter(lost.into_iter().chain(gap.locations().map(|it| it.object)));
    job.damage_store(|store| store.objects.retain(|name, _| !lost.contains(name)));
    job.release(fetches);
    job.run_for(secs(6));
    assert_eq!(job.applied_on(1), [Step(old + 1)]);
}

fn with_a_late_host() -> Setup {
    Setup { hosts: 1, late_hosts: 1, store: true, state_bytes: 32, compute: ms(200), ..Setup::default() }
}

#[test]
fn a_learner_that_tries_the_log_and_a_snapshot_in_turn_downloads_nothing_twice() {
    with_a_late_host().play(|job| {
        strand_a_learner(job);
        let bytes = job.count("bytes downloaded");
        job.expect_throughout(secs(10), "nothing more is downloaded", |job| job.count("bytes downloaded") == bytes);
    });
}

#[test]
fn a_job_whose_learner_can_get_neither_the_log_nor_a_snapshot_keeps_asking_for_its_operator() {
    with_a_late_host().play(|job| {
        strand_a_learner(job);
        job.settle_with_operator();
    });
}

fn advancing_with_a_spare() -> Setup {
    Setup { hosts: 1, spares: 1, store: true, finish: Finish::Advance, ..Setup::default() }
}

fn run_until_the_spare_follows(job: &mut Script) {
    job.run_until("the spare has caught up", |job| job.applied_on(1) == [job.ledger().agreed]);
    job.run_steps(3);
}

#[test]
fn a_learner_is_not_given_a_step_that_arrives_after_its_host_has_told_a_starting_leader_what_it_holds() {
    advancing_with_a_spare().play(|job| {
        run_until_the_spare_follows(job);
        let puts = job.hold(|request| matches!(request, Request::Put { .. }));
        let fetches = job.hold(|request| matches!(request, Request::Fetch { host: 1 }));
        job.run_until("a step waits to be saved", |job| job.ledger().pending.len() > 2);
        job.kill_coordinator(0);
        let store = job.hold(|request| matches!(request, Request::Store { .. }));
        job.run_for(ms(100));
        job.start_coordinator(0);
        job.run_for(ms(4_300));
        job.release(fetches);
        job.run_for(ms(200));
        job.kill_host(0);
        job.discard(puts);
        job.release(store);
        let loads = job.count("snapshots loaded");
        job.run_steps(3);
        assert_eq!(job.count("snapshots loaded"), loads);
        job.settle();
    });
}

#[test]
fn a_host_that_made_the_starting_leader_no_promise_holds_late_steps_back_until_it_hears_its_own() {
    advancing_with_a_spare().play(|job| {
        run_until_the_spare_follows(job);
        job.hold(|request| matches!(request, Request::Put { .. }));
        let fetches = job.hold(|request| matches!(request, Request::Fetch { host: 1 }));
        job.run_until("a step waits to be saved", |job| job.ledger().pending.len() > 2);
        let pause = job.pause_coordinator(0);
        let rival = job.start_rival(LedgerBackup::EMPTY);
        job.intercept("an answer without a promise", |request| {
            matches!(request, Request::ToCoordinator { host: 1, message: ToLeader::Inventory(it), .. } if it.promised != it.asked)
        });
        let last = job.applied_on(1)[0].max(job.ledger().commit.step);
        job.release(fetches);
        job.expect_throughout(ms(200), "the learner gets no unsaved step", |job| job.applied_on(1)[0] <= last);
        job.kill_coordinator(rival);
        job.end(pause);
        job.run_until("it gets them", |job| job.applied_on(1)[0] > last);
        job.settle();
    });
}

#[test]
fn a_starting_leader_waits_for_a_learner_that_holds_agreed_steps_and_is_no_witness() {
    advancing_with_a_spare().play(|job| {
        run_until_the_spare_follows(job);
        job.fill_disk(1);
        job.run_until("the spare is no witness", |job| {
            job.ledger().commit.quorums.all().all(|set| !set.contains(&job.disk_id(1)))
        });
        let puts = job.hold(|request| matches!(request, Request::Put { .. }));
        job.run_until("the spare has applied unsaved steps", |job| {
            job.ledger().pending.len() > 2 && job.applied_on(1) == [job.ledger().agreed]
        });
        let (agreed, term) = (job.ledger().agreed, job.ledger().term);
        job.power_off_coordinator(0);
        job.kill_host(0);
        job.discard(puts);
        job.start_all();
        job.run_until("a term begins", |job| job.ledger().term > term && !job.ledger().recovering);
        assert!(job.ledger().agreed >= agreed);
        job.settle();
    });
}

#[test]
fn a_leader_that_wakes_from_a_pause_waits_for_a_learner_that_no_record_names() {
    Setup { hosts: 1, late_hosts: 1, store: true, finish: Finish::Advance, ..Setup::default() }.play(|job| {
        job.run_for(secs(4));
        let puts = job.hold(|request| matches!(request, Request::Put { .. }));
        job.run_until("steps wait to be saved", |job| job.ledger().pending.len() > 2);
        job.hang_worker(0, 0);
        job.run_for(ms(1_200));
        job.fill_disk(1);
        job.start_host(1);
        job.run_until("the learner has them", |job| job.applied_on(1) == [job.ledger().agreed]);
        job.run_for(secs(1));
        assert!(job.ledger().commit.quorums.all().all(|set| !set.contains(&job.disk_id(1))));
        let (agreed, term) = (job.ledger().agreed, job.ledger().term);
        let pause = job.pause_coordinator(0);
        job.power_off_host(0);
        job.discard(puts);
        job.start_host(0);
        job.run_for(secs(5));
        let answers = job.hold(|request| matches!(request, Request::ToCoordinator { host: 1, .. }));
        job.end(pause);
        job.run_until("it recovers", |job| job.status().recovering);
        job.run_for(ms(700));
        job.release(answers);
        job.run_until("a term begins", |job| job.ledger().term > term && !job.ledger().recovering);
        assert!(job.ledger().agreed >= agreed);
    });
}

#[test]
fn a_learner_that_has_notice_and_waits_for_a_commit_is_not_admitted() {
    advancing_with_a_spare().play(|job| {
        run_until_the_spare_follows(job);
        job.hold(|request| matches!(request, Request::Put { .. }));
        job.run_until("the spare has applied unsaved steps", |job| {
            job.ledger().pending.len() > 2 && job.applied_on(1) == [job.ledger().agreed]
        });
        job.give_worker_notice(1, 0);
        job.run_for(ms(10));
        job.kill_host(0);
        job.expect_throughout(secs(1), "it is no member", |job| {
            job.ledger().membership.hosts.iter().all(|crew| crew.host.id.disk != job.disk_id(1))
        });
    });
}

#[test]
fn a_host_does_not_linger_for_a_learner_that_needs_what_no_host_has() {
    Setup { last_step: Some(10), ..Setup::default() }.play(|job| {
        job.run_until("the job has finished", |job| job.ledger().finished);
        (0..3).for_each(|host| job.lose_disk(host));
        job.start_host(0);
        job.run_for(secs(7));
        job.start_host(1);
        job.expect_within(secs(6), "the first host has exited", |job| !job.is_running(0));
    });
}

#[test]
fn the_only_worker_with_the_state_is_admitted_without_waiting_for_others_that_can_get_none() {
    let one_machine = Setup { hosts: 1, workers_per_host: 2, embedded: true, store: true, ..Setup::default() };
    one_machine.play(|job| {
        job.run_steps(5);
        job.make_step_aside(0, 0, secs(3));
        job.run_until("it has stepped aside", |job| job.ledger().membership.len() == 1);
        job.hang_worker(0, 1);
        job.run_for(ms(500));
        job.damage_store(|store| store.objects.retain(|name, _| name.step > Step(0)));
        job.damage_disk(0, |disk| disk.pieces.retain(|key, _| key.step > Step(0)));
        job.kill_worker(0, 1);
        let last = job.committed();
        job.expect_within(secs(15), "the job goes on", |job| job.committed() > last + 1);
    });
}

#[test]
fn a_learner_keeps_its_replay_when_the_unsaved_steps_after_it_are_given_up() {
    Setup { hosts: 1, finish: Finish::Advance, ..Setup::default() }.play(|job| {
        job.run_until("the log has three steps", |job| job.snapshot().is_some_and(|step| job.committed() >= step + 3));
        let writes = job.hold(|request| matches!(request, Request::WritePieces { .. }));
        job.run_until("two steps are unsaved", |job| job.ledger().agreed.0 >= job.committed() + 2);
        job.kill_host(0);
        job.discard(writes);
        let checkpoint = job.hold(|request| matches!(request, Request::Append { item: Item::Checkpoint(_), .. }));
        let loads = job.count("snapshots loaded");
        job.start_host(0);
        job.run_until("the log is replayed", |job| job.applied_on(0).iter().any(|step| step.0 == job.committed()));
        job.release(checkpoint);
        job.run_steps(3);
        assert_eq!(job.count("snapshots loaded"), loads + 1);
        job.settle();
    });
}

/// A step that ends with `commit` is committed before it is applied, so only the next step has the hash of its result.
#[test]
fn a_learner_keeps_its_replay_when_the_only_step_that_could_check_it_is_given_up() {
    Setup { hosts: 1, commits_one_in: Some(2), steady: true, ..Setup::default() }.play(|job| {
        job.run_until("an advanced step follows a record without the result's hash", |job| {
            let (ledger, commit) = (job.ledger(), &job.ledger().commit);
            let Some(last) = ledger.step(commit.step) else { return false };
            job.snapshot().is_some_and(|step| step + 2 < commit.step.0)
                && commit.result_hash.is_none_or(|saved| saved.attempt != last.attempt)
                && ledger.step(commit.step.next()).is_some_and(|next| next.finishes.advance)
        });
        let (committed, loads) = (job.ledger().commit.step, job.count("snapshots loaded"));
        let writes = job.hold(|request| matches!(request, Request::WritePieces { .. }));
        job.run_for(ms(20));
        job.kill_host(0);
        job.discard(writes);
        let checkpoint = job.hold(|request| matches!(request, Request::Append { item: Item::Checkpoint(_), .. }));
        job.start_host(0);
        job.run_until("the log is replayed", |job| job.applied_on(0) == [committed]);
        job.release(checkpoint);
        job.run_steps(3);
        assert_eq!(job.count("snapshots loaded"), loads + 1);
        job.settle();
    });
}

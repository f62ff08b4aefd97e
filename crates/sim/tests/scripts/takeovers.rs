//! Takeovers during which the store or the ledger loses something.

use instep_protocol::coordinator::{StoreAnswer, StoreRequest};
use instep_protocol::job_state::{Body, Item};
use instep_protocol::message::{Answer, DecisionKind, ToLeader};
use instep_sim::script::{Hold, LedgerBackup, Node, Request, Script, Setup, ms, secs};

/// A pause of a second or two is far shorter than a leader on another ledger would wait.
fn with_a_standby() -> Setup {
    Setup { coordinators: 2, store: true, takeover_wait: secs(10), ..Setup::default() }
}

fn intercept_agreement(job: &mut Script) -> Hold {
    job.intercept("a step's entry", |request| {
        matches!(request, Request::Append { item: Item::Entry(entry), .. } if matches!(entry.body, Body::Agree { .. }))
    })
}

/// Keeps back every commit record of this coordinator but its fence.
fn hold_records_after_fence(job: &mut Script, of: usize) -> Hold {
    job.hold(move |request| match request {
        Request::Store { coordinator, request: StoreRequest::CreateRecord { sequence, record } } => {
            coordinator == of && *sequence != record.lineage.current().sequence
        }
        _ => false,
    })
}

/// Keeps the hosts from telling a leader that it is deposed, as a slow network would.
fn hold_vetoes(job: &mut Script) -> Hold {
    job.hold(|request| matches!(request, Request::ToCoordinator { message: ToLeader::Ahead, .. }))
}

fn newest_number(job: &Script) -> u64 {
    *job.store().records.keys().last().unwrap()
}

#[test]
fn a_leader_that_wakes_commits_nothing_in_the_place_of_a_lost_fence() {
    with_a_standby().play(|job| {
        let (first, agreement) = (job.leader().unwrap(), intercept_agreement(job));
        let (ledger, pause) = (job.back_up_ledger(), job.pause_coordinator(first));
        job.run_steps(3);
        let fence = job.ledger().commit.lineage.current().sequence;
        job.kill_coordinator(1 - first);
        job.damage_store(|store| drop(store.records.remove(&fence)));
        job.restore_ledger(ledger);
        job.release(agreement);
        hold_vetoes(job);
        job.end(pause);
        job.expect_throughout(secs(1), "the fence's place is empty", |job| !job.store().records.contains_key(&fence));
        job.settle();
    });
}

#[test]
fn a_leader_that_wakes_notices_that_a_fence_has_replaced_its_last_record() {
    with_a_standby().play(|job| {
        let first = job.leader().unwrap();
        let agreement = intercept_agreement(job);
        job.release(agreement);
        let before = newest_number(job);
        let answer = job.hold(|request| matches!(request, Request::StoreAnswer { answer: StoreAnswer::Done, .. }));
        job.run_until("the record is put", |job| newest_number(job) > before && job.is_holding(answer));
        let (ledger, pause) = (job.back_up_ledger(), job.pause_coordinator(first));
        job.release(answer);
        let lost = job.store().records[&newest_number(job)].record.id;
        job.lose_newest_record();

        let records = hold_records_after_fence(job, 1 - first);
        job.run_until("the standby has fenced the store", |job| job.ledger().commit.id.term > lost.term);
        job.kill_coordinator(1 - first);
        job.discard(records);
        job.restore_ledger(ledger);
        hold_vetoes(job);
        job.end(pause);
        job.expect_throughout(secs(1), "the lost record is not committed", |job| job.ledger().commit.id != lost);
        job.settle();
    });
}

#[test]
fn a_record_that_lands_in_the_place_of_a_lost_fence_is_not_adopted() {
    Setup { coordinators: 1, etcd: true, ..with_a_standby() }.play(|job| {
        let agreement = intercept_agreement(job);
        let (copy, pause, last) = (job.back_up_ledger(), job.pause_coordinator(0), newest_number(job));
        let records = hold_records_after_fence(job, job.rival());
        let rival = job.start_rival(copy);
        job.run_until("the hosts have run the step again under the rival", |job| job.is_holding(records));
        job.kill_coordinator(rival);
        job.discard(records);
        job.lose_newest_record();

        let late = hold_records_after_fence(job, 0);
        job.release(agreement);
        job.end(pause);
        job.run_until("the first leader has stepped down", |job| job.has_logged("knows of a later term"));
        job.release(late);
        assert_eq!(job.store().records[&(last + 1)].record.id.term, job.ledger().commit.id.term);
        job.settle();
    });
}

#[test]
fn a_new_ledger_waits_for_the_last_leader_although_every_record_is_damaged() {
    Setup { store: true, takeover_wait: secs(5), ..Setup::default() }.play(|job| {
        job.kill_coordinator(0);
        job.run_for(ms(500));
        job.damage_store(|store| store.records.values_mut().for_each(|slot| slot.is_damaged = true));
        job.restore_ledger(LedgerBackup::EMPTY);
        job.start_coordinator(0);
        let last = newest_number(job);
        // The command overrules the damage, and not the wait for the last leader.
        let committed = job.committed();
        job.begin_decision(DecisionKind::Recover, true);
        job.expect_throughout(secs(5), "the store is not fenced", |job| newest_number(job) == last);
        assert!(matches!(job.await_decision(), Answer::Done(_)));
        assert!(job.ledger().commit.step.0 >= committed);
        job.settle();
    });
}

#[test]
fn the_epochs_of_a_fence_that_is_damaged_are_not_used_again() {
    Setup { store: true, ..Setup::default() }.play(|job| {
        job.run_steps(2);
        job.black_out();
        job.run_until_requests_land();
        let ours = job.ledger().commit.id.sequence;
        job.damage_store(|store| drop(store.records.split_off(&ours)));
        let records = hold_records_after_fence(job, job.stray_coordinator());
        let stray = job.start_stray_run();
        job.run_until("the stray run has computed a step", |job| {
            job.is_holding(records) && job.status_of(job.stray_coordinator()).is_some_and(|it| !it.steps.is_empty())
        });
        job.kill_host(stray);
        job.discard(records);
        job.damage_record(ours);
        job.settle();
    });
}

#[test]
fn the_epochs_of_a_fence_that_is_lost_below_a_damaged_record_are_not_used_again() {
    Setup { store: true, cold: true, ..Setup::default() }.play(|job| {
        job.start_coordinator(0);
        job.decide(DecisionKind::Init, false);
        job.run_until("there is a second record", |job| job.ledger().commit.id.sequence == 2);
        let (store, created) = (job.back_up_store(), job.back_up_ledger());
        job.kill_coordinator(0);

        // A leader that finds the newest record damaged skips ahead, and its members compute a step.
        job.damage_record(2);
        let agreement = job.hold(|request| {
            matches!(request, Request::Append { item: Item::Entry(entry), .. } if matches!(entry.body, Body::Agree { .. }))
        });
        job.start_all();
        job.run_until("a step is computed", |job| job.is_holding(agreement));
        job.black_out();
        job.discard(agreement);
        (0..3).for_each(|host| job.lose_disk(host));
        job.run_for(ms(500));

        let newest = newest_number(job);
        job.damage_record(newest);
        job.damage_store(|now| {
            now.records.retain(|number, _| *number == newest);
            now.records.extend(store.contents().records.clone());
        });
        job.restore_ledger(created);
        job.settle_with_operator();
    });
}

#[test]
fn a_spare_with_the_state_replaces_a_newcomer_that_cannot_get_it() {
    Setup { hosts: 1, spares: 2, copies: 1, ..Setup::default() }.play(|job| {
        job.run_steps(10);
        let has_step = |job: &Script, host, step| job.applied_on(host).iter().any(|applied| applied.0 == step);
        job.run_until("both spares are up to date", |job| (1..3).all(|host| has_step(job, host, job.committed())));
        job.cut(&[Node::Host(1)], &[Node::Host(0), Node::Host(2)]);
        // It would not be admitted once a fetch had failed.
        let fetches = job.hold(|request| matches!(request, Request::Fetch { host: 1 }));
        let last = job.committed() + 1;
        job.run_until("only the second spare has the next step", |job| has_step(job, 2, last));
        job.lose_disk(0);
        job.run_until("the first spare is admitted", |job| {
            job.ledger().membership.hosts.iter().any(|crew| crew.host.id.disk == job.disk_id(1))
        });
        job.release(fetches);
        job.expect_within(secs(30), "the job goes on", |job| job.committed() > last);
        job.settle();
    });
}

#[test]
fn a_step_is_not_refused_for_a_fence_that_no_disk_has() {
    Setup { hosts: 1, etcd: true, ..Setup::default() }.play(|job| {
        let agreement = intercept_agreement(job);
        let copy = job.back_up_ledger();
        let news = job.hold(|request| matches!(request, Request::ToHost { coordinator: 0, .. }));
        job.release(agreement);
        let step = job.committed() + 1;
        job.run_until("the ledger has the step's record", |job| job.ledger().commit.step.0 == step);

        let fence = job.hold(|request| matches!(request, Request::WriteRecord { .. }));
        job.start_rival(copy);
        job.run_until("the host follows the rival", |job| job.is_holding(fence));
        job.run_for(ms(300));
        job.black_out();
        job.discard(news);
        job.discard(fence);
        job.settle();
    });
}

#[test]
fn a_leader_whose_ledger_stalled_commits_nothing_in_the_place_of_a_lost_fence() {
    Setup { coordinators: 1, etcd: true, ..with_a_standby() }.play(|job| {
        let agreement = intercept_agreement(job);
        let (copy, fence) = (job.back_up_ledger(), newest_number(job) + 1);
        let stall = job.cut(&[Node::Coordinator(0)], &[Node::Ledger]);
        let rival = job.start_rival(copy);
        job.run_steps(3);
        job.run_for(ms(600));
        job.kill_coordinator(rival);
        job.damage_store(|store| drop(store.records.remove(&fence)));
        hold_vetoes(job);
        job.end(stall);
        job.release(agreement);
        job.expect_throughout(secs(1), "the fence's place is empty", |job| !job.store().records.contains_key(&fence));
        job.settle();
    });
}

#[test]
fn a_stray_run_that_cannot_know_of_a_lost_record_is_a_known_limit() {
    Setup { store: true, ..Setup::default() }.play(|job| {
        job.run_steps(2);
        job.black_out();
        job.run_until_requests_land();
        let (ours, step) = (job.ledger().commit.id.sequence, job.committed());
        job.damage_store(|store| drop(store.records.split_off(&ours)));
        job.allow_excused_fork();
        job.start_stray_run();
        let fence = job.intercept("the stray run's fence", |request| {
            matches!(request, Request::Store { request: StoreRequest::CreateRecord { .. }, .. })
        });
        // What happens to the store after the leader has listed it can't have told the leader anything.
        job.lose_newest_record();
        job.release(fence);
        job.run_until("the step is committed again", |job| job.excuse().is_some() || job.committed() > step);
        assert_eq!(job.excuse(), Some("excused: a store rolled back, and no witness there"));
    });
}

#[test]
fn a_store_that_lacks_the_ledgers_record_is_not_believed() {
    Setup { store: true, late_hosts: 1, ..Setup::default() }.play(|job| {
        let store = job.back_up_store();
        job.run_steps(1);
        let ledger = job.back_up_ledger();
        job.run_steps(2);
        job.black_out();
        job.run_until_requests_land();
        job.damage_store(|now| now.records.clone_from(&store.contents().records));
        job.restore_ledger(ledger);
        // No limit covers this, so the oracle must object if the new host takes a step.
        job.allow_excused_fork();
        job.start_coordinator(0);
        job.start_host(3);
        job.run_for(secs(15));
        job.settle();
    });
}

#[test]
fn a_slow_record_that_lands_in_the_place_of_a_lost_fence_is_not_committed() {
    Setup { store: true, ..Setup::default() }.play(|job| {
        job.run_steps(2);
        let late = hold_records_after_fence(job, 0);
        job.run_until("a record is on its way", |job| job.is_holding(late));
        let (fence, last) = (newest_number(job) + 1, job.ledger().commit.id);
        job.start_stray_run();
        job.run_until("the stray run has put further records", |job| newest_number(job) > fence + 1);
        job.kill_host(job.stray_host());
        job.damage_store(|store| drop(store.records.remove(&fence)));
        job.release(late);
        let is_uncommitted = |job: &Script| job.ledger().commit.id == last || job.ledger().commit.id.term > last.term;
        job.expect_throughout(secs(2), "the late record is not committed", is_uncommitted);
        job.settle();
    });
}

#[test]
fn a_loss_does_not_cover_the_steps_that_its_own_hosts_have_since_committed_under_a_rival() {
    Setup::default().play(|job| {
        let old = job.back_up_ledger();
        job.run_steps(3);
        job.kill_coordinator(0);
        job.kill_host(2);
        let rival = job.start_rival(job.back_up_ledger());
        let pause = job.pause_coordinator(rival);
        job.restore_ledger(old);
        job.start_coordinator(0);
        job.run_until_waiting_for("more of the last 3 hosts");
        job.run_for(secs(4));
        job.begin_decision(DecisionKind::Recover, true);
        let loss = job.intercept("the loss's fence", |request| {
            matches!(request, Request::Append { coordinator: 0, item: Item::Checkpoint(_) })
        });
        job.interrupt_decision();

        job.end(pause);
        job.run_steps(3);
        job.kill_coordinator(rival);
        job.release(loss);
        job.settle();
    });
}

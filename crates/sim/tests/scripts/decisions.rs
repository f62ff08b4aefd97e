//! An operator's `init`, `recover` and `store`, given at awkward moments. Sweeps found a bug in each of these.

use instep_protocol::Step;
use instep_protocol::coordinator::StoreRequest;
use instep_protocol::job_state::Body;
use instep_protocol::local::Finish;
use instep_protocol::message::{Answer, DecisionKind, ToHost, ToLeader};
use instep_sim::script::{Awaited, LedgerBackup, Node, Request, Script, Setup, StoreContents, ms, secs};

/// The ledger is lost together with the coordinator and host 2, so the new leader waits for that host.
fn lose_ledger_and_a_host(job: &mut Script) {
    job.run_steps(3);
    job.kill_coordinator(0);
    job.kill_host(2);
    job.restore_ledger(LedgerBackup::EMPTY);
    job.start_coordinator(0);
    job.run_until_it_awaits(Awaited::LastHosts { needed: 1, of: 3 });
}

#[track_caller]
fn accept_loss(job: &mut Script) {
    let answer = job.decide(DecisionKind::Recover, true);
    assert!(matches!(answer, Answer::Done(_)), "{answer:?}");
}

#[test]
fn init_is_refused_after_the_hosts_have_answered_and_left() {
    Setup::default().play(|job| {
        job.run_steps(3);
        job.black_out();
        job.restore_ledger(LedgerBackup::EMPTY);
        job.start_coordinator(0);
        job.start_host(0);
        job.run_until_it_awaits(Awaited::LastHosts { needed: 2, of: 3 });
        job.kill_host(0);
        job.run_for(secs(5));
        assert!(matches!(job.decide(DecisionKind::Init, false), Answer::Refused(_)));
        job.settle();
    });
}

#[test]
fn another_job_is_not_adopted_while_a_host_of_ours_is_connected() {
    Setup { late_hosts: 1, ..Setup::default() }.play(|job| {
        job.black_out();
        job.restore_ledger(LedgerBackup::EMPTY);
        job.insert_foreign_disk(3);
        let answer =
            job.hold(|it| matches!(it, Request::ToCoordinator { host: 0, message: ToLeader::Inventory(_), .. }));
        job.start_coordinator(0);
        job.start_host(0);
        job.start_host(3);
        job.expect_throughout(secs(2), "the ledger stays empty", |job| job.ledger().job.is_none());
        assert!(job.awaits(Awaited::OneJob), "the job in a host's greeting is overlooked");
        job.release(answer);
        job.run_until_it_awaits(Awaited::OneJob);
        job.lose_disk(3);
        job.settle();
    });
}

#[test]
fn recover_does_not_wait_for_the_disks_of_dead_members() {
    Setup { late_hosts: 1, ..Setup::default() }.play(|job| {
        job.run_steps(3);
        (0..3).for_each(|host| job.power_off_host(host));
        job.start_host(3);
        job.run_until_waiting_for("instep recover");
        let since = job.now();
        job.decide(DecisionKind::Recover, false);
        assert!(job.now() < since + secs(10), "a disk that is only slow gets 15 s");
        job.settle();
    });
}

#[test]
fn recover_gives_nothing_up_while_the_hosts_follow_another_leader() {
    Setup::default().play(|job| {
        let pause = job.pause_coordinator(0);
        job.run_for(secs(1));
        let rival = job.start_rival(job.back_up_ledger());
        job.run_steps(5);
        job.end(pause);
        job.run_until("the first leader has stepped down", |job| job.status().recovering);
        let generation = job.ledger().commit.id.generation;
        job.begin_decision(DecisionKind::Recover, true);
        job.expect_throughout(secs(20), "no loss is accepted", |job| job.ledger().commit.id.generation == generation);
        assert!(job.awaits(Awaited::OtherLeader));
        job.interrupt_decision();
        job.kill_coordinator(rival);
        job.settle();
    });
}

#[test]
fn a_leader_that_wakes_asks_the_hosts_again_before_it_accepts_a_loss() {
    Setup::default().play(|job| {
        lose_ledger_and_a_host(job);
        let pause = job.pause_coordinator(0);
        let cut = job.cut(&[Node::Coordinator(0)], &[Node::Host(0), Node::Host(1), Node::Host(2)]);
        job.start_host(2);
        let rival = job.start_rival(LedgerBackup::EMPTY);
        job.run_steps(10);
        job.kill_coordinator(rival);
        job.run_for(secs(1));
        job.begin_decision(DecisionKind::Recover, true);
        job.run_for(secs(1));
        job.end(pause);
        job.expect_throughout(secs(1), "the old answers are not used", |job| job.ledger().job.is_none());
        let last = job.committed();
        job.end(cut);
        job.expect_throughout(secs(10), "no step is given up", |job| job.committed() >= last);
        job.settle();
    });
}

#[test]
fn recover_does_not_reuse_what_an_interrupted_command_found() {
    Setup::default().play(|job| {
        job.run_steps(5);
        job.black_out();
        job.restore_ledger(LedgerBackup::EMPTY);
        job.damage_disk(0, |disk| disk.pieces.clear());
        job.start_coordinator(0);
        job.start_host(0);
        job.run_until_it_awaits(Awaited::LastHosts { needed: 2, of: 3 });
        // The first command is still waiting for that disk when it lapses.
        let hang = job.hang_disk(0);
        job.begin_decision(DecisionKind::Recover, false);
        job.run_for(secs(1));
        job.interrupt_decision();
        job.run_for(secs(20));
        job.end(hang);

        job.start_host(1);
        job.run_until_it_awaits(Awaited::LastHosts { needed: 1, of: 3 });
        let last = job.committed();
        accept_loss(job);
        assert!(job.ledger().commit.step.0 >= last, "host 1 has every piece");
        job.settle();
    });
}

#[test]
fn epochs_that_only_lost_records_reserved_are_not_used_again() {
    Setup::default().play(|job| {
        job.run_steps(3);
        job.kill_host(2);
        let old = job.back_up_ledger();
        job.run_steps(3);
        job.kill_coordinator(0);
        job.start_coordinator(0);
        // Each of these is a new epoch, with numbers that host 2 has not heard of.
        for _ in 0..3 {
            job.kill_worker(0, 0);
            job.run_until_members(1);
            job.run_until_members(2);
        }
        job.black_out();
        job.lose_disk(0);
        job.lose_disk(1);
        job.restore_ledger(old);
        job.start_all();
        job.run_until_waiting_for("instep recover");
        accept_loss(job);
        job.settle();
    });
}

#[test]
fn a_replay_whose_check_is_given_up_is_done_again() {
    Setup { hosts: 1, ..Setup::default() }.play(|job| {
        job.run_until("the log has ten steps", |job| job.snapshot().is_some_and(|step| job.committed() >= step + 10));
        job.black_out();
        let lost = Step(job.committed() - 2);
        job.damage_disk(0, |disk| disk.pieces.retain(|key, _| key.step < lost));
        job.start_all();
        job.run_until("the worker has started", |job| !job.applied_on(0).is_empty());
        job.spoil_next_replay(0, 0);
        job.run_until_waiting_for("instep recover");
        accept_loss(job);
        job.run_steps(3);
        assert_eq!(job.count("wrong replays loaded anew"), 1);
        job.settle();
    });
}

#[test]
fn a_fence_that_the_store_keeps_refusing_does_not_shut_the_operator_out() {
    Setup { store: true, ..Setup::default() }.play(|job| {
        job.run_steps(3);
        job.kill_coordinator(0);
        job.start_coordinator(0);
        let fence = job.intercept("the fence", |request| {
            matches!(request, Request::Store { request: StoreRequest::CreateRecord { .. }, .. })
        });
        job.damage_store(|store| *store = StoreContents::default());
        job.release(fence);
        job.run_until_waiting_for("instep store");
        let answer = job.decide(DecisionKind::Store(Some(job.store_id().url())), true);
        assert!(matches!(answer, Answer::Done(_)), "{answer:?}");
        job.settle();
    });
}

#[test]
fn a_new_store_commits_no_agreed_step_before_it_has_a_snapshot() {
    for finish in [Finish::Commit, Finish::Advance] {
        Setup { store: true, finish, ..Setup::default() }.play(|job| {
            job.run_steps(3);
            let records = job
                .hold(|request| matches!(request, Request::Store { request: StoreRequest::CreateRecord { .. }, .. }));
            job.run_until("a step is agreed and not committed", |job| {
                job.is_holding(records) && !job.ledger().pending.is_empty()
            });
            job.kill_coordinator(0);
            job.damage_store(|store| *store = StoreContents::default());
            job.discard(records);
            job.start_coordinator(0);
            job.run_until_waiting_for("instep store");
            let new = job.new_store();
            let answer = job.decide(DecisionKind::Store(Some(new.url())), true);
            assert!(matches!(answer, Answer::Done(_)), "{answer:?}");
            job.settle();
        });
    }
}

#[test]
fn members_that_followed_the_history_that_is_given_up_are_removed() {
    Setup { store: true, ..Setup::default() }.play(|job| {
        job.run_steps(3);
        let (old, last) = (job.back_up_ledger(), job.committed());
        // The store and the ledger get one more step, and no host hears of it.
        let news = job.hold(|request| match request {
            Request::ToHost { coordinator: 0, message: ToHost::Entry(entry), .. } => {
                matches!(entry.body, Body::Agree { .. })
            }
            _ => false,
        });
        job.run_until("the ledger has the next record", |job| job.ledger().commit.step > Step(last));
        job.kill_coordinator(0);
        job.lose_newest_record();
        // The store loses it, and new workers on the same hosts compute it again under a rival.
        (0..3).for_each(|host| job.kill_worker(host, 0));
        job.allow_excused_fork();
        let rival = job.start_rival(old);
        job.run_steps(5);
        job.kill_coordinator(rival);
        job.discard(news);
        job.start_coordinator(0);
        job.run_until_it_awaits(Awaited::OneHistory);
        job.begin_decision(DecisionKind::Recover, true);
        job.run_until("the term has begun", |job| !job.ledger().recovering);
        assert!(job.ledger().membership.is_empty());
        job.settle();
    });
}

/// See journal/bugs/kept-steps-that-a-rival-has-committed.md.
#[test]
fn a_job_goes_on_or_names_a_command_after_a_loss_has_kept_steps_that_a_rival_committed() {
    let setup = Setup { hosts: 1, finish: Finish::Advance, compute: ms(40), disk_delay: ms(100), ..Setup::default() };
    Setup { steady: true, ..setup }.play(|job| {
        let pause = job.pause_coordinator(0);
        job.run_for(secs(1));
        let rival = job.start_rival(job.back_up_ledger());
        job.run_steps(5);
        job.end(pause);
        job.run_until("the first leader has stepped down", |job| job.status().recovering);
        job.begin_decision(DecisionKind::Recover, true);
        job.run_for(secs(1));
        let (generation, pause) = (job.ledger().commit.id.generation, job.pause_host(0));
        job.run_until("a loss is accepted", |job| job.ledger().commit.id.generation > generation);
        job.kill_coordinator(rival);
        job.end(pause);
        job.settle_with_operator();
    });
}

//! Leaving a store, with one more thing going wrong: a slow line, a restart, or a pause.

use instep_protocol::coordinator::{StoreAnswer, StoreRequest};
use instep_protocol::local::Finish;
use instep_protocol::message::{Answer, Command, DecisionKind};
use instep_sim::script::{
    Awaited, Hold, Node, Ongoing, Request, Route, Script, Setup, StoreContents, StoreId, ms, secs,
};

fn with_a_store() -> Setup {
    Setup { store: true, ..Setup::default() }
}

/// The store is emptied while steps are agreed and not committed. Only the members have the state afterwards.
fn lose_everything_saved(job: &mut Script, hosts: usize) {
    job.run_steps(3);
    let records =
        job.hold(|request| matches!(request, Request::Store { request: StoreRequest::CreateRecord { .. }, .. }));
    job.run_until("a step is agreed and not committed", |job| {
        job.is_holding(records) && !job.ledger().pending.is_empty()
    });
    job.run_for(secs(1));
    (0..hosts).for_each(|host| job.damage_disk(host, |disk| disk.pieces.clear()));
    job.damage_store(|store| *store = StoreContents::default());
    job.release(records);
    job.run_until_waiting_for("instep store");
}

/// The command would return only once the new store has a snapshot, so it is interrupted when its fence is committed.
fn give_the_store_up(job: &mut Script, url: String) {
    job.begin_decision(DecisionKind::Store(Some(url)), true);
    job.run_until("the decision is carried out", |job| job.has_logged("decision is carried out"));
    job.interrupt_decision();
}

fn hold_puts(job: &mut Script) -> Hold {
    job.hold(|request| matches!(request, Request::Put { .. }))
}

#[test]
fn members_keep_their_state_when_the_leader_restarts_before_the_new_store_has_a_snapshot() {
    for (finish, mixes_finishes) in [(Finish::Advance, false), (Finish::Commit, false), (Finish::Advance, true)] {
        for coordinators in [1, 2] {
            Setup { hosts: 4, coordinators, finish, mixes_finishes, ..with_a_store() }.play(|job| {
                lose_everything_saved(job, 4);
                let (committed, url) = (job.ledger().commit.step, job.store_id().url());
                let puts = hold_puts(job);
                give_the_store_up(job, url);
                for _ in 0..2 {
                    job.run_for(secs(2));
                    let leader = job.leader().unwrap();
                    job.kill_coordinator(leader);
                    job.start_coordinator(leader);
                    job.run_for(secs(2));
                }
                job.release(puts);
                job.run_until_committed(committed.0 + 20);
                job.settle();
            });
        }
    }
}

#[test]
fn members_that_have_the_only_state_keep_it_through_a_pause() {
    for is_leader_restarted in [false, true] {
        two_members_and_a_newcomer().play(|job| {
            lose_everything_saved(job, 2);
            let (committed, url) = (job.ledger().commit.step, job.store_id().url());
            let puts = hold_puts(job);
            give_the_store_up(job, url);
            let pauses = [0, 1].map(|host| job.pause_host(host));
            job.discard(puts);
            job.start_host(2);
            if is_leader_restarted {
                job.kill_coordinator(0);
                job.start_coordinator(0);
            }
            job.run_for(secs(30));
            pauses.into_iter().for_each(|pause| job.end(pause));
            job.run_until_committed(committed.0 + 20);
            job.settle();
        });
    }
}

/// The store loses its objects while steps are agreed and not committed, and the members' hosts then fall silent.
fn lose_objects_and_pause_members(job: &mut Script, are_caches_lost: bool) -> [Ongoing; 2] {
    job.run_steps(3);
    let puts = hold_puts(job);
    job.run_until("steps are only agreed", |job| job.ledger().pending.len() >= 4);
    for host in (0..2).filter(|_| are_caches_lost) {
        job.damage_disk(host, |disk| disk.pieces.clear());
    }
    job.damage_store(|store| store.objects.clear());
    job.run_until("the loss is noticed", |job| !job.status().stored);
    let pauses = [0, 1].map(|host| job.pause_host(host));
    job.discard(puts);
    pauses
}

fn two_members_and_a_newcomer() -> Setup {
    Setup { hosts: 2, late_hosts: 1, finish: Finish::Advance, ..with_a_store() }
}

#[test]
fn so_they_do_when_the_store_has_only_lost_its_objects() {
    two_members_and_a_newcomer().play(|job| {
        let pauses = lose_objects_and_pause_members(job, true);
        job.start_host(2);
        job.run_for(secs(30));
        pauses.into_iter().for_each(|pause| job.end(pause));
        job.run_steps(20);
        job.settle();
    });
}

/// A starting leader doesn't know that the store has lost objects.
#[test]
fn so_they_do_when_the_leader_restarts_as_well() {
    two_members_and_a_newcomer().play(|job| {
        let pauses = lose_objects_and_pause_members(job, true);
        job.start_host(2);
        job.kill_coordinator(0);
        job.start_coordinator(0);
        job.run_for(secs(30));
        pauses.into_iter().for_each(|pause| job.end(pause));
        job.run_steps(20);
    });
}

#[test]
fn agreed_steps_are_given_up_once_another_worker_has_the_committed_state() {
    Setup { hosts: 2, finish: Finish::Advance, ..with_a_store() }.play(|job| {
        lose_objects_and_pause_members(job, false);
        let committed = job.ledger().commit.step;
        (0..2).for_each(|host| job.kill_host(host));
        job.start_all();
        job.run_until("the job goes on", |job| job.ledger().commit.step.0 > committed.0 + 20);
        job.settle();
    });
}

#[test]
fn a_store_that_can_still_be_read_is_not_given_up_for_older_steps_on_a_disk() {
    with_a_store().play(|job| {
        job.run_steps(3);
        job.kill_host(2);
        job.run_steps(10);
        (0..2).for_each(|host| job.lose_disk(host));
        job.run_for(secs(3));
        let (committed, empty) = (job.committed(), job.new_store());
        job.limit_store(0, false);
        job.kill_coordinator(0);
        job.start_coordinator(0);
        job.start_host(2);
        job.run_for(secs(20));
        let answer = job.decide(DecisionKind::Store(Some(empty.url())), true);
        assert!(matches!(&answer, Answer::Refused(why) if why.contains("can still be read")), "{answer:?}");
        let copy = job.clone_store();
        let answer = job.decide(DecisionKind::Store(Some(copy.url())), true);
        assert!(matches!(answer, Answer::Done(_)) && job.ledger().commit.step.0 >= committed, "{answer:?}");
        job.settle();
    });
}

#[test]
fn a_full_store_that_is_slow_to_answer_is_not_given_up_for_an_empty_one() {
    for is_leader_starting in [false, true] {
        Setup { timings: 8, ..with_a_store() }.play(|job| {
            job.run_steps(5);
            (0..3).for_each(|host| job.lose_disk(host));
            job.run_for(secs(3));
            let empty = job.new_store();
            job.limit_store(0, false);
            job.make_line_thin(Route::Store, 1 << 30, secs(2));
            if is_leader_starting {
                job.kill_coordinator(0);
                job.start_coordinator(0);
            }
            job.run_for(secs(30));
            let answer = job.decide(DecisionKind::Store(Some(empty.url())), true);
            assert!(job.ledger().commit.step.0 >= 5, "{answer:?}");
        });
    }
}

#[test]
fn a_copy_of_a_damaged_store_is_taken_once_the_coordinator_is_started_with_it() {
    with_a_store().play(|job| {
        job.run_steps(5);
        (0..3).for_each(|host| job.lose_disk(host));
        job.kill_coordinator(0);
        job.damage_store(|store| store.objects.clear());
        job.limit_store(0, false);
        job.start_coordinator(0);
        job.run_for(secs(20));
        let copy = job.clone_store();
        let answer = job.decide(DecisionKind::Store(Some(copy.url())), true);
        assert!(matches!(&answer, Answer::Refused(why) if why.contains("with the copy's URL first")), "{answer:?}");
        job.kill_coordinator(0);
        job.set_store_flag(Some(copy));
        job.start_coordinator(0);
        let answer = job.decide(DecisionKind::Store(Some(copy.url())), true);
        assert!(matches!(answer, Answer::Done(_)), "{answer:?}");
        job.settle();
    });
}

#[test]
fn a_stop_without_hosts_outlasts_a_handover_and_their_return() {
    Setup { coordinators: 2, finish: Finish::Advance, ..with_a_store() }.play(|job| {
        job.run_steps(3);
        let puts = job.hold(|request| matches!(request, Request::Put { .. }));
        job.run_until("steps are only agreed", |job| job.ledger().pending.len() >= 4);
        let first = job.leader().unwrap();
        job.kill_coordinator(first);
        let cut =
            job.cut(&[Node::Coordinator(0), Node::Coordinator(1)], &[Node::Host(0), Node::Host(1), Node::Host(2)]);
        job.release(puts);
        job.run_until_it_awaits(Awaited::AgreedStep);
        job.start_coordinator(first);
        let agreed = job.ledger().agreed;
        for _ in 0..50 {
            if !job.ledger().stopped && job.leader().is_some() {
                job.command(Command::Stop);
                job.run_for(ms(200));
            }
        }
        job.expect_throughout(secs(40), "the job is stopped", |job| job.ledger().stopped);
        job.end(cut);
        job.expect_throughout(secs(10), "no step is taken", |job| job.ledger().agreed <= agreed);
        job.settle();
    });
}

#[test]
fn a_fence_that_has_never_been_read_is_replaced() {
    with_a_store().play(|job| {
        job.run_steps(3);
        job.black_out();
        let term = job.ledger().term;
        job.start_coordinator(0);
        job.run_until("a term has begun", |job| job.ledger().commit.id.term > term);
        let (term, fence) = (job.ledger().term, job.ledger().commit.lineage.current().sequence);
        let is_fence = move |request: Request| {
            matches!(request, Request::StoreAnswer { answer: StoreAnswer::Record(it), .. } if it.id.sequence == fence)
        };
        for _ in 0..10 {
            let read = job.hold(is_fence);
            job.run_at_most(secs(3), |job| job.is_holding(read));
            job.fail_answers(read);
        }
        assert!(job.ledger().term > term, "{:?} {fence}", job.ledger().commit.id);
        job.settle();
    });
}

#[test]
fn a_full_store_that_is_away_for_some_seconds_is_not_given_up_for_an_empty_one() {
    with_a_store().play(|job| {
        job.run_steps(5);
        (0..3).for_each(|host| job.lose_disk(host));
        job.run_for(secs(3));
        let empty = job.new_store();
        job.limit_store(0, false);
        job.run_for(secs(30));
        let outage = job.stop_store();
        job.run_for(secs(2));
        job.begin_decision(DecisionKind::Store(Some(empty.url())), true);
        job.run_for(secs(2));
        job.end(outage);
        let answer = job.await_decision();
        assert!(job.ledger().commit.step.0 >= 5, "{answer:?}");
    });
}

#[test]
fn nor_is_it_by_a_leader_that_is_still_starting() {
    with_a_store().play(|job| {
        job.run_steps(5);
        (0..3).for_each(|host| job.lose_disk(host));
        job.run_for(secs(3));
        let empty = job.new_store();
        job.limit_store(0, false);
        job.kill_coordinator(0);
        job.start_coordinator(0);
        job.run_for(secs(30));
        let outage = job.stop_store();
        job.run_for(secs(4));
        job.begin_decision(DecisionKind::Store(Some(empty.url())), true);
        job.run_for(secs(2));
        job.end(outage);
        let answer = job.await_decision();
        assert!(job.ledger().commit.step.0 >= 5, "{answer:?}");
    });
}

/// During the outage, the leader can't know what the store has lost.
#[test]
fn paused_members_keep_the_only_state_when_the_store_comes_back_without_its_objects() {
    Setup { timings: 2, ..two_members_and_a_newcomer() }.play(|job| {
        job.run_steps(3);
        let puts = hold_puts(job);
        job.run_until("steps are only agreed", |job| job.ledger().pending.len() >= 4);
        let pauses = [0, 1].map(|host| job.pause_host(host));
        let outage = job.stop_store();
        (0..2).for_each(|host| job.damage_disk(host, |disk| disk.pieces.clear()));
        job.damage_store(|store| store.objects.clear());
        job.discard(puts);
        job.start_host(2);
        job.run_for(secs(10));
        job.end(outage);
        job.run_for(secs(20));
        pauses.into_iter().for_each(|pause| job.end(pause));
        job.run_steps(20);
    });
}

#[test]
fn a_starting_leader_gives_up_a_full_store_that_then_goes_for_good() {
    with_a_store().play(|job| {
        job.run_steps(5);
        let empty = job.new_store();
        job.limit_store(0, false);
        job.kill_coordinator(0);
        job.start_coordinator(0);
        job.run_for(secs(30));
        job.stop_store();
        job.run_for(secs(1));
        let answer = job.decide(DecisionKind::Store(Some(empty.url())), true);
        assert!(matches!(answer, Answer::Done(_)), "{answer:?}");
        job.run_steps(3);
    });
}

#[test]
fn steps_of_members_that_never_return_are_given_up_without_an_operator() {
    let setup = Setup { timings: 2, ..two_members_and_a_newcomer() };
    let setups = [
        Setup { state_bytes: 15 << 30, ..setup.clone() },
        Setup { workers_per_host: 2, min_workers: 2, ..setup.clone() },
        Setup { coordinators: 2, ..setup.clone() },
        Setup { first_loop: Some(3), ..setup },
    ];
    for (setup, does_leader_restart) in setups.iter().flat_map(|setup| [(setup, false), (setup, true)]) {
        setup.play(|job| {
            job.run_steps(6);
            let puts = hold_puts(job);
            job.run_until("a step is only agreed", |job| !job.ledger().pending.is_empty());
            job.run_for(ms(400));
            (0..2).for_each(|host| job.power_off_host(host));
            job.discard(puts);
            if does_leader_restart {
                let leader = job.leader().expect("the job has a leader");
                job.kill_coordinator(leader);
                job.start_coordinator(leader);
            }
            job.start_host(2);
            job.run_steps(10);
        });
    }
}

/// Returns the store that the job has left. The one that it has now holds the only copy of the committed steps.
fn move_and_lose_all_hosts(job: &mut Script) -> StoreId {
    job.run_steps(3);
    let (old, new) = (job.store_id(), job.new_store());
    let answer = job.decide(DecisionKind::Store(Some(new.url())), false);
    assert!(matches!(answer, Answer::Done(_)), "{answer:?}");
    job.run_steps(10);
    (0..3).for_each(|host| job.lose_disk(host));
    job.run_for(secs(3));
    old
}

#[test]
fn a_coordinator_with_another_store_than_the_jobs_does_not_give_that_one_up() {
    for flag in ["the old store", "the old store, which is silent", "the wanted store", "no store"] {
        with_a_store().play(|job| {
            let old = move_and_lose_all_hosts(job);
            let (committed, ours, wanted) = (job.committed(), job.store_id(), job.new_store());
            job.kill_coordinator(0);
            job.set_store_flag(match flag {
                "the wanted store" => Some(wanted),
                "no store" => None,
                _ => Some(old),
            });
            let is_silent = flag.ends_with("silent");
            let requests = job.hold(move |request| is_silent && matches!(request, Request::Store { .. }));
            job.start_coordinator(0);
            job.run_for(secs(20));
            let reason = job.waiting_for();
            assert!(reason.contains("a coordinator with the job's store") && !reason.contains("gone"), "{reason}");
            let url = Some(wanted.url()).filter(|_| !is_silent);
            let dry_run = job.ask_what_changing_store_loses(url.clone());
            for answer in [dry_run, job.decide(DecisionKind::Store(url), true)] {
                assert!(matches!(&answer, Answer::Refused(why) if why.contains("Start it with --store")), "{answer:?}");
            }

            job.kill_coordinator(0);
            job.discard(requests);
            job.set_store_flag(Some(ours));
            job.start_coordinator(0);
            let answer = job.decide(DecisionKind::Store(Some(wanted.url())), true);
            assert!(matches!(answer, Answer::Done(_)) && job.ledger().commit.step.0 >= committed, "{answer:?}");
            job.settle();
        });
    }
}

#[test]
fn nor_for_the_store_that_the_job_has_left_or_for_an_old_copy() {
    for is_copy in [false, true] {
        with_a_store().play(|job| {
            job.run_steps(3);
            let copy = job.clone_store();
            let old = move_and_lose_all_hosts(job);
            let stale = if is_copy { copy } else { old };
            job.kill_coordinator(0);
            job.set_store_flag(Some(stale));
            job.start_coordinator(0);
            job.run_for(secs(5));
            let answer = job.decide(DecisionKind::Store(Some(stale.url())), true);
            assert!(matches!(&answer, Answer::Refused(why) if why.contains("Start it with --store")), "{answer:?}");
        });
    }
}

/// Leaves a coordinator whose ledger is from before a move, and whose store is gone. Returns the store with the steps.
fn lose_every_trace_of_a_move(job: &mut Script) -> StoreId {
    job.run_steps(3);
    let ledger = job.back_up_ledger();
    let old = move_and_lose_all_hosts(job);
    let new = job.store_id();
    job.kill_coordinator(0);
    job.restore_ledger(ledger);
    job.edit_other_store(old, |store| *store = Default::default());
    job.set_store_flag(Some(old));
    job.start_coordinator(0);
    job.run_for(secs(20));
    new
}

/// A limit: journal/bugs/stale-store-flag-gives-up-the-store.md. It looks like a job that has never moved.
#[test]
#[should_panic(expected = "the steps in the new store are given up")]
fn nor_if_nothing_is_left_that_knows_of_the_move() {
    with_a_store().play(|job| {
        lose_every_trace_of_a_move(job);
        let wanted = job.new_store();
        let answer = job.ask_what_changing_store_loses(Some(wanted.url()));
        assert!(matches!(answer, Answer::Refused(_)), "the steps in the new store are given up: {answer:?}");
    });
}

#[test]
fn a_coordinator_with_the_new_store_then_finds_every_step() {
    with_a_store().play(|job| {
        let new = lose_every_trace_of_a_move(job);
        let committed = job.committed();
        job.kill_coordinator(0);
        job.set_store_flag(Some(new));
        job.start_all();
        job.run_until_committed(committed + 3);
        job.settle();
    });
}

#[test]
fn the_old_store_takes_back_a_job_whose_hosts_are_lost_before_the_new_place_has_its_state() {
    for leaves_for_none in [true, false] {
        with_a_store().play(|job| {
            let (old, committed) = (job.store_id().url(), job.committed());
            if leaves_for_none {
                job.begin_decision(DecisionKind::Store(None), false);
                job.run_until("it has left", |job| job.has_logged("leading term 2"));
                job.interrupt_decision();
            } else {
                let (outage, new) = (job.stop_store(), job.new_store().url());
                job.run_for(secs(12));
                let puts = hold_puts(job);
                give_the_store_up(job, new);
                (0..3).for_each(|host| job.kill_host(host));
                job.discard(puts);
                job.end(outage);
            }
            (0..3).for_each(|host| job.lose_disk(host));
            job.start_all();
            job.run_until_waiting_for("a store that the job has left");
            let forecast = job.ask_what_changing_store_loses(Some(old.clone()));
            assert!(matches!(&forecast, Answer::Done(text) if text.contains("the newest")), "{forecast:?}");
            assert!(matches!(job.decide(DecisionKind::Store(Some(old)), true), Answer::Done(_)));
            assert!(job.ledger().commit.step.0 >= committed);
            job.run_steps(5);
        });
    }
}

#[test]
fn the_last_members_are_not_evicted_while_the_store_is_lost() {
    with_a_store().play(|job| {
        job.stop_store();
        job.run_for(secs(25));
        let hosts = Vec::from_iter(job.ledger().membership.hosts.iter().map(|crew| crew.host.id.to_string()));
        hosts[..2].iter().for_each(|host| job.command(Command::Evict(host.clone())));
        job.run_for(ms(100));
        assert!(matches!(job.ask(Command::Evict(hosts[2].clone())), Answer::Waiting(_)));
    });
}

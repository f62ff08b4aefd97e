//! Leaving a store that is lost, or that only seems to be, and what `status` says of one.

use instep_protocol::coordinator::{StoreAnswer, StoreRequest};
use instep_protocol::local::Finish;
use instep_protocol::message::{Answer, DecisionKind};
use instep_sim::script::{LedgerBackup, Request, Script, Setup, StoreContents, secs};

/// The store is emptied while steps are agreed and not committed. Only the members have the state afterwards.
fn lose_everything_saved(job: &mut Script) {
    job.run_steps(3);
    let records =
        job.hold(|request| matches!(request, Request::Store { request: StoreRequest::CreateRecord { .. }, .. }));
    job.run_until("a step is agreed and not committed", |job| {
        job.is_holding(records) && !job.ledger().pending.is_empty()
    });
    job.run_for(secs(1));
    (0..4).for_each(|host| job.damage_disk(host, |disk| disk.pieces.clear()));
    job.damage_store(|store| *store = StoreContents::default());
    job.release(records);
    job.run_until_waiting_for("instep store");
}

#[test]
fn members_that_are_ahead_of_the_commits_keep_their_state_when_the_store_is_given_up() {
    for (finish, mixes_finishes) in [(Finish::Advance, false), (Finish::Commit, false), (Finish::Advance, true)] {
        for (place, min_workers) in [("the same store", 1), ("another store", 4), ("no store", 4)] {
            Setup { hosts: 4, min_workers, store: true, finish, mixes_finishes, ..Setup::default() }.play(|job| {
                lose_everything_saved(job);
                let committed = job.ledger().commit.step;
                let url = match place {
                    "the same store" => Some(job.store_id().url()),
                    "another store" => Some(job.new_store().url()),
                    _ => None,
                };
                job.ask_what_changing_store_loses(url.clone());
                let answer = job.decide(DecisionKind::Store(url), true);
                assert!(matches!(answer, Answer::Done(_)), "{answer:?}");
                assert!(job.ledger().commit.step >= committed);
                job.run_until_committed(committed.0 + 20);
                job.settle();
            });
        }
    }
}

/// The store has the only copy of the committed steps. Returns the last of them.
fn lose_all_hosts(job: &mut Script) -> u64 {
    job.run_steps(5);
    (0..3).for_each(|host| job.lose_disk(host));
    job.run_for(secs(3));
    job.committed()
}

#[track_caller]
fn expect_move_without_loss(job: &mut Script, committed: u64) {
    let answer = job.await_decision();
    assert!(matches!(answer, Answer::Done(_)) && job.ledger().commit.step.0 >= committed, "{answer:?}");
    job.settle();
}

#[test]
fn a_store_that_is_away_for_some_seconds_is_not_given_up() {
    for is_leader_starting in [false, true] {
        for is_silent in [false, true] {
            Setup { store: true, ..Setup::default() }.play(|job| {
                let (committed, new) = (lose_all_hosts(job), job.new_store());
                if is_leader_starting {
                    job.kill_coordinator(0);
                    job.start_coordinator(0);
                }
                let silence = job.hold(move |request| is_silent && matches!(request, Request::Store { .. }));
                let errors = (!is_silent).then(|| job.stop_store());
                job.begin_decision(DecisionKind::Store(Some(new.url())), true);
                job.run_for(secs(7));
                job.release(silence);
                errors.into_iter().for_each(|errors| job.end(errors));
                expect_move_without_loss(job, committed);
            });
        }
    }
}

#[test]
fn status_does_not_vouch_for_a_store_that_cannot_be_listed() {
    Setup { store: true, ..Setup::default() }.play(|job| {
        lose_all_hosts(job);
        assert!(job.status().stored);
        let outage = job.stop_store();
        job.expect_within(secs(15), "the store is in doubt", |job| !job.status().stored);
        assert!(job.status().survives.starts_with("AT RISK"));
        job.end(outage);
        job.expect_within(secs(1), "the store counts again", |job| job.status().stored);
        job.settle();
    });
}

#[test]
fn an_object_that_is_cut_short_is_noticed_without_members() {
    Setup { store: true, ..Setup::default() }.play(|job| {
        job.run_steps(5);
        (0..3).for_each(|host| job.kill_host(host));
        job.run_for(secs(10));
        assert!(job.status().stored && job.status().members.is_empty());
        let last = job.ledger().commit.needed().last().unwrap().object;
        job.damage_store(|store| drop(store.objects.get_mut(&last).unwrap().pop()));
        job.expect_within(secs(5), "the damage is noticed", |job| !job.status().stored);
    });
}

/// A listing of the job's own store under another name is a little behind the job, just as such a copy is.
#[test]
fn a_move_to_a_store_with_records_of_the_present_generation_is_refused() {
    Setup { store: true, ..Setup::default() }.play(|job| {
        let other_name = job.clone_store();
        job.run_steps(3);
        let answer = job.decide(DecisionKind::Store(Some(other_name.url())), false);
        assert!(matches!(&answer, Answer::Refused(why) if why.contains("under another name")), "{answer:?}");
        job.settle();
    });
}

/// With an endpoint among the job's options, the same URL without it names another server.
#[test]
fn a_move_to_the_jobs_url_without_its_options_is_not_reported_as_done() {
    Setup { store: true, ..Setup::default() }.play(|job| {
        let url = job.store_id().url();
        let (without_options, _) = url.split_once('?').unwrap();
        let answer = job.decide(DecisionKind::Store(Some(without_options.into())), false);
        assert!(matches!(&answer, Answer::Refused(why) if why.contains("only in its options")), "{answer:?}");
        let answer = job.decide(DecisionKind::Store(Some(url.replace('?', "/?"))), false);
        assert!(matches!(&answer, Answer::Done(said) if said.contains("and its options")), "{answer:?}");
        job.settle();
    });
}

#[test]
fn a_store_that_the_ledger_does_not_know_is_tested_before_it_is_fenced() {
    Setup { store: true, ..Setup::default() }.play(|job| {
        job.run_steps(3);
        job.black_out();
        job.restore_ledger(LedgerBackup::EMPTY);
        let test = job.hold(|request| matches!(request, Request::Store { request: StoreRequest::Prepare, .. }));
        job.start_all();
        job.expect_throughout(secs(10), "no term begins", |job| job.ledger().job.is_none());
        job.release(test);
        job.settle();
    });
}

#[test]
fn a_fence_that_gives_only_errors_is_replaced_by_that_of_a_new_term() {
    Setup { store: true, ..Setup::default() }.play(|job| {
        job.run_steps(3);
        let (term, fence) = (job.ledger().term, job.ledger().commit.lineage.current().sequence);
        let is_fence = move |request: Request| {
            matches!(request, Request::StoreAnswer { answer: StoreAnswer::Record(it), .. } if it.id.sequence == fence)
        };
        for _ in 0..10 {
            let read = job.hold(is_fence);
            job.run_at_most(secs(3), |job| job.is_holding(read));
            job.fail_answers(read);
        }
        assert!(job.ledger().term > term);
        job.settle();
    });
}

#[test]
fn a_store_that_can_still_be_read_is_not_given_up_for_an_empty_one() {
    for is_leader_starting in [false, true] {
        Setup { store: true, ..Setup::default() }.play(|job| {
            let (committed, empty) = (lose_all_hosts(job), job.new_store());
            job.limit_store(0, false);
            if is_leader_starting {
                job.kill_coordinator(0);
                job.start_coordinator(0);
            }
            job.run_for(secs(20));
            let answer = job.decide(DecisionKind::Store(Some(empty.url())), true);
            assert!(matches!(&answer, Answer::Refused(why) if why.contains("can still be read")), "{answer:?}");
            let copy = job.clone_store();
            job.begin_decision(DecisionKind::Store(Some(copy.url())), true);
            expect_move_without_loss(job, committed);
        });
    }
}

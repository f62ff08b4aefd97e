//! A host that is paused after its vote hears the verdict much later, whatever has become of the ledger.

use instep_protocol::local::Finish;
use instep_protocol::message::{Command, Report, ToLeader};
use instep_sim::script::{LedgerBackup, Request, Script, Setup};

fn pause_a_voter_and_lose_the_ledger(job: &mut Script, is_agreed: bool, meanwhile: impl Fn(&mut Script)) {
    job.run_steps(3);
    let held = job.intercept("the vote of a host", move |request| {
        matches!(request, Request::ToCoordinator { host: 0, message: ToLeader::Report(_, Report::Vote { .. }), .. })
    });
    let news = job.hold(|request| matches!(request, Request::ToHost { host: 0, .. }));
    let pause = job.pause_host(0);
    if !is_agreed {
        job.run_until_members(3);
    }
    job.release(held);
    job.run_until_members(3);
    job.discard(news);
    job.reset_links(0);
    let step = job.ledger().agreed.next();
    job.run_until("the log has lost that step", |job| job.ledger().commit.keep_from > step);
    meanwhile(job);
    job.kill_coordinator(0);
    // A running host would remember what the ledger had.
    (1..4).for_each(|host| job.kill_host(host));
    job.restore_ledger(LedgerBackup::EMPTY);
    job.start_all();
    job.run_steps(3);
    let step = job.committed();
    job.run_until("there is a snapshot from the new ledger", |job| job.snapshot() > Some(step));
    job.end(pause);
    job.run_until_members(4);
    assert_eq!(job.count("verdicts forgotten"), 0, "the verdict is forgotten");
}

#[test]
fn a_verdict_outlasts_the_log_and_the_ledger() {
    for (store, finish) in [(false, Finish::Commit), (false, Finish::Advance), (true, Finish::Commit)] {
        for is_agreed in [false, true] {
            Setup { hosts: 4, store, finish, steady: true, timings: 2, ..Setup::default() }.play(|job| {
                pause_a_voter_and_lose_the_ledger(job, is_agreed, |_| {});
                job.settle();
            });
        }
    }
}

/// An open bug: journal/bugs/verdict-is-lost-with-the-ledger.md.
#[test]
#[should_panic(expected = "the verdict is forgotten")]
fn it_outlasts_any_number_of_epochs() {
    Setup { hosts: 4, store: true, steady: true, timings: 1, ..Setup::default() }.play(|job| {
        pause_a_voter_and_lose_the_ledger(job, true, |job| {
            for most in [2, 4].repeat(35) {
                job.command(Command::Resize { min_workers: None, max_workers: Some(most) });
                job.run_until_members(most.min(3) as usize);
                job.run_steps(2);
            }
        });
    });
}

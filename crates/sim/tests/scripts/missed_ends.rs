//! A host that was paused while a job without a store finished, and that wakes under a leader without a quorum.

use instep_protocol::local::Finish;
use instep_sim::script::{Setup, ms, secs};

#[test]
fn a_host_that_has_taken_the_record_of_such_a_leader_does_no_harm_when_the_others_come_back() {
    for (hosts, finish) in [(3, Finish::Commit), (3, Finish::Advance), (5, Finish::Commit), (5, Finish::Advance)] {
        for (pause_after, restores_ledger) in [(0, false), (60, true), (105, false), (105, true), (115, true)] {
            Setup { hosts, finish, last_step: Some(30), timings: 2, ..Setup::default() }.play(|job| {
                job.run_until_committed(5);
                let backup = job.back_up_ledger();
                job.run_for(ms(pause_after));
                let pause = job.pause_host(0);
                job.run_until("the others have left", |job| (1..hosts).all(|host| !job.is_running(host)));
                job.kill_coordinator(0);
                job.start_coordinator(0);
                job.end(pause);
                job.run_for(secs(3));
                if restores_ledger {
                    job.kill_coordinator(0);
                    job.restore_ledger(backup);
                    job.start_coordinator(0);
                    job.run_for(secs(3));
                }
                job.settle_with_operator();
            });
        }
    }
}

#[test]
fn status_calls_a_job_finished_although_its_other_members_vanished_as_it_ended() {
    for store in [false, true] {
        Setup { hosts: 4, store, last_step: Some(20), steady: true, ..Setup::default() }.play(|job| {
            job.run_until("the ledger says that it has finished", |job| job.ledger().finished);
            (1..4).for_each(|host| job.power_off_host(host));
            job.run_until("the last host has exited", |job| !job.is_running(0));
            job.kill_host(0);
            job.expect_within(secs(10), "status says so", |job| job.status().finished);
        });
    }
}

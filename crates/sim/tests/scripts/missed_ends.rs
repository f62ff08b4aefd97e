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

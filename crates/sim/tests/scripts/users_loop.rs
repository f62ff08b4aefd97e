//! How loops end, who is blamed, and workers that keep giving their step up.

use instep_sim::script::{Script, Setup, secs};

fn with_a_spare() -> Setup {
    Setup { hosts: 1, spares: 1, samples: Some(100_000), ..Setup::default() }
}

#[test]
fn a_spare_stays_when_the_members_end_their_first_loop() {
    Setup { first_loop: Some(20), ..with_a_spare() }.play(|job| {
        job.expect_throughout(secs(10), "the job is not called finished", |job| !job.status().finished);
        assert!(job.committed() > 30 && job.count("loops finished") == 2, "only the first loops have ended");
        assert!(job.applied_on(1)[0].0 > 30);
    });
}

#[test]
fn a_spare_takes_over_from_a_member_that_leaves_in_the_middle_of_its_loop() {
    with_a_spare().play(|job| {
        job.make_leave(0, 0);
        job.run_until("the member has left", |job| !job.is_running(0));
        job.run_steps(10);
        assert!(!job.has_logged("finished") && job.count("loops finished") == 0);
    });
}

/// Host 0 is paused while the others finish and go.
fn finish_without_host_0(job: &mut Script) {
    let pause = job.pause_host(0);
    for host in [1, 2] {
        job.run_until("the job has finished", |job| job.ledger().finished && job.count("loops finished") == 2);
        job.kill_host(host);
    }
    job.end(pause);
}

#[test]
fn a_host_that_was_away_at_the_end_stops_and_no_data_is_called_lost() {
    Setup { last_step: Some(40), ..Setup::default() }.play(|job| {
        finish_without_host_0(job);
        job.expect_within(secs(15), "the host has exited", |job| {
            assert!(!job.status().data_lost && !job.waiting_for().contains("recover"));
            !job.is_running(0)
        });
        assert_eq!((job.count("loops stopped without the job's state"), job.count("loops finished")), (1, 2));
    });
}

#[test]
fn with_a_store_a_host_that_was_away_at_the_end_waits_for_the_last_state() {
    Setup { last_step: Some(40), store: true, ..Setup::default() }.play(|job| {
        finish_without_host_0(job);
        let outage = job.stop_store();
        job.expect_throughout(secs(30), "the host waits", |job| job.is_running(0));
        job.end(outage);
        job.run_until("its loop has finished too", |job| job.count("loops finished") == 3);
    });
}

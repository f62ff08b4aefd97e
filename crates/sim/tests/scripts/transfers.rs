//! A slow store makes a slow job, and a download resumes. Meanwhile nobody is told that data is lost.

use std::time::Duration;

use instep_sim::script::{Route, Script, Setup, ms, secs};

const STATE: u64 = 200_000_000;

fn raises_no_alarm(job: &Script) -> bool {
    let status = job.status();
    !status.data_lost && !status.waiting_for.is_some_and(|why| why.contains("instep "))
}

/// Runs until so many more steps are committed. The status is looked at twenty times a second.
#[track_caller]
fn run_calmly(job: &mut Script, steps: u64, limit: Duration) {
    let (goal, end) = (job.committed() + steps, job.now() + limit);
    while job.committed() < goal {
        assert!(job.now() < end, "no {steps} steps in {limit:?}: {}", job.waiting_for());
        assert!(raises_no_alarm(job), "a false alarm: {}", job.waiting_for());
        job.run_for(ms(50));
    }
}

/// Every host is lost with its disk, and a new one starts.
fn replace_the_fleet(job: &mut Script) {
    job.run_steps(2);
    job.lose_disk(0);
    job.start_host(0);
}

#[test]
fn steps_are_committed_over_a_line_on_which_each_takes_many_seconds() {
    Setup { hosts: 4, store: true, state_bytes: STATE, timings: 2, ..Setup::default() }.play(|job| {
        let (line, began) = (job.make_line_thin(Route::Store, 5, Duration::ZERO), job.now());
        job.run_until_waiting_for("have been written so far");
        run_calmly(job, 3, secs(300));
        assert!(job.now() > began + secs(3 * 12), "each step was to take longer than a stall");
        assert_eq!(job.count("puts doubled while they moved"), 0);
        job.end(line);
        job.settle();
    });
}

#[test]
fn a_leader_whose_requests_are_slow_stays_in_office_and_names_no_command() {
    let setup = Setup { store: true, coordinators: 2, takeover_wait: secs(10), timings: 2, ..Setup::default() };
    setup.play(|job| {
        let term = job.status().term;
        let line = job.make_line_thin(Route::Store, 1 << 20, ms(2_500));
        run_calmly(job, 10, secs(120));
        assert_eq!(job.status().term, term);
        job.end(line);
        job.settle();
    });
}

#[test]
fn a_slow_restore_from_the_store_says_how_far_it_has_got() {
    Setup { hosts: 1, store: true, state_bytes: STATE, timings: 2, ..Setup::default() }.play(|job| {
        let line = job.make_line_thin(Route::Store, STATE / 200, ms(1_500));
        replace_the_fleet(job);
        job.run_for(secs(20));
        job.run_until_waiting_for("of 200.0 MB so far");
        run_calmly(job, 1, secs(240));
        job.end(line);
        job.settle();
    });
}

/// The oracle judges what the status says meanwhile.
#[test]
fn a_restore_goes_on_while_each_request_of_the_leader_takes_seconds() {
    let setup = Setup { hosts: 1, store: true, state_bytes: STATE, takeover_wait: secs(10), ..Setup::default() };
    Setup { timings: 2, ..setup }.play(|job| {
        let line = job.make_line_thin(Route::Store, STATE / 60, secs(5));
        replace_the_fleet(job);
        job.run_steps(1);
        job.end(line);
        job.settle();
    });
}

#[test]
fn a_slow_restore_from_another_host_raises_no_alarm() {
    Setup { hosts: 1, late_hosts: 1, copies: 1, state_bytes: STATE, timings: 2, ..Setup::default() }.play(|job| {
        let line = job.make_line_thin(Route::Hosts, STATE / 200, Duration::ZERO);
        job.start_host(1);
        job.run_for(secs(30));
        assert_eq!(job.status().members.len(), 1);
        job.end(line);
        job.run_until_members(2);
        assert_eq!(job.count("transfers that stalled"), 0);
        job.settle();
    });
}

/// Each fault lasts for longer than a host waits for one read, and comes before a download could begin again and end.
#[test]
fn a_download_keeps_its_slices_through_slow_downs_and_outages() {
    for fault in [Script::throttle_store, Script::stop_store] {
        Setup { hosts: 1, store: true, state_bytes: STATE, timings: 2, ..Setup::default() }.play(|job| {
            let line = job.make_line_thin(Route::Store, STATE / 20, Duration::ZERO);
            replace_the_fleet(job);
            let (before, loaded) = (job.count("bytes downloaded"), job.count("snapshots loaded"));
            for _ in 0..8 {
                job.run_for(secs(6));
                let ongoing = fault(job);
                job.expect_throughout(secs(25), "no loss is reported", |job| !job.status().data_lost);
                assert!(!job.waiting_for().contains("--accept-data-loss"));
                job.end(ongoing);
            }
            assert!(job.count("snapshots loaded") > loaded, "the download never ended");
            assert!(job.count("bytes downloaded") - before < STATE * 3 / 2);
            job.end(line);
            job.settle();
        });
    }
}

#[test]
fn slow_down_is_answered_with_few_requests() {
    Setup { hosts: 4, store: true, takeover_wait: secs(10), ..Setup::default() }.play(|job| {
        let throttle = job.throttle_store();
        job.expect_throughout(secs(8), "no alarm is raised", raises_no_alarm);
        let refused = job.count("requests answered with SlowDown");
        assert!(refused < 80, "{refused} requests were refused in 8 s");
        job.end(throttle);
        job.settle();
    });
}

#[test]
fn steps_are_committed_although_each_record_takes_longer_than_the_takeover_wait() {
    Setup { store: true, takeover_wait: secs(3), timings: 2, ..Setup::default() }.play(|job| {
        let term = job.status().term;
        let line = job.make_line_thin(Route::Store, 1 << 20, secs(4));
        run_calmly(job, 5, secs(240));
        assert_eq!(job.status().term, term);
        job.end(line);
        job.settle();
    });
}

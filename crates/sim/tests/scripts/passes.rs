//! Additive jobs. The oracle checks that each member's passes make up its samples, and that each counts once.

use instep_sim::script::{Setup, ms};

fn additive(hosts: usize) -> Setup {
    Setup { hosts, store: true, micro_batches: Some((24, 2)), additive: true, ..Setup::default() }
}

#[test]
fn survivors_keep_their_passes_unless_they_are_tied() {
    additive(4).play(|job| {
        for _ in 0..12 {
            job.run_into_next_step();
            job.kill_host(3);
            job.run_until_members(3);
            job.run_steps(2);
            job.start_host(3);
            job.run_until_members(4);
        }
        assert!(job.count("second passes") > 0);
        job.settle();
    });
}

/// Of two members one has drifted, so both load the state again. The other is lost meanwhile, so the hand has grown.
#[test]
fn a_pass_does_not_outlive_a_load() {
    // Some steps are tied, and keep no pass anyway.
    for committed in 3..9 {
        Setup { compute: ms(300), steady: true, ..additive(2) }.play(|job| {
            job.run_until_committed(committed);
            job.make_drift(0, 0);
            job.run_until("it loads the state again", |job| job.count("drifts healed") == 1);
            job.kill_host(1);
            job.run_steps(3);
        });
    }
}

#[test]
fn a_worker_that_keeps_sending_nan_in_an_additive_job_is_given_up() {
    additive(3).play(|job| {
        job.make_send_nan(2, 0);
        job.run_until("it is given up", |job| job.count("workers given up as faulty") == 1);
        job.settle();
    });
}

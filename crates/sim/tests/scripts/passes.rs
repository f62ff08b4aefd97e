//! Additive jobs. The oracle checks that each member's passes make up its samples, and that each counts once.

use instep_sim::script::Setup;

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

#[test]
fn a_worker_that_keeps_sending_nan_in_an_additive_job_is_given_up() {
    additive(3).play(|job| {
        job.make_send_nan(2, 0);
        job.run_until("it is given up", |job| job.count("workers given up as faulty") == 1);
        job.settle();
    });
}

//! Hosts that leave and come back.

use instep_sim::script::{Setup, secs};

#[test]
fn a_paused_host_is_left_behind_and_rejoins() {
    Setup::default().play(|job| {
        let pause = job.pause_host(0);
        job.expect_within(secs(5), "the others go on", |job| job.status().members.len() == 2);
        job.run_steps(10);
        job.end(pause);
        job.run_until_members(3);
        job.settle();
    });
}

#[test]
fn a_spare_takes_the_place_of_a_host_that_is_cut_off() {
    Setup { hosts: 2, spares: 1, ..Setup::default() }.play(|job| {
        job.isolate_host(0);
        let last = job.status().agreed;
        job.run_until("the spare has applied a new step", |job| job.applied_on(2).iter().any(|step| *step > last));
        job.run_until_members(2);
        job.settle();
    });
}

//! Copies that a running host loses, and copies that silent hosts can't make.

use instep_protocol::Step;
use instep_protocol::kept::KeepPolicy;
use instep_protocol::local::Finish;
use instep_sim::script::{Awaited, Script, Setup, secs};

const KEEP: Option<KeepPolicy> = Some(KeepPolicy { every: 10, last: 100 });

fn has_everything(job: &Script, host: usize) -> bool {
    let commit = job.ledger().commit.clone();
    let mut pieces = commit.needed().chain(commit.kept.iter().flat_map(|kept| kept.locations()));
    pieces.all(|piece| job.disk(host).pieces.contains_key(&piece.key))
}

#[test]
fn a_lone_host_whose_files_are_deleted_saves_the_state_again() {
    for finish in [Finish::Commit, Finish::Advance] {
        Setup { hosts: 1, finish, ..Setup::default() }.play(|job| {
            job.run_steps(10);
            job.delete_files(0, |_| true);
            job.expect_within(secs(2), "the disk is whole", |job| has_everything(job, 0));
            job.black_out();
            job.start_all();
            job.run_steps(10);
        });
    }
}

#[test]
fn deleted_copies_of_kept_steps_are_replaced() {
    Setup { hosts: 3, keep: KEEP, ..Setup::default() }.play(|job| {
        job.run_until_committed(35);
        for host in 0..3 {
            job.delete_files(host, |_| true);
            job.expect_within(secs(5), "the disk is whole", |job| has_everything(job, host));
        }
        assert!(job.status().kept.starts_with(&[10, 20, 30].map(Step)));
    });
}

#[test]
fn a_kept_step_without_a_copy_is_not_listed_even_by_a_new_leader() {
    for is_running in [true, false] {
        Setup { hosts: 1, keep: KEEP, ..Setup::default() }.play(|job| {
            job.run_until_committed(35);
            if is_running {
                job.delete_files(0, |key| key.step == Step(10));
                job.expect_within(secs(1), "it is left out", |job| job.status().kept.first() == Some(&Step(20)));
            }
            job.black_out();
            job.damage_disk(0, |disk| disk.pieces.retain(|key, _| key.step != Step(10)));
            job.start_all();
            job.run_steps(10);
            job.expect_within(secs(1), "it is left out", |job| job.status().kept.first() == Some(&Step(20)));
        });
    }
}

#[test]
fn two_hosts_of_five_wait_for_a_third_or_for_forty_seconds() {
    for finish in [Finish::Commit, Finish::Advance] {
        for does_one_come in [true, false] {
            Setup { hosts: 5, late_hosts: 1, finish, timings: 2, ..Setup::default() }.play(|job| {
                job.run_for(secs(3));
                (2..5).for_each(|host| _ = job.pause_host(host));
                job.run_until_it_awaits(Awaited::SecondHost);
                let before = job.committed();
                job.expect_throughout(secs(30), "nothing is committed", |job| job.committed() == before);
                if does_one_come {
                    job.start_host(5);
                }
                let limit = secs(if does_one_come { 5 } else { 15 });
                job.expect_within(limit, "the job goes on", |job| job.committed() > before + 10);
            });
        }
    }
}

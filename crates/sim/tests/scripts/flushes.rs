//! What `flush` says of a state whose hash is wrong, late or never to come. See journal/flush.md.

use instep_protocol::local::Finish;
use instep_protocol::message::ToLeader;
use instep_sim::script::{Hold, Request, Script, Setup, secs};

const VOUCHED: &str = "flushes that vouched for a drifted state";
const FAILED: &str = "flushes that failed";

fn fleet(hosts: usize, finish: Finish) -> Setup {
    Setup { hosts, finish, store: true, state_bytes: 64 << 20, steady: true, timings: 2, ..Setup::default() }
}

fn begin_step(job: &mut Script) {
    job.run_steps(3);
    job.run_into_next_step();
}

/// Host 0's worker flushes after this step, of whose result the hashes of the `silent` hosts reach no leader.
fn flush_without(job: &mut Script, silent: std::ops::Range<usize>) -> Hold {
    begin_step(job);
    let step = job.ledger().agreed.next();
    let hashes = job.hold(move |request| {
        matches!(request, Request::ToCoordinator { host, message: ToLeader::Hashed { .. }, .. } if silent.contains(&host))
    });
    job.make_flush(0, 0);
    job.run_until("the step is applied", |job| job.applied_on(0)[0] == step);
    hashes
}

#[test]
fn no_flush_vouches_for_a_state_that_has_drifted_in_any_block() {
    for hosts in [2, 3, 4, 9] {
        for finish in [Finish::Commit, Finish::Advance] {
            fleet(hosts, finish).play(|job| {
                job.make_all_flush();
                begin_step(job);
                job.make_drift(0, 0);
                job.run_until("the drift is healed", |job| job.count("drifts healed") > 0);
                assert!(job.count(VOUCHED) == 0 && job.count(FAILED) > 0);
                job.settle();
            });
        }
    }
}

#[test]
fn every_flush_of_a_sound_job_succeeds_also_through_a_takeover() {
    for (hosts, spares) in [(1, 0), (1, 1), (2, 0), (9, 0)] {
        for finish in [Finish::Commit, Finish::Advance] {
            Setup { spares, coordinators: 2, ..fleet(hosts, finish) }.play(|job| {
                job.make_all_flush();
                begin_step(job);
                job.kill_coordinator(job.leader().unwrap());
                job.run_steps(10);
                assert!(job.count("flushes") >= 8 && job.count(FAILED) == 0);
            });
        }
    }
}

#[test]
fn a_flush_waits_for_the_hash_of_a_member_that_is_awake_but_not_for_ever() {
    fleet(2, Finish::Commit).play(|job| {
        let hashes = flush_without(job, 1..2);
        job.run_until("the hash is held", |job| job.is_holding(hashes));
        job.discard(hashes);
        job.expect_throughout(secs(5), "the flush waits", |job| job.count("flushes") + job.count(FAILED) == 0);
        job.expect_within(secs(7), "the flush fails", |job| job.count(FAILED) == 1);
        job.settle();
    });
}

#[test]
fn it_fails_sooner_if_that_member_is_lost() {
    let faults: [fn(&mut Script); 2] = [|job| job.kill_host(1), |job| _ = job.pause_host(1)];
    for fault in faults {
        fleet(2, Finish::Commit).play(|job| {
            flush_without(job, 1..2);
            fault(job);
            job.expect_within(secs(3), "the flush fails", |job| job.count(FAILED) == 1);
            job.settle();
        });
    }
}

#[test]
fn its_own_whole_hash_stands_in_for_a_member_that_is_lost() {
    fleet(4, Finish::Commit).play(|job| {
        flush_without(job, 1..2);
        job.kill_host(1);
        job.expect_within(secs(1), "the flush succeeds", |job| job.count("flushes") == 1);
    });
}

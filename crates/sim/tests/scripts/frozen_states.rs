//! Joiners that copy the state from the members' memory. See journal/joiners-from-memory.md.

use instep_protocol::coordinator::SaveMode;
use instep_protocol::local::Finish;
use instep_protocol::message::{JoinMessage, ToHost};
use instep_sim::script::{Hold, Request, Route, Script, Setup, ms, secs};

fn setup(hosts: usize, finish: Finish) -> Setup {
    let state_bytes = 64 << 20;
    Setup { hosts, late_hosts: 1, finish, state_bytes, prefers_frozen_states: true, steady: true, ..Setup::default() }
}

fn is_member(job: &Script, host: usize) -> bool {
    job.ledger().membership.hosts.iter().any(|it| it.host.id.disk == job.disk_id(host))
}

/// Starts the host, and runs until the leader has offered it a frozen state.
fn start_until_offer(job: &mut Script, host: usize) -> Hold {
    job.run_steps(200);
    job.start_host(host);
    job.intercept("the offer", |request| {
        matches!(request, Request::ToHost { message: ToHost::Join(JoinMessage::Offer(..)), .. })
    })
}

#[test]
fn a_joiner_skips_the_log_and_its_donors_then_free_their_slices() {
    for (finish, store) in [(Finish::Commit, false), (Finish::Advance, false), (Finish::Advance, true)] {
        Setup { store, workers_per_host: 2, timings: 2, ..setup(3, finish) }.play(|job| {
            let offer = start_until_offer(job, 3);
            assert!((0..3).all(|host| job.kept_slices(host) > 0));
            job.release(offer);
            job.expect_within(secs(1), "it is a member", |job| is_member(job, 3));
            assert!(job.count("frozen states loaded") > 0 && !job.has_logged("runs again"));
            assert!((0..3).all(|host| job.kept_slices(host) == 0));
            job.settle();
        });
    }
}

#[test]
fn a_copy_of_a_drifted_member_is_never_loaded_and_outvotes_nobody() {
    for hosts in [2, 3] {
        Setup { store: true, ..setup(hosts, Finish::Advance) }.play(|job| {
            job.run_steps(200);
            job.start_host(hosts);
            let order = job.intercept("the order to freeze", |request| {
                matches!(request, Request::ToHost { host: 0, message: ToHost::Join(JoinMessage::Freeze(_)), .. })
            });
            job.make_drift(0, 0);
            job.release(order);
            job.run_until("the drift is healed", |job| job.count("drifts healed") > 0);
            assert_eq!(job.count("frozen states loaded"), 0);
            job.run_until_members(hosts + 1);
            job.settle();
        });
    }
}

#[test]
fn a_lone_member_is_not_copied_while_a_replay_could_show_its_drift() {
    Setup { store: true, ..setup(1, Finish::Advance) }.play(|job| {
        job.run_steps(200);
        job.start_host(1);
        job.run_until_members(2);
        assert_eq!(job.count("frozen states loaded"), 0);
        job.settle();
    });
}

#[test]
fn a_frozen_state_is_not_loaded_before_the_next_step_is_agreed() {
    Setup { min_workers: 2, ..setup(2, Finish::Advance) }.play(|job| {
        let offer = start_until_offer(job, 2);
        let pause = job.pause_worker(0, 0);
        job.release(offer);
        let step = job.ledger().agreed;
        job.run_until("the job goes on", |job| job.ledger().agreed > step);
        assert!(is_member(job, 2));
        assert_eq!(job.count("frozen states loaded"), 0);
        job.end(pause);
        job.settle();
    });
}

#[test]
fn a_joiner_gets_in_whatever_is_lost_while_it_copies() {
    for fault in ["a donor", "all donors", "the leader", "its link"] {
        Setup { store: true, coordinators: 2, timings: 2, ..setup(3, Finish::Advance) }.play(|job| {
            let offer = start_until_offer(job, 3);
            match fault {
                "a donor" => job.power_off_host(0),
                "all donors" => (0..3).for_each(|host| job.power_off_host(host)),
                "the leader" => job.kill_coordinator(job.leader().unwrap()),
                _ => job.reset_links(3),
            }
            job.release(offer);
            job.expect_within(secs(15), "it is a member", |job| is_member(job, 3));
            job.settle();
        });
    }
}

#[test]
fn without_a_log_a_new_host_and_a_paused_one_get_in_although_the_store_is_slow() {
    let setup = Setup { prefers_frozen_states: false, ..setup(3, Finish::Advance) };
    Setup { store: true, save: SaveMode::Snapshots, ..setup }.play(|job| {
        job.make_line_thin(Route::Store, 32 << 20, ms(10));
        job.run_until("steps are committed by snapshot", |job| job.ledger().commit.is_unlogged);
        let gets_in = |job: &mut Script, host, loads| {
            job.expect_within(ms(1_500), "it has the state", |job| job.count("frozen states loaded") == loads);
            // The frozen step is one of the last three.
            let newest = job.ledger().agreed.0;
            job.run_until("the frozen step is committed", |job| {
                assert!(job.ledger().commit.is_unlogged, "the job has gone back to the log");
                assert!(!is_member(job, host) || job.committed() + 3 >= newest, "its host lacks uncommitted steps");
                job.committed() >= newest
            });
            job.expect_within(ms(500), "it is a member", |job| is_member(job, host));
        };
        job.start_host(3);
        gets_in(job, 3, 1);
        let pause = job.pause_worker(1, 0);
        job.run_for(secs(10));
        assert!(!is_member(job, 1));
        job.end(pause);
        gets_in(job, 1, 2);
        assert_eq!(job.count("frozen states loaded"), 2);
        job.settle();
    });
}

#[test]
fn a_long_log_is_skipped_only_if_the_link_is_modest() {
    for is_modest in [false, true] {
        let setup = Setup { prefers_frozen_states: false, large_steps: true, timings: 1, ..setup(3, Finish::Advance) };
        setup.play(|job| {
            job.run_steps(100);
            if is_modest {
                job.make_line_thin(Route::Hosts, 20 << 20, ms(1));
            }
            job.start_host(3);
            job.expect_within(secs(6), "it is a member", |job| is_member(job, 3));
            assert_eq!(job.count("frozen states loaded"), u64::from(is_modest));
        });
    }
}

/// See journal/bugs/second-learner-never-asks.md.
#[test]
fn a_learner_gets_a_state_without_a_log_although_a_spare_on_its_host_follows_the_job() {
    let setup = Setup { spares: 1, late_hosts: 0, workers_per_host: 2, ..setup(2, Finish::Advance) };
    Setup { store: true, save: SaveMode::Snapshots, state_bytes: 64, ..setup }.play(|job| {
        let do_both_follow = |job: &Script| job.applied_on(2) == [job.ledger().agreed; 2];
        job.run_steps(10);
        job.kill_host(2);
        job.start_host(2);
        job.run_until("both spares follow the job", do_both_follow);
        job.run_for(secs(5));
        job.kill_worker(2, 1);
        job.expect_within(secs(5), "the new worker follows it too", do_both_follow);
    });
}

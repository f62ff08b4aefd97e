//! Who leads: a claim to the office, and handing it to a standby that may do better.

use std::time::Duration;

use instep_protocol::coordinator::{Action, Config, Coordinator, Page, StoreRequest};
use instep_protocol::job_state::Item;
use instep_protocol::local::Finish;
use instep_protocol::message::Command;
use instep_sim::script::{Node, Request, Script, Setup, ms, secs};

/// Shows a new coordinator the ledger's items, and returns the claim that it makes at once, if any.
fn first_claim(seed: u64, items: Vec<Item>) -> Option<Item> {
    let config = Config { address: "control:7000".into(), shared_ledger: true, seed, ..Config::default() };
    let mut coordinator = Coordinator::new(config);
    coordinator.handle_page(Duration::ZERO, Page::decode(0, items.iter().map(Item::to_saved), 0).unwrap());
    std::iter::from_fn(|| coordinator.poll()).find_map(|action| match action {
        Action::Append { item, .. } => Some(item),
        _ => None,
    })
}

#[test]
fn a_coordinator_does_not_take_another_with_its_address_for_itself() {
    let claim = first_claim(1, Vec::new()).expect("an empty ledger has no leader");
    assert_eq!(first_claim(2, vec![claim]), None);
}

#[test]
fn a_leader_that_is_restarted_beside_a_standby_does_not_lift_a_stop() {
    Setup { coordinators: 2, store: true, ..Setup::default() }.play(|job| {
        job.run_steps(3);
        job.command(Command::Stop);
        job.run_until("the hosts have left", |job| (0..3).all(|host| !job.is_running(host)));
        job.run_for(secs(1));
        let leader = job.leader().unwrap();
        job.kill_coordinator(leader);
        job.start_coordinator(leader);
        job.expect_throughout(secs(20), "the job stays stopped", |job| job.ledger().stopped);
    });
}

/// See journal/bugs/late-pulse-keeps-a-stop.md.
#[test]
fn a_standby_that_starts_just_before_the_leader_dies_does_not_lift_a_stop() {
    Setup { coordinators: 2, store: true, timings: 1, ..Setup::default() }.play(|job| {
        job.run_steps(3);
        job.command(Command::Stop);
        job.run_until("the hosts have left", |job| (0..3).all(|host| !job.is_running(host)));
        job.run_for(secs(1));
        let leader = job.leader().unwrap();
        job.kill_coordinator(1 - leader);
        job.start_coordinator(1 - leader);
        job.run_for(secs(1) / 20);
        job.kill_coordinator(leader);
        job.run_for(secs(20));
        assert!(job.ledger().stopped, "the stop is lifted");
    });
}

/// See journal/bugs/4106-standby-beside-a-waiting-leader-lifts-a-stop.md.
#[test]
fn a_coordinator_that_starts_beside_a_waiting_leader_does_not_lift_a_stop() {
    for (store, delay) in [false, true].into_iter().flat_map(|store| [10, 13, 16].map(|delay| (store, delay))) {
        Setup { coordinators: 2, store, timings: 2, ..Setup::default() }.play(|job| {
            job.run_steps(3);
            job.command(Command::Stop);
            job.run_until("the hosts have left", |job| (0..3).all(|host| !job.is_running(host)));
            for host in 0..3 {
                job.run_until("the host runs again", |job| job.is_running(host));
                job.kill_host(host);
            }
            job.run_for(secs(1));
            job.hold(|request| matches!(request, Request::Store { .. }));
            let leader = job.leader().unwrap();
            job.kill_coordinator(leader);
            job.run_for(secs(delay));
            job.start_coordinator(leader);
            job.expect_throughout(secs(90), "the job stays stopped", |job| {
                job.ledger().stopped && job.ledger().stops.is_stopped()
            });
        });
    }
}

#[test]
fn a_leader_that_hears_too_few_hosts_hands_over() {
    Setup { coordinators: 2, hosts: 4, min_workers: 3, store: true, ..Setup::default() }.play(|job| {
        job.run_steps(3);
        job.cut(&[Node::Coordinator(job.leader().unwrap())], &[1, 2, 3].map(Node::Host));
        let goal = job.committed() + 10;
        job.expect_within(secs(20), "the standby commits steps", |job| job.committed() >= goal);
    });
}

fn cut_from_the_store(job: &mut Script, leader: usize) {
    job.hold(move |it| matches!(it, Request::Store { coordinator, .. } if coordinator == leader));
}

#[test]
fn a_leader_that_is_cut_off_from_the_store_hands_over_although_steps_are_agreed() {
    Setup { coordinators: 2, store: true, finish: Finish::Advance, compute: ms(100), ..Setup::default() }.play(|job| {
        job.run_steps(10);
        cut_from_the_store(job, job.leader().unwrap());
        let goal = job.committed() + 5;
        job.expect_within(secs(8), "the standby commits steps", |job| job.committed() >= goal);
    });
}

#[test]
fn a_leader_whose_commits_wait_for_a_listing_hands_over() {
    Setup { coordinators: 2, store: true, finish: Finish::Commit, ..Setup::default() }.play(|job| {
        job.run_steps(3);
        let leader = job.leader().unwrap();
        job.kill_coordinator(1 - leader);
        // After it was out of touch with the ledger, a leader lists the records before it puts another.
        let outage = job.stop_ledger();
        job.hold(move |it| {
            matches!(it, Request::Store { coordinator, request: StoreRequest::ListRecords } if coordinator == leader)
        });
        job.run_for(secs(1));
        job.end(outage);
        job.run_for(secs(1));
        cut_from_the_store(job, leader);
        job.start_coordinator(1 - leader);
        let goal = job.committed() + 5;
        job.expect_within(secs(20), "the standby commits steps", |job| job.committed() >= goal);
    });
}

#[test]
fn without_a_store_a_leader_that_hears_too_few_hosts_hands_over() {
    Setup { coordinators: 2, hosts: 4, min_workers: 3, ..Setup::default() }.play(|job| {
        job.run_steps(3);
        job.cut(&[Node::Coordinator(job.leader().unwrap())], &[1, 2, 3].map(Node::Host));
        let goal = job.committed() + 10;
        job.expect_within(secs(60), "the standby commits steps", |job| job.committed() >= goal);
    });
}

#[test]
fn so_does_one_that_hears_a_single_host_and_can_commit_nothing_with_it() {
    for finish in [Finish::Commit, Finish::Advance] {
        Setup { coordinators: 3, hosts: 4, finish, ..Setup::default() }.play(|job| {
            job.run_steps(3);
            job.cut(&[Node::Coordinator(job.leader().unwrap())], &[1, 2, 3].map(Node::Host));
            let goal = job.committed() + 10;
            job.expect_within(secs(20), "a standby commits steps", |job| job.committed() >= goal);
        });
    }
}

#[test]
fn a_standby_without_a_quorum_leaves_the_office_to_a_leader_that_hears_too_few_hosts() {
    Setup { coordinators: 2, hosts: 6, min_workers: 3, ..Setup::default() }.play(|job| {
        job.run_steps(3);
        let (leader, term) = (job.leader().unwrap(), job.ledger().term);
        job.cut(&[Node::Coordinator(leader)], &[1, 2].map(Node::Host));
        (3..6).for_each(|host| job.kill_host(host));
        job.expect_throughout(secs(30), "the leader stays", |job| job.ledger().term == term);
        job.settle();
    });
}

#[test]
fn a_host_that_only_a_standby_hears_causes_no_takeover_while_the_leader_has_enough() {
    Setup { coordinators: 2, hosts: 4, min_workers: 3, compute: secs(10), steady: true, ..Setup::default() }.play(
        |job| {
            job.run_steps(3);
            let (leader, term) = (job.leader().unwrap(), job.ledger().term);
            job.cut(&[Node::Coordinator(leader)], &[Node::Host(3)]);
            job.expect_throughout(secs(60), "the leader stays", |job| job.ledger().term == term);
        },
    );
}

#[test]
fn coordinators_that_each_hear_enough_hosts_do_not_take_turns_during_long_steps() {
    for finish in [Finish::Commit, Finish::Advance] {
        let setup = Setup { coordinators: 2, hosts: 4, min_workers: 2, store: true, finish, ..Setup::default() };
        Setup { compute: secs(10), steady: true, timings: 2, ..setup }.play(|job| {
            job.run_steps(2);
            let (leader, term) = (job.leader().unwrap(), job.ledger().term);
            job.cut(&[Node::Coordinator(leader)], &[2, 3].map(Node::Host));
            job.cut(&[Node::Coordinator(1 - leader)], &[0, 1].map(Node::Host));
            job.expect_throughout(secs(60), "the leader stays", |job| job.ledger().term == term);
            job.run_steps(1);
        });
    }
}

#[test]
fn a_leader_keeps_its_office_while_no_coordinator_hears_a_host() {
    for lose in [Script::power_off_host, Script::kill_host] {
        Setup { coordinators: 3, store: true, ..Setup::default() }.play(|job| {
            job.run_steps(3);
            let (leader, goal) = (job.ledger().leader.clone(), job.committed() + 5);
            (0..3).for_each(|host| lose(job, host));
            job.expect_throughout(secs(60), "the leader stays", |job| job.ledger().leader == leader);
            (0..3).for_each(|host| job.start_host(host));
            job.run_until_committed(goal);
            assert_eq!(job.ledger().leader, leader);
        });
    }
}

#[test]
fn a_leader_without_hosts_is_replaced_when_it_dies_or_hosts_reach_only_a_standby() {
    for dies in [false, true] {
        Setup { coordinators: 2, store: true, ..Setup::default() }.play(|job| {
            job.run_steps(3);
            let (leader, term) = (job.leader().unwrap(), job.ledger().term);
            (0..3).for_each(|host| job.power_off_host(host));
            job.run_for(secs(20));
            if dies {
                job.power_off_coordinator(leader);
            } else {
                job.cut(&[Node::Coordinator(leader)], &[0, 1, 2].map(Node::Host));
                (0..3).for_each(|host| job.start_host(host));
            }
            job.expect_within(secs(1), "the standby takes over", |job| job.ledger().term > term);
            job.settle();
        });
    }
}

#[test]
fn a_second_standby_does_not_depose_the_first_for_the_old_leaders_fault() {
    Setup { coordinators: 3, hosts: 4, min_workers: 3, store: true, store_delay: ms(100), ..Setup::default() }.play(
        |job| {
            job.run_steps(3);
            let term = job.ledger().term;
            job.cut(&[Node::Coordinator(job.leader().unwrap())], &[1, 2, 3].map(Node::Host));
            job.run_steps(10);
            assert_eq!(job.ledger().term, term.next());
        },
    );
}

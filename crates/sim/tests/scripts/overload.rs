//! Wide fleets with too little processor time, and the faults of links that must be told apart from that.

use std::ops::Range;
use std::time::Duration;

use instep_protocol::delegation::Grouping;
use instep_protocol::local::Finish;
use instep_protocol::message::DecisionKind;
use instep_sim::script::{Costs, Node, Script, Setup, ms, secs};

/// So many hosts sum in groups, and a loss gives most of them new peers.
const WIDE: usize = 64;

fn fleet(hosts: usize) -> Setup {
    let (finish, compute) = (Finish::Advance, ms(300));
    let fleet = Setup { hosts, coordinators: 3, store: true, finish, compute, ..Setup::default() };
    Setup { grouping: Grouping::default(), steady: true, timings: 2, ..fleet }
}

fn nodes(hosts: impl Iterator<Item = usize>) -> Vec<Node> {
    hosts.map(Node::Host).collect()
}

fn members(job: &Script) -> usize {
    job.ledger().membership.len()
}

fn has_member_on(job: &Script, host: usize) -> bool {
    job.ledger().membership.hosts.iter().any(|it| it.host.id.disk == job.disk_id(host))
}

fn pairs(hosts: Range<usize>) -> impl Iterator<Item = (usize, usize)> {
    hosts.clone().flat_map(move |from| hosts.clone().filter(move |to| *to != from).map(move |to| (from, to)))
}

/// Commits so many steps under the same leader, with at least so many members throughout.
#[track_caller]
fn go_on(job: &mut Script, steps: u64, least_members: usize) {
    let (goal, claims) = (job.committed() + steps, job.ledger().claims.clone());
    job.run_until("the steps are committed", |job| {
        assert!(members(job) >= least_members, "a healthy host is removed");
        assert_eq!(job.ledger().claims, claims, "the leader is deposed");
        job.committed() >= goal
    });
}

#[test]
fn a_wide_starved_fleet_that_loses_hosts_gets_slower_removes_nobody_else_and_keeps_its_leader() {
    fleet(WIDE).play(|job| {
        job.run_steps(3);
        job.starve_hosts(Costs { message: ms(8), handshake: ms(70) });
        job.starve_coordinator(job.leader().unwrap(), Costs { message: Duration::from_micros(400), handshake: ms(5) });
        let began = job.now();
        go_on(job, 5, WIDE);
        for lost in 1..=2 {
            job.power_off_host(lost);
            go_on(job, 5, WIDE - lost);
        }
        assert!(job.now() - began > 15 * ms(600), "the fleet was not starved");
        assert!(!job.has_logged("runs again"));
    });
}

#[test]
fn a_leader_that_is_seconds_behind_keeps_its_office_and_its_hosts() {
    fleet(16).play(|job| {
        let claims = job.ledger().claims.clone();
        let busy = job.starve_coordinator(job.leader().unwrap(), Costs { message: ms(30), handshake: ms(30) });
        job.run_for(ms(300));
        job.end(busy);
        go_on(job, 5, 16);
        assert_eq!(job.ledger().claims, claims);
    });
}

#[test]
fn a_busy_leader_that_hangs_loses_its_office() {
    fleet(16).play(|job| {
        let leader = job.leader().unwrap();
        job.starve_coordinator(leader, Costs { message: ms(5), handshake: ms(5) });
        job.run_for(secs(1));
        job.pause_coordinator(leader);
        job.expect_within(secs(1), "a standby leads", |job| job.leader() != Some(leader));
        job.run_until_members(16);
    });
}

#[test]
fn a_reset_costs_one_handshake_and_no_attempt() {
    fleet(8).play(|job| {
        let handshakes = job.count("handshakes between hosts");
        job.reset_connection(2, 5);
        go_on(job, 12, 8);
        assert_eq!(job.count("handshakes between hosts"), handshakes + 1);
        assert!(!job.has_logged("runs again"));
    });
}

#[test]
fn a_connection_that_only_its_receiver_finds_dead_is_replaced() {
    for (from, to) in pairs(0..2) {
        fleet(2).play(|job| {
            let handshakes = job.count("handshakes between hosts");
            job.forget_connection(from, to);
            go_on(job, 5, 2);
            // Each end that has noticed dials once.
            assert!((handshakes + 1..=handshakes + 2).contains(&job.count("handshakes between hosts")));
        });
    }
}

#[test]
fn nobody_is_removed_when_a_firewall_forgets_every_connection() {
    for hosts in [3, 6, 12] {
        fleet(hosts).play(|job| {
            pairs(0..hosts).for_each(|(from, to)| job.forget_connection(from, to));
            go_on(job, 15, hosts);
        });
    }
}

#[test]
fn when_it_forgets_one_hosts_connections_only_those_are_dialled_again() {
    fleet(12).play(|job| {
        let handshakes = job.count("handshakes between hosts");
        pairs(0..12).filter(|&(from, to)| from == 4 || to == 4).for_each(|(from, to)| job.forget_connection(from, to));
        go_on(job, 15, 12);
        assert!(job.count("handshakes between hosts") <= handshakes + 2 * 11);
    });
}

#[test]
fn a_link_that_is_cut_for_good_is_relayed() {
    fleet(4).play(|job| {
        job.cut(&nodes(0..1), &nodes(1..2));
        go_on(job, 20, 4);
        assert!(job.count("chunks relayed") > 0);
    });
}

#[test]
fn a_split_that_heals_within_seconds_removes_nobody() {
    fleet(WIDE).play(|job| {
        let split = job.cut(&nodes((0..WIDE).step_by(2)), &nodes((1..WIDE).step_by(2)));
        job.expect_throughout(secs(8), "all are members", |job| members(job) == WIDE);
        job.end(split);
        go_on(job, 3, WIDE);
    });
}

#[test]
fn a_lasting_split_keeps_the_largest_part() {
    let zones: [fn(usize) -> bool; 2] = [|host| host % 3 == 0, |host| (10..16).contains(&host)];
    for (hosts, is_in_small_zone) in [20, WIDE].into_iter().flat_map(|hosts| zones.map(|zone| (hosts, zone))) {
        fleet(hosts).play(|job| {
            let (small, large): (Vec<_>, Vec<_>) = (0..hosts).partition(|host| is_in_small_zone(*host));
            let split = job.cut(&nodes(small.iter().copied()), &nodes(large.iter().copied()));
            let goal = job.committed() + 3;
            job.expect_within(secs(15), "the job goes on", |job| {
                assert!(members(job) >= large.len(), "too many hosts are removed");
                job.committed() >= goal
            });
            assert!(large.iter().all(|host| has_member_on(job, *host)));
            job.end(split);
            job.run_until_members(hosts);
        });
    }
}

#[test]
fn a_starting_job_gathers_the_hosts_that_keep_arriving() {
    Setup { cold: true, ..fleet(WIDE) }.play(|job| {
        job.start_coordinator(0);
        job.decide(DecisionKind::Init, false);
        (0..24).for_each(|host| job.start_host(host));
        for host in 24..WIDE {
            job.run_for(ms(250));
            job.start_host(host);
        }
        job.expect_within(secs(3), "the job begins", |job| members(job) > 0);
        assert_eq!((members(job), job.ledger().agreed.0), (WIDE, 0));
    });
}

#[test]
fn after_one_machine_has_been_starved_another_stays_and_a_lost_one_still_goes_within_a_second() {
    fleet(WIDE).play(|job| {
        job.run_steps(10);
        for (host, time) in [(7, 230), (20, 600), (41, 600)] {
            let starved = job.pause_host(host);
            job.expect_throughout(ms(time), "the starved host stays", |job| members(job) == WIDE);
            job.end(starved);
            go_on(job, 15, WIDE);
        }
        job.power_off_host(3);
        job.expect_within(secs(1), "the lost host is removed", |job| members(job) == WIDE - 1);
    });
}

/// An open bug: journal/bugs/starved-host-removed-from-a-wide-fleet.md.
#[test]
#[should_panic(expected = "a healthy host is removed")]
fn a_host_stays_although_its_machine_gets_no_processor_for_half_a_second() {
    Setup { timings: 1, ..fleet(WIDE) }.play(|job| {
        job.run_steps(10);
        let starved = job.pause_host(7);
        let is_removed = job.run_at_most(ms(500), |job| members(job) < WIDE);
        assert!(!is_removed, "a healthy host is removed");
        job.end(starved);
        go_on(job, 5, WIDE);
    });
}

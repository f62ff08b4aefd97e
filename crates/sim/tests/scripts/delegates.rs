//! Wide jobs, whose hosts speak to the leader through delegates.

use std::time::Duration;

use instep_protocol::delegation::Grouping;
use instep_protocol::local::Finish;
use instep_sim::script::{Costs, Node, Script, Setup, ms};

const HOSTS: usize = 24;

fn fleet(hosts: usize) -> Setup {
    let (finish, compute) = (Finish::Advance, ms(300));
    let fleet = Setup { hosts, coordinators: 3, store: true, finish, compute, ..Setup::default() };
    Setup { grouping: Grouping::default(), steady: true, timings: 2, ..fleet }
}

fn small_groups() -> Setup {
    Setup { grouping: Grouping { from_hosts: 8, group_size: 8, ..Grouping::default() }, ..fleet(HOSTS) }
}

fn members(job: &Script) -> usize {
    job.ledger().membership.len()
}

fn run_until_grouped(job: &mut Script, hosts: impl Iterator<Item = usize> + Clone) {
    job.run_until("all have delegates", |job| hosts.clone().all(|host| job.delegate_of(host).is_some()));
}

/// A delegate, and another host of its group.
fn pair(job: &mut Script) -> (usize, usize) {
    run_until_grouped(job, 0..HOSTS);
    (0..HOSTS).map(|host| (job.delegate_of(host).unwrap(), host)).find(|(delegate, host)| delegate != host).unwrap()
}

#[track_caller]
fn go_on(job: &mut Script, steps: u64, least_members: usize) {
    let goal = job.committed() + steps;
    job.run_until("the steps are committed", |job| {
        assert!(members(job) >= least_members, "a healthy host is removed");
        job.committed() >= goal
    });
}

fn handshakes(job: &Script) -> u64 {
    job.count("handshakes between hosts") + job.count("handshakes with delegates")
}

#[test]
fn among_a_thousand_hosts_the_leader_has_few_messages_and_a_change_takes_few_handshakes() {
    Setup { timings: 1, coordinators: 1, ..fleet(1_000) }.play(|job| {
        run_until_grouped(job, (0..1_000).rev());
        job.run_steps(4);
        let messages = job.count("messages of leaders");
        go_on(job, 4, 1_000);
        let messages = (job.count("messages of leaders") - messages) / 4;
        let (lost, before) = (job.delegate_of(500).unwrap(), handshakes(job));
        job.power_off_host(lost);
        go_on(job, 4, 999);
        let for_loss = handshakes(job) - before;
        job.start_host(lost);
        job.run_until_members(1_000);
        go_on(job, 2, 1_000);
        let for_join = handshakes(job) - before - for_loss;
        println!("{messages} messages a step; {for_loss} handshakes for a loss, and {for_join} for a join");
        assert!(messages < 1_000 && for_loss < 200 && for_join < 200);
    });
}

#[test]
fn a_lost_or_paused_delegate_is_removed_as_soon_as_any_host_and_its_group_is_not() {
    type Fault = fn(&mut Script, usize);
    let faults: [(Fault, Duration); 4] = [
        (Script::kill_host, ms(50)),
        (Script::power_off_host, ms(600)),
        (|job, host| _ = job.pause_host(host), ms(600)),
        (|job, host| _ = job.isolate_host(host), ms(600)),
    ];
    for ((strike, limit), is_delegate) in faults.into_iter().flat_map(|fault| [(fault, false), (fault, true)]) {
        small_groups().play(|job| {
            let (delegate, other) = pair(job);
            let victim = if is_delegate { delegate } else { other };
            job.run_steps(1);
            job.run_into_next_step();
            strike(job, victim);
            job.expect_within(limit, "it is removed", |job| members(job) < HOSTS);
            go_on(job, 5, HOSTS - 1);
            run_until_grouped(job, (0..HOSTS).filter(|host| *host != victim));
        });
    }
}

#[test]
fn a_host_that_cannot_reach_its_delegate_costs_no_attempt() {
    small_groups().play(|job| {
        let (delegate, other) = pair(job);
        let epoch = job.ledger().epoch();
        job.cut(&[Node::Host(delegate)], &[Node::Host(other)]);
        go_on(job, 10, HOSTS);
        assert!(job.delegate_of(other).is_none() && job.ledger().epoch() == epoch && !job.has_logged("runs again"));
    });
}

#[test]
fn a_host_outlives_its_delegate_just_after_its_link_to_the_leader_has_healed() {
    for (lose, seconds) in [Script::kill_host, Script::power_off_host].into_iter().zip([12, 17]) {
        small_groups().play(|job| {
            let (delegate, other) = pair(job);
            job.run_steps(1);
            job.run_dropping_packets(other, job.leader().unwrap(), ms(1_000 * seconds));
            lose(job, delegate);
            go_on(job, 10, HOSTS - 1);
        });
    }
}

#[test]
fn hosts_of_a_narrow_job_that_are_cut_off_from_the_leader_for_a_moment_hardly_delay_a_step() {
    fleet(12).play(|job| {
        // After a loss the failure timeout is at its shortest.
        job.power_off_host(11);
        go_on(job, 3, 11);
        let epoch = job.ledger().epoch();
        for host in 0..10 {
            let agreed = job.ledger().agreed.0;
            let cut = job.cut(&[host, host + 1].map(Node::Host), &[0, 1, 2].map(Node::Coordinator));
            job.run_for(ms(1_600));
            assert!(job.ledger().agreed.0 >= agreed + 3);
            job.end(cut);
            job.run_for(ms(500));
        }
        assert!(job.ledger().epoch() == epoch && !job.has_logged("runs again"));
    });
}

#[test]
fn a_cut_from_the_leader_removes_nobody_in_a_job_of_two_hosts_or_from_a_delegate() {
    for (setup, hosts) in [(fleet(2), 2), (fleet(3), 3), (small_groups(), HOSTS)] {
        setup.play(|job| {
            run_until_grouped(job, 0..hosts);
            job.run_steps(2);
            let (epoch, delegate) = (job.ledger().epoch(), job.delegate_of(1).unwrap());
            let cut = job.cut(&[Node::Host(delegate)], &[0, 1, 2].map(Node::Coordinator));
            job.run_for(ms(1_600));
            job.end(cut);
            go_on(job, 5, hosts);
            assert_eq!(job.ledger().epoch(), epoch);
        });
    }
}

#[test]
fn while_machines_vanish_a_silent_host_or_worker_is_removed_within_a_fifth_of_a_second() {
    fleet(12).play(|job| {
        job.power_off_host(11);
        go_on(job, 3, 11);
        job.power_off_host(10);
        job.expect_within(ms(200), "the host is removed", |job| members(job) == 10);
        go_on(job, 3, 10);
        job.pause_worker(9, 0);
        job.expect_within(ms(220), "the worker is removed", |job| members(job) == 9);
    });
}

#[test]
fn one_that_stays_cut_off_is_removed_only_once_its_peers_lose_it_too_and_comes_back() {
    fleet(12).play(|job| {
        job.run_steps(1);
        let cut = job.cut(&[Node::Host(4)], &[0, 1, 2].map(Node::Coordinator));
        go_on(job, 100, 12);
        let isolation = job.isolate_host(4);
        job.expect_within(ms(1_000), "it is removed", |job| members(job) == 11);
        go_on(job, 10, 11);
        job.end(isolation);
        job.end(cut);
        job.run_until_members(12);
    });
}

#[test]
fn a_mismatch_behind_a_delegate_names_its_worker() {
    small_groups().play(|job| {
        let (_, other) = pair(job);
        job.make_stale(other, 0);
        job.run_until("the mismatch is found", |job| job.ledger().cause.is_some());
        let cause = job.ledger().cause.as_ref().unwrap().to_string();
        assert!(cause.contains(&format!("m{other}/")) && cause.contains("rank"), "{cause}");
    });
}

#[test]
fn a_new_leader_forms_groups_of_its_own() {
    small_groups().play(|job| {
        run_until_grouped(job, 0..HOSTS);
        let old = job.leader().unwrap();
        let pause = job.pause_coordinator(old);
        job.run_until("a standby leads", |job| job.leader().is_some_and(|new| new != old));
        go_on(job, 3, HOSTS);
        run_until_grouped(job, 0..HOSTS);
        job.end(pause);
        go_on(job, 3, HOSTS);
    });
}

#[test]
fn a_starved_fleet_with_delegates_removes_nobody_else() {
    Setup { timings: 1, ..fleet(200) }.play(|job| {
        run_until_grouped(job, 0..200);
        let delegate = job.delegate_of(100).unwrap();
        job.starve_hosts(Costs { message: ms(1), handshake: ms(20) });
        go_on(job, 5, 200);
        job.power_off_host(delegate);
        go_on(job, 10, 199);
    });
}

#[test]
fn a_wave_that_takes_delegates_too_removes_nobody_else() {
    Setup { zones: 3, ..fleet(240) }.play(|job| {
        run_until_grouped(job, 0..240);
        job.starve_hosts(Costs { message: Duration::from_micros(100), handshake: ms(3) });
        for host in (0..240).step_by(5) {
            job.power_off_host(host);
            job.run_for(ms(30));
        }
        let (ended, agreed) = (job.now(), job.ledger().agreed);
        job.run_until("a step is agreed", |job| job.ledger().agreed > agreed);
        assert!(job.now() - ended < ms(1_500), "the job stood still for {:?} after the wave", job.now() - ended);
        go_on(job, 3, 192);
    });
}

#[test]
fn a_zone_that_only_the_leader_reaches_is_removed_whole_and_comes_back() {
    for hosts in [12, 33, 210] {
        Setup { zones: 3, timings: 1, ..fleet(hosts) }.play(|job| {
            job.run_steps(3);
            let nodes = |is_first| Vec::from_iter((0..hosts).filter(|it| (it % 3 == 0) == is_first).map(Node::Host));
            let split = job.cut(&nodes(true), &nodes(false));
            go_on(job, 5, hosts / 3 * 2);
            job.end(split);
            job.run_until_members(hosts);
        });
    }
}

#[test]
fn a_busy_standby_takes_over_a_wide_job_and_removes_nobody() {
    Setup { timings: 1, ..fleet(240) }.play(|job| {
        run_until_grouped(job, 0..240);
        // As busy as with a thousand hosts and messages of 50 µs.
        let costs = Costs { message: Duration::from_micros(200), handshake: ms(3) };
        (0..3).for_each(|coordinator| _ = job.starve_coordinator(coordinator, costs));
        let term = job.ledger().term;
        job.power_off_coordinator(job.leader().unwrap());
        go_on(job, 8, 240);
        assert_eq!(job.ledger().term, term.next());
    });
}

#[test]
fn an_overload_that_is_over_does_not_delay_finding_a_loss() {
    Setup { timings: 1, ..fleet(64) }.play(|job| {
        job.run_steps(2);
        // The first shows the overload, and is too short to earn any host more patience.
        for pause in [120, 160, 250, 400] {
            let pauses = Vec::from_iter((0..64).map(|host| job.pause_host(host)));
            job.run_for(ms(pause));
            pauses.into_iter().for_each(|pause| job.end(pause));
            job.run_for(ms(200));
        }
        go_on(job, 40, 64);
        job.run_into_next_step();
        job.power_off_host(7);
        job.expect_within(ms(450), "it is removed", |job| members(job) == 63);
    });
}

#[test]
fn a_host_goes_back_to_its_direct_link_after_a_long_cut() {
    fleet(12).play(|job| {
        job.run_steps(1);
        let cut = job.cut(&[Node::Host(4)], &[0, 1, 2].map(Node::Coordinator));
        go_on(job, 50, 12);
        job.end(cut);
        go_on(job, 10, 12);
        // Its relays are among these.
        (0..12).filter(|host| ![3, 4].contains(host)).for_each(|host| job.kill_host(host));
        go_on(job, 10, 2);
    });
}

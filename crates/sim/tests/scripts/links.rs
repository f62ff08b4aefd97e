//! Links between hosts that are cut while the leader hears every host, and evictions that a host doesn't hear of.

use instep_protocol::local::Finish;
use instep_protocol::message::Command;
use instep_sim::script::{Awaited, Node, Script, Setup, ms, secs};

/// The machines that have members. A host is called after its machine and its process, as in `m2/a5`.
fn member_hosts(job: &Script) -> Vec<String> {
    let hosts = job.ledger().membership.hosts.iter().map(|crew| &crew.host.name);
    let mut machines: Vec<_> = hosts.map(|name| name.split('/').next().unwrap().to_owned()).collect();
    machines.sort();
    machines
}

fn names(hosts: &[usize]) -> Vec<String> {
    hosts.iter().map(|host| format!("m{host}")).collect()
}

fn nodes(hosts: &[usize]) -> Vec<Node> {
    hosts.iter().copied().map(Node::Host).collect()
}

#[test]
fn the_host_that_is_cut_off_from_all_others_is_the_one_that_stays_out() {
    for faulty in 0..4 {
        Setup { hosts: 4, store: true, steady: true, ..Setup::default() }.play(|job| {
            let healthy: Vec<_> = (0..4).filter(|host| *host != faulty).collect();
            let cut = job.cut(&nodes(&[faulty]), &nodes(&healthy));
            job.run_for(secs(15));
            job.expect_throughout(secs(10), "the healthy hosts are the members", |job| {
                member_hosts(job) == names(&healthy)
            });
            job.end(cut);
            job.run_until_members(4);
            job.settle();
        });
    }
}

#[test]
fn links_that_were_just_mended_do_not_keep_the_healthy_hosts_out() {
    for first in 0..4 {
        Setup { hosts: 4, store: true, ..Setup::default() }.play(|job| {
            for faulty in (first..4).chain(0..first) {
                let healthy: Vec<_> = (0..4).filter(|host| *host != faulty).collect();
                let cut = job.cut(&nodes(&[faulty]), &nodes(&healthy));
                job.run_for(secs(5));
                job.expect_within(secs(60), "the healthy hosts are the members", |job| {
                    member_hosts(job) == names(&healthy)
                });
                job.end(cut);
                job.run_until_members(4);
            }
            job.settle();
        });
    }
}

#[test]
fn a_sole_host_that_no_newcomer_reaches_makes_way_for_them() {
    Setup { hosts: 1, late_hosts: 3, store: true, ..Setup::default() }.play(|job| {
        job.cut(&nodes(&[0]), &nodes(&[1, 2, 3]));
        for host in 1..4 {
            job.start_host(host);
            job.run_for(secs(5));
        }
        job.run_for(secs(10));
        assert_eq!(member_hosts(job), names(&[1, 2, 3]));
        job.run_steps(3);
        job.settle();
    });
}

#[test]
fn hosts_that_work_together_are_not_removed_for_any_number_of_newcomers_that_reach_nobody() {
    Setup { hosts: 2, late_hosts: 4, store: true, steady: true, ..Setup::default() }.play(|job| {
        for host in 2..6 {
            job.cut(&nodes(&[host]), &nodes(&Vec::from_iter(0..host)));
        }
        for host in 2..6 {
            job.start_host(host);
            job.expect_throughout(secs(8), "the first two hosts are members", |job| {
                member_hosts(job).starts_with(&names(&[0, 1]))
            });
        }
        job.settle();
    });
}

#[test]
fn a_worker_that_is_evicted_while_its_host_is_paused_never_joins_again() {
    for (wait, changes_leader) in [(ms(10), false), (secs(3), false), (secs(3), true)] {
        Setup { store: true, ..Setup::default() }.play(|job| {
            let crews = &job.ledger().membership.hosts;
            let worker = crews.iter().find(|crew| crew.host.name.starts_with("m2/")).unwrap().workers().next().unwrap();
            let pause = job.pause_host(2);
            job.run_for(wait);
            job.command(Command::Evict(worker.to_string()));
            job.run_for(secs(3));
            job.reset_links(2);
            if changes_leader {
                job.kill_coordinator(0);
                job.start_coordinator(0);
            }
            job.run_for(secs(12));
            job.end(pause);
            job.expect_throughout(secs(10), "it stays out", |job| !job.ledger().membership.contains(worker));
            assert!(!job.status().learners.contains(&worker.to_string()), "its loop has ended");
            job.settle();
        });
    }
}

#[test]
fn among_three_hosts_a_cut_just_as_the_last_one_rejoins_does_not_keep_the_healthy_hosts_out() {
    for first in 0..3 {
        Setup { hosts: 3, store: true, ..Setup::default() }.play(|job| {
            for faulty in (first..3).chain(0..first) {
                let healthy: Vec<_> = (0..3).filter(|host| *host != faulty).collect();
                let cut = job.cut(&nodes(&[faulty]), &nodes(&healthy));
                job.run_for(secs(5));
                job.expect_within(secs(60), "the healthy hosts are the members", |job| {
                    member_hosts(job) == names(&healthy)
                });
                job.end(cut);
                job.run_until("it has rejoined", |job| job.ledger().membership.len() == 3);
            }
        });
    }
}

/// Only the faulty host's last link is left to judge by, so a healthy one goes first. The timing decides whether it does.
#[test]
fn a_healthy_host_is_not_kept_out_for_a_link_that_failed_before_its_last_step() {
    Setup { hosts: 3, store: true, timings: 16, ..Setup::default() }.play(|job| {
        for faulty in [1, 2, 0] {
            let healthy: Vec<_> = (0..3).filter(|host| *host != faulty).collect();
            let cut = job.cut(&nodes(&[faulty]), &nodes(&healthy));
            job.run_for(secs(5));
            job.expect_within(secs(5), "the healthy hosts are the members", |job| member_hosts(job) == names(&healthy));
            job.end(cut);
            job.run_until("it has rejoined", |job| job.ledger().membership.len() == 3);
        }
    });
}

/// Cuts each of three hosts off in turn, as soon as the last is a member again, in a job without a store.
fn cut_off_in_turn(finish: Finish) {
    for order in [[0, 1, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0], [0, 2, 1], [1, 0, 2]] {
        Setup { hosts: 3, finish, timings: 3, ..Setup::default() }.play(|job| {
            for faulty in order {
                let healthy: Vec<_> = (0..3).filter(|host| *host != faulty).collect();
                let cut = job.cut(&nodes(&[faulty]), &nodes(&healthy));
                job.run_for(secs(5));
                let goal = job.committed() + 3;
                job.expect_within(secs(90), "the healthy hosts commit steps", |job| {
                    member_hosts(job) == names(&healthy) && job.committed() >= goal
                });
                job.end(cut);
                job.run_until("it has rejoined", |job| job.ledger().membership.len() == 3);
            }
        });
    }
}

#[test]
fn without_a_store_a_cut_just_as_the_third_host_rejoins_does_not_keep_the_healthy_hosts_out() {
    cut_off_in_turn(Finish::Commit);
}

#[test]
fn nor_does_it_if_the_third_host_has_yet_to_fetch_the_last_steps() {
    cut_off_in_turn(Finish::Advance);
}

#[test]
fn among_three_members_no_healthy_host_is_removed_for_one_that_is_cut_off() {
    for faulty in 0..2 {
        Setup { hosts: 3, store: true, ..Setup::default() }.play(|job| {
            let healthy = 1 - faulty;
            job.cut(&nodes(&[faulty]), &nodes(&[healthy, 2]));
            job.expect_throughout(secs(15), "the healthy hosts stay", |job| {
                names(&[healthy, 2]).iter().all(|host| member_hosts(job).contains(host))
            });
        });
    }
}

#[test]
fn a_healthy_host_is_not_removed_for_the_first_link_that_a_faulty_one_loses() {
    for faulty in 0..2 {
        Setup { hosts: 2, late_hosts: 1, store: true, ..Setup::default() }.play(|job| {
            let healthy = 1 - faulty;
            job.cut(&nodes(&[faulty]), &nodes(&[healthy, 2]));
            job.start_host(2);
            job.expect_throughout(secs(15), "the healthy host stays", |job| {
                member_hosts(job).contains(&format!("m{healthy}"))
            });
        });
    }
}

/// A limit: journal/bugs/407-healthy-hosts-removed-for-a-faulty-one.md.
#[test]
#[should_panic(expected = "in vain until the larger group trains")]
fn two_members_make_way_for_four_hosts_that_reach_only_each_other() {
    Setup { hosts: 2, late_hosts: 4, store: true, ..Setup::default() }.play(|job| {
        job.cut(&nodes(&[0, 1]), &nodes(&[2, 3, 4, 5]));
        (2..6).for_each(|host| job.start_host(host));
        job.expect_within(secs(120), "the larger group trains", |job| member_hosts(job) == names(&[2, 3, 4, 5]));
    });
}

#[test]
fn a_new_leader_knows_for_whose_link_a_healthy_host_has_just_been_removed() {
    Setup { hosts: 2, late_hosts: 1, store: true, steady: true, ..Setup::default() }.play(|job| {
        job.cut(&nodes(&[0]), &nodes(&[1]));
        job.start_host(2);
        job.run_until("host 1 is out", |job| member_hosts(job) == names(&[0, 2]));
        job.run_steps(2);
        job.cut(&nodes(&[0]), &nodes(&[2]));
        job.kill_coordinator(0);
        job.start_coordinator(0);
        job.expect_within(secs(60), "the healthy hosts are the members", |job| member_hosts(job) == names(&[1, 2]));
    });
}

#[test]
fn without_a_store_a_witness_keeps_the_healthy_one_of_two_members() {
    for faulty in 0..2 {
        Setup { hosts: 2, spares: 1, steady: true, ..Setup::default() }.play(|job| {
            job.run_for(secs(3));
            let healthy = [1 - faulty, 2];
            job.cut(&nodes(&[faulty]), &nodes(&healthy));
            let goal = job.committed() + 10;
            job.expect_within(secs(60), "the healthy hosts commit steps", |job| {
                assert!(member_hosts(job).contains(&format!("m{}", healthy[0])), "the healthy host is removed");
                member_hosts(job) == names(&healthy) && job.committed() >= goal
            });
        });
    }
}

/// See journal/bugs/sole-member-that-nobody-reaches.md.
fn cut_off_one_of_two_members_as_a_third_host_comes(job: &mut Script) {
    job.cut(&nodes(&[0]), &nodes(&[1, 2]));
    job.run_until("the healthy member is out", |job| member_hosts(job) == names(&[0]));
    job.start_host(2);
    job.run_for(secs(10));
}

#[test]
#[should_panic(expected = "in vain until the healthy hosts commit steps")]
fn without_a_store_a_sole_member_that_nobody_reaches_makes_way() {
    Setup { hosts: 2, late_hosts: 1, steady: true, ..Setup::default() }.play(|job| {
        cut_off_one_of_two_members_as_a_third_host_comes(job);
        let goal = job.committed() + 3;
        job.expect_within(secs(90), "the healthy hosts commit steps", |job| job.committed() >= goal);
    });
}

#[test]
fn it_does_so_if_it_is_evicted() {
    Setup { hosts: 2, late_hosts: 1, finish: Finish::Commit, steady: true, ..Setup::default() }.play(|job| {
        cut_off_one_of_two_members_as_a_third_host_comes(job);
        job.run_until_it_awaits(Awaited::SecondHost);
        let member = job.ledger().membership.workers().next().unwrap();
        job.command(Command::Evict(member.to_string()));
        job.run_steps(3);
        job.settle();
    });
}

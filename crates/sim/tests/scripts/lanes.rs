//! An all-reduce in several lanes, and connections that carry both directions.

use instep_protocol::local::Finish;
use instep_sim::script::{Node, Script, Setup, ms};

fn fleet(hosts: usize, lanes: u16) -> Setup {
    let (finish, compute) = (Finish::Advance, ms(300));
    Setup { hosts, lanes, store: true, finish, compute, steady: true, timings: 3, ..Setup::default() }
}

fn go_on_with_all(job: &mut Script, hosts: usize) {
    let goal = job.committed() + 15;
    job.run_until("the steps are committed", |job| {
        assert_eq!(job.ledger().membership.len(), hosts);
        job.committed() >= goal
    });
}

#[test]
fn every_lane_is_relayed_round_a_cut() {
    fleet(4, 2).play(|job| {
        job.cut(&[Node::Host(0)], &[Node::Host(1)]);
        let before = job.count("chunks in further lanes");
        go_on_with_all(job, 4);
        assert!(job.count("chunks relayed") > 0 && job.count("chunks in further lanes") > before);
    });
}

#[test]
fn every_lane_is_dialled_again_after_a_reset_or_when_a_firewall_forgets_it() {
    for fault in [Script::reset_connection, Script::forget_connection] {
        fleet(3, 2).play(|job| {
            for (from, to) in [(0, 1), (1, 0), (0, 2), (2, 0), (1, 2), (2, 1)] {
                fault(job, from, to);
            }
            go_on_with_all(job, 3);
        });
    }
}

#[test]
fn a_pair_of_hosts_needs_one_handshake_and_a_joiner_makes_its_own_before_it_is_admitted() {
    Setup { late_hosts: 1, ..fleet(6, 1) }.play(|job| {
        job.run_steps(3);
        let before = job.count("handshakes between hosts");
        job.start_host(6);
        job.run_until_members(7);
        let at_admission = job.count("handshakes between hosts");
        go_on_with_all(job, 7);
        assert_eq!(job.count("handshakes between hosts"), at_admission);
        // A member that passes results on to the joiner may dial in the same moment.
        assert!((6..=7).contains(&(at_admission - before)), "{}", at_admission - before);
    });
}

//! Whom the job waits for when a host is silent.

use instep_protocol::coordinator::StoreRequest;
use instep_protocol::local::Finish;
use instep_protocol::message::{Command, DecisionKind};
use instep_sim::script::{Awaited, LedgerBackup, Node, Request, Setup, ms, secs};

#[test]
fn a_silent_host_is_removed_although_the_only_other_member_has_given_its_step_up() {
    Setup { hosts: 2, store: true, compute: secs(1), timings: 8, steady: true, ..Setup::default() }.play(|job| {
        job.run_steps(3);
        job.make_give_up(1, 0, 1);
        // Both are computing. In most timings the other has not waited for a result when it gives up.
        job.run_for(ms(60));
        job.power_off_host(0);
        job.expect_within(secs(3), "the host is removed", |job| job.status().members.len() == 1);
        job.settle();
    });
}

#[test]
fn a_leader_that_knows_no_membership_waits_for_a_member_that_was_no_witness() {
    Setup { hosts: 2, finish: Finish::Advance, ..Setup::default() }.play(|job| {
        job.fill_disk(1);
        job.run_until("host 0 is the only witness", |job| {
            job.ledger().commit.quorums.all().all(|set| !set.contains(&job.disk_id(1)))
        });
        job.run_steps(3);
        let writes = job.hold(|request| matches!(request, Request::WritePieces { host: 0, .. }));
        job.run_for(ms(500));
        let step = job.ledger().agreed;
        job.power_off_coordinator(0);
        job.kill_host(0);
        job.discard(writes);
        job.restore_ledger(LedgerBackup::EMPTY);
        // Host 1 dials only once it has given its silent connection up.
        job.start_all();
        job.run_until_committed(step.0);
        assert_eq!(job.count("reloads after steps were given up"), 0);
        job.settle();
    });
}

#[test]
fn a_starting_leader_does_not_wait_for_ever_on_the_link_of_a_member_that_has_vanished() {
    Setup { hosts: 1, late_hosts: 1, store: true, cold: true, etcd: true, takeover_wait: secs(10), ..Setup::default() }
        .play(|job| {
            // No disk works, so no record names a witness.
            job.start_coordinator(0);
            job.decide(DecisionKind::Init, false);
            job.fill_disk(0);
            job.fill_disk(1);
            let outage = job.stop_store();
            job.start_host(0);
            job.run_for(ms(300));
            job.end(outage);
            job.run_steps(3);
            // On its next link, the host says that it holds the job.
            job.reset_links(0);
            job.run_steps(3);
            job.power_off_host(0);
            job.run_for(ms(100));
            // A leader that has been out of touch reads the store back, and steps down.
            let pause = job.pause_coordinator(0);
            job.lose_newest_record();
            job.run_for(secs(2));
            job.end(pause);
            job.run_until_it_awaits(Awaited::Inventory);
            job.start_host(1);
            job.expect_within(secs(15), "the term begins", |job| !job.status().recovering);
            assert!(
                job.status().hosts.iter().any(|host| host.silent_ms > 9_000),
                "the next term would wait as long again"
            );
            job.settle();
        });
}

#[test]
fn unsaved_steps_are_kept_for_a_holder_whose_link_closes_late_in_a_recovery() {
    Setup { hosts: 1, late_hosts: 1, store: true, finish: Finish::Advance, ..Setup::default() }.play(|job| {
        let puts = job.hold(|request| matches!(request, Request::Put { .. }));
        job.run_for(ms(500));
        let step = job.ledger().agreed;
        job.kill_coordinator(0);
        let listing = job.hold(|request| matches!(request, Request::StoreAnswer { .. }));
        job.start_all();
        job.run_for(secs(4));
        let slow_dial = job.cut(&[Node::Host(0)], &[Node::Coordinator(0)]);
        job.reset_links(0);
        job.run_for(ms(350));
        job.release(listing);
        job.run_for(ms(100));
        job.end(slow_dial);
        job.release(puts);
        job.run_until_committed(step.0);
        assert_eq!(job.count("reloads after steps were given up"), 0);
        job.settle();
    });
}

#[test]
fn a_removed_worker_that_still_flushes_keeps_its_state_when_later_steps_are_given_up() {
    Setup { hosts: 2, late_hosts: 1, store: true, finish: Finish::Advance, ..Setup::default() }.play(|job| {
        job.run_steps(5);
        let records = job.hold(|it| matches!(it, Request::Store { request: StoreRequest::CreateRecord { .. }, .. }));
        job.make_step_aside(1, 0, ms(1));
        job.run_for(secs(1));
        let pause = job.pause_worker(1, 0);
        job.run_until("it is removed", |job| job.ledger().membership.len() == 1);
        job.end(pause);
        let own = job.ledger().agreed;
        let later = job.hold(move |request| matches!(request, Request::Put { name, .. } if name.step > own));
        job.run_until("the other goes on", |job| job.ledger().agreed.0 > own.0 + 4);
        let news = job.hold(|request| matches!(request, Request::ToHost { host: 1, .. }));
        let away = job.pause_host(1);
        job.release(records);
        job.run_until("its own step is committed", |job| job.ledger().commit.step == own);
        job.kill_host(0);
        job.discard(later);
        job.start_host(2);
        job.run_until("the later steps are given up", |job| job.ledger().agreed == own);
        // It hears of the commit and of the new term at once.
        job.discard(news);
        job.reset_links(1);
        job.end(away);
        job.run_until_members(2);
        job.settle();
    });
}

#[test]
fn a_host_that_is_admitted_at_once_still_fetches_a_step_that_only_it_can_save() {
    Setup { hosts: 1, late_hosts: 2, store: true, ..Setup::default() }.play(|job| {
        job.start_host(1);
        job.run_until_members(2);
        job.command(Command::Resize { min_workers: None, max_workers: Some(1) });
        job.run_until_members(1);
        let member = usize::from(job.ledger().membership.hosts[0].host.id.disk == job.disk_id(1));
        job.remount_store(0);
        job.remount_store(1);
        job.run_for(secs(4));
        job.kill_host(member);
        job.command(Command::Resize { min_workers: None, max_workers: Some(3) });
        job.run_for(secs(8));
        let step = job.ledger().agreed.0;
        job.start_host(2);
        job.expect_within(secs(5), "the step is saved", |job| job.committed() >= step);
    });
}

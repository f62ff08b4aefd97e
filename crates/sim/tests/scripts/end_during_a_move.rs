//! Hosts that exit during `instep store`. See journal/bugs/4015-stop-during-a-move-to-no-store.md.

use instep_protocol::coordinator::StoreRequest;
use instep_protocol::message::{Answer, Command, DecisionKind};
use instep_sim::script::{Request, Script, Setup, ms, secs};

/// The two ways in which all hosts come to exit.
const ENDS: [fn(&mut Script); 2] = [stop, |job| (0..3).for_each(|host| job.give_notice(host))];

/// The command is repeated, since the move ends the leader's term.
fn stop(job: &mut Script) {
    while !job.ledger().stopped {
        job.run_until("a coordinator leads", |job| job.leader().is_some());
        job.command(Command::Stop);
        job.run_for(ms(20));
    }
}

fn begin_move(job: &mut Script) -> [Option<usize>; 3] {
    job.run_steps(3);
    job.begin_decision(DecisionKind::Store(None), false);
    [0, 1, 2].map(|host| job.process_of(host))
}

/// Runs for so many seconds, and kills every host that is not one of these `processes`.
fn run_without_restarts(job: &mut Script, processes: [Option<usize>; 3], seconds: u64) {
    let until = job.now() + secs(seconds);
    let restarted =
        |job: &Script| (0..3).find(|host| job.is_running(*host) && job.process_of(*host) != processes[*host]);
    while job.now() < until {
        job.run_at_most(until - job.now(), |job| restarted(job).is_some());
        restarted(job).into_iter().for_each(|host| job.kill_host(host));
    }
}

fn is_closing_record(request: Request) -> bool {
    matches!(request, Request::Store { request: StoreRequest::CreateRecord { record, .. }, .. } if record.is_closing)
}

fn is_kept(job: &Script, host: usize) -> bool {
    (0..2).any(|code| job.has_logged(&format!("m{host} exits with {code}; keep its disk")))
}

#[track_caller]
fn expect_kept_disks(job: &Script) {
    let kept = Vec::from_iter((0..3).filter(|host| is_kept(job, *host)).map(|host| job.disk_id(host)));
    for hosts in job.ledger().commit.needed_replicas() {
        assert!(hosts.iter().any(|host| kept.contains(&host.disk)), "no disk with a needed piece is kept");
    }
}

#[track_caller]
fn expect_store_or_kept_disks(job: &Script) {
    assert!((0..3).all(|host| !job.is_running(host)), "a host has not exited");
    if job.ledger().commit.store.is_none() {
        expect_kept_disks(job);
    }
}

#[test]
fn the_job_stays_in_its_store_or_the_disks_are_kept_whenever_the_hosts_exit() {
    for (delay, end) in (0..600).step_by(40).flat_map(|delay| ENDS.map(|end| (delay, end))) {
        Setup { store: true, state_bytes: 64 << 20, timings: 2, ..Setup::default() }.play(|job| {
            let processes = begin_move(job);
            job.run_for(ms(delay));
            end(job);
            run_without_restarts(job, processes, 90);
            expect_store_or_kept_disks(job);
        });
    }
}

#[test]
fn hosts_wait_for_a_closing_record_that_is_on_its_way() {
    for (seconds, end) in [2, 15, 60].into_iter().flat_map(|seconds| ENDS.map(|end| (seconds, end))) {
        Setup { store: true, timings: 2, ..Setup::default() }.play(|job| {
            let processes = begin_move(job);
            let closing = job.intercept("the closing record", is_closing_record);
            end(job);
            run_without_restarts(job, processes, seconds);
            job.release(closing);
            run_without_restarts(job, processes, 90);
            expect_store_or_kept_disks(job);
        });
    }
}

#[test]
fn hosts_keep_their_disks_if_the_leader_is_lost_before_they_hear_of_that_record() {
    Setup { store: true, ..Setup::default() }.play(|job| {
        let processes = begin_move(job);
        let closing = job.intercept("the closing record", is_closing_record);
        job.release(closing);
        job.kill_coordinator(0);
        for host in 0..3 {
            job.give_notice(host);
            job.kill_worker(host, 0);
        }
        run_without_restarts(job, processes, 90);
        assert!(job.store().sound_records().any(|record| record.is_closing));
        assert!((0..3).all(|host| is_kept(job, host)), "a host has left without asking for its disk");
    });
}

#[test]
fn so_they_do_if_they_are_restarted_meanwhile() {
    Setup { store: true, ..Setup::default() }.play(|job| {
        begin_move(job);
        let closing = job.intercept("the closing record", is_closing_record);
        job.release(closing);
        job.kill_coordinator(0);
        (0..3).for_each(|host| job.power_off_host(host));
        (0..3).for_each(|host| job.start_host(host));
        let processes = [0, 1, 2].map(|host| job.process_of(host));
        (0..3).for_each(|host| job.give_notice(host));
        run_without_restarts(job, processes, 90);
        assert!(job.store().sound_records().any(|record| record.is_closing));
        assert!((0..3).all(|host| is_kept(job, host)), "a host has left without asking for its disk");
    });
}

#[test]
fn a_restarted_host_is_told_that_the_move_was_called_off() {
    Setup { store: true, ..Setup::default() }.play(|job| {
        job.hold(|request| matches!(request, Request::WriteCopy { .. }));
        begin_move(job);
        job.run_until("the disk is marked", |job| job.disk(0).has_keep_mark);
        job.kill_host(0);
        job.interrupt_decision();
        job.run_until("the others know", |job| !job.disk(1).has_keep_mark);
        job.start_host(0);
        job.run_until("the mark is taken off", |job| !job.disk(0).has_keep_mark);
    });
}

#[test]
fn a_move_that_the_jobs_end_overtakes_goes_on_when_the_job_is_run_again() {
    Setup { store: true, last_step: Some(10), ..Setup::default() }.play(|job| {
        job.run_until("the last step is agreed", |job| job.ledger().agreed.0 == 10);
        let processes = [0, 1, 2].map(|host| job.process_of(host));
        let copies = job.hold(|request| matches!(request, Request::WriteCopy { .. }));
        job.begin_decision(DecisionKind::Store(None), false);
        job.run_until("the members have left", |job| job.ledger().membership.is_empty());
        job.run_for(ms(20));
        job.release(copies);
        run_without_restarts(job, processes, 30);
        assert!(job.ledger().commit.store.is_some());
        job.run_until_waiting_for("Run the job again");
        job.start_all();
        assert!(matches!(job.await_decision(), Answer::Done(_)));
        assert!(job.ledger().commit.needed_replicas().all(|copies| copies.len() >= 2));
    });
}

/// See journal/bugs/4101-hosts-take-the-state-away-in-a-move.md.
#[test]
fn hosts_that_hear_no_leader_keep_their_disks_while_the_first_store_lacks_the_state() {
    Setup::default().play(|job| {
        job.run_steps(3);
        let (processes, store) = ([0, 1, 2].map(|host| job.process_of(host)), job.new_store());
        job.begin_decision(DecisionKind::Store(Some(store.url())), false);
        let puts = job.hold(|request| matches!(request, Request::Put { .. }));
        job.run_until("a piece for the store is held", |job| job.is_holding(puts));
        (0..3).for_each(|host| job.give_notice(host));
        job.run_until("the workers have left", |job| (0..3).all(|host| job.applied_on(host).is_empty()));
        job.kill_coordinator(0);
        run_without_restarts(job, processes, 200);
        expect_kept_disks(job);
    });
}

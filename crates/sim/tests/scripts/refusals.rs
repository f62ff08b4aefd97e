//! A step that is refused under one leader, and committed by another after the store has lost the fence between them.

use instep_protocol::Step;
use instep_protocol::coordinator::StoreRequest;
use instep_protocol::job_state::{Body, Item};
use instep_protocol::local::Finish;
use instep_protocol::message::{Answer, DecisionKind};
use instep_sim::script::{Awaited, Hold, Node, Ongoing, Request, Script, Setup, ms, secs};

fn with_two_hosts() -> Setup {
    Setup { hosts: 2, store: true, etcd: true, takeover_wait: secs(60), ..Setup::default() }
}

/// Two leaders that decide one step in two ways.
struct Race {
    step: u64,
    /// The step's record, on its way from the first leader to the store.
    record: Hold,
    /// Between the first leader and host 1.
    cut: Ongoing,
}

/// Both hosts vote for a step. Host 0 hears that it is agreed, saves it and dies. Host 1 hears nothing, and a rival
/// starts on a copy of the ledger from just before.
fn start_race(job: &mut Script) -> Race {
    job.run_steps(2);
    let agreement = job.intercept("a step's entry", |request| {
        matches!(request, Request::Append { item: Item::Entry(entry), .. } if matches!(entry.body, Body::Agree { .. }))
    });
    let (copy, step) = (job.back_up_ledger(), job.ledger().agreed.0 + 1);
    let cut = job.cut(&[Node::Coordinator(0)], &[Node::Host(1)]);
    job.release(agreement);
    let record = job.intercept("the step's record", move |request| {
        matches!(request, Request::Store { request: StoreRequest::CreateRecord { record, .. }, .. } if record.step.0 == step)
    });
    job.kill_host(0);
    job.start_rival(copy);
    Race { step, record, cut }
}

fn refusals(job: &Script) -> u64 {
    job.count("turns carried") + job.count("turns refused")
}

/// The rival dies, the store loses its fence, and the first leader commits the step in that place.
fn commit_in_place_of_the_fence(job: &mut Script, race: &Race) {
    job.kill_coordinator(job.rival());
    job.lose_newest_record();
    job.release(race.record);
    job.run_until("the first leader has committed the step", |job| job.status().committed.0 == race.step);
}

/// Plays the race until host 1 has refused the step and the first leader has committed it.
fn refuse_and_commit(job: &mut Script) -> Race {
    let before = refusals(job);
    let race = start_race(job);
    job.run_until("the worker on host 1 is refused the step", |job| refusals(job) > before);
    commit_in_place_of_the_fence(job, &race);
    race
}

fn expect_a_stop(job: &mut Script, race: &Race) {
    job.run_until_it_awaits(Awaited::OneHistory);
    job.start_host(0);
    job.expect_throughout(secs(5), "no worker has the step", |job| job.committed() < race.step);
}

#[test]
fn a_host_that_has_refused_a_committed_step_stops_the_job_until_an_operator_accepts_that() {
    with_two_hosts().play(|job| {
        let race = refuse_and_commit(job);
        job.end(race.cut);
        expect_a_stop(job, &race);

        job.allow_excused_fork();
        let kept = format!("goes on after step {}, the newest", race.step);
        assert!(matches!(job.decide(DecisionKind::Recover, true), Answer::Done(report) if report.contains(&kept)));
        job.settle();
    });
}

#[test]
fn a_host_that_has_refused_a_committed_step_follows_no_later_term_that_keeps_it() {
    with_two_hosts().play(|job| {
        let race = refuse_and_commit(job);
        for _ in 0..2 {
            let term = job.ledger().term;
            job.kill_coordinator(0);
            job.start_coordinator(0);
            job.run_until("a term begins", |job| job.ledger().term > term && !job.ledger().recovering);
        }
        job.end(race.cut);
        expect_a_stop(job, &race);
    });
}

#[test]
fn a_host_remembers_a_refusal_although_it_loses_power_at_once() {
    with_two_hosts().play(|job| {
        let before = refusals(job);
        let race = start_race(job);
        let fence = job.hold(|request| matches!(request, Request::WriteRecord { host: 1, .. }));
        job.run_until("host 1 follows the rival", |job| job.is_holding(fence));
        job.expect_throughout(ms(200), "nothing is refused", |job| refusals(job) == before);
        job.release(fence);
        job.run_until("the worker on host 1 is refused the step", |job| refusals(job) > before);
        job.power_off_host(1);
        commit_in_place_of_the_fence(job, &race);
        job.end(race.cut);
        job.start_host(1);
        expect_a_stop(job, &race);
    });
}

/// A limit: journal/bugs/l11-refused-step-and-a-lost-fence.md.
#[test]
#[should_panic(expected = "is committed by an attempt that a member was refused")]
fn a_step_that_an_absent_host_has_refused_is_given_to_no_worker() {
    with_two_hosts().play(|job| {
        let race = refuse_and_commit(job);
        job.cut(&[Node::Host(0)], &[Node::Host(1)]);
        job.start_host(0);
        job.expect_throughout(secs(30), "no worker has the step", |job| job.committed() < race.step);
    });
}

/// When a host's disk takes a fence.
#[derive(Clone, Copy, PartialEq)]
enum FenceSync {
    /// After the host has told its worker, and before the power cut.
    Late,
    /// After a second, unless the host has told its worker by then.
    Slow,
    Never,
}

/// A rival gives up a step that workers have applied, and host 1 tells its worker so before it loses power. The store loses
/// the rival's fence. The first leader wakes, and host 1 is back before the step's record reaches the store.
fn give_up_and_commit(sync: FenceSync) {
    Setup { late_hosts: 1, finish: Finish::Advance, steady: true, ..with_two_hosts() }.play(|job| {
        job.run_steps(2);
        let step = job.ledger().agreed.0 + 1;
        let record = job.intercept("the step's record", move |request| {
            matches!(request, Request::Store { coordinator: 0, request: StoreRequest::CreateRecord { record, .. }, .. }
                if record.step.0 == step)
        });
        job.run_until("both hosts have applied it", |job| (0..2).all(|host| job.applied_on(host)[0].0 == step));
        let given_up = job.ledger().last_agreed;
        let (ledger, store) = (job.back_up_ledger(), job.back_up_store());
        let (leader, first, second) = (job.pause_coordinator(0), job.pause_host(0), job.pause_host(1));
        let rival = job.start_rival(ledger);
        job.hold(move |request| {
            matches!(request, Request::Append { coordinator, item: Item::Entry(entry) }
                if coordinator == rival && matches!(entry.body, Body::Agree { .. }))
        });
        job.start_host(2);
        job.run_until("the rival has given the step up", |job| {
            job.status_of(rival).is_some_and(|status| !status.members.is_empty() && status.agreed.0 < step)
        });

        let fence = job.hold(|request| matches!(request, Request::WriteRecord { host: 1, .. }));
        job.end(second);
        let has_told = |job: &Script| job.count("reloads after steps were given up") > 0;
        if sync == FenceSync::Slow {
            job.run_until("host 1 follows the rival", |job| job.is_holding(fence));
            job.run_for(secs(1));
            if !has_told(job) {
                job.release(fence);
            }
        }
        job.run_until("host 1 has told its worker", has_told);
        if sync == FenceSync::Late {
            job.release(fence);
            job.run_for(ms(200));
        }
        job.power_off_host(1);
        job.discard(fence);
        job.kill_coordinator(rival);
        job.kill_host(2);
        job.restore_store(&store);

        [leader, first].into_iter().for_each(|pause| job.end(pause));
        job.start_host(1);
        job.run_for(secs(2));
        job.release(record);
        job.expect_throughout(secs(10), "the step has no receipt", |job| {
            job.committed() < step || job.ledger().commit.logged(Step(step)).is_none_or(|it| it.attempt != given_up)
        });
    });
}

#[test]
fn a_step_that_a_worker_was_told_is_given_up_gets_no_receipt() {
    give_up_and_commit(FenceSync::Late);
}

#[test]
fn nor_does_it_if_the_disk_is_slow_to_take_the_fence_and_the_power_fails_then() {
    give_up_and_commit(FenceSync::Slow);
}

/// The disk hangs, so the host tells its worker without the fence. What is left of
/// journal/bugs/given-up-before-the-fence-is-synced.md.
#[test]
#[should_panic(expected = "the step has no receipt")]
fn nor_does_it_if_that_workers_host_loses_power_at_once() {
    give_up_and_commit(FenceSync::Never);
}

/// One ledger and a sound store. The members are paused across a takeover, and their disks have failed when they wake.
/// To wait for those disks would mend the script above, and keep these workers out of the job.
#[test]
fn workers_whose_step_is_given_up_rejoin_although_their_disks_have_failed() {
    for fail_disk in [Script::fill_disk, Script::stall_disk] {
        Setup { late_hosts: 1, finish: Finish::Advance, steady: true, ..with_two_hosts() }.play(|job| {
            job.run_steps(2);
            let step = job.ledger().agreed.0 + 1;
            let record = job.intercept("the step's record", move |request| {
                matches!(request, Request::Store { request: StoreRequest::CreateRecord { record, .. }, .. }
                    if record.step.0 == step)
            });
            job.run_until("both hosts have applied it", |job| (0..2).all(|host| job.applied_on(host)[0].0 == step));
            let pauses = [job.pause_host(0), job.pause_host(1)];
            job.kill_coordinator(0);
            job.discard(record);
            job.start_coordinator(0);
            job.start_host(2);
            job.run_until("another step has taken its place", |job| job.committed() > step);

            for (host, pause) in pauses.into_iter().enumerate() {
                fail_disk(job, host);
                job.end(pause);
            }
            job.expect_within(secs(60), "both workers are members again", |job| job.ledger().membership.len() == 3);
            assert_eq!(job.count("reloads after steps were given up"), 2);
        });
    }
}

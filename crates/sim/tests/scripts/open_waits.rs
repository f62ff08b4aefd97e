//! Bugs that cost time or a promise, and no committed step. The scripts of those that are open are expected to fail.

use instep_protocol::Step;
use instep_protocol::coordinator::SaveMode;
use instep_protocol::job_state::{Body, Cause, Item};
use instep_protocol::kept::KeepPolicy;
use instep_protocol::local::Finish;
use instep_protocol::message::{Answer, Command, DecisionKind, ToLeader};
use instep_sim::script::{Awaited, LedgerBackup, Node, Ongoing, Request, Script, Setup, ms, secs};

/// The host whose worker has been dealt this sample.
fn host_with(job: &Script, sample: u64, hosts: usize) -> Option<usize> {
    let rank = job.ledger().assignment.by_rank.iter().position(|hand| hand.iter().any(|it| it == sample))?;
    let worker = job.ledger().membership.workers().nth(rank)?;
    (0..hosts).find(|host| job.disk_id(*host) == worker.host.disk)
}

/// This one is fixed: journal/bugs/k19-sample-that-every-worker-gives-up.md.
#[test]
fn a_sample_that_every_worker_gives_up_ends_the_job_with_an_error() {
    const HOSTS: usize = 12;
    Setup { hosts: HOSTS, samples: Some(1_000_000), compute: ms(300), steady: true, ..Setup::default() }.play(|job| {
        let (sample, end) = (job.ledger().assignment.by_rank[0].iter().next().unwrap() + 50, job.now() + secs(120));
        let has_ended = |job: &Script| job.count("workers that kept giving up") >= HOSTS as u64;
        while job.now() < end && !has_ended(job) {
            let attempt = job.ledger().attempt;
            if job.run_at_most(secs(1), |job| job.ledger().attempt != attempt)
                && let Some(host) = host_with(job, sample, HOSTS)
                && !job.applied_on(host).is_empty()
            {
                job.make_give_up(host, 0, 1);
            }
        }
        assert!(has_ended(job), "the job neither consumes the sample nor ends");
    });
}

/// The faulty worker is back for every step, and as the first by rank it is dealt the samples that it has left.
#[test]
fn one_faulty_worker_on_the_only_host_does_not_get_its_samples_blamed() {
    let setup = Setup { hosts: 1, workers_per_host: 4, store: true, compute: secs(40), ..Setup::default() };
    for faulty in 0..4 {
        Setup { samples: Some(1_000_000), steady: true, ..setup.clone() }.play(|job| {
            job.make_give_up(0, faulty, 1_000);
            job.run_for(secs(600));
            assert_eq!(job.count("errors for a failing sample"), 0);
        });
    }
}

/// Two hosts of five commit a step beyond a partition, and a rival refuses it to the others and dies. Returns the step.
fn refuse_beyond_a_partition(job: &mut Script) -> (u64, Ongoing) {
    job.run_steps(3);
    let agreement = job.intercept("a step's entry", |request| {
            matches!(request, Request::Append { item: Item::Entry(entry), .. } if matches!(entry.body, Body::Agree { .. }))
        });
    let (copy, step) = (job.back_up_ledger(), job.ledger().agreed.0 + 1);
    let (minority, majority) = ([0, 1].map(Node::Host), [2, 3, 4].map(Node::Host));
    let cut = job.cut(&[Node::Coordinator(0), minority[0], minority[1]], &majority);
    job.cut(&[Node::Coordinator(job.rival())], &minority);
    job.release(agreement);
    job.run_until_committed(step);
    job.run_for(secs(3));
    job.allow_excused_fork();
    let rival = job.rival();
    job.hold(move |it| matches!(it, Request::ToCoordinator { coordinator, message: ToLeader::Report(..), .. } if coordinator == rival));
    let refusals = |job: &Script| job.count("turns carried") + job.count("turns refused");
    let before = refusals(job);
    job.start_rival(copy);
    job.run_until("the majority's workers are refused the step", |job| refusals(job) > before);
    job.kill_coordinator(job.rival());
    (step, cut)
}

#[test]
fn hosts_remember_that_refusal_through_a_power_cut_and_recover_ends_the_wait() {
    Setup { hosts: 5, steady: true, ..Setup::default() }.play(|job| {
        let (step, cut) = refuse_beyond_a_partition(job);
        (2..5).for_each(|host| job.power_off_host(host));
        job.end(cut);
        (2..5).for_each(|host| job.start_host(host));
        job.run_until_it_awaits(Awaited::OneHistory);
        let has_replayed = |job: &Script| (2..5).flat_map(|host| job.applied_on(host)).any(|it| it.0 >= step);
        job.expect_throughout(secs(10), "no refused worker has the step", |job| !has_replayed(job));
        job.decide(DecisionKind::Recover, true);
        job.settle();
    });
}

#[test]
fn a_step_that_was_refused_beyond_a_partition_is_never_replayed_there() {
    Setup { hosts: 5, steady: true, ..Setup::default() }.play(|job| {
        let (step, cut) = refuse_beyond_a_partition(job);
        job.end(cut);
        job.run_for(secs(30));
        let has_replayed = (2..5).flat_map(|host| job.applied_on(host)).any(|applied| applied.0 >= step);
        assert!(!has_replayed, "workers have applied the step that they were refused");
    });
}

#[test]
fn pieces_of_steps_that_were_given_up_do_not_stop_a_job_that_has_lost_one_record() {
    lose_a_record_after_steps_were_given_up(Setup::default(), 3);
}

#[test]
fn nor_do_the_slices_of_a_snapshot_of_such_a_step() {
    lose_a_record_after_steps_were_given_up(Setup { state_bytes: 64, ..Setup::default() }, 40);
}

fn lose_a_record_after_steps_were_given_up(setup: Setup, steps: u64) {
    Setup { finish: Finish::Advance, steady: true, ..setup }.play(|job| {
        job.run_steps(3);
        let records = job.hold(|request| matches!(request, Request::WriteRecord { .. }));
        job.run_until("several steps are agreed", |job| job.ledger().agreed.0 > job.ledger().commit.step.0 + steps);
        let (agreed, term) = (job.ledger().agreed, job.ledger().term);
        job.black_out();
        job.discard(records);
        job.start_all();
        job.run_until("a term begins", |job| job.ledger().term > term && !job.ledger().recovering);
        assert!(job.ledger().agreed.next() < agreed, "steps have been given up");
        job.run_for(ms(30));
        job.black_out();
        job.damage_disk(0, |disk| (disk.record, disk.promised) = (None, None));
        job.start_all();
        job.expect_within(secs(60), "the job goes on", |job| job.committed() > agreed.0);
    });
}

#[test]
fn pieces_of_steps_that_only_the_ledger_has_given_up_still_outweigh_old_disks() {
    return_with_given_up_pieces_and_old_disks(|job| {
        (0..3).for_each(|host| job.start_host(host));
        job.start_coordinator(0);
    });
}

#[test]
fn those_pieces_count_although_their_host_has_left_before_the_old_disks_come() {
    return_with_given_up_pieces_and_old_disks(|job| {
        job.start_host(0);
        job.start_coordinator(0);
        job.run_for(secs(5));
        job.kill_host(0);
        job.run_for(secs(5));
        (1..3).for_each(|host| job.start_host(host));
    });
}

/// No host ever sees the fence that gives the steps up, and a leader on an earlier copy of the ledger commits them.
/// Then host 0 loses its commit record, the others get old disks, and `start` brings them back with the first ledger.
fn return_with_given_up_pieces_and_old_disks(start: impl Fn(&mut Script)) {
    Setup { finish: Finish::Advance, steady: true, ..Setup::default() }.play(|job| {
        job.run_steps(3);
        let records = job.hold(|request| matches!(request, Request::WriteRecord { .. }));
        job.run_until("several steps are agreed", |job| job.ledger().agreed.0 > job.ledger().commit.step.0 + 3);
        let agreed = job.ledger().agreed;
        let cut = job.isolate_host(0);
        job.kill_coordinator(0);
        (1..3).for_each(|host| job.power_off_host(host));
        job.release(records);
        job.start_all();
        let fence = job.intercept("a fence that gives them up", move |request| {
            matches!(request, Request::Append { item: Item::Checkpoint(state), .. } if state.agreed < agreed)
        });
        let (before, old_disks) = (job.back_up_ledger(), [1, 2].map(|host| job.back_up_disk(host)));
        job.release(fence);
        job.run_until("the ledger has that fence", |job| job.ledger().agreed < agreed);
        job.kill_coordinator(0);

        job.end(cut);
        let rival = job.start_rival(before);
        job.run_until_committed(agreed.0);
        job.black_out();
        job.kill_coordinator(rival);
        job.restore_disk(1, &old_disks[0]);
        job.restore_disk(2, &old_disks[1]);
        job.damage_disk(0, |disk| {
            (disk.record, disk.promised) = (None, None);
            disk.pieces.retain(|key, _| key.step <= agreed);
        });
        let fenced = job.ledger().commit.id;
        start(job);
        job.expect_throughout(secs(30), "no term begins without the steps", |job| job.ledger().commit.id == fenced);
        job.run_until_waiting_for("has lost its commit record");
    });
}

#[test]
fn a_new_leader_has_the_timeline_of_the_last_steps() {
    Setup { coordinators: 2, min_workers: 3, ..Setup::default() }.play(|job| {
        job.run_steps(5);
        job.kill_host(0);
        job.run_for(secs(2));
        let has_timeline = |job: &mut Script| {
            matches!(job.ask(Command::Timeline(Step(1))), Answer::Timeline(timeline) if !timeline.steps.is_empty())
        };
        assert!(has_timeline(job));
        let term = job.ledger().term;
        job.kill_coordinator(job.leader().unwrap());
        job.run_until("a term begins", |job| job.ledger().term > term && !job.ledger().recovering);
        job.run_for(secs(1));
        assert!(has_timeline(job), "the new leader has no timeline");
    });
}

/// The cost of fixing a worse bug, which no fix can avoid: journal/bugs/l6-ledger-from-before-the-first-host.md.
#[test]
#[should_panic(expected = "in vain until")]
fn a_new_job_needs_no_operator_if_its_leader_dies_before_the_first_host_arrives() {
    Setup { cold: true, ..Setup::default() }.play(|job| {
        job.start_coordinator(0);
        job.decide(DecisionKind::Init, false);
        job.kill_coordinator(0);
        job.start_all();
        job.run_steps(3);
    });
}

#[test]
fn recover_answers_within_20_s_of_a_lost_ledger_although_an_old_snapshot_gives_errors() {
    let setup = Setup { store: true, store_delay: ms(150), takeover_wait: secs(10), ..Setup::default() };
    Setup { state_bytes: 64, steady: true, ..setup }.play(|job| {
        job.run_steps(1);
        let old = job.ledger().commit.needed().next().unwrap().object;
        let backup = job.back_up_store();
        job.run_until("the first snapshot is replaced", |job| job.snapshot() > Some(0));
        job.black_out();
        (0..3).for_each(|host| job.lose_disk(host));
        job.restore_ledger(LedgerBackup::EMPTY);
        job.damage_store(|store| {
            store.objects.clone_from(&backup.contents().objects);
            store.records.extend(backup.contents().records.clone());
        });
        job.make_unreadable(old);
        job.begin_decision(DecisionKind::Recover, true);
        job.settle_with_operator();
    });
}

/// Has a worker abort its step, and then restarts it, several times. `restart` returns the new
/// worker's place among those of its host, which are counted from the oldest.
fn give_up_and_restart(
    job: &mut Script,
    host: usize,
    mut worker: usize,
    restart: impl Fn(&mut Script, usize) -> usize,
) {
    job.run_for(secs(400));
    for _ in 0..8 {
        job.make_abort(host, worker, 1_000);
        job.expect_within(secs(900), "it is a member", |job| job.ledger().membership.len() == 4);
        job.expect_within(secs(900), "it aborts", |job| matches!(job.ledger().cause, Some(Cause::Abort(_))));
        assert_eq!(job.count("errors for a failing sample"), 0, "the samples are blamed");
        worker = restart(job, worker);
        job.run_for(secs(5));
        assert_eq!(job.count("errors for a failing sample"), 0, "the samples are blamed");
    }
}

fn with_long_steps() -> Setup {
    Setup { store: true, compute: secs(70), samples: Some(1_000_000), steady: true, ..Setup::default() }
}

#[test]
fn one_faulty_worker_does_not_get_its_samples_blamed_although_it_is_restarted() {
    for faulty in 0..4 {
        Setup { hosts: 1, workers_per_host: 4, ..with_long_steps() }.play(|job| {
            give_up_and_restart(job, 0, faulty, |job, worker| {
                job.kill_worker(0, worker);
                3
            });
        });
    }
}

/// The host keeps the first rank, so it is dealt the samples that it has left.
#[test]
fn one_faulty_host_does_not_get_its_samples_blamed_although_it_is_restarted() {
    Setup { hosts: 4, ..with_long_steps() }.play(|job| {
        give_up_and_restart(job, 0, 0, |job, worker| {
            job.kill_host(0);
            job.start_host(0);
            worker
        });
    });
}

/// This one is fixed: journal/bugs/rescue-snapshot-blocks-a-kept-step.md.
#[test]
fn a_rescue_snapshot_that_is_no_longer_needed_makes_way_for_a_kept_step() {
    let (keep, finish) = (Some(KeepPolicy { every: 2, last: 100 }), Finish::Advance);
    Setup { hosts: 2, copies: 1, keep, finish, steady: true, timings: 1, ..Setup::default() }.play(|job| {
        let slices_of =
            |host| move |it: Request| matches!(it, Request::WritePieces { host: h, is_log: false } if h == host);
        job.run_steps(4);
        let pause = job.pause_host(1);
        job.run_until_members(1);
        job.run_steps(6);
        let unfinished = job.intercept("the slices of a kept step", slices_of(0));
        let record = job.intercept("a record", |it| matches!(it, Request::WriteRecord { host: 0, .. }));
        job.release(unfinished);
        job.run_for(ms(300));
        job.kill_host(0);
        job.discard(record);
        job.run_until("that snapshot is the reserve", |job| job.ledger().reserve.is_some());
        job.end(pause);
        let rescue = job.intercept("the slices of the removed worker's state", slices_of(1));
        job.start_host(0);
        job.run_until("a worker has replayed", |job| job.applied_on(0).contains(&job.ledger().agreed));
        job.run_for(secs(1));
        job.release(rescue);
        let step = job.ledger().agreed;
        job.expect_within(secs(20), "the job goes on", |job| job.ledger().agreed > step.next());
    });
}

/// An open bug: journal/bugs/joiners-and-a-damaged-store-wait-for-each-other.md.
#[test]
#[should_panic(expected = "a snapshot, since the store has lost part of what is committed")]
fn joiners_with_an_uncommitted_state_repair_a_damaged_store() {
    let setup = Setup { hosts: 1, workers_per_host: 2, store: true, save: SaveMode::Snapshots, ..Setup::default() };
    Setup { finish: Finish::Advance, prefers_frozen_states: true, steady: true, timings: 1, ..setup }.play(|job| {
        job.run_until("a snapshot has committed steps", |job| job.ledger().commit.is_unlogged);
        let outage = job.stop_store();
        job.run_for(secs(1));
        for _ in 0..2 {
            job.kill_worker(0, 0);
            job.run_until("its successor has a state", |job| {
                job.applied_on(0).iter().filter(|step| **step > job.ledger().commit.step).count() == 2
            });
        }
        job.run_for(secs(25));
        let (slice, step) = (job.ledger().commit.needed().next().unwrap().object, job.ledger().agreed);
        job.damage_store(|store| drop(store.objects.remove(&slice)));
        job.end(outage);
        job.expect_within(secs(20), "the job goes on", |job| job.committed() > step.0);
    });
}

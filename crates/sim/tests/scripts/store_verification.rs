//! Known damage outlives the leader, and the last hosts exit with 0 only once the store has been read back.

use instep_protocol::coordinator::StoreAnswer;
use instep_protocol::job_state::{Body, Item};
use instep_protocol::message::{Answer, Command, ToLeader};
use instep_protocol::piece::{ObjectName, PieceKind};
use instep_protocol::saved::Segment;
use instep_sim::script::{Hold, LedgerBackup, Request, Script, Setup, StoreContents, ms, secs};

fn is_whole(job: &Script) -> bool {
    let (commit, store) = (&job.ledger().commit, job.store());
    let is_sound = |object| store.objects.get(&object).is_some_and(|it| it.iter().all(|piece| !piece.is_damaged));
    commit.needed().all(|piece| is_sound(piece.object) && !store.unreadable.contains(&piece.object))
        && store.sound_records().any(|record| record.snapshot_id() == commit.snapshot_id())
}

fn slices(job: &Script) -> Vec<ObjectName> {
    job.ledger().commit.needed().filter(|piece| piece.key.kind == PieceKind::Slice).map(|it| it.object).collect()
}

fn rot(store: &mut StoreContents, object: ObjectName) {
    store.objects.get_mut(&object).unwrap()[0].is_damaged = true;
}

fn hold_puts_of_slices(job: &mut Script) -> Hold {
    // A host's probe has the index 0, and a part of the log has a mark in its name.
    job.hold(
        |it| matches!(it, Request::Put { name, .. } if name.index > 0 && Segment::committed_before(&name).is_none()),
    )
}

#[test]
fn a_new_leader_commits_nothing_on_top_of_damage_that_the_last_one_had_found() {
    for loses_ledger in [false, true] {
        Setup { store: true, state_bytes: 96 << 20, ..Setup::default() }.play(|job| {
            let puts = hold_puts_of_slices(job);
            let victim = *slices(job).last().unwrap();
            job.damage_store(|store| rot(store, victim));
            job.run_until("the damage is found", |job| job.has_logged("are damaged"));
            if loses_ledger {
                let sequence = job.ledger().commit.id.sequence;
                job.run_until("a later record is written", |job| job.ledger().commit.id.sequence > sequence + 1);
                job.black_out();
                job.restore_ledger(LedgerBackup::EMPTY);
            } else {
                job.kill_coordinator(0);
            }
            job.start_all();
            job.run_until("a new term begins", |job| job.has_logged("leading term 2"));
            let agreed = job.ledger().agreed;
            job.expect_throughout(secs(5), "the job waits for its repair", |job| {
                job.ledger().commit.step <= agreed && !job.status().stored
            });
            job.release(puts);
            job.run_steps(2);
            assert!(is_whole(job));
            (0..3).for_each(|host| job.lose_disk(host));
            job.settle();
        });
    }
}

#[test]
fn the_hosts_tell_a_new_leader_of_damage_that_the_ledger_never_had() {
    Setup { store: true, etcd: true, state_bytes: 96 << 20, ..Setup::default() }.play(|job| {
        let puts = hold_puts_of_slices(job);
        let entry = job.hold(|request| {
            matches!(request, Request::Append { item: Item::Entry(it), .. } if matches!(it.body, Body::Damaged(_)))
        });
        let victim = *slices(job).last().unwrap();
        job.damage_store(|store| rot(store, victim));
        job.run_until("the damage is found", |job| job.is_holding(entry));
        job.run_for(ms(100));
        job.kill_coordinator(0);
        job.discard(entry);
        assert!(job.ledger().damaged.is_empty());
        job.start_all();
        job.run_until("a new term begins", |job| job.has_logged("leading term 2"));
        job.expect_within(ms(300), "the ledger has it", |job| job.ledger().damaged.contains(&victim));
        job.release(puts);
        job.run_steps(5);
        assert!(is_whole(job));
        (0..3).for_each(|host| job.lose_disk(host));
        job.settle();
    });
}

/// The hosts are lost, and a slice of the snapshot then rots or can't be read, while every listing shows it.
fn spoil_an_idle_job(job: &mut Script, is_unreadable: bool) {
    (0..3).for_each(|host| job.lose_disk(host));
    job.run_for(secs(5));
    let victim = *slices(job).last().unwrap();
    if is_unreadable { job.make_unreadable(victim) } else { job.damage_store(|store| rot(store, victim)) }
}

#[test]
fn a_dry_run_does_not_vouch_for_data_that_cannot_be_read() {
    for is_unreadable in [false, true] {
        Setup { store: true, ..Setup::default() }.play(|job| {
            spoil_an_idle_job(job, is_unreadable);
            let url = job.new_store().url();
            let answer = job.ask_what_changing_store_loses(Some(url));
            assert!(matches!(&answer, Answer::Refused(why) if why.contains("has lost data")), "{answer:?}");
        });
    }
}

#[test]
fn keep_reads_the_last_step_of_a_stopped_job_each_time() {
    for is_unreadable in [false, true] {
        Setup { store: true, ..Setup::default() }.play(|job| {
            job.command(Command::Stop);
            job.run_until("a host has left", |job| !job.is_running(0));
            job.begin_keep();
            let step = job.await_keep();
            spoil_an_idle_job(job, is_unreadable);
            assert!(matches!(job.ask(Command::Keep(None)), Answer::Keeping(chosen) if chosen == step));
            let mut answers = (0..100).map(|_| {
                job.run_for(ms(200));
                job.ask(Command::Keep(Some(step)))
            });
            let answer = answers.find(|answer| !matches!(answer, Answer::Waiting(_)));
            assert!(matches!(&answer, Some(Answer::Refused(why)) if why.contains("lost or damaged")), "{answer:?}");
            assert!(job.status().kept.is_empty());
        });
    }
}

fn short_job() -> Setup {
    Setup { last_step: Some(5), store: true, ..Setup::default() }
}

/// Runs until every program has exited, and does this before the leader hears of it.
fn after_the_programs(job: &mut Script, act: impl FnOnce(&mut Script)) {
    let goodbyes = job.hold(|request| matches!(request, Request::ToCoordinator { message: ToLeader::Goodbye, .. }));
    job.run_until("the programs have exited", |job| {
        job.ledger().finished && (0..3).all(|host| job.applied_on(host).is_empty())
    });
    job.run_until("two records name the snapshot", |job| {
        job.store().sound_records().filter(|it| it.snapshot_id() == job.ledger().commit.snapshot_id()).count() > 1
    });
    act(job);
    job.release(goodbyes);
}

/// The first host must exit within so many seconds. Returns whether it has reported a failure.
fn first_exit_fails(job: &mut Script, seconds: u64) -> bool {
    job.expect_within(secs(seconds), "a host exits", |job| (0..3).any(|host| !job.is_running(host)));
    job.has_logged("exits with 1")
}

#[test]
fn whatever_the_store_loses_while_the_programs_exit_is_put_back_before_a_host_does() {
    let losses: [fn(&mut StoreContents, ObjectName); 3] =
        [rot, |store, slice| drop(store.objects.remove(&slice)), |store, _| store.records.clear()];
    for lose in losses {
        short_job().play(|job| {
            after_the_programs(job, |job| {
                let slice = slices(job)[0];
                job.damage_store(|store| lose(store, slice));
            });
            assert!(!first_exit_fails(job, 10) && is_whole(job));
        });
    }
}

#[test]
fn an_object_that_stays_unreadable_after_it_is_put_back_is_an_error() {
    short_job().play(|job| {
        after_the_programs(job, |job| job.make_unreadable(slices(job)[0]));
        assert!(first_exit_fails(job, 12) && job.has_logged("back in the store"));
        job.expect_within(secs(10), "the next run has saved another snapshot", is_whole);
    });
}

#[test]
fn hosts_that_have_waited_for_a_new_leader_do_not_linger_again_for_an_unreadable_object() {
    Setup { takeover_wait: secs(10), ..short_job() }.play(|job| {
        after_the_programs(job, |job| job.make_unreadable(slices(job)[0]));
        job.kill_coordinator(0);
        job.restore_ledger(LedgerBackup::EMPTY);
        job.start_coordinator(0);
        assert!(first_exit_fails(job, 19) && job.has_logged("back in the store"));
    });
}

#[test]
fn a_read_that_fails_is_no_pass() {
    short_job().play(|job| {
        after_the_programs(job, |job| {
            let slice = slices(job)[0];
            job.damage_store(|store| rot(store, slice));
        });
        let read = job.intercept("the read of the damaged slice", |request| {
            matches!(request, Request::StoreAnswer { answer: StoreAnswer::Pieces(found), .. } if found.is_empty())
        });
        job.fail_answers(read);
        assert!(!first_exit_fails(job, 5) && is_whole(job));
    });
}

#[test]
fn hosts_stay_through_a_short_outage_or_a_takeover_and_status_says_why() {
    for restarts_leader in [false, true] {
        short_job().play(|job| {
            after_the_programs(job, |job| {
                job.damage_store(|store| store.objects.clear());
                job.stop_store();
            });
            job.run_until_waiting_for("the store");
            if restarts_leader {
                job.kill_coordinator(0);
            }
            job.expect_throughout(secs(14), "the hosts stay", |job| (0..3).all(|host| job.is_running(host)));
            job.end_all_faults();
            job.start_coordinator(0);
            assert!(!first_exit_fails(job, 15) && is_whole(job));
        });
    }
}

#[test]
fn a_snapshot_that_the_store_and_the_disks_lose_after_the_programs_have_exited_is_put_back() {
    short_job().play(|job| {
        after_the_programs(job, |job| {
            (0..3).for_each(|host| job.damage_disk(host, |disk| disk.pieces.clear()));
            job.damage_store(|store| store.objects.clear());
        });
        assert!(!first_exit_fails(job, 15) && is_whole(job));
    });
}

#[test]
fn hosts_exit_with_an_error_if_the_store_cannot_be_checked_or_repaired() {
    type Fault = fn(&mut Script);
    let cases: [(Fault, &str); 4] = [
        (|job| _ = job.stop_store(), "could not be read back"),
        (|job| job.kill_coordinator(0), "could not be read back"),
        (|job| _ = job.hold(|request| matches!(request, Request::Put { .. })), "could not put it back"),
        (|job| (0..3).for_each(|host| job.lose_pieces(host)), "could not put it back"),
    ];
    for (fault, words) in cases {
        short_job().play(|job| {
            after_the_programs(job, |job| {
                fault(job);
                job.damage_store(|store| store.objects.clear());
            });
            assert!(first_exit_fails(job, 45) && job.has_logged(words));
        });
    }
}

#[test]
fn the_last_host_of_a_job_that_will_go_on_repairs_a_loss_before_it_obeys_its_notice() {
    Setup { hosts: 1, store: true, ..Setup::default() }.play(|job| {
        job.give_notice(0);
        job.run_until("the members have left", |job| job.ledger().membership.is_empty());
        job.damage_store(|store| store.objects.clear());
        job.expect_within(secs(5), "the host exits", |job| !job.is_running(0));
        assert!(is_whole(job) && !job.has_logged("keep its disk"));
    });
}

#[test]
fn damage_that_only_an_old_ledger_remembers_is_cleared_by_reading() {
    short_job().play(|job| {
        after_the_programs(job, |job| {
            let slice = slices(job)[0];
            job.damage_store(|store| rot(store, slice));
        });
        job.run_until("the ledger has the damage", |job| !job.ledger().damaged.is_empty());
        let old = job.back_up_ledger();
        assert!(!first_exit_fails(job, 5));
        job.black_out();
        (0..3).for_each(|host| _ = job.isolate_host(host));
        job.restore_ledger(old);
        job.start_coordinator(0);
        job.expect_within(secs(15), "the store is known to be whole", |job| job.status().stored);
    });
}

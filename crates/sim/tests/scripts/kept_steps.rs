//! Kept steps. The oracle checks in every script that exactly the right ones are listed.

use std::sync::Arc;

use instep_protocol::kept::KeepPolicy;
use instep_protocol::local::Finish;
use instep_protocol::message::{Answer, DecisionKind};
use instep_protocol::saved::Manifest;
use instep_sim::script::{Request, Script, Setup, StoreId, ms, secs};

fn setup(store: bool) -> Setup {
    Setup { store, keep: Some(KeepPolicy { every: 5, last: 100 }), finish: Finish::Advance, ..Setup::default() }
}

/// Runs until step 5 is kept, and has been replaced as the job's snapshot.
fn first_kept(job: &mut Script) -> Arc<Manifest> {
    job.run_until_committed(17);
    job.ledger().commit.kept.iter().next().unwrap().clone()
}

fn lists(job: &Script, kept: &Manifest) -> bool {
    job.status().kept.contains(&kept.step)
}

fn is_in_store(job: &Script, kept: &Manifest) -> bool {
    let is_sound = |object| job.store().objects.get(&object).is_some_and(|pieces| !pieces[0].is_damaged);
    kept.locations().all(|slice| is_sound(slice.object))
}

fn is_on_disk(job: &Script, host: usize, kept: &Manifest) -> bool {
    kept.locations().all(|slice| job.disk(host).pieces.contains_key(&slice.key))
}

#[test]
fn a_takeover_or_a_blackout_at_any_moment_misses_no_step() {
    for (delay, store) in (0..300).step_by(30).zip([false, true].into_iter().cycle()) {
        Setup { coordinators: 2, store_delay: ms(40), disk_delay: ms(40), timings: 1, ..setup(store) }.play(|job| {
            job.run_until("step 10 is agreed", |job| job.ledger().agreed.0 >= 10);
            job.run_for(ms(delay));
            job.kill_coordinator(job.leader().unwrap());
            job.run_until("step 20 is agreed", |job| job.leader().is_some() && job.ledger().agreed.0 >= 20);
            job.run_for(ms(delay));
            job.black_out();
            job.start_all();
            job.run_until_committed(26);
            assert_eq!(Vec::from_iter(job.status().kept.iter().map(|step| step.0))[..5], [5, 10, 15, 20, 25]);
        });
    }
}

#[test]
fn a_coordinator_without_the_flags_goes_on_keeping() {
    setup(true).play(|job| {
        let kept = first_kept(job);
        job.leave_out_keep_flags();
        job.kill_coordinator(0);
        job.start_coordinator(0);
        job.run_until_committed(80);
        assert!(is_in_store(job, &kept) && job.status().kept.len() >= 15);
    });
}

#[test]
fn the_oldest_are_deleted() {
    for store in [false, true] {
        Setup { keep: Some(KeepPolicy { every: 5, last: 3 }), ..setup(store) }.play(|job| {
            let kept = first_kept(job);
            job.expect_within(secs(10), "it is gone", |job| {
                let is_stored = store && job.store().objects.keys().any(|object| object.id == kept.id);
                !is_stored && (0..3).all(|host| job.disk(host).pieces.keys().all(|key| key.origin != kept.id))
            });
        });
    }
}

#[test]
fn a_lost_a_damaged_and_an_unreadable_slice_are_found() {
    Setup { keep: Some(KeepPolicy { every: 50, last: 100 }), ..setup(true) }.play(|job| {
        job.run_until_committed(102);
        let kept = job.ledger().commit.kept.iter().next().unwrap().clone();
        let objects = Vec::from_iter(kept.locations().map(|slice| slice.object));
        job.damage_store(|store| {
            store.objects.remove(&objects[0]);
            store.objects.get_mut(&objects[1]).unwrap()[0].is_damaged = true;
        });
        job.expect_within(secs(20), "both are put back", |job| is_in_store(job, &kept) && lists(job, &kept));
        job.make_unreadable(objects[2]);
        job.expect_within(secs(60), "the third is reported", |job| !lists(job, &kept));
    });
}

#[test]
fn an_old_step_is_read_again_although_steps_are_kept_faster_than_they_are_read() {
    Setup { keep: Some(KeepPolicy { every: 2, last: 10_000 }), timings: 1, ..setup(true) }.play(|job| {
        let kept = first_kept(job);
        job.run_for(secs(3));
        job.make_unreadable(kept.locations().next().unwrap().object);
        job.expect_within(secs(60), "it is reported", |job| !lists(job, &kept));
    });
}

#[test]
fn a_step_that_nobody_can_repair_is_reported_and_holds_up_neither_steps_nor_a_move() {
    for gets_store in [false, true] {
        setup(true).play(|job| {
            let kept = first_kept(job);
            let slice = kept.locations().next().unwrap();
            for host in 0..3 {
                job.damage_disk(host, |disk| drop(disk.pieces.remove(&slice.key)));
            }
            job.damage_store(|store| drop(store.objects.remove(&slice.object)));
            job.expect_within(secs(5), "status tells of it", |job| !lists(job, &kept));
            assert!(job.status().warnings[0].contains("kept step 5"));
            job.run_steps(20);
            let target = gets_store.then(|| job.new_store());
            let (command, before) = (DecisionKind::Store(target.map(StoreId::url)), job.ledger().commit.store.clone());
            let (Answer::Incomplete(why) | Answer::Refused(why)) = job.decide(command.clone(), false) else {
                panic!("the command has succeeded")
            };
            assert!(why.contains("kept step 5"), "{why}");
            job.run_steps(5);
            assert_eq!(job.ledger().commit.store != before, gets_store);
            assert!(matches!(job.decide(command, true), Answer::Done(_)));
            job.run_steps(5);
            assert!(job.ledger().commit.store != before && !lists(job, &kept));
        });
    }
}

#[test]
fn a_move_succeeds_without_a_kept_step_only_if_the_last_dry_run_has_named_it() {
    for (gets_store, changes_machine) in [(false, false), (false, true), (true, false)] {
        setup(true).play(|job| {
            let kept = first_kept(job);
            let url = gets_store.then(|| job.new_store().url());
            let ask = |job: &mut Script| format!("{:?}", job.ask_what_changing_store_loses(url.clone()));
            assert!(ask(job).contains("Nothing would be given up"));
            if changes_machine {
                job.change_operators_machine();
            }
            let slice = kept.locations().next().unwrap();
            for host in 0..3 {
                job.damage_disk(host, |disk| drop(disk.pieces.remove(&slice.key)));
            }
            job.damage_store(|store| store.objects.get_mut(&slice.object).unwrap()[0].is_damaged = true);
            let command = DecisionKind::Store(url.clone());
            let (Answer::Incomplete(why) | Answer::Refused(why)) = job.decide(command.clone(), true) else {
                panic!("the command has succeeded")
            };
            assert!(why.contains("--dry-run") && job.ledger().commit.kept.with_id(kept.id).is_some(), "{why}");
            assert!(ask(job).contains("all of it: 5."));
            assert!(matches!(job.decide(command, true), Answer::Done(_)));
        });
    }
}

#[test]
fn kept_steps_move_with_the_job() {
    for (had_store, gets_store) in [(false, true), (true, true), (true, false)] {
        setup(had_store).play(|job| {
            let kept = first_kept(job);
            if had_store {
                (0..3)
                    .for_each(|host| job.damage_disk(host, |disk| disk.pieces.retain(|key, _| key.origin != kept.id)));
            }
            let target = gets_store.then(|| job.new_store());
            assert!(matches!(job.decide(DecisionKind::Store(target.map(StoreId::url)), false), Answer::Done(_)));
            let has_moved = |job: &Script| match gets_store {
                true => is_in_store(job, &kept),
                false => (0..3).all(|host| is_on_disk(job, host, &kept)),
            };
            // From the disks, it is put in the store as a repair.
            job.expect_within(if had_store { ms(1) } else { secs(5) }, "it has moved", has_moved);
            job.run_steps(60);
            assert!(has_moved(job) && lists(job, &kept));
        });
    }
}

#[test]
fn without_a_store_they_outlive_every_host_that_saved_them() {
    for has_notice in [false, true] {
        Setup { late_hosts: 3, ..setup(false) }.play(|job| {
            let kept = first_kept(job);
            (3..6).for_each(|host| job.start_host(host));
            job.run_until_members(6);
            for host in 0..3 {
                if has_notice {
                    job.give_notice(host);
                } else {
                    job.kill_host(host);
                    job.run_for(secs(4));
                }
            }
            job.run_for(secs(5));
            assert!((3..6).all(|host| is_on_disk(job, host, &kept)) && lists(job, &kept));
        });
    }
}

#[test]
fn recover_goes_back_to_a_kept_step_if_nothing_newer_is_left() {
    setup(true).play(|job| {
        let kept = first_kept(job);
        job.black_out();
        job.run_until_requests_land();
        (0..3).for_each(|host| job.lose_disk(host));
        job.damage_store(|store| store.objects.retain(|object, _| object.id == kept.id));
        job.start_all();
        job.run_for(secs(5));
        let answer = job.decide(DecisionKind::Recover, true);
        assert!(matches!(&answer, Answer::Done(report) if report.contains("goes on after step 5")), "{answer:?}");
        job.run_until_committed(22);
        assert!(is_in_store(job, &kept) && lists(job, &kept));
    });
}

#[test]
fn a_first_store_has_every_kept_step_when_the_command_returns() {
    for (steps, store_delay) in [(15, 0), (100, 0), (102, 200)] {
        Setup { store_delay: ms(store_delay), ..setup(false) }.play(|job| {
            job.run_until_committed(steps);
            let (before, url) = (job.ledger().commit.clone(), job.new_store().url());
            assert!(matches!(job.decide(DecisionKind::Store(Some(url)), false), Answer::Done(_)));
            assert!(before.kept.iter().all(|kept| is_in_store(job, kept)));
            assert!(!job.has_logged("lacks part of the kept step"));
        });
    }
}

#[test]
fn a_move_names_the_kept_step_that_no_host_can_supply() {
    setup(false).play(|job| {
        let kept = first_kept(job);
        (0..3).for_each(|host| job.damage_disk(host, |disk| disk.pieces.retain(|key, _| key.origin != kept.id)));
        let url = job.new_store().url();
        let answer = job.decide(DecisionKind::Store(Some(url)), false);
        assert!(matches!(&answer, Answer::Incomplete(report) if report.contains("kept step 5 was")), "{answer:?}");
    });
}

#[test]
fn a_finished_job_takes_its_kept_steps_to_its_first_store() {
    Setup { last_step: Some(200), store_delay: ms(300), ..setup(false) }.play(|job| {
        let have_left = |job: &Script| (0..3).all(|host| !job.is_running(host));
        job.run_until("the hosts have left", have_left);
        let (before, url) = (job.ledger().commit.clone(), job.new_store().url());
        job.begin_decision(DecisionKind::Store(Some(url)), false);
        job.start_all();
        assert!(matches!(job.await_decision(), Answer::Done(_)));
        // The last step has been saved anew.
        let after = &job.ledger().commit.kept;
        assert!(before.kept.iter().all(|kept| after.of_step(kept.step).is_some_and(|it| is_in_store(job, it))));
        job.run_until("they have left again", have_left);
    });
}

#[test]
fn a_move_fails_until_the_stopped_host_with_a_kept_step_has_put_it_in_the_store() {
    Setup { copies: 1, ..setup(false) }.play(|job| {
        let kept = first_kept(job);
        let holder = (0..3).find(|host| job.disk_id(*host) == kept.replicas[0][0].disk).unwrap();
        job.kill_host(holder);
        let command = DecisionKind::Store(Some(job.new_store().url()));
        assert!(matches!(job.decide(command.clone(), false), Answer::Incomplete(_)));
        job.start_host(holder);
        job.run_until_members(3);
        assert!(matches!(job.decide(command, false), Answer::Done(_)));
        assert!(is_in_store(job, &kept));
    });
}

/// The store loses the step's first slice after each put. The command must have ended within ten of them.
fn drop_puts_until(job: &mut Script, store: StoreId, kept: &Manifest, has_ended: impl Fn(&Script) -> bool) {
    let object = kept.locations().next().unwrap().object;
    for _ in 0..10 {
        job.run_until("the slice is put", |job| has_ended(job) || job.store().objects.contains_key(&object));
        job.edit_other_store(store, |contents| drop(contents.objects.remove(&object)));
    }
    assert!(has_ended(job));
}

#[test]
fn a_move_fails_for_as_long_as_the_store_keeps_no_put_of_a_kept_slice() {
    setup(false).play(|job| {
        let kept = first_kept(job);
        let store = job.new_store();
        let command = DecisionKind::Store(Some(store.url()));
        job.begin_decision(command.clone(), false);
        job.run_until("the job has the store", |job| job.ledger().commit.announces_store());
        let has_failed =
            |job: &Script| matches!(job.answer(), Some(Answer::Incomplete(why)) if why.contains("mend the store"));
        drop_puts_until(job, store, &kept, has_failed);
        assert!(matches!(job.decide(command, false), Answer::Done(_)));
        assert!(is_in_store(job, &kept));
    });
}

#[test]
fn a_move_that_accepts_a_loss_leaves_a_slice_behind_that_the_store_never_keeps() {
    for has_lost_store in [false, true] {
        setup(has_lost_store).play(|job| {
            let kept = first_kept(job);
            let store = job.new_store();
            if has_lost_store {
                job.stop_store();
            }
            job.begin_decision(DecisionKind::Store(Some(store.url())), true);
            job.run_until("the job has the store", |job| job.ledger().commit.store == Some(store.name()));
            job.run_until("the store has the fence", |job| !job.ledger().commit.is_closing);
            let has_ended =
                |job: &Script| matches!(job.answer(), Some(Answer::Done(report)) if report.contains("left behind"));
            drop_puts_until(job, store, &kept, has_ended);
        });
    }
}

#[test]
fn a_job_that_leaves_its_store_takes_a_slice_that_only_the_disks_have() {
    setup(true).play(|job| {
        let kept = first_kept(job);
        let object = kept.locations().next().unwrap().object;
        job.hold(move |request| matches!(request, Request::Put { name, .. } if name == object));
        job.damage_store(|store| drop(store.objects.remove(&object)));
        job.expect_within(secs(5), "status tells of it", |job| !lists(job, &kept));
        assert!(matches!(job.decide(DecisionKind::Store(None), false), Answer::Done(_)));
        assert!((0..3).all(|host| is_on_disk(job, host, &kept)) && lists(job, &kept));
    });
}

/// See journal/bugs/4012-lost-last-step-is-listed-as-kept.md.
#[test]
fn the_last_step_is_listed_only_while_the_store_has_it() {
    Setup { last_step: Some(10), ..setup(true) }.play(|job| {
        job.run_until("the hosts have left", |job| (0..3).all(|host| !job.is_running(host)));
        for host in 0..3 {
            job.run_until("the host runs again", |job| job.is_running(host));
            job.kill_host(host);
        }
        let last = job.ledger().commit.snapshot.clone().unwrap();
        assert!(lists(job, &last));
        job.damage_store(|store| store.objects.retain(|object, _| object.id != last.id));
        job.run_until("it is no longer listed", |job| !lists(job, &last));
        assert!(job.status().warnings.iter().any(|warning| warning.contains("the kept step 10")));
        job.start_all();
        job.run_until("it is listed again", |job| lists(job, &last));
        assert!(is_in_store(job, job.ledger().commit.kept.of_step(last.step).unwrap()));
    });
}

#[test]
fn status_lists_the_kept_steps_of_a_move_as_soon_as_their_holders_are_back() {
    Setup { store_delay: ms(50), ..setup(false) }.play(|job| {
        let first = first_kept(job);
        job.run_until_committed(101);
        let (before, url) = (job.status().kept, job.new_store().url());
        job.begin_decision(DecisionKind::Store(Some(url)), false);
        job.run_until("one has moved", |job| job.ledger().commit.store.is_some() && is_in_store(job, &first));
        (0..3).for_each(|host| job.kill_host(host));
        job.run_until("some are left out", |job| !job.status().kept.starts_with(&before));
        job.run_for(ms(100));
        let gone = Vec::from_iter(job.status().hosts.into_iter().map(|host| host.name));
        job.start_all();
        job.run_until("the hosts are back", |job| {
            job.status().hosts.iter().filter(|host| !gone.contains(&host.name)).count() == 3
        });
        job.expect_within(ms(100), "all are listed", |job| job.status().kept.starts_with(&before));
    });
}

#[test]
fn a_kept_step_that_a_move_has_yet_to_bring_is_said_to_be_on_absent_hosts() {
    Setup { store_delay: ms(50), ..setup(false) }.play(|job| {
        job.run_until_committed(101);
        let (before, url) = (job.status().kept, job.new_store().url());
        job.begin_decision(DecisionKind::Store(Some(url)), false);
        job.run_until("it has moved", |job| job.has_logged("leading term 2"));
        job.run_for(ms(150));
        (0..3).for_each(|host| job.kill_host(host));
        job.run_until("some are left out", |job| !job.status().kept.starts_with(&before));
        let warnings = job.status().warnings;
        assert!(warnings.len() == 1 && warnings[0].starts_with("the hosts that are here lack"), "{warnings:?}");
    });
}

#[test]
fn status_lists_every_kept_step_while_they_move_from_the_disks_to_a_store() {
    for steps in [100, 102] {
        Setup { store_delay: ms(50), ..setup(false) }.play(|job| {
            job.run_until_committed(steps + 1);
            let (before, url) = (job.status().kept, job.new_store().url());
            job.begin_decision(DecisionKind::Store(Some(url)), false);
            job.expect_throughout(secs(5), "all are listed, without a warning", |job| {
                let status = job.status();
                status.kept.starts_with(&before) && status.warnings.is_empty()
            });
            assert!(matches!(job.await_decision(), Answer::Done(_)));
            assert!(!job.has_logged("lacks part of the kept step") && !job.has_logged("lost in the store"));
        });
    }
}

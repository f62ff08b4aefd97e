use std::sync::Arc;

use super::*;
use crate::DiskId;
use crate::Step;
use crate::coordinator::durability::replication::disk_copies::DiskCopies;
use crate::coordinator::{Config, Coordinator};
use crate::membership::{HostInfo, HostMembers, Member, Membership};
use crate::message::Roster;
use crate::saved::{Manifest, Segment};
use crate::transfer::{Flow, Moved};

fn host(disk: DiskId) -> HostId {
    HostId { disk, boot: 0 }
}

/// A job with `--copies 3`, whose host 1 is the member. The others are spares.
fn job(hosts: DiskId) -> Context {
    let mut cx = Coordinator::new(Config { copies: 3, ..Config::default() }).cx;
    cx.now = ms(10_000);
    let info = |disk| HostInfo { id: host(disk), ..HostInfo::default() };
    for disk in 1..=hosts {
        cx.connect(info(disk));
        cx.fleet.get_mut(host(disk)).unwrap().in_touch_since = ms(0);
        cx.fleet.get_mut(host(disk)).unwrap().take_roster(cx.now, Roster { alive: [1].into(), ..Roster::default() });
    }
    let crews = vec![HostMembers { host: info(1), members: vec![Member { serial: 1, batch: 1, ..Member::default() }] }];
    cx.job.membership = Arc::new(Membership { hosts: crews.into(), ..Membership::default() });
    cx
}

#[test]
fn each_row_of_the_table() {
    type Change = fn(&mut Peer);
    let rows: [(&str, Change, bool); 8] = [
        ("a spare", |_| {}, true),
        ("late", |peer| peer.shunned_until = ms(40_000), true),
        ("failing", |peer| peer.beat.disk_failing = true, false),
        ("silent", |peer| peer.heard = ms(9_000), false),
        ("cut off", |peer| peer.beat.unreached = vec![host(1)], false),
        ("missing only a dead host", |peer| peer.beat.unreached = vec![host(9)], true),
        ("leaving", |peer| peer.goodbye = Some(ms(10_000)), false),
        ("just connected", |peer| peer.roster = None, false),
    ];
    for (what, change, counts) in rows {
        let mut cx = job(2);
        change(cx.fleet.get_mut(host(2)).unwrap());
        assert_eq!(has_enough(&cx, &[host(1)]), !counts, "{what}");
    }
}

#[test]
fn a_part_needs_all_its_copies_or_one_on_each_replica_host() {
    let rows: [(DiskId, &[DiskId], bool); 6] = [
        (0, &[], false),
        (1, &[1], true),
        (2, &[1, 2], true),
        (5, &[1, 2], false),
        (5, &[2, 3, 4], true),
        (5, &[1, 2, 9], false),
    ];
    for (hosts, synced, is_enough) in rows {
        let synced: Replicas = synced.iter().copied().map(host).collect();
        assert_eq!(has_enough(&job(hosts), &synced), is_enough, "{synced:?} of {hosts}");
    }
}

#[test]
fn a_lost_copy_calls_for_a_repair_and_holds_no_step_back() {
    let mut cx = job(4);
    let commit = Arc::make_mut(&mut cx.job.commit);
    let snapshot = Manifest { replicas: vec![[1, 2, 3].map(host).into()], ..Manifest::default() };
    (commit.snapshot, commit.step) = (Some(Arc::new(snapshot)), Step(1));
    assert!(!Protection::of(&cx).lacks_copies);
    cx.fleet.remove(host(3));
    let protection = Protection::of(&cx);
    assert!(protection.copies == 2 && protection.lacks_copies && protection.allows_commit(&cx));
    cx.fleet.remove(host(4));
    assert!(!Protection::of(&cx).lacks_copies);
}

#[test]
fn no_step_is_committed_on_a_log_that_may_have_been_only_in_a_store_that_is_given_up() {
    for (snapshot_step, allows_commit) in [(4, false), (5, true)] {
        let mut cx = job(3);
        let commit = Arc::make_mut(&mut cx.job.commit);
        let replicas = vec![[1, 2, 3].map(host).into()];
        let old = Segment { owner: commit.owner(), last: Step(5), replicas: replicas.clone(), ..Segment::default() };
        commit.id.generation = commit.id.generation.next();
        let snapshot = Manifest { owner: commit.owner(), step: Step(snapshot_step), replicas, ..Manifest::default() };
        (commit.snapshot, commit.log, commit.step) = (Some(Arc::new(snapshot)), [Arc::new(old)].into(), Step(5));
        assert_eq!(Protection::of(&cx).allows_commit(&cx), allows_commit);
    }
}

#[test]
fn a_snapshot_with_too_few_copies_waits_for_a_host_that_has_the_older_one() {
    type Change = fn(&mut Peer);
    let rows: [(&str, Change, bool); 6] = [
        ("cut off", |peer| peer.beat.unreached = vec![host(1)], true),
        ("silent for a second", |peer| peer.heard = ms(9_000), true),
        ("silent for longer", |peer| peer.heard = ms(7_000), false),
        ("failing", |peer| peer.beat.disk_failing = true, false),
        ("leaving", |peer| peer.goodbye = Some(ms(10_000)), false),
        ("cut off as the job ends", |peer| (peer.goodbye, peer.beat.unreached) = (Some(ms(0)), vec![host(1)]), true),
    ];
    let with_older = |parts: &[&[DiskId]]| {
        let mut cx = job(3);
        let replicas = parts.iter().map(|disks| disks.iter().copied().map(host).collect()).collect();
        Arc::make_mut(&mut cx.job.commit).snapshot = Some(Arc::new(Manifest { replicas, ..Manifest::default() }));
        cx
    };
    for (what, change, waits) in rows {
        let mut cx = with_older(&[&[1, 2]]);
        change(cx.fleet.get_mut(host(2)).unwrap());
        assert_eq!(awaited_holder(&cx, &[host(1)], LONGEST_WAIT), waits.then_some(host(2)), "{what}");
    }
    assert_eq!(awaited_holder(&with_older(&[&[1]]), &[host(1)], ms(0)), None);
    assert_eq!(awaited_holder(&with_older(&[&[1, 2]]), &[1, 3, 4].map(host), ms(0)), None);
    let no_safer = with_older(&[&[1, 2], &[1]]);
    assert_eq!(awaited_holder(&no_safer, &[host(1)], ms(29_000)), Some(host(2)));
    assert_eq!(awaited_holder(&no_safer, &[host(1)], LONGEST_WAIT), None);
}

#[test]
fn a_silent_member_is_named_while_the_operators_patience_lasts_and_a_second_host_afterwards() {
    let mut cx = job(2);
    let commit = Arc::make_mut(&mut cx.job.commit);
    commit.snapshot = Some(Arc::new(Manifest { replicas: vec![vec![host(1), host(2)].into()], ..Manifest::default() }));
    commit.quorums.witnesses = [1, 2].into();
    cx.fleet.get_mut(host(1)).unwrap().heard = ms(5_000);
    for (patience, words) in [(60_000, "a sign of life"), (1_000, "a second host")] {
        cx.config.patience = Some(ms(patience));
        assert!(lone_disk::Wait::of(&cx).unwrap().holdup(&cx).reason.starts_with(words));
    }
}

#[test]
fn a_slow_copy_is_replaced_only_once_its_bytes_stop() {
    let (mut cx, holders, mut moved) = (job(4), [host(1)].into(), Moved::default());
    cx.config.copies = 2;
    let mut copies = DiskCopies::new(cx.now, [(0, Default::default())].into_iter(), 0);
    assert_eq!(copies.assign(&mut cx, &holders).len(), 2);
    copies.handle_answer(&mut cx, host(1), 0, None);
    let replaced_after = (1..100).find(|second| {
        cx.now += ms(1_000);
        moved.add(Flow::Fetch, u64::from(*second <= 60));
        for peer in cx.fleet.iter_mut() {
            peer.heard = cx.now;
            peer.activity.observe(cx.now, moved);
        }
        !copies.assign(&mut cx, &holders).is_empty()
    });
    assert_eq!(replaced_after, Some(62));
}

//! Bringing etcd members back: as learners while the others have a quorum, on their disks after a blackout.

use std::process::Command;
use std::time::Duration;

use crate::cluster::{Etcd, PATIENCE, ledger_at};
use crate::ledger::{assert_holds, fill};

#[tokio::test]
async fn a_member_with_an_old_disk_learns_before_it_votes() {
    let mut etcd = Etcd::start(3);
    let (ledger, old_id) = (etcd.ledger().await, etcd.id(0).await);
    let (disk, old_disk) = (etcd.cluster.members[0].dir.clone(), etcd.dir.path().join("old"));
    fill(&ledger, 0..10).await;
    assert!(Command::new("cp").arg("-a").args([&disk, &old_disk]).status().unwrap().success());
    fill(&ledger, 10..20).await;
    etcd.kill(0);
    std::fs::remove_dir_all(&disk).unwrap();
    std::fs::rename(old_disk, disk).unwrap();

    etcd.restart(0);
    let members = etcd.client(1).await.member_list().await.unwrap();
    assert_eq!(members.members().iter().filter(|member| member.is_learner()).count(), 1);
    assert!(members.members().iter().all(|member| member.id() != old_id));
    fill(&ledger, 20..30).await;

    // Dying as a learner is no different.
    etcd.kill(0);
    etcd.restart(0);
    etcd.cluster.admit(0, PATIENCE).unwrap();
    assert_holds(&ledger_at(vec![etcd.cluster.members[0].client_url()]).await, 0, 0..30).await;

    // Now its vote is needed.
    etcd.kill(1);
    etcd.cluster.wait_ready(PATIENCE).unwrap();
    fill(&ledger, 30..40).await;
}

#[tokio::test]
async fn every_member_can_be_replaced_in_turn_starting_with_the_leader() {
    let mut etcd = Etcd::start(3);
    let (ledger, leader) = (etcd.ledger().await, etcd.leader().await);
    for turn in 0..3 {
        let n = (leader + turn as usize) % 3;
        fill(&ledger, turn * 10..turn * 10 + 10).await;
        let old_id = etcd.id(n).await;
        etcd.kill(n);
        etcd.restart(n);
        etcd.cluster.admit(n, PATIENCE).unwrap();
        assert_ne!(etcd.id(n).await, old_id);
    }
    assert_holds(&ledger, 0, 0..30).await;
}

#[tokio::test]
async fn after_a_blackout_members_start_on_their_disks_and_one_without_waits() {
    let mut etcd = Etcd::start(3);
    let (ledger, old_id) = (etcd.ledger().await, etcd.id(1).await);
    fill(&ledger, 0..10).await;
    (0..3).for_each(|n| etcd.kill(n));
    std::fs::remove_dir_all(&etcd.cluster.members[0].dir).unwrap();

    assert!(etcd.cluster.restart(0, Duration::from_millis(300)).is_err(), "an empty member must not vote");
    [1, 2, 0].into_iter().for_each(|n| etcd.restart(n));
    (0..3).for_each(|n| etcd.cluster.admit(n, PATIENCE).unwrap());
    assert_eq!(etcd.id(1).await, old_id);
    assert_holds(&ledger, 0, 0..10).await;
}

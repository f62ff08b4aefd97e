//! The etcd ledger while members die, pause, go silent or are slow.

use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use etcd_client::GetOptions;
use instep_storage::{Appended, EtcdArgs, Ledger};
use rustix::process::Signal;

use crate::cluster::{Etcd, PATIENCE, ledger_at};
use crate::ledger::{assert_holds, entry, fill};
use crate::proxy::Proxy;

const FAILOVER: Duration = Duration::from_millis(300);
/// Followers wait 0.5 to 1 s before they stand, and again if the vote is split.
const ELECTION: Duration = Duration::from_secs(2);

/// Appends and reads back, repeating a failed append as a leader does, and returns the time of the slowest call.
async fn slowest_call(ledger: &Ledger, positions: std::ops::Range<u64>) -> Duration {
    let mut slowest = Duration::ZERO;
    for position in positions {
        let start = Instant::now();
        while !ledger.append(position, &entry(position)).await.is_ok_and(|outcome| outcome == Appended::Yes) {
            assert!(start.elapsed() < PATIENCE, "the append never landed");
        }
        let appended = Instant::now();
        assert_holds(ledger, position, position..position + 1).await;
        slowest = slowest.max(appended - start).max(appended.elapsed());
    }
    println!("slowest call: {slowest:?}");
    slowest
}

#[tokio::test]
async fn calls_leave_a_paused_or_killed_follower() {
    let mut etcd = Etcd::start(3);
    let follower = (etcd.leader().await + 1) % 3;
    // A new handle knows no better than to ask the first member first.
    let mut urls = etcd.cluster.client_urls();
    urls.swap(0, follower);

    etcd.signal(follower, Signal::STOP);
    assert!(slowest_call(&ledger_at(urls.clone()).await, 0..10).await < FAILOVER);
    etcd.kill(follower);
    assert!(slowest_call(&ledger_at(urls).await, 10..20).await < FAILOVER);
}

#[tokio::test]
async fn a_paused_or_killed_leader_costs_one_election() {
    let mut etcd = Etcd::start(3);
    let (ledger, leader) = (etcd.ledger().await, etcd.leader().await);
    fill(&ledger, 0..10).await;
    etcd.signal(leader, Signal::STOP);
    assert!(slowest_call(&ledger, 10..20).await < ELECTION + FAILOVER);

    // It wakes believing that it leads, with old copies of our requests to read.
    etcd.signal(leader, Signal::CONT);
    assert_holds(&ledger_at(vec![etcd.cluster.members[leader].client_url()]).await, 0, 0..20).await;

    etcd.kill(etcd.leader().await);
    assert!(slowest_call(&ledger, 20..30).await < ELECTION + FAILOVER);
    assert_holds(&ledger, 0, 0..30).await;
}

#[tokio::test]
async fn calls_go_round_a_silent_link_and_use_it_again_once_healed() {
    cut_and_heal(Duration::ZERO).await;
}

#[tokio::test]
async fn a_link_is_used_again_although_it_was_dialled_while_it_was_cut() {
    cut_and_heal(Duration::from_secs(3)).await;
}

async fn cut_and_heal(further_silence: Duration) {
    let etcd = Etcd::start(3);
    let mut links = Vec::new();
    for member in &etcd.cluster.members {
        links.push(Proxy::to(member.client).await);
    }
    let (ledger, leader) = (ledger_at(links.iter().map(|link| link.url.clone()).collect()).await, etcd.leader().await);
    fill(&ledger, 0..30).await;

    links[leader].set_cut(true);
    assert!(slowest_call(&ledger, 30..40).await < FAILOVER);
    tokio::time::sleep(further_silence).await;

    // Only a new connection to the leader can work now.
    links.iter().enumerate().for_each(|(n, link)| link.set_cut(n != leader));
    assert!(slowest_call(&ledger, 40..50).await < Duration::from_secs(3));
}

#[tokio::test]
async fn answers_that_all_take_far_longer_than_a_failover_still_count() {
    let etcd = Etcd::start(1);
    let link = Proxy::to(etcd.cluster.members[0].client).await;
    let ledger = ledger_at(vec![link.url.clone()]).await;
    fill(&ledger, 0..10).await;
    link.delay_ms.store(1600, SeqCst);
    fill(&ledger, 10..13).await;
    assert_holds(&ledger, 0, 0..13).await;
}

#[tokio::test]
async fn without_a_majority_calls_fail_with_the_reason_and_later_go_on() {
    let mut etcd = Etcd::unstarted(3);
    let ledger = etcd.ledger().await;
    let error = ledger.read(0).await.unwrap_err().to_string();
    assert!(error.contains("refused") && error.contains(&etcd.cluster.client_urls()[2]), "{error}");

    (0..3).for_each(|n| etcd.spawn(n, etcd.cluster.fresh(n)));
    etcd.cluster.wait_ready(PATIENCE).unwrap();
    fill(&ledger, 0..5).await;
    let leader = etcd.leader().await;
    let followers = [(leader + 1) % 3, (leader + 2) % 3];
    followers.iter().for_each(|&n| etcd.kill(n));
    let fifth = entry(5);
    let (append, read) = tokio::join!(ledger.append(5, &fifth), ledger.read(0));
    assert!(read.is_err());
    let error = append.unwrap_err().to_string();
    assert!(error.contains("no leader"), "{error}");

    etcd.restart(followers[0]);
    slowest_call(&ledger, 5..7).await;
    assert_holds(&ledger, 0, 0..7).await;
}

#[tokio::test]
async fn compaction_keeps_etcd_level_and_leaves_other_jobs_alone() {
    let etcd = Etcd::start(1);
    let args =
        EtcdArgs { etcd: etcd.cluster.client_urls(), etcd_prefix: Some("/instep2".into()), ..Default::default() };
    let (ledger, other) = (etcd.ledger().await, Ledger::etcd(&args).await.unwrap());
    fill(&other, 0..3).await;
    for position in 0..600 {
        assert_eq!(ledger.append(position, &[1; 100_000]).await.unwrap(), Appended::Yes);
        if position % 20 == 0 {
            ledger.compact(position).await.unwrap();
        }
    }
    let size = etcd.status(0).await.db_size();
    assert!(size < 20 << 20, "{size} bytes, after 60 MB went through it");
    assert_holds(&other, 0, 0..3).await;
}

#[tokio::test]
async fn a_hole_made_by_something_else_is_an_error() {
    let etcd = Etcd::start(1);
    let ledger = etcd.ledger().await;
    fill(&ledger, 0..5).await;
    etcd.client(0).await.delete(format!("/instep/entry/{:020}", 2), None).await.unwrap();
    assert!(ledger.read(0).await.unwrap_err().to_string().contains("changed by something else"));
}

#[tokio::test]
async fn compaction_deletes_the_chunks_of_winners_and_losers_and_a_lost_chunk_is_an_error() {
    let etcd = Etcd::start(1);
    let (ledger, mut client) = (etcd.ledger().await, etcd.client(0).await);
    for (position, fill, outcome) in [(0, 1, Appended::Yes), (0, 2, Appended::Conflict), (1, 3, Appended::Yes)] {
        assert_eq!(ledger.append(position, &vec![fill; 1 << 20]).await.unwrap(), outcome);
    }
    ledger.compact(1).await.unwrap();
    let left = client.get("/instep/chunk/", Some(GetOptions::new().with_prefix().with_keys_only())).await.unwrap();
    assert_eq!(left.kvs().len(), 2);
    client.delete(left.kvs()[0].key(), None).await.unwrap();
    assert!(ledger.read(0).await.unwrap_err().to_string().contains("changed by something else"));
}

#[tokio::test]
async fn a_reader_of_large_entries_that_compaction_overtakes_starts_again() {
    let etcd = Etcd::start(1);
    let link = Proxy::to(etcd.cluster.members[0].client).await;
    let (writer, reader) = (etcd.ledger().await, ledger_at(vec![link.url.clone()]).await);
    let large = |position| crate::body(position, 70_000);
    assert_eq!(writer.append(0, &large(0)).await.unwrap(), Appended::Yes);
    reader.read(0).await.unwrap();
    link.delay_ms.store(400, SeqCst);
    let overtake = async {
        // The slots have been read by now, and their answer is on its way.
        tokio::time::sleep(Duration::from_millis(100)).await;
        assert_eq!(writer.append(1, &large(1)).await.unwrap(), Appended::Yes);
        writer.compact(1).await.unwrap();
    };
    let page = tokio::join!(reader.read(0), overtake).0.unwrap();
    assert!(!page.entries.is_empty() && page.entries == Vec::from_iter((page.first..page.end()).map(large)));
}

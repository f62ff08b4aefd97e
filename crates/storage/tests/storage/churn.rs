//! Rival leaders append flat out while etcd's members are paused, killed and blacked out, and every answer is checked.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use instep_storage::{Appended, Ledger};
use rustix::process::Signal;
use tokio::time::sleep;

use crate::cluster::{Etcd, PATIENCE};

#[derive(Default)]
struct Shared {
    /// One past the highest position that anyone was told is theirs.
    confirmed: AtomicU64,
    stop: AtomicBool,
}

/// Returns every position that it tried for, with the answer.
async fn rival(ledger: Ledger, name: u8, shared: Arc<Shared>) -> Vec<(u64, Appended)> {
    let (mut answers, mut end) = (Vec::new(), 0);
    while !shared.stop.load(SeqCst) {
        let confirmed = shared.confirmed.load(SeqCst);
        let Ok(page) = ledger.read(end).await else { continue };
        assert!(page.first == end && page.end() >= confirmed, "a stale read");
        end = page.end();
        let answer = loop {
            if let Ok(answer) = ledger.append(end, &[name]).await {
                break answer;
            }
        };
        if answer == Appended::Yes {
            shared.confirmed.fetch_max(end + 1, SeqCst);
        }
        answers.push((end, answer));
    }
    answers
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_answer_matches_the_final_ledger() {
    let (mut etcd, shared, mut rivals) = (Etcd::start(3), Arc::new(Shared::default()), Vec::new());
    for name in 0..3 {
        rivals.push(tokio::spawn(rival(etcd.ledger().await, name, shared.clone())));
    }
    for fault in 0..6 {
        let leader = etcd.leader().await;
        match fault % 3 {
            0 => {
                etcd.signal(leader, Signal::STOP);
                sleep(Duration::from_millis(1200)).await;
                etcd.signal(leader, Signal::CONT);
            }
            1 => {
                etcd.kill(leader);
                etcd.restart(leader);
            }
            _ => {
                (0..3).for_each(|n| etcd.kill(n));
                (0..3).for_each(|n| etcd.restart(n));
            }
        }
        (0..3).for_each(|n| etcd.cluster.admit(n, PATIENCE).unwrap());
        let goal = shared.confirmed.load(SeqCst) + 50;
        let progress = async {
            while shared.confirmed.load(SeqCst) < goal {
                sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::time::timeout(PATIENCE, progress).await.expect("appends resume");
    }
    shared.stop.store(true, SeqCst);

    let answers = futures_util::future::try_join_all(rivals).await.unwrap();
    let entries = etcd.ledger().await.read(0).await.unwrap().entries;
    for (name, answers) in (0..).zip(answers) {
        for (position, answer) in answers {
            assert_eq!(entries[position as usize] == [name], answer == Appended::Yes, "at {position}");
        }
    }
}

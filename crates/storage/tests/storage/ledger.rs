//! What every ledger promises, checked on both backends.

use futures_util::future::join_all;
use instep_storage::Appended::{Conflict, Yes};
use instep_storage::{Ledger, Page};
use twox_hash::XxHash3_64;

use crate::body;
use crate::cluster::Etcd;

pub fn entry(position: u64) -> Vec<u8> {
    body(position, 100)
}

pub async fn fill(ledger: &Ledger, positions: std::ops::Range<u64>) {
    for position in positions {
        assert_eq!(ledger.append(position, &entry(position)).await.unwrap(), Yes);
    }
}

pub async fn assert_holds(ledger: &Ledger, from: u64, positions: std::ops::Range<u64>) {
    let page = ledger.read(from).await.unwrap();
    assert_eq!(page.first..page.end(), positions);
    assert!(page.entries.into_iter().eq(positions.map(entry)));
}

async fn keeps_its_promises(ledger: Ledger) {
    assert_eq!(ledger.read(0).await.unwrap(), Page::default());
    assert_eq!(ledger.append(1, b"a gap").await.unwrap(), Conflict);
    assert_eq!(ledger.append(u64::MAX, b"a gap").await.unwrap(), Conflict);

    // More entries than one call to etcd returns.
    fill(&ledger, 0..300).await;
    assert_holds(&ledger, 0, 0..300).await;
    assert_holds(&ledger, 298, 298..300).await;
    for beyond in [300, 999, u64::MAX] {
        assert_holds(&ledger, beyond, 300..300).await;
    }

    assert_eq!(ledger.append(7, &entry(7)).await.unwrap(), Yes, "a retry finds its own bytes");
    assert_eq!(ledger.append(7, &entry(8)).await.unwrap(), Conflict);

    ledger.compact(301).await.unwrap();
    ledger.compact(0).await.unwrap();
    // These come from a leader of another history, which had a checkpoint in that slot.
    for position in [290, 300] {
        ledger.compact_before(position, Some(XxHash3_64::oneshot(b"a checkpoint"))).await.unwrap();
    }
    assert_holds(&ledger, 0, 0..300).await;
    ledger.compact_before(280, Some(XxHash3_64::oneshot(&entry(280)))).await.unwrap();
    assert_holds(&ledger, 0, 280..300).await;
    ledger.compact(290).await.unwrap();
    assert_holds(&ledger, 0, 290..300).await;
    ledger.compact(300).await.unwrap();
    ledger.compact(300).await.unwrap();
    for compacted in [0, 289, 299] {
        assert_eq!(ledger.append(compacted, b"a deposed leader").await.unwrap(), Conflict);
    }
    assert_holds(&ledger, 0, 300..300).await;

    let before = ledger.read(0).await.unwrap();
    ledger.pulse(false).await.unwrap();
    let after = ledger.read(0).await.unwrap();
    assert!(after.pulse > before.pulse && after.end() == before.end());

    for position in 300..320 {
        let rivals: Vec<_> = (0..5).map(|rival| [rival]).collect();
        let outcomes = join_all(rivals.iter().map(|rival| ledger.append(position, rival))).await;
        let winners = rivals.iter().zip(outcomes).filter(|(_, outcome)| *outcome.as_ref().unwrap() == Yes);
        let winners: Vec<_> = winners.map(|(rival, _)| rival.to_vec()).collect();
        assert_eq!((winners.len(), ledger.read(position).await.unwrap().entries), (1, winners));
    }

    // Together these are more than gRPC's default limit on a message.
    let big: Vec<_> = (0..6).map(|n| body(n, 1 << 20)).chain([vec![]]).collect();
    for (position, entry) in (320..).zip(&big) {
        assert_eq!(ledger.append(position, entry).await.unwrap(), Yes);
    }
    assert!(ledger.read(320).await.unwrap().entries == big);

    fill(&ledger, 327..328).await;
    let [ours, another] = [327, 326].map(|position| Some(XxHash3_64::oneshot(&entry(position))));
    assert_eq!(ledger.append_after(328, another, b"next").await.unwrap(), Conflict);
    assert_eq!(ledger.append_after(329, ours, b"next").await.unwrap(), Conflict);
    for _retry in 0..2 {
        assert_eq!(ledger.append_after(328, ours, b"next").await.unwrap(), Yes);
    }
}

/// Several times etcd's limit on a request, and more than one call reads back.
async fn takes_entries_of_any_size(ledger: Ledger) {
    let [big, rival] = [0, 1].map(|seed| body(seed, (9 << 20) + 1));
    let lookalike = format!("instep-chunks {:016x} 19", XxHash3_64::oneshot(&big)).into_bytes();
    for _retry in 0..2 {
        assert_eq!(ledger.append(0, &big).await.unwrap(), Yes);
    }
    for loser in [&rival, &lookalike] {
        assert_eq!(ledger.append(0, loser).await.unwrap(), Conflict);
    }
    assert_eq!(ledger.append_after(1, Some(XxHash3_64::oneshot(&rival)), &big).await.unwrap(), Conflict);
    assert_eq!(ledger.append_after(1, Some(XxHash3_64::oneshot(&big)), &lookalike).await.unwrap(), Yes);
    assert_eq!(ledger.append(2, &rival).await.unwrap(), Yes);
    ledger.compact_before(2, Some(XxHash3_64::oneshot(&big))).await.unwrap();
    assert!(ledger.read(0).await.unwrap().entries == [big.clone(), lookalike, rival.clone()]);

    ledger.compact_before(2, Some(XxHash3_64::oneshot(&rival))).await.unwrap();
    assert_eq!(ledger.append(0, &big).await.unwrap(), Conflict);
    assert!(ledger.read(0).await.unwrap().entries == [rival]);
}

#[tokio::test]
async fn both_ledgers_take_entries_of_any_size() {
    let (dir, etcd) = (tempfile::tempdir().unwrap(), Etcd::start(1));
    takes_entries_of_any_size(Ledger::embedded(dir.path()).unwrap()).await;
    takes_entries_of_any_size(etcd.ledger().await).await;
}

#[tokio::test]
async fn the_embedded_ledger_keeps_its_promises() {
    let dir = tempfile::tempdir().unwrap();
    let ledger = Ledger::embedded(dir.path()).unwrap();
    assert!(!ledger.is_shared());
    // Spawned, to show that the futures are `Send`.
    tokio::spawn(keeps_its_promises(ledger)).await.unwrap();
}

#[tokio::test]
async fn the_etcd_ledger_keeps_its_promises() {
    let etcd = Etcd::start(3);
    let ledger = etcd.ledger().await;
    assert!(ledger.is_shared());
    keeps_its_promises(ledger).await;
}

//! The embedded ledger's file: restarts, damage and growth.

use instep_storage::{Appended, Error, Ledger};

use crate::ledger::{assert_holds, entry, fill};
use crate::{body, edit, files};

#[tokio::test]
async fn it_is_locked_and_a_restart_remembers_the_end_of_a_fully_compacted_ledger() {
    let dir = tempfile::tempdir().unwrap();
    let ledger = Ledger::embedded(dir.path()).unwrap();
    fill(&ledger, 0..5).await;
    ledger.compact(5).await.unwrap();
    assert!(matches!(Ledger::embedded(dir.path()), Err(Error::Locked(_))));
    drop(ledger);

    let ledger = Ledger::embedded(dir.path()).unwrap();
    assert_eq!(ledger.append(0, b"stale").await.unwrap(), Appended::Conflict);
    fill(&ledger, 5..7).await;
    assert_holds(&ledger, 0, 5..7).await;
}

#[tokio::test]
async fn a_damaged_file_gives_a_true_prefix_or_is_moved_aside() {
    let dir = tempfile::tempdir().unwrap();
    let ledger = Ledger::embedded(dir.path()).unwrap();
    fill(&ledger, 0..100).await;
    let crashed = std::fs::read(dir.path().join("ledger.redb")).unwrap();
    drop(ledger);
    let closed = std::fs::read(dir.path().join("ledger.redb")).unwrap();

    let mut moved_aside = 0;
    for sound in [crashed, closed] {
        let used: Vec<_> = (0..sound.len()).filter(|&at| sound[at] != 0).collect();
        let flips = (0..320).step_by(9).chain(used.iter().copied().step_by(used.len() / 40));
        let flipped = flips.map(|at| [&sound[..at], &[!sound[at]], &sound[at + 1..]].concat());
        let torn = [0, 5, 100, 4096, 10_000, sound.len() / 2, sound.len() - 1].map(|len| sound[..len].to_vec());
        for damaged in flipped.chain(torn).chain([body(1, 50_000), vec![0; sound.len()]]) {
            edit(&dir.path().join("ledger.redb"), |bytes| *bytes = damaged);
            let ledger = Ledger::embedded(dir.path()).unwrap();
            let page = ledger.read(0).await.unwrap();
            assert!(page.first == 0 && page.entries.iter().cloned().eq((0..page.end()).map(entry)));
            fill(&ledger, page.end()..page.end() + 1).await;
            for aside in files(dir.path(), "ledger.corrupt") {
                assert_eq!(page.end(), 0);
                std::fs::remove_file(aside).unwrap();
                moved_aside += 1;
            }
        }
    }
    assert!(moved_aside > 10);
}

#[tokio::test]
async fn compaction_keeps_the_file_level() {
    let dir = tempfile::tempdir().unwrap();
    let ledger = Ledger::embedded(dir.path()).unwrap();
    for position in 0..400 {
        assert_eq!(ledger.append(position, &[1; 100_000]).await.unwrap(), Appended::Yes);
        if position % 10 == 0 {
            ledger.compact(position).await.unwrap();
        }
    }
    assert!(dir.path().join("ledger.redb").metadata().unwrap().len() < 10 << 20, "40 MB went through it");
}

//! A file system that really is full. Each test runs itself again in a mount namespace, on a small tmpfs.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;

use instep_protocol::coordinator::{StoreAnswer, StoreRequest};
use instep_protocol::lineage::Ballot;
use instep_protocol::piece::PieceKey;
use instep_protocol::piece::PieceKind::Slice;
use instep_protocol::{Step, Term};
use instep_storage::{Appended, Disk, Ledger, Store};

use crate::disk::{assert_holds, write};
use crate::slots::sized;
use crate::store::object;
use crate::{body, files, key, shard};

const VARIABLE: &str = "INSTEP_TEST_SMALL_DISK";

/// The small file system in the inner run. `None` in the outer one, after the inner one has passed.
fn small_disk() -> Option<PathBuf> {
    if let Some(dir) = std::env::var_os(VARIABLE) {
        return Some(dir.into());
    }
    let dir = tempfile::tempdir().unwrap();
    let inside = |script: &str| {
        let mut command = Command::new("unshare");
        let script = format!("mount -t tmpfs -o size=24m,nr_inodes=64 none \"${VARIABLE}\" && {script}");
        command.args(["--mount", "--map-root-user", "sh", "-c", &script]).env(VARIABLE, dir.path());
        command
    };
    let test = std::thread::current().name().unwrap().to_owned();
    if !inside("true").status().is_ok_and(|status| status.success()) {
        // Straight to stderr, which the harness doesn't hide.
        let note = format!("SKIPPED {test}: this machine allows no mount namespaces\n");
        std::io::stderr().write_all(note.as_bytes()).unwrap();
        return None;
    }
    let run = inside("exec \"$0\" --exact \"$1\"").arg(std::env::current_exe().unwrap()).arg(test).output().unwrap();
    let report = String::from_utf8_lossy(&run.stdout);
    assert!(run.status.success() && report.contains("1 passed"), "{report}");
    None
}

/// Takes every free block and inode.
fn fill(dir: &Path) {
    assert!(std::fs::write(dir.join("filler"), vec![0; 25 << 20]).is_err());
    (0..).take_while(|n| std::fs::write(dir.join(format!("filler{n}")), "").is_ok()).count();
}

fn make_room(dir: &Path) {
    files(dir, "filler").into_iter().for_each(|filler| std::fs::remove_file(filler).unwrap());
}

#[test]
fn no_part_of_a_refused_batch_counts_and_writes_resume() {
    let Some(dir) = small_disk() else { return };
    let disk = Disk::open(&dir.join("host")).unwrap();
    write(&disk, 0, 1000).unwrap();
    fill(&dir);
    // The first piece fits in space that the segment already has.
    let refused = disk.write(&[(shard(1), &body(1, 1000)), (shard(2), &body(2, 1 << 20))]);
    assert!(refused.unwrap_err().is_disk_full());
    (0..100).for_each(|_| assert!(write(&disk, 3, 1 << 20).is_err() && disk.probe().is_err()));
    assert_holds(&disk, [0], 1000);
    drop(disk);

    let disk = Disk::open(&dir.join("host")).unwrap();
    assert_holds(&disk, [0], 1000);
    assert!(disk.probe().is_err());
    make_room(&dir);
    disk.probe().unwrap();
    write(&disk, 4, 1000).unwrap();
    drop(disk);
    assert_holds(&Disk::open(&dir.join("host")).unwrap(), [0, 4], 1000);
}

#[test]
fn a_new_host_opens_on_a_full_disk_and_keeps_its_id() {
    let Some(dir) = small_disk() else { return };
    fill(&dir);
    let disk = Disk::open(&dir.join("host")).unwrap();
    assert!(write(&disk, 0, 1000).is_err());
    make_room(&dir);
    write(&disk, 1, 1000).unwrap();
    assert!(Disk::open(&dir.join("host")).is_err());
    let id = disk.id();
    drop(disk);
    assert_eq!(Disk::open(&dir.join("host")).unwrap().id(), id);
}

#[test]
fn trimming_the_log_makes_room_for_a_snapshot() {
    let Some(dir) = small_disk() else { return };
    let disk = Disk::open(&dir).unwrap();
    let refused = (0..).find(|&step| write(&disk, step, 1 << 20).is_err()).unwrap();
    disk.trim(Step(refused));
    disk.write(&[(key(Slice, refused), &body(0, 20 << 20))]).unwrap();
}

/// Writes a snapshot of so many slices of 1 MiB.
fn write_snapshot(disk: &Disk, step: u64, id: u64, slices: u32) {
    for index in 0..slices {
        disk.write(&[(PieceKey { origin: id, index, ..key(Slice, step) }, &body(id, 1 << 20))]).unwrap();
    }
}

#[test]
fn snapshots_that_were_replaced_take_no_room_from_the_next() {
    let Some(dir) = small_disk() else { return };
    let disk = Disk::open(&dir).unwrap();
    for step in 0..20 {
        disk.write(&[(PieceKey { origin: step, ..key(Slice, step) }, &body(step, 5 << 20))]).unwrap();
        disk.trim(Step(step));
    }
}

#[test]
fn a_snapshot_that_is_discarded_makes_room_for_the_next_before_and_after_a_restart() {
    let Some(dir) = small_disk() else { return };
    let mut disk = Disk::open(&dir).unwrap();
    write_snapshot(&disk, 0, 0, 9);
    for id in 1..5 {
        write_snapshot(&disk, 7, id, 9);
        if id % 2 == 0 {
            drop(disk);
            disk = Disk::open(&dir).unwrap();
        }
        disk.discard_snapshots(&[id]);
    }
    drop(disk);
    let kept = Disk::open(&dir).unwrap().verify().sound;
    assert!(kept.len() == 9 && kept.iter().all(|key| key.origin == 0));
}

#[tokio::test]
async fn the_embedded_ledger_confirms_nothing_and_then_goes_on() {
    let Some(dir) = small_disk() else { return };
    let (ledger, entry) = (Ledger::embedded(&dir).unwrap(), body(0, 1 << 20));
    assert_eq!(ledger.append(0, b"first").await.unwrap(), Appended::Yes);
    fill(&dir);
    for _ in 0..3 {
        assert!(ledger.append(1, &entry).await.is_err());
    }
    make_room(&dir);
    assert_eq!(ledger.append(1, &entry).await.unwrap(), Appended::Yes);
    assert!(ledger.read(0).await.unwrap().entries == [b"first".to_vec(), entry]);
}

#[tokio::test]
async fn a_full_store_lists_nothing_of_a_refused_put() {
    let Some(dir) = small_disk() else { return };
    let store = Store::open(&format!("file://{}", dir.display())).unwrap();
    assert_eq!(store.answer(StoreRequest::Prepare).await, StoreAnswer::Done);
    assert!(store.put(object(1), vec![(shard(1), vec![0; 25 << 20].into())]).await.is_err());
    assert_eq!(store.answer(StoreRequest::ListObjects).await, StoreAnswer::Objects([].into()));
}

#[test]
fn promises_and_commit_records_are_saved_on_a_full_disk_until_they_outgrow_their_slots() {
    let Some(dir) = small_disk() else { return };
    drop(Disk::open(&dir.join("host")).unwrap());
    fill(&dir);
    let disk = Disk::open(&dir.join("host")).unwrap();
    (1..=5).for_each(|sequence| disk.save_record(&sized(sequence, 5000 * sequence as usize)).unwrap());
    for _ in 0..3 {
        assert!(disk.save_record(&sized(6, 1 << 20)).unwrap_err().is_disk_full());
    }
    let ballot = |term| Ballot { term: Term(term), nonce: 7 };
    [3, 4, 2].into_iter().for_each(|term| disk.save_promise(ballot(term)).unwrap());
    drop(disk);
    let disk = Disk::open(&dir.join("host")).unwrap();
    assert_eq!((disk.record(), disk.promise()), (Some(sized(5, 25_000)), Some(ballot(2))));
}

//! The commit record on a host's disk: restarts, torn writes, flipped bits, and files that are gone or hang.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use instep_protocol::commit::CommitRecord;
use instep_storage::{Disk, Error};
use rustix::fs::{CWD, Mode, mkfifoat};

use crate::disk::write;
use crate::{edit, files, record, shard};

/// A record of about so many bytes, however it is compressed.
pub fn sized(sequence: u64, bytes: usize) -> Arc<CommitRecord> {
    let mut random = fastrand::Rng::with_seed(sequence);
    let noise = (0..bytes).map(|_| random.alphanumeric()).collect();
    Arc::new(CommitRecord { store: Some(noise), ..(*record(sequence, 0)).clone() })
}

fn found(dir: &Path) -> Option<Arc<CommitRecord>> {
    Disk::open_read_only(dir).unwrap().record()
}

/// Saves a record, and returns the one slot that changed, with what it held before.
fn save(disk: &Disk, dir: &Path, record: &Arc<CommitRecord>) -> (PathBuf, Vec<u8>) {
    let mut slots: Vec<_> =
        files(dir, "record-").into_iter().map(|path| (path.clone(), std::fs::read(path).unwrap())).collect();
    disk.save_record(record).unwrap();
    slots.retain(|(path, before)| std::fs::read(path).unwrap() != *before);
    assert_eq!(slots.len(), 1);
    slots.remove(0)
}

#[test]
fn the_record_written_last_survives_whatever_its_id_and_size() {
    let dir = tempfile::tempdir().unwrap();
    let mut last = None;
    for batch in [&[(5, 10)][..], &[(9, 300_000), (8, 20_000)], &[(2, 10)], &[(7, 5000), (1, 10), (1, 20)]] {
        let disk = Disk::open(dir.path()).unwrap();
        assert_eq!(disk.record(), last);
        for &(sequence, bytes) in batch {
            disk.save_record(last.insert(sized(sequence, bytes))).unwrap();
            assert!(disk.record() == last && found(dir.path()) == last);
        }
    }
    let reader = Disk::open_read_only(dir.path()).unwrap();
    assert!(matches!(reader.save_record(&record(1, 0)), Err(Error::ReadOnly(_))));
}

#[test]
fn a_torn_write_leaves_the_record_before_it_or_the_new_one() {
    let dir = tempfile::tempdir().unwrap();
    let disk = Disk::open(dir.path()).unwrap();
    let [oldest, older, new] = [1, 2, 3].map(|sequence| sized(sequence, 7000 - 1000 * sequence as usize + 1500));
    save(&disk, dir.path(), &oldest);
    save(&disk, dir.path(), &older);
    let (path, before) = save(&disk, dir.path(), &new);
    drop(disk);
    let after = std::fs::read(&path).unwrap();
    // Each copy has two pages, and any of the four may have been written.
    for landed in 0..16 {
        let mut torn = before.clone();
        for page in (0..4).filter(|page| landed & 1 << page != 0) {
            torn[page * 4096..][..4096].copy_from_slice(&after[page * 4096..][..4096]);
        }
        std::fs::write(&path, torn).unwrap();
        let has_a_whole_copy = landed & 3 == 3 || landed & 12 == 12;
        assert!(found(dir.path()).unwrap() == *if has_a_whole_copy { &new } else { &older }, "{landed:04b}");
    }

    // After a restart the torn slot is written again, and not the one that has the only sound record.
    edit(&path, |bytes| bytes.fill(1));
    assert_eq!(save(&Disk::open(dir.path()).unwrap(), dir.path(), &new).0, path);
}

#[test]
fn a_flipped_bit_does_not_bring_the_older_record_back() {
    let dir = tempfile::tempdir().unwrap();
    let disk = Disk::open(dir.path()).unwrap();
    save(&disk, dir.path(), &record(1, 0));
    let (path, _) = save(&disk, dir.path(), &record(2, 0));
    for byte in (0..100).chain(4096..4196) {
        edit(&path, |bytes| bytes[byte] ^= 0x10);
        assert_eq!(found(dir.path()), Some(record(2, 0)), "byte {byte}");
        edit(&path, |bytes| bytes[byte] ^= 0x10);
    }
}

#[test]
fn a_write_to_a_deleted_slot_is_not_confirmed_and_the_next_succeeds() {
    let dir = tempfile::tempdir().unwrap();
    let disk = Disk::open(dir.path()).unwrap();
    disk.save_record(&record(1, 0)).unwrap();
    files(dir.path(), "record-").iter().for_each(|path| std::fs::remove_file(path).unwrap());
    assert!(disk.save_record(&record(2, 0)).is_err());
    disk.save_record(&record(3, 0)).unwrap();
    assert_eq!(found(dir.path()), Some(record(3, 0)));
}

#[test]
fn pipes_in_place_of_files_are_errors_and_never_hang() {
    let dir = tempfile::tempdir().unwrap();
    let disk = Disk::open(dir.path()).unwrap();
    write(&disk, 1, 1000).unwrap();
    disk.save_record(&record(1, 0)).unwrap();
    for path in files(dir.path(), "") {
        std::fs::remove_file(&path).unwrap();
        mkfifoat(CWD, &path, Mode::RWXU).unwrap();
    }
    assert!(disk.read(shard(1)).is_err() && disk.save_record(&record(2, 0)).is_err());
    assert_eq!(disk.verify().sound, []);
    drop(disk);

    let disk = Disk::open(dir.path()).unwrap();
    assert_eq!((disk.keys(), disk.record()), (vec![], None));
    assert!(disk.save_record(&record(2, 0)).is_err() && disk.probe().is_err());
}

#[test]
fn a_slot_that_could_not_be_read_at_the_start_does_not_outvote_later_writes() {
    let dir = tempfile::tempdir().unwrap();
    let disk = Disk::open(dir.path()).unwrap();
    (1..=6).for_each(|sequence| disk.save_record(&record(sequence, 0)).unwrap());
    drop(disk);
    let slots = files(dir.path(), "record-");
    for path in &slots {
        std::fs::rename(path, path.with_extension("away")).unwrap();
        mkfifoat(CWD, path, Mode::RWXU).unwrap();
    }
    let disk = Disk::open(dir.path()).unwrap();
    assert!(disk.save_record(&record(7, 0)).is_err());
    slots.iter().for_each(|path| std::fs::rename(path.with_extension("away"), path).unwrap());
    disk.save_record(&record(7, 0)).unwrap();
    assert_eq!(found(dir.path()), Some(record(7, 0)));
}

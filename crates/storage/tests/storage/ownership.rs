//! A directory that is deleted, renamed or opened from another machine while a process is using it.

use std::fs::File;
use std::path::{Path, PathBuf};

use instep_protocol::Step;
use instep_storage::{Disk, Error, Ledger};

use crate::disk::{assert_holds, write};
use crate::{files, record};

const LEN: usize = 1000;

fn contents(dir: &Path) -> Vec<(Vec<u8>, PathBuf)> {
    files(dir, "").into_iter().map(|path| (std::fs::read(&path).unwrap(), path)).collect()
}

#[test]
fn files_that_were_let_go_keep_their_names_until_the_host_writes() {
    let dir = tempfile::tempdir().unwrap();
    let disk = Disk::open(dir.path()).unwrap();
    write(&disk, 1, LEN).unwrap();
    drop(disk);
    Disk::open(dir.path()).unwrap().trim(Step(2));

    // It may be another job's directory, from which the host is about to be turned away.
    let before = contents(dir.path());
    let disk = Disk::open(dir.path()).unwrap();
    assert!(contents(dir.path()) == before);
    write(&disk, 2, LEN).unwrap();
    assert_eq!(files(dir.path(), "log-").len(), 1, "the empty file is used again");
}

#[test]
fn a_host_whose_directory_was_deleted_leaves_a_new_one_of_that_name_alone() {
    let parent = tempfile::tempdir().unwrap();
    let dir = parent.path().join("pieces");
    let old = Disk::open(&dir).unwrap();
    old.save_record(&record(70, 0)).unwrap();
    std::fs::remove_dir_all(&dir).unwrap();
    let new = Disk::open(&dir).unwrap();
    new.save_record(&record(1, 0)).unwrap();

    let before = contents(&dir);
    for step in 71..75 {
        assert!(old.save_record(&record(step, 0)).is_err());
        assert!(write(&old, step, LEN).is_err() && old.probe().is_err());
    }
    assert!(contents(&dir) == before);
}

#[test]
fn a_host_whose_directory_was_renamed_goes_on_there() {
    let parent = tempfile::tempdir().unwrap();
    let (dir, renamed) = (parent.path().join("pieces"), parent.path().join("pieces.old"));
    write(&Disk::open(&dir).unwrap(), 0, LEN).unwrap();
    let old = Disk::open(&dir).unwrap();
    std::fs::rename(&dir, &renamed).unwrap();
    let _new = Disk::open(&dir).unwrap();

    let before = contents(&dir);
    write(&old, 1, LEN).unwrap();
    old.trim(Step(1));
    assert!(contents(&dir) == before);
    drop(old);
    assert_holds(&Disk::open(&renamed).unwrap(), [1], LEN);
}

/// On NFS, a lock on a file is all that one machine sees of another.
#[test]
fn a_directory_is_locked_through_a_file_before_anything_in_it_is_changed() {
    let dir = tempfile::tempdir().unwrap();
    let disk = Disk::open(dir.path()).unwrap();
    let other_machine = File::create(dir.path().join("lock")).unwrap();
    assert!(other_machine.try_lock().is_err());
    drop(disk);

    other_machine.lock().unwrap();
    let before = contents(dir.path());
    assert!(matches!(Disk::open(dir.path()), Err(Error::Locked(_))));
    assert!(matches!(Ledger::embedded(dir.path()), Err(Error::Locked(_))));
    assert!(contents(dir.path()) == before);
}

#[test]
fn a_host_that_could_not_create_the_lock_file_writes_nothing_after_another_machine_has() {
    for is_used_meanwhile in [false, true] {
        let dir = tempfile::tempdir().unwrap();
        let lock = dir.path().join("lock");
        // As under a full quota, the file is not there and can't be created.
        std::os::unix::fs::symlink("no/such/folder", &lock).unwrap();
        let disk = Disk::open(dir.path()).unwrap();
        assert!(write(&disk, 1, LEN).is_err());

        std::fs::remove_file(&lock).unwrap();
        if is_used_meanwhile {
            File::create(&lock).unwrap();
        }
        assert_eq!(matches!(write(&disk, 1, LEN), Err(Error::Locked(_))), is_used_meanwhile);
    }
}

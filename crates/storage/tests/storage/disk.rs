//! A host's disk: restarts, damage, trimming, and use from several threads.

use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use instep_protocol::piece::PieceKind::{Probe, Shard, Slice};
use instep_protocol::{JobId, Step};
use instep_storage::{Disk, Error};

use crate::{body, edit, files, key, shard};

pub fn write(disk: &Disk, step: u64, len: usize) -> Result<(), Error> {
    disk.write(&[(shard(step), &body(step, len))])
}

pub fn assert_holds(disk: &Disk, steps: impl IntoIterator<Item = u64>, len: usize) {
    let steps: Vec<_> = steps.into_iter().collect();
    assert_eq!(disk.keys().iter().map(|key| key.step.0).collect::<Vec<_>>(), steps);
    steps.iter().for_each(|&step| assert!(disk.read(shard(step)).unwrap().unwrap() == body(step, len)));
}

fn bytes_used(dir: &Path) -> u64 {
    files(dir, "").iter().map(|path| path.metadata().unwrap().len()).sum()
}

/// Ten shards of 10,000 bytes, each of which starts a new group of three pages.
fn ten_shards(dir: &Path) -> Disk {
    let disk = Disk::open(dir).unwrap();
    (0..10).for_each(|step| write(&disk, step, 10_000).unwrap());
    disk
}
const STRIDE: usize = 3 * 4096;

#[test]
fn pieces_of_every_kind_and_the_id_survive_a_restart() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("host/pieces");
    let pieces = [(Shard, 1, 20_000), (Probe, 1, 300), (Slice, 2, 9 << 20), (Shard, 3, 0)];
    let pieces = pieces.map(|(kind, step, len)| (key(kind, step), body(len as u64, len)));
    let batch = pieces.each_ref().map(|(key, body)| (*key, &body[..]));
    let disk = Disk::open(&path).unwrap();
    [&batch[..2], &batch[2..3], &batch[3..], &[]].iter().for_each(|batch| disk.write(batch).unwrap());
    disk.probe().unwrap();
    let id = disk.id();
    drop(disk);

    let disk = Disk::open(&path).unwrap();
    assert_eq!((disk.id(), disk.keys()), (id, batch.map(|(key, _)| key).to_vec()));
    batch.iter().for_each(|&(key, body)| assert!(disk.read(key).unwrap().unwrap() == body));
    assert_eq!(disk.read(shard(2)).unwrap(), None);
    assert_ne!(Disk::open(&dir.path().join("another")).unwrap().id(), id);
}

#[test]
fn a_second_host_is_refused_but_a_reader_is_not() {
    let dir = tempfile::tempdir().unwrap();
    let _first = ten_shards(dir.path());
    assert!(matches!(Disk::open(dir.path()), Err(Error::Locked(_))));

    let (before, reader) = (files(dir.path(), ""), Disk::open_read_only(dir.path()).unwrap());
    assert_holds(&reader, 0..10, 10_000);
    assert!(matches!(write(&reader, 10, 1), Err(Error::ReadOnly(_))));
    reader.trim(Step(99));
    assert_eq!(files(dir.path(), ""), before);
    assert!(Disk::open_read_only(&dir.path().join("missing")).is_err());
}

#[test]
fn damage_costs_only_the_pieces_that_it_touches() {
    let dir = tempfile::tempdir().unwrap();
    drop(ten_shards(dir.path()));
    edit(&files(dir.path(), "log-")[0], |bytes| {
        bytes[10] ^= 1;
        bytes[4 * STRIDE + 5000] ^= 1;
        bytes.truncate(9 * STRIDE + 9000);
    });
    std::fs::write(dir.path().join("log-0000000007-0123456789abcdef-0000000000000000"), body(0, 100_000)).unwrap();
    std::fs::write(dir.path().join("log-notes.txt"), "not ours").unwrap();

    let disk = Disk::open(dir.path()).unwrap();
    assert_holds(&disk, [1, 2, 3, 5, 6, 7, 8], 10_000);
    [0, 4, 9].into_iter().for_each(|step| write(&disk, step, 10_000).unwrap());
    drop(disk);
    assert_holds(&Disk::open(dir.path()).unwrap(), 0..10, 10_000);
    assert!(dir.path().join("log-notes.txt").exists());
}

#[test]
fn a_piece_that_rots_while_the_host_runs_is_an_error_and_can_be_replaced() {
    let dir = tempfile::tempdir().unwrap();
    let disk = ten_shards(dir.path());
    edit(&files(dir.path(), "log-")[0], |bytes| bytes[4 * STRIDE + 5000] ^= 1);
    assert!(matches!(disk.read(shard(4)), Err(Error::Corrupt { key, .. }) if key == shard(4)));
    assert!(!disk.keys().contains(&shard(4)));
    write(&disk, 4, 10_000).unwrap();
    assert_holds(&disk, 0..10, 10_000);
}

#[test]
fn a_listing_of_verified_pieces_leaves_out_one_that_has_rotted() {
    let dir = tempfile::tempdir().unwrap();
    let disk = ten_shards(dir.path());
    edit(&files(dir.path(), "log-")[0], |bytes| bytes[4 * STRIDE + 5000] ^= 1);
    let list = disk.verify();
    assert_eq!(list.sound, [0, 1, 2, 3, 5, 6, 7, 8, 9].map(shard));
    assert_eq!(list.error, None);
}

#[test]
fn a_listing_of_verified_pieces_reports_a_read_error_until_the_file_is_deleted() {
    let dir = tempfile::tempdir().unwrap();
    let disk = ten_shards(dir.path());
    let path = files(dir.path(), "log-").remove(0);
    // Reading a directory fails, even for root.
    std::fs::remove_file(&path).unwrap();
    std::fs::create_dir(&path).unwrap();
    let name = path.file_name().unwrap().to_str().unwrap();
    assert!(disk.verify().error.unwrap().contains(name));
    drop(disk);
    let disk = Disk::open(dir.path()).unwrap();
    assert!(disk.verify().error.unwrap().contains(name));
    std::fs::remove_dir(&path).unwrap();
    assert_eq!(disk.verify().error, None);
}

#[test]
fn a_write_to_a_directory_that_was_deleted_is_not_confirmed() {
    let dir = tempfile::tempdir().unwrap();
    let disk = ten_shards(&dir.path().join("pieces"));
    std::fs::remove_dir_all(dir.path().join("pieces")).unwrap();
    assert!(write(&disk, 10, 10_000).is_err());
}

#[test]
fn a_snapshot_that_a_trim_spares_stays_readable_until_the_next_does_not() {
    let dir = tempfile::tempdir().unwrap();
    let disk = Disk::open(dir.path()).unwrap();
    let slice = |step| instep_protocol::piece::PieceKey { origin: step, ..key(Slice, step) };
    for step in 1..10 {
        disk.write(&[(slice(step), &body(step, 10_000))]).unwrap();
        disk.trim_sparing(Step(step), &[2]);
    }
    assert_eq!(disk.keys(), [slice(2), slice(9)]);
    assert!(disk.read(slice(2)).unwrap().unwrap() == body(2, 10_000));
    disk.trim(Step(9));
    assert_eq!(disk.keys(), [slice(9)]);
}

#[test]
fn many_snapshots_that_are_let_go_at_once_give_their_space_back() {
    let dir = tempfile::tempdir().unwrap();
    let disk = Disk::open(dir.path()).unwrap();
    let slice = |step| instep_protocol::piece::PieceKey { origin: step, ..key(Slice, step) };
    for step in 1..=10 {
        disk.write(&[(slice(step), &body(step, 1_000_000))]).unwrap();
    }
    disk.trim(Step(10));
    assert!(bytes_used(dir.path()) < 3_000_000, "one snapshot and one spare are enough");
}

#[test]
fn a_failed_sync_is_not_confirmed_and_the_next_write_succeeds() {
    let dir = tempfile::tempdir().unwrap();
    drop(ten_shards(dir.path()));
    let disk = Disk::open(dir.path()).unwrap();
    disk.trim(Step(10));
    // The spare segment becomes a file that takes every write, and refuses to sync.
    let spare = &files(dir.path(), "log-")[0];
    std::fs::remove_file(spare).unwrap();
    std::os::unix::fs::symlink("/dev/null", spare).unwrap();

    assert!(write(&disk, 10, 10_000).is_err());
    write(&disk, 11, 10_000).unwrap();
    assert_holds(&disk, [11], 10_000);
}

#[test]
fn trimming_bounds_the_space_and_reused_segments_hide_their_past() {
    let dir = tempfile::tempdir().unwrap();
    let disk = Disk::open(dir.path()).unwrap();
    for step in 0..=600 {
        write(&disk, step, 200_000).unwrap();
        if step % 20 == 0 {
            disk.trim(Step(step.saturating_sub(20)));
        }
        assert!(bytes_used(dir.path()) < 24 << 20, "of 120 MB written, with at most 8 MB needed at once");
    }
    assert_holds(&disk, 580..=600, 200_000);
    drop(disk);

    let disk = Disk::open(dir.path()).unwrap();
    let oldest = disk.keys()[0].step.0;
    assert!((560..=580).contains(&oldest));
    assert_holds(&disk, oldest..=600, 200_000);
    disk.trim(Step(601));
    write(&disk, 601, 200_000).unwrap();
    drop(disk);
    assert_holds(&Disk::open(dir.path()).unwrap(), [601], 200_000);
}

#[test]
fn readers_get_the_piece_or_nothing_while_both_lanes_write_and_trim() {
    let dir = tempfile::tempdir().unwrap();
    let (disk, kept_from) = (Disk::open(dir.path()).unwrap(), AtomicU64::new(0));
    let bodies: Vec<_> = (0..7).map(|seed| body(seed, 150_000)).collect();
    std::thread::scope(|scope| {
        let writers = [Shard, Slice].map(|kind| {
            let (disk, bodies, kept_from) = (&disk, &bodies, &kept_from);
            scope.spawn(move || {
                for step in 0..400u64 {
                    disk.write(&[(key(kind, step), &bodies[step as usize % 7])]).unwrap();
                    kept_from.fetch_max(step.saturating_sub(30), SeqCst);
                    disk.trim(Step(step.saturating_sub(30)));
                }
            })
        });
        while !writers.iter().all(|writer| writer.is_finished()) {
            for key in disk.keys() {
                match disk.read(key).unwrap() {
                    Some(bytes) => assert!(bytes == bodies[key.step.0 as usize % 7]),
                    None => assert!(key.step.0 < kept_from.load(SeqCst)),
                }
            }
        }
    });
    drop(disk);
    let keys = Disk::open(dir.path()).unwrap().keys();
    assert!((369..400).all(|step| keys.contains(&shard(step)) && keys.contains(&key(Slice, step))));
}

#[test]
fn a_reader_keeps_the_slices_that_a_running_host_lets_go_and_writes_over() {
    let dir = tempfile::tempdir().unwrap();
    let host = Disk::open(dir.path()).unwrap();
    let save = |step| host.write(&[(key(Slice, step), &body(step, 1 << 20))]).unwrap();
    save(0);
    let reader = Disk::open_read_only(dir.path()).unwrap();
    for step in 1..60 {
        save(step);
        host.trim(Step(step));
    }
    assert_eq!(host.read(key(Slice, 0)).unwrap(), None);
    assert!(reader.read(key(Slice, 0)).unwrap().unwrap() == body(0, 1 << 20));
}

#[test]
fn pieces_name_their_job_although_every_other_file_is_lost() {
    let dir = tempfile::tempdir().unwrap();
    for (job, before) in [(7, None), (8, Some(JobId(7))), (8, Some(JobId(8)))] {
        let disk = Disk::open(dir.path()).unwrap();
        assert_eq!((disk.label(), disk.record()), (before, None));
        disk.assign_to(JobId(job));
        write(&disk, job, 100).unwrap();
        drop(disk);
        let logs = files(dir.path(), "log-");
        files(dir.path(), "").iter().filter(|it| !logs.contains(it)).for_each(|it| std::fs::remove_file(it).unwrap());
    }
}

#[test]
fn pieces_that_are_corrupt_cut_off_or_deleted_are_reported_once_and_the_id_is_put_back() {
    let dir = tempfile::tempdir().unwrap();
    let disk = ten_shards(dir.path());
    disk.save_record(&Default::default()).unwrap();
    assert_eq!(disk.take_lost(), []);

    let log = files(dir.path(), "log-").remove(0);
    edit(&log, |bytes| {
        bytes[100] ^= 1;
        bytes.truncate(8 * STRIDE + 100);
    });
    write(&disk, 10, 10_000).unwrap();
    assert!(disk.read(shard(0)).is_err());
    assert_eq!(disk.take_lost(), [0, 8, 9].map(shard));

    files(dir.path(), "").iter().for_each(|path| std::fs::remove_file(path).unwrap());
    assert_eq!(disk.take_lost(), [1, 2, 3, 4, 5, 6, 7, 10].map(shard));
    assert_eq!(disk.take_lost(), []);
    disk.restore_records().unwrap();
    let reopened = Disk::open_read_only(dir.path()).unwrap();
    assert_eq!((reopened.id(), reopened.record()), (disk.id(), disk.record()));
}

#[test]
fn the_record_of_an_older_state_is_written_again_after_its_files_are_deleted() {
    let dir = tempfile::tempdir().unwrap();
    let disk = Disk::open(dir.path()).unwrap();
    let mut older = crate::record(1, 0);
    std::sync::Arc::make_mut(&mut older).snapshot = Some(Default::default());
    disk.save_older_record(Some(older.clone())).unwrap();
    files(dir.path(), "older").iter().for_each(|file| std::fs::remove_file(file).unwrap());
    disk.restore_records().unwrap();
    assert_eq!(Disk::open_read_only(dir.path()).unwrap().older_record(), Some(older));
}

#[test]
fn the_mark_to_keep_a_disk_outlasts_a_restart_until_it_is_taken_off() {
    let dir = tempfile::tempdir().unwrap();
    assert!(!Disk::open(dir.path()).unwrap().has_keep_mark());
    for is_set in [true, true, false, false] {
        Disk::open(dir.path()).unwrap().save_keep_mark(is_set).unwrap();
        assert_eq!(Disk::open(dir.path()).unwrap().has_keep_mark(), is_set);
    }
}

//! Batches of the log that are large enough to be shared among threads.

use std::cell::Cell;
use std::path::Path;

use instep_protocol::Step;
use instep_protocol::piece::{PieceKey, PieceKind};
use instep_storage::Disk;

const PIECE: usize = 4 << 20;

/// 68 MiB, in pieces that all differ.
fn batch(step: u64, bytes: &[u8]) -> Vec<(PieceKey, &[u8])> {
    let key = |index| PieceKey { step: Step(step), kind: PieceKind::Shard, origin: 7, index };
    (0..17).map(|index| (key(index), &bytes[index as usize..][..PIECE])).collect()
}

fn bytes() -> Vec<u8> {
    (0..PIECE + 17).map(|at| (at % 251) as u8).collect()
}

fn log_bytes(dir: &Path) -> u64 {
    let files = dir.read_dir().unwrap().map(Result::unwrap);
    let segments = files.filter(|file| file.file_name().to_string_lossy().starts_with("log-"));
    segments.map(|file| file.metadata().unwrap().len()).sum()
}

#[test]
fn every_piece_is_metered_found_again_and_trimmed_and_a_later_write_replaces_it() {
    let (dir, bytes, metered) = (tempfile::tempdir().unwrap(), bytes(), Cell::new(0));
    let (disk, mut pieces) = (Disk::open(dir.path()).unwrap(), batch(1, &bytes));
    disk.write(&[(pieces[0].0, b"earlier")]).unwrap();
    disk.write_metered(&pieces, &|bytes| metered.set(metered.get() + bytes)).unwrap();
    assert!(metered.get() >= 17 * PIECE as u64);
    pieces[16].1 = b"later";
    disk.write(&pieces[16..]).unwrap();
    for disk in [&disk, &Disk::open_read_only(dir.path()).unwrap()] {
        assert!(pieces.iter().all(|(key, body)| disk.read(*key).unwrap().unwrap() == body));
    }
    disk.trim(Step(2));
    assert!(Disk::open_read_only(dir.path()).unwrap().keys().iter().all(|key| *key == pieces[16].0));
}

#[test]
fn a_batch_that_only_partly_fits_leaves_nothing() {
    let (dir, bytes) = (tempfile::tempdir().unwrap(), bytes());
    let disk = Disk::open(dir.path()).unwrap();
    disk.limit_to(50 << 20);
    assert!(disk.write(&batch(1, &bytes)).unwrap_err().is_disk_full());
    assert_eq!((disk.keys(), log_bytes(dir.path())), (vec![], 0));
}

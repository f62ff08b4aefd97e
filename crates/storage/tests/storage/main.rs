//! The storage crate against the real things: etcd processes, an S3 server, and files that have been damaged.

mod churn;
mod clock_skew;
mod cloud_mock;
mod clouds;
mod cluster;
mod disk;
mod embedded;
mod etcd;
mod etcd_security;
mod full_disk;
mod ledger;
mod long_listings;
mod measure;
mod ownership;
mod proxy;
mod read_errors;
mod rejoin;
#[path = "../../examples/s3_server/server.rs"]
mod s3_server;
mod slots;
mod store;

use std::sync::Arc;

use instep_protocol::Step;
use instep_protocol::commit::{CommitRecord, RecordId};
use instep_protocol::format::Format;
use instep_protocol::piece::{PieceKey, PieceKind};

fn key(kind: PieceKind, step: u64) -> PieceKey {
    PieceKey { step: Step(step), kind, origin: 0xfeed, index: 3 }
}

fn shard(step: u64) -> PieceKey {
    key(PieceKind::Shard, step)
}

/// Rivals for one sequence number differ in their `hash`.
fn record(sequence: u64, hash: u64) -> Arc<CommitRecord> {
    Arc::new(CommitRecord {
        id: RecordId { sequence, hash, ..RecordId::default() },
        format: Format::NEWEST,
        ..CommitRecord::default()
    })
}

/// Bytes that differ from one `seed` to the next, and along their length.
fn body(seed: u64, len: usize) -> Vec<u8> {
    (0..len as u64).map(|at| ((at + seed * 1_000_003).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8).collect()
}

/// The files in `dir` whose names start with `prefix`, in order.
fn files(dir: &std::path::Path, prefix: &str) -> Vec<std::path::PathBuf> {
    let entries = std::fs::read_dir(dir).unwrap().map(Result::unwrap);
    let mut found: Vec<_> = entries
        .filter(|entry| entry.file_name().to_string_lossy().starts_with(prefix))
        .map(|entry| entry.path())
        .collect();
    found.sort();
    found
}

fn edit(path: &std::path::Path, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = std::fs::read(path).unwrap();
    change(&mut bytes);
    std::fs::write(path, bytes).unwrap();
}

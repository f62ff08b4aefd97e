//! Finding the slices of older kept steps without reading them. They may be a hundred times the state, and no step rests on them.

use std::collections::{BTreeMap, BTreeSet};

use instep_protocol::DiskId;
use instep_protocol::commit::CommitRecord;
use instep_protocol::piece::is_on_disk;
use rustix::fs::OFlags;

use super::segment::{self, Name, Salvage};
use crate::locked_dir::LockedDir;

/// The segments of the kept steps whose headers show every slice that `record` expects on this disk.
///
/// The others must be read in full, since a header that is damaged or unreadable hides the slices behind it.
pub fn find_by_headers(
    dir: &LockedDir,
    segments: &[Name],
    record: &CommitRecord,
    disk: DiskId,
) -> BTreeMap<Name, Salvage> {
    let older = Vec::from_iter(record.kept.ids().filter(|id| Some(*id) != record.snapshot_id()));
    let is_of = |found: &Salvage, ids: &[u64]| found.pieces.first().is_some_and(|(key, _)| key.is_slice_of(ids));
    let mut found = BTreeMap::new();
    for name in segments.iter().filter(|_| !older.is_empty()) {
        if let Ok(file) = dir.open_file(&name.file(), OFlags::RDONLY) {
            found.insert(*name, segment::follow_headers(&file, *name));
        }
    }
    found.retain(|_, found| is_of(found, &older));
    let keys = BTreeSet::from_iter(found.values().flat_map(|found| &found.pieces).map(|(key, _)| *key));
    for kept in record.kept.iter() {
        if kept.locations().any(|slice| is_on_disk(&slice.replicas, disk) && !keys.contains(&slice.key)) {
            found.retain(|_, found| !is_of(found, &[kept.id]));
        }
    }
    found
}

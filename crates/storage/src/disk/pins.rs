//! Keeping a running host's snapshot readable for `instep export --dir`.
//!
//! The reader opens the snapshots' segments with a shared lock. The host deletes a locked segment instead of writing over
//! it, and the file system keeps its bytes until the reader closes it or dies. That takes no clock and no right to write.

use std::collections::BTreeMap;
use std::fs::{File, TryLockError};
use std::io;

use rustix::fs::OFlags;

use super::segment::{Lane, Name};
use crate::locked_dir::LockedDir;

/// The segments that a reader keeps open.
#[derive(Default)]
pub struct Pins(BTreeMap<Name, File>);

impl Pins {
    /// Pins the snapshots' segments among these files. One that can't be pinned is read by its name, if it stays.
    pub fn take(dir: &LockedDir, names: &[String]) -> Self {
        let pin = |name: Name| {
            let file = dir.open_file(&name.file(), OFlags::RDONLY).ok()?;
            file.try_lock_shared().ok()?;
            Some((name, file))
        };
        let segments = names.iter().filter_map(|name| Name::parse(name));
        Self(segments.filter(|name| name.lane == Lane::Snapshot).filter_map(pin).collect())
    }

    /// Opens a segment for reading.
    pub fn open(&self, dir: &LockedDir, name: Name) -> io::Result<File> {
        self.0.get(&name).map_or_else(|| dir.open_file(&name.file(), OFlags::RDONLY), File::try_clone)
    }
}

pub fn is_pinned(dir: &LockedDir, name: Name) -> bool {
    let file = dir.open_file(&name.file(), OFlags::WRONLY);
    file.is_ok_and(|file| matches!(file.try_lock(), Err(TryLockError::WouldBlock)))
}

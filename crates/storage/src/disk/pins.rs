//! Keeping a running host's snapshot readable for `instep export --dir`.
//!
//! The reader opens the snapshots' segments with a shared lock. The host deletes a locked segment instead of writing over
//! it, and the file system keeps its bytes until the reader closes it or dies. That takes no clock and no right to write.

use std::collections::BTreeMap;
use std::fs::{File, TryLockError};
use std::io;
use std::path::Path;

use super::segment::{Lane, Name};
use crate::files;

/// The segments that a reader keeps open.
#[derive(Default)]
pub struct Pins(BTreeMap<Name, File>);

impl Pins {
    /// Pins the snapshots' segments among these files. One that can't be pinned is read by its name, if it stays.
    pub fn take(dir: &Path, names: &[String]) -> Self {
        let pin = |name: Name| {
            let file = files::open(File::options().read(true), &dir.join(name.file())).ok()?;
            file.try_lock_shared().ok()?;
            Some((name, file))
        };
        let segments = names.iter().filter_map(|name| Name::parse(name));
        Self(segments.filter(|name| name.lane == Lane::Snapshot).filter_map(pin).collect())
    }

    /// Opens a segment for reading. All handles of a pinned one share their position.
    pub fn open(&self, path: &Path, name: Name) -> io::Result<File> {
        self.0.get(&name).map_or_else(|| files::open(File::options().read(true), path), File::try_clone)
    }
}

pub fn is_pinned(path: &Path) -> bool {
    let file = files::open(File::options().write(true), path);
    file.is_ok_and(|file| matches!(file.try_lock(), Err(TryLockError::WouldBlock)))
}

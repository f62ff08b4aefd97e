//! Directories that survive a power loss, and files that may have been replaced or deleted.

use std::fs::{self, File, Metadata, OpenOptions};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileTypeExt, MetadataExt, OpenOptionsExt};
use std::path::Path;

use rustix::fs::OFlags;

use crate::error::{Doing, Result};

/// Creates `dir` and its parents, and syncs the entries that lead to it.
pub fn create_dir(dir: &Path) -> Result<()> {
    let dir = std::path::absolute(dir).doing("find", dir)?;
    fs::create_dir_all(&dir).doing("create", &dir)?;
    sync_parents(&dir)
}

/// Syncs the entries that lead to `dir`.
pub fn sync_parents(dir: &Path) -> Result<()> {
    let dir = std::path::absolute(dir).doing("find", dir)?;
    // Whoever made a parent may not have synced it. Those that we may not open were not made for this job.
    for parent in dir.ancestors().skip(1) {
        if let Err(error) = File::open(parent).and_then(|parent| parent.sync_all()) {
            use io::ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem};
            if !matches!(error.kind(), PermissionDenied | InvalidInput | ReadOnlyFilesystem) {
                return Err(error).doing("sync", parent);
            }
        }
    }
    Ok(())
}

/// Creates `dir` and its parents, and syncs nothing. A new `dir` is closed to other users. One that exists keeps the mode that
/// its owner chose.
pub fn create_private_dir(dir: &Path) -> Result<()> {
    let parents = dir.parent().map_or(Ok(()), fs::create_dir_all);
    parents.and_then(|()| fs::DirBuilder::new().recursive(true).mode(0o700).create(dir)).doing("create", dir)
}

pub fn sync_dir(dir: &Path) -> Result<()> {
    File::open(dir).and_then(|dir| dir.sync_all()).doing("sync", dir)
}

/// The names in `dir`. Ours are all UTF-8, so others are left out.
pub fn names(dir: &Path) -> Result<Vec<String>> {
    let mut names = Vec::new();
    for entry in fs::read_dir(dir).doing("list", dir)? {
        names.extend(entry.doing("list", dir)?.file_name().into_string());
    }
    Ok(names)
}

/// Opens a file. A pipe in its place is an error, where a plain `open` would wait for ever.
pub fn open(options: &mut OpenOptions, path: &Path) -> io::Result<File> {
    refuse_pipe(options.custom_flags(OFlags::NONBLOCK.bits().cast_signed()).open(path)?)
}

/// Takes a file that was opened without blocking, and makes it block as usual.
pub fn refuse_pipe(file: File) -> io::Result<File> {
    if file.metadata()?.file_type().is_fifo() {
        return Err(io::Error::other("it is a pipe, not a file"));
    }
    rustix::fs::fcntl_setfl(&file, OFlags::empty())?;
    Ok(file)
}

/// A deleted file takes writes and syncs, and keeps nothing.
pub fn check_not_deleted(metadata: &Metadata) -> io::Result<()> {
    if metadata.nlink() == 0 {
        return Err(io::Error::new(io::ErrorKind::NotFound, "something else deleted the file"));
    }
    Ok(())
}

/// Forgets the cached pages of `file`. After a failed sync the kernel serves pages that never reached the disk.
pub fn drop_cache(file: &File) {
    // Only advice: a file system without a cache may refuse it.
    let _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed);
}

/// A number for names that must not repeat. The standard library seeds its hashers from the system's randomness.
pub fn random() -> u64 {
    RandomState::new().hash_one(std::process::id())
}

//! How `--dir` finds the job that runs in a directory: by an address file, which counts only while it is locked.
//!
//! The file outlives its job and is copied with the directory, and its port may belong to another job by then.

use std::fs::{File, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

fn address_file(dir: &Path) -> PathBuf {
    dir.join("coordinator")
}

/// Publishes the address for as long as the result is kept. The caller holds the lock of the directory's ledger.
pub fn publish(dir: &Path, address: &str) -> io::Result<File> {
    // A new file, since the old one may be a hard link to that of another directory.
    std::fs::remove_file(address_file(dir)).ok();
    let mut file = File::create(address_file(dir))?;
    file.write_all(address.as_bytes())?;
    file.lock()?;
    Ok(file)
}

/// The address of the coordinator that runs in `dir`, if one does. It is an error if none ever has.
pub fn address(dir: &Path) -> io::Result<Option<String>> {
    let ledger = File::open(dir.join("ledger"))?;
    let file = match File::open(address_file(dir)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        file => file?,
    };
    // The ledger's lock is looked at too, since a copy that is made of hard links shares the file's.
    if !is_locked(&file)? || !is_locked(&ledger)? {
        return Ok(None);
    }
    io::read_to_string(file).map(Some)
}

fn is_locked(file: &File) -> io::Result<bool> {
    match file.try_lock_shared() {
        Ok(()) => Ok(false),
        Err(TryLockError::WouldBlock) => Ok(true),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

//! A directory that one process owns at a time.
//!
//! A path can come to name another directory, as after `rm -rf run` or `mv run run.old`, and another job may live there.
//! So the directory is opened once, and every file is opened, renamed and deleted relative to that handle. A directory that
//! was renamed goes on working under its new name, and one that was deleted fails for good.

use std::fs::{File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, OnceLock};
use std::time::{Duration, Instant};

use rustix::fs::{AtFlags, FileType, Mode, OFlags};
use rustix::io::Errno;

use crate::error::{Doing, Error, Result};
use crate::{files, lock};

/// A killed process keeps its lock until its last sync returns, and its successor may be started at once.
const LOCK_PATIENCE: Duration = Duration::from_secs(1);
/// On NFS, other machines see a lock only if it is on a file that is open for writing.
const LOCK_FILE: &str = "lock";

pub struct LockedDir {
    /// For messages, and for finding the directory the first time.
    path: PathBuf,
    /// Unset while a full disk keeps the directory from being created.
    handle: OnceLock<File>,
    lock_file: Mutex<LockFile>,
    /// Set once the entries that lead to it are synced.
    has_synced_parents: OnceLock<()>,
    /// The most bytes that its files may take.
    budget: OnceLock<u64>,
    /// Held while a file grows under that budget.
    growing: Mutex<()>,
}

#[derive(Default)]
enum LockFile {
    /// It was not there when the directory was read, and the disk has so far refused to create it.
    Absent,
    #[default]
    Unlocked,
    Locked {
        _held: File,
    },
}

impl LockedDir {
    /// Creates or opens `path`, and locks it until this is dropped. On a disk that is full or failing, part of that is put
    /// off until [`Self::claim`].
    pub fn open(path: &Path) -> Result<Self> {
        let dir = Self {
            path: path.into(),
            handle: OnceLock::new(),
            lock_file: Mutex::default(),
            has_synced_parents: OnceLock::new(),
            budget: OnceLock::new(),
            growing: Mutex::default(),
        };
        if let Err(error) = files::create_private_dir(path) {
            if !error.is_disk_full() {
                return Err(error);
            }
            if !path.exists() {
                return Ok(dir);
            }
        }
        let handle = open_and_lock(path)?;
        dir.handle.get_or_init(|| handle);
        // A host with a full or failing disk still has pieces to offer. But a share that can't lock would never take any.
        let state = match dir.open_lock_file() {
            Ok(file) => take_lock(&file, path).map(|()| LockFile::Locked { _held: file })?,
            Err(_) if dir.may_have(LOCK_FILE) => LockFile::Unlocked,
            Err(_) => LockFile::Absent,
        };
        *lock(&dir.lock_file) = state;
        Ok(dir)
    }

    /// Opens `path` without a lock, for a reader that changes nothing.
    pub fn open_unlocked(path: &Path) -> Result<Self> {
        let handle = open_directory(path)?;
        Ok(Self {
            path: path.into(),
            handle: handle.into(),
            lock_file: Mutex::default(),
            has_synced_parents: OnceLock::new(),
            budget: OnceLock::new(),
            growing: Mutex::default(),
        })
    }

    /// Makes sure that the directory would survive a power loss, and that no process on any machine shares it.
    pub fn claim(&self) -> Result<()> {
        self.create_and_lock()?;
        if self.has_synced_parents.get().is_none() {
            files::sync_parents(&self.path)?;
            self.has_synced_parents.get_or_init(|| ());
        }
        Ok(())
    }

    fn create_and_lock(&self) -> Result<()> {
        let mut lock_file = lock(&self.lock_file);
        match *lock_file {
            LockFile::Locked { .. } => return Ok(()),
            // Another machine has used the directory since we read it, and we would write over what it has saved.
            LockFile::Absent if self.may_have(LOCK_FILE) => return Err(Error::Locked(self.path.clone())),
            LockFile::Absent | LockFile::Unlocked => {}
        }
        if self.handle.get().is_none() {
            files::create_private_dir(&self.path)?;
            let handle = open_and_lock(&self.path)?;
            // The caller has found no directory, and would write over whatever another process has saved there since.
            if !list(&handle).doing("list", &self.path)?.is_empty() {
                return Err(Error::Locked(self.path.clone()));
            }
            self.handle.get_or_init(|| handle);
            *lock_file = LockFile::Absent;
        }
        let file = self.open_lock_file().doing("open", &self.join(LOCK_FILE))?;
        if let Err(error) = take_lock(&file, &self.path) {
            // Unless another machine holds it, the file that is now there is of our own making.
            if !matches!(error, Error::Locked(_)) {
                *lock_file = LockFile::Unlocked;
            }
            return Err(error);
        }
        *lock_file = LockFile::Locked { _held: file };
        Ok(())
    }

    fn open_lock_file(&self) -> io::Result<File> {
        self.open_file(LOCK_FILE, OFlags::RDWR | OFlags::CREATE)
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// The path of a file, for messages only.
    pub fn join(&self, name: &str) -> PathBuf {
        self.path.join(name)
    }

    /// The names in the directory. Ours are all UTF-8, so others are left out.
    pub fn names(&self) -> Result<Vec<String>> {
        self.handle.get().map_or(Ok(Vec::new()), list).doing("list", &self.path)
    }

    /// Opens a file. A pipe in its place is an error, where a plain `open` would wait for ever.
    pub fn open_file(&self, name: &str, flags: OFlags) -> io::Result<File> {
        let flags = flags | OFlags::NONBLOCK | OFlags::CLOEXEC;
        files::refuse_pipe(rustix::fs::openat(self.handle()?, name, flags, Mode::from_raw_mode(0o666))?.into())
    }

    pub fn rename(&self, old: &str, new: &str) -> io::Result<()> {
        Ok(rustix::fs::renameat(self.handle()?, old, self.handle()?, new)?)
    }

    pub fn remove(&self, name: &str) -> io::Result<()> {
        Ok(rustix::fs::unlinkat(self.handle()?, name, AtFlags::empty())?)
    }

    /// Whether a file has another hard link, as after `cp -al`. A write to it would then change another directory too.
    pub fn is_shared(&self, name: &str) -> bool {
        let facts = self.handle.get().and_then(|handle| rustix::fs::statat(handle, name, AtFlags::empty()).ok());
        facts.is_some_and(|facts| FileType::from_raw_mode(facts.st_mode).is_file() && facts.st_nlink > 1)
    }

    /// Replaces a file that [is shared](Self::is_shared) with a copy. The caller must sync its name.
    pub fn unshare(&self, name: &str) -> Result<()> {
        if !self.is_shared(name) {
            return Ok(());
        }
        let draft = format!("copy-of-{name}");
        // One that a crash has left may be shared too.
        let _ = self.remove(&draft);
        let copy = || {
            let mut file = self.open_file(&draft, OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL)?;
            // A pair of files would be cloned where that is possible, and a write in place would then need free space.
            let mut source: Box<dyn io::Read> = Box::new(self.open_file(name, OFlags::RDONLY)?);
            io::copy(&mut source, &mut file)?;
            file.sync_all()?;
            self.rename(&draft, name)
        };
        copy().inspect_err(|_| _ = self.remove(&draft)).doing("copy", &self.join(name))
    }

    /// The bytes that this user may still write to the file system. `None` if it doesn't say.
    pub fn free_bytes(&self) -> Option<u64> {
        let facts = rustix::fs::fstatvfs(self.handle.get()?).ok().filter(|facts| facts.f_blocks > 0)?;
        Some(facts.f_bavail.saturating_mul(facts.f_frsize).min(self.unspent().unwrap_or(u64::MAX)))
    }

    /// Only the first call counts.
    pub fn limit_to(&self, bytes: u64) {
        self.budget.get_or_init(|| bytes);
    }

    /// What is left of the budget, if there is one.
    fn unspent(&self) -> Option<u64> {
        let budget = self.budget.get()?;
        Some(budget.saturating_sub(self.names().ok()?.iter().map(|name| self.size_of(name)).sum()))
    }

    /// Takes the growth of a file from the budget, if there is one, or fails as a full disk does.
    pub fn grow(&self, file: &File, from: u64, to: u64) -> io::Result<()> {
        if to <= from {
            return Ok(());
        }
        let _growing = lock(&self.growing);
        match self.unspent() {
            None => Ok(()),
            Some(unspent) if to - from <= unspent => file.set_len(to),
            Some(_) => Err(io::Error::new(io::ErrorKind::QuotaExceeded, "the directory has reached --disk")),
        }
    }

    /// The size of a file, or 0 if it can't be found.
    pub fn size_of(&self, name: &str) -> u64 {
        self.known_size_of(name).unwrap_or(0)
    }

    /// The size of a file, or 0 if it doesn't exist. `None` after any other error.
    pub fn known_size_of(&self, name: &str) -> Option<u64> {
        match rustix::fs::statat(self.handle.get()?, name, AtFlags::empty()) {
            Ok(facts) => Some(facts.st_size.unsigned_abs()),
            Err(error) => (error == Errno::NOENT).then_some(0),
        }
    }

    /// A disk that gives another error than "not found" may have the file.
    pub fn may_have(&self, name: &str) -> bool {
        let found = self.handle.get().map(|handle| rustix::fs::statat(handle, name, AtFlags::empty()));
        !matches!(found, None | Some(Err(Errno::NOENT)))
    }

    /// Syncs the names in the directory.
    pub fn sync(&self) -> Result<()> {
        self.handle().and_then(File::sync_all).doing("sync", &self.path)
    }

    fn handle(&self) -> io::Result<&File> {
        self.handle.get().ok_or_else(|| io::ErrorKind::NotFound.into())
    }
}

fn open_directory(path: &Path) -> Result<File> {
    let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::CLOEXEC;
    rustix::fs::open(path, flags, Mode::empty()).map(File::from).map_err(io::Error::from).doing("open", path)
}

/// The lock on the directory itself needs no free space, and keeps out every process of this machine.
fn open_and_lock(path: &Path) -> Result<File> {
    let handle = open_directory(path)?;
    take_lock(&handle, path)?;
    Ok(handle)
}

fn take_lock(file: &File, dir: &Path) -> Result<()> {
    let start = Instant::now();
    loop {
        match file.try_lock() {
            Ok(()) => return Ok(()),
            Err(TryLockError::Error(error)) => return Err(error).doing("lock", dir),
            Err(TryLockError::WouldBlock) if start.elapsed() > LOCK_PATIENCE => return Err(Error::Locked(dir.into())),
            Err(TryLockError::WouldBlock) => std::thread::sleep(Duration::from_millis(10)),
        }
    }
}

fn list(handle: &File) -> io::Result<Vec<String>> {
    let mut names = Vec::new();
    for entry in rustix::fs::Dir::read_from(handle)? {
        let entry = entry?;
        names.extend(entry.file_name().to_str().ok().filter(|name| !matches!(*name, "." | "..")).map(String::from));
    }
    Ok(names)
}

//! The ledger of a single coordinator, in one redb file.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{SystemTime, UNIX_EPOCH};

use redb::backends::FileBackend;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};
use rustix::fs::OFlags;
use twox_hash::XxHash3_64;

use super::{Appended, Page};
use crate::error::{Doing, Error, Result};
use crate::locked_dir::LockedDir;
use crate::{files, lock};

const FILE: &str = "ledger.redb";
const ENTRIES: TableDefinition<u64, &[u8]> = TableDefinition::new("entries");
/// The end has a row of its own, because compaction may leave no entry to tell it.
const END: TableDefinition<(), u64> = TableDefinition::new("end");
/// Only the tail is ever touched after the start.
const CACHE_BYTES: usize = 32 << 20;

pub struct Embedded {
    path: PathBuf,
    /// `None` after a failure: redb refuses all work from then on, until it is opened again.
    database: Mutex<Option<Database>>,
    /// Nobody else can read this ledger, so the pulse need not be saved.
    pulse: AtomicU64,
    /// Last, so that the lock outlasts the database.
    dir: LockedDir,
}

impl Embedded {
    pub fn open(dir: &Path) -> Result<Self> {
        let dir = LockedDir::open(dir)?;
        let ledger = Self { path: dir.join(FILE), dir, database: Mutex::default(), pulse: AtomicU64::new(0) };
        ledger.with(|_| Ok(()))?;
        Ok(ledger)
    }

    pub fn read(&self, from: u64) -> Result<Page> {
        self.with(|database| {
            let snapshot = database.begin_read()?;
            let end = snapshot.open_table(END)?.get(())?.map_or(0, |end| end.value());
            let mut entries = Vec::new();
            for row in snapshot.open_table(ENTRIES)?.range(from..)? {
                entries.push(row?.1.value().to_vec());
            }
            Ok(Page {
                first: end - entries.len() as u64,
                entries,
                pulse: self.pulse.load(Ordering::Relaxed),
                leader_lacks_hosts: false,
            })
        })
    }

    pub fn append(&self, position: u64, after: Option<u64>, entry: &[u8]) -> Result<Appended> {
        self.with(|database| {
            let change = database.begin_write()?;
            {
                let (mut end, mut entries) = (change.open_table(END)?, change.open_table(ENTRIES)?);
                // A compacted entry can't be compared. A coordinator never compacts its last.
                let last = entries.last()?.map(|(_, held)| XxHash3_64::oneshot(held.value()));
                let forked = after.zip(last).is_some_and(|(after, last)| after != last);
                if forked || end.get(())?.map_or(0, |end| end.value()) != position {
                    let landed = entries.get(position)?.is_some_and(|held| held.value() == entry);
                    return Ok(if landed { Appended::Yes } else { Appended::Conflict });
                }
                entries.insert(position, entry)?;
                end.insert((), position + 1)?;
            }
            change.commit()?;
            Ok(Appended::Yes)
        })
    }

    pub fn compact(&self, before: u64, kept: Option<u64>) -> Result<()> {
        self.with(|database| {
            let change = database.begin_write()?;
            let held = change.open_table(ENTRIES)?.get(before)?.map(|held| XxHash3_64::oneshot(held.value()));
            let forked = kept.is_some() && kept != held;
            if !forked && change.open_table(END)?.get(())?.is_some_and(|end| before <= end.value()) {
                change.open_table(ENTRIES)?.retain_in(..before, |_, _| false)?;
                change.commit()?;
            }
            Ok(())
        })
    }

    pub fn pulse(&self) {
        self.pulse.fetch_add(1, Ordering::Relaxed);
    }

    fn with<T>(&self, work: impl FnOnce(&Database) -> Result<T, redb::Error>) -> Result<T> {
        let mut slot = lock(&self.database);
        let database = match slot.take().filter(|_| !self.dir.is_shared(FILE)) {
            Some(database) => database,
            None => self.load()?,
        };
        let result = work(&database).map_err(|error| self.failed(&error))?;
        *slot = Some(database);
        Ok(result)
    }

    fn load(&self) -> Result<Database> {
        self.dir.claim()?;
        // Believe only what is really on the disk: the last run may have died, or failed, between a write and its sync.
        if let Ok(file) = self.dir.open_file(FILE, OFlags::RDONLY) {
            file.sync_data().doing("sync", &self.path)?;
            files::drop_cache(&file);
        }
        self.dir.unshare(FILE)?;
        // redb trusts parts of its file enough to panic on them.
        let checked = catch_unwind(AssertUnwindSafe(|| open_checked(&self.dir)))
            .unwrap_or_else(|_| Err(redb::Error::Corrupted("its structure is broken".into())));
        let database = match checked {
            Err(error) if is_damage(&error) => {
                self.move_aside(&error)?;
                open_checked(&self.dir)
            }
            other => other,
        };
        let database = database.map_err(|error| self.failed(&error))?;
        self.dir.sync()?;
        Ok(database)
    }

    fn move_aside(&self, damage: &redb::Error) -> Result<()> {
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis();
        let aside = format!("ledger.corrupt-{now}");
        tracing::error!(
            "THE LEDGER IS CORRUPT ({damage}). It is kept as {}. Starting with an empty one, which will be restored \
             from what the hosts and the store hold",
            self.dir.join(&aside).display()
        );
        self.dir.rename(FILE, &aside).doing("move aside", &self.path)
    }

    fn failed(&self, error: &redb::Error) -> Error {
        Error::Embedded { path: self.path.clone(), cause: error.to_string() }
    }
}

fn open_checked(dir: &LockedDir) -> Result<Database, redb::Error> {
    let file = dir.open_file(FILE, OFlags::RDWR | OFlags::CREATE)?;
    let database = Database::builder()
        .set_cache_size(CACHE_BYTES)
        .set_check_integrity_on_open(true)
        .create_with_backend(FileBackend::new(file))?;
    let change = database.begin_write()?;
    change.open_table(END)?;
    change.open_table(ENTRIES)?;
    change.commit()?;
    Ok(database)
}

/// Whether the file's contents are to blame, and not a full disk or a missing permission, which may pass.
fn is_damage(error: &redb::Error) -> bool {
    match error {
        redb::Error::Io(error) => matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof),
        other => matches!(other, redb::Error::Corrupted(_) | redb::Error::UpgradeRequired(_)),
    }
}

//! The memory that a group's processes share among themselves: a few flags, the log of a step's table, and spare room.

use std::io;
use std::ops::Range;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use serde::Serialize;

use super::MOST_PROCESSES;
use crate::shm::Mapping;

/// Some tens of microseconds.
const SPINS: u32 = 1000;
const LOG: Range<u64> = 4096..1 << 30;
/// For a state that the head gives the others from its own memory.
pub const SPARE: Range<u64> = LOG.end..1 << 40;

#[repr(C)]
pub struct Flags {
    /// The head is at a meeting, so it watches the time for those who wait.
    pub is_head_present: AtomicBool,
    /// Some process has had a notice.
    pub has_notice: AtomicBool,
    /// Some process has had a signal since the head last asked.
    pub has_had_signal: AtomicBool,
    is_log_locked: AtomicBool,
    log_bytes: AtomicU64,
    /// When each process's excuse ends, in nanoseconds of the monotonic clock.
    excuses: [AtomicU64; MOST_PROCESSES],
    /// How far each process has copied its bytes of a sharded snapshot.
    pub snapshot_progress: [AtomicU64; MOST_PROCESSES],
}

pub struct Board(Mapping);

impl Board {
    pub fn create() -> io::Result<Self> {
        Mapping::create("instep-group", SPARE.end).map(Self)
    }

    pub fn open(file: OwnedFd) -> io::Result<Self> {
        let mapping = Mapping::open(file, true)?;
        mapping.get(0, SPARE.end).ok_or(io::ErrorKind::InvalidData)?;
        Ok(Self(mapping))
    }

    pub fn file(&self) -> BorrowedFd<'_> {
        self.0.file()
    }

    pub fn memory(&self) -> &Mapping {
        &self.0
    }

    pub fn flags(&self) -> &Flags {
        // SAFETY: the mapping is page-aligned and longer than the flags, which begin as zeros and are only written as atomics.
        unsafe { self.0.base().cast().as_ref() }
    }

    pub fn set_excuse(&self, process: usize, time: Duration) {
        let end = u64::try_from(now().saturating_add(time).as_nanos()).unwrap_or(u64::MAX);
        self.flags().excuses[process].store(end, SeqCst);
    }

    /// When the last excuse of any process ends.
    pub fn end_of_excuses(&self) -> Duration {
        Duration::from_nanos(self.flags().excuses.iter().map(|end| end.load(SeqCst)).max().unwrap_or(0))
    }

    /// How long some process is still excused.
    pub fn excuse(&self) -> Duration {
        self.end_of_excuses().saturating_sub(now())
    }

    /// The records so far. They don't change before the log is cleared, so this needs no lock.
    pub fn log(&self) -> &[u8] {
        self.0.get(LOG.start, self.flags().log_bytes.load(Acquire)).unwrap_or_default()
    }

    /// Only the head may call this, while the others wait at a meeting.
    pub fn clear_log(&self) {
        self.flags().log_bytes.store(0, Release);
    }

    /// Waits until no other process has the log. That takes a microsecond unless the holder has lost its core, is paused
    /// or has died, and `rest` is called while it takes longer. See journal/group-runtime.md.
    pub fn lock_log<E>(&self, mut rest: impl FnMut() -> Result<(), E>) -> Result<Log<'_>, E> {
        let lock = &self.flags().is_log_locked;
        loop {
            for _ in 0..SPINS {
                if !lock.load(Relaxed) && !lock.swap(true, Acquire) {
                    return Ok(Log(self));
                }
                std::hint::spin_loop();
            }
            rest()?;
        }
    }
}

fn now() -> Duration {
    clock_gettime(ClockId::Monotonic).try_into().unwrap_or_default()
}

/// The right to extend the log.
pub struct Log<'a>(&'a Board);

impl Log<'_> {
    /// `None` if it is full.
    pub fn append(&mut self, record: &impl Serialize) -> Option<()> {
        let start = LOG.start + self.0.log().len() as u64;
        // SAFETY: the mapping is writable, and the lock keeps everybody else from the bytes beyond the log's end.
        let written = postcard::to_slice(record, unsafe { self.0.0.get_mut(start, LOG.end - start) }).ok()?;
        self.0.flags().log_bytes.fetch_add(written.len() as u64, Release);
        Some(())
    }
}

impl Drop for Log<'_> {
    fn drop(&mut self) {
        self.0.flags().is_log_locked.store(false, Release);
    }
}

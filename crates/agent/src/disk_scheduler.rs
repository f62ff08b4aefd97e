//! Gives the log the right of way on the host's disk.
//!
//! A step waits for the log, and nobody for a snapshot's slices. So those use the gaps, above all the forward pass. But only
//! a snapshot frees the log, so while the log is busy they get as many bytes as it writes. Reads are never held back, since a
//! learner must read the log faster than it is written.

use std::sync::{Arc, Condvar, Mutex, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use instep_protocol::piece::PieceKey;
use instep_protocol::transfer::Failure;
use instep_storage::{Disk, Error};
use tokio::sync::Semaphore;

use crate::lock;

/// What slices may move while the log is busy, however little it writes.
const TRICKLE_BYTES_PER_S: f64 = 64e6;
/// The most that slices are owed. It covers their largest batch, and a new snapshot still gives way after that.
const MAX_CREDIT: u64 = 64 << 20;
/// A read from a disk that hangs can't be cancelled, so reads may take only this many of the blocking pool's threads.
const MAX_READERS: usize = 32;

pub struct DiskScheduler {
    state: Mutex<State>,
    log_moved: Condvar,
    readers: Arc<Semaphore>,
}

struct State {
    /// Pieces of the log that are queued or being written.
    backlog: usize,
    /// The bytes that the log has written, and that slices have not matched yet.
    credit: u64,
}

impl Default for DiskScheduler {
    fn default() -> Self {
        Self {
            state: Mutex::new(State { backlog: 0, credit: 0 }),
            log_moved: Condvar::new(),
            readers: Arc::new(Semaphore::new(MAX_READERS)),
        }
    }
}

impl DiskScheduler {
    pub fn log_queued(&self) {
        lock(&self.state).backlog += 1;
    }

    pub fn log_moved(&self, bytes: u64) {
        let mut state = lock(&self.state);
        state.credit = MAX_CREDIT.min(state.credit + bytes);
        self.log_moved.notify_all();
    }

    pub fn log_done(&self, pieces: usize) {
        let mut state = lock(&self.state);
        state.backlog -= pieces;
        if state.backlog == 0 {
            self.log_moved.notify_all();
        }
    }

    /// `None` if the disk doesn't hold a sound copy of the piece. An error says nothing about that.
    pub async fn read(self: Arc<Self>, disk: Arc<Disk>, key: PieceKey) -> Result<Option<Bytes>, Failure> {
        let reader = self.readers.clone().acquire_owned().await.map_err(|error| error.to_string())?;
        let read = move || {
            let _held = reader;
            match disk.read(key).inspect_err(|error| tracing::warn!("{error}")) {
                Err(Error::Corrupt { .. }) => Ok(None),
                Ok(None) if let Some(error) = disk.unread_error() => Err(error.into()),
                outcome => outcome.map_err(Failure::from),
            }
        };
        tokio::task::spawn_blocking(read).await.map_err(|error| error.to_string())?
    }

    /// Blocks until it is the turn of slices, of so many bytes.
    pub fn give_way(&self, bytes: u64) {
        let longest = Duration::from_secs_f64(bytes as f64 / TRICKLE_BYTES_PER_S);
        let must_wait = |state: &mut State| state.backlog > 0 && state.credit < bytes.min(MAX_CREDIT);
        let waited = self.log_moved.wait_timeout_while(lock(&self.state), longest, must_wait);
        let (mut state, _) = waited.unwrap_or_else(PoisonError::into_inner);
        state.credit = state.credit.saturating_sub(bytes);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use instep_protocol::piece::ObjectName;

    use super::*;

    #[test]
    fn slices_get_as_many_bytes_as_a_busy_log_writes() {
        let (scheduler, start) = (DiskScheduler::default(), Instant::now());
        scheduler.log_queued();
        // The trickle would take 17 s.
        for _ in 0..32 {
            scheduler.log_moved(32 << 20);
            scheduler.give_way(32 << 20);
        }
        assert!(start.elapsed() < Duration::from_secs(8));
    }

    #[test]
    fn a_read_does_not_wait_for_a_busy_log() {
        let dir = tempfile::tempdir().unwrap();
        let (disk, key) = (Arc::new(Disk::open(dir.path()).unwrap()), ObjectName::default().probe_key());
        disk.write(&[(key, b"piece")]).unwrap();
        let (scheduler, runtime) = (Arc::new(DiskScheduler::default()), tokio::runtime::Runtime::new().unwrap());
        scheduler.log_queued();
        let read = std::thread::scope(|scope| {
            // An hour's worth of slices is ahead of it.
            scope.spawn(|| scheduler.give_way(230 << 30));
            std::thread::sleep(Duration::from_millis(50));
            let read = async { tokio::time::timeout(Duration::from_secs(20), scheduler.clone().read(disk, key)).await };
            let read = runtime.block_on(read);
            scheduler.log_done(1);
            read
        });
        assert_eq!(read, Ok(Ok(Some("piece".into()))));
    }

    #[test]
    fn the_rest_waits_for_a_busy_log_but_not_for_ever() {
        let scheduler = DiskScheduler::default();
        scheduler.give_way(u32::MAX.into());
        scheduler.log_queued();
        let start = Instant::now();
        scheduler.give_way(640_000);
        assert!(start.elapsed() >= Duration::from_millis(10));
        std::thread::scope(|scope| {
            // An hour's worth.
            let waiter = scope.spawn(|| scheduler.give_way(230 << 30));
            std::thread::sleep(Duration::from_millis(50));
            assert!(!waiter.is_finished());
            scheduler.log_done(1);
        });
    }
}

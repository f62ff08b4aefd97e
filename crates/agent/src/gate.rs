//! Gives the log the right of way on the host's disk.
//!
//! A step waits for the log. Nobody waits for a snapshot's slices, and only a learner for what it reads. So those use
//! the gaps, above all the forward pass, and while the log is busy they get only enough to never starve.

use std::sync::{Arc, Condvar, Mutex, PoisonError};
use std::time::{Duration, Instant};

use bytes::Bytes;
use instep_protocol::piece::PieceKey;
use instep_storage::Disk;
use tokio::sync::Semaphore;

use crate::lock;

/// What all the rest may move together while the log is busy. A snapshot's deadline allows for a third of that.
const TRICKLE_BYTES_PER_S: f64 = 64e6;
/// A read from a disk that hangs can't be cancelled, so reads may take only this many of the blocking pool's threads.
const MAX_READERS: usize = 32;

pub struct Gate {
    state: Mutex<State>,
    idle: Condvar,
    readers: Arc<Semaphore>,
}

struct State {
    /// Pieces of the log that are queued or being written.
    backlog: usize,
    /// When the trickle is next free.
    trickle: Instant,
}

impl Default for Gate {
    fn default() -> Self {
        Self {
            state: Mutex::new(State { backlog: 0, trickle: Instant::now() }),
            idle: Condvar::new(),
            readers: Arc::new(Semaphore::new(MAX_READERS)),
        }
    }
}

impl Gate {
    pub fn log_queued(&self) {
        lock(&self.state).backlog += 1;
    }

    pub fn log_done(&self, pieces: usize) {
        let mut state = lock(&self.state);
        state.backlog -= pieces;
        if state.backlog == 0 {
            state.trickle = Instant::now();
            self.idle.notify_all();
        }
    }

    /// `None` if the disk doesn't hold the piece, or can't read it.
    pub async fn read(self: Arc<Self>, disk: Arc<Disk>, key: PieceKey) -> Option<Bytes> {
        // A piece that the disk doesn't know of may be in a file that it could not read so far.
        let len = disk.len_of(key).unwrap_or(0);
        let reader = self.readers.clone().acquire_owned().await.ok()?;
        let read = move || {
            let _held = reader;
            self.give_way(len);
            disk.read(key).inspect_err(|error| tracing::warn!("{error}")).ok()?
        };
        tokio::task::spawn_blocking(read).await.ok()?
    }

    /// Blocks until it is the turn of something else, of so many bytes.
    pub fn give_way(&self, bytes: u64) {
        let (mut state, now) = (lock(&self.state), Instant::now());
        if state.backlog > 0 {
            state.trickle = state.trickle.max(now) + Duration::from_secs_f64(bytes as f64 / TRICKLE_BYTES_PER_S);
            let turn = state.trickle - now;
            drop(self.idle.wait_timeout(state, turn).unwrap_or_else(PoisonError::into_inner));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_rest_waits_for_a_busy_log_but_not_for_ever() {
        let gate = Gate::default();
        gate.give_way(u32::MAX.into());
        gate.log_queued();
        let start = Instant::now();
        gate.give_way(640_000);
        assert!(start.elapsed() >= Duration::from_millis(10));
        std::thread::scope(|scope| {
            // An hour's worth.
            let waiter = scope.spawn(|| gate.give_way(230 << 30));
            std::thread::sleep(Duration::from_millis(50));
            assert!(!waiter.is_finished());
            gate.log_done(1);
        });
    }
}

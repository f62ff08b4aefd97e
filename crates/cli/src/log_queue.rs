//! A bounded queue between the log and stderr.
//!
//! A write to a full pipe, or to a terminal that is stopped, blocks for as long as its reader likes. So one thread does
//! nothing but write, and the threads that run the job drop their lines when too many wait.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::{Condvar, LazyLock, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

/// Some ten thousand lines.
const MOST_BYTES: usize = 1 << 20;
/// A line that finds the queue empty is waited for this long, so that a healthy log is not behind the events.
const WRITE_WAIT: Duration = Duration::from_millis(10);
/// The longest that the last lines may delay the exit.
pub const FLUSH_WAIT: Duration = Duration::from_secs(2);

static STATE: Mutex<State> = Mutex::new(State { lines: VecDeque::new(), bytes: 0, dropped: 0 });
static CHANGED: Condvar = Condvar::new();
static HAS_WRITER: LazyLock<bool> =
    LazyLock::new(|| std::thread::Builder::new().name("instep-log".into()).spawn(write_lines).is_ok());

struct State {
    lines: VecDeque<Vec<u8>>,
    /// The size of those lines, and of the one that is being written.
    bytes: usize,
    dropped: u64,
}

/// Takes each `write` for one whole line, which is how the log calls it.
pub struct LogQueue;

impl Write for LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if !*HAS_WRITER {
            return io::stderr().write(line);
        }
        let mut state = lock();
        if state.bytes >= MOST_BYTES {
            state.dropped += 1;
            return Ok(line.len());
        }
        let was_empty = state.bytes == 0;
        state.bytes += line.len();
        state.lines.push_back(line.to_vec());
        CHANGED.notify_all();
        if was_empty {
            wait_until_written(state, WRITE_WAIT);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Gives the lines that wait a limited time to be written. To be called before the process ends.
pub fn flush() {
    wait_until_written(lock(), FLUSH_WAIT);
}

/// Prints a fatal error after the lines that wait, and flushes.
pub fn print_fatal(error: impl std::fmt::Display) {
    LogQueue.write_all(format!("error: {error}\n").as_bytes()).ok();
    flush();
}

fn lock() -> MutexGuard<'static, State> {
    STATE.lock().unwrap_or_else(PoisonError::into_inner)
}

fn wait_until_written(state: MutexGuard<'_, State>, longest: Duration) {
    drop(CHANGED.wait_timeout_while(state, longest, |state| state.bytes > 0));
}

fn write_lines() {
    let mut state = lock();
    loop {
        if let Some(line) = state.lines.pop_front() {
            drop(state);
            // A log on a full disk, or into a closed pipe, must not end the process.
            io::stderr().write_all(&line).ok();
            state = lock();
            state.bytes -= line.len();
            CHANGED.notify_all();
        } else if state.dropped > 0 {
            let dropped = std::mem::take(&mut state.dropped);
            drop(state);
            tracing::warn!("{dropped} lines of this log were dropped, because nobody was reading it");
            state = lock();
        } else {
            state = CHANGED.wait(state).unwrap_or_else(PoisonError::into_inner);
        }
    }
}

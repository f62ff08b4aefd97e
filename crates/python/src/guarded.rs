//! One value shared by Python's threads, safe against re-entry and against `fork`.

use std::cell::RefCell;
use std::mem::ManuallyDrop;
use std::sync::Once;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use parking_lot::ReentrantMutex;
use pyo3::prelude::*;

use crate::error::misuse;

/// How often a thread that waits for another looks for Ctrl-C.
const SIGNAL_POLL: Duration = Duration::from_millis(100);

/// How many forks lie between this process and the one that first made a job. It costs less to read than the pid.
static FORKS: AtomicU32 = AtomicU32::new(0);

extern "C" fn count_fork() {
    FORKS.fetch_add(1, Ordering::Relaxed);
}

pub struct Guarded<T> {
    forks: u32,
    /// Never dropped in a forked child, where that would speak to the agent in the parent's name.
    value: ManuallyDrop<ReentrantMutex<RefCell<Option<T>>>>,
}

impl<T> Guarded<T> {
    pub fn new(value: T) -> Self {
        static WATCH: Once = Once::new();
        // SAFETY: the handler only touches an atomic, which is allowed between `fork` and `exec`.
        WATCH.call_once(|| _ = unsafe { libc::pthread_atfork(None, None, Some(count_fork)) });
        let value = ManuallyDrop::new(ReentrantMutex::new(RefCell::new(Some(value))));
        Self { forks: FORKS.load(Ordering::Relaxed), value }
    }

    fn is_inherited(&self) -> bool {
        self.forks != FORKS.load(Ordering::Relaxed)
    }

    pub fn with<R>(&self, py: Python<'_>, call: impl FnOnce(&mut T) -> PyResult<R>) -> PyResult<R>
    where
        T: Send,
    {
        if self.is_inherited() {
            return Err(misuse("a forked child can't use its parent's job"));
        }
        self.lock(py, |value| call(value.as_mut().ok_or_else(|| misuse("this worker has left the job"))?))
    }

    /// `None` if it was taken before, or belongs to the parent process.
    pub fn take(&self, py: Python<'_>) -> PyResult<Option<T>>
    where
        T: Send,
    {
        if self.is_inherited() { Ok(None) } else { self.lock(py, |value| Ok(value.take())) }
    }

    fn lock<R>(&self, py: Python<'_>, call: impl FnOnce(&mut Option<T>) -> PyResult<R>) -> PyResult<R>
    where
        T: Send,
    {
        loop {
            if let Some(guard) = self.value.try_lock() {
                let mut value = guard.try_borrow_mut().map_err(|_| {
                    misuse("the job can't be called from inside `apply` or `on_commit`, or from a signal handler")
                })?;
                return call(&mut value);
            }
            // The holder may need the interpreter lock to finish.
            py.detach(|| drop(self.value.try_lock_for(SIGNAL_POLL)));
            py.check_signals()?;
        }
    }
}

impl<T> Drop for Guarded<T> {
    fn drop(&mut self) {
        if !self.is_inherited() {
            self.value.get_mut().take();
        }
    }
}

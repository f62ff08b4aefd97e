//! How a backend tells the request that it is serving that bytes have moved.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

use instep_protocol::transfer::Transfer;
use tokio::time::Instant;

use crate::lock;

/// Is told of every run of bytes that has moved.
pub type Meter = Arc<dyn Fn(u64) + Send + Sync>;

tokio::task_local! {
    /// The S3 client has no way to hand a value down to each of the HTTP requests that one call makes.
    static CURRENT: Progress;
}

/// Clones belong to the same request.
#[derive(Clone)]
pub struct Progress(Arc<Shared>);

struct Shared {
    transfer: Mutex<Transfer>,
    /// What the transfer's times count from.
    origin: Instant,
    meter: Option<Meter>,
    is_over: AtomicBool,
}

impl Progress {
    pub fn new(transfer: Transfer, origin: Instant, meter: Option<Meter>) -> Self {
        Self(Arc::new(Shared { transfer: Mutex::new(transfer), origin, meter, is_over: AtomicBool::new(false) }))
    }

    /// That of the request which this task is serving.
    pub fn current() -> Option<Self> {
        CURRENT.try_with(Self::clone).ok()
    }

    /// Runs one copy of the request.
    pub fn scope<F: Future>(&self, copy: F) -> impl Future<Output = F::Output> + use<F> {
        CURRENT.scope(self.clone(), copy)
    }

    pub fn transfer(&self) -> MutexGuard<'_, Transfer> {
        lock(&self.0.transfer)
    }

    /// With no bytes, it says that work has begun whose progress may not be seen.
    pub fn moved(&self, bytes: u64) {
        self.transfer().handle_moved(self.0.origin.elapsed());
        if let Some(meter) = self.0.meter.as_ref().filter(|_| bytes > 0) {
            meter(bytes);
        }
    }

    /// Whether nobody waits for the request any more. Work on another thread should then stop.
    pub fn is_over(&self) -> bool {
        self.0.is_over.load(Relaxed)
    }

    pub fn end(&self) {
        self.0.is_over.store(true, Relaxed);
    }
}

//! Where instep keeps bytes: the [`Ledger`] of decisions, and commit records and the pieces of the log and of
//! snapshots, on a host's [`Disk`] and in a [`Store`]. Nothing here decides anything.
#![forbid(unsafe_code)]

pub mod bounded_listener;
mod disk;
mod envelope;
mod error;
pub mod etcd_member;
mod files;
mod ledger;
mod locked_dir;
mod record;
mod retry;
mod store;

pub use disk::Disk;
pub use error::{Error, Result};
pub use files::create_private_dir;
pub use ledger::{Appended, ChunkReference, EtcdArgs, Ledger, Page, UptimeLease};
pub use retry::Outcome;
pub use store::{Input, Inputs, NewestRecord, Store};

/// Locks state that every holder leaves whole at each point where it could panic.
fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}

/// Runs file work away from the runtime's threads, which carry heartbeats.
async fn unblock<T: Send + 'static>(work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    tokio::task::spawn_blocking(work).await.map_err(|error| Error::Interrupted(error.to_string()))?
}

//! How much freed memory glibc's `malloc` keeps. See journal/bugs/agent-keeps-freed-memory.md.

use std::time::Duration;

/// Each arena keeps this much, so that a lane's window of chunks is not faulted in again in every step.
const KEPT_BYTES: i32 = 32 << 20;
/// glibc's own default.
const LEAST_KEPT_BYTES: i32 = 128 << 10;
const RELEASE_EVERY: Duration = Duration::from_secs(60);
const RELEASE_FOR: Duration = Duration::from_secs(1);

/// The blocking pool's threads come and go, and each would get an arena of its own, which never shrinks.
pub fn limit_arenas(arenas: i32) {
    #[cfg(target_env = "gnu")]
    // SAFETY: it only sets a number that `malloc` reads.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, arenas);
    }
}

/// Keeps freed memory for the next steps, but not for good. Otherwise every arena grows to its largest burst.
pub async fn manage_freed_memory() {
    keep(KEPT_BYTES);
    loop {
        tokio::time::sleep(RELEASE_EVERY).await;
        tokio::task::spawn_blocking(|| release_freed_memory(|| std::thread::sleep(RELEASE_FOR))).await.ok();
    }
}

/// `malloc_trim` leaves the end of a thread's arena alone. Only a `free` in that arena shortens it, during `wait`.
pub fn release_freed_memory(wait: impl FnOnce()) {
    keep(LEAST_KEPT_BYTES);
    #[cfg(target_env = "gnu")]
    // SAFETY: it gives back only pages that no allocation uses.
    unsafe {
        libc::malloc_trim(0);
    }
    wait();
    keep(KEPT_BYTES);
}

fn keep(bytes: i32) {
    #[cfg(target_env = "gnu")]
    // SAFETY: it only sets numbers that `malloc` reads.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, KEPT_BYTES / 2);
        libc::mallopt(libc::M_TRIM_THRESHOLD, bytes);
    }
}

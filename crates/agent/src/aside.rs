//! Work that the control thread hands on, since it must never wait for the memory map or start a thread.

use tokio::runtime::Handle;

/// `spawn_blocking` may start a thread, which waits for the memory map. So a thread that exists already calls it.
pub fn run_aside(data: &Handle, work: impl FnOnce() + Send + 'static) {
    data.spawn(async move { drop(tokio::task::spawn_blocking(work)) });
}

/// Giving gigabytes back to the system takes too long for the thread that sends heartbeats.
pub fn drop_aside<T: Send + 'static>(data: &Handle, slices: Vec<T>) {
    if !slices.is_empty() {
        run_aside(data, move || drop(slices));
    }
}

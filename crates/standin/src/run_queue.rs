//! The time that this thread has waited for a core. Hundreds of stand-ins share a few cores, as real workers don't,
//! so that wait is not charged to the runtime. See journal/checker.md.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

thread_local! {
    static SCHEDSTAT: Option<File> = File::open("/proc/thread-self/schedstat").ok();
}

/// Since the thread started. It stays zero if the kernel keeps no account, and the runtime is then charged.
pub fn total_wait() -> Duration {
    SCHEDSTAT.with(|file| file.as_ref().and_then(read)).unwrap_or_default()
}

/// The file holds three numbers: nanoseconds on a core, nanoseconds in the run queue, and time slices.
fn read(file: &File) -> Option<Duration> {
    let mut bytes = [0; 64];
    let len = file.read_at(&mut bytes, 0).ok()?;
    let nanos = str::from_utf8(&bytes[..len]).ok()?.split(' ').nth(1)?.parse().ok()?;
    Some(Duration::from_nanos(nanos))
}

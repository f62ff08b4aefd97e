//! Switches (`X_NAME=number` in the environment) and time marks (`X_MARKS=folder`) for experiments.

use std::os::fd::AsRawFd;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// The number in the variable `X_<name>`, or 0.
#[macro_export]
macro_rules! num {
    ($name:literal) => {{
        static VALUE: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| {
            std::env::var(concat!("X_", $name)).ok().and_then(|it| it.parse().ok()).unwrap_or(0)
        });
        *VALUE
    }};
}

#[macro_export]
macro_rules! on {
    ($name:literal) => {
        $crate::num!($name) != 0
    };
}

const WORDS: usize = 1 << 20;

/// A mapped file, so that the marks outlive a killed process.
static MARKS: LazyLock<Option<&'static [AtomicU64]>> = LazyLock::new(|| {
    let path = format!("{}/{}", std::env::var("X_MARKS").ok()?, std::process::id());
    let file = std::fs::File::options().read(true).write(true).create(true).truncate(true).open(path).ok()?;
    file.set_len(WORDS as u64 * 8).ok()?;
    let protection = libc::PROT_READ | libc::PROT_WRITE;
    // SAFETY: a new mapping of a file of that length, which is never unmapped.
    unsafe {
        let at = libc::mmap(std::ptr::null_mut(), WORDS * 8, protection, libc::MAP_SHARED, file.as_raw_fd(), 0);
        (at != libc::MAP_FAILED).then(|| std::slice::from_raw_parts(at.cast(), WORDS))
    }
});

fn nanos(clock: libc::clockid_t) -> u64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: it only writes `time`.
    unsafe { libc::clock_gettime(clock, &mut time) };
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

/// The kinds are listed in proto/summary.py.
pub fn mark(kind: u8, step: u64, argument: u64) {
    let Some(words) = *MARKS else { return };
    let at = 1 + words[0].fetch_add(3, Relaxed) as usize;
    if let Some([time, what, rest]) = words.get(at..at + 3) {
        time.store(nanos(libc::CLOCK_MONOTONIC), Relaxed);
        what.store(step << 8 | u64::from(kind), Relaxed);
        rest.store(argument, Relaxed);
    }
}

/// A mark whose argument is the thread's processor time.
pub fn mark_cpu(kind: u8, step: u64) {
    if MARKS.is_some() {
        mark(kind, step, nanos(libc::CLOCK_THREAD_CPUTIME_ID));
    }
}

static SPIN: [AtomicU64; 3] = [const { AtomicU64::new(0) }; 3];

pub fn spin_for(which: usize, ms: u64) {
    SPIN[which].store(nanos(libc::CLOCK_MONOTONIC) + ms * 1_000_000, Relaxed);
}

pub fn spins(which: usize) -> bool {
    nanos(libc::CLOCK_MONOTONIC) < SPIN[which].load(Relaxed)
}

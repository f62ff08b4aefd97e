//! The clock of a drill's events and histories.
//!
//! Times are microseconds since 1970, so that machines can be compared. But the time of day may be set while a drill
//! runs, and the checker would take the jump for a hang. So a drill reads the time of day once, and all its processes on
//! that machine count on from there by the monotonic clock, which they share.

use std::sync::OnceLock;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rustix::time::{ClockId, clock_gettime};

static OFFSET_US: OnceLock<i64> = OnceLock::new();

/// Microseconds since 1970, as if the time of day had not been set since the drill began.
pub fn now_us() -> u64 {
    u64::try_from(monotonic_us().saturating_add(offset_us())).unwrap_or(0)
}

/// What [`now_us`] adds to the monotonic clock. It holds until the machine is restarted.
pub fn offset_us() -> i64 {
    // Losing the core between the two readings makes the difference too small, so the largest of several counts.
    let measure = || time_of_day_us() - monotonic_us();
    *OFFSET_US.get_or_init(|| measure().max(measure()).max(measure()))
}

/// Takes another process's [`offset_us`]. It must be called before the clock is first read.
pub fn adopt_offset(offset_us: i64) {
    assert!(OFFSET_US.set(offset_us).is_ok(), "the clock has already been read");
}

fn time_of_day_us() -> i64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_micros() as i64)
}

fn monotonic_us() -> i64 {
    Duration::try_from(clock_gettime(ClockId::Monotonic)).map_or(0, |since| since.as_micros() as i64)
}

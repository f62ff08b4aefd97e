//! How long members wait for one of them that is alive and late.

use std::time::Duration;

use crate::clock::ms;
use crate::coordinator::Context;

/// A member is late when most have waited this many typical steps, and at least this long.
const LATE: (u32, Duration) = (3, ms(1_000));
/// The least time that members whose loops have ended wait for the others.
const LEAST_WAIT_AFTER_STOP: Duration = ms(10_000);

/// How long most members may wait for one that is awake.
pub fn lateness(cx: &Context) -> Duration {
    usual_lateness(cx).max(cx.config.patience.unwrap_or_default())
}

/// The same without `--patience`.
pub fn usual_lateness(cx: &Context) -> Duration {
    (ms(cx.job.typical_ms.into()) * LATE.0).max(LATE.1) + cx.fleet.slack()
}

/// How long members whose loops have ended wait for the others to end theirs.
pub fn wait_at_end(cx: &Context) -> Duration {
    lateness(cx).max(LEAST_WAIT_AFTER_STOP)
}

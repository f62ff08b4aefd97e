//! How long members wait for one of them that is alive and late.

use std::time::Duration;

use super::limits::{AT_THE_END, LATE};
use crate::clock::ms;
use crate::coordinator::Context;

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
    lateness(cx).max(AT_THE_END)
}

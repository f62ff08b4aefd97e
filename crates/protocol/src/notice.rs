//! How long a worker that has been told to leave stays for a step that can't be saved.
//!
//! A notice sets one [`DEADLINE`], on the host's clock. An eviction sets none. The first row that applies decides.
//!
//! | the step | the worker stays until | its call then |
//! | --- | --- | --- |
//! | is not agreed | the leader removes it after [`patience`], which aborts the attempt | is refused, and its loop ends |
//! | is agreed, and waits in `commit` for its record | [`patience`] is over, since the log has that step | ends the process |
//! | is applied, and no member that stays is known to have it | the deadline has passed, and nothing has moved for [`STANDSTILL`] | ends the process |
//! | is applied | nothing has moved for [`patience`], or the deadline | ends the process |
//!
//! A worker that may have the only state of a job without a store has twice the patience. See journal/deadline-of-a-notice.md.

use std::time::Duration;

use crate::clock::ms;
use crate::job_state::JobState;

/// The shortest notice that a provider gives is 30 s. After this the host needs a few seconds more, and is out within 25 s.
pub const DEADLINE: Duration = ms(20_000);
/// A store that shows no progress for this long is taken to be down. A request to it has stalled by then.
pub const STANDSTILL: Duration = crate::transfer::STALL.saturating_add(ms(2_000));
/// How long the leader lets a member with a notice hold a step up, if that is late or waits for a kept step that is being
/// written. Its host then has the time to end it by the deadline.
pub const LONGEST_HOLDUP: Duration = DEADLINE.saturating_sub(ms(8_000));

/// A worker waits this long for a commit in any case.
pub const LEAST_PATIENCE: Duration = ms(3_000);

/// A few seconds, or three steps' time if that is longer.
pub fn patience(job: &JobState) -> Duration {
    LEAST_PATIENCE.max(ms(job.typical_ms.into()) * 3)
}

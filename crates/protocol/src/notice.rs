//! How long a worker that has been told to leave stays for a step that can't be saved.
//!
//! | the step | after [`patience`] | the worker's call |
//! | --- | --- | --- |
//! | is not agreed | the leader removes the worker, which aborts the attempt | is refused, and its loop ends |
//! | is agreed, so that it may yet be committed | its host lets it go without a verdict | ends the process |
//! | is applied by `advance`, and no commit or byte has moved since | the same | ends the process |
//!
//! In the last two rows, a worker that may have the job's only state stays twice as long.

use std::time::Duration;

use crate::clock::ms;
use crate::job_state::JobState;

/// In the first row, while the step waits for a kept step that is being written. The host can still be out within 25 s.
pub const PATIENCE_FOR_KEPT_STEP: Duration = ms(12_000);

/// A few seconds, or three steps' time if that is longer.
pub fn patience(job: &JobState) -> Duration {
    ms(3_000).max(ms(job.typical_ms.into()) * 3)
}

//! What lifts an operator's stop. See journal/stop-and-resume.md.
//!
//! | the job | a stop lasts until | it is saved in |
//! | --- | --- | --- |
//! | a fleet with a store | `instep resume` | the ledger and the store |
//! | a fleet without one | `instep resume` | the ledger |
//! | a lone `instep run`, whose coordinator ends with it | that command is given again | |

use crate::commit::CommitRecord;
use crate::coordinator::Context;
use crate::format::Format;
use crate::stops::StopCount;

/// The count with which this process goes on, if it finds that one.
pub fn in_force(cx: &Context, found: StopCount) -> StopCount {
    if cx.config.embedded && !cx.was_asked_to_stop { found.resumed() } else { found }
}

/// The job's count, if its store should have that and `commit` doesn't.
pub fn unsaved_count(cx: &Context, commit: &CommitRecord) -> Option<StopCount> {
    let is_saved_there = commit.store.is_some() && cx.job.format > Format::V4;
    let outlasts_this_run = !cx.config.embedded || commit.stops.is_stopped();
    (is_saved_there && outlasts_this_run && commit.stops < cx.job.stops).then_some(cx.job.stops)
}

//! The leader's part in [kept steps](crate::kept).
//!
//! Only the workers have the state after a step, and only until they apply the next. So the snapshot of a step that is to
//! be kept is ordered with that step, and the next step is agreed only once a commit record names it. Whatever fails
//! meanwhile, the job is still at that step, and the snapshot is taken again.
//!
//! No later snapshot can replace a kept one, so it is repaired from its other copies: by `scrub` in a store, and by
//! `copies` on the hosts' disks. No step waits for that.

pub mod copies;
mod orders;
pub mod scrub;

use std::sync::Arc;

use crate::commit::CommitRecord;
use crate::coordinator::Context;
use crate::format::Format;
use crate::kept::KeepPolicy;
use crate::saved::Manifest;

/// The job's policy, with whatever this coordinator's flags change. Format 4 can't describe one.
pub fn policy(cx: &Context) -> KeepPolicy {
    let saved = cx.job.commit.kept.policy;
    if cx.job.format == Format::V4 {
        return saved;
    }
    KeepPolicy { every: cx.config.keep_every.unwrap_or(saved.every), last: cx.config.keep_last.unwrap_or(saved.last) }
}

/// Whether the newest step is to be kept, and no commit record does so yet.
pub fn is_owed(cx: &Context) -> bool {
    policy(cx).wants(cx.job.agreed) && cx.job.commit.kept.of_step(cx.job.agreed).is_none()
}

/// The kept snapshots but the job's own, which the other rules look after.
pub fn older(record: &CommitRecord) -> impl DoubleEndedIterator<Item = &Arc<Manifest>> {
    record.kept.iter().filter(|kept| Some(kept.id) != record.snapshot_id())
}

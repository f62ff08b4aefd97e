//! The leader's part in [kept steps](crate::kept).
//!
//! Only the workers have the state after a step, and only until they apply the next. So the snapshot of a step that is to
//! be kept is ordered with that step. The next step is not agreed until a record names that snapshot, so if it is given
//! up, or the leader is lost, the workers copy it again. Only whole copies on the hosts let later steps
//! [overtake](crate::job_state::JobState::overtaken) it.
//!
//! No later snapshot can replace a kept one, so it is repaired from its other copies: by `scrub` in a store, and by
//! `copies` on the hosts' disks. No step waits for that.

pub mod copies;
mod orders;
pub mod requests;
pub mod scrub;

use std::sync::Arc;

use crate::commit::CommitRecord;
use crate::coordinator::Context;
use crate::format::Format;
use crate::kept::{KeepPolicy, WholeCopyId};
use crate::saved::Manifest;
use crate::{HostId, Step};

/// The job's policy, with whatever this coordinator's flags change. Format 4 can't describe one.
pub fn policy(cx: &Context) -> KeepPolicy {
    let saved = cx.job.commit.kept.policy;
    if cx.job.format == Format::V4 {
        return saved;
    }
    KeepPolicy { every: cx.config.keep_every.unwrap_or(saved.every), last: cx.config.keep_last.unwrap_or(saved.last) }
}

/// Whether the newest step is to be kept, and no commit record does so yet. A policy holds until a record replaces it.
pub fn is_owed(cx: &Context) -> bool {
    let (kept, step) = (&cx.job.commit.kept, cx.job.agreed);
    (policy(cx).wants(step) || kept.wants(step) || cx.steps_to_keep.contains(&step)) && kept.of_step(step).is_none()
}

/// The first step that is to be kept and is not yet: an overtaken one, or else the newest.
pub fn oldest_owed(cx: &Context) -> Option<Step> {
    cx.job.overtaken().or(is_owed(cx).then_some(cx.job.agreed))
}

pub fn whole_copy_of(cx: &Context, host: HostId) -> Option<WholeCopyId> {
    cx.fleet.get(host)?.roster.as_ref()?.whole_copy
}

/// Whether this host may have the steps after the overtaken one, if there is one.
pub fn may_overtake(cx: &Context, host: HostId) -> bool {
    cx.job.overtaken().is_none_or(|step| whole_copy_of(cx, host).is_some_and(|it| it.is_result_of(&cx.job, step)))
}

/// The policy that a record of the steps up to `committed` is to name.
pub fn policy_to_record(cx: &Context, committed: Step) -> Option<KeepPolicy> {
    let (commit, policy) = (&cx.job.commit, policy(cx));
    // The same policy is named again if it wants the present snapshot, which a fence may have put in place.
    let is_unkept = is_owed(cx) && commit.snapshot.as_ref().is_some_and(|it| it.step == cx.job.agreed);
    // A new one must not make a step look overtaken that was passed before anybody wanted it.
    let mut passed = policy.steps_from(committed).take_while(|step| *step < cx.job.agreed);
    ((policy != commit.kept.policy || is_unkept) && passed.all(|step| commit.kept.policy.wants(step))).then_some(policy)
}

/// The kept snapshots but the job's own, which the other rules look after.
pub fn older(record: &CommitRecord) -> impl DoubleEndedIterator<Item = &Arc<Manifest>> {
    record.kept.iter().filter(|kept| Some(kept.id) != record.snapshot_id())
}

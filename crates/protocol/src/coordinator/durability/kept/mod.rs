//! The leader's part in [kept steps](crate::kept).
//!
//! Only the workers have the state after a step, and only until they apply the next. So the snapshot of a step that is to
//! be kept is ordered with that step. No later step is committed, and no later snapshot begun, until a record names it.
//!
//! | the snapshot | the next step | if it is given up, or the leader is lost |
//! | --- | --- | --- |
//! | is being copied or proved | waits | it is copied from the workers again |
//! | is in the hosts' memory, and is being written | is agreed, and so *overtakes* it | it is written from that memory again |
//!
//! A blackout gives up the steps that have overtaken it, since they are not committed. `missing` has the one case that is left.
//!
//! No later snapshot can replace a kept one, so it is repaired from its other copies: by `scrub` in a store, and by
//! `copies` on the hosts' disks. No step waits for that.

pub mod copies;
pub mod held;
pub mod missing;
mod orders;
pub mod scrub;

use std::sync::Arc;

use crate::Step;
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

/// The step before the newest that is to be kept, and that no commit record has settled. There is one at most.
pub fn overtaken(cx: &Context) -> Option<Step> {
    let (kept, step) = (&cx.job.commit.kept, newest_multiple(cx)?);
    let is_settled = || kept.of_step(step).is_some() || kept.missed().contains(&step);
    ((cx.job.commit.step..cx.job.agreed).contains(&step) && kept.policy.wants(step) && !is_settled()).then_some(step)
}

fn newest_multiple(cx: &Context) -> Option<Step> {
    let (policy, agreed) = (policy(cx), cx.job.agreed.0);
    Some(Step(agreed - agreed.checked_rem(policy.every)?)).filter(|step| policy.wants(*step))
}

/// The policy that a record of the steps up to `committed` is to name.
pub fn policy_to_record(cx: &Context, committed: Step) -> Option<KeepPolicy> {
    let (commit, policy) = (&cx.job.commit, policy(cx));
    // The same policy is named again if it wants the present snapshot, which a fence may have put in place.
    let is_unkept = is_owed(cx) && commit.snapshot.as_ref().is_some_and(|it| it.step == cx.job.agreed);
    // A new one must not make a step look overtaken that was passed before anybody wanted it.
    let is_too_early = |step: Step| (committed..cx.job.agreed).contains(&step) && !commit.kept.policy.wants(step);
    ((policy != commit.kept.policy || is_unkept) && !newest_multiple(cx).is_some_and(is_too_early)).then_some(policy)
}

/// The kept snapshots but the job's own, which the other rules look after.
pub fn older(record: &CommitRecord) -> impl DoubleEndedIterator<Item = &Arc<Manifest>> {
    record.kept.iter().filter(|kept| Some(kept.id) != record.snapshot_id())
}

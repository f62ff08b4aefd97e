//! `instep keep`. See journal/keep-on-request.md.
//!
//! The leader chooses a step, and the next commit record names it. The command asks again until that step is kept. If a
//! new leader has gone past it without knowing, it chooses another.

use std::collections::BTreeSet;

use super::policy;
use crate::Step;
use crate::coordinator::Context;
use crate::coordinator::durability::Durability;
use crate::coordinator::durability::piece_map::Counting;
use crate::coordinator::durability::store::verification::Asker;
use crate::coordinator::shared::members;
use crate::format::Format;
use crate::message::Answer;

/// Answers [`crate::message::Command::Keep`]. `has_ended` says that no further step is coming, so the last one is kept.
pub fn handle_command(cx: &mut Context, durability: &mut Durability, chosen: Option<Step>, has_ended: bool) -> Answer {
    let job = &cx.job;
    if policy(cx).last == 0 {
        return Answer::Refused("the job keeps no steps, since it has --keep-last 0".into());
    } else if job.format == Format::V4 {
        return Answer::Waiting("a worker, which moves the job to a format that can keep steps".into());
    }
    let is_coming = |step: &Step| *step <= job.agreed || !has_ended;
    match chosen {
        Some(step) if cx.committed.kept.of_step(step).is_some() => return vouch(cx, durability, step, has_ended),
        Some(step) if job.commit.kept.of_step(step).is_some() => return Answer::Keeping(step),
        Some(step) if requested(cx).contains(&step) && is_coming(&step) => return Answer::Keeping(step),
        _ if has_ended && job.is_at_its_beginning() => return Answer::Refused("the job has taken no step".into()),
        _ if has_ended && needs_absent_hosts(cx) => {
            return Answer::Refused(format!(
                "the job has ended, and keeping step {} takes its hosts, which have left\nhint: `instep export` writes \
                 an ended job's last step as it is",
                job.agreed
            ));
        }
        // Its first state may be that of a later step.
        _ if job.commit.snapshot.is_none() => return Answer::Waiting("the job's first state".into()),
        _ => {}
    }
    let step = if has_ended { job.agreed } else { job.agreed.next() };
    cx.steps_to_keep.retain(|earlier| (cx.job.agreed..=step).contains(earlier));
    cx.steps_to_keep.insert(step);
    durability.scrub.verification.forget(Asker::Keep(step));
    Answer::Keeping(step)
}

/// The answer once a record keeps the step. A running job's snapshot has just been read back by the hosts that put it.
/// That of a job that has ended may be of any age, so the leader reads it.
fn vouch(cx: &Context, durability: &mut Durability, step: Step, has_ended: bool) -> Answer {
    if durability.all_damaged_kept_steps(cx).contains(&step) {
        let is_on_disks = cx.committed.kept.of_step(step).is_some_and(|kept| Counting::Heard.has_snapshot(cx, kept));
        if members::has_state(cx) || (is_on_disks && !durability.has_restoring_failed(cx)) {
            return Answer::Waiting(format!("the hosts, to put back a part of step {step} that is lost or damaged"));
        }
        return Answer::Refused(format!(
            "step {step} can't be kept, since a part of it is lost or damaged\nhint: run the job again on all of its last \
             hosts, which repair that from their disks. If those have lost it too, `instep recover` says what is left"
        ));
    }
    let (verification, asker) = (&mut durability.scrub.verification, Asker::Keep(step));
    let is_newest = cx.committed.store.is_some() && !cx.committed.has_snapshot_after(step);
    if is_newest && (has_ended || verification.is_asked_by(asker)) {
        verification.ask(cx.now, asker);
        if !verification.is_read_for(cx, asker) {
            return Answer::Waiting(format!("the store, to give step {step} back"));
        }
    }
    Answer::Kept(step)
}

/// Only workers can save a snapshot, and without a store only hosts can commit the record that keeps it.
fn needs_absent_hosts(cx: &Context) -> bool {
    let commit = &cx.job.commit;
    let is_in_store = commit.store.is_some() && commit.snapshot.as_ref().is_some_and(|it| it.step == cx.job.agreed);
    !is_in_store && commit.kept.of_step(cx.job.agreed).is_none() && cx.fleet.heard(cx.now).next().is_none()
}

/// The steps that are asked for, and not kept yet. `--keep-every 0` gives up those that an earlier leader was asked for.
fn requested(cx: &Context) -> BTreeSet<Step> {
    let kept = &cx.job.commit.kept;
    let inherited = kept.requested.range(cx.job.agreed..).filter(|_| cx.config.keep_every != Some(0));
    let own = cx.steps_to_keep.range(cx.job.agreed..);
    inherited.chain(own).copied().filter(|step| kept.of_step(*step).is_none()).collect()
}

/// The requests that the next record is to name, unless the last one does.
pub fn unrecorded(cx: &Context) -> Option<BTreeSet<Step>> {
    Some(requested(cx)).filter(|requested| *requested != cx.job.commit.kept.requested)
}

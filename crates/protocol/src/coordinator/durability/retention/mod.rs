//! Retention: only progress holds data, and every bound is in bytes. `wanted.rs` lists what is kept, and why.
//!
//! | saved data | kept | decided in |
//! | --- | --- | --- |
//! | needed: the newest snapshot, the log after it, and whatever is being saved | always | `objects.rs` |
//! | kept steps | as long as the commit record lists them | `kept.rs` at the top |
//! | the fallback: the snapshot before the newest, and its log | until a host's disk or a later snapshot can take its place | `fallback.rs` |
//! | held: an older snapshot and its log, for a learner or an export | while that makes progress, up to a bound, and while there is room | `holds.rs` |
//! | any older state | while the newest is not known to be whole | `last_state.rs` |
//! | anything else | not at all | `objects.rs`, `old_records.rs`, `drafts.rs`; `abandoned.rs` for disks |
//!
//! A hold puts a snapshot off only in `second_tries.rs`, where steps wait too. So what is needed doesn't depend on holds, and a place that has become full gets back
//! to where it would be without them by deleting alone. `room.rs` says when room is short, and when steps wait for it,
//! and `disk_room.rs` says that for a job without a store.
//! Whether a learner makes progress is known to its host, in `host/learning/catch_up.rs`. `reserve.rs` keeps room for fences.

mod abandoned;
mod deleter;
pub mod disk_holds;
pub mod disk_room;
mod drafts;
mod fallback;
pub(super) mod last_state;
mod objects;
mod old_records;
mod reserve;
pub mod second_tries;
mod wanted;

use std::collections::BTreeSet;

pub use self::deleter::{Deleter, handle_refused};
use self::wanted::{OnDisks, Wanted};
use crate::Step;
use crate::coordinator::Context;
pub use crate::coordinator::shared::holds::Holds;
use crate::coordinator::shared::room::{Demand, Shortage};
use crate::message::ToHost;
use crate::piece::ExportHold;
use crate::saved::Manifest;

/// The step from which everything is kept, once `manifest` is the snapshot.
pub fn keep_from(cx: &Context, manifest: &Manifest) -> Step {
    let held = if shortage(cx).is_some() { BTreeSet::new() } else { Holds::steps(cx) };
    let from = cx.holds.keep_from(&cx.job.commit, manifest, &held, &Holds::being_read(cx));
    // Disks are trimmed by step, so the step of slack keeps a whole snapshot if the last one is of that step.
    let keeps_last = cx.job.commit.snapshot.as_ref().is_some_and(|last| last.step >= from);
    if keeps_last && held.is_empty() && !disk_room::can_spare_a_snapshot(cx) { manifest.step } else { from }
}

/// An export has asked for its hold. Disks are trimmed by step, so without a store the hosts are told what to spare.
pub fn handle_export(cx: &mut Context, hold: ExportHold) {
    cx.holds.handle_export(cx.now, hold);
    if cx.config.store.is_none() {
        let snapshots = Wanted::by_record(cx, &cx.committed).on_disks(OnDisks::Always).collect();
        cx.send_to_all(ToHost::KeepSnapshots(snapshots));
    }
}

/// Whether a snapshot is due because it would free room that is short.
pub fn needs_snapshot(cx: &Context) -> bool {
    let frees_log = cx.job.commit.snapshot.as_ref().is_some_and(|snapshot| snapshot.step < cx.job.agreed);
    frees_log && (shortage(cx).is_some_and(Shortage::may_fit_snapshot) || disk_room::is_half_used(cx))
}

/// Whether steps wait, since another would take the room for the snapshot that frees the log.
pub fn is_only_room_for_snapshot(cx: &Context) -> bool {
    matches!(shortage(cx), Some(Shortage::Reserved { fits_snapshot: true, .. }))
}

/// Whether another step may be saved.
pub fn has_room_for_step(cx: &Context) -> bool {
    match shortage_for_steps(cx) {
        None => true,
        // Only a write can show that there is room again. More than one step would add to the room that is needed.
        Some(Shortage::Full) => cx.job.pending.is_empty(),
        Some(Shortage::Reserved { .. }) => false,
    }
}

/// An operator has run `instep recover --accept-data-loss`.
pub fn handle_loss_accepted(cx: &mut Context) {
    if shortage(cx).is_some() {
        cx.room.give_up_witnesses();
    }
}

/// What that command deletes although nothing is lost, as the end of its report.
pub fn describe_accepted_loss(cx: &Context) -> &'static str {
    match shortage(cx) {
        Some(_) => {
            "\nThe store is short of room, so --accept-data-loss deletes what earlier leaders left unfinished. That gives up \
             any later steps that only absent hosts know of. It deletes older states too, which are all that is left if the \
             store lacks the newest snapshot and the members are lost before they have saved another."
        }
        None => "",
    }
}

/// What the job waits for, if room is short.
pub fn holdup(cx: &Context) -> Option<String> {
    let learner = "a joiner to catch up, since the store has no room for both its state and further steps";
    shortage(cx)
        .map(|shortage| shortage.describe(Demand::of(cx)))
        .or_else(|| shortage_for_steps(cx).map(|_| learner.into()))
}

/// The shortage that is to be ended by a snapshot and by dropping the holds.
fn shortage(cx: &Context) -> Option<Shortage> {
    shortage_for_steps(cx).filter(|_| !cx.room.is_learner_awaited() || cx.room.is_full(cx.now))
}

fn shortage_for_steps(cx: &Context) -> Option<Shortage> {
    cx.room.shortage(cx.now, || Demand::of(cx))
}

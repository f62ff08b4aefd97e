//! Retention: only progress holds data, and every bound is in bytes. `wanted.rs` lists what is kept, and why.
//!
//! | saved data | kept | decided in |
//! | --- | --- | --- |
//! | needed: the newest snapshot, the log after it, and whatever is being saved | always | `objects.rs` |
//! | kept steps | as long as the commit record lists them | `kept.rs` at the top |
//! | the fallback: the snapshot before the newest, and its log | until a host's disk or a later snapshot can take its place | `fallback.rs` |
//! | held: an older snapshot and its log, for a learner or an export | while that makes progress, up to a bound, and while there is room | `holds.rs` |
//! | anything else | not at all | `objects.rs`, `old_records.rs`; `abandoned.rs` for disks |
//!
//! A hold never puts a snapshot off. So what is needed doesn't depend on holds, and a place that has become full gets back
//! to where it would be without them by deleting alone. `room.rs` says when room is short, and when steps wait for it,
//! and `disk_room.rs` says that for a job without a store.
//! Whether a learner makes progress is known to its host, in `host/learning/catch_up.rs`. `reserve.rs` keeps room for fences.

mod abandoned;
mod deleter;
pub mod disk_room;
mod fallback;
mod objects;
mod old_records;
mod reserve;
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
    cx.holds.keep_from(&cx.job.commit, manifest, &held, &Holds::being_read(cx))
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

/// Whether another step may be saved.
pub fn has_room_for_step(cx: &Context) -> bool {
    match shortage(cx) {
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
             any later steps that only absent hosts know of."
        }
        None => "",
    }
}

/// What the job waits for, if room is short.
pub fn holdup(cx: &Context) -> Option<String> {
    shortage(cx).map(|shortage| shortage.describe(Demand::of(cx)))
}

fn shortage(cx: &Context) -> Option<Shortage> {
    cx.room.shortage(cx.now, || Demand::of(cx))
}

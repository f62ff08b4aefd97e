//! The slices of a step that is to be kept, which stay in memory until that step is saved.
//!
//! The workers go on to later steps meanwhile, so these are all that is left of it if its snapshot is given up or its leader
//! is lost. They have keys of their own, and so outlast that snapshot's.

use std::sync::Arc;

use crate::Step;
use crate::host::{Action, Context, Source};
use crate::kept::HeldSlices;
use crate::local::Copied;
use crate::message::Order;
use crate::piece::PieceKey;
use crate::saved::Manifest;

fn origin(held: &HeldSlices) -> u64 {
    !held.snapshot
}

fn key(held: &HeldSlices, index: u32) -> PieceKey {
    Manifest::slice_key(held.step, origin(held), index)
}

fn is_owed(cx: &Context, step: Step) -> bool {
    cx.job.commit.kept.policy.wants(step) && cx.committed.step <= step && cx.committed.kept.of_step(step).is_none()
}

/// A worker has copied these slices, each to its source. If they are to be held, this replaces the sources.
pub fn handle_copied(cx: &mut Context, order: &Order, copied: &Copied, sources: &mut [Source]) {
    let Order { step, snapshot, count, .. } = *order;
    if !is_owed(cx, step) {
        return;
    }
    release_unless(cx, |_, held| held.snapshot == snapshot);
    let blank = || HeldSlices { step, snapshot, count, copied: Copied { slices: Vec::new(), ..*copied } };
    let held = Arc::make_mut(cx.held_slices.get_or_insert_with(|| blank().into()));
    held.copied.slices.extend(&copied.slices);
    for (slice, source) in copied.slices.iter().zip(sources) {
        let key = key(held, slice.index);
        cx.out.push_back(Action::KeepSlice(key, std::mem::replace(source, Source::Kept(key))));
    }
}

/// The slices that this order asks for, with their sources, if all of them are held.
pub fn ordered(cx: &Context, order: &Order) -> Option<(Copied, Vec<Source>)> {
    let held = cx.held_slices.as_ref().filter(|held| Some(held.snapshot) == order.from_held)?;
    let mut copied = held.copied.clone();
    copied.slices.retain(|slice| order.slices.contains(&slice.index));
    let sources = Vec::from_iter(copied.slices.iter().map(|slice| Source::Kept(key(held, slice.index))));
    (sources.len() == order.slices.len()).then_some((copied, sources))
}

/// Releases them once their step is kept, missed or given up.
pub fn release_unneeded(cx: &mut Context) {
    release_unless(cx, |cx, held| is_owed(cx, held.step) && held.step <= cx.job.agreed);
}

fn release_unless(cx: &mut Context, is_needed: impl Fn(&Context, &HeldSlices) -> bool) {
    if let Some(held) = cx.held_slices.as_ref().filter(|held| !is_needed(cx, held)) {
        cx.out.push_back(Action::ReleaseSlices(origin(held)));
        cx.held_slices = None;
    }
}

//! The snapshots of which this host's disk has slices, so that those which were given up can be deleted.

use std::collections::BTreeMap;

use crate::Step;
use crate::host::{Action, Context};
use crate::piece::{PieceKey, PieceKind};

/// A heartbeat lists at most this many. Any others follow once those are deleted.
const MAX_LISTED: usize = 16;

/// Each snapshot's step, by its id.
#[derive(Clone, Debug, Default)]
pub struct DiskSnapshots(BTreeMap<u64, Step>);

impl DiskSnapshots {
    /// These pieces are on the disk, or on their way there.
    pub fn add(&mut self, keys: impl IntoIterator<Item = PieceKey>) {
        let slices = keys.into_iter().filter(|key| key.kind == PieceKind::Slice);
        self.0.extend(slices.map(|key| (key.origin, key.step)));
    }

    pub fn handle_trimmed(&mut self, before: Step) {
        self.0.retain(|_, step| *step >= before);
    }
}

/// The snapshots on the disk that no record of this host names. `synced` is that of the record on the disk.
///
/// Those of steps before the newest recorded snapshot's are left out. They may be held for a learner, and a trim frees them.
pub fn unrecorded(cx: &Context, synced: Option<u64>) -> Vec<u64> {
    let oldest = cx.job.commit.snapshot.as_ref().map(|snapshot| snapshot.step);
    unnamed(cx, synced).filter(|(_, step)| Some(*step) >= oldest).map(|(id, _)| id).take(MAX_LISTED).collect()
}

fn unnamed(cx: &Context, synced: Option<u64>) -> impl Iterator<Item = (u64, Step)> {
    let named = [synced, cx.job.commit.snapshot_id(), cx.committed.snapshot_id()];
    let is_kept = |id: u64| cx.job.commit.kept.with_id(id).is_some();
    let is_named =
        move |id: u64| named.contains(&Some(id)) || is_kept(id) || cx.reserves().any(|reserve| reserve.id == id);
    cx.disk_snapshots.0.iter().map(|(id, step)| (*id, *step)).filter(move |(id, _)| !is_named(*id))
}

/// Deletes those of these snapshots that no record of this host names, and returns their ids. They were given up, or
/// were replaced while a learner or an export read an older one.
pub fn discard(cx: &mut Context, synced: Option<u64>, unwanted: &[u64]) -> Vec<u64> {
    let ids: Vec<u64> = unnamed(cx, synced).map(|(id, _)| id).filter(|id| unwanted.contains(id)).collect();
    if !ids.is_empty() {
        cx.disk_snapshots.0.retain(|id, _| !ids.contains(id));
        cx.out.push_back(Action::DiscardSnapshots(ids.clone()));
    }
    ids
}

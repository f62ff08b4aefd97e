//! The snapshots of which this host's disk has slices, so that those which were given up can be deleted.

use std::collections::BTreeMap;

use super::{Action, Context};
use crate::Step;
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
    let reserve = cx.record.reserve.as_ref().map(|reserve| reserve.snapshot.id);
    let named = [synced, reserve, cx.record.commit.snapshot_id(), cx.committed.snapshot_id()];
    let oldest = cx.record.commit.snapshot.as_ref().map(|snapshot| snapshot.step);
    let unnamed =
        cx.disk_snapshots.0.iter().filter(|(id, step)| !named.contains(&Some(**id)) && Some(**step) >= oldest);
    unnamed.map(|(id, _)| *id).take(MAX_LISTED).collect()
}

/// Deletes those of the `abandoned` snapshots that are still [`unrecorded`], and returns their ids.
pub fn discard(cx: &mut Context, synced: Option<u64>, abandoned: &[u64]) -> Vec<u64> {
    let mut ids = unrecorded(cx, synced);
    ids.retain(|id| abandoned.contains(id));
    if !ids.is_empty() {
        cx.disk_snapshots.0.retain(|id, _| !ids.contains(id));
        cx.out.push_back(Action::DiscardSnapshots(ids.clone()));
    }
    ids
}

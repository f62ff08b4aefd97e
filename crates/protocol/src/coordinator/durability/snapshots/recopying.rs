//! Replacing lost copies of a snapshot that is already of the newest step, in a job without a store.
//!
//! Disks are trimmed by step, so a further snapshot of the same step would release nothing. A job that takes no step for
//! a while, and loses a host every few seconds, would fill its disks with them. So the snapshot that it has is given
//! further copies, like a new one, and a commit record names it again with its new replica hosts. A host that has
//! restarted with its disk only has to check the copy that it has.

use std::sync::Arc;

use crate::coordinator::Context;
use crate::coordinator::durability::piece_map::{Counting, PieceMap};
use crate::coordinator::durability::replication::copies::Protection;
use crate::saved::Manifest;

/// The job's snapshot with the copies that are left, if giving it more is all the repair that the job needs.
pub fn remains(cx: &Context) -> Option<Arc<Manifest>> {
    with_copies_left(cx).filter(|_| Protection::of(cx).lacks_copies)
}

/// The job's snapshot without the copies of hosts that are leaving, if it is of the newest step and can be copied.
fn with_copies_left(cx: &Context) -> Option<Arc<Manifest>> {
    let commit = &cx.job.commit;
    let snapshot = commit.snapshot.as_ref().filter(|it| it.step == cx.job.agreed && commit.store.is_none())?;
    let pieces = PieceMap::of(cx, Counting::WorkingAndStaying);
    // One from before an operator's decision may have been only a cache, or found by luck.
    let is_usable = snapshot.owner.generation == commit.id.generation && pieces.has_snapshot(snapshot);
    if !is_usable {
        return None;
    }
    let mut remains = Manifest::clone(snapshot);
    for hosts in &mut remains.replicas {
        hosts.retain(|host| cx.fleet.get(*host).is_none_or(|peer| peer.goodbye.is_none()));
    }
    Some(Arc::new(remains))
}

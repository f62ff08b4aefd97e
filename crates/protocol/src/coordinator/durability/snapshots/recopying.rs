//! Replacing lost copies of a snapshot that is already of the newest step, in a job without a store.
//!
//! Disks are trimmed by step, so a further snapshot of the same step would release nothing. A job that takes no step for
//! a while, and loses a host every few seconds, would fill its disks with them. So the snapshot that it has is given
//! further copies, like a new one, and a commit record names it again with its new replica hosts.

use std::sync::Arc;

use super::super::copies::Protection;
use crate::HostId;
use crate::coordinator::Context;
use crate::saved::Manifest;

/// The job's snapshot with the copies that are left, if giving it more is all the repair that the job needs.
pub fn remains(cx: &Context) -> Option<Arc<Manifest>> {
    let commit = &cx.record.commit;
    let snapshot = commit.snapshot.as_ref().filter(|it| it.step == cx.record.agreed && commit.store.is_none())?;
    let protection = Protection::of(cx);
    if !protection.lacks_copies || protection.copies == 0 {
        return None;
    }
    let stays = |host: &HostId| cx.fleet.get(*host).is_some_and(|peer| peer.goodbye.is_none());
    let replicas = snapshot.replicas.iter().map(|hosts| hosts.iter().copied().filter(stays).collect()).collect();
    Some(Arc::new(Manifest { replicas, ..Manifest::clone(snapshot) }))
}

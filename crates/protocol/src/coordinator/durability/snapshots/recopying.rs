//! Replacing lost copies of a snapshot that is already of the newest step, in a job without a store.
//!
//! Disks are trimmed by step, so a further snapshot of the same step would release nothing. A job that takes no step for
//! a while, and loses a host every few seconds, would fill its disks with them. So the snapshot that it has is given
//! further copies, like a new one, and a commit record names it again with its new replica hosts. A host that has
//! restarted with its disk only has to check the copy that it has.
//!
//! The same is done in a *handover*: the last members have left, and their hosts would take a part of the snapshot along.

use std::sync::Arc;

use super::super::copies::{self, Protection};
use super::super::depends_on_disks;
use super::super::reserve_copies::{lacks_a_piece, will_lack_a_piece};
use crate::coordinator::Context;
use crate::coordinator::fleet::Peer;
use crate::coordinator::unconfirmed_result::is_leaving;
use crate::piece::Replicas;
use crate::saved::Manifest;

/// The job's snapshot with the copies that are left, if giving it more is all the repair that the job needs.
pub fn remains(cx: &Context) -> Option<Arc<Manifest>> {
    let commit = &cx.record.commit;
    let snapshot = commit.snapshot.as_ref().filter(|it| it.step == cx.record.agreed && commit.store.is_none())?;
    let stays = |peer: &Peer| peer.goodbye.is_none() && copies::counts(cx, peer.info().id);
    let has_a_disk = |hosts: &Replicas| hosts.iter().any(|host| cx.fleet.on_disk_of(*host).any(stays));
    // One from before an operator's decision may have been only a cache, or found by luck.
    let is_usable = snapshot.owner.generation == commit.id.generation && snapshot.replicas.iter().all(has_a_disk);
    if !is_usable || !Protection::of(cx).lacks_copies {
        return None;
    }
    let mut remains = Manifest::clone(snapshot);
    for hosts in &mut remains.replicas {
        hosts.retain(|host| cx.fleet.get(*host).is_none_or(|peer| peer.goodbye.is_none()));
    }
    Some(Arc::new(remains))
}

/// Whether the job's snapshot should be copied from hosts that have said goodbye to hosts that stay.
pub fn is_handover_due(cx: &Context) -> bool {
    let commit = &cx.record.commit;
    let is_usable = |it: &Arc<Manifest>| it.step == cx.record.agreed && it.owner.generation == commit.id.generation;
    cx.record.membership.is_empty()
        && depends_on_disks(cx)
        && commit.snapshot.as_ref().is_some_and(is_usable)
        && has_successor(cx)
        && will_lack_a_piece(cx)
        && !lacks_a_piece(cx)
}

/// Whether a host is connected that stays and could keep a copy, perhaps only once it has settled or is heard again.
pub fn has_successor(cx: &Context) -> bool {
    cx.fleet.iter().any(|peer| !is_leaving(cx, peer.info().id) && !peer.beat.disk_failing)
}

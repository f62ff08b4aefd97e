//! Replacing lost copies of a snapshot that is already of the newest step, in a job without a store.
//!
//! Disks are trimmed by step, so a further snapshot of the same step would release nothing. A job that takes no step for
//! a while, and loses a host every few seconds, would fill its disks with them. So the snapshot that it has is given
//! further copies, like a new one, and a commit record names it again with its new replica hosts. A host that has
//! restarted with its disk only has to check the copy that it has.

use std::sync::Arc;

use crate::HostId;
use crate::coordinator::Context;
use crate::coordinator::durability::replication::copies;
use crate::coordinator::durability::replication::copies::Protection;
use crate::coordinator::shared::fleet::Peer;
use crate::piece::Replicas;
use crate::saved::Manifest;

/// The job's snapshot with the copies that are left, if giving it more is all the repair that the job needs.
pub fn remains(cx: &Context) -> Option<Arc<Manifest>> {
    with_copies_left(cx).filter(|_| Protection::of(cx).lacks_copies)
}

/// The same for a job that has finished, while its members are still running, as during an evaluation.
///
/// No step will remove a silent member, so its copies don't count here. Those of a host that has left in good order do,
/// since its disk is part of the result. The new record names only the hosts that stay, so after such an exit it is written
/// only if `--copies` hosts stay.
pub fn remains_after_finish(cx: &Context) -> Option<Arc<Manifest>> {
    let snapshot = cx.job.commit.snapshot.as_ref()?;
    let staying = Vec::from_iter(copies::replica_hosts(cx).filter(|peer| peer.goodbye.is_none()));
    let has_left = |host: &HostId| cx.fleet.has_departed(host.disk);
    if staying.len() < cx.config.copies as usize && snapshot.replicas.iter().flatten().any(has_left) {
        return None;
    }
    let lacks_copies = |hosts: &Replicas| {
        let left: Replicas = hosts.iter().copied().filter(|it| copies::counts(cx, *it) || has_left(it)).collect();
        !copies::are_enough(cx.config.copies, &left, staying.iter().copied())
    };
    snapshot.replicas.iter().any(lacks_copies).then(|| with_copies_left(cx))?
}

/// The job's snapshot without the copies of hosts that are leaving, if it is of the newest step and can be copied.
fn with_copies_left(cx: &Context) -> Option<Arc<Manifest>> {
    let commit = &cx.job.commit;
    let snapshot = commit.snapshot.as_ref().filter(|it| it.step == cx.job.agreed && commit.store.is_none())?;
    let stays = |peer: &Peer| peer.goodbye.is_none() && copies::counts(cx, peer.info().id);
    let has_a_disk = |hosts: &Replicas| hosts.iter().any(|host| cx.fleet.on_disk_of(*host).any(stays));
    // One from before an operator's decision may have been only a cache, or found by luck.
    let is_usable = snapshot.owner.generation == commit.id.generation && snapshot.replicas.iter().all(has_a_disk);
    if !is_usable {
        return None;
    }
    let mut remains = Manifest::clone(snapshot);
    for hosts in &mut remains.replicas {
        hosts.retain(|host| cx.fleet.get(*host).is_none_or(|peer| peer.goodbye.is_none()));
    }
    Some(Arc::new(remains))
}

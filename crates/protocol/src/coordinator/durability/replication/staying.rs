//! The copies that will be left once the departing hosts have gone.

use super::copies;
use crate::HostId;
use crate::coordinator::Context;
use crate::piece::Replicas;

/// The hosts that stay and have the part with these replicas. A host that has restarted must have found its copies again.
pub fn staying_copies(cx: &Context, replicas: &Replicas) -> Replicas {
    let holder = |replica: &HostId| {
        cx.fleet.on_disk_of(*replica).find(|peer| {
            let host = peer.info().id;
            let has_copy = host == *replica || peer.beat.has_earlier_copies == Some(cx.job.commit.owner());
            has_copy && !peer.is_departing() && copies::counts(cx, host)
        })
    };
    let mut hosts: Replicas = replicas.iter().filter_map(holder).map(|peer| peer.info().id).collect();
    hosts.sort_unstable();
    hosts.dedup();
    hosts
}

/// Returns a test of whether a part lacks a copy on the replica hosts that stay, up to `--copies`. It needs one at least.
pub fn lacks_staying_copies(cx: &Context) -> impl Fn(&Replicas) -> bool {
    let hosts = copies::replica_hosts(cx).filter(|peer| !peer.is_departing());
    let hosts = Vec::from_iter(hosts.take(cx.config.copies as usize));
    move |replicas| !copies::are_enough(cx.config.copies, &staying_copies(cx, replicas), hosts.iter().copied())
}

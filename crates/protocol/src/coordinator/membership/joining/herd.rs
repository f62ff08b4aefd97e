//! Hosts that download one snapshot together.
//!
//! The first few are *roots*, which read the replica hosts or the store. Each later one is given two earlier ones as relays,
//! and a relay has four followers at most. So no host sends more than about twice what it gets, and a piece reaches a
//! thousand hosts in ten hops.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::clock::ms;
use crate::coordinator::Context;
use crate::coordinator::durability::piece_map::Counting;
use crate::coordinator::shared::fleet::Peer;
use crate::message::{RelayList, Ticket};
use crate::saved::Manifest;
use crate::{HostId, Time};

/// So many hosts outside the membership are no herd, and each reads the replica hosts.
const FEW_JOINERS: usize = 8;
const RELAYS: usize = 2;
const MOST_FOLLOWERS: u32 = 4;
/// By then a host's heartbeats say that it is downloading.
const REPORTED: Duration = ms(600);
/// Beyond a few roots, their links together are this fraction of the replica hosts'. Those may be taking steps.
const FEW_ROOTS: usize = 3;
const HOLDERS_PER_ROOT: usize = 4;

#[derive(Clone, Copy, Debug, Default)]
pub struct Tickets(u64);

#[derive(Clone, Debug, Default)]
pub struct Herd(Vec<Downloader>);

#[derive(Clone, Copy, Debug)]
struct Downloader {
    host: HostId,
    since: Time,
    followers: u32,
}

impl Downloader {
    /// The host, if it probably has the snapshot or is getting it.
    fn if_useful<'a>(&self, cx: &'a Context) -> Option<&'a Peer> {
        let peer = cx.fleet.get(self.host).filter(|it| cx.fleet.is_heard(cx.now, self.host) && !it.is_departing())?;
        let is_recent = cx.since(self.since) < REPORTED + crate::transfer::time_to_linger(&cx.job) * 3 / 4;
        (is_recent || peer.beat.downloading.is_some()).then_some(peer)
    }
}

impl Herd {
    pub fn add(&mut self, cx: &Context, tickets: &mut Tickets, host: HostId, roots: usize) -> RelayList {
        self.0.retain(|it| it.host.disk != host.disk);
        let mut hosts = Vec::new();
        if self.0.iter().rev().filter_map(|it| it.if_useful(cx)).take(roots).count() == roots {
            let free = self.0.iter_mut().filter(|it| it.followers < MOST_FOLLOWERS);
            for (peer, relay) in free.filter_map(|it| Some((it.if_useful(cx)?, it))).take(RELAYS) {
                relay.followers += 1;
                hosts.push(peer.info().clone());
            }
        }
        self.0.push(Downloader { host, since: cx.now, followers: 0 });
        tickets.0 += 1;
        let silent = if hosts.is_empty() { silent_hosts(cx) } else { BTreeSet::new() };
        RelayList { ticket: Some(Ticket { entry: cx.job.head.index, number: tickets.0 }), hosts, silent }
    }
}

/// After a wave each piece has other lost replica hosts, and a root would wait for them all in turn.
fn silent_hosts(cx: &Context) -> BTreeSet<HostId> {
    let members = cx.job.membership.hosts.iter().map(|members| members.host.id);
    members.chain(cx.fleet.ids()).filter(|host| !cx.fleet.is_heard(cx.now, *host)).collect()
}

/// Whether a host that is welcomed now may be one of many that need the snapshot, or would have to read it from the store.
pub fn is_herd_coming(cx: &Context) -> bool {
    let is_member = |host: &HostId| cx.job.membership.host(*host).is_some();
    let few = match (&cx.config.store, &cx.job.commit.snapshot) {
        (Some(_), Some(snapshot)) if !Counting::Members.has_snapshot(cx, snapshot) => 0,
        (Some(_), None) => FEW_ROOTS,
        _ => FEW_JOINERS,
    };
    !cx.config.embedded && cx.fleet.ids().filter(|host| !is_member(host)).nth(few).is_some()
}

/// How many hosts read this snapshot where it is kept. It is one if some slice is only in the store.
pub fn roots(cx: &Context, snapshot: &Manifest) -> usize {
    if !Counting::Heard.has_snapshot(cx, snapshot) {
        return 1;
    }
    let holders = Counting::Heard.count(cx, BTreeSet::from_iter(snapshot.replicas.iter().flatten()));
    holders.clamp(1, FEW_ROOTS).max(holders / HOLDERS_PER_ROOT)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::membership::HostInfo;

    #[test]
    fn a_root_is_told_which_hosts_are_silent() {
        let (mut cx, mut herd, mut tickets) = (Context::default(), Herd::default(), Tickets::default());
        let [lost, root, follower] = [0, 1, 2].map(|disk| HostId { disk, boot: 0 });
        for (id, at) in [(lost, 0), (root, 5_000), (follower, 5_000)] {
            cx.now = ms(at);
            cx.connect(HostInfo { id, ..HostInfo::default() });
        }
        assert_eq!(herd.add(&cx, &mut tickets, root, 1).silent, [lost].into());
        assert_eq!(herd.add(&cx, &mut tickets, follower, 1).silent, [].into());
    }

    #[test]
    fn a_thousand_hosts_have_one_root_and_are_at_most_twelve_hops_from_it() {
        let (mut cx, mut herd, mut tickets) = (Context::default(), Herd::default(), Tickets::default());
        let (mut hops, mut followers) = (Vec::<u32>::new(), [0; 1_000]);
        for disk in 0..1_000 {
            let host = HostInfo { id: HostId { disk, boot: 0 }, ..HostInfo::default() };
            cx.connect(host.clone());
            let relays = herd.add(&cx, &mut tickets, host.id, 1).hosts;
            assert_eq!(relays.len(), RELAYS.min(disk as usize));
            relays.iter().for_each(|relay| followers[relay.id.disk as usize] += 1);
            hops.push(relays.iter().map(|relay| hops[relay.id.disk as usize] + 1).max().unwrap_or(0));
        }
        assert!(hops.iter().max() <= Some(&12), "{:?}", hops.iter().max());
        assert_eq!(followers.iter().max(), Some(&MOST_FOLLOWERS));
    }
}

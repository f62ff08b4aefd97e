//! The wait for the hashes of former members that are back before anything rests on a sole survivor's hash.
//!
//! Such a worker may have reported only a share of the result, or nothing, so its host is asked for a hash of all of it.
//! A host that has just woken may be the second disk that a commit needs. So it is awaited from the moment that it is
//! heard, until it says that it has no such hash to give. A spare that is about to hash its replay of the step is awaited too.
//!
//! A host that has restarted has no hash to give, and its disk may have none of the saved data. But hosts that were lost together
//! tend to come back together, and the first of them must not be the second disk for a state that all of them could have checked.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::audit::time_to_hash;
use crate::clock::ms;
use crate::coordinator::Context;
use crate::message::{SecondOpinion, ToHost};
use crate::transfer::STALL;
use crate::{DiskId, HostId, Step, Time};

/// The request is repeated, since a message may be lost.
const ASK_EVERY: Duration = ms(250);
/// How long further hosts are awaited after one has restarted. They may be gone for good, so the wait is short.
const NEXT_RESTART: Duration = ms(5_000);

#[derive(Clone, Debug, Default)]
pub struct ReturningMembers {
    /// Since when each host has been heard without having answered.
    since: BTreeMap<HostId, Time>,
    asked: Option<Time>,
    /// When each disk was first heard of after a restart. A crash loop does not prolong the wait.
    restarted: BTreeMap<DiskId, Time>,
}

impl ReturningMembers {
    pub fn handle_tick(&mut self, cx: &mut Context) {
        for disk in restarted_disks(cx) {
            self.restarted.entry(disk).or_insert(cx.now);
        }
        let since = |host| (host, self.since.get(&host).copied().unwrap_or(cx.now));
        self.since = unanswered(cx).map(since).collect();
        if !self.since.is_empty() && self.asked.is_none_or(|asked| cx.since(asked) >= ASK_EVERY) {
            self.asked = Some(cx.now);
            for host in self.since.keys() {
                cx.send(*host, ToHost::HashResult(cx.job.last_agreed));
            }
        }
    }

    /// Whether a host has only just come back with its disk.
    pub fn are_hosts_restarting(&self, cx: &Context) -> bool {
        restarted_disks(cx).any(|disk| self.restarted.get(&disk).is_none_or(|since| cx.since(*since) < NEXT_RESTART))
    }

    /// A host whose answer is worth waiting for. Its worker may first have to end a step, but it may also hang for ever.
    pub fn awaited(&self, cx: &Context) -> Option<HostId> {
        let state_bytes = cx.job.commit.snapshot.as_ref().map_or(0, |snapshot| snapshot.bytes);
        let patience = STALL + ms(cx.job.typical_ms.into()) * 2 + time_to_hash(state_bytes);
        unanswered(cx).find(|host| self.since.get(host).is_none_or(|since| cx.since(*since) < patience))
    }
}

/// The disks that the job has known, and whose present hosts have neither taken part in the last step nor written saved data.
/// A spare is known only as a witness, so one that has never been away may count too.
fn restarted_disks(cx: &Context) -> impl Iterator<Item = DiskId> {
    let job = &cx.job;
    let writers = job.commit.needed_replicas().flatten().copied();
    let members = job.membership.workers().filter(|it| !job.newcomers.contains(it)).map(|it| it.host);
    let removed = job.farewells.iter().filter(|(_, last)| *last == job.last_agreed).map(|(host, _)| *host);
    let known = BTreeSet::from_iter(writers.chain(members).chain(removed));
    let present: BTreeSet<HostId> = cx.fleet.heard(cx.now).map(|peer| peer.info().id).collect();
    let mut disks = BTreeSet::from_iter(cx.committed.quorums.all().flatten().copied());
    for host in known.intersection(&present) {
        disks.remove(&host.disk);
    }
    disks.extend(known.difference(&present).map(|host| host.disk));
    present.into_iter().map(|host| host.disk).filter(move |disk| disks.contains(disk))
}

fn unanswered(cx: &Context) -> impl Iterator<Item = HostId> {
    let job = &cx.job;
    let removed = job.farewells.iter().filter(|(_, last)| *last == job.last_agreed).map(|(host, _)| *host);
    let hosts = removed.chain(job.membership.hosts.iter().map(|crew| crew.host.id));
    let has_answered = |host| cx.fleet.get(host).is_some_and(|peer| peer.beat.hashed_result == job.last_agreed);
    let hosts =
        hosts.filter(move |host| job.veteran_count() < 2 && cx.fleet.is_heard(cx.now, *host) && !has_answered(*host));
    let nearly_there = Some(SecondOpinion::Reached(Step(job.agreed.0.saturating_sub(1))));
    let spares = cx.fleet.awake(cx.now).filter(move |(_, roster)| roster.second_opinion >= nearly_there);
    hosts.chain(spares.map(|(peer, _)| peer.info().id))
}

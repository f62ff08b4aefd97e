//! The wait for the hashes of former members that are back before anything rests on a sole survivor's hash.
//!
//! Such a worker may have reported only a share of the result, or nothing, so its host is asked for a hash of all of it.
//! A host that has just woken may be the second disk that a commit needs. So it is awaited from the moment that it is
//! heard, until it says that it has no such hash to give. A spare that is about to hash its replay of the step is awaited too.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::audit::time_to_hash;
use crate::clock::ms;
use crate::coordinator::Context;
use crate::message::{SecondOpinion, ToHost};
use crate::transfer::STALL;
use crate::{HostId, Step, Time};

/// The request is repeated, since a message may be lost.
const ASK_EVERY: Duration = ms(250);

#[derive(Clone, Debug, Default)]
pub struct ReturningMembers {
    /// Since when each host has been heard without having answered.
    since: BTreeMap<HostId, Time>,
    asked: Option<Time>,
}

impl ReturningMembers {
    pub fn handle_tick(&mut self, cx: &mut Context) {
        let since = |host| (host, self.since.get(&host).copied().unwrap_or(cx.now));
        self.since = unanswered(cx).map(since).collect();
        if !self.since.is_empty() && self.asked.is_none_or(|asked| cx.since(asked) >= ASK_EVERY) {
            self.asked = Some(cx.now);
            for host in self.since.keys() {
                cx.send(*host, ToHost::HashResult(cx.job.last_agreed));
            }
        }
    }

    /// A host whose answer is worth waiting for. Its worker may first have to end a step, but it may also hang for ever.
    pub fn awaited(&self, cx: &Context) -> Option<HostId> {
        let state_bytes = cx.job.commit.snapshot.as_ref().map_or(0, |snapshot| snapshot.bytes);
        let patience = STALL + ms(cx.job.typical_ms.into()) * 2 + time_to_hash(state_bytes);
        unanswered(cx).find(|host| self.since.get(host).is_none_or(|since| cx.since(*since) < patience))
    }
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

//! Attempts that can't finish although every member is alive: broken links between hosts, and workers that abort.

use std::collections::BTreeSet;
use std::time::Duration;

use super::Context;
use super::aborts::Aborts;
use super::liveness::Liveness;
use crate::clock::ms;
use crate::membership::Proposal;
use crate::message::{ToHost, Trouble};
use crate::record::{Body, Cause};
use crate::{AttemptId, HostId, Time, WorkerId};

/// Complaints are gathered for this long. If their cause is a death, the loss is known by then and explains them.
const GATHERING: Duration = ms(100);
/// Two complaints about one link within this time mean that connecting again did not help.
const RELAPSE: Duration = ms(10_000);

#[derive(Clone, Copy, Debug)]
struct Complaint {
    attempt: AttemptId,
    at: Time,
    by: HostId,
    about: HostId,
}

impl Complaint {
    fn link(&self) -> (HostId, HostId) {
        (self.by.min(self.about), self.by.max(self.about))
    }
}

#[derive(Clone, Debug, Default)]
pub struct Troubles {
    /// Why the open attempt must be run again, and since when.
    broken: Option<(String, Time)>,
    /// A member has called `abort` in the open attempt.
    aborted: bool,
    aborts: Aborts,
    complaints: Vec<Complaint>,
}

impl Troubles {
    pub fn next_attempt(&mut self, now: Time) {
        self.broken = None;
        self.aborted = false;
        self.complaints.retain(|complaint| now < complaint.at + RELAPSE);
    }

    pub fn break_attempt(&mut self, now: Time, why: String) {
        self.broken.get_or_insert((why, now));
    }

    pub fn handle(&mut self, cx: &mut Context, host: HostId, trouble: Trouble) {
        let name = cx.fleet.name(host);
        let why = match trouble {
            Trouble::Abandoned(serial) => {
                self.aborts.handle_abort(&cx.record, WorkerId { host, serial });
                format!("a worker on {name} went on without calling commit")
            }
            Trouble::Aborted(serial) => {
                self.aborts.handle_abort(&cx.record, WorkerId { host, serial });
                self.aborted = true;
                format!("a worker on {name} called abort")
            }
            Trouble::Peer(about) => {
                // A host that the leader can't hear either is not behind a bad link.
                if cx.fleet.awake(cx.now).any(|(peer, _)| peer.info().id == about) {
                    self.complaints.push(Complaint { attempt: cx.record.attempt, at: cx.now, by: host, about });
                }
                format!("{name} lost its link to {}", cx.fleet.name(about))
            }
        };
        self.break_attempt(cx.now, why);
    }

    pub fn why_broken(&self) -> Option<&str> {
        self.broken.as_ref().map(|(why, _)| why.as_str())
    }

    pub fn decide(&mut self, cx: &mut Context, liveness: &mut Liveness) -> Option<Body> {
        let (why, _) = self.broken.clone().filter(|(_, since)| cx.since(*since) >= GATHERING)?;
        // Another attempt would fare no better while a host is silent.
        let members = || cx.record.membership.crews.iter().map(|crew| cx.fleet.get(crew.host.id));
        let awake: BTreeSet<HostId> = cx.fleet.awake(cx.now).map(|(peer, _)| peer.info().id).collect();
        if !members().all(|peer| peer.is_some_and(|peer| awake.contains(&peer.info().id))) {
            return None;
        }
        let cause = if self.aborted { Cause::Abort(why) } else { Cause::Trouble(why) };
        let mut proposal = self.separate(cx);
        for worker in self.aborts.take_failed(&cx.record, liveness.ready_learners(cx).count()) {
            proposal.leave.insert(worker);
            proposal.because(format!("{} kept giving its step up", cx.record.membership.whereabouts(worker)));
            liveness.keep_out(cx.now, worker);
        }
        Some(Body::Retry { cause, proposal: (!proposal.is_empty()).then_some(proposal) })
    }

    /// Removes one end of every link that has failed twice, the host with the most such links first.
    fn separate(&mut self, cx: &mut Context) -> Proposal {
        let record = &cx.record;
        let (fresh, old): (Vec<_>, Vec<_>) = self.complaints.iter().partition(|c| c.attempt == record.attempt);
        let relapsed = fresh.iter().filter(|c: &&&Complaint| old.iter().any(|earlier| earlier.link() == c.link()));
        let mut links: BTreeSet<_> = relapsed.map(|complaint| complaint.link()).collect();
        let mut proposal = Proposal { changes: record.epoch(), ..Proposal::default() };
        let mut orders = Vec::new();
        while let Some((out, other)) = links.iter().flat_map(|&(a, b)| [(a, b), (b, a)]).max_by_key(|(host, _)| {
            let is_new = record.newcomers.iter().any(|worker| worker.host == *host);
            (links.iter().filter(|(a, b)| a == host || b == host).count(), is_new)
        }) {
            links.retain(|(a, b)| *a != out && *b != out);
            if let (Some(crew), Some(peer)) = (record.membership.crew(out), record.membership.crew(other)) {
                proposal.leave.extend(crew.workers());
                proposal.because(format!("{} can't reach {}", crew.host.name, peer.host.name));
                orders.push((out, peer.host.clone()));
            }
        }
        orders.into_iter().for_each(|(host, peer)| cx.send(host, ToHost::MustReach(peer)));
        proposal
    }
}

//! Links between members that no relay gets round, and which end of each to remove.
//!
//! One attempt often shows only one of a faulty host's links, so the first removal may hit the healthy end. Links are
//! therefore remembered while either end is out. The faulty host then has the most at its next failure and is removed,
//! which lets in those that were kept out for it.
//!
//! Among three members or more, the others' pings tell the two ends apart. Two members need *witnesses*: hosts outside the
//! membership, which dial both while the link is given its second try.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::failure_detector;
use super::failure_detector::FailureDetector;
use super::link_reports::LinkReports;
use super::verdict::Verdict;
use crate::clock::ms;
use crate::coordinator::Context;
use crate::coordinator::shared::fleet::Peer;
use crate::job_state::{Cause, JobState};
use crate::membership::{HostMembers, Proposal};
use crate::message::ToHost;
use crate::removal::RemovalCause;
use crate::{HostId, Step, Time};

/// A link that fails twice within this time, although it was dialled anew in between, is broken.
const RELAPSE: Duration = ms(10_000);
/// So are a host's links once any of them have failed in this many attempts within that time. Small tensors are summed
/// by another host in each attempt, so in a large fleet the same link would seldom fail twice.
const ATTEMPTS_OF_A_HOST: usize = 3;
/// A failure is forgotten once both ends have been members for this long.
const MEMORY: Duration = ms(30_000);

/// One witness may have trouble of its own, and many would only add handshakes.
const WITNESSES: usize = 3;

/// Two hosts, the lower id first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Link(HostId, HostId);

impl Link {
    fn ends(self) -> [HostId; 2] {
        [self.0, self.1]
    }

    /// `None` if `host` is neither end.
    fn other_end(self, host: HostId) -> Option<HostId> {
        self.ends().contains(&host).then_some(if host == self.0 { self.1 } else { self.0 })
    }
}

#[derive(Clone, Debug)]
struct FailedAttempt {
    ended: Time,
    links: BTreeSet<Link>,
}

#[derive(Clone, Copy, Debug)]
struct Failure {
    /// When the link last failed, or had an end outside the membership.
    last: Time,
    /// The last step that was agreed before it failed.
    agreed: Step,
    /// Its ends have taken a step together since.
    is_mended: bool,
}

#[derive(Clone, Debug, Default)]
pub struct BrokenLinks {
    /// The links that have failed in the open attempt.
    failing: BTreeSet<Link>,
    recent: Vec<FailedAttempt>,
    /// The links that count against their ends.
    remembered: BTreeMap<Link, Failure>,
    /// The hosts that were removed for a link, and have not been members since. Each has the step that it took last, if it
    /// was a veteran. Its links that failed before that step don't keep it out, since the other end was at fault then.
    kept_out: BTreeMap<HostId, Option<Step>>,
    /// The last step that was agreed when a host which had taken part in it was removed for a link.
    veteran_removed_after: Option<Step>,
}

impl BrokenLinks {
    pub fn handle_failure(&mut self, one: HostId, other: HostId) {
        self.failing.insert(Link(one.min(other), one.max(other)));
    }

    /// The links that have failed in the open attempt count as broken, since they were dialled anew for it.
    pub fn handle_relapse(&mut self, now: Time) {
        self.recent.push(FailedAttempt { ended: now, links: self.failing.clone() });
    }

    /// Takes the record that opens the next attempt.
    pub fn next_attempt(&mut self, cx: &Context, detector: &mut FailureDetector) {
        let links = std::mem::take(&mut self.failing);
        // Otherwise a loss may explain the failures, and no link is dialled anew.
        if matches!(cx.job.cause, Some(Cause::BrokenLink(_))) {
            let failure = Failure { last: cx.now, agreed: cx.job.agreed, is_mended: false };
            self.remembered.extend(links.iter().map(|link| (*link, failure)));
            self.recent.push(FailedAttempt { ended: cx.now, links });
        }
        self.recent.retain(|attempt| cx.since(attempt.ended) < RELAPSE);
        if self.remembered.is_empty() && self.kept_out.is_empty() {
            return;
        }
        let members: BTreeSet<HostId> = cx.job.membership.hosts.iter().map(|crew| crew.host.id).collect();
        let veterans = veteran_hosts(&cx.job);
        self.remembered.retain(|link, failure| {
            if !link.ends().iter().all(|host| members.contains(host)) {
                failure.last = cx.now;
            }
            failure.is_mended |= cx.job.agreed > failure.agreed && link.ends().iter().all(|it| veterans.contains(it));
            cx.since(failure.last) < MEMORY && link.ends().iter().all(|host| cx.fleet.get(*host).is_some())
        });
        self.kept_out.retain(|host, _| !members.contains(host));
        for host in Vec::from_iter(self.kept_out.keys().copied()) {
            if !self.unreached_by(host).any(|other| members.contains(&other)) {
                self.kept_out.remove(&host);
                detector.let_in(host);
            }
        }
    }

    fn unreached_by(&self, host: HostId) -> impl Iterator<Item = HostId> {
        let last_step = self.kept_out.get(&host).copied().flatten();
        let counts = move |failure: &Failure| !failure.is_mended && Some(failure.agreed) >= last_step;
        self.remembered.iter().filter(move |(_, it)| counts(it)).filter_map(move |(link, _)| link.other_end(host))
    }

    fn unmended(&self) -> impl Iterator<Item = &Link> {
        self.remembered.iter().filter(|(_, failure)| !failure.is_mended).map(|(link, _)| link)
    }

    /// The members for which this host is kept out. There are none once it only waits for room.
    pub fn obstacles(&self, cx: &Context, detector: &FailureDetector, host: HostId) -> Vec<HostId> {
        let is_ready = || cx.fleet.get(host).is_some_and(|peer| peer.applied.is_some());
        if !self.kept_out.contains_key(&host)
            || (is_ready() && !detector.is_barred(cx.now, failure_detector::whole(host)))
        {
            return Vec::new();
        }
        self.unreached_by(host).filter(|other| cx.job.membership.host(*other).is_some()).collect()
    }

    fn is_broken(&self, link: Link) -> bool {
        let has_end = |attempt: &FailedAttempt, host| attempt.links.iter().any(|it| it.ends().contains(&host));
        let attempts_of = |host| 1 + self.recent.iter().filter(|attempt| has_end(attempt, host)).count();
        self.recent.iter().any(|attempt| attempt.links.contains(&link))
            || link.ends().into_iter().any(|host| attempts_of(host) >= ATTEMPTS_OF_A_HOST)
    }

    /// Removes one end of every link of the open attempt that is broken.
    ///
    /// | the two ends | who goes |
    /// | --- | --- |
    /// | a newcomer, and one of several hosts that have taken a step together | the newcomer |
    /// | a newcomer, and the only host that took the last step, in a job without a store | the newcomer |
    /// | otherwise | the one with more links that have failed and are not mended, then with more that have failed since the last step, then with more that have failed at all, then the one that more witnesses and removed hosts have yet to reach, then the newcomer, then the one that more hosts have lately not reached, then the higher id |
    pub fn separate(&mut self, cx: &mut Context, detector: &mut FailureDetector, reports: &LinkReports) -> Proposal {
        let mut proposal = Proposal { changes: cx.job.epoch(), ..Proposal::default() };
        let mut broken: Vec<Link> = self.failing.iter().copied().filter(|link| self.is_broken(*link)).collect();
        let unmended = count_by_host(self.failing.iter().chain(self.unmended()));
        // The links of a host that has just come back are not yet mended, although they may work again.
        let since_last_step = self.remembered.iter().filter(|(_, failure)| failure.agreed == cx.job.agreed);
        let fresh = count_by_host(self.failing.iter().chain(since_last_step.map(|(link, _)| link)));
        let failures = count_by_host(self.failing.iter().chain(self.remembered.keys()));
        let veterans = veteran_hosts(&cx.job);
        let is_new = |host: &HostId| !veterans.contains(host);
        // Without a store the newcomers had their state from the sole veteran, and may be unable to copy from each other.
        // That is not so if another veteran has just been removed, which comes back with the state if this one goes.
        let has_other_source = cx.config.store.is_some() || self.veteran_removed_after == Some(cx.job.agreed);
        let is_unproven = veterans.len() == 1 && has_other_source;
        let may_go = |(host, other): &(HostId, HostId)| is_new(host) || !is_new(other) || is_unproven;
        loop {
            let ends = broken.iter().flat_map(|&Link(one, other)| [(one, other), (other, one)]).filter(may_go);
            let Some((out, other)) = ends.max_by_key(|(host, _)| {
                let links = (unmended.get(host), fresh.get(host), failures.get(host));
                (links, missed_by(cx, *host), is_new(host), reports.recent_complaints_about(*host), *host)
            }) else {
                if proposal.leave.is_empty() {
                    self.failing.iter().for_each(|link| call_witnesses(cx, *link));
                }
                return proposal;
            };
            broken.retain(|link| !link.ends().contains(&out));
            self.remove(cx, detector, &mut proposal, out, other);
        }
    }

    /// Removes the hosts outside the largest connected part of a split fleet. Each must reach a host of that part, if
    /// possible one that it has failed to reach, before it returns.
    pub fn cut_off(
        &mut self,
        cx: &mut Context,
        detector: &mut FailureDetector,
        outside: &BTreeSet<HostId>,
        verdict: Verdict,
    ) -> Proposal {
        let mut proposal = Proposal { changes: cx.job.epoch(), ..Proposal::default() };
        let workers = cx.job.membership.workers().filter(|worker| outside.contains(&worker.host));
        let what = format_args!("the fleet is split, and {} hosts were outside its largest part", outside.len());
        verdict.carry_out(&mut proposal, workers, what);
        let any_inside = cx.job.membership.hosts.iter().map(|it| it.host.id).find(|host| !outside.contains(host));
        let ends = self.failing.iter().flat_map(|&Link(one, other)| [(one, other), (other, one)]);
        let unreached: BTreeMap<HostId, HostId> = ends.filter(|(_, other)| !outside.contains(other)).collect();
        for &out in outside {
            if let Some(other) = unreached.get(&out).copied().or(any_inside) {
                self.handle_failure(out, other);
                self.remove(cx, detector, &mut proposal, out, other);
            }
        }
        proposal
    }

    fn remove(
        &mut self,
        cx: &mut Context,
        detector: &mut FailureDetector,
        proposal: &mut Proposal,
        out: HostId,
        other: HostId,
    ) {
        let membership = cx.job.membership.clone();
        let (Some(removed), Some(unreached)) = (membership.host(out), membership.host(other)) else { return };
        proposal.remove_all(removed.workers(), RemovalCause::BrokenLink);
        proposal.because(format!("{} can't reach {}", removed.host.name, unreached.host.name));
        cx.send(out, ToHost::MustReach(unreached.host.clone()));
        // A probe passes if only the other direction fails, or only large packets are lost.
        detector.keep_out(cx.now, failure_detector::whole(out));
        let is_veteran = is_veteran(&cx.job, removed);
        self.kept_out.insert(out, is_veteran.then_some(cx.job.agreed));
        if is_veteran {
            self.veteran_removed_after = Some(cx.job.agreed);
        }
    }
}

/// Their heartbeats then name an end for as long as they have not reached it, and it is a member.
fn call_witnesses(cx: &mut Context, link: Link) {
    let membership = cx.job.membership.clone();
    if membership.hosts.len() > 2 {
        return;
    }
    let witnesses = Vec::from_iter(outsiders(cx).map(|peer| peer.info().id).take(WITNESSES));
    for end in link.ends().into_iter().filter_map(|end| membership.host(end)) {
        witnesses.iter().for_each(|witness| cx.send(*witness, ToHost::MustReach(end.host.clone())));
    }
}

fn outsiders(cx: &Context) -> impl Iterator<Item = &Peer> {
    cx.fleet.heard(cx.now).filter(|peer| cx.job.membership.host(peer.info().id).is_none())
}

/// How many hosts outside the membership say that they can't reach this one. A new leader has no other record of their links.
fn missed_by(cx: &Context, host: HostId) -> usize {
    outsiders(cx).filter(|peer| peer.beat.must_reach.contains(&host)).count()
}

/// How many different links each host is an end of.
fn count_by_host<'a>(links: impl Iterator<Item = &'a Link>) -> BTreeMap<HostId, usize> {
    let mut counts = BTreeMap::new();
    for host in links.collect::<BTreeSet<_>>().into_iter().flat_map(|link| link.ends()) {
        *counts.entry(host).or_default() += 1;
    }
    counts
}

/// The members' hosts that took part in the last step.
fn veteran_hosts(job: &JobState) -> BTreeSet<HostId> {
    job.membership.hosts.iter().filter(|host| is_veteran(job, host)).map(|it| it.host.id).collect()
}

fn is_veteran(job: &JobState, host: &HostMembers) -> bool {
    host.workers().any(|worker| !job.newcomers.contains(&worker))
}

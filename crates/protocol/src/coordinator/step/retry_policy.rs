//! Attempts that can't finish although every member is alive: broken links between hosts, and workers that abort.

use super::aborts::Aborts;
use super::culprits::Culprits;
use super::failing_samples::{Crashes, FailingSamples};
use crate::coordinator::Context;
use crate::coordinator::durability::Protection;
use crate::coordinator::membership::broken_links::BrokenLinks;
use crate::coordinator::membership::failure_detector::FailureDetector;
use crate::coordinator::membership::link_reports::{Complaint, GATHERING, LinkReports, Remedy};
use crate::cursor::Samples;
use crate::job_state::{Body, Cause};
use crate::membership::Proposal;
use crate::message::{LinkReport, ToHost, Trouble};
use crate::removal::RemovalCause;
use crate::{HostId, Time, WorkerId};

#[derive(Clone, Debug, Default)]
pub struct RetryPolicy {
    /// Why the open attempt must be run again, and since when.
    broken: Option<(String, Time)>,
    /// A member has called `abort` in the open attempt.
    aborted: bool,
    aborts: Aborts,
    pub failing_samples: FailingSamples,
    /// A link is the reason, or one of the reasons, why it must be run again.
    has_link_failed: bool,
    link_reports: LinkReports,
    /// When a member's host was last found silent while the attempt was in trouble.
    last_silence: Option<Time>,
    pub links: BrokenLinks,
}

impl RetryPolicy {
    pub fn next_attempt(&mut self, cx: &Context, detector: &mut FailureDetector, is_new_step: bool) {
        self.broken = None;
        self.aborted = false;
        self.has_link_failed = false;
        self.link_reports.next_attempt(cx.now, is_new_step, &cx.job.membership);
        self.links.next_attempt(cx, detector);
    }

    pub fn break_attempt(&mut self, now: Time, why: String) {
        self.broken.get_or_insert((why, now));
    }

    pub fn handle(&mut self, cx: &mut Context, host: HostId, trouble: Trouble) {
        let name = cx.fleet.name(host);
        let why = match trouble {
            Trouble::Abandoned(serial) => {
                self.handle_abort(cx, WorkerId { host, serial });
                format!("a worker on {name} went on without calling commit")
            }
            Trouble::Aborted(serial) => {
                self.handle_abort(cx, WorkerId { host, serial });
                self.aborted = true;
                format!("a worker on {name} called abort")
            }
            Trouble::Peer(about) => {
                // A host that the leader can't hear either is not behind a bad link.
                if is_awake(cx, about) {
                    self.links.handle_failure(host, about);
                }
                self.has_link_failed = true;
                describe(cx, Complaint { by: host, about })
            }
        };
        self.break_attempt(cx.now, why);
    }

    pub fn handle_links(&mut self, cx: &Context, host: HostId, report: LinkReport) {
        self.link_reports.handle_report(cx.now, host, report, |about| is_awake(cx, about));
    }

    fn handle_abort(&mut self, cx: &mut Context, worker: WorkerId) {
        self.aborts.handle_abort(&cx.job, worker);
        if let Some(samples) = self.failing_samples.handle_abort(cx.now, &cx.job, worker) {
            blame_samples(cx, samples);
        }
    }

    /// These members are about to be removed. Those that have exited on a live host may have crashed on a sample,
    /// unless a mismatch explains it.
    pub fn handle_losses(&mut self, cx: &mut Context, losses: &Proposal, culprits: &Culprits) {
        for &worker in losses.leave.iter().filter(|worker| !culprits.has_named(worker)) {
            let roster = cx.fleet.get(worker.host).and_then(|peer| peer.roster.as_ref());
            if !cx.job.can_step() || roster.is_none_or(|roster| roster.alive.contains(&worker.serial)) {
                continue;
            }
            let Some(crashes) = self.failing_samples.handle_exit(cx.now, &cx.job, worker) else { continue };
            let Crashes { samples, warning, is_established } = crashes;
            cx.note(format!("warning: {warning}"));
            if is_established {
                blame_samples(cx, samples);
            }
        }
    }

    /// Whether the open attempt must be run again, unless the links that have failed in it answer after all.
    pub fn is_broken(&self) -> bool {
        self.broken.is_some() || self.link_reports.any_complaint().is_some()
    }

    pub fn why_broken(&self, cx: &Context) -> Option<String> {
        let certain = self.broken.as_ref().map(|(why, _)| why.clone());
        certain.or_else(|| Some(describe(cx, self.link_reports.any_complaint()?)))
    }

    fn judge_links(&mut self, cx: &Context) -> Option<Remedy> {
        // A host that has just woken needs a moment to answer its peers.
        if self.last_silence.is_some_and(|at| cx.since(at) < GATHERING) {
            return None;
        }
        let remedy = self.link_reports.judge(cx.now, cx.fleet.slack(), &cx.job.membership)?;
        self.has_link_failed = true;
        if remedy != Remedy::Redial {
            self.link_reports.failed_links().for_each(|link| self.links.handle_failure(link.by, link.about));
        }
        Some(remedy)
    }

    pub fn decide(&mut self, cx: &mut Context, detector: &mut FailureDetector) -> Option<Body> {
        let why = self.why_broken(cx)?;
        // Another attempt would fare no better while a host is silent.
        if !cx.job.membership.hosts.iter().all(|member| is_awake(cx, member.host.id)) {
            self.last_silence = Some(cx.now);
            return None;
        }
        let remedy = self.judge_links(cx);
        if remedy.is_none() && self.broken.as_ref().is_none_or(|(_, since)| cx.since(*since) < GATHERING) {
            return None;
        }
        let cause = if self.aborted {
            Cause::Abort(why)
        } else if self.has_link_failed {
            Cause::BrokenLink(why)
        } else {
            Cause::Trouble(why)
        };
        let mut proposal = match (&cause, remedy) {
            (Cause::BrokenLink(_), Some(Remedy::Split(outside, _))) if outside.is_empty() => {
                self.links.handle_relapse(cx.now);
                self.links.separate(cx, detector, &self.link_reports)
            }
            (Cause::BrokenLink(_), Some(Remedy::Split(outside, verdict))) => {
                self.links.cut_off(cx, detector, &outside, verdict)
            }
            (Cause::BrokenLink(_), _) => self.links.separate(cx, detector, &self.link_reports),
            _ => Proposal { changes: cx.job.epoch(), ..Proposal::default() },
        };
        for worker in self.aborts.take_failed(&cx.job, detector.ready_learners(cx).count()) {
            proposal.remove(worker, RemovalCause::Misbehaved);
            proposal.because(format!("{} kept giving its step up", cx.job.membership.whereabouts(worker)));
            detector.keep_out(cx.now, worker);
        }
        Some(Body::Retry { cause, proposal: (!proposal.is_empty()).then_some(proposal) })
    }
}

fn is_awake(cx: &Context, host: HostId) -> bool {
    cx.fleet.is_heard(cx.now, host) && cx.fleet.get(host).is_some_and(|peer| peer.roster.is_some())
}

fn describe(cx: &Context, Complaint { by, about }: Complaint) -> String {
    format!("{} lost its link to {}", cx.fleet.name(by), cx.fleet.name(about))
}

fn blame_samples(cx: &mut Context, samples: Samples) {
    // The error ends the workers, so the saved data must be able to rebuild their state.
    if Protection::of(cx).allows_commit(cx) {
        cx.note(format!("warning: whoever is dealt the samples {:?} gives its step up or crashes", samples.ranges()));
        cx.send_to_all(ToHost::FailingSamples(samples));
    }
}

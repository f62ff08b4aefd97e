//! Attempts that can't finish although every member is alive: broken links between hosts, and workers that abort.

use std::collections::BTreeSet;
use std::time::Duration;

use super::aborts::Aborts;
use super::culprits::Culprits;
use super::failing_samples::{Crashes, FailingSamples};
use crate::clock::ms;
use crate::coordinator::Context;
use crate::coordinator::durability::Protection;
use crate::coordinator::membership::broken_links::BrokenLinks;
use crate::coordinator::membership::failure_detector::FailureDetector;
use crate::cursor::Samples;
use crate::job_state::{Body, Cause};
use crate::membership::Proposal;
use crate::message::{ToHost, Trouble};
use crate::{HostId, Time, WorkerId};

/// Complaints are gathered for this long. If their cause is a death, the loss is known by then and explains them.
const GATHERING: Duration = ms(100);

#[derive(Clone, Debug, Default)]
pub struct RetryPolicy {
    /// Why the open attempt must be run again, and since when.
    broken: Option<(String, Time)>,
    /// A member has called `abort` in the open attempt.
    aborted: bool,
    aborts: Aborts,
    failing_samples: FailingSamples,
    /// A host has complained of a link in the open attempt.
    has_link_failed: bool,
    pub links: BrokenLinks,
}

impl RetryPolicy {
    pub fn next_attempt(&mut self, cx: &Context, detector: &mut FailureDetector) {
        self.broken = None;
        self.aborted = false;
        self.has_link_failed = false;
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
                if cx.fleet.awake(cx.now).any(|(peer, _)| peer.info().id == about) {
                    self.links.handle_failure(host, about);
                }
                self.has_link_failed = true;
                format!("{name} lost its link to {}", cx.fleet.name(about))
            }
        };
        self.break_attempt(cx.now, why);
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
            let Crashes { samples, exits, is_established } = crashes;
            cx.note(format!(
                "warning: {exits} workers in a row have exited while they had the samples {:?}. If one of those can't \
                 be read, catch that error in the loop, and leave the sample out of the loss and of `step.weight`",
                samples.ranges()
            ));
            if is_established {
                blame_samples(cx, samples);
            }
        }
    }

    pub fn why_broken(&self) -> Option<&str> {
        self.broken.as_ref().map(|(why, _)| why.as_str())
    }

    pub fn decide(&mut self, cx: &mut Context, detector: &mut FailureDetector) -> Option<Body> {
        let (why, _) = self.broken.clone().filter(|(_, since)| cx.since(*since) >= GATHERING)?;
        // Another attempt would fare no better while a host is silent.
        let members = || cx.job.membership.hosts.iter().map(|crew| cx.fleet.get(crew.host.id));
        let awake: BTreeSet<HostId> = cx.fleet.awake(cx.now).map(|(peer, _)| peer.info().id).collect();
        if !members().all(|peer| peer.is_some_and(|peer| awake.contains(&peer.info().id))) {
            return None;
        }
        let cause = if self.aborted {
            Cause::Abort(why)
        } else if self.has_link_failed {
            Cause::BrokenLink(why)
        } else {
            Cause::Trouble(why)
        };
        let mut proposal = match cause {
            Cause::BrokenLink(_) => self.links.separate(cx, detector),
            _ => Proposal { changes: cx.job.epoch(), ..Proposal::default() },
        };
        for worker in self.aborts.take_failed(&cx.job, detector.ready_learners(cx).count()) {
            proposal.leave.insert(worker);
            proposal.because(format!("{} kept giving its step up", cx.job.membership.whereabouts(worker)));
            detector.keep_out(cx.now, worker);
        }
        Some(Body::Retry { cause, proposal: (!proposal.is_empty()).then_some(proposal) })
    }
}

fn blame_samples(cx: &mut Context, samples: Samples) {
    // The error ends the workers, so the saved data must be able to rebuild their state.
    if Protection::of(cx).allows_commit(cx) {
        cx.note(format!("warning: whoever is dealt the samples {:?} gives its step up or crashes", samples.ranges()));
        cx.send_to_all(ToHost::FailingSamples(samples));
    }
}

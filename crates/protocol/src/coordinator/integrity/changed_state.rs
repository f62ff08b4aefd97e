//! A change that the members' loops have made to the state, and that no other worker may go on without.
//!
//! The members get an error for it. A spare, a late joiner or a restarted worker has not run that part of the loop, and
//! would train on as if the program had never made the change. So the change is recorded in the ledger and in a commit
//! record, and until the next step is agreed, some member must be *exempt*: it took the last step itself and has kept its
//! state, which would show the change, or its host was started with `--mended`.
//!
//! | an exempt worker | what follows |
//! | --- | --- |
//! | is a member | the job goes on as usual, and others may join |
//! | is alive or paused, but no member | the others are kept out of the membership, and wait for it |
//! | exists nowhere | every worker gets the error, also those that come later. A spare that may have the only copy of the state first saves it |
//!
//! Some mistakes, such as a GAN's, show only after several steps of one process. Having taken the last step then exempts nobody,
//! unless a voter runs another version. A non-voter's report counts for nothing, since the voters have run their own loops.
//! A first try that ends before step 1 is handled in the same way. `host/workers/first_try.rs` says who is exempt then.

use std::collections::{BTreeMap, BTreeSet};

use super::first_state::LateHosts;
use crate::coordinator::Context;
use crate::coordinator::durability::piece_map::is_state_only_in_memory;
use crate::coordinator::shared::fleet::Peer;
use crate::coordinator::shared::limits::LONGEST_PAUSE;
use crate::electorate::Electorate;
use crate::job_state::Body;
use crate::membership::Proposal;
use crate::message::ToHost;
use crate::rollout::Version;
use crate::{AttemptId, HostId, Serial, Time, WorkerId};

#[derive(Clone, Debug, Default)]
pub struct ChangedState {
    /// The hosts that have reported a change, until the next step is agreed.
    reports: BTreeMap<HostId, Report>,
    /// The workers that are alive and have been sent the error.
    told: BTreeSet<WorkerId>,
    /// Since when no member has been left.
    memberless_since: Option<Time>,
    late_hosts: LateHosts,
}

#[derive(Clone, Debug)]
struct Report {
    version: Version,
    after: AttemptId,
    /// It is a mistake that every worker of that version makes.
    is_program_wrong: bool,
}

impl ChangedState {
    /// A worker that took part in attempt `after` has dropped out with an error for changing the state since.
    pub fn handle_report(&mut self, cx: &Context, host: HostId, after: AttemptId, is_program_wrong: bool) {
        if after == cx.job.last_agreed
            && cx.job.commit.snapshot.is_some()
            && let Some(peer) = cx.fleet.get(host)
        {
            self.reports.insert(host, Report { version: peer.info().version, after, is_program_wrong });
        }
    }

    /// The reports about the newest step from versions that vote. The others count if the voters are given up.
    fn valid_reports<'a>(&'a self, cx: &'a Context) -> impl Iterator<Item = &'a Report> {
        let is_valid = |it: &&Report| it.after == cx.job.last_agreed && Electorate::of(&cx.job).admits(it.version);
        self.reports.values().filter(is_valid)
    }

    /// Whether the newest commit record lacks a change that is known.
    pub fn is_unsaved(&self, cx: &Context) -> bool {
        let is_known = self.valid_reports(cx).next().is_some() || cx.job.has_changed_state();
        is_known && cx.committed.changed_after != Some(cx.job.last_agreed)
    }

    /// The error may have been lost with the host's old link.
    pub fn handle_reconnected(&mut self, host: HostId) {
        self.told.retain(|worker| worker.host != host);
    }

    /// Sends the error to whoever is due it. Returns the entry that records a change, or that removes the members which
    /// may not take the next step.
    pub fn decide(&mut self, cx: &mut Context, tick: bool) -> Option<Body> {
        self.reports.retain(|_, report| report.after == cx.job.last_agreed);
        let wrong = self.valid_reports(cx).filter(|it| it.is_program_wrong).map(|it| it.version).collect();
        if !cx.job.is_program_wrong() && Electorate::of(&cx.job).binds_all(&wrong) {
            return Some(Body::ProgramWrong);
        }
        if !cx.job.has_changed_state() && self.valid_reports(cx).next().is_some() {
            return Some(Body::StateChanged);
        }
        if !tick {
            return None;
        }
        if self.late_hosts.handle_tick(cx) {
            return Some(Body::StateChanged);
        }
        if !is_blocking(cx) || cx.job.is_over() {
            self.told.clear();
            self.memberless_since = None;
            return None;
        }
        let members = &cx.job.membership;
        // A member's host that has yet to hear of the change may have an exempt worker.
        if members.hosts.iter().any(|crew| exempt_on(cx, crew.host.id).is_none()) {
            return None;
        }
        if !members.is_empty() {
            let (leave, reason) = (members.workers().collect(), cause(cx));
            return Some(Body::Propose(Proposal { changes: cx.job.epoch(), leave, reason, ..Proposal::default() }));
        }
        let since = *self.memberless_since.get_or_insert(cx.now);
        let may_have_exempt = |host| exempt_on(cx, host).is_none_or(|exempt| !exempt.is_empty());
        let may_return = |peer: &&Peer| peer.roster.is_some() && cx.since(peer.heard) < LONGEST_PAUSE;
        if cx.fleet.iter().filter(may_return).any(|peer| may_have_exempt(peer.info().id))
            || may_end_last_copy(cx, since)
        {
            return None;
        }
        let mut alive = BTreeSet::new();
        for (peer, roster) in cx.fleet.awake(cx.now) {
            alive.extend(roster.alive.iter().map(|&serial| WorkerId { host: peer.info().id, serial }));
        }
        let error = if cx.job.has_failed_first_try() { ToHost::FailedFirstTry } else { ToHost::StateChanged };
        for worker in alive.difference(&self.told) {
            cx.send(worker.host, error(vec![worker.serial]));
        }
        self.told = alive;
        None
    }
}

/// Whether the error would end a worker whose state may be the only copy. Only what the store or the hosts have
/// shown `since` the members went can rule that out.
fn may_end_last_copy(cx: &Context, since: Time) -> bool {
    let reserved = cx.job.reserve.as_ref().map(|reserve| reserve.snapshot.step);
    let is_unknown = match cx.job.commit.store {
        Some(_) => cx.store_health.last_listing().is_none_or(|listing| listing.at < since),
        None => cx.fleet.heard(cx.now).any(|peer| peer.heard <= since),
    };
    cx.fleet.awake(cx.now).any(|(_, roster)| {
        let is_unchecked = roster.has_state_in_doubt || !roster.unchecked.is_empty();
        let is_unsaved = roster.exempt.as_ref().is_some_and(|exempt| exempt.unchanged_state > reserved);
        is_unsaved && (is_unchecked || is_unknown || is_state_only_in_memory(cx))
    })
}

/// The host's exempt workers. `None` if it has not heard of the change yet.
fn exempt_on(cx: &Context, host: HostId) -> Option<&BTreeSet<Serial>> {
    let exempt = cx.fleet.get(host)?.roster.as_ref()?.exempt.as_ref()?;
    (exempt.after == cx.job.last_agreed).then_some(&exempt.workers)
}

pub fn is_exempt(cx: &Context, worker: WorkerId) -> bool {
    exempt_on(cx, worker.host).is_some_and(|exempt| exempt.contains(&worker.serial))
}

/// Whether no step may be agreed, and only exempt workers may be admitted.
pub fn is_blocking(cx: &Context) -> bool {
    cx.job.has_changed_state() && !cx.job.membership.workers().any(|worker| is_exempt(cx, worker))
}

/// What has been recorded.
pub fn cause(cx: &Context) -> String {
    match cx.job.agreed {
        step if cx.job.is_at_its_beginning() => {
            format!("a worker has failed before step {}, or every host has stopped there", step.next())
        }
        step if cx.job.is_program_wrong() => {
            format!("a worker has found a mistake in the program after step {step}")
        }
        step => format!("a loop has changed the state after step {step}"),
    }
}

/// What the job waits for meanwhile.
pub fn describe(cx: &Context) -> String {
    let step = cx.job.agreed;
    if cx.job.has_failed_first_try() {
        return format!(
            "a host that may go on from the saved initial state, since {}. If the program's own state differs, start it \
             with `instep run --mended 0`, or create a new job",
            cause(cx)
        );
    }
    format!("a mended program, since {}. Start it with `instep run --mended {step}`", cause(cx))
}

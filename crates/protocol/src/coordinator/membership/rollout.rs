//! Which hosts leave for a required version of the program. See journal/rollouts.md.
//!
//! A *successor* is a member with that version that has taken a step, once the version is [proved](crate::job_state::Standing). Without successors nothing happens.
//!
//! | a host of another version | it |
//! | --- | --- |
//! | while there are more successors than workers have left, by at least its own | leaves, if the members that stay suffice |
//! | is a member of a full job, for which workers of the version are ready | becomes a spare, so that they can be tried |
//! | once every member has the version, and the successors suffice | leaves, or is refused |

use std::collections::{BTreeMap, BTreeSet};

use crate::coordinator::Context;
use crate::coordinator::shared::fleet::Peer;
use crate::electorate::Electorate;
use crate::membership::Proposal;
use crate::removal::RemovalCause;
use crate::rollout::Rollout;
use crate::status::RolloutStatus;
use crate::{HostId, WorkerId};

/// At most one in so many hosts leaves at a time, or else one host.
const BATCH: usize = 8;

pub fn has_version(peer: &Peer, version: &str) -> bool {
    peer.hello.program_version.as_deref() == Some(version)
}

/// Adds the hosts that leave with this step. `proposal` has every other departure.
pub fn add_replaced(cx: &mut Context, proposal: &mut Proposal) {
    let Some(mut rollout) = cx.job.rollout.clone().filter(|_| proposal.rollout.is_none() && !proposal.stop) else {
        return;
    };
    let stays = |worker: &WorkerId| !proposal.leave.contains(worker);
    let successors = Vec::from_iter(successors(cx, &rollout).filter(|it| stays(it) && !has_notice(cx, it.host)));
    let mut staying = Staying::of(cx, proposal);
    if successors.is_empty() || others(cx, &rollout).any(|peer| is_handing_over(cx, peer)) {
        return;
    }
    let hosts = BTreeSet::from_iter(successors.iter().map(|worker| worker.host)).len() as u32;
    let are_all_new = cx.job.membership.workers().all(|it| stays(&it) && is_new(cx, &rollout, it.host));
    let is_complete = are_all_new && successors.len() >= cx.job.min_members();
    let mut leaving = Vec::from_iter(others(cx, &rollout).filter(|peer| !is_evicted(cx, peer)));
    leaving.sort_by_key(|peer| cx.job.membership.host(peer.info().id).is_some());
    let mut replaced = Vec::new();
    for peer in leaving {
        let (host, workers) = (peer.info().id, workers_of(cx, peer));
        let is_latecomer = is_complete && !cx.job.farewells.iter().any(|(removed, _)| *removed == host);
        let is_succeeded =
            !is_latecomer && workers > 0 && successors.len() as u32 >= rollout.replaced_workers + workers;
        // Without a store, the copies need as many disks as they had.
        let disks = cx.config.copies.min(rollout.replaced_hosts + u32::from(is_succeeded));
        let has_disks = cx.config.store.is_some() || hosts >= disks;
        if has_disks && (is_complete || is_succeeded) && staying.take(cx, host) {
            rollout.replaced_hosts += u32::from(is_succeeded);
            rollout.replaced_workers += if is_succeeded { workers } else { 0 };
            replaced.push((host, is_succeeded));
        }
        if replaced.len() >= (cx.job.membership.hosts.len() / BATCH).max(1) {
            break;
        }
    }
    for &(host, is_succeeded) in &replaced {
        let members = cx.job.membership.host(host).into_iter().flat_map(|crew| crew.workers());
        proposal.remove_all(members, RemovalCause::Evicted);
        proposal.evict.insert(WorkerId::all_on(host));
        proposal.because(format!("{} left for version {}", cx.fleet.name(host), rollout.version));
        if !is_succeeded {
            cx.remember_refusal(host, &format!("the job requires version {} of the program", rollout.version));
        }
    }
    proposal.rollout = (!replaced.is_empty()).then_some(rollout);
}

/// The members that may become spares for workers of the required version, which the job has no room for.
/// The next are tried only when the last have passed.
pub fn make_room(cx: &Context, proposal: &Proposal) -> Vec<WorkerId> {
    let job = &cx.job;
    let is_being_tried =
        |rollout: &Rollout| job.trials.keys().chain(&job.newcomers).any(|worker| is_new(cx, rollout, worker.host));
    let Some(rollout) = job.rollout.as_ref().filter(|rollout| !is_being_tried(rollout)) else { return Vec::new() };
    let is_other = |host: HostId| cx.fleet.get(host).is_some_and(|peer| !has_version(peer, &rollout.version));
    let members = job.membership.workers().filter(|worker| is_other(worker.host) && !proposal.leave.contains(worker));
    let mut members = Vec::from_iter(members);
    members.sort_by_key(|worker| Electorate::of(job).has_vote(*worker));
    members.into_iter().take((job.membership.len() / BATCH).max(1)).collect()
}

pub fn status(cx: &Context) -> Option<RolloutStatus> {
    let rollout = cx.job.rollout.as_ref()?;
    Some(RolloutStatus {
        version: rollout.version.clone(),
        other_hosts: others(cx, rollout).filter(|peer| !is_evicted(cx, peer)).count() as u32,
        successors: successors(cx, rollout).count() as u32,
        replaced_workers: rollout.replaced_workers,
    })
}

fn successors<'a>(cx: &'a Context, rollout: &'a Rollout) -> impl Iterator<Item = WorkerId> + 'a {
    cx.job.established().filter(|worker| is_new(cx, rollout, worker.host))
}

fn is_new(cx: &Context, rollout: &Rollout, host: HostId) -> bool {
    cx.fleet.get(host).is_some_and(|peer| has_version(peer, &rollout.version))
}

fn has_notice(cx: &Context, host: HostId) -> bool {
    cx.fleet.get(host).and_then(|peer| peer.roster.as_ref()).is_some_and(|roster| roster.has_notice)
}

/// The veterans that stay.
struct Staying(BTreeMap<HostId, usize>);

impl Staying {
    fn of(cx: &Context, proposal: &Proposal) -> Self {
        let stays = |worker: &WorkerId| !proposal.leave.contains(worker) && Electorate::of(&cx.job).is_veteran(*worker);
        Self(cx.job.membership.hosts.iter().map(|crew| (crew.host.id, crew.workers().filter(stays).count())).collect())
    }

    /// Takes this host's members out, unless that would leave fewer than `--min-workers`.
    fn take(&mut self, cx: &Context, host: HostId) -> bool {
        let others: usize = self.0.iter().filter(|(other, _)| **other != host).map(|(_, count)| count).sum();
        let do_others_suffice = others >= cx.job.min_members();
        if do_others_suffice {
            self.0.remove(&host);
        }
        do_others_suffice
    }
}

/// The hosts of other versions that are heard.
fn others<'a>(cx: &'a Context, rollout: &Rollout) -> impl Iterator<Item = &'a Peer> {
    cx.fleet.awake(cx.now).map(|(peer, _)| peer).filter(|peer| !has_version(peer, &rollout.version))
}

fn is_evicted(cx: &Context, peer: &Peer) -> bool {
    cx.job.is_evicted(WorkerId::all_on(peer.info().id))
}

/// Without a store, a host that has left its place stays until its copies are on other disks.
fn is_handing_over(cx: &Context, peer: &Peer) -> bool {
    cx.config.store.is_none() && is_evicted(cx, peer) && cx.job.commit.quorums.witnesses.contains(&peer.info().id.disk)
}

fn workers_of(cx: &Context, peer: &Peer) -> u32 {
    let members = cx.job.membership.host(peer.info().id).map_or(0, |crew| crew.members.len());
    members.max(peer.roster.as_ref().map_or(0, |roster| roster.alive.len())) as u32
}

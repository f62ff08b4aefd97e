//! Which hosts leave for a required version of the program. See journal/rollouts.md.
//!
//! A *successor* is a member with that version that has taken [`TRIAL_STEPS`] steps. Without successors nothing happens.
//!
//! | a host of another version | it |
//! | --- | --- |
//! | while there are more successors than workers have left, by at least its own | leaves, if the members that stay suffice |
//! | is a member of a full job, for which workers of the version are ready | becomes a spare, so that they can be tried |
//! | once every member has the version, and the successors suffice | leaves, or is refused |

use std::collections::{BTreeMap, BTreeSet};

use crate::coordinator::Context;
use crate::coordinator::shared::fleet::Peer;
use crate::membership::Proposal;
use crate::removal::RemovalCause;
use crate::rollout::Rollout;
use crate::status::RolloutStatus;
use crate::{HostId, Step, WorkerId};

/// A wrong program shows in its first steps, by a crash, a mismatch or a drift.
pub const TRIAL_STEPS: u64 = 10;
/// At most one in so many hosts leaves at a time, or else one host.
const BATCH: usize = 8;

#[derive(Clone, Debug, Default)]
pub struct Successors {
    /// The members with the required version, and the last agreed step when this leader first saw each.
    since: BTreeMap<WorkerId, Step>,
}

pub fn has_version(peer: &Peer, version: &str) -> bool {
    peer.hello.program_version.as_deref() == Some(version)
}

impl Successors {
    /// Adds the hosts that leave with this step. `proposal` has every other departure.
    pub fn add_replaced(&mut self, cx: &mut Context, proposal: &mut Proposal) {
        let Some(mut rollout) = cx.job.rollout.clone().filter(|_| proposal.rollout.is_none() && !proposal.stop) else {
            return self.since.clear();
        };
        let successors = self.review(cx, &rollout, proposal);
        let mut staying = Staying::of(cx, proposal);
        if successors.is_empty() || others(cx, &rollout).any(|peer| is_handing_over(cx, peer)) {
            return;
        }
        let hosts = BTreeSet::from_iter(successors.iter().map(|worker| worker.host)).len() as u32;
        let is_complete = self.since.len() == cx.job.membership.len() && successors.len() >= cx.job.min_members();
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

    /// Notes the members with the required version, and returns the successors that stay.
    fn review(&mut self, cx: &Context, rollout: &Rollout, proposal: &Proposal) -> Vec<WorkerId> {
        let is_new = |host: HostId| cx.fleet.get(host).is_some_and(|peer| has_version(peer, &rollout.version));
        let crews = cx.job.membership.hosts.iter().filter(|crew| is_new(crew.host.id));
        let members = crews.flat_map(|crew| crew.workers()).filter(|worker| !proposal.leave.contains(worker));
        let since = |worker| self.since.get(&worker).filter(|_| !cx.job.newcomers.contains(&worker)).copied();
        self.since = members.map(|worker| (worker, since(worker).unwrap_or(cx.job.agreed))).collect();
        let has_notice = |host| cx.fleet.get(host).and_then(|it| it.roster.as_ref()).is_some_and(|it| it.has_notice);
        self.proven(cx).filter(|worker| !has_notice(worker.host)).collect()
    }

    fn proven(&self, cx: &Context) -> impl Iterator<Item = WorkerId> {
        let is_proven = |worker: WorkerId, since: Step| {
            since.0 + TRIAL_STEPS <= cx.job.agreed.0 && cx.job.membership.contains(worker)
        };
        self.since.iter().filter(move |(worker, since)| is_proven(**worker, **since)).map(|(worker, _)| *worker)
    }

    /// The members that may become spares for workers of the required version, which the job has no room for.
    /// Most members have passed their trial at any time, so that they outvote a wrong program.
    pub fn make_room(&self, cx: &Context, proposal: &Proposal) -> Vec<WorkerId> {
        let membership = &cx.job.membership;
        let Some(rollout) = cx.job.rollout.as_ref().filter(|_| self.proven(cx).count() == self.since.len()) else {
            return Vec::new();
        };
        let is_other = |host: HostId| cx.fleet.get(host).is_some_and(|peer| !has_version(peer, &rollout.version));
        let members = membership.workers().filter(|worker| is_other(worker.host) && !proposal.leave.contains(worker));
        members.take((membership.len() / BATCH).max(1)).collect()
    }

    pub fn status(&self, cx: &Context) -> Option<RolloutStatus> {
        let rollout = cx.job.rollout.as_ref()?;
        Some(RolloutStatus {
            version: rollout.version.clone(),
            other_hosts: others(cx, rollout).filter(|peer| !is_evicted(cx, peer)).count() as u32,
            successors: self.proven(cx).count() as u32,
            replaced_workers: rollout.replaced_workers,
        })
    }
}

/// The members that have the job's state and stay.
struct Staying(BTreeMap<HostId, usize>);

impl Staying {
    fn of(cx: &Context, proposal: &Proposal) -> Self {
        let stays = |worker: &WorkerId| !proposal.leave.contains(worker) && !cx.job.newcomers.contains(worker);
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

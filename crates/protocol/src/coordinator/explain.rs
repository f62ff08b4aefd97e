//! Why the job isn't moving, and the rest of what an operator is shown.

use std::collections::BTreeSet;

use super::leader::Leader;
use super::snapshots::Protection;
use super::{Context, Coordinator, Role, liveness, trail};
use crate::clock::ms;
use crate::message::{Holdup, Stage};
use crate::mismatch::spans;
use crate::status::{HostStatus, Phase, Status, WorkerState};
use crate::{Rank, WorkerId};

impl Coordinator {
    pub fn status(&self) -> Status {
        let Context { record, .. } = &self.cx;
        let leader = if let Role::Leading(leader) = &self.role { Some(leader) } else { None };
        let holdup = self.holdup();
        let protection = Protection::of(&self.cx);
        let hosts = leader.map(|_| hosts(&self.cx)).unwrap_or_default();
        let workers = hosts.iter().flat_map(|host| &host.workers);
        let learners = workers.filter(|(_, state)| matches!(state, WorkerState::Learning | WorkerState::Spare));
        Status {
            committed: record.committed,
            in_doubt: record.in_doubt,
            epoch: record.epoch(),
            term: record.term,
            members: record.membership.workers().map(|worker| worker.to_string()).collect(),
            learners: learners.map(|(worker, _)| worker.clone()).collect(),
            leader: self.leader_address(),
            leading: self.is_leader(),
            page: None,
            since_commit_ms: leader.map_or(0, |leader| self.cx.since(leader.last_commit).as_millis() as u64),
            data_lost: holdup.as_ref().is_some_and(|holdup| holdup.data_lost),
            waiting_for: holdup.map(|holdup| holdup.reason),
            survives: survives(&self.cx, protection),
            copies: protection.copies,
            store_trails_by: trail::stored_step(&self.cx).map(|step| record.committed.0.saturating_sub(step.0)),
            finished: record.finished,
            phase: match leader.and_then(|leader| leader.negotiation.as_ref()) {
                None => Phase::Idle,
                Some(negotiation) if negotiation.is_sealed() => Phase::Commit,
                Some(negotiation) if negotiation.has_rounds() => Phase::Round,
                Some(_) => Phase::Compute,
            },
            snapshotting: leader.is_some_and(|leader| leader.snapshots.is_taking()),
            snapshot: record.snapshot.as_ref().map(|snapshot| snapshot.step),
            failed_snapshots: leader.map_or(0, |leader| leader.snapshots.failures),
            snapshot_failure: leader.and_then(|leader| leader.snapshots.last_failure.clone()),
            mismatches: leader.map_or(0, |leader| leader.culprits.total()),
            last_mismatch: leader.and_then(|leader| leader.culprits.last(self.cx.now)),
            samples: record.cursor.next.saturating_sub(record.cursor.owed.len()),
            min_workers: record.limits.min_workers,
            max_workers: Some(record.limits.max_workers).filter(|most| *most != u32::MAX),
            hosts,
            epochs: record.history.iter().cloned().collect(),
            steps: leader.iter().flat_map(|leader| leader.steps.iter().cloned()).collect(),
        }
    }

    /// What the job is waiting for, unless it has only just committed a step.
    pub(super) fn holdup(&self) -> Option<Holdup> {
        let cx = &self.cx;
        let appending = self.appending.as_ref().is_some_and(|(_, since)| cx.since(*since) > ms(500));
        if appending || (self.reading.is_some() && cx.since(self.last_read) > ms(1_000)) {
            let hint = if cx.config.shared_ledger { "; is a majority of etcd up?" } else { "; is its disk full?" };
            return Some(Holdup { reason: format!("the ledger, which doesn't answer{hint}"), data_lost: false });
        }
        match &self.role {
            Role::Surveying(survey) => Some(survey.holdup.clone()),
            Role::Leading(leader) => {
                let missing = leader.snapshots.missing.as_ref().filter(|(_, at)| cx.since(*at) < ms(3_000));
                // A veteran that is heard can save its state anew. A newcomer may be the very one that lacks the piece.
                let crews = cx.fleet.awake(cx.now).filter_map(|(peer, _)| cx.record.membership.crew(peer.info().id));
                let mut heard = crews.flat_map(|crew| crew.workers());
                match missing.filter(|_| heard.all(|worker| cx.record.newcomers.contains(&worker))) {
                    Some((what, _)) => {
                        Some(Holdup { reason: format!("a host or a store that holds {what}"), data_lost: true })
                    }
                    None => awaited(cx, leader).map(|reason| Holdup { reason, data_lost: false }),
                }
            }
            Role::Standby(_) | Role::Claiming => None,
        }
    }
}

fn awaited(cx: &Context, leader: &Leader) -> Option<String> {
    let record = &cx.record;
    if record.finished || record.is_over() {
        return None;
    }
    let Some(negotiation) = &leader.negotiation else {
        let present: usize = cx.fleet.awake(cx.now).map(|(_, roster)| roster.alive.len()).sum();
        let (members, least) = (record.membership.len(), record.limits.min_workers);
        if record.snapshot.is_none() && (leader.snapshots.is_taking() || leader.snapshots.failures > 0) {
            let store = if cx.config.store.is_some() { " and the store" } else { "" };
            return Some(format!("the first snapshot, to be saved to a host's disk{store}"));
        }
        return Some(format!(
            "workers: {members} of at least {least} are members, {} are on their way",
            present.saturating_sub(members)
        ));
    };
    if cx.since(leader.last_commit) < ms(500) {
        return None;
    }
    if negotiation.is_voted() {
        let is_safe = Protection::of(cx).allows_commit(cx);
        return Some(
            if is_safe && trail::is_too_long(cx) {
                "the store, which may trail no further"
            } else if is_safe {
                "the ledger, to take the commit"
            } else {
                "a snapshot, since part of the log has no reachable copy"
            }
            .into(),
        );
    }
    let peers = || record.membership.crews.iter().map(|crew| (crew, cx.fleet.get(crew.host.id)));
    let silent = peers().filter(|(_, peer)| peer.is_none_or(|peer| cx.since(peer.heard) > ms(500)));
    if let Some(hosts) = some_of(silent.map(|(crew, _)| &*crew.host.name)) {
        return Some(format!("a sign of life from {hosts}"));
    }
    // After the silence, since a host that falls silent in mid-round also breaks its peers' links.
    if let Some(why) = leader.troubles.why_broken() {
        return Some(format!("another attempt, since {why}"));
    }
    let busy: BTreeSet<WorkerId> = record.membership.crews.iter().flat_map(|crew| liveness::busy(cx, crew)).collect();
    if let Some(first) = busy.first().filter(|_| !negotiation.is_sealed()) {
        let ranks = record.membership.workers().zip(0..).filter(|(worker, _)| busy.contains(worker));
        let ranks = spans(&ranks.map(|(_, rank)| Rank(rank)).collect::<Vec<_>>());
        let who = if busy.len() == 1 {
            format!("rank {ranks} ({})", record.membership.whereabouts(*first))
        } else {
            format!("ranks {ranks}")
        };
        let tensor = negotiation.awaited_tensor().and_then(|key| leader.catalogue.get(key));
        let tensor = tensor.map(|listing| format!("; others have tensor {:?} ready", listing.signature.name));
        return Some(format!("the compute of {who}{}", tensor.unwrap_or_default()));
    }
    let stages = [(Stage::Store, "the store, from"), (Stage::Disk, "the disk of"), (Stage::Network, "the network, at")];
    let held = stages.into_iter().find_map(|(stage, what)| {
        let at = peers().filter(|(_, peer)| peer.is_some_and(|peer| peer.beat.stage == stage));
        Some(format!("{what} {}", some_of(at.map(|(crew, _)| &*crew.host.name))?))
    });
    Some(held.unwrap_or_else(|| "members to agree on their tensors".into()))
}

fn some_of<'a>(names: impl Iterator<Item = &'a str>) -> Option<String> {
    let names: Vec<&str> = names.collect();
    match names.len() {
        0 => None,
        1..=3 => Some(names.join(", ")),
        all => Some(format!("{} and {} more", names[..3].join(", "), all - 3)),
    }
}

fn survives(cx: &Context, protection: Protection) -> String {
    let on_disks = match protection {
        _ if cx.record.snapshot.is_none() => return "nothing is saved yet".into(),
        Protection { stored: true, .. } if !cx.config.store_trails => {
            return "the loss of every host: the store has every committed step".into();
        }
        Protection { copies: 0, .. } => "no loss: part of the snapshot or log has no copy on a reachable host".into(),
        Protection { copies: 1, .. } => "any crash or power loss, but not the loss of a disk".into(),
        Protection { copies, .. } => format!("any crash or power loss, and the loss of {} disk(s) on top", copies - 1),
    };
    match trail::stored_step(cx).filter(|_| cx.config.store_trails) {
        Some(step) => format!("{on_disks}; without any host, only up to step {step}"),
        None => on_disks,
    }
}

fn hosts(cx: &Context) -> Vec<HostStatus> {
    let host = |peer: &super::fleet::Peer| {
        let (info, roster) = (peer.info(), peer.roster.clone().unwrap_or_default());
        let crew = cx.record.membership.crew(info.id);
        let state = |serial| match crew.is_some_and(|crew| crew.members.iter().any(|member| member.serial == serial)) {
            _ if cx.since(peer.heard) > ms(1_000) || peer.beat.silent.iter().any(|silent| silent.0 == serial) => {
                WorkerState::Silent
            }
            _ if roster.resting.iter().any(|resting| resting.0 == serial) => WorkerState::Resting,
            true if peer.beat.attempt != cx.record.attempt || peer.beat.busy.contains(&serial) => {
                WorkerState::Computing
            }
            true => WorkerState::Waiting,
            false if roster.candidates.iter().any(|candidate| candidate.serial == serial) => WorkerState::Spare,
            false => WorkerState::Learning,
        };
        HostStatus {
            id: info.id.to_string(),
            name: info.name.clone(),
            address: info.address.clone(),
            silent_ms: cx.since(peer.heard).as_millis() as u64,
            disk_failing: peer.beat.disk_failing,
            workers: roster
                .alive
                .iter()
                .map(|&serial| (WorkerId { host: info.id, serial }.to_string(), state(serial)))
                .collect(),
        }
    };
    cx.fleet.iter().map(host).collect()
}

//! Why the job isn't moving, and the rest of what an operator is shown.

use std::collections::BTreeSet;
use std::time::Duration;

use super::view::{LeaderView, RoleView, View};
use crate::clock::ms;
use crate::commit::Witnesses;
use crate::coordinator::Context;
use crate::coordinator::durability::kept::scrub::remembered_faults;
use crate::coordinator::durability::replication::lone_disk;
use crate::coordinator::durability::{Protection, do_all_disks_fail, retention, why_unprotected};
use crate::coordinator::ending::finish;
use crate::coordinator::integrity::{changed_state, tie};
use crate::coordinator::membership::{admission, rollout, vacancy};
use crate::coordinator::shared::members;
use crate::coordinator::shared::moving;
use crate::coordinator::shared::names::some_of;
use crate::coordinator::shared::quorum::fatal_losses;
use crate::message::{Awaited, Holdup, Stage, ToHost};
use crate::mismatch::spans;
use crate::status::{HostStatus, NetworkCounts, Phase, Status, WorkerState};
use crate::transfer::Flow;
use crate::{HostId, Rank, Step, WorkerId};

pub fn status(cx: &Context, view: &View) -> Status {
    let job = &cx.job;
    let leader = view.leader();
    let holdup = holdup(cx, view);
    let protection = Protection::of(cx);
    let hosts = leader.map(|leader| hosts(cx, leader)).unwrap_or_default();
    let workers = hosts.iter().flat_map(|host| &host.workers);
    let learners = workers.filter(|(_, state)| matches!(state, WorkerState::Learning | WorkerState::Spare));
    let committed = job.commit.confirmed.max(leader.and(cx.committed.state())).unwrap_or_default();
    let samples = job.commit.samples_after(committed).or_else(|| cx.committed.samples_after(committed));
    // The ledger names a snapshot a moment before it is committed and `instep export` can have it.
    let snapshot = leader.and(cx.committed.snapshot.as_ref()).or(job.commit.snapshot.as_ref());
    let is_exchanging = cx.fleet.iter().any(|peer| peer.beat.stage == Stage::Network);
    // A standby hears of no commit.
    let age_ms = |age: Duration| if view.has_office() { age.as_millis() as u64 } else { 0 };
    Status {
        job: job.job.map(|job| job.to_string()),
        generation: job.commit.id.generation,
        store: job.commit.store.clone(),
        committed,
        agreed: job.agreed,
        recovering: job.recovering,
        epoch: job.epoch(),
        term: job.term,
        members: job.membership.workers().map(|worker| worker.to_string()).collect(),
        learners: learners.map(|(worker, _)| worker.clone()).collect(),
        leader: view.leader_address(cx),
        leading: view.has_office(),
        page: None,
        since_commit_ms: age_ms(cx.ages.since_commit()),
        since_step_ms: leader.map_or(0, |leader| cx.since(leader.timing.last_agreed).as_millis() as u64),
        data_lost: holdup.as_ref().is_some_and(|holdup| holdup.data_lost),
        awaited: holdup.as_ref().map(|holdup| holdup.awaited),
        waiting_for: holdup.map(|holdup| holdup.reason),
        warnings: leader.map(|leader| super::warnings::warnings(cx, leader)).unwrap_or_default(),
        survives: survives(cx, protection),
        copies: protection.copies,
        stored: protection.stored,
        finished: finish::has_finished(cx) && !finish::is_stopped_early(&cx.job),
        stopped: finish::has_stopped(cx),
        phase: match leader.and_then(|leader| leader.negotiation) {
            None => Phase::Idle,
            Some(_) if committed < job.agreed && job.step(job.agreed).is_some_and(|it| it.finishes.commit) => {
                Phase::Commit
            }
            Some(negotiation) if negotiation.is_sealed() => Phase::Commit,
            Some(negotiation) if negotiation.has_rounds(is_exchanging) => Phase::Round,
            Some(_) => Phase::Compute,
        },
        saving: leader.map(|leader| leader.durability.saving(cx)),
        snapshotting: leader.is_some_and(|leader| leader.snapshots.is_taking()),
        snapshot: snapshot.map(|snapshot| snapshot.step),
        kept: kept_steps(cx, leader),
        missed: cx.job.commit.kept.missed().to_vec(),
        failed_snapshots: leader.map_or(0, |leader| leader.snapshots.failures),
        snapshot_failure: leader.and_then(|leader| {
            let room = leader.durability.room_holdup(cx).map(|room| format!("; it waits for {room}"));
            Some(leader.snapshots.last_failure.clone()? + &room.unwrap_or_default())
        }),
        samples: samples.unwrap_or_default(),
        mismatches: leader.map_or(0, |leader| leader.culprits.total()),
        last_mismatch: leader.and_then(|leader| leader.culprits.last(cx.now)),
        min_workers: job.limits.min_workers,
        max_workers: Some(job.limits.max_workers).filter(|most| *most != u32::MAX),
        hosts,
        rollout: leader.and_then(|_| rollout::status(cx)),
        refused: cx.refusals.recent(cx.now),
        epochs: job.history.iter().cloned().collect(),
        removals: view.removals.recent(cx.now),
        removals_by_cause: view.removals.by_cause.clone(),
        scalars: leader.map(|leader| leader.timing.scalars.recent(&job.history)).unwrap_or_default(),
        commit_lag_ms: age_ms(cx.ages.commit_lag()),
        save_interval_ms: cx.usual_save_interval().unwrap_or_default().as_millis() as u64,
        network: NetworkCounts::default(),
        steps: leader.iter().flat_map(|leader| leader.timing.steps.iter().cloned()).collect(),
    }
}

fn kept_steps(cx: &Context, leader: Option<&LeaderView>) -> Vec<Step> {
    let record = if leader.is_some() && cx.committed.snapshot.is_some() { &cx.committed } else { &cx.job.commit };
    let damaged = leader.map(|leader| leader.durability.all_damaged_kept_steps(cx)).unwrap_or_default();
    // Only a leader knows whether such damage has been repaired since.
    let sound = record.kept.iter().filter(|kept| leader.is_some() || remembered_faults(cx, kept).is_empty());
    sound.map(|kept| kept.step).filter(|step| !damaged.contains(step)).collect()
}

/// What the job is waiting for, unless it has only just committed a step.
pub fn holdup(cx: &Context, view: &View) -> Option<Holdup> {
    if let Some(why) = view.append_refusal {
        return Some(Awaited::Ledger.said_as(format!("the ledger: {why}")));
    }
    if view.is_ledger_silent {
        let hint = if cx.config.shared_ledger { "; is a majority of etcd up?" } else { "; is its disk full?" };
        return Some(Awaited::Ledger.said_as(format!("the ledger, which doesn't answer{hint}")));
    }
    match &view.role {
        RoleView::Recovering(recovery) if let Some(reason) = recovery.wrong_store_holdup(cx) => {
            Some(Awaited::StoreFlag.said_as(reason))
        }
        RoleView::Recovering(_) if let Some(reason) = retention::holdup(cx) => Some(Awaited::Room.said_as(reason)),
        RoleView::Recovering(_) if let Some(reason) = moving::store_holdup(cx, |_| true) => {
            Some(Awaited::Store.said_as(reason))
        }
        RoleView::Recovering(recovery) => Some(recovery.holdup.clone()),
        RoleView::Leading(_) if let Some(reason) = cx.migration.holdup(cx) => Some(Awaited::Migration.said_as(reason)),
        RoleView::Leading(leader)
            if cx.job.has_ended()
                && let Some(reason) = leader.durability.successor_holdup(cx) =>
        {
            Some(Awaited::SignOfLife.said_as(reason))
        }
        RoleView::Leading(_) if !finish::needs_its_hosts(cx) => None,
        RoleView::Leading(leader) if let Some(reason) = tie::describe_doubts(cx) => {
            let data_lost = leader.failed_downloads.holdup(cx).is_some_and(|holdup| holdup.data_lost);
            Some(Holdup { awaited: Awaited::Arbiter, reason, data_lost })
        }
        // Another worker may be downloading what it is about to replay.
        RoleView::Leading(leader)
            if let Some(holdup) = leader.replays.holdup(cx)
                && !moving::is_any_learner_downloading(cx) =>
        {
            Some(holdup)
        }
        // The state is saved again, and this wait ends by itself. `instep recover` would only begin it anew.
        RoleView::Leading(leader)
            if leader.snapshots.is_withheld
                && let Some(holdup) =
                    leader.result_hashes.holdup(cx).filter(|it| it.awaited == Awaited::HashReports) =>
        {
            Some(holdup)
        }
        // The saved data is missing, but no step need be given up.
        RoleView::Leading(leader) if leader.result_hashes.is_unaccepted_state_here(cx) => awaited(cx, leader),
        RoleView::Leading(leader) => match leader.failed_downloads.holdup(cx).filter(|_| !members::has_state(cx)) {
            Some(holdup) => Some(holdup),
            None if are_all_lost(cx, leader) => Some(Holdup {
                awaited: Awaited::SavedData,
                reason: format!(
                    "a host or a store that holds step {}: none of the hosts that committed it is here.{} If they \
                             are gone, run `instep recover`",
                    cx.committed.step,
                    moving::way_to_old_store(&cx.job.commit)
                ),
                data_lost: true,
            }),
            None => awaited(cx, leader),
        },
        RoleView::Standby => None,
    }
}

/// Hosts are here, but none has the state, and none is among the last that committed a step.
pub(super) fn are_all_lost(cx: &Context, leader: &LeaderView) -> bool {
    let has_hosts = cx.fleet.heard(cx.now).next().is_some();
    let is_present = |set: &Witnesses| cx.fleet.heard(cx.now).any(|peer| set.contains(&peer.info().id.disk));
    let is_away = leader.durability.missing_witnesses().is_some_and(|set| !is_present(set));
    let is_restoring = || leader.failed_downloads.is_any_moving(cx);
    is_away && has_hosts && !is_restoring() && cx.job.commit.snapshot.is_some() && !members::has_state(cx)
}

fn awaited(cx: &Context, leader: &LeaderView) -> Option<Holdup> {
    let job = &cx.job;
    let is_behind = cx.ages.commit_lag() >= ms(2_000);
    let is_stalled = is_behind || cx.since(leader.timing.last_agreed) >= ms(500) || leader.durability.pauses_steps();
    let saving = is_stalled.then(|| leader.durability.holdup(cx)).flatten();
    if job.commit.snapshot.is_none() && (leader.snapshots.is_taking() || leader.snapshots.failures > 0) {
        let place = if cx.config.store.is_some() { "the store" } else { "a host's disk" };
        let cause = saving.map(|holdup| holdup.reason).or_else(|| cx.store_access_trouble());
        let detail = cause.map(|reason| format!("; that waits for {reason}"));
        return Some(Awaited::Snapshot.said_as(format!(
            "the first snapshot, to be saved to {place}{}",
            detail.unwrap_or_else(|| moving::writes(cx))
        )));
    }
    if let Some(reason) = vacancy::describe(cx) {
        return Some(Awaited::Voter.said_as(reason));
    }
    if let Some(holdup) = leader.result_hashes.holdup(cx) {
        return Some(holdup);
    }
    if let Some(saving) = saving {
        // One more copy would not be enough for another step.
        let lacks_workers = present_workers(cx) < job.min_members() && !job.is_over();
        let is_both = lacks_workers && !job.finished && !job.can_step() && lone_disk::Wait::of(cx).is_some();
        let both = || Awaited::Workers.said_as(format!("{}; and for {}", awaited_workers(cx, leader), saving.reason));
        return Some(if is_both { both() } else { saving });
    }
    if let Some(reason) = leader.durability.verification().holdup(cx) {
        return Some(Awaited::Store.said_as(reason));
    }
    if let Some(wait) = leader.result_hashes.awaited_opinion(cx) {
        return Some(Awaited::SecondHash.said_as(wait.describe(cx)));
    }
    if let Some(worker) = leader.result_hashes.awaited_reader(job) {
        return Some(Awaited::TrialRead.said_as(format!(
            "{} to read the saved data, since only its worker has hashed the result of step {} and must replay it{}",
            cx.fleet.name(worker.host),
            job.agreed,
            leader.failed_downloads.describe_downloads(cx)
        )));
    }
    if changed_state::is_blocking(cx) && !job.is_over() {
        return Some(Awaited::Operator.said_as(changed_state::describe(cx)));
    }
    // Members that were lost between two loops must be replaced.
    let is_lost_between_loops = !job.closed && job.membership.is_empty();
    if (finish::is_at_an_end(cx) && !is_lost_between_loops) || job.is_over() {
        return None;
    }
    if is_stalled && leader.snapshots.needs_remaining_room(cx) {
        return Some(Awaited::Snapshot.said_as(format!(
            "a snapshot, to free the log: the hosts' disks have no room for more{}",
            moving::writes(cx)
        )));
    }
    if is_stalled && let Some(step) = leader.snapshots.awaited_for_keeping(cx) {
        let failure = leader.snapshots.last_failure.as_ref().map(|why| {
            format!(". The last was given up: {why}. To go on without it, start the coordinator with --keep-every 0")
        });
        let detail = failure.unwrap_or_else(|| moving::writes(cx));
        return Some(Awaited::Snapshot.said_as(format!("a snapshot of step {step}, to keep it{detail}")));
    }
    let Some(negotiation) = &leader.negotiation else {
        // The job has not stopped while its last step is still being committed.
        if !is_stalled && cx.committed.step < job.agreed {
            return None;
        }
        if let Some(trouble) = cx.store_access_trouble().filter(|_| job.commit.snapshot.is_none()) {
            return Some(Awaited::Store.said_as(trouble));
        }
        let present = present_workers(cx);
        let has_founder = cx.fleet.awake(cx.now).any(|(_, roster)| roster.founder.is_some());
        if job.commit.snapshot.is_none() && present > 0 && !has_founder {
            return Some(Awaited::Workers.said_as(format!(
                "workers: {present} have joined, and a new job takes its first state from one with LOCAL_RANK 0"
            )));
        }
        return Some(Awaited::Workers.said_as(awaited_workers(cx, leader)));
    };
    if cx.since(leader.timing.last_agreed) < ms(500) {
        return None;
    }
    if negotiation.is_voted() && !members::is_short_of_hosts(cx) {
        let is_safe = Protection::of(cx).allows_commit(cx);
        let unprotected = || Awaited::Snapshot.said_as(format!("{}{}", why_unprotected(cx), moving::writes(cx)));
        return Some(if is_safe { Awaited::Ledger.said_as("the ledger, to take the step") } else { unprotected() });
    }
    let peers = || job.membership.hosts.iter().map(|crew| (crew, cx.fleet.get(crew.host.id)));
    let silent = peers().filter(|(_, peer)| peer.is_none_or(|peer| cx.since(peer.heard) > ms(500)));
    if let Some(hosts) = some_of(silent.map(|(crew, _)| &*crew.host.name)) {
        return Some(Awaited::SignOfLife.said_as(format!("a sign of life from {hosts}")));
    }
    // After the silence, since a host that falls silent in mid-round also breaks its peers' links.
    if let Some(why) = leader.retry_policy.why_broken(cx) {
        return Some(Awaited::Retry.said_as(format!("another attempt, since {why}")));
    }
    let busy: BTreeSet<WorkerId> = job.membership.hosts.iter().flat_map(|crew| members::busy(cx, crew)).collect();
    if let Some(first) = busy.first().filter(|_| !negotiation.is_sealed()) {
        let ranks = job.membership.workers().zip(0..).filter(|(worker, _)| busy.contains(worker));
        let ranks = spans(&ranks.map(|(_, rank)| Rank(rank)).collect::<Vec<_>>());
        let who = if busy.len() == 1 {
            format!("rank {ranks} ({})", job.membership.whereabouts(*first))
        } else {
            format!("ranks {ranks}")
        };
        let tensor = negotiation.awaited_tensor().and_then(|key| leader.catalogue.get(key));
        let tensor = tensor.map(|listing| format!("; others have tensor {:?} ready", listing.signature.name));
        return Some(Awaited::Compute.said_as(format!("the compute of {who}{}", tensor.unwrap_or_default())));
    }
    let exchanging = peers().filter(|(_, peer)| peer.is_some_and(|peer| peer.beat.stage == Stage::Network));
    let held = some_of(exchanging.map(|(crew, _)| &*crew.host.name));
    Some(match held {
        Some(hosts) => Awaited::Network.said_as(format!("the network, at {hosts}")),
        None => Awaited::Agreement.said_as("members to agree on their tensors"),
    })
}

/// Members and learners, on hosts that are heard.
fn present_workers(cx: &Context) -> usize {
    cx.fleet.awake(cx.now).map(|(_, roster)| roster.alive.len()).sum()
}

fn awaited_workers(cx: &Context, leader: &LeaderView) -> String {
    let (members, least) = (cx.job.membership.len(), cx.job.min_members());
    let kept_out = cx.fleet.heard(cx.now).find_map(|peer| {
        let hosts = some_of(cannot_reach(cx, leader, peer.info().id).iter().map(String::as_str))?;
        Some(format!("; {} is kept out, since it can't reach {hosts}", peer.info().name))
    });
    let kept_out = kept_out.or_else(|| {
        let pace = admission::binding_pace(cx)?;
        let others = cx.fleet.awake(cx.now).filter(|(_, roster)| roster.pace != pace);
        let hosts = some_of(others.map(|(peer, _)| &*peer.info().name))?;
        Some(format!("; {hosts} has another `global_batch`, `micro_batch` or `samples` than the job, and is kept out"))
    });
    let present = present_workers(cx);
    let hint = match present {
        1.. if present < least => format!("; start more, or run `instep resize --min-workers {present}`"),
        _ => String::new(),
    };
    format!(
        "workers: {members} of at least {least} are members, {} are on their way{}{}{hint}",
        present.saturating_sub(members),
        leader.failed_downloads.describe_downloads(cx),
        kept_out.unwrap_or_default()
    )
}

/// The names of the live hosts that this one can't exchange with or download from.
fn cannot_reach(cx: &Context, leader: &LeaderView, host: HostId) -> Vec<String> {
    let mut others = BTreeSet::from_iter(leader.retry_policy.links.obstacles(cx, leader.detector, host));
    others.extend(leader.failed_downloads.silent_sources(cx, host));
    others.into_iter().filter(|other| cx.fleet.is_heard(cx.now, *other)).map(|other| cx.fleet.name(other)).collect()
}

/// While the job goes on without a host that can't reach others, no holdup of the job tells its workers why they wait.
pub fn tell_unreachable_hosts(cx: &mut Context, leader: &LeaderView) {
    if !cx.job.can_step() || !members::has_state(cx) {
        return;
    }
    for host in cx.fleet.ids().collect::<Vec<_>>() {
        if let Some(others) = some_of(cannot_reach(cx, leader, host).iter().map(String::as_str))
            && cx.job.membership.host(host).is_none()
        {
            let reason = format!(
                "the network, since {} can't reach {others}. Each host must be able to dial the others' --listen ports",
                cx.fleet.name(host)
            );
            cx.send(host, ToHost::Holdup(Awaited::Network.said_as(reason)));
        } else if let Some(line) = cx.fleet.get(host).and_then(|peer| peer.beat.thin_line) {
            let reason = format!("the network: {} is kept out, since {line}", cx.fleet.name(host));
            cx.send(host, ToHost::Holdup(Awaited::Network.said_as(reason)));
        }
    }
}

fn survives(cx: &Context, protection: Protection) -> String {
    // After a blackout, a copy is of use only if enough hosts return to show that no later step was committed.
    let fatal = fatal_losses(&cx.job.commit.quorums.witnesses, cx.config.copies).min(protection.copies as usize);
    match protection {
        _ if cx.job.commit.snapshot.is_none() => "nothing is saved yet".into(),
        Protection { stored: true, .. } => "the loss of every host: the store has every committed step".into(),
        _ if let Some(suspect) = cx.store_health.suspect() => {
            format!("AT RISK: part of what is committed can't be read from the store: {}", suspect.error)
        }
        _ if let Some(trouble) = cx.store_calls.listing_trouble(cx.now) => {
            format!("AT RISK: what is committed can't be listed in {trouble}")
        }
        _ if cx.store_health.has_faults() => {
            "AT RISK: the store has lost part of what is committed, until a new snapshot is saved".into()
        }
        Protection { copies: 0, .. } => "no loss: part of the snapshot or log has no copy on a reachable host".into(),
        _ if do_all_disks_fail(cx) => {
            "AT RISK: every disk is full or failing. Only one that is merely full is sure to have its copies".into()
        }
        _ if fatal == 1 => "any crash or power loss, but not the loss of a disk".into(),
        _ => format!("any crash or power loss, and the loss of {} disk(s) on top", fatal - 1),
    }
}

fn hosts(cx: &Context, leader: &LeaderView) -> Vec<HostStatus> {
    let shares = cx.job.shares_by_host();
    let host = |peer: &crate::coordinator::shared::fleet::Peer| {
        let (info, roster) = (peer.info(), peer.roster.clone().unwrap_or_default());
        let crew = cx.job.membership.host(info.id);
        let state = |serial| match crew.is_some_and(|crew| crew.members.iter().any(|member| member.serial == serial)) {
            _ if cx.since(peer.heard) > ms(1_000) || peer.beat.silent.iter().any(|silent| silent.0 == serial) => {
                WorkerState::Silent
            }
            _ if roster.resting.iter().any(|resting| resting.0 == serial) => WorkerState::Resting,
            true if peer.beat.attempt != cx.job.attempt || peer.beat.busy.contains(&serial) => WorkerState::Computing,
            true => WorkerState::Waiting,
            false if roster.stalled.contains(&serial) => WorkerState::Stalled,
            false if roster.candidates.iter().any(|candidate| candidate.serial == serial) => WorkerState::Spare,
            false => WorkerState::Learning,
        };
        HostStatus {
            id: info.id.to_string(),
            name: info.name.clone(),
            address: info.address.clone(),
            zone: Some(info.zone.clone()).filter(|zone| !zone.is_empty()),
            program_version: peer.hello.program_version.clone(),
            delegate: None,
            silent_ms: cx.since(peer.heard).as_millis() as u64,
            disk_failing: peer.beat.disk_failing,
            has_notice: roster.has_notice,
            catching_up: peer.beat.catching_up.filter(|_| cx.fleet.is_heard(cx.now, info.id)),
            cannot_reach: cannot_reach(cx, leader, info.id),
            thin_line: peer.beat.thin_line,
            share: shares.get(&info.id).copied(),
            network: NetworkCounts {
                messages: peer.activity.moved()[Flow::Messages],
                handshakes: peer.activity.moved()[Flow::Handshakes],
                sent_bytes: peer.activity.moved()[Flow::Sent],
                received_bytes: peer.activity.moved()[Flow::Received],
            },
            storage: crate::status::StorageCounts {
                store_written_bytes: peer.activity.moved()[Flow::Store],
                store_read_bytes: peer.activity.moved()[Flow::StoreRead],
                disk_written_bytes: peer.activity.moved()[Flow::Disk],
            },
            workers: roster
                .alive
                .iter()
                .map(|&serial| (WorkerId { host: info.id, serial }.to_string(), state(serial)))
                .collect(),
        }
    };
    cx.fleet.iter().map(host).collect()
}

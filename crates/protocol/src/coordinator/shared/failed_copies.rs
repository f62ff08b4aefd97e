//! When a host that has no part in the steps stops counting for new copies, because it completes none.
//!
//! Its probes may pass while its fetches don't, as on a path that loses large packets, or if the address of a source leads
//! to the host itself. So it is judged by its copies alone. Once it has been [`EXCUSED_AFTER`] at work on the log or on
//! snapshots in vain, it is *excused*: it still gets orders, and nobody waits for them. It counts again when one completes.
//! Bytes that move are no stall, and time doesn't count while the fault may be a source's.

use std::time::Duration;

use super::fleet::Peer;
use crate::clock::ms;
use crate::coordinator::Context;
use crate::job_state::JobState;
use crate::message::CopyError;
use crate::piece::PieceKind;
use crate::transfer::Flow;
use crate::{HostId, Time};

const EXCUSED_AFTER: Duration = ms(10_000);
/// Longer than the pause between a failure and the next order, and than the gaps in a slow transfer.
const RECENT: Duration = ms(2_000);

/// How one host's copies of the log, or of snapshots, have gone since the last that completed.
#[derive(Clone, Copy, Debug, Default)]
struct Streak {
    in_vain: Duration,
    last_failure: Option<Time>,
}

/// The two are kept apart, since a path may pass the small parts of the log and no slice of a snapshot.
#[derive(Clone, Copy, Debug, Default)]
pub struct FailedCopies {
    log: Streak,
    snapshots: Streak,
}

impl FailedCopies {
    fn streak(&mut self, kind: PieceKind) -> &mut Streak {
        if kind == PieceKind::Shard { &mut self.log } else { &mut self.snapshots }
    }

    pub fn handle_answer(&mut self, now: Time, kind: PieceKind, error: Option<&CopyError>) {
        match error {
            // The fault that excused it is over, and the next snapshot may be a minute away.
            None if kind == PieceKind::Shard && self.log.in_vain >= EXCUSED_AFTER => *self = Self::default(),
            None => *self.streak(kind) = Streak::default(),
            Some(CopyError::Fetch(_)) => self.streak(kind).last_failure = Some(now),
            Some(CopyError::Write(_)) => {}
        }
    }
}

/// A member's links are tested by every step. But a newcomer's first may be waiting for its copy of the veterans' last.
fn is_tested_by_steps(job: &JobState, host: HostId) -> bool {
    let may_newcomers_step = job.pending.is_empty() || job.veteran_count() == 0;
    let is_tested = |worker| may_newcomers_step || !job.newcomers.contains(&worker);
    job.membership.host(host).is_some_and(|members| members.workers().any(is_tested))
}

/// Whether nobody waits for this host's copies.
pub fn is_excused(cx: &Context, peer: &Peer) -> bool {
    let FailedCopies { log, snapshots } = peer.failed_copies;
    log.in_vain.max(snapshots.in_vain) >= EXCUSED_AFTER && !is_tested_by_steps(&cx.job, peer.info().id)
}

/// The time `elapsed` has passed. `is_awaited` says whether a host has an unanswered order of this kind.
pub fn handle_tick(cx: &mut Context, kind: PieceKind, elapsed: Duration, is_awaited: impl Fn(HostId) -> bool) {
    let now = cx.now;
    let is_in_touch =
        |host| cx.fleet.is_heard(now, host) && cx.fleet.get(host).is_some_and(|it| !it.beat.misses_leader);
    if cx.config.store.is_some() || !cx.job.membership.hosts.iter().all(|crew| is_in_touch(crew.host.id)) {
        return;
    }
    let mut excused = Vec::new();
    for peer in cx.fleet.iter_mut() {
        let host = peer.info().id;
        if is_tested_by_steps(&cx.job, host) {
            *peer.failed_copies_mut() = FailedCopies::default();
            continue;
        }
        let is_moving = [Flow::Fetch, Flow::Disk].iter().any(|flow| peer.activity.has_moved_within(*flow, RECENT, now));
        let streak = peer.failed_copies_mut().streak(kind);
        let has_just_failed = streak.last_failure.is_some_and(|at| now.saturating_sub(at) < RECENT);
        if streak.in_vain < EXCUSED_AFTER && (has_just_failed || (is_awaited(host) && !is_moving)) {
            streak.in_vain += elapsed;
            excused.extend((streak.in_vain >= EXCUSED_AFTER).then(|| peer.info().name.clone()));
        }
    }
    for name in excused {
        cx.note(format!(
            "warning: {name} can't fetch from the other hosts, so its copies are not waited for. Check the addresses \
             that they advertise, and the MTU of the path"
        ));
    }
}

//! When a host that has said goodbye may exit.

use super::{finish, store_verdict};
use crate::clock::ms;
use crate::coordinator::Context;
use crate::coordinator::durability::piece_map::{Counting, lacks_a_piece};
use crate::coordinator::durability::replication::handover;
use crate::coordinator::durability::{Durability, Protection, Snapshots};
use crate::coordinator::integrity::changed_state::ChangedState;
use crate::coordinator::integrity::replays::Replays;
use crate::coordinator::shared::fleet::Peer;
use crate::coordinator::shared::moving::FailedDownloads;
use crate::departure::LINGER;
use crate::departure::{KeepReason, Verdict};
use crate::message::ToHost;
use crate::{HostId, Time};

/// The parts of the leader that may still need a departing host.
pub struct Dismissal<'a> {
    pub durability: &'a mut Durability,
    pub snapshots: &'a Snapshots,
    pub replays: &'a Replays,
    pub changed_state: &'a ChangedState,
    pub failed_downloads: &'a FailedDownloads,
}

impl Dismissal<'_> {
    /// Whether an ended job lacks a piece that nothing here can replace. No copy is ordered then, and no learner gets the state.
    fn is_handover_hopeless(&self, cx: &Context) -> bool {
        cx.job.has_ended()
            && cx.job.reserve.is_none()
            && self.snapshots.step().is_none()
            && self.failed_downloads.shows_loss(cx)
            // A disk that is here may have lost what the record says that it has.
            && (lacks_a_piece(cx, Counting::Heard) || self.failed_downloads.concerns_needed_piece(cx))
    }

    /// Lets hosts go once the job can do without their copies, and no learner is fetching.
    pub fn dismiss(self, cx: &mut Context) {
        let mut verdicts = self.durability.judge_departures(cx, self.snapshots);
        for (host, verdict) in &mut verdicts {
            if let Verdict::Hold { why: KeepReason::LastCopy, .. } = *verdict
                && self.is_handover_hopeless(cx)
            {
                *verdict = Verdict::Release(KeepReason::LastCopy);
            }
            if let Verdict::Hold { why, is_moving } = *verdict {
                cx.hold(*host, why, is_moving);
            }
        }
        let departing: Vec<_> = cx.fleet.iter().filter_map(|peer| Some((peer.info().id, peer.goodbye?))).collect();
        // On one machine the ledger goes with the host, and must first have what its replays found.
        if departing.is_empty() || self.replays.has_news(cx) {
            return;
        }
        let protection = Protection::of(cx);
        let idle = cx.job.finished || cx.job.membership.is_empty();
        // A learner that lacks what none of these hosts has gains nothing by their staying.
        let is_in_vain = self.failed_downloads.shows_loss(cx);
        let is_fetching = |peer: &Peer| peer.beat.lease.is_some() && !is_in_vain;
        let fetching = cx.fleet.awake(cx.now).any(|(peer, roster)| is_fetching(peer) || roster.is_resuming);
        let spare =
            protection.stored || if idle { !fetching } else { protection.copies > 0 && !protection.lacks_copies };
        let is_uncommitted = !cx.job.pending.is_empty() || cx.committed.state() != cx.job.commit.state();
        // A finished job's hosts have left, and no other host can commit a record in their place.
        let is_committing = is_uncommitted && !(cx.job.finished && self.durability.missing_witnesses().is_some());
        let is_committing =
            is_committing || finish::is_finished_without_members(cx) || finish::is_closed_by_a_worker(cx);
        // On one machine the leader exits with the host.
        let is_committing = is_committing || self.durability.is_snapshot_named_once();
        let is_committing = is_committing || (cx.config.embedded && self.durability.is_deleting_dropped_steps(cx));
        let is_committing = is_committing || finish::unsaved_initial_result(cx).is_some();
        let is_committing = is_committing || finish::is_deserted_without_members(cx);
        let is_committing = is_committing || cx.job.unsaved_end(&cx.committed).is_some();
        let is_committing = is_committing || self.changed_state.is_unsaved(cx);
        let writers = self.durability.writers();
        let relieved = handover::relieved_hosts(cx);
        for (host, since) in departing {
            if !self.can_store_spare(cx, host, since) {
                continue;
            }
            let keep = match verdicts.get(&host).copied().unwrap_or_default() {
                Verdict::Hold { .. } => continue,
                Verdict::Release(why) => Some(why),
                Verdict::Free => None,
            };
            let saving = self.snapshots.involves(host) || writers.contains(&host) || (idle && is_committing);
            let saving = saving || self.durability.reserve_copies.is_under_way();
            // Its roster may be the only sign that a loop has reached its end.
            let saving = saving || finish::awaits_only_silent_members(cx);
            // After a crash, a starting leader would wait for a witness that has left.
            let sets = || cx.job.commit.quorums.all().chain(cx.committed.quorums.all());
            let is_witness = (!idle || relieved.contains(&host))
                && cx.config.store.is_none()
                && sets().any(|set| set.contains(&host.disk));
            let done = spare && !saving && !is_witness && cx.job.membership.host(host).is_none();
            let held = cx.fleet.get(host).and_then(|peer| peer.held).unwrap_or_default();
            let has_lingered = cx.since(since.max(held)) > LINGER;
            // Heartbeats must have had the time to tell of learners that the last entry set fetching.
            if (done && (cx.config.embedded || cx.since(since) > ms(150))) || has_lingered {
                cx.send(host, ToHost::Dismissed { keep });
            }
        }
    }

    /// If it can't, this holds the host, or sends it away with the reason to keep its disk.
    fn can_store_spare(&self, cx: &mut Context, host: HostId, goodbye: Time) -> bool {
        // The host then lingers by its own clock, which has also run under earlier leaders.
        let may_go = cx.since(goodbye) > LINGER || self.durability.has_restoring_failed(cx);
        match store_verdict::judge(cx, self.durability, self.snapshots, host, goodbye) {
            Verdict::Free => return true,
            Verdict::Hold { why, is_moving } => cx.hold(host, why, is_moving),
            Verdict::Release(why) if may_go => cx.send(host, ToHost::Dismissed { keep: Some(why) }),
            Verdict::Release(_) => {}
        }
        false
    }
}

//! Members that have left their loops early, as by `break`, while all others stay in their own code.
//!
//! The others may hang, or may only be evaluating. Those who have left need not wait to learn which.
//!
//! | after | what happens |
//! | --- | --- |
//! | [`Liveness::wait_at_end`] | those who have left try once to save a snapshot, and are then let go. The others stay members |
//! | half of a `timeout`, if at least half have left and no other has come back | the job is deserted. Others that hold a step open are removed first |
//!
//! A fleet without a store does neither. The hosts that would exit have copies that only the others' loops can replace, so
//! those who have left stay, by the rules in [`super::liveness`].

use std::collections::BTreeSet;
use std::time::Duration;

use super::Context;
use super::durability::Snapshots;
use super::finish;
use super::liveness::{self, Census, Liveness};
use crate::membership::Proposal;
use crate::message::ToHost;
use crate::record::{Body, Dispute};
use crate::{AttemptId, Time, WorkerId};

/// The leader's view of members that have left early.
#[derive(Clone, Debug, Default)]
pub struct EarlyLeavers {
    waiting_since: Option<Time>,
    has_tried_snapshot: bool,
    desertion: Option<Desertion>,
}

/// At least half of the members have left, and have been let go.
#[derive(Clone, Debug)]
struct Desertion {
    /// The attempt whose result they left with.
    after: AttemptId,
    since: Time,
    /// How long the others have to come back.
    wait: Duration,
    others: BTreeSet<WorkerId>,
}

impl EarlyLeavers {
    /// The entry that is due, if any. `is_hash_known` says whether the newest result has a confirmed hash.
    pub fn decide(
        &mut self,
        cx: &mut Context,
        census: Census,
        snapshots: &mut Snapshots,
        is_hash_known: bool,
    ) -> Option<Body> {
        let leavers = waiting_leavers(cx, census);
        if leavers.is_empty() {
            (self.waiting_since, self.has_tried_snapshot) = (None, false);
            return self.conclude_desertion(cx);
        }
        let since = *self.waiting_since.get_or_insert(cx.now);
        let is_saving = snapshots.is_taking() || cx.record.commit.snapshot_id() != cx.committed.snapshot_id();
        if cx.since(since) < Liveness::wait_at_end(cx) || is_saving {
            return None;
        }
        let is_saved = cx.committed.snapshot.as_ref().is_some_and(|snapshot| snapshot.step == cx.record.agreed);
        // A single worker may have drifted in that very step, and one that has left its loop can't replay it.
        let is_provable = is_hash_known || leavers.len() >= 2;
        if !is_saved && is_provable && !std::mem::replace(&mut self.has_tried_snapshot, true) {
            snapshots.order_from_leavers(cx, &leavers);
            return None;
        }
        if !is_saved {
            cx.note(format!(
                "warning: members leave without a snapshot of step {}, while the others are still in their loops. The log \
                 has every step. To save one, run the job again",
                cx.record.agreed
            ));
        }
        let membership = &cx.record.membership;
        if 2 * leavers.len() >= membership.len() {
            let timeout = cx.fleet.awake(cx.now).filter_map(|(_, roster)| roster.timeout_of_leavers).min();
            let others = membership.workers().filter(|worker| !leavers.contains(worker)).collect();
            self.desertion = timeout.map(|it| Desertion { after: cx.record.last_agreed, since, wait: it / 2, others });
        }
        // The others may leave at the top of their next step, which a job below `--min-workers` would never offer them.
        cx.send_to_members(ToHost::TakeOffer(cx.record.attempt));
        let reason = format!("{} left, while the others were still in their loops", leavers.len());
        Some(Body::Propose(Proposal { changes: cx.record.epoch(), leave: leavers, reason, ..Proposal::default() }))
    }

    fn conclude_desertion(&mut self, cx: &Context) -> Option<Body> {
        let record = &cx.record;
        self.desertion.take_if(|it| it.after != record.last_agreed || record.has_ended() || record.is_over());
        let desertion = self.desertion.as_ref().filter(|it| cx.since(it.since) >= it.wait)?;
        let mut proposal = Proposal { changes: record.epoch(), ..Proposal::default() };
        for crew in &record.membership.crews {
            let roster = cx.fleet.get(crew.host.id).and_then(|peer| peer.roster.as_ref());
            for worker in crew.workers().filter(|worker| desertion.others.contains(worker)) {
                let is_away = liveness::busy(cx, crew).any(|busy| busy == worker)
                    || roster.is_some_and(|roster| roster.away.contains(&worker.serial));
                if !is_away {
                    self.desertion = None;
                    return None;
                }
                let (whereabouts, waited) =
                    (record.membership.whereabouts(worker), cx.since(desertion.since).as_secs());
                proposal.because(format!("{whereabouts} was still in its loop {waited} s after the others had left"));
                proposal.leave.insert(worker);
            }
        }
        if record.can_step() && !proposal.is_empty() {
            return Some(Body::Propose(proposal));
        }
        self.desertion = None;
        (!record.can_step()).then_some(Body::Deserted)
    }
}

/// The members that have left early, if only members that are in their own code keep them from being let go.
fn waiting_leavers(cx: &Context, census: Census) -> BTreeSet<WorkerId> {
    let record = &cx.record;
    let resting = || record.membership.crews.iter().flat_map(|crew| liveness::resting(cx, crew));
    let are_waiting = (1..record.membership.len()).contains(&census.resting)
        && (record.commit.store.is_some() || cx.config.embedded)
        && !record.finished
        && record.dispute == Dispute::None
        && cx.committed.step >= record.agreed
        && finish::is_deserted_by(cx, resting().map(|(_, rest)| rest));
    if are_waiting { resting().map(|(worker, _)| worker).collect() } else { BTreeSet::new() }
}

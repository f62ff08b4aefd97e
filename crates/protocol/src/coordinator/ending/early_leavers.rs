//! Members that have left their loops early, as by `break`, while all others stay in their own code.
//!
//! The others may hang, or may only be evaluating. Those who have left need not wait to learn which.
//!
//! | after | what happens |
//! | --- | --- |
//! | [`wait_at_end`] | those who have left try once to save a snapshot, and are then let go. The others stay members |
//! | half of a `timeout`, if at least half of the voters have left and no other has come back | the job is deserted. Others that hold a step open are removed first |
//!
//! A fleet without a store does neither. The hosts that would exit have copies that only the others' loops can replace, so
//! those who have left stay, by the rules in [`crate::coordinator::membership::failure_detector`].

use std::collections::BTreeSet;
use std::time::Duration;

use super::finish;
use crate::clock::ms;
use crate::coordinator::Context;
use crate::coordinator::durability::Snapshots;
use crate::coordinator::shared::lateness::wait_at_end;
use crate::coordinator::shared::members;
use crate::coordinator::shared::members::Census;
use crate::electorate::Electorate;
use crate::job_state::{Body, Dispute};
use crate::membership::{HostMembers, Proposal};
use crate::message::{Rest, ToHost};
use crate::removal::RemovalCause;
use crate::{AttemptId, Time, WorkerId};

/// A member has come back once it has been out of its own code for this long.
const SURELY_BACK: Duration = ms(3_000);

/// The leader's view of members that have left early.
#[derive(Clone, Debug, Default)]
pub struct EarlyLeavers {
    waiting_since: Option<Time>,
    has_tried_snapshot: bool,
    desertion: Option<Desertion>,
}

/// At least half of the voters have left, and have been let go.
#[derive(Clone, Debug)]
struct Desertion {
    /// The attempt whose result they left with.
    after: AttemptId,
    since: Time,
    /// How long the others have to come back.
    wait: Duration,
    others: BTreeSet<WorkerId>,
    /// Since when one of the others has been out of its own code.
    back_since: Option<Time>,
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
        let is_saving = snapshots.is_taking() || cx.job.commit.snapshot_id() != cx.committed.snapshot_id();
        if cx.since(since) < wait_at_end(cx) || is_saving {
            return None;
        }
        let is_saved = cx.committed.snapshot.as_ref().is_some_and(|snapshot| snapshot.step == cx.job.agreed);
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
                cx.job.agreed
            ));
        }
        let membership = &cx.job.membership;
        if Electorate::of(&cx.job).is_half(leavers.iter().copied()) {
            let timeout = members::heard_rosters(cx).filter_map(|roster| roster.timeout_of_leavers).min();
            let others = membership.workers().filter(|worker| !leavers.contains(worker)).collect();
            self.desertion = timeout.map(|it| Desertion {
                after: cx.job.last_agreed,
                since,
                wait: it / 2,
                others,
                back_since: None,
            });
        }
        // The others may leave at the top of their next step, which a job below `--min-workers` would never offer them.
        cx.send_to_members(ToHost::TakeOffer(cx.job.attempt));
        let reason = format!("{} left, while the others were still in their loops", leavers.len());
        let mut proposal = Proposal { changes: cx.job.epoch(), reason, ..Proposal::default() };
        proposal.remove_all(leavers, RemovalCause::Left);
        Some(Body::Propose(proposal))
    }

    fn conclude_desertion(&mut self, cx: &Context) -> Option<Body> {
        let job = &cx.job;
        self.desertion.take_if(|it| it.after != job.last_agreed || job.has_ended() || job.is_over());
        let desertion = self.desertion.as_mut()?;
        let others = || {
            let members = job.membership.hosts.iter().flat_map(|crew| crew.workers().map(move |it| (crew, it)));
            members.filter(|(_, worker)| desertion.others.contains(worker))
        };
        // One that has come back may be lost before the wait is over. A short absence from the reports shows nothing, since
        // they lag behind the ledger, and since that member may be about to leave too.
        let is_any_back = others().any(|(crew, worker)| !is_away(cx, crew, worker));
        desertion.back_since = is_any_back.then(|| desertion.back_since.unwrap_or(cx.now));
        let is_due = cx.since(desertion.since) >= desertion.wait;
        if desertion.back_since.is_some_and(|since| is_due || cx.since(since) >= SURELY_BACK) {
            self.desertion = None;
            return None;
        }
        if !is_due {
            return None;
        }
        let mut proposal = Proposal { changes: job.epoch(), ..Proposal::default() };
        for (_, worker) in others() {
            let (whereabouts, waited) = (job.membership.whereabouts(worker), cx.since(desertion.since).as_secs());
            let limit = desertion.wait.as_secs();
            proposal.because(format!(
                "{whereabouts} was still in its loop {waited} s after the others had left (limit {limit} s)"
            ));
            proposal.remove(worker, RemovalCause::Late);
        }
        if job.can_step() && !proposal.is_empty() {
            return Some(Body::Propose(proposal));
        }
        self.desertion = None;
        (!job.can_step()).then_some(Body::Deserted)
    }
}

/// Whether a member is in its own code, by its host's last reports.
fn is_away(cx: &Context, crew: &HostMembers, worker: WorkerId) -> bool {
    let roster = cx.fleet.get(crew.host.id).and_then(|peer| peer.roster.as_ref());
    members::busy(cx, crew).any(|busy| busy == worker) || roster.is_some_and(|it| it.away.contains(&worker.serial))
}

/// Lets the other members begin the step that they were offered, if this proposal takes the job below `--min-workers` by
/// removing one that has left early. That one may have exited without waiting, as it does with a changed state.
pub fn keep_offer(cx: &mut Context, proposal: &Proposal) {
    let job = &cx.job;
    let has_left = |worker: &WorkerId| {
        let roster = cx.fleet.get(worker.host).and_then(|peer| peer.roster.as_ref());
        roster
            .is_some_and(|it| it.left_by == Some(job.last_agreed) || it.resting.contains(&(worker.serial, Rest::Left)))
    };
    if job.can_step()
        && job.membership.len() < job.min_members() + proposal.leave.len()
        && proposal.leave.iter().any(has_left)
        && finish::is_deserted_by(cx, [Rest::Left].into_iter())
    {
        cx.send_to_members(ToHost::TakeOffer(cx.job.attempt));
    }
}

/// The members that have left early, if only members that are in their own code keep them from being let go.
fn waiting_leavers(cx: &Context, census: Census) -> BTreeSet<WorkerId> {
    let job = &cx.job;
    let resting = || job.membership.hosts.iter().flat_map(|crew| members::resting(cx, crew));
    let are_waiting = (1..job.membership.len()).contains(&census.resting)
        && (job.commit.store.is_some() || cx.config.embedded)
        && !job.finished
        && job.dispute == Dispute::None
        && cx.committed.step >= job.agreed
        && finish::is_deserted_by(cx, resting().map(|(_, rest)| rest));
    if are_waiting { resting().map(|(worker, _)| worker).collect() } else { BTreeSet::new() }
}

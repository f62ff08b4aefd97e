//! Members that have had a notice, and are still computing a step that others have long finished.
//!
//! A host can't tell a hung GPU call from a long step, so it kills such a worker only once the job has removed it. The other
//! detectors spare a member that the job can't do without, or that is in its first step. This one is about to go anyway.

use std::collections::BTreeMap;

use super::lateness::{LateMembers, activities, flushing, hashing_time};
use crate::coordinator::Context;
use crate::coordinator::membership::first_step::Activity;
use crate::coordinator::membership::verdict::Verdict;
use crate::coordinator::shared::lateness::lateness;
use crate::coordinator::shared::limits::AFTER_A_NOTICE;
use crate::membership::Proposal;
use crate::removal::RemovalCause;
use crate::{AttemptId, Time, WorkerId};

#[derive(Clone, Debug, Default)]
pub struct NoticedMembers {
    /// Since when each has kept another waiting, in that attempt.
    since: BTreeMap<WorkerId, (AttemptId, Time)>,
}

impl NoticedMembers {
    pub fn add_outstaying(&mut self, cx: &Context, late: &LateMembers, proposal: &mut Proposal) {
        let earlier = std::mem::take(&mut self.since);
        if !keeps_anyone_waiting(cx) || late.awaits_replay(cx) {
            return;
        }
        let computing = activities(cx).filter(|(_, activity)| *activity == Activity::Computing);
        for (worker, _) in computing.filter(|(worker, _)| has_notice(cx, *worker)) {
            let known = earlier.get(&worker).filter(|(attempt, _)| *attempt == cx.job.attempt);
            let since = known.map_or(cx.now, |(_, since)| *since);
            self.since.insert(worker, (cx.job.attempt, since));
            let limit = AFTER_A_NOTICE.max(lateness(cx)) + hashing_time(cx, worker);
            if let Some(verdict) = Verdict::of(RemovalCause::Late, cx.since(since), limit)
                && !proposal.leave.contains(&worker)
            {
                let whereabouts = cx.job.membership.whereabouts(worker);
                let what = format_args!("{whereabouts} has had a notice, and kept others waiting");
                verdict.carry_out(proposal, [worker], what);
            }
        }
    }
}

/// Members that wait for a commit look as if they were computing, and that wait has a limit of its own in [`crate::notice`].
fn keeps_anyone_waiting(cx: &Context) -> bool {
    let is_any_going = cx.fleet.iter().any(|peer| peer.roster.as_ref().is_some_and(|roster| !roster.going.is_empty()));
    is_any_going
        && activities(cx).any(|(_, activity)| activity == Activity::Waiting)
        && cx.job.membership.hosts.iter().all(|crew| flushing(cx, crew).next().is_none())
}

pub fn has_notice(cx: &Context, worker: WorkerId) -> bool {
    let roster = cx.fleet.get(worker.host).and_then(|peer| peer.roster.as_ref());
    roster.is_some_and(|roster| roster.going.contains(&worker.serial))
}

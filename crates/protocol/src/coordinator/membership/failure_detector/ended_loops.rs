//! Members whose loops have ended while others go on, and members that go on after the others' loops have ended.

use super::lateness::{LateMembers, hashing_time};
use crate::Time;
use crate::coordinator::Context;
use crate::coordinator::ending::finish;
use crate::coordinator::membership::verdict::Verdict;
use crate::coordinator::shared::lateness::wait_at_end;
use crate::coordinator::shared::members;
use crate::coordinator::shared::members::Census;
use crate::electorate::Electorate;
use crate::membership::Proposal;
use crate::message::Rest;
use crate::removal::RemovalCause;

#[derive(Clone, Debug, Default)]
pub struct EndedLoops {
    /// Since when members have waited for others to end their loops.
    ended_since: Option<Time>,
}

impl EndedLoops {
    /// Members that don't end their loops after a stop, or when others or a spare have ended theirs. No step is running
    /// that would find them late, and the last snapshot and the end of the job wait for every member.
    pub fn add_stuck_after_stop(&mut self, cx: &Context, late: &LateMembers, census: Census, proposal: &mut Proposal) {
        let job = &cx.job;
        // After a finish, the others may have begun another loop.
        let do_members_wait = census.resting > 0
            && members::resting_voters(cx).next().is_some()
            && (job.stopped || (!job.finished && is_ending(cx)));
        let do_spares_wait = census.has_ended_spare && !job.finished;
        // A loop ends only once its steps are committed.
        let do_others_wait = (do_members_wait || do_spares_wait) && cx.committed.step >= job.agreed;
        self.ended_since = do_others_wait.then(|| self.ended_since.unwrap_or(cx.now));
        let Some(waited) = self.ended_since.map(|since| cx.since(since)) else { return };
        let limit = wait_at_end(cx);
        if waited < limit || late.awaits_replay(cx) {
            return;
        }
        let end = if job.stopped { "the stop" } else { "the others had ended theirs" };
        for crew in &job.membership.hosts {
            for worker in crew.workers().filter(|worker| members::resting(cx, crew).all(|(other, _)| other != *worker))
            {
                if let Some(verdict) = Verdict::of(RemovalCause::Late, waited, limit + hashing_time(cx, worker))
                    && !proposal.leave.contains(&worker)
                {
                    let whereabouts = job.membership.whereabouts(worker);
                    verdict.carry_out(
                        proposal,
                        [worker],
                        format_args!("{whereabouts} was still in its loop after {end}"),
                    );
                }
            }
        }
    }
}

/// Whether the voters that rest should end the job without the others, who may hang or may only be evaluating.
///
/// | those who rest | when |
/// | --- | --- |
/// | at least half | at once |
/// | the same, but they would desert the job, which can end the others' loops early | after half of a `timeout` |
/// | fewer, and one has reached the end of its loop | after half of a `timeout` |
/// | fewer, who have all left early | never, since the job seems to go on |
///
/// Those who have left early are usually let go before any of these waits is over: see [`crate::coordinator::ending::early_leavers`].
fn is_ending(cx: &Context) -> bool {
    let rests = || members::resting_voters(cx).map(|(_, rest)| rest);
    let is_overdue = members::heard_rosters(cx).any(|roster| roster.is_end_overdue);
    if Electorate::of(&cx.job).is_half(members::resting_voters(cx).map(|(worker, _)| worker)) {
        is_overdue || !finish::is_deserted_by(cx, rests())
    } else {
        is_overdue && rests().any(|rest| rest == Rest::Ended)
    }
}

/// Members whose loops have ended stay while the others may be ending too, for the last snapshot.
pub fn add_resting(cx: &Context, census: Census, proposal: &mut Proposal) {
    if census.resting == 0 {
        return;
    }
    // After a finish, members that start another loop get the time to do it together.
    let job = &cx.job;
    let below_minimum = !job.can_step() && !job.is_over() && census.resting < job.membership.len();
    let in_the_way = (census.waiting > 0 || below_minimum) && !job.finished;
    for (worker, rest) in cx.job.membership.hosts.iter().flat_map(|crew| members::resting(cx, crew)) {
        let cause = if rest == Rest::Aside { RemovalCause::Aside } else { RemovalCause::Left };
        if (rest == Rest::Aside || in_the_way) && proposal.remove(worker, cause) {
            let what = if rest == Rest::Aside { "stepped aside" } else { "left" };
            proposal.because(format!("{} {what}", cx.job.membership.whereabouts(worker)));
        }
    }
}

//! When a job has finished, and when its members have only left it. See journal/end-of-a-loop.md.

use crate::Step;
use crate::commit::{CommitRecord, ResultHash};
use crate::coordinator::Context;
use crate::coordinator::durability::piece_map::{Counting, PieceMap};
use crate::coordinator::shared::fleet::GONE;
use crate::coordinator::shared::{members, stopping};
use crate::job_state::JobState;
use crate::membership::HostMembers;
use crate::message::{Rest, Roster};

/// A job is finished by its last sample, or by a member whose loop has reached its end. Members that leave before that,
/// by a notice, a `break` or `sys.exit`, leave the job to whoever comes next.
pub fn is_finished_by(job: &JobState, mut rests: impl Iterator<Item = Rest>) -> bool {
    job.cursor.is_exhausted(job.pace) || rests.any(|rest| rest == Rest::Ended)
}

/// It is also finished by a worker that reaches its end at the newest step outside the membership, as after an evaluation
/// in `aside`. That counts once the step has a snapshot, the worker has exited, and no other is about to go further.
pub fn is_finished_without_members(cx: &Context) -> bool {
    let job = &cx.job;
    let rosters = || cx.fleet.awake(cx.now).map(|(_, roster)| roster);
    // A worker that is aside or between two loops can go no further once the samples are consumed.
    let is_exhausted = job.cursor.is_exhausted(job.pace);
    !job.finished
        && job.membership.is_empty()
        && cx.committed.snapshot.as_ref().is_some_and(|snapshot| snapshot.step == job.agreed)
        && members::heard_rosters(cx).any(|roster| roster.finished_by == Some(job.last_agreed))
        && rosters().all(|roster| roster.candidates.is_empty() && (is_exhausted || roster.resting.is_empty()))
}

/// Whether such a worker has exited, and only members whose hosts are all silent keep the job from finishing.
pub fn awaits_only_silent_members(cx: &Context) -> bool {
    let job = &cx.job;
    !job.finished
        && !job.membership.is_empty()
        && job.membership.hosts.iter().all(|members| !cx.fleet.is_heard(cx.now, members.host.id))
        && members::heard_rosters(cx).any(|roster| roster.finished_by == Some(job.last_agreed))
}

/// Whether a worker has closed a finished job at its newest step, and the ledger has yet to say so.
pub fn is_closed_by_a_worker(cx: &Context) -> bool {
    let job = &cx.job;
    job.finished && !job.closed && members::heard_rosters(cx).any(|roster| roster.closed_by == Some(job.last_agreed))
}

/// What a job that has finished without a step has yet to save in its store. A later run that finds only the
/// store would otherwise take the state for that of a failed first try, and drop or refuse it.
pub fn unsaved_initial_result(cx: &Context) -> Option<ResultHash> {
    let job = &cx.job;
    // A fleet that an operator has stopped before step 1 is a first try like any other.
    let has_result = job.finished && (cx.config.embedded || !job.stopped);
    let has_finished_at_once = has_result && job.is_at_its_beginning();
    let is_unsaved = cx.committed.store.is_some() && cx.committed.result_hash.is_none();
    let snapshot = cx.committed.snapshot.as_ref().filter(|_| has_finished_at_once && is_unsaved)?;
    Some(ResultHash { attempt: job.last_agreed, hash: snapshot.state_hash })
}

/// Whether the members, which all rest, leave their loops early by their own choice, and the ledger has yet to say so.
pub fn is_deserted_by(cx: &Context, mut rests: impl Iterator<Item = Rest>) -> bool {
    let has_notice = cx.fleet.awake(cx.now).any(|(_, roster)| !roster.going.is_empty());
    !cx.job.deserted && !cx.job.is_over() && !has_notice && rests.all(|rest| rest == Rest::Left)
}

/// Members that leave their loops with a changed state, such as averaged weights, can save no snapshot, and are gone before
/// they are seen off. They have deserted the job all the same.
pub fn is_deserted_without_members(cx: &Context) -> bool {
    let job = &cx.job;
    job.membership.is_empty()
        && !job.has_ended()
        && cx.committed.step >= job.agreed
        && members::heard_rosters(cx).any(|roster| roster.left_by == Some(job.last_agreed))
        && is_deserted_by(cx, [Rest::Left].into_iter())
}

/// A joiner starts a finished or deserted job again, so it must have the last state: the hosts that could give it that may have left.
/// The roster of a host that has just woken up may be from before the end.
pub fn may_join(job: &JobState, roster: &Roster) -> bool {
    !job.has_ended() || roster.finished_at == Some(job.agreed)
}

/// Whether the members have reached the end of a loop, and no worker is ready to go further.
pub fn is_at_an_end(cx: &Context) -> bool {
    cx.job.finished
        && !members::has_member_in_a_loop(cx)
        && cx.fleet.awake(cx.now).all(|(_, roster)| roster.candidates.is_empty())
}

/// Whether the members have ended the job, by themselves or on a stop. While samples are left, another loop may follow, until a worker has closed
/// the job and the members have gone.
pub fn has_finished(cx: &Context) -> bool {
    (cx.job.finished && cx.job.is_over()) || (cx.job.closed && is_at_an_end(cx) && are_members_gone(cx))
}

/// Whether an operator's stop has taken effect: the members have ended their loops, or there are none.
pub fn has_stopped(cx: &Context) -> bool {
    let is_in_force = stopping::in_force(cx, cx.job.stops).is_stopped();
    is_stopped_early(&cx.job) && is_in_force && have_loops_ended(cx)
}

/// Whether a stopped job's members have ended their loops or are gone, so that a resume finds none halfway out.
pub fn have_loops_ended(cx: &Context) -> bool {
    cx.job.finished || are_members_gone(cx)
}

/// Whether the newest step is the last of this run.
pub fn is_no_step_coming(cx: &Context) -> bool {
    cx.job.is_over() || (cx.job.closed && is_at_an_end(cx)) || (cx.job.deserted && cx.job.membership.is_empty())
}

/// If all members are silent, none is removed, since nobody waits for them.
fn are_members_gone(cx: &Context) -> bool {
    let is_gone = |crew: &HostMembers| cx.fleet.get(crew.host.id).is_none_or(|peer| cx.since(peer.heard) >= GONE);
    cx.job.membership.hosts.iter().all(is_gone)
}

/// Whether an operator has stopped the job before its program or its samples came to an end.
pub fn is_stopped_early(job: &JobState) -> bool {
    job.stopped && !job.closed && !job.cursor.is_exhausted(job.pace)
}

/// The step of the job's result, if the job has finished or was stopped, or its members have left it.
pub fn last_step(cx: &Context, committed: &CommitRecord) -> Option<Step> {
    if has_finished(cx) || (cx.job.deserted && cx.job.membership.is_empty()) {
        return Some(cx.job.agreed);
    }
    (cx.job.stopped || committed.is_of_an_end()).then_some(committed.step)
}

/// A job that has finished waits for nothing when its hosts take their disks away, until a worker wants further steps.
/// While they are all here, a state that can't be fetched is missing as in any other job.
pub fn needs_its_hosts(cx: &Context) -> bool {
    let is_resumed = || !is_at_an_end(cx) || cx.fleet.awake(cx.now).any(|(_, roster)| roster.is_resuming);
    !cx.job.has_left_state_on_hosts() || is_resumed() || is_state_here(cx)
}

/// Whether the job has ended without a store, and every disk that should have its state is here. A worker that can't fetch
/// the state then has not merely missed the end: the state is lost or out of reach.
pub fn is_state_here(cx: &Context) -> bool {
    let commit = &cx.job.commit;
    cx.job.has_ended() && commit.store.is_none() && PieceMap::of(cx, Counting::Heard).has_every_copy(commit)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn members_that_leave_do_not_finish_a_job_with_samples_left() {
        let is_finished = |limit, rests: [Rest; 2]| {
            let mut record = JobState::default();
            (record.cursor.next, record.pace.limit) = (10, limit);
            is_finished_by(&record, rests.into_iter())
        };
        assert!(!is_finished(None, [Rest::Left; 2]) && !is_finished(Some(11), [Rest::Left; 2]));
        assert!(is_finished(Some(10), [Rest::Left; 2]) && is_finished(Some(11), [Rest::Left, Rest::Ended]));
    }
}

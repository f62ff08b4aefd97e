//! Members that hold up the snapshot which alone can commit the [unlogged steps](crate::job_state::JobState::newest_unlogged).
//!
//! With a log, a hung member is late in the next step, or a joiner replays the log and takes its place. Without one, the other
//! members may be in a flush that waits for this snapshot, and a joiner can't become ready. So no other detector would find it.

use std::time::Duration;

use super::lateness::overdue_after;
use crate::WorkerId;
use crate::coordinator::Context;
use crate::coordinator::membership::verdict::Verdict;
use crate::coordinator::shared::members::Census;
use crate::membership::Proposal;
use crate::removal::RemovalCause;

/// Removes those of the `unanswering` workers that are members, if no step has been agreed for the time `idle`.
pub fn remove_unanswering(
    cx: &Context,
    census: Census,
    idle: Duration,
    unanswering: impl Iterator<Item = WorkerId>,
) -> Option<Proposal> {
    let verdict = || Verdict::of(RemovalCause::Late, idle, overdue_after(cx));
    if verdict().is_none() || census.is_excused || !cx.job.has_unlogged_steps() || !does_anybody_wait(cx) {
        return None;
    }
    let mut proposal = Proposal { changes: cx.job.epoch(), ..Proposal::default() };
    for worker in unanswering.filter(|worker| cx.job.membership.contains(*worker)) {
        let whereabouts = cx.job.membership.whereabouts(worker);
        verdict()?.carry_out(&mut proposal, [worker], format_args!("{whereabouts} held up the snapshot"));
    }
    (!proposal.is_empty()).then_some(proposal)
}

/// Whether a worker is in a flush, or a learner has the committed state and can get no further.
fn does_anybody_wait(cx: &Context) -> bool {
    cx.fleet.awake(cx.now).any(|(peer, roster)| {
        !peer.beat.flushing.is_empty() || (roster.coming > 0 && peer.beat.applied >= Some(cx.job.commit.step))
    })
}

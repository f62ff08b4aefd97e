//! Removing the members whose states are wrong or in doubt, and telling each why.

use crate::WorkerId;
use crate::coordinator::Context;
use crate::job_state::{Body, Cause, JobState};
use crate::membership::Proposal;
use crate::message::ToHost;
use crate::removal::RemovalCause;

/// No hash has a majority, so all of these workers load the state anew.
pub fn reload_all(cx: &mut Context, hashes: &[(WorkerId, u64)]) -> Proposal {
    let step = cx.job.agreed;
    let mut proposal = Proposal { changes: cx.job.epoch(), ..Proposal::default() };
    for &(worker, hash) in hashes {
        let place = cx.job.membership.whereabouts(worker);
        proposal.because(format!("a replay must show whether the state of {worker} ({place}) has drifted"));
        proposal.remove(worker, RemovalCause::Tie);
        cx.send(worker.host, ToHost::Tied { serial: worker.serial, step, hash });
    }
    proposal
}

/// The entry that removes tied members. It keeps their dispute open, which a loss of members would turn into a contest.
pub fn order_replay(removal: Proposal, job: &JobState) -> Body {
    match job.contest {
        Some(_) => Body::Retry { cause: Cause::Dispute, proposal: Some(removal) },
        None => Body::Propose(removal),
    }
}

/// These workers' loops have changed the state, so they get an error.
pub fn refuse_changes(cx: &mut Context, culprits: &[WorkerId]) -> Proposal {
    let mut proposal = Proposal { changes: cx.job.epoch(), ..Proposal::default() };
    for &worker in culprits {
        proposal.remove(worker, RemovalCause::Misbehaved);
        proposal.because(format!("{} has changed the state outside `apply`", cx.job.membership.whereabouts(worker)));
        cx.send(worker.host, ToHost::StateChanged(vec![worker.serial]));
    }
    proposal
}

/// These workers were outvoted, and load the state anew.
pub fn heal(cx: &mut Context, drifted: &[WorkerId]) -> Proposal {
    let mut proposal = Proposal { changes: cx.job.epoch(), ..Proposal::default() };
    for &worker in drifted {
        proposal.remove(worker, RemovalCause::Drift);
        proposal.because(format!("the state of {worker} ({}) has drifted", cx.job.membership.whereabouts(worker)));
        cx.send(worker.host, ToHost::Heal(vec![worker.serial]));
    }
    proposal
}

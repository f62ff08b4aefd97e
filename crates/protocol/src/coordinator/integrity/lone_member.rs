//! A joiner can't replay the steps of a member that was [left alone](crate::job_state::JobState::alone_since). Either may be
//! wrong, so the member replays them too. The joiner has just read all that this takes, twice.
//!
//! A member that gets its own hashes again goes on, and a host makes it replay only once. One that doesn't fails like the
//! joiner, and [`super::replays`] has the job wait at the last step that can be replayed.

use std::collections::BTreeSet;

use crate::coordinator::Context;
use crate::membership::Proposal;
use crate::message::ToHost;
use crate::removal::RemovalCause;
use crate::{DiskId, HostId, Step, WorkerId};

#[derive(Clone, Debug, Default)]
pub struct LoneMember {
    /// The first of the steps that it has taken alone, and the disks of the hosts whose replays have failed since.
    objectors: (Option<Step>, BTreeSet<DiskId>),
    /// The member that is to replay, unless another has taken its place meanwhile.
    suspect: Option<WorkerId>,
}

impl LoneMember {
    pub fn handle_failed_replays(&mut self, cx: &Context, host: HostId) {
        let since = cx.job.alone_since();
        if self.objectors.0 != since {
            *self = Self { objectors: (since, BTreeSet::new()), suspect: None };
        }
        let has_lone_steps = since.is_some_and(|first| first <= cx.job.agreed) && cx.job.veteran_count() == 1;
        if has_lone_steps && self.objectors.1.insert(host.disk) {
            self.suspect = cx.job.membership.workers().next();
        }
    }

    /// The member's removal, if it is to replay. It can't while its newest steps are in no log.
    pub fn decide(&mut self, cx: &mut Context) -> Option<Proposal> {
        if cx.job.has_unlogged_steps() {
            return None;
        }
        let worker = self.suspect.take().filter(|it| cx.job.membership.workers().eq([*it]))?;
        let mut proposal = Proposal { changes: cx.job.epoch(), ..Proposal::default() };
        let place = cx.job.membership.whereabouts(worker);
        proposal.because(format!("a joiner can't replay the steps of {worker} ({place}), so that replays them itself"));
        proposal.remove(worker, RemovalCause::Tie);
        cx.send(worker.host, ToHost::Replay(worker.serial));
        Some(proposal)
    }
}

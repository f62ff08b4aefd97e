//! A log that can't be replayed: workers load the snapshot, apply the steps, and don't get the saved hashes.
//!
//! The workers that find this are given up, and their hosts exit. So the ledger is told how far they got, and `status`
//! and `instep recover` go by that.
//!
//! | the leader sees | the ledger's limit |
//! | --- | --- |
//! | a member with the state, or a learner that has caught up | is removed |
//! | more hosts whose replays have failed than hosts that are still trying | is the furthest that any has got |
//! | anything else | stays as it is |
//!
//! One error of `apply` may be an interrupt. It counts once another run of a host, on any disk, has had one at the same step.

use std::collections::BTreeMap;

use crate::coordinator::Context;
use crate::coordinator::shared::members;
use crate::job_state::Body;
use crate::loss::ReplayLimit;
use crate::message::{Awaited, Holdup, Roster};
use crate::{DiskId, HostId};

/// The replays that have failed in this term.
#[derive(Clone, Debug, Default)]
pub struct Replays {
    /// By disk, so that a host in a crash loop is known again.
    failed: BTreeMap<DiskId, ReplayLimit>,
    /// The last error of `apply` that each disk's host has reported.
    errors: BTreeMap<DiskId, (HostId, ReplayLimit)>,
    /// Those that have yet to be compared with the ledger's.
    new_errors: Vec<(HostId, ReplayLimit)>,
}

impl Replays {
    pub fn handle_roster(&mut self, host: HostId, roster: &Roster) {
        if let Some(limit) = roster.replay_limit {
            self.failed.insert(host.disk, limit);
        }
        if let Some(error) = roster.failed_replay.map(|limit| (host, limit))
            && self.errors.insert(host.disk, error) != Some(error)
        {
            self.new_errors.push(error);
        }
    }

    /// Whether the ledger has yet to hear of something.
    pub fn has_news(&self, cx: &Context) -> bool {
        self.clone().decide(cx).is_some()
    }

    /// The entry that records a first error, or changes the ledger's limit, if one is due.
    pub fn decide(&mut self, cx: &Context) -> Option<Body> {
        while let Some((host, limit)) = self.new_errors.pop() {
            match cx.job.failed_replay {
                Some((other, earlier)) if earlier == limit && other != host => _ = self.failed.insert(host.disk, limit),
                Some((_, earlier)) if earlier == limit => {}
                _ => return Some(Body::FailedReplay(host, limit)),
            }
        }
        if self.failed.is_empty() && cx.job.replay_limit.is_none() {
            return None;
        }
        let has_caught_up = members::has_state(cx) || cx.fleet.awake(cx.now).any(|(_, it)| !it.candidates.is_empty());
        let holds = |limit: &ReplayLimit| !has_caught_up && limit.applies_to(&cx.job.commit);
        self.failed.retain(|_, limit| holds(limit));
        let furthest = self.failed.values().copied().max_by_key(|limit| limit.step);
        let reported = furthest.filter(|_| self.failed.len() > self.still_trying(cx));
        let limit = reported.or(cx.job.replay_limit.filter(holds));
        (limit != cx.job.replay_limit).then_some(Body::ReplayLimit(limit))
    }

    /// How many hosts have workers, and no failed replay.
    fn still_trying(&self, cx: &Context) -> usize {
        let busy = cx.fleet.awake(cx.now).filter(|(_, roster)| !roster.alive.is_empty());
        busy.filter(|(peer, _)| !self.failed.contains_key(&peer.info().id.disk)).count()
    }

    /// What the job waits for, if its log can't be replayed and no other host is trying.
    pub fn holdup(&self, cx: &Context) -> Option<Holdup> {
        let limit = cx.job.replay_limit.filter(|it| it.applies_to(&cx.job.commit) && self.still_trying(cx) == 0)?;
        Some(Holdup { awaited: Awaited::Replay, reason: describe(limit, cx), data_lost: true })
    }
}

/// What a job with this limit waits for.
pub fn describe(limit: ReplayLimit, cx: &Context) -> String {
    format!(
        "a worker that can replay steps {} to {}: none has got the saved hashes. Start one with the program, settings and \
         kind of machine that took them, or run `instep recover` to go on after step {}{}",
        limit.step.next(),
        cx.job.commit.step,
        limit.step,
        cx.job.format.way_back(),
    )
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::Step;
    use crate::commit::CommitRecord;
    use crate::membership::{HostInfo, Member};

    /// A host with one worker, which has failed after this step, or is still trying.
    fn report(cx: &mut Context, replays: &mut Replays, disk: DiskId, failed_after: Option<u64>) -> HostId {
        let host = HostInfo { id: HostId { disk, boot: 0 }, ..HostInfo::default() };
        cx.connect(host.clone());
        let replay_limit = failed_after.map(|step| ReplayLimit::new(&cx.job.commit, Step(step)));
        let roster = Roster { alive: [1].into(), replay_limit, ..Roster::default() };
        replays.handle_roster(host.id, &roster);
        cx.fleet.get_mut(host.id).unwrap().take_roster(cx.now, roster);
        host.id
    }

    /// The step in the ledger's limit, and whether `status` tells of it.
    fn decide(cx: &mut Context, replays: &mut Replays) -> (Option<u64>, bool) {
        if let Some(body) = replays.decide(cx) {
            cx.job.apply(&cx.job.entry(body)).unwrap();
        }
        (cx.job.replay_limit.map(|limit| limit.step.0), replays.holdup(cx).is_some())
    }

    #[test]
    fn each_row_of_the_table() {
        let (cx, replays) = (&mut Context::default(), &mut Replays::default());
        cx.job.commit = Arc::new(CommitRecord { step: Step(9), ..CommitRecord::default() });
        report(cx, replays, 1, Some(3));
        let healthy = report(cx, replays, 2, None);
        assert_eq!(decide(cx, replays), (None, false));
        report(cx, replays, 3, Some(5));
        assert_eq!(decide(cx, replays), (Some(5), false));
        cx.fleet.remove(healthy);
        assert_eq!(decide(cx, replays), (Some(5), true));

        report(cx, replays, 2, None);
        let roster = cx.fleet.get_mut(healthy).unwrap().roster.as_mut().unwrap();
        roster.candidates.push(Member { serial: 1, batch: 1, ..Member::default() });
        assert_eq!(decide(cx, replays), (None, false));
    }
}

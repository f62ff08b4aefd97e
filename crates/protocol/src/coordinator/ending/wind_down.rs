//! What follows when every member's loop has ended.

use super::finish;
use super::last_snapshot::LastSnapshot;
use crate::coordinator::Context;
use crate::coordinator::durability::Snapshots;
use crate::coordinator::integrity::newest_hash::{AgreedHash, newest_hash};
use crate::coordinator::integrity::result_hash::ResultHashes;
use crate::coordinator::shared::members;
use crate::coordinator::shared::members::Census;
use crate::electorate::Electorate;
use crate::job_state::Body;
use crate::membership::Proposal;
use crate::message::Rest;
use crate::removal::RemovalCause;

/// The parts of the leader that take part in a job's end.
pub struct WindDown<'a> {
    pub census: Census,
    pub snapshots: &'a mut Snapshots,
    pub last_snapshot: &'a LastSnapshot,
    pub result_hashes: &'a mut ResultHashes,
    pub agreed_hash: Option<AgreedHash<'a>>,
}

impl WindDown<'_> {
    /// When every member rests: the last snapshot, then the end of the job or their removal.
    pub fn decide(self, cx: &mut Context) -> Option<Body> {
        if finish::is_finished_without_members(cx) {
            return Some(Body::Finish);
        }
        if finish::is_deserted_without_members(cx) {
            return Some(Body::Deserted);
        }
        let members = cx.job.membership.len();
        if members == 0 || self.census.resting < members || Electorate::of(&cx.job).is_vacant() {
            return None;
        }
        let rests: Vec<_> = cx.job.membership.hosts.iter().flat_map(|crew| members::resting(cx, crew)).collect();
        if rests.len() < members || rests.iter().any(|(_, rest)| *rest == Rest::Aside) {
            return None;
        }
        if cx.committed.step < cx.job.agreed {
            return None;
        }
        let saved = cx.committed.snapshot.as_ref().is_some_and(|snapshot| snapshot.step == cx.job.agreed);
        if (!saved || Snapshots::lacks_newest(cx)) && !self.last_snapshot.is_waived() {
            // Members that have all left their loops can prove no later try either, and each would write the whole state.
            let is_hopeless = self.snapshots.was_unprovable
                && newest_hash(cx, self.result_hashes, self.agreed_hash, self.snapshots).is_none()
                && rests.iter().all(|(_, rest)| *rest == Rest::Left);
            if !is_hopeless {
                self.snapshots.order_final(cx);
                // The log has every step, so workers whose machines are about to go don't stay for a snapshot that fails.
                let has_notice = cx.fleet.awake(cx.now).any(|(_, roster)| !roster.going.is_empty());
                if !(has_notice && self.snapshots.is_failing(cx)) {
                    return None;
                }
            }
        }
        if !cx.job.finished && finish::is_finished_by(&cx.job, members::resting_voters(cx).map(|(_, rest)| rest)) {
            // Without a last snapshot, nothing else has asked for a second hash of the result.
            return (!self.result_hashes.poll_unconfirmed_reports(cx)).then_some(Body::Finish);
        }
        if finish::is_deserted_by(cx, members::resting_voters(cx).map(|(_, rest)| rest)) {
            return Some(Body::Deserted);
        }
        let leave = rests.iter().map(|(worker, _)| *worker);
        let mut proposal =
            Proposal { changes: cx.job.epoch(), reason: "the last members left".into(), ..Proposal::default() };
        proposal.remove_all(leave, RemovalCause::Left);
        (!cx.job.finished || self.census.relief).then_some(Body::Propose(proposal))
    }
}

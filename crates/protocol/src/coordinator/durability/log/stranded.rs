//! Agreed steps that are not saved, and whose hosts are all gone.

use std::time::Duration;

use super::segments::SegmentWriter;
use crate::clock::ms;
use crate::coordinator::durability::MEMBER_SILENT;
use crate::coordinator::shared::fleet::REDIAL;
use crate::coordinator::{Context, Restart};
use crate::{HostId, Time};

/// How long an agreed step may have no holder before it is given up, if other hosts could go on.
pub const STRANDED: Duration = ms(1_000);

#[derive(Clone, Debug, Default)]
pub struct StrandedSteps {
    /// Since when other hosts have been waiting for a step whose holders are all silent, members or not.
    unreachable_since: Option<Time>,
    /// For how long other hosts have been here while a step had no holder. Time in which all were away does not count, since
    /// hosts that were paused together wake in any order.
    stranded_for: Duration,
    /// The last tick, if the time since then counts.
    counted_until: Option<Time>,
}

impl StrandedSteps {
    pub fn unreachable_for(&self, cx: &Context) -> Duration {
        self.unreachable_since.map_or(Duration::ZERO, |since| cx.since(since))
    }

    /// Only a new term gives steps up, since its fence records that for ever.
    pub fn handle_tick(&mut self, cx: &Context, segments: &SegmentWriter, is_held_back: bool) -> Option<Restart> {
        // A silent member is removed only once somebody could take its place, and no learner can without its steps.
        let longest_silence = MEMBER_SILENT.max(cx.config.patience.unwrap_or_default());
        let is_there = |host: &HostId| {
            let is_member = cx.job.membership.host(*host).is_some();
            let may_return = cx.fleet.get(*host).is_none_or(|peer| cx.since(peer.heard) < longest_silence);
            cx.fleet.is_heard(cx.now, *host) || (is_member && may_return)
        };
        // Steps that are held back wait for a snapshot, which takes a worker that has been given them.
        let stranded = segments.first_stranded(is_held_back, is_there);
        let has_others = cx.fleet.awake(cx.now).any(|(_, roster)| !roster.alive.is_empty());
        let unreachable = segments.first_stranded(is_held_back, |host| cx.fleet.is_heard(cx.now, *host));
        self.unreachable_since =
            (has_others && unreachable.is_some()).then(|| self.unreachable_since.unwrap_or(cx.now));
        let elapsed = self.counted_until.map_or(Duration::ZERO, |tick| cx.since(tick));
        self.counted_until = (has_others && stranded.is_some()).then_some(cx.now);
        self.stranded_for = stranded.map_or(Duration::ZERO, |_| self.stranded_for + elapsed);
        let step = stranded?;
        let is_due = has_others && !may_be_last_copy(cx) && self.stranded_for >= STRANDED && cx.now >= REDIAL;
        let why = format!("step {step} is not saved, and every host that had it is gone");
        is_due.then_some(Restart { why, is_trusted: true })
    }
}

/// Whether absent workers that have applied agreed steps may have the only copy of the committed ones. They would drop it if
/// those steps were given up. Only a worker that is here and has the committed state shows that what is saved can be read, and
/// nothing is gained by giving steps up before there is one.
fn may_be_last_copy(cx: &Context) -> bool {
    cx.job.pending.iter().any(|step| step.finishes.advance)
        && cx.fleet.heard(cx.now).all(|peer| peer.beat.applied < Some(cx.job.commit.step))
}

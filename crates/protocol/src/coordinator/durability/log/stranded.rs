//! Agreed steps that are not saved, and whose hosts are all gone. Unlogged steps go with the last worker that has applied them.

use std::time::Duration;

use super::segments::SegmentWriter;
use crate::clock::ms;
use crate::coordinator::durability::{MEMBER_SILENT, kept};
use crate::coordinator::shared::fleet::{Peer, REDIAL};
use crate::coordinator::shared::members::has_able_successor;
use crate::coordinator::{Context, Restart};
use crate::{HostId, Step, Time};

/// How long an agreed step may have no holder before it is given up, if other hosts could go on.
pub const STRANDED: Duration = ms(1_000);
/// The same if the holders of an unlogged step are there, and can't use the store.
const UNSAVABLE: Duration = ms(10_000);

#[derive(Clone, Debug, Default)]
pub struct StrandedSteps {
    /// Since when other hosts have been waiting for a step whose holders are all silent, members or not.
    unreachable_since: Option<Time>,
    /// For how long other hosts have been here while a step had no holder. Time in which all were away does not count, since
    /// hosts that were paused together wake in any order.
    stranded_for: Duration,
    /// The last tick, if the time since then counts.
    counted_until: Option<Time>,
    /// The newest unlogged step at that tick. Heartbeats tell of it only a moment after its agreement.
    newest_unlogged: Option<Step>,
}

impl StrandedSteps {
    pub fn unreachable_for(&self, cx: &Context) -> Duration {
        self.unreachable_since.map_or(Duration::ZERO, |since| cx.since(since))
    }

    /// Only a new term gives steps up, since its fence records that for ever.
    pub fn handle_tick(&mut self, cx: &Context, segments: &SegmentWriter, is_held_back: bool) -> Option<Restart> {
        let newest_unlogged = cx.job.newest_unlogged().map(|step| step.step);
        if self.newest_unlogged != newest_unlogged {
            *self = Self { newest_unlogged, ..Self::default() };
        }
        // A silent member is removed only once somebody could take its place, and no learner can without its steps.
        let longest_silence = MEMBER_SILENT.max(cx.config.patience.unwrap_or_default());
        let is_there = |host: &HostId| {
            let is_member = cx.job.membership.host(*host).is_some();
            let may_return = cx.fleet.get(*host).is_none_or(|peer| cx.since(peer.heard) < longest_silence);
            cx.fleet.is_heard(cx.now, *host) || (is_member && may_return)
        };
        // Steps that are held back wait for a snapshot, which takes a worker that has been given them.
        let (stranded, unreachable) = match newest_unlogged {
            Some(step) => {
                let holders = || cx.fleet.heard(cx.now).filter(|peer| has_unlogged_steps(cx, peer));
                let is_unreachable = holders().next().is_none();
                let is_unsavable = holders().all(|peer| has_able_successor(cx, peer.info().id));
                let may_return = |host: HostId| match cx.fleet.get(host).filter(|_| cx.fleet.is_heard(cx.now, host)) {
                    Some(peer) => peer.beat.silent.iter().any(|(_, silence)| *silence < longest_silence),
                    None => is_there(&host),
                };
                let is_stranded = is_unsavable && !cx.job.membership.hosts.iter().any(|it| may_return(it.host.id));
                (is_stranded.then_some(step), is_unreachable.then_some(step))
            }
            None => (
                segments.first_stranded(is_held_back, is_there),
                segments.first_stranded(is_held_back, |host| cx.fleet.is_heard(cx.now, *host)),
            ),
        };
        // The steps after an overtaken one can be committed only with a whole copy of it, even if they are saved.
        let has_whole_copy = |host: &HostId| {
            let has_roster = cx.fleet.get(*host).is_some_and(|peer| peer.roster.is_some());
            is_there(host) && (!has_roster || kept::may_overtake(cx, *host))
        };
        let stranded =
            stranded.or_else(|| cx.job.overtaken().and_then(|_| segments.first_stranded(true, has_whole_copy)));
        let has_others = cx.fleet.awake(cx.now).any(|(_, roster)| !roster.alive.is_empty());
        self.unreachable_since =
            (has_others && unreachable.is_some()).then(|| self.unreachable_since.unwrap_or(cx.now));
        let elapsed = self.counted_until.map_or(Duration::ZERO, |tick| cx.since(tick));
        self.counted_until = (has_others && stranded.is_some()).then_some(cx.now);
        self.stranded_for = stranded.map_or(Duration::ZERO, |_| self.stranded_for + elapsed);
        let step = stranded?;
        let patience = if newest_unlogged.is_some() && unreachable.is_none() { UNSAVABLE } else { STRANDED };
        let is_due = has_others && !may_be_last_copy(cx) && self.stranded_for >= patience && cx.now >= REDIAL;
        let why = match newest_unlogged {
            Some(_) => format!("step {step} is in no log, and no worker that has its result can save it"),
            None => format!("step {step} is not saved, and every host that had it is gone"),
        };
        is_due.then_some(Restart { why, is_trusted: true })
    }
}

fn has_unlogged_steps(cx: &Context, peer: &Peer) -> bool {
    let mut from_newest = cx.job.pending.iter().rev();
    let decisive = from_newest.find(|step| step.is_unlogged || Some(step.attempt) == peer.beat.holds);
    decisive.is_some_and(|step| Some(step.attempt) == peer.beat.holds)
}

/// Whether absent workers that have applied agreed steps may have the only copy of the committed ones. They would drop it if
/// those steps were given up. Only a worker that is here and has the committed state shows that what is saved can be read, and
/// nothing is gained by giving steps up before there is one.
fn may_be_last_copy(cx: &Context) -> bool {
    cx.job.pending.iter().any(|step| step.finishes.advance)
        && cx.fleet.heard(cx.now).all(|peer| peer.beat.applied < Some(cx.job.commit.step))
}

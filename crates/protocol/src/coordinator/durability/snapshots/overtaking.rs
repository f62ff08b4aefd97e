//! Whether the next step waits for the snapshot of a kept step, or [overtakes](crate::job_state::JobState::overtaken) it.
//!
//! | case | the next step |
//! | --- | --- |
//! | only `instep keep` has asked for the step | waits |
//! | there is no store, or it has lost something | waits |
//! | the last snapshot took no longer than a step and a whole copy | waits, since that is quicker |
//! | the last snapshot needed a second try | waits, since the snapshot may outlast all the present hosts |
//! | a host that an earlier overtaking kept out has yet to join | waits, or kept steps in quick succession would keep it out for ever |
//! | some member's host has no whole copy with the hash of the result | waits |
//! | it needs a commit or a snapshot of its own at once | waits, also if it is a later one |
//! | any other | is agreed |

use std::collections::BTreeSet;
use std::time::Duration;

use super::Snapshots;
use super::proof::Comparison;
use super::sources::{Sources, is_checking_stores};
use crate::audit::time_to_hash;
use crate::clock::ms;
use crate::coordinator::Context;
use crate::coordinator::durability::kept;
use crate::message::WholeCopyOrder;
use crate::saved::AgreedStep;
use crate::{HostId, Step};

impl Snapshots {
    /// Called in place of [`Self::consider`] for a step that is to be kept. It doesn't wait for an ordinary snapshot to end.
    /// `has_room` says that the hosts' budgets allow whole copies.
    pub fn order_kept(&mut self, cx: &mut Context, has_room: bool) {
        let comparison = if self.has_ended_flushes { Comparison::Whole } else { Comparison::of(cx) };
        let Some(mut sources) = Sources::choose(cx, comparison) else { return };
        let do_all_copy = sources.copiers.len() == cx.job.membership.hosts.len() && sources.step == cx.job.agreed;
        let joiners = joining_hosts(cx);
        self.kept_out.retain(|host| joiners.contains(host));
        let is_possible = has_room && do_all_copy && comparison == Comparison::Shares && self.kept_out.is_empty();
        if is_possible && self.does_overtaking_gain(cx) {
            self.kept_out = joiners;
            sources.whole_copy = Some(WholeCopyOrder::Make);
        }
        self.begin(cx, sources);
    }

    fn does_overtaking_gain(&self, cx: &Context) -> bool {
        let (job, is_calm) = (&cx.job, self.failures == 0 && self.interrupted.is_none());
        let hidden = ms(job.typical_ms.into()) + time_to_hash(self.state_bytes);
        let may_be_overtaken = job.commit.store.is_some() && job.may_overtake_newest();
        may_be_overtaken && is_calm && self.first_try_took.is_some_and(|took| took > hidden)
    }

    /// The bytes that each member's host holds, or is about to, for a kept step.
    pub fn whole_copy_bytes(&self, cx: &Context) -> u64 {
        let is_held = self.taking.as_ref().is_some_and(|it| it.makes_whole_copies()) || cx.job.overtaken().is_some();
        if is_held { self.state_bytes } else { 0 }
    }

    /// Returns whether the `next` step must wait for the snapshot of a kept step. If so, this sees to that.
    /// `is_last` says that its members take no further step.
    pub fn await_kept(&mut self, cx: &mut Context, next: &AgreedStep, is_last: bool) -> bool {
        let Some(owed) = kept::oldest_owed(cx) else { return false };
        let needs_saving = is_last || next.finishes.commit || kept::policy(cx).wants(next.step);
        let is_settled = if owed == cx.job.agreed { self.may_be_overtaken(cx, next) } else { !kept::is_owed(cx) };
        if is_settled && !needs_saving {
            return false;
        }
        self.awaited_kept.take_if(|(agreed, _)| *agreed != cx.job.agreed);
        self.awaited_kept.get_or_insert((cx.job.agreed, cx.now));
        if cx.job.commit.snapshot.as_ref().is_some_and(|snapshot| snapshot.step < cx.job.agreed) {
            self.order_from_members(cx);
        }
        true
    }

    fn may_be_overtaken(&self, cx: &Context, next: &AgreedStep) -> bool {
        let Some(taking) = self.taking.as_ref().filter(|it| it.makes_whole_copies()) else { return false };
        let has_copy = |host| {
            let copy = kept::whole_copy_of(cx, host);
            copy.is_some_and(|it| it.snapshot == taking.manifest.id && it.state_hash == next.state_hash)
        };
        let is_in_doubt = self.is_withheld || self.is_contested || taking.is_unconfirmed;
        taking.manifest.attempt == cx.job.last_agreed
            && cx.job.may_overtake_newest()
            && !(is_in_doubt || cx.store_health.has_faults() || taking.write_failure.is_some())
            && cx.job.membership.hosts.iter().all(|crew| has_copy(crew.host.id))
    }

    /// The kept step whose snapshot the next step waits for.
    pub fn awaited_for_keeping(&self, cx: &Context) -> Option<Step> {
        self.wait_for_keeping(cx).and(kept::oldest_owed(cx))
    }

    /// How long the next step has waited for that, if it does.
    pub fn wait_for_keeping(&self, cx: &Context) -> Option<Duration> {
        let (agreed, since) = self.awaited_kept?;
        (agreed == cx.job.agreed && kept::oldest_owed(cx).is_some()).then(|| cx.since(since))
    }

    /// Has an overtaken step saved again, if its snapshot was given up or was an earlier leader's.
    pub fn order_overtaken(&mut self, cx: &mut Context) {
        if let Some(step) = cx.job.overtaken().filter(|_| self.may_order(cx) && !is_checking_stores(cx))
            && let Some(sources) = Sources::of_overtaken(cx, step)
        {
            self.begin(cx, sources);
        }
    }
}

/// The hosts without members whose workers the job has room for.
fn joining_hosts(cx: &Context) -> BTreeSet<HostId> {
    let membership = &cx.job.membership;
    let learning = cx.fleet.awake(cx.now).filter(|(_, roster)| !roster.alive.is_empty());
    let outside = learning.map(|(peer, _)| peer.info().id).filter(|host| membership.host(*host).is_none());
    outside.filter(|_| membership.len() < cx.job.max_members()).collect()
}

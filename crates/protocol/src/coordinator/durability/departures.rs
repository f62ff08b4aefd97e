//! What the saved data needs of the hosts that have said goodbye.

use std::collections::BTreeMap;

use super::replication::disk_copies::is_copying;
use super::store::change::PendingChange;
use super::{Durability, Snapshots};
use crate::coordinator::Context;
use crate::coordinator::shared::{members, moving};
use crate::departure::{KeepReason, Verdict};
use crate::transfer::Flow;
use crate::{DiskId, HostId};

impl Durability {
    /// What the saved data needs of the hosts that have said goodbye. One that is not listed is free to go.
    pub fn judge_departures(&mut self, cx: &Context, snapshots: &Snapshots) -> BTreeMap<HostId, Verdict> {
        let new = self.snapshot_copies.awaited_snapshot().filter(|_| !members::has_state(cx));
        let mut verdicts =
            self.last_copies.judge(cx, snapshots, new.or(self.reserve_copies.copies().awaited_snapshot()));
        let departing = Vec::from_iter(cx.fleet.iter().filter(|it| it.goodbye.is_some()).map(|it| it.info().id));
        if departing.is_empty() {
            return verdicts;
        }
        if self.store_change.as_ref().is_some_and(PendingChange::is_closing_for_no_store) {
            // The next term knows which disks the job needs.
            let hold = Verdict::Hold { why: KeepReason::LastCopy, is_moving: false };
            return departing.into_iter().map(|host| (host, hold)).collect();
        }
        let of_kept_steps = self.judge_for_kept_steps(cx);
        for host in departing {
            if let Some(verdict) = of_kept_steps.get(&host.disk)
                && !matches!(verdicts.get(&host), Some(Verdict::Hold { .. }))
            {
                verdicts.insert(host, *verdict);
            }
        }
        verdicts
    }

    /// The disks that the kept steps can't do without.
    fn judge_for_kept_steps(&self, cx: &Context) -> BTreeMap<DiskId, Verdict> {
        if cx.job.commit.store.is_some() {
            let is_moving = self
                .scrub
                .kept
                .awaited()
                .filter_map(|host| cx.fleet.get(host))
                .any(|peer| is_copying(cx, peer) || moving::is_moving(cx, peer, Flow::Store));
            let hold = Verdict::Hold { why: KeepReason::StoreUnchecked, is_moving };
            self.scrub.kept.needed_disks(cx).into_iter().map(|disk| (disk, hold)).collect()
        } else if cx.config.embedded {
            BTreeMap::new()
        } else {
            self.kept_copies.judge(cx, &self.scrub.kept, !self.lacks_witnesses())
        }
    }

    /// What the last hosts stay for, if that is a silent host.
    pub fn successor_holdup(&self, cx: &Context) -> Option<String> {
        self.last_copies.holdup(cx)
    }
}

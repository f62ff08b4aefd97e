//! What saving waits for, as an operator is told.

use super::replication::lone_disk;
use super::{Durability, retention, why_unprotected};
use crate::HostId;
use crate::coordinator::Context;
use crate::coordinator::shared::moving;
use crate::coordinator::shared::names::some_of;
use crate::message::{Awaited, Holdup, Sink};

impl Durability {
    /// Whether anything is on its way to a commit.
    fn has_work(&self, cx: &Context) -> bool {
        !self.records.is_idle()
            || !cx.job.pending.is_empty()
            || self.segments.first_unsaved().is_some()
            || self.snapshot_copies.is_under_way()
            || self.store_change.is_some()
    }

    /// How much room the store lacks and why, if it does.
    pub fn room_holdup(&self, cx: &Context) -> Option<String> {
        retention::holdup(cx).map(|room| room + self.deleter.explain_shortage(cx))
    }

    /// What a change of the store waits for, although it may hold no step up.
    pub fn describe_store_change(&self, cx: &Context) -> Option<String> {
        self.store_change.as_ref().map(|change| change.describe(cx))
    }

    /// What saving is waiting for, if anything.
    pub fn holdup(&self, cx: &Context) -> Option<Holdup> {
        let mut holdup = self.first_holdup(cx)?;
        holdup.reason.extend(retention::last_state::describe_full_disk(cx));
        Some(holdup)
    }

    fn first_holdup(&self, cx: &Context) -> Option<Holdup> {
        let named = |hosts: &mut dyn Iterator<Item = HostId>| {
            some_of(hosts.map(|host| cx.fleet.name(host)).collect::<Vec<_>>().iter().map(String::as_str))
        };
        let is_writing = || cx.fleet.heard(cx.now).any(|peer| peer.beat.advancing.writes);
        let (awaited, reason) = if let Some(room) = self.room_holdup(cx) {
            (Awaited::Room, room)
        } else if let Some(reason) = moving::own_store_holdup(cx) {
            (Awaited::Store, reason)
        } else if self.deleter.is_far_behind(cx) {
            (Awaited::Store, "the store, to delete old data: it does that more slowly than the job writes".into())
        } else if let Some(set) = &self.records.missing {
            let reason = format!(
                "one of the last {} hosts that committed a step, with a disk that works. If they are gone for good, run \
                 `instep recover`",
                set.len()
            );
            (Awaited::Witness, reason)
        } else if let Some(wait) = lone_disk::Wait::of(cx).filter(|_| self.has_work(cx)) {
            return Some(wait.holdup(cx));
        } else if let Some(change) = self.store_change.as_ref().filter(|it| it.holds_workers()) {
            (Awaited::StoreChange, cx.store_calls.trouble(cx.now).unwrap_or_else(|| change.describe(cx)))
        } else if let Some(reason) = self.snapshot_copies.holdup(cx) {
            (Awaited::SnapshotCopy, reason)
        } else if self.is_held_back {
            (Awaited::Snapshot, format!("{}{}", why_unprotected(cx), moving::writes(cx)))
        } else if self.segments.is_paused() && cx.store_access_trouble().is_none() {
            // Steps that wait their turn while snapshots are being written, or until the next is due, are no holdup.
            let is_in_time = self.by_snapshot.is_within_interval(cx) || is_writing();
            let is_awaited = self.segments.is_awaited() || self.by_snapshot.is_blocking(cx) || !is_in_time;
            is_awaited
                .then(|| (Awaited::Snapshot, format!("a snapshot, to commit the agreed steps{}", moving::writes(cx))))?
        } else if let Some(step) = self.segments.first_unsaved() {
            let error = self.segments.last_error.as_ref().map(|error| format!(" ({error})")).unwrap_or_default();
            let reason = match (named(&mut self.segments.awaited().into_iter()), cx.sink()) {
                (Some(hosts), Sink::Store) => format!("the store, from {hosts}{error}{}", moving::writes(cx)),
                (Some(hosts), Sink::Disk) => format!("the disk of {hosts}{error}{}", moving::writes(cx)),
                (None, Sink::Store) if let Some(trouble) = cx.store_access_trouble() => trouble,
                (None, Sink::Store) => format!("a host that has step {step} and can write to the store{error}"),
                (None, Sink::Disk) => format!("a host that has step {step} and a disk that works{error}"),
            };
            (if cx.sink() == Sink::Store { Awaited::Store } else { Awaited::Disk }, reason)
        } else {
            let awaited = self.records.blamed(cx)?;
            let hosts = named(&mut cx.fleet.ids().filter(|host| awaited.contains(&host.disk)));
            let hosts = hosts.as_deref().unwrap_or("a host");
            (Awaited::Disk, format!("the disk of {hosts}, to sync the commit record"))
        };
        Some(awaited.said_as(reason))
    }
}

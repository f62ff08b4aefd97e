//! Giving the [reserve](crate::reserve) its copies, while the job has lost a piece and no member has the state.
//!
//! The reserve is then all that `instep recover` can go on from, and its machine may be taken before an operator comes.
//! It is copied like a new snapshot, and the ledger names it again with its new replica hosts. No commit record names it.

use std::sync::Arc;
use std::time::Duration;

use super::copies;
use super::snapshot_copies::SnapshotCopies;
use crate::clock::ms;
use crate::coordinator::{Context, Leader};
use crate::message::{CopyError, CopyId, Sink};
use crate::piece::Replicas;
use crate::record::Body;
use crate::saved::Manifest;
use crate::transfer::Flow;
use crate::{HostId, Time};

/// The pause after a slice could not be fetched. A fault of the network looks like damage, and no other snapshot can take
/// the reserve's place, so it is never given up.
const AFTER_FAILURE: Duration = ms(5_000);

#[derive(Clone, Debug, Default)]
pub struct ReserveCopies {
    copies: SnapshotCopies,
    /// No copy is ordered before this time.
    paused_until: Time,
}

impl ReserveCopies {
    /// Orders the copies that are missing. A host copies one snapshot at a time, so this gives way if `is_copying_another`.
    pub fn advance(&mut self, cx: &mut Context, is_copying_another: bool) {
        let reserve = cx.record.reserve.as_ref().map(|reserve| reserve.snapshot.clone());
        let reserve = reserve.filter(|it| !is_copying_another && cx.now >= self.paused_until && is_needed(cx, it));
        if self.copies.spread(cx, reserve.as_ref()).is_some() {
            self.paused_until = cx.now + AFTER_FAILURE;
            self.copies = SnapshotCopies::default();
        }
    }

    /// Hosts send a starting leader no heartbeats, so a long copy would seem stalled, and ever more hosts would be asked.
    pub fn assume_progress(&self, cx: &mut Context) {
        for host in self.copies.awaited() {
            cx.fleet.get_mut(host).into_iter().for_each(|peer| peer.activity.touch(Flow::Fetch, cx.now));
        }
    }

    /// Whether a copy has been ordered, and has not been answered.
    pub fn is_under_way(&self) -> bool {
        !self.copies.awaited().is_empty()
    }

    /// The entry that names the reserve with its new copies, once those are synced.
    pub fn due_entry(&self, cx: &Context) -> Option<Body> {
        Self::entry_for(cx, &self.copies)
    }

    /// The same for any `copies`. Those of a snapshot that waits for its commit record may be the reserve's too.
    pub fn entry_for(cx: &Context, copies: &SnapshotCopies) -> Option<Body> {
        let named = cx.record.reserve.as_ref().filter(|_| copies.awaited().is_empty())?;
        let synced = copies.replicas_of(cx, &named.snapshot)?;
        let parts = || synced.iter().zip(&named.snapshot.replicas);
        let has_new_copy = parts().any(|(synced, known)| synced.iter().any(|host| !known.contains(host)));
        if !has_new_copy {
            return None;
        }
        // The host that saved it stays listed while it is away, since only its disk has the description too.
        let with_first = |(synced, known): (&Replicas, &Replicas)| {
            let others = synced.iter().filter(|host| known.first() != Some(host));
            known.first().into_iter().chain(others).copied().collect()
        };
        let mut reserve = named.clone();
        Arc::make_mut(&mut reserve.snapshot).replicas = parts().map(with_first).collect();
        Some(Body::Reserve(reserve))
    }

    pub fn handle_reconnected(&mut self, host: HostId) {
        self.copies.handle_reconnected(host);
    }

    pub fn handle_copied(&mut self, cx: &mut Context, host: HostId, id: CopyId, error: Option<CopyError>) {
        self.copies.handle_copied(cx, host, id, error);
    }
}

/// Whether the job depends on this reserve, and every slice of it can be fetched.
fn is_needed(cx: &Context, reserve: &Manifest) -> bool {
    let is_here = |hosts: &Replicas| {
        hosts.iter().flat_map(|host| cx.fleet.on_disk_of(*host)).any(|peer| cx.fleet.is_heard(cx.now, peer.info().id))
    };
    let stays = |hosts: &Replicas| {
        let mut peers = hosts.iter().flat_map(|host| cx.fleet.on_disk_of(*host));
        peers.any(|peer| cx.fleet.is_heard(cx.now, peer.info().id) && peer.goodbye.is_none())
    };
    cx.sink() == Sink::Disk
        && reserve.replicas.iter().all(is_here)
        && !Leader::has_state(cx)
        && !copies::needed_replicas(&cx.record.commit).all(stays)
}

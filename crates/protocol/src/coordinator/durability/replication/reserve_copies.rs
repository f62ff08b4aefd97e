//! Giving the [reserve](crate::reserve) its copies, while the job has lost a piece and no member has the state.
//!
//! The reserve is then all that `instep recover` can go on from, and its machine may be taken before an operator comes.
//! It is copied like a new snapshot, and the ledger names it again with its new replica hosts. No commit record names it.

use std::sync::Arc;
use std::time::Duration;

use super::disk_copies::is_copying;
use super::snapshot_copies::SnapshotCopies;
use crate::clock::ms;
use crate::coordinator::Context;
use crate::coordinator::durability::piece_map::{Counting, PieceMap, lacks_a_piece};
use crate::departure::KeepReason;
use crate::job_state::Body;
use crate::message::{CopyError, CopyId, Sink};
use crate::piece::Replicas;
use crate::saved::Manifest;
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
    /// Orders the copies that are missing, unless they `must_wait`.
    pub fn advance(&mut self, cx: &mut Context, must_wait: bool) {
        let reserve = cx.job.reserve.as_ref().map(|reserve| reserve.snapshot.clone());
        let reserve = reserve.filter(|it| !must_wait && cx.now >= self.paused_until && is_needed(cx, it));
        if self.copies.spread(cx, reserve.as_ref()).is_some() {
            self.paused_until = cx.now + AFTER_FAILURE;
            self.copies = SnapshotCopies::default();
        }
    }

    pub fn copies(&self) -> &SnapshotCopies {
        &self.copies
    }

    /// Has the orders given anew that stand still. A host ignores a starting leader's order while a rival has its promise,
    /// and sends its answer to whoever has that promise by then.
    pub fn give_up_stalled(&mut self, cx: &mut Context) {
        self.copies.give_up_stalled(cx);
    }

    /// Holds the hosts from which the reserve is being copied. A starting leader hears no goodbyes, so it tells them all.
    pub fn hold_sources(&self, cx: &mut Context) {
        let Some(snapshot) = self.copies.awaited_snapshot() else { return };
        let is_moving =
            self.copies.awaited().iter().filter_map(|host| cx.fleet.get(*host)).any(|it| is_copying(cx, it));
        let sources = snapshot.replicas.iter().flat_map(|writers| Counting::Connected.hosts_with(cx, writers));
        for host in Vec::from_iter(sources.map(|peer| peer.info().id)) {
            cx.hold(host, KeepReason::LastCopy, is_moving);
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
        let named = cx.job.reserve.as_ref().filter(|_| copies.awaited().is_empty())?;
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
    cx.sink() == Sink::Disk
        && PieceMap::of(cx, Counting::Heard).has_snapshot(reserve)
        && lacks_a_piece(cx, Counting::HeardAndStaying)
}

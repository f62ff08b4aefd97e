//! Giving a new snapshot its copies, without a store.
//!
//! Only members have the state, so they save a snapshot with as many copies as they can. If that is fewer than
//! [`copies`] asks for, other hosts copy the slices from their disks. Until then no commit record names the
//! snapshot, and so the one before it is not released.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use super::copies;
use super::disk_copies::{DiskCopies, with_absent};
use crate::clock::ms;
use crate::commit::NewSnapshot;
use crate::coordinator::Context;
use crate::coordinator::durability::piece_map::Counting;
use crate::coordinator::durability::snapshots::Snapshots;
use crate::coordinator::shared::failed_copies::is_excused;
use crate::message::{CopiedPiece, CopyError, CopyId, CopyOrder, Sink, ToHost};
use crate::piece::{PieceKind, Replicas};
use crate::saved::Manifest;
use crate::{HostId, Time};

/// A slice counts as unreadable once a host has failed to fetch it for this long. If the network were the cause, the
/// host would have said that it is cut off, and would not have been asked again.
const UNREADABLE: Duration = ms(3_000);

#[derive(Clone, Debug)]
struct Spreading {
    /// With the copies that it had at first.
    snapshot: Arc<Manifest>,
    copies: DiskCopies,
    began: Time,
    /// When each host first failed to fetch each part.
    failures: BTreeMap<(HostId, u32), Time>,
    /// Why the snapshot can't be completed.
    damage: Option<String>,
}

/// The copies of the snapshot that is saved and not yet in a commit record, if there is one.
#[derive(Clone, Debug, Default)]
pub struct SnapshotCopies(Option<Spreading>);

impl SnapshotCopies {
    /// Orders the copies that are missing, or gives the snapshot up if it has lost a slice.
    pub fn advance(&mut self, cx: &mut Context, snapshots: &mut Snapshots) {
        let manifest = snapshots.saved().filter(|_| cx.sink() == Sink::Disk);
        if let Some(why) = self.spread(cx, manifest) {
            snapshots.give_up(cx, why);
        }
    }

    /// Orders the missing copies of this snapshot, and forgets any other. Returns why it can't be completed, if it can't.
    pub fn spread(&mut self, cx: &mut Context, manifest: Option<&Arc<Manifest>>) -> Option<String> {
        let Some(manifest) = manifest else {
            self.0 = None;
            return None;
        };
        self.0.take_if(|spreading| !Arc::ptr_eq(&spreading.snapshot, manifest));
        let spreading = self.0.get_or_insert_with(|| Spreading::begin(cx, manifest));
        let is_there = |host| Counting::Sources.has_part(cx, &[host]);
        if spreading.copies.has_lost_a_part(is_there) {
            return Some("every host that had one of its slices was lost".into());
        }
        if spreading.damage.is_none() {
            spreading.order_copies(cx, manifest);
        }
        spreading.damage.take()
    }

    /// The hosts that are heard and have synced each part, if this is the snapshot that is being copied.
    pub fn replicas_of(&self, cx: &Context, manifest: &Arc<Manifest>) -> Option<Vec<Replicas>> {
        let spreading = self.0.as_ref().filter(|spreading| Arc::ptr_eq(&spreading.snapshot, manifest))?;
        Some(spreading.copies.replicas(cx).map(|(_, hosts)| hosts).collect())
    }

    pub fn is_under_way(&self) -> bool {
        self.0.is_some()
    }

    /// The snapshot as a commit record may name it, once it has enough copies.
    pub fn complete(&self, cx: &Context, mut new: NewSnapshot) -> Option<NewSnapshot> {
        if cx.sink() == Sink::Disk {
            // A snapshot that its own writers gave enough copies doesn't wait for the next `advance`.
            let begun = self.0.as_ref().filter(|spreading| Arc::ptr_eq(&spreading.snapshot, &new.manifest));
            let spreading = match begun {
                Some(spreading) => spreading,
                // Only an order lets an excused host show that it can copy a snapshot again.
                None if cx.fleet.heard(cx.now).any(|peer| is_excused(cx, peer)) => return None,
                None => &Spreading::begin(cx, &new.manifest),
            };
            if !spreading.copies.is_complete(cx) || spreading.awaited_holder(cx).is_some() {
                return None;
            }
            let parts = spreading.copies.replicas(cx).zip(&spreading.snapshot.replicas);
            let is_handover = spreading.copies.is_handover();
            let replicas =
                parts.map(|((_, synced), known)| if is_handover { with_absent(synced, known) } else { synced });
            Arc::make_mut(&mut new.manifest).replicas = replicas.collect();
        }
        Some(new)
    }

    /// What the snapshot of the newest step is waiting for, if that is a host which can't copy it.
    pub fn holdup(&self, cx: &Context) -> Option<String> {
        let spreading = self.0.as_ref().filter(|it| it.snapshot.step == cx.job.agreed && it.copies.is_complete(cx))?;
        Some(format!(
            "{}, to copy the new snapshot before its older one is deleted. If it can't reach the other hosts, stop it",
            cx.fleet.name(spreading.awaited_holder(cx)?)
        ))
    }

    /// The snapshot, with the copies that it had at first, if a further copy is waited for.
    pub fn awaited_snapshot(&self) -> Option<&Manifest> {
        self.0.as_ref().filter(|it| it.copies.awaited().next().is_some()).map(|it| &*it.snapshot)
    }

    /// The hosts whose copies are waited for.
    pub fn awaited(&self) -> BTreeSet<HostId> {
        self.0.iter().flat_map(|spreading| spreading.copies.awaited()).collect()
    }

    /// An order or its answer may have been lost with the host's old link.
    pub fn handle_reconnected(&mut self, host: HostId) {
        self.0.iter_mut().for_each(|spreading| spreading.copies.forget_orders(host));
    }

    /// See [`DiskCopies::give_up_stalled`].
    pub fn give_up_stalled(&mut self, cx: &mut Context) {
        self.0.iter_mut().for_each(|spreading| spreading.copies.give_up_stalled(cx));
    }

    pub fn handle_copied(&mut self, cx: &mut Context, host: HostId, id: CopyId, error: Option<CopyError>) {
        let Some(spreading) = self.0.as_mut().filter(|spreading| spreading.snapshot.id == id.of) else { return };
        spreading.copies.handle_answer(cx, host, id.part, error.as_ref());
        let Some(CopyError::Fetch(missing)) = error else { return };
        // An excused host may be right that a slice is damaged, but hardly that two which were written apart both are.
        let has_two_copies = spreading.copies.replicas(cx).any(|(part, hosts)| part == id.part && hosts.len() > 1);
        let is_own_fault = |peer| copies::is_cut_off(cx, peer) || (has_two_copies && is_excused(cx, peer));
        if cx.fleet.get(host).is_none_or(is_own_fault) {
            spreading.failures.retain(|(other, _), _| *other != host);
        } else if cx.since(*spreading.failures.entry((host, id.part)).or_insert(cx.now)) >= UNREADABLE {
            spreading.damage = Some(format!("{} could not copy {missing}", cx.fleet.name(host)));
            // Its late copies have had it shunned, so it would have to fetch the next snapshot too. A member has the state.
            if let Some(peer) = cx.fleet.get_mut(host).filter(|_| cx.job.membership.host(host).is_some()) {
                peer.stop_shunning();
            }
        }
    }
}

impl Spreading {
    fn begin(cx: &Context, manifest: &Arc<Manifest>) -> Self {
        let parts = (0..).zip(manifest.replicas.iter().cloned());
        // A repair copies a description without the leaving hosts, and only a handover the commit record's own.
        let is_handover = cx.job.commit.snapshot.as_ref().is_some_and(|own| Arc::ptr_eq(own, manifest));
        let copies = DiskCopies::new(cx.now, parts, manifest.id).with_handover(is_handover);
        Self { snapshot: manifest.clone(), copies, began: cx.now, failures: BTreeMap::new(), damage: None }
    }

    fn awaited_holder(&self, cx: &Context) -> Option<HostId> {
        // The job's own snapshot releases nothing when it is given further copies.
        cx.job.commit.snapshot.as_ref().filter(|older| older.id != self.snapshot.id)?;
        self.copies.replicas(cx).find_map(|(_, synced)| copies::awaited_holder(cx, &synced, cx.since(self.began)))
    }

    fn order_copies(&mut self, cx: &mut Context, manifest: &Manifest) {
        let no_holders = BTreeSet::new();
        for (host, parts) in self.copies.assign(cx, &no_holders) {
            for part in parts {
                let slices = manifest.locations().skip(part as usize).step_by(manifest.replicas.len());
                // The host looks on its own disk first for a piece that has been saved.
                let order = CopyOrder {
                    id: CopyId::new(PieceKind::Slice, manifest.id, part),
                    pieces: slices.map(|it| CopiedPiece::saved_at(&it)).collect(),
                    sources: self.copies.sources(cx, part, &no_holders),
                    to_store: None,
                };
                cx.send(host, ToHost::Copy(order));
            }
        }
    }
}

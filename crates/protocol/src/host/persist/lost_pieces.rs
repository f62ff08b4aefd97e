//! The pieces that this host's disk has lost, and telling the leader which [copies](crate::lost_copy) that costs the job.

use std::collections::BTreeSet;

use crate::Generation;
use crate::commit::CommitRecord;
use crate::host::Context;
use crate::lost_copy::LostCopy;
use crate::message::ToLeader;
use crate::piece::{Location, PieceKey, PieceKind, is_still_on_disk};

#[derive(Clone, Debug, Default)]
pub struct LostPieces {
    keys: BTreeSet<PieceKey>,
    /// The slices that are on the disk, or on their way there.
    slices: BTreeSet<PieceKey>,
    /// The generation whose kept steps have been compared with those. A restart may have cost some, and so may the time with a
    /// store, when the disk was only a cache. The newest state is compared in [`super::earlier_copies`].
    compared: Option<Generation>,
}

impl LostPieces {
    pub fn handle_writing(&mut self, keys: impl IntoIterator<Item = PieceKey>) {
        self.slices.extend(keys.into_iter().filter(|key| key.kind == PieceKind::Slice));
    }

    /// These slices have been let go, or could not be written.
    pub fn forget_slices(&mut self, is_gone: impl Fn(&PieceKey) -> bool) {
        self.slices.retain(|key| !is_gone(key));
    }

    pub fn add(&mut self, keys: &[PieceKey]) {
        self.keys.extend(keys);
    }

    pub fn must_compare(&self, commit: &CommitRecord) -> bool {
        commit.store.is_none() && self.compared != Some(commit.id.generation)
    }

    pub fn handle_copied(&mut self, key: PieceKey) {
        self.keys.remove(&key);
    }
}

/// Tells the leader of the lost copies that its newest record still counts on.
pub fn report(cx: &mut Context) {
    if cx.leader.is_none() {
        return;
    }
    let (me, commit, lost) = (cx.id(), &cx.job.commit, &mut cx.lost_pieces);
    if lost.must_compare(commit) {
        lost.compared = Some(commit.id.generation);
        let slices = commit.kept.iter().flat_map(|kept| kept.locations());
        let expected = slices.filter(|slice| is_still_on_disk(&slice.replicas, me.disk)).map(|slice| slice.key);
        lost.keys.extend(expected.filter(|key| !lost.slices.contains(key)));
    }
    if lost.keys.is_empty() {
        return;
    }
    let kept = BTreeSet::from_iter(commit.kept.ids());
    lost.keys.retain(|key| key.step >= commit.keep_from || kept.contains(&key.origin));
    if commit.store.is_some() {
        return;
    }
    let is_news = |piece: &Location| is_still_on_disk(&piece.replicas, me.disk) && lost.keys.contains(&piece.key);
    let copy = |of, index: u32, parts: usize| LostCopy { of, part: index % (parts as u32).max(1), disk: me.disk };
    let mut copies = BTreeSet::new();
    for snapshot in commit.snapshot.iter().chain(commit.kept.iter()) {
        let slices = snapshot.locations().filter(is_news);
        copies.extend(slices.map(|slice| copy(snapshot.id, slice.key.index, snapshot.replicas.len())));
    }
    for segment in commit.log_since_snapshot() {
        let shards = segment.locations().filter(is_news).filter(|shard| is_after_snapshot(commit, shard.key));
        copies.extend(shards.map(|shard| copy(segment.id, shard.object.index, segment.replicas.len())));
    }
    if !copies.is_empty() {
        cx.send(ToLeader::LostCopies(copies.into_iter().collect()));
    }
}

/// A segment may begin before the snapshot. Those shards are not needed, and are left out when it is copied.
fn is_after_snapshot(commit: &CommitRecord, shard: PieceKey) -> bool {
    commit.snapshot.as_ref().is_none_or(|snapshot| shard.step > snapshot.step)
}

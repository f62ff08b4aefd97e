//! The log's part in a [handover](super::handover): committed segments are copied to hosts that stay.
//!
//! They are copied one at a time, since a host drops its orders for one segment when it gets an order for another.
//! A commit record then names them again, with their further replica hosts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::copies::lacks_staying_copies;
use super::disk_copies::{DiskCopies, with_absent};
use crate::HostId;
use crate::coordinator::Context;
use crate::message::{CopiedPiece, CopyError, CopyId, CopyOrder, StoredAt, ToHost};
use crate::piece::PieceKind;
use crate::saved::Segment;

#[derive(Clone, Debug, Default)]
pub struct LogHandover {
    copying: Option<(Arc<Segment>, DiskCopies)>,
    /// The segments whose new copies no record in the ledger names yet, by their ids.
    copied: BTreeMap<u64, Arc<Segment>>,
}

impl LogHandover {
    /// Orders the copies that are missing, if that `is_due`.
    pub fn advance(&mut self, cx: &mut Context, is_due: bool) {
        // A segment is forgotten once a record names its copies or releases it, and copied again if those are lost first.
        let lacking = |old: &&Arc<Segment>| will_lack_copies(cx, old);
        if !self.copied.is_empty() {
            let wanted = BTreeSet::from_iter(cx.job.commit.log_since_snapshot().filter(lacking).map(|old| old.id));
            self.copied.retain(|id, new| wanted.contains(id) && !will_lack_copies(cx, new));
        }
        if !is_due {
            self.copying = None;
            return;
        }
        self.copying.take_if(|(segment, _)| !cx.job.commit.log_since_snapshot().any(|it| it == segment));
        while let Some((segment, mut copies)) = self.copying.take().or_else(|| self.begin_next(cx)) {
            order_copies(cx, &segment, &mut copies);
            if !copies.is_complete(cx) {
                self.copying = Some((segment, copies));
                return;
            }
            let mut new = Segment::clone(&segment);
            for (part, synced) in copies.replicas(cx) {
                new.replicas[part as usize] = with_absent(synced, &segment.replicas[part as usize]);
            }
            self.copied.insert(new.id, Arc::new(new));
        }
    }

    fn begin_next(&self, cx: &Context) -> Option<(Arc<Segment>, DiskCopies)> {
        let mut log = cx.job.commit.log_since_snapshot();
        let segment = log.find(|it| !self.copied.contains_key(&it.id) && will_lack_copies(cx, it))?;
        let parts = (0..).zip(segment.replicas.iter().cloned()).filter(|(_, hosts)| !hosts.is_empty());
        Some((segment.clone(), DiskCopies::new(cx.now, parts, segment.id).with_handover(true)))
    }

    /// The segments for the next commit record, oldest first.
    pub fn ready(&self, cx: &Context) -> Vec<Arc<Segment>> {
        let renamed = |old: &Arc<Segment>| self.copied.get(&old.id).filter(|new| new.replicas != old.replicas).cloned();
        cx.job.commit.log_since_snapshot().filter_map(renamed).collect()
    }

    /// The hosts whose copies are waited for.
    pub fn awaited(&self) -> BTreeSet<HostId> {
        self.copying.iter().flat_map(|(_, copies)| copies.awaited()).collect()
    }

    /// An order or its answer may have been lost with the host's old link.
    pub fn handle_reconnected(&mut self, host: HostId) {
        self.copying.iter_mut().for_each(|(_, copies)| copies.forget_orders(host));
    }

    /// Returns whether the answer is about the segment that is being copied.
    pub fn handle_copied(&mut self, cx: &mut Context, host: HostId, id: CopyId, error: Option<&CopyError>) -> bool {
        let Some((_, copies)) = self.copying.as_mut().filter(|(segment, _)| segment.id == id.of) else { return false };
        copies.handle_answer(cx, host, id.part, error);
        true
    }
}

fn will_lack_copies(cx: &Context, segment: &Segment) -> bool {
    segment.replicas.iter().filter(|hosts| !hosts.is_empty()).any(lacks_staying_copies(cx))
}

fn order_copies(cx: &mut Context, segment: &Segment, copies: &mut DiskCopies) {
    let no_holders = BTreeSet::new();
    let covered = cx.job.commit.snapshot.as_ref().map(|snapshot| snapshot.step);
    for (host, parts) in copies.assign(cx, &no_holders) {
        for part in parts {
            // The sources may have deleted the steps that the snapshot covers.
            let shards = segment.locations().filter(|it| it.object.index == part && Some(it.key.step) > covered);
            let pieces = shards.map(|it| {
                let stored = Some(StoredAt { object: it.object, offset: it.offset });
                CopiedPiece { key: it.key, len: it.len, hash: None, stored }
            });
            let id = CopyId::new(PieceKind::Shard, segment.id, part);
            let order = CopyOrder {
                id,
                pieces: pieces.collect(),
                sources: copies.sources(cx, part, &no_holders),
                to_store: None,
            };
            cx.send(host, ToHost::Copy(order));
        }
    }
}

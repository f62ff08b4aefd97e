//! Copies that a running host's disk has lost, in a job without a store. See journal/bugs/1255-deleted-files-count-as-copies.md.
//!
//! The host tells the leader, and the next commit record names [`HostId::lost`] in its place among the part's replica hosts.
//! That counts as no copy, so the usual repair follows. The host is still asked for the part's pieces, since it may have some.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::commit::CommitRecord;
use crate::piece::{Replicas, is_still_on_disk};
use crate::{DiskId, HostId};

/// A disk lacks some piece of one part of a snapshot or a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LostCopy {
    /// The id of the snapshot or the segment.
    pub of: u64,
    pub part: u32,
    pub disk: DiskId,
}

impl LostCopy {
    /// Whether the record still counts on this copy.
    pub fn is_news_to(self, record: &CommitRecord) -> bool {
        let snapshots = record.snapshot.iter().chain(record.kept.iter()).map(|it| (it.id, &it.replicas));
        let segments = record.log.iter().map(|it| (it.id, &it.replicas));
        let named = snapshots.chain(segments).filter(|(id, _)| *id == self.of);
        let mut parts = named.filter_map(|(_, parts)| parts.get(self.part as usize));
        record.store.is_none() && parts.any(|writers| is_still_on_disk(writers, self.disk))
    }

    pub(crate) fn mark_in(self, record: &mut CommitRecord) {
        for snapshot in record.snapshot.iter_mut().chain(record.kept.iter_mut()).filter(|it| it.id == self.of) {
            self.mark(&mut Arc::make_mut(snapshot).replicas);
        }
        for segment in record.log.iter_mut().filter(|it| it.id == self.of) {
            self.mark(&mut Arc::make_mut(segment).replicas);
        }
    }

    fn mark(self, parts: &mut [Replicas]) {
        for host in parts.get_mut(self.part as usize).into_iter().flatten().filter(|host| host.disk == self.disk) {
            *host = HostId::lost(self.disk);
        }
    }
}

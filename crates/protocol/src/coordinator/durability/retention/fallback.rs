//! The fallback: the previous snapshot and its log, which the store keeps in case the newest records are lost.
//!
//! Only commit records name a snapshot. If the store and the ledger lose those that name the newest one, and no host's disk
//! has one, a leader goes on from an older record, and needs the snapshot before. So that one counts as needed until:
//!
//! | event | why it may go |
//! | --- | --- |
//! | a host's disk has synced a record that names the newest snapshot | a starting leader learns of it from that host |
//! | a further snapshot is committed | the one that this replaces becomes the fallback, so the store stays bounded although no disk works |
//!
//! Neither time nor a shortage of room ends it.

use std::sync::Arc;

use crate::commit::CommitRecord;
use crate::coordinator::Context;
use crate::saved::Manifest;

/// What is kept in case the records that name the newest snapshot are lost.
#[derive(Clone, Debug)]
pub enum Fallback {
    /// An earlier leader committed the newest snapshot, so any older object may be part of the fallback.
    Unknown,
    /// The last record that named the previous snapshot, and all the snapshots that go with the fallback unless held.
    Previous { record: Box<CommitRecord>, snapshots: Vec<Arc<Manifest>> },
    /// A host's disk names the newest snapshot.
    None,
}

impl Fallback {
    /// The record whose snapshot and log are kept.
    pub fn record(&self) -> Option<&CommitRecord> {
        if let Self::Previous { record, .. } = self { Some(record) } else { None }
    }

    /// Whether something is still kept that the hosts' disks have made unnecessary.
    pub fn is_ended_by_hosts(&self, cx: &Context) -> bool {
        // The record before a term's fence is blank.
        let has_begun = cx.committed.id.term == cx.job.term;
        !matches!(self, Self::None) && has_begun && is_snapshot_synced(cx, &cx.committed)
    }
}

/// Whether some host's disk has a record with the same snapshot as this one.
pub fn is_snapshot_synced(cx: &Context, record: &CommitRecord) -> bool {
    cx.fleet.iter().any(|peer| peer.beat.synced_snapshot == record.snapshot_id())
}

//! The slices of snapshots that were given up, on the hosts' disks.
//!
//! Disks are trimmed by step, which frees such slices only once a later snapshot is committed, and that one may not fit
//! beside them. So each host lists the snapshots on its disk that none of its records names, and the leader answers with those
//! that no record ever will. The host can't tell by itself, since a record may be on its way.

use super::wanted::Wanted;
use crate::coordinator::Context;
use crate::saved::Manifest;
use crate::{Generation, HostId};

/// The ids of the snapshots that this host may delete.
pub fn abandoned_snapshots(cx: &Context, host: HostId, wanted: Wanted) -> Vec<u64> {
    let commit = &cx.job.commit;
    // Until this term's fence is committed, a successor may go on from a record that this leader hasn't seen.
    let is_fenced = cx.committed.id.term == commit.id.term && cx.committed.job == commit.job;
    if !is_fenced {
        return Vec::new();
    }
    // Until a loss or a change of store is followed by a snapshot, an operator's next decision may rest on any from before.
    let is_founding = commit.snapshot.is_none() && commit.id.generation == Generation(1);
    let keeps_older = !is_founding && cx.committed.releases_before().is_none();
    let is_kept = |id: u64| wanted.is_on_disks(id) || (keeps_older && !Manifest::is_id_of(commit.id.generation, id));
    let listed = cx.fleet.get(host).into_iter().flat_map(|peer| &peer.beat.unrecorded_snapshots);
    listed.copied().filter(|id| !is_kept(*id)).collect()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::commit::CommitRecord;
    use crate::coordinator::{Config, Coordinator};
    use crate::membership::HostInfo;
    use crate::{JobId, Term};

    fn record(term: u64, generation: u32, snapshot: Option<u64>) -> Arc<CommitRecord> {
        let mut record = CommitRecord { job: JobId(1), ..CommitRecord::default() };
        record.id.term = Term(term);
        record.id.generation = Generation(generation);
        let mut manifest = Manifest::default();
        manifest.owner.generation = Generation(1);
        record.snapshot = snapshot.map(|id| Arc::new(Manifest { id, ..manifest }));
        Arc::new(record)
    }

    /// The host lists snapshots 1 to 4, of which 3 is in a record in flight.
    fn abandoned(committed: Arc<CommitRecord>, newest: Arc<CommitRecord>) -> Vec<u64> {
        let (mut cx, host) = (Coordinator::new(Config::default()).cx, HostInfo::default());
        cx.connect(host.clone());
        cx.fleet.get_mut(host.id).unwrap().beat.unrecorded_snapshots = vec![1, 2, 3, 4];
        cx.committed = committed;
        cx.job.commit = newest;
        abandoned_snapshots(
            &cx,
            host.id,
            Wanted { proposed_snapshot: Some(3), ..Wanted::by_record(&cx, &cx.committed) },
        )
    }

    #[test]
    fn only_snapshots_that_no_record_names_or_will_name_are_abandoned() {
        assert_eq!(abandoned(record(2, 1, Some(1)), record(2, 1, Some(2))), [4]);
        assert_eq!(abandoned(record(2, 1, None), record(2, 1, None)), [1, 2, 4]);
    }

    #[test]
    fn none_is_abandoned_before_the_fence_is_committed_or_while_a_loss_is_being_mended() {
        assert!(abandoned(Arc::default(), record(2, 1, Some(1))).is_empty());
        assert!(abandoned(record(2, 2, Some(1)), record(2, 2, Some(1))).is_empty());
        assert!(abandoned(record(2, 2, None), record(2, 2, None)).is_empty());
    }
}

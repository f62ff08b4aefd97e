//! The ledger's [reserve](crate::reserve), if this disk has only some of its slices.
//!
//! The disk keeps its description too, since the ledger may be lost together with every disk that has all of it.

use crate::host::{Action, DiskContents, Host};
use crate::reserve::{KeptReserve, Reserve};

#[derive(Clone, Debug)]
pub struct SharedReserve {
    pub kept: KeptReserve,
    /// The id of the job's snapshot at the time. A job that saves another has no use for the reserve.
    snapshot: Option<u64>,
}

impl SharedReserve {
    /// The one that an earlier process has described, if a slice of it is still there.
    pub fn on(disk: &DiskContents) -> Option<Self> {
        let (record, kept) = (disk.record.as_ref()?, disk.reserve.as_ref()?);
        let snapshot = &kept.reserve.snapshot;
        let slices = disk.pieces.iter().filter(|key| key.is_slice_of(&[snapshot.id])).count();
        let is_shared = (1..snapshot.hashes.len()).contains(&slices) && kept.is_of(record);
        is_shared.then(|| Self { kept: kept.clone(), snapshot: record.snapshot_id() })
    }
}

impl Host {
    pub(in crate::host) fn follow_shared_reserve(&mut self) {
        let (disk, cx) = (self.cx.id().disk, &mut self.cx);
        let (commit, snapshot) = (&cx.job.commit, cx.job.commit.snapshot_id());
        cx.shared_reserve.take_if(|shared| shared.snapshot != snapshot || !shared.kept.is_of(commit));
        let is_shared = |named: &&Reserve| {
            !named.is_on(disk) && named.snapshot.replicas.iter().flatten().any(|host| host.disk == disk)
        };
        // The disk has room for one description, and a reserve that it has in full comes first.
        let has_whole_one =
            cx.kept_reserve.is_some() || cx.uncompared_reserve.is_some() || self.described_reserve.is_some();
        if let Some(named) = cx.job.reserve.as_ref().filter(is_shared)
            && !has_whole_one
            && cx.shared_reserve.as_ref().is_none_or(|shared| shared.kept.reserve != *named)
            && named.for_ledger(&cx.job).is_some()
        {
            let kept = KeptReserve { reserve: named.clone(), lineage: commit.lineage.clone() };
            cx.out.push_back(Action::KeepReserve(Box::new(kept.clone())));
            cx.shared_reserve = Some(SharedReserve { kept, snapshot });
        }
    }
}

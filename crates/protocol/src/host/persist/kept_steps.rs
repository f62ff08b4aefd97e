//! The kept steps whose slices this host's disk spares when it is trimmed.
//!
//! | a kept step | is spared |
//! | --- | --- |
//! | of a job without a store, or that is leaving its store for none | always |
//! | from before a change of the store, which may lack it | always |
//! | any other, which the disk has only to repair the store | while it and the newer ones fit in the room for that |

use crate::DiskId;
use crate::commit::CommitRecord;
use crate::saved::Manifest;

/// The ids of their snapshots.
pub fn spared(record: &CommitRecord, disk: DiskId, room: u64) -> impl Iterator<Item = u64> {
    let mut cached = 0u64;
    let mut is_spared = move |kept: &Manifest| {
        if record.store.is_none() || record.kept.are_moving_to_disks || kept.owner.generation != record.id.generation {
            return true;
        }
        let own_parts = kept.replicas.iter().filter(|hosts| hosts.iter().any(|host| host.disk == disk)).count();
        let part_bytes = kept.bytes / kept.replicas.len().max(1) as u64;
        cached = cached.saturating_add(part_bytes.saturating_mul(own_parts as u64));
        cached <= room
    };
    record.kept.iter().rev().filter(move |kept| is_spared(kept)).map(|kept| kept.id)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::kept::{KeepPolicy, KeptSteps};
    use crate::{Generation, HostId, Step};

    #[test]
    fn each_row_of_the_table() {
        let mut record = CommitRecord { kept: KeptSteps::new(KeepPolicy { every: 1, last: 9 }), ..Default::default() };
        let replicas = Vec::from([1, 2].map(|disk| vec![HostId { disk, boot: 0 }].into()));
        for id in 1..=3 {
            record.kept.add(&Manifest {
                id,
                step: Step(id),
                bytes: 200,
                replicas: replicas.clone(),
                ..Manifest::default()
            });
        }
        let spared = |record: &CommitRecord| Vec::from_iter(spared(record, 1, 250));
        assert_eq!(spared(&record), [3, 2, 1]);
        record.store = Some("s3://store".into());
        assert_eq!(spared(&record), [3, 2]);
        record.kept.are_moving_to_disks = true;
        assert_eq!(spared(&record), [3, 2, 1]);
        record.kept.are_moving_to_disks = false;
        record.id.generation = Generation(7);
        assert_eq!(spared(&record), [3, 2, 1]);
    }
}

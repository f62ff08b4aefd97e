//! Where pieces and commit records are kept: host disks and object stores. Nothing is here until it is synced.

mod disk;
mod store;

use std::sync::Arc;

use bytes::Bytes;
use instep_protocol::commit::{CommitRecord, Quorums, RecordId};
use instep_protocol::lineage::{Ballot, Fence};
use instep_protocol::piece::PieceKey;
use instep_protocol::saved::Manifest;
use instep_protocol::{DiskId, Generation, HostId, JobId, Step, Term};
use rustc_hash::FxHashSet;

pub use self::disk::{Disk, DiskContents};
pub use self::store::{Object, Put, Quota, Slot, Store, StoreCall, StoreContents, StoreId, is_fence, size_of_object};

/// Another job, whose data is left on a disk and in a store. It is far ahead of ours, and its state fits no worker.
pub const FOREIGN_JOB: JobId = JobId(0xf0e1);
/// The store that holds that job.
pub const FOREIGN_STORE: StoreId = StoreId(0);
/// What a host sees under the job's URL if the share is not mounted there.
pub const UNSHARED_STORE: StoreId = StoreId(1);

#[derive(Clone)]
pub struct Piece {
    pub bytes: Bytes,
    /// The size that it is said to have.
    pub len: u64,
}

pub struct Storage {
    /// By machine.
    pub disks: Vec<Disk>,
    /// Disks that were taken out of a machine, and will be put back.
    pub unmounted: Vec<(usize, Disk)>,
    pub stores: Vec<Store>,
    /// Pieces whose last copy on a disk a fault has taken, so that the job is not to blame for their absence.
    pub destroyed: FxHashSet<PieceKey>,
    /// The newest of the job's pieces that any agent has found on a disk without a commit record.
    pub last_piece_without_record: Option<instep_protocol::Step>,
}

impl Storage {
    pub fn new(machines: usize) -> Self {
        let mut foreign = Store::default();
        let record = foreign_record(Some(FOREIGN_STORE), 0);
        foreign.contents.objects.extend(record.needed().map(|location| (location.object, Object::new())));
        foreign.contents.records.insert(record.id.sequence, Slot { record, is_damaged: false, is_stale: false });
        let mut stores = vec![foreign, Store::default()];
        for store in &mut stores {
            store.contents.has_folders = true;
        }
        let disks = (1..=machines as u32).map(Disk::new).collect();
        Self { disks, unmounted: Vec::new(), stores, destroyed: FxHashSet::default(), last_piece_without_record: None }
    }

    pub fn add_store(&mut self) -> StoreId {
        self.stores.push(Store::default());
        StoreId(self.stores.len() - 1)
    }

    pub fn store(&self, id: StoreId) -> &Store {
        &self.stores[id.0]
    }

    pub fn store_mut(&mut self, id: StoreId) -> &mut Store {
        &mut self.stores[id.0]
    }

    /// The stores that our job has used, or was to use.
    pub fn own_stores(&self) -> impl Iterator<Item = StoreId> + use<> {
        (UNSHARED_STORE.0 + 1..self.stores.len()).map(StoreId)
    }

    pub fn all_disks(&self) -> impl Iterator<Item = &Disk> {
        self.disks.iter().chain(self.unmounted.iter().map(|(_, disk)| disk))
    }

    pub fn copies(&self, key: &PieceKey) -> usize {
        self.all_disks().filter(|disk| disk.contents.pieces.contains_key(key)).count()
    }

    /// The pieces that no disk would have if this machine's held only `rest`.
    pub fn last_copies(&self, machine: usize, rest: &DiskContents) -> Vec<PieceKey> {
        let lost = self.disks[machine].contents.pieces.keys().filter(|key| !rest.pieces.contains_key(key));
        lost.filter(|key| self.copies(key) == 1).copied().collect()
    }
}

/// The newest record of the foreign job, which ran on that one disk.
pub fn foreign_record(store: Option<StoreId>, disk: DiskId) -> Arc<CommitRecord> {
    let (step, term, sequence) = (Step(100_000), Term(40), 100_000);
    let mut record = CommitRecord {
        job: FOREIGN_JOB,
        id: RecordId { generation: Generation(3), term, sequence, hash: 1 },
        store: store.map(StoreId::name),
        quorums: Quorums::after([], [disk].into()),
        confirmed: Some(step),
        step,
        keep_from: step,
        ..CommitRecord::default()
    };
    record.lineage.push(Fence { ballot: Ballot { term, nonce: 1 }, sequence, kept: Some(step) });
    let replicas = vec![[HostId { disk, boot: 0 }].into_iter().collect()];
    let owner = record.owner();
    record.snapshot =
        Some(Arc::new(Manifest { owner, step, bytes: 8, hashes: vec![1], replicas, ..Manifest::default() }));
    Arc::new(record)
}

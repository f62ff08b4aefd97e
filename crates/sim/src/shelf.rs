//! Where pieces are kept: host disks and the store. A piece is on a shelf only once it is synced.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use instep_protocol::message::{Holdings, Query};
use instep_protocol::piece::{PieceKey, PieceKind};
use instep_protocol::{Step, Time, decode};
use rustc_hash::FxHashSet;

use crate::scenario::Scenario;

#[derive(Clone, Default)]
pub struct Shelf(pub BTreeMap<PieceKey, Bytes>);

impl Shelf {
    pub fn trim(&mut self, before: Step) {
        self.0.retain(|key, _| key.step >= before);
    }

    pub fn holdings(&self, query: Query) -> Holdings {
        let mut held = Holdings::default();
        for (key, bytes) in &self.0 {
            match key.kind {
                PieceKind::Manifest => held.manifests.push(Arc::new(decode(bytes).expect("a manifest was saved"))),
                _ if key.step < query.from => {}
                PieceKind::Seal => held.seals.push(Arc::new(decode(bytes).expect("a seal was saved"))),
                PieceKind::Shard | PieceKind::Slice => drop(held.pieces.insert(*key)),
            }
        }
        held
    }

    pub fn everything(&self) -> Holdings {
        self.holdings(Query { from: Step(0), verify: false })
    }
}

#[derive(Clone, Default)]
pub struct Disk {
    pub id: u32,
    pub shelf: Shelf,
    /// What it held some time ago.
    pub backup: Shelf,
    pub full_until: Time,
    pub stuck_until: Time,
}

impl Disk {
    pub fn new(id: u32) -> Self {
        Self { id, ..Self::default() }
    }
}

pub struct Shelves {
    /// By machine.
    pub disks: Vec<Disk>,
    pub store: Option<Shelf>,
    pub store_trails: bool,
    pub store_down_until: Time,
    /// Pieces whose last copy a fault has taken, so that the job is not to blame for their absence.
    pub destroyed: FxHashSet<PieceKey>,
}

impl Shelves {
    pub fn new(disks: Vec<Disk>, scenario: &Scenario) -> Self {
        let (store, store_trails) = (scenario.has_store().then(Shelf::default), scenario.trailing_store);
        Self { disks, store, store_trails, store_down_until: Time::ZERO, destroyed: FxHashSet::default() }
    }

    pub fn is_stored(&self, key: &PieceKey) -> bool {
        self.store.as_ref().is_some_and(|store| store.0.contains_key(key))
    }

    pub fn copies(&self, key: &PieceKey) -> usize {
        self.disks.iter().filter(|disk| disk.shelf.0.contains_key(key)).count()
    }

    /// The pieces that would be gone for good if this machine's disk held only `rest`.
    pub fn last_copies(&self, machine: usize, rest: &Shelf) -> Vec<PieceKey> {
        let lost = self.disks[machine].shelf.0.keys().filter(|key| !rest.0.contains_key(key));
        lost.filter(|key| self.copies(key) == 1 && !self.is_stored(key)).copied().collect()
    }
}

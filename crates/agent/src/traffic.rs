//! The counters of the bytes that this host moves, which its machine reads at every tick.

use std::sync::{Arc, Mutex};

use instep_protocol::host::WriteId;
use instep_protocol::transfer::{Flow, Moved};

use crate::lock;

#[derive(Clone, Default)]
pub struct Traffic(Arc<Mutex<Moved>>);

impl Traffic {
    pub fn add(&self, flow: Flow, bytes: u64) {
        lock(&self.0).add(flow, bytes);
    }

    /// Counts bytes of a write to the store or to the disk.
    pub fn add_write(&self, id: WriteId, flow: Flow, bytes: u64) {
        self.add(flow, bytes);
        if matches!(id, WriteId::Slice { .. }) {
            self.add(Flow::Snapshot, bytes);
        }
    }

    pub fn moved(&self) -> Moved {
        *lock(&self.0)
    }
}

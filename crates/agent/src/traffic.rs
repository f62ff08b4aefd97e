//! The counters of the bytes that this host moves, which its machine reads at every tick.

use std::sync::{Arc, Mutex};

use instep_protocol::host::WriteId;
use instep_protocol::transfer::{FailureKind, Flow, Moved};
use instep_storage::{Outcome, Store};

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
        if !id.is_log() {
            self.add(Flow::Snapshot, bytes);
        }
    }

    /// As [`Store::repeat`], and counts the SlowDowns.
    pub async fn repeat<F: Future<Output: Outcome>>(&self, store: &Store, request: impl Fn() -> F) -> F::Output {
        let counted = async || {
            let outcome = request().await;
            self.add(Flow::SlowDowns, outcome.failure().is_some_and(|it| it.kind == FailureKind::SlowDown).into());
            outcome
        };
        store.repeat(counted).await
    }

    pub fn moved(&self) -> Moved {
        let mut moved = *lock(&self.0);
        let counts = instep_net::network_counts();
        moved.add(Flow::Messages, counts.messages);
        moved.add(Flow::Handshakes, counts.handshakes);
        moved.add(Flow::Sent, counts.sent_bytes);
        moved.add(Flow::Received, counts.received_bytes);
        moved
    }
}

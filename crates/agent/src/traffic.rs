//! The counters of the bytes that this host moves, which its machine reads at every tick.

use std::sync::{Arc, Mutex};

use instep_protocol::host::WriteId;
use instep_protocol::transfer::{FailureKind, Flow, Moved, Retries};
use instep_storage::{Error, Result};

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

    /// Repeats a request to the store for as long as [`Retries`] says, and counts its SlowDowns.
    pub async fn with_retries<T, F: Future<Output = Result<T>>>(&self, request: impl Fn() -> F) -> Result<T> {
        let mut retries = Retries::default();
        loop {
            let outcome = request().await;
            let Err(Error::Store { cause, .. }) = &outcome else { return outcome };
            self.add(Flow::SlowDowns, (cause.kind == FailureKind::SlowDown).into());
            let Some(pause) = retries.pause_after(cause.kind, crate::random()) else { return outcome };
            tokio::time::sleep(pause).await;
        }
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

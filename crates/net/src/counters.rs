//! Counts this process's messages and handshakes over TCP, for `instep status`.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use instep_protocol::status::NetworkCounts;

static MESSAGES: AtomicU64 = AtomicU64::new(0);
static HANDSHAKES: AtomicU64 = AtomicU64::new(0);

/// The totals since this process started.
pub fn network_counts() -> NetworkCounts {
    NetworkCounts { messages: MESSAGES.load(Relaxed), handshakes: HANDSHAKES.load(Relaxed) }
}

pub(crate) fn add_messages(count: usize) {
    MESSAGES.fetch_add(count as u64, Relaxed);
}

pub(crate) fn add_handshake() {
    HANDSHAKES.fetch_add(1, Relaxed);
}

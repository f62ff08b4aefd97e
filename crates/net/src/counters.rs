//! Counts this process's messages, bytes and handshakes over TCP, for `instep status`.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use instep_protocol::status::NetworkCounts;

static MESSAGES: AtomicU64 = AtomicU64::new(0);
static HANDSHAKES: AtomicU64 = AtomicU64::new(0);
static SENT_BYTES: AtomicU64 = AtomicU64::new(0);
static RECEIVED_BYTES: AtomicU64 = AtomicU64::new(0);

/// The totals since this process started.
pub fn network_counts() -> NetworkCounts {
    NetworkCounts {
        messages: MESSAGES.load(Relaxed),
        handshakes: HANDSHAKES.load(Relaxed),
        sent_bytes: SENT_BYTES.load(Relaxed),
        received_bytes: RECEIVED_BYTES.load(Relaxed),
    }
}

pub(crate) fn add_sent(frames: &[crate::Frame]) {
    MESSAGES.fetch_add(frames.len() as u64, Relaxed);
    SENT_BYTES.fetch_add(frames.iter().map(|frame| frame.bytes() as u64).sum(), Relaxed);
}

pub(crate) fn add_received(frame_bytes: usize) {
    MESSAGES.fetch_add(1, Relaxed);
    RECEIVED_BYTES.fetch_add(frame_bytes as u64, Relaxed);
}

pub(crate) fn add_handshake() {
    HANDSHAKES.fetch_add(1, Relaxed);
}

//! Tells a message that is slow to arrive from a connection that should be given up.

use crate::Reader;

/// Fewer bytes than this between two checks are a trickle, which could not carry a job's messages.
const LEAST_BYTES: u64 = 1024;
/// A trickle passes this many checks in a connection's life. After that a new connection is the better hope.
const MOST_TRICKLES: u32 = 24;

/// Is asked about once a second while no whole message comes. Under TLS, bytes are seen in records of up to 16 KiB.
pub struct ProgressCheck {
    received: u64,
    trickles: u32,
}

impl ProgressCheck {
    pub fn new(reader: &Reader) -> Self {
        Self { received: reader.received_bytes(), trickles: 0 }
    }

    /// What has been read so far doesn't count for the next message.
    pub fn handle_message(&mut self, reader: &Reader) {
        self.received = reader.received_bytes();
    }

    /// Whether enough has come since the last check to go on waiting.
    pub fn is_arriving(&mut self, reader: &Reader) -> bool {
        let new_bytes = reader.received_bytes() - self.received;
        self.received += new_bytes;
        if (1..LEAST_BYTES).contains(&new_bytes) && self.trickles < MOST_TRICKLES {
            self.trickles += 1;
            return true;
        }
        new_bytes >= LEAST_BYTES
    }
}

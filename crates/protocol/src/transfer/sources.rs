//! When a download asks the next source for a piece, without waiting for the last one to fail.
//!
//! This is no deadline: the sources that were asked before are still waited for, and the first answer counts.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::clock::ms;
use crate::{HostId, Time};

/// A source should begin to answer within this long, and a millisecond for every so many bytes that it must read first.
const FIRST_BYTE: (Duration, u64) = (ms(100), 50_000);
/// A source that is giving other pieces is only busy, and gets this many times as long.
const BUSY_FACTOR: u32 = 8;
/// A piece that has begun to arrive is asked for elsewhere after a gap this long.
const GAP: Duration = ms(2_000);
/// A host that has left a request unanswered is asked last for this long, unless it sends something.
const ASKED_LAST_FOR: Duration = ms(10_000);

/// When each host last left a request unanswered. Otherwise every step of a long log would wait for a dead relay.
#[derive(Clone, Debug, Default)]
pub struct SilentSources(BTreeMap<HostId, Time>);

impl SilentSources {
    pub fn handle_silent(&mut self, now: Time, host: HostId) {
        self.0.insert(host, now);
    }

    pub fn handle_heard(&mut self, host: HostId) {
        self.0.remove(&host);
    }

    pub fn is_asked_last(&self, now: Time, host: HostId) -> bool {
        self.0.get(&host).is_some_and(|at| now.saturating_sub(*at) < ASKED_LAST_FOR)
    }
}

/// A request for a piece to the source that was asked last.
#[derive(Clone, Copy, Debug, Default)]
pub struct Asked {
    pub piece_bytes: u64,
    pub waited: Duration,
    /// The time since the last byte of this piece, if any has arrived.
    pub piece_silence: Option<Duration>,
    /// The same for all pieces that come the same way: from other hosts, or from this host's disk.
    pub source_silence: Option<Duration>,
    /// A relay is waited for longer. In a herd all hosts are busy, and the next source may be the store.
    pub is_relay: bool,
}

impl Asked {
    pub fn wants_next_source(self) -> bool {
        let first_byte = FIRST_BYTE.0 + ms(self.piece_bytes / FIRST_BYTE.1);
        match (self.piece_silence, self.source_silence) {
            (Some(silence), _) => silence >= GAP,
            (None, _) if self.is_relay => self.waited >= GAP,
            (None, Some(silence)) if silence < first_byte => self.waited >= first_byte * BUSY_FACTOR,
            (None, _) => self.waited >= first_byte,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_piece_that_is_arriving_is_not_asked_for_elsewhere() {
        let rows = [
            (99, None, None, false),
            (100, None, None, true),
            (799, None, Some(50), false),
            (800, None, Some(50), true),
            (3_600_000, Some(1_999), Some(1_999), false),
            (3_000, Some(2_000), Some(0), true),
        ];
        for (waited, piece, source, wants) in rows {
            let asked = Asked {
                piece_bytes: 1,
                is_relay: false,
                waited: ms(waited),
                piece_silence: piece.map(ms),
                source_silence: source.map(ms),
            };
            assert_eq!(asked.wants_next_source(), wants, "{asked:?}");
        }
    }
}

//! Tests of a host's line: the network connection that all its links share. See journal/thin-lines.md.

use std::fmt;

use serde::{Deserialize, Serialize};

/// How to test a line. A peer echoes `bytes`, so the rate is that of the slower direction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LineTest {
    pub bytes: u64,
    /// A line passes if it reaches this rate with any peer.
    pub enough: LineRate,
}

/// What a host has found.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LineResult {
    /// The best with any peer.
    pub rate: LineRate,
    /// An echo that never left the host was hardly quicker, so the rate says nothing against its line.
    pub is_cpu_bound: bool,
}

/// Bytes a second, in each direction at once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LineRate(pub u64);

impl fmt::Display for LineRate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:.1} Mbit/s", self.0 as f64 * 8e-6)
    }
}

/// Why a host keeps its workers out of the job.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ThinLine {
    /// By the last test.
    pub bytes_per_s: LineRate,
    pub needed_bytes_per_s: LineRate,
}

impl fmt::Display for ThinLine {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "its network carries {} and must carry {}", self.bytes_per_s, self.needed_bytes_per_s)
    }
}

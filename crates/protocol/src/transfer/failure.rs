//! Why a transfer failed.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The kinds of failure that call for different responses. None of them shows that data is lost or damaged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FailureKind {
    /// The store asks for fewer requests: HTTP 429, or 503 with S3's code `SlowDown`.
    SlowDown,
    /// There is no room: a full disk, or an exhausted quota.
    Full,
    /// No byte has moved for too long.
    Stalled,
    /// Any other error.
    Other,
}

/// A failed request or write. It may have taken effect all the same, and may still do so.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Failure {
    pub kind: FailureKind,
    /// The cause, for an operator to read.
    pub message: String,
}

impl Failure {
    pub fn new(kind: FailureKind, message: impl Into<String>) -> Self {
        Self { kind, message: message.into() }
    }
}

impl From<String> for Failure {
    fn from(message: String) -> Self {
        Self::new(FailureKind::Other, message)
    }
}

impl From<&str> for Failure {
    fn from(message: &str) -> Self {
        Self::new(FailureKind::Other, message)
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.message)
    }
}

impl std::error::Error for Failure {}

//! Why a transfer failed.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::HostId;
use crate::piece::PieceKey;

/// The kinds of failure that call for different responses. None of them shows that data is lost or damaged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FailureKind {
    /// The store asks for fewer requests: HTTP 429, or 503 with S3's code `SlowDown`.
    SlowDown,
    /// There is no room: a full disk, or an exhausted quota.
    Full,
    /// The store's folder or bucket doesn't exist. It may be a share that is not mounted.
    NoStore,
    /// No byte has moved for too long.
    Stalled,
    /// Any other error.
    Other,
    /// A commit record was saved in another format. It is not damaged, and no retry will read it.
    OtherVersion,
    /// The server can't be reached, or answers that it has failed.
    Outage,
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

/// Why a download is incomplete. The pieces that have arrived are kept for the next try.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FetchFailure {
    /// Names a piece that could not be had.
    pub what: String,
    /// That piece, if it was asked for.
    pub piece: Option<PieceKey>,
    /// The error that the store, or this host itself, gave in place of an answer.
    pub error: Option<Failure>,
    /// The hosts that were asked for the piece, and didn't say whether they have it.
    pub silent: Vec<HostId>,
    /// This try brought other pieces.
    pub has_progressed: bool,
}

impl FetchFailure {
    /// Every source has answered that it lacks this.
    pub fn absent(what: impl Into<String>) -> Self {
        Self { what: what.into(), ..Self::default() }
    }

    /// Whether the download is only slow. The host then goes on with it, and looks for no other way to the state.
    pub fn is_only_slow(&self) -> bool {
        self.has_progressed || self.error.as_ref().is_some_and(|error| error.kind == FailureKind::SlowDown)
    }

    /// Whether it shows that the piece is lost: every source that is still there has said that it lacks it.
    pub fn shows_loss(&self, is_there: impl Fn(HostId) -> bool) -> bool {
        !self.has_progressed && self.error.is_none() && !self.silent.iter().copied().any(is_there)
    }
}

impl fmt::Display for FetchFailure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.error {
            Some(error) => write!(f, "{} ({error})", self.what),
            None => f.write_str(&self.what),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_answers_show_a_loss() {
        let (here, gone) = (HostId { disk: 1, boot: 0 }, HostId { disk: 2, boot: 0 });
        let absent = || FetchFailure::absent("a slice");
        let failed = |kind| FetchFailure { error: Some(Failure::new(kind, "")), ..absent() };
        // Whether it shows a loss, and whether the download is only slow.
        let rows = [
            (absent(), true, false),
            (FetchFailure { silent: vec![gone], ..absent() }, true, false),
            (FetchFailure { silent: vec![gone, here], ..absent() }, false, false),
            (FetchFailure { has_progressed: true, ..absent() }, false, true),
            (failed(FailureKind::SlowDown), false, true),
            (failed(FailureKind::Stalled), false, false),
            (failed(FailureKind::Other), false, false),
        ];
        for (failure, is_lost, is_slow) in rows {
            assert_eq!(
                (failure.shows_loss(|host| host == here), failure.is_only_slow()),
                (is_lost, is_slow),
                "{failure:?}"
            );
        }
    }
}

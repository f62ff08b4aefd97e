//! Whether an operator has stopped the job. See journal/stop-and-resume.md.

use serde::{Deserialize, Serialize};

/// How many stops and resumes the job has had, so it is odd while the job is stopped.
///
/// The ledger, the hosts and the store each have a copy, and any may be old. The greatest is the operator's last word.
/// A stop by an earlier release is not counted, so the next leader lifts it, as that release promised.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StopCount(u32);

impl StopCount {
    pub fn is_stopped(self) -> bool {
        self.0 % 2 == 1
    }

    /// Whether a stop that came after `earlier` has been lifted by now.
    pub fn has_lifted_one_since(self, earlier: Self) -> bool {
        self > earlier.resumed().stopped()
    }

    #[must_use]
    pub fn stopped(self) -> Self {
        Self(self.0 | 1)
    }

    #[must_use]
    pub fn resumed(self) -> Self {
        Self(self.0.saturating_add(self.0 % 2))
    }
}

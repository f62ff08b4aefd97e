//! The attempt that a worker was offered, from the offer until the worker is told what became of it.
//!
//! | from | event | to |
//! | --- | --- | --- |
//! | `None` | the worker is a member with the newest state | `Open` |
//! | `Open` | the host gives the attempt up, to save a reserve | `Refused` |
//! | `Open` | the attempt is agreed | `Agreed` |
//! | `Open`, `Agreed` | a new leader drops the attempt after the host's vote | `Dropped` |
//! | any | the worker is given the results, or told that it gets none | `None` |

use std::sync::Arc;

use super::refusals::Dropped;
use crate::AttemptId;
use crate::saved::AgreedStep;

#[derive(Clone, Debug, Default)]
pub enum Offer {
    #[default]
    None,
    Open(AttemptId),
    /// The worker has been told that the attempt is aborted before any leader said so. It is not offered again.
    Refused(AttemptId),
    /// The worker has yet to be given the results.
    Agreed(Awaited),
    /// The worker may not be told so yet.
    Dropped(Dropped),
}

#[derive(Clone, Debug)]
pub struct Awaited {
    pub step: Arc<AgreedStep>,
    /// The leader was told that the worker leaves after this step.
    pub is_last: bool,
    /// The worker applies it without waiting for its commit.
    pub advances: bool,
}

impl Offer {
    pub fn attempt(&self) -> Option<AttemptId> {
        self.undecided().or(self.decided())
    }

    /// Whether the worker is in a step, or may be.
    pub fn is_pending(&self) -> bool {
        !matches!(self, Self::None)
    }

    /// The attempt, if no leader has said what became of it.
    pub fn undecided(&self) -> Option<AttemptId> {
        match self {
            Self::Open(attempt) | Self::Refused(attempt) => Some(*attempt),
            Self::None | Self::Agreed(_) | Self::Dropped(_) => None,
        }
    }

    /// The attempt, if its outcome waits only for a commit record.
    pub fn decided(&self) -> Option<AttemptId> {
        match self {
            Self::Agreed(awaited) => Some(awaited.step.attempt),
            Self::Dropped(dropped) => Some(dropped.attempt),
            Self::None | Self::Open(_) | Self::Refused(_) => None,
        }
    }

    pub fn awaited(&self) -> Option<&Awaited> {
        if let Self::Agreed(awaited) = self { Some(awaited) } else { None }
    }
}

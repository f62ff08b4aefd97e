//! What the leader and a host without workers tell each other about that host's exit.
//!
//! The leader's side is in `coordinator/ending/dismissal.rs`, and the host's in `host/departure.rs`.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Step;
use crate::clock::ms;

/// The longest that a leader keeps a departing host that it does not [hold](Verdict::Hold).
pub const LINGER: Duration = ms(10_000);
/// A host that is held stays until nothing has moved for this long. That outlasts a stalled fetch and its repetition, or a
/// pause of 30 s.
pub const COPY_STANDSTILL: Duration = ms(40_000);

/// Why a host's disk must outlive the host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum KeepReason {
    /// The job has no store, and the hosts that stay may lack something that this disk has.
    LastCopy,
    /// The job has ended at this step, and its store has neither the last snapshot nor a record that says so. To an
    /// export, that store looks like one of a job that was killed.
    EndUnsaved(Step),
    /// The store has lost or damaged part of the committed steps, and no member is left to save them anew.
    StoreDamaged,
    /// The store has not been seen to have the committed steps since the host's programs exited.
    StoreUnchecked,
}

impl KeepReason {
    /// Whether a host that leaves for this reason must not report a success. One with a notice claims none.
    pub fn is_failure(self, has_notice: bool) -> bool {
        match self {
            Self::LastCopy => false,
            Self::EndUnsaved(_) | Self::StoreUnchecked => !has_notice,
            Self::StoreDamaged => true,
        }
    }
}

impl fmt::Display for KeepReason {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::LastCopy => f.write_str(
                "the job has no store, and this host may have one of the last copies of its committed steps. They are \
                 needed to resume the job or to export it",
            ),
            Self::StoreDamaged => f.write_str(
                "the store has lost or damaged part of the job's last state, and the hosts could not put it back\nhint: \
                 once the store takes writes, run the job again on all of its last hosts, which repair the store from \
                 their disks. If those have lost it too, nothing can, and `instep recover` says what is left",
            ),
            Self::StoreUnchecked => f.write_str(
                "the job's last state could not be read back from the store\nhint: see `instep status`. Once the store \
                 and the coordinator work, run the job again on the same disks. That checks the store, and repairs it if \
                 it must",
            ),
            Self::EndUnsaved(step) => write!(
                f,
                "the job has ended at step {step}, but its store has taken neither a snapshot of that step nor a record \
                 of the end\nhint: the log has every step. Once the store takes writes, run the job again to save that \
                 snapshot. Until then, `instep export --store` would write an older step"
            ),
        }
    }
}

/// What the job's saved data needs of a departing host.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Verdict {
    /// Nothing.
    #[default]
    Free,
    /// It must stay, since that may yet make its disk dispensable. `is_moving` says that bytes move to that end.
    Hold { why: KeepReason, is_moving: bool },
    /// Staying is of no use as things are, but its disk is needed.
    Release(KeepReason),
}

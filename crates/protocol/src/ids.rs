//! The numbers that name things, each a type of its own so that none is taken for another.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! counter {
    ($(#[$doc:meta])* $name:ident($int:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $int);

        impl $name {
            #[must_use]
            pub fn next(self) -> Self {
                Self(self.0.saturating_add(1))
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

counter!(
    /// One membership. Only a proposal in the ledger makes the next.
    Epoch(u64)
);
counter!(
    /// Steps count from 1; step 0 is the state before any.
    Step(u64)
);
counter!(
    /// One coordinator's time as leader.
    Term(u64)
);
counter!(
    /// Rises when an operator accepts a loss or changes the store. Only the newest generation's steps count.
    Generation(u32)
);
counter!(
    /// A member's place in its epoch.
    Rank(u32)
);

/// One try at one step, named after the ledger entry that opened it.
///
/// The entry's hash covers the whole ledger before it, so it stands for the term, the epoch, the step and every
/// member's samples, and stays unique even if a ledger comes back old and uses an index again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AttemptId {
    pub index: u64,
    pub hash: u64,
}

/// Drawn at random for each job, so that one job's data is never taken for another's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct JobId(pub u64);

impl fmt::Display for JobId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// Drawn at random when a host's directory is first used.
pub type DiskId = u32;

/// One run of one agent. `disk` stays with the directory; `boot` is drawn anew by every process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HostId {
    pub disk: DiskId,
    pub boot: u32,
}

impl HostId {
    /// No process has this `boot`.
    pub const LOST_BOOT: u32 = u32::MAX;

    /// Stands among a part's replica hosts for one whose disk has [lost its copy](crate::lost_copy).
    pub fn lost(disk: DiskId) -> Self {
        Self { disk, boot: Self::LOST_BOOT }
    }

    pub fn is_lost(self) -> bool {
        self.boot == Self::LOST_BOOT
    }
}

impl fmt::Display for HostId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:08x}{:08x}", self.disk, self.boot)
    }
}

/// Counts the workers that have attached to one agent.
pub type Serial = u32;

/// One worker process. Its `Display` form is the `job.worker` string.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WorkerId {
    pub host: HostId,
    pub serial: Serial,
}

impl WorkerId {
    /// Stands for every worker of this run of a host, those that have yet to attach included, in a list of evictions.
    /// It is a serial that no worker gets, and not a type of its own, so that the ledger's format stays as it is.
    pub fn all_on(host: HostId) -> Self {
        Self { host, serial: Serial::MAX }
    }

    /// Whether this is [`Self::all_on`] some host.
    pub fn is_whole_host(self) -> bool {
        self == Self::all_on(self.host)
    }
}

impl fmt::Display for WorkerId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.host, self.serial)
    }
}

/// A moment on the caller's monotonic clock, as the time since any origin that it likes.
pub type Time = std::time::Duration;

//! `instep require`: what the ledger remembers of a new version of the program. See journal/rollouts.md.

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

/// The most characters of a program's version.
pub const LONGEST_VERSION: usize = 100;

/// The hash of a `--program-version`, which is far shorter in the entries that list hosts. Hosts without one have the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Version(u64);

impl Version {
    pub fn of(name: Option<&str>) -> Self {
        Self(name.map_or(0, |name| XxHash3_64::oneshot(name.as_bytes())))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rollout {
    pub version: String,
    /// The hosts of other versions that have left for it, and their workers.
    pub replaced_hosts: u32,
    pub replaced_workers: u32,
}

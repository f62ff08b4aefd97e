//! `instep require`: what the ledger remembers of a new version of the program. See journal/rollouts.md.

use serde::{Deserialize, Serialize};

/// The most characters of a program's version.
pub const LONGEST_VERSION: usize = 100;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rollout {
    pub version: String,
    /// The hosts of other versions that have left for it, and their workers.
    pub replaced_hosts: u32,
    pub replaced_workers: u32,
}

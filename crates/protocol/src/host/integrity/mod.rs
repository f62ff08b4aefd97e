//! Whether this host's workers have the right state: their hashes, and the comparison with the saved ones.

pub mod archive;
pub mod failed_replays;
pub mod result_hashes;
pub mod state_checks;

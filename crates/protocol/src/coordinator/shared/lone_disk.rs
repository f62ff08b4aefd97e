//! What decides whether a single disk may have the only copy. The rule is in `durability/replication/lone_disk.rs`.

use crate::{DiskId, Step, Time};

/// What this term's leader knows about the exceptions that no record shows.
#[derive(Clone, Debug, Default)]
pub struct LoneDisk {
    /// The only disk that can keep a copy, and since when it has lacked a piece while a member has had the state.
    pub incomplete: Option<(DiskId, Time)>,
    /// The term began with `instep recover`, and has not committed its first record.
    pub is_accepted: bool,
    /// The step of the last snapshot that was given up.
    pub failed_snapshot: Option<Step>,
}

//! What recovery hands to the leader at the start of a term.

use crate::HostId;
use crate::job_state::JobState;

/// How a term begins.
#[derive(Clone, Debug, Default)]
pub struct Start {
    /// Its commit record is the fence.
    pub state: JobState,
    /// The URL of the job's store, with its options.
    pub store: Option<String>,
    /// The sequence number of the record that the fence was made from.
    pub adopted: u64,
    /// The highest sequence number that the store had when the fence was made.
    pub listed: Option<u64>,
    /// The hosts that hold the results of each pending step.
    pub holders: Vec<Vec<HostId>>,
    /// The id of the operator's decision that this carries out, and what to tell the operator.
    pub outcome: Option<(u64, String)>,
}

//! How widely a segment or a snapshot is spread over the hosts, so that a wide fleet stays within a bucket's rate of requests.

use std::time::Duration;

/// S3 takes 3,500 puts and deletions a second under a prefix that it has not split yet. Each object is one of each, and the
/// log and the snapshots each get so many.
const PUTS_PER_SECOND: u64 = 800;
const FEW_WRITERS: u64 = 16;

/// How many hosts may share one that begins so long after the last, unless its size calls for more objects.
pub fn most_writers(since_last: Duration) -> u64 {
    ((since_last.as_secs_f64() * PUTS_PER_SECOND as f64) as u64).max(FEW_WRITERS)
}

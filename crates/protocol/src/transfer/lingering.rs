//! How long a host keeps a snapshot that its own workers have loaded, for hosts that come later.

use std::time::Duration;

use crate::clock::ms;
use crate::job_state::JobState;

const LINGER: Duration = ms(15_000);
/// While steps run, a host spares this much memory for a snapshot, and as much for its log.
pub const MOST_LINGERING_BYTES: u64 = 256 << 20;

/// Without a store, later hosts read the replica hosts' disks, of which there are many.
pub fn time_to_linger(job: &JobState) -> Duration {
    let is_small = job.commit.snapshot.as_ref().is_some_and(|snapshot| snapshot.bytes <= MOST_LINGERING_BYTES);
    if job.commit.store.is_some() && (is_small || !job.can_step()) { LINGER } else { Duration::ZERO }
}

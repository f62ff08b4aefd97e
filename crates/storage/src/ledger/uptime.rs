//! How long etcd has run without being restored, measured with a lease that has no keys and is never renewed.
//!
//! A restored etcd lacks the lease, or gives it its full time again, or at least has not counted the time since its backup.
//! The cluster's id, the raft term and the revision can't tell, since a restored etcd may repeat all three.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use etcd_client::Client;

use super::endpoints::{Endpoints, Pace};
use crate::{Result, lock};

const LEASE_SECONDS: i64 = 24 * 60 * 60;
/// etcd rounds a lease's remaining time down to this, so a restore that soon after the grant goes unnoticed.
const RESOLUTION: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Uptime {
    lease: Mutex<Option<Lease>>,
}

#[derive(Clone, Copy)]
struct Lease {
    id: i64,
    /// When the answer to the grant arrived, so etcd has been counting for longer.
    granted: Instant,
}

impl Uptime {
    pub async fn read(&self, endpoints: &Endpoints) -> Result<Duration> {
        let known = *lock(&self.lease);
        if let Some(Lease { id, granted }) = known {
            let elapsed = granted.elapsed();
            let ask = |mut client: Client| async move { client.lease_time_to_live(id, None).await };
            let left = endpoints.call(Pace::Read, ask).await?.ttl();
            // A lease that is gone has a negative time left.
            let counted = u64::try_from(LEASE_SECONDS.saturating_sub(left)).ok().filter(|_| left >= 0);
            if counted.is_some_and(|seconds| Duration::from_secs(seconds) >= elapsed) {
                return Ok(elapsed.saturating_sub(RESOLUTION));
            }
        }
        let grant = |mut client: Client| async move { client.lease_grant(LEASE_SECONDS, None).await };
        let id = endpoints.call(Pace::Write, grant).await?.id();
        *lock(&self.lease) = Some(Lease { id, granted: Instant::now() });
        Ok(Duration::ZERO)
    }
}

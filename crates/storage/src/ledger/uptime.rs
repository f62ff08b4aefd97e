//! How long etcd has run without being restored, measured with a lease that is never renewed.
//!
//! A restored etcd lacks the lease, or gives it its full time again, or at least has not counted the time since its backup.
//! The cluster's id, the raft term and the revision can't tell, since a restored etcd may repeat all three.
//!
//! A later process can go on measuring with the same lease, but only by the same clock. Another machine's may be behind by
//! just the time that a restored etcd has lost.

use std::sync::Mutex;
use std::time::Duration;

use etcd_client::Client;
use rustix::time::{ClockId, clock_gettime};

use super::endpoints::{Endpoints, Pace};
use crate::{Result, lock};

const LEASE_SECONDS: i64 = 24 * 60 * 60;
/// etcd rounds a lease's remaining time down to this, so a restore that soon after the grant goes unnoticed.
const RESOLUTION: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Uptime {
    lease: Mutex<Option<Lease>>,
}

/// A lease in etcd, and when it was granted by this machine's clock.
#[derive(Clone, Copy)]
pub struct Lease {
    pub(super) id: i64,
    /// When the answer to the grant arrived, so etcd has been counting for longer.
    granted: Duration,
}

impl Uptime {
    pub fn lease(&self) -> Option<Lease> {
        *lock(&self.lease)
    }

    pub async fn read(&self, endpoints: &Endpoints) -> Result<Duration> {
        if let Some(lease) = self.lease()
            && let Some(uptime) = lease.uptime(endpoints).await?
        {
            return Ok(uptime);
        }
        let grant = |mut client: Client| async move { client.lease_grant(LEASE_SECONDS, None).await };
        let id = endpoints.call(Pace::Write, grant).await?.id();
        *lock(&self.lease) = Some(Lease { id, granted: since_boot() });
        Ok(Duration::ZERO)
    }
}

impl Lease {
    /// `None` unless etcd has counted all the time since the grant.
    pub(super) async fn uptime(self, endpoints: &Endpoints) -> Result<Option<Duration>> {
        let Some(elapsed) = since_boot().checked_sub(self.granted) else { return Ok(None) };
        let ask = |mut client: Client| async move { client.lease_time_to_live(self.id, None).await };
        let left = endpoints.call(Pace::Read, ask).await?.ttl();
        // A lease that is gone has a negative time left.
        let counted = u64::try_from(LEASE_SECONDS.saturating_sub(left)).ok().filter(|_| left >= 0);
        let has_run = counted.is_some_and(|seconds| Duration::from_secs(seconds) >= elapsed);
        Ok(has_run.then(|| elapsed.saturating_sub(RESOLUTION)))
    }

    /// The time of the grant, and the clock that it is by.
    pub(super) fn describe_grant(self) -> Option<String> {
        Some(format!("{} {}", self.granted.as_micros(), clock_name()?))
    }

    /// `None` unless `grant` is by this process's clock.
    pub(super) fn parse(id: i64, grant: &[u8]) -> Option<Self> {
        let (micros, clock) = std::str::from_utf8(grant).ok()?.split_once(' ')?;
        let granted = Duration::from_micros(micros.parse().ok()?);
        (id != 0 && clock == clock_name()?).then_some(Self { id, granted })
    }
}

/// Nobody can set this clock, and it goes on while the machine is suspended.
fn since_boot() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().unwrap_or_default()
}

/// It is the same for two processes only if their [`since_boot`] is. A container may have an offset of its own.
fn clock_name() -> Option<String> {
    let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    let offsets = std::fs::read_to_string("/proc/self/timens_offsets").unwrap_or_default();
    Some(Vec::from_iter(boot.split_whitespace().chain(offsets.split_whitespace())).join(" "))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_grant_counts_only_by_this_machines_clock_and_on_a_key_that_still_has_its_lease() {
        let granted = Duration::from_secs(5);
        let grant = Lease { id: 7, granted }.describe_grant().unwrap();
        assert_eq!(Lease::parse(7, grant.as_bytes()).map(|lease| lease.granted), Some(granted));
        assert!(Lease::parse(0, grant.as_bytes()).is_none() && Lease::parse(7, b"5000000 another-boot").is_none());
    }
}

//! The ledger: a sequence of opaque entries with compare-and-append, in an embedded file or in etcd.

mod args;
mod chunks;
mod embedded;
pub(crate) mod endpoints;
mod etcd;
mod uptime;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

pub use args::EtcdArgs;
pub use chunks::Reference as ChunkReference;
use embedded::Embedded;
use etcd::Etcd;
pub use uptime::Lease as UptimeLease;

use crate::{Result, unblock};

/// The tail of the ledger at one instant.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Page {
    /// The position of `entries[0]`, or the ledger's end if there are none.
    pub first: u64,
    pub entries: Vec<Vec<u8>>,
    /// Moves with every [`Ledger::pulse`].
    pub pulse: u64,
    /// What the last of those said, in a shared ledger.
    pub leader_lacks_hosts: bool,
}

impl Page {
    /// The position that the next append must name.
    pub fn end(&self) -> u64 {
        self.first + self.entries.len() as u64
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use]
pub enum Appended {
    /// The slot holds these bytes, durably.
    Yes,
    /// The ledger doesn't end as the call says, and the slot doesn't hold these bytes.
    Conflict,
}

/// A handle on one job's ledger. Positions count from 0.
#[derive(Clone)]
pub struct Ledger(Backend);

#[derive(Clone)]
enum Backend {
    Embedded(Arc<Embedded>),
    Etcd(Arc<Etcd>),
}

impl Ledger {
    /// Opens or creates the ledger in `dir`, and locks it. A corrupt file is moved aside, and the ledger opens empty.
    pub fn embedded(dir: &Path) -> Result<Self> {
        Ok(Self(Backend::Embedded(Arc::new(Embedded::open(dir)?))))
    }

    /// Fails only on bad arguments. Connections are made in the background, and made again when they break.
    pub async fn etcd(args: &EtcdArgs) -> Result<Self> {
        Ok(Self(Backend::Etcd(Arc::new(Etcd::new(args)?))))
    }

    /// Whether other coordinators can use this ledger too.
    pub fn is_shared(&self) -> bool {
        matches!(self.0, Backend::Etcd(_))
    }

    /// Every entry from `from` on, linearizably. The page starts later than `from` if those entries were compacted,
    /// and earlier, with no entries, if the ledger has gone back.
    pub async fn read(&self, from: u64) -> Result<Page> {
        match self.0.clone() {
            Backend::Embedded(file) => unblock(move || file.read(from)).await,
            Backend::Etcd(etcd) => etcd.read(from).await,
        }
    }

    /// Appends `entry`, of any size, if `position` is exactly the end. After an error the entry may have landed, or may
    /// land later: only repeating the call settles it.
    pub async fn append(&self, position: u64, entry: &[u8]) -> Result<Appended> {
        self.append_after(position, None, entry).await
    }

    /// As [`Self::append`], but if `after` is given, it must also be the XXH3 hash of the last entry. A ledger that went
    /// back and grew again has the same positions, and other entries in them.
    pub async fn append_after(&self, position: u64, after: Option<u64>, entry: &[u8]) -> Result<Appended> {
        match self.0.clone() {
            Backend::Embedded(file) => {
                let entry = entry.to_vec();
                unblock(move || file.append(position, after, &entry)).await
            }
            Backend::Etcd(etcd) => etcd.append(position, after, entry).await,
        }
    }

    /// Drops the entries before `before`. A position beyond the end drops nothing: it was meant for a ledger that has
    /// since gone back.
    pub async fn compact(&self, before: u64) -> Result<()> {
        self.compact_before(before, None).await
    }

    /// As [`Self::compact`], but if `kept` is given, it must also be the XXH3 hash of the entry at `before`. That entry
    /// stands in for the dropped ones, and a ledger that went back doesn't have it.
    pub async fn compact_before(&self, before: u64, kept: Option<u64>) -> Result<()> {
        match self.0.clone() {
            Backend::Embedded(file) => unblock(move || file.compact(before, kept)).await,
            Backend::Etcd(etcd) => etcd.compact(before, kept).await,
        }
    }

    /// Fails with [`crate::Error::Config`] if compaction would free no room, since etcd doesn't let this user do it.
    pub async fn check_compaction(&self) -> Result<()> {
        match &self.0 {
            Backend::Embedded(_) => Ok(()),
            Backend::Etcd(etcd) => etcd.check_compaction().await,
        }
    }

    /// For at least how long etcd has run without being restored. It is counted from the first call, and begins again after
    /// a restart or an election. For an embedded ledger it is zero.
    pub async fn uptime(&self) -> Result<Duration> {
        match &self.0 {
            Backend::Embedded(_) => Ok(Duration::ZERO),
            Backend::Etcd(etcd) => etcd.uptime().await,
        }
    }

    /// The lease by which [`Self::uptime`] is counted now, if there is one.
    pub fn uptime_lease(&self) -> Option<UptimeLease> {
        match &self.0 {
            Backend::Embedded(_) => None,
            Backend::Etcd(etcd) => etcd.uptime_lease(),
        }
    }

    /// Saves a lease that is older than the job, for the processes that follow this one on its machine. The ledger must
    /// end at `position`, where the caller has seen it without a job.
    pub async fn mark_creation(&self, position: u64, lease: UptimeLease) -> Result<()> {
        match &self.0 {
            Backend::Embedded(_) => Ok(()),
            Backend::Etcd(etcd) => etcd.mark_creation(position, lease).await,
        }
    }

    /// Whether etcd has counted that lease down ever since. It is false on another machine, and after a reboot.
    pub async fn has_run_since_creation(&self) -> Result<bool> {
        match &self.0 {
            Backend::Embedded(_) => Ok(false),
            Backend::Etcd(etcd) => etcd.has_run_since_creation().await,
        }
    }

    /// Shows standbys that the leader is alive, by moving [`Page::pulse`] by one or more.
    pub async fn pulse(&self, lacks_hosts: bool) -> Result<()> {
        match &self.0 {
            Backend::Embedded(file) => file.pulse(),
            Backend::Etcd(etcd) => etcd.pulse(lacks_hosts).await?,
        }
        Ok(())
    }
}

//! What the agent's machine tells its shell to do.

use std::sync::Arc;

#[cfg(doc)]
use super::Host;
use crate::local::ToWorker;
use crate::membership::{HostInfo, Membership};
use crate::message::{Query, ToLeader};
use crate::mismatch::Mismatch;
use crate::piece::{Buffer, PieceKey};
use crate::record::Record;
use crate::saved::{Commit, Manifest, RoundPlan};
use crate::tensor::Signature;
use crate::{AttemptId, Rank, Serial, Step};

/// A coordinator's place in the list that the host was given.
pub type Link = usize;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Action {
    Send(Link, ToLeader),
    Tell(Serial, ToWorker<Buffer>),
    /// The attempt before is over. From here on its workers may overwrite their tensors, so no sum of it that is
    /// still being made may leave the host.
    Begin(AttemptId, Option<Team>),
    /// Sum a round with the other hosts, and call [`Host::handle_shard`] for each of its shards.
    Reduce(Round),
    /// This round, the last or the next, will never finish. Go on with those after it.
    Withdraw(u32),
    /// Then call [`Host::handle_saved`]. The store is retried for as long as it matters; the disk is not.
    Save {
        key: PieceKey,
        source: Source,
        to: Sink,
    },
    /// Fill the buffers from wherever their pieces are, then call [`Host::handle_fetched`].
    Fetch {
        what: Wanted,
        peers: Vec<HostInfo>,
    },
    /// No other buffer will be named again.
    Keep(Keep),
    Trim {
        before: Step,
    },
    /// Send that coordinator what the disk holds, and this record.
    Survey {
        link: Link,
        query: Query,
        record: Option<Box<Record>>,
    },
    /// Then call [`Host::handle_disk_probed`].
    ProbeDisk,
    /// Most members are not told of a mismatch by an error, so their host says it, once for all of them.
    LogMismatch(Box<Mismatch>),
    /// If the peer answers, call [`Host::handle_peer_reached`].
    ProbePeer(HostInfo),
    /// The job keeps its pieces in this store too.
    UseStore(Option<String>),
    /// A worker is about to be told to stop, since its state keeps drifting. Starting it again would not help, and the
    /// run has failed however it exits.
    GiveUp {
        launch: Option<u32>,
    },
    /// The agent may exit, or with a reason must.
    Exit(Option<String>),
}

/// This host's part in an attempt.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Team {
    pub step: Step,
    pub membership: Arc<Membership>,
    /// Its place among the crews.
    pub me: usize,
    /// Its members, each with how many samples it has.
    pub contributors: Vec<(Serial, Rank, u64)>,
    pub total_samples: u64,
    /// Hosts outside the membership to which it passes on every shard.
    pub listeners: Vec<HostInfo>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Round {
    pub index: u32,
    /// The number of its first shard among all of the attempt's.
    pub first_shard: u32,
    pub plan: RoundPlan,
    pub signatures: Vec<Arc<Signature>>,
    /// For each tensor, where each contributor has put it.
    pub places: Vec<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Source {
    Bytes(Vec<u8>),
    Shard {
        round: Buffer,
        shard: u32,
    },
    /// In a worker's arena. It counts as not saved unless it has this hash.
    Slice {
        serial: Serial,
        place: u64,
        len: u64,
        hash: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Sink {
    Disk,
    Store,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Wanted {
    Step(Arc<Commit>),
    Snapshot(Arc<Manifest>),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Keep {
    /// The rounds of these attempts, and of any from `open` on.
    pub attempts: Vec<AttemptId>,
    pub open: AttemptId,
    pub snapshot: Option<u64>,
}

impl Keep {
    pub fn covers(&self, buffer: Buffer) -> bool {
        match buffer {
            Buffer::Round { attempt, .. } => attempt.index >= self.open.index || self.attempts.contains(&attempt),
            Buffer::Snapshot(id) => self.snapshot == Some(id),
        }
    }
}

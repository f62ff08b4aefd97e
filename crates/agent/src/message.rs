//! What hosts say to each other.

use instep_protocol::saved::Extent;
use instep_protocol::{AttemptId, HostId, Step};
use instep_reduce::ChunkHead;
use serde::{Deserialize, Serialize};

/// The first message on a connection.
#[derive(Debug, Serialize, Deserialize)]
pub enum Purpose {
    /// `to` guards against an address that another host has taken over.
    Exchange { from: HostId, to: HostId },
    /// Each `PieceKey` that follows is answered with whether it is here, and its bytes.
    Fetch,
    /// Answered with the host's id.
    Probe,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum ToPeer {
    Chunk(ChunkHead),
    /// A finished shard, for a host that follows the attempt.
    Shard(ShardHead),
    /// Answered on the connection that carries the peer's chunks to us, so that it tests both directions.
    Ping,
    Pong,
    /// To a relay host, and on from it. A chunk's bytes go along.
    Forward {
        to: HostId,
        errand: Errand,
    },
    Forwarded {
        from: HostId,
        errand: Errand,
    },
    /// The sender has waited unusually long for these.
    Missing(Vec<ChunkHead>),
}

/// What may take a detour.
#[derive(Debug, Serialize, Deserialize)]
pub enum Errand {
    Chunk(ChunkHead),
    Missing(Vec<ChunkHead>),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ShardHead {
    pub step: Step,
    pub attempt: AttemptId,
    pub round: u32,
    pub extent: Extent,
    /// Its number in the round, and in the attempt.
    pub shard: u32,
    pub index: u32,
}

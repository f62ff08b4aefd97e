//! What hosts say to each other.

use instep_protocol::saved::Extent;
use instep_protocol::{AttemptId, HostId, Step};
use instep_reduce::LinkMessage;
use serde::{Deserialize, Serialize};

/// The first message on a connection.
#[derive(Debug, Serialize, Deserialize)]
pub enum Purpose {
    /// `to` guards against an address that another host has taken over.
    Exchange { from: HostId, to: HostId, lane: u8 },
    /// Each `PieceKey` that follows is answered with whether it is here, and its bytes.
    Fetch,
    /// Answered with the host's id.
    Probe,
    /// Each frame that follows is sent back.
    Echo,
    /// `PeerMessage`s follow both ways, between a host and its delegate.
    Delegate { from: HostId },
}

#[derive(Debug, Serialize, Deserialize)]
pub enum ToPeer {
    Link(LinkMessage),
    /// A finished shard, for a host that follows the attempt.
    Shard(ShardHead),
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

//! What hosts say to each other.

use instep_protocol::message::Ticket;
use instep_protocol::piece::PieceKey;
use instep_protocol::saved::Extent;
use instep_protocol::{AttemptId, HostId, Step};
use instep_reduce::LinkMessage;
use serde::{Deserialize, Serialize};

/// The first message on a connection.
#[derive(Debug, Serialize, Deserialize)]
pub enum Purpose {
    /// `to` guards against an address that another host has taken over.
    Exchange { from: HostId, to: HostId, lane: u8 },
    /// Each [`PieceRequest`] that follows gets a [`PieceAnswer`].
    Fetch,
    /// Answered with the host's id.
    Probe,
    /// Each frame that follows is sent back.
    Echo,
    /// `Option<PeerMessage>`s follow both ways, between a host and its delegate.
    Delegate { from: HostId },
}

#[derive(Debug, Serialize, Deserialize)]
pub enum ToPeer {
    Link(LinkMessage),
    /// A finished shard, for a host that follows the attempt.
    Shard(ShardHead),
    /// As `Link`, with a payload that was read from an arena while it was sent. See [`instep_net::Frame::borrowing`].
    Borrowed(LinkMessage),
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

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PieceRequest {
    pub key: PieceKey,
    /// A follower's, if it asks its relay.
    pub ticket: Option<Ticket>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum PieceAnswer {
    /// The piece is the frame's payload.
    Found,
    Absent,
    /// The relay is downloading the piece itself. Another answer follows.
    Coming,
    /// The host's disk gave an error, so it may yet have the piece.
    Unreadable,
}

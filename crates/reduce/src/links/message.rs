//! What [`Links`](super::Links) says to other hosts, and what passes between it and the shell.

use std::time::Duration;

use bytes::Bytes;
use instep_protocol::HostId;
use instep_protocol::message::LinkReport;
use serde::{Deserialize, Serialize};

use crate::ChunkHead;

/// A message between two members' hosts. A chunk's bytes go with it as the payload.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum LinkMessage {
    /// For the receiver itself.
    Direct(Errand),
    /// To a relay host.
    Forward {
        to: HostId,
        errand: Errand,
    },
    /// From a relay host.
    Forwarded {
        from: HostId,
        errand: Errand,
    },
    /// It is answered on the connection that the receiver sends chunks on, so it tests both directions.
    Ping,
    Pong,
    /// The receiver's payload is arriving slowly, and its pings wait behind that. It also keeps an idle connection open.
    Alive,
    /// The sender has heard nothing for too long, so the receiver's connection to it may be dead.
    Redial,
}

impl LinkMessage {
    /// The chunk that goes with it, unless that is one which this host only relays.
    pub fn own_chunk(&self) -> Option<&ChunkHead> {
        match self {
            Self::Direct(Errand::Chunk(head)) | Self::Forward { errand: Errand::Chunk(head), .. } => Some(head),
            _ => None,
        }
    }
}

/// What may go through a relay host.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Errand {
    Chunk(ChunkHead),
    /// The sender has waited unusually long for these.
    Missing(Vec<ChunkHead>),
}

/// Tells a connection from earlier ones to the same peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ConnectionId(pub(super) u64);

/// Something for the shell to do, in order.
#[derive(Debug, PartialEq)]
pub enum LinkAction {
    /// Dial this peer, in place of any connection to it. What is sent meanwhile waits for the handshake.
    Dial(HostId, ConnectionId),
    /// Send to this peer on the last connection that it has dialled, in place of any other.
    Adopt(HostId),
    HangUp(HostId, ConnectionId),
    Send {
        to: Vec<HostId>,
        message: LinkMessage,
        payload: Bytes,
    },
    /// Send a copy, unless the peer is far behind with its reading. It would be asked for again.
    Offer {
        to: HostId,
        message: LinkMessage,
        payload: Bytes,
    },
    /// Tell the leader.
    Report(LinkReport),
}

/// How a [`LinkAction::Dial`] is getting on. Of a connection that a peer has dialled, only the end is told.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ConnectionEvent {
    /// The peer's name is being looked up for the first time, which takes seconds if a name server is down.
    LookingUp,
    /// The peer's kernel has accepted the connection, which it does however busy the peer is. The handshake begins.
    Accepted,
    Established,
    Closed,
}

/// How payloads are coming in from each peer. It tells a slow link from one that has stalled.
pub trait Inflow {
    /// Whether any byte of a payload has come within this time.
    fn is_flowing(&self, from: HostId, within: Duration) -> bool;
    /// Whether bytes of a payload have just come in any of this host's lanes.
    fn is_flowing_in_any_lane(&self, from: HostId) -> bool;
    /// Whether a payload is part of the way in, so that anything else from this peer would wait behind it.
    fn is_in_payload(&self, from: HostId) -> bool;
}

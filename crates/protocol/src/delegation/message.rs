//! What the leader, a delegate and the hosts of its group say about the messages that they carry.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::HostId;
use crate::membership::HostInfo;
use crate::message::{Report, ToLeader};

/// A `ToHost` or a `ToLeader`. A delegate never decodes it.
pub type Encoded = Arc<[u8]>;
/// A host may have sessions with two coordinators that both think they lead.
pub type LeaderId = u64;
pub type SessionId = u64;

/// From the leader, on a direct link.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Down {
    Assign {
        session: SessionId,
        leader: LeaderId,
        delegate: HostInfo,
    },
    Switch,
    /// The hosts to dial as relays, in place of any others.
    Relays(Vec<HostInfo>),
    Close(Parcel),
    /// For a delegate to pass on. A message for many hosts is listed once, and the parcels have its index.
    Batch {
        messages: Vec<Encoded>,
        parcels: Vec<(HostId, Parcel<u32>)>,
        group_size: u32,
    },
}

/// To the leader, on a direct link.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Up {
    Switch,
    Close(Parcel),
    Batch(Vec<(HostId, Parcel)>),
}

/// Between a delegate and a host of its group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PeerMessage {
    ForLeader(LeaderId, Parcel, Hold),
    FromLeader(LeaderId, Parcel),
}

/// Consecutive messages of one session, in one direction.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Parcel<M = Encoded> {
    pub session: SessionId,
    /// How many messages its sender has received in the other direction.
    pub received: u64,
    /// The number of the first message, from 0.
    pub first: u64,
    pub messages: Vec<M>,
}

/// How long a delegate may keep a message, to send it with others. It keeps none beyond a tick of its own that comes about every 40 ms.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Hold {
    Never,
    UntilTick,
    /// The leader needs this from every host, so nothing is lost by waiting for the whole group.
    UntilAll(Barrier),
}

/// With the index of an attempt, or the sequence number of a commit record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Barrier {
    LeftPlan(u64),
    Waiting(u64),
    Closed(u64),
    Inquired(u64),
    Voted(u64),
    Hashed(u64),
    Witnessed(u64),
    Flushing,
}

impl Hold {
    pub fn of(message: &ToLeader) -> Self {
        Self::UntilAll(match message {
            ToLeader::Report(attempt, Report::Progress(progress)) => match progress {
                _ if progress.closed.is_some() => Barrier::Closed(attempt.index),
                _ if !progress.wanted.is_empty() => Barrier::Waiting(attempt.index),
                _ if progress.left_plan.is_some() => Barrier::LeftPlan(attempt.index),
                _ => return Self::UntilTick,
            },
            ToLeader::Report(attempt, Report::Submissions(_)) => Barrier::Inquired(attempt.index),
            ToLeader::Report(attempt, Report::Vote { .. }) => Barrier::Voted(attempt.index),
            ToLeader::Hashed { attempt, .. } => Barrier::Hashed(attempt.index),
            ToLeader::Witnessed(record) => Barrier::Witnessed(record.sequence),
            ToLeader::Flush => Barrier::Flushing,
            ToLeader::Ping | ToLeader::Heartbeat(_) | ToLeader::Scalars(_) | ToLeader::Snapshot(..) => {
                return Self::UntilTick;
            }
            _ => return Self::Never,
        })
    }
}

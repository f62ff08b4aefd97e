//! How hosts get the state from each other: through relays, and from the members' memory.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::membership::HostInfo;
use crate::saved::Manifest;
use crate::{HostId, Serial, Step};

/// What a host's learners ask of the leader. Each request has a new number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct JoinRequests {
    /// The host is about to download the job's snapshot, and waits for its [`RelayList`].
    pub relays: Option<u32>,
    pub frozen: Option<FrozenUse>,
}

/// A host's interest in a *frozen state*, which is a snapshot that only the members' memory holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FrozenUse {
    Wanted(u32),
    /// It is downloading the one with this id.
    Reading(u64),
}

/// A host's place among those that download. It waits only for hosts with lower tickets, so no two wait for each other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ticket {
    /// The index of the ledger's newest entry, which orders the tickets of different leaders.
    pub entry: u64,
    pub number: u64,
}

/// The hosts that are asked for a piece before its replica hosts and the store. They pass on what they download themselves.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RelayList {
    /// `None` if no other host will ask this one.
    pub ticket: Option<Ticket>,
    pub hosts: Vec<HostInfo>,
    /// For a host without relays: the hosts that the leader doesn't hear. They are asked only after the store.
    pub silent: BTreeSet<HostId>,
}

/// A donor's part in a frozen state.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FreezeOrder {
    pub id: u64,
    pub step: Step,
    /// How many slices the state is cut in.
    pub count: u32,
    pub slices: Vec<u32>,
    /// The workers to copy them from.
    pub from: Vec<Serial>,
    /// The user's loop waits until the slices are copied.
    pub hold: bool,
}

/// What the leader says to joiners and their donors.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum JoinMessage {
    Relays(RelayList),
    /// Answered with `ToLeader::Frozen`, as the slices are copied.
    Freeze(FreezeOrder),
    /// The manifest's hash is only that of the slices. The next step shows whether it is the job's.
    Offer(Arc<Manifest>, RelayList),
    /// Nobody reads the frozen state with this id any more.
    Release(u64),
}

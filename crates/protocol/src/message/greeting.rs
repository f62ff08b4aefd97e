//! The first messages on a connection to a coordinator.

use serde::{Deserialize, Serialize};

use super::Command;
use crate::JobId;
use crate::membership::HostInfo;

/// The first message on a connection to a coordinator.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Greeting {
    Host(Hello),
    /// Answered with one `Answer`.
    Operator(Command),
    /// Answered with an [`Identity`]. One of the other greetings may follow.
    Identify,
}

/// Who a coordinator is, for those that were given several addresses.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Identity {
    /// Drawn at random by each process, so two addresses of one coordinator give the same.
    pub instance: u64,
    pub job: Option<JobId>,
    /// The newest term that it has seen in its ledger.
    pub term: crate::Term,
    pub is_leader: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Hello {
    pub host: HostInfo,
    /// The job whose data the host has.
    pub job: Option<JobId>,
    /// Its disk has pieces and no readable commit record to say whose they are.
    pub has_unknown_data: bool,
    /// `--program-version`.
    pub program_version: Option<String>,
}

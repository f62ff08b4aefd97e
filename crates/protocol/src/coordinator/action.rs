//! What passes between the coordinator's machine and its shell: the settings, the actions, and pages of the ledger.

use std::sync::Arc;
use std::time::Duration;

use crate::membership::Limits;
use crate::message::{Query, ToHost};
use crate::record::Item;
use crate::saved::Manifest;
use crate::{HostId, Step};

#[derive(Clone, Debug, Default)]
pub struct Config {
    /// How hosts and operators reach this coordinator.
    pub address: String,
    pub limits: Limits,
    pub copies: u32,
    /// The least time to wait for a silent or late member.
    pub patience: Option<Duration>,
    pub store: Option<String>,
    /// Commits wait for host disks alone, and puts go on behind them.
    pub store_trails: bool,
    /// Other coordinators may use the same ledger.
    pub shared_ledger: bool,
    /// It serves one host in its own process, so there is nobody else to wait for.
    pub embedded: bool,
    /// If committed steps can't be rebuilt, go back to the newest that can.
    pub accept_data_loss: bool,
    /// Random, and different for every process.
    pub seed: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Action {
    Send(Vec<HostId>, ToHost),
    Disconnect(HostId),
    /// Retry until the outcome is known, then call [`super::Coordinator::handle_appended`].
    Append {
        position: u64,
        /// The [`Item::mark`] of the item before, which a ledger that went back and grew again doesn't have there.
        after: Option<u64>,
        item: Item,
    },
    /// Retry until it works, then call [`super::Coordinator::handle_page`].
    Read {
        from: u64,
    },
    Pulse,
    Compact {
        before: u64,
        /// The [`Item::mark`] of the checkpoint in that slot. A ledger that has another history must drop nothing.
        kept: Option<u64>,
    },
    /// Retry until it works, then call [`super::Coordinator::handle_store_holdings`].
    SurveyStore(Query),
    /// Retry until it works, then call [`super::Coordinator::handle_manifest_stored`].
    StoreManifest(Arc<Manifest>),
    TrimStore {
        before: Step,
    },
    /// Something that an operator should be able to read afterwards.
    Note(String),
}

/// The end of the ledger, from position `first`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Page {
    pub first: u64,
    pub items: Vec<Item>,
    pub pulse: u64,
}

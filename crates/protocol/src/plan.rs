//! A standing plan: all the rounds of a step, published before it begins.
//!
//! Hosts start each round as soon as they have its tensors, and report only at the end. A plan is only a guess. A host
//! whose workers do anything else leaves it, and the leader then negotiates the rounds that not every host has started.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::saved::Extent;
use crate::tensor::Key;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Plan {
    /// Drawn at random. While the plan stays the same, hosts are sent only this.
    pub id: u64,
    pub rounds: Vec<PlannedRound>,
}

/// It is never empty, so it can't finish on any host until every host has its tensors.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PlannedRound {
    pub keys: Vec<Key>,
    pub extent: Extent,
}

/// A step's tensors on one host, each with how long before the end of the step it was ready there.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StepProfile(pub Vec<(Key, Duration)>);

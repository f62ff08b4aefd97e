//! What an operator has asked for, in terms that any leader can carry out and any record can confirm.

use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::membership::Limits;
use crate::record::Record;
use crate::{Epoch, WorkerId};

/// Names are resolved once, so asking again never evicts a worker that has started since.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Demand {
    pub change: Change,
    /// The epoch in which it was first made.
    pub made: Epoch,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Change {
    Resize(Limits),
    Evict(BTreeSet<WorkerId>),
    Stop,
}

impl Demand {
    pub fn is_met(&self, record: &Record) -> bool {
        // A deposed leader's record may agree by chance, but it can't begin an epoch.
        let renewed = record.epoch() > self.made;
        match &self.change {
            Change::Resize(limits) => renewed && record.limits == *limits,
            Change::Evict(workers) => {
                workers.iter().all(|it| record.evicted.contains(it) && !record.membership.contains(*it))
            }
            Change::Stop => renewed && record.stopped,
        }
    }
}

impl fmt::Display for Change {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Resize(_) => f.write_str("the limits are changed"),
            Self::Evict(workers) => write!(f, "{} worker(s) leave the job", workers.len()),
            Self::Stop => f.write_str("the job is stopped"),
        }
    }
}

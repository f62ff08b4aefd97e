//! Orders to save the log and snapshots, and the reports on them.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::audit::{Duty, Hashes};
use crate::kept::WholeCopyId;
use crate::local::Copied;
use crate::piece::Owner;
use crate::saved::Segment;
use crate::transfer::Failure;
use crate::{Serial, Step};

/// How a host's part in a snapshot is getting on. Any report may be repeated.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SnapshotReport {
    /// A worker's hashes of the state. `None` if it is gone, or doesn't have that state. `may_be_borrowed`
    /// is that of [`crate::local::ToAgent::HashedForSnapshot`].
    Hashed { serial: Serial, hashes: Option<Hashes>, may_be_borrowed: bool },
    /// These slices are in the host's memory.
    Copied(Copied),
    /// These never will be.
    NotCopied(Vec<u32>),
    /// The slice with this number is on the disk, or the object with this number in the store, unless there is an error.
    Written { number: u32, error: Option<Failure> },
}

/// Where a host writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Sink {
    #[default]
    Disk,
    Store,
}

/// A host's share in saving a segment.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SaveOrder {
    pub segment: Arc<Segment>,
    /// The parts to write, and where.
    pub writes: Vec<(u32, Sink)>,
}

/// A host's part in a snapshot. It is sent again if the link is lost.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Order {
    pub owner: Owner,
    pub snapshot: u64,
    pub step: Step,
    /// How many other orders for this snapshot the host has had. Each replaces the one before it.
    pub revision: u32,
    /// How many slices the state is cut in.
    pub count: u32,
    /// The slices to copy and keep.
    pub slices: Vec<u32>,
    /// The objects to put in the store. Object `n` holds slice `n % count`.
    pub puts: Vec<u32>,
    /// The workers to copy the slices from.
    pub from: Vec<Serial>,
    /// The workers that hash the state, to prove the snapshot.
    pub hashers: Vec<(Serial, Duty)>,
    /// The user's loop waits until the slices are copied.
    pub hold: bool,
    /// The writes that are reported. With a store, the disk is only a cache.
    pub required: Sink,
    pub whole_copy: Option<WholeCopyOrder>,
}

/// What a host does with its whole copy of a step that is to be kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum WholeCopyOrder {
    /// Its workers copy every slice, and not only those of the order.
    Make,
    /// The order's slices are taken from it, and no worker is asked.
    Save(WholeCopyId),
}

//! What passes between the coordinator's machine and its shell: the settings, the actions, and pages of the ledger.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use crate::HostId;
use crate::commit::CommitRecord;
use crate::job_state::Item;
use crate::membership::Limits;
use crate::message::ToHost;
use crate::piece::{ExportHold, ObjectName, PieceKey};
use crate::transfer::Failure;

/// How steps are committed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum SaveMode {
    /// By the log while that keeps up, and otherwise by snapshots.
    #[default]
    Auto,
    Log,
    Snapshots,
    /// `--save-every`: by a snapshot this often, with no log to fall back on. Without a store it is like `Auto`.
    Every(Duration),
}

#[derive(Clone, Debug, Default)]
pub struct Config {
    /// How hosts and operators reach this coordinator.
    pub address: String,
    /// The limits on its command line. `None` if it only carries out an operator's decision, and leaves them as they are.
    pub limits: Option<Limits>,
    pub copies: u32,
    pub save: SaveMode,
    /// `--keep-every` and `--keep-last`. Without a flag, the job's saved policy stays.
    pub keep_every: Option<u64>,
    pub keep_last: Option<u32>,
    /// The least time to wait for a silent or late member.
    pub patience: Option<Duration>,
    /// The URL of the store, with its options.
    pub store: Option<String>,
    /// How long a store's commit records must stand still before a leader that our ledger doesn't know is fenced.
    pub takeover_wait: Duration,
    /// Other coordinators may use the same ledger.
    pub shared_ledger: bool,
    /// It serves one host in its own process. So there is nobody else to wait for, and it creates the job if there is
    /// none.
    pub embedded: bool,
    /// It was started only to answer a dry run of `instep recover`, so it makes no fence of its own accord.
    pub is_for_dry_run: bool,
    /// Other machines can reach it, so its hosts may be preemptible. It creates no job without a store unless told to.
    pub listens_beyond_loopback: bool,
    /// For the shell's [`Dispatcher`](crate::delegation::Dispatcher).
    pub grouping: crate::delegation::Grouping,
    /// Random, and different for every process.
    pub seed: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Action {
    Send(Vec<HostId>, ToHost),
    Disconnect(HostId),
    /// Retry until the outcome is known, then call [`crate::coordinator::Coordinator::handle_appended`].
    Append {
        position: u64,
        /// The [`Item::mark`] of the item before, which a ledger that went back and grew again doesn't have there.
        after: Option<u64>,
        item: Item,
    },
    /// Retry until it works, then call [`crate::coordinator::Coordinator::handle_page`].
    Read {
        from: u64,
    },
    /// Shows standbys that the leader is alive. If it lacks hosts, a standby that hears one takes over all the same.
    Pulse {
        lacks_hosts: bool,
    },
    /// Try once to learn for how long the ledger has run without being restored, then call
    /// [`crate::coordinator::Coordinator::handle_uptime`]. The answer may understate that, and is the default after a failure.
    ReadUptime,
    Compact {
        before: u64,
        /// The [`Item::mark`] of the checkpoint in that slot. A ledger that has another history must drop nothing.
        kept: Option<u64>,
    },
    /// Try once, then call [`crate::coordinator::Coordinator::handle_store`] with the id.
    Store {
        id: u64,
        url: String,
        request: StoreRequest,
    },
    /// Something that an operator should be able to read afterwards.
    Note(String),
}

/// A store has so many files that only keep room for fences, each for one at least.
pub const FILLERS: u32 = 8;

/// A request to a store. Any of them may be answered with [`StoreAnswer::Failed`], and is then sent again.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum StoreRequest {
    /// Create the store's folders, and check that it refuses a second conditional put. Answered with `Done` or
    /// `Unsuitable`. No other request creates a folder, since a missing one may be a share that is not mounted.
    /// A store that has data objects and no commit record answers with `Objects` in place of `Done`.
    Prepare,
    /// Answered with `Records`, or with `Absent` if the store's folders don't exist.
    ListRecords,
    /// Answered with `JobState`, `Damaged` or `Absent`.
    GetRecord(u64),
    /// Put-if-absent. Answered with `Done` if that number now holds these very bytes, whoever put them there, and with
    /// `Taken` if it holds anything else.
    CreateRecord { sequence: u64, record: Arc<CommitRecord> },
    /// Answered with `Objects`.
    ListObjects,
    /// A listing of these objects alone, which takes no longer in a large store. Answered with `Objects`.
    FindObjects(Vec<ObjectName>),
    /// Reads a whole object. Answered with `Pieces`, which is empty if there is no such object.
    ReadObject(ObjectName),
    /// Reads a whole object from the store with the URL `from`, and puts it into this one under the same name. Answered
    /// like `ReadObject`, once the copy is durable.
    CopyObject { from: String, object: ObjectName },
    /// Answered with `Done`.
    Delete { records: Vec<u64>, objects: Vec<ObjectName> },
    /// The holds that exports have put in the store. Answered with `Holds`.
    ListHolds,
    /// Answered with `Done`.
    DeleteHolds(Vec<ExportHold>),
    /// Answered with `FreeBytes`.
    FreeBytes,
    /// Puts those of the [`FILLERS`] that are missing, or smaller than so many bytes. Answered with `Done`.
    FillReserve(u64),
    /// Deletes one filler, if any is left. Answered with `Done`.
    DrawOnReserve,
    /// Deletes the unfinished puts of data that nobody has written to for so long. Answered with `Done`.
    DeleteDrafts(Duration),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum StoreAnswer {
    Done,
    Taken,
    /// Sequence numbers, in ascending order. The newest that existed when the listing began, or a later one, is there.
    Records(Vec<u64>),
    Record(Arc<CommitRecord>),
    Damaged,
    Absent,
    /// Each with its size in bytes, which includes the header of each piece. A listing that can't tell gives `u64::MAX`.
    Objects(BTreeMap<ObjectName, u64>),
    /// The pieces that pass their checksums.
    Pieces(Vec<PieceKey>),
    Holds(Vec<ExportHold>),
    /// How much more the store can take, if it can say. A bucket can't.
    FreeBytes(Option<u64>),
    /// The URL is wrong, or the store has no conditional put.
    Unsuitable(String),
    /// The request may or may not have taken effect, and may still do so.
    Failed(Failure),
}

/// The end of the ledger, from position `first`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Page {
    pub first: u64,
    pub items: Vec<Item>,
    /// The hash of each item's bytes. Another release may have written them, so they can't be derived from the item.
    pub marks: Vec<u64>,
    pub pulse: u64,
    /// What the last [`Action::Pulse`] said.
    pub leader_lacks_hosts: bool,
}

impl Page {
    /// Decodes what the ledger holds. The error is the position of an item that this release can't read.
    pub fn decode(first: u64, saved: impl IntoIterator<Item = Vec<u8>>, pulse: u64) -> Result<Self, u64> {
        let mut page = Self { first, pulse, ..Self::default() };
        for (bytes, position) in saved.into_iter().zip(first..) {
            page.items.push(Item::from_saved(&bytes).ok_or(position)?);
            page.marks.push(twox_hash::XxHash3_64::oneshot(&bytes));
        }
        Ok(page)
    }
}

/// For how long the ledger has run without being restored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Uptime {
    pub at_least: Duration,
    /// It has done so since before it was given its job.
    pub is_since_creation: bool,
}

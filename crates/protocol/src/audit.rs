//! How replicas prove that they hold the same state, without each hashing all of it every step.
//!
//! The state is cut in blocks, and the hash of any run of blocks is the wrapping sum of theirs. Every member hashes
//! one rotating window each step. When there are newcomers they hash everything, and the veterans a share each.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::record::{Cause, Record};
use crate::saved::part_range;
use crate::{Step, WorkerId};

pub const BLOCK_BYTES: u64 = 256 << 10;
/// The window covers the whole state in at most this many steps.
const WINDOWS: u64 = 256;

/// The blocks that everyone hashes before `step`.
pub fn window(step: Step, blocks: u64) -> Range<u64> {
    let windows = blocks.clamp(1, WINDOWS);
    part_range(blocks, (step.0 % windows) as u32, windows as u32)
}

/// What a member hashes besides the window.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Duty {
    #[default]
    Window,
    Share {
        index: u32,
        of: u32,
    },
    Whole,
}

impl Duty {
    /// The duties of the open attempt, by rank.
    pub fn of_all(record: &Record) -> impl Iterator<Item = Self> + '_ {
        let veterans = (record.deal.hands.len() - record.newcomers.len()) as u32;
        let mut shares = (0..veterans).map(move |index| Self::Share { index, of: veterans });
        record.membership.workers().map(move |worker| {
            if record.cause == Some(Cause::Audit) || record.newcomers.contains(&worker) {
                Self::Whole
            } else {
                shares.next().filter(|_| !record.newcomers.is_empty()).unwrap_or(Self::Window)
            }
        })
    }

    pub fn blocks(self, blocks: u64) -> Range<u64> {
        match self {
            Self::Window => 0..0,
            Self::Share { index, of } => part_range(blocks, index, of),
            Self::Whole => 0..blocks,
        }
    }
}

/// One member's hashes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Hashes {
    pub state_bytes: u64,
    pub window: u64,
    pub duty: u64,
}

/// The hashes of many members, merged host by host.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Audit {
    pub state_bytes: u64,
    windows: BTreeSet<u64>,
    shares: Option<u64>,
    wholes: BTreeMap<u64, Vec<WorkerId>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Finding {
    Agreed,
    /// Someone differs, and only whole hashes can tell who.
    Disputed,
    Drifted(Vec<WorkerId>),
}

impl Audit {
    pub fn add(&mut self, worker: WorkerId, duty: Duty, hashes: Hashes) {
        self.state_bytes = self.state_bytes.max(hashes.state_bytes);
        self.windows.insert(hashes.window);
        match duty {
            Duty::Window => {}
            Duty::Share { .. } => self.add_share(hashes.duty),
            Duty::Whole => self.wholes.entry(hashes.duty).or_default().push(worker),
        }
    }

    pub fn merge(&mut self, other: Self) {
        self.state_bytes = self.state_bytes.max(other.state_bytes);
        self.windows.extend(other.windows);
        other.shares.into_iter().for_each(|share| self.add_share(share));
        for (hash, workers) in other.wholes {
            self.wholes.entry(hash).or_default().extend(workers);
        }
    }

    fn add_share(&mut self, share: u64) {
        self.shares = Some(self.shares.unwrap_or(0).wrapping_add(share));
    }

    pub fn window(&self) -> u64 {
        self.windows.first().copied().unwrap_or(0)
    }

    /// Judges the hashes of all members.
    pub fn judge(&self, record: &Record) -> Finding {
        let references: BTreeSet<u64> = self.wholes.keys().copied().chain(self.shares).collect();
        if self.windows.len() <= 1 && references.len() <= 1 {
            return Finding::Agreed;
        }
        if self.wholes.values().map(Vec::len).sum::<usize>() < record.deal.hands.len() {
            return Finding::Disputed;
        }
        // Veterans outweigh any number of newcomers. On a tie nobody is believed, and all go back to the log.
        let weight = |group: &[WorkerId]| (group.iter().filter(|w| !record.newcomers.contains(w)).count(), group.len());
        let mut groups: Vec<&[WorkerId]> = self.wholes.values().map(Vec::as_slice).collect();
        groups.sort_by_key(|group| Reverse(weight(group)));
        let believed = matches!(groups[..], [first, second, ..] if weight(first) > weight(second));
        Finding::Drifted(groups[usize::from(believed)..].concat())
    }
}

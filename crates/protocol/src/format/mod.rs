//! The formats of what is saved: the ledger's items, commit records, promises and reserves. See journal/format.md.
//!
//! Format 5 names every field and variant, so a later release can add to it:
//!
//! | change to a saved type | what to do |
//! | --- | --- |
//! | a new field | mark it `#[serde(default)]`, where the default means what earlier releases did |
//! | a new field in an entry that a dry run writes | also list it in `later_fields.rs` |
//! | a new variant | nothing |
//! | a new type | mark it `#[serde(deny_unknown_fields)]` |
//! | a new name | keep the saved name with `#[serde(rename)]` |
//!
//! Then run `make golden`. A release that meets a field or a variant which it doesn't know refuses the data as another
//! version's, since going on without it could lose steps.
//!
//! A job of format 4 goes on being saved in that format until its first worker is admitted: see [`Format::of_entry`].

mod later_fields;
mod tagged;
#[cfg(test)]
mod tests;
mod v4;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::Step;
use crate::commit::{CommitRecord, CommitUpdate, RecordId};
use crate::job_state::{Body, Entry, Item, JobState};
use crate::lineage::Ballot;
use crate::reserve::KeptReserve;

/// A format that this release can read and write. The default is that of data which names none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Format {
    /// Positional, as 759261fb wrote it.
    #[default]
    V4 = 4,
    V5 = 5,
}

/// A type that is saved, with its frozen twin of format 4.
pub trait Saved: Serialize + DeserializeOwned {
    type V4: Serialize + DeserializeOwned;
}

impl Saved for Item {
    type V4 = v4::Item;
}

impl Saved for CommitRecord {
    type V4 = v4::CommitRecord;
}

impl Saved for Ballot {
    type V4 = v4::Ballot;
}

impl Saved for KeptReserve {
    type V4 = v4::KeptReserve;
}

impl<T: Saved> Saved for std::sync::Arc<T> {
    type V4 = T::V4;
}

impl Format {
    /// The format of a new job.
    pub const NEWEST: Self = Self::V5;

    pub fn from_number(number: u64) -> Option<Self> {
        [Self::V4, Self::V5].into_iter().find(|format| *format as u64 == number)
    }

    /// Returns the bytes and their format. Format 4 leaves out the fields that it lacks. It can't leave out a variant, so
    /// a value with a newer one gets the newest format.
    pub fn encode<T: Saved>(self, value: &T) -> (Self, Vec<u8>) {
        if self == Self::V4
            && let Some(bytes) = to_v4::<T::V4>(value)
        {
            return (Self::V4, bytes);
        }
        (Self::NEWEST, tagged::compress(&tagged::encode(value)))
    }

    /// `None` if the bytes, which may be anything, are not a `T` that this release knows.
    pub fn decode<T: Saved>(self, bytes: &[u8]) -> Option<T> {
        match self {
            Self::V4 => from_v4::<T::V4, T>(bytes),
            Self::V5 => tagged::decode(&tagged::decompress(bytes)?),
        }
    }

    /// The end of an error about a failed replay of a job in this format.
    pub(crate) fn way_back(self) -> &'static str {
        if self == Self::NEWEST {
            ""
        } else {
            ". The job has not been migrated, so the earlier release can still go on with it"
        }
    }

    /// The format of the entry that follows `job`. The first entry of format 5 migrates the job.
    ///
    /// | case | format |
    /// | --- | --- |
    /// | the job has migrated, or began in format 5 | 5 |
    /// | the entry admits a worker or agrees a step | 5: a worker has replayed the log and matched its hashes |
    /// | the ledger has no job, so that the hosts or the store may have one of either format | 4, unless that loses something |
    /// | otherwise | 4, so that the earlier release can go on if the replay fails |
    fn of_entry(job: &JobState, body: &Body) -> Self {
        let admits = body.proposal().is_some_and(|proposal| !proposal.join.is_empty());
        if job.format > Self::V4 || admits || matches!(body, Body::Agree { .. }) {
            return Self::NEWEST;
        }
        let read_back = || from_v4::<v4::Body, Body>(&to_v4::<v4::Body>(body)?);
        if job.job.is_none() && read_back().as_ref() != Some(body) { Self::NEWEST } else { Self::V4 }
    }
}

/// The frozen types have the same names for their fields as the present ones, so the tagged encoding converts them.
fn from_v4<Old: Serialize + DeserializeOwned, T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    tagged::decode(&tagged::encode(&crate::decode::<Old>(bytes).ok()?))
}

/// `None` if the value has a variant that format 4 lacks.
fn to_v4<Old: Serialize + DeserializeOwned>(value: &impl Serialize) -> Option<Vec<u8>> {
    Some(crate::encode(&tagged::decode::<Old>(&tagged::encode(value))?))
}

impl Entry {
    /// Only the author hashes an entry. A later release would encode it differently, and so break the chain.
    pub(crate) fn after(job: &JobState, body: Body) -> Self {
        let mut entry = Self { parent: job.head, format: Format::of_entry(job, &body), body, hash: 0 };
        let bytes = entry.to_v4().unwrap_or_else(|| crate::encode(&(entry.parent, &entry.body)));
        entry.hash = XxHash3_64::oneshot(&bytes);
        entry
    }

    /// `None` if it is not to be saved in format 4.
    ///
    /// A kind of entry that format 4 lacks is saved as one without effect, which keeps the chain whole. The leader and the
    /// hosts know the real one, and the checkpoint after the migration saves its outcome.
    fn to_v4(&self) -> Option<Vec<u8>> {
        if self.format > Format::V4 {
            return None;
        }
        let is_essential = matches!(self.body, Body::Propose(_) | Body::Retry { .. } | Body::Commit(_));
        let without_effect = (!is_essential).then_some(Self { body: Body::SnapshotBegun(Step(0), 0), ..*self });
        to_v4::<v4::Entry>(self).or_else(|| to_v4::<v4::Entry>(&without_effect?))
    }
}

/// How an entry of format 4 begins: with that number, and then with the first variant of an item.
const V4_ENTRY: [u8; 2] = [Format::V4 as u8, 0];

impl Item {
    /// What the ledger holds: the format's number, and then the encoding. Before format 3 an item began with 0 or 1.
    pub fn to_saved(&self) -> Vec<u8> {
        let (format, bytes) = match self {
            Self::Entry(entry) if let Some(bytes) = entry.to_v4() => return [&V4_ENTRY[..], &bytes].concat(),
            Self::Entry(entry) if later_fields::may_precede_fence(&entry.body) => {
                (Format::V5, tagged::compress(&later_fields::encode_without_defaults(self)))
            }
            Self::Entry(_) => Format::NEWEST.encode(self),
            Self::Checkpoint(job) => job.format.encode(self),
        };
        [&[format as u8][..], &bytes].concat()
    }

    /// `None` if the bytes are not an item that this release knows.
    pub fn from_saved(bytes: &[u8]) -> Option<Self> {
        let (number, encoded) = bytes.split_first()?;
        let mut item = Format::from_number(u64::from(*number))?.decode(encoded)?;
        if let (Self::Entry(entry), Some(encoded)) = (&mut item, bytes.strip_prefix(&V4_ENTRY)) {
            entry.hash = XxHash3_64::oneshot(encoded);
        }
        Some(item)
    }

    /// The hash of what this release puts in the ledger, by which the next append names it. The marks of items that were
    /// read are in their [`Page`](crate::coordinator::Page).
    pub fn mark(&self) -> u64 {
        XxHash3_64::oneshot(&self.to_saved())
    }
}

impl CommitUpdate {
    /// Fixes the next record's hash, once the update is complete.
    pub(crate) fn set_hash(&mut self, job: &JobState) {
        self.hash = (job.format > Format::V4).then(|| XxHash3_64::oneshot(&crate::encode(&(job.commit.id, &*self))));
    }

    /// The hash of the record that this update makes of the one `before`. In format 4, every reader derives it.
    pub(crate) fn next_hash(&self, before: RecordId) -> u64 {
        self.hash.unwrap_or_else(|| {
            let bytes = to_v4::<(v4::RecordId, v4::CommitUpdate)>(&(before, self));
            XxHash3_64::oneshot(&bytes.unwrap_or_else(|| crate::encode(&(before, self))))
        })
    }
}

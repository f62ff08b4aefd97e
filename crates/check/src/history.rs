//! One worker's record of what it sent and got back.
//!
//! A history is a file of frames: a varint length, a CRC-32, and then in postcard the microseconds since the worker's
//! birth and a [`Record`]. Frames are appended with plain writes, so a SIGKILL loses nothing that was flushed. Reading
//! stops at the first frame that isn't whole. `python/instep/standin/history.py` writes the same format.

use std::fs::File;
use std::io::{self, Read, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use instep_workload::{Finish, How};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::recipe::{Model, Term};
use crate::samples::Samples;

pub const EXTENSION: &str = "history";
const MAGIC: &[u8] = b"instep history 3\n";

/// Sample positions.
pub type Ranges = Vec<Range<u64>>;

/// The first frame, written before the worker asks to join.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Birth {
    pub label: String,
    /// On the drill's clock, since 1970.
    pub at_us: u64,
    pub job: Job,
}

/// What all workers of one job have in common.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Job {
    pub model: Model,
    pub compute_us: u64,
    pub batch: Batch,
    pub finish: Finish,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Batch {
    PerWorker(u64),
    Global(u64),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Record {
    Joined {
        worker: String,
    },
    Offer(Offer),
    Applied(Applied),
    Receipt(Receipt),
    /// The step last offered was not agreed with this worker in it.
    Refused,
    /// An epoch's members in rank order. Only a few of them write it: see [`keeps_roster`].
    Roster {
        epoch: u64,
        members: Vec<String>,
    },
    Wrong(Wrong),
    Waited(Waited),
    /// `wait` or `commit` failed with this error.
    Mismatch(Mismatch),
    /// The worker's loop is over.
    Ended {
        error: Option<String>,
    },
    /// The step last offered was refused without an error, and this was its `step.refusal`.
    RefusedForMismatch(Mismatch),
    /// The worker has submitted everything for the step last offered, and now waits for the verdict.
    Submitted,
    /// The runtime has replaced the worker's state with one that has this many updates in it.
    Restored {
        depth: u64,
    },
    /// Python has imported PyTorch. The time until then is no part of what the worker could have worked.
    Imported,
}

/// A pass over a step that the worker took on, written before it submits anything.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Offer {
    pub step: u64,
    /// How many updates are in its state, by the state's own count.
    pub depth: u64,
    /// The digest of that state.
    pub state: u64,
    /// Unless the job is additive, every byte that it submits follows from this.
    pub gradient: u64,
    /// Those that it computes in this pass.
    pub samples: Ranges,
    /// Those of earlier passes, whose sum the runtime says that it has kept.
    pub kept: Ranges,
}

impl Offer {
    /// All of the worker's samples in the step.
    pub(crate) fn hand(&self) -> Samples {
        Samples::of(&[&self.kept[..], &self.samples].concat())
    }

    /// What the worker submits in this pass.
    pub fn pass(&self, model: &Model) -> Term {
        self.term_of(self.samples.clone(), model)
    }

    /// What it must then contribute to the step.
    pub(crate) fn contribution(&self, model: &Model) -> Term {
        self.term_of(self.hand().ranges().to_vec(), model)
    }

    fn term_of(&self, samples: Ranges, model: &Model) -> Term {
        if model.is_additive { Term::Samples { samples, state: self.state } } else { self.gradient.into() }
    }
}

/// One call of `apply`, timed at its start. Under [`Finish::Advance`] it says that the step was agreed, and no more.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Applied {
    pub step: u64,
    pub epoch: u64,
    pub replayed: bool,
    /// The digest of the update.
    pub result: u64,
    /// As in [`Offer`], afterwards.
    pub depth: u64,
    pub state: u64,
    pub took_us: u64,
}

/// The worker was told that a step is saved. Other steps may lie between the step's [`Applied`] and this.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Receipt {
    pub step: u64,
    pub epoch: u64,
    pub rank: u32,
    /// The [`roster_hash`] of the members.
    pub roster: u32,
    pub samples: Ranges,
    pub next: u64,
    pub owed: Ranges,
}

/// The worker is about to be wrong on purpose, in the step last offered.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Wrong {
    pub step: u64,
    pub epoch: u64,
    pub rank: u32,
    pub how: How,
    /// The names by which an error may call it.
    pub tensors: Vec<String>,
}

/// A result that was handed over before the commit.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Waited {
    pub step: u64,
    pub epoch: u64,
    pub roster: u32,
    pub tensor: u32,
    pub result: u64,
}

/// A mismatch error, as the worker got it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Mismatch {
    pub step: u64,
    pub epoch: u64,
    pub kind: String,
    pub tensor: String,
    pub ranks: Vec<u32>,
    /// Two groups had the same size, and every group was named.
    pub tie: bool,
}

pub fn roster_hash(members: &[String]) -> u32 {
    crc32fast::hash(members.join("\n").as_bytes())
}

/// Whether this rank writes its epoch's roster. If all did, rosters would be most of the history; about sixteen, spread
/// over the ranks and so over the machines, are unlikely to be all lost.
pub fn keeps_roster(rank: u32, members: usize) -> bool {
    (rank as usize).is_multiple_of(members.div_ceil(16).max(1))
}

#[derive(Clone, Debug, PartialEq)]
pub struct History {
    pub birth: Birth,
    /// With their times on the drill's clock.
    pub records: Vec<(u64, Record)>,
}

impl History {
    /// `None` if not even the first frame is whole.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let mut rest = bytes.strip_prefix(MAGIC)?;
        let birth: Birth = take_frame(&mut rest)?;
        let records = std::iter::from_fn(|| take_frame::<(u64, Record)>(&mut rest))
            .map(|(age_us, record)| (birth.at_us.saturating_add(age_us), record))
            .collect();
        Some(Self { birth, records })
    }

    /// Reads the given files. One that is empty or unreadable as a history is left out: if its worker took part in
    /// any step, the checker will miss it.
    pub fn read_all(paths: &[PathBuf]) -> Result<Vec<Self>, (PathBuf, io::Error)> {
        let read = |path: &PathBuf| std::fs::read(path).map(|bytes| Self::parse(&bytes)).map_err(|e| (path.clone(), e));
        paths.par_iter().filter_map(|path| read(path).transpose()).collect()
    }

    /// Its `job.worker`, if it got as far as joining.
    pub fn worker(&self) -> Option<&str> {
        self.records.iter().find_map(|(_, record)| match record {
            Record::Joined { worker } => Some(worker.as_str()),
            _ => None,
        })
    }
}

fn take_frame<T: serde::de::DeserializeOwned>(rest: &mut &[u8]) -> Option<T> {
    let (length, after) = postcard::take_from_bytes::<usize>(rest).ok()?;
    let (crc, after) = after.split_first_chunk()?;
    let (body, after) = after.split_at_checked(length)?;
    *rest = after;
    (crc32fast::hash(body) == u32::from_le_bytes(*crc)).then(|| postcard::from_bytes(body).ok())?
}

/// Reads a history while its worker is still writing it.
pub struct Follower {
    file: File,
    /// Read, but not yet a whole frame.
    unparsed: Vec<u8>,
    is_past_birth: bool,
}

impl Follower {
    pub fn open(path: &Path) -> io::Result<Self> {
        Ok(Self { file: File::open(path)?, unparsed: Vec::new(), is_past_birth: false })
    }

    /// The records that were written since the last call.
    pub fn read_new(&mut self) -> io::Result<Vec<Record>> {
        self.file.read_to_end(&mut self.unparsed)?;
        let mut rest = &self.unparsed[..];
        if !self.is_past_birth {
            let Some(mut frames) = rest.strip_prefix(MAGIC) else { return Ok(Vec::new()) };
            let Some(Birth { .. }) = take_frame(&mut frames) else { return Ok(Vec::new()) };
            self.is_past_birth = true;
            rest = frames;
        }
        let records = std::iter::from_fn(|| take_frame::<(u64, Record)>(&mut rest)).map(|(_, record)| record).collect();
        self.unparsed = rest.to_vec();
        Ok(records)
    }
}

pub struct Writer {
    file: File,
    born: Instant,
    pending: Vec<u8>,
}

impl Writer {
    /// Starts a history at `path`, or beside it if an earlier process left one there. Returns where.
    pub fn create(path: &Path, birth: &Birth) -> io::Result<(Self, PathBuf)> {
        let born = Instant::now();
        let create = |path: PathBuf| File::options().append(true).create_new(true).open(&path).map(|file| (file, path));
        let (file, path) = create(path.to_owned()).or_else(|error| match error.kind() {
            io::ErrorKind::AlreadyExists => create(path.with_extension(format!("{}.{EXTENSION}", birth.at_us))),
            _ => Err(error),
        })?;
        let mut writer = Self { file, born, pending: MAGIC.to_vec() };
        writer.frame(birth)?;
        writer.flush()?;
        Ok((writer, path))
    }

    /// Holds a record back for the next [`Self::write`], to save a system call.
    pub fn hold(&mut self, at: Instant, record: &Record) -> io::Result<()> {
        self.frame(&(micros(at.saturating_duration_since(self.born)), record))
    }

    pub fn write(&mut self, at: Instant, record: &Record) -> io::Result<()> {
        self.hold(at, record)?;
        self.flush()
    }

    fn frame(&mut self, body: &impl Serialize) -> io::Result<()> {
        let body = postcard::to_stdvec(body).map_err(io::Error::other)?;
        postcard::to_io(&body.len(), &mut self.pending).map_err(io::Error::other)?;
        self.pending.extend(crc32fast::hash(&body).to_le_bytes());
        self.pending.extend(body);
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.write_all(&self.pending)?;
        self.pending.clear();
        Ok(())
    }
}

pub fn micros(duration: Duration) -> u64 {
    u64::try_from(duration.as_micros()).unwrap_or(u64::MAX)
}

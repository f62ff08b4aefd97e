//! One worker's record, which the library writes inside a user's program: one JSON object a line.

use std::fs::File;
use std::io::{self, Read};
use std::ops::Range;
use std::path::Path;

use serde::Deserialize;

#[derive(Clone, Debug, Deserialize)]
pub struct Line {
    pub t_us: u64,
    #[serde(flatten)]
    pub event: Event,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    /// The program has called `join`.
    Joined {
        worker: String,
    },
    /// Its state was replaced by that after this step.
    Loaded {
        step: u64,
    },
    /// The job has found that its state after this step differs from the others'.
    Drifted {
        step: u64,
    },
    /// It is a step's sole survivor, and replays that step to check it.
    Unconfirmed,
    /// The loop has asked for its next step.
    Asked,
    Offered,
    /// The loop has ended its step, and waits for the verdict.
    Submitted,
    /// Timed at the start of `apply`.
    Applied(Applied),
    Receipt(Receipt),
}

#[derive(Clone, Debug, Deserialize)]
pub struct Applied {
    pub step: u64,
    pub epoch: u64,
    pub replayed: bool,
    pub tensors: usize,
    /// The hash of every result.
    pub results: u64,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Receipt {
    pub step: u64,
    pub epoch: u64,
    pub members: usize,
    /// The hash of the members.
    pub roster: u64,
    pub samples: Vec<Range<u64>>,
    /// How many samples the job has trained on, with this step's.
    pub consumed: u64,
}

impl Line {
    pub fn is_receipt(&self) -> bool {
        matches!(self.event, Event::Receipt(_))
    }
}

pub struct Record {
    pub label: String,
    pub lines: Vec<Line>,
}

impl Record {
    pub fn read(path: &Path) -> io::Result<Self> {
        let label = path.file_stem().unwrap_or_default().to_string_lossy().into_owned();
        Ok(Self { label, lines: Follower::open(path)?.read_new()? })
    }

    /// When it first had such an event.
    pub fn first(&self, is_wanted: impl Fn(&Event) -> bool) -> Option<u64> {
        self.lines.iter().find(|line| is_wanted(&line.event)).map(|line| line.t_us)
    }
}

/// Reads a record while its worker may still be writing it.
pub struct Follower {
    file: File,
    /// Read, but not yet a whole line.
    unparsed: Vec<u8>,
}

impl Follower {
    pub fn open(path: &Path) -> io::Result<Self> {
        Ok(Self { file: File::open(path)?, unparsed: Vec::new() })
    }

    /// The lines that were written since the last call.
    pub fn read_new(&mut self) -> io::Result<Vec<Line>> {
        self.file.read_to_end(&mut self.unparsed)?;
        let whole = self.unparsed.iter().rposition(|byte| *byte == b'\n').map_or(0, |last| last + 1);
        let lines =
            serde_json::Deserializer::from_slice(&self.unparsed[..whole]).into_iter().collect::<Result<_, _>>()?;
        self.unparsed.drain(..whole);
        Ok(lines)
    }
}

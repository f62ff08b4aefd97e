//! A job's log of scalars: a line of JSON for each committed step that has any, oldest first.
//!
//! Steps and epochs both rise along the file, so a line is found by bisection, and nothing is read at the start but the end.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use instep_protocol::status::StepScalars;
use instep_protocol::{Epoch, Step};
use serde::{Deserialize, Serialize};

/// The most that is read at once, and then the rest of that line.
pub const PAGE_BYTES: u64 = 1 << 20;

/// Where a line stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct Mark {
    pub step: Step,
    pub epoch: Epoch,
}

impl Mark {
    fn of(line: &[u8]) -> Option<Self> {
        serde_json::from_slice(line).ok().filter(|_| line.ends_with(b"\n"))
    }

    /// An earlier step of a later epoch follows too: the job has gone back, and has done it again.
    pub fn follows(self, other: Self) -> bool {
        self.step > other.step || self.epoch > other.epoch
    }
}

#[derive(Serialize, Deserialize)]
struct Line {
    step: Step,
    epoch: Epoch,
    values: BTreeMap<String, Number>,
}

/// JSON has no NaN and no infinity, so those are strings that Python's `float` takes.
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Number {
    Finite(f64),
    Other(String),
}

pub fn encode(steps: Vec<StepScalars>) -> String {
    let number = |value: f64| if value.is_finite() { Number::Finite(value) } else { Number::Other(value.to_string()) };
    let line = |StepScalars { step, epoch, values }| {
        let values = values.into_iter().map(|(name, value)| (name, number(value))).collect();
        serde_json::to_string(&Line { step, epoch, values }).ok().map(|line| line + "\n")
    };
    steps.into_iter().filter_map(line).collect()
}

pub fn decode(lines: &str) -> Vec<StepScalars> {
    let value = |number| match number {
        Number::Finite(value) => value,
        Number::Other(text) => text.parse().unwrap_or(f64::NAN),
    };
    let step = |Line { step, epoch, values }| StepScalars {
        step,
        epoch,
        values: values.into_iter().map(|(name, number)| (name, value(number))).collect(),
    };
    lines.lines().filter_map(|line| serde_json::from_str(line).ok()).map(step).collect()
}

pub struct Log {
    file: File,
    len: u64,
    /// Of the last line.
    pub last: Mark,
}

impl Log {
    /// Cuts off what a crash or a full disk has left of a last line.
    pub fn open(path: &Path) -> io::Result<Self> {
        let file = File::options().read(true).append(true).create(true).mode(0o600).open(path)?;
        let mut log = Self { len: file.metadata()?.len(), file, last: Mark::default() };
        let end = log.bisect(|_| false)?;
        log.truncate(end)?;
        Ok(log)
    }

    /// Adds those of the lines that follow the last, each in the place of any that the job has given up for it.
    pub fn merge(&mut self, lines: &str) -> io::Result<()> {
        let mut new = Vec::new();
        for line in lines.as_bytes().split_inclusive(|byte| *byte == b'\n') {
            let Some(mark) = Mark::of(line).filter(|mark| mark.follows(self.last)) else { continue };
            if mark.step <= self.last.step {
                self.append(&std::mem::take(&mut new))?;
                let end = self.bisect(|known| known.step >= mark.step)?;
                self.truncate(end)?;
            }
            new.extend_from_slice(line);
            self.last = mark;
        }
        self.append(&new)
    }

    pub fn cut_after(&mut self, step: Step) -> io::Result<()> {
        if self.last.step <= step {
            return Ok(());
        }
        let end = self.bisect(|known| known.step > step)?;
        self.truncate(end)
    }

    /// The first page of the lines that follow `mark`, or the last.
    pub fn read_after(&self, mark: Mark, is_last_page: bool) -> io::Result<String> {
        if !self.last.follows(mark) {
            return Ok(String::new());
        }
        let earliest = if is_last_page { self.len.saturating_sub(PAGE_BYTES) } else { 0 };
        let (mut reader, _) = self.lines_from(self.bisect(|known| known.follows(mark))?.max(earliest))?;
        let mut page = Vec::new();
        reader.by_ref().take(PAGE_BYTES - 1).read_to_end(&mut page)?;
        reader.read_until(b'\n', &mut page)?;
        Ok(String::from_utf8_lossy(&page).into_owned())
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.len += bytes.len() as u64;
        self.file.write_all(bytes)
    }

    fn truncate(&mut self, len: u64) -> io::Result<()> {
        self.file.set_len(len)?;
        self.len = len;
        let lines = self.lines_from(len.saturating_sub(PAGE_BYTES))?.0.split(b'\n');
        let last = lines.collect::<io::Result<Vec<_>>>()?.pop();
        self.last = last.and_then(|line| serde_json::from_slice(&line).ok()).unwrap_or_default();
        Ok(())
    }

    /// A reader at the first line that begins at `offset` or later, and where that is.
    fn lines_from(&self, offset: u64) -> io::Result<(BufReader<&File>, u64)> {
        let mut reader = BufReader::new(&self.file);
        let before = reader.seek(SeekFrom::Start(offset.saturating_sub(1)))?;
        let skipped = if offset == 0 { 0 } else { reader.skip_until(b'\n')? };
        Ok((reader, before + skipped as u64))
    }

    /// The end of the last whole line for which `is_beyond` doesn't hold. It must hold for all lines from some line on.
    fn bisect(&self, is_beyond: impl Fn(Mark) -> bool) -> io::Result<u64> {
        let (mut low, mut high) = (0, self.len);
        while low < high {
            let middle = low.midpoint(high);
            let (mut reader, mut end) = self.lines_from(middle)?;
            // A damaged line goes with the next whole one.
            let mark = loop {
                let mut line = Vec::new();
                end += reader.read_until(b'\n', &mut line)? as u64;
                match Mark::of(&line) {
                    None if !line.is_empty() => {}
                    mark => break mark,
                }
            };
            if mark.is_none_or(&is_beyond) {
                high = middle;
            } else {
                low = end;
            }
        }
        Ok(low)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lines(steps: impl IntoIterator<Item = u64>, epoch: u64) -> String {
        let values = || [("loss".to_owned(), 0.1), ("norm".to_owned(), f64::INFINITY)].into();
        encode(
            steps
                .into_iter()
                .map(|step| StepScalars { step: Step(step), epoch: Epoch(epoch), values: values() })
                .collect(),
        )
    }

    #[test]
    fn a_standby_gets_the_leaders_lines_page_by_page_also_after_the_job_has_gone_back() {
        let dir = tempfile::tempdir().unwrap();
        let [mut leader, mut standby] = ["a", "b"].map(|name| Log::open(&dir.path().join(name)).unwrap());
        let mut follow = |leader: &Log| {
            while standby.last != leader.last {
                standby.merge(&leader.read_after(standby.last, false).unwrap()).unwrap();
            }
            std::fs::read_to_string(dir.path().join("b")).unwrap()
        };
        leader.merge(&(lines(1..30_000, 1) + &lines(20_000..50_000, 1))).unwrap();
        assert!(follow(&leader) == lines(1..50_000, 1));
        leader.merge(&(lines(100..60_000, 3) + &lines(5..200, 1))).unwrap();
        assert!(follow(&leader) == lines(1..100, 1) + &lines(100..60_000, 3));

        let newest = decode(&leader.read_after(Mark::default(), true).unwrap());
        assert!(newest.len() < 20_000 && newest.last().is_some_and(|it| it.step == Step(59_999)));
        assert_eq!(newest[0].values["norm"], f64::INFINITY);
    }

    #[test]
    fn a_torn_end_is_cut_off_and_a_damaged_line_costs_no_other() {
        let dir = tempfile::tempdir().unwrap();
        let (path, kept) = (dir.path().join("log"), lines(1..5, 1) + "damaged\n" + &lines(6..9, 1));
        for torn in ["", "{\"step\":9,\"epoch\":1}", "\0\0\0\0", "{\"st\n\0"] {
            std::fs::write(&path, kept.clone() + torn).unwrap();
            Log::open(&path).unwrap().merge(&lines(7..11, 1)).unwrap();
            assert_eq!(std::fs::read_to_string(&path).unwrap(), kept.clone() + &lines(9..11, 1));
        }
    }
}

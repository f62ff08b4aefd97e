//! Finding and reading what a run left behind, on one machine or many.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use instep_check::history::{self, History};
use instep_workload::Workload;
use instep_workload::events::{self, EVENTS_FILE, HISTORIES, PROGRAM_RECORD, Record, WORKLOAD_FILE};

use crate::{Error, program};

/// Deep enough for a directory of machines, each with its run somewhere inside.
const DEPTH: u32 = 5;

pub struct Inputs {
    pub histories: Vec<History>,
    /// Those of a user's program.
    pub records: Vec<program::Record>,
    /// Of all machines and from outside, by time.
    pub events: Vec<Record>,
    pub workload: Option<Workload>,
}

impl Inputs {
    pub fn read(dirs: &[PathBuf], outside_faults: &[PathBuf]) -> Result<Self, Error> {
        // A set, so that a file which is named twice, or found twice, counts once.
        let mut files = BTreeSet::new();
        for dir in dirs {
            find(&dir.canonicalize().map_err(Error::at(dir))?, DEPTH, &mut files)?;
        }
        let mut event_files: BTreeSet<_> = files.iter().filter(|file| file.ends_with(EVENTS_FILE)).cloned().collect();
        for file in outside_faults {
            event_files.insert(file.canonicalize().map_err(Error::at(file))?);
        }
        let mut events = Vec::new();
        for file in &event_files {
            events.extend(events::read(file).map_err(Error::at(file))?);
        }
        events.sort_by_key(|record| record.t_us);

        let load =
            |path: &PathBuf| Workload::load(path).map_err(|source| Error::Workload { path: path.clone(), source });
        let workload = files.iter().find(|file| file.ends_with(WORKLOAD_FILE)).map(load).transpose()?;
        let records = files.iter().filter(|file| file.extension().is_some_and(|extension| extension == PROGRAM_RECORD));
        let records =
            records.map(|file| program::Record::read(file).map_err(Error::at(file))).collect::<Result<_, _>>()?;
        let is_history = |file: &PathBuf| file.extension().is_some_and(|extension| extension == history::EXTENSION);
        let histories = History::read_all(&files.into_iter().filter(is_history).collect::<Vec<_>>());
        Ok(Self {
            histories: histories.map_err(|(path, source)| Error::File { path, source })?,
            records,
            events,
            workload,
        })
    }
}

fn find(dir: &Path, depth: u32, files: &mut BTreeSet<PathBuf>) -> Result<(), Error> {
    // The rest of a run's directory is the runtime's: large, and none of our business.
    let is_a_run = dir.join(HISTORIES).is_dir();
    for entry in std::fs::read_dir(dir).map_err(Error::at(dir))? {
        let path = entry.map_err(Error::at(dir))?.path();
        if !path.is_dir() {
            files.insert(path);
        } else if depth > 0 && (!is_a_run || path.ends_with(HISTORIES)) {
            find(&path, depth - 1, files)?;
        }
    }
    Ok(())
}

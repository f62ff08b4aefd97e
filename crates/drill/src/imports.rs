//! The time that PyTorch stand-ins spend on their imports. It is not the job's, and a busy machine stretches it to minutes.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use instep_check::history::Follower;

/// An import that takes longer than this has hung.
const LONGEST_IMPORT: Duration = Duration::from_secs(600);

/// A stopwatch that starts once some workers have all imported PyTorch.
pub struct SinceImports {
    /// The histories that have no record yet. The first is written after the imports.
    importing: Vec<PathBuf>,
    longest: Duration,
    launched: Instant,
    started: Instant,
}

impl SinceImports {
    pub fn new(histories: Vec<PathBuf>) -> Self {
        Self { importing: histories, longest: LONGEST_IMPORT, launched: Instant::now(), started: Instant::now() }
    }

    /// It is to be called often, since it looks at the histories only then.
    pub fn elapsed(&mut self) -> Duration {
        if !self.importing.is_empty() && self.launched.elapsed() < self.longest {
            let records = |path: &PathBuf| Follower::open(path).and_then(|mut follower| follower.read_new());
            self.importing.retain(|path| records(path).unwrap_or_default().is_empty());
            self.started = Instant::now();
        }
        self.started.elapsed()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_stands_still_during_an_import_unless_that_has_hung() {
        let folder = tempfile::tempdir().unwrap();
        let counts = |histories: usize, longest| {
            let mut start = SinceImports { longest, ..SinceImports::new(vec![folder.path().join("w"); histories]) };
            std::thread::sleep(Duration::from_millis(1));
            let before = Instant::now();
            start.elapsed();
            start.started < before
        };
        assert!(counts(0, LONGEST_IMPORT) && !counts(1, LONGEST_IMPORT) && counts(1, Duration::ZERO));
    }
}

//! Scores a drill, and writes its reports.

use std::fmt;
use std::path::{Path, PathBuf};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{path}: {source}")]
    File { path: PathBuf, source: std::io::Error },
}

/// How a run went. `Display` is the short plain summary that ends a drill, with the report's path.
#[derive(Clone, Debug)]
pub struct Summary {
    pub violations: Vec<String>,
    pub goodput: f64,
}

impl Summary {
    /// No violation, and no error of the drill's own.
    pub fn passed(&self) -> bool {
        self.violations.is_empty()
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.violations.iter().try_for_each(|violation| writeln!(f, "{violation}"))
    }
}

/// Checks the histories under `dirs`, scores the run, and writes `report.json` and `report.html` in `out`.
pub fn write(_dirs: &[PathBuf], _out: &Path) -> Result<Summary, Error> {
    Ok(Summary { violations: vec!["not checked: the checker is not written yet".into()], goodput: 0.0 })
}

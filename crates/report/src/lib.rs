//! `instep check`, and a drill's scores and reports.
//!
//! The verdict and the commits come from the workers' histories, by way of the checker. What the fleet could have done
//! comes from the drill's events. The runtime's own account is shown for explanation, and decides nothing.

mod account;
mod environment;
mod figures;
mod inputs;
mod network;
mod page;
pub mod program;
mod removals;
mod score;
mod stalls;
mod summary;
#[cfg(test)]
mod tests;
mod usage;

use std::io::{Write, stderr, stdout};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use account::Account;
use inputs::Inputs;
pub use score::Scores;
pub use summary::Summary;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{path}: {source}")]
    File { path: PathBuf, source: std::io::Error },
    #[error("{path}: {source}")]
    Workload { path: PathBuf, source: instep_workload::Error },
}

impl Error {
    fn at(path: &Path) -> impl FnOnce(std::io::Error) -> Self {
        move |source| Self::File { path: path.to_owned(), source }
    }
}

/// Check recorded histories against the five promises.
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// A drill's directory, one for each machine, or a directory that holds them.
    #[arg(required = true, value_name = "DIR")]
    pub dirs: Vec<PathBuf>,
    /// Faults that were applied from outside, in the format of events.jsonl.
    #[arg(long, value_name = "FILE")]
    pub faults: Vec<PathBuf>,
    /// Also write report.json and report.html here.
    #[arg(long, value_name = "DIR")]
    pub out: Option<PathBuf>,
}

/// Exits 1 on a violation, and 2 on bad input.
pub fn run(args: Args) -> ExitCode {
    match judge(&args.dirs, &args.faults, args.out.as_deref()) {
        Ok(summary) => {
            // The exit code is the verdict, even if the reader has gone.
            write!(stdout(), "{summary}").ok();
            ExitCode::from(u8::from(!summary.passed()))
        }
        Err(error) => {
            writeln!(stderr(), "error: {error}").ok();
            ExitCode::from(2)
        }
    }
}

/// Checks the histories under `dirs`, scores the run, and writes `report.json` and `report.html` in `out`.
pub fn write(dirs: &[PathBuf], out: &Path) -> Result<Summary, Error> {
    judge(dirs, &[], Some(out))
}

fn judge(dirs: &[PathBuf], outside_faults: &[PathBuf], out: Option<&Path>) -> Result<Summary, Error> {
    let Inputs { histories, records, events, workload } = Inputs::read(dirs, outside_faults)?;
    let account = Account::of(&events, &histories);
    let (verdict, program) = match &account.command {
        Some(command) => {
            let (verdict, program) = program::judge(command, &records, &account);
            (verdict, Some(program))
        }
        None => (instep_check::check(&histories, &account.circumstances(workload.as_ref())), None),
    };
    let scored = workload.as_ref().filter(|_| account.launched_us.is_some());
    let scores = scored.map(|workload| Scores::of(workload, &account, &events, &verdict.timeline));
    let mut summary = Summary::new(&account, verdict, scores, workload, program);
    if let Some(out) = out {
        std::fs::create_dir_all(out).map_err(Error::at(out))?;
        let (json, html) = (out.join("report.json"), out.join("report.html"));
        let text = serde_json::to_string_pretty(&summary).map_err(|error| Error::at(&json)(error.into()))?;
        std::fs::write(&json, format!("{text}\n")).map_err(Error::at(&json))?;
        let page = page::render(&summary).map_err(|error| Error::at(&html)(error.into()))?;
        std::fs::write(&html, page).map_err(Error::at(&html))?;
        summary.page = Some(html);
    }
    Ok(summary)
}

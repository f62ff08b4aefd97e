//! The stand-in: a worker that imitates training through the public API, and records what it sent and got back.

mod control;

use std::path::PathBuf;

pub use control::{Control, Orders};

/// One stand-in worker, as a drill starts it.
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// The workload, as it is run.
    #[arg(long)]
    pub workload: PathBuf,
    /// Replaces the workload's seed.
    #[arg(long)]
    pub seed: Option<u64>,
    /// Where to record. The name must end in `.history`.
    #[arg(long)]
    pub history: PathBuf,
    /// The drill's name for this process.
    #[arg(long)]
    pub label: String,
    /// The file of orders, created if it is missing.
    #[arg(long)]
    pub control: PathBuf,
    /// Become the Python stand-in, in this interpreter. The process keeps its id.
    #[arg(long, value_name = "INTERPRETER")]
    pub python: Option<PathBuf>,
}

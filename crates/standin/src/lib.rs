//! The stand-in: a worker that imitates training through the public API, and records what it sent and got back.

mod control;
mod fellows;
mod gradient;
mod mistake;
mod pace;
mod python;
mod recorder;
mod run_queue;
mod state;
mod training;

use std::path::PathBuf;
use std::process::ExitCode;

use instep_check::history::{self, Birth, Writer};
use instep_check::recipe::Model;
use instep_worker::group::Place;
use instep_workload::events::now_us;
use instep_workload::{Batch, How, Workload, clock};

use crate::recorder::Recorder;

pub use control::{Control, Orders};
pub use python::check_fits_torch;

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
    /// What the drill adds to the monotonic clock to get its times [default: what gives the time of day].
    #[arg(long, value_name = "MICROSECONDS", allow_negative_numbers = true)]
    pub clock_offset: Option<i64>,
    /// Become the Python stand-in, in this interpreter. The process keeps its id.
    #[arg(long, value_name = "INTERPRETER")]
    pub python: Option<PathBuf>,
    /// Make that a PyTorch program, on `instep.torch`.
    #[arg(long, requires = "python")]
    pub torch: bool,
}

type Failure = Box<dyn std::error::Error + Send + Sync>;

/// Trains until the job ends or this worker is told to leave.
pub fn run(args: Args) -> ExitCode {
    match start(&args) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            // One write, since a host's workers share their stderr.
            let line = format!("stand-in {}: {error}\n", args.label);
            eprint!("{line}");
            ExitCode::FAILURE
        }
    }
}

fn start(args: &Args) -> Result<(), Failure> {
    if let Some(offset_us) = args.clock_offset {
        clock::adopt_offset(offset_us);
    }
    let mut workload = Workload::load(&args.workload)?;
    workload.seed = args.seed.unwrap_or(workload.seed);
    let batch = match workload.step.batch() {
        Batch::PerWorker(each) => history::Batch::PerWorker(each),
        Batch::Global(total) => history::Batch::Global(total),
    };
    let (compute_us, finish) = ((workload.step.compute_ms * 1e3) as u64, workload.step.finish);
    let mut model = Model::of(&workload);
    // The adapter submits weighted means, whose passes add up only to within rounding. The checker needs every bit.
    model.is_additive &= !args.torch;
    let job = history::Job { model, compute_us, batch, finish };
    let birth = Birth { label: args.label.clone(), at_us: now_us(), job };
    let control = Control::open(&args.control)?;
    if Place::of_this_process()?.is_some_and(|place| place.process > 0) {
        return training::train(&workload, &birth, Recorder::silent(), control);
    }
    let (writer, path) = Writer::create(&args.history, &birth)?;
    match &args.python {
        Some(interpreter) => Err(python::exec(interpreter, &workload, &birth, &path, args).into()),
        None => training::train(&workload, &birth, Recorder::new(writer), control),
    }
}

/// A `wait_order` mismatch needs others who wait. No order could reach them all for the same step, so in a workload
/// that has one, everybody always waits for its last tensor but one before it submits the last.
fn waits_every_step(workload: &Workload) -> bool {
    workload.faults.iter().any(|fault| fault.how == Some(How::WaitOrder))
}

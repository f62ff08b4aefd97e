//! Runs seeds on all cores, or one seed with a trace: `cargo run --profile sim -p instep-sim -- --help`.

use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use instep_sim::{Verbosity, run, sweep};

/// Failures that are spelled out.
const SHOWN: usize = 40;

#[derive(Parser)]
#[command(about = "Simulates whole clusters under faults, and checks the five promises")]
struct Args {
    /// How many seeds to run.
    #[arg(long, default_value_t = 10_000)]
    seeds: u64,
    /// The first of them. From 1000000000 on, stores may trail, hosts give up writes, and replays go wrong.
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// By default, one for each core.
    #[arg(long)]
    threads: Option<usize>,
    /// Run only this seed, and tell its story.
    #[arg(long)]
    trace: Option<u64>,
    /// Put every message in the story.
    #[arg(long, requires = "trace")]
    messages: bool,
}

fn main() -> ExitCode {
    let (args, began) = (Args::parse(), Instant::now());
    let failures = match args.trace {
        Some(seed) => {
            let verbosity = if args.messages { Verbosity::Messages } else { Verbosity::Story };
            run(seed, verbosity).err().into_iter().collect()
        }
        None => {
            let cores = std::thread::available_parallelism().map_or(1, usize::from);
            let summary = sweep(args.from..args.from.saturating_add(args.seeds), args.threads.unwrap_or(cores));
            print!("{}", summary.tally);
            println!("{} of {} seeds failed, in {:.1?}", summary.failures.len(), args.seeds, began.elapsed());
            summary.failures
        }
    };
    failures.iter().take(SHOWN).for_each(|failure| println!("{failure}"));
    if failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

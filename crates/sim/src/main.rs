//! Runs seeds on all cores, or one seed with a trace: `cargo run --profile sim -p instep-sim -- --help`.

use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use instep_sim::{Fault, Mix, Rarity, Verbosity, run, sweep};

#[derive(Parser)]
#[command(about = "Simulates whole clusters under faults, and checks the five promises")]
struct Args {
    /// How many seeds to run.
    #[arg(long, default_value_t = 10_000)]
    seeds: u64,
    /// The first of them.
    #[arg(long, default_value_t = 0)]
    from: u64,
    // Spends every seed on the faults that users meet most. It is off because a full sweep should leave no fault out.
    // Turn it on for a second sweep beside the full one. The gain was not measured. See journal/sweeps.md.
    /// Leave out second ledgers, stray runs, rollbacks of the store and changes of the store.
    #[arg(long)]
    everyday: bool,
    /// Give every run exactly these kinds of fault, such as LedgerBack,Blackout.
    #[arg(long, value_delimiter = ',', conflicts_with = "everyday")]
    faults: Vec<Fault>,
    /// Make every run one of these rare kinds, such as huge-state,reckless.
    #[arg(long, value_delimiter = ',')]
    always: Vec<Rarity>,
    // Lets a reader check each excuse. It is off because the list can be long. Turn it on after a change to the oracle
    // or to recovery. The gain was not measured. See journal/simulator.md.
    /// List the seeds in which the oracle excused a second history.
    #[arg(long)]
    list_excused: bool,
    /// By default, one for each core.
    #[arg(long)]
    threads: Option<usize>,
    /// How many failures to spell out.
    #[arg(long, default_value_t = 40)]
    show: usize,
    /// Run only this seed, and tell its story.
    #[arg(long)]
    trace: Option<u64>,
    // Shows who knew what, and when. It is off because it makes the story far longer. Turn it on when the story alone
    // doesn't explain a failure. The gain was not measured. journal/simulator.md describes the simulator, but not this
    // flag.
    /// Put every message in the story.
    #[arg(long, requires = "trace")]
    messages: bool,
}

fn main() -> ExitCode {
    let (args, began) = (Args::parse(), Instant::now());
    let mix = if args.everyday {
        Mix::Everyday
    } else if args.faults.is_empty() {
        Mix::Full
    } else {
        Mix::Only(args.faults)
    };
    let mix = if args.always.is_empty() { mix } else { Mix::Always(args.always, Box::new(mix)) };
    let failures = match args.trace {
        Some(seed) => {
            let verbosity = if args.messages { Verbosity::Messages } else { Verbosity::Story };
            run(seed, &mix, verbosity).err().into_iter().collect()
        }
        None => {
            let cores = std::thread::available_parallelism().map_or(1, usize::from);
            let summary = sweep(args.from..args.from.saturating_add(args.seeds), &mix, args.threads.unwrap_or(cores));
            print!("{}", summary.tally);
            if args.list_excused {
                summary.excused.iter().for_each(|(seed, excuse)| println!("seed {seed}: {excuse}"));
            }
            summary.by_harm().for_each(|line| println!("{line}"));
            println!("{} of {} seeds failed, in {:.1?}", summary.failures.len(), args.seeds, began.elapsed());
            summary.failures
        }
    };
    failures.iter().take(args.show).for_each(|failure| println!("{failure}"));
    if failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

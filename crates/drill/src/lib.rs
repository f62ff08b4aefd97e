//! `instep drill`: starts a whole cluster of stand-ins or of a user's program, puts it through a workload's faults, and has the run judged.
//!
//! `plan` decides what happens to whom, `rig` does it to real processes, and `runner` keeps the time between them.
//! The drill never tells the runtime about a fault, and the verdict comes from the workers' histories alone.

mod args;
mod cpu;
mod folders;
mod init;
mod layout;
mod news;
mod plan;
mod program;
mod progress;
mod receipts;
mod recorder;
mod resume;
mod rig;
mod runner;
mod settle;
mod setup;
mod status_samples;
mod store;
mod unused_store;
mod waits;
mod watch;

use std::io::{Write, stderr, stdout};
use std::process::ExitCode;

pub use args::Args;
use instep_report::Summary;
use runner::Ending;

/// Gives a drill's coordinators their store, whose URL has a secret. Every user can read a command line.
pub const STORE_VARIABLE: &str = "INSTEP_DRILL_STORE";

const VIOLATION: u8 = 1;
const BAD_INPUT: u8 = 2;
const INTERRUPTED: u8 = 130;

/// Exits 1 on a violation, and 2 on bad input or a fault that could not be applied.
pub fn run(args: Args) -> ExitCode {
    drill(&args).map(ExitCode::from).unwrap_or_else(|message| {
        writeln!(stderr(), "error: {message}").ok();
        ExitCode::from(BAD_INPUT)
    })
}

fn drill(args: &Args) -> Result<u8, String> {
    let ending = setup::perform(args, args.load_workload()?)?;
    let code = match ending {
        Ending::Completed => 0,
        Ending::Flawed | Ending::ProgramFinished => BAD_INPUT,
        Ending::Interrupted => INTERRUPTED,
        Ending::NeverStarted | Ending::ProgramFailed => VIOLATION,
    };
    if matches!(ending, Ending::NeverStarted | Ending::ProgramFailed) {
        writeln!(stderr(), "hint: the processes' logs are in {}", args.out.join(layout::LOGS).display()).ok();
    }
    if args.spread.start_at.is_some() {
        writeln!(
            stdout(),
            "This machine's share is in {}. Fetch every machine's, and run `instep check` on them.",
            args.out.display()
        )
        .ok();
        return Ok(code);
    }
    let summary =
        instep_report::write(std::slice::from_ref(&args.out), &args.out).map_err(|error| error.to_string())?;
    let (code, verdict) = match ending {
        Ending::Interrupted => (code, "interrupted"),
        Ending::Flawed | Ending::ProgramFinished if summary.violations.is_empty() => (code, "failed"),
        _ if ending == Ending::Completed && summary.passed() => (code, "passed"),
        _ => (VIOLATION, "failed"),
    };
    // The exit code is the verdict, even if the reader has gone.
    writeln!(stdout(), "{summary}\n{verdict}: {}", in_one_line(&summary)).ok();
    Ok(code)
}

/// The last line of the output, for scripts to read.
fn in_one_line(summary: &Summary) -> String {
    let (goodput, pace) = summary.scores.as_ref().map_or((None, 0.0), |scores| (scores.goodput, scores.steps_per_s));
    let goodput = goodput.map(|goodput| format!("goodput {goodput:.3}, ")).unwrap_or_default();
    let violations = summary.violations.len() + summary.violations_left_out;
    let page = summary.page.as_ref().map(|page| format!("; see {}", page.display())).unwrap_or_default();
    format!("{goodput}{pace:.2} steps/s, {violations} violations{page}")
}

//! The `instep` command: flags in, one of the shells run, an exit code out.

mod address;
mod coordinate;
mod decide;
mod export;
mod forecasts;
mod log_queue;
mod logs;
mod operate;
mod run;
mod status;

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use rustix::process::Resource;

/// Averages one training job's gradients across workers that come and go.
#[derive(Parser)]
#[command(name = "instep", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run workers on this machine: a whole job, or with --join one host of a larger one.
    Run(run::Args),
    /// Run a control machine. Several on one etcd are a leader and standbys.
    Coordinator(coordinate::Args),
    /// Create the fleet's job, once. Coordinators that find no job wait for this.
    Init(decide::Init),
    /// Show where the job stands, and what it is waiting for.
    Status(operate::Status),
    /// Write a timeline of some steps, to be opened in Perfetto.
    Timeline(operate::Timeline),
    /// Change the least and the most workers that the job runs with.
    Resize(operate::Resize),
    /// Make a worker, or all of a host's, leave at the next step boundary.
    Evict(operate::Evict),
    /// End the job at the next step boundary, with a final snapshot.
    Stop(operate::Steering),
    /// Say what it would cost to go on with the data that is left, or with --accept-data-loss do so.
    Recover(decide::Recover),
    /// Move the job to another store, or to none.
    Store(decide::ChangeStore),
    /// Write the newest snapshot of the state as safetensors, with its step and cursor.
    Export(export::Args),
    /// Rehearse a bad day: run a workload's fleet and faults, check the promises, and write a report.
    Drill(instep_drill::Args),
    /// Check recorded histories, from one machine or many.
    Check(instep_report::Args),
    #[command(hide = true)]
    StandIn(instep_standin::Args),
}

fn main() -> ExitCode {
    let outcome = match Cli::parse().command {
        Command::Run(args) => serving(args.log, || run::run(args)),
        Command::Coordinator(args) => serving(args.log, || coordinate::run(args)),
        Command::Status(args) => operate::status(args),
        Command::Timeline(args) => operate::timeline(args),
        Command::Resize(args) => operate::resize(args),
        Command::Evict(args) => operate::evict(args),
        Command::Stop(args) => operate::stop(args),
        Command::Init(args) => decide::init(args),
        Command::Recover(args) => decide::recover(args),
        Command::Store(args) => decide::change_store(args),
        Command::Export(args) => export::run(args),
        Command::Drill(args) => Ok(instep_drill::run(args)),
        Command::Check(args) => Ok(instep_report::run(args)),
        Command::StandIn(args) => Ok(instep_standin::run(args)),
    };
    outcome.unwrap_or_else(|error| {
        log_queue::print_fatal(error);
        ExitCode::FAILURE
    })
}

/// Sets the process up to be a server.
fn serving(log: logs::LogArgs, serve: impl FnOnce() -> anyhow::Result<ExitCode>) -> anyhow::Result<ExitCode> {
    log.install();

    let mut files = rustix::process::getrlimit(Resource::Nofile);
    files.current = files.maximum.map(|most| most.min(1 << 16)).max(files.current);
    rustix::process::setrlimit(Resource::Nofile, files).ok();

    // The job outlives a dead process, but not one that heartbeats while one of its threads is gone.
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        // The report may block on a full pipe.
        let watchdog = std::thread::Builder::new().spawn(|| {
            std::thread::sleep(2 * log_queue::FLUSH_WAIT);
            std::process::abort();
        });
        drop(watchdog);
        log_queue::flush();
        report(panic);
        std::process::abort();
    }));
    serve().inspect(|_| log_queue::flush())
}

fn runtime() -> anyhow::Result<tokio::runtime::Runtime> {
    Ok(tokio::runtime::Builder::new_current_thread().enable_all().build()?)
}

//! The `instep` command: flags in, one of the shells run, an exit code out.

// These two hide the standard macros, which panic if the reader has gone, as after `| head`. A command's exit code must
// say what the command did, whether or not anybody reads its output.
macro_rules! println {
    ($($text:tt)*) => {{
        use std::io::Write as _;
        writeln!(std::io::stdout(), $($text)*).ok();
    }};
}
// A line takes one write, since a command that a worker runs shares its stderr with the other workers.
macro_rules! eprintln {
    ($($text:tt)*) => {{
        use std::io::Write as _;
        std::io::stderr().write_all((format!($($text)*) + "\n").as_bytes()).ok();
    }};
}

mod address;
mod coordinate;
mod coordinator_exit;
mod decide;
mod export;
mod first_process;
mod forecasts;
mod fork;
mod local_job;
mod log_queue;
mod logs;
mod operate;
mod own_address;
mod run;
mod saved_data;
mod status;

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use rustix::process::Resource;

/// The build of a wheel adds the commit. See scripts/build_backend.py.
const VERSION: &str = match option_env!("INSTEP_BUILD_VERSION") {
    Some(version) => version,
    None => env!("CARGO_PKG_VERSION"),
};

/// Averages one training job's gradients across workers that come and go.
#[derive(Parser)]
#[command(name = "instep", version = VERSION)]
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
    /// Lift a stop, so that the job goes on when its hosts are started.
    Resume(operate::Steering),
    /// Keep the next step, and print its number once it can be exported.
    Keep(operate::Steering),
    /// Roll out a version of the program: hosts with another leave, a few at a time, as their successors arrive.
    Require(operate::Require),
    /// Say what it would cost to go on with the data that is left, or with --accept-data-loss do so.
    Recover(decide::Recover),
    /// Move the job to another store, or to none.
    Store(decide::ChangeStore),
    /// Write the newest snapshot of the state, or a kept step, as safetensors, with its step and cursor.
    Export(export::Args),
    /// Copy a kept step into a new job, to go back after a loss spike.
    Fork(fork::Args),
    /// Rehearse a bad day: run a workload's fleet and faults, check the promises, and write a report.
    Drill(instep_drill::Args),
    /// Check recorded histories, from one machine or many.
    Check(instep_report::Args),
    #[command(hide = true)]
    StandIn(instep_standin::Args),
}

fn main() -> ExitCode {
    let command = Cli::parse().command;
    instep_net::name_this_build(VERSION);
    let outcome = match first_process::serve() {
        Ok(None) => execute(command),
        Ok(Some(code)) => Ok(code),
        Err(error) => Err(error.into()),
    };
    outcome.unwrap_or_else(|error| {
        log_queue::print_fatal(error);
        ExitCode::FAILURE
    })
}

fn execute(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Run(args) => serving(args.log, || run::run(args)),
        Command::Coordinator(args) => serving(args.log, || coordinate::run(args)),
        Command::Status(args) => operate::status(args),
        Command::Timeline(args) => operate::timeline(args),
        Command::Resize(args) => operate::resize(args),
        Command::Evict(args) => operate::evict(args),
        Command::Stop(args) => operate::stop(args),
        Command::Resume(args) => operate::resume(args),
        Command::Keep(args) => operate::keep(args),
        Command::Require(args) => operate::require(args),
        Command::Init(args) => decide::init(args),
        Command::Recover(args) => decide::recover(args),
        Command::Store(args) => decide::change_store(args),
        Command::Export(args) => export::run(args),
        Command::Fork(args) => fork::run(args),
        Command::Drill(args) => Ok(instep_drill::run(args)),
        Command::Check(args) => Ok(instep_report::run(args)),
        Command::StandIn(args) => Ok(instep_standin::run(args)),
    }
}

/// Sets the process up to be a server.
fn serving(log: logs::LogArgs, serve: impl FnOnce() -> anyhow::Result<ExitCode>) -> anyhow::Result<ExitCode> {
    log.install();

    raise_limit_on_open_files();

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

fn raise_limit_on_open_files() {
    let mut files = rustix::process::getrlimit(Resource::Nofile);
    files.current = files.maximum.map(|most| most.min(1 << 16)).max(files.current);
    rustix::process::setrlimit(Resource::Nofile, files).ok();
}

/// Runs `work` to its end. It doesn't wait for threads that `work` has given up on, such as those in a share that hangs.
fn block_on<T>(work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let runtime = runtime()?;
    let outcome = runtime.block_on(work);
    runtime.shutdown_background();
    outcome
}

fn runtime() -> anyhow::Result<tokio::runtime::Runtime> {
    Ok(tokio::runtime::Builder::new_current_thread().enable_all().build()?)
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::time::Duration;

    #[test]
    fn a_command_ends_although_one_of_its_calls_hangs() {
        let (release, hang) = mpsc::channel::<()>();
        let (begin, has_begun) = tokio::sync::oneshot::channel();
        let (end, has_ended) = mpsc::channel();
        std::thread::spawn(move || {
            let outcome = super::block_on(async {
                tokio::task::spawn_blocking(move || (begin.send(()), hang.recv()));
                Ok(has_begun.await?)
            });
            end.send(outcome.is_ok())
        });
        assert_eq!(has_ended.recv_timeout(Duration::from_secs(20)), Ok(true));
        drop(release);
    }
}

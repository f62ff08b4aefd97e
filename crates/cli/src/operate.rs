//! An operator's commands: `status`, `resize`, `evict` and `stop`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, bail};
use instep_net::SecurityArgs;
use instep_protocol::message::{Answer, Command};

/// Which job.
#[derive(clap::Args)]
pub struct Target {
    /// The job's coordinators.
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', value_parser = crate::run::host_and_port, required_unless_present = "dir")]
    join: Vec<String>,
    /// The directory of a job that runs on this machine alone.
    #[arg(long, conflicts_with = "join")]
    dir: Option<PathBuf>,
    #[command(flatten)]
    security: SecurityArgs,
}

impl Target {
    fn ask(&self, command: Command) -> anyhow::Result<Answer> {
        let coordinators = match &self.dir {
            Some(dir) => {
                let address = std::fs::read_to_string(crate::coordinate::address_file(dir));
                vec![address.with_context(|| format!("no job has run in {}", dir.display()))?]
            }
            None => self.join.clone(),
        };
        match crate::runtime()?.block_on(instep_coordinator::ask(&coordinators, &self.security.load()?, &command))? {
            Answer::Refused(why) => bail!(why),
            answer => Ok(answer),
        }
    }

    fn propose(&self, command: Command) -> anyhow::Result<ExitCode> {
        let Answer::Accepted(what) = self.ask(command)? else { bail!("the leader's answer makes no sense") };
        println!("{what}");
        Ok(ExitCode::SUCCESS)
    }
}

#[derive(clap::Args)]
pub struct Status {
    #[command(flatten)]
    target: Target,
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
pub struct Resize {
    #[command(flatten)]
    target: Target,
    /// No step runs with fewer workers.
    #[arg(long, value_name = "N", required_unless_present = "max_workers")]
    min_workers: Option<u32>,
    /// Any more workers are hot spares.
    #[arg(long, value_name = "N")]
    max_workers: Option<u32>,
}

#[derive(clap::Args)]
pub struct Evict {
    #[command(flatten)]
    target: Target,
    /// A worker, or a host by its name, id or address, as `instep status` shows them.
    whom: String,
}

pub fn status(args: Status) -> anyhow::Result<ExitCode> {
    let Answer::Status(status) = args.target.ask(Command::Status)? else { bail!("the leader's answer makes no sense") };
    if args.json {
        println!("{}", serde_json::to_string(&status)?);
    } else {
        println!("step {}, epoch {}, {} members", status.committed, status.epoch, status.members.len());
        println!("waiting for {}\nsurvives {}", status.waiting_for.as_deref().unwrap_or("nothing"), status.survives);
    }
    Ok(ExitCode::SUCCESS)
}

pub fn resize(args: Resize) -> anyhow::Result<ExitCode> {
    args.target.propose(Command::Resize { min_workers: args.min_workers, max_workers: args.max_workers })
}

pub fn evict(args: Evict) -> anyhow::Result<ExitCode> {
    args.target.propose(Command::Evict(args.whom))
}

pub fn stop(target: Target) -> anyhow::Result<ExitCode> {
    target.propose(Command::Stop)
}
